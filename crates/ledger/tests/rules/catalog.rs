//! Listings, delistings and new panels.

use std::collections::BTreeSet;
use std::sync::Arc;

use qm_ledger::Ledger;
use qm_ledger::testing::Stage;
use qm_market::{Account, Asset, Direction, Holding, LotSize, MakerId, Panels, Price, Slot, TraderId, Transfer};
use qm_protocol::*;

use crate::{accept, is_invalid};

const LONG_NOTICE: u64 = 24;
const NEW: Asset = Asset(1);

/// It has one asset, whose panel is maker 0, and one blank place.
fn opened() -> Stage {
    let mut stage = Stage::new(|it| {
        (it.limits.panel, it.terms.floor_notice_slots, it.terms.reference_life_slots) =
            (Some(2), LONG_NOTICE as u32, 999);
        it.panels = Panels([(Asset(0), makers(&[0]))].into());
        it.traders.iter_mut().chain(&mut it.makers).for_each(|held| held.set(Holding::Lots(NEW), 0));
    });
    let genesis = Genesis { symbols: vec!["ACME".into()], ..stage.venue.genesis.clone() };
    stage.venue = Arc::new(Venue::new(genesis).unwrap());
    stage.ledger = Ledger::new(stage.venue.clone());
    stage.open()
}

fn makers(numbers: &[u16]) -> BTreeSet<MakerId> {
    numbers.iter().copied().map(MakerId).collect()
}

fn listing(asset: Asset, symbol: &str) -> Measure {
    Measure::ListAsset(Listed { asset, symbol: symbol.into(), lot: LotSize::default() })
}

/// Gives the slot that was open.
fn take(stage: &mut Stage, measure: Measure) -> u64 {
    let instruction = stage.measure(measure);
    accept(stage, instruction);
    stage.ledger.schedule().unwrap().open_slot(stage.ledger.time()).0
}

fn price(stage: &Stage, asset: Asset) -> Transaction {
    let references = References::fresh(stage.ledger.next_seal(), vec![(asset, Price(400))]);
    Transaction::References(stage.keyring.price_source().identity.sign(&stage.venue.id, references))
}

fn transfer(stage: &Stage, direction: Direction) -> Transaction {
    stage.transfer(Transfer {
        account: Account::Trader(TraderId(0)),
        holding: Holding::Lots(NEW),
        amount: 5,
        direction,
    })
}

/// The first slot, of so many more, whose attempt is so.
fn first_slot(stage: &mut Stage, slots: u64, is_so: impl Fn(&qm_ledger::Attempt) -> bool) -> Option<u64> {
    let from = stage.ledger.next_seal();
    (0..slots).find_map(|_| {
        stage.slots(1);
        let attempts = stage.ledger.slots().filter_map(|record| record.attempt.as_ref());
        attempts.filter(|it| it.slot >= from).find(|it| is_so(it)).map(|it| it.slot.0)
    })
}

#[test]
fn a_blank_place_is_named_once_trades_after_its_notice_and_is_only_withdrawn_after_its_delisting() {
    let mut stage = opened();
    let on_blank = [Measure::HaltAsset(NEW), Measure::DelistAsset(NEW), Measure::SetPanel(NEW, makers(&[0]))];
    let bad_names = ["ACME", "cash", "", "A,B", "-A", "É"].map(|symbol| listing(NEW, symbol));
    for measure in on_blank.into_iter().chain(bad_names).chain([listing(Asset(0), "BOLT"), listing(Asset(2), "BOLT")]) {
        assert!(is_invalid(&stage, &stage.measure(measure.clone())), "{measure:?}");
    }
    assert!(is_invalid(&stage, &price(&stage, NEW)) && is_invalid(&stage, &transfer(&stage, Direction::Deposit)));

    let open = take(&mut stage, listing(NEW, "BOLT"));
    assert!(is_invalid(&stage, &stage.measure(listing(Asset(2), "CORK"))), "no place is left");
    [price(&stage, NEW), transfer(&stage, Direction::Deposit)].into_iter().for_each(|it| accept(&mut stage, it));
    assert_eq!(first_slot(&mut stage, 40, |it| it.references.get(NEW).is_some()), Some(open + SHORT_NOTICE_SLOTS));
    let names = |it: &Bulletin| matches!(it, Bulletin::Standing(it) if it.catalog.symbols(&stage.venue.genesis).eq(["ACME", "BOLT"]));
    assert!(stage.bulletins().any(names), "clients have heard of it by then");

    let open = take(&mut stage, Measure::DelistAsset(NEW));
    assert!(is_invalid(&stage, &transfer(&stage, Direction::Deposit)));
    assert_eq!(first_slot(&mut stage, 40, |it| it.references.get(NEW).is_none()), Some(open + LONG_NOTICE));
    let withdrawal = transfer(&stage, Direction::Withdrawal);
    accept(&mut stage, withdrawal);
}

#[test]
fn a_maker_joins_a_panel_after_a_short_notice_and_leaves_after_a_long_one_that_can_be_taken_back() {
    let mut stage = opened();
    let admitted = stage.ledger.roster().makers;
    for bad in [makers(&[0, 1, 2]), makers(&[admitted])] {
        assert!(is_invalid(&stage, &stage.measure(Measure::SetPanel(Asset(0), bad))));
    }
    let has = |panel: &'static [u16]| move |it: &qm_ledger::Attempt| it.panels.0[&Asset(0)] == makers(panel);
    let open = take(&mut stage, Measure::SetPanel(Asset(0), makers(&[0, 1])));
    assert_eq!(first_slot(&mut stage, 40, has(&[0, 1])), Some(open + SHORT_NOTICE_SLOTS));

    take(&mut stage, Measure::SetPanel(Asset(0), makers(&[0])));
    take(&mut stage, Measure::SetPanel(Asset(0), makers(&[0, 1])));
    assert_eq!(first_slot(&mut stage, 2 * LONG_NOTICE, |it| !has(&[0, 1])(it)), None);
    let open = take(&mut stage, Measure::SetPanel(Asset(0), makers(&[1])));
    assert_eq!(first_slot(&mut stage, 40, has(&[1])), Some(open + LONG_NOTICE));
    assert_eq!(stage.ledger.catalog().panels.len(), 2, "older panels are forgotten");
}

#[test]
fn a_delisting_can_be_taken_back_until_its_notice_has_run_out() {
    let (mut stage, asset) = (opened(), Asset(0));
    let is_too_late = |stage: &Stage| is_invalid(stage, &stage.measure(Measure::CancelDelisting(asset)));
    let is_unquoted = |it: &qm_ledger::Attempt| it.references.get(asset).is_none();
    let priced = price(&stage, asset);
    accept(&mut stage, priced);
    assert!(is_too_late(&stage), "there is no notice");
    take(&mut stage, Measure::DelistAsset(asset));
    stage.slots(LONG_NOTICE / 2);
    take(&mut stage, Measure::CancelDelisting(asset));
    assert_eq!(first_slot(&mut stage, 2 * LONG_NOTICE, is_unquoted), None);

    take(&mut stage, Measure::DelistAsset(asset));
    assert!(first_slot(&mut stage, 2 * LONG_NOTICE, is_unquoted).is_some() && is_too_late(&stage));
}

#[test]
fn a_new_custodian_ends_every_notice_of_the_old_one_and_nothing_that_is_in_force() {
    let (mut stage, asset) = (opened(), Asset(0));
    let floor = stage.ledger.floor_of(stage.ledger.next_seal());
    for measure in [listing(NEW, "BOLT"), Measure::DelistAsset(NEW), Measure::SetPanel(asset, makers(&[0, 1]))] {
        take(&mut stage, measure);
    }
    stage.slots(LONG_NOTICE + 1);
    let in_force = stage.ledger.catalog().clone();
    take(&mut stage, Measure::SetPanel(asset, makers(&[])));
    take(&mut stage, Measure::DelistAsset(asset));
    let raised = stage.instruct(Command::SetFloor(floor + 1), &[]);
    accept(&mut stage, raised);

    let [key, auditor] = [20, 21].map(|it| stage.keyring.trader(it).identity.public());
    let decree = stage.decree(Appointment::Custodian { key, auditor });
    accept(&mut stage, decree);
    assert_eq!((stage.ledger.catalog(), stage.ledger.floor_of(Slot(u64::MAX))), (&in_force, floor));
    stage.slots(10);
    let floors = stage.bulletins().filter_map(|it| if let Bulletin::Floor(it) = it { Some(it.traders) } else { None });
    let catalogs =
        stage.bulletins().filter_map(|it| if let Bulletin::Standing(it) = it { Some(&it.catalog) } else { None });
    assert_eq!((floors.last(), catalogs.last()), (Some(floor), Some(&in_force)), "clients hear of it");
}

#[test]
fn a_successor_keeps_the_symbols_and_the_delistings() {
    let mut stage = opened();
    for measure in [listing(NEW, "CORK"), Measure::SetPanel(NEW, makers(&[1])), Measure::DelistAsset(Asset(0))] {
        take(&mut stage, measure);
    }
    stage.slots(2);
    stage.until(|ledger| ledger.backlog() == 0);
    let estate = stage.ledger.estate().unwrap();
    assert_eq!(estate.since_format_3.panels, Panels([(Asset(0), makers(&[0])), (NEW, makers(&[1]))].into()));
    let with = |symbols: &[&str]| {
        let symbols = symbols.iter().map(|&symbol| symbol.into()).collect();
        Venue::new(Genesis { symbols, ..stage.venue.genesis.clone() }.succeeding(estate.clone()))
    };
    assert!(with(&["ACME"]).is_err() && with(&["ACME", "BOLT"]).is_err());
    let ledger = Ledger::new(Arc::new(with(&["ACME", "CORK"]).unwrap()));
    let far = Slot(ledger.next_seal().0 + LONG_NOTICE);
    assert!(ledger.wants_price(NEW, far) && !ledger.wants_price(Asset(0), far));
}
