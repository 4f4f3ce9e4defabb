//! `/metrics` for Prometheus, `/health` for a supervisor, and `/trace` for whoever asks why a slot was slow.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::http::{StatusCode, header};
use axum::{Router, routing::get};
use hyper::server::conn::http1;
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use prometheus_client::registry::Registry;
use qm_market::Slot;
use tokio::net::TcpListener;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use crate::Traces;
use crate::connect::bind;
use crate::threads::Threads;

/// Fine, or what is wrong.
pub type Health = Result<(), String>;

const MAX_CONNECTIONS: usize = 64;
/// For a request and its answer.
const PATIENCE: Duration = Duration::from_secs(10);
const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// Serves them over plain HTTP for as long as the process lives.
pub fn serve_monitor(
    address: &str,
    registry: Registry,
    traces: Traces,
    health: impl Fn() -> Health + Clone + Send + Sync + 'static,
) -> io::Result<()> {
    let runtime = &Threads::shared()?.bulk;
    let listener = bind(runtime, address)?;
    let registry = Arc::new(registry);
    let metrics = move || async move {
        let mut text = String::new();
        let encoded = prometheus_client::encoding::text::encode(&mut text, &registry);
        encoded.map(|()| ([(header::CONTENT_TYPE, OPEN_METRICS)], text)).map_err(|_| StatusCode::INTERNAL_SERVER_ERROR)
    };
    let health = move || async move {
        health().map(|()| "ok\n").map_err(|problem| (StatusCode::SERVICE_UNAVAILABLE, problem + "\n"))
    };
    let trace = move || async move {
        let rows = traces.since(Slot(0)).into_iter().map(|(slot, step, ms)| format!("{},{step},{ms}\n", slot.0));
        "slot,step,ms\n".to_owned() + &rows.collect::<String>()
    };
    let routes =
        Router::new().route("/metrics", get(metrics)).route("/health", get(health)).route("/trace", get(trace));
    runtime.spawn(serve(listener, routes));
    Ok(())
}

/// One request for each connection. If there are too many, the oldest makes way.
async fn serve(listener: TcpListener, routes: Router) {
    let mut open = VecDeque::<JoinHandle<_>>::new();
    loop {
        let Ok((socket, _)) = listener.accept().await else {
            sleep(Duration::from_millis(100)).await;
            continue;
        };
        open.retain(|task| !task.is_finished());
        if open.len() == MAX_CONNECTIONS
            && let Some(oldest) = open.pop_front()
        {
            oldest.abort();
            _ = oldest.await;
        }
        let service = TowerToHyperService::new(routes.clone());
        let answer = http1::Builder::new().keep_alive(false).serve_connection(TokioIo::new(socket), service);
        open.push_back(tokio::spawn(timeout(PATIENCE, answer)));
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpStream;

    use super::*;

    #[tokio::test]
    async fn idle_callers_are_hung_up_on_and_keep_nobody_from_an_answer() {
        let address = crate::tests::free_address();
        serve_monitor(&address, Registry::default(), Traces::default(), || Ok(())).unwrap();
        let mut callers = Vec::new();
        for _ in 0..=MAX_CONNECTIONS {
            callers.push(TcpStream::connect(&address).await.unwrap());
        }
        callers[MAX_CONNECTIONS].write_all(b"GET /health HTTP/1.1\r\n\r\n").await.unwrap();
        let mut answer = String::new();
        for caller in [0, MAX_CONNECTIONS] {
            timeout(6 * PATIENCE, callers[caller].read_to_string(&mut answer)).await.unwrap().unwrap();
        }
        assert!(answer.ends_with("ok\n"));
    }
}
