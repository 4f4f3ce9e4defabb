//! Keeping consensus clear for the blocks that traders wait for.
//!
//! A block occupies consensus for a **lap**: two hops and three writes. So a leader begins no other within a lap of the
//! moment at which a seal or a result is expected, which is as long after its slot's close as the last one came.

use std::time::Duration;

use qm_ledger::Ledger;
use qm_primitives::Time;
use qm_protocol::{Block, Bulletin, Header, Schedule};

/// The others give up on a leader after 200 ms, and its proposal must reach them by then.
const LONGEST_TURN: Duration = Duration::from_millis(140);

#[derive(Default)]
pub(crate) struct Clearway {
    /// The time of this validator's last proposal.
    proposed: Time,
    lap: Duration,
    /// From their slots' closes until the last seal, and the last verdict, were proposed.
    seal_after: Duration,
    verdict_after: Duration,
}

impl Clearway {
    pub fn note_proposed(&mut self, block: &Block) {
        self.proposed = block.time;
    }

    pub fn note_finalising(&mut self, now: Time, block: &Block) {
        if block.time == self.proposed {
            self.lap = now.since(block.time);
        }
    }

    pub fn note_executed(&mut self, schedule: Schedule, header: &Header) {
        for bulletin in &header.bulletins {
            match *bulletin {
                Bulletin::Sealed { slot, .. } => self.seal_after = header.time.since(schedule.close(slot)),
                Bulletin::Verdict(slot, _) => self.verdict_after = header.time.since(schedule.close(slot)),
                _ => {}
            }
        }
    }

    /// Until when a leader whose turn began at `since` should hold back a block that has neither.
    pub fn reserved_until(&self, now: Time, since: Time, ledger: &Ledger) -> Option<Time> {
        let schedule = ledger.schedule()?;
        let expected = [(ledger.next_seal(), self.seal_after), (ledger.next_verdict(), self.verdict_after)];
        let expected = expected.into_iter().map(|(slot, after)| schedule.close(slot) + after);
        let end = expected.filter(|&at| at - self.lap <= now).max()? + self.lap;
        Some(end.min(since + LONGEST_TURN.saturating_sub(self.lap))).filter(|&until| until > now)
    }
}
