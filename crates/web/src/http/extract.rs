//! Reads bodies and queries, with errors that say where they are wrong.

use axum::extract::{FromRequest, FromRequestParts, Query, Request};
use axum::http::request::Parts;
use axum::{body::Bytes, middleware::Next, response::Response};
use qm_api::{Code, Problem};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use utoipa::IntoParams;

use super::serve::PATIENCE;

pub const LARGEST_BODY: usize = 64 << 10;
const LARGEST_PAGE: usize = 1000;

/// A JSON body, whatever its content type is said to be.
pub struct Body<T>(pub T);

impl<T: DeserializeOwned, S: Sync> FromRequest<S> for Body<T> {
    type Rejection = Problem;

    async fn from_request(request: Request, _: &S) -> Result<Self, Problem> {
        parse(&read(request.into_body()).await?).map(Self)
    }
}

/// Reads the body before anything can refuse the request. A connection with a body left unread has to be closed, and
/// its caller would see a broken pipe in place of the reason.
pub async fn read_first(request: Request, next: Next) -> Result<Response, Problem> {
    let (head, body) = request.into_parts();
    Ok(next.run(Request::from_parts(head, read(body).await?.into())).await)
}

pub async fn read(body: axum::body::Body) -> Result<Bytes, Problem> {
    let slow =
        |_| Code::TooSlow.because(format!("the body did not come within {PATIENCE:?}: check its Content-Length"));
    let large = |_| Code::Malformed.because(format!("the body must come whole, and be under {LARGEST_BODY} bytes"));
    tokio::time::timeout(PATIENCE, axum::body::to_bytes(body, LARGEST_BODY)).await.map_err(slow)?.map_err(large)
}

/// Reads a body, or a message on a stream.
pub fn parse<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Problem> {
    let not_json = |error| Code::Malformed.because(format!("that is not JSON: {error}"));
    let bytes = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(bytes);
    // The reader would take a list for the fields in their order.
    if bytes.trim_ascii_start().starts_with(b"[") {
        return Err(Code::Malformed.because("send one JSON object at a time, and not a list"));
    }
    let mut reader = serde_json::Deserializer::from_slice(bytes);
    let value = serde_path_to_error::deserialize(&mut reader).map_err(|error| match error.inner().is_data() {
        true if error.inner().to_string().contains("`, expected a string") => {
            Code::Malformed.because(format!("{error}. Put it in quotes, as a price is never rounded"))
        }
        true => Code::Malformed.because(format!("{error}. /openapi.json describes each field")),
        false => not_json(error.into_inner()),
    })?;
    reader.end().map(|()| value).map_err(not_json)
}

/// A query string.
pub struct Options<T>(pub T);

impl<T: DeserializeOwned, S: Sync> FromRequestParts<S> for Options<T> {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Problem> {
        Query::try_from_uri(&parts.uri)
            .map(|Query(it)| Self(it))
            .map_err(|error| Code::Malformed.because(error.body_text()))
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Page {
    /// Only those with lower numbers.
    pub before: Option<u64>,
    /// How many: 100 unless this says otherwise, and 1000 at most.
    #[serde(default, deserialize_with = "at_most_a_page")]
    count: Option<usize>,
    /// Answer with what there is, though the daemon has yet to read slots that may add to it.
    #[serde(default)]
    pub partial: bool,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct List {
    /// Answer with what there is, though the daemon has yet to read slots that may add to it.
    #[serde(default)]
    pub partial: bool,
}

/// A page that was cut short would pass for the last.
fn at_most_a_page<'de, D: serde::Deserializer<'de>>(query: D) -> Result<Option<usize>, D::Error> {
    match usize::deserialize(query)? {
        count @ ..=LARGEST_PAGE => Ok(Some(count)),
        _ => Err(serde::de::Error::custom(format!("ask for {LARGEST_PAGE} at most, and for the rest with `before`"))),
    }
}

impl Page {
    pub fn count(&self) -> usize {
        self.count.unwrap_or(100)
    }
}
