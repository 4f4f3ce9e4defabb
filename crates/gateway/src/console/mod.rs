//! The public console. It follows the ledger through the relays as anyone may, checks every block, and holds no secret.

mod chronicle;
mod reader;

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use axum::extract::{Path, State};
use axum::http::header;
use axum::response::IntoResponse;
use axum::{Json, Router, middleware, routing::get};
use qm_audit::Clerk;
use qm_net::{Halted, Meter, Settings, Shell};
use qm_primitives::SigningKey;
use qm_protocol::Venue;
use tracing::warn;

use self::chronicle::Chronicle;
use self::reader::{Read, Reader};
use crate::http::pages;
use crate::{Code, Problem};

/// What the pages show. Clones share it.
#[derive(Clone)]
pub struct Console {
    venue: Arc<Venue>,
    chronicle: Arc<Mutex<Chronicle>>,
}

impl Console {
    /// One that has read nothing yet.
    pub fn new(venue: Arc<Venue>) -> Self {
        Self { chronicle: Arc::new(Mutex::new(Chronicle::new(&venue))), venue }
    }

    /// The pages, and the JSON behind them.
    pub fn routes(&self) -> Router {
        Router::new()
            .route(
                "/v1/overview",
                get(async |State(console): State<Self>| Json(console.chronicle().overview()).into_response()),
            )
            .route("/genesis.json", get(genesis))
            .route("/evidence/{name}", get(evidence))
            .with_state(self.clone())
            .merge(pages::console())
            .layer(middleware::map_response(pages::confine))
    }

    /// Follows the ledger until it is dropped, and tells `on_block` each height.
    pub async fn follow(&self, meter: Meter, on_block: impl Fn(u64)) -> Halted {
        let settings = Settings { meter, ..Settings::new(SigningKey::from_seed(&rand::random()), self.venue.id) };
        let mut reader = match Shell::start(Reader::new(self.venue.clone()), settings) {
            Ok(reader) => reader,
            Err(error) => return Halted(error.to_string()),
        };
        let mut clerk = Clerk::new(&self.venue);
        loop {
            let Read { block, ledger } = match reader.report().await {
                Ok(read) => *read,
                Err(halted) => return halted,
            };
            self.chronicle().read(&block.certificate.header, &ledger);
            on_block(ledger.height());
            for dossier in clerk.observe(&block) {
                // Checking a wrong tape replays its making, which takes a while.
                let console = self.clone();
                tokio::task::spawn_blocking(move || match dossier.verify(&console.venue) {
                    Ok(_) => console.chronicle().file(&dossier, dossier.explain(&console.venue)),
                    Err(error) => warn!(%error, "this console did not see enough of the ledger to show a slashing"),
                });
            }
        }
    }

    fn chronicle(&self) -> MutexGuard<'_, Chronicle> {
        self.chronicle.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

async fn genesis(State(console): State<Console>) -> impl IntoResponse {
    ([(header::CONTENT_TYPE, "application/json")], console.chronicle().genesis())
}

async fn evidence(State(console): State<Console>, Path(name): Path<String>) -> Result<impl IntoResponse, Problem> {
    let bytes =
        console.chronicle().evidence(&name).ok_or_else(|| Code::NotFound.because("no evidence has that name"))?;
    Ok(([(header::CONTENT_DISPOSITION, "attachment")], bytes))
}
