//! The paths for named tokens.

use std::sync::Arc;

use axum::extract::{Extension, Path};
use axum::{Json, Router, routing::get, routing::post};
use utoipa::OpenApi;

use super::extract::Body;
use super::guard::Guard;
use crate::{Grant, Issued, Problem, User};

#[derive(OpenApi)]
#[openapi(paths(me, tokens, issue, revoke))]
pub struct Api;

pub fn routes() -> Router {
    Router::new()
        .route("/v1/me", get(me))
        .route("/v1/tokens", get(tokens).post(issue))
        .route("/v1/tokens/{name}/revoke", post(revoke))
}

/// The caller's own name and role.
#[utoipa::path(get, path = "/v1/me", responses(
    (status = 200, body = Grant, description = "OK"),
    (status = "default", body = Problem, description = "What to change"),
))]
async fn me(Extension(user): Extension<User>) -> Json<Grant> {
    Json(user.grant())
}

/// The named tokens, without their secrets. Only for the owner.
#[utoipa::path(get, path = "/v1/tokens", responses(
    (status = 200, body = [Grant], description = "OK"),
    (status = "default", body = Problem, description = "What to change"),
))]
async fn tokens(Extension(guard): Extension<Arc<Guard>>) -> Json<Vec<Grant>> {
    Json(guard.users().list())
}

/// Makes a named token. Only for the owner.
#[utoipa::path(post, path = "/v1/tokens", request_body = Grant, responses(
    (status = 200, body = Issued, description = "OK"),
    (status = "default", body = Problem, description = "What to change"),
))]
async fn issue(Extension(guard): Extension<Arc<Guard>>, Body(grant): Body<Grant>) -> Result<Json<Issued>, Problem> {
    aside(move || guard.users().issue(grant).map(Json)).await
}

/// Revokes a token, which ends its streams and FIX connections. Its orders go on. It gives those that are left. Only for the owner.
#[utoipa::path(post, path = "/v1/tokens/{name}/revoke", params(("name" = String, Path)), responses(
    (status = 200, body = [Grant], description = "OK"),
    (status = "default", body = Problem, description = "What to change"),
))]
async fn revoke(
    Extension(guard): Extension<Arc<Guard>>,
    Path(name): Path<String>,
) -> Result<Json<Vec<Grant>>, Problem> {
    aside(move || guard.users().revoke(&name).map(|()| Json(guard.users().list()))).await
}

/// Keeps a write off the thread that takes brakes.
async fn aside<T: Send + 'static>(write: impl FnOnce() -> Result<T, Problem> + Send + 'static) -> Result<T, Problem> {
    tokio::task::spawn_blocking(write).await.map_err(|_| crate::office::stopped())?
}
