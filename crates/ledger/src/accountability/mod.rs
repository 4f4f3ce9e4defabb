//! Bonds, and the ways to lose them: signed evidence, and silence.
//!
//! It reads the registry and `safety`. It never reads `scheduling`, so nothing that the scheduler suspects can cost a
//! bond.

mod accusations;
pub(crate) mod attendance;
mod bonds;
mod demands;

pub use accusations::OpenAccusation;
pub use attendance::{AwayMark, WINDOW_TOLERANCES};
pub use bonds::Bond;
use bonds::Bonds;
use borsh::{BorshDeserialize, BorshSerialize};
use demands::Demands;
pub use demands::{FinishedRun, OpenDemand};
use qm_mpc::Mode;
use qm_primitives::NodeSet;
use qm_protocol::{Epoch, Genesis, Offence, Task};

use crate::context::{Context, Effect};
use crate::safety::Safety;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Accountability {
    bonds: Bonds,
    demands: Demands,
    /// Oldest first, and at most one by each seat against each other.
    accusations: Vec<OpenAccusation>,
}

impl Accountability {
    pub fn new(genesis: &Genesis) -> Self {
        Self { bonds: Bonds::new(genesis), demands: Demands::default(), accusations: Vec::new() }
    }

    /// Takes note of what has happened in the other parts.
    pub fn observe(&mut self, cx: Context, safety: &Safety, effect: &Effect, out: &mut Vec<Effect>) {
        match effect {
            Effect::Appointed(key) => self.post_bond(cx, *key),
            Effect::Vacated(seat) => self.demands.excuse(*seat),
            Effect::Cancelled(job) => self.demands.close(*job),
            Effect::Succeeded(work) => {
                self.demands.close(work.job.id);
                if matches!(work.job.task, Task::Run(_)) && work.job.crew.mode == Mode::Vouched {
                    self.remember_finished_run(cx, safety, work);
                }
            }
            Effect::Failed(work) => self.call_to_account(cx, safety, work, out),
            // Five nodes' word is no evidence, so it costs no bond. But three of them are honest, so it costs the seat.
            Effect::Exposed(epoch, nodes) => {
                out.extend(nodes.iter().filter_map(|node| cx.key_of(*epoch, node)).map(Effect::Ejected));
            }
            _ => {}
        }
    }

    /// The seats whose operators have been slashed for a wrong share in this epoch.
    pub fn convicted(&self, epoch: Epoch) -> NodeSet {
        let lies = self.slashings().iter().filter(|it| (it.offence, it.epoch) == (Offence::WrongShare, epoch));
        lies.map(|slashing| slashing.node).collect()
    }

    pub fn prune(&mut self, cx: Context, safety: &Safety) {
        self.prune_demands(cx, safety);
        self.release_bonds(cx, safety);
        self.prune_accusations(cx);
    }
}
