//! Driving an auditor on the real clock.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use qm_audit::{Auditor, Backed, DeferredRecord, Event, Fetched, Impatient, Live, Next, Source, Step};
use qm_home::folder::Via;
use qm_home::status_line::StatusLine;
use qm_net::{Meter, Settings, Shell};
use qm_primitives::{Digest, SigningKey, Time, sharing_checks};
use qm_protocol::{Endpoint, FalseProof, Recipient, Transaction, Venue};
use tokio::sync::mpsc;

/// How long an auditor that is waiting for its source sleeps.
pub const NAP: Duration = Duration::from_millis(20);
/// An audit that is to end gives up when it has got no further for this long.
pub const STALL: Duration = Duration::from_secs(25);
/// It goes on without its archive before then.
const ARCHIVE_PATIENCE: Duration = Duration::from_secs(15);

pub type BoxedSource = Box<dyn Source + Send>;

/// A running venue, and the links to it, which last as long as this does.
struct Connected {
    live: Live,
    _links: Shell<Infallible>,
}

impl Source for Connected {
    fn next(&mut self, height: u64) -> io::Result<Next> {
        self.live.next(height)
    }

    fn proof(&mut self, digest: &Digest) -> io::Result<Fetched> {
        self.live.proof(digest)
    }

    fn accuse(&mut self, false_proof: FalseProof) {
        self.live.accuse(false_proof);
    }

    fn submit(&mut self, transaction: Transaction) {
        self.live.submit(transaction);
    }

    fn is_accusing(&self) -> bool {
        self.live.is_accusing()
    }
}

/// How an auditor reaches a venue, besides by its genesis file.
#[derive(Default)]
pub struct Routes {
    pub via: Via,
    pub archives: Vec<Endpoint>,
}

/// Calls the venue's servers, as a guest. `archive` is one whose store it can read.
pub fn live_source(venue: &Arc<Venue>, routes: Routes, archive: Option<&str>, meter: &Meter) -> Result<BoxedSource> {
    let settings = Settings {
        meter: meter.clone(),
        via: routes.via,
        ..Settings::new(SigningKey::from_seed(&rand::random()), venue, Recipient::Reader)
    };
    let live = Live::new(venue.clone()).with_archives(routes.archives);
    let connected = Connected { _links: Shell::start(live.clone(), settings)?, live };
    Ok(match archive {
        Some(archive) => {
            let record = Impatient::new(DeferredRecord::new(venue.clone(), archive), ARCHIVE_PATIENCE);
            if let Err(error) = record.call(|record| record.open().map(drop)) {
                tracing::warn!(%error, "cannot open --archive: going on without it until it is needed");
            }
            Box::new(Backed::new(connected, record))
        }
        None => Box::new(connected),
    })
}

/// An archive's source checks a block's certificate, to know that it has the block. The auditor need not do that again.
pub fn take_step(auditor: &mut Auditor, source: &mut BoxedSource) -> io::Result<Step> {
    sharing_checks(|| auditor.step(&mut **source, Time::now()))
}

/// Runs an audit until its report is final. `after_step` takes its events, if they are wanted.
pub fn run_to_end(
    auditor: &mut Auditor,
    source: &mut BoxedSource,
    mut after_step: impl FnMut(&mut Auditor) -> Result<()>,
) -> Result<()> {
    let (mut status, mut moved) = (StatusLine::default(), Instant::now());
    auditor.use_every_thread();
    let failure = loop {
        let (height, verified) = (auditor.height(), auditor.report().verified);
        let step = take_step(auditor, source);
        after_step(auditor)?;
        auditor.take_events();
        if (height, verified) != (auditor.height(), auditor.report().verified) {
            moved = Instant::now();
        }
        match step {
            Ok(Step::Finished) => break None,
            Err(error) => break Some(error.to_string()),
            Ok(_) if moved.elapsed() > STALL && auditor.stop_looking_ahead() => moved = Instant::now(),
            Ok(_) if moved.elapsed() > STALL => {
                break Some(format!("nothing came for {} s: is the venue running, and in reach?", STALL.as_secs()));
            }
            Ok(Step::Waiting) => std::thread::sleep(NAP),
            Ok(Step::Worked) => {}
        }
        if auditor.report().asked.is_empty() {
            let slot = auditor.ledger().next_verdict();
            status.show(&format_args!(
                "at block {height} and slot {slot}: waiting for the first slot that was asked for"
            ));
        } else {
            status.show(&format_args!("auditing block {height}: {verified} results verified"));
        }
    };
    if let Some(why) = failure {
        auditor.give_up(&why);
    }
    after_step(auditor)?;

    let began = Instant::now();
    while source.is_accusing() && began.elapsed() < STALL {
        status.show(&"bringing a false proof to the validators");
        std::thread::sleep(NAP);
    }
    if source.is_accusing() {
        status.say("The validators have not answered the evidence of a false proof. Check that they are in reach.");
    }
    Ok(())
}

/// An auditor that follows a venue on a thread of its own, until this is dropped.
pub struct Watch(mpsc::UnboundedReceiver<io::Result<Event>>);

impl Watch {
    pub fn start(mut auditor: Auditor, mut source: BoxedSource) -> Self {
        let (events, receiver) = mpsc::unbounded_channel();
        std::thread::spawn(move || {
            while !events.is_closed() {
                match auditor.step(&mut *source, Time::now()) {
                    Ok(Step::Worked) => {}
                    Ok(Step::Waiting | Step::Finished) => std::thread::sleep(NAP),
                    Err(error) => return drop(events.send(Err(error))),
                }
                auditor.take_events().into_iter().for_each(|event| drop(events.send(Ok(event))));
            }
        });
        Self(receiver)
    }

    /// It is safe to cancel.
    pub async fn next(&mut self) -> Result<Event> {
        Ok(self.0.recv().await.context("the auditor has stopped")??)
    }
}
