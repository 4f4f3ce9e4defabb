//! `quillmark audit` and `quillmark verify`. Neither holds a secret, and both trust only the genesis file.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use qm_audit::{Auditor, BlockWriter, Dossier, Finding, Note, ProofError, Record, Viewer, audit};
use qm_net::{Settings, Shell};
use qm_primitives::SigningKey;
use qm_protocol::{Venue, ViewingKeys, proof_digest};

use crate::folder::{read_text, read_venue};
use crate::status_line::StatusLine;

#[derive(clap::Args)]
pub struct Audit {
    /// The record to check. With --follow, a new folder to write one in
    #[arg(required_unless_present = "follow")]
    record: Option<PathBuf>,
    /// The genesis file to trust. By default, the record's own copy
    #[arg(long)]
    genesis: Option<PathBuf>,
    /// Check a running venue through its relays, until something is wrong or Ctrl-C
    #[arg(long, requires = "genesis")]
    pub follow: bool,
    /// Also list the orders or fills of the account whose viewing key is in this file
    #[arg(long, conflicts_with = "follow")]
    viewing_key: Option<PathBuf>,
    /// The venue was still trading when the record ended: list results whose proofs had yet to come, and do not fail
    #[arg(long, conflicts_with = "follow")]
    unfinished: bool,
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
        let own_copy = self.record.as_ref().map(|record| record.join("genesis.json"));
        let genesis = self.genesis.or(own_copy).context("give --genesis")?;
        let (venue, record) = (read_venue(&genesis)?, self.record.map(Record));
        println!("venue      {} ({})", venue.genesis.name, venue.id);
        match record {
            Some(record) if !self.follow => {
                let viewer = self.viewing_key.as_deref().map(read_viewer).transpose()?;
                tokio::task::spawn_blocking(move || check_record(venue, &record, viewer, self.unfinished)).await?
            }
            record => follow(venue, record).await,
        }
    }
}

fn read_viewer(path: &Path) -> Result<Viewer> {
    let keys = ViewingKeys::from_text(&read_text(path)?);
    keys.map(Viewer::new).with_context(|| format!("{} is not a viewing key", path.display()))
}

fn check_record(venue: Arc<Venue>, record: &Record, mut viewer: Option<Viewer>, is_unfinished: bool) -> Result<()> {
    venue.check_accounts()?;
    let mut status = StatusLine::default();
    let summary = audit(venue.clone(), record, viewer.as_mut(), |so_far| {
        status
            .show(&format_args!("block {}: {} results, {} with proofs", so_far.height, so_far.results, so_far.proved));
    });
    drop(status);
    println!("{summary}");
    viewer.iter_mut().flat_map(Viewer::take_lines).for_each(|line| println!("{}", line.describe(&venue.genesis)));
    let (unchecked, wrong): (Vec<_>, Vec<_>) =
        summary.findings.iter().partition(|it| is_unfinished && lacks_a_proof(it));
    unchecked.iter().for_each(|finding| println!("UNCHECKED  {finding}"));
    wrong.iter().for_each(|finding| println!("WRONG      {finding}"));
    ensure!(wrong.iter().all(|it| lacks_a_proof(it)), "the record does not verify");
    ensure!(
        wrong.is_empty(),
        "the record does not verify. If the venue was still trading when it ended, give --unfinished"
    );
    println!(
        "the record verifies{}",
        if unchecked.is_empty() { "" } else { ", but for the results that are unchecked" }
    );
    Ok(())
}

/// Whether all that is wrong is that one of the last results has no proof here. A false proof is another finding.
fn lacks_a_proof(finding: &Finding) -> bool {
    matches!(finding, Finding::Slot(_, why) if why.starts_with("the record ends before") || why.ends_with(" is missing"))
}

async fn follow(venue: Arc<Venue>, record: Option<Record>) -> Result<()> {
    let mut blocks = record.as_ref().map(|record| start_record(record, &venue)).transpose()?;
    let settings = Settings::new(SigningKey::from_seed(&rand::random()), venue.id);
    let mut auditor = Shell::start(Auditor::new(venue.clone(), record.is_some()), settings)?;
    println!("asking the relays for the ledger");
    loop {
        match (auditor.report().await?, &record) {
            (Note::Checked(slot, Ok(())), _) => println!("slot {slot}: every proof verifies"),
            (Note::Checked(slot, Err(why @ ProofError::Missing(_))), _) => println!("slot {slot}: NOT CHECKED: {why}"),
            (Note::Checked(slot, Err(why)), _) => bail!("slot {slot}: {why}"),
            (Note::Refused(slot, why), _) => println!("slot {slot}: refused, as {why}"),
            (Note::Slashed(dossier), record) => {
                println!("{}", dossier.explain(&venue));
                record.iter().try_for_each(|record| record.put_evidence(&dossier).map(drop))?;
            }
            (Note::Restored(snapshot), record) => {
                println!("starting from the certified checkpoint at block {}", snapshot.certificate.header.height);
                blocks = record.as_ref().map(|record| record.create_from(&snapshot)).transpose()?;
            }
            (Note::Block(block), _) => blocks.iter_mut().try_for_each(|blocks| blocks.append(&block))?,
            (Note::Proof(proof), Some(record)) => fs::write(record.proof_path(&proof_digest(&proof)), &*proof)?,
            (Note::Proof(_) | Note::Verify(..), _) => {}
        }
    }
}

fn start_record(record: &Record, venue: &Venue) -> Result<BlockWriter> {
    ensure!(record.blocks().is_err(), "{} holds a record already: name a new folder", record.0.display());
    let blocks = record.create().with_context(|| format!("cannot write in {}", record.0.display()))?;
    fs::write(record.0.join("genesis.json"), venue.genesis.to_json())?;
    Ok(blocks)
}

impl Verify {
    pub fn run(self) -> Result<()> {
        explain_evidence(&self.file, &self.genesis).map(|explanation| println!("{explanation}"))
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
