//! A maker's own paths.

use axum::body::Bytes;
use axum::extract::{Extension, State};
use axum::{Json, Router, routing::get, routing::post};
use serde::Deserialize;
use utoipa::{IntoParams, OpenApi};

use super::extract::{Body, Options, Page};
use crate::{Code, Fill, Maker, Problem, Quoting, Role, RuleSet, User};

#[derive(OpenApi)]
#[openapi(
    info(
        title = "Quillmark maker",
        description = "One maker's own daemon. Nobody else sees its rules, its quotes or its fills."
    ),
    paths(quoting, replace, pull, reset, fills)
)]
pub struct Api;

pub fn routes() -> Router<Maker> {
    Router::new()
        .route("/v1/rules", get(quoting).post(replace))
        .route("/v1/pull", post(pull))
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

/// Replaces the rules for some assets, from the next packet. They lapse after `life_slots`, and the file's come back.
///
/// The file's floor, ceiling, guards and cap hold all along. A rule with no fills stops its asset until another is sent.
#[utoipa::path(post, path = "/v1/rules", request_body = RuleSet, responses(
    (status = 200, body = Quoting, description = "OK"),
    (status = "default", body = Problem, description = "What to change"),
))]
async fn replace(State(maker): State<Maker>, Body(rules): Body<RuleSet>) -> Result<Json<Quoting>, Problem> {
    maker.stream(rules).await.map(Json)
}

/// Quotes nothing from the next packet on, across restarts too, until the maker is reset.
#[utoipa::path(post, path = "/v1/pull", responses(
    (status = 200, body = Quoting, description = "OK"),
    (status = "default", body = Problem, description = "What to change"),
))]
async fn pull(State(maker): State<Maker>, Extension(user): Extension<User>) -> Result<Json<Quoting>, Problem> {
    let mut quoting = maker.pull().await?;
    if user.role == Role::Halt {
        quoting.rules.clear();
        quoting.not_live.clear();
    }
    Ok(Json(quoting))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct Reset {
    /// Accept this asset's present reference after a jump, and do nothing else.
    symbol: Option<String>,
}

/// Quotes again after a pull or a cap, and starts the caps' windows afresh.
#[utoipa::path(post, path = "/v1/reset", params(Reset), responses(
    (status = 200, body = Quoting, description = "OK"),
    (status = "default", body = Problem, description = "What to change"),
))]
async fn reset(
    State(maker): State<Maker>,
    Options(reset): Options<Reset>,
    body: Bytes,
) -> Result<Json<Quoting>, Problem> {
    // A symbol that was overlooked would make this the reset that ends a pull.
    if body.trim_ascii() != b"null" && body.iter().any(u8::is_ascii_alphanumeric) {
        return Err(Code::Malformed.because("a reset takes no body: name an asset as in /v1/reset?symbol=ACME"));
    }
    maker.reset(reset.symbol).await.map(Json)
}

/// The fills, newest first.
#[utoipa::path(get, path = "/v1/fills", params(Page), responses(
    (status = 200, body = [Fill], description = "OK"),
    (status = "default", body = Problem, description = "What to change"),
))]
async fn fills(State(maker): State<Maker>, Options(page): Options<Page>) -> Result<Json<Vec<Fill>>, Problem> {
    maker.fills(page.before, page.count()).await.map(Json)
}
