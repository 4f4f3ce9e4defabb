//! What a node must have and do before the next server may be stopped.

use qm_primitives::Time;

use crate::context::Context;

/// A way in which a node falls short. It is healthy if there is none.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shortfall {
    /// It is not on the latest committee.
    Seat,
    /// Another process with its key has claimed the seat.
    Displaced,
    /// Somebody with its key has enrolled an acknowledger that this machine was not told of.
    Acknowledger,
    /// It stands by, and has yet to read the latest blocks, or its enrolment.
    NotWatching,
    /// It could not do a run, or its disk lacks the keys of an epoch that is in use.
    KeysOrState,
    /// A read or a write is overdue.
    Disk,
    /// Background work is waiting for room.
    Memory,
    /// The ledger lacks its recent receipts.
    Receipts,
    /// It could serve under half as many slots from the stock as a node that had missed no making.
    Joins,
    /// Its disk lacks the state, one that awaits an auditor, or a tape or proof of the stock.
    Files,
    /// It has asked every peer for such a tape or proof in vain.
    LostFiles,
    /// Its disk has no room for all of the reserve.
    Room,
}

impl Shortfall {
    /// What an operator is told.
    pub fn advice(self) -> &'static str {
        match self {
            Self::Seat => "this node has no seat: it has been ejected or replaced, or is not yet appointed",
            Self::Displaced => "another process has started with this node's key, so this one signs nothing: stop one",
            Self::Acknowledger => {
                "the ledger has an acknowledger for this node that config.toml does not name: unless you enrolled it, the \
                 node's key is stolen"
            }
            Self::NotWatching => {
                "this machine could not take over yet: it is still reading the ledger, or that has stalled"
            }
            Self::KeysOrState => "this node lacks its keys or the state",
            Self::Disk => "this node's disk hangs or is too slow, so the node takes no work: check the disk",
            Self::Memory => "this node puts work off to keep within `memory_gb`: give it more cores or memory",
            Self::Receipts => "this node's receipts are not reaching the ledger, and its bond is at risk",
            Self::Joins => "this node has joined under half of the stock so far",
            Self::Files => {
                "this node is still checking or fetching the stock and its proofs, or balances that await an auditor: stop no other node yet"
            }
            Self::Room => "this node keeps only part of the reserve, as its disk is three quarters full: enlarge it",
            Self::LostFiles => {
                "no peer supplies part of the stock: bring back any node that is down. If all are up and this lasts, have the \
                 custodian run `new-epoch`"
            }
        }
    }
}

/// How much of what the ledger relies on is on a node's disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Inventory {
    /// The files that are not.
    pub lacking: usize,
    /// Whether every peer has been asked for one of them in vain.
    pub has_loss: bool,
    /// Whether some are left out for want of room.
    pub lacks_room: bool,
}

/// Whether the disk is whole. That starts unknown, is shown by an inventory, and goes stale.
#[derive(Default)]
pub(crate) struct Holdings {
    pub latest: Inventory,
    /// When nothing was last lacking, by the ledger's time.
    whole_at: Option<Time>,
}

impl Holdings {
    pub fn note(&mut self, cx: &Context, inventory: Inventory) {
        self.latest = inventory;
        if inventory.lacking == 0 {
            self.whole_at = Some(cx.ledger.steady_time());
        }
    }

    /// What five others have just made without this node is given a deadline's time to come.
    pub fn shortfall(&self, cx: &Context) -> Option<Shortfall> {
        let grace = cx.slots(cx.own.venue.genesis.terms.deadline_slots);
        match self.whole_at {
            Some(at) if cx.ledger.steady_time().since(at) <= grace => None,
            _ if self.latest.has_loss => Some(Shortfall::LostFiles),
            _ if self.latest.lacks_room => Some(Shortfall::Room),
            _ => Some(Shortfall::Files),
        }
    }
}
