//! Many admissions and transfers at once: `custodian FOLDER batch`, and the work of the service.
//!
//! Every request has a name, by which the ledger or the books know a repeat. So nothing is stored of a batch: each round
//! looks the remaining requests up, and signs the next few that are new as one transaction.

use std::collections::{HashMap, VecDeque};
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Error, Result, anyhow, bail, ensure};
use qm_custody::{Clash, Deposits, Reference, is_unnamed};
use qm_home::card::Card;
use qm_home::folder::read_text;
use qm_home::output::{self, remark};
use qm_home::status_line::StatusLine;
use qm_ledger::{Instructed, Ledger};
use qm_market::{Account, Direction, MakerId, TraderId, Transfer};
use qm_protocol::{Arrival, Command, Deposit, Instruction, MOST_IN_A_BATCH, Memo, NamingKey, Payout, Transaction};
use serde::Deserialize;

use super::answers::State;
use super::{Session, read_up_to, take_turn};
use crate::operate::address::read_address;
use crate::operate::consent::{Consent, gather, read_account};
use crate::operate::{books, wording};

/// No more instructions than this are left in the ledger's queue, so that another command's does not wait long.
const QUEUED: usize = 512;
/// Other commands look for the folder's turn ten times a second.
const YIELD_EVERY: Duration = Duration::from_secs(3);
const YIELD_FOR: Duration = Duration::from_millis(250);
/// Requests that are refused, or done already, fill no batch. So a round also ends after so many, to give up the turn.
pub(super) const MOST_IN_A_ROUND: usize = 2048;
/// Auditors that keep up have countersigned well within this time of a debit.
const VOUCHERS_WITHIN: Duration = Duration::from_secs(120);

/// An account is named as `trader3`, or by the `identity` in its `public.json`.
#[derive(Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Request {
    Admit(Card),
    Payout {
        account: String,
        address: String,
        consent: Consent,
    },
    Deposit {
        account: String,
        amount: String,
        holding: String,
        reference: String,
        /// As `deposit --never-credited`.
        #[serde(default)]
        never_credited: bool,
    },
    Withdraw {
        account: String,
        amount: String,
        holding: String,
        consent: Consent,
    },
}

/// How far a request has got.
#[derive(Clone)]
pub enum Outcome {
    /// The ledger may or may not have it.
    Unsent(String),
    /// The ledger is known to lack it.
    Refused(String),
    /// It is admitted, or has its address.
    Account(Account),
    Transfer(Instructed),
}

enum Plan<'a> {
    Done(Outcome),
    Give(Command, Option<&'a Consent>),
    Credit(Deposit, Reference),
}

/// What is looked up for each request of a round.
struct Index {
    accounts: HashMap<[u8; 32], Account>,
    deposits: Deposits,
}

impl Index {
    fn account(&self, name: &str) -> Result<Account> {
        let by_key = || self.accounts.get(hex::decode(name).ok()?.as_slice()).copied();
        read_account(name)
            .or_else(by_key)
            .context("name an account as trader3 or maker0, or by the identity of one that is admitted")
    }
}

impl Session {
    pub(super) async fn batch(&mut self, file: &Path) -> Result<()> {
        self.turn = None;
        let text = read_text(file)?;
        let lines = text.trim_start_matches('\u{feff}').lines().zip(1..).filter(|(line, _)| !line.trim().is_empty());
        let read = |(line, number)| {
            serde_json::from_str(line).with_context(|| format!("nothing was sent: line {number} of {}", file.display()))
        };
        let requests = lines.map(read).collect::<Result<Vec<Request>>>()?;
        let outcomes = self.give_all(&requests, None).await;
        if self.waits
            && let Err(error) = self.await_all(&outcomes).await
        {
            remark!("WARNING: {error:#}.");
        }
        let answers = self.answers(&outcomes)?;
        output::print(&String::from_iter(answers.iter().map(|it| serde_json::json!(it).to_string() + "\n")))?;
        self.note_vouchers(&answers);
        self.write_books_if_possible();
        let failed = answers.iter().filter(|it| !it.is_good(self.waits)).count();
        ensure!(
            failed == 0,
            "{failed} of {} requests are not done: see their lines. {}",
            answers.len(),
            wording::SAFE_TO_REPEAT
        );
        Ok(())
    }

    /// Until each transfer has its verdict, and each debit its voucher, as far as those can be expected.
    async fn await_all(&mut self, outcomes: &[Outcome]) -> Result<()> {
        let numbers =
            outcomes.iter().filter_map(|it| if let Outcome::Transfer(it) = it { Some(it.sequence) } else { None });
        let numbers = std::collections::BTreeSet::from_iter(numbers);
        let decided = |ledger: &Ledger| match qm_custody::undecided(ledger).filter(|it| numbers.contains(it)).count() {
            0 => Ok(()),
            left => Err(format!("{left} transfers wait for their slots")),
        };
        self.reader.until(decided).await?;
        let is_withdrawal =
            |it: &&Outcome| matches!(it, Outcome::Transfer(it) if it.transfer.direction == Direction::Withdrawal);
        let (withdrawals, began) = (Vec::from_iter(outcomes.iter().filter(is_withdrawal).cloned()), Instant::now());
        while began.elapsed() < VOUCHERS_WITHIN && self.answers(&withdrawals)?.iter().any(|it| it.state == State::Held)
        {
            self.reader.while_awaiting(tokio::time::sleep(Duration::from_secs(1))).await?;
        }
        Ok(())
    }

    /// Sees each request onto the ledger, or says why not. Admissions go first, as each account then waits for stock.
    pub(super) async fn give_all(&mut self, requests: &[Request], patience: Option<Duration>) -> Vec<Outcome> {
        let mut left = Vec::from_iter(0..requests.len());
        left.sort_by_key(|&at| !matches!(requests[at], Request::Admit(_)));
        let (mut left, mut outcomes) = (VecDeque::from(left), vec![Outcome::Unsent(String::new()); requests.len()]);
        let (began, mut yielded, mut status) = (Instant::now(), Instant::now(), StatusLine::default());
        let given = async {
            while !left.is_empty() {
                ensure!(patience.is_none_or(|it| began.elapsed() < it), "the ledger had no room for it in time");
                status.show(&format_args!("{} of {} requests are left to send", left.len(), requests.len()));
                let before = left.len();
                self.round(requests, &mut left, &mut outcomes).await?;
                self.turn = None;
                if left.len() == before || yielded.elapsed() > YIELD_EVERY {
                    self.reader.while_awaiting(tokio::time::sleep(YIELD_FOR)).await?;
                    yielded = Instant::now();
                }
                // A signal is seen only here, if the round sent nothing.
                tokio::task::yield_now().await;
            }
            Ok(())
        };
        if let Err(error) = given.await {
            left.into_iter().for_each(|at| outcomes[at] = Outcome::Unsent(format!("{error:#}")));
        }
        self.turn = None;
        outcomes
    }

    /// Reads the books again if another command has written in them.
    pub(super) fn refresh_books(&mut self) -> Result<()> {
        let length = books::length(&self.folder.0);
        if self.books_length != Some(length) {
            (self.books, self.books_length) = (books::open(&self.folder.0, &self.venue)?, Some(length));
        }
        Ok(())
    }

    /// The caller has the turn, so nothing that matters can have been added since they were read.
    fn write_books_in_turn(&mut self) -> Result<()> {
        books::write(&self.folder.0, &mut self.books)?;
        self.books_length = Some(books::length(&self.folder.0));
        Ok(())
    }

    async fn round(
        &mut self,
        requests: &[Request],
        left: &mut VecDeque<usize>,
        outcomes: &mut [Outcome],
    ) -> Result<()> {
        if self.turn.is_none() {
            self.turn = Some(take_turn(&self.folder, &mut self.reader).await?);
        }
        self.refresh_books()?;
        read_up_to(&self.books, &mut self.reader).await?;
        let ledger = self.reader.ledger.clone();
        let booked = self.books.note_verdicts(&ledger);
        let mut index = Index {
            accounts: ledger.accounts().map(|(account, keys)| (keys.identity.0, account)).collect(),
            deposits: self.books.deposits(&ledger, NamingKey::of(&self.secrets)),
        };
        let (mut rehearsal, mut batch, mut sent, mut later) = (ledger.clone(), Vec::new(), Vec::new(), Vec::new());
        // A ledger that is out of reach may have gone on, and taken what this one would refuse.
        let refusal = if self.reader.is_stalled { Outcome::Unsent } else { Outcome::Refused };
        for _ in 0..MOST_IN_A_ROUND {
            let Some(at) = left.pop_front_if(|_| batch.len() < MOST_IN_A_BATCH) else { break };
            let (command, consent, reference) = match self.plan(&requests[at], &ledger, &rehearsal, &index) {
                Ok(Plan::Give(command, consent)) => (command, consent, None),
                Ok(Plan::Credit(deposit, reference)) => {
                    (Command::Deposit(deposit), None, Some((deposit.name, reference)))
                }
                Ok(Plan::Done(outcome)) => {
                    outcomes[at] = outcome;
                    continue;
                }
                Err(error) => {
                    outcomes[at] = refusal(format!("{error:#}"));
                    continue;
                }
            };
            let instruction = Instruction::new(rehearsal.next_instruction(), command);
            let instructed = instruction.instructed();
            if instructed.is_some() && is_full(rehearsal.queued_transfers()) && rehearsal.halt().is_none() {
                later.push(at);
                break;
            }
            let outcome = match (&instruction.command, instructed) {
                (&Command::Admit(account, _) | &Command::FixPayout(Payout { account, .. }), _) => {
                    Outcome::Account(account)
                }
                (_, instructed) => Outcome::Transfer(instructed.expect("it is a transfer")),
            };
            let rehearsed =
                gather(&rehearsal, &instruction, consent.map_or(&[], std::slice::from_ref)).and_then(|consents| {
                    let memo = Memo { reference: rand::random(), booked };
                    let instruction = self.secrets.identity.sign(&self.venue.id, Instruction { memo, ..instruction });
                    rehearsal.rehearse(&instruction, &consents)?;
                    Ok((instruction, consents))
                });
            match rehearsed {
                Ok(signed) => {
                    if let Command::Admit(account, keys) = &signed.0.body.command {
                        index.accounts.insert(keys.identity.0, *account);
                    }
                    reference.into_iter().for_each(|(name, reference)| self.books.note_reference(name, &reference));
                    batch.push(signed);
                    sent.push((at, outcome));
                }
                Err(error) if batch.is_empty() => outcomes[at] = refusal(format!("{error:#}")),
                // It may repeat one that is in this batch.
                Err(_) => later.push(at),
            }
        }
        // They are looked up again unless the ledger takes the batch.
        later.extend(sent.iter().map(|(at, _)| at));
        later.sort_by_key(|&at| (!matches!(requests[at], Request::Admit(_)), at));
        later.iter().rev().for_each(|&at| left.push_front(at));
        if batch.is_empty() {
            return self.write_books_in_turn();
        }

        self.reader.check_moving()?;
        batch.iter().filter_map(|(it, _)| it.body.instructed()).for_each(|it| self.books.note_signed(it));
        self.write_books_in_turn()?;
        if self.reader.submit(Transaction::Batch(batch)).await?.is_none() {
            (ledger.next_instruction()..rehearsal.next_instruction()).for_each(|number| self.books.note_taken(number));
            left.retain(|at| sent.iter().all(|(done, _)| done != at));
            sent.into_iter().for_each(|(at, outcome)| outcomes[at] = outcome);
            self.write_books_in_turn()?;
        }
        Ok(())
    }

    /// Only what the `ledger` itself has is done. The `rehearsal` also has this round's earlier requests. An error means that
    /// the ledger has never taken the request.
    fn plan<'a>(
        &mut self,
        request: &'a Request,
        ledger: &Ledger,
        rehearsal: &Ledger,
        index: &Index,
    ) -> Result<Plan<'a>> {
        let transfer = |account: &str, amount: &str, holding: &str, direction| {
            let (account, latest) = (index.account(account)?, &self.reader.ledger);
            let listing = qm_api::Listing::now(&latest.venue().genesis, latest.catalog());
            let holding = listing.read_holding(holding)?;
            anyhow::Ok(qm_market::Transfer {
                account,
                holding,
                amount: listing.read_sent_amount(holding, amount)?,
                direction,
            })
        };
        Ok(match request {
            Request::Admit(card) => {
                let (account, keys) = match card {
                    Card::Trader(keys) => (Account::Trader(TraderId(rehearsal.roster().traders)), keys),
                    Card::Maker(keys) => (Account::Maker(MakerId(rehearsal.roster().makers)), keys),
                    _ => bail!("those are not a trader's or a maker's keys"),
                };
                match index.accounts.get(&keys.identity.0).filter(|&&known| ledger.roster().covers(known)) {
                    Some(&known) => Plan::Done(Outcome::Account(known)),
                    None => Plan::Give(Command::Admit(account, keys.clone()), None),
                }
            }
            Request::Payout { account, address, consent } => {
                let payout = Payout {
                    account: index.account(account)?,
                    address: read_address(address).map_err(|why| anyhow!(why))?,
                };
                match ledger.vault().and_then(|book| book.payouts.get(&payout.account)) {
                    Some(&fixed) if fixed == payout.address => Plan::Done(Outcome::Account(payout.account)),
                    _ => Plan::Give(Command::FixPayout(payout), Some(consent)),
                }
            }
            Request::Deposit { account, amount, holding, reference, never_credited } => {
                let reference: Reference = reference.parse().map_err(|why| anyhow!("reference: {why}"))?;
                let transfer = match transfer(account, amount, holding, Direction::Deposit) {
                    Ok(transfer) => transfer,
                    Err(error) => return unreadable(error, index.deposits.named(&self.books, &reference) != Ok(None)),
                };
                let (Transfer { account, holding, amount, .. }, key) = (transfer, NamingKey::of(&self.secrets));
                match index.deposits.find(&mut self.books, transfer, &reference) {
                    Ok(Some(taken)) => Plan::Done(Outcome::Transfer(taken)),
                    Err(clash) if !(*never_credited && clash.may_be_a_repeat()) => clashing(ledger, clash, transfer)?,
                    _ => Plan::Credit(Deposit { account, holding, amount, name: reference.name(key) }, reference),
                }
            }
            Request::Withdraw { account, amount, holding, consent } => {
                let transfer = match transfer(account, amount, holding, Direction::Withdrawal) {
                    Ok(transfer) => transfer,
                    Err(error) => {
                        let may_be_used = match index.account(account) {
                            Ok(account) => ledger.used_numbers(account).contains(consent.number),
                            // A successor does not know an account by the key that it first had.
                            Err(_) => hex::decode(account).is_ok() && !ledger.measures().rekeyed.is_empty(),
                        };
                        return unreadable(error, may_be_used);
                    }
                };
                let Some(terms) = consent.terms(transfer) else {
                    let error = anyhow!("that is no consent to a withdrawal at this venue");
                    return unreadable(error, is_unnamed(ledger, consent.number));
                };
                match self.books.find_withdrawal(ledger, &terms) {
                    Ok(Some(taken)) => Plan::Done(Outcome::Transfer(taken)),
                    Ok(None) => Plan::Give(Command::Withdraw(terms.withdrawal), Some(consent)),
                    Err(clash) => clashing(ledger, clash, transfer)?,
                }
            }
        })
    }
}

/// Anybody can deposit through a vault, so those do not count. The ledger leaves half of its queue to instructions.
pub(super) fn is_full(queue: &[Instructed]) -> bool {
    queue.iter().filter(|it| Arrival::number(it.sequence).is_none()).count() >= QUEUED
}

/// For terms that cannot be read now. They may have been once, before a new key or a stricter reader.
fn unreadable<'a>(error: Error, may_be_a_repeat: bool) -> Result<Plan<'a>> {
    let doubt = "The ledger may have taken it before: put that right, and repeat it";
    if may_be_a_repeat { Ok(Plan::Done(Outcome::Unsent(format!("{error:#}. {doubt}")))) } else { Err(error) }
}

fn clashing<'a>(ledger: &Ledger, clash: Clash, transfer: Transfer) -> Result<Plan<'a>> {
    let error = wording::clash(ledger, clash, transfer);
    if clash.may_be_a_repeat() { Ok(Plan::Done(Outcome::Unsent(error.to_string()))) } else { Err(error) }
}
