//! Making the stock last, while too few nodes are left to make more.
//!
//! Three or four nodes first serve every slot, as most outages are short. They then trade in one slot of so many that the
//! rest lasts for the genesis file's `outage_seconds`. Both are worked out once, from the stock that the outage found. A
//! slot that is refused for want of traders saves a tape, and changes neither.
//!
//! It ends as soon as five nodes reach each other. Five honest nodes always do, so two corrupt ones cannot slow the venue.
//! If they part before they have made up for it, the same outage goes on. Or a fifth node that flaps would use the stock up.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use qm_market::Slot;
use qm_primitives::{NodeSet, SMALL_CREW};
use qm_protocol::{Ration, Service, Venue};

use super::View;
use crate::{EpochRecord, Ledger, StockItem};

/// A ration is announced this many slots ahead, so that a desk has sent the orders that it has queued, one in each.
const NOTICE_SLOTS: u32 = 40;

/// How some stock is to be spent.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct Budget {
    /// So many more slots are served as if there were no outage.
    unrationed: u32,
    /// After those the venue trades in one slot of so many.
    every: u32,
    /// The stock that the outage found.
    found: Supply,
}

/// How many more slots a triple could serve.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
struct Supply {
    slots: u32,
    /// Those of them that cannot wait: a sheet lapses with its slot, and an epoch's stock when an announced one takes over.
    perishable: u32,
}

impl Budget {
    /// There is none if the venue does not ration, or if that would gain nothing.
    fn new(venue: &Venue, found: Supply) -> Option<Self> {
        let (genesis, Supply { slots: stock, perishable }) = (&venue.genesis, found);
        let outage = Duration::from_secs(genesis.pacing.outage_seconds?.into());
        // A deep reserve only ever adds to what the assured stock would serve.
        let terms = &genesis.terms;
        let least = if terms.is_deep() { terms.assured_slots() } else { terms.working_slots().min(stock / 2) };
        let unrationed = (stock / 4).max(least).max(perishable).max(NOTICE_SLOTS);
        // Each slot that trades takes two tapes, and an eighth are left for attempts that fail.
        let rest = stock.checked_sub(unrationed)?;
        let every = genesis.stride(outage.checked_div((rest - rest / 8) / 2)?);
        (every > 1 && terms.span(stock) < outage).then_some(Self { unrationed, every, found })
    }

    /// For how many slots some stock lasts.
    fn slots(self, stock: u32) -> u64 {
        let unrationed = stock.min(self.unrationed);
        u64::from(unrationed) + u64::from((stock - unrationed) / 2) * u64::from(self.every)
    }
}

impl View<'_> {
    /// For an outage that begins now. What a recent one has used, and nobody has made again, comes off the unrationed part.
    fn next_budget(self, supply: Supply) -> Option<Budget> {
        let outage = Duration::from_secs(self.cx.venue.genesis.pacing.outage_seconds?.into());
        let recent = self.own.last_budget.filter(|&(_, ended)| self.cx.since(ended) < outage);
        let Some((last, _)) = recent.filter(|(last, _)| supply.slots < last.found.slots) else {
            return Budget::new(self.cx.venue, supply);
        };
        let (whole, used) = (Budget::new(self.cx.venue, last.found)?, last.found.slots - supply.slots);
        Some(Budget { unrationed: whole.unrationed.saturating_sub(used).max(supply.perishable).max(1), ..whole })
    }

    fn supply(self, triple: NodeSet) -> Supply {
        let (cx, safety) = (self.cx, self.safety);
        let is_theirs = |item: &StockItem| item.makers().covers(triple);
        let (epochs, mut supply) = (Vec::from_iter(safety.epochs_in_use(cx)), Supply::default());
        for (at, &&EpochRecord { epoch, .. }) in epochs.iter().enumerate() {
            let in_reserve = |of_sheets| -> usize {
                safety.reserve().lots_of(epoch, of_sheets).filter(|it| is_theirs(it.0)).map(|it| it.1).sum()
            };
            let tapes = safety.tapes(epoch).filter(|it| is_theirs(it)).count() + in_reserve(false);
            let own = safety.stock().filter(|it| it.epoch == epoch && it.sheet_of >= Some(safety.next_seal()));
            let stock = tapes.min(own.filter(|it| is_theirs(it)).count() + in_reserve(true));
            let (slots, lasting) = match epochs[at + 1..].iter().find_map(|later| later.first_slot()) {
                Some(end) => (cx.served(safety.next_seal().0..end.0).take(stock).count(), 0),
                None => (stock, tapes.min(in_reserve(true))),
            };
            supply.slots += slots as u32;
            supply.perishable += (slots - lasting) as u32;
        }
        supply
    }
}

impl Ledger {
    /// Counts the last sealed slot against the budget, if three or four nodes were there to serve it. It is called just
    /// before the next seal, by when every receipt that counts has come.
    pub(crate) fn spend_budget(&mut self) {
        let view = self.view();
        if view.cx.venue.genesis.pacing.outage_seconds.is_none()
            || view.cx.registry.turns.ration.is_some()
            || self.slots().next().is_none()
            || !self.are_few_linked()
        {
            return;
        }
        let triples = view.own.links.cliques(view.present(view.sealing_epoch()), SMALL_CREW);
        let Some(supply) = triples.map(|triple| view.supply(triple)).max() else { return };
        let Some(mut budget) = view.own.budget.or_else(|| view.next_budget(supply)) else { return };
        let next = self.next_seal();
        budget.unrationed -= u32::from(view.cx.service(next) != Service::Paused);
        if budget.unrationed <= NOTICE_SLOTS {
            let from = Slot(next.next().0 + u64::from(budget.unrationed));
            self.state.registry.turns.ration = Some(Ration { from, every: budget.every });
        }
        self.state.scheduler.budget = Some(budget);
    }

    /// Goes back to the usual pace, if five nodes reach each other.
    pub(crate) fn end_rationing(&mut self) {
        if let Some(budget) = self.state.scheduler.budget
            && !self.are_few_linked()
        {
            self.state.scheduler.last_budget = Some((budget, self.state.time));
            (self.state.scheduler.budget, self.state.registry.turns.ration) = (None, None);
        }
    }

    /// For how long the worst three of the nodes that answer could go on alone, if their venue were open throughout.
    pub fn endurance(&self) -> Duration {
        let view = self.view();
        let triples = view.present(view.sealing_epoch()).subsets(SMALL_CREW);
        let mut supply = triples.map(|triple| view.supply(triple)).min().unwrap_or_default();
        // They may also be unable to prove with the tape of the balances.
        supply.slots = supply.slots.min(self.usable_stock().slots() as u32);
        let budget = match self.state.registry.turns.ration {
            Some(Ration { from, every }) => {
                Some(Budget { unrationed: from.0.saturating_sub(self.next_seal().0) as u32, every, found: supply })
            }
            None => self.state.scheduler.budget.or_else(|| view.next_budget(supply)),
        };
        let slots = budget.map_or(supply.slots.into(), |budget| budget.slots(supply.slots));
        Duration::from_millis(slots.saturating_mul(self.venue.genesis.terms.slot_ms.into()))
    }
}
