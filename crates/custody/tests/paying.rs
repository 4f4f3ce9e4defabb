//! Two copies of the custodian's folder give the same transfers, and are killed, frozen and restored at every step.

#![allow(clippy::unwrap_used, reason = "these are tests")]

use std::collections::BTreeMap;
use std::sync::Arc;

use qm_audit::Report;
use qm_custody::{Books, Clash, Course, Fate, Hold, Review};
use qm_ledger::Ledger;
use qm_ledger::testing::{BLOCK_TIME, Stage};
use qm_market::{Account, Direction, Holding, Slot, TraderId, Transfer};
use qm_primitives::Time;
use qm_protocol::*;

const TRADER: Account = Account::Trader(TraderId(0));
const DEPOSIT: Transfer =
    Transfer { account: TRADER, holding: Holding::Cash, amount: 70, direction: Direction::Deposit };
const WIRE: &str = "wire 4471";

/// The venue, the transactions on their way to it, and a bank that keeps each voucher's id as a unique key.
struct World {
    stage: Stage,
    terms: PaymentTerms,
    in_flight: Vec<Transaction>,
    bank: BTreeMap<String, Voucher>,
}

/// A script that gives the deposit, and then the withdrawal, and takes the voucher to the bank.
struct Script {
    books: Books,
    /// As far as it has read.
    ledger: Ledger,
    next: Step,
}

#[derive(Clone, Debug, PartialEq)]
enum Step {
    Find(Direction),
    Send(Direction, Transaction),
    Issue(u64),
    Pay(Voucher),
    Done,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    Kill,
    Freeze,
    /// It is killed, and its folder goes back to before it began.
    Restore,
}

fn verified() -> Report {
    Report { covered: [0..=9999].into(), ..Report::default() }
}

fn reference(text: &str) -> qm_custody::Reference {
    text.parse().unwrap()
}

fn find(
    books: &mut Books,
    ledger: &Ledger,
    key: NamingKey,
    transfer: Transfer,
    text: &str,
) -> Result<Option<qm_ledger::Instructed>, Clash> {
    books.deposits(ledger, key).find(books, transfer, &reference(text))
}

impl World {
    fn new(stage: Stage) -> Self {
        let payee = Payee { text: "DE89 3704".into(), salt: [3; 16] };
        let (holding, expires) = (Holding::Cash, Time(u64::MAX));
        let withdrawal = Withdrawal { account: TRADER, holding, amount: 30, number: 0, payee: payee.digest(), expires };
        let terms = PaymentTerms { venue: stage.venue.id, withdrawal, payee };
        Self { stage, terms, in_flight: Vec::new(), bank: BTreeMap::new() }
    }

    /// It takes what is in flight, or else debits and countersigns.
    fn go_on(&mut self) {
        if !self.in_flight.is_empty() {
            self.stage.block(std::mem::take(&mut self.in_flight));
        } else {
            let is_debited = |ledger: &Ledger, number| {
                Books::default().fate(ledger, number).is_some_and(|it| matches!(it.1, Fate::Done(_)))
            };
            self.stage.until(|ledger| ledger.vouchers().keys().all(|&number| is_debited(ledger, number)));
            self.stage.block(self.stage.countersignatures());
        }
    }

    fn start(&self, disk: &str) -> Script {
        let books = Books::parse(disk.as_bytes(), self.stage.venue.id).unwrap();
        Script { books, ledger: self.stage.ledger.clone(), next: Step::Find(Direction::Deposit) }
    }

    /// A step acts on what was read before it, however long ago that was.
    fn step(&mut self, script: &mut Script, disk: &mut String) {
        let (Script { books, ledger, next }, custodian) = (script, self.stage.keyring.custodian());
        let (key, venue) = (NamingKey::of(&custodian), ledger.venue().id);
        *next = match next.clone() {
            Step::Find(direction) => {
                let (found, command, owner) = if direction == Direction::Deposit {
                    let deposit = Deposit {
                        account: TRADER,
                        holding: Holding::Cash,
                        amount: 70,
                        name: reference(WIRE).name(key),
                    };
                    books.note_reference(deposit.name, &reference(WIRE));
                    (find(books, ledger, key, DEPOSIT, WIRE), Command::Deposit(deposit), None)
                } else {
                    let owner = Some(self.stage.keyring.trader(0).identity);
                    (books.find_withdrawal(ledger, &self.terms), Command::Withdraw(self.terms.withdrawal), owner)
                };
                match found.unwrap() {
                    Some(_) if direction == Direction::Deposit => Step::Find(Direction::Withdrawal),
                    Some(taken) => Step::Issue(taken.sequence),
                    None => {
                        let instruction = Instruction::new(ledger.next_instruction(), command);
                        books.note_signed(instruction.instructed().unwrap());
                        let consents = Vec::from_iter(owner.map(|owner| instruction.consent(&venue, &owner)));
                        let instruction = custodian.identity.sign(&venue, instruction);
                        Step::Send(direction, Transaction::Instruction { instruction, consents })
                    }
                }
            }
            Step::Send(direction, transaction) => {
                self.in_flight.push(transaction);
                Step::Find(direction)
            }
            Step::Issue(number) => {
                books.note_verdicts(ledger);
                match Review::new(ledger, books, &verified(), Course::Moving).voucher(
                    number,
                    &self.terms,
                    &custodian.identity,
                ) {
                    Ok(voucher) => Step::Pay(voucher),
                    Err(Hold::NotDebited | Hold::Uncountersigned(_)) => Step::Issue(number),
                    Err(hold) => panic!("it is left in doubt: {hold:?}"),
                }
            }
            Step::Pay(voucher) => {
                let posts = self.stage.ledger.posts();
                let id = voucher.check(&posts.custodian, &posts.auditors).unwrap();
                assert_eq!(*self.bank.entry(id.to_string()).or_insert(voucher.clone()), voucher);
                Step::Done
            }
            Step::Done => Step::Done,
        };
        books.write_with(|lines| std::fmt::Write::write_str(disk, lines)).unwrap();
    }

    /// The last step's transaction stays in flight.
    fn run(&mut self, script: &mut Script, disk: &mut String, steps: usize) {
        for nth in 0..steps {
            if nth > 0 && matches!(script.next, Step::Find(_) | Step::Issue(_)) {
                self.go_on();
                script.ledger = self.stage.ledger.clone();
            }
            self.step(script, disk);
        }
    }

    fn finish(&mut self, mut script: Script, disk: &mut String) {
        self.run(&mut script, disk, 20);
        assert_eq!(script.next, Step::Done);
    }

    fn assert_each_was_made_once(&self, case: &str) {
        let ledger = &self.stage.ledger;
        let moved = ledger.settled_transfers().map(|it| (it.instructed.transfer, it.took_effect));
        assert_eq!(Vec::from_iter(moved), [(DEPOSIT, true), (self.terms.withdrawal.transfer(), true)], "{case}");
        assert_eq!(ledger.queued_transfers(), [], "{case}");
        assert_eq!(Vec::from_iter(self.bank.values().map(|paid| &paid.terms)), [&self.terms], "{case}");
    }

    fn succeed(&mut self, disks: &mut [&mut String]) {
        let (estate, old) = (self.stage.ledger.estate().unwrap(), self.stage.venue.id);
        let next = self.stage.successor(estate.clone());
        for disk in disks {
            let mut books = Books::parse(disk.as_bytes(), old).unwrap();
            books.succeed(&estate, next.venue.id).unwrap();
            books.write_with(|lines| std::fmt::Write::write_str(*disk, lines)).unwrap();
        }
        self.stage = next.open();
    }
}

#[test]
fn each_transfer_is_made_once_wherever_two_custodians_are_killed_frozen_or_restored() {
    // The cases share most of their blocks.
    qm_primitives::remembering_checks(cut_both_at_every_step);
}

fn cut_both_at_every_step() {
    const STEPS: usize = 8;
    let faults = [Fault::Kill, Fault::Freeze, Fault::Restore];
    let cuts = Vec::from_iter(faults.into_iter().flat_map(|fault| (0..=STEPS).map(move |steps| (fault, steps))));
    let opened = Stage::new(|it| it.auditors = 2).open();
    for case in cuts.iter().flat_map(|&first| cuts.iter().map(move |&second| [first, second])) {
        let (mut world, mut disks) = (World::new(opened.clone()), [String::new(), String::new()]);
        let mut frozen = Vec::new();
        for (nth, (fault, steps)) in case.into_iter().enumerate() {
            let mut script = world.start(&disks[nth]);
            world.run(&mut script, &mut disks[nth], steps);
            assert!(steps < STEPS || script.next == Step::Done, "no fault comes after the last step");
            match fault {
                Fault::Kill => {}
                Fault::Freeze => frozen.push((nth, script)),
                Fault::Restore => disks[nth].clear(),
            }
        }
        // Somebody else's instruction takes the number of any that is in flight.
        world.stage.block(vec![world.stage.instruct(Command::SetFloor(3), &[])]);
        for disk in &mut disks {
            world.finish(world.start(disk), disk);
        }
        for (nth, script) in frozen {
            world.finish(script, &mut disks[nth]);
        }
        world.go_on();
        world.assert_each_was_made_once(&format!("{case:?}"));
        for disk in disks {
            let (books, ledger) = (world.start(&disk).books, &world.stage.ledger);
            assert!(books.unaccepted(ledger).is_empty() && books.displaced(ledger).is_empty(), "{case:?}");
        }
    }
}

#[test]
fn a_withdrawal_that_was_paid_and_then_voided_is_debited_again_by_a_successor_and_paid_once() {
    let stage = Stage::new(|it| it.terms.challenge_slots = 120).open();
    let (mut world, mut disk, mut backup) = (World::new(stage), String::new(), String::new());
    let accusation = Arc::new(Accusation::FalseProof(world.stage.false_proofs(Slot(1)).remove(0)));
    world.finish(world.start(&disk), &mut disk);
    for validator in [0, 1] {
        world.stage.block(vec![world.stage.finding(validator, &accusation, true)]);
    }
    let Script { books, ledger, .. } = world.start(&disk);
    let (report, key) = (verified(), world.stage.keyring.custodian().identity);
    assert_eq!(books.fate(&ledger, 1).unwrap().1, Fate::Void);
    assert_eq!(
        Review::new(&ledger, &books, &report, Course::Moving).voucher(1, &world.terms, &key),
        Err(Hold::NotDebited)
    );

    world.succeed(&mut [&mut disk, &mut backup]);
    for disk in [&mut disk, &mut backup] {
        world.finish(world.start(disk), disk);
    }
    world.assert_each_was_made_once("after the succession");
}

#[test]
fn a_name_with_other_terms_is_refused_and_a_reference_outlasts_the_custodians_key() {
    let (mut world, mut disk) = (World::new(Stage::opened()), String::new());
    world.finish(world.start(&disk), &mut disk);
    let Script { mut books, ledger, .. } = world.start(&disk);
    let (taken, heir) = (books.fate(&ledger, 0).unwrap().0, NamingKey::of(&world.stage.keyring.trader(20)));
    assert_eq!(find(&mut books, &ledger, heir, DEPOSIT, WIRE), Ok(Some(taken)));
    assert_eq!(find(&mut books, &ledger, heir, Transfer { amount: 71, ..DEPOSIT }, WIRE), Err(Clash::Reference(taken)));
    assert_eq!(find(&mut books, &ledger, heir, DEPOSIT, "wire 4472"), Ok(None));

    let payee = Payee { text: "a thief".into(), ..world.terms.payee.clone() };
    assert_eq!(books.find_withdrawal(&ledger, &PaymentTerms { payee, ..world.terms.clone() }), Err(Clash::Number));
    let elsewhere = PaymentTerms { venue: Default::default(), ..world.terms.clone() };
    assert_eq!(books.find_withdrawal(&ledger, &elsewhere), Err(Clash::Venue));
}

/// The books' lines are as 671bc2d0 wrote them: it named a deposit by its reference with the spaces in.
#[test]
fn a_reference_that_format_4_stored_is_known_in_any_spacing_and_each_of_two_spellings_keeps_its_own_deposit() {
    let (mut world, mut disk) = (World::new(Stage::opened()), String::new());
    let key = NamingKey::of(&world.stage.keyring.custodian());
    for text in ["RF18 5390 0754", "INV 1 23", "INV 12 3", "wire \u{61c}7"] {
        let name = key.name(text);
        let deposit = Command::Deposit(Deposit { account: TRADER, holding: Holding::Cash, amount: 70, name });
        world.stage.block(vec![world.stage.instruct(deposit, &[])]);
        disk += &qm_custody::checked::line(&serde_json::json!({"reference": {"name": name, "text": text}}));
    }
    world.stage.slots(6);
    world.stage.until(|ledger| ledger.backlog() == 0);
    world.succeed(&mut [&mut disk]);
    let Script { mut books, ledger, .. } = world.start(&disk);
    let found = ["RF1853900754", "RF18 5390 0754", "INV 1 23", "INV  12 3", "INV123", "wire 7", "wire 8"]
        .map(|text| find(&mut books, &ledger, key, DEPOSIT, text).unwrap().map(|it| it.sequence));
    assert_eq!(found, [Some(0), Some(0), Some(1), Some(2), Some(1), Some(3), None]);
    let mut lost = Books::default();
    assert!(find(&mut lost, &ledger, key, DEPOSIT, "RF1853900754").is_err_and(Clash::may_be_a_repeat));
}

#[test]
fn lost_books_and_a_new_key_credit_no_old_deposit_again() {
    for by_decree in [true, false] {
        let (mut world, mut disk) = (World::new(Stage::opened()), String::new());
        world.finish(world.start(&disk), &mut disk);
        let heir = world.stage.keyring.trader(20);
        if by_decree {
            let (key, auditor) = (heir.identity.public(), world.stage.keyring.trader(21).identity.public());
            let decree = world.stage.decree(qm_protocol::Appointment::Custodian { key, auditor });
            world.stage.block(vec![decree]);
        } else {
            world.stage.until(|ledger| ledger.backlog() == 0);
            world.succeed(&mut [&mut disk]);
        }
        let (Script { books: mut lost, ledger, .. }, key) = (world.start(""), NamingKey::of(&heir));
        let taken = lost.fate(&ledger, 0).unwrap().0;
        assert_eq!(find(&mut lost, &ledger, key, DEPOSIT, WIRE), Err(Clash::Twin(taken)));
        assert_eq!(find(&mut lost, &ledger, key, Transfer { amount: 71, ..DEPOSIT }, "wire 4472"), Ok(None));
        assert_eq!(find(&mut world.start(&disk).books, &ledger, key, DEPOSIT, "wire 4472"), Ok(None));
    }
}

#[test]
fn transfers_that_the_ledger_has_forgotten_are_repeats_to_the_books_and_stop_an_old_copy() {
    let stage = Stage::new(|it| (it.terms.challenge_slots, it.shape.transfers) = (2, 32)).open().with_auditor();
    let (mut world, mut disk) = (World::new(stage), String::new());
    world.finish(world.start(&disk), &mut disk);
    let (mut books, stage) = (world.start(&disk).books, &mut world.stage);
    let accounts = Vec::from_iter(stage.ledger.accounts().map(|it| it.0));
    while stage.ledger.forgotten_transfers() < 2 {
        let memo = Memo { reference: 0, booked: books.note_verdicts(&stage.ledger) };
        for (&account, holding) in accounts.iter().flat_map(|it| Holding::all(2).map(move |held| (it, held))) {
            stage.now = stage.now - BLOCK_TIME;
            books.note_taken(stage.ledger.next_instruction());
            stage.block(vec![stage.instruct_with(stage.named(Transfer { account, holding, ..DEPOSIT }), &[], memo)]);
        }
        stage.slots(1);
    }
    books.write_with(|lines| std::fmt::Write::write_str(&mut disk, lines)).unwrap();
    let instructions = stage.ledger.next_instruction();
    world.finish(world.start(&disk), &mut disk);
    assert_eq!((world.stage.ledger.next_instruction(), world.bank.len()), (instructions, 1));

    let Script { books: mut lost, ledger, .. } = world.start("");
    let (key, lacking) =
        (NamingKey::of(&world.stage.keyring.custodian()), Clash::Lacking(ledger.forgotten_transfers()));
    assert_eq!(find(&mut lost, &ledger, key, DEPOSIT, WIRE), Err(lacking));
    assert_eq!(lost.find_withdrawal(&ledger, &world.terms), Err(lacking));

    // The ledger has no record for a new auditor to sign.
    let (books, stage) = (world.start(&disk).books, &mut world.stage);
    let [key, auditor, second] = [20, 21, 22].map(|it| stage.keyring.trader(it).identity);
    let issue = |ledger: &Ledger, report: &Report| {
        let review = Review::new(ledger, &books, report, Course::Moving);
        let voucher = review.renewed(1, review.voucher(1, &world.terms, &key)?, || Some(auditor.clone()))?;
        Ok(voucher.check(&ledger.posts().custodian, &ledger.posts().auditors).is_ok())
    };
    stage.block(vec![
        stage.decree(qm_protocol::Appointment::Custodian { key: key.public(), auditor: auditor.public() }),
    ]);
    assert_eq!(issue(&stage.ledger, &verified()), Ok(true));
    assert!(matches!(issue(&stage.ledger, &Report::default()), Err(Hold::Unverified(_))));
    stage.block(vec![stage.decree(qm_protocol::Appointment::SecondAuditor(second.public()))]);
    assert_eq!(issue(&stage.ledger, &verified()), Err(Hold::Superseded));
}

#[test]
fn a_voucher_passes_only_with_its_own_terms_and_every_signature() {
    let (mut world, mut disk) = (World::new(Stage::new(|it| it.auditors = 2).open()), String::new());
    world.finish(world.start(&disk), &mut disk);
    let (paid, posts) = (world.bank.values().next().unwrap(), world.stage.ledger.posts());
    let check = |change: &dyn Fn(&mut Voucher)| {
        let mut voucher = paid.clone();
        change(&mut voucher);
        voucher.check(&posts.custodian, &posts.auditors).err()
    };
    assert_eq!(check(&|it| it.terms.withdrawal.amount += 1), Some(BadVoucher::Custodian));
    assert_eq!(check(&|it| it.terms.payee.text.push('0')), Some(BadVoucher::Custodian));
    for nth in 0..2 {
        assert_eq!(check(&|it| it.countersignatures[nth] = it.countersignatures[1 - nth]), Some(BadVoucher::Auditor));
    }

    // Another voucher's countersignatures are of no use to a thief of the custodian's key.
    let mut terms = paid.terms.clone();
    terms.withdrawal.number += 1;
    let forged = Voucher::issue(terms, &world.stage.ledger.vouchers()[&1], &world.stage.keyring.custodian().identity);
    assert_eq!(check(&|it| *it = forged.clone()), Some(BadVoucher::Auditor));
}
