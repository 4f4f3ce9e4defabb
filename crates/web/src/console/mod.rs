//! The public console. It follows the ledger through the relays as anyone may, checks every block, and holds no secret.

mod chronicle;
mod reader;

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use axum::extract::{Path, State};
use axum::http::header;
use axum::response::IntoResponse;
use axum::{Json, Router, middleware, routing::get};
use qm_api::{Code, Problem};
use qm_audit::{Clerk, Dossier};
use qm_net::{Halted, Meter, Settings, Shell};
use qm_primitives::{SigningKey, Time};
use qm_protocol::{Endpoint, Recipient, Venue};
use tracing::warn;

use self::chronicle::Chronicle;
use self::reader::{Read, Reader};
use crate::http::pages;

const WAITING_DOSSIERS: usize = 256;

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
                get(async |State(console): State<Self>| {
                    Json(console.chronicle().overview(Time::now())).into_response()
                }),
            )
            .route("/genesis.json", get(genesis))
            .route("/evidence/{name}", get(evidence))
            .with_state(self.clone())
            .merge(pages::console())
            .layer(middleware::map_response(pages::confine))
    }

    /// Follows the ledger until it is dropped, and tells `on_block` each height. Older evidence comes from `archives`.
    pub async fn follow(
        &self,
        archives: Vec<Endpoint>,
        new_relays: qm_protocol::NewRelays,
        meter: Meter,
        on_block: impl Fn(u64),
    ) -> Halted {
        let settings =
            Settings { meter, ..Settings::new(SigningKey::from_seed(&rand::random()), &self.venue, Recipient::Reader) };
        let mut reader = match Shell::start(Reader::new(self.venue.clone(), archives, new_relays), settings) {
            Ok(reader) => reader,
            Err(error) => return Halted(error.to_string()),
        };
        // Checking a wrong tape replays its making, which takes a while.
        let (console, (to_check, unchecked)) = (self.clone(), std::sync::mpsc::sync_channel(WAITING_DOSSIERS));
        std::thread::spawn(move || unchecked.into_iter().for_each(|dossier| console.file(&dossier)));
        let mut clerk = Clerk::new(&self.venue);
        loop {
            let dossiers = match reader.report().await {
                Ok(Read::Block(read)) => {
                    let (block, ledger) = *read;
                    on_block(ledger.height());
                    self.chronicle().read(&block.certificate.header, ledger);
                    clerk.observe(&block)
                }
                Ok(Read::Evidence(dossier)) => vec![*dossier],
                Err(halted) => return halted,
            };
            // An archive will offer again whatever there is no room for.
            dossiers.into_iter().for_each(|dossier| _ = to_check.try_send(dossier));
        }
    }

    fn file(&self, dossier: &Dossier) {
        if self.chronicle().has_evidence(&dossier.slashing) {
            return;
        }
        match dossier.verify(&self.venue) {
            Ok(_) => self.chronicle().file(dossier, dossier.explain(&self.venue)),
            Err(error) => {
                warn!(%error, "the evidence of a slashing is incomplete or false: an archive may have it whole")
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
