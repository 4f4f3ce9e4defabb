//! `quillmark consent`: the signatures besides the custodian's that a withdrawal or a change of seats needs.
//!
//! An owner's is on its withdrawal, under the account's own number. An operator's is on one instruction, number and all. So
//! each can be used once. The file holds no amount and no seat: the custodian states those for itself, and so never signs
//! what another party wrote.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use qm_api::Listing;
use qm_home::card::{Card, read_as};
use qm_home::folder::{Folder, read_text};
use qm_home::output::{self, remark};
use qm_home::reader::Reader;
use qm_ledger::{Consenters, Instructed, Ledger};
use qm_market::{Account, Direction, MakerId, TraderId, Transfer};
use qm_primitives::{Digest, NodeId, Signature, Time, VerifyingKey};
use qm_protocol::{Address, Arrival, Command, Instruction, Operator, Payee, PaymentTerms, Payout, Venue, Withdrawal};
use serde::{Deserialize, Serialize};

use super::address::{read_address, with_checksum};
use crate::audit::timestamp;

#[derive(clap::Args)]
pub struct GiveConsent {
    /// The folder of the trader, maker or node that consents
    folder: PathBuf,
    #[command(subcommand)]
    to: Subject,
    /// For a withdrawal, the account's own number: give each its own if you sign several at once. For a seat, the number
    /// that the custodian will give the instruction [default: the next]
    #[arg(long, global = true)]
    number: Option<u64>,
}

#[derive(clap::Subcommand)]
enum Subject {
    /// To a withdrawal from this account
    Withdraw {
        #[command(flatten)]
        amount: Amount,
        /// Who is to be paid, such as an IBAN. The ledger shows only a hash of it
        #[arg(long, value_name = "PAYEE", default_value = Payee::ON_FILE, value_parser = read_line)]
        to: String,
        /// For how long the custodian may use it, such as 90s, 30m, 12h or 7d
        #[arg(long, value_name = "TIME", default_value = "1d", value_parser = read_span)]
        valid_for: Duration,
    },
    /// To the address at which the venue's vault pays this account, for good
    Payout {
        /// As your wallet shows it
        #[arg(value_parser = read_address)]
        address: Address,
    },
    /// To taking a seat, and posting a bond, in a new epoch
    Join(Seats),
    /// As an operator who stays, to these seats and their keys going to new operators
    Replace(Seats),
}

/// So much of one holding.
#[derive(clap::Args)]
pub struct Amount {
    /// In the asset's coins or shares, or in cash, such as 250 or 0.25
    pub amount: String,
    /// A symbol, or "cash"
    pub holding: String,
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
pub struct Consent {
    /// The account's, or the instruction's.
    pub number: u64,
    /// An operator's has none, and nor had an owner's before vouchers.
    #[serde(flatten)]
    owners: Option<OwnersTerms>,
    signature: String,
}

/// What an owner adds to the transfer that the custodian states.
#[derive(Serialize, Deserialize)]
pub struct OwnersTerms {
    #[serde(flatten)]
    payee: Payee,
    #[serde(with = "qm_protocol::json::hex")]
    venue: Digest,
    /// In microseconds since 1970.
    expires_us: u64,
}

impl OwnersTerms {
    pub fn of(terms: &PaymentTerms) -> Self {
        Self { payee: terms.payee.clone(), venue: terms.venue, expires_us: terms.withdrawal.expires.0 }
    }

    pub fn with(&self, Transfer { account, holding, amount, .. }: Transfer, number: u64) -> PaymentTerms {
        let (payee, expires) = (self.payee.digest(), Time(self.expires_us));
        let withdrawal = Withdrawal { account, holding, amount, number, payee, expires };
        PaymentTerms { venue: self.venue, withdrawal, payee: self.payee.clone() }
    }
}

impl GiveConsent {
    pub async fn run(self) -> Result<()> {
        let folder = Folder(self.folder);
        let (venue, identity) = (folder.usual_venue()?, folder.secrets()?.identity);
        let (key, reader) = (identity.public(), Reader::connect(&venue, folder.config()?.via).await?);
        let (mut number, mut owners) = (self.number.unwrap_or(reader.ledger.next_instruction()), None);
        let command = match self.to {
            Subject::Withdraw { amount, to, valid_for } => {
                let account = reader.account_of(&key).context("this folder's key has no account at the venue")?;
                let (transfer, used) = (
                    amount.transfer(&reader.ledger, account, Direction::Withdrawal)?,
                    reader.ledger.used_numbers(account),
                );
                number = self.number.unwrap_or(used.next());
                ensure!(
                    !used.contains(number),
                    "{account} has used number {number}, or left it far behind. Its next is {}",
                    used.next()
                );
                let (payee, expires) = (payee(&reader.ledger, account, to)?, reader.ledger.time() + valid_for);
                let terms = owners.insert(OwnersTerms { payee, venue: venue.id, expires_us: expires.0 });
                Command::Withdraw(terms.with(transfer, number).withdrawal)
            }
            Subject::Payout { address } => {
                ensure!(venue.genesis.vault.is_some(), "the venue has no vault");
                let account = reader.account_of(&key).context("this folder's key has no account at the venue")?;
                Command::FixPayout(Payout { account, address })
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
        let instruction = Instruction::new(number, command);
        let signature = hex::encode(instruction.consent(&venue.id, &identity).0);
        let in_words = match (&instruction.command, &owners) {
            (Command::Withdraw(it), Some(OwnersTerms { payee, .. })) => format!(
                "{}, as its number {number}, for payment to {:?} under voucher {}. This expires at {}",
                describe_move(&reader.ledger, it.transfer()),
                payee.text,
                qm_protocol::VoucherId::of(&venue.id, it),
                timestamp(it.expires)
            ),
            _ => describe(&reader.ledger, &instruction),
        };
        remark!("You consent to {in_words}. Hand this to the custodian.");
        Ok(output::print(&Consent { number, owners, signature }.to_json())?)
    }
}

fn payee(ledger: &Ledger, account: Account, text: String) -> Result<Payee> {
    let Some(book) = ledger.vault() else { return Ok(Payee { text, salt: rand::random() }) };
    let address = *book.payouts.get(&account).context("the account has no address yet: see `consent FOLDER payout`")?;
    let is_there = text == Payee::ON_FILE || text.parse() == Ok(address);
    ensure!(is_there, "the vault pays this account only at {}: leave out --to", with_checksum(address));
    Ok(address.payee())
}

/// A payee, without the spaces around it.
fn read_line(text: &str) -> Result<String, &'static str> {
    match text.trim_matches(|it: char| it.is_whitespace() || it == '\u{feff}') {
        "" => Err("it is empty"),
        text if text.chars().any(char::is_control) => Err("it must be one line, with no control characters"),
        text => Ok(text.into()),
    }
}

fn read_span(text: &str) -> Result<Duration, &'static str> {
    let in_unit = |(unit, seconds)| text.strip_suffix(unit)?.parse::<u64>().ok()?.checked_mul(seconds);
    let seconds = [('s', 1), ('m', 60), ('h', 3600), ('d', 86_400)].into_iter().find_map(in_unit);
    let seconds = seconds.filter(|seconds| (1..=365 * 86_400).contains(seconds));
    seconds.map(Duration::from_secs).ok_or("give a whole number and s, m, h or d, from 1s to 365d")
}

/// Such as trader3 or maker0.
pub fn read_account(name: &str) -> Option<Account> {
    let trader = name.strip_prefix("trader").and_then(|id| id.parse().ok()).map(|id| Account::Trader(TraderId(id)));
    trader.or(name.strip_prefix("maker").and_then(|id| id.parse().ok()).map(|id| Account::Maker(MakerId(id))))
}

pub fn read_signature(text: &str) -> Option<Signature> {
    Some(Signature(hex::decode(text).ok()?.try_into().ok()?))
}

impl Amount {
    pub fn transfer(&self, ledger: &Ledger, account: Account, direction: Direction) -> Result<Transfer> {
        let listing = Listing::now(&ledger.venue().genesis, ledger.catalog());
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
        Self::from_json(&read_text(path)?)
            .with_context(|| format!("{} is not what `quillmark consent` printed", path.display()))
    }

    /// It has no spaces, so that a mail program may wrap it anywhere.
    fn to_json(&self) -> String {
        let escape = |it: char| if it.is_whitespace() { format!("\\u{:04x}", it as u32) } else { it.into() };
        String::from_iter(serde_json::to_string(self).expect("it is plain data").chars().map(escape)) + "\n"
    }

    /// A tool for JSON may have written the payee's spaces out, so those go only if it cannot be read as it is.
    fn from_json(text: &str) -> Result<Self> {
        let read = |text: &str| {
            let consent: Self = serde_json::from_str(text)?;
            let is_whole = serde_json::to_value(&consent)? == serde_json::from_str::<serde_json::Value>(text)?;
            ensure!(is_whole && read_signature(&consent.signature).is_some(), "a field is damaged, missing or unknown");
            Ok(consent)
        };
        read(text).or_else(|_| read(&String::from_iter(text.split_whitespace())))
    }

    /// What its owner signed, if that was this transfer.
    pub fn terms(&self, transfer: Transfer) -> Option<PaymentTerms> {
        self.owners.as_ref().map(|owners| owners.with(transfer, self.number))
    }

    /// Its signature, if that is by `key` and on this very instruction.
    fn signature(&self, venue: &Venue, instruction: &Instruction, key: &VerifyingKey) -> Option<Signature> {
        read_signature(&self.signature).filter(|signature| instruction.has_consent(&venue.id, key, signature))
    }
}

/// The signatures that the ledger wants with an instruction, in its order, from among those that were `given`.
pub fn gather(ledger: &Ledger, instruction: &Instruction, given: &[Consent]) -> Result<Vec<Signature>> {
    let (venue, in_words) = (ledger.venue(), describe(ledger, instruction));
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
pub fn describe_transfer(ledger: &Ledger, instructed: &Instructed) -> String {
    let (kind, number) =
        Arrival::number(instructed.sequence).map_or(("instruction", instructed.sequence), |it| ("arrival", it));
    format!("{kind} {number}: {}", describe_move(ledger, instructed.transfer))
}

fn describe_move(ledger: &Ledger, Transfer { account, holding, amount, direction }: Transfer) -> String {
    let listing = Listing::now(&ledger.venue().genesis, ledger.catalog());
    let sum = format!("{} {}", listing.amount(holding, amount), listing.holding(holding));
    match direction {
        Direction::Deposit => format!("deposit {sum} to {account}"),
        Direction::Withdrawal => format!("withdraw {sum} from {account}"),
    }
}

/// An instruction in words.
pub fn describe(ledger: &Ledger, Instruction { sequence, command, .. }: &Instruction) -> String {
    let what = match command {
        Command::Admit(account, _) => format!("admit {account}"),
        Command::Deposit(deposit) => describe_move(ledger, deposit.transfer()),
        Command::Withdraw(withdrawal) => describe_move(ledger, withdrawal.transfer()),
        Command::Measure(measure) => measure.in_words(&ledger.venue().genesis, ledger.catalog()),
        Command::FixPayout(it) => format!("pay {} at {}, for good", it.account, with_checksum(it.address)),
        Command::SetFloor(traders) => format!("set the floor to {traders} traders"),
        Command::NewEpoch(newcomers) => newcomers.iter().fold("start a new epoch".into(), |text, (seat, operator)| {
            format!("{text}, with {} as {seat}", operator.endpoint.address.escape_debug())
        }),
    };
    format!("instruction {sequence}: {what}")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_payee_stays_as_it_was_written_when_its_consent_is_wrapped_or_laid_out() {
        let text = "Müller & Söhne \"GmbH\", DE89\u{a0}3704 0044";
        let owners =
            OwnersTerms { payee: Payee { text: text.into(), salt: [7; 16] }, venue: Digest([1; 32]), expires_us: 9 };
        let json = Consent { number: 3, owners: Some(owners), signature: "ab".repeat(64) }.to_json();
        let laid_out =
            serde_json::to_string_pretty(&serde_json::from_str::<serde_json::Value>(&json).unwrap()).unwrap();
        let wrapped = json.char_indices().map(|(at, _)| format!("{}\r\n {}", &json[..at], &json[at..]));
        for form in wrapped.chain([laid_out]) {
            assert_eq!(Consent::from_json(&form).unwrap().owners.unwrap().payee.text, text, "{form}");
        }
        assert!(
            Consent::from_json(&json.replace("salt", "sale")).is_err(),
            "it would pass for one from before vouchers"
        );
    }
}
