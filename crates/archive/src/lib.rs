//! An archive keeps a venue's history in a [`Record`]: every block and all evidence for good, and
//! proofs for a set time. Anybody can run one, and nobody has to trust it. It checks what it stores, and whoever reads it
//! checks again.
//!
//! | part | does |
//! | --- | --- |
//! | [`Archive`] | the process's core: a `copier` at the tip, `proofs`, and `serving` |
//! | `copier` | follows the ledger, and writes blocks, checkpoints and evidence |
//! | [`Filler`] | a second copier, with links of its own, for a hole |
//! | `proofs` | knows which proofs the stored blocks and the `stock` need. `fetching` asks for them, and `expiry` deletes them again |
//! | `states` | keeps the masked states that have long awaited an auditor |
//! | `stocktaking` | has all history checked again and again by a `walk`, which mends what it can and reports the rest |
//! | `earlier` | does the same for the venue's predecessors, and copies what they lack from other archives |
//! | [`Borrower`] | makes such a copy for an auditor |
//! | `serving` | answers what waits in `queues`, and `recall` works out what a relay would have sent a client |
//!
//! **It may be killed at any moment.** It keeps nothing but the record, and writes each thing before whatever would stop
//! it from being written again: evidence and the list of proofs to fetch before their blocks, and a proof before that list
//! is deleted.
//!
//! Its cores call the store and wait for it, so a slow store slows the links and fills no queue. A write that fails
//! halts the process. `docs/archive.md` is the operator's view.

mod archive;
mod copier;
mod earlier;
mod expiry;
mod fetching;
mod filler;
mod proofs;
mod queues;
mod recall;
mod serving;
mod states;
mod stock;
mod stocktaking;
mod walk;

use std::ops::Range;
use std::time::Duration;
use std::{fmt, io};

pub use archive::Archive;
pub use earlier::Borrower;
pub use filler::Filler;
use qm_market::Slot;
use qm_protocol::{Action, Endpoint, Hole, Progress, Venue};
use qm_record::Record;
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
    /// A [`Filler`] has done all that it can for now.
    Finished,
    /// Between the core and its workers.
    Internal(archive::Errand),
}

/// An archive's gauges.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Status {
    /// The last block that is in the record.
    pub height: u64,
    /// How far it has got.
    pub progress: Progress,
    /// The proofs that it is fetching.
    pub proofs_wanted: usize,
    /// The proofs that nobody has supplied, and that have yet to expire.
    pub proofs_missing: u64,
    /// The states that have long awaited an auditor, and that it does not hold.
    pub states_lacking: u64,
    /// The blocks that the record lacks, for a [`Filler`].
    pub holes: Vec<Range<u64>>,
    /// The latest of all that it lacks, but for the proofs that it is fetching.
    pub loss: Option<Loss>,
    /// Whether it has checked its latest history since it started, and the names of all the rest.
    pub has_checked_recent: bool,
    /// The blocks that it has yet to check since it started.
    pub blocks_unchecked: u64,
}

/// Something that an archive should have, and lacks.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Loss {
    /// It concerns only slots before this one.
    pub before: Slot,
    /// What it is, in words.
    pub what: String,
}

impl Loss {
    fn of(record: &Record, object: impl fmt::Display, before: Slot) -> Self {
        Self { before, what: format!("{record} lacks {object}") }
    }

    fn of_blocks(record: &Record, Hole { heights, slots }: &Hole) -> Self {
        Self::of(record, format_args!("blocks {} to {}", heights.start, heights.end - 1), slots.end)
    }

    fn failure(error: &io::Error, before: Slot) -> Self {
        Self { before, what: format!("a part of the record cannot be checked: {error}") }
    }
}
