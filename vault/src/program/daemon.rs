//! `quillmark-vault run`: a member's daemon. It needs nothing that it has stored, so it can be killed at any moment.
//!
//! It holds its auditor's view against the chain's final blocks, signs what both bear out, and serves those signatures.
//! Beside that, a [`Carrier`] fetches the other members', and brings them.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use alloy::primitives::Address;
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
use crate::folder::{Folder, Genesis, Views};
use crate::status::PAYMENTS_WAIT;
use crate::tokens::{Catalog, Listed};
use crate::{log, status};

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// A wait for one slot or one arrival that lasts so long will not end by itself.
const IS_STUCK: Duration = Duration::from_secs(60);
/// While no arrival waits to be taken.
const READ_TOKENS_EVERY: Duration = Duration::from_secs(5);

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
    genesis: Genesis,
    known: FinalArrivals,
    addresses: BTreeMap<String, Address>,
    /// The vault's, and when they were read.
    tokens: (Vec<Listed>, Option<Instant>),
    /// What holds something up, and since when.
    awaited: Option<(Hold, Instant)>,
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
    let (node, mut carrier) = (config.node()?, Carrier::new(folder.clone(), key.clone(), config.peers, turn)?);
    let genesis = folder.genesis()?;
    let (known, addresses, tokens) = (FinalArrivals::default(), config.tokens, Default::default());
    let mut signer =
        Signer { folder, key, node, id, genesis, known, addresses, tokens, awaited: None, shared: shared.clone() };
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
            let failure = carrier.round(&vault, &own).await.err().map(|error| format!("{PAYMENTS_WAIT}, as {error:#}"));
            shared.note(1, failure.into_iter().chain(carrier.alarms()).collect());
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
        let views = self.folder.views(&vault, &mut self.known).await?;
        let (decision, before) = (decide(&views.ledger, &views.vault), self.shared.latest().signed.clone());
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

        // A token that cannot be read holds up deposits, and no payment.
        let mut alarms = self.witness(&vault, &views).await.unwrap_or_else(|error| vec![format!("{error:#}")]);
        alarms.extend(status::alarms(&vault, Some(self.key.address())).await?);
        let awaited =
            decision.holds.iter().copied().find(|&hold| hold != Hold::NotBegun && status::is_a_wait(&hold, views.age));
        self.awaited = awaited.map(|hold| self.awaited.filter(|it| it.0 == hold).unwrap_or((hold, Instant::now())));
        if let Some((hold, _)) = self.awaited.filter(|(_, since)| since.elapsed() > IS_STUCK) {
            alarms.push(match hold {
                Hold::Unaudited(slot) => {
                    format!(
                        "{PAYMENTS_WAIT}, as the auditor does not vouch for slot {slot}: see `quillmark audit show`"
                    )
                }
                hold => format!("{PAYMENTS_WAIT}, as {hold}"),
            });
        }
        Ok([status::of_audit(&self.tokens.0, &decision.holds, views.age), alarms].concat())
    }

    /// Tells its auditor what is final, and gives what is wrong with the tokens.
    async fn witness(&mut self, vault: &OnChain, Views { ledger, vault: view, .. }: &Views) -> Result<Vec<String>> {
        let has_news = view.arrivals.len() as u64 > ledger.taken;
        if has_news || self.tokens.1.is_none_or(|read| read.elapsed() > READ_TOKENS_EVERY) {
            self.tokens = (Listed::all(vault).await?, Some(Instant::now()));
        }
        let (tokens, catalog) = (&self.tokens.0, Catalog::of_member(&self.genesis, ledger, self.addresses.clone()));
        let mut told = ChainView::new(self.id, ledger, view);
        if ledger.assets.is_some() {
            // A blank place may be given to another asset before the ledger takes the deposit.
            let untied = tokens.iter().filter(|it| catalog.place_of(it).is_none() || catalog.check(it).is_err());
            let names = tokens.iter().skip(1).map(|it| catalog.name(it));
            told = told.with_tokens(names.collect(), untied.map(|it| it.holding).collect());
        }
        self.folder.replace("chain-view.json", &told)?;
        Ok(tokens.iter().filter_map(|it| Some(catalog.check(it).err()?.to_string())).collect())
    }

    fn serve(&self, signed: Vec<Signed>) {
        let served = String::from_iter(signed.iter().map(|it| json!(it).to_string() + "\n"));
        let mut latest = self.shared.latest();
        (latest.signed, latest.served) = (Arc::new(signed), served.into());
    }
}
