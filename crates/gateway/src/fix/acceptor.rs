//! Takes connections, and lets in those that log on with the token.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use qm_primitives::Time;
use subtle::ConstantTimeEq;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tracing::warn;

use super::conversation::{self, PATIENCE, READ_BYTES};
use super::journal::{Journal, MAX_SESSIONS, Mark};
use super::session::{Logon, refusal};
use super::tag;
use super::wire::{Decoder, Message};
use crate::http::Token;
use crate::{Desk, StoreError};

/// More wait to be accepted. Those that do not log on make room within seconds.
const MAX_CONNECTIONS: usize = 256;

/// What an acceptor needs besides a desk.
pub struct FixSettings {
    /// Its own CompID.
    pub name: String,
    /// What a Logon's Password must be.
    pub token: Token,
    /// Where it keeps sequence numbers and sent reports. They show orders, so put it in the desk's folder.
    pub journal: PathBuf,
}

/// The FIX door of a desk. Each SenderCompID is a session, which hears of its own orders only.
pub struct Acceptor {
    pub(super) desk: Desk,
    pub(super) journal: Arc<Journal>,
    /// No earlier life of the daemon has answered anything since.
    pub(super) opened: Instant,
    settings: FixSettings,
    logged_on: Mutex<BTreeSet<String>>,
}

/// A session's one connection. Dropping it lets the next log on.
struct Seat<'a>(&'a Acceptor, String);

impl Drop for Seat<'_> {
    fn drop(&mut self) {
        self.0.logged_on().remove(&self.1);
    }
}

impl Acceptor {
    /// Opens the journal.
    pub fn open(desk: Desk, settings: FixSettings) -> Result<Self, StoreError> {
        let journal = Journal::open(&settings.journal)?.into();
        Ok(Self { desk, journal, opened: Instant::now(), settings, logged_on: Mutex::default() })
    }

    /// Serves until it is dropped.
    pub async fn serve(self, listener: TcpListener) -> Infallible {
        let (acceptor, mut connections) = (Arc::new(self), JoinSet::new());
        loop {
            tokio::select! {
                Some(_) = connections.join_next() => {}
                accepted = listener.accept(), if connections.len() < MAX_CONNECTIONS => match accepted {
                    Ok((socket, _)) => _ = connections.spawn(acceptor.clone().attend(socket)),
                    Err(error) => {
                        warn!(%error, "cannot take a FIX connection");
                        sleep(Duration::from_millis(100)).await;
                    }
                },
            }
        }
    }

    async fn attend(self: Arc<Self>, mut socket: TcpStream) {
        _ = socket.set_nodelay(true);
        let mut decoder = Decoder::default();
        let late = |_| Err(format!("send a whole Logon (35=A) within {} s of connecting", PATIENCE.as_secs()));
        let first = timeout(PATIENCE, first_message(&mut socket, &mut decoder)).await.unwrap_or_else(late);
        let mut admitted = first.as_ref().map_err(String::clone).and_then(|message| self.admit(message));
        if admitted.is_ok()
            && let Err(stopped) = self.desk.status().await
        {
            admitted = Err(stopped.message);
        }
        let farewell = match admitted {
            Ok((_seat, logon, mark)) => {
                conversation::hold(&self, &mut socket, decoder, logon, mark).await;
                Vec::new()
            }
            Err(advice) => refusal(first.as_ref().ok(), &self.settings.name, &advice, Time::now()),
        };
        // Closing with bytes unread would reset the connection, and the Logout might be lost.
        let close = async {
            socket.write_all(&farewell).await?;
            socket.shutdown().await?;
            tokio::io::copy(&mut socket, &mut tokio::io::sink()).await
        };
        _ = timeout(PATIENCE, close).await;
    }

    fn admit(&self, message: &Message) -> Result<(Seat<'_>, Logon, Mark), String> {
        let logon = Logon::read(message, &self.settings.name, Time::now())?;
        let shown = message.get(tag::PASSWORD).unwrap_or_default();
        if !bool::from(shown.as_bytes().ct_eq(self.settings.token.expose().as_bytes())) {
            return Err("Password (554) must be the contents of the file `token` in the daemon's folder".into());
        }
        if !self.logged_on().insert(logon.client.clone()) {
            return Err("that SenderCompID (49) is logged on: close its other connection, or use another name".into());
        }
        let seat = Seat(self, logon.client.clone());
        let full = || format!("the daemon keeps {MAX_SESSIONS} sessions: use a SenderCompID (49) that it knows");
        let mark = self.journal.mark(&logon.client).map_err(|error| error.to_string())?.ok_or_else(full)?;
        Ok((seat, logon, mark))
    }

    fn logged_on(&self) -> MutexGuard<'_, BTreeSet<String>> {
        self.logged_on.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

async fn first_message(socket: &mut TcpStream, decoder: &mut Decoder) -> Result<Message, String> {
    let mut bytes = [0; READ_BYTES];
    loop {
        if let Some(found) = decoder.next() {
            return found.map_err(|garbled| garbled.to_string());
        }
        match socket.read(&mut bytes).await {
            Ok(0) | Err(_) => return Err("the connection ended before a whole Logon (35=A) had come".into()),
            Ok(count) => decoder.feed(&bytes[..count]),
        }
    }
}
