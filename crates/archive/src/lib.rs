//! An archive keeps a venue's history in a [`Record`](qm_record::Record): every block and all evidence for good, and
//! proofs for a set time. Anybody can run one, and nobody has to trust it. It checks what it stores, and whoever reads it
//! checks again.
//!
//! | part | does |
//! | --- | --- |
//! | [`Archive`] | the process's core: a `copier` at the tip, `proofs`, and `serving` |
//! | `copier` | follows the ledger, and writes blocks, checkpoints and evidence |
//! | [`Filler`] | a second copier, with links of its own, for a hole that the first had to jump |
//! | `proofs` | fetches the proofs that stored blocks name, and `expiry` deletes them again |
//! | `stocktaking` | looks, at each start, for promised proofs that the store lacks |
//! | `serving` | answers guests, and `recall` works out what a relay would have sent a client |
//!
//! **It may be killed at any moment.** It keeps nothing but the record, and writes each thing before whatever would stop
//! it from being written again: evidence and the list of proofs to fetch before their blocks, and a proof before that list
//! is deleted.
//!
//! Its cores call the store and wait for it, so a slow store slows the links and fills no queue. A write that fails
//! halts the process. `docs/archive.md` is the operator's view.

mod archive;
mod copier;
mod expiry;
mod fetching;
mod filler;
mod proofs;
mod recall;
mod serving;
mod stock;
mod stocktaking;

use std::time::Duration;

pub use archive::Archive;
pub use filler::Filler;
use qm_protocol::{Action, Endpoint, Progress, Venue};
pub use recall::{Cache, recall};

type Out = Vec<Action<Note>>;

/// How an archive is set up.
#[derive(Clone, Debug)]
pub struct Config {
    /// Other archives, from which it takes what validators and nodes no longer have.
    pub peers: Vec<Endpoint>,
    /// For how long after a result is proved its proofs are kept.
    pub keep_proofs: Duration,
}

impl Config {
    /// No peers, and proofs for as long as the genesis file says.
    pub fn new(venue: &Venue) -> Self {
        let terms = &venue.genesis.terms;
        Self { peers: Vec::new(), keep_proofs: terms.span(terms.keep_proofs_slots) }
    }
}

/// What an archive's cores pass around inside their process.
#[derive(Debug)]
pub enum Note {
    /// Reported every few seconds.
    Status(Status),
    /// The blocks before a checkpoint could not be had, so the record has a new hole.
    Jumped,
    /// A [`Filler`] has done all that it can for now.
    Finished,
    /// Between the core and its workers.
    Internal(archive::Errand),
}

/// An archive's gauges.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Status {
    /// The last block that is in the record.
    pub height: u64,
    /// What it tells the servers that ask.
    pub progress: Progress,
    /// The proofs that it is fetching.
    pub proofs_wanted: usize,
    /// The proofs that nobody would supply, since it started.
    pub proofs_missing: u64,
}
