//! The orders that may still change, why none fills twice, and why no ending is ever taken back.
//!
//! 1. An order's slots are fixed when it is taken, and are on disk before the client hears of it: its [`Claim`].
//! 2. Only the life of the daemon that took an order ever sends it. A later life cannot tell a crash from an old copy of
//!    the records, which would lack a later try, a stop or an ending. So it only listens.
//! 3. That life has one try out at a time. It gives the client another only on the slot's certified verdict, or on the
//!    client's word that the order never left. Silence, a missing receipt and a timeout are never grounds.
//! 4. It gives none for a slot beyond the line's [reach](Line::reach), which verdicts set and no clock does. So an order
//!    cannot trade much later than was meant, and a later life knows how far an earlier one can have gone.
//!
//! Reports only leave [facts](Fact) here, in any order. [`Blotter::tick`] alone sends an order or ends it, and it ends
//! one only when no slot is in [doubt](Open::doubt), and no other life [may fill it](Open::may_fill_elsewhere).

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::PathBuf;
use std::time::Duration;

use qm_account::brakes::Try;
use qm_account::line::{AWAY_SLOTS, Line};
use qm_account::mark::claim::{Claim, Fact};
use qm_account::{Keeper, label};
use qm_api::{Cancel, OrderState, Problem, Proof, Ticket};
use qm_client::{Checked, Command, Declined, Label, Life, Recalled, Report, Settled};
use qm_market::{Order, Slot, TraderId};
use qm_primitives::Time;
use qm_store::StoreError;

use super::endings::Endings;
use super::limits::RiskLimits;
use super::open::{Open, Sending, new_ticket, note_spread, publish, void};
use super::retired::{self, Carrier};
use super::slicing::{self, Others, Plan};
use super::twins::Twins;
use super::unlisted::{self, FINDS, FOUND};

/// How long an earlier life's order waits for its void slots, which may never come.
const VOID_WAIT_SLOTS: u32 = 60;
const UNDONE: &str = "the venue is halted, and any fill that it had is undone";
const ELSEWHERE: &str =
    "another daemon with this account's key may have been given its id, and slots are still to be read";
/// A desk that starts looks for its recent fills among this many orders.
const RECALLED_ORDERS: usize = 1000;

/// What a [`Desk`](crate::Desk) keeps.
pub struct Blotter {
    pub(super) trader: TraderId,
    /// The folder with the limits and the halt.
    pub(super) home: PathBuf,
    pub(super) limits: RiskLimits,
    /// The orders that may still change. Oldest first.
    pub(super) open: Vec<Open>,
    /// Those that have left it, and only wait for the ledger.
    pub(super) endings: Endings,
    twins: Twins,
    /// The parent orders that are working.
    pub(super) plans: Vec<Plan>,
    /// What those have yet to heed of other lives.
    pub(super) others: Others,
    /// Those that no order has taken in yet.
    facts: BTreeMap<Slot, Fact>,
    /// No earlier life gave its client an order for this slot, or for a later one.
    horizon: Option<Slot>,
    /// The uptime at which this life knew that the venue is halted.
    halted_at: Option<Duration>,
    carrier: Carrier,
}

impl Blotter {
    /// Goes on from the records, with the orders that they have open.
    pub fn load(trader: TraderId, line: &mut Line) -> Result<Self, StoreError> {
        line.store.latest(u64::MAX, RECALLED_ORDERS)?.iter().rev().for_each(|ticket| _ = note_spread(line, ticket));
        super::limits::count_history(line)?;
        let others = Others::new(retired::take_over(line), line);
        let load = |claim: &Claim| {
            let told: Ticket = line.store.entry(claim.number)?;
            let state = if told.state.is_working() { OrderState::Unknown } else { told.state };
            // Format 4 told the state at once, and withheld only a cancel's result.
            let is_withheld = !state.is_working() && told.cancel == Some(Cancel::Pending);
            let retired = is_withheld.then_some((line.mark.said.owed.end, Duration::ZERO));
            let ticket = Ticket { state, ..told.clone() };
            Ok(Open { told: Some(told), retired, ..Open::new(claim.clone(), ticket, None) })
        };
        let open = line.mark.orders.claims.iter().map(load).collect::<Result<_, StoreError>>()?;
        let facts = line.mark.orders.facts.iter().map(|&fact| (fact.slot, fact)).collect();
        let plans = slicing::load(line)?;
        Ok(Self {
            trader,
            home: line.folder.clone(),
            limits: RiskLimits::default(),
            open,
            plans,
            others,
            endings: Endings::load(line)?,
            twins: Twins::default(),
            facts,
            horizon: None,
            halted_at: None,
            carrier: Carrier::default(),
        })
    }

    /// Takes the limits, the halt and the revocations that are in this folder.
    pub fn obey(&mut self, line: &mut Line, home: PathBuf) -> Result<(), Problem> {
        self.home = home;
        self.read_halt(line)?;
        self.read_revocations(line)?;
        self.read_limits(line)
    }

    /// The open orders, newest first.
    pub fn working(&self) -> Vec<Ticket> {
        let all = self.open.iter().map(|open| &open.ticket).chain(self.endings.working());
        let mut working = Vec::from_iter(all.filter(|ticket| ticket.state.is_working()).cloned());
        working.sort_by_key(|ticket| std::cmp::Reverse(ticket.number));
        working
    }

    /// Whether another life may have told anything of this order.
    pub fn may_have_been_told(line: &Line, ticket: &Ticket) -> bool {
        line.may_share_entry(ticket.number) || unlisted::is_found(ticket)
    }

    /// Whether a working order is known not to have traded, as a halt has undone all the slots that it waits for.
    pub fn is_undone(&self, line: &Line, number: u64) -> bool {
        self.open.iter().any(|open| open.claim.number == number && open.is_undone(line, self.horizon))
    }

    /// Those of the tries that this life has out, or has planned.
    pub(super) fn slots_in_use(&self) -> impl Iterator<Item = Slot> {
        self.open.iter().filter(|open| open.sending.is_some()).map(|open| Slot(open.ticket.try_slot))
    }

    /// The first from `slot` on that trades, and is in use by no order but the one at `index`.
    pub(super) fn free_slot(&self, line: &Line, index: usize, slot: Slot) -> Slot {
        let mut in_use = BTreeSet::from_iter(self.slots_in_use());
        self.open.get(index).inspect(|own| _ = in_use.remove(&Slot(own.ticket.try_slot)));
        line.trading(slot).find(|slot| !in_use.contains(slot)).unwrap_or(slot)
    }

    /// The end of the claims whose packets would be like such an order's.
    pub(super) fn twins_end(&self, order: Order, label: Label) -> Slot {
        let twins = self.open.iter().filter(|open| open.claim.order == order && label::agree(open.claim.label, label));
        twins.map(|twin| twin.claim.slots().end).fold(self.twins.end(order, label), Slot::max)
    }

    /// Whether a slot's order may be an older one's than that at `index`. Twins' claims overlap in records of formats 1 and 2.
    fn is_contested(&self, index: usize, slot: Slot) -> bool {
        let own = &self.open[index].claim;
        let Some(fact) = self.facts.get(&slot).filter(|fact| fact.order.is_some() && own.fits(fact)) else {
            return false;
        };
        self.open[..index].iter().any(|older| older.claim.fits(fact) && older.doubt(self.horizon).contains(&slot))
    }

    /// That of the order which has a try out in this slot.
    #[cfg(feature = "testing")]
    #[allow(clippy::unwrap_used, reason = "it is for tests")]
    pub fn id_out_in(&mut self, slot: Slot) -> String {
        self.out_in(slot).unwrap().ticket.id.clone()
    }

    /// The order that has a try out in this slot.
    fn out_in(&mut self, slot: Slot) -> Option<&mut Open> {
        self.open
            .iter_mut()
            .find(|open| open.ticket.try_slot == slot.0 && open.sending.as_ref().is_some_and(|it| it.is_out))
    }

    fn settle(&mut self, line: &mut Line, settled: &Settled) {
        let slot = settled.slot;
        if let Some(own) = settled.traders.first().filter(|_| line.is_latest(slot)) {
            line.tally.add_trader(settled, own);
        }
        settled.packets.iter().filter_map(|said| said.retired).for_each(|label| self.carrier.note(line, label));
        self.others.note_result(settled);
        self.pass_over(&(slot..slot.next()), settled.verdict.refusal().is_some());
        if let Some(sending) = self.out_in(slot).and_then(|open| open.sending.as_mut()) {
            sending.refusal = settled.verdict.refusal().or(sending.refusal);
        }
        if let Some(mut fact) = Fact::of(settled) {
            // The client reads no label in a packet that it remembers, which is this life's try for the slot.
            let own = self.out_in(slot).filter(|open| fact.order == Some(open.claim.order));
            fact.label = fact.label.or(own.map(|open| open.claim.label));
            self.open.iter_mut().for_each(|open| open.claim.note_turn(&fact));
            self.facts.insert(slot, fact);
        }
    }

    /// Notes what became of the tries in these slots, should no fact show that they were served.
    fn pass_over(&mut self, slots: &Range<Slot>, is_refused: bool) {
        for open in &mut self.open {
            let slot = Slot(open.ticket.try_slot);
            if slots.contains(&slot) && open.doubt(self.horizon).contains(&slot) {
                open.claim.take(Fact::unserved(slot, open.claim.order, is_refused, open.ticket.receipts));
            }
        }
    }

    fn conclude(&mut self, slot: Slot, proof: Proof) {
        let endings = self.open.iter_mut().map(|open| &mut open.claim.ending);
        let facts = endings.chain(self.facts.get_mut(&slot)).filter(|fact| fact.slot == slot);
        facts.filter(|fact| fact.proof == Some(Proof::Pending)).for_each(|fact| fact.proof = Some(proof));
    }

    /// This life's own orders meet a later one only if that ran while the daemon was paused. It may have filled their ids.
    fn give_way(&mut self, line: &mut Line, life: &Life) {
        self.others.note_life(life);
        for open in &mut self.open {
            let is_out = open.sending.as_ref().is_some_and(|sending| sending.is_out);
            if open.claim.give_way(life, if is_out { Slot(open.ticket.try_slot).next() } else { Slot(0) }) {
                open.stop(line, self.trader);
            }
        }
    }

    fn call_unknown(&mut self, slots: &Range<Slot>) {
        for open in self.open.iter_mut().filter(|open| slots.contains(&Slot(open.ticket.try_slot))) {
            if !open.doubt(self.horizon).is_empty() {
                open.ticket.state = OrderState::Unknown;
            }
        }
    }

    /// Takes in an order's slots in their order, up to the first that has not been heard of, or may be an older order's.
    /// It gives the last that it took in.
    fn follow(&mut self, line: &Line, index: usize) -> Option<Slot> {
        let mut last = None;
        loop {
            self.open[index].count_turns(line, self.horizon);
            let doubt = self.open[index].doubt(self.horizon);
            let slot = doubt.start;
            let Open { claim, sending, .. } = &self.open[index];
            let may_be_a_later_lifes = || sending.is_none() && line.mark.gaps.meets(&claim.before(slot));
            // An earlier life may have told of a fill in a void slot.
            let is_awaited = if sending.is_some() { line.awaits(slot) } else { line.lacks(slot) };
            let is_unheard = is_awaited || slot >= claim.window_end();
            if doubt.is_empty() || is_unheard || self.is_contested(index, slot) || may_be_a_later_lifes() {
                return last;
            }
            last = Some(slot);
            let fact = self.facts.get(&slot).copied().filter(|fact| self.open[index].claim.fits(fact));
            let open = &mut self.open[index];
            open.claim.tries += u32::from(fact.is_some() || open.sending.is_some());
            open.claim.skip_to(slot.next());
            if let Some(fact) = fact {
                open.claim.take(fact);
                self.facts.retain(|&at, held| at != slot || held.order.is_none());
            }
            if let Some(sending) = &mut open.sending {
                if open.claim.tries == 1 {
                    sending.end = sending.end.min(open.claim.tries_end(slot));
                }
                open.take_back();
            }
        }
    }

    /// Takes in the tries that other lives have made with an order's id, once none of its own is in doubt.
    fn adopt(&mut self, line: &mut Line, index: usize) {
        let open = &mut self.open[index];
        while open.claim.ending.price.is_none()
            && open.doubt(self.horizon).is_empty()
            && let Some(&fact) = self.facts.values().find(|fact| open.may_adopt(fact))
        {
            self.facts.remove(&fact.slot);
            open.claim.adopt(fact);
            open.stop(line, self.trader);
        }
    }

    /// Finds the next slot for an order of this life's that has no try out, and says whether it has one.
    fn plan(&mut self, line: &mut Line, now: Time, index: usize) -> bool {
        let Open { claim, sending: Some(sending), .. } = &self.open[index] else { return false };
        let slot = self.free_slot(line, index, line.first_open(now).max(claim.slots().start));
        let (end, own) = (sending.end.min(claim.window_end()), Slot(self.open[index].ticket.try_slot));
        // It gets back the slots of the tries that are ahead of it, but only once their verdicts have come.
        let turns = self.slots_in_use().filter(|&other| other != own && other < slot).count() as u64;
        let Ticket { expires_ms, last_slot, .. } = self.open[index].ticket;
        if expires_ms.is_some() && slot.0 > last_slot && !sending.is_stopped {
            self.open[index].ticket.timed_out = true;
            return false;
        }
        let is_over = sending.is_stopped || claim.is_spent() || slot >= claim.strides.after_tries(end, turns);
        if is_over || !claim.allows(slot) || line.mark.void_from.is_some() {
            return false;
        }
        if let Err(delisted) = line.check_not_delisted(claim.order.asset, slot) {
            self.open[index].sending.iter_mut().for_each(|sending| sending.delisted = Some(delisted.message.clone()));
            return false;
        }
        // An order with one try cannot wait for the last slots of an absence, which are too few for a standby to begin in.
        let may_skip = if self.open[index].ticket.retry_slots > 0 { 0 } else { AWAY_SLOTS };
        let must_hear_first = line.unread_absence(claim.taken, now) > may_skip;
        let is_due = slot < end && sending.follows.is_none() && !must_hear_first;
        let (tries, barred) = (claim.tries, sending.barred.clone());
        let barred = if is_due { self.judge_try(line, index, slot, Slot(u64::MAX)).err() } else { barred };
        let (is_due, has_tried) = (is_due && barred.is_none(), tries > 0 || barred.is_some());
        self.open[index].sending.iter_mut().for_each(|sending| sending.barred.clone_from(&barred));
        let why = if has_tried { self.open[index].why_unfilled() } else { None };
        let Open { claim, ticket, sending: Some(sending), .. } = &mut self.open[index] else { return false };
        ticket.why = sending.follows.map(|_| "it waits for the outcome of the order that it replaces".into()).or(why);
        ticket.placed_before |= ticket.was_placed() || claim.ending.is_served();
        (ticket.state, ticket.try_slot, ticket.tries, ticket.receipts) =
            (OrderState::Queued, slot.0, claim.tries + 1, 0);
        ticket.due_ms = line.slow_close_ms(slot);
        if claim.tries > 0 {
            ticket.reason = claim.ending.reason;
            ticket.reference = claim.ending.reference.map(|price| line.listing.units(claim.order.asset).show(price));
        }
        if line.is_stored(claim.number) && slot < line.reach() && is_due {
            claim.skip_to(slot);
            sending.is_out = true;
            // A try that must not go yet is cover, and has its slot's verdict as any other that did not reach the market.
            let command =
                Command::Order { trader: self.trader, order: claim.order, label: claim.label, slot: Some(slot) };
            line.prompt_commands.extend(line.is_shown.then_some(command));
        }
        true
    }

    /// Lists each fact that is no order's as an order of its own, as the records may be an old copy.
    fn list_strangers(&mut self, line: &mut Line, now: Time) {
        let (open, horizon) = (&self.open, self.horizon);
        let is_stranger = |slot: &Slot, fact: &mut Fact| {
            let is_due = |open: &Open| open.claim.fits(fact) && open.doubt(horizon).contains(slot);
            !open.iter().any(|open| is_due(open) || open.may_adopt(fact))
        };
        for (slot, fact) in Vec::from_iter(self.facts.extract_if(.., is_stranger)) {
            let Some(order) = fact.order else { continue };
            // A halt ends this life's orders at once, and the client may send them all the same.
            if line.is_void(slot) && !line.precedes_this_life(slot) {
                continue;
            }
            let claim = Claim::found(line.number(), order, fact);
            let ticket = new_ticket(line, now, format!("{FOUND}{slot}:{:08x}", fact.digest), &claim, 0);
            line.entries.extend(fact.label.into_iter().flat_map(|label| unlisted::index(&ticket, order, label)));
            let session = fact.label.filter(|label| !label.is_short()).map(Label::mark);
            line.changes.extend(session.map(|mark| label::SESSIONS.put("", ticket.number, &mark)));
            line.changes.push(FINDS.put("", ticket.number, &ticket.taken_ms));
            let mut found = Open::new(claim, ticket, None);
            found.end(line, slot);
            self.open.push(found);
        }
    }

    /// Goes through the history once, after a halt.
    fn void_history(&mut self, line: &mut Line) -> Result<(), StoreError> {
        let is_open = |ticket: &Ticket| self.open.iter().any(|open| open.claim.number == ticket.number);
        let mut parents = BTreeSet::new();
        for number in 1..=line.mark.entries {
            if line.is_stored(number) {
                let mut ticket: Ticket = line.store.entry(number)?;
                if ticket.price.is_some() && line.is_void(Slot(ticket.try_slot)) {
                    let adoption = qm_account::trades::ADOPTED.get(&line.store, "", number)?;
                    parents.extend(ticket.parent.clone().or(adoption.map(|adoption| adoption.parent)));
                }
                if !is_open(&ticket) && void(line, &mut ticket) {
                    publish(line, &mut ticket);
                }
            }
        }
        parents.iter().try_for_each(|id| self.retell_parent(line, id))
    }
}

impl Keeper for Blotter {
    const NOT_SAVED: &str = "it has acted, and what it names gets no further try, but the disk is slow and has not saved it \
        yet. A restart now would end a halt, or resume a block. A try that had gone may still fill: ask again to see";

    fn tries(&self) -> BTreeMap<Slot, Try> {
        self.open.iter().filter_map(|open| Some((Slot(open.ticket.try_slot), self.try_of(open)?))).collect()
    }

    fn hear(&mut self, line: &mut Line, _: Time, report: &Report) {
        match *report {
            Report::Queued(_, slot) => {
                self.out_in(slot).into_iter().flat_map(|open| &mut open.sending).for_each(|it| it.is_accepted = true);
            }
            Report::Cancelled(_, slot)
            | Report::Declined(_, Declined::Unreserved(slot) | Declined::Uncleared(slot) | Declined::Early(slot)) => {
                self.out_in(slot).into_iter().for_each(Open::take_back);
            }
            Report::Declined(
                _,
                Declined::Stalled(slot)
                | Declined::Displaced(slot)
                | Declined::Unanswered(slot)
                | Declined::Unannounced(slot)
                | Declined::Paused(slot),
            ) => self.out_in(slot).into_iter().for_each(Open::hold_back),
            Report::Declined(_, Declined::TooLate(slot)) => {
                // Once the client has the order, it may be the calling back that came too late.
                let is_of_the_order = |sending: &Sending| !(sending.is_accepted && sending.is_called_back);
                let open = self.out_in(slot).filter(|open| open.sending.as_ref().is_some_and(is_of_the_order));
                open.into_iter().for_each(Open::take_back);
            }
            Report::Placed(slot, ref placed) => {
                // A seal has held this life's packet, so this later slot was decided after every earlier life had ended.
                if line.bound.is_some() && !line.precedes_this_life(slot) {
                    self.horizon.get_or_insert(Slot(slot.0 + line.reach_slots));
                }
                let open = self.out_in(slot).filter(|open| open.sending.as_ref().is_some_and(|it| it.is_accepted));
                if let Some((Open { ticket, .. }, placed)) = open.zip(placed.first()) {
                    (ticket.state, ticket.receipts) = (OrderState::Placed, placed.receipts);
                }
            }
            Report::Cleared(slot) => slicing::note_own_life(line, slot, &self.plans),
            Report::Life(ref life) => self.give_way(line, life),
            Report::Unknown(slot) => self.call_unknown(&(slot..slot.next())),
            Report::Missing(ref slots) => self.call_unknown(slots),
            Report::Settled(ref settled) if line.enter(settled.slot) => self.settle(line, settled),
            Report::Refused(ref slots) => self.pass_over(slots, true),
            Report::Halted(halt) => self.pass_over(&(halt.void_from..Slot(u64::MAX)), true),
            Report::Proved(slot) => self.conclude(slot, Proof::Proved),
            Report::Mismatch(slot, _) => self.conclude(slot, Proof::Mismatch),
            Report::Trouble(ref trouble) => {
                trouble.alarm().into_iter().for_each(|(slot, _)| self.conclude(slot, Proof::Mismatch));
            }
            _ => {}
        }
    }

    fn recall(&mut self, line: &mut Line, _: Time, Recalled { settled, lives, alarms, proof }: &Recalled) {
        lives.iter().for_each(|life| self.give_way(line, life));
        if line.enter(settled.slot) {
            self.settle(line, settled);
        }
        let proof = match proof {
            Some(Checked::Proved) => Proof::Proved,
            Some(Checked::Pending) if alarms.is_empty() => Proof::Pending,
            Some(Checked::Unchecked) | None if alarms.is_empty() => Proof::Unchecked,
            _ => Proof::Mismatch,
        };
        self.conclude(settled.slot, proof);
    }

    fn give_up(&mut self, line: &mut Line) {
        self.open.iter_mut().for_each(|open| open.stop(line, self.trader));
    }

    fn tick(&mut self, line: &mut Line, now: Time) -> Result<(), StoreError> {
        let latest = Slot(line.mark.next.unwrap_or_default().0.saturating_sub(1));
        for open in self.endings.reopen(line, |open| self.facts.values().any(|fact| open.may_adopt(fact))) {
            let at = self.open.partition_point(|older| older.claim.number < open.claim.number);
            self.open.insert(at, open);
        }
        for index in 0..self.open.len() {
            self.follow_replaced(line, index);
            let open = &mut self.open[index];
            if open.sending.as_ref().is_some_and(|sending| sending.deadline <= line.uptime) {
                open.stop(line, self.trader);
                open.ticket.state = OrderState::Unknown;
            }
            // An order can end with no verdict, as when it is called back, and a halt rules on slots that never come.
            let slot = self.follow(line, index).map_or(latest, |slot| slot.min(latest));
            self.adopt(line, index);
            let open = &self.open[index];
            if open.ticket.state.is_working() && open.doubt(self.horizon).is_empty() && !self.plan(line, now, index) {
                let open = &mut self.open[index];
                if open.may_fill_elsewhere(line, now) {
                    (open.ticket.state, open.ticket.why) = (OrderState::Unknown, Some(ELSEWHERE.into()));
                } else {
                    open.end(line, if open.claim.ending.price.is_some() { open.claim.ending.slot } else { slot });
                }
            }
            let open = &mut self.open[index];
            if open.is_undone(line, self.horizon) {
                open.ticket.why = Some(UNDONE.into());
                if line.uptime
                    >= *self.halted_at.get_or_insert(line.uptime) + line.span(line.stretched(VOID_WAIT_SLOTS))
                {
                    let ticket = &mut open.ticket;
                    (ticket.state, ticket.reason, ticket.try_slot) =
                        (OrderState::Void, None, open.claim.slots().start.0);
                }
            }
        }
        self.list_strangers(line, now);
        self.carrier.tick(line, self.trader)?;
        let void_from = line.mark.void_from;
        if line.mark.orders.void_from != void_from {
            self.void_history(line)?;
        }
        let mut by_slot = Vec::from_iter(&mut self.open);
        by_slot.sort_by_key(|open| open.ticket.slot);
        for open in by_slot {
            open.publish(line);
            open.told.iter().filter(|told| !told.state.is_working()).for_each(|told| self.endings.note_told(told));
        }
        line.mark.orders.facts = self.facts.values().copied().collect();
        self.call_back_barred(line, now);
        self.work_parents(line, now)?;
        for open in self.open.extract_if(.., |open| open.ticket.done || open.retired.is_some()) {
            self.twins.add(&open.claim);
            self.endings.withhold(line, open);
        }
        self.twins.pass(line.mark.next.unwrap_or_default());
        self.endings.tick(line, now, |line, ticket| self.plans.iter().any(|plan| plan.holds_up(line, ticket)));
        let claims = self.open.iter().map(|open| open.claim.clone()).collect();
        (line.mark.orders.claims, line.mark.orders.void_from) = (claims, void_from);
        Ok(())
    }
}
