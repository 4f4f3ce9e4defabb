//! Refuses a query or a body on a path that takes none, as the call would do something other than was meant.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::Method;
use axum::{middleware::Next, response::Response};
use qm_api::{Code, Problem};
use utoipa::openapi::path::ParameterIn;
use utoipa::openapi::{PathItem, RefOr};

use super::extract::read;

/// No body keeps these from acting, as none can stop less than was meant. A pull takes its scope from one.
const BRAKES: [&str; 5] = ["/halt", "/pull", "/cancel", "/stop", "/revoke"];

/// Goes by the daemon's own description of its paths. One that takes a query or a body refuses unknown fields by itself.
pub async fn refuse_extras(
    State(paths): State<Arc<BTreeMap<String, PathItem>>>,
    request: Request,
    next: Next,
) -> Result<Response, Problem> {
    let (head, body) = request.into_parts();
    let path = head.uri.path();
    let operation = paths.iter().find(|(pattern, _)| fits(pattern, path)).and_then(|(_, item)| match head.method {
        Method::POST => item.post.as_ref(),
        Method::DELETE => item.delete.as_ref(),
        _ => item.get.as_ref(),
    });
    let mut parameters = operation.iter().flat_map(|operation| operation.parameters.iter().flatten());
    let listed = parameters.find_map(|listed| match listed {
        RefOr::T(parameter) if parameter.parameter_in == ParameterIn::Query => Some(&parameter.name),
        _ => None,
    });
    let is_brake = head.method == Method::POST && BRAKES.iter().any(|brake| path.ends_with(brake));
    let takes_body = is_brake || operation.is_some_and(|operation| operation.request_body.is_some());
    let body = read(body).await?;
    let has_body = body.trim_ascii() != b"null" && body.iter().any(u8::is_ascii_alphanumeric);
    let query = head.uri.query().unwrap_or_default();
    let advice = match listed {
        None if !query.is_empty() => format!("takes no query, and was given {query:.64}"),
        Some(name) if has_body && !takes_body => format!("takes no body, but a query such as ?{name}=..."),
        None if has_body && !takes_body => "takes no body".into(),
        _ => return Ok(next.run(Request::from_parts(head, body.into())).await),
    };
    Err(Code::Malformed.because(format!("that path {advice}: see /openapi.json. Nothing was done")))
}

fn fits(pattern: &str, path: &str) -> bool {
    let mut pairs = pattern.split('/').zip(path.split('/'));
    pattern.split('/').count() == path.split('/').count()
        && pairs.all(|(listed, given)| listed == given || listed.starts_with('{'))
}
