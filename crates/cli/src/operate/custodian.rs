//! `quillmark custodian`: accounts, money and epochs.
//!
//! Each command reads the ledger, signs one numbered instruction, and waits for what certified blocks say of it. A
//! number is applied once, so a command that was cut short is safe to repeat under the same number.
//!
//! The ledger takes a withdrawal's verdict on the nodes' word. So the custodian is told to pay only once its own
//! auditor, which keeps its place in `audit/`, has verified every result up to that slot.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use qm_ledger::{Instructed, Ledger, SettledTransfer};
use qm_market::{Account, Direction, MakerId, Slot, TraderId, Transfer};
use qm_primitives::{NodeId, SigningKey, VerifyingKey};
use qm_protocol::{Command, Epoch, Floor, Instruction, Operator, Transaction, Venue};

use super::card::Card;
use super::consent::{Amount, Consent, Seats, describe};
use crate::audit::AuditFolder;
use crate::folder::Folder;
use crate::reader::Reader;

#[derive(clap::Args)]
pub struct Custodian {
    /// The custodian's folder
    folder: PathBuf,
    #[command(subcommand)]
    task: Task,
    /// Return once the ledger has the instruction, without waiting for it to take effect
    #[arg(long, global = true)]
    no_wait: bool,
    /// An archive, as a folder or s3://BUCKET/PREFIX, for what its auditor needs and the servers no longer keep
    #[arg(long, global = true)]
    archive: Option<String>,
}

#[derive(clap::Subcommand)]
enum Task {
    /// Open an account for a trader or a maker
    Admit {
        /// Its public.json
        keys: PathBuf,
    },
    /// Credit an account
    Deposit {
        /// Such as trader3 or maker0, or its public.json
        account: String,
        #[command(flatten)]
        amount: Amount,
        /// The instruction's number. Give it to repeat a command without paying twice [default: the ledger's next]
        #[arg(long)]
        number: Option<u64>,
    },
    /// Debit an account. It succeeds only if the hidden balance covered the amount, and your own auditor has verified that
    Withdraw {
        /// Such as trader3 or maker0, or its public.json
        account: String,
        #[command(flatten)]
        amount: Amount,
        /// What the owner's `quillmark consent FOLDER withdraw` printed
        #[arg(long)]
        consent: PathBuf,
    },
    /// List the transfers that are waiting, and the latest verdicts
    Transfers,
    /// Change the fewest traders among whom orders are served. It takes effect after the notice in the genesis file
    Floor { traders: u32 },
    /// Have the nodes make new keys now, and seat any new operators
    NewEpoch {
        #[command(flatten)]
        seats: Seats,
        /// What each new operator's `quillmark consent FOLDER join` printed
        #[arg(long = "consent")]
        consents: Vec<PathBuf>,
    },
}

/// A custodian that has read the ledger.
struct Session {
    venue: Arc<Venue>,
    key: SigningKey,
    reader: Reader,
    waits: bool,
    audit: AuditFolder,
    archive: Option<String>,
}

impl Custodian {
    pub async fn run(self) -> Result<()> {
        let folder = Folder(self.folder);
        let (venue, key) = (folder.venue()?, folder.secrets()?.identity);
        ensure!(
            key.public() == venue.genesis.custodian,
            "{} does not hold this venue's custodian key",
            folder.0.display()
        );
        let (reader, audit) =
            (Reader::connect(&venue, folder.config()?.via).await?, AuditFolder::of_custodian(&folder));
        let mut session = Session { venue, key, reader, waits: !self.no_wait, audit, archive: self.archive };
        match self.task {
            Task::Admit { keys } => session.admit(&keys).await,
            Task::Deposit { account, amount, number } => {
                let transfer = amount.transfer(&session.venue, session.account(&account)?, Direction::Deposit)?;
                session.transfer(number, transfer, &[]).await
            }
            Task::Withdraw { account, amount, consent } => {
                let transfer = amount.transfer(&session.venue, session.account(&account)?, Direction::Withdrawal)?;
                let consent = Consent::read(&consent)?;
                session.transfer(Some(consent.number), transfer, &[consent]).await
            }
            Task::Transfers => session.list_transfers(),
            Task::Floor { traders } => session.set_floor(traders).await,
            Task::NewEpoch { seats, consents } => {
                let consents = consents.iter().map(|path| Consent::read(path)).collect::<Result<Vec<_>>>()?;
                session.new_epoch(seats.read()?, &consents).await
            }
        }
    }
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
            println!("Those keys are {account} already.");
            return Ok(());
        }
        self.instruct(None, Command::Admit(account, keys), &[], &[]).await?;
        let stock = self.venue.genesis.terms.stock_slots;
        println!("Those keys are now {account}. It takes part once the stock has turned over, in about {stock} slots.");
        Ok(())
    }

    async fn transfer(&mut self, number: Option<u64>, transfer: Transfer, consents: &[Consent]) -> Result<()> {
        let ledger = &self.reader.ledger;
        let instructed = Instructed { sequence: number.unwrap_or(ledger.next_instruction()), transfer, reference: 0 };
        let verdict = |ledger: &Ledger| ledger.settled_transfers().find(|it| it.instructed == instructed).copied();
        if is_on_record(ledger, &instructed) {
            println!("The ledger has instruction {} already, so it is not sent again.", instructed.sequence);
        } else {
            let owner = ledger.account(transfer.account).filter(|_| transfer.direction == Direction::Withdrawal);
            let signers = Vec::from_iter(owner.map(|keys| keys.identity));
            self.instruct(number, Command::Transfer(transfer), &signers, consents).await?;
        }
        if !self.waits {
            println!("It has no verdict yet. `transfers` will show one.");
            return Ok(());
        }
        let awaited = |ledger: &Ledger| match ledger.next_tapes().first() {
            Some(tape) if !tape.roster.covers(transfer.account) => "waiting for stock that covers the new account",
            _ => "waiting for a slot with a result",
        };
        let fate = |ledger: &Ledger| match verdict(ledger) {
            None if ledger.halt().is_none() => Err(awaited(ledger).into()),
            settled => Ok(settled),
        };
        let settled = self.reader.until(fate).await?;
        let settled =
            settled.context("NOT APPLIED: the venue has halted, and its final balances lack this. Pay nothing")?;
        let slot = settled.slot;
        ensure!(
            settled.took_effect,
            "NOT COVERED: in slot {slot} the balance was too small, and nothing moved. Pay nothing"
        );
        match transfer.direction {
            Direction::Deposit => println!("Credited in slot {slot}."),
            Direction::Withdrawal => self.clear_payment(instructed.sequence, slot).await?,
        }
        Ok(())
    }

    /// Says to pay a withdrawal that the ledger has as covered, if the custodian's own auditor agrees.
    async fn clear_payment(&self, number: u64, slot: Slot) -> Result<()> {
        let not_verified = || {
            format!(
                "NOT VERIFIED: pay nothing. The ledger has instruction {number} as debited in slot {slot}, and your \
                 auditor has not verified every result up to there. It is safe to repeat this command"
            )
        };
        let report = self.audit.verify_through(&self.venue, slot, self.archive.as_deref()).await;
        let report = report.with_context(not_verified)?;
        report.vouches_for(slot).with_context(not_verified)?;
        for accepted in report.accepted.iter().filter(|it| it.first <= slot) {
            println!("This rests on a gap that was accepted: {accepted}");
        }
        println!("Covered, debited in slot {slot}, and verified by your auditor. Pay instruction {number} once.");
        Ok(())
    }

    fn list_transfers(&self) -> Result<()> {
        let (ledger, report) = (&self.reader.ledger, self.audit.report(&self.venue)?);
        let settled = ledger.settled_transfers().map(|&SettledTransfer { instructed, slot, took_effect }| {
            let fate = match (took_effect, instructed.transfer.direction) {
                (false, _) => format!("NOT COVERED in slot {slot}"),
                (true, Direction::Deposit) => format!("credited in slot {slot}"),
                (true, Direction::Withdrawal) => match report.vouches_for(slot) {
                    Ok(()) => format!("covered in slot {slot}, and verified"),
                    Err(why) => format!("NOT VERIFIED, so do not pay. Debited in slot {slot}, but {why}"),
                },
            };
            (instructed, fate)
        });
        let unsettled = if ledger.halt().is_some() { "NOT APPLIED, as the venue has halted" } else { "waiting" };
        for (Instructed { sequence, transfer, .. }, fate) in
            settled.chain(ledger.queued_transfers().iter().map(|&it| (it, unsettled.into())))
        {
            println!("{}: {fate}", describe(&self.venue, &Instruction::new(sequence, Command::Transfer(transfer))));
        }
        println!("The next instruction is number {}.", ledger.next_instruction());
        Ok(())
    }

    async fn set_floor(&mut self, traders: u32) -> Result<()> {
        self.instruct(None, Command::SetFloor(traders), &[], &[]).await?;
        if let Some(Floor { from, traders }) = self.reader.ledger.coming_floor() {
            println!("The floor will be {traders} traders from slot {from}.");
        }
        Ok(())
    }

    async fn new_epoch(&mut self, newcomers: Vec<(NodeId, Operator)>, consents: &[Consent]) -> Result<()> {
        let signers = Vec::from_iter(newcomers.iter().map(|(_, operator)| operator.endpoint.key));
        let number = consents.first().map(|consent| consent.number);
        self.instruct(number, Command::NewEpoch(newcomers), &signers, consents).await?;
        let epoch = self.reader.ledger.latest_epoch().epoch;
        if self.waits {
            // A later epoch may get there first, with the same operators.
            let taken_over = |it: &Ledger| match it.hidden_state().tape {
                Some((holding, _)) if holding >= epoch => Ok(holding),
                _ => handover(it).map(|()| epoch),
            };
            let holding = self.reader.until(taken_over).await?;
            let nodes = self.reader.ledger.epoch(holding).map_or(0, |record| record.members().len());
            println!("Epoch {} has taken over, with {nodes} nodes. The balances are under its keys.", holding.0);
        }
        Ok(())
    }

    /// Sees an instruction onto the ledger. Each of `signers` must have given one of `consents`.
    async fn instruct(
        &mut self,
        number: Option<u64>,
        command: Command,
        signers: &[VerifyingKey],
        consents: &[Consent],
    ) -> Result<()> {
        let next = self.reader.ledger.next_instruction();
        let instruction = Instruction::new(number.unwrap_or(next), command);
        let (sequence, in_words) = (instruction.sequence, describe(&self.venue, &instruction));
        ensure!(
            sequence == next,
            "the ledger's next instruction is number {next}, and not {sequence}. Check `transfers` for what {sequence} \
             was, and go on with --number {next}, for which any consent must be given again"
        );
        let consent_of = |key| consents.iter().find_map(|consent| consent.signature(&self.venue, &instruction, key));
        let consents = signers.iter().map(consent_of).collect::<Option<_>>().with_context(|| {
            format!(
                "the owner, or each new operator, must consent to exactly this: {in_words}. Give --consent for each"
            )
        })?;
        let transaction =
            Transaction::Instruction { instruction: self.key.sign(&self.venue.id, instruction), consents };
        self.reader.ledger.check(&transaction).with_context(|| format!("the ledger would not take {in_words}"))?;
        println!("Sending {in_words}");
        let height = self.reader.submit(transaction).await.with_context(|| format!("instruction {sequence}"))?;
        println!("The ledger took it in block {height}.");
        Ok(())
    }

    fn account(&self, name: &str) -> Result<Account> {
        let trader = name.strip_prefix("trader").and_then(|id| id.parse().ok()).map(|id| Account::Trader(TraderId(id)));
        let maker = name.strip_prefix("maker").and_then(|id| id.parse().ok()).map(|id| Account::Maker(MakerId(id)));
        if let Some(account) = trader.or(maker) {
            return Ok(account);
        }
        let advice = "name an account as trader3 or maker0, or by its public.json";
        let (Card::Trader(keys) | Card::Maker(keys)) = Card::read(Path::new(name)).context(advice)? else {
            bail!(advice)
        };
        self.reader.account_of(&keys.identity).with_context(|| format!("{name} has no account: admit it first"))
    }
}

/// Whether a transfer is waiting, is in a result whose verdicts are not out yet, or has a verdict.
fn is_on_record(ledger: &Ledger, instructed: &Instructed) -> bool {
    let in_slots = ledger.slots().filter_map(|record| record.attempt.as_ref()).flat_map(|it| it.transfers.iter());
    let settled = ledger.settled_transfers().map(|it| &it.instructed);
    ledger.queued_transfers().iter().chain(in_slots).chain(settled).any(|it| it == instructed)
}

/// Whether the latest epoch holds the balances, and if not, how far it has got.
pub(super) fn handover(ledger: &Ledger) -> Result<(), String> {
    let record = ledger.latest_epoch();
    let (Epoch(number), ceremony) = (record.epoch, &record.ceremony);
    let holding = ledger.hidden_state().tape.map_or(ledger.epoch_of(ledger.next_verdict()).epoch, |(epoch, _)| epoch);
    match (&record.keys, record.first_slot()) {
        (None, _) => Err(format!("epoch {number} is making its keys: {} nodes have begun", ceremony.posted().len())),
        (_, None) if ceremony.is_complete => {
            let (made, wanted) = (ledger.tapes(record.epoch).count(), ledger.venue().genesis.terms.opening_stock_slots);
            Err(format!("epoch {number} has made {made} of {wanted} tapes"))
        }
        (_, None) => Err(format!("epoch {number} has its keys, and {} nodes are ready", ceremony.ready.len())),
        (_, Some(first)) if holding < record.epoch => Err(format!("epoch {number} takes over in slot {first}")),
        _ => Ok(()),
    }
}
