//! A maker's rules, stops and records.
#![allow(clippy::unwrap_used, reason = "these are tests")]

mod bounds;
mod controls;
mod indications;
mod pace;
mod schedules;
mod streams;
mod units;
mod untold;

use std::collections::BTreeMap;
use std::fs;

use qm_account::User;
use qm_account::line::Line;
use qm_account::testing::Rig;
use qm_api::{Event, Listing, *};
use qm_client::{Cleared, Command, Declined, MakerOutcome, Note, Report};
use qm_maker::*;
use qm_market::{Account, MakerId};
use qm_market::{Asset, Book, Holding, Lots, Price, Quote, ReferencePrices, ReportLine, Side, Slot};
use qm_primitives::Time;
use qm_primitives::{SigningKey, Word};
use qm_protocol::{Action, Announced, Refusal, Verdict};
use rand::{RngExt, SeedableRng, rngs::StdRng};

use self::bounds::BoundsSteps;

const ME: MakerId = MakerId(0);
const ACME: Asset = Asset(0);
/// As every word of a statement, it makes each balance more than any rule here needs.
const AMPLE: u32 = 1_000_000;
const FILE: &str = "[[rule]]\nsymbol = 'ACME'\nspread_bps = 2\nwiden_bps = 3\nskew_bps = -1\nfills = [8, 4, 0, 0]\n";

fn rules(from: &str, to: &str) -> RuleSet {
    RuleSet::from_toml(&FILE.replace(from, to)).unwrap()
}

fn with(line: &str) -> RuleSet {
    rules("fills", &format!("{line}\nfills"))
}

fn references(price: u32) -> ReferencePrices {
    [Some(Price(price)); 2].into_iter().collect()
}

/// The smallest band's bid and ask.
fn prices(offer: &Offer) -> [Option<&str>; 2] {
    [offer.bands[0].bid.as_deref(), offer.bands[0].ask.as_deref()]
}

fn book(side: Side, band: u8) -> Book {
    Book { asset: ACME, side, band }
}

thread_local!(static OWN: std::cell::RefCell<RuleSet> = Default::default());

/// A daemon with this file, whose next packet is slot 10's.
fn rig(own: RuleSet) -> Rig<Quoter> {
    OWN.set(own);
    let load = |line: &mut Line| {
        line.check_folder(&line.folder.clone()).unwrap();
        Quoter::load(ME, OWN.with_borrow(|own| own.checked(&line.listing)).unwrap(), line).unwrap()
    };
    Rig::new(Account::Maker(ME), load)
}

#[easy_ext::ext(Steps)]
impl Rig<Quoter> {
    fn announce(&mut self, slot: u64, price: u32, age: u32) {
        self.hear(Report::References(Announced {
            slot: Slot(slot),
            prices: references(price),
            ages: vec![age; 2],
            turn: Default::default(),
        }));
    }

    /// What the client holds for a slot.
    fn packet(&self, of: u64) -> Vec<Quote> {
        let given = self.commands.iter().rev().find_map(|command| match command {
            Command::Quotes { slot, quotes, .. } if slot.0 == of => Some(quotes.clone()),
            _ => None,
        });
        given.unwrap_or(vec![Quote::default(); self.line.listing.limits.book_count()])
    }

    /// Announces a slot, and sends it. Says whether its packet had a quote.
    fn play(&mut self, slot: u64, price: u32) -> bool {
        self.announce(slot, price, 2);
        self.sent(slot);
        self.packet(slot).iter().any(|quote| quote.fills > 0)
    }

    /// A result that tells of its own trades at once. `schedules` has them told a result later.
    fn report(&mut self, slot: u64, traded: &[(Book, u32)], short: &[Holding]) {
        let (quotes, listing) = (self.packet(slot), &self.line.listing);
        let price = |book: Book| {
            listing.ladder.prices(book, &references(10_000)).unwrap().prices[usize::from(quotes[book.index()].rung)]
        };
        let lines = traded.iter().map(|&(book, lots)| (ReportLine { book, fills: 1, lots: Lots(lots) }, price(book)));
        let cleared = Cleared { slot: Some(Slot(slot)), references: references(10_000), lines: lines.collect() };
        let (short, statement) = (short.to_vec(), Word::new(AMPLE));
        let outcome = MakerOutcome { maker: ME, quotes: Some(quotes), cleared, short, statement };
        self.settle(slot, |settled| settled.makers.push(outcome));
    }

    fn call(&mut self, call: impl FnOnce(&mut Quoter, &mut qm_account::line::Line, Time) -> Result<Quoting, Problem>) {
        assert!(call(&mut self.keeper, &mut self.line, self.now).is_ok());
        self.commit();
    }

    fn withheld(&self) -> String {
        self.keeper.view(&self.line).rules[0].withheld.clone().unwrap_or_default()
    }
}

#[test]
fn a_rule_widens_with_size_leans_with_its_skew_and_needs_its_worst_case() {
    let check = rules("", "").check(&Listing::example(), &references(10_000)).unwrap();
    let prices = Vec::from_iter(check.prices[0].bands.iter().map(|band| band.bid.as_deref().zip(band.ask.as_deref())));
    assert_eq!(prices, [Some(("99.97", "100.01")), Some(("99.94", "100.04")), None, None]);
    assert_eq!(check.needs, [(Holding::Cash, 2 * (800 * 10_033 + 4_000 * 10_067)), (Holding::Lots(ACME), 2 * 4_800)]);
    let asks_only = with("sides = 'ask'").check(&Listing::example(), &ReferencePrices::default()).unwrap();
    assert_eq!(asks_only.needs, [(Holding::Lots(ACME), 2 * 4_800)]);
}

#[test]
fn a_bad_rule_is_told_which_number_to_change() {
    let cases = [
        ("ACME", "ACNE", "use one of ACME, BOLT"),
        ("= 2", "= 200", "the ask for up to 100 ACME is 199 bps out, and the ladder ends at 117.5: lower spread_bps"),
        ("= 3", "= 300", "the ask for up to 1000 ACME is 301 bps out, and the ladder ends at 235: lower widen_bps"),
        ("= -1", "= -116", "the bid for up to 100 ACME is 118 bps out, and the ladder ends at 117.5: bring skew_bps"),
        ("= 3", "= 10000", "widen_bps must be below 10000"),
        ("= 3", "= '3 bps'", "\"3 bps\" is not a number"),
        ("spread_bps = 2", "", "give spread_bps, or a bid and an ask"),
        ("fills", "bid = 99\nfills", "remove spread_bps"),
        ("spread_bps = 2", "bid = 100.011\nask = 100.01", "its bid is above its ask"),
        ("spread_bps = 2", "bid = [99, 98]", "a list of four"),
        ("spread_bps = 2", "ask = 0", "ask: 0.0 is out of range"),
        ("spread_bps = 2", "ask = nan", "ask: NaN is out of range"),
        ("spread_bps = 2", "spread_bps =\u{a0}2", "no-break space"),
        ("'ACME'", "“ACME”", "curly quotes"),
        (FILE, "symbol,spread_bps\nACME,2\n", "not in CSV"),
        ("= 3", "= nan", "widen_bps must be"),
        ("= 2", "= -1", "spread_bps must not be negative"),
        ("4, 0", "9, 0", "fills[1] must be from 0 to 8"),
        ("[[rule]]", "life_slots = 0\n[[rule]]", "life_slots must be from 1 to 3600"),
        ("skew_bps", "skew", "line 5"),
        ("fills", "floor = '1,001'\nfills", "floor: \"1,001\" is not a number"),
        ("fills", "max_reference_age_slots = 1\nfills", "max_reference_age_slots must be from 2"),
        ("fills", "inventory = { target_lots = 1, range_lots = 0, skew_bps = 1 }\nfills", "inventory.range_lots"),
        ("fills", "cap = { window_slots = 5 }\nfills", "cap.lots, cap.net_lots or both"),
        ("fills", "cap = { window_slots = 0, lots = 500 }\nfills", "cap.window_slots must be from 1"),
        ("fills", "cap = { window_slots = 5, net_lots = 99 }\nfills", "cap.net_lots must be at least 100"),
    ];
    for (from, to, advice) in cases {
        let read = RuleSet::from_toml(&FILE.replace(from, to)).and_then(|set| set.checked(&Listing::example()));
        let message = read.err().map(|problem| problem.message).unwrap_or_default();
        assert!(message.contains(advice), "{to}: {message}");
    }
}

#[test]
fn no_reference_moves_a_quote_past_its_floor_its_ceiling_or_its_fair_price() {
    let listing = Listing::example();
    let quoted = |line: &str, reference| with(line).check(&listing, &references(reference)).unwrap().prices.remove(0);
    let bounds = "floor = '95'\nceiling = '105'";
    for (line, least_ask, most_bid) in [(bounds, 9_500, 10_500), ("fair = '100'\nmax_jump_bps = 0", 10_001, 9_997)] {
        for reference in (100..1_000_000).step_by(97).chain(9_300..10_700) {
            for band in quoted(line, reference).bands {
                let [bid, ask] = [band.bid, band.ask].map(|price| Some(listing.units(ACME).price(&price?).unwrap().0));
                assert!(bid.is_none_or(|bid| bid <= most_bid) && ask.is_none_or(|ask| ask >= least_ask), "{reference}");
            }
        }
    }
    assert_eq!(prices(&quoted(bounds, 10_000)), [Some("99.97"), Some("100.01")]);
    // A price that is wider than the ladder is no quote, and not the widest rung.
    assert_eq!(prices(&quoted(bounds, 100))[1], None);
    assert_eq!(prices(&quoted("fair = '100'", 10_002)), [Some("99.97"), Some("100.01")]);
}

#[test]
fn inventory_skews_in_proportion_up_to_its_full_size_and_is_never_guessed() {
    let listing = Listing::example();
    let leaning = with("inventory = { target_lots = 5000, range_lots = 1000, skew_bps = 2 }");
    let rule = leaning.checked(&listing).unwrap().remove(&ACME).unwrap();
    let ask = |held| {
        let mut quotes = vec![Quote::default(); listing.limits.book_count()];
        rule.quote(&listing, &references(1_000_000), Some(held), &mut quotes);
        listing.ladder.spread(book(Side::Buy, 0), quotes[book(Side::Buy, 0).index()].rung)
    };
    assert_eq!([0, 4000, 4500, 5000, 5500, 6000, 9000].map(ask), [300, 300, 200, 100, 0, -100, -100]);

    let mut rig = rig(leaning);
    rig.announce(10, 10_000, 2);
    assert!(rig.withheld().contains("inventory") && rig.commands.is_empty());
}

#[test]
fn only_the_next_packet_has_quotes_so_a_daemon_that_hangs_has_none_after_it() {
    let mut rig = rig(rules("", ""));
    (10..12).for_each(|slot| rig.announce(slot, 10_000, 2));
    assert!(matches!(rig.commands[..], [Command::Quotes { slot: Slot(10), .. }]));
    rig.sent(10);
    assert!(rig.packet(11) == rig.packet(10));
}

#[test]
fn a_streamed_rule_takes_the_next_packet_and_lapses_to_the_daemons_own() {
    let mut rig = rig(rules("", ""));
    rig.announce(10, 10_000, 2);
    rig.call(|quoter, line, now| quoter.stream(line, now, &RuleSet { life_slots: 2, ..rules("[8,", "[1,") }));
    (10..13).for_each(|slot| _ = rig.play(slot, 10_000));
    assert_eq!([10, 11, 12].map(|slot| rig.packet(slot)[0].fills), [1, 1, 8]);
}

#[test]
fn a_reference_of_1_for_100_stops_the_asset_across_a_restart_until_it_is_reset_by_name() {
    let mut rig = rig(rules("", ""));
    assert_eq!(
        [(10, 10_000), (11, 100), (12, 10_000)].map(|(slot, price)| rig.play(slot, price)),
        [true, false, false]
    );
    (9..14).for_each(|slot| rig.report(slot, &[], &[]));
    let mut rig = rig.crash(14);
    rig.call(|quoter, line, now| quoter.reset(line, now, &Reset::Halts));
    assert!(!rig.play(15, 10_000) && rig.withheld().contains("from 100.00 to 1.00"));
    rig.call(|quoter, line, now| quoter.reset(line, now, &Reset::Jump("ACME".into())));
    assert!(rig.play(16, 10_000));
}

#[test]
fn the_guard_sees_a_jump_in_small_steps_and_one_during_a_restart_unless_it_is_off() {
    let quoted_slots = |own| {
        let mut rig = rig(own);
        (0..20).filter(|&step| rig.play(10 + step, 10_000 - 100 * step as u32)).count()
    };
    assert_eq!([rules("", ""), with("max_jump_bps = 0")].map(quoted_slots), [6, 20]);

    let mut rig = rig(rules("", ""));
    rig.play(10, 10_000);
    rig.report(999, &[], &[]);
    let mut rig = rig.crash(1000);
    assert!(!rig.play(1001, 100) && rig.withheld().contains("jumped"));
}

#[test]
fn a_restart_changes_nothing_in_what_the_guard_compares_with() {
    // The first reference still counts, has grown too old, or has been put aside by a reset.
    for (slot, is_reset, is_quoted) in [(70, false, false), (71, false, true), (20, true, true)] {
        for restarts in 0..3 {
            let mut rig = rig(rules("", ""));
            assert!(rig.play(10, 10_000) && rig.play(11, 10_400));
            if is_reset {
                rig.call(|quoter, line, now| quoter.reset(line, now, &Reset::Jump("ACME".into())));
            }
            (9..slot).for_each(|slot| rig.read_reference(slot, if slot < 11 { 10_000 } else { 10_400 }));
            let mut rig = (0..restarts).fold(rig, |rig, _| rig.crash(slot - 1));
            rig.sent(slot - 1);
            assert_eq!(rig.play(slot, 10_800), is_quoted, "slot {slot}, {restarts} restarts: {}", rig.withheld());
            assert_eq!(rig.line.mark.stops.jumps.get(&ACME.0), (!is_quoted).then_some(&[10_000, 10_800]));
        }
    }
}

/// For half of each slot two references are known: the next packet's, which the maker is shown, and the one after.
#[test]
fn a_reset_accepts_only_the_reference_that_the_maker_is_shown() {
    for [shown, later] in [[10_000, 100], [100, 10_000]] {
        let mut rig = rig(rules("", ""));
        [(10, 10_000), (11, 100)].into_iter().for_each(|(slot, price)| _ = rig.play(slot, price));
        rig.announce(12, shown, 2);
        rig.announce(13, later, 2);
        assert_eq!(rig.keeper.view(&rig.line).rules[0].offer.reference, Some(rig.line.listing.cash(shown)));
        rig.call(|quoter, line, now| quoter.reset(line, now, &Reset::Jump("ACME".into())));
        rig.sent(12);
        assert_eq!([12, 13].map(|slot| rig.packet(slot)[0].fills), [8, 0]);
    }
}

#[test]
fn the_guard_sees_a_jump_that_came_while_no_rule_stood() {
    let stream = |rig: &mut Rig<Quoter>| rig.call(|quoter, line, now| quoter.stream(line, now, &rules("", "")));
    let mut rig = rig(RuleSet::default());
    stream(&mut rig);
    assert!(rig.play(10, 10_000));
    let mut rig = rig.crash(1000);
    rig.report(1000, &[], &[]);
    (1001..1004).for_each(|slot| _ = rig.play(slot, 100));
    stream(&mut rig);
    assert!(!rig.play(1004, 100) && rig.withheld().contains("from 100.00 to 1.00"));
}

/// A client that has just started cannot tell how old a certificate is.
#[test]
fn a_relay_cannot_trip_the_guard_with_an_old_reference() {
    let mut rig = rig(rules("", ""));
    rig.play(10, 10_000);
    rig.announce(3, 5_000, 2);
    assert!(rig.play(11, 10_000));
}

#[test]
fn a_stale_reference_is_quoted_on_only_with_a_fair_price() {
    for (own, age, is_quoted) in [(rules("", ""), 5, true), (rules("", ""), 6, false), (with("fair = '100'"), 29, true)]
    {
        let mut rig = rig(own);
        rig.announce(10, 10_000, age);
        assert_eq!(rig.packet(10)[0].fills > 0, is_quoted);
    }
}

#[test]
fn a_pull_empties_the_next_packet_and_holds_across_a_restart_until_the_reset() {
    let mut rig = rig(rules("", ""));
    rig.announce(10, 10_000, 2);
    rig.keeper.pull(&mut rig.line, rig.now);
    assert!(matches!(&rig.line.prompt_commands[..], [Command::Quotes { .. }]), "it must not wait for the disk");
    rig.commit();
    assert!(!rig.play(10, 10_000));
    (9..12).for_each(|slot| rig.report(slot, &[], &[]));
    let mut rig = rig.crash(12);
    rig.call(|quoter, line, now| quoter.stream(line, now, &rules("", "")));
    assert!(!rig.play(13, 10_000));
    rig.call(|quoter, line, now| quoter.reset(line, now, &Reset::Halts));
    assert!(rig.play(14, 10_000));
}

/// A client that freezes slot 10 just before it is given other quotes for it.
struct Frozen;

impl qm_protocol::Core for Frozen {
    type Note = Note;

    fn handle(&mut self, _: Time, event: qm_protocol::Event<Note>, out: &mut Vec<Action<Note>>) {
        let reports = match event {
            qm_protocol::Event::Note(Note::Command(Command::Quotes { slot: slot @ Slot(10), .. })) => {
                vec![Report::Sent(slot), Report::Declined(Account::Maker(ME), Declined::TooLate(slot))]
            }
            qm_protocol::Event::Note(Note::Command(Command::Echo)) => vec![Report::Echo],
            _ => Vec::new(),
        };
        out.extend(reports.into_iter().map(|report| Action::Report(Note::Report(report))));
    }

    fn wake_at(&self) -> Option<Time> {
        None
    }
}

/// The machine's clock is years past the rig's slots, so it is not believed, and only the client moves them on.
#[test]
fn a_pull_or_a_rule_that_comes_too_late_for_a_packet_is_confirmed_for_the_next() {
    let start = || {
        let mut rig = rig(rules("", ""));
        (10..12).for_each(|slot| rig.announce(slot, 10_000, 2));
        let setup = qm_account::testing::first_trader(qm_ledger::testing::Stage::new(|_| {}), rig.folder.path());
        let settings = qm_net::Settings::taking_everything(SigningKey::from_seed(&[0; 32]), rig.venue.id);
        let shell = qm_net::Shell::start(Frozen, settings).unwrap();
        (
            Maker::serve(rig.keeper, rig.line, setup, shell, Default::default()).unwrap().with_a_stand_in_ledger(),
            rig.folder,
        )
    };
    let [(pulled, _a), (stopped, _b), (control, _c)] = [start(), start(), start()];
    tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap().block_on(async {
        for answer in [pulled.pull().await, stopped.stream(rules("8, 4", "0, 0"), &User::owner()).await] {
            let answer = answer.unwrap();
            assert_eq!((answer.slot, prices(&answer.rules[0].offer)), (Some(11), [None; 2]));
        }
        let unconfirmed = control.call(|quoter, line| Ok(quoter.pull(line, Time::now()))).await;
        assert_eq!(unconfirmed.unwrap().slot, Some(10), "the pull was not meant for the packet that went");
    });
}

/// Relays can make a streamed rule lapse, by keeping the daemon off its links, before they say that they have lost slots.
#[test]
fn unknown_fills_halt_a_maker_whose_cap_came_with_a_rule_that_has_lapsed() {
    let capped = RuleSet { life_slots: 2, ..with("cap = { window_slots = 3600, lots = 1000 }") };
    let mut rig = rig(RuleSet::default());
    rig.call(|quoter, line, now| quoter.stream(line, now, &capped));
    assert_eq!([10, 11, 12].map(|slot| rig.play(slot, 10_000)), [true, false, false]);
    let mut rig = rig.crash(20);
    rig.hear(Report::Missing(Slot(9)..Slot(20)));
    rig.report(20, &[], &[]);
    rig.call(|quoter, line, now| quoter.stream(line, now, &capped));
    assert!(!rig.play(21, 10_000));
    rig.call(|quoter, line, now| quoter.reset(line, now, &Reset::Halts));
    assert!(rig.withheld().contains("reset --cap ACME"), "{}", rig.withheld());
    rig.call(|quoter, line, now| quoter.reset(line, now, &Reset::Cap("ACME".into())));
    assert!(rig.play(22, 10_000));
}

/// Traders take all that they can, or a random part; reports come up to 12 slots late; the daemon crashes; and its program
/// streams rules with no cap.
#[test]
fn caps_hold_in_every_window_however_late_the_reports_are() {
    let (window, most, most_net) = (6, 9_000, 3_000);
    let mut halts = 0;
    for seed in 0..12 {
        let mut random = StdRng::seed_from_u64(seed);
        let mut rig = rig(with(&format!("cap = {{ window_slots = {window}, lots = {most}, net_lots = {most_net} }}")));
        let (mut traded, mut reported, mut reset_at) = (BTreeMap::<u64, Vec<(Book, u32)>>::new(), 9, 0);
        let mut greed = [1.0; 2];
        for slot in 10..70 {
            if random.random_ratio(1, 5) {
                greed = [(); 2].map(|()| [0.0, 0.3, 1.0][random.random_range(0..3)]);
                rig.call(|quoter, line, now| quoter.stream(line, now, &rules("[8, 4", "[8, 8")));
            }
            rig.play(slot, 10_000);
            let (packet, limits) = (rig.packet(slot), rig.line.listing.limits.clone());
            let lots = |book: Book| {
                f64::from(u32::from(packet[book.index()].fills) * limits.sizes(book).1.0) * greed[book.side.index()]
            };
            traded.insert(slot, limits.books().map(|book| (book, lots(book) as u32)).filter(|it| it.1 > 0).collect());
            for first in (slot + 1).saturating_sub(window).max(reset_at)..=slot {
                let of_side = |side| {
                    traded
                        .range(first..)
                        .flat_map(|(_, all)| all)
                        .filter(|it| it.0.side == side)
                        .map(|it| it.1)
                        .sum::<u32>()
                };
                let [sold, bought] = Side::BOTH.map(of_side);
                assert!(
                    sold + bought <= most && sold.abs_diff(bought) <= most_net,
                    "seed {seed}, slots {first} to {slot}"
                );
            }
            if random.random_ratio(1, 15) {
                rig = rig.crash(slot + 1);
            }
            let lag = if slot / 12 % 2 == seed % 2 { 12 } else { random.random_range(0..3) };
            while reported + lag <= slot {
                rig.report(reported, traded.get(&reported).map_or(&[], |it| it), &[]);
                reported += 1;
            }
            if rig.keeper.view(&rig.line).halted.is_some() {
                rig.call(|quoter, line, now| quoter.reset(line, now, &Reset::Cap("ACME".into())));
                (halts, reset_at) = (halts + 1, reported);
            }
        }
    }
    assert!(halts > 12, "the caps were hardly ever reached");
}

#[test]
fn a_fill_has_its_price_and_the_maker_is_told_what_was_not_live() {
    let mut rig = rig(rules("", ""));
    rig.play(10, 10_000);
    rig.report(10, &[(book(Side::Buy, 1), 500)], &[Holding::Cash]);
    let Some(Event::Rules(quoting)) = rig.events.iter().rfind(|it| matches!(it, Event::Rules(_))) else { panic!() };
    assert!(quoting.rules[0].in_force);
    assert!(quoting.not_live == [Shortfall { holding: "cash".into(), needs: "965888.00".into() }]);
    let fills: Vec<Fill> = rig.crash(20).line.store.latest(u64::MAX, 10).unwrap();
    assert_eq!(
        Vec::from_iter(fills.iter().map(|it| (it.side, it.lots, &*it.price))),
        [(Side::Sell, 500.into(), "100.04")]
    );
}

/// "To stop quoting one asset, stream `fills = [0, 0, 0, 0]`." The daemon answered that it lapses in slot 3610.
#[test]
fn a_streamed_rule_that_stops_an_asset_outlasts_a_restart() {
    let mut rig = rig(rules("", ""));
    let stopped = RuleSet { life_slots: 3600, ..rules("[8, 4", "[0, 0") };
    rig.call(|quoter, line, now| quoter.stream(line, now, &stopped));
    assert!(!rig.play(10, 10_000));
    (9..13).for_each(|slot| rig.report(slot, &[], &[]));
    let mut rig = rig.crash(13);
    assert!(!rig.play(14, 10_000), "the file's rule quotes again, 3,596 slots before the streamed one was to lapse");
}

/// "A cap is never exceeded", and "the caps' windows outlast a restart".
#[test]
fn a_check_says_what_a_rule_charges_where_a_rung_or_a_cash_unit_makes_that_more_than_it_asks() {
    let offer = |bps: f64, references: &ReferencePrices| {
        let rules = RuleSet::from_toml(&format!("[[rule]]\nsymbol = 'ACME'\nspread_bps = {bps}\nfills = [1, 0, 1, 0]"));
        rules.unwrap().check(&Listing::example(), references).unwrap().prices.remove(0)
    };
    let on_rungs = offer(20.0, &references(1_000_000));
    assert_eq!([on_rungs.bands[0].ask_bps, on_rungs.bands[2].bid_bps].map(|bps| bps.unwrap().round()), [29.0, 20.0]);
    for widened in [on_rungs.widened, offer(20.0, &ReferencePrices::default()).widened] {
        assert!(widened.len() == 2 && widened[0].contains("100 ACME is 29") && widened[0].ends_with("next rung"));
    }
    let cheap = offer(0.5, &references(109));
    assert_eq!(cheap.bands[0].ask_bps, Some(91.74));
    assert!(cheap.widened[0].ends_with("is 91.74 bps out where the rule asks for 0.5, as prices go in steps of 0.01"));
    assert!(offer(2.0, &references(10_000)).widened.is_empty());
}

#[test]
fn a_rule_whose_cap_is_taken_up_only_waits_while_its_last_packet_had_quotes() {
    let mut rig = rig(with("cap = { window_slots = 10, lots = 500 }"));
    let waits = |rig: &Rig<Quoter>| rig.keeper.view(&rig.line).rules[0].waits;
    rig.report(9, &[], &[]);
    assert!(rig.play(10, 10_000));
    rig.announce(11, 10_000, 2);
    assert!(waits(&rig) && rig.withheld().contains("taken up"));
    assert!(!rig.play(11, 10_000));
    rig.announce(12, 10_000, 2);
    assert!(!waits(&rig) && rig.withheld().contains("taken up"));
}

#[test]
fn a_rules_counts_may_be_padded_with_zeros_unless_they_may_be_thousands() {
    let cap = |lots| RuleSet::from_toml(&format!("{FILE}cap = {{ window_slots = 10.0, lots = {lots} }}"));
    for lots in ["5000.000", "'05000.'"] {
        assert_eq!(cap(lots).unwrap().rule[0].cap.unwrap().lots, Some(5000.into()));
    }
    assert!(cap("500.000").is_err_and(|problem| problem.message.contains("may mark thousands")));
}

#[test]
fn a_streamed_cap_outlasts_a_restart() {
    let mut rig = rig(rules("", ""));
    let capped = RuleSet { life_slots: 3600, ..with("cap = { window_slots = 3600, lots = 1000 }") };
    rig.call(|quoter, line, now| quoter.stream(line, now, &capped));
    assert!(rig.play(10, 10_000));
    rig.report(9, &[], &[]);
    rig.report(10, &[(book(Side::Buy, 0), 500)], &[]);
    (11..13).for_each(|slot| rig.report(slot, &[], &[]));
    let mut rig = rig.crash(13);
    rig.play(14, 10_000);
    let (packet, limits) = (rig.packet(14), rig.line.listing.limits);
    let most: u32 = limits.books().map(|it| u32::from(packet[it.index()].fills) * limits.sizes(it).1.0).sum();
    assert!(most <= 500, "the cap has room for 500 lots, and the packet offers {most}");
}

#[test]
fn a_daemon_that_is_not_sending_is_not_ready_and_says_why() {
    let mut rig = rig(RuleSet::default());
    rig.sent(10);
    assert!(rig.line.status().ready);
    rig.hear(Report::Silent(qm_client::Silence::ClockAhead));
    let (status, refusal) = (rig.line.status(), rig.line.next_to_send(qm_primitives::Time(0)).unwrap_err());
    assert!(!status.ready && status.trouble.unwrap().contains("clock") && refusal.to_string().contains("clock"));
    rig.sent(14);
    assert!(rig.line.status().ready && rig.line.status().trouble.is_none());
}

#[test]
fn after_a_restart_an_asset_is_quoted_again_once_its_streamed_rule_lapses_or_is_replaced() {
    let stream = |rig: &mut Rig<Quoter>| {
        rig.call(|quoter, line, now| quoter.stream(line, now, &RuleSet { life_slots: 6, ..rules("[8,", "[1,") }))
    };
    for (is_replaced, fills) in [(false, [0, 0, 8]), (true, [0, 1, 1])] {
        let mut rig = rig(rules("", ""));
        stream(&mut rig);
        (9..13).for_each(|slot| rig.report(slot, &[], &[]));
        let mut rig = rig.crash(13);
        rig.play(14, 10_000);
        rig.announce(15, 10_000, 2);
        assert!(rig.withheld().contains("until slot 16"));
        if is_replaced {
            stream(&mut rig);
        }
        (15..17).for_each(|slot| _ = rig.play(slot, 10_000));
        assert_eq!([14, 15, 16].map(|slot| rig.packet(slot)[0].fills), fills);
    }
}

/// The client says what is missing before it has sent, and so before the records have any slot.
fn with_an_empty_folder() -> Rig<Quoter> {
    let mut rig = rig(rules("", ""));
    rig.line.mark.next = None;
    rig.hear(Report::Missing(Slot(0)..Slot(9)));
    rig
}

/// Pulls just after a backup, and starts on that backup as the client sends for this slot.
fn restored(sent: u64) -> Rig<Quoter> {
    let mut rig = rig(rules("", ""));
    let backup = rig.backup();
    rig.call(|quoter, line, now| Ok(quoter.pull(line, now)));
    rig.restore(&backup, sent)
}

/// The same with a snapshot of the file system, so that only the venue can show what it lacks.
fn rolled_back(sent: u64) -> Rig<Quoter> {
    let mut rig = rig(rules("", ""));
    let snapshot = rig.snapshot();
    rig.call(|quoter, line, now| Ok(quoter.pull(line, now)));
    rig.roll_back(&snapshot, sent)
}

#[easy_ext::ext(Steps2)]
impl Rig<Quoter> {
    /// Reports a result that had no packet of this maker's.
    fn report_absent(&mut self, slot: u64) {
        let (cleared, statement) = (Cleared { slot: Some(Slot(slot)), ..Cleared::default() }, Word::new(AMPLE));
        let outcome = MakerOutcome { maker: ME, quotes: None, cleared, short: vec![], statement };
        self.settle(slot, |settled| settled.makers.push(outcome));
    }

    fn pulls(&mut self) {
        self.call(|quoter, line, now| Ok(quoter.pull(line, now)));
    }
}

#[test]
fn a_pull_outlasts_a_backup_from_before_it() {
    let mut rig = rolled_back(13);
    (9..14).for_each(|slot| rig.report(slot, &[], &[]));
    rig.call(|quoter, line, now| quoter.reset(line, now, &Reset::Halts));
    assert!(!rig.play(14, 10_000), "it quotes again");
    rig.line.confirm_brakes().unwrap();
    assert!(rig.play(15, 10_000));
}

#[test]
fn a_pull_outlasts_a_snapshot_if_the_daemon_crashes_before_it_has_caught_up_or_is_never_shown_those_slots() {
    let mut rig = rolled_back(20).crash(21);
    (9..22).for_each(|slot| rig.report(slot, &[], &[]));
    assert!(!rig.play(22, 10_000));

    let mut rig = rolled_back(20);
    rig.hear(Report::Missing(Slot(9)..Slot(20)));
    assert!(!rig.play(21, 10_000));
}

/// Slot 15's packet is one that the crash kept from the records.
#[test]
fn a_daemon_on_its_latest_records_or_on_its_first_is_not_halted() {
    let mut rig = with_an_empty_folder();
    assert!((10..15).all(|slot| rig.play(slot, 10_000)));
    let mut rig = rig.crash(30);
    (9..16).for_each(|slot| rig.report(slot, &[], &[]));
    (16..30).for_each(|slot| rig.report_absent(slot));
    assert!(rig.play(31, 10_000));
    rig.hear(Report::Missing(Slot(30)..Slot(40)));
    rig.sent(40);
    assert!(rig.play(41, 10_000));
}

/// Each is made just after the snapshot, and no result has a later packet.
#[test]
fn a_stop_of_any_kind_outlasts_a_snapshot_once_a_seal_has_followed_it_and_no_crash_is_taken_for_that() {
    let stops: [fn(&mut Rig<Quoter>); 4] = [
        Rig::pulls,
        |rig| rig.call(|quoter, line, now| quoter.stream(line, now, &rules("[8, 4", "[0, 0"))),
        |rig| {
            rig.call(|quoter, line, now| quoter.stream(line, now, &RuleSet { life_slots: 60, ..rules("[8,", "[1,") }))
        },
        |rig| rig.announce(11, 100, 2),
    ];
    for (stop, is_restored) in stops.into_iter().flat_map(|stop| [(stop, true), (stop, false)]) {
        let mut rig = rig(rules("", ""));
        rig.play(10, 10_000);
        let snapshot = rig.snapshot();
        stop(&mut rig);
        let mut rig = if is_restored { rig.roll_back(&snapshot, 14) } else { rig.crash(14) };
        (9..15).for_each(|slot| rig.report_absent(slot));
        let halted = rig.keeper.view(&rig.line).halted.unwrap_or_default();
        assert_eq!(halted.contains("may not be its latest") || rig.line.status().held.is_some(), is_restored);
        assert!(!rig.play(15, 10_000), "it quotes again");
    }
}

/// Each life made one change to the same copy.
#[test]
fn a_pull_that_was_made_on_an_older_backup_outlasts_a_newer_one_that_is_put_back() {
    let stream = |rig: &mut Rig<Quoter>| rig.call(|quoter, line, now| quoter.stream(line, now, &rules("", "")));
    let mut rig = rig(rules("", ""));
    stream(&mut rig);
    let older = rig.snapshot();
    rig.sent(10);
    stream(&mut rig);
    let newer = rig.snapshot();
    let mut rig = rig.roll_back(&older, 12);
    rig.pulls();
    assert!(rig.roll_back(&newer, 16).line.status().held.is_some());
}

#[test]
fn no_packet_names_brakes_that_are_not_on_disk() {
    let mut rig = rig(rules("", ""));
    let word = rig.ledger.word;
    rig.keeper.pull(&mut rig.line, rig.now);
    qm_account::Keeper::tick(&mut rig.keeper, &mut rig.line, rig.now).unwrap();
    assert!(rig.line.prompt_commands.is_empty() && !rig.line.status().brakes_kept);
    rig.commit();
    assert_ne!(rig.ledger.word, word);
}

/// It ran on for six slots after the pull, and the venue has nothing to show for them.
#[test]
fn a_pull_outlasts_a_backup_of_the_records_though_no_later_packet_was_sealed_and_a_crash_halts_nothing() {
    for (is_pulled, is_refused) in [(true, true), (true, false), (false, true), (false, false)] {
        let mut rig = rig(rules("", ""));
        let backup = rig.backup();
        if is_pulled {
            rig.ledger.is_down = true;
            rig.pulls();
            (10..16).for_each(|slot| _ = rig.play(slot, 10_000));
            rig = rig.restore(&backup, 17);
            rig.ledger.is_down = false;
        }
        let mut rig = rig.crash(18);
        for slot in 9..19 {
            if is_refused {
                rig.settle(slot, |settled| settled.verdict = Verdict::Refused(Refusal::Deadline));
            } else {
                rig.report_absent(slot);
            }
        }
        assert_eq!(rig.play(19, 10_000), !is_pulled, "whether it quotes");
        rig.call(|quoter, line, now| quoter.reset(line, now, &Reset::Halts));
        (19..21).for_each(|slot| rig.report_absent(slot));
        assert!(rig.crash(21).play(22, 10_000));
    }
}

#[test]
fn an_earlier_formats_anchor_halts_a_maker_just_if_its_records_never_had_that_edition() {
    for (edition, is_halted) in [(7, false), (8, false), (9, true)] {
        let mut rig = rig(rules("", ""));
        rig.line.mark.stops.old = serde_json::from_str(r#"{"editions":[{"start":7,"end":9}]}"#).unwrap();
        rig.commit();
        let anchor = rig.folder.path().join(format!("edition-{edition}"));
        fs::write(&anchor, []).unwrap();
        assert_eq!((rig.crash(12).crash(12).line.mark.stops.halted.is_some(), anchor.exists()), (is_halted, false));
    }
}

/// No result has a packet from after the pull.
#[test]
fn a_pull_is_confirmed_only_once_it_outlasts_a_snapshot_of_the_file_system() {
    for is_down in [false, true] {
        let mut rig = rig(rules("", ""));
        let snapshot = rig.snapshot();
        assert!(rig.line.status().brakes_kept);
        rig.ledger.is_down = is_down;
        rig.pulls();
        assert_eq!(rig.line.status().brakes_kept, !is_down);
        rig.ledger.is_down = false;
        let mut rig = rig.roll_back(&snapshot, 13);
        (9..14).for_each(|slot| rig.report_absent(slot));
        assert_eq!(rig.play(14, 10_000), is_down);
    }
}

#[test]
fn a_pull_outlasts_a_backup_from_the_daemons_last_moment() {
    let mut rig = restored(13);
    rig.report(9, &[], &[]);
    (10..14).for_each(|slot| rig.report_absent(slot));
    assert!(!rig.play(14, 10_000), "it quotes again");
}

#[test]
fn a_daemon_that_has_lost_its_folder_quotes_nothing_before_the_ledgers_word_nor_after_it() {
    let mut rig = rig(rules("", ""));
    let blank = Rig::new(Account::Maker(ME), |line| Quoter::load(ME, BTreeMap::new(), line).unwrap()).snapshot();
    rig.ledger.is_down = true;
    let mut rig = rig.roll_back(&blank, 9);
    assert!(!rig.play(10, 10_000) && rig.withheld().contains("yet to hear"));
    rig.hear_last_word(10, true);
    assert!(!rig.play(11, 10_000) && rig.withheld().contains("confirm-brakes"));
}

#[test]
fn a_maker_that_was_long_away_needs_no_archive_to_tell_whether_it_lacks_a_pull() {
    for is_rolled_back in [false, true] {
        let mut rig = if is_rolled_back { rolled_back(20) } else { rig(rules("", "")).crash(20) };
        rig.hear(Report::Missing(Slot(9)..Slot(20)));
        rig.report(20, &[], &[]);
        assert_eq!(rig.play(21, 10_000), !is_rolled_back, "{}", rig.withheld());
    }
}

#[test]
fn a_new_maker_with_no_archive_quotes_by_itself() {
    let mut rig = with_an_empty_folder();
    assert!(rig.play(10, 10_000));
    (9..12).for_each(|slot| rig.report(slot, &[], &[]));
    assert!(rig.crash(12).play(13, 10_000));
}

/// The clock passes a packet's freezing, and is set back before the client has sent that one.
#[test]
fn a_pull_empties_every_packet_though_the_clock_has_been_set_back() {
    let mut rig = rig(rules("", ""));
    rig.announce(10, 10_000, 2);
    let now = rig.now;
    rig.now = now + std::time::Duration::from_secs(1);
    rig.announce(11, 10_000, 2);
    assert!([10, 11].iter().all(|&slot| rig.packet(slot)[0].fills > 0));
    rig.now = now;
    rig.call(|quoter, line, now| Ok(quoter.pull(line, now)));
    (10..12).for_each(|slot| rig.sent(slot));
    assert_eq!([10, 11].map(|slot| rig.packet(slot)[0].fills), [0, 0]);
}

#[test]
fn a_pull_empties_the_next_packet_though_the_clock_is_an_hour_fast() {
    let mut rig = rig(rules("", ""));
    rig.announce(10, 10_000, 2);
    rig.keeper.pull(&mut rig.line, rig.now + std::time::Duration::from_hours(1));
    rig.commit();
    assert!(rig.packet(10).iter().all(|quote| quote.fills == 0));
}

/// The smallest band's bid and ask at a reference of 100.00, or why there are none.
fn streamed_over(file: &str, streamed: &str) -> Result<[Option<String>; 2], String> {
    let mut rig = rig(with(file));
    rig.announce(10, 10_000, 4);
    rig.call(|quoter, line, now| quoter.stream(line, now, &with(streamed)));
    let standing = rig.keeper.view(&rig.line).rules.remove(0);
    standing.withheld.map_or(Ok(prices(&standing.offer).map(|price| price.map(str::to_owned))), Err)
}

#[test]
fn the_files_floor_and_ceiling_hold_whatever_is_streamed() {
    let bounds = "floor = '100.10'\nceiling = '99.90'";
    let held = streamed_over(bounds, bounds);
    assert!(held.as_ref().is_ok_and(|[bid, ask]| bid.as_deref() == Some("99.90") && ask.as_deref() == Some("100.10")));
    for streamed in ["", "floor = '1'\nceiling = '900'", "fair = '100.05'"] {
        assert_eq!(streamed_over(bounds, streamed), held, "{streamed}");
    }
    assert_eq!(streamed_over("floor = '1'\nceiling = '900'", bounds), held);
}

#[test]
fn a_fair_price_that_is_far_from_the_reference_is_not_quoted_on() {
    for streamed in ["fair = '10.05'", "fair = '1005'", "fair = '10.05'\nmax_jump_bps = 0"] {
        assert!(streamed_over("floor = '90'", streamed).is_err_and(|why| why.contains("fair price")), "{streamed}");
    }
    let checked = with("fair = '15.00'").check(&Listing::example(), &references(14_934));
    assert!(checked.is_err_and(|problem| problem.message.contains("reference of 149.34")));
}

#[test]
fn the_files_guards_on_the_reference_hold_whatever_is_streamed() {
    let aged = streamed_over("max_reference_age_slots = 3", "max_reference_age_slots = 60");
    assert!(aged.is_err_and(|why| why.contains("older")));
    let mut rig = rig(with("max_jump_bps = 100"));
    rig.call(|quoter, line, now| quoter.stream(line, now, &with("max_jump_bps = 0")));
    assert_eq!([(10, 10_000), (11, 10_200)].map(|(slot, price)| rig.play(slot, price)), [true, false]);
}

#[test]
fn an_asset_is_stopped_even_with_no_relay_and_stays_so_until_another_rule_is_streamed() {
    let mut rig = rig(rules("", ""));
    let link = |up| Report::Link(qm_protocol::RelayId(0), up);
    rig.hear(link(false));
    rig.call(|quoter, line, now| quoter.stream(line, now, &rules("[8, 4", "[0, 0")));
    rig.hear(link(true));
    assert!((10..40).all(|slot| !rig.play(slot, 10_000)));
    (9..40).for_each(|slot| rig.report(slot, &[], &[]));
    let mut rig = rig.crash(40);
    assert!(!rig.play(41, 10_000) && rig.withheld().contains("stopped it"));
    rig.call(|quoter, line, now| quoter.stream(line, now, &RuleSet { life_slots: 1, ..rules("[8,", "[1,") }));
    (42..44).for_each(|slot| _ = rig.play(slot, 10_000));
    assert_eq!([42, 43].map(|slot| rig.packet(slot)[0].fills), [1, 8]);
}

#[test]
fn a_band_that_is_larger_than_the_cap_is_said_to_be() {
    let mut rig = rig(with("cap = { window_slots = 10, net_lots = 50000 }"));
    rig.announce(10, 10_000, 2);
    rig.call(|quoter, line, now| quoter.stream(line, now, &rules("[8, 4, 0, 0]", "[0, 0, 0, 1]")));
    assert!(rig.withheld().contains("smaller than one fill"));
}

#[easy_ext::ext(Steps3)]
impl Rig<Quoter> {
    /// The records fail.
    fn fail(&mut self) {
        qm_account::Keeper::give_up(&mut self.keeper, &mut self.line);
        self.commands.append(&mut self.line.prompt_commands);
    }
}

/// The write that fails is that of slot 10's fill.
#[test]
fn a_maker_whose_disk_was_full_quotes_again_after_a_restart_and_keeps_its_cap() {
    let mut rig = rig(with("cap = { window_slots = 3600, lots = 1000 }"));
    rig.play(10, 10_000);
    rig.fail();
    let mut rig = rig.crash(30);
    rig.report_absent(9);
    rig.report(10, &[(book(Side::Buy, 0), 500)], &[]);
    (11..30).for_each(|slot| rig.report(slot, &[], &[]));
    assert!(rig.play(31, 10_000), "{}", rig.withheld());
    assert_eq!(rig.packet(31).iter().map(|quote| quote.fills).sum::<u8>(), 5);
}

#[test]
fn a_maker_whose_records_fail_calls_back_the_quotes_that_nobody_could_pull() {
    let mut rig = rig(rules("", ""));
    rig.announce(10, 10_000, 2);
    assert_eq!(rig.packet(10)[0].fills, 8);
    rig.fail();
    assert!(rig.packet(10).iter().all(|quote| quote.fills == 0));
}

#[test]
fn a_disk_that_fails_after_a_pull_leaves_the_word_that_shows_a_snapshot_to_lack_it() {
    let mut rig = rig(rules("", ""));
    let snapshot = rig.snapshot();
    rig.pulls();
    rig.fail();
    let mut rig = rig.roll_back(&snapshot, 11);
    (9..11).for_each(|slot| rig.report_absent(slot));
    assert!(!rig.play(12, 10_000) && rig.withheld().contains("held"));
}
