//! A maker's own paths.

use axum::extract::State;
use axum::{Json, Router, routing::get};
use utoipa::OpenApi;

use super::extract::{Body, Options, Page};
use crate::{Fill, Maker, Problem, Quoting, RuleSet};

#[derive(OpenApi)]
#[openapi(
    info(
        title = "Quillmark maker",
        description = "One maker's own daemon. Its rules are public, and the rest is not."
    ),
    paths(quoting, replace, fills)
)]
pub struct Api;

pub fn routes() -> Router<Maker> {
    Router::new().route("/v1/rules", get(quoting).post(replace)).route("/v1/fills", get(fills))
}

/// The rules, and whether they are in force and live.
#[utoipa::path(get, path = "/v1/rules", responses(
    (status = 200, body = Quoting, description = "OK"),
    (status = "default", body = Problem, description = "What to change"),
))]
async fn quoting(State(maker): State<Maker>) -> Result<Json<Quoting>, Problem> {
    maker.quoting().await.map(Json)
}

/// Replaces the rules for some assets, from the next seal. They lapse after `life_slots`, and the file's come back.
#[utoipa::path(post, path = "/v1/rules", request_body = RuleSet, responses(
    (status = 200, body = Quoting, description = "OK"),
    (status = "default", body = Problem, description = "What to change"),
))]
async fn replace(State(maker): State<Maker>, Body(rules): Body<RuleSet>) -> Result<Json<Quoting>, Problem> {
    maker.stream(rules).await.map(Json)
}

/// The fills, newest first.
#[utoipa::path(get, path = "/v1/fills", params(Page), responses(
    (status = 200, body = [Fill], description = "OK"),
    (status = "default", body = Problem, description = "What to change"),
))]
async fn fills(State(maker): State<Maker>, Options(page): Options<Page>) -> Result<Json<Vec<Fill>>, Problem> {
    maker.fills(page.before, page.count()).await.map(Json)
}
