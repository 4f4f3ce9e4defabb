//! Who may call, and how often.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use axum::extract::{Request, State};
use axum::http::{HeaderMap, HeaderName, Method, header, uri::Authority};
use axum::{middleware::Next, response::Response};
use qm_account::caller::Caller;
use qm_account::doors;
use qm_account::{Role, Token, User, Users};
use qm_api::{Code, Problem, RuleSet};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

use super::extract::{LARGEST_BODY, parse};

pub(super) const CALLS_A_SECOND: u32 = 200;
const OWNERS_STREAMS: usize = 64;
const NAMED_STREAMS: usize = 8;

/// Who may call a daemon.
pub struct Access {
    /// What they must show: this, which lasts,
    pub token: Token,
    /// or this, which is good only until the daemon stops,
    pub pass: Token,
    /// or one of these.
    pub users: Users,
    /// The names that they may call it by, besides `localhost` and any IP address.
    pub names: Vec<String>,
}

pub(super) struct Guard {
    access: Access,
    /// When each user's calls so far would have been made, at the allowed rate. It may run a second ahead.
    paid_until: Mutex<BTreeMap<String, Instant>>,
    /// Each user has places of its own, so that none can keep another out.
    streams: Mutex<BTreeMap<String, Arc<Semaphore>>>,
}

impl Guard {
    pub fn new(access: Access) -> Arc<Self> {
        Arc::new(Self { access, paid_until: Mutex::default(), streams: Mutex::default() })
    }

    pub fn users(&self) -> &Users {
        &self.access.users
    }

    /// Counts one call against a user's rate, from when it may have come. So a pause of the daemon is no flood of its callers.
    pub fn pace(&self, user: &User) -> Result<(), Problem> {
        let (mut all, now) = (self.paid_until.lock().unwrap_or_else(PoisonError::into_inner), Instant::now());
        let came = doors::came();
        let paid_until = all.entry(user.name.clone()).or_insert(came);
        if *paid_until >= now + Duration::from_secs(1) {
            let advice =
                format!("over {CALLS_A_SECOND} calls a second: nothing was done, so slow down, or use /v1/stream");
            return Err(Code::TooMany.because(advice));
        }
        *paid_until = came.max(*paid_until) + Duration::from_secs(1) / CALLS_A_SECOND;
        Ok(())
    }

    pub fn admit_stream(&self, user: &User) -> Result<OwnedSemaphorePermit, Problem> {
        let most = if user.role == Role::Owner { OWNERS_STREAMS } else { NAMED_STREAMS };
        let mut all = self.streams.lock().unwrap_or_else(PoisonError::into_inner);
        let places = all.entry(user.name.clone()).or_insert_with(|| Semaphore::new(most).into());
        let full = |_| Code::TooMany.because(format!("{} has {most} streams open: close one", user.name));
        places.clone().try_acquire_owned().map_err(full)
    }
}

/// Marks rules that have been let past a bound for the sake of their stops. The others get this refusal.
#[derive(Clone)]
pub(super) struct OnlyStops(pub Problem);

/// Lets a pull, a halt, a cancel, a revocation, or a look at what there is to stop past a `bound`. Those are needed when the owner's own program has
/// run away, so no bound that such a program can reach applies to them.
pub(super) async fn spare_brakes(request: Request, bound: Result<(), Problem>) -> Result<Request, Problem> {
    let Err(refusal) = bound else { return Ok(request) };
    let (mut head, body) = request.into_parts();
    let Ok(body) = axum::body::to_bytes(body, LARGEST_BODY).await else { return Err(refusal) };
    let is_spared = match (&head.method, head.uri.path()) {
        (&Method::GET, "/v1/working" | "/v1/parents") => true,
        (&Method::POST, "/v1/rules") => {
            head.extensions.insert(OnlyStops(refusal.clone()));
            parse(&body).is_ok_and(|rules: RuleSet| rules.rule.iter().any(|rule| !rule.has_fills()))
        }
        (method, path) => is_brake(method, path),
    };
    if is_spared { Ok(Request::from_parts(head, body.into())) } else { Err(refusal) }
}

fn is_brake(method: &Method, path: &str) -> bool {
    method == Method::POST
        && matches!(
            Vec::from_iter(path.split('/'))[..],
            ["", "v1", "pull" | "halt" | "cancel"]
                | ["", "v1", "orders" | "parents", _, "stop" | "cancel"]
                | ["", "v1", "tokens", _, "revoke"]
        )
}

/// Who may make a call, besides the owner.
fn roles(method: &Method, path: &str) -> &'static [Role] {
    match (method, &Vec::from_iter(path.split('/').skip(2))[..]) {
        (&Method::GET, ["status" | "me"]) => &[Role::Read, Role::Trade, Role::Halt],
        (&Method::GET, ["tokens"]) => &[],
        (&Method::GET, _) | (&Method::POST, ["preview"]) => &[Role::Read, Role::Trade],
        (&Method::POST, ["halt" | "pull"]) => &[Role::Trade, Role::Halt],
        (&Method::POST, ["orders" | "parents", ..] | ["cancel" | "rules"]) => &[Role::Trade],
        _ => &[],
    }
}

fn text(headers: &HeaderMap, name: HeaderName) -> Option<&str> {
    headers.get(name).map(|value| value.to_str().unwrap_or_default())
}

pub(super) async fn check_site(
    State(guard): State<Arc<Guard>>,
    request: Request,
    next: Next,
) -> Result<Response, Problem> {
    let host = text(request.headers(), header::HOST).unwrap_or_default();
    // Only a name can be rebound, so any address will do.
    let is_ours = host.parse::<Authority>().is_ok_and(|authority| {
        let name = authority.host().trim_matches(['[', ']']);
        let mut names = guard.access.names.iter().map(String::as_str).chain(["localhost"]);
        name.parse::<IpAddr>().is_ok() || names.any(|ours| ours.eq_ignore_ascii_case(name))
    });
    if !is_ours {
        return Err(
            Code::Forbidden.because("call the daemon by its address, or start it with --host-name and this name")
        );
    }
    let origin = text(request.headers(), header::ORIGIN);
    if origin.is_some_and(|origin| origin.split_once("://").is_none_or(|(_, site)| site != host)) {
        return Err(
            Code::Forbidden.because("pages of other sites may not call: use the daemon's own, or send no Origin")
        );
    }
    Ok(next.run(request).await)
}

/// A kill switch may close its socket as soon as it has written, and is then nobody's. So it can still stop the trading.
async fn check_caller(users: &Users, user: &User, request: Request) -> Result<Request, Problem> {
    // A request that came by no socket is the embedder's own.
    let Some(caller) = request.extensions().get::<Caller>() else { return Ok(request) };
    let checked = users.check_caller(user, caller);
    if matches!(caller, Caller::Unknown(_))
        && request.method() == Method::POST
        && !request.uri().path().starts_with("/v1/tokens")
    {
        return spare_brakes(request, checked).await;
    }
    checked.map(|()| request)
}

/// Calls without the token do not count against the rate, so they cannot use it up.
pub(super) async fn check_token(
    State(guard): State<Arc<Guard>>,
    request: Request,
    next: Next,
) -> Result<Response, Problem> {
    let bearer = text(request.headers(), header::AUTHORIZATION).and_then(|it| it.split_once(' '));
    // A browser can set no other header on a WebSocket.
    let protocols = text(request.headers(), header::SEC_WEBSOCKET_PROTOCOL).and_then(|it| it.split_once(','));
    let shown = bearer.or(protocols).filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"));
    let advice =
        "send `Authorization: Bearer <token>`, with the contents of the file `pass` or `token` in the daemon's folder";
    let (_, shown) = shown.ok_or_else(|| Code::Unauthorized.because(format!("there is no token: {advice}")))?;
    let user = guard.users().identify(shown.trim(), &[&guard.access.token, &guard.access.pass]);
    let is_lasting = !guard.access.pass.is(shown.trim());
    let user = user.ok_or_else(|| Code::Unauthorized.because(format!("the token is wrong: {advice}")))?;
    let request = if is_lasting { check_caller(guard.users(), &user, request).await? } else { request };
    let is_brake = is_brake(request.method(), request.uri().path());
    guard.users().check_for(&user, is_brake)?;
    user.check(roles(request.method(), request.uri().path()))?;
    let mut request = spare_brakes(request, guard.pace(&user)).await?;
    request.extensions_mut().insert(user.clone());
    request.extensions_mut().insert(guard.clone());
    let only_reads = request.method() == Method::GET;
    let response = next.run(request).await;
    // It may have waited for news, and its token have been revoked meanwhile.
    if only_reads {
        guard.users().check(&user)?;
    } else if let Err(Problem { code: Code::NotReady, message }) = guard.users().check(&user)
        && is_brake
    {
        // Even a refusal can show an order.
        return Err(Code::NotSaved
            .because(format!("it has acted on whatever it names, but its answer must wait, as {message}")));
    }
    Ok(response)
}
