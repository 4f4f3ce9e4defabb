//! A trader's paths that cancel, replace, halt and limit.

use axum::body::Bytes;
use axum::extract::{Extension, Path, State};
use axum::{Json, Router, routing::get, routing::post};
use futures_util::TryFutureExt;
use qm_account::{Role, User};
use qm_api::{Cancellation, OrderRequest, Problem, Selection, Status};
use qm_desk::{Desk, DeskCalls, Limit};
use utoipa::OpenApi;

use super::extract::{Body, parse};

#[derive(OpenApi)]
#[openapi(paths(cancel, replace, cancel_all, halt, unhalt, limits, reload_limits))]
pub struct Api;

pub fn routes() -> Router<Desk> {
    Router::new()
        .route("/v1/orders/{id}/cancel", post(cancel))
        .route("/v1/orders/{id}/replace", post(replace))
        .route("/v1/cancel", post(cancel_all))
        .route("/v1/halt", post(halt))
        .route("/v1/unhalt", post(unhalt))
        .route("/v1/limits", get(limits))
        .route("/v1/limits/reload", post(reload_limits))
}

/// Cancels an order. If a try has gone, it waits up to two slots for its outcome. No bound on calls applies to it.
#[utoipa::path(post, path = "/v1/orders/{id}/cancel", params(("id" = String, Path)), responses(
    (status = 200, body = Cancellation, description = "OK"),
    (status = "default", body = Problem, description = "What to change"),
))]
async fn cancel(
    State(desk): State<Desk>,
    Extension(user): Extension<User>,
    Path(id): Path<String>,
) -> Result<Json<Cancellation>, Problem> {
    let begun = desk.cancel(id, &user).map_ok(|order| vec![order]);
    Ok(Json(desk.conclude(begun).await?.remove(0)))
}

/// Cancels an order, and takes another with its symbol and side, which is sent only if the first is `cancelled`.
///
/// On an error the first order goes on. If no answer comes, send the very same request again.
#[utoipa::path(post, path = "/v1/orders/{id}/replace", params(("id" = String, Path)), request_body = OrderRequest, responses(
    (status = 200, body = Cancellation, description = "OK"),
    (status = "default", body = Problem, description = "What to change"),
))]
async fn replace(
    State(desk): State<Desk>,
    Extension(user): Extension<User>,
    Path(id): Path<String>,
    Body(request): Body<OrderRequest>,
) -> Result<Json<Cancellation>, Problem> {
    let begun = desk.replace(id, request, &user).map_ok(|order| vec![order]);
    Ok(Json(desk.conclude(begun).await?.remove(0)))
}

/// Cancels every working order, or those that the body selects, whoever sent them. No bound on calls applies to it.
///
/// Blocks and lists stop too. While the ledger has yet to note that, an order is `pending`, or the answer is `not_saved`.
#[utoipa::path(post, path = "/v1/cancel", request_body = Option<Selection>, responses(
    (status = 200, body = [Cancellation], description = "OK"),
    (status = "default", body = Problem, description = "What to change"),
))]
async fn cancel_all(
    State(desk): State<Desk>,
    Extension(user): Extension<User>,
    body: Bytes,
) -> Result<Json<Vec<Cancellation>>, Problem> {
    let which: Option<Selection> = if body.trim_ascii().is_empty() { None } else { parse(&body)? };
    desk.conclude_all(which.unwrap_or_default(), &user).await.map(Json)
}

/// Cancels every order, and takes no more, across restarts too. Cover goes on. No bound on calls applies to it.
///
/// A token that may only halt is shown none of the orders.
#[utoipa::path(post, path = "/v1/halt", responses(
    (status = 200, body = [Cancellation], description = "OK"),
    (status = "default", body = Problem, description = "What to change"),
))]
async fn halt(State(desk): State<Desk>, Extension(user): Extension<User>) -> Result<Json<Vec<Cancellation>>, Problem> {
    let halt = desk.halt(&user);
    if user.role == Role::Halt { halt.await.map(|_| Json(Vec::new())) } else { desk.conclude(halt).await.map(Json) }
}

/// Takes orders again. Only for the owner.
#[utoipa::path(post, path = "/v1/unhalt", responses(
    (status = 200, body = Status, description = "OK"),
    (status = "default", body = Problem, description = "What to change"),
))]
async fn unhalt(State(desk): State<Desk>) -> Result<Json<Status>, Problem> {
    desk.unhalt().await.map(Json)
}

/// The limits that are in force.
#[utoipa::path(get, path = "/v1/limits", responses(
    (status = 200, body = [Limit], description = "OK"),
    (status = "default", body = Problem, description = "What to change"),
))]
async fn limits(State(desk): State<Desk>) -> Result<Json<Vec<Limit>>, Problem> {
    desk.limits().await.map(Json)
}

/// Reads `limits.toml` again. If it is wrong, the limits stay as they were. Only for the owner.
#[utoipa::path(post, path = "/v1/limits/reload", responses(
    (status = 200, body = [Limit], description = "OK"),
    (status = "default", body = Problem, description = "What to change"),
))]
async fn reload_limits(State(desk): State<Desk>) -> Result<Json<Vec<Limit>>, Problem> {
    desk.reload_limits().await.map(Json)
}
