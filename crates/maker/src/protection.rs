//! What stops a maker from trading more than it meant to.
//!
//! **Why a cap holds while reports are late.** A quote that has gone may fill in full, at the top of its band, and the
//! maker learns of that only from the next result. So until the report comes, the quote counts as filled in full. The
//! next packet gets only the [`Room`] that is left after the window's known fills and all such quotes. Net position is
//! bounded over every run of slots that ends now, and not just over the whole window, as old fills drop out of that. A
//! restarted daemon does not know what it had quoted, so it quotes nothing until those slots are reported.

use std::collections::BTreeMap;

use qm_account::mark::Cap;
use qm_market::{Asset, BANDS, Book, Limits, Quote, Side, Slot};

use super::rule::WINDOW_SLOTS;

/// Lots, by the trader's [`Side::index`]: what the maker sells, and what it buys.
pub(super) type Volume = [u64; 2];

/// What a maker has traded in one asset, and what it may have.
#[derive(Default)]
pub(super) struct Exposure {
    filled: BTreeMap<Slot, Volume>,
    /// The most that each slot's quotes can trade, until it is reported.
    unreported: BTreeMap<Slot, Volume>,
}

impl Exposure {
    pub fn fill(&mut self, slot: Slot, side: Side, lots: u32) {
        self.filled.entry(slot).or_default()[side.index()] += u64::from(lots);
    }

    /// Either these quotes or earlier ones for the slot may be the ones that are frozen, so the larger count.
    pub fn offer(&mut self, limits: &Limits, asset: Asset, slot: Slot, quotes: &[Quote]) {
        for side in Side::BOTH {
            let most: u64 =
                books(asset, side).map(|book| u64::from(quotes[book.index()].fills) * top(limits, book)).sum();
            if most > 0 {
                let known = &mut self.unreported.entry(slot).or_default()[side.index()];
                *known = most.max(*known);
            }
        }
    }

    /// Whether this slot had quotes, and has not been reported.
    pub fn is_out(&self, slot: Slot) -> bool {
        self.unreported.contains_key(&slot)
    }

    /// A result has shown which quotes were frozen, so the others that were offered for it count no longer.
    pub fn withdraw(&mut self, slot: Slot) {
        self.unreported.remove(&slot);
    }

    /// It quoted in this slot, and how much is not known.
    pub fn offer_unknown(&mut self, slot: Slot) {
        self.unreported.insert(slot, [u64::MAX; 2]);
    }

    /// Every slot before `next` has been reported, but for the trades of the one that is `uncleared`.
    pub fn reported(&mut self, next: Slot, uncleared: Option<Slot>) {
        self.unreported.retain(|&slot, _| slot >= next || Some(slot) == uncleared);
        let first = uncleared.unwrap_or(next);
        self.filled = self.filled.split_off(&Slot(first.0.saturating_sub((*WINDOW_SLOTS.end()).into())));
    }

    pub fn forgive(&mut self) {
        self.filled.clear();
    }

    /// What the cap leaves after the known fills of the window that ends with `last`.
    pub fn room_after_fills(&self, cap: Cap, last: Slot) -> Room {
        let (mut room, mut run, mut worst_net) = (Room::whole(cap), [0; 2], [0; 2]);
        for (_, volume) in self.filled.range(Slot((last.0 + 1).saturating_sub(cap.window_slots.into()))..).rev() {
            run = [run[0] + volume[0], run[1] + volume[1]];
            worst_net = [0, 1].map(|side| run[side].saturating_sub(run[1 - side]).max(worst_net[side]));
        }
        room.lots = room.lots.saturating_sub(run[0] + run[1]);
        room.net = [0, 1].map(|side| room.net[side].saturating_sub(worst_net[side]));
        room
    }

    /// What the cap leaves for `slot`. The window stays where it was at the first unreported quotes, which may have
    /// reached the cap there.
    pub fn room(&self, cap: Cap, slot: Slot) -> Room {
        let earlier = self.unreported.range(..slot);
        let mut room = self.room_after_fills(cap, earlier.clone().next().map_or(slot, |(&first, _)| first));
        for (_, volume) in earlier {
            Side::BOTH.into_iter().for_each(|side| room.spend(side, volume[side.index()]));
        }
        room
    }
}

/// How many more lots may trade.
#[derive(Clone, Copy)]
pub(super) struct Room {
    lots: u64,
    net: Volume,
}

/// No bound.
impl Default for Room {
    fn default() -> Self {
        Self { lots: u64::MAX, net: [u64::MAX; 2] }
    }
}

impl Room {
    pub fn whole(cap: Cap) -> Self {
        let bound = |lots: Option<u32>| lots.map_or(u64::MAX, u64::from);
        Self { lots: bound(cap.lots), net: [bound(cap.net_lots); 2] }
    }

    /// What both leave.
    pub fn least(self, other: Self) -> Self {
        Self { lots: self.lots.min(other.lots), net: [0, 1].map(|side| self.net[side].min(other.net[side])) }
    }

    /// The name of a bound that has no room for a fill of this size.
    pub fn exhausted(self, lots: u64) -> Option<&'static str> {
        let bounds = [("cap.lots", self.lots), ("cap.net_lots", self.net[0].min(self.net[1]))];
        bounds.into_iter().find(|&(_, left)| left < lots).map(|(name, _)| name)
    }

    fn spend(&mut self, side: Side, lots: u64) {
        self.lots = self.lots.saturating_sub(lots);
        self.net[side.index()] = self.net[side.index()].saturating_sub(lots);
    }

    /// Cuts an asset's fills down to what fits. They are dealt one at a time round the books, smallest band first, so
    /// that a tight cap thins every quote before it drops one.
    /// Books in which the maker could not pay for a fill get only what the others leave.
    pub fn trim(&mut self, limits: &Limits, asset: Asset, can_pay: impl Fn(Book) -> bool, quotes: &mut [Quote]) {
        let books = (0..BANDS as u8).flat_map(|band| Side::BOTH.map(|side| Book { asset, side, band }));
        let (payable, others): (Vec<_>, Vec<_>) = books.partition(|&book| can_pay(book));
        self.deal(limits, &payable, quotes);
        self.deal(limits, &others, quotes);
    }

    fn deal(&mut self, limits: &Limits, books: &[Book], quotes: &mut [Quote]) {
        let wanted = Vec::from_iter(books.iter().map(|&book| (book, std::mem::take(&mut quotes[book.index()].fills))));
        for round in 0..wanted.iter().map(|&(_, fills)| fills).max().unwrap_or(0) {
            for &(book, _) in wanted.iter().filter(|&&(_, fills)| round < fills) {
                let lots = top(limits, book);
                if lots <= self.lots.min(self.net[book.side.index()]) {
                    self.spend(book.side, lots);
                    quotes[book.index()].fills += 1;
                }
            }
        }
    }
}

pub(super) fn books(asset: Asset, side: Side) -> impl Iterator<Item = Book> {
    (0..BANDS as u8).map(move |band| Book { asset, side, band })
}

/// The largest order in a book.
fn top(limits: &Limits, book: Book) -> u64 {
    limits.sizes(book).1.0.into()
}
