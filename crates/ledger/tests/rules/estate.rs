//! What an estate holds of a ledger, however that ended.

use std::sync::Arc;

use qm_ledger::testing::Stage;
use qm_market::{Account, Direction, Holding, Slot, TraderId, Transfer};
use qm_protocol::estate::{Estate, EstateError, LastBalances, MaskedState};
use qm_protocol::{Accusation, Says, Task};

fn transfer(stage: &mut Stage, direction: Direction, amount: u64) {
    let owner = Vec::from_iter((direction == Direction::Withdrawal).then(|| stage.keyring.trader(0)));
    let transfer = Transfer { account: Account::Trader(TraderId(0)), holding: Holding::Cash, amount, direction };
    assert_eq!(stage.block(vec![stage.instruct(stage.named(transfer), &owner)]).rejected, []);
}

/// The estate, as it is read back from its file.
fn estate(stage: &Stage) -> Estate {
    let made = stage.ledger.estate().unwrap();
    let read = Estate::from_json(&made.to_json().replace('\n', "\r\n")).unwrap();
    assert!(read == made && read.id() == made.id());
    read
}

fn masked(estate: &Estate) -> &MaskedState {
    let LastBalances::Masked(state) = &estate.balances else { panic!("the balances are the opening ones") };
    state
}

#[test]
fn the_estate_of_a_venue_with_no_result_has_its_opening_balances() {
    let stage = Stage::new(|_| {});
    let estate = estate(&stage);
    let LastBalances::Opening { traders, makers } = &estate.balances else { panic!("nothing is masked yet") };
    assert!(traders.iter().chain(makers).eq(stage.venue.genesis.accounts().map(|(_, (_, held))| held)));
    assert_eq!((estate.end.first_close_us, estate.end.next_seal), (None, Slot(0)));
}

#[test]
fn an_estate_has_the_last_state_with_its_keys_and_every_transfer_once() {
    let mut stage = Stage::opened();
    transfer(&mut stage, Direction::Withdrawal, 100);
    transfer(&mut stage, Direction::Deposit, 30);
    stage.slots(4);
    stage.until(|ledger| ledger.backlog() == 0);
    transfer(&mut stage, Direction::Deposit, 50);

    let (estate, hidden) = (estate(&stage), stage.ledger.hidden_state());
    let (state, money) = (masked(&estate), &estate.money);
    assert_eq!((Some(state.slot), state.digest), (hidden.slot, hidden.digest));
    assert!(state.state_root.is_some() && state.openings > 0 && state.roots.makers().len() >= 5);
    let keys = estate.epoch(state.epoch).unwrap();
    assert!(keys.public.is_some() && keys.dealings.iter().filter(|(_, dealing)| dealing.is_some()).count() == 21);
    assert_eq!(Vec::from_iter(money.settled.iter().map(|it| it.instructed.sequence)), [0, 1]);
    assert_eq!(Vec::from_iter(money.queued.iter().map(|it| it.sequence)), [2]);
    let vouchers = &estate.since_format_3.transfers.as_ref().unwrap().vouchers;
    assert_eq!((Vec::from_iter(vouchers.keys().copied()), estate.end.next_instruction), (vec![0], 3));
    let cash = money.totals.iter().find(|total| total.holding == Holding::Cash).unwrap();
    assert_eq!(cash.now, cash.opening - 100 + 30 + 50);
    assert_eq!((estate.unfinished.len(), estate.bonds.len()), (0, 7));
}

#[test]
fn an_estate_lists_a_result_that_was_never_proved_or_released_with_its_transfers() {
    let mut stage = Stage::opened();
    stage.slots(2);
    stage.until(|ledger| ledger.backlog() == 0);
    stage.hold = |job| matches!(job.task, Task::Prove(..));
    stage.keeps_back = |says| matches!(says, Says::Release { .. });
    transfer(&mut stage, Direction::Withdrawal, 100);
    stage.until(|ledger| ledger.queued_transfers().is_empty());

    let estate = estate(&stage);
    let last = estate.unfinished.last().unwrap();
    assert_eq!((last.slot, last.is_proved, masked(&estate).state_root), (masked(&estate).slot, false, None));
    let unreleased = last.unreleased.as_ref().unwrap();
    assert!(unreleased.transfers[0].sequence == 0 && !unreleased.verdicts.is_empty());
    assert!(estate.money.queued.is_empty() && estate.money.settled.is_empty());
}

#[test]
fn the_estate_of_a_halted_venue_has_the_balances_before_the_false_proof() {
    let mut stage = Stage::opened();
    let accusation = Arc::new(Accusation::FalseProof(stage.false_proofs(Slot(1)).remove(0)));
    transfer(&mut stage, Direction::Withdrawal, 600);
    stage.slots(2);
    for validator in [0, 1] {
        stage.block(vec![stage.finding(validator, &accusation, true)]);
    }
    let estate = estate(&stage);
    assert_eq!((estate.end.void_from, masked(&estate).slot), (Some(Slot(1)), Slot(0)));
    assert_eq!((estate.money.queued.len(), estate.money.settled.len(), estate.unfinished.len()), (1, 0, 0));
    assert!(estate.epoch(masked(&estate).epoch).is_some());
    assert!(estate.penalties.len() >= 3 && estate.bonds.iter().filter(|bond| bond.left == 0).count() >= 3);
}

#[test]
fn an_estate_of_a_later_format_is_refused_by_its_number() {
    let refusal = Estate::from_json(r#"{"format": 1000, "anything": []}"#).unwrap_err();
    assert!(matches!(refusal, EstateError::Format(1000)), "{refusal}");
    assert!(matches!(Estate::from_json(&Stage::new(|_| {}).venue.genesis.to_json()), Err(EstateError::Json(_))));
}
