//! One WebSocket. It never skips an event in silence: a subscriber that falls behind is told, and closed.
//!
//! One that has stopped reading cannot be told at once. The reason waits behind what it has not read, for a minute.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::ws::{CloseFrame, Message, WebSocket, close_code};
use futures_util::{SinkExt, StreamExt};
use serde::Deserialize;
use tokio::sync::broadcast::{Receiver, error::RecvError};
use tokio::time::timeout;

use super::extract::{LARGEST_BODY, parse};
use super::guard::{Guard, only_stops};
use super::serve::PATIENCE;
use crate::{
    Blotter, Code, Event, Keeper, Office, OrderRequest, ParentRequest, Problem, Quoter, Role, Selection, User,
};

/// How long a stream that is over waits for its subscriber to read why.
const LINGER: Duration = Duration::from_secs(60);

/// What a subscriber's own messages mean.
pub trait Streamed: Keeper + Sized {
    /// Whether one only stops something, so that no rate applies to it.
    fn is_brake(message: &[u8]) -> bool;

    /// Carries one out, and gives the answer if no event will.
    fn obey(
        office: &Office<Self>,
        message: &[u8],
        user: &User,
    ) -> impl Future<Output = Result<Option<Event>, Problem>> + Send;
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

    async fn obey(desk: &Office<Self>, message: &[u8], user: &User) -> Result<Option<Event>, Problem> {
        if parse::<Typed>(message)?.r#type.is_none() {
            let (ticket, is_new) = desk.submit(parse(message)?, user).await?;
            return Ok((!is_new).then_some(Event::Order(ticket)));
        }
        let orders = match parse(message)? {
            Instruction::Cancel { id } => vec![desk.cancel(id, user).await?],
            Instruction::CancelAll(which) => desk.cancel_all(which, user).await?,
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
    Pull(crate::Scope),
}

impl Streamed for Quoter {
    fn is_brake(message: &[u8]) -> bool {
        only_stops(message) || parse::<MakerInstruction>(message).is_ok()
    }

    async fn obey(maker: &Office<Self>, message: &[u8], _: &User) -> Result<Option<Event>, Problem> {
        if parse::<Typed>(message)?.r#type.is_none() {
            return Ok(Some(Event::Rules(maker.stream(parse(message)?).await?)));
        }
        let MakerInstruction::Pull(scope) = parse(message)?;
        Ok(Some(Event::Rules(maker.pull_only(scope).await?)))
    }
}

#[derive(Deserialize)]
struct Named {
    id: String,
}

pub async fn run<K: Streamed>(
    mut socket: WebSocket,
    office: Office<K>,
    events: Receiver<Event>,
    guard: Arc<Guard>,
    user: User,
) {
    if let Some(problem) = converse(&mut socket, office, events, guard, user).await {
        _ = timeout(LINGER, take_leave(socket, problem)).await;
    }
}

/// Returns why the stream must end, unless the subscriber has gone.
async fn converse<K: Streamed>(
    socket: &mut WebSocket,
    office: Office<K>,
    mut events: Receiver<Event>,
    guard: Arc<Guard>,
    user: User,
) -> Option<Problem> {
    loop {
        let event = tokio::select! {
            event = events.recv() => match event {
                Ok(event) => event,
                Err(RecvError::Closed) => return Some(crate::office::stopped()),
                Err(RecvError::Lagged(_)) => return Some(too_slow()),
            },
            message = socket.recv() => match message? {
                Ok(message @ (Message::Text(_) | Message::Binary(_))) => {
                    let bytes = message.into_data();
                    let paced = guard.pace(&user).or_else(|refusal| K::is_brake(&bytes).then_some(()).ok_or(refusal));
                    let allowed = guard.users().check(&user).and(user.check(&[Role::Trade])).and(paced);
                    match async { allowed?; K::obey(&office, &bytes, &user).await }.await {
                        Ok(Some(answer)) => answer,
                        Ok(None) => continue,
                        Err(problem) => Event::Error { id: parse(&bytes).ok().map(|Named { id }| id), problem },
                    }
                }
                Ok(_) => continue,
                Err(error) => {
                    let advice = format!("{error}. Open another stream, and send JSON of under {LARGEST_BODY} bytes");
                    return Some(Code::Malformed.because(advice));
                }
            },
        };
        if let Err(revoked) = guard.users().check(&user) {
            return Some(revoked);
        }
        match event {
            Event::Error { problem, .. } if problem.code == Code::Stopped => return Some(problem),
            event => match timeout(PATIENCE, socket.send(in_json(&event)?)).await {
                Ok(sent) => sent.ok()?,
                Err(_) => return Some(too_slow()),
            },
        }
    }
}

/// What the subscriber sends meanwhile is thrown away, since one that is stuck in sending would never get to reading.
async fn take_leave(socket: WebSocket, problem: Problem) {
    let (mut outward, mut inward) = socket.split();
    let close = Message::Close(Some(CloseFrame { code: close_code::POLICY, reason: "see the last message".into() }));
    let tell = async {
        outward.send(in_json(&Event::Error { id: None, problem })?).await.ok()?;
        outward.send(close).await.ok()
    };
    tokio::join!(tell, async { while let Some(Ok(_)) = inward.next().await {} });
}

fn too_slow() -> Problem {
    Code::TooSlow.because(
        "this stream was read too slowly, so later events were not sent, and messages that have no answer were ignored. \
         Open another, read it all the time, and fetch what you missed. Sending an order's id again is safe",
    )
}

fn in_json(event: &Event) -> Option<Message> {
    serde_json::to_string(event).ok().map(Message::text)
}
