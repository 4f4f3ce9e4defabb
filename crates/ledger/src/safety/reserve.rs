//! The reserve: stock that is set aside for when fewer than five nodes are left, who can make none.
//!
//! It has the tapes beyond the working stock, and **spare** sheets. A slot's own sheet lapses with the slot, as daemons
//! send under its pad whether or not the venue is up. Nobody sends under a spare's pad until the ledger has given it a
//! slot. That happens once, and before any node can sign for the slot. So no pad serves two slots, and no honest receipt
//! lists a packet that is under another pad than the slot's.
//!
//! The reserve does not turn over, so it may lack the newest accounts. Only a slot with a spare sheet may leave out an
//! account that has taken part before, and its [`Spare`] warns of that.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use qm_market::Slot;
use qm_mpc::JobId;
use qm_primitives::NodeSet;
use qm_protocol::{Bulletin, Epoch, Pad, Roster, Spare};

use super::Safety;
use crate::context::{Context, Effect};
use crate::rejection::{Checked, valid_if};
use crate::{Rejection, StockItem};

/// It may have thousands of items, so the work of a block reads only its lots.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Reserve {
    items: BTreeMap<JobId, Arc<StockItem>>,
    /// The oldest item of each lot, and how many it has.
    lots: Vec<(JobId, u32)>,
}

impl Reserve {
    /// Every item, oldest first.
    pub fn items(&self) -> impl DoubleEndedIterator<Item = &StockItem> + Clone {
        self.items.values().map(|item| &**item)
    }

    /// One of them.
    pub fn get(&self, id: JobId) -> Option<&StockItem> {
        self.items.get(&id).map(|item| &**item)
    }

    /// One item of each **lot**, and how many that has. Any item of a lot will do in place of any other.
    pub(crate) fn lots(&self) -> impl Iterator<Item = (&StockItem, usize)> + Clone {
        self.lots.iter().map(|(id, count)| (&*self.items[id], *count as usize))
    }

    /// An epoch's lots of sheets, or of tapes.
    pub(crate) fn lots_of(&self, epoch: Epoch, of_sheets: bool) -> impl Iterator<Item = (&StockItem, usize)> + Clone {
        self.lots().filter(move |(item, _)| (item.epoch, item.is_sheet()) == (epoch, of_sheets))
    }

    /// How many sheets an epoch has, or tapes.
    pub fn count(&self, epoch: Epoch, of_sheets: bool) -> usize {
        self.lots_of(epoch, of_sheets).map(|(_, count)| count).sum()
    }

    /// Of those, one with the fewest accounts.
    pub(crate) fn stalest(&self, epoch: Epoch, of_sheets: bool) -> Option<&StockItem> {
        self.lots_of(epoch, of_sheets).map(|(item, _)| item).min_by_key(|item| item.roster)
    }

    /// The place of an item's lot, or where that would be.
    fn place_of(&self, item: &StockItem) -> Result<usize, usize> {
        self.lots.binary_search_by_key(&lot_of(item), |(oldest, _)| lot_of(&self.items[oldest]))
    }

    fn insert(self: &mut Arc<Self>, item: StockItem) {
        let reserve = Arc::make_mut(self);
        match reserve.place_of(&item) {
            Ok(at) => reserve.lots[at] = (reserve.lots[at].0.min(item.id), reserve.lots[at].1 + 1),
            Err(at) => reserve.lots.insert(at, (item.id, 1)),
        }
        reserve.items.insert(item.id, item.into());
    }

    fn remove(self: &mut Arc<Self>, id: JobId) -> Option<StockItem> {
        let at = self.place_of(self.get(id)?).ok()?;
        let Self { items, lots } = Arc::make_mut(self);
        let (item, (oldest, count)) = (items.remove(&id)?, lots[at]);
        if count == 1 {
            lots.remove(at);
        } else {
            let (&next, _) = items.range(oldest..).find(|(_, it)| lot_of(it) == lot_of(&item))?;
            lots[at] = (next, count - 1);
        }
        Some(Arc::unwrap_or_clone(item))
    }
}

fn lot_of(item: &StockItem) -> (Epoch, bool, Roster, NodeSet, u8) {
    (item.epoch, item.is_sheet(), item.roster, item.makers(), item.openings)
}

impl Safety {
    pub fn reserve(&self) -> &Arc<Reserve> {
        &self.reserve
    }

    /// The pad that a slot's packets are under. It is fixed once the slot before is sealed.
    pub fn pad_of(&self, slot: Slot) -> Pad {
        self.slot(slot).map_or_else(|| Pad::of(slot, self.spares.get(&slot)), |record| record.pad)
    }

    /// The accounts that any attempt at a slot must cover.
    pub fn assured(&self, slot: Slot) -> Roster {
        self.spares.get(&slot).map_or(self.established, |spare| spare.roster)
    }

    /// The makers that may quote in a slot. One on a spare sheet leaves out those whom the next could not tell of their fills.
    pub(super) fn makers_in_reserve(&self, epoch: Epoch, slot: Slot) -> u16 {
        let later = self.spares.range(slot..).map(|(_, spare)| spare.roster);
        let rosters = later.chain(self.reserve.stalest(epoch, true).map(|sheet| sheet.roster));
        rosters.map(|roster| roster.makers).min().filter(|_| self.spares.contains_key(&slot)).unwrap_or(u16::MAX)
    }

    /// How many sheets an epoch should have in the reserve, or tapes. The tapes make up the stock with the working ones.
    /// The sheets do so alone, as an outage leaves no others.
    pub fn reserve_wanted(&self, cx: Context, epoch: Epoch, of_sheets: bool) -> usize {
        let within = |slots: u32| self.slots_ahead(cx, epoch, slots as usize);
        let working = if of_sheets { 0 } else { cx.served(within(cx.terms().working_slots())).count() };
        within(cx.terms().stock_slots).count() - working
    }

    /// Changes a tape or sheet, wherever it is.
    pub(super) fn change_item(&mut self, id: JobId, change: impl FnOnce(&mut StockItem)) {
        if let Some(item) = self.stock.get_mut(&id) {
            change(item);
        } else if let Some(mut item) = self.reserve.remove(id) {
            change(&mut item);
            self.reserve.insert(item);
        }
    }

    /// Puts an item in the reserve. If that was full, the one with the fewest accounts goes.
    pub(super) fn set_aside(&mut self, cx: Context, item: StockItem) {
        let (epoch, is_sheet) = (item.epoch, item.is_sheet());
        self.reserve.insert(item);
        if self.reserve.count(epoch, is_sheet) > self.reserve_wanted(cx, epoch, is_sheet) {
            let stalest = self.reserve.stalest(epoch, is_sheet).expect("one has just been put in").id;
            self.reserve.remove(stalest);
        }
    }

    pub(super) fn set_tape_aside(&mut self, cx: Context, id: JobId) -> Checked {
        let is_unused = self.stock.get(&id).is_some_and(|tape| self.tapes(tape.epoch).any(|it| it.id == id));
        valid_if(is_unused, "only an unused tape can be set aside")?;
        self.stock.remove(&id).into_iter().for_each(|tape| self.set_aside(cx, tape));
        Ok(())
    }

    pub(super) fn draw_tape(&mut self, id: JobId) -> Checked {
        let is_of_use = self.reserve.get(id).is_some_and(|item| !item.is_sheet() && !self.is_outgrown(item));
        valid_if(is_of_use, "the reserve has no such tape that a slot could take")?;
        self.draw(id, None);
        Ok(())
    }

    /// Gives a spare sheet to a slot, for good.
    pub(super) fn draw_sheet(&mut self, cx: Context, slot: Slot, sheet: JobId, out: &mut Vec<Effect>) -> Checked {
        let epoch = cx.registry.epoch_of(slot).epoch;
        valid_if(slot > self.next_seal && cx.registry.schedule().is_some(), "a node may have signed for that slot")?;
        valid_if(!self.spares.contains_key(&slot), "a slot has one spare sheet at most")?;
        let item = self.reserve.get(sheet).filter(|item| item.is_sheet() && item.epoch == epoch);
        let item = item.ok_or_else(|| Rejection::invalid("a spare sheet serves one slot, in its own epoch"))?;
        let tapes = self.tapes(epoch).chain(self.reserve.stalest(epoch, false));
        let roster = tapes.chain([item]).map(|it| it.roster).fold(self.established, Roster::common);
        let spare = Spare { slot, sheet, roster };
        self.spares.insert(slot, spare);
        self.draw(sheet, Some(slot));
        out.push(Bulletin::Spare(spare).into());
        Ok(())
    }

    fn draw(&mut self, id: JobId, sheet_of: Option<Slot>) {
        let item = self.reserve.remove(id).expect("it has been looked up");
        self.stock.insert(id, StockItem { sheet_of, ..item });
    }

    pub(super) fn prune_reserve(&mut self, cx: Context) {
        let next = self.next_verdict;
        self.spares.retain(|&slot, _| slot >= next);
        let may_serve = |item: &StockItem| cx.registry.slots_of(item.epoch).end > next.0;
        if !self.reserve.lots().all(|(item, _)| may_serve(item)) {
            let Reserve { items, lots } = Arc::make_mut(&mut self.reserve);
            lots.retain(|(oldest, _)| may_serve(&items[oldest]));
            items.retain(|_, item| may_serve(item));
        }
    }
}
