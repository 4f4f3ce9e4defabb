//! Transfers are taken once by name, and auditors countersign vouchers.

use std::time::Duration;

use qm_ledger::Rejection;
use qm_ledger::testing::{BLOCK_TIME, Stage};
use qm_market::{Account, Direction, Holding, TraderId, Transfer};
use qm_primitives::{Digest, Time};
use qm_protocol::{
    Command, Countersignatures, Deposit, Instruction, Memo, Transaction, UsedNumbers, VoucherId, Withdrawal,
};

use crate::{accept, is_invalid};

const TRADER: Account = Account::Trader(TraderId(0));
const DEPOSIT: Deposit = Deposit { account: TRADER, holding: Holding::Cash, amount: 5, name: 77 };
const WITHDRAWAL: Withdrawal = Withdrawal {
    account: TRADER,
    holding: Holding::Cash,
    amount: 5,
    number: 0,
    payee: Digest([1; 32]),
    expires: Time(u64::MAX),
};

fn deposit(stage: &Stage, deposit: Deposit) -> Transaction {
    stage.instruct(Command::Deposit(deposit), &[])
}

fn withdraw(stage: &Stage, withdrawal: Withdrawal) -> Transaction {
    stage.instruct(Command::Withdraw(withdrawal), &[stage.keyring.trader(0)])
}

fn give(stage: &mut Stage, instruction: impl Fn(&Stage) -> Transaction) {
    let instruction = instruction(stage);
    accept(stage, instruction);
}

fn successor(stage: &mut Stage) -> Stage {
    stage.until(|ledger| ledger.backlog() == 0);
    stage.successor(stage.ledger.estate().unwrap()).open()
}

#[test]
fn a_deposits_name_is_taken_once_at_every_stage_and_at_a_successor() {
    let mut stage = Stage::opened();
    give(&mut stage, |it| deposit(it, DEPOSIT));
    let refuses =
        |stage: &Stage| [5, 6].map(|amount| is_invalid(stage, &deposit(stage, Deposit { amount, ..DEPOSIT })));
    while stage.ledger.settled_transfers().count() == 0 {
        assert_eq!(refuses(&stage), [true; 2]);
        stage.step();
    }
    assert_eq!((refuses(&stage), refuses(&successor(&mut stage))), ([true; 2], [true; 2]));
    give(&mut stage, |it| deposit(it, Deposit { name: 78, ..DEPOSIT }));
}

#[test]
fn a_consent_outlasts_other_instructions_and_fits_no_other_terms() {
    let mut stage = Stage::opened();
    let consent =
        Instruction::new(0, Command::Withdraw(WITHDRAWAL)).consent(&stage.venue.id, &stage.keyring.trader(0).identity);
    let with_consent = |stage: &Stage, withdrawal| {
        let Transaction::Instruction { instruction, .. } = withdraw(stage, withdrawal) else { panic!("it is one") };
        Transaction::Instruction { instruction, consents: vec![consent] }
    };
    let anothers = Transfer { account: Account::Trader(TraderId(1)), ..WITHDRAWAL.transfer() };
    give(&mut stage, |it| deposit(it, DEPOSIT));
    give(&mut stage, |it| it.transfer(anothers));
    let changed = [
        Withdrawal { amount: 6, ..WITHDRAWAL },
        Withdrawal { number: 1, ..WITHDRAWAL },
        Withdrawal { payee: Digest([2; 32]), ..WITHDRAWAL },
        Withdrawal { expires: Time(u64::MAX - 1), ..WITHDRAWAL },
    ];
    assert_eq!(changed.map(|it| is_invalid(&stage, &with_consent(&stage, it))), [true; 4]);
    give(&mut stage, |it| with_consent(it, WITHDRAWAL));
    assert!(is_invalid(&stage, &with_consent(&stage, WITHDRAWAL)));
}

#[test]
fn an_accounts_numbers_are_taken_once_in_any_order_and_at_a_successor() {
    let mut stage = Stage::opened();
    let numbered = |stage: &Stage, number| withdraw(stage, Withdrawal { number, amount: 7, ..WITHDRAWAL });
    give(&mut stage, |it| withdraw(it, Withdrawal { number: 2, ..WITHDRAWAL }));
    give(&mut stage, |it| withdraw(it, WITHDRAWAL));
    stage.slots(3);
    for stage in [&successor(&mut stage), &stage] {
        let numbers = [0, 1, 2, 3, 3 + UsedNumbers::LONGEST_JUMP, u64::MAX];
        assert_eq!(numbers.map(|it| is_invalid(stage, &numbered(stage, it))), [true, false, true, false, true, true]);
    }
}

#[test]
fn a_consent_expires() {
    let mut stage = Stage::opened();
    let withdrawal = Withdrawal { expires: stage.ledger.time() + Duration::from_secs(2), ..WITHDRAWAL };
    assert_eq!(stage.ledger.check(&withdraw(&stage, withdrawal)), Ok(()));
    stage.slots(3);
    assert!(is_invalid(&stage, &withdraw(&stage, withdrawal)));
}

#[test]
fn only_auditors_countersign_and_only_a_debit() {
    let mut stage = Stage::new(|it| it.auditors = 2).open();
    let uncovered = Withdrawal { number: 1, ..WITHDRAWAL };
    let [debit, other] = [WITHDRAWAL, uncovered].map(|it| VoucherId::of(&stage.venue.id, &it));
    let (auditor, custodian) = (stage.keyring.auditor(0).identity, stage.keyring.custodian().identity);
    let signed = |auditor, number, signature| {
        Transaction::Countersignatures(Countersignatures { auditor, signatures: [(number, signature)].into() })
    };
    let sound = signed(auditor.public(), 0, debit.countersign(&auditor));
    // A relay would hold an early one, and count it against the auditors.
    for unknown in [&sound, &signed(auditor.public(), u64::MAX, debit.countersign(&custodian))] {
        assert!(matches!(stage.ledger.check(unknown), Err(Rejection::Obsolete(_))));
    }
    give(&mut stage, |it| withdraw(it, WITHDRAWAL));
    assert!(stage.ledger.check(&sound).is_err(), "it has no verdict");
    stage.slots(2);
    stage.covered = false;
    give(&mut stage, |it| withdraw(it, uncovered));
    stage.slots(2);

    assert!(stage.ledger.check(&signed(auditor.public(), 1, other.countersign(&auditor))).is_err());
    assert!(is_invalid(&stage, &signed(auditor.public(), 0, other.countersign(&auditor))));
    for claimed in [&auditor, &custodian] {
        assert!(is_invalid(&stage, &signed(claimed.public(), 0, debit.countersign(&custodian))));
    }
    for signatures in stage.countersignatures() {
        assert!(!stage.ledger.vouchers()[&0].is_complete);
        accept(&mut stage, signatures.clone());
        assert!(matches!(stage.ledger.check(&signatures), Err(Rejection::Obsolete(_))));
    }
    assert_eq!(Vec::from_iter(stage.ledger.vouchers().values().map(|it| it.is_complete)), [true, false]);
    assert_eq!(successor(&mut stage).ledger.vouchers(), stage.ledger.vouchers());
}

#[test]
fn names_go_with_their_verdicts_but_no_debit_goes_before_it_is_countersigned() {
    let mut stage = Stage::new(|it| (it.terms.challenge_slots, it.shape.transfers) = (2, 32)).open().with_auditor();
    give(&mut stage, |it| deposit(it, Deposit { name: u64::MAX, ..DEPOSIT }));
    give(&mut stage, |it| withdraw(it, WITHDRAWAL));
    stage.slots(3);
    let accounts = Vec::from_iter(stage.ledger.accounts().map(|it| it.0));
    for _ in 0..60 {
        for (&account, holding) in accounts.iter().flat_map(|it| Holding::all(2).map(move |holding| (it, holding))) {
            let command = stage.named(Transfer { account, holding, amount: 1, direction: Direction::Deposit });
            stage.now = stage.now - BLOCK_TIME;
            give(&mut stage, |it| it.instruct_with(command.clone(), &[], Memo { reference: 0, booked: u64::MAX }));
        }
        stage.slots(1);
    }
    assert_eq!((stage.ledger.forgotten_transfers(), stage.ledger.vouchers().len()), (1, 1));
    stage.block(stage.countersignatures());
    stage.slots(1);
    assert!(stage.ledger.forgotten_transfers() > 100 && stage.ledger.vouchers().is_empty());
    assert_eq!(
        stage.ledger.check(&deposit(&stage, Deposit { name: u64::MAX, ..DEPOSIT })),
        Ok(()),
        "the books have it"
    );
    assert!(is_invalid(&stage, &withdraw(&stage, WITHDRAWAL)));
}
