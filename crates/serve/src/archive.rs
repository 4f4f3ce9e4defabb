//! `quillmark archive`.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use qm_archive::{Archive, Filler, Loss, Note, Status};
use qm_home::folder::{Folder, store_of};
use qm_home::gauges::Gauges;
use qm_home::resources::allow_many_sockets;
use qm_market::Slot;
use qm_net::{Settings, Shell};
use qm_primitives::{SigningKey, Time};
use qm_protocol::{Recipient, Venue};
use qm_record::Record;
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::Instant;
use tracing::{info, warn};

use crate::server::check_key_is_unused;
use crate::store::open_store;

/// Every client of a relay may call at once.
const GUESTS: usize = 16_384;
/// A hole that nobody could fill is tried again after a wait that doubles from the first of these to the second.
const FILL_WAITS: [Duration; 2] = [Duration::from_secs(10), Duration::from_secs(300)];
/// An archive that is further behind than this is unhealthy.
const MOST_LAG: Duration = Duration::from_secs(60);
const SHOW_EVERY: Duration = Duration::from_secs(1);

/// Runs an archive until it cannot keep its record.
pub async fn run_archive(folder: Folder) -> Result<()> {
    let (config, venue, secrets) = (folder.start_config()?, folder.usual_venue()?, folder.secrets()?);
    check_key_is_unused(&venue, &secrets)?;
    qm_home::unused_settings::refuse(&folder, &config, Recipient::Archive, &venue)?;
    let location = store_of(&folder, &config);
    let address = config.listen.clone().context("config.toml needs `listen`: `quillmark keygen archive` writes it")?;
    let mut choices = qm_archive::Config { peers: folder.archives()?, ..qm_archive::Config::new(&venue) };
    if let Some(hours) = config.keep_proofs_hours {
        let (keep, least) = (Duration::from_secs(3600 * u64::from(hours)), choices.keep_proofs);
        ensure!(keep >= least, "keep_proofs_hours: the genesis file promises {} s", least.as_secs());
        choices.keep_proofs = keep;
    }
    allow_many_sockets();
    let mut settings = Settings::new(secrets.identity, &venue, Recipient::Archive).listen(&address);
    (settings.bounds.guests, settings.via) = (config.guests.unwrap_or(GUESTS), config.via);
    let gauges = Gauges::serve(&venue, &settings.meter, config.monitor.as_deref())?;

    if !location.starts_with("s3://") {
        gauges.watch_disk(location.clone().into());
    }
    info!(role = "archive", address, store = location, venue = %venue.id, "starting");
    let opening = (venue.clone(), choices.clone(), location.clone(), folder.clone());
    let opened = spawn_blocking(move || {
        let (venue, choices, location, folder) = opening;
        let record = open_store(&folder, &location, &venue)?;
        anyhow::Ok((record.clone(), Archive::new(venue, record, choices)?))
    });
    let (record, archive) =
        opened.await?.with_context(|| format!("cannot use {location}, which is the archive's `store`"))?;

    let via = settings.via.clone();
    let mut shell = Shell::start(archive, settings)?;
    let (reported, latest) = watch::channel(None);
    let tend = async {
        loop {
            if let Note::Status(status) = shell.report().await? {
                reported.send_replace(Some(status));
            }
        }
    };
    let guest = || Settings {
        via: via.clone(),
        ..Settings::new(SigningKey::from_seed(&rand::random()), &venue, Recipient::Reader)
    };
    let fill = |hole| fill(venue.clone(), record.clone(), choices.clone(), hole, guest());
    let accepted = Slot(config.accept_losses_before_slot.unwrap_or(0));
    tokio::select! {
        failed = tend => failed,
        failed = keep_filling(latest.clone(), fill) => failed,
        failed = keep_showing(&gauges, latest, accepted, Time::now) => failed,
    }
}

/// Copies as much of a hole as anybody has.
async fn fill(
    venue: Arc<Venue>,
    record: Record,
    choices: qm_archive::Config,
    hole: Range<u64>,
    guest: Settings,
) -> Result<()> {
    info!(from = hole.start, to = hole.end - 1, "asking for blocks that the record lacks");
    let filler = spawn_blocking(move || Filler::new(venue, record, choices, hole)).await??;
    let mut filler = Shell::start(filler, guest)?;
    while !matches!(filler.report().await?, Note::Finished) {}
    Ok(())
}

/// Has each hole filled that the core reports, the latest first. A new one does not wait for those that nobody can fill.
async fn keep_filling<F: Future<Output = Result<()>>>(
    mut latest: watch::Receiver<Option<Status>>,
    fill: impl Fn(Range<u64>) -> F,
) -> Result<()> {
    // By a hole's end, which stays as it is filled: when to try again, and the last wait.
    let mut tried = BTreeMap::<u64, (Instant, Duration)>::new();
    loop {
        latest.changed().await?;
        let holes = latest.borrow().as_ref().map_or(Vec::new(), |status| status.holes.clone());
        tried.retain(|&end, _| holes.iter().any(|hole| hole.end == end));
        let due_at = |hole: &Range<u64>| tried.get(&hole.end).map(|&(at, _)| at);
        if let Some(hole) =
            holes.into_iter().rev().min_by_key(due_at).filter(|hole| due_at(hole) <= Some(Instant::now()))
        {
            let wait = tried.get(&hole.end).map_or(FILL_WAITS[0], |&(_, wait)| FILL_WAITS[1].min(2 * wait));
            fill(hole.clone()).await?;
            tried.insert(hole.end, (Instant::now() + wait, wait));
        }
    }
}

/// Shows what the core reports. A store that hangs holds the core up, and its lag must grow all the same.
async fn keep_showing(
    gauges: &Gauges,
    mut latest: watch::Receiver<Option<Status>>,
    accepted: Slot,
    now: impl Fn() -> Time,
) -> Result<()> {
    let mut logged = None;
    loop {
        tokio::time::timeout(SHOW_EVERY, latest.changed()).await.ok().transpose()?;
        let Some(mut status) = latest.borrow().clone() else { continue };
        status.loss.take_if(|loss| loss.before <= accepted);
        show(gauges, &status, now());
        if let Some(loss) = status.loss.as_ref().filter(|_| status.loss != logged) {
            warn!("{}", loss.what);
        }
        logged = status.loss;
    }
}

fn show(gauges: &Gauges, status: &Status, now: Time) {
    let [blocks, proofs] = [status.progress.blocks, status.progress.proofs].map(|time| now.since(time));
    let blocks_missing = status.holes.iter().map(|hole| hole.end - hole.start).sum();
    let mut readings = vec![
        ("blocks_behind_seconds", "The age of the last block that is stored", blocks.as_secs()),
        ("proofs_behind_seconds", "The age of the oldest proof that is awaited", proofs.as_secs()),
        ("proofs_wanted", "Proofs that are being fetched", status.proofs_wanted as u64),
        ("proofs_missing", "Proofs that nobody has supplied, and that have yet to expire", status.proofs_missing),
        (
            "states_lacking",
            "Balances that have long awaited an auditor, and that it does not hold",
            status.states_lacking,
        ),
    ];
    let found = [
        ("blocks_missing", "Blocks before its last that the archive lacks", blocks_missing),
        ("blocks_unchecked", "Blocks that it has yet to check since it started", status.blocks_unchecked),
        ("incomplete", "Whether it lacks any history whose loss is not accepted", status.loss.is_some().into()),
    ];
    // Until it has looked, a 0 would be read as good news.
    if status.has_checked_recent || found.iter().any(|&(.., value)| value > 0) {
        readings.extend(found);
    }
    let catching_up = (blocks > MOST_LAG)
        .then_some("this archive is more than a minute behind the ledger: check its links and its store");
    let unsupplied = (proofs > MOST_LAG).then_some("a proof has not come for a minute: check the links to the nodes");
    let unchecked = (!status.has_checked_recent).then_some("this archive is checking its latest history");
    let loss = status.loss.as_ref().map(|Loss { before, what }| {
        format!("{what}: if that lasts, name an archive that has it, or set `accept_losses_before_slot = {before}`")
    });
    gauges.set(
        status.height,
        [catching_up.or(unsupplied), loss.as_deref(), unchecked].into_iter().flatten(),
        &readings,
    );
}

#[cfg(test)]
mod tests {
    use qm_ledger::testing::Stage;
    use qm_protocol::Progress;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn an_archive_is_unhealthy_until_it_has_checked_its_history_and_while_a_loss_is_not_accepted() {
        let (venue, now) = (Stage::new(|_| ()).venue, Time(1 << 50));
        let health = async |has_checked_recent, accepted| {
            let gauges = Gauges::serve(&venue, &Default::default(), None).unwrap();
            let loss = Some(Loss { before: Slot(40), what: "it lacks a block".into() });
            let progress = Progress { blocks: now, proofs: now };
            let (_core, latest) =
                watch::channel(Some(Status { height: 1, progress, loss, has_checked_recent, ..Status::default() }));
            let showing = keep_showing(&gauges, latest, Slot(accepted), || now);
            assert!(tokio::time::timeout(2 * SHOW_EVERY, showing).await.is_err());
            gauges.health()
        };
        let trouble = health(true, 39).await.unwrap_err();
        assert!(trouble.starts_with("it lacks a block") && trouble.contains("before_slot = 40"), "{trouble}");
        assert!(health(false, 40).await.unwrap_err().contains("is checking"));
        assert_eq!(health(true, 40).await, Ok(()));
    }

    #[tokio::test(start_paused = true)]
    async fn the_lag_grows_while_a_store_that_hangs_keeps_the_core_from_reporting() {
        let venue = Stage::new(|_| ()).venue;
        let (gauges, (reported, latest)) =
            (Gauges::serve(&venue, &Default::default(), None).unwrap(), watch::channel(None));
        let (stored, began) = (Time(1 << 50), tokio::time::Instant::now());
        let progress = Progress { blocks: stored, proofs: stored };
        reported.send(Some(Status { height: 1, progress, has_checked_recent: true, ..Status::default() })).unwrap();
        let mut showing = std::pin::pin!(keep_showing(&gauges, latest, Slot(0), || stored + began.elapsed()));
        let mut health_after = async |wait| {
            assert!(tokio::time::timeout(wait, &mut showing).await.is_err());
            gauges.health()
        };
        assert_eq!(health_after(MOST_LAG - SHOW_EVERY).await, Ok(()));
        let trouble = health_after(3 * SHOW_EVERY).await.expect_err("the lag has stood still");
        assert!(trouble.contains("more than a minute behind"), "{trouble}");
    }
}
