//! How much work there is beside the runs. All of it takes the same cores and the same wire, and a fault leaves a heap
//! of it: makings and proofs to do again, and stock to join. Done at once, that keeps the runs behind for good.
//!
//! So the stock and the backlog of proofs are spent to let runs catch up, each as far as a floor, and made up slowly.

use qm_mpc::Mode;
use qm_protocol::Epoch;

use crate::Ledger;

/// Lost stock is not made up until no slot has waited behind another for this long.
const CALM_SLOTS: u32 = 2;
/// Nor while more results than this lack their proofs.
const STRAINED_BACKLOG: usize = 4;
/// The most final results that are being proved at once.
const MAX_PROVING: usize = 6;

/// What the ledger may open.
pub(crate) struct Ration {
    /// The unused tapes, and the sheets, that the epoch should have or be making.
    pub stock: usize,
    /// The makings of each kind that may be opened between two seals.
    pub makings: usize,
    /// The joins that may be under way, when no proof is waiting for one.
    pub joins: usize,
}

impl Ledger {
    /// Whether a sealed slot is waiting for another.
    pub fn is_behind(&self) -> bool {
        self.state.safety.undecided().count() > 1
    }

    pub(crate) fn ration(&self, epoch: Epoch) -> Ration {
        let is_serving = self.epoch_of(self.next_verdict()).epoch == epoch;
        // A full crew that is stuck is tried again only once it has made a tape.
        let yields = self.is_behind() && is_serving && self.state.scheduler.crews.stuck.is_none();
        let was_behind =
            self.is_behind() || self.cx().since(self.state.scheduler.pace.behind_at) < self.cx().span(CALM_SLOTS);
        let (makings, joins) = if was_behind || self.backlog() > STRAINED_BACKLOG {
            (1, 0)
        } else if self.state.scheduler.pace.usual(Mode::Vouched) > self.cx().span(1) / 4 {
            (2, 1)
        } else {
            (3, 2)
        };
        Ration { stock: self.cx().terms().stock_slots as usize / if yields { 2 } else { 1 }, makings, joins }
    }

    /// How many final results may be in proof at once.
    pub(crate) fn proof_ration(&self) -> usize {
        if self.chain().any(|(_, attempt)| attempt.crew.mode == Mode::Whole) && self.is_behind() {
            // The same three are proving candidates, and while they are the backlog cannot grow.
            1
        } else if self.is_behind() && self.backlog() <= self.cx().terms().backlog_slots as usize / 3 {
            MAX_PROVING / 2
        } else {
            MAX_PROVING
        }
    }
}
