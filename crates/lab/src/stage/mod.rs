//! A staged venue: real servers, with simulated traders, makers and prices. `replay`, `up` and `demo` all run one.
//!
//! 1. [`prepare`] turns a [`Workload`] and a [`Layout`] into one folder for each machine.
//! 2. A [`Host`] on each machine starts that machine's processes, and harms them by the slot clock. It learns the clock
//!    from the ledger, and that the run is over from the recorder.
//! 3. Each leaves its [`Part`] of the record.

mod crowd;
mod curtain;
mod decrees;
mod diary;
mod faults;
mod host;
mod layout;
mod member;
mod part;
mod perform;
mod prepare;
mod process;
mod progress;
mod recorder;
mod synthetic;
mod usage;
pub mod vault;
mod workload;

pub use faults::{Fault, Harm};
pub use host::Host;
pub use layout::Layout;
pub use member::{Member, Role};
pub use part::Part;
pub use perform::{collude, lie, obey_host, perform};
pub use prepare::{Plan, Staging, prepare};
pub use progress::Progress;
pub use recorder::LastProofs;
pub use synthetic::MarketSize;
pub use workload::{Cue, Workload};
