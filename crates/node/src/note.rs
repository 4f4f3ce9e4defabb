//! What passes inside a node's process.

use std::fmt;

use qm_market::Slot;
use qm_mpc::JobId;
use qm_primitives::NodeId;
use qm_protocol::{Archived, Epoch, WorkerId};

use crate::Shortfall;
use crate::chore::Delivery;
use crate::jobs::{Order, Progress};

/// A node's [`Core::Note`](qm_protocol::Core::Note).
#[derive(Debug)]
pub enum Note {
    /// Reported a few times a second at most, for metrics and health checks.
    Status(Status),
    /// From the process's watch on its archives.
    Archived(Archived),
    /// Between the main core and its workers.
    Private(Private),
}

/// How a node is doing. Nothing in it depends on a secret.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Status {
    /// All that keeps it from being healthy, the gravest first.
    pub shortfalls: Vec<Shortfall>,
    /// Whether it has read a recent block. Each life starts from the genesis file, whose bonds are not today's.
    pub is_up_to_date: bool,
    /// Its seat, unless it has none or has lost it.
    pub seat: Option<NodeId>,
    /// Whether another of its operator's machines has that seat.
    pub stands_by: bool,
    /// The seats, its own or others', whose last takeovers have not been acknowledged.
    pub seats_taken_over: usize,
    /// Whether it has its keys and the state.
    pub ready: bool,
    /// The height of its ledger.
    pub height: u64,
    /// The next slot to be sealed.
    pub next_seal: Slot,
    /// The epoch that serves that slot.
    pub epoch: Epoch,
    /// How many nodes' receipts for the last sealed slot have come.
    pub answering: usize,
    /// The sealed slots for which the ledger has neither its receipt nor its excuse.
    pub receipts_owed: u64,
    /// Whether the last slot that was to trade was refused.
    pub is_refusing: bool,
    /// The slots for which the worst three of the nodes that answer have stock.
    pub stock: usize,
    /// How many of the state, and of the stock's tapes and proofs, are not on its disk.
    pub files_lacking: usize,
    /// The traders that had a packet in the last slot.
    pub traders: usize,
    /// The fewest among whom orders are served.
    pub floor: u32,
    /// What that is about to become, if the custodian has changed it.
    pub coming_floor: Option<u32>,
    /// How long ago the oldest keys that are still in use began to serve.
    pub epoch_age_slots: u64,
    /// The results that lack their proofs.
    pub backlog: usize,
    /// Those that await an auditor.
    pub unaudited: usize,
    /// The jobs that it is working on.
    pub jobs: usize,
    /// The most memory that those, and all else that it holds, may come to.
    pub reckoned_bytes: u64,
    /// How often it has handed keys to a node that said it lacked them, in this life.
    pub keys_handed_over: u64,
    /// What is left of its bond.
    pub bond: u64,
    /// Its recent absences.
    pub absences: usize,
}

/// A note that only the node itself reads.
pub struct Private(pub(crate) Inner);

pub(crate) enum Inner {
    Chore(WorkerId, Result<Delivery, String>),
    Order(Box<Order>),
    Progress(JobId, Box<Progress>),
}

impl From<Inner> for Note {
    fn from(inner: Inner) -> Self {
        Self::Private(Private(inner))
    }
}

impl fmt::Debug for Private {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Private(..)")
    }
}
