//! One WebSocket. It never skips an event in silence: a subscriber that falls behind is told, and closed.
//!
//! One that has stopped reading cannot be told at once. The reason waits behind what it has not read, for a minute.
//!
//! Messages are read as they come, and their calls are queued in that order. Reading waits for no answer and no write, so
//! a brake is never behind a backlog. Answers keep their order too, but a brake's waits only for other brakes'.
//! A caller that waits for each answer gets it before the events that its message caused, unless that is a halt or a pull.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::ws::{CloseFrame, Message, WebSocket, close_code};
use futures_util::future::{BoxFuture, ready};
use futures_util::stream::{SplitSink, SplitStream, poll_fn, unfold};
use futures_util::{FutureExt, SinkExt, Stream, StreamExt};
use qm_account::{Keeper, Office, Role, User};
use qm_api::{Code, Event, OrderRequest, ParentRequest, Problem, RuleSet, Selection};
use qm_desk::{Blotter, DeskCalls};
use qm_maker::{MakerCalls, Quoter};
use serde::Deserialize;
use tokio::sync::broadcast::{Receiver, error::RecvError};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot, watch};
use tokio::time::{Instant, timeout, timeout_at};

use super::extract::{LARGEST_BODY, parse};
use super::guard::Guard;
use super::revisions::Revisions;
use super::serve::PATIENCE;

/// How long a stream that is over waits for its subscriber to read why.
const LINGER: Duration = Duration::from_secs(60);
/// So many messages may be waiting for their answers, and as many brakes.
const UNANSWERED: usize = 1024;
const UNANSWERED_BYTES: usize = 4 << 20;

/// What a subscriber's own messages mean.
pub trait Streamed: Keeper + Sized {
    /// Whether one only stops something, so that no rate applies to it.
    fn is_brake(message: &[u8]) -> bool;

    /// Whether its answer waits for the ledger, so that no event may wait for that.
    fn is_lasting_brake(message: &[u8]) -> bool;

    /// Carries one out, and gives the answer if no event will.
    fn obey(
        office: &Office<Self>,
        message: &[u8],
        user: &User,
    ) -> impl Future<Output = Result<Option<Event>, Problem>> + Send;

    /// Refuses one that is past a bound, but for what it has of a brake.
    fn refuse(_: &Office<Self>, _: &[u8], _: &User, refusal: Problem) -> impl Future<Output = Problem> + Send {
        ready(refusal)
    }
}

/// What a trader may send besides an order, which has no `type`.
#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "snake_case", deny_unknown_fields)]
enum Instruction {
    Cancel { id: String },
    CancelAll(Selection),
    Replace { id: String, order: OrderRequest },
    Halt {},
    Parent(ParentRequest),
    CancelParent { id: String },
}

#[derive(Deserialize)]
struct Typed {
    r#type: Option<serde::de::IgnoredAny>,
}

impl Streamed for Blotter {
    fn is_brake(message: &[u8]) -> bool {
        parse(message)
            .is_ok_and(|instruction| !matches!(instruction, Instruction::Replace { .. } | Instruction::Parent(_)))
    }

    fn is_lasting_brake(message: &[u8]) -> bool {
        matches!(parse(message), Ok(Instruction::Halt {}))
    }

    async fn obey(desk: &Office<Self>, message: &[u8], user: &User) -> Result<Option<Event>, Problem> {
        if parse::<Typed>(message)?.r#type.is_none() {
            let (ticket, is_new) = desk.submit(parse(message)?, user).await?;
            return Ok((!is_new).then_some(Event::Order(ticket)));
        }
        let orders = match parse(message)? {
            Instruction::Cancel { id } => vec![desk.cancel(id, user).await?],
            Instruction::CancelAll(which) => desk.confirm_all(which, user).await?,
            Instruction::Replace { id, order } => vec![desk.replace(id, order, user).await?],
            Instruction::Parent(request) => {
                let (parent, is_new) = desk.submit_parent(request, user).await?;
                return Ok((!is_new).then_some(Event::Parent(parent)));
            }
            Instruction::CancelParent { id } => return Ok(Some(Event::Parent(desk.cancel_parent(id, user).await?))),
            Instruction::Halt {} => desk.halt(user).await?,
        };
        Ok(Some(Event::Cancel { orders }))
    }
}

/// What a maker may send besides rules, which have no `type`.
#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
enum MakerInstruction {
    Pull(qm_api::Scope),
}

impl Streamed for Quoter {
    fn is_brake(message: &[u8]) -> bool {
        parse(message).is_ok_and(|rules: RuleSet| rules.only_stops()) || Self::is_lasting_brake(message)
    }

    fn is_lasting_brake(message: &[u8]) -> bool {
        parse::<MakerInstruction>(message).is_ok()
    }

    async fn obey(maker: &Office<Self>, message: &[u8], user: &User) -> Result<Option<Event>, Problem> {
        if parse::<Typed>(message)?.r#type.is_none() {
            return Ok(Some(Event::Rules(maker.stream_briefly(parse(message)?, user).await?)));
        }
        let MakerInstruction::Pull(scope) = parse(message)?;
        Ok(Some(Event::Rules(maker.pull_only(scope).await?)))
    }

    async fn refuse(maker: &Office<Self>, message: &[u8], user: &User, refusal: Problem) -> Problem {
        let Ok(rules) = parse(message) else { return refusal };
        maker.stream_only_stops(rules, user, refusal.clone()).await.err().unwrap_or(refusal)
    }
}

#[derive(Deserialize)]
struct Named {
    id: String,
}

/// What a message will be answered with, unless an event does that.
type Answer = BoxFuture<'static, Option<Event>>;

/// Who sends and hears on a stream.
struct Subscriber<K> {
    office: Office<K>,
    guard: Arc<Guard>,
    user: User,
    /// Until when events wait for an answer that is due.
    events_wait: watch::Sender<Option<Instant>>,
}

pub async fn run<K: Streamed>(
    socket: WebSocket,
    office: Office<K>,
    events: Receiver<Event>,
    guard: Arc<Guard>,
    user: User,
) {
    let subscriber = Subscriber { office, guard, user, events_wait: watch::Sender::new(None) };
    let (mut outward, mut inward) = socket.split();
    let ((in_turn, answers), (prompt, prompt_answers)) = (Lane::new(), Lane::new());
    let mut reading = pin!(subscriber.read(&mut inward, in_turn, prompt).fuse());
    let (problem, is_reading) = tokio::select! {
        problem = &mut reading => (problem, false),
        problem = subscriber.write(&mut outward, events, answers, prompt_answers) => (problem, true),
    };
    let close = Message::Close(Some(CloseFrame { code: close_code::POLICY, reason: "see the last message".into() }));
    let take_leave = async {
        outward.send(in_json(&Event::Error { id: None, problem: problem? })?).await.ok()?;
        outward.send(close).await.ok()
    };
    // A subscriber that is stuck in sending would never get to reading.
    let read_on = async { if is_reading { reading.await } else { None } };
    _ = timeout(LINGER, async { tokio::join!(take_leave, read_on) }).await;
}

/// Answers that keep their order, and the room that their messages take until they are given.
struct Lane {
    answers: mpsc::UnboundedSender<Answer>,
    room: Arc<Semaphore>,
}

impl Lane {
    fn new() -> (Self, impl Stream<Item = Event>) {
        let (answers, mut receiver) = mpsc::unbounded_channel::<Answer>();
        let given = poll_fn(move |context| receiver.poll_recv(context)).filter_map(|answer| answer);
        (Self { answers, room: Semaphore::new(UNANSWERED_BYTES).into() }, given.boxed())
    }

    fn is_empty(&self) -> bool {
        self.room.available_permits() == UNANSWERED_BYTES
    }

    fn weight(message: &[u8]) -> u32 {
        message.len().max(UNANSWERED_BYTES / UNANSWERED) as u32
    }

    /// There is none once nothing can be answered.
    fn free_place(&self, message: &[u8]) -> Option<OwnedSemaphorePermit> {
        if self.answers.is_closed() {
            return None;
        }
        self.room.clone().try_acquire_many_owned(Self::weight(message)).ok()
    }

    fn put(&self, place: OwnedSemaphorePermit, answer: Answer) {
        _ = self.answers.send(answer.inspect(|_| drop(place)).boxed());
    }

    async fn wait_and_put(&self, message: &[u8], answer: Answer) {
        if let Ok(place) = self.room.clone().acquire_many_owned(Self::weight(message)).await {
            self.put(place, answer);
        }
    }
}

impl<K: Streamed> Subscriber<K> {
    /// Returns why the stream must end, unless the subscriber has gone. Once nothing can be answered it obeys only brakes.
    async fn read(&self, inward: &mut SplitStream<WebSocket>, in_turn: Lane, prompt: Lane) -> Option<Problem> {
        loop {
            let message = match inward.next().await? {
                Ok(message @ (Message::Text(_) | Message::Binary(_))) => message.into_data(),
                Ok(_) => continue,
                Err(error) => {
                    let advice = format!("{error}. Open another stream, and send JSON of under {LARGEST_BODY} bytes");
                    return Some(Code::Malformed.because(advice));
                }
            };
            let paced = self.guard.pace(&self.user);
            let is_alone = in_turn.is_empty() && prompt.is_empty();
            let begin = |paced| {
                let answer = self.begin(message.clone(), paced);
                if is_alone && !K::is_lasting_brake(&message) { self.before_events(answer) } else { answer }
            };
            if K::is_brake(&message) {
                let (given, is_given) = oneshot::channel();
                let answer = begin(Ok(())).inspect(|_| _ = given.send(()));
                if let Some(place) = in_turn.free_place(&[]) {
                    in_turn.put(place, is_given.map(|_| None).boxed());
                }
                prompt.wait_and_put(&message, answer.boxed()).await;
            } else if let Some(place) = in_turn.free_place(&message) {
                in_turn.put(place, begin(paced));
            } else {
                let full = format!(
                    "{UNANSWERED} messages, or {UNANSWERED_BYTES} bytes, are waiting for their answers: nothing was done"
                );
                prompt.wait_and_put(&message, begin(paced.and(Err(Code::TooMany.because(full))))).await;
            }
            tokio::task::coop::consume_budget().await;
        }
    }

    /// Queues a message's call before it returns.
    fn begin(&self, message: axum::body::Bytes, paced: Result<(), Problem>) -> Answer {
        let (office, user) = (self.office.clone(), self.user.clone());
        let allowed = self.guard.users().check(&user).and(user.check(&[Role::Trade]));
        let answer = async move {
            let obeyed = match (allowed, paced) {
                (Ok(()), Ok(())) => K::obey(&office, &message, &user).await,
                (Ok(()), Err(refusal)) => Err(K::refuse(&office, &message, &user, refusal).await),
                (Err(refusal), _) => Err(refusal),
            };
            obeyed.unwrap_or_else(|problem| {
                Some(Event::Error { id: parse(&message).ok().map(|Named { id }| id), problem })
            })
        };
        let mut answer = answer.boxed();
        (&mut answer).now_or_never().map_or(answer, |done| ready(done).boxed())
    }

    /// Holds events back until this answer is given, but no longer than a brake's may take.
    fn before_events(&self, answer: Answer) -> Answer {
        let events_wait = self.events_wait.clone();
        events_wait.send_replace(Some(self.office.brakes_deadline()));
        answer.inspect(move |_| _ = events_wait.send_replace(None)).boxed()
    }

    async fn next_event(&self, events: &mut Receiver<Event>) -> Result<Event, RecvError> {
        let event = events.recv().await;
        let mut wait = self.events_wait.subscribe();
        let deadline = *wait.borrow();
        if let Some(deadline) = deadline {
            _ = timeout_at(deadline, wait.changed()).await;
        }
        event
    }

    /// Returns why the stream must end, unless the subscriber has gone.
    async fn write(
        &self,
        outward: &mut SplitSink<WebSocket, Message>,
        events: Receiver<Event>,
        answers: impl Stream<Item = Event>,
        prompt_answers: impl Stream<Item = Event>,
    ) -> Option<Problem> {
        let events = unfold(events, |mut events| async move { Some((self.next_event(&mut events).await, events)) });
        let (mut events, mut answers, mut prompt_answers) = (pin!(events), pin!(answers), pin!(prompt_answers));
        let mut told = Revisions::default();
        loop {
            let event = tokio::select! {
                biased;
                Some(event) = events.next() => match event {
                    Ok(event) => event,
                    Err(RecvError::Closed) => return Some(qm_account::office::stopped()),
                    Err(RecvError::Lagged(_)) => return Some(too_slow()),
                },
                Some(answer) = answers.next() => answer,
                Some(answer) = prompt_answers.next() => answer,
            };
            if let Err(revoked) = self.guard.users().check(&self.user) {
                return Some(revoked);
            }
            match event {
                Event::Error { problem, .. } if problem.code == Code::Stopped => return Some(problem),
                event if !told.admit(&event) => {}
                event => match timeout(PATIENCE, outward.send(in_json(&event)?)).await {
                    Ok(sent) => sent.ok()?,
                    Err(_) => return Some(too_slow()),
                },
            }
        }
    }
}

fn too_slow() -> Problem {
    Code::TooSlow.because(
        "this stream was read too slowly, so later events were not sent, and messages that have no answer may have been ignored. \
         Open another, read it all the time, and fetch what you missed. Sending an order's id again is safe",
    )
}

fn in_json(event: &Event) -> Option<Message> {
    serde_json::to_string(event).ok().map(Message::text)
}
