//! Checks a venue while holding no secret, and trusting only its genesis file.
//!
//! An auditor runs the ledger itself, so it checks every signature and every piece of evidence in every block. What the
//! ledger takes on the nodes' word is the proofs, and those are checked here.
//!
//! | to | use |
//! | --- | --- |
//! | check a range of slots | an [`Auditor`], which reads any [`Source`] and writes a [`Report`] |
//! | read an archive, or a replay's record | [`RecordSource`] |
//! | read a running venue | [`Live`] |
//! | list one account's history, with its viewing keys | [`Viewer`] |
//! | bring a false proof to the validators | [`Accuser`] |
//! | show a third party why a node was slashed | [`Dossier`] |

mod accuser;
mod auditor;
mod deferred;
mod dossier;
mod impatient;
mod live;
mod proofs;
mod record;
mod report;
mod source;
mod viewer;

pub use accuser::Accuser;
pub use auditor::{Auditor, Event, Place, Scope, Step};
pub use deferred::DeferredRecord;
pub use dossier::{Clerk, Dossier, DossierError};
pub use impatient::Impatient;
pub use live::Live;
pub use proofs::SlotProofs;
pub use qm_ledger::ProofError;
pub use record::RecordSource;
pub use report::{Acceptance, Finding, Kind, Report, Slashed, Slots, Standing, Unverified, list_slots};
pub use source::{Backed, Fetched, Next, Source};
pub use viewer::{Activity, Entry, ViewError, Viewer};
