//! The thread that keeps one account's records, between its client and whoever calls.
//!
//! It works in [turns](clerk), and takes calls in the order in which they came. A [brake](crate::brakes) acts before its turn.
//!
//! An order is on disk before the client hears of it, and one that gets there after its slot is frozen takes its spare
//! slot. The client never waits for the office or for the disk. They do share processors, so the office starts nothing
//! around the send point, in any slot.
//! If its own disk fails it calls back every order, tells its subscribers and refuses all calls, and the client goes on sending cover.

mod aside;
mod clerk;
#[cfg(feature = "testing")]
pub mod lent;
mod turn;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use qm_api::{Code, Event, Holdings, Listing, Problem, Quotes, Status, Traffic};
use qm_client::{Client, Config, Note, Report};
use qm_market::{Account, Slot};
use qm_net::{Meter, PostscriptDisk, Settings, Shell};
use qm_primitives::{SigningKey, Time};
use qm_protocol::{Recipient, RelayId, Secrets, Venue};
use qm_store::StoreError;
use tokio::sync::{broadcast, mpsc, oneshot};
use tokio::time::{Instant, timeout_at};

use self::aside::Aside;
pub use self::aside::GoOn;
pub use self::clerk::HUSH_PART;
use self::clerk::{Call, Clerk, Counter};
pub use self::turn::{Step, Turn};
use crate::brakes::{Brake, Brakes, Pressed, Try};
use crate::doors::{Doors, Inlet};
use crate::line::{Hold, Line, unconfirmed};

/// A call is refused if so many are waiting. Brakes have further room, and those that stop everything yet more.
const WAITING_CALLS: usize = 4096;
const WAITING_BRAKES: usize = 2 * WAITING_CALLS;
const WAITING_HALTS: usize = 3 * WAITING_CALLS;
/// For the deadlines of doors a slot counts as no shorter than this, and no longer than that.
const DOORS_SLOT: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(10));
/// A subscriber that is further behind than this is told so.
const WAITING_EVENTS: usize = 1024;
/// A daemon calls its relays this long after it began to open its records.
const FIRST_CALL: Duration = Duration::from_millis(250);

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
    /// A copy of its folder may take over from it, and is then no thief.
    pub has_standby: bool,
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
    /// What a brake's caller is told if it has acted, and is not on disk yet.
    const NOT_SAVED: &str;

    /// Takes in a report, after the line has.
    fn hear(&mut self, line: &mut Line, now: Time, report: &Report);

    /// Takes in a slot from an archive. It may be older than those that it has heard of.
    fn recall(&mut self, line: &mut Line, now: Time, recalled: &qm_client::Recalled);

    /// Acts on all that it has taken in. It is called before and after each write, and at least once in each slot.
    fn tick(&mut self, _: &mut Line, _: Time) -> Result<(), StoreError> {
        Ok(())
    }

    /// The tries that the client has, or is about to be given.
    fn tries(&self) -> BTreeMap<Slot, Try> {
        BTreeMap::new()
    }

    /// Calls back what the client has been given, as the daemon holds, or its records have failed.
    fn give_up(&mut self, _: &mut Line) {}
}

/// A handle on the thread. It stops, with its client, when the last clone is dropped.
pub struct Office<K> {
    calls: mpsc::Sender<Call<K>>,
    events: broadcast::Sender<Event>,
    listing: crate::listings::SharedListing,
    hold: Hold,
    brakes: Arc<Brakes>,
    doors: Arc<Doors>,
    aside: Aside,
    /// A slot's length, within [`DOORS_SLOT`].
    slot: Duration,
}

impl<K> Clone for Office<K> {
    fn clone(&self) -> Self {
        Self {
            calls: self.calls.clone(),
            events: self.events.clone(),
            listing: self.listing.clone(),
            hold: self.hold.clone(),
            brakes: self.brakes.clone(),
            doors: self.doors.clone(),
            aside: self.aside.clone(),
            slot: self.slot,
        }
    }
}

impl<K: Keeper> Office<K> {
    pub fn open(
        setup: Setup,
        account: Account,
        keeper: impl FnOnce(&mut Line) -> Result<K, SetupError>,
    ) -> Result<Self, SetupError> {
        let began = Instant::now();
        qm_net::make_private_folder(&setup.folder)?;
        let mut line = Line::open(&setup.venue, account, &setup.folder.join("records"))?;
        line.check_folder(&setup.home)?;
        (line.send_lead, line.has_standby) = (setup.send_lead, setup.has_standby);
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
        let brakes = Arc::new(Brakes::default());
        let client = client.with_veto(brakes.clone()).calling_after(until_first_call(began.elapsed()));
        let (meter, via) = (setup.meter.clone(), setup.via.clone());
        let shell =
            Shell::start(client, Settings { meter, via, ..Settings::new(link, &setup.venue, Recipient::Client) })?;
        Self::serve(keeper, line, setup, shell, brakes)
    }

    /// Starts the thread, beside a client that is running.
    pub fn serve(
        keeper: K,
        line: Line,
        setup: Setup,
        shell: Shell<Note>,
        brakes: Arc<Brakes>,
    ) -> Result<Self, SetupError> {
        let (office, waiting) = Self::unstaffed(&line, brakes);
        let clerk = Clerk::new(keeper, line, setup.meter, shell, &office);
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build()?;
        std::thread::Builder::new().name("office".into()).spawn(move || runtime.block_on(clerk.run(waiting)))?;
        Ok(office)
    }

    /// A handle, and where its calls wait.
    fn unstaffed(line: &Line, brakes: Arc<Brakes>) -> (Self, mpsc::Receiver<Call<K>>) {
        let (calls, waiting) = mpsc::channel(WAITING_HALTS);
        let office = Self {
            calls,
            events: broadcast::channel(WAITING_EVENTS).0,
            listing: line.shared_listing.clone(),
            hold: line.hold.clone(),
            brakes,
            doors: Arc::default(),
            aside: Aside::default(),
            slot: line.span(1).clamp(DOORS_SLOT.0, DOORS_SLOT.1),
        };
        (office, waiting)
    }

    /// It never waits, so calls keep the order in which they were made, and one whose caller leaves is carried out.
    fn enqueue(&self, room: usize, call: Call<K>) -> Result<(), Problem> {
        let full =
            || Code::TooMany.because(format!("{room} calls are waiting for the daemon's disk: nothing was done"));
        if WAITING_HALTS - self.calls.capacity() >= room {
            return Err(full());
        }
        self.calls.try_send(call).map_err(|_| if self.calls.is_closed() { stopped() } else { full() })
    }

    async fn ask<R: Send + 'static>(
        &self,
        work: impl FnOnce(Counter<K>) -> Result<R, Problem> + Send + 'static,
    ) -> Result<R, Problem> {
        let (answer, answered) = oneshot::channel();
        let call: Call<K> = Box::new(move |clerk| {
            let result = work(clerk);
            Box::new(move |_, _| _ = answer.send(result))
        });
        self.enqueue(WAITING_CALLS, call)?;
        answered.await.map_err(|_| stopped())?
    }

    pub async fn call<R: Send + 'static>(
        &self,
        work: impl FnOnce(&mut K, &mut Line) -> Result<R, Problem> + Send + 'static,
    ) -> Result<R, Problem> {
        self.ask(|clerk| work(clerk.keeper, clerk.line)).await
    }

    /// Does the work, and answers with how things stand once the client has taken the commands that it left. By then a
    /// packet that they came too late for is known to have gone.
    pub async fn command<T: Send + 'static, R: Send + 'static>(
        &self,
        work: impl FnOnce(&mut K, &mut Line) -> Result<T, Problem> + Send + 'static,
        view: fn(&K, &Line, T) -> R,
    ) -> Result<R, Problem> {
        let (answer, answered) = oneshot::channel();
        let begun = self.ask(move |clerk| {
            let done = work(clerk.keeper, clerk.line)?;
            clerk.sequels.push(Box::new(move |keeper, line| _ = answer.send(view(keeper, line, done))));
            Ok(())
        });
        begun.await?;
        answered.await.map_err(|_| stopped())
    }

    /// The same for work that stops what `brake` does, which is pressed meanwhile. It answers by the
    /// [deadline](Self::brakes_deadline), with [`Code::NotSaved`] if the work is not on disk by then.
    pub async fn brake<T: Clone + Send + 'static, R: Send + 'static>(
        &self,
        brake: Brake,
        work: impl FnOnce(&mut K, &mut Line) -> Result<T, Problem> + Send + 'static,
        view: fn(&K, &Line, T) -> R,
    ) -> Result<R, Problem> {
        let room = if matches!(brake, Brake::Books(None, None)) { WAITING_HALTS } else { WAITING_BRAKES };
        let (pressed, deadline) = (self.press(brake), self.brakes_deadline());
        let ((save, saved), (echo, echoed)) = (oneshot::channel(), oneshot::channel());
        let call: Call<K> = Box::new(move |clerk| {
            let done = work(clerk.keeper, clerk.line);
            let same = done.clone();
            clerk.sequels.push(Box::new(move |keeper, line| {
                drop(pressed);
                _ = same.map(|done| echo.send(view(keeper, line, done)));
            }));
            Box::new(move |keeper, line| _ = save.send(done.map(|done| view(keeper, line, done))))
        });
        self.enqueue(room, call)?;
        _ = timeout_at(deadline, self.doors.looked_since(Instant::now())).await;
        let saved = timeout_at(deadline, saved).await.map_err(|_| Code::NotSaved.because(K::NOT_SAVED))?;
        let as_saved = saved.map_err(|_| stopped())??;
        Ok(timeout_at(deadline, echoed).await.ok().and_then(Result::ok).unwrap_or(as_saved))
    }

    /// Gives a brake's answer once the ledger has the brakes, and [`Code::NotSaved`] if it lacks them at the
    /// [deadline](Self::brakes_deadline).
    pub async fn confirmed<R>(&self, brake: impl Future<Output = Result<R, Problem>>) -> Result<R, Problem> {
        let deadline = self.brakes_deadline();
        let answer = brake.await?;
        if !self.hold.is_sealed() {
            let why = timeout_at(deadline, self.call(|_, line| Ok(line.insist()))).await.ok().and_then(Result::ok);
            timeout_at(deadline, self.hold.sealed()).await.map_err(|_| unconfirmed(why.flatten()))?;
        }
        Ok(answer)
    }

    /// Does work that reads the account's history, [aside] from the office's thread.
    pub async fn aside<R: Send + 'static>(&self, job: impl FnOnce(GoOn) -> R + Send + 'static) -> Result<R, Problem> {
        self.aside.run(self.call(|_, line| Ok(line.timetable)).await?, job).await
    }

    /// When a brake that comes now must have its answer, so that its caller has that within two slots.
    pub fn brakes_deadline(&self) -> Instant {
        Instant::now() + self.slot * 15 / 8
    }

    /// If a call takes so long, a brake's next two may well miss that deadline.
    pub fn long_turn(&self) -> Duration {
        self.slot / 2
    }

    /// For a door that makes its call later, and then [lets go](Self::let_go).
    pub fn press(&self, brake: Brake) -> Pressed {
        self.doors.hear(&brake);
        self.brakes.press(brake)
    }

    /// Lets go once the client has taken the commands of all the calls so far.
    pub fn let_go(&self, pressed: Vec<Pressed>) {
        let call: Call<K> = Box::new(move |clerk| {
            clerk.sequels.push(Box::new(move |_, _| drop(pressed)));
            Box::new(|_, _| {})
        });
        _ = self.enqueue(WAITING_BRAKES, call);
    }

    /// Run this on the thread that serves the doors. From then on nothing trades while that has been stalled for a slot, as
    /// it could not take a brake.
    pub async fn attend(&self) -> Infallible {
        loop {
            self.brakes.attend_for(self.slot);
            self.doors.look().await;
        }
    }

    /// What the doors' sockets must be read through. Whoever takes it must [attend](Self::attend).
    pub fn doors(&self) -> Arc<Doors> {
        self.doors.open();
        self.doors.clone()
    }

    /// For a further listener of those [doors](Self::doors), on their thread.
    pub fn inlet(&self) -> Inlet {
        self.doors.inlet()
    }

    /// A brake that was [pressed](Self::press) by then may be answered once this returns.
    pub async fn looked_since(&self, time: Instant) {
        self.doors.looked_since(time).await;
    }

    /// Returns once the thread has stopped, which it does only if its client has.
    pub async fn stopped(&self) {
        self.calls.closed().await;
    }

    /// The venue's symbols, decimals and bounds.
    pub fn listing(&self) -> Arc<Listing> {
        self.listing.get()
    }

    /// Has the daemon refuse these named tokens while it holds.
    pub fn govern(&self, users: &crate::Users) {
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

/// Records take longer to open the more orders they have, which the relays must not see. If that took too long for the usual
/// moment, they learn only the power of four.
fn until_first_call(taken: Duration) -> Duration {
    let mut moment = FIRST_CALL;
    while moment < taken {
        moment *= 4;
    }
    moment - taken
}

pub fn stopped() -> Problem {
    Code::Stopped.because("the daemon cannot keep its records: see its log, and restart it")
}
