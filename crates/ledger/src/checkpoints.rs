//! When a checkpoint is taken.
//!
//! Every validator and follower encodes the state on the thread that reads the blocks, so the next block waits. A checkpoint
//! that is due therefore waits for a moment at which nobody needs that one, and asks for less the longer it has waited.

use borsh::{BorshDeserialize, BorshSerialize};
use qm_market::Slot;
use qm_protocol::Bulletin;

/// A checkpoint is due after this many slots, or this many blocks.
pub const CHECKPOINT_SLOTS: u64 = 30;
const CHECKPOINT_BLOCKS: u64 = 2048;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Checkpoints {
    /// The height of the last one, and the next slot to be sealed at the time.
    height: u64,
    slot: Slot,
    /// Whether neither a seal nor a block without bulletins has come since the last verdict.
    follows_verdict: bool,
}

/// How well a block suits, as the quarters of the usual interval after which it is taken.
#[derive(Clone, Copy)]
enum Moment {
    /// No slot awaits its verdict, and none is about to close.
    Quiet = 4,
    /// A large venue has no quiet moment. This one is the furthest from the next seal that delays no verdict.
    AfterVerdict = 5,
    Unsealing = 8,
    /// Only if every block has a seal.
    Sealing = 12,
}

impl Checkpoints {
    pub fn new(first_slot: Slot) -> Self {
        Self { height: 0, slot: first_slot, follows_verdict: false }
    }

    /// Slots that are skipped bring no checkpoint nearer.
    pub fn skip(&mut self, slots: u64) {
        self.slot.0 += slots;
    }

    /// Takes note of each block, and says whether it has a checkpoint.
    pub fn pass(&mut self, height: u64, next_seal: Slot, bulletins: &[Bulletin], trader_waits: bool) -> bool {
        let seals = bulletins.iter().any(|bulletin| matches!(bulletin, Bulletin::Sealed { .. }));
        let decides = bulletins.iter().any(|bulletin| matches!(bulletin, Bulletin::Verdict(..)));
        let moment = match bulletins {
            [] if !trader_waits => Moment::Quiet,
            [] if self.follows_verdict => Moment::AfterVerdict,
            _ if seals => Moment::Sealing,
            _ => Moment::Unsealing,
        };
        self.follows_verdict = decides || (self.follows_verdict && !seals && !bulletins.is_empty());

        let (blocks, slots) = (height - self.height, next_seal.0 - self.slot.0);
        let is_due = (4 * blocks / CHECKPOINT_BLOCKS).max(4 * slots / CHECKPOINT_SLOTS) >= moment as u64;
        if is_due {
            (self.height, self.slot) = (height, next_seal);
        }
        is_due
    }
}
