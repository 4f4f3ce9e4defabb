//! The mandates that wait for the worker.
//!
//! A link waits under its **sponsor**: an account whose mandate it has already proved. Links cost nothing to make and
//! accounts do, so it is the sponsors that take turns, and each has one link.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};

use qm_market::Account;
use qm_primitives::{Signature, VerifyingKey};
use qm_protocol::ACCOUNTS_PER_MESSAGE;

/// Each account's key, and what is said to be its signature on a mandate.
pub(crate) type Claims = BTreeMap<Account, (VerifyingKey, Signature)>;

#[derive(Default)]
pub(crate) struct Unchecked {
    /// By sponsor, with their link.
    waiting: BTreeMap<Account, (u64, Claims)>,
    sponsors: BTreeMap<u64, Account>,
    count: usize,
    last_turn: Option<Account>,
    pub is_worker_busy: bool,
}

impl Unchecked {
    /// How many wait, over all links.
    pub fn count(&self) -> usize {
        self.count
    }

    pub fn link_of(&self, sponsor: Account) -> Option<u64> {
        self.waiting.get(&sponsor).map(|&(link, _)| link)
    }

    /// Says how many of them were not waiting already. A link that has a sponsor keeps it.
    pub fn add(&mut self, link: u64, sponsor: Account, claims: Claims) -> usize {
        let sponsor = *self.sponsors.entry(link).or_insert(sponsor);
        let (_, waiting) = self.waiting.entry(sponsor).or_insert((link, Claims::new()));
        let before = waiting.len();
        waiting.extend(claims);
        let added = waiting.len() - before;
        self.count += added;
        added
    }

    pub fn forget(&mut self, link: u64) {
        if let Some((_, claims)) = self.sponsors.remove(&link).and_then(|sponsor| self.waiting.remove(&sponsor)) {
            self.count -= claims.len();
        }
    }

    /// Takes out some of the next link's, if the worker is idle.
    pub fn next_batch(&mut self) -> Option<(u64, Claims)> {
        if self.is_worker_busy {
            return None;
        }
        let later = self.waiting.range((self.last_turn.map_or(Unbounded, Excluded), Unbounded));
        let (&sponsor, _) = later.chain(&self.waiting).next()?;
        let (link, claims) = self.waiting.get_mut(&sponsor)?;
        let link = *link;
        let batch = Claims::from_iter(std::iter::from_fn(|| claims.pop_first()).take(ACCOUNTS_PER_MESSAGE));
        self.count -= batch.len();
        if claims.is_empty() {
            self.forget(link);
        }
        (self.last_turn, self.is_worker_busy) = (Some(sponsor), true);
        Some((link, batch))
    }
}
