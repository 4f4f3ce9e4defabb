//! The spreads that makers have published, and the pages in which clients are shown the best of them. No other rule reads them.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use qm_market::{Account, Asset, BOOKS_PER_ASSET, MakerId, Slot};
use qm_primitives::Signed;
use qm_protocol::{Bulletin, Catalog, Genesis, Indicated, Indication, IndicationPage, Venue};

use super::Registry;
use crate::rejection::{Checked, obsolete_if, valid_if};

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Indications {
    latest: Arc<BTreeMap<MakerId, Arc<Indication>>>,
    next_page: u8,
}

impl Registry {
    pub fn check_indication(&self, venue: &Venue, next_seal: Slot, signed: &Signed<Indication>) -> Checked {
        let (Indication { maker, slot, rungs }, genesis) = (&signed.body, &venue.genesis);
        let (account, period) = (Account::Maker(*maker), genesis.indication_period());
        obsolete_if(slot.0.abs_diff(next_seal.0) > period, "that indication is not for the present")?;
        let is_too_soon = self.indications.latest.get(maker).is_some_and(|last| slot.0 < last.slot.0 + period / 2);
        obsolete_if(is_too_soon, "that maker has just given an indication")?;
        obsolete_if(self.measures.frozen.contains_key(&account), "that maker is frozen")?;
        let is_on_the_ladder =
            |it: &Indicated| it.rung().is_none_or(|rung| usize::from(rung) < genesis.ladder.rungs.len());
        valid_if(
            rungs.len() == genesis.limits.book_count() && rungs.iter().all(is_on_the_ladder),
            "an indication has a rung of the ladder, or none, for each book",
        )?;
        let by_maker =
            self.account(venue, account).is_some_and(|keys| signed.verify(&venue.id, &keys.identity).is_ok());
        valid_if(by_maker, "the indication is not signed by that maker")
    }
}

impl Indications {
    pub fn record(&mut self, indication: &Indication) {
        Arc::make_mut(&mut self.latest).insert(indication.maker, Arc::new(indication.clone()));
    }

    /// Adds the next page to a header that announces a proof, as nobody waits for that. There is none while no maker indicates.
    pub fn show_in(&mut self, genesis: &Genesis, catalog: &Catalog, slot: Slot, bulletins: &mut Vec<Bulletin>) {
        if self.latest.is_empty() || !bulletins.iter().any(|it| matches!(it, Bulletin::Proved { .. })) {
            return;
        }
        // One that has lapsed is kept for as long again, so that the pages take it off every client's table.
        let life = genesis.indication_life();
        Arc::make_mut(&mut self.latest).retain(|_, it| slot.0 < it.slot.0 + 2 * life);
        let first = usize::from(self.next_page) * IndicationPage::ASSETS;
        let mut rungs = [[Indicated::NONE; BOOKS_PER_ASSET]; IndicationPage::ASSETS];
        let panels = catalog.panels_in(genesis, slot);
        for indication in self.latest.values().filter(|it| slot.0 < it.slot.0 + life) {
            let by_asset = indication.rungs[first * BOOKS_PER_ASSET..].chunks(BOOKS_PER_ASSET);
            for ((best, own), asset) in rungs.iter_mut().zip(by_asset).zip(first..) {
                if panels.admits(&genesis.limits, Asset(asset as u8), indication.maker) {
                    best.iter_mut().zip(own).for_each(|(best, &own)| *best = own.min(*best));
                }
            }
        }
        let is_last = first + IndicationPage::ASSETS >= genesis.limits.assets.into();
        self.next_page = if is_last { 0 } else { self.next_page + 1 };
        bulletins.push(Bulletin::Indications(Box::new(IndicationPage { slot, first: Asset(first as u8), rungs })));
    }
}
