//! The seeded simulator, and the adversaries.
//!
//! [`simulate`] runs a whole venue on virtual time, with the very cores that real processes run: seven nodes, four
//! validators, two relays, and clients. The market is tiny and the proofs are toys, so a slot takes a fraction of a
//! second. A [`Plan`] says what goes wrong, and the [`Record`] of the run is then held against every promise.
//!
//! One part is a model and not the real thing: consensus, which has tests of its own on commonware's runtime.

pub mod adversary;
mod cast;
mod costs;
mod emergencies;
mod flow;
mod ordering;
mod plan;
mod playback;
mod promises;
mod record;
mod relays;
mod run;
mod siege;
mod succession;
mod timeline;
pub mod world;

pub use cast::Role;
pub use costs::Costs;
pub use emergencies::Emergencies;
pub use flow::{Demand, Pricing};
pub use plan::{Fault, Harm, Leftovers, Plan};
pub use playback::{Heard, Playback};
pub use promises::Broken;
pub use record::Record;
pub use relays::RelayDecree;
pub use run::{explore, simulate};
pub use succession::simulate_succession;
pub use timeline::JobHistory;
