//! A relay's **roll**: the accounts from which it expects a packet for a slot.
//!
//! A node that has a packet of everybody on every roll has nothing more to wait for. Every account sends in every slot, so a roll
//! says only who is connected.

use borsh::{BorshDeserialize, BorshSerialize};
use qm_market::Account;

use crate::TableLayout;

/// With no more accounts, leads have no burst to allow for, so packets come just in time for the relays' last point.
const FEW_ACCOUNTS: usize = 128;

impl TableLayout {
    /// Whether relays send rolls in a venue of this size.
    pub fn has_rolls(self) -> bool {
        self.accounts() > FEW_ACCOUNTS
    }
}

/// A bit for each [place](TableLayout::place_of). Its length depends only on the venue's capacity.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Roll(Vec<u8>);

impl Roll {
    /// It leaves out any account that there is no room for.
    pub fn new(layout: TableLayout, accounts: impl IntoIterator<Item = Account>) -> Self {
        let mut bits = vec![0; layout.accounts().div_ceil(8)];
        for place in accounts.into_iter().filter_map(|account| layout.place_of(account)) {
            bits[place / 8] |= 1 << (place % 8);
        }
        Self(bits)
    }

    /// Whether the account in this place is on it.
    pub fn has(&self, place: usize) -> bool {
        self.0.get(place / 8).is_some_and(|byte| byte & (1 << (place % 8)) != 0)
    }

    /// Adds those on another, which may have any length.
    pub fn join(&mut self, other: &Self) {
        self.0.iter_mut().zip(&other.0).for_each(|(byte, more)| *byte |= more);
    }
}
