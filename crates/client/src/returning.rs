//! Who supplies the backlog, after a client has had no link at all.
//!
//! That is most often an outage of all relays, so every client comes back at once, and several copies of each one's backlog
//! would keep them all late. So the relay that links first **supplies it alone**, and the others [stand by](crate::standby).
//! That ends when the client is level. It ends sooner if that relay fails, or if at two freezes in a row another has offered what
//! it is slow to supply. So it can cost a client two slots, and only after every other link was down.
//!
//! All of this follows from the links and from the slots that relays deliver, which are the same with cover as with an order.

use qm_market::Slot;
use qm_protocol::{CATCH_UP_SLOTS, RelayId};

use crate::{Client, Out};

/// A client that lacks fewer slots has no backlog to speak of.
const LEAST_BACKLOG: u64 = 4;
/// Each position draws twice as many.
const LEAST_PACE: u64 = CATCH_UP_SLOTS / 2;

#[derive(Clone, Copy)]
pub(crate) struct Returning {
    relay: RelayId,
    /// The first slot that the client lacked at the last freeze.
    lacked: Slot,
    was_slow: bool,
}

impl Client {
    /// The relay that supplies the backlog alone, if one does.
    pub(crate) fn sole_supplier(&self) -> Option<RelayId> {
        let is_sound = |relay: &RelayId| self.relays.get(relay).is_some_and(|state| state.up && state.faults == 0);
        self.returning.map(|returning| returning.relay).filter(is_sound)
    }

    /// A life that is starting, or doubts its clock, needs all its relays.
    fn has_backlog(&self) -> bool {
        let is_sending = self.clock.is_some_and(|clock| clock.has_sent && clock.adrift.is_none());
        is_sending && self.outbox.slot().0 >= self.next.0 + LEAST_BACKLOG
    }

    /// Follows each change of a link.
    pub(crate) fn note_return(&mut self, relay: RelayId, out: &mut Out) {
        let is_alone = self.relays.iter().all(|(&id, state)| state.up == (id == relay));
        if is_alone && self.has_backlog() {
            self.returning = Some(Returning { relay, lacked: self.next, was_slow: false });
            self.forgive_outage(out);
        } else if self.sole_supplier().is_none() {
            self.returning = None;
        }
    }

    /// Decides, at a freeze, whether one relay goes on alone.
    pub(crate) fn review_return(&mut self) {
        let Some(Returning { relay, lacked, was_slow }) = self.returning else { return };
        let (supplied, is_owed) = (self.next.0.saturating_sub(lacked.0), self.owed().is_some());
        let is_slow = is_owed && supplied < LEAST_PACE;
        // Where verdicts are late, a client that is level still lacks some slots.
        let is_level = !self.has_backlog() || (!is_owed && (1..LEAST_PACE).contains(&supplied));
        let goes_on = self.sole_supplier().is_some() && !is_level && !(is_slow && was_slow);
        self.returning = goes_on.then_some(Returning { relay, lacked: self.next, was_slow: is_slow });
    }
}
