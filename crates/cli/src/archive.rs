//! `quillmark archive`.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use qm_archive::{Archive, Filler, Note, Status};
use qm_net::{Settings, Shell};
use qm_primitives::{SigningKey, Time};
use qm_protocol::Recipient;
use qm_record::Record;
use tokio::sync::{Notify, watch};
use tokio::task::spawn_blocking;
use tracing::{info, warn};

use crate::folder::{Config, Folder};
use crate::gauges::Gauges;
use crate::server::{allow_many_sockets, check_key_is_unused};

/// Every client of a relay may call at once.
const GUESTS: usize = 16_384;
/// A hole that nobody could fill is tried again this often.
const FILL_EVERY: Duration = Duration::from_secs(300);
/// An archive that is further behind than this is unhealthy.
const MOST_LAG: Duration = Duration::from_secs(60);
const SHOW_EVERY: Duration = Duration::from_secs(1);
const ASK_EVERY: Duration = Duration::from_secs(5);

/// Where an archive keeps its records.
pub fn store_of(folder: &Folder, config: &Config) -> String {
    match &config.store {
        Some(bucket) if bucket.starts_with("s3://") => bucket.clone(),
        store => store.as_ref().map_or(folder.data(), |path| folder.0.join(path)).to_string_lossy().into_owned(),
    }
}

/// Runs an archive until it cannot keep its record.
pub async fn run_archive(folder: Folder) -> Result<()> {
    let (config, venue, secrets) = (folder.config()?, folder.usual_venue()?, folder.secrets()?);
    check_key_is_unused(&venue, &secrets)?;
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
    let opening = (venue.clone(), choices.clone(), location.clone());
    let opened = spawn_blocking(move || {
        let (venue, choices, location) = opening;
        let record = Record::create(&location, &venue)?;
        Archive::new(venue, record.clone(), choices).map(|archive| (record, archive))
    });
    let (record, archive) = opened.await?.with_context(|| format!("cannot use {location}"))?;

    let (jumped, via) = (Notify::new(), settings.via.clone());
    let mut shell = Shell::start(archive, settings)?;
    let (reported, latest) = watch::channel(None);
    let tend = async {
        loop {
            match shell.report().await? {
                Note::Status(status) => _ = reported.send(Some(status)),
                Note::Jumped => jumped.notify_one(),
                Note::Finished | Note::Internal(_) => {}
            }
        }
    };
    let guest = || Settings {
        via: via.clone(),
        ..Settings::new(SigningKey::from_seed(&rand::random()), &venue, Recipient::Reader)
    };
    let fill = async {
        let mut whole_through = 0;
        loop {
            for hole in holes(&record, &mut whole_through, &gauges).await? {
                info!(from = hole.start, to = hole.end - 1, "asking for blocks that the record lacks");
                let (venue, record, choices) = (venue.clone(), record.clone(), choices.clone());
                let filler = spawn_blocking(move || Filler::new(venue, record, choices, hole)).await??;
                let mut filler = Shell::start(filler, guest())?;
                while !matches!(filler.report().await?, Note::Finished) {}
            }
            for hole in holes(&record, &mut whole_through, &gauges).await? {
                warn!(from = hole.start, to = hole.end - 1, "nobody has these blocks: name an archive that does");
            }
            if tokio::time::timeout(FILL_EVERY, jumped.notified()).await.is_ok() {
                // A hole shows once there are blocks after it.
                tokio::time::sleep(ASK_EVERY).await;
            }
        }
    };
    tokio::select! {
        failed = tend => failed,
        failed = fill => failed,
        failed = keep_showing(&gauges, latest, Time::now) => failed,
    }
}

/// Shows what the core reports. A store that hangs holds the core up, and its lag must grow all the same.
async fn keep_showing(
    gauges: &Gauges,
    mut latest: watch::Receiver<Option<Status>>,
    now: impl Fn() -> Time,
) -> Result<()> {
    loop {
        tokio::time::timeout(SHOW_EVERY, latest.changed()).await.ok().transpose()?;
        latest.borrow().iter().for_each(|&status| show(gauges, status, now()));
    }
}

/// The record's holes, of which there are none up to `whole_through`.
async fn holes(record: &Record, whole_through: &mut u64, gauges: &Gauges) -> Result<Vec<Range<u64>>> {
    let (record, after) = (record.clone(), *whole_through);
    let look = move || Ok::<_, std::io::Error>((record.last_segment()?, record.holes_after(after)?));
    let (last, holes) = spawn_blocking(look).await?.context("cannot list the record")?;
    *whole_through = holes.first().map_or(last.map_or(0, |entry| entry.last), |hole| hole.start - 1);
    let missing = holes.iter().map(|hole| hole.end - hole.start).sum();
    gauges.add(&[("blocks_missing", "Blocks before its last that the archive lacks", missing)]);
    Ok(holes)
}

fn show(gauges: &Gauges, status: Status, now: Time) {
    let [blocks, proofs] = [status.progress.blocks, status.progress.proofs].map(|time| now.since(time));
    let readings = [
        ("blocks_behind_seconds", "The age of the last block that is stored", blocks.as_secs()),
        ("proofs_behind_seconds", "The age of the oldest proof that is awaited", proofs.as_secs()),
        ("proofs_wanted", "Proofs that are being fetched", status.proofs_wanted as u64),
        ("proofs_missing", "Proofs that nobody would supply, since it started", status.proofs_missing),
    ];
    let catching_up = (blocks > MOST_LAG)
        .then_some("this archive is more than a minute behind the ledger: check its links and its store");
    let unsupplied = (proofs > MOST_LAG).then_some("a proof has not come for a minute: check the links to the nodes");
    gauges.set(status.height, catching_up.or(unsupplied), &readings);
}

#[cfg(test)]
mod tests {
    use qm_ledger::testing::Stage;
    use qm_protocol::Progress;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn the_lag_grows_while_a_store_that_hangs_keeps_the_core_from_reporting() {
        let venue = Stage::new(|_| ()).venue;
        let (gauges, (reported, latest)) =
            (Gauges::serve(&venue, &Default::default(), None).unwrap(), watch::channel(None));
        let (stored, began) = (Time(1 << 50), tokio::time::Instant::now());
        let progress = Progress { blocks: stored, proofs: stored };
        reported.send(Some(Status { height: 1, progress, proofs_wanted: 0, proofs_missing: 0 })).unwrap();
        let mut showing = std::pin::pin!(keep_showing(&gauges, latest, || stored + began.elapsed()));
        let mut health_after = async |wait| {
            assert!(tokio::time::timeout(wait, &mut showing).await.is_err());
            gauges.health()
        };
        assert_eq!(health_after(MOST_LAG - SHOW_EVERY).await, Ok(()));
        let trouble = health_after(3 * SHOW_EVERY).await.expect_err("the lag has stood still");
        assert!(trouble.contains("more than a minute behind"), "{trouble}");
    }
}
