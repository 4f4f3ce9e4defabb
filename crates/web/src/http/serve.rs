//! Takes connections, with a bound on how many there are and on how long each may idle.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::future::poll_fn;
use std::io::{self, ErrorKind};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::middleware::{Next, from_fn};
use axum::{Router, extract::Request, response::Response};
use futures_util::FutureExt;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use qm_account::caller::Caller;
use qm_account::doors::{Doors, Inlet};
use qm_account::sockets::is_one_too_many;
use qm_api::{Code, Problem};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};
use tracing::warn;

use super::extract::read_first;
use super::guard::spare_brakes;
use super::half_close::{Posting, Reader};

const MAX_CONNECTIONS: usize = 512;
/// For a request's head, for its body, and for a stream to take a message.
pub(super) const PATIENCE: Duration = Duration::from_secs(5);
/// A connection is then asked to end, and has as long again. That frees those whose callers never read.
const LIFE: Duration = Duration::from_secs(60);
/// Connections beyond the bound get one request each. A new one takes the place of the oldest, so that a pull or a stop gets in.
pub(super) const TURNING_AWAY: usize = 64;

/// Listens, or says what to change.
pub async fn listen(address: &str) -> io::Result<TcpListener> {
    listen_as("--listen", address).await
}

/// The same, for an address that some other option gave.
pub async fn listen_as(option: &str, address: &str) -> io::Result<TcpListener> {
    TcpListener::bind(address).await.map_err(|error| {
        let advice = match error.kind() {
            ErrorKind::AddrInUse => format!("the port is in use: stop what has it, or choose another with {option}"),
            _ => format!("{error}: give {option} an address of this machine and a port, such as 127.0.0.1:7700"),
        };
        io::Error::new(error.kind(), format!("cannot listen on {address}: {advice}"))
    })
}

/// Serves until it is dropped.
pub async fn serve(listener: TcpListener, routes: Router) -> Infallible {
    serve_doors(listener, routes, Arc::default()).await
}

/// The same for a daemon, whose `doors` then know which calls may be older than a brake.
pub async fn serve_doors(listener: TcpListener, routes: Router, doors: Arc<Doors>) -> Infallible {
    serve_up_to(MAX_CONNECTIONS, listener, routes, doors).await
}

pub(super) async fn serve_up_to(
    connections: usize,
    listener: TcpListener,
    routes: Router,
    doors: Arc<Doors>,
) -> Infallible {
    let crowded = routes.clone().layer(from_fn(only_brakes)).layer(from_fn(read_first));
    let (routes, room) = (routes.layer(from_fn(read_first)), Arc::new(Semaphore::new(connections)));
    let mut turning_away = VecDeque::<JoinHandle<()>>::new();
    let queue = doors.inlet();
    loop {
        let accepted = poll_fn(|context| queue.poll(|| listener.poll_accept(context))).await;
        match accepted.map(|(socket, _)| (queue.accepted(&socket), socket)) {
            Ok((inlet, socket)) => match room.clone().try_acquire_owned() {
                Ok(place) if !is_one_too_many(&socket) => {
                    let routes = routes.clone();
                    tokio::spawn(async move {
                        converse(socket, inlet, routes, true).await;
                        drop(place);
                    });
                }
                _ => {
                    turning_away.retain(|task| !task.is_finished());
                    turning_away.push_back(tokio::spawn(converse(socket, inlet, crowded.clone(), false)));
                    if turning_away.len() > TURNING_AWAY {
                        turning_away.pop_front().inspect(JoinHandle::abort);
                    }
                    // It is read before a queue of later ones can push it out.
                    tokio::task::yield_now().await;
                }
            },
            Err(error) => {
                warn!(%error, "cannot take a connection");
                sleep(Duration::from_millis(100)).await;
            }
        }
    }
}

async fn only_brakes(request: Request, next: Next) -> Result<Response, Problem> {
    let crowded = Code::TooMany.because(format!(
        "{MAX_CONNECTIONS} connections are open, or all that the limit on open files allows: close some"
    ));
    Ok(next.run(spare_brakes(request, Err(crowded)).await?).await)
}

/// A connection that breaks harms only its caller, so how it ended is not looked at.
async fn converse(socket: TcpStream, inlet: Arc<Inlet>, routes: Router, keep_alive: bool) {
    _ = socket.set_nodelay(true);
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(PATIENCE).max_buf_size(64 << 10).keep_alive(keep_alive);
    let (caller, routes) = (Caller::of(&socket), TowerToHyperService::new(routes));
    let ((reader, writer), posting) = (socket.into_split(), Arc::<Posting>::default());
    let socket = tokio::io::join(Reader { socket: reader, posting: posting.clone(), inlet: inlet.clone() }, writer);
    let routes = service_fn(move |mut request: Request<Incoming>| {
        request.extensions_mut().insert(caller.clone());
        let posting = posting.clone();
        posting.set(request.method() == hyper::Method::POST);
        inlet.clone().serve(routes.call(request)).inspect(move |_| posting.set(false))
    });
    let mut connection = pin!(http.serve_connection(TokioIo::new(socket), routes).with_upgrades());
    if timeout(LIFE, connection.as_mut()).await.is_err() {
        connection.as_mut().graceful_shutdown();
        _ = timeout(LIFE, connection).await;
    }
}
