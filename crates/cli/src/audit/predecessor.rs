//! The history from before a succession. The program of the predecessor's format reads it, and does the same for any
//! venue before that one.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Output, Stdio};

use anyhow::{Context, Result, ensure};
use qm_protocol::estate::{Estate, InheritedState, LastBalances, MaskedState};
use qm_protocol::{Genesis, Venue};
use qm_record::Record;
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::folder::read_text;
use crate::older::program_or_own;

/// A stopped venue's record, and the estate that its successor starts from.
pub struct Predecessor {
    pub estate: Estate,
    /// Its own folder in a store, which the program of any format can open.
    pub location: String,
    /// Only its owner can read it. It has a copy of the genesis file, so that every step goes by the same one.
    scratch: TempDir,
}

/// What is asked of the slots before a succession.
pub struct Question<'a> {
    pub from: u64,
    pub to: Option<u64>,
    /// The stores to look in.
    pub locations: Vec<&'a String>,
    /// More copies of the predecessor's ledger.
    pub copies: &'a [PathBuf],
    /// The text of each viewing key that is for an earlier venue.
    pub viewing_keys: Vec<String>,
    pub wants_csv: bool,
    pub wants_json: bool,
}

/// What came of that.
#[derive(Default)]
pub struct Answer {
    /// The predecessor's report, in words or as JSON.
    report: String,
    /// Its accounts' histories, with no header.
    pub csv_rows: String,
    /// How the end of its history compares with the estate, if it agrees.
    agreement: Option<String>,
    /// Why it does not pass.
    pub failure: Option<String>,
}

/// The genesis file of the last venue in a store.
pub fn latest_genesis(store: &Record) -> Result<String> {
    let text =
        |record: &Record| record.genesis()?.with_context(|| format!("{record} has no genesis.json: is it a record?"));
    let numbered = |record: &Record| {
        let text = text(record)?;
        let genesis = Genesis::from_json(&text).with_context(|| format!("cannot use the genesis file in {record}"))?;
        Ok((genesis.first_epoch(), text))
    };
    let successors = store.successors()?.iter().map(numbered).collect::<Result<Vec<_>>>()?;
    successors.into_iter().max().map_or_else(|| text(store), |(_, text)| Ok(text))
}

impl Predecessor {
    /// Takes the first of these stores that has its record.
    pub fn find(estate: Estate, locations: &[&String]) -> Result<Option<Self>> {
        for &location in locations {
            let record = Record::open(location)?.place_of(estate.venue.id)?;
            if let Some(genesis) = record.genesis()? {
                let location = record.to_string();
                let found = Self { estate, location, scratch: tempfile::tempdir()? };
                qm_net::make_private_folder(found.folder())?;
                fs::write(found.file("genesis.json"), genesis)?;
                return Ok(Some(found));
            }
        }
        Ok(None)
    }

    pub fn folder(&self) -> &Path {
        self.scratch.path()
    }

    pub fn file(&self, name: &str) -> PathBuf {
        self.folder().join(name)
    }

    /// One of its program's commands.
    pub fn command(&self, name: &str) -> Result<Command> {
        let mut command = program_or_own(self.estate.format)?;
        command.arg(name).stdin(Stdio::null());
        Ok(command)
    }

    /// The estate that its own history ends in.
    fn own_estate(&self, copies: &[PathBuf]) -> Result<Estate> {
        let mut command = self.command("estate")?;
        command.arg(self.file("genesis.json")).arg("--out").arg(self.file("estate.json"));
        command.args(["--no-other-copy", "--ledger", &self.location]);
        command.args(copies.iter().flat_map(|copy| ["--ledger".as_ref(), copy.as_os_str()]));
        succeeded(&run(&mut command)?)?;
        Ok(Estate::from_json(&read_text(&self.file("estate.json"))?)?)
    }

    fn audit(&self, question: &Question<'_>, answer: &mut Answer) -> Result<()> {
        let own = self.own_estate(question.copies)?;
        answer.agreement = Some(compare(&own, &self.estate)?);
        // No slot after those has a result that stands.
        let last = own.end.void_from.unwrap_or(own.end.next_verdict).0.checked_sub(1);
        let Some(last) = last.filter(|&last| question.from <= last) else { return Ok(()) };

        let mut command = self.command("audit")?;
        command.arg(&self.location).arg("--genesis").arg(self.file("genesis.json"));
        command.args([format!("--from={}", question.from), format!("--to={}", question.to.unwrap_or(last).min(last))]);
        if self.estate.format > 1 {
            command.args(question.locations.iter().map(|location| format!("--predecessor={location}")));
        }
        for (nth, key) in question.viewing_keys.iter().enumerate() {
            let file = self.file(&format!("viewing-key-{nth}"));
            fs::write(&file, key)?;
            command.arg("--viewing-key").arg(file);
        }
        let csv = Some(self.file("history.csv")).filter(|_| question.wants_csv && !question.viewing_keys.is_empty());
        command.args(csv.iter().flat_map(|file| ["--csv".as_ref(), file.as_os_str()]));
        let done = run(command.args(question.wants_json.then_some("--json")))?;
        answer.report = String::from_utf8_lossy(&done.stdout).into();
        if let Some(table) = csv.filter(|file| file.exists()) {
            answer.csv_rows = read_text(&table)?.split_once('\n').unwrap_or_default().1.into();
        }
        succeeded(&done)
    }
}

pub fn run(command: &mut Command) -> Result<Output> {
    command.output().with_context(|| format!("cannot run {}", command.get_program().display()))
}

pub fn succeeded(done: &Output) -> Result<()> {
    let said = String::from_utf8_lossy(&done.stderr);
    ensure!(
        done.status.success(),
        "the predecessor's program says: {}",
        said.trim().lines().last().unwrap_or_default()
    );
    Ok(())
}

/// A record can lack a venue's last moments, or have some that its founders did not. Those must have changed nothing
/// that anybody owns.
fn compare(own: &Estate, named: &Estate) -> Result<String> {
    if own == named {
        return Ok(format!("{} is just what that history ends in", named.id()));
    }
    // A proof that is begun in those moments counts as an opening.
    let state = |estate: &Estate| match estate.inherited_state() {
        Some(it) => {
            LastBalances::Inherited(Box::new(InheritedState { state: MaskedState { openings: 0, ..it.state }, ..it }))
        }
        None => estate.balances.clone(),
    };
    let (later, named_later) = (&own.since_format_1, &named.since_format_1);
    let parts = [
        ("genesis file", (own.format, &own.venue) == (named.format, &named.venue)),
        ("balances", state(own) == state(named) && own.unfinished == named.unfinished),
        ("accounts", (&own.traders, &own.makers) == (&named.traders, &named.makers)),
        ("transfers", own.money == named.money && own.end.next_instruction == named.end.next_instruction),
        ("bonds", (&own.bonds, &own.penalties) == (&named.bonds, &named.penalties)),
        ("measures", (&later.measures, &later.revoked) == (&named_later.measures, &named_later.revoked)),
        ("payments", later.payments == named_later.payments),
        ("halt", own.end.void_from == named.end.void_from),
        ("last block", own.end.height != named.end.height),
    ];
    let different = Vec::from_iter(parts.into_iter().filter(|(_, agrees)| !agrees).map(|(part, _)| part)).join(", ");
    let heights = format!("That history ends at block {}, and the estate at {}", own.end.height, named.end.height);
    ensure!(
        different.is_empty(),
        "the estate is not what the predecessor's history ends in: they differ in the {different}. {heights}. If the \
         archive lacks the last blocks, give a validator's old data with --ledger"
    );
    Ok(format!("{} has the balances, accounts, transfers and bonds that it should. {heights}", named.id()))
}

impl Question<'_> {
    /// `None` unless it reaches back before this venue's first slot.
    pub fn ask(&self, venue: &Venue) -> Option<Answer> {
        let estate = venue.genesis.estate().filter(|_| self.from < venue.first_slot().0.max(1))?;
        let absent = format!(
            "no archive that was given has the history of {}. Name one with --predecessor, or leave it out with --from {}",
            estate.venue.id,
            venue.first_slot()
        );
        let mut answer = Answer::default();
        let done =
            Predecessor::find(estate, &self.locations).and_then(|it| it.context(absent)?.audit(self, &mut answer));
        Some(Answer { failure: done.err().map(|error| format!("{error:#}")), ..answer })
    }
}

impl Answer {
    pub fn in_words(&self) -> Vec<String> {
        let mut lines = Vec::from_iter(self.report.lines().map(String::from));
        lines.extend(self.agreement.iter().map(|agreement| format!("estate     {agreement}")));
        lines.extend(self.failure.iter().map(|why| format!("UNVERIFIED the slots before the succession: {why}")));
        lines.push(String::new());
        lines
    }

    pub fn as_json(&self) -> Value {
        let audit = serde_json::from_str(&self.report).unwrap_or(Value::Null);
        json!({ "passes": self.failure.is_none(), "failure": self.failure, "estate": self.agreement, "audit": audit })
    }
}

#[cfg(test)]
mod tests {
    use qm_ledger::testing::Stage;
    use qm_primitives::Digest;

    use super::*;

    #[test]
    fn an_estate_agrees_with_a_history_that_lacks_only_idle_blocks_and_with_no_other() {
        let mut stage = Stage::opened();
        stage.slots(3);
        stage.senders = 0;
        stage.slots(3);
        let own = stage.ledger.estate().unwrap();
        assert!(compare(&own, &own).unwrap().contains("is just what"));
        stage.slots(2);
        let named = stage.ledger.estate().unwrap();
        assert!(compare(&own, &named).unwrap().contains("That history ends at block"));

        let differs = |from: &Estate, part: &str, change: fn(&mut Estate)| {
            let mut changed = from.clone();
            change(&mut changed);
            let refusal = compare(&own, &changed).unwrap_err().to_string();
            assert!(refusal.contains(&format!("differ in the {part}.")), "{refusal}");
        };
        differs(&named, "accounts", |it| it.traders.swap(0, 1));
        differs(&named, "transfers", |it| it.money.unpaid.push(0));
        differs(&named, "bonds", |it| it.bonds[0].left += 1);
        differs(&named, "genesis file", |it| it.venue.id = Digest::default());
        differs(&own, "last block", |it| it.end.floor += 1);
        stage.senders = 6;
        stage.slots(2);
        differs(&stage.ledger.estate().unwrap(), "balances", |_| ());
    }
}
