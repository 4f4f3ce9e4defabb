//! Halted assets, frozen accounts, and accounts' new keys.

use std::sync::Arc;
use std::time::Duration;

use qm_ledger::Ledger;
use qm_ledger::testing::Stage;
use qm_market::{Account, Asset, MakerId, Price, Slot, TraderId};
use qm_protocol::*;

use crate::{accept, is_invalid, is_obsolete};

const ALICE: Account = Account::Trader(TraderId(0));
const NOTICE: u64 = 16;

fn opened() -> Stage {
    Stage::new(|blueprint| blueprint.terms.rekey_notice_slots = NOTICE as u32).open()
}

fn take(stage: &mut Stage, measure: Measure) {
    let instruction = stage.measure(measure.clone());
    accept(stage, instruction);
    assert!(is_invalid(stage, &stage.measure(measure)), "it would change nothing");
}

fn rekey(stage: &Stage) -> Measure {
    Measure::Rekey(ALICE, stage.keyring.trader(20).account_keys())
}

fn veto(stage: &Stage, signer: usize, sequence: u64) -> Transaction {
    Transaction::Veto(stage.keyring.trader(signer).identity.sign(&stage.venue.id, Veto { account: ALICE, sequence }))
}

fn has_new_key(stage: &Stage) -> bool {
    stage.ledger.account(ALICE).unwrap().identity == stage.keyring.trader(20).identity.public()
}

#[test]
fn a_halted_asset_has_no_reference_until_it_is_resumed_and_the_others_keep_theirs() {
    let mut stage = opened();
    let references = References::fresh(Slot(0), vec![(Asset(0), Price(400)), (Asset(1), Price(90))]);
    let references = stage.keyring.price_source().identity.sign(&stage.venue.id, references);
    accept(&mut stage, Transaction::References(references));
    assert!(is_invalid(&stage, &stage.measure(Measure::HaltAsset(Asset(2)))));
    for (measure, is_quoted) in [(Measure::HaltAsset(Asset(0)), false), (Measure::ResumeAsset(Asset(0)), true)] {
        take(&mut stage, measure);
        stage.slots(4);
        let references = &stage.ledger.slots().next_back().unwrap().references;
        assert_eq!([0, 1].map(|asset| references.get(Asset(asset)).is_some()), [is_quoted, true]);
    }
}

/// The staged nodes sign for every packet, as corrupt ones would.
#[test]
fn a_frozen_accounts_packet_is_neither_read_nor_counted_towards_the_floor() {
    let mut stage = opened();
    let attempt_after = |stage: &mut Stage, senders| {
        stage.senders = senders;
        stage.slots(4);
        stage.ledger.slots().rfind(|record| record.verdict.is_some()).unwrap().attempt.clone()
    };
    let maker = Account::Maker(MakerId(1));
    [ALICE, maker].into_iter().for_each(|account| take(&mut stage, Measure::Freeze(account)));
    let attempt = attempt_after(&mut stage, 3).unwrap();
    assert!(attempt.packets.get(TraderId(0)).is_some() && !attempt.reads(maker));
    assert_eq!(Vec::from_iter(attempt.served_packets().map(|(trader, _)| trader.0)), [1, 2]);
    assert_eq!(attempt_after(&mut stage, 2), None);
    take(&mut stage, Measure::Thaw(ALICE));
    assert_eq!(attempt_after(&mut stage, 2).unwrap().served_packets().count(), 2);
}

#[test]
fn a_new_key_waits_out_its_notice_and_is_only_for_epochs_that_come_after() {
    let mut stage = opened();
    let ([old, new], notice) = ([0, 20].map(|index| stage.keyring.trader(index).identity.public()), rekey(&stage));
    assert!(is_invalid(&stage, &stage.measure(Measure::Rekey(ALICE, stage.keyring.trader(1).account_keys()))));
    take(&mut stage, notice);
    stage.slots(NOTICE - 1);
    assert!(!has_new_key(&stage));
    assert!(stage.bulletins().any(|it| matches!(it, Bulletin::Standing(it) if it.notices == [(ALICE, Slot(NOTICE))])));
    stage.slots(1);
    assert!(has_new_key(&stage) && is_obsolete(&stage, &veto(&stage, 0, 0)));

    stage.slots(20);
    let (ledger, first) = (&stage.ledger, stage.ledger.epoch(Epoch(1)).unwrap().first_slot().unwrap());
    assert_eq!([0, 1].map(|epoch| ledger.account_in(ALICE, Epoch(epoch)).unwrap().identity), [old, new]);
    assert_eq!([first.0 - 1, first.0].map(|slot| ledger.barred(Slot(slot)).contains(&ALICE)), [true, false]);
    let standings = stage.bulletins().filter_map(|it| if let Bulletin::Standing(it) = it { Some(it) } else { None });
    let told = Vec::from_iter(standings.filter(|it| it.rekeyed == [ALICE]).map(|it| it.slot.0));
    assert!(!told.is_empty() && told == Vec::from_iter((NOTICE..first.0).step_by(8)), "{told:?}");
    assert_eq!(ledger.tenure(&old), Some((ALICE, Epoch(0)..Epoch(1))));
    assert!(is_invalid(&stage, &stage.measure(Measure::Rekey(ALICE, stage.keyring.trader(0).account_keys()))));
}

/// The next result tells of a maker's fills, under the key of that result's epoch.
#[test]
fn a_makers_new_key_waits_for_the_result_that_tells_the_old_one_of_its_last_fills() {
    let (mut stage, maker) = (opened(), Account::Maker(MakerId(1)));
    let new = stage.keyring.maker(20).account_keys();
    let has_new_key = |stage: &Stage| stage.ledger.account(maker).unwrap().identity == new.identity;
    stage.quoting = Some(MakerId(1));
    take(&mut stage, Measure::Rekey(maker, new.clone()));
    stage.until(|ledger| ledger.next_verdict() == Slot(NOTICE));
    assert_eq!(stage.ledger.hidden_state().makers_to_clear, 2);

    stage.hold = |job| matches!(job.task, Task::Run(_));
    stage.slots(6);
    assert!(!has_new_key(&stage) && stage.ledger.barred(Slot(NOTICE)).contains(&maker));
    stage.hold = |_| false;
    stage.until(|ledger| ledger.hidden_state().slot >= Some(Slot(NOTICE)));
    stage.step();
    let told = stage.ledger.hidden_state();
    assert!(has_new_key(&stage) && told.makers_to_clear == 0 && told.tape.unwrap().0 == Epoch(0));
}

#[test]
fn only_the_old_key_vetoes_a_notice_and_only_the_one_that_it_names() {
    let mut stage = opened();
    for measure in [rekey(&stage), Measure::CancelRekey(ALICE), rekey(&stage)] {
        take(&mut stage, measure);
    }
    assert!(is_obsolete(&stage, &veto(&stage, 0, 0)));
    assert!([1, 20].iter().all(|&other| is_invalid(&stage, &veto(&stage, other, 2))));
    let own = veto(&stage, 0, 2);
    accept(&mut stage, own);
    stage.slots(2 * NOTICE);
    assert!(!has_new_key(&stage) && stage.ledger.latest_epoch().epoch == Epoch(0));
}

#[test]
fn an_outage_does_not_use_up_the_notice_of_a_new_key() {
    let mut stage = opened();
    let notice = rekey(&stage);
    take(&mut stage, notice);
    stage.now = stage.now + Duration::from_hours(1);
    stage.step();
    stage.slots(NOTICE - 2);
    assert!(!has_new_key(&stage));
    stage.slots(3);
    assert!(has_new_key(&stage));
}

#[test]
fn a_successor_keeps_the_measures_in_force_and_what_is_left_of_each_notice() {
    let mut old = opened();
    for measure in [rekey(&old), Measure::HaltAsset(Asset(1)), Measure::Freeze(Account::Trader(TraderId(3)))] {
        take(&mut old, measure);
    }
    old.slots(6);
    old.until(|ledger| ledger.backlog() == 0);
    let genesis = old.venue.genesis.clone().succeeding(old.ledger.estate().unwrap());
    let mut new = Stage::new(|_| {});
    new.venue = Arc::new(Venue::new(Genesis::from_json(&genesis.to_json()).unwrap()).unwrap());
    (new.ledger, new.now) = (Ledger::new(new.venue.clone()), old.now + Duration::from_hours(1));
    let mut new = new.open();
    new.slots(8);
    assert_eq!(new.ledger.measures(), old.ledger.measures());
    assert!(new.bulletins().any(|it| matches!(it, Bulletin::Standing(it) if it.notices.len() == 1)));
    new.slots(3);
    assert!(has_new_key(&new));
}

#[test]
fn an_account_loses_its_last_word_with_its_key_and_says_a_new_one_under_the_next() {
    let mut stage = opened();
    let notice = rekey(&stage);
    take(&mut stage, notice);
    stage.slots(1);
    for _ in 0..NOTICE + 20 {
        stage.slots(1);
        let (ledger, sealed) = (&stage.ledger, stage.ledger.next_seal().0 as u32 - 1);
        let said = |trader| Remembered::Said { slot: sealed, nonce: trader, word: [trader, sealed] };
        let is_between = has_new_key(&stage) && ledger.epoch_of(Slot(sealed.into())).epoch == Epoch(0);
        assert_eq!(
            ledger.last_words().get(ALICE),
            if is_between { Remembered::Forgotten(sealed + 1) } else { said(0) }
        );
        assert_eq!(ledger.last_words().get(Account::Trader(TraderId(1))), said(1));
    }
    assert!(stage.ledger.epoch_of(stage.ledger.next_verdict()).epoch > Epoch(0));
}
