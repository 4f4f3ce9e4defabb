//! Runs one machine's processes.
//!
//! No process outlives its host. A host that returns or panics kills them as it is dropped, and each of them also asks
//! the kernel to kill it when the host dies.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use qm_client::Note;
use qm_market::Slot;
use qm_net::{Meter, Shell};
use qm_primitives::Time;
use qm_protocol::{Schedule, Venue};
use tokio::time::{Interval, MissedTickBehavior};

use super::faults::harms;
use super::process::Process;
use super::{Fault, Harm, Member, Part, Plan, Progress, Role};
use crate::client::{next_report, start_client};
use crate::folder::read_venue;
use crate::status_line::StatusLine;

/// Faults begin and end to within this.
const STEP: Duration = Duration::from_millis(5);
const MEASURE_EVERY: Duration = Duration::from_millis(200);
/// For the keys and the opening stock, which at full size on a small machine take minutes.
const OPENING_PATIENCE: Duration = Duration::from_secs(3600);
/// For proofs and evidence, after the last slot. The record is written even if they never come.
const CLOSING_PATIENCE_SLOTS: u32 = 90;
/// For the other machines to see the end too, and the recorder to fetch the last proof.
const LINGER: Duration = Duration::from_secs(2);
const FETCHING_PATIENCE: Duration = Duration::from_secs(20);

/// One machine's running processes. Dropping it kills them.
pub struct Host {
    /// The venue that they belong to.
    pub venue: Arc<Venue>,
    /// What the ledger has said so far.
    pub progress: Progress,
    /// What it is to do.
    pub plan: Plan,
    /// Harms that go by the clock and not by the plan: since when, and for how long.
    inflicted: Vec<(Member, Harm, Instant, Duration)>,
    folder: PathBuf,
    processes: Vec<Process>,
    /// A client with no accounts.
    watcher: Shell<Note>,
    steps: Interval,
}

impl Host {
    /// Starts the processes in a folder that [`prepare`](super::prepare) wrote. Call it on the main thread, as the
    /// kernel kills them when the thread that started them ends.
    pub fn start(folder: &Path) -> Result<Self> {
        let (plan, venue) = (Plan::read(folder)?, read_venue(&folder.join("genesis.json"))?);
        let part = Part::of(folder);
        ensure!(!part.0.exists(), "{} has been run before: prepare it afresh", folder.display());
        part.keep(&folder.join("plan.json"))?;
        let mut steps = tokio::time::interval(STEP);
        steps.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut host = Self {
            processes: plan.members.iter().map(|&member| Process::new(folder, member)).collect(),
            watcher: start_client(&venue, Vec::new(), 0, &Meter::default())?,
            progress: Progress::default(),
            inflicted: Vec::new(),
            folder: folder.to_owned(),
            venue,
            plan,
            steps,
        };
        host.apply_faults().map(|()| host)
    }

    /// Tends the processes for a moment. Call it all the time. It is safe to cancel, and fails if a process has died.
    pub async fn step(&mut self) -> Result<()> {
        tokio::select! {
            report = next_report(&mut self.watcher) => self.progress.note(&report?),
            _ = self.steps.tick() => self.apply_faults()?,
        }
        Ok(())
    }

    /// Tends the processes until `task` is done.
    pub async fn during<T>(&mut self, task: impl Future<Output = Result<T>>) -> Result<T> {
        let mut task = std::pin::pin!(task);
        loop {
            tokio::select! {
                done = &mut task => return done,
                stepped = self.step() => stepped?,
            }
        }
    }

    /// Harms a process from outside, starting at the next step.
    pub fn inflict(&mut self, member: Member, harm: Harm, length: Duration) {
        self.inflicted.push((member, harm, Instant::now(), length));
    }

    /// Restarts a node as one that commits this crime whenever it can.
    pub fn corrupt(&mut self, node: Member, crime: Harm) -> Result<()> {
        self.plan.faults.push(Fault {
            slot: Slot(self.progress.decided),
            action: crime,
            target: node,
            slots: u32::MAX,
        });
        self.plan.write(&self.folder)?;
        self.processes.iter_mut().filter(|process| process.member == node).for_each(Process::kill);
        Ok(())
    }

    /// Tends the processes until the venue has opened.
    pub async fn open(&mut self, status: &mut StatusLine) -> Result<Schedule> {
        let give_up = Time::now() + OPENING_PATIENCE;
        loop {
            if let Some(schedule) = self.progress.schedule {
                return Ok(schedule);
            }
            ensure!(Time::now() < give_up, "the venue did not open: see the logs in {}", self.folder.display());
            status.show(&self.progress);
            self.step().await?;
        }
    }

    /// Runs the plan's slots, waits for their proofs and evidence, and leaves this machine's part of the record.
    pub async fn run(mut self, slots: u64) -> Result<Part> {
        let mut status = StatusLine::default();
        let schedule = self.open(&mut status).await?;
        let (first, last) = (schedule.close(Slot(0)), schedule.close(Slot(slots)));
        let before = self.measure_at(first, slots, &mut status).await?;
        let after = self.measure_at(last, slots, &mut status).await?;

        let terms = self.venue.genesis.terms.clone();
        let give_up = last + terms.span(CLOSING_PATIENCE_SLOTS).max(Duration::from_secs(60));
        while let Some(awaited) = self.awaited(slots) {
            if Time::now() > give_up {
                status.say(format_args!("gave up waiting for {awaited}"));
                break;
            }
            status.show(&format_args!("waiting for {awaited}"));
            self.step().await?;
        }
        let (part, over) = (Part::of(&self.folder), Time::now());
        while Time::now() < over + if part.fetching().exists() { FETCHING_PATIENCE } else { LINGER } {
            status.show(&"waiting for the recorder");
            self.step().await?;
        }

        self.processes.iter_mut().for_each(Process::kill);
        for ((process, before), after) in self.processes.iter().zip(before).zip(after) {
            let mut usage = part.writer("usage", process.member)?;
            usage.serialize((after - before, process.peak_megabytes))?;
            usage.flush()?;
            if process.member.role == Role::Node {
                super::vault::copy(&process.folder(), &part.vault(process.member))?;
            }
        }
        if self.plan.members.iter().any(|member| member.role == Role::Recorder) {
            part.keep(&self.folder.join("genesis.json"))?;
        }
        Ok(part)
    }

    fn awaited(&self, slots: u64) -> Option<String> {
        let is_playing = |it: &&Process| matches!(it.member.role, Role::Traders | Role::Makers) && !it.is_finished();
        let awaited = self.progress.awaited(slots, &self.plan.faults, &self.venue.genesis.terms);
        awaited.or_else(|| self.processes.iter().find(is_playing).map(|client| format!("{} to finish", client.member)))
    }

    /// Each process's processor time at `moment`. It is read often on the way, as a client may exit before then.
    async fn measure_at(&mut self, moment: Time, slots: u64, status: &mut StatusLine) -> Result<Vec<f64>> {
        loop {
            let next = moment.min(Time::now() + MEASURE_EVERY);
            while Time::now() < next {
                self.step().await?;
            }
            let seconds = self.processes.iter_mut().map(Process::measure).collect();
            if next == moment {
                return Ok(seconds);
            }
            status.show(&format_args!("of {slots}: {}", self.progress));
        }
    }

    fn apply_faults(&mut self) -> Result<()> {
        // Slot s opens as slot s - 1 closes, and its faults begin a little after that.
        let slot = self.progress.schedule.and_then(|schedule| {
            let late = Time::now() - schedule.slot_length() * self.plan.fault_phase / 100;
            (late + schedule.slot_length() >= schedule.first_close).then(|| schedule.open_slot(late))
        });
        self.inflicted.retain(|&(.., since, length)| since.elapsed() < length);
        let faults: &[Fault] = &self.plan.faults;
        self.processes.iter_mut().try_for_each(|process| {
            let planned = slot.into_iter().flat_map(|slot| harms(faults, process.member, slot));
            let inflicted = self.inflicted.iter().filter(|it| it.0 == process.member).map(|it| it.1);
            let harms: Vec<_> = planned.chain(inflicted).collect();
            process.suffer(&harms)
        })
    }
}
