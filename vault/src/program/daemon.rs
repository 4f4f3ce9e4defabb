//! `quillmark-vault run`: a member's daemon. It stores nothing, so it can be killed at any moment.
//!
//! It holds its auditor's view against the chain's final blocks, signs what both bear out, and serves those signatures.
//! Beside that, a [`Carrier`] fetches the other members', and brings them.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use alloy::signers::local::PrivateKeySigner;
use anyhow::{Context, Result};
use axum::Router;
use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::get;
use qm_vault::chain::{Node, OnChain};
use qm_vault::{ChainView, FinalArrivals, Hold, Signed, VaultId, decide};
use serde_json::json;
use tokio::net::TcpListener;

use crate::carrier::Carrier;
use crate::folder::Folder;
use crate::{log, status};

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// An auditor that is at one slot for so long has found a gap or a false proof there.
const AUDIT_IS_STUCK: Duration = Duration::from_secs(60);

#[derive(Clone, Default)]
struct Shared(Arc<Mutex<Latest>>);

#[derive(Default)]
struct Latest {
    vault: Option<OnChain>,
    signed: Arc<Vec<Signed>>,
    /// The same, one to a line.
    served: axum::body::Bytes,
    /// The signer's, and the carrier's. The first are `None` until it has looked.
    troubles: [Option<Vec<String>>; 2],
}

impl Shared {
    fn latest(&self) -> MutexGuard<'_, Latest> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn note(&self, whose: usize, troubles: Vec<String>) {
        let before = self.latest().troubles[whose].replace(troubles.clone()).unwrap_or_default();
        troubles.iter().filter(|it| !before.contains(it)).for_each(|it| log(json!({ "trouble": it })));
        before.iter().filter(|it| !troubles.contains(it)).for_each(|it| log(json!({ "over": it })));
    }
}

struct Signer {
    folder: Folder,
    key: PrivateKeySigner,
    node: Node,
    id: VaultId,
    known: FinalArrivals,
    /// The unverified slot that holds something up, and since when.
    awaited: Option<(u64, Instant)>,
    shared: Shared,
}

pub async fn listen(folder: &Folder) -> Result<TcpListener> {
    let listen = folder.config()?.listen.context("vault.toml must say where to `listen`")?;
    TcpListener::bind(&listen).await.with_context(|| format!("cannot listen on {listen}"))
}

/// Only bad settings end it. It waits for a chain node, an auditor or a peer that is away.
pub async fn run(folder: Folder, listener: TcpListener) -> Result<()> {
    let (config, key, id, shared) = (folder.config()?, folder.key()?, folder.vault_id()?, Shared::default());
    log(json!({ "member": key.address(), "vault": id, "listens": listener.local_addr()? }));
    let turn = Duration::from_secs(config.turn_seconds.into());
    let (node, mut carrier) = (config.node()?, Carrier::new(key.clone(), config.peers, turn)?);
    let mut signer =
        Signer { folder, key, node, id, known: FinalArrivals::default(), awaited: None, shared: shared.clone() };
    let signing = async {
        loop {
            let troubles = signer.look().await.unwrap_or_else(|error| {
                signer.serve(Vec::new());
                vec![format!("{error:#}")]
            });
            shared.note(0, troubles);
            tokio::time::sleep(LOOK_EVERY).await;
        }
    };
    let carrying = async {
        loop {
            tokio::time::sleep(LOOK_EVERY).await;
            let (vault, own) =
                { Some(shared.latest()).map(|it| (it.vault.clone(), it.signed.clone())).unwrap_or_default() };
            let Some(vault) = vault else { continue };
            let failure =
                carrier.round(&vault, &own).await.err().map(|error| format!("cannot bring payments: {error:#}"));
            shared.note(1, failure.into_iter().chain(carrier.peers.alarms()).collect());
        }
    };
    let signed = get(async |State(shared): State<Shared>| shared.latest().served.clone());
    let routes = Router::new().route("/signed", signed).route("/health", get(health)).with_state(shared.clone());
    tokio::select! {
        failed = axum::serve(listener, routes).into_future() => Ok(failed?),
        never = signing => never,
        never = carrying => never,
    }
}

async fn health(State(shared): State<Shared>) -> (StatusCode, String) {
    let [signers, carriers] = shared.latest().troubles.clone();
    let troubles = [signers.unwrap_or(vec!["it is starting".into()]), carriers.unwrap_or_default()].concat();
    if troubles.is_empty() {
        (StatusCode::OK, "ok\n".into())
    } else {
        (StatusCode::SERVICE_UNAVAILABLE, troubles.join("\n") + "\n")
    }
}

impl Signer {
    /// Gives what a person should know of.
    async fn look(&mut self) -> Result<Vec<String>> {
        // A node may come back on another chain.
        let vault = self.node.vault(self.id).await?;
        let (ledger, age) = self.folder.ledger()?;
        let view = vault.view(&mut self.known, &ledger).await?;
        self.folder.write_chain_view(&ChainView::new(self.id, &ledger, &view))?;

        let (decision, before) = (decide(&ledger, &view), self.shared.latest().signed.clone());
        let before = HashMap::<_, _>::from_iter(before.iter().map(|it| (&it.statement, it)));
        let sign = |statement| match before.get(&statement) {
            Some(&signed) => signed.clone(),
            None => {
                log(json!({ "what": statement, "state": "signed" }));
                qm_vault::Statement::sign(statement, self.id, &self.key)
            }
        };
        self.serve(decision.statements.into_iter().map(sign).collect());
        self.shared.latest().vault = Some(vault.clone());
        let mut alarms = status::alarms(&vault, Some(self.key.address())).await?;
        let awaited = decision.holds.contains(&Hold::Unaudited(ledger.vouched_before)).then_some(ledger.vouched_before);
        self.awaited = awaited.map(|slot| self.awaited.filter(|it| it.0 == slot).unwrap_or((slot, Instant::now())));
        if let Some((slot, _)) = self.awaited.filter(|(_, since)| since.elapsed() > AUDIT_IS_STUCK) {
            alarms.push(format!(
                "payments wait, as the auditor does not vouch for slot {slot}: see `quillmark audit show`"
            ));
        }
        Ok([status::of_audit(&vault, &decision.holds, age).await?, alarms].concat())
    }

    fn serve(&self, signed: Vec<Signed>) {
        let served = String::from_iter(signed.iter().map(|it| json!(it).to_string() + "\n"));
        let mut latest = self.shared.latest();
        (latest.signed, latest.served) = (Arc::new(signed), served.into());
    }
}
