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
}

impl Folder {
    fn give_up(&mut self) {
        self.posting.take().into_iter().for_each(|payment| self.books.note_given_up(payment));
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

/// Gives how many times "Pay" was said.
fn play(seed: u64) -> usize {
    let (mut stage, mut books, mut rng) = (Stage::opened(), Books::default(), ChaCha8Rng::seed_from_u64(seed));
    let [other, sequence] = [(); 2].map(|()| withdraw(&mut stage, &mut books));
    let mut folders = vec![Folder { books, posting: None }; 3];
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
            95..98 => *folder = Folder { books: backup, posting: None },
            // So many other payments follow that the ledger forgets what it may.
            98.. => {
                let references = Vec::from_iter((0..130).map(|_| rng.random()));
                let pair = |reference| {
                    [false, true].map(|is_retraction| Payment { sequence: other, reference, is_retraction })
                };
                land(&mut stage, references.into_iter().flat_map(pair));
            }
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
