//! Trims a maker's fills to what it holds.
//!
//! The venue takes all the quotes that draw on one holding, or none of them, and every bid draws on the cash. So one rule that
//! is too large would take down the bids in every asset. Quotes that a holding covers are never touched.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use qm_api::{Listing, Shortfall};
use qm_client::Tally;
use qm_market::{Asset, Balances, Book, Holding, Quote, ReferencePrices};

/// What the maker is taken to hold. A holding of which nothing is known is taken to be enough.
#[derive(Default)]
pub(super) struct Funds {
    held: BTreeMap<Holding, u64>,
    /// The worst case of the last result's live quotes, which the next cannot quote on.
    withheld: Balances,
}

impl Funds {
    /// Takes in a result whose quotes had these [standing needs](qm_market::Ladder::standing_needs), and gives the holdings that fell short of them.
    ///
    /// After a transfer a balance is unknown until the venue has stated it again. Meanwhile the last one stands, unless it
    /// was nothing, and each result that it falls short in halves what is quoted.
    pub fn learn(&mut self, listing: &Listing, tally: &Tally, needs: &Balances, short: &[Holding]) -> Vec<Shortfall> {
        let mut not_live = Vec::new();
        for holding in Holding::all(listing.limits.assets) {
            let mut guess = self.held.remove(&holding).filter(|&held| held > 0);
            if short.contains(&holding) && needs.get(holding) > 0 {
                not_live.push(shortfall(listing, holding, needs));
                guess = guess.into_iter().chain([needs.get(holding) / 2]).min();
            }
            self.withheld.set(holding, if short.contains(&holding) { 0 } else { needs.get(holding) / 2 });
            self.held.extend(tally.get(holding).or(guess).map(|held| (holding, held)));
        }
        not_live
    }

    pub fn covers_a_fill(&self, listing: &Listing, references: &ReferencePrices, book: Book) -> bool {
        let cost = listing.ladder.worst_fill(&listing.limits, book, references);
        self.held.get(&book.maker_pays()).is_none_or(|&held| cost <= held)
    }

    /// Cuts the fills down, and gives the holdings that made it do so.
    ///
    /// The last result and the slots that are still `unreported` may have spent some of a holding, so they and this one get
    /// equal shares of it.
    /// Assets of one priority then get equal shares, but for those that need less, and each keeps its smaller bands first.
    pub fn trim(
        &self,
        listing: &Listing,
        references: &ReferencePrices,
        unreported: u64,
        priority: impl Fn(Asset) -> i32,
        quotes: &mut [Quote],
    ) -> Vec<Shortfall> {
        let (Listing { ladder, limits, .. }, mut trimmed) = (listing, Vec::new());
        let needs = ladder.standing_needs(limits, references, quotes);
        for (&holding, &held) in &self.held {
            let free = held.saturating_sub(self.withheld.get(holding));
            if held.min(2 * free) >= needs.get(holding) {
                continue;
            }
            trimmed.push(shortfall(listing, holding, &needs));
            let (mut claims, mut totals) = (Vec::new(), vec![0; limits.assets.into()]);
            for book in limits.books().filter(|book| book.maker_pays() == holding) {
                let (cost, total) = (ladder.worst_fill(limits, book, references), &mut totals[book.asset.index()]);
                for _ in 0..std::mem::take(&mut quotes[book.index()].fills) {
                    *total += cost;
                    claims.push(((Reverse(priority(book.asset)), *total), book, cost));
                }
            }
            claims.sort_by_key(|&(rank, ..)| rank);
            // A share that is too small for any fill would keep the holding from ever being used.
            let cheapest = claims.iter().map(|&(.., cost)| cost).min().unwrap_or(0);
            let mut left = (held / (unreported + 2)).max(cheapest).min(free);
            for (_, book, cost) in claims {
                if cost <= left {
                    left -= cost;
                    quotes[book.index()].fills += 1;
                }
            }
        }
        trimmed
    }
}

fn shortfall(listing: &Listing, holding: Holding, needs: &Balances) -> Shortfall {
    Shortfall { holding: listing.holding(holding).to_owned(), needs: listing.amount(holding, needs.get(holding)) }
}
