//! `quillmark audit --follow`: an auditor as a service. A finding makes it unhealthy until a person clears it, and it
//! goes on auditing meanwhile.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use qm_audit::{Auditor, Event, Scope, Step};
use qm_home::gauges::Gauges;
use qm_market::Slot;
use qm_net::Meter;
use qm_primitives::Time;
use qm_protocol::Venue;
use tracing::{error, info, warn};

use super::countersigning::Countersigner;
use super::earlier::{Catchup, EarlierHistory};
use super::folder::{AuditFolder, Tenancy};
use super::running::{BoxedSource, NAP, live_source, take_step};
use super::vault::Liaison;
use super::vouching::{NO_KEY, Spokesman};

/// An outage refuses all its slots at once. Up to this many get a line each in the log.
const LOGGED_REFUSALS: u64 = 1000;

/// An archive that was away may be back, so skipped blocks are asked for again: after this long, and then ever less often.
const FIRST_RETRY: Duration = Duration::from_secs(20);
pub const LONGEST_RETRY: Duration = Duration::from_secs(600);

pub async fn follow(
    venue: Arc<Venue>,
    folder: Option<AuditFolder>,
    from: Slot,
    archive: Option<&str>,
    monitor: Option<&str>,
) -> Result<()> {
    let meter = Meter::default();
    let gauges = Gauges::serve(&venue, &meter, monitor)?;
    let scope = Scope { from, needs_every_proof: true, ..Scope::default() };
    let mut spokesman = None;
    let (tenancy, auditor, routes) = match folder {
        Some(folder) => {
            let tenancy = wait_for(&folder).await?;
            let routes = folder.routes()?;
            match folder.custodian()? {
                Some(custodian) => info!(custodian = %custodian.0.display(), "comparing deposits with the books"),
                None => info!("this is no custodian's `audit`, so no deposit is compared with any books"),
            }
            spokesman = folder.home()?.map(|_| Spokesman::new(folder.clone()));
            gauges.watch_disk(folder.0);
            let auditor = tenancy.resume(&venue, scope)?;
            (Some(tenancy), auditor, routes)
        }
        None => {
            warn!("it has no folder, so a restart forgets its place and its findings");
            (None, Auditor::new(venue.clone(), scope, Vec::new()), Default::default())
        }
    };
    let has_archive = !routes.archives.is_empty() || archive.is_some();
    if spokesman.is_some() && !has_archive {
        warn!("its config.toml names no `archives`, so after a long absence it could not catch up");
    }
    let source = live_source(&venue, routes, archive, &meter)?;
    info!(name = venue.genesis.name, venue = %venue.id, from = from.0, height = auditor.ledger().height(), "auditing");
    let history = tenancy.as_ref().filter(|_| has_archive).map(|it| EarlierHistory::new(&venue, &it.folder, archive));
    let catchup = history.map(Catchup::new);
    tokio::task::spawn_blocking(move || run(auditor, source, tenancy, spokesman, catchup, has_archive, &gauges)).await?
}

/// A custodian's command has the folder for as long as it is checking a withdrawal.
async fn wait_for(folder: &AuditFolder) -> Result<Tenancy> {
    loop {
        if let Some(tenancy) = folder.take()? {
            return Ok(tenancy);
        }
        warn!(folder = %folder.0.display(), "waiting for the auditor that is running in this folder to end");
        tokio::time::sleep(Duration::from_secs(2)).await;
    }
}

fn run(
    mut auditor: Auditor,
    mut source: BoxedSource,
    mut tenancy: Option<Tenancy>,
    mut spokesman: Option<Spokesman>,
    mut catchup: Option<Catchup>,
    has_archive: bool,
    gauges: &Gauges,
) -> Result<()> {
    auditor.use_every_thread();
    let (mut countersigner, mut liaison) = (Countersigner::default(), Liaison::default());
    let (mut whole_at, mut retry) = (Instant::now(), FIRST_RETRY);
    loop {
        let step = take_step(&mut auditor, &mut source);
        if !(has_archive && auditor.has_skipped()) {
            (whole_at, retry) = (Instant::now(), FIRST_RETRY);
        } else if whole_at.elapsed() > retry && !is_behind(&auditor) {
            auditor.go_back(&mut *source)?;
            (whole_at, retry) = (Instant::now(), LONGEST_RETRY.min(2 * retry));
        }
        catchup.iter_mut().for_each(|catchup| catchup.tend(&mut auditor));
        let events = auditor.take_events();
        tenancy.iter_mut().try_for_each(|tenancy| tenancy.keep(&mut auditor, &events))?;
        events.iter().for_each(|event| log(auditor.ledger().venue(), event));
        if let Some(spokesman) = &mut spokesman {
            spokesman.words(auditor.ledger(), auditor.report()).into_iter().for_each(|word| source.submit(word));
        }
        if let Some(tenancy) = &mut tenancy
            && let Some(signed) = countersigner.due(auditor.ledger(), auditor.report(), tenancy)?
        {
            source.submit(signed);
        }
        if let (Some(tenancy), Ok(Step::Worked | Step::Waiting)) = (&mut tenancy, &step)
            && let Some(sighting) = liaison.due(auditor.ledger(), auditor.report(), tenancy)?
        {
            source.submit(sighting);
        }
        let lacks_key = spokesman.as_ref().is_some_and(|spokesman| spokesman.lacks_key);
        let is_catching_up = catchup.as_ref().is_some_and(Catchup::is_running);
        show(&auditor, tenancy.as_ref().is_some_and(Tenancy::has_unaccepted), lacks_key, is_catching_up, gauges);
        match step? {
            Step::Worked => {}
            Step::Waiting => std::thread::sleep(NAP),
            Step::Finished => bail!("the validators certified something other than the rules give: check the version"),
        }
    }
}

fn is_behind(auditor: &Auditor) -> bool {
    let terms = &auditor.ledger().venue().genesis.terms;
    Time::now().since(auditor.ledger().time()) > terms.span(terms.backlog_slots)
}

fn log(venue: &Venue, event: &Event) {
    match event {
        Event::Verified(slot) => info!(slot = slot.0, "every proof verifies"),
        Event::Refused(slots, why) if slots.end.0 - slots.start.0 > LOGGED_REFUSALS => {
            info!(slot = slots.start.0, last = slots.end.0 - 1, %why, "refused");
        }
        Event::Refused(slots, why) => (slots.start.0..slots.end.0).for_each(|slot| info!(slot, %why, "refused")),
        Event::Slashed(dossier) => warn!(node = %dossier.slashing.node, "{}", dossier.explain(venue)),
        Event::SlashedUnseen(it) => {
            warn!(node = %it.node, slot = it.slot.0, "slashed for a silence that began in a gap: an archive has the evidence");
        }
        Event::Found(it) => error!(slot = it.first.0, last = it.last.0, kind = ?it.kind, "NOT VERIFIED: {}", it.detail),
        Event::Place(_) => {}
    }
}

fn show(auditor: &Auditor, has_unaccepted: bool, lacks_key: bool, is_catching_up: bool, gauges: &Gauges) {
    let (report, ledger) = (auditor.report(), auditor.ledger());
    let alarms = Vec::from_iter(report.alarms().map(|finding| finding.kind));
    let wrong = alarms.iter().filter(|kind| !kind.is_omission()).count();
    let readings = [
        ("results_verified", "Results whose proofs all verified", report.verified),
        ("slots_refused", "Slots that the ledger refused", report.refused),
        ("slashings", "Slashings whose evidence was checked", report.slashings.len() as u64),
        ("first_unverified", "The first slot that is not refused, verified or accepted", report.first_unverified().0),
        (
            "vouched_before",
            "Nodes keep the balances for every result from this slot on",
            ledger.audited_before().map_or(0, |it| it.0),
        ),
        ("audit_gaps", "Findings of something unchecked, which no person has cleared", (alarms.len() - wrong) as u64),
        ("audit_falsehoods", "Findings of something that was checked, and is false", wrong as u64),
        (
            "unknown_deposit",
            "1 if the custodian's books lack a deposit that no person has accepted",
            has_unaccepted.into(),
        ),
    ];
    let trouble = if wrong > 0 {
        Some("the venue's record is false: pay nothing, and see `quillmark audit show`")
    } else if has_unaccepted {
        Some("the ledger has a deposit that the custodian's books lack: pay nothing, and see `quillmark audit show`")
    } else if is_catching_up {
        Some("this auditor is verifying the slots before the succession, and payments wait for that")
    } else if !alarms.is_empty() {
        Some("some slots were not verified in time: see `quillmark audit show`, and then `quillmark audit accept`")
    } else if is_behind(auditor) {
        Some("this auditor is far behind the venue")
    } else {
        lacks_key.then_some(NO_KEY)
    };
    gauges.set(ledger.height(), trouble, &readings);
}
