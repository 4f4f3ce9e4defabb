//! What nodes and relays are told ahead of a block's certificate, which is two hops behind the votes to finalise it.
//!
//! | to | when | what | saves |
//! | --- | --- | --- | --- |
//! | nodes | it votes to finalise a seal or a result | a [`Pledge`] | two hops, a write and the block's execution |
//! | relays | it has signed for a verdict | that signature | a hop |
//!
//! A pledge is no signature, so a header is still signed only once its block is final and on disk. Whatever is lost or too
//! long for this comes the usual way.

use std::sync::Arc;

use qm_protocol::{Abridged, Action, Block, FinalBlock, LedgerMessage, Message, Peer, Pledge};

use crate::{Out, Validator};

/// A vote to finalise.
pub(crate) struct Vote {
    pub view: u64,
    pub height: u64,
    pub block: Arc<Block>,
}

impl Validator {
    /// Tells the nodes of its last vote, once it has executed the block before.
    pub(crate) fn pledge(&mut self, out: &mut Out) {
        let next = self.ledger.height() + 1;
        if let Some(vote) = self.vote.take_if(|vote| vote.height <= next).filter(|vote| vote.height == next)
            && let Some(pledge) = Pledge::of(vote.view, self.ledger.head(), &vote.block)
        {
            self.send_ahead(|peer| matches!(peer, Peer::Node(_)), LedgerMessage::Pledge(pledge), out);
        }
    }

    /// Gives the relays a block that it has just signed.
    pub(crate) fn show_signature(&self, signed: &FinalBlock, out: &mut Out) {
        if signed.certificate.header.verdicts().next().is_some()
            && let Some(abridged) = Abridged::of(signed)
        {
            self.send_ahead(|peer| matches!(peer, Peer::Relay(_)), LedgerMessage::Signed(abridged), out);
        }
    }

    fn send_ahead(&self, to: fn(&Peer) -> bool, message: LedgerMessage, out: &mut Out) {
        if borsh::object_length(&message).is_ok_and(|bytes| bytes <= Abridged::SHORT_BYTES) {
            out.push(Action::Send(self.peers.keys().copied().filter(to).collect(), Message::Ledger(message)));
        }
    }
}
