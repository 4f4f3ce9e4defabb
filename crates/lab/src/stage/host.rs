//! Runs one machine's processes.
//!
//! No process outlives its host. A host that returns or panics kills them as it is dropped, and each of them also asks
//! the kernel to kill it when the host dies.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use qm_client::Note;
use qm_home::folder::read_venue;
use qm_home::status_line::StatusLine;
use qm_market::Slot;
use qm_net::{Meter, Shell, write_atomically};
use qm_primitives::{Time, encode};
use qm_protocol::{Schedule, Venue};
use tokio::time::{Interval, MissedTickBehavior};

use super::curtain::{Company, Curtain};
use super::decrees::Posting;
use super::faults::{harms, split_from};
use super::part::sync_tree;
use super::process::Process;
use super::recorder::Standing;
use super::{Fault, Harm, Member, Part, Plan, Progress, Role};
use crate::client::{next_report, start_client};

/// Faults begin and end to within this.
const STEP: Duration = Duration::from_millis(5);
const MEASURE_EVERY: Duration = Duration::from_millis(200);
/// For the keys and the opening stock, which at full size on a small machine take minutes.
const OPENING_PATIENCE: Duration = Duration::from_secs(3600);
/// For the clients to see their last proofs and leave. And then as long again for the proofs and evidence of the slots
/// that were served meanwhile, which an audit asks for too. The record is written even if they never come.
const CLOSING_PATIENCE_SLOTS: u32 = 90;
/// For a machine that is down, or cut off, to hear that the run is over.
const PARTING_PATIENCE: Duration = Duration::from_secs(20);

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
    posting: Posting,
    /// A client with no accounts.
    watcher: Shell<Note>,
    steps: Interval,
}

impl Host {
    /// Starts the processes in a folder that [`prepare`](super::prepare) wrote, or goes on with a run that was cut
    /// short there. Call it on the main thread, as the kernel kills them when the thread that started them ends.
    pub fn start(folder: &Path) -> Result<Self> {
        let (plan, venue) = (Plan::read(folder)?, read_venue(&folder.join("genesis.json"))?);
        let part = Part::of(folder);
        ensure!(!part.finished().exists(), "{} has been run to its end: prepare it afresh", folder.display());
        part.keep(&folder.join("plan.json"))?;
        let mut progress = Progress::default();
        progress.schedule = fs::read(part.schedule()).ok().and_then(|bytes| borsh::from_slice(&bytes).ok());
        let mut steps = tokio::time::interval(STEP);
        steps.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut host = Self {
            processes: plan.members.iter().map(|&member| Process::new(folder, member)).collect(),
            watcher: start_client(&venue, Vec::new(), &Meter::default())?,
            progress,
            inflicted: Vec::new(),
            posting: Posting::default(),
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
        let (mut status, part, company) = (StatusLine::default(), Part::of(&self.folder), self.plan.company.clone());
        let has_recorder = self.plan.members.iter().any(|member| member.role == Role::Recorder);
        let curtain = Curtain::raise(company.as_ref().filter(|_| has_recorder)).await?;
        let schedule = self.open(&mut status).await?;
        write_atomically(&part.schedule(), &[&encode(&schedule)])?;
        let (first, last) = (schedule.close(Slot(0)), schedule.close(Slot(slots)));
        let before = self.measure_at(first, slots, &mut status).await?;
        let after = self.measure_at(last, slots, &mut status).await?;

        let patience = self.venue.genesis.terms.span(CLOSING_PATIENCE_SLOTS).max(Duration::from_secs(60));
        let give_up = Time::now() + 2 * patience;
        match company.filter(|_| !has_recorder) {
            Some(company) => self.await_leave(&company, give_up + PARTING_PATIENCE, &mut status).await?,
            None => self.await_record(&curtain, patience, &mut status).await?,
        }

        self.processes.iter_mut().for_each(Process::kill);
        for ((process, before), after) in self.processes.iter().zip(before).zip(after) {
            part.retain("usage", process.member, |_| false)?;
            let mut usage = part.writer("usage", process.member)?;
            usage.serialize((after - before, process.peak_megabytes))?;
            usage.flush()?;
            if process.member.role == Role::Node {
                super::vault::copy(&process.folder(), &part.vault(process.member))?;
            }
        }
        if has_recorder {
            part.keep(&self.folder.join("genesis.json"))?;
        }
        if self.plan.company.is_some() {
            sync_tree(&part.0)?;
        }
        write_atomically(&part.finished(), &[])?;
        if has_recorder && tokio::time::timeout(PARTING_PATIENCE, curtain.lower()).await.is_err() {
            status.say(format_args!("some machine did not hear that the run is over"));
        }
        Ok(part)
    }

    /// Until every machine's clients have finished, and the recorder lacks nothing as of a later block.
    async fn await_record(&mut self, curtain: &Curtain, patience: Duration, status: &mut StatusLine) -> Result<()> {
        let (path, began) = (Part::of(&self.folder).standing(), Time::now());
        let mut playing_at = began;
        loop {
            let elsewhere = curtain.playing().map(|machine| format!("the clients of machine {machine}"));
            let playing = self.playing().map(|member| member.to_string()).or(elsewhere);
            if playing.is_some() {
                playing_at = Time::now();
            }
            let standing = fs::read(&path).ok().and_then(|bytes| serde_json::from_slice::<Standing>(&bytes).ok());
            let lacking = match standing {
                Some(Standing { at_micros, awaited }) if awaited.is_some() || at_micros > playing_at.0 => awaited,
                _ => Some("the recorder's next block".into()),
            };
            let give_up = if playing.is_some() { began } else { playing_at } + patience;
            let Some(awaited) = playing.map(|who| format!("{who} to finish")).or(lacking) else { return Ok(()) };
            if Time::now() > give_up {
                status.say(format_args!("gave up waiting for {awaited}"));
                return Ok(());
            }
            status.show(&format_args!("waiting for {awaited}"));
            self.tend_until(Time::now() + MEASURE_EVERY).await?;
        }
    }

    /// Until the recorder's machine says that the run is over.
    async fn await_leave(&mut self, company: &Company, give_up: Time, status: &mut StatusLine) -> Result<()> {
        status.show(&"waiting for the recorder's machine");
        loop {
            let is_playing = self.playing().is_some();
            if self.during(async { Ok(company.may_leave(is_playing).await) }).await? {
                return Ok(());
            }
            if Time::now() > give_up {
                status.say(format_args!("gave up waiting for the recorder's machine, at {}", company.address));
                return Ok(());
            }
        }
    }

    fn playing(&self) -> Option<Member> {
        self.processes.iter().find(|it| it.member.role.is_player() && !it.is_finished()).map(|it| it.member)
    }

    async fn tend_until(&mut self, moment: Time) -> Result<()> {
        while Time::now() < moment {
            self.step().await?;
        }
        Ok(())
    }

    /// Each process's processor time at `moment`. It is read often on the way, as a client may exit before then.
    async fn measure_at(&mut self, moment: Time, slots: u64, status: &mut StatusLine) -> Result<Vec<f64>> {
        loop {
            let next = moment.min(Time::now() + MEASURE_EVERY);
            self.tend_until(next).await?;
            let seconds = self.processes.iter_mut().map(Process::measure).collect();
            if next == moment {
                return Ok(seconds);
            }
            status.show(&format_args!("{}, in a run of {slots} slots", self.progress));
        }
    }

    fn apply_faults(&mut self) -> Result<()> {
        // Slot s opens as slot s - 1 closes, and its faults begin a little after that.
        let slot = self.progress.schedule.and_then(|schedule| {
            let late = Time::now() - schedule.slot_length() * self.plan.fault_phase / 100;
            (late + schedule.slot_length() >= schedule.first_close).then(|| schedule.open_slot(late))
        });
        self.posting.tend(&self.folder, &self.plan.decrees, slot)?;
        self.inflicted.retain(|&(.., since, length)| since.elapsed() < length);
        let faults: &[Fault] = &self.plan.faults;
        self.processes.iter_mut().try_for_each(|process| {
            let planned = slot.into_iter().flat_map(|slot| harms(faults, process.member, slot));
            let inflicted = self.inflicted.iter().filter(|it| it.0 == process.member).map(|it| it.1);
            let harms: Vec<_> = planned.chain(inflicted).collect();
            process.suffer(&harms, slot.map(|slot| split_from(faults, process.member, slot)).unwrap_or_default())
        })
    }
}
