//! Filling the reserve, and drawing on it.
//!
//! Nobody waits for the reserve, so its jobs come last, and only through the window: at most one more making of each
//! kind in a slot, and one join at a time. Its [deep part](super::depth) waits longer still.

use qm_market::Slot;
use qm_primitives::{FULL_CREW, NodeSet};
use qm_protocol::{ANNOUNCED_AHEAD, Epoch, Job, Service, Task};

use super::View;
use crate::safety::RESERVED_OPENINGS;
use crate::{EpochRecord, Proposal, StockItem};

/// An item that lacks an account is replaced only once in this many slots, as accounts may be admitted all day.
const RENEWAL_SLOTS: u64 = 4;
/// Nodes that are far apart keep the window full with little work. A deep reserve then grows once in this many slots.
const TRICKLE_SLOTS: u64 = 8;
/// Three or four nodes have this many tapes at hand that they can prove on: those that nodes expand ahead, twice over.
const TAPES_AT_HAND: usize = 4;

impl<'a> View<'a> {
    /// What is to move into the reserve, or out of it. That takes no job.
    pub(super) fn next_move(self) -> Option<Proposal> {
        let has_tapes =
            self.cx.terms().stock_slots > self.cx.terms().working_slots() || !self.cx.venue.genesis.pacing.is_full();
        let mut epochs = has_tapes.then(|| self.safety.epochs_in_use(self.cx)).into_iter().flatten();
        self.next_spare().or_else(|| epochs.find_map(|record| self.next_tape_to_move(record.epoch)))
    }

    fn can_make_stock(self, epoch: Epoch) -> bool {
        self.own.links.has_clique(self.present(epoch), FULL_CREW)
    }

    /// Those who answer, and could prove a triple's run with this item. There are none unless they include a triple.
    fn users(self, item: &StockItem) -> Option<NodeSet> {
        let opened = [item.id].into_iter().chain(self.safety.next_parent().map(|(_, tape)| tape));
        let users = opened.fold(self.present(item.epoch), |it, id| it & self.safety.candidate_provers(self.cx, id));
        self.fit_triples(users).next().map(|_| users)
    }

    /// Of an epoch's reserve, a sheet or tape that the most nodes could use, and of those one with the most accounts.
    fn best_in_reserve(self, epoch: Epoch, of_sheets: bool) -> Option<&'a StockItem> {
        let items = self.safety.reserve().lots_of(epoch, of_sheets).filter(|(it, _)| !self.safety.is_outgrown(it));
        items.map(|(item, _)| item).max_by_key(|item| (self.users(item).map(NodeSet::len), item.roster))
    }

    /// Clients hear of a spare sheet a slot before makers hear of that slot's references, or of the first just as they do.
    fn next_spare(self) -> Option<Proposal> {
        let open = self.cx.registry.schedule()?.open_slot(self.cx.time).max(self.safety.next_seal());
        (1..=ANNOUNCED_AHEAD).find_map(|ahead| self.spare_for(Slot(open.0 + ahead)))
    }

    /// A spare sheet, if three or four nodes could not run the slot without. It lapses with that slot, so none is drawn
    /// while the slots have too few traders to be run.
    fn spare_for(self, slot: Slot) -> Option<Proposal> {
        let (cx, safety) = (self.cx, self.safety);
        let epoch = cx.registry.epoch_of(slot).epoch;
        if self.can_make_stock(epoch) || safety.pad_of(slot).is_spare() || cx.service(slot) == Service::Paused {
            return None;
        }
        let is_usable = |item: &&StockItem| self.users(item).is_some();
        let tapes = safety.tapes(epoch).filter(is_usable);
        let untried = safety.waiting().map(|record| record.slot).chain(cx.served(safety.next_seal().0..slot.0));
        let earlier = untried.filter(|&slot| safety.sheet_of(cx, slot).is_some_and(|it| it.epoch == epoch)).count();
        let shelved = safety.reserve().lots_of(epoch, false).map(|(tape, _)| tape).filter(is_usable);
        let has_tape = |is_fit: &dyn Fn(&&StockItem) -> bool| {
            tapes.clone().filter(is_fit).nth(earlier).or_else(|| shelved.clone().find(is_fit)).is_some()
        };
        // With its own sheet, a slot needs a tape that leaves nobody out.
        let is_stocked =
            safety.sheet_of(cx, slot).filter(is_usable).is_some() && has_tape(&|it| it.roster >= safety.assured(slot));
        if is_stocked || !has_tape(&|_| true) || self.is_of_no_use(safety.slots().next_back()?) {
            return None;
        }
        self.best_in_reserve(epoch, true).filter(is_usable).map(|sheet| Proposal::DrawSheet(slot, sheet.id))
    }

    /// How many working tapes an epoch has, how many with those that are being made, and how many it should have.
    fn working_tapes(self, epoch: Epoch) -> [usize; 3] {
        let (made, level) = (self.safety.tapes(epoch).count(), self.cx.terms().working_slots() as usize);
        let waiting = self.safety.waiting().filter(|it| it.epoch == epoch).count();
        [made, made + self.makings(epoch, false).count(), self.safety.tapes_wanted(self.cx, epoch, level) + waiting]
    }

    fn next_tape_to_move(self, epoch: Epoch) -> Option<Proposal> {
        let (safety, [made, in_sight, level]) = (self.safety, self.working_tapes(epoch));
        let (kept, wanted) = (safety.reserve().count(epoch, false), safety.reserve_wanted(self.cx, epoch, false));
        let drawn = if !self.can_make_stock(epoch) {
            let is_usable = |tape: &&StockItem| self.users(tape).is_some();
            let is_short = safety.tapes(epoch).filter(is_usable).take(TAPES_AT_HAND).count() < TAPES_AT_HAND;
            self.best_in_reserve(epoch, false).filter(|tape| is_short && is_usable(tape))
        } else if in_sight > level && made > level / 2 {
            let (newest, stalest) = (safety.tapes(epoch).last()?, safety.reserve().stalest(epoch, false));
            let is_wanted = kept < wanted || stalest.is_some_and(|it| it.roster < newest.roster);
            return is_wanted.then_some(Proposal::SetAside(newest.id));
        } else {
            // An epoch that is running out uses its reserve up, so a rotation wastes no tape.
            self.best_in_reserve(epoch, false).filter(|_| made < level / 4 || in_sight < level && kept > wanted)
        };
        drawn.map(|tape| Proposal::DrawTape(tape.id))
    }

    pub(super) fn next_for_reserve(self, record: &EpochRecord) -> Option<Proposal> {
        let (cx, safety, epoch) = (self.cx, self.safety, record.epoch);
        let spares = safety.jobs().map(|work| &work.job).filter(|job| matches!(job.task, Task::MakeSpare(_)));
        let last_seal = safety.slots().next_back().map(|it| it.sealed);
        let (nodes, is_new) = (self.present(epoch) & record.ready(), |job: &&Job| job.opened == cx.time);
        let is_just_sealed = last_seal == Some(cx.time);
        // A new maker cannot quote until some spare sheets cover it, so it does wait.
        if is_just_sealed
            && spares.clone().all(|job| job.epoch != epoch)
            && safety.makers_with_spares(epoch) < cx.registry.roster(cx.venue).makers
        {
            return self.preprocessing_crew(nodes, false).map(|crew| Proposal::MakeSpare(epoch, crew));
        }
        let may_deepen = cx.terms().is_deep() && self.may_deepen();
        let trickles = may_deepen
            && is_just_sealed
            && safety.next_seal().0.is_multiple_of(TRICKLE_SLOTS)
            && spares.clone().all(|job| is_new(&job));
        let is_open = self.is_window_open() || trickles;
        if !(is_open || last_seal.is_none() && spares.clone().count() < self.opening_room()) || self.is_strained() {
            return None;
        }
        // How many it lacks, if one is to be made now.
        let need = |of_sheets: bool, working: usize, coming: usize, opened_now: usize| {
            let (reserve, wanted) = (safety.reserve(), safety.reserve_wanted(cx, epoch, of_sheets));
            let in_sight = reserve.count(epoch, of_sheets) + coming;
            if cx.terms().is_deep() && !may_deepen && working + in_sight >= cx.terms().assured_slots() as usize {
                return None;
            }
            let lacking = wanted.saturating_sub(in_sight);
            let renews = last_seal.is_some()
                && safety.next_seal().0.is_multiple_of(RENEWAL_SLOTS)
                && (coming, cx.registry.slots_of(epoch).end) == (0, u64::MAX)
                && reserve.stalest(epoch, of_sheets).is_some_and(|it| it.roster < cx.registry.roster(cx.venue));
            Some(lacking).filter(|_| (lacking > 0 || renews) && (last_seal.is_none() || opened_now == 0))
        };
        let (mut sheets, mut tapes) = (None, None);
        if last_seal.is_none_or(|sealed| sealed == cx.time) {
            let [_, in_sight, level] = self.working_tapes(epoch);
            let coming = spares.clone().filter(|job| job.epoch == epoch).count();
            sheets = need(true, 0, coming, spares.filter(is_new).count());
            let beyond_own = self.all_makings(false).filter(is_new).skip(1).count();
            tapes = need(false, level, in_sight.saturating_sub(level), beyond_own).filter(|_| is_open);
        }
        let lots = safety.reserve().lots().map(|(item, _)| item);
        let mut unjoined = lots.filter(|item| item.epoch == epoch && !item.makers().covers(nodes)).peekable();
        if sheets.or(tapes).is_none() && (unjoined.peek().is_none() || self.joins().next().is_some()) {
            return None;
        }
        let crew = self.preprocessing_crew(nodes, false)?;
        match sheets.max(tapes) {
            Some(_) if sheets >= tapes => Some(Proposal::MakeSpare(epoch, crew)),
            Some(_) => Some(Proposal::MakeTape(epoch, crew)),
            None => unjoined
                .find(|it| safety.may_join(cx, it, crew) && safety.openings_left(cx, it.id) > RESERVED_OPENINGS)
                .map(|item| Proposal::Join(item.id, crew)),
        }
    }
}
