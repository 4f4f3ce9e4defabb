//! Withdrawals from before vouchers stay paid, owed or in doubt, through any number of successions.

#![allow(clippy::unwrap_used, reason = "these are tests")]

use qm_audit::Report;
use qm_custody::{Books, BooksError, Clash, Course, Hold, Review, Told};
use qm_ledger::testing::Stage;
use qm_market::{Account, Direction, Holding, TraderId, Transfer};
use qm_protocol::NamingKey;
use qm_protocol::estate::{Estate, Payment};

const WITHDRAWAL: Transfer = Transfer {
    account: Account::Trader(TraderId(0)),
    holding: Holding::Cash,
    amount: 5,
    direction: Direction::Withdrawal,
};
const TAKEN: &str = r#"{"taken":0}"#;
const PAY: &str = r#"{"pay":0}"#;
const GAVE_UP: &str = r#"{"gave_up":{"number":0,"reference":1,"after":null}}"#;
const POSTED: Payment = Payment { sequence: 0, reference: 1, is_retraction: false };
const RETRACTED: Payment = Payment { is_retraction: true, ..POSTED };

/// Instruction 0 is a withdrawal, and the estate is as format 3 wrote it after these payments.
fn old_venue(payments: &[Payment]) -> (Stage, Estate) {
    let mut stage = Stage::opened();
    stage.block(vec![stage.transfer(WITHDRAWAL)]);
    stage.slots(3);
    stage.until(|ledger| ledger.backlog() == 0);
    let mut estate = Estate { format: 3, since_format_3: Default::default(), ..stage.ledger.estate().unwrap() };
    let last = payments.iter().rfind(|payment| payment.sequence == 0);
    estate.money.unpaid.extend(last.is_none_or(|last| last.is_retraction).then_some(0));
    estate.since_format_1.payments = payments.into();
    (stage, estate)
}

fn books(stage: &Stage, lines: &[&str]) -> Books {
    Books::parse(String::from_iter(lines.iter().map(|line| format!("{line}\n"))).as_bytes(), stage.venue.id).unwrap()
}

/// Who said to pay it, and whether it gets a voucher. A second successor must give the same answers, and the same voucher.
fn at_successors(payments: &[Payment], lines: &[&str]) -> (Told, Result<(), Hold>) {
    let (mut stage, mut estate) = old_venue(payments);
    let (mut books, report) = (books(&stage, lines), Report { covered: [0..=999].into(), ..Report::default() });
    let [first, second] = [(); 2].map(|()| {
        stage = stage.successor(estate.clone()).open();
        books.succeed(&estate, stage.venue.id).unwrap();
        stage.slots(3);
        stage.block(stage.countersignatures());
        stage.until(|ledger| ledger.backlog() == 0);
        estate = stage.ledger.estate().unwrap();
        let review = Review::new(&stage.ledger, &books, &report, Course::Moving);
        let item = review.item(0).unwrap();
        let terms = books.terms(&stage.ledger, &item.instructed).unwrap();
        assert_eq!(item.voucher, Some(terms.id()));
        (item.told, review.voucher(0, &terms, &stage.keyring.custodian().identity))
    });
    assert_eq!(first, second);
    (first.0, first.1.map(drop))
}

#[test]
fn one_that_was_owed_gets_one_voucher() {
    assert_eq!(at_successors(&[], &[TAKEN]), (Told::ByVoucher, Ok(())));
    assert_eq!(at_successors(&[POSTED, RETRACTED], &[TAKEN, GAVE_UP]), (Told::ByVoucher, Ok(())));
}

#[test]
fn one_that_was_paid_gets_none_from_any_copy_of_the_books() {
    assert_eq!(at_successors(&[POSTED], &[TAKEN, PAY]), (Told::Here, Err(Hold::PaidEarlier)));
    for backup in [&[TAKEN][..], &[]] {
        assert_eq!(at_successors(&[POSTED], backup), (Told::Elsewhere, Err(Hold::MayBePaidEarlier)));
    }
    let standbys = Payment { reference: 2, ..POSTED };
    let after_a_failover = at_successors(&[POSTED, RETRACTED, standbys], &[TAKEN, GAVE_UP]);
    assert_eq!(after_a_failover, (Told::Elsewhere, Err(Hold::MayBePaidEarlier)));
}

#[test]
fn one_whose_payment_was_given_up_and_still_stood_is_owed_and_is_paid_by_hand() {
    assert_eq!(at_successors(&[POSTED], &[TAKEN, GAVE_UP]), (Told::Nobody, Err(Hold::MayBePaidEarlier)));
}

#[test]
fn one_that_other_books_may_have_paid_gets_none() {
    let others = (0..300).map(|reference| Payment { sequence: 9, reference, is_retraction: false });
    let crowded = Vec::from_iter([RETRACTED].into_iter().chain(others));
    let doubts: [(&[Payment], &[&str]); 5] = [
        (&[], &[]),
        (&[POSTED, RETRACTED], &[TAKEN]),
        (&[], &[TAKEN, r#"{"retracted_elsewhere":0}"#]),
        (&[], &[TAKEN, r#"{"paid_elsewhere":0}"#]),
        (&crowded, &[TAKEN, GAVE_UP]),
    ];
    for (payments, lines) in doubts {
        assert_eq!(at_successors(payments, lines).1, Err(Hold::MayBePaidEarlier), "{lines:?}");
    }
}

#[test]
fn an_estate_that_lacks_a_payment_is_too_old_unless_it_is_of_format_1() {
    let (stage, estate) = old_venue(&[]);
    let mut books = books(&stage, &[TAKEN, PAY]);
    assert_eq!(books.succeed(&estate, Default::default()), Err(BooksError::OldEstate), "it would be owed again");

    let of_format_1 = Estate { format: 1, ..estate.clone() };
    assert_eq!(books.succeed(&of_format_1, Default::default()), Ok(()), "that paid on a stalled ledger");
    let (successor, report) = (stage.successor(estate), Report::default());
    let review = Review::new(&successor.ledger, &books, &report, Course::Moving);
    assert_eq!(review.may_issue(&review.item(0).unwrap()), Err(Hold::PaidEarlier));
}

#[test]
fn a_deposit_from_before_references_is_not_credited_again_under_one() {
    let (mut stage, deposit) = (Stage::opened(), Transfer { direction: Direction::Deposit, ..WITHDRAWAL });
    stage.block(vec![stage.transfer(deposit)]);
    stage.slots(3);
    stage.until(|ledger| ledger.backlog() == 0);
    let mut estate = Estate { format: 3, since_format_3: Default::default(), ..stage.ledger.estate().unwrap() };
    let find = |estate: &Estate, transfer| {
        let (ledger, mut books) = (stage.successor(estate.clone()).ledger, books(&stage, &[TAKEN]));
        let deposits = books.deposits(&ledger, NamingKey::of(&stage.keyring.custodian()));
        deposits.find(&mut books, transfer, &"wire".parse().unwrap())
    };
    assert_eq!(find(&estate, deposit), Err(Clash::Twin(estate.money.settled[0].instructed)));
    assert_eq!(find(&estate, Transfer { amount: 6, ..deposit }), Ok(None));
    (estate.money.settled, estate.money.forgotten) = (Vec::new(), 1);
    assert_eq!(find(&estate, deposit), Err(Clash::Lacking(1)), "the books lack it, and the ledger has forgotten it");
}
