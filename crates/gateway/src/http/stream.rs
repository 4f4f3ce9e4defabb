//! One WebSocket. It never skips an event in silence: a subscriber that falls behind is told, and closed.

use std::sync::Arc;

use axum::extract::ws::{Message, WebSocket};
use serde::Deserialize;
use tokio::sync::broadcast::{Receiver, error::RecvError};
use tokio::time::timeout;

use super::extract::parse;
use super::guard::Guard;
use super::serve::PATIENCE;
use crate::{Blotter, Code, Event, Keeper, Office, Problem, Quoter};

/// What a subscriber's own messages mean.
pub trait Streamed: Keeper + Sized {
    /// Carries one out, and gives the answer if no event will.
    fn obey(office: &Office<Self>, message: &[u8]) -> impl Future<Output = Result<Option<Event>, Problem>> + Send;
}

impl Streamed for Blotter {
    async fn obey(desk: &Office<Self>, message: &[u8]) -> Result<Option<Event>, Problem> {
        let (ticket, is_new) = desk.submit(parse(message)?).await?;
        Ok((!is_new).then_some(Event::Order(ticket)))
    }
}

impl Streamed for Quoter {
    async fn obey(maker: &Office<Self>, message: &[u8]) -> Result<Option<Event>, Problem> {
        maker.stream(parse(message)?).await.map(|quoting| Some(Event::Rules(quoting)))
    }
}

#[derive(Deserialize)]
struct Named {
    id: String,
}

pub async fn run<K: Streamed>(
    mut socket: WebSocket,
    office: Office<K>,
    mut events: Receiver<Event>,
    guard: Arc<Guard>,
) {
    loop {
        let event = tokio::select! {
            event = events.recv() => match event {
                Ok(event) => event,
                Err(RecvError::Closed) => break,
                Err(RecvError::Lagged(_)) => {
                    let advice = "this stream was read too slowly: open another, and fetch what you missed";
                    send(&mut socket, &Event::Error { id: None, problem: Code::TooSlow.because(advice) }).await;
                    break;
                }
            },
            message = socket.recv() => match message {
                Some(Ok(message @ (Message::Text(_) | Message::Binary(_)))) => {
                    let bytes = message.into_data();
                    match async { guard.pace()?; K::obey(&office, &bytes).await }.await {
                        Ok(Some(answer)) => answer,
                        Ok(None) => continue,
                        Err(problem) => Event::Error { id: parse(&bytes).ok().map(|Named { id }| id), problem },
                    }
                }
                Some(Ok(_)) => continue,
                Some(Err(_)) | None => return,
            },
        };
        if !send(&mut socket, &event).await {
            return;
        }
        if matches!(event, Event::Error { problem, .. } if problem.code == Code::Stopped) {
            break;
        }
    }
    _ = timeout(PATIENCE, socket.send(Message::Close(None))).await;
}

async fn send(socket: &mut WebSocket, event: &Event) -> bool {
    let Ok(json) = serde_json::to_string(event) else { return false };
    matches!(timeout(PATIENCE, socket.send(Message::text(json))).await, Ok(Ok(())))
}
