//! The thread that keeps one account's records, between its client and whoever calls.
//!
//! It takes one thing at a time, a report or a call. Then it commands the client, writes to disk, tells the
//! subscribers, and answers the caller, in that order. A new order waits for a second such round.
//!
//! So an order is on disk before the client hears of it, and one that gets there after its slot is frozen takes its spare
//! slot. The client never waits for the office or for the disk. They do share processors, so the office starts nothing
//! around the send point, in any slot.
//! If its own disk fails it calls back every order, tells its subscribers and refuses all calls, and the client goes on sending cover.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use qm_client::{Client, Command, Config, Note, Report, Timetable};
use qm_market::{Account, Slot};
use qm_net::{Meter, PostscriptDisk, Settings, Shell};
use qm_primitives::{SigningKey, Time};
use qm_protocol::{Recipient, RelayId, Secrets, Venue};
use tokio::sync::{broadcast, mpsc, oneshot};
use tracing::error;

use crate::line::{Hold, Line};
use crate::{Code, Event, Holdings, Listing, Problem, Quotes, Status, StoreError, Traffic};

const WAITING_CALLS: usize = 1024;
/// A subscriber that is further behind than this is told so.
const WAITING_EVENTS: usize = 1024;
/// In the second the keeper acts on what the first has put on disk.
pub(crate) const ROUNDS: usize = 2;
const KEPT_TRAFFIC_SLOTS: usize = 120;
/// The office keeps still for this part of a slot on each side of the moment of sending.
const HUSH_PART: u32 = 25;

/// What a daemon needs.
pub struct Setup {
    /// See [`Config::tenure`].
    pub tenure: Option<(qm_protocol::Epoch, qm_market::Slot)>,
    /// The only thing that it trusts.
    pub venue: Arc<Venue>,
    /// The account's keys.
    pub secrets: Secrets,
    /// The folder with its settings, such as a trader's limits.
    pub home: PathBuf,
    /// Where it keeps its records. Only its owner can enter it.
    pub folder: PathBuf,
    /// The relays that it uses. For a trader, all but the first stand by.
    pub relays: Vec<RelayId>,
    /// Where it asks for the slots that its relays no longer have.
    pub archives: Vec<qm_protocol::Endpoint>,
    /// For some of the addresses in the genesis file, what to dial instead, such as a proxy.
    pub via: BTreeMap<String, String>,
    /// How long before each close it sends, unless it is to find that out.
    pub send_lead: Option<Duration>,
    /// Counts what passes on its links.
    pub meter: Meter,
}

/// Why a daemon cannot start.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the sources say it")]
pub enum SetupError {
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(transparent)]
    Client(#[from] qm_client::SetupError),
    #[error(transparent)]
    Rules(#[from] Problem),
    #[error(transparent)]
    Io(#[from] std::io::Error),
}

/// What is particular to a trader's records, or to a maker's.
pub trait Keeper: Send + 'static {
    /// Takes in a report, after the line has.
    fn hear(&mut self, line: &mut Line, now: Time, report: &Report);

    /// Takes in a slot from an archive. It may be older than those that it has heard of.
    fn recall(&mut self, line: &mut Line, now: Time, recalled: &qm_client::Recalled);

    /// Acts on all that it has taken in. It is called before and after each write, and at least once in each slot.
    fn tick(&mut self, _: &mut Line, _: Time) -> Result<(), StoreError> {
        Ok(())
    }

    /// Calls back what the client has been given, since the records have failed and nobody can stop it after this.
    fn give_up(&mut self, _: &mut Line) {}
}

/// A handle on the thread. It stops, with its client, when the last clone is dropped.
pub struct Office<K> {
    calls: mpsc::Sender<Call<K>>,
    events: broadcast::Sender<Event>,
    listing: Arc<Listing>,
    hold: Hold,
}

impl<K> Clone for Office<K> {
    fn clone(&self) -> Self {
        Self {
            calls: self.calls.clone(),
            events: self.events.clone(),
            listing: self.listing.clone(),
            hold: self.hold.clone(),
        }
    }
}

/// Does its work, and returns what answers the caller once that work is on disk.
type Call<K> = Box<dyn FnOnce(&mut Clerk<K>) -> Box<dyn FnOnce() + Send> + Send>;

struct Clerk<K> {
    keeper: K,
    line: Line,
    setup: Setup,
    traffic: BTreeMap<Slot, Traffic>,
    /// The rest of a call, which waits for the client's echo. No other call is taken meanwhile.
    sequel: Option<Call<K>>,
}

impl<K: Keeper> Office<K> {
    pub(crate) fn open(
        setup: Setup,
        account: Account,
        keeper: impl FnOnce(&mut Line) -> Result<K, SetupError>,
    ) -> Result<Self, SetupError> {
        qm_net::make_private_folder(&setup.folder)?;
        let mut line = Line::open(&setup.venue, account, &setup.folder.join("records"))?;
        line.check_folder(&setup.home)?;
        line.send_lead = setup.send_lead;
        line.first_slot = setup.tenure.map_or(line.first_slot, |(_, first)| first);
        let keeper = keeper(&mut line)?;
        let config = Config {
            tenure: setup.tenure,
            relays: setup.relays.clone(),
            archives: setup.archives.clone(),
            ..line.client_config()
        };
        let (link, journal) =
            (SigningKey::from_seed(&rand::random()), Arc::new(PostscriptDisk::open(setup.folder.join("journal"))?));
        let accounts = vec![(account, setup.secrets.clone())];
        let client = Client::new(setup.venue.clone(), link.public(), accounts, config, Some(journal), rand::random())?;
        let (meter, via) = (setup.meter.clone(), setup.via.clone());
        let shell =
            Shell::start(client, Settings { meter, via, ..Settings::new(link, &setup.venue, Recipient::Client) })?;
        Self::serve(keeper, line, setup, shell)
    }

    /// Starts the thread, beside a client that is running.
    pub(crate) fn serve(keeper: K, line: Line, setup: Setup, shell: Shell<Note>) -> Result<Self, SetupError> {
        let (calls, waiting) = mpsc::channel(WAITING_CALLS);
        let office = Self {
            calls,
            events: broadcast::channel(WAITING_EVENTS).0,
            listing: line.listing.clone().into(),
            hold: line.hold.clone(),
        };
        let clerk = Clerk { keeper, line, setup, traffic: BTreeMap::new(), sequel: None };
        let (runtime, events) =
            (tokio::runtime::Builder::new_current_thread().enable_time().build()?, office.events.clone());
        std::thread::Builder::new()
            .name("office".into())
            .spawn(move || runtime.block_on(clerk.run(shell, waiting, events)))?;
        Ok(office)
    }

    async fn ask<R: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Clerk<K>) -> Result<R, Problem> + Send + 'static,
    ) -> Result<R, Problem> {
        let (answer, answered) = oneshot::channel();
        let call: Call<K> = Box::new(move |clerk| {
            let result = work(clerk);
            Box::new(move || _ = answer.send(result))
        });
        self.calls.send(call).await.map_err(|_| stopped())?;
        answered.await.map_err(|_| stopped())?
    }

    pub(crate) async fn call<R: Send + 'static>(
        &self,
        work: impl FnOnce(&mut K, &mut Line) -> Result<R, Problem> + Send + 'static,
    ) -> Result<R, Problem> {
        self.ask(|clerk| work(&mut clerk.keeper, &mut clerk.line)).await
    }

    /// Does the work, and answers with how things stand once the client has taken the commands that it left. By then a
    /// packet that they came too late for is known to have gone.
    pub(crate) async fn command<T: Send + 'static, R: Send + 'static>(
        &self,
        work: impl FnOnce(&mut K, &mut Line) -> Result<T, Problem> + Send + 'static,
        view: fn(&K, &Line, T) -> R,
    ) -> Result<R, Problem> {
        let (answer, answered) = oneshot::channel();
        let begun = self.ask(move |clerk| {
            let done = work(&mut clerk.keeper, &mut clerk.line)?;
            clerk.line.prompt_commands.push(Command::Echo);
            clerk.sequel = Some(Box::new(move |clerk| {
                let seen = view(&clerk.keeper, &clerk.line, done);
                Box::new(move || _ = answer.send(seen))
            }));
            Ok(())
        });
        begun.await?;
        answered.await.map_err(|_| stopped())
    }

    /// Returns once the thread has stopped, which it does only if its client has.
    pub async fn stopped(&self) {
        self.calls.closed().await;
    }

    /// The venue's symbols, decimals and bounds.
    pub fn listing(&self) -> &Listing {
        &self.listing
    }

    /// Has the daemon refuse these named tokens while it holds.
    pub(crate) fn govern(&self, users: &crate::Users) {
        users.put_under(&self.hold);
    }

    /// Everything that happens from now on. Subscribe before asking how things stand, and nothing falls between.
    pub fn subscribe(&self) -> broadcast::Receiver<Event> {
        self.events.subscribe()
    }

    /// How the daemon stands.
    pub async fn status(&self) -> Result<Status, Problem> {
        self.call(|_, line| Ok(line.status())).await
    }

    /// Clears the alarm, once a person has seen to it.
    pub async fn clear_alarm(&self) -> Result<Status, Problem> {
        self.call(|_, line| Ok(line.clear_alarm())).await
    }

    /// What the account holds.
    pub async fn balances(&self) -> Result<Holdings, Problem> {
        self.call(|_, line| Ok(line.holdings())).await
    }

    /// The references, and what the account's own fills suggest. Asking sends nothing.
    pub async fn quotes(&self) -> Result<Quotes, Problem> {
        self.call(|_, line| line.quotes()).await
    }

    /// What the daemon sent for each recent slot, oldest first.
    pub async fn traffic(&self) -> Result<Vec<Traffic>, Problem> {
        self.ask(|clerk| Ok(clerk.traffic.values().copied().collect())).await
    }
}

impl<K: Keeper> Clerk<K> {
    async fn run(
        mut self,
        mut shell: Shell<Note>,
        mut calls: mpsc::Receiver<Call<K>>,
        events: broadcast::Sender<Event>,
    ) {
        let started = Instant::now();
        let failure = 'turns: loop {
            let (report, call) = tokio::select! {
                biased;
                report = shell.report() => match report {
                    Ok(Note::Report(Report::Echo)) => (None, self.sequel.take()),
                    Ok(report) => (Some(report), None),
                    Err(halted) => return error!(%halted, "the client has stopped"),
                },
                call = calls.recv(), if self.sequel.is_none() => if call.is_some() { (None, call) } else { return },
                () = tokio::time::sleep(self.line.span(1)) => (None, None),
            };
            std::thread::sleep(self.line.timetable.map_or(Duration::ZERO, |timetable| hush(timetable, Time::now())));
            self.line.uptime = started.elapsed();
            if let Some(Note::Report(report)) = report {
                self.hear(&report);
            }
            let mut answer = call.map(|call| call(&mut self));
            for _ in 0..ROUNDS {
                let ticked = self.keeper.tick(&mut self.line, Time::now());
                self.command(&shell).await;
                match ticked.and_then(|()| self.line.commit()) {
                    Ok(told) => told.into_iter().for_each(|event| _ = events.send(event)),
                    Err(failure) => break 'turns failure,
                }
                answer.take().into_iter().for_each(|answer| answer());
                self.line.uptime = started.elapsed();
            }
        };
        self.keeper.give_up(&mut self.line);
        self.command(&shell).await;
        error!(%failure, "refusing all calls until restarted");
        self.sequel = None;
        _ = events.send(Event::Error { id: None, problem: stopped() });
        tokio::select! {
            _ = shell.halted() => {}
            () = async { while calls.recv().await.is_some() {} } => {}
        }
    }

    async fn command(&mut self, shell: &Shell<Note>) {
        for command in std::mem::take(&mut self.line.prompt_commands) {
            // A client that has stopped says so in its next report.
            _ = shell.notes().send(Note::Command(command)).await;
        }
    }

    fn hear(&mut self, report: &Report) {
        self.line.take_in(&mut self.keeper, Time::now(), report);
        if let Report::Sent(_) = report {
            for (slot, counted) in self.setup.meter.take_traffic().into_iter().filter(|(_, it)| it.bytes_out > 0) {
                self.traffic.entry(slot).or_insert(Traffic { slot: slot.0, bytes_out: 0 }).bytes_out +=
                    counted.bytes_out;
            }
            while self.traffic.len() > KEPT_TRAFFIC_SLOTS {
                self.traffic.pop_first();
            }
        }
    }
}

pub(crate) fn stopped() -> Problem {
    Code::Stopped.because("the daemon cannot keep its records: see its log, and restart it")
}

/// How long to keep still, from `now`.
fn hush(timetable: Timetable, now: Time) -> Duration {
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
