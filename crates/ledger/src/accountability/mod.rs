//! Bonds, and the ways to lose them: signed evidence, and silence.
//!
//! It reads the registry and `safety`. It never reads `scheduling`, so nothing that the scheduler suspects can cost a
//! bond.

mod accusations;
pub(crate) mod attendance;
mod bonds;
mod calls;
mod charge;
mod silence;

use std::collections::{BTreeMap, BTreeSet};

pub use accusations::OpenAccusation;
use attendance::Metronome;
pub use attendance::{FINED_AGAIN_MS, OpenCall, WINDOW_TOLERANCES};
pub use bonds::Bond;
use borsh::{BorshDeserialize, BorshSerialize};
pub use calls::Demandable;
pub use charge::Charge;
use qm_market::Slot;
use qm_mpc::{JobId, Mode};
use qm_primitives::{NodeSet, VerifyingKey};
use qm_protocol::{Slashing, Task, ValidatorId, Venue};
pub use silence::AwayMark;

use crate::context::{Context, Effect};
use crate::safety::Safety;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Accountability {
    bonds: BTreeMap<VerifyingKey, Bond>,
    /// At most seven for each operator.
    slashings: Vec<Slashing>,
    metronome: Metronome,
    /// If the venue may pause, the latest slots that it has not paused in, as many as absences are remembered for.
    served: std::collections::VecDeque<Slot>,
    /// The nodes in the last seal that said that they hear enough peers to finish a run.
    in_touch: NodeSet,
    demandable: BTreeMap<JobId, Demandable>,
    /// The nonces of earlier slots have been called for, if they needed to be.
    nonces_called_before: Slot,
    /// Oldest first, and at most one by each seat against each other, and one by each validator.
    accusations: Vec<OpenAccusation>,
    /// The validators that have upheld an accusation which was dismissed.
    discredited: BTreeSet<ValidatorId>,
}

impl Accountability {
    /// A predecessor's operators keep what is left of their bonds, and a lock that had not run out starts again.
    pub fn new(venue: &Venue) -> Self {
        let genesis = &venue.genesis;
        let posted = genesis.nodes.iter().map(|node| (node.endpoint.key, Bond::new(genesis.terms.bond)));
        // With a vault, an operator whose tokens have gone back, or were never there, posts a whole new bond for its seat.
        let kept = venue.predecessor().and_then(|estate| estate.since_format_3.vault.as_ref()).map(|book| &book.bonds);
        let posts_anew = |key: &VerifyingKey| {
            let is_seated = genesis.nodes.iter().any(|node| node.endpoint.key == *key);
            genesis.vault.is_some() && is_seated && !kept.is_some_and(|bonds| bonds.contains_key(key))
        };
        let inherited = venue.predecessor().into_iter().flat_map(|estate| &estate.bonds);
        let inherited = inherited.filter(|stake| !posts_anew(&stake.operator));
        Self {
            bonds: posted
                .chain(inherited.map(|stake| (stake.operator, Bond::inherited(stake, &genesis.nodes))))
                .collect(),
            slashings: Vec::new(),
            metronome: Metronome::default(),
            served: Default::default(),
            in_touch: NodeSet::EMPTY,
            demandable: BTreeMap::new(),
            nonces_called_before: venue.first_slot(),
            accusations: Vec::new(),
            discredited: BTreeSet::new(),
        }
    }

    /// Does nothing. A new field does not compile until [its fate](crate::estate) is given here.
    pub fn account_for_estate(&self) {
        let Self {
            // In the estate.
            bonds: _,
            slashings: _,
            // No estate is written while one is open, unless it is dropped by name.
            accusations: _,
            // No offence at the old venue can be punished at a successor.
            metronome: _,
            served: _,
            in_touch: _,
            demandable: _,
            nonces_called_before: _,
            discredited: _,
        } = self;
    }

    /// Takes note of what has happened in the other parts.
    pub fn observe(&mut self, cx: Context, safety: &Safety, effect: &Effect, out: &mut Vec<Effect>) {
        match effect {
            Effect::Appointed(key) => self.post_bond(cx, *key),
            Effect::Replaced(epoch, seat) => self.settle_up(cx, safety, *epoch, *seat, out),
            Effect::Succeeded(work) if matches!(work.job.task, Task::Run(_)) && work.job.crew.mode == Mode::Vouched => {
                self.allow_demands(cx, safety, work);
            }
            Effect::Failed(work) => {
                self.call_to_account(cx, safety, work, out);
                if work.job.crew.mode == Mode::Whole {
                    self.allow_demands(cx, safety, work);
                }
            }
            _ => {}
        }
    }

    pub fn prune(&mut self, cx: Context, safety: &Safety) {
        self.prune_calls(cx);
        self.release_bonds(cx, safety);
        self.prune_accusations(cx);
    }
}
