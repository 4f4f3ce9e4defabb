//! What the custodian has left to pay when the venue is over.
//!
//! All that came in is in a final balance, is owed, or has been paid. For each holding:
//!
//! ```text
//! opening + deposits = balances + owed + paid - overpaid
//! ```
//!
//! A withdrawal that was paid and then voided by a halt is back in its owner's balance, and is taken off that again. What
//! the balance does not cover was overpaid.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use qm_audit::Report;
use qm_gateway::Listing;
use qm_ledger::Ledger;
use qm_market::{Account, Balances, Direction, Holding, Transfer};
use qm_node::FinalBalances;

use super::books::{Books, Fate, MAY_BE_BEHIND, PAID_ELSEWHERE};
use super::consent::describe_transfer;

pub struct WindingUp {
    /// What each account is to be given, besides what is owed for its transfers.
    pub balances: BTreeMap<Account, Balances>,
    /// For each transfer but the deposits that were credited, what became of it.
    pub lines: Vec<String>,
    sums: BTreeMap<Holding, Sums>,
}

#[derive(Default)]
struct Sums {
    deposits: u64,
    owed: u64,
    paid: u64,
    overpaid: u64,
}

impl WindingUp {
    /// `report` is that of the custodian's auditor.
    pub fn new(ledger: &Ledger, read: &FinalBalances, books: &Books, report: &Report) -> Self {
        let (venue, listing) = (ledger.venue(), Listing::of(&ledger.venue().genesis));
        let mut balances = BTreeMap::from_iter(read.balances.iter().cloned());
        let mut totals = BTreeMap::from_iter(Holding::all(venue.genesis.limits.assets).map(|it| (it, Sums::default())));
        let (mut fates, mut lines) = (books.fates(ledger), Vec::new());
        fates.extend(read.late_verdicts.iter().map(|it| (it.instructed.sequence, (it.instructed, Fate::of(it)))));
        let elsewhere = books.last_given_elsewhere(ledger);
        for (number, (instructed, fate)) in fates {
            let Transfer { account, holding, amount, direction } = instructed.transfer;
            let sums = totals.entry(holding).or_default();
            if direction == Direction::Deposit {
                sums.deposits += amount;
            }
            let is_paid = books.is_paid(ledger, number);
            let mut words = match (direction, fate, is_paid) {
                (Direction::Deposit, Fate::Done(_), _) => continue,
                (Direction::Deposit, ..) => {
                    sums.owed += amount;
                    "OWED, as it was never applied".into()
                }
                (Direction::Withdrawal, Fate::Done(slot), true) => {
                    sums.paid += amount;
                    let told = if books.has_paid(number) { ", and you were told to pay it" } else { "" };
                    format!("PAID. It was debited in slot {slot}{told}")
                }
                (Direction::Withdrawal, Fate::Done(slot), false) => {
                    sums.owed += amount;
                    let mut words =
                        format!("OWED. It was debited in slot {slot}, and no command here has said to pay it");
                    if elsewhere >= Some(number) {
                        words += &format!(". {MAY_BE_BEHIND}");
                    }
                    if let Err(why) = report.vouches_for(slot) {
                        words += &format!(". NOT VERIFIED: {why}");
                    }
                    words
                }
                (Direction::Withdrawal, _, true) => {
                    let held = balances.entry(account).or_default();
                    let covered = held.get(holding).min(amount);
                    held.set(holding, held.get(holding) - covered);
                    sums.paid += amount;
                    sums.overpaid += amount - covered;
                    let [taken, short] = [covered, amount - covered].map(|it| listing.amount(holding, it));
                    let words = format!("PAID, and then voided. So {taken} is taken off its balance in this table");
                    if covered == amount { words } else { format!("{words}, and {account} OWES YOU {short}") }
                }
                (Direction::Withdrawal, Fate::NotCovered(_), false) => "NOT COVERED".into(),
                (Direction::Withdrawal, Fate::Void, false) if elsewhere >= Some(number) => {
                    format!("never applied, or voided. {MAY_BE_BEHIND}")
                }
                (Direction::Withdrawal, _, false) => "never applied".into(),
            };
            if is_paid && !books.has_paid(number) {
                words += &format!(". {PAID_ELSEWHERE}");
            }
            lines.push(format!("{}: {words}.", describe_transfer(venue, &instructed)));
        }
        lines.extend(books.displaced(ledger).iter().map(|signed| books.describe_displaced(ledger, signed)));
        for instructed in books.unsent(ledger) {
            let advice = match instructed.transfer.direction {
                Direction::Deposit => "If you have the money, give it back",
                Direction::Withdrawal => "Pay nothing for it",
            };
            let what = describe_transfer(venue, &instructed);
            lines.push(format!("{what}: NOT ON THE LEDGER, and in none of these sums. {advice}."));
        }
        Self { balances, lines, sums: totals }
    }

    /// The sum for each holding, in words. It fails if one does not add up.
    pub fn add_up(&self, ledger: &Ledger) -> Result<Vec<String>> {
        let (genesis, listing) = (&ledger.venue().genesis, Listing::of(&ledger.venue().genesis));
        let add_up = |(&holding, &Sums { deposits, owed, paid, overpaid }): (&Holding, &Sums)| {
            let (opening, held) = (genesis.total(holding), self.balances.values().map(|it| it.get(holding)).sum());
            let adds_up = opening + deposits + overpaid == held + owed + paid;
            let [opening, deposits, held, owed, paid, overpaid] =
                [opening, deposits, held, owed, paid, overpaid].map(|amount| listing.amount(holding, amount));
            let name = listing.holding(holding);
            let came = format!("opening {opening} + deposits {deposits}");
            let went = format!("balances {held} + owed {owed} + paid {paid} - overpaid {overpaid}");
            ensure!(adds_up, "{name} does not add up: {came} is not {went}");
            Ok(format!("{name}: {came} = {went}"))
        };
        self.sums.iter().map(add_up).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use qm_ledger::Instructed;
    use qm_ledger::testing::Stage;
    use qm_market::{Slot, TraderId};
    use qm_protocol::{Accusation, Command};
    use tempfile::TempDir;

    use super::*;

    const TRADER: Account = Account::Trader(TraderId(0));

    fn transfer(stage: &mut Stage, direction: Direction, amount: u64) {
        let owner = Vec::from_iter((direction == Direction::Withdrawal).then(|| stage.keyring.trader(0)));
        let transfer = Transfer { account: TRADER, holding: Holding::Cash, amount, direction };
        stage.block(vec![stage.instruct(Command::Transfer(transfer), &owner)]);
        stage.slots(2);
    }

    /// Every account has its opening 1,000, but for the trader. Gives the trader's balance, and all that is said.
    fn wind_up(stage: &Stage, books: &Books, cash: u64) -> Result<(u64, String)> {
        let opening = |account| Balances { cash: if account == TRADER { cash } else { 1000 }, ..Balances::default() };
        let balances = stage.ledger.accounts().map(|(account, _)| (account, opening(account))).collect();
        let read = FinalBalances { balances, late_verdicts: Vec::new(), wrong: Default::default() };
        let wound = WindingUp::new(&stage.ledger, &read, books, &Report::default());
        let sums = wound.add_up(&stage.ledger)?;
        Ok((wound.balances[&TRADER].cash, [wound.lines, sums].concat().join("\n")))
    }

    #[test]
    fn a_withdrawal_that_is_debited_is_paid_or_owed_and_the_sums_fit_no_other_balance() {
        let (mut stage, folder) = (Stage::opened(), TempDir::new().unwrap());
        let mut books = Books::open(folder.path(), &stage.venue).unwrap();
        transfer(&mut stage, Direction::Withdrawal, 100);
        transfer(&mut stage, Direction::Withdrawal, 200);
        transfer(&mut stage, Direction::Deposit, 50);
        books.note_paid(0);
        let (cash, said) = wind_up(&stage, &books, 750).unwrap();
        assert!(cash == 750 && said.contains("1.00 cash from trader 0: PAID"), "{said}");
        assert!(said.contains("2.00 cash from trader 0: OWED") && said.contains("NOT VERIFIED"), "{said}");
        assert!(said.contains("opening 80.00 + deposits 0.50 = balances 77.50 + owed 2.00 + paid 1.00"), "{said}");
        assert!(wind_up(&stage, &books, 751).is_err());
    }

    #[test]
    fn a_deposit_that_was_cut_short_stays_listed_when_another_instruction_takes_its_number() {
        let (mut stage, folder) = (Stage::opened(), TempDir::new().unwrap());
        let mut books = Books::open(folder.path(), &stage.venue).unwrap();
        let mut sign = |sequence, amount, reference| {
            let transfer = Transfer { account: TRADER, holding: Holding::Cash, amount, direction: Direction::Deposit };
            books.note_signed(Instructed { sequence, transfer, reference });
        };
        // Number 0 goes to another deposit, 1 to no transfer, 2 to a rival's equal deposit, and 3 to a repeat.
        for (sequence, amount) in [(0, 7000), (0, 7000), (1, 8000), (2, 200), (3, 300)] {
            sign(sequence, amount, 77);
        }
        transfer(&mut stage, Direction::Deposit, 100);
        stage.block(vec![stage.instruct(Command::SetFloor(3), &[])]);
        transfer(&mut stage, Direction::Deposit, 200);
        transfer(&mut stage, Direction::Deposit, 300);
        for number in [0, 3] {
            books.note_signed(books.fate(&stage.ledger, number).unwrap().0);
        }
        let (_, said) = wind_up(&stage, &books, 1600).unwrap();
        let listed = Vec::from_iter(said.lines().filter(|line| line.contains("TAKEN")));
        assert_eq!(listed.len(), 3, "{said}");
        let expected = [("NEVER TAKEN", " 70.00 cash"), ("NEVER TAKEN", " 80.00 cash"), ("TAKEN ONCE", " 2.00 cash")];
        for (line, (fate, amount)) in listed.iter().zip(expected) {
            assert!(line.starts_with(fate) && line.contains(amount), "{said}");
        }
    }

    /// They were copied after it was cut short, and lack the reference of its repeat.
    #[test]
    fn old_books_do_not_say_of_a_deposit_that_was_repeated_and_credited_that_it_was_never_taken() {
        let (mut stage, folder) = (Stage::opened(), TempDir::new().unwrap());
        let mut backup = Books::open(folder.path(), &stage.venue).unwrap();
        transfer(&mut stage, Direction::Deposit, 50);
        let repeat = backup.fate(&stage.ledger, 0).unwrap().0;
        backup.note_signed(Instructed { reference: !repeat.reference, ..repeat });
        let (_, said) = wind_up(&stage, &backup, 1050).unwrap();
        assert!(!said.contains("NEVER TAKEN") && said.contains("nothing more is owed"), "{said}");
    }

    /// Gives books that were copied just after the ledger took a withdrawal. The real ones went on to say "pay".
    fn backup_before_a_payment(stage: &mut Stage, folder: &TempDir) -> Books {
        let mut backup = Books::open(folder.path(), &stage.venue).unwrap();
        transfer(stage, Direction::Withdrawal, 100);
        backup.note_signed(stage.ledger.settled_transfers().next().unwrap().instructed);
        backup
    }

    #[test]
    fn books_that_lack_a_later_instruction_are_said_to_be_behind() {
        let (mut stage, folder) = (Stage::opened(), TempDir::new().unwrap());
        let mut backup = backup_before_a_payment(&mut stage, &folder);
        assert!(!wind_up(&stage, &backup, 900).unwrap().1.contains("BEHIND"));
        transfer(&mut stage, Direction::Deposit, 50);
        assert!(wind_up(&stage, &backup, 950).unwrap().1.contains("BEHIND"));

        // They are put back and used, and only what came before the hole stays in doubt.
        transfer(&mut stage, Direction::Withdrawal, 200);
        backup.note_taken(2);
        let (_, said) = wind_up(&stage, &backup, 750).unwrap();
        assert!(said.matches("BEHIND").count() == 1 && said.lines().next().unwrap().contains("BEHIND"), "{said}");
    }

    #[test]
    fn a_withdrawal_that_was_paid_after_the_last_backup_of_the_books_is_not_owed() {
        let (mut stage, folder) = (Stage::opened(), TempDir::new().unwrap());
        let backup = backup_before_a_payment(&mut stage, &folder);
        stage.block(vec![stage.payment(0)]);
        let (_, said) = wind_up(&stage, &backup, 900).unwrap();
        assert!(!said.contains("OWED") && said.contains("owed 0.00 + paid 1.00"), "it would be paid twice: {said}");
    }

    /// Only the books could be told of it.
    #[test]
    #[should_panic(expected = "it would be paid twice")]
    fn nor_one_that_was_paid_while_the_ledger_was_stalled() {
        let (mut stage, folder) = (Stage::opened(), TempDir::new().unwrap());
        let backup = backup_before_a_payment(&mut stage, &folder);
        let (_, said) = wind_up(&stage, &backup, 900).unwrap();
        assert!(!said.contains("OWED"), "it would be paid twice: {said}");
    }

    #[test]
    fn a_withdrawal_that_was_paid_and_then_voided_is_not_given_back() {
        let (mut stage, folder) = (Stage::opened(), TempDir::new().unwrap());
        let mut books = Books::open(folder.path(), &stage.venue).unwrap();
        let accusation = Arc::new(Accusation::FalseProof(stage.false_proofs(Slot(1)).remove(0)));
        transfer(&mut stage, Direction::Withdrawal, 600);
        transfer(&mut stage, Direction::Deposit, 900);
        transfer(&mut stage, Direction::Withdrawal, 700);
        books.note_verdicts(&stage.ledger);
        for validator in [0, 1] {
            stage.block(vec![stage.finding(validator, &accusation, true)]);
        }
        books.note_paid(0);
        let (cash, said) = wind_up(&stage, &books, 1000).unwrap();
        assert!(cash == 400 && said.contains("7.00 cash from trader 0: never applied"), "{said}");
        books.note_paid(2);
        let (cash, said) = wind_up(&stage, &books, 1000).unwrap();
        assert!(cash == 0 && said.contains("trader 0 OWES YOU 3.00"), "{said}");
        assert!(said.contains("balances 70.00 + owed 9.00 + paid 13.00 - overpaid 3.00"), "{said}");

        // A halted ledger still takes a payment, which books that are lost then lack.
        stage.block(vec![stage.payment(0)]);
        assert_eq!(wind_up(&stage, &Books::open(folder.path(), &stage.venue).unwrap(), 1000).unwrap().0, 400);
    }
}
