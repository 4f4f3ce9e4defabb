//! The office's thread.
//!
//! In each **turn** it takes the calls that wait, and then the client's reports. Then it [acts on them](super::turn).
//! So a slow disk makes larger turns and not a queue, and neither calls nor reports can keep the others out.
//!
//! A call may read the records, so a turn takes no call after one that has left rows to write.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use qm_api::{Event, Traffic};
use qm_client::{Command, Note, Report, Timetable};
use qm_market::Slot;
use qm_net::{Meter, Shell};
use qm_primitives::Time;
use qm_store::StoreError;
use tokio::sync::{broadcast, mpsc};
use tokio::task::unconstrained;
use tracing::error;

use super::{Step, Turn, stopped};
use crate::Keeper;
use crate::brakes::Brakes;
use crate::line::Line;

const KEPT_TRAFFIC_SLOTS: usize = 120;
/// The office keeps still for this part of a slot on each side of the moment of sending.
pub const HUSH_PART: u32 = 25;
/// A turn takes up to this many calls and as many reports, so that a subscriber has room for its events.
const MOST_IN_A_TURN: usize = 128;
/// It takes calls for at most this part of a slot.
const CALLS_PART: u32 = 10;
/// While turns are shorter than this part of a slot each report has its own, and subscribers hear of each step of an order.
const BRISK_PART: u32 = 100;

/// Does its work, and returns what answers the caller once that work is on disk.
pub(super) type Call<K> = Box<dyn FnOnce(Counter<K>) -> Answer<K> + Send>;
pub(super) type Answer<K> = Box<dyn FnOnce(&K, &Line) + Send>;

/// The parts of a clerk that a call works on.
pub(super) struct Counter<'a, K> {
    pub keeper: &'a mut K,
    pub line: &'a mut Line,
    pub traffic: &'a BTreeMap<Slot, Traffic>,
    pub sequels: &'a mut Vec<Answer<K>>,
}

pub(super) struct Clerk<K> {
    keeper: K,
    line: Line,
    traffic: BTreeMap<Slot, Traffic>,
    /// What this turn's calls have left to do once the client has taken their commands.
    sequels: Vec<Answer<K>>,
    /// Those of earlier turns, by the echo that they wait for.
    unechoed: VecDeque<Vec<Answer<K>>>,
    meter: Meter,
    brakes: Arc<Brakes>,
    events: broadcast::Sender<Event>,
    shell: Shell<Note>,
    started: Instant,
    /// How long the last turn took.
    last_turn: Duration,
}

impl<K: Keeper> Clerk<K> {
    pub fn new(keeper: K, line: Line, meter: Meter, shell: Shell<Note>, office: &super::Office<K>) -> Self {
        let (traffic, sequels, unechoed, last_turn) = Default::default();
        let (brakes, events, started) = (office.brakes.clone(), office.events.clone(), Instant::now());
        brakes.set_tries(keeper.tries());
        Self { keeper, line, traffic, sequels, unechoed, meter, brakes, events, shell, started, last_turn }
    }

    pub async fn run(mut self, mut calls: mpsc::Receiver<Call<K>>) {
        let failure = loop {
            let (report, call) = tokio::select! {
                biased;
                report = self.shell.report() => match report {
                    Ok(report) => (Some(report), None),
                    Err(halted) => return error!(%halted, "the client has stopped"),
                },
                call = calls.recv() => if call.is_some() { (None, call) } else { return },
                () = tokio::time::sleep(self.line.span(1)) => (None, None),
            };
            let waiting = call.into_iter().chain(std::iter::from_fn(|| calls.try_recv().ok()));
            if let Err(failure) = self.turn(waiting, report).await {
                break failure;
            }
        };
        let commands = Turn::give_up(&mut self.keeper, &mut self.line);
        self.command(commands).await;
        let _for_good = self.brakes.press(crate::brakes::Brake::EVERYTHING);
        error!(%failure, "refusing all calls until restarted");
        self.unechoed.clear();
        _ = self.events.send(Event::Error { id: None, problem: stopped() });
        tokio::select! {
            _ = self.shell.halted() => {}
            () = async { while calls.recv().await.is_some() {} } => {}
        }
    }

    async fn turn(&mut self, calls: impl Iterator<Item = Call<K>>, report: Option<Note>) -> Result<(), StoreError> {
        self.keep_hush();
        let began = Instant::now();
        let mut answers = self.take_calls(calls, began + self.line.span(1) / CALLS_PART);
        let echoed = self.take_reports(report);
        let mut turn = Turn::default();
        while let Some(step) = turn.step(&mut self.keeper, &mut self.line, Time::now())? {
            match step {
                Step::Command(mut commands) => {
                    if !self.sequels.is_empty() {
                        self.unechoed.push_back(std::mem::take(&mut self.sequels));
                        commands.push(Command::Echo);
                    }
                    self.command(commands).await;
                }
                Step::Tell(events) => {
                    events.into_iter().for_each(|event| _ = self.events.send(event));
                    answers.drain(..).for_each(|answer| answer(&self.keeper, &self.line));
                    self.line.uptime = self.started.elapsed();
                }
            }
        }
        echoed.into_iter().for_each(|sequel| sequel(&self.keeper, &self.line));
        self.last_turn = began.elapsed();
        Ok(())
    }

    fn take_calls(&mut self, calls: impl Iterator<Item = Call<K>>, until: Instant) -> Vec<Answer<K>> {
        let mut answers = Vec::new();
        for call in calls.take(MOST_IN_A_TURN) {
            let Self { keeper, line, traffic, sequels, .. } = self;
            answers.push(call(Counter { keeper, line, traffic, sequels }));
            if self.line.has_rows_to_write() || Instant::now() >= until || !self.hush().is_zero() {
                break;
            }
        }
        answers
    }

    /// Gives the sequels whose echoes were among them.
    fn take_reports(&mut self, mut first: Option<Note>) -> Vec<Answer<K>> {
        let is_brisk = self.last_turn < self.line.span(1) / BRISK_PART;
        let mut echoed = Vec::new();
        for _ in 0..MOST_IN_A_TURN {
            let note = match first.take() {
                None if is_brisk || !self.hush().is_zero() => None,
                None => unconstrained(self.shell.report()).now_or_never().and_then(Result::ok),
                first => first,
            };
            match note {
                Some(Note::Report(Report::Echo)) => echoed.extend(self.unechoed.pop_front().unwrap_or_default()),
                Some(Note::Report(report)) => self.hear(&report),
                _ => break,
            }
        }
        echoed
    }

    fn hush(&self) -> Duration {
        self.line.timetable.map_or(Duration::ZERO, |timetable| hush(timetable, Time::now()))
    }

    fn keep_hush(&mut self) {
        std::thread::sleep(self.hush());
        (self.line.uptime, self.line.clock) = (self.started.elapsed(), Time::now());
    }

    async fn command(&mut self, commands: Vec<Command>) {
        self.brakes.set_tries(self.keeper.tries());
        for command in commands {
            // A client that has stopped says so in its next report.
            _ = self.shell.notes().send(Note::Command(command)).await;
        }
    }

    fn hear(&mut self, report: &Report) {
        self.line.take_in(&mut self.keeper, Time::now(), report);
        if let Report::Sent(_) = report {
            for (slot, counted) in self.meter.take_traffic().into_iter().filter(|(_, it)| it.bytes_out > 0) {
                self.traffic.entry(slot).or_insert(Traffic { slot: slot.0, bytes_out: 0 }).bytes_out +=
                    counted.bytes_out;
            }
            while self.traffic.len() > KEPT_TRAFFIC_SLOTS {
                self.traffic.pop_first();
            }
        }
    }
}

/// How long to keep still, from `now`.
pub(super) fn hush(timetable: Timetable, now: Time) -> Duration {
    let schedule = timetable.schedule;
    let (sending, margin) = (timetable.send_time(schedule.open_slot(now)), schedule.slot_length() / HUSH_PART);
    if now + margin >= sending { (sending + margin).since(now) } else { Duration::ZERO }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_office_keeps_still_only_around_the_moment_of_sending() {
        let schedule = qm_protocol::Schedule::new(Time(10_000_000), 1000);
        let at = |ms: u64| hush(Timetable::new(schedule, None), Time(1000 * ms)).as_millis();
        assert_eq!([10_000, 10_459, 10_460, 10_500, 10_539, 10_540, 10_999].map(at), [0, 0, 80, 40, 1, 0, 0]);
    }
}
