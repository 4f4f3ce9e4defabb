//! Checks a venue while holding no secret, and trusting only its genesis file.
//!
//! An auditor runs the ledger itself, so it checks every signature and every piece of evidence in every block. What the
//! ledger takes on the nodes' word is the proofs, and those are checked here.
//!
//! | to | use |
//! | --- | --- |
//! | keep a venue's history in a folder | [`Record`] |
//! | check such a folder | [`audit`] |
//! | check a running venue | [`Auditor`] |
//! | list one account's orders, with its viewing key | [`Viewer`] |
//! | show a third party why a node was slashed | [`Dossier`] |

mod audit;
mod dossier;
mod live;
mod proofs;
mod record;
mod viewer;

pub use audit::{Finding, Summary, audit};
pub use dossier::{Clerk, Dossier, DossierError};
pub use live::{Auditor, Note};
pub use proofs::{ProofError, SlotProofs};
pub use record::{BlockWriter, Record};
pub use viewer::{Line, ViewError, Viewer};
