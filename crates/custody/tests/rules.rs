//! What may be paid, on a staged venue's ledger.

#![allow(clippy::unwrap_used, reason = "these are tests")]

use qm_audit::{Report, Unverified};
use qm_custody::{Acceptance, Books, BooksError, Course, Fate, Hold, Numbers, Review, Told};
use qm_ledger::Ledger;
use qm_ledger::testing::Stage;
use qm_market::{Account, Direction, Holding, Slot, TraderId, Transfer};
use qm_primitives::Digest;
use qm_protocol::Command;

/// Gives a transfer with the custodian's key, and from these books if there are any.
fn give(stage: &mut Stage, books: Option<&mut Books>, trader: u32, direction: Direction) {
    let owner = Vec::from_iter((direction == Direction::Withdrawal).then(|| stage.keyring.trader(trader as usize)));
    let transfer =
        Transfer { account: Account::Trader(TraderId(trader)), holding: Holding::Cash, amount: 5, direction };
    stage.block(vec![stage.instruct(stage.named(transfer), &owner)]);
    // The command is cut short before it notes the instruction as taken.
    books.into_iter().for_each(|books| books.note_signed(*stage.ledger.queued_transfers().last().unwrap()));
}

fn may_pay(stage: &Stage, books: &Books, course: Course) -> Result<(), Hold> {
    let report = Report { covered: [0..=99].into(), ..Report::default() };
    Review::new(&stage.ledger, books, &report, course).may_pay(stage.ledger.hidden_state().slot)
}

fn accept(stage: &Stage, books: &mut Books, first: u64, last: u64) -> Result<Numbers, BooksError> {
    let [by, reason, at] = ["dana", "the bank has it", "noon"].map(String::from);
    books.accept(&stage.ledger, Acceptance { first, last, by, reason, at })
}

/// A deposit and a withdrawal, which these books gave.
fn honest_venue() -> (Stage, Books) {
    let (mut stage, mut books) = (Stage::new(|it| it.auditors = 2).open(), Books::default());
    give(&mut stage, Some(&mut books), 0, Direction::Deposit);
    give(&mut stage, Some(&mut books), 1, Direction::Withdrawal);
    stage.slots(2);
    (stage, books)
}

#[test]
fn nothing_is_paid_on_a_stalled_ledger_until_the_venue_is_wound_up() {
    let (stage, books) = honest_venue();
    assert_eq!(may_pay(&stage, &books, Course::Moving), Ok(()));
    assert_eq!(may_pay(&stage, &books, Course::Stalled), Err(Hold::Stalled));
    assert_eq!(may_pay(&stage, &books, Course::Over), Ok(()));
}

#[test]
fn nothing_is_paid_on_a_result_that_the_auditor_has_not_verified() {
    let ((stage, books), report) = (honest_venue(), Report::default());
    let held = Review::new(&stage.ledger, &books, &report, Course::Moving).may_pay(Some(Slot(0)));
    assert_eq!(held, Err(Hold::Unverified(Unverified::NotYet(Slot(0)))));
}

#[test]
fn a_deposit_from_a_copy_of_the_key_holds_up_every_account_until_a_person_accepts_it() {
    let (mut stage, mut books) = honest_venue();
    give(&mut stage, None, 2, Direction::Deposit);
    let held = Err(Hold::Unaccepted([2..=2].into()));
    assert_eq!(may_pay(&stage, &books, Course::Moving), held, "while it is queued");
    stage.slots(2);
    books.note_verdicts(&stage.ledger);
    for course in [Course::Moving, Course::Over] {
        assert_eq!(may_pay(&stage, &books, course), held, "once its verdict is in the books");
    }

    assert_eq!(accept(&stage, &mut books, 0, 1), Err(BooksError::NothingToAccept));
    assert_eq!(accept(&stage, &mut books, 2, 3), Err(BooksError::NotGiven(3)));
    assert_eq!(accept(&stage, &mut books, 0, 2), Ok([2..=2].into()));
    let mut text = String::new();
    books.write_with(|lines| std::fmt::Write::write_str(&mut text, lines)).unwrap();
    let books = Books::parse(text.as_bytes(), stage.venue.id).unwrap();
    assert_eq!(may_pay(&stage, &books, Course::Moving), Ok(()));

    give(&mut stage, None, 2, Direction::Deposit);
    assert_eq!(may_pay(&stage, &books, Course::Moving), Err(Hold::Unaccepted([3..=3].into())));
}

#[test]
fn a_deposit_with_the_terms_and_number_of_one_that_was_signed_here_is_still_unknown() {
    let (mut stage, mut books) = honest_venue();
    give(&mut stage, None, 0, Direction::Deposit);
    let rival = stage.ledger.queued_transfers()[0];
    books.note_signed(qm_ledger::Instructed { reference: !rival.reference, ..rival });
    assert_eq!(books.unaccepted(&stage.ledger), [2..=2].into());
}

#[test]
fn lost_books_lack_every_deposit_and_still_learn_of_a_voucher() {
    let (mut stage, _) = honest_venue();
    stage.block(stage.countersignatures());
    stage.block(vec![stage.instruct(Command::SetFloor(3), &[])]);
    let (lost, report) = (Books::default(), Report::default());
    let review = Review::new(&stage.ledger, &lost, &report, Course::Moving);
    assert_eq!(review.unaccepted(), &[0..=0].into());
    assert_eq!(review.item(1).unwrap().told, Told::ByVoucher);
}

/// The first release wrote this file, on a venue that had been given nine instructions.
#[test]
fn books_of_format_1_open_whole() {
    let text = include_str!("format-1-books.jsonl");
    let id = "af28726ffa510d724d452a62998d6d91a05c8a5c187a4fe0ee5f6ddca4e3e97e";
    let id = Digest(std::array::from_fn(|at| u8::from_str_radix(&id[2 * at..][..2], 16).unwrap()));
    let books = Books::parse(text.as_bytes(), id).unwrap();
    assert_eq!((books.next_instruction(), books.last_slot()), (9, Some(Slot(9))));
    assert_eq!(Vec::from_iter((0..9).filter(|&number| books.has_paid(number))), [4]);
    let signed = (0..9).flat_map(|number| books.signed(number)).map(|it| (it.sequence, it.transfer.amount));
    assert_eq!(Vec::from_iter(signed), [(1, 300_000), (2, 7), (4, 123_456), (5, 1000), (6, 100), (8, 999)]);

    let fates = books.fates(&Ledger::new(Stage::new(|_| {}).venue));
    let done = |slot| Fate::Done(Slot(slot));
    let expected = [(1, done(3)), (2, done(0)), (4, done(3)), (5, Fate::NotCovered(Slot(4))), (6, done(9))];
    assert_eq!(Vec::from_iter(fates.into_iter().map(|(number, (_, fate))| (number, fate))), expected);
    assert_eq!(Books::parse(text.as_bytes(), Digest::default()).unwrap_err(), BooksError::OtherVenue);
}

#[test]
fn a_successors_books_forget_the_verdicts_that_a_halt_voided_and_are_closed_to_the_old_venue() {
    let (stage, _) = honest_venue();
    let (old, new, mut text) = (stage.venue.id, Digest([9; 32]), String::new());
    let (mut books, mut estate) = (Books::parse(&[], old).unwrap(), stage.ledger.estate().unwrap());
    books.note_verdicts(&stage.ledger);
    estate.end.void_from = Some(Slot(0));
    books.succeed(&estate, new).unwrap();
    books.write_with(|lines| std::fmt::Write::write_str(&mut text, lines)).unwrap();
    let read = Books::parse(text.as_bytes(), new).unwrap();
    assert_eq!(read.last_slot(), None);
    assert_eq!(Books::parse(text.as_bytes(), old).err(), Some(BooksError::OtherVenue));
}

#[test]
fn an_accounts_new_key_that_these_books_did_not_give_holds_up_payments_as_a_deposit_does() {
    let (mut stage, mut books) = honest_venue();
    let rekey = qm_protocol::Measure::Rekey(Account::Trader(TraderId(2)), stage.keyring.trader(20).account_keys());
    stage.block(vec![stage.measure(rekey)]);
    assert_eq!(may_pay(&stage, &books, Course::Moving), Err(Hold::Unaccepted([2..=2].into())));
    let mut cut_short = books.clone();
    for (trader, is_own) in [(21, false), (20, true)] {
        cut_short.note_new_key(2, stage.keyring.trader(trader).account_keys());
        assert_eq!(may_pay(&stage, &cut_short, Course::Moving).is_ok(), is_own);
    }
    books.note_taken(2);
    assert_eq!(may_pay(&stage, &books, Course::Moving), Ok(()));
}

#[test]
fn old_books_whose_verdict_is_not_the_ledgers_are_refused() {
    let (stage, _) = honest_venue();
    let mut settled = *stage.ledger.settled_transfers().next().unwrap();
    for expected in [Ok(()), Err(BooksError::Contradicted(0))] {
        let line = format!("{}\n", serde_json::json!({"verdict": settled}));
        assert_eq!(Books::parse(line.as_bytes(), stage.venue.id).unwrap().check_against(&stage.ledger), expected);
        settled.instructed.transfer.amount ^= 8;
    }
}

#[test]
fn no_voucher_is_issued_before_every_auditor_has_countersigned() {
    let ((mut stage, books), report) = (honest_venue(), Report { covered: [0..=99].into(), ..Report::default() });
    let may_issue = |stage: &Stage| {
        let review = Review::new(&stage.ledger, &books, &report, Course::Moving);
        review.may_issue(&review.item(1).unwrap())
    };
    for (left, signatures) in stage.countersignatures().into_iter().enumerate().rev() {
        assert_eq!(may_issue(&stage), Err(Hold::Uncountersigned(left + 1)));
        assert_eq!(books.clone().note_verdicts(&stage.ledger), 1, "the ledger must keep it for the books");
        stage.block(vec![signatures]);
    }
    assert_eq!((may_issue(&stage), books.clone().note_verdicts(&stage.ledger)), (Ok(()), 2));
}
