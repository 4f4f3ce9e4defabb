//! How long attempts take. An attempt that cannot meet its deadline wastes a tape, and the time of the slots behind it.
//! A venue that had fallen behind would start every slot just too late, and finish none. So it is not started.
//!
//! The guess is the middle one of the last three. One slow attempt is taken for an accident, and costs no other slot.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use qm_mpc::Mode;
use qm_primitives::Time;

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Pace {
    /// When a sealed slot last waited for another.
    pub behind_at: Time,
    /// The microseconds that the last three attempts took, oldest first.
    full_crews: [u64; 3],
    /// These include the proof.
    triples: [u64; 3],
}

impl Pace {
    pub fn note(&mut self, mode: Mode, took: Duration) {
        let last = if mode == Mode::Vouched { &mut self.full_crews } else { &mut self.triples };
        *last = [last[1], last[2], took.as_micros().try_into().unwrap_or(u64::MAX)];
    }

    /// Were it noted as it is, the next attempt would be given as little time, and be cut short too.
    pub fn note_unfinished(&mut self, mode: Mode, took: Duration) {
        self.note(mode, took * 2);
    }

    pub fn usual(&self, mode: Mode) -> Duration {
        let middle = |mut last: [u64; 3]| {
            last.sort_unstable();
            last[1]
        };
        // A triple that has yet to be timed will be no faster than a full crew.
        let is_timed = mode == Mode::Whole && middle(self.triples) > 0;
        Duration::from_micros(middle(if is_timed { self.triples } else { self.full_crews }))
    }
}
