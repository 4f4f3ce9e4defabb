//! What passes between the ledger's parts. A part reads a [`Context`], changes only its own state, and leaves
//! [`Effect`]s, which [`Ledger`](crate::Ledger) hands to the others before the next transaction.

use std::sync::Arc;
use std::time::Duration;

use qm_market::Slot;
use qm_primitives::{NodeId, NodeSet, Time, VerifyingKey};
use qm_protocol::{Bulletin, Epoch, SetBack, Terms, Venue};

use crate::registry::Registry;
use crate::{Attempt, Instructed, OpenJob, SettledTransfer};

/// The block that is being applied, and who takes part in it.
#[derive(Clone, Copy)]
pub(crate) struct Context<'a> {
    pub venue: &'a Venue,
    pub height: u64,
    pub time: Time,
    pub set_back: SetBack,
    pub registry: &'a Registry,
}

impl<'a> Context<'a> {
    pub fn terms(self) -> &'a Terms {
        &self.venue.genesis.terms
    }

    pub fn span(self, slots: u32) -> Duration {
        self.terms().span(slots)
    }

    pub fn allowance(self, slots: u32) -> Duration {
        self.terms().allowance(slots)
    }

    /// How long a node may be silent at no cost.
    pub fn tolerance(self) -> Duration {
        self.span(self.terms().tolerance_slots)
    }

    pub fn since(self, earlier: Time) -> Duration {
        self.time.since(earlier)
    }

    pub fn members(self, epoch: Epoch) -> NodeSet {
        self.registry.members(epoch)
    }

    /// The identity key of whoever holds a seat.
    pub fn key_of(self, epoch: Epoch, node: NodeId) -> Option<VerifyingKey> {
        Some(self.registry.epoch(epoch)?.nodes[node.index()].endpoint.key)
    }
}

/// Something that has happened in one part, and that concerns another.
#[derive(Clone, Debug)]
pub(crate) enum Effect {
    /// It goes in the block's header.
    Announce(Bulletin),
    /// This operator has been given a seat, and has posted its bond.
    Appointed(VerifyingKey),
    /// This operator is to lose its seat.
    Ejected(VerifyingKey),
    /// The custodian has given another operator the seat that this one held in this epoch.
    Replaced(Epoch, NodeId),
    /// A seat on the latest committee has lost its operator.
    Vacated(NodeId),
    /// A job has made what it was to make.
    Succeeded(Box<OpenJob>),
    /// A job has made nothing.
    Failed(Box<OpenJob>),
    /// This attempt's result is final.
    Settled(Arc<Attempt>),
    /// The nonces are out that show what became of a transfer.
    Transferred(SettledTransfer),
    /// The results from this slot on are void. Those that are still kept had these transfers.
    Voided(Slot, Vec<Instructed>),
}

impl From<Bulletin> for Effect {
    fn from(bulletin: Bulletin) -> Self {
        Self::Announce(bulletin)
    }
}
