//! The reserve: stock that is set aside for when fewer than five nodes are left, who can make none.
//!
//! It has the tapes beyond the working stock, and **spare** sheets. A slot's own sheet lapses with the slot, as daemons
//! send under its pad whether or not the venue is up. Nobody sends under a spare's pad until the ledger has given it a
//! slot. That happens once, and before any node can sign for the slot. So no pad serves two slots, and no honest receipt
//! lists a packet that is under another pad than the slot's.
//!
//! The reserve does not turn over, so it may lack the newest accounts. Only a slot with a spare sheet may leave out an
//! account that has taken part before, and its [`Spare`] warns of that.

use std::collections::BTreeSet;
use std::sync::Arc;

use qm_market::Slot;
use qm_mpc::JobId;
use qm_protocol::{Bulletin, EncodedPage, Epoch, Pad, Roster, Spare, Task};

use super::{Reserve, Safety};
use crate::context::{Context, Effect};
use crate::rejection::{Checked, valid_if};
use crate::{Rejection, StockItem};

/// A maker's quotes are read only while so many spare sheets cover it, or half of them. A few may lapse in a takeover.
const SPARES_TO_CLEAR: usize = 8;

impl Safety {
    pub fn reserve(&self) -> &Arc<Reserve> {
        &self.reserve
    }

    pub fn restore_reserve(&mut self, pages: &[Arc<EncodedPage>]) -> std::io::Result<()> {
        self.reserve = Reserve::decode(pages)?.into();
        Ok(())
    }

    fn reserve_mut(&mut self) -> &mut Reserve {
        Arc::make_mut(&mut self.reserve)
    }

    /// The pad that a slot's packets are under. It is fixed once the slot before is sealed.
    pub fn pad_of(&self, slot: Slot) -> Pad {
        self.slot(slot).map_or_else(|| Pad::of(slot, self.spares.get(&slot)), |record| record.pad)
    }

    /// The accounts that any attempt at a slot must cover.
    pub fn assured(&self, slot: Slot) -> Roster {
        self.spares.get(&slot).map_or(self.established, |spare| spare.roster)
    }

    /// The makers that may quote in a slot. Only the next result tells them of their fills, and that may be on a spare sheet.
    /// Once spares are in use it may be on any of them.
    pub(super) fn makers_in_reserve(&self, epoch: Epoch, slot: Slot) -> u16 {
        if self.spares.contains_key(&slot) {
            let later = self.spares.range(slot..).map(|(_, spare)| spare.roster);
            let rosters = later.chain(self.reserve.stalest(epoch, true).map(|sheet| sheet.roster));
            return rosters.map(|roster| roster.makers).fold(u16::MAX, u16::min);
        }
        let to_come = BTreeSet::from_iter(self.reserve.lots().map(|(item, _)| item.epoch)).split_off(&epoch);
        to_come.into_iter().map(|epoch| self.makers_with_spares(epoch)).fold(u16::MAX, u16::min)
    }

    /// The makers that enough of an epoch's spare sheets cover. If it has none, no maker can be in the way.
    pub fn makers_with_spares(&self, epoch: Epoch) -> u16 {
        let mut lacking = self.reserve.count(epoch, true).div_ceil(2).min(SPARES_TO_CLEAR);
        let last_needed = self.reserve.lots_of(epoch, true).rfind(|&(_, count)| {
            lacking = lacking.saturating_sub(count);
            lacking == 0
        });
        last_needed.map_or(u16::MAX, |(sheet, _)| sheet.roster.makers)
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
        } else if let Some(mut item) = self.reserve_mut().remove(id) {
            change(&mut item);
            self.reserve_mut().insert(item);
        }
    }

    /// Puts an item in the reserve. If that was full, the one with the fewest accounts goes. So does a tape that an earlier
    /// epoch will have no slot for, if the disks would otherwise hold more than `stock_slots`.
    pub(super) fn set_aside(&mut self, cx: Context, item: StockItem) {
        let (epoch, is_sheet) = (item.epoch, item.is_sheet());
        self.reserve_mut().insert(item);
        let is_over = |&epoch: &Epoch| self.reserve.count(epoch, is_sheet) > self.reserve_wanted(cx, epoch, is_sheet);
        let is_crowded = !is_sheet && self.reserve.tapes() > cx.terms().stock_slots as usize;
        let earlier = self.reserve.lots().map(|(item, _)| item.epoch).filter(|&it| is_crowded && it < epoch);
        let surplus = [epoch].into_iter().chain(earlier).find(is_over);
        if let Some(stalest) = surplus.and_then(|epoch| self.reserve.stalest(epoch, is_sheet)).map(|item| item.id) {
            self.reserve_mut().remove(stalest);
        }
    }

    pub(super) fn set_tape_aside(&mut self, cx: Context, id: JobId) -> Checked {
        let is_unused = self.stock.get(&id).is_some_and(|tape| self.tapes(tape.epoch).any(|it| it.id == id));
        valid_if(is_unused, "only an unused tape can be set aside")?;
        self.stock.remove(&id).into_iter().for_each(|tape| self.set_aside(cx, tape));
        Ok(())
    }

    /// A tape that lacks an account can serve only while some slot has a spare sheet. At a slow pace none has between two
    /// turns, and the tapes that were drawn for the first must wait for the second.
    fn put_outgrown_tapes_back(&mut self, cx: Context) {
        let is_unused =
            |it: &&StockItem| it.assigned.is_none() && it.state_root.is_none() && !Task::is_first_tape(it.id);
        let outgrown = self.stock().filter(|tape| self.is_outgrown(tape)).filter(is_unused);
        for id in Vec::from_iter(outgrown.map(|tape| tape.id)) {
            let working = self.served_ahead(cx, cx.terms().working_slots() as usize);
            if self.reserve.tapes() + working < cx.terms().stock_slots as usize {
                self.stock.remove(&id).into_iter().for_each(|tape| self.reserve_mut().insert(tape));
            }
        }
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
        let item = self.reserve_mut().remove(id).expect("it has been looked up");
        self.stock.insert(id, StockItem { sheet_of, ..item });
    }

    pub(super) fn prune_reserve(&mut self, cx: Context) {
        let next = self.next_verdict;
        self.spares.retain(|&slot, _| slot >= next);
        self.put_outgrown_tapes_back(cx);
        let may_serve = |epoch| cx.registry.slots_of(epoch).end > next.0;
        if !self.reserve.lots().all(|(item, _)| may_serve(item.epoch)) {
            self.reserve_mut().retain(may_serve);
        }
    }
}
