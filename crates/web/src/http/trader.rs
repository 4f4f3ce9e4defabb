//! A trader's own paths.

use std::time::Duration;

use axum::extract::{Extension, Path, State};
use axum::http::StatusCode;
use axum::routing::{get, post};
use axum::{Json, Router};
use qm_account::User;
use qm_api::{Event, OrderRequest, Problem, Status, Ticket};
use qm_desk::{Desk, DeskCalls};
use serde::Deserialize;
use utoipa::{IntoParams, OpenApi};

use super::extract::{Body, List, Options, Page};

const LONGEST_WAIT: Duration = Duration::from_secs(20);

#[derive(OpenApi)]
#[openapi(
    info(title = "Quillmark trader", description = "One trader's own daemon. Nothing leaves it unmasked."),
    paths(submit, history, working, order, stop, resume)
)]
pub struct Api;

pub fn routes() -> Router<Desk> {
    Router::new()
        .route("/v1/orders", get(history).post(submit))
        .route("/v1/working", get(working))
        .route("/v1/orders/{id}", get(order))
        .route("/v1/orders/{id}/stop", post(stop))
        .route("/v1/resume", post(resume))
}

/// Takes an order. If no answer comes, send the very same request again: an id is never traded twice.
#[utoipa::path(post, path = "/v1/orders", request_body = OrderRequest, responses(
    (status = 201, body = Ticket, description = "The order is new, and is on disk"),
    (status = 200, body = Ticket, description = "The daemon had this order already"),
    (status = "default", body = Problem, description = "What to change"),
))]
async fn submit(
    State(desk): State<Desk>,
    Extension(user): Extension<User>,
    Body(request): Body<OrderRequest>,
) -> Result<(StatusCode, Json<Ticket>), Problem> {
    let (ticket, is_new) = desk.submit(request, &user).await?;
    Ok((if is_new { StatusCode::CREATED } else { StatusCode::OK }, Json(ticket)))
}

/// The orders, newest first.
#[utoipa::path(get, path = "/v1/orders", params(Page), responses(
    (status = 200, body = [Ticket], description = "OK"),
    (status = "default", body = Problem, description = "What to change"),
))]
async fn history(State(desk): State<Desk>, Options(page): Options<Page>) -> Result<Json<Vec<Ticket>>, Problem> {
    desk.history(page.before, page.count(), page.partial).await.map(Json)
}

/// Every order that is `queued`, `placed` or `unknown`, however old, newest first.
#[utoipa::path(get, path = "/v1/working", params(List), responses(
    (status = 200, body = [Ticket], description = "OK"),
    (status = "default", body = Problem, description = "What to change"),
))]
async fn working(State(desk): State<Desk>, Options(list): Options<List>) -> Result<Json<Vec<Ticket>>, Problem> {
    desk.working(list.partial).await.map(Json)
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Wait {
    /// Wait, for up to 20 seconds, until it is done or its revision is higher than this.
    pub after: Option<u32>,
}

pub async fn wait_for(mut events: tokio::sync::broadcast::Receiver<Event>, is_news: impl Fn(&Event) -> bool) {
    let is_other = |event| !is_news(&event) && !matches!(event, Event::Error { .. });
    _ = tokio::time::timeout(LONGEST_WAIT, async { while events.recv().await.is_ok_and(is_other) {} }).await;
}

/// One order.
#[utoipa::path(get, path = "/v1/orders/{id}", params(("id" = String, Path), Wait), responses(
    (status = 200, body = Ticket, description = "OK"),
    (status = "default", body = Problem, description = "What to change"),
))]
async fn order(
    State(desk): State<Desk>,
    Path(id): Path<String>,
    Options(wait): Options<Wait>,
) -> Result<Json<Ticket>, Problem> {
    let events = desk.subscribe();
    let ticket = desk.order(id.clone()).await?;
    if ticket.done || wait.after < Some(ticket.revision) {
        return Ok(Json(ticket));
    }
    wait_for(events, |event| matches!(event, Event::Order(it) if it.id == id)).await;
    desk.order(id).await.map(Json)
}

/// Makes an order's present try its last. That try is called back, unless its slot is frozen, and then may still fill.
///
/// If the answer's state is not `unfilled`, it came too late, or the order had ended. No bound on calls applies to it.
#[utoipa::path(post, path = "/v1/orders/{id}/stop", params(("id" = String, Path)), responses(
    (status = 200, body = Ticket, description = "OK"),
    (status = "default", body = Problem, description = "What to change"),
))]
async fn stop(
    State(desk): State<Desk>,
    Extension(user): Extension<User>,
    Path(id): Path<String>,
) -> Result<Json<Ticket>, Problem> {
    Ok(Json(desk.cancel(id, &user).await?.order))
}

/// Has a daemon take undated ids, though its records may lack some that were cancelled or rejected. From then on send no id that
/// you have used before.
#[utoipa::path(post, path = "/v1/resume", request_body = Option<qm_api::Waiver>, responses(
    (status = 200, body = Status, description = "OK"),
    (status = "default", body = Problem, description = "What to change"),
))]
async fn resume(State(desk): State<Desk>, body: axum::body::Bytes) -> Result<Json<Status>, Problem> {
    let waiver = if body.trim_ascii().is_empty() { None } else { super::extract::parse(&body)? };
    desk.resume(waiver.unwrap_or_default()).await.map(Json)
}
