//! Takes connections, and carries bytes between each socket and its [`Conversation`].

use std::collections::{BTreeSet, VecDeque};
use std::convert::Infallible;
use std::future::poll_fn;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use qm_account::User;
use qm_account::caller::Caller;
use qm_account::doors::{Bound, Inlet};
use qm_api::Problem;
use qm_desk::Desk;
use qm_primitives::Time;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream, tcp::ReadHalf, tcp::WriteHalf};
use tokio::sync::oneshot;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};
use tracing::warn;

use super::conversation::{Conversation, FixSettings, Next};
use super::lookout::Lookout;
use super::wire::{Decoder, Message};

/// So many may be logged on. One that is not gives way once so many later ones are open.
const MAX_CONNECTIONS: usize = 256;
/// For a Logon to come, and for a client to take what is written.
const PATIENCE: Duration = Duration::from_secs(5);
const READ_BYTES: usize = 4096;
/// The longest between two turns.
const TICK: Duration = Duration::from_millis(200);

/// The FIX door of a desk. Each SenderCompID is a session, which hears of its own orders.
pub struct Acceptor {
    desk: Desk,
    settings: FixSettings,
    logged_on: Mutex<BTreeSet<String>>,
}

/// A connection's place among the latest. It is closed when the connection has lost that.
type Place = oneshot::Sender<()>;

/// A session's one connection. Dropping it lets the next log on.
struct Seat<'a>(&'a Acceptor, String);

impl Drop for Seat<'_> {
    fn drop(&mut self) {
        self.0.logged_on().remove(&self.1);
    }
}

impl Acceptor {
    /// With no session logged on.
    pub fn new(desk: Desk, settings: FixSettings) -> Self {
        desk.govern(&settings.users);
        Self { desk, settings, logged_on: Mutex::default() }
    }

    /// Serves until it is dropped. Run it on the thread of the desk's other doors.
    pub async fn serve(self, listener: TcpListener) -> Infallible {
        let (acceptor, mut connections) = (Arc::new(self), JoinSet::new());
        let mut latest = VecDeque::<oneshot::Receiver<()>>::new();
        let queue = acceptor.desk.inlet();
        loop {
            tokio::select! {
                Some(_) = connections.join_next() => {}
                accepted = poll_fn(|context| queue.poll(|| listener.poll_accept(context))) => match accepted {
                    Ok((socket, _)) if qm_account::sockets::is_one_too_many(&socket) => {
                        warn!("a FIX connection is refused: close others, or raise the limit on open files");
                    }
                    Ok((socket, _)) => {
                        latest.retain_mut(|place| place.try_recv() == Err(oneshot::error::TryRecvError::Empty));
                        latest.truncate(MAX_CONNECTIONS - 1);
                        let (place, kept) = oneshot::channel();
                        latest.push_front(kept);
                        connections.spawn(queue.accepted(&socket).serve(acceptor.clone().attend(socket, place)));
                    }
                    Err(error) => {
                        warn!(%error, "cannot take a FIX connection");
                        sleep(Duration::from_millis(100)).await;
                    }
                },
            }
        }
    }

    async fn attend(self: Arc<Self>, mut socket: TcpStream, mut place: Place) {
        _ = socket.set_nodelay(true);
        let admitted = self.admit(&mut socket, &mut place).await;
        let has_logged_on = admitted.is_ok();
        match admitted {
            Ok((_seat, user, mut conversation)) => {
                conversation.note_bound(Bound::of_last_read());
                let mut lookout = Lookout::new(&self.desk, &self.settings, &user, conversation.unread());
                let ended = self.hold(&mut socket, &user, conversation, &mut lookout).await;
                lookout.finish(ended.is_err());
                if let Err(problem) = ended {
                    warn!(%problem, "a FIX connection is dropped");
                }
            }
            // Nothing is sent. An engine would count even a Logout as one of its session's messages, and skip another.
            Err(advice) => warn!(advice, "a FIX Logon is refused"),
        }
        // Closing with bytes unread would reset the connection, and a Logout might be lost.
        let close = async {
            socket.shutdown().await?;
            tokio::io::copy(&mut socket, &mut tokio::io::sink()).await
        };
        tokio::select! {
            biased;
            _ = timeout(PATIENCE, close) => {}
            () = place.closed(), if !has_logged_on => {}
        }
    }

    async fn admit(&self, socket: &mut TcpStream, place: &mut Place) -> Result<(Seat<'_>, User, Conversation), String> {
        let (mut decoder, caller) = (Decoder::default(), Caller::of(socket));
        let late = |_| Err(format!("send a whole Logon (35=A) within {} s of connecting", PATIENCE.as_secs()));
        let first = tokio::select! {
            biased;
            first = timeout(PATIENCE, first_message(socket, &mut decoder)) => first.unwrap_or_else(late)?,
            () = place.closed() => return Err(format!("{MAX_CONNECTIONS} later connections came before its Logon")),
        };
        let (logon, visitor) = self.settings.admit(&first, Time::now())?;
        let (users, user) = (&self.settings.users, visitor.user.clone());
        users.check_caller(&user, &caller).and_then(|()| users.check(&user)).map_err(|problem| problem.message)?;
        let session = visitor.session(&logon.client);
        let seat = self.seat(session)?;
        let opened = self.desk.call(|_, line| Conversation::open(line, logon, visitor, decoder, Time::now()));
        Ok((seat, user, opened.await.map_err(|problem| problem.message)?))
    }

    fn seat(&self, session: String) -> Result<Seat<'_>, String> {
        let mut logged_on = self.logged_on();
        if logged_on.len() >= MAX_CONNECTIONS {
            return Err(format!("{MAX_CONNECTIONS} sessions are logged on: close one"));
        }
        if !logged_on.insert(session.clone()) {
            return Err("that SenderCompID (49) is logged on: close its other connection, or use another name".into());
        }
        Ok(Seat(self, session))
    }

    /// Returns when the connection should be closed. The client misses nothing that it cannot ask for again.
    ///
    /// A cancel that has been read is carried out even if the client has gone.
    async fn hold(
        &self,
        socket: &mut TcpStream,
        user: &User,
        conversation: Conversation,
        lookout: &mut Lookout<'_>,
    ) -> Result<(), Problem> {
        let (reader, mut writer) = socket.split();
        let mut inward = Inward { reader, lookout, has_ended: false };
        let (shared, mut is_slow) = (Arc::new(Mutex::new(Shared { conversation, is_saving: false })), false);
        loop {
            self.settings.users.check(user)?;
            let mut events = self.desk.subscribe();
            inward.lookout.arrival.take().inspect(|&at| lock(&shared).conversation.note_arrival(at));
            let began = Instant::now();
            let overdue = if is_slow { began } else { began + self.desk.long_turn() };
            let (written, next) = self.turn(&shared, user, (&mut inward, &mut writer), overdue).await?;
            is_slow = began.elapsed() >= self.desk.long_turn();
            match inward.write(&mut writer, &written).await {
                Some(Err(_)) if !inward.lookout.is_pressing() => return Ok(()),
                Some(_) => {}
                None => return self.desk.call(move |_, line| lock(&shared).conversation.cut_off(line)).await,
            }
            match next {
                Next::Turn => continue,
                Next::Close => return Ok(()),
                Next::Read => inward.lookout.catch_up(),
                Next::Pause => {}
            }
            if next == Next::Pause || inward.lookout.is_empty() {
                if next == Next::Read && inward.has_ended {
                    return Ok(());
                }
                tokio::select! {
                    biased;
                    () = inward.read() => {}
                    _ = events.recv() => {}
                    () = sleep(TICK) => {}
                }
            }
            if next == Next::Read {
                if inward.has_ended && inward.lookout.is_empty() {
                    return Ok(());
                }
                if let Some((bytes, bound)) = inward.lookout.take(READ_BYTES) {
                    let conversation = &mut lock(&shared).conversation;
                    conversation.note_bound(bound);
                    conversation.feed(&bytes);
                }
            }
        }
    }

    /// Gives the conversation a turn at the desk. Once that is `overdue`, the client is told of each cancel that has acted.
    async fn turn(
        &self,
        shared: &Arc<Mutex<Shared>>,
        user: &User,
        (inward, writer): (&mut Inward<'_, '_>, &mut WriteHalf<'_>),
        overdue: Instant,
    ) -> Result<(Vec<u8>, Next), Problem> {
        let (lent, user) = (shared.clone(), user.clone());
        let mut turn = std::pin::pin!(self.desk.call(move |blotter, line| {
            user.check_not_revoked()?;
            let mut shared = lock(&lent);
            let (written, next) = shared.conversation.turn(blotter, line, Time::now())?;
            shared.is_saving = !written.is_empty();
            Ok((written, next))
        }));
        loop {
            let news = match shared.try_lock() {
                Ok(mut shared) if !shared.is_saving && Instant::now() >= overdue => {
                    shared.conversation.interject(inward.lookout.notices(), Time::now())
                }
                _ => Vec::new(),
            };
            // A client that has not taken all of it would misread what follows.
            if inward.write(writer, &news).await.is_none() {
                _ = writer.shutdown().await;
            }
            if let Ok(done) = inward.read_during(timeout(TICK, &mut turn)).await {
                lock(shared).is_saving = false;
                return done;
            }
        }
    }

    fn logged_on(&self) -> MutexGuard<'_, BTreeSet<String>> {
        lock(&self.logged_on)
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// What a connection shares with the office's thread.
struct Shared {
    conversation: Conversation,
    /// Messages have their numbers and wait for the disk, so no other can go.
    is_saving: bool,
}

/// What comes from a client that has logged on.
struct Inward<'a, 'b> {
    reader: ReadHalf<'a>,
    lookout: &'a mut Lookout<'b>,
    has_ended: bool,
}

impl Inward<'_, '_> {
    /// Returns once bytes have come, or their end. It is safe to cancel.
    async fn read(&mut self) {
        if self.has_ended || !self.lookout.has_room() {
            return std::future::pending().await;
        }
        let mut bytes = [0; READ_BYTES];
        match read(&mut self.reader, &mut bytes).await {
            Ok(0) | Err(_) => self.has_ended = true,
            Ok(count) => self.lookout.feed(&bytes[..count]),
        }
    }

    /// Reads on meanwhile. It gives nothing if the client is too slow to take the bytes.
    async fn write(&mut self, writer: &mut WriteHalf<'_>, bytes: &[u8]) -> Option<std::io::Result<()>> {
        if !bytes.is_empty() {
            self.read_during(self.lookout.may_answer()).await;
        }
        self.read_during(timeout(PATIENCE, writer.write_all(bytes))).await.ok()
    }

    async fn read_during<T>(&mut self, wait: impl Future<Output = T>) -> T {
        let mut wait = std::pin::pin!(wait);
        loop {
            tokio::select! {
                biased;
                done = &mut wait => return done,
                () = self.read() => {}
            }
        }
    }
}

/// Reads through the [`Inlet`] that this task serves.
async fn read(socket: &mut (impl AsyncRead + Unpin), bytes: &mut [u8]) -> std::io::Result<usize> {
    let inlet = Inlet::served().expect("each connection's task serves its inlet");
    let mut read = std::pin::pin!(socket.read(bytes));
    poll_fn(|context| inlet.poll(|| read.as_mut().poll(context))).await
}

async fn first_message(socket: &mut TcpStream, decoder: &mut Decoder) -> Result<Message, String> {
    let mut bytes = [0; READ_BYTES];
    loop {
        if let Some(found) = decoder.next() {
            return found.map_err(|garbled| garbled.to_string());
        }
        match read(socket, &mut bytes).await {
            Ok(0) | Err(_) => return Err("the connection ended before a whole Logon (35=A) had come".into()),
            Ok(count) => decoder.feed(&bytes[..count]),
        }
    }
}
