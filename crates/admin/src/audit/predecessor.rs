//! The audit of the history from before a succession. The program of each venue's format audits that venue's own slots.

use std::fs;
use std::ops::RangeInclusive;
use std::process::Output;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use qm_home::folder::read_text;
use qm_home::older::{run, succeeded};
use qm_market::Slot;
use qm_protocol::estate::{Estate, InheritedState, LastBalances, MaskedState, NamedTransfers};
use qm_protocol::{Genesis, Venue, ViewingKeys};
use qm_record::Record;
use serde_json::{Value, json};

use super::expired;
use crate::succeed::{Lineage, Predecessor, Sources};

/// What is asked of the slots before a succession.
#[derive(Clone)]
pub struct Question {
    pub from: u64,
    pub to: Option<u64>,
    pub sources: Sources,
    /// Those that are for earlier venues.
    pub viewing_keys: Vec<ViewingKeys>,
    pub wants_csv: bool,
    pub wants_json: bool,
    /// For how long an archive must keep proofs.
    pub keep_proofs: Duration,
}

/// What came of that, at one venue and those before it.
#[derive(Default)]
pub struct Answer {
    /// The venue's report on the slots that stand, in words or as JSON.
    report: String,
    /// If it was halted, the first void slot, and its report on those.
    halt: Option<(Slot, String)>,
    /// How the end of its history compares with the estate, if it agrees.
    agreement: Option<String>,
    earlier: Option<Box<Self>>,
    /// The accounts' histories at all those venues, with no header.
    pub csv_rows: String,
    /// Why one of them does not pass.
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

pub fn have_same_balances(one: &Estate, other: &Estate) -> bool {
    // A proof that is begun in a venue's last moments counts as an opening.
    let state = |estate: &Estate| match estate.inherited_state() {
        Some(it) => {
            LastBalances::Inherited(Box::new(InheritedState { state: MaskedState { openings: 0, ..it.state }, ..it }))
        }
        None => estate.balances.clone(),
    };
    let depth = |estate: &Estate| estate.inheritance().map(|state| state.depth);
    state(one) == state(other) && depth(one) == depth(other)
}

/// A record can lack a venue's last moments, or have some that its founders did not. Those must have changed nothing
/// that anybody owns.
fn compare(own: &Estate, named: &Estate) -> Result<String> {
    if own == named {
        return Ok(format!("{} is just what that history ends in", named.id()));
    }
    // Auditors countersign again at a successor.
    let names = |estate: &Estate| {
        let ids = |it: &NamedTransfers| Vec::from_iter(it.vouchers.iter().map(|(&number, record)| (number, record.id)));
        estate.since_format_3.transfers.as_ref().map(|it| (it.numbers.clone(), ids(it), it.before_vouchers))
    };
    // Notices of panels run out as time passes.
    let in_force = |estate: &Estate| {
        let posts = estate.in_force.clone().map(|it| (it.trustee, it.auditors, it.acknowledgers, it.replaced_keys));
        (posts, estate.since_format_3.panels.clone(), estate.since_format_3.delisted.clone())
    };
    let (later, named_later) = (&own.since_format_1, &named.since_format_1);
    let parts = [
        ("genesis file", (own.format, &own.venue) == (named.format, &named.venue)),
        ("balances", have_same_balances(own, named)),
        ("unfinished results", own.unfinished == named.unfinished),
        ("accounts", (&own.traders, &own.makers) == (&named.traders, &named.makers)),
        ("transfers", own.money == named.money && own.end.next_instruction == named.end.next_instruction),
        ("bonds", (&own.bonds, &own.penalties) == (&named.bonds, &named.penalties)),
        ("measures", (&later.measures, &later.revoked) == (&named_later.measures, &named_later.revoked)),
        ("posts, acknowledgers or panels", in_force(own) == in_force(named)),
        ("payments", later.payments == named_later.payments),
        // Each seal encrypts them afresh.
        (
            "last words",
            own.end.seals != named.end.seals || own.since_format_3.last_words == named.since_format_3.last_words,
        ),
        ("vouchers", names(own) == names(named)),
        ("halt", own.end.void_from == named.end.void_from),
        ("last block", own.end.height != named.end.height),
    ];
    let different = Vec::from_iter(parts.into_iter().filter(|(_, agrees)| !agrees).map(|(part, _)| part)).join(", ");
    let heights = format!("That history ends at block {}, and the estate at {}", own.end.height, named.end.height);
    ensure!(
        different.is_empty() || own.end.height >= named.end.height,
        "the archive lacks blocks {} to {}, without which it cannot bear out the estate's {different}. Give a validator's \
         old data with --ledger, here or to the archive's `succeed`",
        own.end.height + 1,
        named.end.height
    );
    ensure!(
        different.is_empty(),
        "the estate is not what the predecessor's history ends in: they differ in the {different}. {heights}"
    );
    Ok(format!("{} has the balances, accounts, transfers and bonds that it should. {heights}", named.id()))
}

impl Question {
    /// `None` unless it reaches back before this venue's first slot.
    pub fn ask(mut self, venue: &Venue) -> Option<Answer> {
        venue.predecessor()?;
        self.ask_before(venue.first_slot(), &mut Lineage::of(venue, self.sources.clone()))
    }

    fn ask_before(&mut self, first: Slot, lineage: &mut Lineage) -> Option<Answer> {
        let id = lineage.next_estate().filter(|_| self.from < first.0.max(1))?.venue.id;
        let absent = format!(
            "no archive that was given has the history of {id}. Name one with --predecessor, or leave it out with --from {first}"
        );
        let mut answer = Answer::default();
        let done = lineage.step_back().and_then(|found| {
            let venue = found.filter(|venue| !venue.has_started() || !venue.records.is_empty()).context(absent)?;
            let done = self.audit(&venue, &mut answer);
            self.viewing_keys.retain(|keys| keys.venue != id);
            // A venue whose first slot is 0 has no slot to leave out, so its own program has gone on to its predecessor.
            if venue.first_slot > Slot(0) || answer.report.is_empty() {
                answer.earlier = self.ask_before(venue.first_slot, lineage).map(Box::new);
            }
            done?;
            ensure!(
                self.viewing_keys.is_empty() || lineage.next_estate().is_some(),
                "a viewing key is for another venue"
            );
            Ok(())
        });
        answer.failure = done.err().map(|error| format!("{error:#}"));
        if let Some(earlier) = &answer.earlier {
            answer.csv_rows.insert_str(0, &earlier.csv_rows);
            answer.failure = answer.failure.or(earlier.failure.clone());
        }
        Some(answer)
    }

    fn audit(&self, venue: &Predecessor, answer: &mut Answer) -> Result<()> {
        let (named, end) = (&venue.estate, &venue.estate.end);
        if !venue.has_started() {
            answer.agreement = Some(compare(&venue.estate_from(&[])?, named)? + ". That venue never started");
            return Ok(());
        }
        let archived = venue.archived_estate(&venue.records[0])?;
        let whole = if venue.data.is_empty() { None } else { Some(venue.estate_from(&venue.copies())?) };
        // Whatever comes of that, the slots that the archive has are audited and exported.
        let agreement = compare(whole.as_ref().unwrap_or(&archived), named).map(|it| answer.agreement = Some(it));

        let asked = |first: Slot, until: Slot| {
            Some(self.from.max(first.0)..=self.to.unwrap_or(u64::MAX).min(until.0.checked_sub(1)?))
                .filter(|slots| !slots.is_empty())
        };
        // The archive need not have the last slots, if the estate shows that they had no result.
        let until = archived.end.next_verdict.max(named.traded_until()).min(end.void_from.unwrap_or(end.next_verdict));
        let mut verdict = Ok(());
        if let Some(slots) = asked(venue.first_slot, until) {
            let done = self.audit_slots(venue, slots.clone(), answer)?;
            (answer.report, verdict) = (String::from_utf8_lossy(&done.stdout).into(), succeeded(&done));
            if verdict.is_err() && expired::has_let_proofs_go(venue, self.keep_proofs)? {
                let as_json = Self { wants_csv: false, wants_json: true, ..self.clone() };
                let report = as_json.audit_slots(venue, slots, &mut Answer::default())?.stdout;
                if let Some(excused) = expired::excuse(&report, &answer.report, self.wants_json) {
                    (answer.report, verdict) = (excused, Ok(()));
                }
            }
        }
        if let Some(void_from) = end.void_from {
            answer.halt = Some((void_from, String::new()));
            if let Some(slots) = asked(void_from, archived.end.next_verdict) {
                // Void slots never verify, and nothing rests on them.
                let done = self.audit_slots(venue, slots, answer)?;
                if done.stdout.is_empty() {
                    succeeded(&done)?;
                }
                answer.halt = Some((void_from, String::from_utf8_lossy(&done.stdout).into()));
            }
        }
        agreement?;
        let lacks_result = archived.traded_until() < named.traded_until();
        verdict.map_err(|why| match lacks_result {
            true => why.context(format!("the archive lacks blocks {} to {}", archived.end.height + 1, end.height)),
            false => why,
        })
    }

    /// Adds any rows to the answer's table.
    fn audit_slots(&self, venue: &Predecessor, slots: RangeInclusive<u64>, answer: &mut Answer) -> Result<Output> {
        let (mut command, first) = (venue.audit_command(&venue.records[0])?, slots.start());
        command.args([format!("--from={first}"), format!("--to={}", slots.end())]);
        if venue.estate.format > 1 {
            command.args(self.sources.archives.iter().map(|archive| format!("--predecessor={archive}")));
        }
        let own_keys = self.viewing_keys.iter().filter(|keys| keys.venue == venue.estate.venue.id);
        let csv = venue.folder().join(format!("history-{first}.csv"));
        for (nth, keys) in own_keys.enumerate() {
            let file = venue.folder().join(format!("viewing-key-{nth}"));
            fs::write(&file, keys.to_text())?;
            command.arg("--viewing-key").arg(file);
            if nth == 0 && self.wants_csv {
                command.arg("--csv").arg(&csv);
            }
        }
        let done = run(command.args(self.wants_json.then_some("--json")))?;
        if self.wants_csv && csv.exists() {
            answer.csv_rows += read_text(&csv)?.split_once('\n').unwrap_or_default().1;
        }
        Ok(done)
    }
}

impl Answer {
    pub fn in_words(&self) -> Vec<String> {
        let mut lines = self.earlier.as_ref().map(|earlier| earlier.in_words()).unwrap_or_default();
        lines.extend(self.report.lines().map(String::from));
        if let Some((void_from, report)) = &self.halt {
            lines.push(format!("HALTED     every result from slot {void_from} until the succession is void"));
            lines.extend(report.lines().map(|line| format!("  {line}")));
        }
        lines.extend(self.agreement.iter().map(|agreement| format!("estate     {agreement}")));
        lines.extend(self.failure.iter().map(|why| format!("UNVERIFIED the slots before the succession: {why}")));
        lines.push(String::new());
        lines
    }

    pub fn as_json(&self) -> Value {
        let read = |report: &str| serde_json::from_str(report).unwrap_or(Value::Null);
        let halt =
            self.halt.as_ref().map(|(void_from, report)| json!({ "void_from": void_from, "audit": read(report) }));
        let (passes, audit) = (self.failure.is_none(), read(&self.report));
        let mut answer = json!({ "passes": passes, "failure": self.failure, "estate": self.agreement, "audit": audit, "halt": halt });
        if let Some(earlier) = &self.earlier {
            let holder = if audit.is_object() { &mut answer["audit"] } else { &mut answer };
            holder["passes"] = (holder["passes"] == true && earlier.failure.is_none()).into();
            holder["predecessor"] = earlier.as_json();
        }
        answer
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
            let is_shorter = own.end.height < changed.end.height;
            let reason = if is_shorter {
                format!("cannot bear out the estate's {part}")
            } else {
                format!("differ in the {part}.")
            };
            assert!(refusal.contains(&reason) && refusal.contains("lacks blocks") == is_shorter, "{refusal}");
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
