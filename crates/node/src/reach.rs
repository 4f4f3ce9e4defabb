//! Staying out of the seals while the only validators in reach may be corrupt.
//!
//! After a break the ledger gives a node four tolerances in which to call the validators again, and ends them as soon as
//! it is in a seal. A corrupt validator could take one receipt and then no more, long before a slow link to an honest one
//! is up. So until it has more links than can be corrupt the node gives only late receipts, which pay as much and end nothing.

use std::collections::BTreeSet;
use std::ops::Range;

use qm_ledger::{Bond, REDIAL_TOLERANCES};
use qm_market::Slot;
use qm_protocol::Peer;

use crate::context::Context;

#[derive(Default)]
pub(crate) struct Reach {
    /// The validators whose links are up, and those of them that have fallen silent.
    pub linked: BTreeSet<Peer>,
    pub doubted: Vec<Peer>,
    had_enough: bool,
    /// The slots for which it will wait. They end, or nodes that all reach one validator would never trade.
    waits: Option<Range<Slot>>,
}

impl Reach {
    /// Whether it is to stay out of the next seal.
    pub fn is_calling(&mut self, cx: &Context) -> bool {
        let (venue, next) = (&cx.own.venue, cx.ledger.next_seal());
        let heard = self.linked.iter().filter(|peer| !self.doubted.contains(peer)).count();
        let has_enough = heard > venue.genesis.validators.len() - venue.quorum();
        let had_enough = std::mem::replace(&mut self.had_enough, has_enough);
        let is_after_an_outage = cx.ledger.slots().next_back().map_or(Slot(0), |last| last.slot.next()) < next;
        let has_time = || cx.ledger.bond(&cx.own.secrets.identity.public()).is_some_and(Bond::has_time_to_call);
        let from =
            |first: Slot| first..Slot(first.0 + REDIAL_TOLERANCES * u64::from(venue.genesis.terms.tolerance_slots));
        if has_enough {
            self.waits = None;
        } else if is_after_an_outage {
            self.waits = Some(from(next));
        } else if had_enough {
            // If the ledger has stopped, the relays are still owed the receipt for the slot at which it did.
            self.waits = Some(from(next.next()));
        } else if self.waits.is_none() && has_time() {
            self.waits = Some(from(next));
        }
        self.waits.as_ref().is_some_and(|slots| slots.contains(&next))
    }
}
