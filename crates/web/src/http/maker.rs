//! A maker's own paths.

use axum::body::Bytes;
use axum::extract::{Extension, State};
use axum::{Json, Router, routing::get, routing::post};
use qm_account::{Role, User};
use qm_api::{Code, Fill, Problem, Quoting, RuleSet, Scope};
use qm_maker::{Activity, Maker, MakerCalls, Reset};
use serde::Deserialize;
use utoipa::{IntoParams, OpenApi};

use super::extract::{Body, Options, Page, parse};
use super::guard::OnlyStops;

#[derive(OpenApi)]
#[openapi(
    info(
        title = "Quillmark maker",
        description = "One maker's own daemon. Nobody else sees its rules, its quotes or its fills."
    ),
    paths(quoting, replace, pull, unpull, reset, fills, activity)
)]
pub struct Api;

pub fn routes() -> Router<Maker> {
    Router::new()
        .route("/v1/rules", get(quoting).post(replace))
        .route("/v1/pull", post(pull))
        .route("/v1/unpull", post(unpull))
        .route("/v1/activity", get(activity))
        .route("/v1/reset", post(reset))
        .route("/v1/fills", get(fills))
}

/// The rules, what they quote, and why any does not.
#[utoipa::path(get, path = "/v1/rules", responses(
    (status = 200, body = Quoting, description = "OK"),
    (status = "default", body = Problem, description = "What to change"),
))]
async fn quoting(State(maker): State<Maker>) -> Result<Json<Quoting>, Problem> {
    maker.quoting().await.map(Json)
}

/// Replaces the rules for some assets, from the next packet. They lapse after `life_slots`, and the file's come back unless `on_lapse` is `stop`.
///
/// The file's floor, ceiling, guards and cap hold all along. A rule with no fills stops its asset until another is sent,
/// even if the message's other rules are refused as `not_ready`, `too_many` or `too_late`.
#[utoipa::path(post, path = "/v1/rules", request_body = RuleSet, responses(
    (status = 200, body = Quoting, description = "OK"),
    (status = "default", body = Problem, description = "What to change"),
))]
async fn replace(
    State(maker): State<Maker>,
    Extension(user): Extension<User>,
    bound: Option<Extension<OnlyStops>>,
    Body(rules): Body<RuleSet>,
) -> Result<Json<Quoting>, Problem> {
    match bound {
        Some(Extension(OnlyStops(refusal))) => maker.stream_only_stops(rules, &user, refusal).await.map(Json),
        None => maker.stream(rules, &user).await.map(Json),
    }
}

/// Pulls quotes from the next packet on, across restarts too.
///
/// With no `symbol` and no `side` it halts the maker, until a reset. With either, those quotes are pulled until an unpull.
#[utoipa::path(post, path = "/v1/pull", params(Scope), responses(
    (status = 200, body = Quoting, description = "OK"),
    (status = "default", body = Problem, description = "What to change"),
))]
async fn pull(
    State(maker): State<Maker>,
    Extension(user): Extension<User>,
    Options(scope): Options<Scope>,
    body: Bytes,
) -> Result<Json<Quoting>, Problem> {
    // A scope in the body is not overlooked, and no other body keeps everything from being pulled.
    let scope = if scope == Scope::default() { parse(&body).unwrap_or_default() } else { scope };
    let mut quoting = maker.pull_only(scope).await?;
    if user.role == Role::Halt {
        (quoting.rules, quoting.not_live, quoting.trimmed) = Default::default();
        // A cap's halt shows what has traded.
        if !std::mem::take(&mut quoting.halted_only).is_empty() {
            quoting.halted = None;
        }
    }
    Ok(Json(quoting))
}

/// Ends the pulls of an asset or a side, or all of those. A halt stays until a reset.
#[utoipa::path(post, path = "/v1/unpull", params(Scope), responses(
    (status = 200, body = Quoting, description = "OK"),
    (status = "default", body = Problem, description = "What to change"),
))]
async fn unpull(State(maker): State<Maker>, Options(scope): Options<Scope>) -> Result<Json<Quoting>, Problem> {
    maker.unpull(scope).await.map(Json)
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct ResetOnly {
    /// Accept this asset's present reference after a jump, and do nothing else.
    symbol: Option<String>,
    /// End the halt by this asset's cap and start its window afresh, and do nothing else.
    cap: Option<String>,
}

/// Quotes again after a whole pull or a restore. The caps stay as they are, and so do pulls of an asset or a side.
#[utoipa::path(post, path = "/v1/reset", params(ResetOnly), responses(
    (status = 200, body = Quoting, description = "OK"),
    (status = "default", body = Problem, description = "What to change"),
))]
async fn reset(State(maker): State<Maker>, Options(only): Options<ResetOnly>) -> Result<Json<Quoting>, Problem> {
    let reset = match (only.symbol, only.cap) {
        (None, None) => Reset::Halts,
        (Some(symbol), None) => Reset::Jump(symbol),
        (None, Some(symbol)) => Reset::Cap(symbol),
        (Some(_), Some(_)) => return Err(Code::Malformed.because("give `symbol` or `cap`, and not both")),
    };
    maker.reset(reset).await.map(Json)
}

/// For each asset since the daemon started: in how many slots its quotes were live, and why not in the others.
#[utoipa::path(get, path = "/v1/activity", responses(
    (status = 200, body = [Activity], description = "OK"),
    (status = "default", body = Problem, description = "What to change"),
))]
async fn activity(State(maker): State<Maker>) -> Result<Json<Vec<Activity>>, Problem> {
    maker.activity().await.map(Json)
}

/// The fills, newest first.
#[utoipa::path(get, path = "/v1/fills", params(Page), responses(
    (status = 200, body = [Fill], description = "OK"),
    (status = "default", body = Problem, description = "What to change"),
))]
async fn fills(State(maker): State<Maker>, Options(page): Options<Page>) -> Result<Json<Vec<Fill>>, Problem> {
    maker.fills(page.before, page.count(), page.partial).await.map(Json)
}
