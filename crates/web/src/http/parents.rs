//! A trader's paths for blocks and lists.

use axum::extract::{Extension, Path, State};
use axum::http::StatusCode;
use axum::{Json, Router, routing::get, routing::post};
use qm_account::User;
use qm_api::{Event, Parent, ParentRequest, Preview, Problem};
use qm_desk::{Desk, DeskCalls};
use utoipa::OpenApi;

use super::extract::{Body, List, Options};
use super::trader::{Wait, wait_for};

#[derive(OpenApi)]
#[openapi(paths(submit, working, parent, cancel, preview))]
pub struct Api;

pub fn routes() -> Router<Desk> {
    Router::new()
        .route("/v1/parents", get(working).post(submit))
        .route("/v1/parents/{id}", get(parent))
        .route("/v1/parents/{id}/cancel", post(cancel))
        .route("/v1/preview", post(preview))
}

/// Takes a block or a list. If no answer comes, send the very same request again: an id is never worked twice.
#[utoipa::path(post, path = "/v1/parents", operation_id = "submit_parent", request_body = ParentRequest, responses(
    (status = 201, body = Parent, description = "It is new, and is on disk"),
    (status = 200, body = Parent, description = "The daemon had it already"),
    (status = "default", body = Problem, description = "What to change"),
))]
async fn submit(
    State(desk): State<Desk>,
    Extension(user): Extension<User>,
    Body(request): Body<ParentRequest>,
) -> Result<(StatusCode, Json<Parent>), Problem> {
    let (parent, is_new) = desk.submit_parent(request, &user).await?;
    Ok((if is_new { StatusCode::CREATED } else { StatusCode::OK }, Json(parent)))
}

/// The blocks and lists that are `working` or `unknown`, oldest first.
#[utoipa::path(get, path = "/v1/parents", operation_id = "working_parents", params(List), responses(
    (status = 200, body = [Parent], description = "OK"),
    (status = "default", body = Problem, description = "What to change"),
))]
async fn working(State(desk): State<Desk>, Options(list): Options<List>) -> Result<Json<Vec<Parent>>, Problem> {
    desk.working_parents(list.partial).await.map(Json)
}

/// One block or list.
#[utoipa::path(get, path = "/v1/parents/{id}", params(("id" = String, Path), Wait), responses(
    (status = 200, body = Parent, description = "OK"),
    (status = "default", body = Problem, description = "What to change"),
))]
async fn parent(
    State(desk): State<Desk>,
    Path(id): Path<String>,
    Options(wait): Options<Wait>,
) -> Result<Json<Parent>, Problem> {
    let events = desk.subscribe();
    let parent = desk.parent(id.clone()).await?;
    if !parent.state.is_working() || wait.after < Some(parent.revision) {
        return Ok(Json(parent));
    }
    wait_for(events, |event| matches!(event, Event::Parent(it) if it.id == id)).await;
    desk.parent(id).await.map(Json)
}

/// Cancels what is left of one. Its `cancel` is `pending` while a slice that has gone may fill. No bound on calls applies to it.
#[utoipa::path(post, path = "/v1/parents/{id}/cancel", operation_id = "cancel_parent", params(("id" = String, Path)), responses(
    (status = 200, body = Parent, description = "OK"),
    (status = "default", body = Problem, description = "What to change"),
))]
async fn cancel(
    State(desk): State<Desk>,
    Extension(user): Extension<User>,
    Path(id): Path<String>,
) -> Result<Json<Parent>, Problem> {
    desk.cancel_parent(id, &user).await.map(Json)
}

/// Checks each leg against the limits and the balances, and shows its band, its worst price and the cash needed. It sends nothing.
#[utoipa::path(post, path = "/v1/preview", request_body = ParentRequest, responses(
    (status = 200, body = Preview, description = "OK"),
    (status = "default", body = Problem, description = "What to change"),
))]
async fn preview(State(desk): State<Desk>, Body(request): Body<ParentRequest>) -> Result<Json<Preview>, Problem> {
    desk.preview(request).await.map(Json)
}
