//! Decrees on relays. One that replaces a relay takes effect at once. One that adds or retires a relay begins a
//! [`Move`], as all of its accounts must not call their new relays together.

use std::sync::Arc;

use qm_market::Slot;
use qm_protocol::{Endpoint, Move, NewRelays, RelayId, Venue, least_relays};

use super::Registry;
use crate::rejection::{Checked, valid_if};

/// The longest address that the ledger takes. Every client is sent each new relay's again and again.
pub const MAX_ADDRESS_BYTES: usize = 259;
const MAX_ADDED: usize = 128;

pub(super) fn check_address(endpoint: &Endpoint) -> Checked {
    valid_if(endpoint.has_port() && endpoint.address.len() <= MAX_ADDRESS_BYTES, "the relay's address is not host:port")
}

impl Registry {
    /// Checks that a relay holds this place, and is not leaving it.
    pub(super) fn check_relay(&self, venue: &Venue, id: RelayId) -> Checked {
        let relays = &self.posts.relays;
        valid_if(relays.places(&venue.genesis).any(|place| place == id), "the venue has no such relay")?;
        valid_if(relays.staying(&venue.genesis).any(|(place, _)| place == id), "that relay has been retired")
    }

    pub(super) fn check_addition(&self, venue: &Venue, endpoint: &Endpoint) -> Checked {
        check_address(endpoint)?;
        let most = (venue.genesis.relays.len() + MAX_ADDED).min(u16::MAX.into());
        let has_room = self.posts.relays.serving(&venue.genesis).count() < most;
        valid_if(has_room, &format!("this venue can have at most {most} relays, and its successor more"))
    }

    pub(super) fn check_retirement(&self, venue: &Venue, id: RelayId) -> Checked {
        self.check_relay(venue, id)?;
        let (relays, least) = (&self.posts.relays, least_relays(venue.genesis.shape.traders));
        if let Some(ends) = relays.moves.get(&id).and_then(|it| it.ends()) {
            return valid_if(false, &format!("traders are moving to that relay: retire it after slot {ends}"));
        }
        let has_enough = relays.staying(&venue.genesis).count() > least;
        valid_if(has_enough, &format!("the venue needs {least} relays: add another first"))
    }

    /// Begins a new edition.
    pub(super) fn change_relays(&mut self) -> &mut NewRelays {
        self.has_standing = true;
        let relays = &mut Arc::make_mut(&mut self.posts).relays;
        relays.edition += 1;
        relays
    }

    pub(super) fn add_relay(&mut self, venue: &Venue, endpoint: &Endpoint, next_seal: Slot) {
        let relays = self.change_relays();
        let free = (0..=u16::MAX).map(RelayId).find(|&id| relays.get(&venue.genesis, id).is_none());
        let place = free.expect("the check leaves a place");
        relays.replaced.insert(place, endpoint.clone());
        relays.moves.insert(place, Move::Joining(next_seal));
    }

    /// Ends the moves whose time is up. No trader could move in the slots that were `skipped`, so those do not count.
    pub fn end_moves(&mut self, next_seal: Slot, skipped: u64) {
        let is_over = |it: &Move| it.ends().is_some_and(|ends| ends <= next_seal);
        if !self.posts.relays.moves.values().any(|it| is_over(it) || (skipped > 0 && it.ends().is_some())) {
            return;
        }
        let NewRelays { replaced, moves, .. } = self.change_relays();
        moves.retain(|id, it| {
            if let Move::Joining(since) | Move::Leaving(since) = it {
                since.0 += skipped;
            }
            if is_over(it) && matches!(it, Move::Leaving(_)) {
                replaced.remove(id);
                *it = Move::Vacant;
            }
            !is_over(it)
        });
    }
}
