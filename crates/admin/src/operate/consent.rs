//! `quillmark consent`: the signatures besides the custodian's that a withdrawal or a change of seats needs.
//!
//! It is a signature on one instruction, number and all, so it can be used once. The file does not hold the
//! instruction: the custodian states that for itself, and so never signs what another party wrote.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use qm_gateway::Listing;
use qm_home::card::{Card, read_as};
use qm_home::folder::{Folder, read_text};
use qm_home::output::{self, remark};
use qm_home::reader::Reader;
use qm_ledger::{Consenters, Instructed, Ledger};
use qm_market::{Account, Direction, Transfer};
use qm_primitives::{NodeId, Signature, VerifyingKey};
use qm_protocol::{Command, Instruction, Operator, Venue};
use serde::{Deserialize, Serialize};

#[derive(clap::Args)]
pub struct GiveConsent {
    /// The folder of the trader, maker or node that consents
    folder: PathBuf,
    #[command(subcommand)]
    to: Subject,
    /// The number that the custodian will give the instruction [default: the ledger's next]
    #[arg(long, global = true)]
    number: Option<u64>,
}

#[derive(clap::Subcommand)]
enum Subject {
    /// To a withdrawal from this account
    Withdraw(Amount),
    /// To taking a seat, and posting a bond, in a new epoch
    Join(Seats),
    /// As an operator who stays, to these seats and their keys going to new operators
    Replace(Seats),
}

/// So much of one holding.
#[derive(clap::Args)]
pub struct Amount {
    /// Whole lots, or cash as a decimal
    amount: String,
    /// A symbol, or "cash"
    holding: String,
}

/// The seats that change hands in a new epoch.
#[derive(clap::Args)]
pub struct Seats {
    /// A seat and its new operator's public.json, such as node3=public.json. Give every seat that changes
    #[arg(long = "seat", value_name = "NODE=FILE")]
    seats: Vec<String>,
}

/// What the command prints.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Consent {
    /// The instruction's.
    pub number: u64,
    signature: String,
}

impl GiveConsent {
    pub async fn run(self) -> Result<()> {
        let folder = Folder(self.folder);
        let (venue, identity) = (folder.usual_venue()?, folder.secrets()?.identity);
        let (key, reader) = (identity.public(), Reader::connect(&venue, folder.config()?.via).await?);
        let command = match self.to {
            Subject::Withdraw(amount) => {
                let account = reader.account_of(&key).context("this folder's key has no account at the venue")?;
                Command::Transfer(amount.transfer(&venue, account, Direction::Withdrawal)?)
            }
            Subject::Join(seats) => {
                let newcomers = seats.read()?;
                let is_named = newcomers.iter().any(|(_, operator)| operator.endpoint.key == key);
                ensure!(is_named, "give --seat with this folder's own public.json");
                Command::NewEpoch(newcomers)
            }
            Subject::Replace(seats) => {
                let newcomers = seats.read()?;
                ensure!(!newcomers.is_empty(), "give --seat for each seat that changes");
                let command = Command::NewEpoch(newcomers);
                let staying = reader.ledger.consenters(&command).operators;
                ensure!(
                    staying.iter().any(|(_, operator)| *operator == key),
                    "only an operator that holds the balances and keeps its seat can consent to this: {}",
                    names(&staying)
                );
                command
            }
        };
        let instruction = Instruction::new(self.number.unwrap_or(reader.ledger.next_instruction()), command);
        let signature = hex::encode(identity.signature(&venue.id, &instruction).0);
        remark!("You consent to {}. Hand this to the custodian.", describe(&venue, &instruction));
        Ok(output::print(&(serde_json::to_string(&Consent { number: instruction.sequence, signature })? + "\n"))?)
    }
}

impl Amount {
    pub fn transfer(&self, venue: &Venue, account: Account, direction: Direction) -> Result<Transfer> {
        let listing = Listing::of(&venue.genesis);
        let holding = listing.read_holding(&self.holding)?;
        Ok(Transfer { account, holding, amount: listing.read_amount(holding, &self.amount)?, direction })
    }
}

impl Seats {
    /// In order of seat.
    pub fn read(&self) -> Result<Vec<(NodeId, Operator)>> {
        let read = |text: &String| {
            let named = |(name, file)| Some((NodeId::all().find(|seat| seat.to_string() == name)?, file));
            let (seat, file) = text.split_once('=').and_then(named).with_context(|| {
                format!("{text:?} must be a seat from node0 to node6 and a file, such as node3=public.json")
            })?;
            Ok((seat, read_as(Path::new(file), "node", Card::operator)?))
        };
        let mut seats = self.seats.iter().map(read).collect::<Result<Vec<_>>>()?;
        seats.sort_by_key(|&(seat, _)| seat);
        Ok(seats)
    }
}

impl Consent {
    pub fn read(path: &Path) -> Result<Self> {
        // It has no spaces of its own, and a mail program may wrap it anywhere.
        let consent = serde_json::from_str(&String::from_iter(read_text(path)?.split_whitespace()));
        consent.with_context(|| format!("{} is not what `quillmark consent` printed", path.display()))
    }

    /// Its signature, if that is by `key` and on this very instruction.
    fn signature(&self, venue: &Venue, instruction: &Instruction, key: &VerifyingKey) -> Option<Signature> {
        let signature = Signature(hex::decode(&self.signature).ok()?.try_into().ok()?);
        key.verify(&venue.id, instruction, &signature).is_ok().then_some(signature)
    }
}

/// The signatures that the ledger wants with an instruction, in its order, from among those that were `given`.
pub fn gather(ledger: &Ledger, instruction: &Instruction, given: &[Consent]) -> Result<Vec<Signature>> {
    let (venue, in_words) = (ledger.venue(), describe(ledger.venue(), instruction));
    let Consenters { parties, operators, operators_needed } = ledger.consenters(&instruction.command);
    let consent_of = |key| given.iter().find_map(|consent| consent.signature(venue, instruction, key));
    let of_parties = parties.iter().map(consent_of).collect::<Option<Vec<_>>>().with_context(|| {
        format!("the owner, or each new operator, must consent to exactly this: {in_words}. Give --consent for each")
    })?;
    let of_operators = Vec::from_iter(operators.iter().filter_map(|(_, key)| consent_of(key)).take(operators_needed));
    ensure!(
        of_operators.len() == operators_needed,
        "three operators who stay must consent to exactly this, and you have {}: {in_words}. Any of these can, with \
         `quillmark consent FOLDER replace`: {}",
        of_operators.len(),
        names(&operators)
    );
    Ok([of_parties, of_operators].concat())
}

fn names(operators: &[(NodeId, VerifyingKey)]) -> String {
    Vec::from_iter(operators.iter().map(|(seat, _)| seat.to_string())).join(", ")
}

/// A transfer's instruction in words.
pub fn describe_transfer(venue: &Venue, instructed: &Instructed) -> String {
    describe(venue, &Instruction::new(instructed.sequence, Command::Transfer(instructed.transfer)))
}

/// An instruction in words.
pub fn describe(venue: &Venue, Instruction { sequence, command, .. }: &Instruction) -> String {
    let what = match command {
        Command::Admit(account, _) => format!("admit {account}"),
        Command::Transfer(Transfer { account, holding, amount, direction }) => {
            let listing = Listing::of(&venue.genesis);
            let sum = format!("{} {}", listing.amount(*holding, *amount), listing.holding(*holding));
            match direction {
                Direction::Deposit => format!("deposit {sum} to {account}"),
                Direction::Withdrawal => format!("withdraw {sum} from {account}"),
            }
        }
        Command::Measure(measure) => measure.in_words(&venue.genesis),
        Command::SetFloor(traders) => format!("set the floor to {traders} traders"),
        Command::NewEpoch(newcomers) => newcomers.iter().fold("start a new epoch".into(), |text, (seat, operator)| {
            format!("{text}, with {} as {seat}", operator.endpoint.address.escape_debug())
        }),
    };
    format!("instruction {sequence}: {what}")
}
