//! Drives one logged-on connection: the socket, the desk and the journal, around a [`Session`].

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::time::Duration;

use qm_market::Order;
use qm_primitives::Time;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::broadcast::error::RecvError;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tracing::error;

use super::acceptor::Acceptor;
use super::journal::{Mark, rejected_id};
use super::reports::{self, Refusal, Told};
use super::request::Request;
use super::session::{Logon, Output, Sent, Session};
use super::tag;
use super::wire::{Decoder, Message};
use crate::office::stopped;
use crate::{Code, Event, OrderRequest, OrderState, Problem, Ticket};

/// For a Logon to come, and for a client to take what is written.
pub const PATIENCE: Duration = Duration::from_secs(5);
pub const READ_BYTES: usize = 4096;
const MESSAGES_A_SECOND: u32 = 200;
const TICK: Duration = Duration::from_millis(200);
const RESENT_AT_ONCE: usize = 256;
/// For any more the client must ask again.
const MAX_PUT_OFF: usize = 64;
/// An engine sends again what it could not send while the daemon was down. By this age the trader has moved on.
const OLDEST_ORDER: Duration = Duration::from_secs(120);
/// An engine may give its times in whole seconds.
const COARSEST_TIME: Duration = Duration::from_secs(1);

/// Why a conversation ends without a Logout. The client misses nothing that it cannot ask for again.
enum End {
    Closed,
    Slow,
    Failed(Problem),
}

impl From<Problem> for End {
    fn from(problem: Problem) -> Self {
        Self::Failed(problem)
    }
}

struct Conversation<'a> {
    acceptor: &'a Acceptor,
    socket: &'a mut TcpStream,
    client: String,
    session: Session,
    mark: Mark,
    /// What is on disk.
    stored: Mark,
    /// The ClOrdIDs whose rejections are not yet on disk.
    rejected: BTreeSet<String>,
    /// The journal's messages are from before a reset.
    resets: bool,
    /// Orders may have changed unheard.
    is_behind: bool,
    /// The daemon's word on a halt, when the session last caught up.
    halted: Option<String>,
    /// When the present second began, and the messages read in it.
    second: (Instant, u32),
    /// An order that is sent again within this long of its first sending was first sent in this life of the daemon. It is
    /// fixed at the Logon, as a later message may have waited in the socket for any time.
    lived: Duration,
    /// So was one that was first sent from this time on, by the client's clock.
    logged_on: Time,
}

/// Returns when the connection should be closed.
pub async fn hold(acceptor: &Acceptor, socket: &mut TcpStream, decoder: Decoder, logon: Logon, mark: Mark) {
    let mut conversation = Conversation {
        acceptor,
        socket,
        client: logon.client.clone(),
        resets: logon.resets,
        logged_on: logon.sent,
        session: Session::open(logon, mark.numbers, Time::now()),
        stored: mark.clone(),
        mark,
        rejected: BTreeSet::new(),
        is_behind: true,
        halted: None,
        second: (Instant::now(), 0),
        lived: acceptor.opened.elapsed().saturating_sub(COARSEST_TIME),
    };
    match conversation.run(decoder).await {
        Ok(()) | Err(End::Closed) => {}
        Err(End::Slow) => _ = conversation.commit(Mark { was_slow: true, ..conversation.stored.clone() }, vec![]).await,
        // No number can be recorded for a Logout, and the message in hand must not count as received.
        Err(End::Failed(problem)) => error!(%problem, "a FIX connection is dropped"),
    }
}

impl Conversation<'_> {
    async fn run(&mut self, mut decoder: Decoder) -> Result<(), End> {
        let (mut events, mut bytes) = (self.acceptor.desk.subscribe(), [0; READ_BYTES]);
        self.flush().await?;
        loop {
            for found in decoder.by_ref() {
                self.pace().await?;
                if let Some(message) = self.session.hear(found, Time::now()) {
                    self.answer(&message).await?;
                }
            }
            if self.is_behind && self.session.is_confirmed() {
                self.catch_up().await?;
            }
            self.session.tick(Time::now());
            self.flush().await?;
            if self.session.is_over() {
                return Ok(());
            }
            tokio::select! {
                read = self.socket.read(&mut bytes) => match read {
                    Ok(0) | Err(_) => return Err(End::Closed),
                    Ok(count) => decoder.feed(&bytes[..count]),
                },
                event = events.recv() => match event {
                    Ok(Event::Order(ticket)) if !self.is_behind => self.tell(&ticket).await?,
                    Ok(Event::Status(status)) => self.is_behind |= status.halted != self.halted || !self.mark.put_off.is_empty(),
                    Ok(_) => {}
                    Err(RecvError::Lagged(_)) => self.is_behind = true,
                    Err(RecvError::Closed) => return Err(End::Closed),
                },
                () = sleep(TICK) => {}
            }
        }
    }

    /// A flood is not dropped. It waits in the socket.
    async fn pace(&mut self) -> Result<(), End> {
        let end = self.second.0 + Duration::from_secs(1);
        if self.second.1 >= MESSAGES_A_SECOND && Instant::now() < end && !self.session.is_over() {
            let advice = format!("over {MESSAGES_A_SECOND} messages a second: the rest wait their turn, so slow down");
            self.session.notify(&advice, Time::now());
            self.catch_up().await?;
            self.flush().await?;
            sleep_until(end).await;
        }
        self.second = if Instant::now() < end { (self.second.0, self.second.1 + 1) } else { (Instant::now(), 1) };
        Ok(())
    }

    async fn answer(&mut self, message: &Message) -> Result<(), End> {
        let (desk, now) = (&self.acceptor.desk, Time::now());
        let answer = match Request::read(message, desk.listing()) {
            Err(flaw) => {
                self.session.reject(message, &flaw, now);
                return Ok(());
            }
            Ok(Request::Refused(answer)) => answer,
            Ok(Request::BadOrder { id, why, advice }) => {
                // If the id is another order's, the client must not think that order rejected.
                let duplicate = |other: &Ticket| reports::duplicate(message, other, now);
                self.deny(id, None, reports::rejection(message, why, &advice, now), duplicate).await?
            }
            Ok(Request::Order { request, first_sent }) => {
                return self.order(message, request, first_sent).await;
            }
            Ok(Request::Status(id)) => {
                let echo = |report| reports::echo(report, message, &[tag::ORD_STATUS_REQ_ID]);
                let unknown = reports::rejection(message, Refusal::UnknownOrder, "no order has that ClOrdID", now);
                self.deny(id, None, echo(unknown), |ticket| echo(reports::status(ticket, now))).await?
            }
            Ok(Request::Quote { symbol, side, size }) => {
                let quote = desk.quotes().await.and_then(|all| reports::quote(message, &all, (&symbol, side, size)));
                quote.unwrap_or_else(|problem| reports::no_quote(message, &problem))
            }
        };
        self.send(answer);
        Ok(())
    }

    async fn order(&mut self, message: &Message, request: OrderRequest, first_sent: Time) -> Result<(), End> {
        let (id, now) = (request.id.clone(), Time::now());
        let (is_new, terms) = (self.find(&id).await?.is_none(), request.order(self.acceptor.desk.listing()).ok());
        let duplicate = |other: &Ticket| reports::duplicate(message, other, now);
        // This message gets an answer in its place.
        self.mark.put_off.remove(&id);
        // The records may be a backup, which lacks an order that an earlier life called canceled or rejected. All of these
        // times are by the client's clock, which need not agree with the daemon's.
        let waited = message.time(tag::SENDING_TIME).map_or(Duration::MAX, |sent| sent.since(first_sent));
        let age = now.since(first_sent);
        let stale = if !is_new {
            None
        } else if age > OLDEST_ORDER {
            Some(format!("it was first sent {} s ago", age.as_secs()))
        } else if first_sent < self.logged_on && waited > self.lived {
            Some("it was first sent before the daemon started, or may have been".into())
        } else {
            self.repeats_a_rejected_order(message, &id)?.then(|| "it has been rejected already".into())
        };
        if let Some(why) = stale {
            let advice = format!("{why}: send it afresh if it is still wanted");
            let answer =
                self.deny(id, terms, reports::rejection(message, Refusal::Stale, &advice, now), duplicate).await?;
            self.send(answer);
            return Ok(());
        }
        if is_new {
            // If the daemon dies now, the order is reported even to a client that does not send it again.
            let mut watching = self.stored.clone();
            for mark in [&mut watching, &mut self.mark] {
                mark.watched.insert(id.clone(), Told::Nothing);
            }
            self.commit(watching, Vec::new()).await?;
        }
        match self.acceptor.desk.submit(request).await {
            Ok((ticket, _)) => {
                let is_repeat = self.mark.watched.get(&id) != Some(&Told::Nothing);
                if !ticket.done {
                    self.mark.watched.entry(id).or_insert(Told::all_of(&ticket));
                }
                if ticket.state.is_working() {
                    self.tell(&ticket).await?;
                } else {
                    // Its ending must not overtake those of earlier slots.
                    self.tell_all().await?;
                }
                if is_repeat {
                    self.send(reports::status(&ticket, now));
                }
            }
            // The order may be on disk, so it must not be called rejected.
            Err(problem) if problem.code == Code::Stopped => return Err(problem.into()),
            Err(Problem { code, message: advice }) => {
                if is_new {
                    self.mark.watched.remove(&id);
                }
                let answer =
                    self.deny(id, terms, reports::rejection(message, code.into(), &advice, now), duplicate).await?;
                self.send(answer);
            }
        }
        Ok(())
    }

    /// A resend is no new try: it may have crossed the rejection, on which the client replaces the order.
    fn repeats_a_rejected_order(&self, message: &Message, id: &str) -> Result<bool, Problem> {
        let is_resent = message.flag(tag::POSS_DUP_FLAG) || message.get(tag::POSS_RESEND).is_some_and(|it| it != "N");
        Ok(is_resent && (self.rejected.contains(id) || self.acceptor.journal.was_rejected(id)?))
    }

    /// Gives the `rejection` only if no such order can have traded. If the desk cannot tell yet, it is put off.
    async fn deny(
        &mut self,
        id: String,
        terms: Option<Order>,
        rejection: Message,
        if_known: impl FnOnce(&Ticket) -> Message,
    ) -> Result<Message, Problem> {
        match self.acceptor.desk.look_for(id.clone(), terms, reports::rejects_an_order(&rejection)).await {
            Ok(ticket) => Ok(if_known(&ticket)),
            Err(problem) if problem.code == Code::NotFound => Ok(rejection),
            Err(problem) if problem.code == Code::Stopped => Err(problem),
            Err(problem) => {
                let doubt = reports::doubt(&rejection, terms.map(|order| order.size.0), &problem);
                if problem.code == Code::NotReady && self.mark.put_off.len() < MAX_PUT_OFF {
                    self.mark.put_off.entry(id).or_insert((terms, rejection));
                }
                Ok(doubt)
            }
        }
    }

    /// The order, if the records have it.
    async fn find(&self, id: &str) -> Result<Option<Ticket>, Problem> {
        match self.acceptor.desk.order(id.into()).await {
            Err(problem) if problem.code != Code::Stopped => Ok(None),
            found => found.map(Some),
        }
    }

    fn send(&mut self, message: Message) {
        self.rejected.extend(rejected_id(&message).map(str::to_owned));
        self.session.send(message, Time::now());
    }

    /// Sends whatever reports are due on an order, if it is one of this session's. An old ticket changes nothing.
    async fn tell(&mut self, ticket: &Ticket) -> Result<(), Problem> {
        let Some(&told) = self.mark.watched.get(&ticket.id) else { return Ok(()) };
        let may_be_void = told < Told::Outcome && self.acceptor.desk.may_be_void(ticket).await?;
        let due = if may_be_void { reports::due_if_void } else { reports::due };
        due(told, ticket, Time::now()).into_iter().for_each(|report| self.send(report));
        self.mark.watched.remove(&ticket.id);
        if !ticket.done {
            self.mark.watched.insert(ticket.id.clone(), told.max(Told::all_of(ticket)));
        }
        Ok(())
    }

    /// The same for every order that is watched, and every fill that a halt has undone, in the order of their slots.
    async fn tell_all(&mut self) -> Result<(), End> {
        let halted = self.acceptor.desk.status().await?.halted;
        if std::mem::replace(&mut self.halted, halted) != self.halted {
            // The journal must know of every report that has been made.
            self.flush().await?;
            for id in self.acceptor.journal.fills(&self.client).map_err(Problem::from)? {
                if self.find(&id).await?.is_some_and(|ticket| ticket.state == OrderState::Void) {
                    self.mark.watched.insert(id, Told::Outcome);
                }
            }
        }
        let tickets = self.acceptor.desk.orders(self.mark.watched.keys().cloned().collect()).await?;
        self.mark.watched.retain(|id, _| tickets.iter().any(|ticket| ticket.id == *id));
        for ticket in &tickets {
            self.tell(ticket).await?;
        }
        Ok(())
    }

    async fn catch_up(&mut self) -> Result<(), End> {
        if std::mem::take(&mut self.mark.was_slow) {
            let advice = "the last connection was dropped because it did not read: keep reading while you send";
            self.session.notify(advice, Time::now());
        }
        self.tell_all().await?;
        for (id, (terms, rejection)) in std::mem::take(&mut self.mark.put_off) {
            let answer = self.deny(id.clone(), terms, rejection, |ticket| reports::status(ticket, Time::now())).await?;
            if !self.mark.put_off.contains_key(&id) {
                self.send(answer);
            }
        }
        self.is_behind = false;
        Ok(())
    }

    /// Writes on the office's thread, which keeps off the disk when the client is about to use it. A journal that has
    /// failed once takes no more writes, so that stops the office, as the failure of its own records does.
    async fn commit(&mut self, mark: Mark, kept: Vec<Sent>) -> Result<(), Problem> {
        let (journal, client) = (self.acceptor.journal.clone(), self.client.clone());
        let resets = std::mem::take(&mut self.resets);
        let commit = move || journal.commit(&client, &mark, &kept, resets).map(|()| mark);
        self.stored = self
            .acceptor
            .desk
            .call(move |_, line| {
                commit().map_err(|failure| {
                    line.failure = Some(failure);
                    stopped()
                })
            })
            .await?;
        Ok(())
    }

    async fn flush(&mut self) -> Result<(), End> {
        let outputs = self.session.take();
        self.mark.numbers = self.session.numbers();
        if self.mark != self.stored || self.resets {
            let kept = outputs.iter().filter_map(|output| match output {
                Output::Fresh(sent) if sent.is_kept() => Some(sent.clone()),
                _ => None,
            });
            self.commit(self.mark.clone(), kept.collect()).await?;
            self.rejected.clear();
        }
        for output in outputs {
            match output {
                Output::Fresh(sent) => self.write(&self.session.encode(&sent)).await?,
                Output::Again(numbers) => self.resend(numbers).await?,
            }
        }
        Ok(())
    }

    async fn resend(&mut self, numbers: RangeInclusive<u64>) -> Result<(), End> {
        let (mut first, last) = numbers.into_inner();
        while first <= last {
            let kept = self.acceptor.journal.sent(&self.client, first..=last, RESENT_AT_ONCE).map_err(Problem::from)?;
            let end = kept.get(RESENT_AT_ONCE - 1).map_or(last, |sent| sent.number);
            self.write(&self.session.replay(first..=end, &kept, Time::now())).await?;
            first = end + 1;
        }
        Ok(())
    }

    async fn write(&mut self, bytes: &[u8]) -> Result<(), End> {
        timeout(PATIENCE, self.socket.write_all(bytes)).await.map_err(|_| End::Slow)?.map_err(|_| End::Closed)
    }
}
