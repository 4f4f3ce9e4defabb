//! The paths for named tokens.

use std::sync::Arc;

use axum::extract::{Extension, Path, State};
use axum::{Json, Router, routing::get, routing::post};
use qm_account::users::{Delegated, cancel_work};
use qm_account::{Grant, Issued, Office, User};
use qm_api::Problem;
use serde::Deserialize;
use utoipa::{IntoParams, OpenApi};

use super::extract::{Body, Options};
use super::guard::Guard;

#[derive(OpenApi)]
#[openapi(paths(me, tokens, issue, revoke))]
pub struct Api;

pub(super) fn routes<K: Delegated>() -> Router<Office<K>> {
    Router::new()
        .route("/v1/me", get(me))
        .route("/v1/tokens", get(tokens).post(issue))
        .route("/v1/tokens/{name}/revoke", post(revoke::<K>))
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

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct Revocation {
    // Lets a token be changed with no gap in trading. Off by default, as what a stolen token has placed must end with
    // it. Turn it on only if the token is not in doubt. See journal/switches.md.
    /// Let its orders, parents and rules go on, as when a token is only being changed.
    #[serde(default)]
    keep_working: bool,
}

/// Revokes a token. That cancels its orders and parents, has its rules lapse, and ends its streams and FIX connections.
///
/// A packet that has gone may still fill. It gives the tokens that are left. Only for the owner.
#[utoipa::path(post, path = "/v1/tokens/{name}/revoke", params(("name" = String, Path), Revocation), responses(
    (status = 200, body = [Grant], description = "OK"),
    (status = "default", body = Problem, description = "What to change"),
))]
async fn revoke<K: Delegated>(
    State(office): State<Office<K>>,
    Extension(guard): Extension<Arc<Guard>>,
    Path(name): Path<String>,
    Options(revocation): Options<Revocation>,
) -> Result<Json<Vec<Grant>>, Problem> {
    let user = guard.users().bar(&name)?;
    let cancel = async { if revocation.keep_working { Ok(()) } else { cancel_work(&office, user).await } };
    // Both begin at once, and go on if the caller leaves.
    let (users, revoked) = (guard.users().clone(), name.clone());
    let revoke = move || if revocation.keep_working { users.revoke_only(&revoked) } else { users.revoke(&revoked) };
    let (cancelled, saved) = tokio::join!(cancel, office.confirmed(aside(revoke)));
    if let Err(problem) = cancelled {
        let token = saved.map_or_else(|unsaved| unsaved.message, |()| "the token is revoked".into());
        return Err(problem.code.because(format!("{token}. As for its work, {problem}")));
    }
    saved?;
    guard.users().forget_revoked(&name);
    Ok(Json(guard.users().list()))
}

/// Keeps a write off the thread that takes brakes.
async fn aside<T: Send + 'static>(write: impl FnOnce() -> Result<T, Problem> + Send + 'static) -> Result<T, Problem> {
    tokio::task::spawn_blocking(write).await.map_err(|_| qm_account::office::stopped())?
}
