//! `quillmark audit` and `quillmark verify`. Neither holds a secret, and both trust only the genesis file.

mod follow;

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use qm_audit::{Dossier, Finding, Record, Viewer, audit};
use qm_protocol::{Venue, ViewingKeys};

use self::follow::follow;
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
    /// With --follow, where to serve /metrics and /health
    #[arg(long, requires = "follow", value_name = "HOST:PORT")]
    monitor: Option<String>,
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
        match record {
            Some(record) if !self.follow => {
                println!("venue      {} ({})", venue.genesis.name, venue.id);
                let viewer = self.viewing_key.as_deref().map(read_viewer).transpose()?;
                tokio::task::spawn_blocking(move || check_record(venue, &record, viewer, self.unfinished)).await?
            }
            record => follow(venue, record, self.monitor.as_deref()).await,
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
