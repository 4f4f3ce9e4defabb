//! Commands pay one withdrawal from copies of the books, side by side, and are cut short at any step.

#![allow(clippy::unwrap_used, reason = "these are tests")]

use qm_audit::Report;
use qm_custody::{Books, Course, Review, Step, Told};
use qm_ledger::testing::Stage;
use qm_market::{Account, Direction, Holding, TraderId, Transfer};
use qm_protocol::{Command, Payment, Transaction};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// A copy of the custodian's folder, and the payment that a command in it is waiting for.
#[derive(Clone)]
struct Folder {
    books: Books,
    posting: Option<Payment>,
    sent_after: Option<Payment>,
}

impl Folder {
    fn give_up(&mut self) {
        self.posting.take().into_iter().for_each(|payment| self.books.note_given_up(payment, self.sent_after));
    }
}

fn withdraw(stage: &mut Stage, books: &mut Books) -> u64 {
    let (account, direction) = (Account::Trader(TraderId(0)), Direction::Withdrawal);
    let transfer = Command::Transfer(Transfer { account, holding: Holding::Cash, amount: 1, direction });
    let number = stage.ledger.next_instruction();
    assert_eq!(stage.block(vec![stage.instruct(transfer, &[stage.keyring.trader(0)])]).rejected, []);
    books.note_taken(number);
    stage.slots(1);
    number
}

fn land(stage: &mut Stage, payments: impl IntoIterator<Item = Payment>) {
    let (key, venue) = (stage.keyring.custodian().identity, stage.venue.id);
    stage.block(payments.into_iter().map(|payment| Transaction::Payment(key.sign(&venue, payment))).collect());
}

/// Posts and retracts payments of another withdrawal. After 130 the ledger has forgotten all that it may.
fn crowd_out(stage: &mut Stage, sequence: u64, rng: &mut ChaCha8Rng, count: usize) {
    let pair = |reference| [false, true].map(|is_retraction| Payment { sequence, reference, is_retraction });
    land(stage, (0..count).map(|_| rng.random()).flat_map(pair));
}

/// Gives how many times "Pay" was said.
fn play(seed: u64) -> usize {
    let (mut stage, mut books, mut rng) = (Stage::opened(), Books::default(), ChaCha8Rng::seed_from_u64(seed));
    let [other, sequence] = [(); 2].map(|()| withdraw(&mut stage, &mut books));
    let mut folders = vec![Folder { books, posting: None, sent_after: None }; 3];
    let (mut in_flight, mut said, report) = (Vec::new(), 0, Report::default());
    for _ in 0..80 {
        let backup = folders[rng.random_range(0..3)].books.clone();
        let folder = &mut folders[rng.random_range(0..3)];
        match rng.random_range(0..100) {
            0..45 if folder.posting.is_some() && folder.posting == stage.ledger.payment(sequence) => {
                folder.posting = None;
                folder.books.note_paid(sequence);
                said += 1;
            }
            0..45 => {
                folder.give_up();
                match folder.books.step_to_pay(&stage.ledger, sequence) {
                    Step::Retract(retraction) => in_flight.push(retraction),
                    Step::Post => {
                        folder.posting = Some(Payment { sequence, reference: rng.random(), is_retraction: false });
                        folder.sent_after = stage.ledger.last_payment();
                        in_flight.extend(folder.posting);
                    }
                    Step::Repeat => {
                        folder.books.note_paid(sequence);
                        said += 1;
                    }
                }
            }
            45..80 if !in_flight.is_empty() => {
                land(&mut stage, [in_flight.remove(rng.random_range(0..in_flight.len()))])
            }
            80..92 => folder.give_up(),
            92..95 => folder.posting = None,
            95..98 => *folder = Folder { books: backup, posting: None, sent_after: None },
            98.. => crowd_out(&mut stage, other, &mut rng, 130),
            _ => {}
        }
        for Folder { books, .. } in &folders {
            let item = Review::new(&stage.ledger, books, &report, Course::Moving).item(sequence).unwrap();
            let is_plainly_owed = item.told == Told::Nobody && !item.books_may_be_behind;
            assert!(said == 0 || !is_plainly_owed, "seed {seed}: a copy would pay it again, with no doubt");
        }
    }
    said
}

#[test]
fn once_any_copy_of_the_books_has_said_to_pay_none_has_it_as_plainly_owed() {
    let repeated = (0..200).filter(|&seed| play(seed) > 1).count();
    assert!(repeated > 100, "only {repeated} schedules said it more than once");
}

#[test]
fn a_payment_that_was_held_up_across_anothers_pay_is_in_doubt_however_many_follow() {
    for count in 125..131 {
        let (mut stage, mut books, mut rng) = (Stage::opened(), Books::default(), ChaCha8Rng::seed_from_u64(0));
        let [other, sequence] = [(); 2].map(|()| withdraw(&mut stage, &mut books));
        let [held_up, paid] = [1, 2].map(|reference| Payment { sequence, reference, is_retraction: false });
        assert_eq!(books.step_to_pay(&stage.ledger, sequence), Step::Post);
        books.note_given_up(held_up, stage.ledger.last_payment());
        land(&mut stage, [paid, Payment { is_retraction: true, ..paid }, held_up]);
        crowd_out(&mut stage, other, &mut rng, count);
        let item = Review::new(&stage.ledger, &books, &Report::default(), Course::Moving).item(sequence).unwrap();
        assert!(item.told != Told::Nobody || item.books_may_be_behind, "after {count} it is plainly owed");
    }
}
