//! The assets that a venue lists and delists while it trades, and the changes to its panels.
//!
//! The genesis file fixes a number of **places** for assets, each with its bands and steps. Those past its symbols are
//! **blank**. A listing names the next of them, for good. So the circuit never changes, and no record is ever of two assets.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use qm_market::{Asset, LotSize, MakerId, Panels, Slot};
use serde::{Deserialize, Serialize};

use crate::Genesis;

/// The notice of a change that takes nothing from anybody. Every daemon hears of it twice meanwhile.
pub const SHORT_NOTICE_SLOTS: u64 = 16;
/// Why no more assets can be listed.
pub const NO_BLANK_PLACE: &str = "no blank place is left: only a successor can make room for more assets";
const LONGEST_SYMBOL: usize = 32;

/// What a blank place is called from now on.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Listed {
    /// The place.
    pub asset: Asset,
    /// Its name.
    pub symbol: String,
    /// How much of it one lot is.
    pub lot: LotSize,
}

/// What the custodian has changed since the genesis file.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Catalog {
    /// In the order of their places, each with the first slot in which it can trade.
    pub listed: Vec<(Listed, Slot)>,
    /// Each with the first slot in which it cannot. It can still be withdrawn.
    pub delisted: BTreeMap<Asset, Slot>,
    /// The latest panels, each by the first slot that it is for.
    pub panels: BTreeMap<(Asset, Slot), BTreeSet<MakerId>>,
}

/// Checks that every price file, list and command could name a new asset so.
pub fn check_symbol(symbol: &str) -> Result<(), &'static str> {
    let is_plain = symbol.bytes().all(|it| it.is_ascii_graphic() && !b",;\"".contains(&it));
    let is_free = !symbol.starts_with(['#', '-']) && !matches!(symbol, "cash" | "." | "..");
    (is_plain && is_free && (1..=LONGEST_SYMBOL).contains(&symbol.len())).then_some(()).ok_or(
        "a symbol is 1 to 32 ASCII characters, with no space, comma, ; or \". It begins with a letter or digit, and is not \"cash\"",
    )
}

impl Catalog {
    /// By asset, as far as the blank places.
    pub fn symbols<'a>(&'a self, genesis: &'a Genesis) -> impl Iterator<Item = &'a str> {
        genesis.symbols.iter().chain(self.listed.iter().map(|(listed, _)| &listed.symbol)).map(String::as_str)
    }

    /// As a genesis file [has them](Genesis::lots).
    pub fn lots(&self, genesis: &Genesis) -> Vec<LotSize> {
        let first = (0..genesis.symbols.len()).map(|asset| genesis.lots.get(asset).copied().unwrap_or_default());
        let mut lots = Vec::from_iter(first.chain(self.listed.iter().map(|(listed, _)| listed.lot)));
        while lots.pop_if(|lot| *lot == LotSize::default()).is_some() {}
        lots
    }

    /// The first blank place, which may be past the last.
    pub fn first_blank(&self, genesis: &Genesis) -> Asset {
        Asset((genesis.symbols.len() + self.listed.len()) as u8)
    }

    /// Whether an asset that has a name is between its listing and its delisting.
    pub fn is_open(&self, asset: Asset, slot: Slot) -> bool {
        self.listed.iter().all(|(listed, from)| listed.asset != asset || *from <= slot)
            && self.delisted.get(&asset).is_none_or(|&from| slot < from)
    }

    /// Who may quote in a slot that has no verdict yet, or in a later one.
    pub fn panels_in(&self, genesis: &Genesis, slot: Slot) -> Panels {
        let mut panels = genesis.panels.clone();
        let in_force = self.panels.iter().filter(|((_, from), _)| *from <= slot);
        panels.0.extend(in_force.map(|(&(asset, _), panel)| (asset, panel.clone())));
        panels
    }

    /// The same without the panels that others have replaced by this slot.
    #[must_use]
    pub fn since(&self, slot: Slot) -> Self {
        let is_replaced = |&(asset, from): &(Asset, Slot)| {
            from < slot && self.panels.range((asset, from.next())..=(asset, slot)).next().is_some()
        };
        let panels = self.panels.iter().filter(|(key, _)| !is_replaced(key)).map(|(&key, it)| (key, it.clone()));
        Self { listed: self.listed.clone(), delisted: self.delisted.clone(), panels: panels.collect() }
    }
}
