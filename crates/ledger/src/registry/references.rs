//! Reference prices. They wait for their slot, and are fixed for it two seals before its own, so that makers know them
//! when they choose their quotes.
//!
//! The order in which they reach the ledger does not matter: for each asset, the one for the latest slot stands.

use std::collections::BTreeMap;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use qm_market::{Asset, PRICE_BOUND, Price, ReferencePrices, Slot};
use qm_primitives::{Signed, VerifyingKey};
use qm_protocol::{ANNOUNCED_AHEAD, Announced, Bulletin, References, Turn, Venue};

use crate::context::Effect;
use crate::rejection::{Checked, early_if, obsolete_if, valid_if};

/// How many slots ahead references may be posted.
const HORIZON: u64 = 64;

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct ReferenceBook {
    /// Each with the slot that it was signed for, and its age in that slot.
    standing: BTreeMap<Asset, (Slot, Price, u32)>,
    waiting: BTreeMap<(Slot, Asset), (Price, u32)>,
    /// For the slots that are next to be sealed. Nothing changes an entry.
    announced: BTreeMap<Slot, Announced>,
}

impl ReferenceBook {
    pub fn queue(&mut self, references: &References) {
        for &(asset, price, age) in &references.prices {
            if self.wants(references.from, asset) {
                self.waiting.insert((references.from, asset), (price, age));
            }
        }
    }

    /// Fixes the references of `slots`, unless they have been. The first is the next to be sealed.
    pub fn announce(
        &mut self,
        venue: &Venue,
        slots: Range<Slot>,
        is_open: impl Fn(Asset, Slot) -> bool,
        mut fix_turn: impl FnMut(Slot) -> Turn,
        out: &mut Vec<Effect>,
    ) {
        self.announced = self.announced.split_off(&slots.start);
        for slot in (slots.start.0 + self.announced.len() as u64..slots.end.0).map(Slot) {
            let due = self.waiting.extract_if(..(slot.next(), Asset(0)), |_, _| true);
            self.standing.extend(due.map(|((from, asset), (price, age))| (asset, (from, price, age))));
            let fresh = |asset| {
                let &(from, price, age) = self.standing.get(&Asset(asset)).filter(|_| is_open(Asset(asset), slot))?;
                let age = u32::try_from(slot.0 - from.0).ok()?.checked_add(age)?;
                (age < venue.genesis.terms.reference_life_slots).then_some((price, age))
            };
            let assets = 0..venue.genesis.limits.assets;
            let prices = ReferencePrices::from_iter(assets.clone().map(|asset| Some(fresh(asset)?.0)));
            let ages = assets.map(|asset| fresh(asset).map_or(0, |(_, age)| age)).collect();
            let announced =
                self.announced.entry(slot).or_insert(Announced { slot, prices, ages, turn: fix_turn(slot) });
            out.push(Bulletin::References(announced.clone()).into());
        }
    }

    /// Completes a header. If it seals or ends a slot, it gets the references of the slot that a trader may then send for.
    pub fn repeat_in(&self, bulletins: &mut Vec<Bulletin>) {
        for (&slot, announced) in &self.announced {
            let Some(awaited) = slot.0.checked_sub(ANNOUNCED_AHEAD).map(Slot) else { continue };
            let shows_awaited = |bulletin: &Bulletin| match bulletin {
                Bulletin::Sealed { slot, .. } => *slot == awaited,
                _ => bulletin.verdicts().is_some_and(|(slots, _)| slots.contains(&awaited)),
            };
            let announces = |bulletin: &Bulletin| matches!(bulletin, Bulletin::References(it) if it.slot == slot);
            if bulletins.iter().any(shows_awaited) && !bulletins.iter().any(announces) {
                bulletins.push(Bulletin::References(announced.clone()));
            }
        }
    }

    /// The price source has changed. A thief of the old key may have posted far ahead.
    pub fn drop_unannounced(&mut self) {
        (self.standing, self.waiting) = Default::default();
    }

    /// What was announced for a slot. One that is sealed unannounced has no references, and so no quotes.
    pub fn announced(&self, slot: Slot) -> Announced {
        let none = || Announced { slot, prices: Default::default(), ages: Vec::new(), turn: Turn::default() };
        self.announced.get(&slot).cloned().unwrap_or_else(none)
    }

    /// The price that was signed for this slot, if it stands or waits.
    pub fn signed_for(&self, from: Slot, asset: Asset) -> Option<Price> {
        match self.standing.get(&asset) {
            Some(&(standing, price, _)) if standing == from => Some(price),
            _ => self.waiting.get(&(from, asset)).map(|&(price, _)| price),
        }
    }

    pub fn standing(&self, asset: Asset) -> Option<Price> {
        self.standing.get(&asset).map(|&(_, price, _)| price)
    }

    /// The slot in which the standing price was seen, or the first.
    pub fn seen_in(&self, asset: Asset) -> Option<Slot> {
        self.standing.get(&asset).map(|&(from, _, age)| Slot(from.0.saturating_sub(age.into())))
    }

    fn wants(&self, from: Slot, asset: Asset) -> bool {
        self.standing.get(&asset).is_none_or(|&(standing, ..)| standing < from)
            && !self.waiting.contains_key(&(from, asset))
    }

    pub fn check(
        &self,
        venue: &Venue,
        source: &VerifyingKey,
        blank: Asset,
        next_seal: Slot,
        signed: &Signed<References>,
    ) -> Checked {
        let References { from, prices } = &signed.body;
        valid_if(each_once(prices.iter().map(|it| it.0)), "give at least one price, and at most one for an asset")?;
        valid_if(prices.iter().all(|(asset, ..)| *asset < blank), "an asset is not listed")?;
        let in_range = prices.iter().all(|(_, price, _)| (1..PRICE_BOUND).contains(&price.0));
        valid_if(in_range, &format!("a reference must be at least 1 and below {PRICE_BOUND}"))?;
        let wanted = prices.iter().any(|&(asset, ..)| self.wants(*from, asset));
        obsolete_if(!wanted, "the ledger has references for that slot, or a later one")?;
        let by_source = signed.verify(&venue.id, source).is_ok();
        valid_if(by_source, "the references are not signed by the price source")?;
        early_if(from.0 > next_seal.0 + HORIZON, "that slot is too far ahead")
    }
}

fn each_once(assets: impl Iterator<Item = Asset>) -> bool {
    let mut assets: Vec<_> = assets.collect();
    assets.sort_unstable();
    !assets.is_empty() && assets.is_sorted_by(|a, b| a < b)
}
