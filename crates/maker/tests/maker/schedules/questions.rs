//! A maker crashes and gets old backups, and hears its past again from a relay, or late and in any order from an archive. After
//! each report it is asked every question over HTTP. Each answer, and each event of its stream, must be true or "not known".

use qm_api::{Code, Holdings};
use qm_web::http::lent::Door;
use serde::de::DeserializeOwned;

use super::*;

/// The slot, the symbol, whether the maker bought, the lots and the price.
type Traded = (u64, String, bool, u32, String);

fn traded(fill: &Fill) -> Traded {
    (fill.slot, fill.symbol.clone(), fill.side == Side::Buy, fill.lots.whole().unwrap(), fill.price.clone())
}

/// Whether `all` has each of `some`, and as often.
fn includes(all: &[Traded], some: &[Traded]) -> bool {
    let mut spare = BTreeMap::<_, i32>::new();
    all.iter().for_each(|fill| *spare.entry(fill).or_default() += 1);
    some.iter().for_each(|fill| *spare.entry(fill).or_default() -= 1);
    spare.values().all(|&count| count >= 0)
}

struct Inquiry {
    schedule: Schedule,
    door: Door<Quoter>,
    /// Each slot's report, and the balances after the trades that it tells of.
    ledger: BTreeMap<u64, (MakerOutcome, Balances)>,
    fills: Vec<Traded>,
    /// Those that this life's stream has given.
    streamed: Vec<Traded>,
    /// The latest slot that any life has heard of, or that an earlier life has sent for.
    due: u64,
}

impl Inquiry {
    fn run(seed: u64) -> BTreeMap<&'static str, u32> {
        let mut rig = rig(RuleSet::from_toml(OWN_RULES).unwrap());
        let (ledger, fills, streamed, due) = Default::default();
        let mut it =
            Self { schedule: Schedule::new(seed), door: Door::of_maker(&rig.line), ledger, fills, streamed, due };
        let mut backups = vec![rig.backup()];
        it.trade(&rig, SLOTS.start - 1);
        for slot in SLOTS {
            let Schedule { random, model, .. } = &mut it.schedule;
            let dice = random.random_range(0..24);
            match dice {
                0 => rig = rig.crash(slot),
                1 => rig = rig.restore(backups[backups.len().saturating_sub(3)..].choose(random).unwrap(), slot),
                2..6 => backups.push(rig.backup()),
                6 => {
                    rig.call(|quoter, line, now| Ok(quoter.pull(line, now)));
                    model.is_halted = true;
                }
                7..18 if rig.line.mark.stops.halted.is_some() => {
                    rig.call(|quoter, line, now| quoter.reset(line, now, &Reset::Halts));
                    model.is_halted = false;
                    it.schedule.counted.clear();
                }
                _ => {}
            }
            if dice < 2 {
                (it.streamed, it.due) = (Vec::new(), slot - 1);
            } else {
                rig.play(slot, 10_000);
            }
            it.trade(&rig, slot);
            it.report(&mut rig, slot);
        }
        it.schedule.seen
    }

    fn trade(&mut self, rig: &Rig<Quoter>, slot: u64) {
        self.schedule.trade(rig, slot);
        let ((_, outcome), listing) = (self.schedule.unreported.pop_back().unwrap(), &rig.line.listing);
        self.fills.extend(outcome.cleared.lines.iter().map(|(ReportLine { book, lots, .. }, price)| {
            (slot - 1, listing.symbol(book.asset).to_owned(), book.side == Side::Sell, lots.0, listing.cash(price.0))
        }));
        self.ledger.insert(slot, (outcome, self.schedule.stated.clone()));
    }

    /// Gives the maker some of the slots that it lacks, and questions it before the first and after each.
    fn report(&mut self, rig: &mut Rig<Quoter>, sent: u64) {
        self.question(rig);
        for _ in 0..self.schedule.random.random_range(0..8) {
            let (Slot(next), random) = (rig.line.mark.next.unwrap(), &mut self.schedule.random);
            if next + 4 < sent && random.random_bool(0.2) {
                rig.hear(Report::Missing(Slot(next)..Slot(random.random_range(next + 1..sent))));
            } else if next <= sent {
                rig.settle(next, |settled| settled.makers.push(self.ledger[&next].0.clone()));
                self.due = self.due.max(next);
            } else if let Some(gap) = rig.line.mark.gaps.ranges().choose(random) {
                let slot = random.random_range(gap.start.0..gap.end.0);
                rig.recover(slot, |settled| settled.makers.push(self.ledger[&slot].0.clone()));
            } else {
                return;
            }
            self.question(rig);
        }
    }

    /// Nothing, if it says that it does not know.
    fn get<T: DeserializeOwned>(&mut self, rig: &mut Rig<Quoter>, path: &str) -> Option<T> {
        let answer = self.door.get(&mut rig.keeper, &mut rig.line, path);
        answer.inspect_err(|problem| assert_eq!(problem.code, Code::NotReady, "{path}")).ok()
    }

    fn question(&mut self, rig: &mut Rig<Quoter>) {
        for event in std::mem::take(&mut rig.events) {
            match event {
                Event::Fill(fill) => self.streamed.push(traded(&fill)),
                Event::Balances(held) => self.check_holdings(&held, &rig.line.listing),
                _ => {}
            }
        }
        assert!(includes(&self.fills, &self.streamed), "{}: the stream has a false fill", self.place());
        let held = self.get(rig, "balances").unwrap();
        self.check_holdings(&held, &rig.line.listing);

        let history = self.get::<Vec<Fill>>(rig, "fills?count=1000");
        self.check_fills(["the history", "no history"], history.map(|all| all.iter().map(traded).collect()));
        let export = qm_account::trades::prepare(
            &rig.line,
            "1970-01-01",
            false,
            rig.line.close(Slot(self.due.saturating_sub(1))).unwrap(),
        );
        let day = export.ok().map(|export| export(&|| true).unwrap().into_iter());
        let day = day.map(|all| {
            all.map(|it| (it.slot, it.symbol, it.side == Side::Buy, it.lots.whole().unwrap(), it.price)).collect()
        });
        self.check_fills(["the day's fills", "no day's fills"], day);

        let quoting: Quoting = self.get(rig, "rules").unwrap();
        let is_halted = quoting.halted.is_some() && quoting.halted_only.is_empty();
        assert!(is_halted || !self.schedule.model.is_halted, "{}: its pull is not shown", self.place());
    }

    fn check_fills(&mut self, [known, unknown]: [&'static str; 2], listed: Option<Vec<Traded>>) {
        self.schedule.see(if listed.is_some() { known } else { unknown }, true);
        let due = &self.fills[..self.fills.partition_point(|fill| fill.0 < self.due)];
        let is_true = listed.is_none_or(|listed| includes(&self.fills, &listed) && includes(&listed, due));
        assert!(is_true, "{}: {known} is false", self.place());
    }

    fn check_holdings(&mut self, held: &Holdings, listing: &Listing) {
        self.schedule.see(if held.cash.is_some() { "cash" } else { "no cash" }, true);
        let is_true = self.ledger.range(self.due..).any(|(_, (_, Balances { cash, lots }))| {
            held.cash.as_ref().is_none_or(|told| *told == listing.cash(*cash))
                && SYMBOLS.iter().zip(lots).all(|(&symbol, lots)| held.lots[symbol].is_none_or(|told| told == lots.0))
        });
        assert!(is_true, "{}: its balances are false", self.place());
    }

    fn place(&self) -> String {
        format!("seed {}, after slot {}", self.schedule.seed, self.due)
    }
}

#[test]
fn every_question_after_every_step_of_a_makers_restore_gets_the_truth_or_not_known() {
    let mut seen = BTreeMap::<_, u32>::new();
    for (what, times) in (0..SEEDS).into_par_iter().flat_map_iter(Inquiry::run).collect::<Vec<_>>() {
        *seen.entry(what).or_default() += times;
    }
    assert!(seen.len() == 6 && seen.values().all(|&times| times > 200), "the schedules are too tame: {seen:?}");
}
