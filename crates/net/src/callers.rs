//! The calls whose callers have not yet proved a key, and which of them makes way when there are too many.
//!
//! It is the oldest from the address that has most. So a caller loses its handshake only to a flood from its own address,
//! or from more addresses than there are places, and then only if the flood turns over all the places while it lasts.
//! A listed peer's call is here only until its [pass](crate::pass) has come, which through a proxy may take a while. So
//! a few calls from each listed peer's address are not counted.
//!
//! The guests who have their places are kept in the same way, so that no address can hold them all against another.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv6Addr};

/// A peer hedges its call for each of two lanes, and several peers may share a machine.
const UNCOUNTED_AT_HOME: usize = 32;
/// One customer of a provider has this many leading bits of an IPv6 address to itself.
const IPV6_SITE_BITS: u32 = 48;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Origin {
    address: IpAddr,
    is_home: bool,
}

impl Origin {
    fn new(from: IpAddr, is_home: bool) -> Self {
        let address = match from {
            IpAddr::V6(address) if !is_home => {
                Ipv6Addr::from_bits(address.to_bits() & !(u128::MAX >> IPV6_SITE_BITS)).into()
            }
            _ => from,
        };
        Self { address, is_home }
    }
}

/// Names one call.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Call(Origin, u64);

/// How many calls count against an origin, and its oldest. The greatest goes first.
type Rank = (usize, Reverse<u64>, Origin);

pub(crate) struct Callers<T> {
    calls: BTreeMap<Origin, BTreeMap<u64, T>>,
    ranks: BTreeSet<Rank>,
    len: usize,
    made: u64,
}

impl<T> Default for Callers<T> {
    fn default() -> Self {
        Self { calls: BTreeMap::new(), ranks: BTreeSet::new(), len: 0, made: 0 }
    }
}

impl<T> Callers<T> {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn add(&mut self, from: IpAddr, is_home: bool, start: impl FnOnce(Call) -> T) {
        self.made += 1;
        let call = Call(Origin::new(from, is_home), self.made);
        self.change(call.0, |calls| calls.insert(call.1, start(call)));
    }

    pub fn remove(&mut self, Call(origin, number): Call) -> Option<T> {
        self.change(origin, |calls| calls.remove(&number))
    }

    /// Takes out the one that makes way.
    pub fn next_to_go(&mut self) -> Option<T> {
        let &(_, Reverse(oldest), origin) = self.ranks.last()?;
        self.remove(Call(origin, oldest))
    }

    /// Whether some address would still have as many as this one, if it gave this one a place.
    pub fn owes_place_to(&self, from: IpAddr) -> bool {
        let own = self.calls.get(&Origin::new(from, false)).map_or(0, BTreeMap::len);
        self.ranks.last().is_some_and(|&(most, ..)| most > own + 1)
    }

    fn change<R>(&mut self, origin: Origin, change: impl FnOnce(&mut BTreeMap<u64, T>) -> R) -> R {
        let uncounted = if origin.is_home { UNCOUNTED_AT_HOME } else { 0 };
        let rank = |calls: &BTreeMap<u64, T>| {
            calls.keys().next().map(|&oldest| (calls.len().saturating_sub(uncounted), Reverse(oldest), origin))
        };
        let mut calls = self.calls.remove(&origin).unwrap_or_default();
        if let Some(old) = rank(&calls) {
            self.ranks.remove(&old);
        }
        self.len -= calls.len();
        let result = change(&mut calls);
        self.len += calls.len();
        if let Some(new) = rank(&calls) {
            self.ranks.insert(new);
            self.calls.insert(origin, calls);
        }
        result
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;

    /// Whether two calls from one address last through a flood of these, in a table of 100.
    fn lasts(is_home: bool, flood: impl Fn(u32) -> IpAddr) -> bool {
        let mut handshakes = Callers::default();
        (0..2).for_each(|_| handshakes.add(Ipv4Addr::LOCALHOST.into(), is_home, |_| "honest"));
        (0..10_000).all(|nth| {
            handshakes.add(flood(nth), false, |_| "flood");
            handshakes.len() <= 100 || handshakes.next_to_go() == Some("flood")
        })
    }

    #[test]
    fn a_flood_from_a_few_addresses_or_from_one_site_ends_only_its_own_handshakes() {
        assert!(lasts(false, |nth| Ipv4Addr::from_bits(nth % 20).into()));
        assert!(lasts(false, |nth| Ipv6Addr::from_bits(u128::from(nth) << 64).into()));
    }

    #[test]
    fn a_listed_peers_handshakes_outlast_a_flood_from_any_number_of_addresses() {
        assert!(lasts(true, |nth| Ipv4Addr::from_bits(nth).into()));
    }
}
