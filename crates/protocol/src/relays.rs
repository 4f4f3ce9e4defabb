//! A venue's relays: how many it needs, which it has, and which of them an account uses.
//!
//! An account ranks the **places** of the list by a hash of its number and theirs, and uses the best two. So one more
//! relay draws only its own share, and a relay that goes spreads its share over all the others. No key, address or venue
//! enters the hash, and the ledger gives a new relay its place: there is nothing that a relay could choose to be ranked by.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use qm_market::{Account, Slot};
use qm_primitives::Digest;

use crate::{Action, Endpoint, Genesis, Peer, RelayId};

/// The most traders that a venue may have room for, for each relay. Every trader links to two.
pub const TRADERS_A_RELAY: u32 = 8_192;
/// With no more than this, a relay sends a slot's outcomes in a few tens of milliseconds.
pub const ADVISED_TRADERS_A_RELAY: u32 = 2_500;

/// Every relay has room for so many guests, however small its venue.
const LEAST_GUESTS: usize = 16_384;
/// For auditors, consoles and standby daemons.
const OTHER_GUESTS: usize = 2_048;

/// From a decree to the first account's move. Clients hear the list twice meanwhile.
const NOTICE_SLOTS: u64 = 16;
/// Over which the accounts' moves are spread.
const SPREAD_SLOTS: u64 = 64;
/// From a decree to the end of its [`Move`]. The last accounts have 16 slots in which to try their new relays.
pub const MOVE_SLOTS: u64 = NOTICE_SLOTS + SPREAD_SLOTS + 16;

/// How the relays differ from those in the genesis file.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NewRelays {
    /// How many times this has changed.
    pub edition: u64,
    /// Those that decrees have named, by place.
    pub replaced: BTreeMap<RelayId, Endpoint>,
    /// The places that are not simply in use.
    pub moves: BTreeMap<RelayId, Move>,
}

/// What has been decreed of a place.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Move {
    /// Its relay was added in this slot, and accounts are coming to it.
    Joining(Slot),
    /// Its relay was retired in this slot, and serves until its accounts have had time to go.
    Leaving(Slot),
    /// It has no relay.
    Vacant,
}

impl Move {
    /// The slot in which it is over, unless it is.
    pub fn ends(self) -> Option<Slot> {
        match self {
            Self::Joining(since) | Self::Leaving(since) => Some(Slot(since.0 + MOVE_SLOTS)),
            Self::Vacant => None,
        }
    }
}

/// The number by which an account chooses its relays, and its moment to move.
pub fn relay_number(account: Account) -> u32 {
    match account {
        Account::Trader(trader) => trader.0,
        Account::Maker(maker) => maker.0.into(),
    }
}

impl NewRelays {
    /// Every place that has had a relay.
    pub fn places(&self, genesis: &Genesis) -> impl Iterator<Item = RelayId> + use<> {
        let named = self.replaced.keys().chain(self.moves.keys()).map(|id| usize::from(id.0) + 1);
        (0..=u16::MAX).map(RelayId).take(named.fold(genesis.relays.len(), usize::max))
    }

    /// The relay that serves at a place.
    pub fn get<'a>(&'a self, genesis: &'a Genesis, id: RelayId) -> Option<&'a Endpoint> {
        let holder = self.replaced.get(&id).or(genesis.relays.get(usize::from(id.0)));
        holder.filter(|_| self.moves.get(&id) != Some(&Move::Vacant))
    }

    /// Every relay that serves, in order.
    pub fn serving<'a>(&'a self, genesis: &'a Genesis) -> impl Iterator<Item = (RelayId, &'a Endpoint)> {
        self.places(genesis).filter_map(|id| Some((id, self.get(genesis, id)?)))
    }

    /// Those of them that have not been retired.
    pub fn staying<'a>(&'a self, genesis: &'a Genesis) -> impl Iterator<Item = (RelayId, &'a Endpoint)> {
        self.serving(genesis).filter(|(id, _)| !matches!(self.moves.get(id), Some(Move::Leaving(_))))
    }

    /// The relays that the account with this [number](relay_number) may use in a slot, best first.
    pub fn ranked(&self, genesis: &Genesis, number: u32, slot: Slot) -> Vec<RelayId> {
        let has_moved = |since: Slot| slot.0.saturating_sub(since.0) >= NOTICE_SLOTS + u64::from(number) % SPREAD_SLOTS;
        let is_open = |id: &RelayId| match self.moves.get(id) {
            Some(&Move::Joining(since)) => has_moved(since),
            Some(&Move::Leaving(since)) => !has_moved(since),
            Some(Move::Vacant) | None => true,
        };
        let mut ranked = Vec::from_iter(self.serving(genesis).map(|(id, _)| id).filter(is_open));
        ranked.sort_by_cached_key(|id| Digest::of("quillmark relay rank", &(number, id.0)));
        ranked
    }

    /// Has a process know them, unless it knows this edition or a later.
    pub fn introduce<N>(&self, known_edition: &mut u64, dial: bool, out: &mut Vec<Action<N>>) {
        if *known_edition < self.edition {
            *known_edition = self.edition;
            let know = |(&id, endpoint): (_, &Endpoint)| Action::Know {
                peer: Peer::Relay(id),
                endpoint: endpoint.clone(),
                dial,
            };
            let vacant = self.moves.iter().filter(|(_, it)| **it == Move::Vacant);
            out.extend(vacant.map(|(&id, _)| Action::Forget(Peer::Relay(id))).chain(self.replaced.iter().map(know)));
        }
    }
}

/// The fewest relays that a venue with room for so many traders may have.
pub fn least_relays(traders: u32) -> usize {
    traders.div_ceil(TRADERS_A_RELAY).max(2) as usize
}

/// How many guests a relay takes by default: its share of the accounts, even if the venue is down to its fewest relays
/// and half of those have failed.
pub fn usual_guests(traders: u32, makers: u16) -> usize {
    let (accounts, working) = (traders as usize + usize::from(makers), least_relays(traders).div_ceil(2));
    ((2 * accounts).div_ceil(working).min(accounts) + OTHER_GUESTS).max(LEAST_GUESTS)
}

#[cfg(test)]
mod tests {
    use qm_market::Limits;
    use qm_matching::Shape;

    use super::*;
    use crate::{Blueprint, Keyring};

    const ACCOUNTS: u32 = 8_000;

    fn genesis(relays: usize, seed: u8) -> Genesis {
        let shape = Shape::for_peak(4, 1, 1, 2).unwrap();
        let mut blueprint = Blueprint::new(Limits { assets: 1, ..Limits::default() }, shape, qm_proof::Params::toy());
        blueprint.relays = Vec::from_iter((0..relays).map(|nth| format!("relay{nth}-{seed}:1")));
        blueprint.found(&Keyring::new(&[seed; 32]))
    }

    fn pairs(relays: &NewRelays, genesis: &Genesis, slot: u64) -> Vec<Vec<RelayId>> {
        Vec::from_iter((0..ACCOUNTS).map(|number| relays.ranked(genesis, number, Slot(slot))[..2].to_vec()))
    }

    fn is_about(count: usize, share: f64) -> bool {
        (count as f64 / f64::from(ACCOUNTS) / share - 1.0).abs() < 0.2
    }

    #[test]
    fn accounts_spread_evenly_and_no_key_or_address_changes_who_has_which() {
        let usual = pairs(&NewRelays::default(), &genesis(8, 1), 0);
        assert_eq!(usual, pairs(&NewRelays::default(), &genesis(8, 2), 0));
        for (first, second) in (0..8).flat_map(|first| (0..first).map(move |second| (RelayId(first), RelayId(second))))
        {
            let with_both = usual.iter().filter(|pair| pair.contains(&first) && pair.contains(&second));
            assert!(is_about(with_both.count(), 1.0 / 28.0));
            assert!(is_about(usual.iter().filter(|pair| pair[0] == first).count(), 1.0 / 8.0));
        }
    }

    #[test]
    fn a_decree_moves_only_that_relays_share_a_few_at_a_time_and_each_keeps_its_other_relay() {
        let (genesis, added) = (genesis(8, 1), Keyring::new(&[1; 32]).relay(8).endpoint("new:1"));
        let before = pairs(&NewRelays::default(), &genesis, 0);
        let cases = [(RelayId(8), Move::Joining(Slot(100)), 2.0 / 9.0), (RelayId(3), Move::Leaving(Slot(100)), 0.25)];
        for (id, decreed, share) in cases {
            let replaced = BTreeMap::from_iter((id.0 == 8).then(|| (id, added.clone())));
            let relays = NewRelays { edition: 1, replaced, moves: [(id, decreed)].into() };
            let moved_by = |slot| {
                let pairs = pairs(&relays, &genesis, slot);
                let moved = Vec::from_iter(before.iter().zip(pairs).filter(|(old, new)| *old != new));
                for (old, new) in &moved {
                    assert!(old.contains(&id) != new.contains(&id) && old.iter().any(|kept| new.contains(kept)));
                }
                moved.len()
            };
            let [early, first, half, all, ever] = [115, 116, 147, 179, u64::MAX].map(moved_by);
            assert!(early == 0 && first < all / 32 && is_about(half, share / 2.0), "{first} and {half} of {all}");
            assert!(is_about(all, share) && all == ever, "{all} and {ever}");
        }
    }

    #[test]
    fn a_relay_has_room_for_its_share_with_half_of_the_others_down() {
        let guests = [8, 16_384, 40_000, 200_000].map(|traders| usual_guests(traders, 120));
        assert_eq!(guests, [16_384, 18_552, 28_795, 32_836]);
    }
}
