//! The same faults, for traders that have limits, and that also replace, cancel everything and halt.

use std::collections::BTreeMap;

use qm_api::{Cancel, Code};

use super::*;

/// Each trader may buy about this many lots: by their value, or by its position.
const MOST_LOTS: u64 = 150;
const MOST_VALUE: u64 = MOST_LOTS * 1000;

impl Trader {
    pub(super) fn manage(&mut self, listing: &Listing) {
        self.call(listing);
        let [replaces, cancels, halts, unhalts] = [2, 40, 40, 3].map(|slots| self.once_in(slots));
        let Some(office) = &mut self.daemon.office else { return };
        office.inputs.extend(
            [(cancels, Input::CancelAll), (halts, Input::Halt), (unhalts, Input::Unhalt)]
                .into_iter()
                .filter(|it| it.0)
                .map(|it| it.1),
        );
        if let Some(old) = self.asked.last().filter(|_| replaces) {
            let number = self.asked.len() as u64;
            let limit = listing.cash(if self.dice.random() { 1100 } else { 500 } + number);
            let id = OrderRequest::dated_id(office.line.status().settled.unwrap_or(0), &number.to_string());
            let new = OrderRequest { id, limit, retry_slots: 10, ..old.clone() };
            office.inputs.push_back(Input::Replace(old.id.clone(), new.clone()));
            self.asked.push(new);
        }
    }

    /// One that is resumed has its owner's word that the slots it lacks do not matter.
    fn is_limited_by_value(&self) -> bool {
        self.daemon.trader.0 % 5 > 2
    }

    fn write_limits(&self, venue: &Venue) {
        let genesis = &venue.rig.venue.genesis;
        let held = u64::from(genesis.traders[self.daemon.trader.0 as usize].1.lots[0].0);
        let text = match self.is_limited_by_value() {
            true => format!("day_value = {}", Listing::of(genesis).cash(MOST_VALUE)),
            false => format!("max_position = {}", held + MOST_LOTS),
        };
        std::fs::write(self.daemon.folder.path().join("limits.toml"), text).unwrap();
    }

    fn check_controls(&self, rig: &Rig, seen: &mut BTreeMap<&'static str, usize>) -> Result<(), String> {
        let (words, backstage) = (&self.daemon.words, rig.backstage());
        let (mut filled, mut lots, mut value) = (Vec::new(), 0, 0);
        for (&(trader, slot), (order, outcome)) in &backstage.nodes.served {
            let is_settled = backstage.verdict(slot).is_some_and(|verdict| verdict.refusal().is_none());
            if let Some(fill) = outcome.fill.filter(|_| trader == self.daemon.trader && is_settled) {
                filled.push(&words.given.iter().find(|(at, held, _)| (*at, held) == (slot, order)).unwrap().2);
                lots += u64::from(order.size.0);
                value += u64::from(order.size.0) * u64::from(fill.price.0);
            }
        }
        require!(
            if self.is_limited_by_value() { value <= MOST_VALUE } else { lots <= MOST_LOTS },
            "it bought {lots} lots for {value}"
        );
        require!(words.given_in_a_halt.is_empty(), "{:?} went while the desk was halted", words.given_in_a_halt);
        for (_, ticket) in &words.tickets {
            let (id, has_filled) = (&ticket.id, filled.contains(&&ticket.id));
            require!(!has_filled || ticket.cancel != Some(Cancel::Cancelled), "{id} was cancelled, and filled");
            let replaced = ticket.replaces.as_ref().filter(|_| has_filled);
            require!(
                replaced.is_none_or(|old| !filled.contains(&old)),
                "both {id} and the order that it replaced filled"
            );
            *seen.entry("replacements that filled").or_default() += usize::from(replaced.is_some());
            *seen.entry("too late").or_default() +=
                usize::from(ticket.cancel == Some(Cancel::TooLate) && ticket.replaced_by.is_some());
        }
        for (what, code) in [("over a limit", Code::OverLimit), ("halted", Code::DeskHalted)] {
            *seen.entry(what).or_default() += words.refusals.iter().filter(|&&it| it == code).count();
        }
        Ok(())
    }
}

#[test]
fn limits_halts_cancels_and_replacements_hold_through_drawn_faults() {
    let play = |seed| {
        let (venue, traders, mut broken) = play_with(seed, Trader::write_limits, Trader::manage);
        let mut seen = BTreeMap::new();
        broken.extend(traders.iter().filter_map(|trader| {
            let why = trader.check_controls(&venue.rig, &mut seen).err()?;
            Some(format!("venue {seed}, trader {}: {why}", trader.daemon.trader.0))
        }));
        println!("venue {seed}: {seen:?}");
        broken.extend(
            seen.iter().filter(|it| *it.1 == 0).map(|(what, _)| format!("venue {seed} shows nothing of {what}")),
        );
        broken
    };
    let pool = rayon::ThreadPoolBuilder::new().build().unwrap();
    let broken: Vec<_> =
        pool.install(|| Vec::from_iter(venues("0..3")).into_par_iter().with_max_len(1).flat_map(play).collect());
    assert!(broken.is_empty(), "{broken:#?}");
}
