//! When a checkpoint is taken, and how the state is put into one.
//!
//! Every validator and follower encodes the state on the thread that reads the blocks, so the next block waits. A checkpoint
//! that is due therefore waits for a moment at which nobody needs that one, and asks for less the longer it has waited.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use qm_market::Slot;
use qm_primitives::encode;
use qm_protocol::{Body, Bulletin, EncodedState, PacketTable, RootedBody, TableLayout};

use crate::ledger::State;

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

impl State {
    /// The main part has a blank in each body's place, and then says which body goes in each.
    pub fn encode(&self) -> EncodedState {
        let (mut blanked, blank) = (self.clone(), Arc::new(PacketTable::new(TableLayout::default())));
        let (tables, results) = blanked.safety.bodies_mut();
        let tables = tables.into_iter().map(|table| RootedBody::table(std::mem::replace(table, blank.clone())));
        let outcomes =
            results.into_iter().map(|it| RootedBody::outcomes(std::mem::take(&mut it.outcomes), it.claim.outcomes));
        let (mut bodies, mut numbers) = (Vec::new(), BTreeMap::new());
        let number = |body: RootedBody| {
            *numbers.entry(body.name()).or_insert_with(|| {
                bodies.push(body);
                bodies.len() as u32 - 1
            })
        };
        let places = Vec::from_iter(tables.chain(outcomes).map(number));
        EncodedState { main: encode(&(blanked, places)), pages: self.safety.reserve().encode(), bodies }
    }

    pub fn decode(encoded: &EncodedState) -> io::Result<Self> {
        let (mut state, places): (Self, Vec<u32>) = borsh::from_slice(&encoded.main)?;
        let mut bodies = places.into_iter().map(|number| encoded.bodies.get(number as usize).map(RootedBody::body));
        let lacking = || io::Error::other("a slot's table or outcomes are not in the checkpoint");
        let (tables, results) = state.safety.bodies_mut();
        for place in tables {
            let Some(Some(Body::Table(table))) = bodies.next() else { return Err(lacking()) };
            *place = table.clone();
        }
        for result in results {
            let Some(Some(Body::Outcomes(outcomes))) = bodies.next() else { return Err(lacking()) };
            result.outcomes = outcomes.clone();
        }
        state.safety.restore_reserve(&encoded.pages)?;
        Ok(state)
    }
}
