//! A successor starts from all that was in force, and its notices keep their time.

use std::collections::BTreeSet;
use std::sync::Arc;

use qm_ledger::Ledger;
use qm_ledger::testing::{Stage, node};
use qm_market::{Account, Asset, LotSize, MakerId, Panels, Slot, TraderId};
use qm_protocol::estate::Estate;
use qm_protocol::*;

use crate::accept;

const NOTICE: u32 = 60;

fn makers(numbers: &[u16]) -> BTreeSet<MakerId> {
    numbers.iter().copied().map(MakerId).collect()
}

fn trader(number: u32) -> Account {
    Account::Trader(TraderId(number))
}

/// It has had every kind of decree and measure. Some notices have run out, and one of each kind has about 40 slots left.
fn lived_in() -> Stage {
    let mut stage = Stage::new(|it| {
        (it.limits.assets, it.limits.panel, it.ladder) = (4, Some(2), qm_market::Ladder::usual(4));
        it.shape = qm_matching::Shape::for_limits(8, 3, &it.limits, 2).unwrap();
        it.panels = Panels([0, 1].map(|asset| (Asset(asset), makers(&[0, 1]))).into());
        (it.terms.floor_notice_slots, it.terms.rekey_notice_slots) = (NOTICE, NOTICE);
    });
    let mut genesis = stage.venue.genesis.clone();
    genesis.symbols.truncate(3);
    stage.venue = Arc::new(Venue::new(genesis).unwrap());
    stage.ledger = Ledger::new(stage.venue.clone());
    let mut stage = stage.open();
    let keyring = stage.keyring.clone();
    let new_key = |number: u32| Measure::Rekey(trader(number), keyring.trader(20 + number as usize).account_keys());
    let take = |stage: &mut Stage, floor, measures: Vec<Measure>| {
        for measure in measures {
            let instruction = stage.measure(measure);
            accept(stage, instruction);
        }
        let instruction = stage.instruct(Command::SetFloor(floor), &[]);
        accept(stage, instruction);
    };
    let listed = Listed { asset: Asset(3), symbol: "NEW".into(), lot: LotSize::default() };
    let first = vec![
        Measure::ListAsset(listed),
        Measure::HaltAsset(Asset(0)),
        Measure::HaltAsset(Asset(1)),
        Measure::ResumeAsset(Asset(0)),
        Measure::Freeze(trader(0)),
        Measure::Freeze(trader(1)),
        Measure::Thaw(trader(0)),
        new_key(2),
        Measure::CancelRekey(trader(2)),
        Measure::DelistAsset(Asset(2)),
        Measure::SetPanel(Asset(0), makers(&[0])),
    ];
    take(&mut stage, 3, first);
    stage.slots(u64::from(NOTICE) + 2);
    take(&mut stage, 2, vec![new_key(3), Measure::DelistAsset(Asset(3)), Measure::SetPanel(Asset(1), makers(&[1]))]);
    let enrolment = stage.enrolment(node(4));
    accept(&mut stage, enrolment);
    stage.slots(20);
    let key = |nth| keyring.auditor(nth).identity.public();
    let relay = |nth| keyring.relay(nth).endpoint(format!("other{nth}:1"));
    for appointment in [
        Appointment::PriceSource(key(1)),
        Appointment::SecondAuditor(key(2)),
        Appointment::Relay(RelayId(0), relay(5)),
        Appointment::AddedRelay(relay(6)),
        Appointment::RetiredRelay(RelayId(1)),
        Appointment::Trustee(key(3)),
    ] {
        let decree = stage.decree(appointment);
        accept(&mut stage, decree);
    }
    stage
}

/// Founded on what the estate says, as `quillmark genesis` demands.
fn successor(old: &Stage, slot_ms: u32) -> Ledger {
    changed_successor(old, |genesis| genesis.terms.slot_ms = slot_ms)
}

fn changed_successor(old: &Stage, change: impl FnOnce(&mut Genesis)) -> Ledger {
    let estate = Estate::from_json(&old.ledger.estate().unwrap().to_json()).unwrap();
    let (mut genesis, in_force) = (old.venue.genesis.clone(), estate.in_force.clone().unwrap());
    (genesis.trustee, genesis.audits.as_mut().unwrap().auditors) = (in_force.trustee, in_force.auditors);
    (genesis.custodian, genesis.price_source) = (estate.venue.custodian, estate.venue.price_source);
    (genesis.relays, genesis.symbols) = (estate.venue.relays.clone(), estate.venue.symbols.clone());
    (genesis.panels, genesis.terms.floor_traders) = (estate.panels().clone(), estate.end.floor);
    change(&mut genesis);
    genesis.conclusion.accepted = estate.unfinished.iter().map(|result| result.slot).collect();
    Ledger::new(Venue::new(Genesis::from_json(&genesis.succeeding(estate).to_json()).unwrap()).unwrap().into())
}

/// Each term, as the ledger applies it so many milliseconds after the start of its next slot.
fn terms(ledger: &Ledger, after_ms: u64) -> impl PartialEq + std::fmt::Debug + use<> {
    let (genesis, posts, catalog) = (&ledger.venue().genesis, ledger.posts().clone(), ledger.catalog());
    let slot = Slot(ledger.next_seal().0 + after_ms / u64::from(genesis.terms.slot_ms));
    let relays = Vec::from_iter(posts.relays.staying(genesis).map(|(_, relay)| relay.clone()));
    let acknowledgers = genesis.nodes.each_ref().map(|it| ledger.machines(&it.endpoint.key).map(|it| it.acknowledger));
    let assets = Vec::from_iter(
        catalog.symbols(genesis).zip(0..).map(|(it, at)| (it.to_owned(), catalog.is_open(Asset(at), slot))),
    );
    let Measures { halted, frozen, notices, rekeyed } = ledger.measures().clone();
    let notices = Vec::from_iter(notices.into_iter().map(|(account, (ends, key))| (account, ends <= slot, key)));
    (
        (posts.trustee, posts.custodian, posts.auditors, posts.price_source, posts.revoked, relays, acknowledgers),
        (assets, catalog.panels_in(genesis, slot), ledger.floor_of(slot), halted, frozen, notices, rekeyed),
    )
}

fn assert_is_kept(old: &Stage) {
    assert_ne!(terms(&old.ledger, 30_000), terms(&old.ledger, 50_000), "notices are running");
    for slot_ms in [1000, 500] {
        let new = successor(old, slot_ms);
        for after_ms in (0..=u64::from(NOTICE)).map(|seconds| 1000 * seconds) {
            assert_eq!(terms(&new, after_ms), terms(&old.ledger, after_ms), "{after_ms} ms on, in slots of {slot_ms}");
        }
    }
}

#[test]
fn every_term_and_notice_is_the_same_after_a_planned_succession() {
    let mut old = lived_in();
    old.senders = 0;
    old.until(|ledger| ledger.backlog() == 0);
    assert_is_kept(&old);
}

#[test]
fn every_term_and_notice_is_the_same_after_a_crash() {
    let mut old = lived_in();
    old.hold = |job| matches!(job.task, Task::Prove(_));
    old.slots(2);
    old.until(|ledger| ledger.estate().unwrap().unreleased().next().is_none());
    assert!(!old.ledger.estate().unwrap().unfinished.is_empty());
    assert_is_kept(&old);
}

#[test]
fn a_new_custodian_and_its_auditor_carry_over() {
    let mut old = Stage::opened();
    let decree = old.decree(Appointment::of_custodian(&old.keyring.auditor(1)));
    accept(&mut old, decree);
    assert_eq!(terms(&successor(&old, 1000), 0), terms(&old.ledger, 0));
}

/// Where there is no trustee, that is how a stolen key is replaced.
#[test]
fn a_successor_that_names_another_custodian_ends_the_old_ones_notices_as_a_decree_does() {
    let mut old = lived_in();
    old.senders = 0;
    old.until(|ledger| ledger.backlog() == 0);
    let new = changed_successor(&old, |it| it.custodian = old.keyring.auditor(9).identity.public());
    let standing = |ledger: &Ledger, slot: Slot| {
        let (genesis, catalog) = (&ledger.venue().genesis, ledger.catalog());
        let open = [0, 1, 2, 3].map(|asset| catalog.is_open(Asset(asset), slot));
        (open, catalog.panels_in(genesis, slot), ledger.floor_of(slot))
    };
    let (first, later) = (new.next_seal(), Slot(new.next_seal().0 + u64::from(NOTICE)));
    assert_ne!(standing(&old.ledger, later), standing(&old.ledger, first), "notices are running");
    assert_eq!(standing(&new, later), standing(&old.ledger, first));
    assert_eq!(*new.measures(), Measures { notices: [].into(), ..old.ledger.measures().clone() });
}

#[test]
fn a_notice_that_had_nearly_run_out_lasts_until_daemons_have_heard_of_it_again() {
    let mut old = lived_in();
    old.slots(35);
    old.until(|ledger| ledger.backlog() == 0);
    let new = successor(&old, 1000);
    assert_eq!(new.coming_floor().unwrap().from.0, new.next_seal().0 + SHORT_NOTICE_SLOTS);
}

#[test]
fn nobody_enrols_a_second_acknowledger_at_a_successor() {
    let mut old = Stage::opened();
    let enrolment = old.enrolment(node(0));
    accept(&mut old, enrolment);
    let new = old.successor(old.ledger.estate().unwrap());
    let thiefs =
        |seat| new.says(new.venue.first_epoch(), node(seat), Says::Enrol(new.keyring.trustee().identity.public()));
    assert!(new.ledger.check(&thiefs(0)).is_err() && new.ledger.check(&thiefs(1)).is_ok());
}

/// Trader 1 has been given key 20.
fn rekeyed() -> Stage {
    let mut stage = Stage::new(|it| it.terms.rekey_notice_slots = 16).open();
    let rekey = stage.measure(Measure::Rekey(trader(1), stage.keyring.trader(20).account_keys()));
    accept(&mut stage, rekey);
    stage.until(|ledger| !ledger.measures().rekeyed.is_empty());
    stage.senders = 0;
    stage.until(|ledger| ledger.backlog() == 0);
    stage
}

fn admits(stage: &Stage, key: usize) -> bool {
    let admission = Command::Admit(trader(6), stage.keyring.trader(key).account_keys());
    stage.ledger.check(&stage.instruct(admission, &[])).is_ok()
}

#[test]
fn an_accounts_replaced_key_is_admitted_at_no_successor() {
    let mut stage = rekeyed();
    for _ in 0..2 {
        stage = stage.successor(stage.ledger.estate().unwrap());
        assert_eq!([1, 20, 21].map(|key| admits(&stage, key)), [false, false, true]);
    }
}

#[test]
#[should_panic(expected = "the stolen key is admitted")]
fn an_accounts_replaced_key_is_not_admitted_after_an_estate_of_format_3() {
    let old = rekeyed();
    assert!(
        !admits(&old.successor(Estate { in_force: None, ..old.ledger.estate().unwrap() }), 1),
        "the stolen key is admitted"
    );
}
