//! `quillmark audit`, `viewing-key` and `verify`. An audit takes no secret, and trusts only the genesis file.

pub mod countersigning;
mod earlier;
mod expired;
mod folder;
mod follow;
mod history;
mod predecessor;
mod running;
mod summary;
mod tip;
pub mod vault;
mod viewing_key;
mod vouching;

use std::fs;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use chrono::{DateTime, SecondsFormat};
use qm_audit::{Acceptance, Auditor, Dossier, Finding, Kind, RecordSource, Scope};
use qm_home::folder::{read_text, read_venue_for};
use qm_home::older::hand_over_if_older;
use qm_home::output::{self, tell};
use qm_market::Slot;
use qm_net::Meter;
use qm_primitives::{Digest, Time};
use qm_protocol::{FinalBlock, Venue};
use qm_record::Record;
use qm_selftest::Extent;

pub use self::folder::AuditFolder;
pub use self::follow::follow;
use self::predecessor::{Question, latest_genesis};
use self::running::{BoxedSource, run_to_end};
pub use self::running::{Routes, Watch, live_source};
use self::tip::Tip;
pub use self::viewing_key::MakeViewingKey;
pub use self::vouching::issue_auditor_key;
use crate::operate::wording;
use crate::succeed::{Sequel, Sources};

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Audit {
    #[command(subcommand)]
    task: Option<Task>,
    /// A replay's record or an archive, as a folder or s3://BUCKET/PREFIX [default: the running venue]. With --follow,
    /// the auditor's own folder, where it keeps its place, its findings and the evidence
    #[arg(required_unless_present = "genesis")]
    folder: Option<String>,
    /// The genesis file to trust [default: the record's own copy]
    #[arg(long)]
    genesis: Option<PathBuf>,
    /// The first slot to check
    #[arg(long, value_name = "SLOT", default_value_t = 0)]
    from: u64,
    /// The last slot to check [default: the latest]
    #[arg(long, value_name = "SLOT", conflicts_with = "follow")]
    to: Option<u64>,
    // Lets an audit cover slots that the servers have pruned, by default after an hour. Off by default, as the genesis
    // file lists no archive. Give one for an older range. A venue's own auditors call the `archives` in their config.toml.
    // See journal/the-archive.md.
    /// For a running venue, an archive that has what its servers no longer keep
    #[arg(long)]
    archive: Option<String>,
    /// An archive of a venue that this one succeeded, if that history is kept apart. Give as many as it takes
    #[arg(long = "predecessor", value_name = "ARCHIVE", conflicts_with = "follow")]
    predecessors: Vec<String>,
    /// A copy of a validator's data from before the succession, if the archive lacks that venue's last blocks
    #[arg(long, value_name = "DATA", conflicts_with = "follow")]
    ledger: Vec<PathBuf>,
    // Checks each slot as it comes, so a false proof is found at once: in one run the venue was halted before the next
    // two-second slot was sealed. It takes a third of a core at full size (docs/performance.md). Off by default, as a
    // plain audit ends with a verdict, and this never ends. The custodian should always run one. See
    // journal/what-an-auditor-vouches-for.md.
    /// Check the running venue until Ctrl-C
    #[arg(long, requires = "genesis")]
    pub follow: bool,
    // Makes a finding fail /health, where an alert can see it. Off by default, as it is plain HTTP, for the operator's
    // own Prometheus only. Set it when the auditor runs as a service. See journal/switches.md.
    /// With --follow, where to serve /metrics and /health
    #[arg(long, requires = "follow", value_name = "HOST:PORT")]
    monitor: Option<String>,
    // Adds one account's orders or quotes, checked against the proofs. Off by default, as it takes a secret that only
    // the account's owner can make. Give it to audit that account. See journal/what-an-auditor-vouches-for.md, "Smaller
    // choices", and docs/audit.md.
    /// Also list the history of the account whose viewing key is in this file. Give as many as it takes
    #[arg(long = "viewing-key", value_name = "FILE", conflicts_with = "follow")]
    viewing_keys: Vec<PathBuf>,
    /// Write that history to a new file as CSV, in place of listing it
    #[arg(long, value_name = "FILE", requires = "viewing_keys")]
    csv: Option<PathBuf>,
    /// Print the report as JSON
    #[arg(long, conflicts_with = "follow")]
    json: bool,
    /// A file that the audit of a successor has written, with what that knows of this venue's end
    #[arg(long, hide = true, requires_all = ["folder", "genesis"], conflicts_with = "follow")]
    sequel: Option<PathBuf>,
}

#[derive(clap::Subcommand)]
enum Task {
    // An override: it clears the alarm, and lets withdrawals be paid past those slots. It is never automatic, as to
    // accept an unverified slot is to trust the nodes with it. Use it for slots that were proved late, or that
    // `--archive` cannot supply either. See journal/what-an-auditor-vouches-for.md and docs/audit.md.
    /// Accept that some slots were not verified, or were verified late, and clear the alarm. It is recorded for good
    Accept {
        /// The auditor's own folder. The custodian's is `audit`, in its folder
        folder: PathBuf,
        /// One slot, or the first and the last, such as 120-185
        #[arg(long, value_parser = parse_range)]
        slots: RangeInclusive<u64>,
        #[command(flatten)]
        decision: Decision,
    },
    /// Show what an auditor that follows the venue has covered and found. It fails while there is an alarm
    Show {
        /// The auditor's own folder
        folder: PathBuf,
        /// Print the report as JSON
        #[arg(long)]
        json: bool,
    },
}

// Who answers for an override.
#[derive(clap::Args)]
pub struct Decision {
    /// Who decides this
    #[arg(long, value_parser = clap::builder::NonEmptyStringValueParser::new())]
    pub by: String,
    /// Why it is safe
    #[arg(long, value_parser = clap::builder::NonEmptyStringValueParser::new())]
    pub reason: String,
}

#[derive(clap::Args)]
pub struct Verify {
    /// A piece of evidence, from a record or the console
    file: PathBuf,
    /// The venue's genesis file
    #[arg(long)]
    genesis: PathBuf,
}

impl Audit {
    pub async fn run(self) -> Result<()> {
        match self.task {
            Some(task) => task.run(),
            None if self.follow => {
                let venue = read_venue(&self.genesis.context("give --genesis")?)?;
                let folder = self.folder.map(|folder| AuditFolder(folder.into()));
                follow(venue, folder, Slot(self.from), self.archive.as_deref(), self.monitor.as_deref()).await
            }
            None => tokio::task::spawn_blocking(move || self.check()).await?,
        }
    }

    fn check(self) -> Result<()> {
        ensure!(self.to.is_none_or(|to| self.from <= to), "--to must not be before --from");
        let asked = Time::now();
        let sequel: Sequel =
            self.sequel.as_ref().map_or(Ok(Sequel::default()), |it| borsh::from_slice(&fs::read(it)?))?;
        let (venue, mut source, mut tip, uncertified) = self.open(sequel.head)?;
        venue.check_accounts()?;
        let (viewers, earlier_keys) = history::read_viewers(&venue, &self.viewing_keys)?;
        ensure!(
            earlier_keys.is_empty() || !viewers.is_empty() || self.from < venue.first_slot().0,
            "those viewing keys are for another venue"
        );
        let csv = self.csv.as_deref().map(viewing_key::create_private).transpose()?;
        let (from, to) = (Slot(self.from), self.to.map(Slot));
        let scope = Scope { from, to, as_of: Some(tip.as_of(asked)), needs_every_proof: false };
        let viewers = viewers.into_iter().map(|viewer| viewer.with_releases(sequel.releases.clone())).collect();
        let mut auditor = Auditor::new(venue.clone(), scope, viewers);
        auditor.take_as_final(uncertified);
        run_to_end(&mut auditor, &mut source, |auditor| tip.renew(auditor, asked, self.archive.as_deref()))?;

        let (report, viewers) = (auditor.report(), auditor.viewers());
        let lists_entries = csv.is_none();
        let mut sources = Sources::of(&self.ledger, None);
        sources.archives.splice(..0, self.predecessors.iter().chain(&self.folder).chain(&self.archive).cloned());
        // It comes second, as a running venue's servers would prune meanwhile.
        let earlier = Question {
            from: self.from,
            to: self.to,
            sources,
            viewing_keys: earlier_keys,
            wants_csv: csv.is_some(),
            wants_json: self.json,
            keep_proofs: venue.genesis.terms.span(venue.genesis.terms.keep_proofs_slots),
        }
        .ask(&venue);
        let earlier_rows = earlier.as_ref().map_or("", |answer| &answer.csv_rows);
        csv.map(|file| history::write_csv(&venue, earlier_rows, viewers, file))
            .transpose()
            .context("cannot write the CSV")?;
        let doubt = tip.doubt().filter(|_| self.folder.is_none() && to.is_none_or(|to| venue.first_slot() <= to));
        summary::print(&venue, (earlier.as_ref(), report), doubt, viewers, lists_entries, self.json)?;
        let stands = |finding: &&Finding| auditor.halt().is_none_or(|halt| finding.first < halt.void_from);
        let false_proof = report.findings.iter().filter(stands).find(|finding| finding.kind == Kind::FalseProof);
        if let Some((finding, location)) = false_proof.zip(self.folder) {
            let (first, last) = (finding.first, finding.last);
            let command = format!("quillmark audit --genesis FILE --archive {location} --from {first} --to {last}");
            bail!("the record does not verify. This brings the false proof to the validators: {command}");
        }
        ensure!(report.passes(), "the record does not verify");
        if let Some(why) = earlier.and_then(|answer| answer.failure) {
            bail!("the slots before {} do not verify: {why}", venue.first_slot());
        }
        if let Some(doubt) = doubt {
            bail!("what was read verifies, but a later halt could have made it void: {doubt}");
        }
        for viewer in viewers {
            let epochs = Vec::from_iter(viewer.false_keys().iter().map(|epoch| epoch.0));
            let account = viewer.account();
            ensure!(
                epochs.is_empty(),
                "the record verifies, but the viewing key is not {account}'s in epochs {epochs:?}"
            );
        }
        Ok(())
    }

    /// Also gives the blocks that have no certificate, and lead to `head`.
    fn open(&self, head: Digest) -> Result<(Arc<Venue>, BoxedSource, Tip, Vec<FinalBlock>)> {
        let trusted = self.genesis.as_deref().map(read_venue).transpose()?;
        let Some(location) = &self.folder else {
            let venue = trusted.context("give --genesis")?;
            let source = live_source(&venue, Default::default(), self.archive.as_deref(), &Meter::default())?;
            let tip = Tip::of_venue(&venue, self.archive.as_deref());
            return Ok((venue, source, tip, Vec::new()));
        };
        ensure!(self.archive.is_none(), "--archive backs a running venue: give it or {location}, and not both");
        let venue = match trusted {
            Some(venue) => venue,
            None => {
                let text = latest_genesis(&Record::open(location)?)?;
                hand_over_if_older(&text)?;
                qm_selftest::admit(&text, Extent::WithCircuit)
                    .with_context(|| format!("cannot use the genesis file in {location}"))?
            }
        };
        let record = Record::open_of(location, &venue)?;
        let tip = Tip::of_record(&venue, &record);
        let uncertified = record.uncertified_to(&venue, head)?.map(|(blocks, _)| blocks).unwrap_or_default();
        let source = RecordSource::new(venue.clone(), record)?.ending_with(uncertified.clone());
        Ok((venue, Box::new(source), tip, uncertified))
    }
}

/// An auditor checks proofs, so its circuit must be the founder's too.
fn read_venue(path: &Path) -> Result<Arc<Venue>> {
    read_venue_for(path, Extent::WithCircuit).or_else(|error| hand_over_if_older(&read_text(path)?).and(Err(error)))
}

impl Task {
    fn run(self) -> Result<()> {
        match self {
            Self::Accept { folder, slots, decision: Decision { by, reason } } => {
                let (first, last) = (Slot(*slots.start()), Slot(*slots.end()));
                let acceptance = Acceptance { first, last, by, reason, at: timestamp(Time::now()) };
                let folder = AuditFolder(folder);
                folder.accept(&*folder.venue()?, &acceptance)?;
                tell!("Accepted, and recorded: {acceptance}");
            }
            Self::Show { folder, json } => {
                let folder = AuditFolder(folder);
                let venue = folder.venue()?;
                let report = folder.report(&venue)?;
                summary::print_so_far(&venue, &report, json)?;
                ensure!(report.alarms().next().is_none(), "the auditor has findings that no person has cleared");
                let unaccepted = folder.unaccepted(&venue)?;
                ensure!(unaccepted.is_empty(), "{}", wording::unaccepted(&unaccepted));
            }
        }
        Ok(())
    }
}

impl Verify {
    pub fn run(self) -> Result<()> {
        Ok(output::print(&(explain_evidence(&self.file, &self.genesis)? + "\n"))?)
    }
}

/// What a piece of evidence shows, if it verifies.
pub fn explain_evidence(file: &Path, genesis: &Path) -> Result<String> {
    let (venue, shown) = (read_venue(genesis)?, file.display());
    let bytes = fs::read(file).with_context(|| format!("cannot read {shown}"))?;
    let verified =
        Dossier::from_bytes(&bytes).and_then(|dossier| dossier.verify(&venue).map(|_| dossier.explain(&venue)));
    Ok(verified.with_context(|| format!("{shown} does not verify"))? + "\nThe evidence verifies.")
}

/// Reads `7` or `7-12`.
pub fn parse_range(text: &str) -> Result<RangeInclusive<u64>> {
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    let range = first.parse().ok().zip(last.parse().ok()).map(|(first, last)| first..=last);
    range.filter(|range| !range.is_empty()).context("write one number, or the first and the last, such as 7-12")
}

/// In UTC, as in RFC 3339.
pub fn timestamp(time: Time) -> String {
    let time = i64::try_from(time.0).ok().and_then(DateTime::from_timestamp_micros);
    time.unwrap_or(DateTime::<chrono::Utc>::MAX_UTC).to_rfc3339_opts(SecondsFormat::Millis, true)
}
