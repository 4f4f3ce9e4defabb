//! The paths that traders and makers share.

use std::sync::Arc;

use axum::extract::ws::{WebSocketUpgrade, rejection::WebSocketUpgradeRejection};
use axum::extract::{Extension, State};
use axum::{Json, Router, response::Response, routing::delete, routing::get, routing::post};
use qm_account::doors::Inlet;
use qm_account::{Keeper, Office, Trade, User};
use qm_api::{Code, Event, Holdings, Problem, Quotes, Status, Traffic};
use utoipa::OpenApi;

use super::extract::{LARGEST_BODY, Options};
use super::guard::Guard;
use super::stream::{self, Streamed};

#[derive(OpenApi)]
#[openapi(paths(status, clear_alarm, confirm_brakes, balances, quotes, traffic, trades, stream))]
pub struct Api;

pub fn routes<K: Streamed>() -> Router<Office<K>> {
    Router::new()
        .route("/v1/status", get(status))
        .route("/v1/alarm", delete(clear_alarm))
        .route("/v1/confirm-brakes", post(confirm_brakes))
        .route("/v1/balances", get(balances))
        .route("/v1/quotes", get(quotes))
        .route("/v1/traffic", get(traffic))
        .route("/v1/trades", get(trades))
        .route("/v1/stream", get(stream))
}

/// Whether the daemon is ready, and the venue's symbols and decimals.
#[utoipa::path(get, path = "/v1/status", responses(
    (status = 200, body = Status, description = "OK"),
    (status = "default", body = Problem, description = "What to change"),
))]
async fn status<K: Keeper>(State(office): State<Office<K>>) -> Result<Json<Status>, Problem> {
    office.status().await.map(Json)
}

/// Clears the alarm in the status, once a person has seen to it.
#[utoipa::path(delete, path = "/v1/alarm", responses(
    (status = 200, body = Status, description = "OK"),
    (status = "default", body = Problem, description = "What to change"),
))]
async fn clear_alarm<K: Keeper>(State(office): State<Office<K>>) -> Result<Json<Status>, Problem> {
    office.clear_alarm().await.map(Json)
}

/// Ends the hold of a daemon whose folder may have lacked a brake, once its owner has checked them. It ends nothing else.
///
/// It is `not_ready` in the daemon's first slots, until that knows whether it holds.
#[utoipa::path(post, path = "/v1/confirm-brakes", responses(
    (status = 200, body = Status, description = "OK"),
    (status = "default", body = Problem, description = "What to change"),
))]
async fn confirm_brakes<K: Keeper>(State(office): State<Office<K>>) -> Result<Json<Status>, Problem> {
    office.confirm_brakes().await.map(Json)
}

/// What the account holds.
#[utoipa::path(get, path = "/v1/balances", responses(
    (status = 200, body = Holdings, description = "OK"),
    (status = "default", body = Problem, description = "What to change"),
))]
async fn balances<K: Keeper>(State(office): State<Office<K>>) -> Result<Json<Holdings>, Problem> {
    office.balances().await.map(Json)
}

/// An indication: each asset's reference, and the spreads of the account's own recent fills. Asking tells nobody anything.
#[utoipa::path(get, path = "/v1/quotes", responses(
    (status = 200, body = Quotes, description = "OK"),
    (status = "default", body = Problem, description = "What to change"),
))]
async fn quotes<K: Keeper>(State(office): State<Office<K>>) -> Result<Json<Quotes>, Problem> {
    office.quotes().await.map(Json)
}

/// The bytes of packets that the daemon sent for each recent slot.
#[utoipa::path(get, path = "/v1/traffic", responses(
    (status = 200, body = [Traffic], description = "OK"),
    (status = "default", body = Problem, description = "What to change"),
))]
async fn traffic<K: Keeper>(State(office): State<Office<K>>) -> Result<Json<Vec<Traffic>>, Problem> {
    office.traffic().await.map(Json)
}

#[derive(serde::Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct Day {
    /// In UTC, such as 2027-01-04.
    date: String,
    /// Answer at once with what there is. Otherwise the answer has every slot of that day which closed before the call.
    #[serde(default)]
    partial: bool,
}

/// A day's fills in the order of their slots, with their times, costs and mark-outs.
#[utoipa::path(get, path = "/v1/trades", params(Day), responses(
    (status = 200, body = [Trade], description = "OK"),
    (status = "default", body = Problem, description = "What to change"),
))]
async fn trades<K: Keeper>(
    State(office): State<Office<K>>,
    Options(day): Options<Day>,
) -> Result<impl axum::response::IntoResponse, Problem> {
    use futures_util::{StreamExt, stream};
    let mut pieces = office.trades(day.date, day.partial).await?;
    // A later failure can only break the answer off.
    let first = pieces.recv().await.transpose()?;
    let pieces = stream::iter(first.map(Ok)).chain(stream::poll_fn(move |context| pieces.poll_recv(context)));
    Ok(([("content-type", "application/json")], axum::body::Body::from_stream(pieces)))
}

/// A WebSocket of events, one JSON object in each message.
///
/// A trader may send it what `POST /v1/orders` takes, and a maker what `POST /v1/rules` takes. A browser gives the
/// token by offering two protocols: `bearer`, and the token.
///
/// A maker may also send `{"type": "pull"}`, which may have a `symbol` and a `side`. It is answered by a `rules` event.
///
/// A trader may also send `{"type": "cancel", "id"}`, `{"type": "replace", "id", "order"}`, `{"type": "halt"}`, and
/// `{"type": "cancel_all"}`, which may have a `symbol` and a `side`. Each is answered by a `cancel` event.
/// `{"type": "parent"}` with what `POST /v1/parents` takes, and `{"type": "cancel_parent", "id"}`, get a `parent` event.
#[utoipa::path(get, path = "/v1/stream", responses(
    (status = 101, body = Event, description = "Each message"),
    (status = "default", body = Problem, description = "What to change"),
))]
async fn stream<K: Streamed>(
    State(office): State<Office<K>>,
    Extension(guard): Extension<Arc<Guard>>,
    Extension(user): Extension<User>,
    upgrade: Result<WebSocketUpgrade, WebSocketUpgradeRejection>,
) -> Result<Response, Problem> {
    let upgrade =
        upgrade.map_err(|error| Code::Malformed.because(format!("open this path as a WebSocket: {error}")))?;
    // Subscribing before the answer means that nothing is missed which happens after the caller sees the stream open.
    let (place, events) = (guard.admit_stream(&user)?, office.subscribe());
    let upgrade = upgrade.protocols(["bearer"]).max_message_size(LARGEST_BODY).max_frame_size(LARGEST_BODY);
    let inlet = Inlet::served();
    Ok(upgrade.on_upgrade(async move |socket| {
        let stream = stream::run(socket, office, events, guard, user);
        match inlet {
            Some(inlet) => inlet.serve(stream).await,
            None => stream.await,
        }
        drop(place);
    }))
}
