//! A relay fans packets in, and receipts and outcomes out. It is trusted for nothing, and holds no secret.
//!
//! It keeps nothing on disk either: the ledger has every packet, outcome and nonce. After a restart it serves from the
//! latest checkpoint, while `history` and `past` get back the slots before that.
//!
//! - `guests`, `mandates`, `unchecked` and `serving` deal with clients, `supply` says which slots they are sent, and
//!   `intake` takes their packets to the nodes, with `roll_call` for who is expected and `overtime` for late ones.
//! - `reading` and `gathering` turn what the ledger and the nodes say into the items that `archive` sends out,
//!   and `writes` and `rounds` say when.
//! - `proofs` and `passing` pass on proofs, transactions and blocks.
//!
//! Whatever a guest can make the relay do has an allowance, renewed in every slot. `docs/client.md` lists them.

mod archive;
mod gathering;
mod guests;
mod history;
mod intake;
mod mandates;
mod offers;
mod overtime;
mod passing;
mod past;
mod proofs;
mod reading;
mod relay;
mod roll_call;
mod rounds;
mod serving;
mod signatures;
mod supply;
mod transits;
mod unchecked;
mod writes;

pub use mandates::Mandates;
pub use past::PastNote;
pub use relay::Relay;

type Out = Vec<qm_protocol::Action<Note>>;

/// How a relay is set up.
#[derive(Clone, Debug)]
pub struct Config {
    /// How many slots it keeps for clients that were away, [stretched](qm_protocol::Terms::stretched). Slots in which nobody sent
    /// a packet do not count.
    pub retention_slots: u32,
}

impl Default for Config {
    fn default() -> Self {
        Self { retention_slots: 300 }
    }
}

/// What a relay passes around inside its process.
#[derive(Debug)]
pub enum Note {
    /// Reported once in every slot.
    Status(Status),
    /// Between the relay and its worker.
    Internal(Mandates),
    /// Between the relay and the worker that reads its history.
    Past(PastNote),
}

/// A relay's gauges.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Status {
    /// The last block that it has applied.
    pub height: u64,
    /// How old that block is.
    pub behind: std::time::Duration,
    /// How many guests are connected.
    pub links: usize,
    /// How many accounts they carry.
    pub accounts: usize,
    /// How many nodes it has links to.
    pub nodes: usize,
    /// The size of the tables, outcomes and fingerprints that it keeps for clients that were away.
    pub archive_bytes: usize,
}
