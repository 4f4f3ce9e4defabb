//! Makers' rules and reference prices. They wait for their slot, and all take effect at one instant: its seal.
//!
//! The order in which they reach the ledger does not matter. For each maker and asset the rule with the highest
//! sequence number stands, and for each asset the reference for the latest slot.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use qm_market::{Account, Asset, Board, Limits, MakerId, PRICE_BOUND, Price, Rule, Slot, Top};
use qm_primitives::{Digest, Signed};
use qm_protocol::{Half, References, Rules, Ticker, Venue};

use super::Registry;
use crate::Rejection;
use crate::rejection::{Checked, early_if, obsolete_if, valid_if};

/// How many slots ahead rules and references may be posted, and how many of one maker's updates may wait.
const HORIZON: u64 = 64;

/// One maker's rules in order of asset, each with the sequence number that it came under.
type Standing = Arc<Vec<(u64, Rule)>>;

/// The rules and references in force in one slot.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Quotes {
    slot: Slot,
    /// Only the fresh ones.
    references: BTreeMap<Asset, Price>,
    rules: BTreeMap<MakerId, Standing>,
}

impl Quotes {
    /// An asset's reference, unless it is missing or stale.
    pub fn reference(&self, asset: Asset) -> Option<Price> {
        self.references.get(&asset).copied()
    }

    /// The rules that have not expired, in order of maker and asset.
    pub fn rules(&self) -> impl Iterator<Item = (MakerId, &Rule)> {
        let all = self.rules.iter().flat_map(|(&maker, rules)| rules.iter().map(move |(_, rule)| (maker, rule)));
        all.filter(|(_, rule)| self.slot < rule.expiry)
    }

    /// Prices them.
    pub fn board(&self, limits: &Limits) -> Board {
        Board::new(limits, self.slot, |asset| self.reference(asset), self.rules())
    }

    /// The best of them, in the two halves in which clients are sent it.
    pub fn ticker(&self, limits: &Limits) -> [Ticker; 2] {
        let mut tops = Vec::from_iter((0..limits.assets).map(|asset| Top::new(self.reference(Asset(asset)))));
        for (_, rule) in self.rules() {
            tops.get_mut(rule.asset.index()).into_iter().for_each(|top| top.offer(rule));
        }
        let tops_of = |half: Half| half.of(limits.assets).map(|asset| tops[usize::from(asset)]).collect();
        Half::BOTH.map(|half| Ticker { slot: self.slot, half, tops: tops_of(half) })
    }

    /// The hash that the slot's bulletin names.
    pub fn digest(&self) -> Digest {
        Digest::of("quillmark quotes", self)
    }
}

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct QuoteBook {
    rules: BTreeMap<MakerId, Standing>,
    waiting_rules: BTreeMap<(MakerId, u64), Arc<Rules>>,
    references: BTreeMap<Asset, (Slot, Price)>,
    waiting_references: BTreeMap<(Slot, Asset), Price>,
}

impl QuoteBook {
    pub fn queue_rules(&mut self, rules: &Rules) {
        self.waiting_rules.insert((rules.maker, rules.sequence), Arc::new(rules.clone()));
    }

    pub fn queue_references(&mut self, references: &References) {
        for &(asset, price) in &references.prices {
            if self.wants_reference(references.from, asset) {
                self.waiting_references.insert((references.from, asset), price);
            }
        }
    }

    /// Puts into force what has waited for `slot`.
    pub fn seal(&mut self, slot: Slot, reference_life_slots: u32) -> Quotes {
        for (_, update) in self.waiting_rules.extract_if(.., |_, update| update.from <= slot) {
            let standing = Arc::make_mut(self.rules.entry(update.maker).or_default());
            for &rule in &update.rules {
                match standing.binary_search_by_key(&rule.asset, |(_, it)| it.asset) {
                    Ok(at) if standing[at].0 < update.sequence => standing[at] = (update.sequence, rule),
                    Ok(_) => {}
                    Err(at) => standing.insert(at, (update.sequence, rule)),
                }
            }
        }
        let due = self.waiting_references.extract_if(..(slot.next(), Asset(0)), |_, _| true);
        self.references.extend(due.map(|((from, asset), price)| (asset, (from, price))));
        let fresh = self.references.iter().filter(|(_, (from, _))| slot.0 - from.0 < reference_life_slots.into());
        Quotes {
            slot,
            references: fresh.map(|(&asset, &(_, price))| (asset, price)).collect(),
            rules: self.rules.clone(),
        }
    }

    fn sequence_of(&self, maker: MakerId, asset: Asset) -> Option<u64> {
        self.rules.get(&maker)?.iter().find(|(_, rule)| rule.asset == asset).map(|&(sequence, _)| sequence)
    }

    fn waiting_of(&self, maker: MakerId) -> impl Iterator<Item = u64> {
        self.waiting_rules.range((maker, 0)..=(maker, u64::MAX)).map(|(&(_, sequence), _)| sequence)
    }

    fn wants_reference(&self, from: Slot, asset: Asset) -> bool {
        self.references.get(&asset).is_none_or(|&(standing, _)| standing < from)
            && !self.waiting_references.contains_key(&(from, asset))
    }
}

impl Registry {
    /// The highest sequence number that a maker has used.
    pub fn rules_sequence(&self, maker: MakerId) -> Option<u64> {
        let standing = self.quotes.rules.get(&maker).into_iter().flat_map(|rules| rules.iter());
        standing.map(|&(sequence, _)| sequence).chain(self.quotes.waiting_of(maker)).max()
    }

    pub fn check_rules(&self, venue: &Venue, next_seal: Slot, signed: &Signed<Rules>) -> Checked {
        let (Rules { maker, sequence, from, rules }, book) = (&signed.body, &self.quotes);
        let account = Account::Maker(*maker);
        let keys = self.account(venue, account).ok_or_else(|| Rejection::Invalid(format!("there is no {account}")))?;
        valid_if(
            each_once(rules.iter().map(|rule| rule.asset)),
            "give at least one rule, and at most one for an asset",
        )?;
        rules.iter().try_for_each(|rule| venue.genesis.limits.check(rule)).map_err(Rejection::invalid)?;
        let superseded = rules.iter().all(|rule| book.sequence_of(*maker, rule.asset) >= Some(*sequence));
        let waiting = book.waiting_rules.contains_key(&(*maker, *sequence));
        obsolete_if(superseded || waiting, "the ledger has rules with that sequence number, or a higher one")?;
        valid_if(signed.verify(&venue.id, &keys.identity).is_ok(), "the rules are not signed by their maker")?;
        early_if(book.waiting_of(*maker).count() as u64 >= HORIZON, "too many of the maker's updates are waiting")?;
        check_horizon(next_seal, *from)
    }

    pub fn check_references(&self, venue: &Venue, next_seal: Slot, signed: &Signed<References>) -> Checked {
        let (References { from, prices }, genesis) = (&signed.body, &venue.genesis);
        valid_if(each_once(prices.iter().map(|it| it.0)), "give at least one price, and at most one for an asset")?;
        valid_if(prices.iter().all(|(asset, _)| asset.0 < genesis.limits.assets), "an asset is not listed")?;
        let in_range = prices.iter().all(|(_, price)| (1..PRICE_BOUND).contains(&price.0));
        valid_if(in_range, &format!("a reference must be at least 1 and below {PRICE_BOUND}"))?;
        let wanted = prices.iter().any(|&(asset, _)| self.quotes.wants_reference(*from, asset));
        obsolete_if(!wanted, "the ledger has references for that slot, or a later one")?;
        let by_source = signed.verify(&venue.id, &genesis.price_source).is_ok();
        valid_if(by_source, "the references are not signed by the price source")?;
        check_horizon(next_seal, *from)
    }
}

fn check_horizon(next_seal: Slot, from: Slot) -> Checked {
    early_if(from.0 > next_seal.0 + HORIZON, "that slot is too far ahead")
}

fn each_once(assets: impl Iterator<Item = Asset>) -> bool {
    let mut assets: Vec<_> = assets.collect();
    assets.sort_unstable();
    !assets.is_empty() && assets.is_sorted_by(|a, b| a < b)
}
