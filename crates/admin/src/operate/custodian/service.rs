//! `custodian FOLDER serve`: batches over HTTP, for the custodian's own systems. It keeps nothing but the books.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use axum::body::Bytes;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, Request as Call, State};
use axum::http::{StatusCode, header};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use qm_account::Token;
use qm_market::Account;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::sync::{mpsc, oneshot};

use super::Session;
use super::answers::Answer;
use super::batch::Request;
use crate::operate::consent::read_account;

/// What has not reached the ledger by then is answered as such, well before a connection is ended.
const PATIENCE: Duration = Duration::from_secs(20);
const STALL: Duration = Duration::from_secs(15);
/// More calls than this are turned away at once.
const WAITING_CALLS: usize = 256;

type Reply = oneshot::Sender<Result<Value, String>>;
type Failure = (StatusCode, Json<Value>);

enum Job {
    Give(Vec<Request>),
    List(Option<Account>, u64),
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Requests {
    requests: Vec<Request>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Wanted {
    account: Option<String>,
    #[serde(default)]
    from: u64,
}

impl Session {
    pub(super) async fn serve(&mut self, listen: &str) -> Result<()> {
        self.turn = None;
        let path = self.folder.0.join("token");
        let token = Token::read_or_make(&path).with_context(|| format!("cannot use {}", path.display()))?;
        let (listener, (jobs, queue)) = (qm_web::http::listen(listen).await?, mpsc::channel(WAITING_CALLS));
        tracing::info!(address = %listener.local_addr()?, token = %path.display(), "serving");
        let routes = Router::new().route("/requests", post(give)).route("/transfers", get(list)).with_state(jobs);
        let routes =
            routes.fallback(async || fail(StatusCode::NOT_FOUND, "there are POST /requests and GET /transfers"));
        tokio::select! {
            never = qm_web::http::serve(listener, routes.layer(from_fn_with_state(Arc::new(token), guard))) => match never {},
            failed = self.work(queue) => failed,
        }
    }

    pub(super) async fn answer_all(&mut self, requests: &[Request]) -> Result<Vec<Answer>> {
        let outcomes = self.give_all(requests, Some(PATIENCE)).await;
        let answers = self.answers(&outcomes)?;
        self.note_vouchers(&answers);
        Ok(answers)
    }

    /// The requests of all the calls that wait go to the ledger together.
    async fn work(&mut self, mut queue: mpsc::Receiver<(Job, Reply)>) -> Result<()> {
        let (mut jobs, mut heard) = (Vec::new(), (self.reader.ledger.height(), Instant::now()));
        loop {
            tokio::select! {
                biased;
                stepped = self.reader.step() => drop(stepped?),
                _ = queue.recv_many(&mut jobs, WAITING_CALLS) => {}
            }
            if heard.0 != self.reader.ledger.height() {
                heard = (self.reader.ledger.height(), Instant::now());
            }
            self.reader.is_stalled = heard.1.elapsed() > STALL;
            let (mut requests, mut callers) = (Vec::new(), Vec::new());
            for (job, reply) in jobs.drain(..) {
                match job {
                    Job::List(account, from) => {
                        let page = self.page(account, from).map_err(|error| format!("{error:#}"));
                        _ = reply.send(page.map(|page| json!({ "transfers": page })));
                    }
                    Job::Give(own) => {
                        callers.push((requests.len()..requests.len() + own.len(), reply));
                        requests.extend(own);
                    }
                }
            }
            if !callers.is_empty() {
                let answers = self.answer_all(&requests).await.map_err(|error| format!("{error:#}"));
                // Blocks that came before a stall in that call are no sign of its end.
                heard = (self.reader.ledger.height(), if self.reader.is_stalled { heard.1 } else { Instant::now() });
                for (own, reply) in callers {
                    _ = reply.send(answers.as_ref().map(|all| json!({ "answers": all[own] })).map_err(Clone::clone));
                }
            }
        }
    }
}

fn fail(status: StatusCode, message: impl ToString) -> Failure {
    (status, Json(json!({ "message": message.to_string() })))
}

async fn guard(State(token): State<Arc<Token>>, call: Call, next: Next) -> Response {
    let shown = call.headers().get(header::AUTHORIZATION).and_then(|it| it.to_str().ok()?.split_once(' '));
    if shown.is_some_and(|(scheme, shown)| scheme.eq_ignore_ascii_case("Bearer") && token.is(shown)) {
        return next.run(call).await;
    }
    fail(StatusCode::UNAUTHORIZED, "send `Authorization: Bearer`, with the `token` in the custodian's folder")
        .into_response()
}

async fn give(State(jobs): State<mpsc::Sender<(Job, Reply)>>, body: Bytes) -> Result<Json<Value>, Failure> {
    let unread = |error| fail(StatusCode::BAD_REQUEST, format!("nothing was sent: {error}"));
    let body = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&body);
    let Requests { requests } = serde_json::from_slice(body).map_err(unread)?;
    ask(&jobs, Job::Give(requests)).await
}

async fn list(
    State(jobs): State<mpsc::Sender<(Job, Reply)>>,
    wanted: Result<Query<Wanted>, QueryRejection>,
) -> Result<Json<Value>, Failure> {
    let Query(Wanted { account, from }) = wanted.map_err(|error| fail(StatusCode::BAD_REQUEST, error))?;
    let named =
        |name: String| read_account(&name).ok_or(fail(StatusCode::BAD_REQUEST, "name an account as trader3 or maker0"));
    ask(&jobs, Job::List(account.map(named).transpose()?, from)).await
}

async fn ask(jobs: &mpsc::Sender<(Job, Reply)>, job: Job) -> Result<Json<Value>, Failure> {
    let ((reply, answer), later) = (oneshot::channel(), |why: &str| fail(StatusCode::SERVICE_UNAVAILABLE, why));
    jobs.try_send((job, reply)).map_err(|_| later("too many calls are waiting, so nothing was sent: repeat it"))?;
    answer.await.map_err(|_| later("the service is stopping: repeat it"))?.map(Json).map_err(|why| later(&why))
}
