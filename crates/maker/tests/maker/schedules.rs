//! A maker's real records through drawn schedules on virtual time.
//!
//! Its owner streams bids and asks, pulls, unpulls and resets. It crashes and gets old backups, its reports come late, and
//! traders take a random part of what is live. Each packet is held to a model of what the owner was told.

mod questions;

use std::collections::{BTreeSet, VecDeque};

use p3_field::PrimeCharacteristicRing;
use qm_market::Balances;
use rand::seq::IndexedRandom;
use rayon::prelude::*;
use serde_json::json;

use super::*;

const SEEDS: u64 = 40;
const SLOTS: std::ops::Range<u64> = 10..130;
const SYMBOLS: [&str; 2] = ["ACME", "BOLT"];
const CAP_SLOTS: u64 = 6;
const CAP_LOTS: u32 = 900;
/// BOLT's rule needs far more than the maker has.
const OWN_RULES: &str = "
    [[rule]]\nsymbol = 'ACME'\nspread_bps = 2\nfills = [3, 0, 0, 0]\ncap = { window_slots = 6, lots = 900 }
    [[rule]]\nsymbol = 'BOLT'\nspread_bps = 2\nfills = [8, 8, 8, 8]";

#[derive(Clone, Copy)]
struct Streamed {
    bid: f64,
    ask: f64,
    lapses: u64,
    stops: bool,
    is_lost: bool,
}

/// What the owner may count on.
#[derive(Clone, Default)]
struct Model {
    is_halted: bool,
    pulled: BTreeSet<(Asset, Side)>,
    streamed: [Option<Streamed>; 2],
}

impl Model {
    /// The worst price that may be quoted, if any may.
    fn worst(&self, asset: Asset, side: Side, slot: u64) -> Option<f64> {
        if self.is_halted || self.pulled.contains(&(asset, side)) {
            return None;
        }
        let (bid, ask) = match self.streamed[asset.index()] {
            Some(it) if slot < it.lapses && !it.is_lost => (it.bid, it.ask),
            Some(it) if slot < it.lapses || it.stops => return None,
            _ => (99.98, 100.02),
        };
        Some(if side == Side::Buy { ask } else { bid })
    }
}

struct Schedule {
    seed: u64,
    random: StdRng,
    model: Model,
    held: Balances,
    /// The balances before the last slot's trades, the worst case of its live quotes, and those trades.
    stated: Balances,
    withheld: Balances,
    untold: Cleared,
    /// The most of ACME that its quotes could trade.
    offered: u32,
    unreported: VecDeque<(u64, MakerOutcome)>,
    /// ACME's lots by slot, as far as they count towards its cap.
    counted: BTreeMap<u64, u32>,
    /// The end of the slots that the maker has lost since the last reset of that cap.
    lacked_until: u64,
    /// How often each thing that is checked came about.
    seen: BTreeMap<&'static str, u32>,
}

impl Schedule {
    fn new(seed: u64) -> Self {
        let mut held = Balances { cash: 200_000_000, ..Balances::default() };
        held.lots[..2].fill(Lots(20_000));
        let (random, (model, unreported, counted, seen)) = (StdRng::seed_from_u64(seed), Default::default());
        let (stated, (withheld, untold, offered)) = (held.clone(), Default::default());
        Self {
            seed,
            random,
            model,
            held,
            stated,
            withheld,
            untold,
            offered,
            unreported,
            counted,
            lacked_until: 0,
            seen,
        }
    }

    fn run(seed: u64) -> BTreeMap<&'static str, u32> {
        let mut it = Self::new(seed);
        let mut rig = rig(RuleSet::from_toml(OWN_RULES).unwrap());
        let mut backup = (rig.backup(), it.model.clone());
        for slot in SLOTS {
            let had_heard_all = it.unreported.is_empty() && slot > SLOTS.start;
            match it.random.random_range(0..40) {
                0 | 1 => rig = it.restart(rig.crash(slot)),
                2 => {
                    rig = rig.restore(&backup.0, slot);
                    // Unless it says that it is halted, all that the owner was told must still hold. The stops that last do anyway.
                    let Model { is_halted, pulled, streamed } = backup.1.clone();
                    it.model.pulled.extend(pulled);
                    it.model.is_halted |= is_halted;
                    if rig.line.mark.stops.halted.is_some() {
                        it.model.is_halted = true;
                        for (told, old) in it.model.streamed.iter_mut().zip(streamed) {
                            *told = told.filter(|told| told.stops).or(old);
                        }
                    }
                    rig = it.restart(rig);
                    let first_unreported = it.unreported.front().map_or(slot, |&(first, _)| first);
                    if let Some(next) = rig.line.mark.next.filter(|next| next.0 < first_unreported) {
                        rig.hear(Report::Missing(next..Slot(first_unreported)));
                        (it.model.is_halted, it.lacked_until) = (true, first_unreported);
                    }
                }
                dice => {
                    if dice < 8 {
                        backup = (rig.backup(), it.model.clone());
                    }
                    rig.announce(slot, 10_000, 2);
                    (0..it.random.random_range(0..3)).for_each(|_| it.call(&mut rig, slot));
                    if had_heard_all && rig.line.tally.balances().is_some() {
                        it.check_that_all_is_live(&rig, slot);
                    }
                    rig.sent(slot);
                }
            }
            it.trade(&rig, slot);
            let lag = *[0, 0, 0, 1, 1, 5].choose(&mut it.random).unwrap();
            while let Some((of, outcome)) = it.unreported.pop_front_if(|(of, _)| *of + lag <= slot) {
                rig.settle(of, |settled| settled.makers.push(outcome));
            }
        }
        it.seen
    }

    fn see(&mut self, what: &'static str, happened: bool) {
        *self.seen.entry(what).or_default() += u32::from(happened);
    }

    fn in_window(&self, slot: u64) -> u32 {
        self.counted.range(slot + 1 - CAP_SLOTS..).map(|(_, lots)| lots).sum()
    }

    fn restart(&mut self, rig: Rig<Quoter>) -> Rig<Quoter> {
        self.model.streamed.iter_mut().flatten().for_each(|streamed| streamed.is_lost = true);
        self.see("a restart with a pull by name", !self.model.pulled.is_empty() && !self.model.is_halted);
        rig
    }

    fn call(&mut self, rig: &mut Rig<Quoter>, slot: u64) {
        let (random, model) = (&mut self.random, &mut self.model);
        let asset = random.random_range(0..2);
        match random.random_range(0..30) {
            0 => {
                rig.call(|quoter, line, now| Ok(quoter.pull(line, now)));
                model.is_halted = true;
            }
            dice @ 1..6 => {
                let resets = [(dice < 4).then(|| Reset::Cap("ACME".into())), (dice > 1).then_some(Reset::Halts)];
                for reset in resets.into_iter().flatten() {
                    rig.call(|quoter, line, now| quoter.reset(line, now, &reset));
                }
                model.is_halted &= dice == 1;
                if dice < 4 {
                    self.lacked_until = 0;
                    self.counted =
                        self.counted.split_off(&(self.unreported.front().map_or(slot, |&(first, _)| first) - 1));
                }
            }
            dice @ 6..13 => {
                let (is_pulled, named) = (dice < 8, random.random_bool(0.6).then_some(asset));
                let side =
                    *[None, Some((Sides::Bid, Side::Sell)), Some((Sides::Ask, Side::Buy))].choose(random).unwrap();
                let scope = Scope { symbol: named.map(|asset| SYMBOLS[asset].into()), side: side.map(|(own, _)| own) };
                rig.call(|quoter, line, now| quoter.set_pulled(line, now, &scope, is_pulled));
                for Book { asset, side: traders, .. } in rig.line.listing.limits.books() {
                    if named.is_none_or(|it| it == asset.index()) && side.is_none_or(|(_, it)| it == traders) {
                        model.pulled.remove(&(asset, traders));
                        model.pulled.extend(is_pulled.then_some((asset, traders)));
                    }
                }
            }
            13..23 => {
                let (bid, life, stops) =
                    (random.random_range(99.7..100.2), random.random_range(1..9), random.random_bool(0.3));
                let (ask, fills) = (bid + random.random_range(0.0..0.1), [[3, 0, 0, 0], [8; 4]][asset]);
                let rule = json!({"symbol": SYMBOLS[asset], "bid": bid, "ask": ask, "fills": fills});
                let rules =
                    json!({"life_slots": life, "on_lapse": if stops { "stop" } else { "file" }, "rule": [rule]});
                rig.call(|quoter, line, now| quoter.stream(line, now, &serde_json::from_value(rules).unwrap()));
                model.streamed[asset] = Some(Streamed { bid, ask, lapses: slot + life, stops, is_lost: false });
            }
            _ => {}
        }
    }

    /// A maker that knows what it holds is never short, and quotes every side that nothing has stopped.
    fn check_that_all_is_live(&mut self, rig: &Rig<Quoter>, slot: u64) {
        let (Listing { ladder, limits, .. }, packet, view) =
            (&rig.line.listing, rig.packet(slot), rig.keeper.view(&rig.line));
        let (needs, place) =
            (ladder.needs(limits, &references(10_000), &packet), format!("seed {}, slot {slot}", self.seed));
        assert!(Holding::all(2).all(|holding| needs.get(holding) <= self.free(holding)), "{place}: it is short");
        for book in limits.books().filter(|book| book.band == 0) {
            // The room for one last fill can go to only one side.
            let known =
                self.in_window(slot - u64::from(self.offered > 0)) - self.counted.get(&(slot - 1)).unwrap_or(&0);
            let room = CAP_LOTS.saturating_sub(known + self.offered);
            let has_last_fill = (room < 200 && qm_maker::is_quoted(ACME, &packet)) || (room < 100 && self.offered > 0);
            let is_unread = self.lacked_until + CAP_SLOTS > slot + 1;
            let is_capped = book.asset == ACME && (view.halted_only == ["ACME"] || has_last_fill || is_unread);
            let has_enough = self.free(book.maker_pays()) >= 4 * ladder.worst_fill(limits, book, &references(10_000));
            if self.model.worst(book.asset, book.side, slot).is_some() && !is_capped && has_enough {
                assert!(packet[book.index()].fills > 0, "{place}: {book:?} is not quoted");
                self.see("a quote beside a cap's halt", !view.halted_only.is_empty());
                self.see(
                    "a bid beside a rule that is too large",
                    book == super::book(Side::Sell, 0) && !view.trimmed.is_empty(),
                );
            }
        }
        self.see("a stop by a lapse", view.rules.iter().any(|standing| standing.stopped));
    }

    fn free(&self, holding: Holding) -> u64 {
        self.stated.get(holding) - self.withheld.get(holding)
    }

    /// Checks a slot's packet, and settles it as the venue would.
    fn trade(&mut self, rig: &Rig<Quoter>, slot: u64) {
        let (Listing { ladder, limits, .. }, packet, references) =
            (&rig.line.listing, rig.packet(slot), references(10_000));
        let (needs, place) = (ladder.needs(limits, &references, &packet), format!("seed {}, slot {slot}", self.seed));
        let short = Vec::from_iter(Holding::all(2).filter(|&holding| needs.get(holding) > self.free(holding)));
        let stated = std::mem::replace(&mut self.stated, self.held.clone());
        let words = [stated.lots[0].0.into(), stated.lots[1].0.into(), stated.cash, stated.cash >> 27];
        Holding::all(2).for_each(|it| self.withheld.set(it, if short.contains(&it) { 0 } else { needs.get(it) }));
        self.offered = Side::BOTH.map(|side| 100 * qm_maker::fills(ACME, side, &packet)).iter().sum();
        let price =
            |book: Book| ladder.prices(book, &references).unwrap().prices[usize::from(packet[book.index()].rung)];
        let (prices, mut lines) = (Vec::from_iter(limits.books().map(price)), Vec::new());
        for book in limits.books().filter(|book| packet[book.index()].fills > 0) {
            let worst =
                self.model.worst(book.asset, book.side, slot).unwrap_or_else(|| panic!("{place}: {book:?} is quoted"));
            let (price, sign) = (prices[book.index()].0, if book.side == Side::Buy { 1 } else { -1 });
            assert!((f64::from(price) / 100.0 - worst) * sign as f64 > -1e-8, "{place}: {price} for {worst}");
            if short.contains(&book.maker_pays()) || !self.random.random_ratio(1, 1 + 4 * u32::from(book.band)) {
                continue;
            }
            let (fills, (least, most)) = (self.random.random_range(1..=packet[book.index()].fills), limits.sizes(book));
            let lots = u32::from(fills) * self.random.random_range(least.0..=most.0);
            let holding = Holding::Lots(book.asset);
            self.held.set(holding, self.held.get(holding).checked_add_signed(-sign * i64::from(lots)).unwrap());
            self.held.cash = self.held.cash.checked_add_signed(sign * i64::from(lots) * i64::from(price)).unwrap();
            *self.counted.entry(slot).or_default() += if book.asset == ACME { lots } else { 0 };
            lines.push((ReportLine { book, fills, lots: Lots(lots) }, Price(price)));
        }
        assert!(self.in_window(slot) <= CAP_LOTS, "{place}: the cap is passed");
        let cleared = std::mem::replace(&mut self.untold, Cleared { slot: Some(Slot(slot)), references, lines });
        let statement = Word::from_u64(words[slot as usize % 4]);
        let outcome = MakerOutcome { maker: ME, quotes: Some(packet), cleared, short, statement };
        self.unreported.push_back((slot, outcome));
    }
}

#[test]
fn a_maker_quotes_just_what_its_owner_allows_through_drawn_calls_crashes_restores_and_late_reports() {
    let mut seen = BTreeMap::<_, u32>::new();
    for (what, times) in (0..SEEDS).into_par_iter().flat_map_iter(Schedule::run).collect::<Vec<_>>() {
        *seen.entry(what).or_default() += times;
    }
    assert!(seen.len() == 4 && seen.values().all(|&times| times > 20), "the schedules are too tame: {seen:?}");
}
