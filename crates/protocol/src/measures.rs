//! What the custodian can do to one asset or account, and how clients hear of it. All of it is public, and none of it
//! reads or depends on an order.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use qm_market::{Account, Asset, MakerId, Slot};
use qm_primitives::Statement;

use crate::{AccountKeys, Catalog, Epoch, Genesis, Listed, NewRelays};

/// One of the custodian's [commands](crate::Command).
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Measure {
    /// The asset gets no reference price, and so no quote.
    HaltAsset(Asset),
    /// Ends that.
    ResumeAsset(Asset),
    /// The account's packets are left out of every slot. Its transfers go on.
    Freeze(Account),
    /// Ends that.
    Thaw(Account),
    /// Gives notice that the account will have these keys, unless its present key posts a [`Veto`].
    Rekey(Account, AccountKeys),
    /// Takes such a notice back.
    CancelRekey(Account),
    /// Names the first blank place.
    ListAsset(Listed),
    /// Gives notice that the asset will never trade again, and ends its deposits.
    DelistAsset(Asset),
    /// Gives notice of the asset's new panel. It replaces any earlier notice.
    SetPanel(Asset, BTreeSet<MakerId>),
    /// Takes back a notice of delisting that has not run out.
    CancelDelisting(Asset),
}

/// An account's refusal of the new key that it has notice of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Veto {
    /// The signer.
    pub account: Account,
    /// The number of the instruction that gave the notice.
    pub sequence: u64,
}

/// The measures that are in force.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Measures {
    /// The assets that are halted.
    pub halted: BTreeSet<Asset>,
    /// Each with the first slot that it is left out of.
    pub frozen: BTreeMap<Account, Slot>,
    /// The keys that can still be vetoed, each with the slot at which its notice ends.
    pub notices: BTreeMap<Account, (Slot, NewKey)>,
    /// The keys that accounts have been given, each by the first epoch that it is for.
    pub rekeyed: BTreeMap<(Account, Epoch), NewKey>,
}

/// Keys for an account that has others.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NewKey {
    /// The number of the instruction that named them.
    pub sequence: u64,
    /// The keys.
    pub keys: AccountKeys,
}

/// What a client, who reads no blocks, must know of measures and decrees.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Standing {
    /// That of the verdict that it comes with.
    pub slot: Slot,
    /// The assets that are halted.
    pub halted: Vec<Asset>,
    /// The accounts that are frozen.
    pub frozen: Vec<Account>,
    /// Those that have notice of a new key, and until which slot.
    pub notices: Vec<(Account, Slot)>,
    /// Those whose notice has run out. They take no part until the epoch of their new key.
    pub rekeyed: Vec<Account>,
    /// Where the relays are.
    pub relays: NewRelays,
    /// The assets that have been listed and delisted, and the panels that have changed or will.
    pub catalog: Catalog,
}

impl Statement for Veto {
    const DOMAIN: &'static str = "quillmark veto";
}

impl Measure {
    /// Such as "freeze trader 3".
    pub fn in_words(&self, genesis: &Genesis, catalog: &Catalog) -> String {
        let symbol = |asset: &Asset| catalog.symbols(genesis).nth(asset.index()).unwrap_or("an unlisted asset");
        match self {
            Self::HaltAsset(asset) => format!("halt {}", symbol(asset)),
            Self::ResumeAsset(asset) => format!("resume {}", symbol(asset)),
            Self::Freeze(account) => format!("freeze {account}"),
            Self::Thaw(account) => format!("thaw {account}"),
            Self::Rekey(account, keys) => {
                format!("give {account} notice of the new key {}", hex::encode(keys.identity.0))
            }
            Self::CancelRekey(account) => format!("take back {account}'s notice of a new key"),
            Self::ListAsset(Listed { symbol, lot, .. }) => format!("list {}, in lots of {lot}", symbol.escape_debug()),
            Self::DelistAsset(asset) => format!("delist {}", symbol(asset)),
            Self::CancelDelisting(asset) => format!("take back the delisting of {}", symbol(asset)),
            Self::SetPanel(asset, makers) if makers.is_empty() => format!("let no maker quote {}", symbol(asset)),
            Self::SetPanel(asset, makers) => {
                let makers = Vec::from_iter(makers.iter().map(|maker| format!("maker{maker}")));
                format!("let only {} quote {}", makers.join(" "), symbol(asset))
            }
        }
    }
}
