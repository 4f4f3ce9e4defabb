//! `quillmark custodian`: accounts, money and epochs.
//!
//! Each command reads the ledger, signs one numbered instruction, and waits for what certified blocks say of it. Commands
//! in one folder take turns. A transfer has a name, by which a repeat is known for one in any copy of the folder.
//!
//! It gives a withdrawal's voucher only if [`Review::may_issue`] allows that. Its own auditor keeps its place in `audit/`.

mod answers;
mod batch;
mod issuing;
mod measures;
mod service;
mod transfers;
mod vault;

use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use qm_audit::Report;
use qm_custody::{Acceptance, Books, Course, Hold, Item, Reference, Review};
use qm_home::card::Card;
use qm_home::folder::Folder;
use qm_home::output::{self, remark, tell};
use qm_home::reader::{Disks, Reader};
use qm_home::status_line::StatusLine;
use qm_ledger::Ledger;
use qm_market::{Account, Direction, MakerId, TraderId};
use qm_primitives::{NodeId, Time};
use qm_protocol::{
    Address, Command, Epoch, Floor, Instruction, Measure, Memo, Operator, PaymentTerms, Payout, Secrets, Transaction,
    Venue, Voucher,
};
use qm_record::Record;

use super::address::read_address;
use super::books::{self, Turn};
use super::consent::{Amount, Consent, Seats, describe, gather, read_account};
use super::post::Post;
use super::wording::{self, SAFE_TO_REPEAT};
use crate::audit::{AuditFolder, Decision, issue_auditor_key, parse_range, timestamp};

/// A reader that was current a moment ago has every instruction of the books well within this time.
const CATCHING_UP: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct Custodian {
    /// The custodian's folder
    folder: PathBuf,
    #[command(subcommand)]
    task: Task,
    // Saves the wait for a verdict, which for a new account's first deposit is about two minutes. Off by default, as
    // the command may then end without saying whether the transfer was made. Use it when that wait is too long, and
    // read the verdict from `transfers`. See docs/money.md. journal/bugs/M13-smaller-faults-with-money.md has a bug
    // that it had.
    /// Return once the ledger has the instruction, without waiting for it to take effect
    #[arg(long, global = true)]
    no_wait: bool,
    // Lets the auditor catch up, and lost books get their verdicts back. Off by default, as the genesis file lists no
    // archive. Give one after a long absence, or if the books are old or lost. See journal/bugs/M2-old-verdicts.md.
    /// An archive, as a folder or s3://BUCKET/PREFIX, for what its auditor or its books need and the servers no longer keep
    #[arg(long, global = true)]
    archive: Option<String>,
    // Gives verdicts while no validator runs. Off by default, as nothing can be sent with it. Use it for `transfers` or
    // `accept` when the validators are down. See journal/bugs/M2-old-verdicts.md.
    /// Read verdicts from a copy of a validator's data folder or from an archive, and send nothing. Give several,
    /// and the one that is furthest on is used [default: ask the validators]
    #[arg(long, global = true, value_name = "DATA")]
    ledger: Vec<PathBuf>,
}

#[derive(clap::Subcommand)]
enum Task {
    /// Open an account for a trader or a maker
    Admit {
        /// Its public.json
        keys: PathBuf,
    },
    /// Fix the address at which the venue's vault pays an account, for good, and print the name that deposits give
    Payout {
        /// Such as trader3 or maker0, or its public.json
        account: String,
        /// As its owner's wallet shows it
        #[arg(value_parser = read_address)]
        address: Address,
        /// What the owner's `quillmark consent FOLDER payout` printed
        #[arg(long)]
        consent: PathBuf,
    },
    /// Credit an account
    Deposit {
        /// Such as trader3 or maker0, or its public.json
        account: String,
        #[command(flatten)]
        amount: Amount,
        /// The bank's reference for this money. Each is credited once, so the command is always safe to repeat
        #[arg(long, allow_hyphen_values = true)]
        reference: Reference,
        // An override: it lets books that lack old transfers, or their references, give a deposit. Off by default, as a
        // repeat of one of those would be credited twice. Use it once the bank's records show that. See journal/vouchers.md.
        /// State that this payment is new, where the books cannot tell it from an old deposit
        #[arg(long)]
        never_credited: bool,
    },
    /// Debit an account, and print the voucher to pay it on, once for its id. A repeat prints the same voucher
    Withdraw {
        /// Such as trader3 or maker0, or its public.json
        account: String,
        #[command(flatten)]
        amount: Amount,
        /// What the owner's `quillmark consent FOLDER withdraw` printed
        #[arg(long)]
        consent: PathBuf,
    },
    /// Print the voucher of a withdrawal that the ledger has, as `withdraw` does, without its consent
    Voucher {
        /// Its instruction's number, as `transfers` shows it
        number: u64,
    },
    /// Give many admissions, deposits and withdrawals, and print a line of JSON for each. It is always safe to repeat
    Batch {
        /// One request on each line, as JSON: see docs/money.md
        file: PathBuf,
    },
    /// Take the same requests over HTTP, and list transfers, for callers that have the `token` in this folder
    Serve {
        /// It is plain HTTP, so keep it on this machine, or behind a proxy with TLS
        #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:7740")]
        listen: String,
    },
    /// List every transfer, and what has become of it
    Transfers,
    // An override: it lets withdrawals be paid beside a deposit that these books did not give. It is never automatic,
    // as a thief's deposit looks the same. Use it once the bank shows the money, as after a restore of the books. See
    // journal/bugs/B1-a-minted-deposit.md.
    /// State that you hold the money for deposits that were not given from these books. It is recorded for good
    Accept {
        /// One instruction's number, or the first and the last, such as 12-57
        #[arg(value_parser = parse_range)]
        numbers: RangeInclusive<u64>,
        #[command(flatten)]
        decision: Decision,
    },
    /// Change the fewest traders among whom orders are served. It takes effect after the notice in the genesis file
    Floor { traders: u32 },
    #[command(flatten)]
    Measure(measures::Task),
    /// Have the nodes make new keys now, and seat any new operators
    NewEpoch {
        #[command(flatten)]
        seats: Seats,
        /// What each new operator's `quillmark consent FOLDER join` printed, and `consent FOLDER replace` for three who stay
        #[arg(long = "consent")]
        consents: Vec<PathBuf>,
    },
}

/// A custodian that has read the ledger.
struct Session {
    folder: Folder,
    venue: Arc<Venue>,
    secrets: Secrets,
    reader: Reader,
    books: Books,
    /// That of their file when they were read, for a command that lasts.
    books_length: Option<u64>,
    /// Held until the ledger has this command's instruction.
    turn: Option<Turn>,
    waits: bool,
    /// Stdout is kept for a voucher.
    prints_voucher: bool,
    audit: AuditFolder,
    archive: Option<String>,
}

impl Custodian {
    /// Whether it runs until it is stopped.
    pub fn is_service(&self) -> bool {
        matches!(self.task, Task::Serve { .. })
    }

    pub async fn run(self) -> Result<()> {
        let folder = Folder(self.folder);
        let (venue, secrets) = (folder.usual_venue()?, folder.secrets()?);
        let key = secrets.identity.public();
        Post::Custodian.check(&folder, key, &venue, None)?;
        if let Err(error) = issue_auditor_key(&folder) {
            remark!("WARNING: {error:#}.");
        }
        let open =
            |archive| Record::open_of(archive, &venue).with_context(|| format!("cannot use --archive {archive}"));
        let record = self.archive.as_deref().map(open).transpose()?;
        let mut reader = Reader::open(&venue, folder.config()?.via, &Disks::open(&venue, &self.ledger)?).await?;
        Post::Custodian.check(&folder, key, &venue, Some(&reader.ledger))?;
        let turn = if matches!(self.task, Task::Transfers | Task::Voucher { .. }) {
            None
        } else {
            Some(take_turn(&folder, &mut reader).await?)
        };
        let mut books = books::open(&folder.0, &venue)?;
        read_up_to(&books, &mut reader).await?;
        if let Some(record) = record.filter(|_| books.lacking(&reader.ledger) > 0) {
            books = books::filled_from(books, &record, &reader.ledger).await?;
            books::write(&folder.0, &mut books)?;
        }
        let prints_voucher = matches!(self.task, Task::Withdraw { .. } | Task::Voucher { .. });
        let unaccepted = books.unaccepted(&reader.ledger);
        if !unaccepted.is_empty() && !prints_voucher && !matches!(self.task, Task::Accept { .. }) {
            remark!("WARNING: {}.", wording::unaccepted(&unaccepted));
        } else if let Some(number) =
            books.last_given_elsewhere(&reader.ledger).filter(|&it| it >= books.next_instruction())
        {
            remark!("WARNING: instruction {number} was not given from these books, or its command was cut short.");
        }
        let (audit, waits) = (AuditFolder::of_custodian(&folder), !self.no_wait);
        let mut session = Session {
            folder,
            venue,
            secrets,
            reader,
            books,
            books_length: None,
            turn,
            waits,
            prints_voucher,
            audit,
            archive: self.archive,
        };
        match self.task {
            Task::Admit { keys } => session.admit(&keys).await,
            Task::Payout { account, address, consent } => {
                let payout = Payout { account: session.account(&account)?, address };
                session.fix_payout(payout, Consent::read(&consent)?).await
            }
            Task::Deposit { account, amount, reference, never_credited } => {
                let transfer =
                    amount.transfer(&session.reader.ledger, session.account(&account)?, Direction::Deposit)?;
                session.deposit(transfer, &reference, never_credited).await
            }
            Task::Withdraw { account, amount, consent } => {
                let transfer =
                    amount.transfer(&session.reader.ledger, session.account(&account)?, Direction::Withdrawal)?;
                session.withdraw(transfer, Consent::read(&consent)?).await
            }
            Task::Voucher { number } => session.voucher(number).await,
            Task::Batch { file } => session.batch(&file).await,
            Task::Serve { listen } => session.serve(&listen).await,
            Task::Transfers => session.list_transfers(),
            Task::Accept { numbers, decision } => session.accept(&numbers, decision),
            Task::Floor { traders } => session.set_floor(traders).await,
            Task::Measure(task) => session.take_measure(task).await,
            Task::NewEpoch { seats, consents } => {
                let consents = consents.iter().map(|path| Consent::read(path)).collect::<Result<Vec<_>>>()?;
                session.new_epoch(seats.read()?, &consents).await
            }
        }
    }
}

/// Goes on reading the ledger while another command has the folder's turn.
async fn take_turn(folder: &Folder, reader: &mut Reader) -> Result<Turn> {
    let mut status = StatusLine::default();
    loop {
        if let Some(turn) = Turn::take(&folder.0)? {
            return Ok(turn);
        }
        status.show(&"waiting for another command in this folder to send its instruction");
        reader.idle().await?;
    }
}

/// Reads a moving ledger as far as the books go. It fails if the two do not agree.
async fn read_up_to(books: &Books, reader: &mut Reader) -> Result<()> {
    if !reader.is_stalled {
        let next = books.next_instruction();
        let is_seen = |it: &Ledger| {
            (it.next_instruction() >= next).then_some(()).ok_or("reading up to your last instruction".into())
        };
        let ahead = || {
            format!(
                "nothing was sent: {} has instruction {} as taken, and the ledger lacks it. If `quillmark status` shows a ledger \
                 that moves, move the books aside, and put back an earlier backup",
                books::BOOKS,
                next - 1
            )
        };
        tokio::time::timeout(CATCHING_UP, reader.until(is_seen)).await.ok().with_context(ahead)??;
    }
    books::check_true(books, &reader.ledger)
}

impl Session {
    async fn admit(&mut self, card: &Path) -> Result<()> {
        let roster = self.reader.ledger.roster();
        let (account, keys) = match Card::read(card)? {
            Card::Trader(keys) => (Account::Trader(TraderId(roster.traders)), keys),
            Card::Maker(keys) => (Account::Maker(MakerId(roster.makers)), keys),
            _ => bail!("{} is not a trader's or a maker's", card.display()),
        };
        if let Some(account) = self.reader.account_of(&keys.identity) {
            tell!("Those keys are {account} already.");
            return Ok(());
        }
        self.instruct(None, Command::Admit(account, keys), &[]).await?;
        let stock = self.venue.genesis.terms.working_slots();
        tell!("Those keys are now {account}. It takes part once the stock has turned over, in about {stock} slots.");
        Ok(())
    }

    /// Tells how the command is getting on.
    fn say(&self, line: &str) {
        if self.prints_voucher { remark!("{line}") } else { tell!("{line}") }
    }

    /// For entries that the ledger can give again. A command whose deed is done must not fail for them.
    fn write_books_if_possible(&mut self) {
        if let Err(error) = books::write(&self.folder.0, &mut self.books) {
            remark!("WARNING: {error:#}");
        }
    }

    fn review<'a>(&'a self, report: &'a Report) -> Review<'a> {
        let course = if self.reader.is_stalled { Course::Stalled } else { Course::Moving };
        Review::new(&self.reader.ledger, &self.books, report, course)
    }

    /// The voucher of a withdrawal, with the signatures of today's auditors.
    fn issuable(&self, review: &Review<'_>, number: u64, terms: &PaymentTerms) -> Result<Voucher, Hold> {
        let voucher = review.voucher(number, terms, &self.secrets.identity)?;
        review.renewed(number, voucher, || self.audit.key())
    }

    fn item(&self, number: u64) -> Option<Item> {
        self.review(&Report::default()).item(number)
    }

    fn list_transfers(&self) -> Result<()> {
        let (ledger, report) = (&self.reader.ledger, self.audit.report(&self.venue)?);
        let list = String::from_iter(wording::transfers(&self.review(&report)).iter().map(|line| format!("{line}\n")));
        output::print(&format!("{list}The next instruction is number {}.\n", ledger.next_instruction()))?;
        self.say_if_stalled();
        books::check_whole(&self.books, ledger)
    }

    fn accept(&mut self, numbers: &RangeInclusive<u64>, Decision { by, reason }: Decision) -> Result<()> {
        let (ledger, first, last) = (&self.reader.ledger, *numbers.start(), *numbers.end());
        let acceptance = Acceptance { first, last, by, reason, at: timestamp(Time::now()) };
        let freed = self.books.accept(ledger, acceptance).context("nothing was accepted")?;
        books::write(&self.folder.0, &mut self.books)?;
        wording::accepted(&self.books, ledger, freed).iter().for_each(|line| tell!("{line}"));
        match self.books.unaccepted(ledger) {
            left if left.is_empty() => tell!("No unknown deposit is left."),
            left => remark!("WARNING: {}.", wording::unaccepted(&left)),
        }
        Ok(())
    }

    fn say_if_stalled(&self) {
        if self.reader.is_stalled {
            remark!("The ledger is not moving. This is how things stood at block {}.", self.reader.ledger.height());
        }
    }

    async fn set_floor(&mut self, traders: u32) -> Result<()> {
        self.instruct(None, Command::SetFloor(traders), &[]).await?;
        if let Some(Floor { from, traders }) = self.reader.ledger.coming_floor() {
            tell!("The floor will be {traders} traders from slot {from}.");
        }
        Ok(())
    }

    async fn new_epoch(&mut self, newcomers: Vec<(NodeId, Operator)>, consents: &[Consent]) -> Result<()> {
        let number = consents.first().map(|consent| consent.number);
        self.instruct(number, Command::NewEpoch(newcomers), consents).await?;
        let epoch = self.reader.ledger.latest_epoch().epoch;
        if self.waits {
            // A later epoch may get there first, with the same operators.
            let taken_over = |it: &Ledger| match it.hidden_state().tape {
                Some((holding, _)) if holding >= epoch => Ok(holding),
                _ => handover(it).map(|()| epoch),
            };
            let holding = self.reader.until(taken_over).await?;
            let nodes = self.reader.ledger.epoch(holding).map_or(0, |record| record.members().len());
            tell!("Epoch {} has taken over, with {nodes} nodes. The balances are under its keys.", holding.0);
            if holding == epoch {
                remark!("The ledger now rotates the keys once more, and only then do the old ones stop counting.");
            }
        }
        Ok(())
    }

    /// Sees an instruction onto the ledger.
    async fn instruct(&mut self, number: Option<u64>, command: Command, consents: &[Consent]) -> Result<()> {
        self.reader.check_moving().context("nothing was sent")?;
        let next = self.reader.ledger.next_instruction();
        let instruction = Instruction::new(number.unwrap_or(next), command);
        let (sequence, in_words) = (instruction.sequence, describe(&self.reader.ledger, &instruction));
        ensure!(
            sequence == next,
            "nothing was sent: the ledger's next instruction is number {next}, and not {sequence}"
        );
        let consents = gather(&self.reader.ledger, &instruction, consents)?;
        let memo = Memo { reference: rand::random(), booked: self.books.note_verdicts(&self.reader.ledger) };
        let instructed = instruction.instructed();
        let new_key = match &instruction.command {
            Command::Measure(Measure::Rekey(_, keys)) => Some(keys.clone()),
            _ => None,
        };
        let instruction = self.secrets.identity.sign(&self.venue.id, Instruction { memo, ..instruction });
        let transaction = Transaction::Instruction { instruction, consents };
        self.reader.ledger.check(&transaction).with_context(|| format!("the ledger would not take {in_words}"))?;
        instructed.into_iter().for_each(|instructed| self.books.note_signed(instructed));
        new_key.into_iter().for_each(|keys| self.books.note_new_key(sequence, keys));
        books::write(&self.folder.0, &mut self.books).context("nothing was sent")?;

        self.say(&format!("Sending {in_words}"));
        let advice = if instructed.is_some() { SAFE_TO_REPEAT } else { "See `quillmark status` before you repeat it" };
        let answer = self.reader.submit(transaction).await;
        if let Some(rejection) = answer.with_context(|| format!("NO ANSWER to instruction {sequence}. {advice}"))? {
            return Err(rejection).context(format!("the ledger did not take {in_words}. {advice}"));
        }
        self.say(&format!("The ledger took it in block {}.", self.reader.ledger.height()));
        self.books.note_taken(sequence);
        self.write_books_if_possible();
        self.turn = None;
        for signed in self.books.displaced(&self.reader.ledger).iter().filter(|it| it.sequence == sequence) {
            remark!(
                "WARNING: an earlier command was cut short. {}",
                wording::displaced(&self.books, &self.reader.ledger, signed)
            );
        }
        Ok(())
    }

    fn account(&self, name: &str) -> Result<Account> {
        if let Some(account) = read_account(name) {
            return Ok(account);
        }
        let advice = "name an account as trader3 or maker0, or by its public.json";
        let (Card::Trader(keys) | Card::Maker(keys)) = Card::read(Path::new(name)).context(advice)? else {
            bail!(advice)
        };
        self.reader.account_of(&keys.identity).with_context(|| format!("{name} has no account: admit it first"))
    }
}

/// Whether the latest epoch holds the balances, and if not, how far it has got.
pub(super) fn handover(ledger: &Ledger) -> Result<(), String> {
    let record = ledger.latest_epoch();
    let (Epoch(number), ceremony) = (record.epoch, &record.ceremony);
    let holding = ledger.hidden_state().tape.map_or(ledger.epoch_of(ledger.next_verdict()).epoch, |(epoch, _)| epoch);
    match (&record.keys, record.first_slot().or(ledger.planned_slot(record.epoch))) {
        (None, _) => Err(format!("epoch {number} is making its keys: {} nodes have begun", ceremony.posted().len())),
        (_, None) if !ledger.unbonded().is_empty() => {
            let seats = Vec::from_iter(ledger.unbonded().iter().map(|seat| seat.to_string())).join(", ");
            Err(format!("no two witnesses have seen these bonds in the vault: {seats}"))
        }
        (_, None) if ceremony.is_complete => {
            let (made, wanted) = (
                ledger.tapes(record.epoch).count() + ledger.reserve().count(record.epoch, false),
                ledger.venue().genesis.terms.opening_stock_slots,
            );
            Err(format!("epoch {number} has made {made} of {wanted} tapes"))
        }
        (_, None) => Err(format!("epoch {number} has its keys, and {} nodes are ready", ceremony.ready.len())),
        (_, Some(first)) if holding < record.epoch => Err(format!("epoch {number} takes over in slot {first}")),
        _ => Ok(()),
    }
}

#[cfg(test)]
mod tests;
