//! Orders opaque blocks with commonware's Simplex, among `n` validators of which `f < n/3` may be faulty.
//!
//! Leaders take turns. A leader asks its core for a block, the others ask theirs to vet it, and three hops later it is
//! final. A validator has a block on disk before it votes to finalise it, and each vote on disk before it sends it, so
//! nothing final is lost when all lose power at once.
//!
//! A validator starts in three steps. It finds out from its peers in which views it can vote without contradicting an
//! earlier life ([`rejoin`]). It waits until its core has caught up. Only then does it start the engine that votes.
//! If too many have lost their disks for that, their operators can have them [`leap`].
//!
//! The timeouts below are the shortest. [`pace`] lengthens them all while they are too short for the disks or links. One
//! validator that is much slower than the rest stands [`aside`].

mod aside;
mod blocks;
mod clock;
mod desk;
mod door;
mod entry;
mod folder;
mod kept;
mod leap;
mod links;
mod pace;
mod patience;
mod pieces;
mod rejoin;
mod remains;
mod service;
mod storage;
mod synced;
mod witness;

use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::Duration;

use commonware_codec::DecodeExt;
use commonware_consensus::marshal::standard::Inline;
use commonware_consensus::simplex::elector::RoundRobin;
use commonware_consensus::simplex::types::{Activity, Artifact};
use commonware_consensus::simplex::{self, Floor, ForwardPolicy, SkipBudget, SkipPolicy};
use commonware_consensus::types::{Epoch, FixedEpocher, ViewDelta};
use commonware_consensus::{Reporter, Reporters, Viewable};
use commonware_cryptography::{Digestible, blake3, ed25519};
use commonware_parallel::Sequential;
use commonware_runtime::{Clock, Metrics, Network, Resolver, Spawner, Storage, Supervisor};
use commonware_utils::ordered::Set;
use commonware_utils::{NZDuration, NZUsize};
use futures::future::{Either, FutureExt, select, select_all};
use qm_primitives::{Digest, VerifyingKey};
use qm_protocol::Secrets;
use qm_protocol::ordering::{LINK_LABEL, VOTE_LABEL};
use rand_core::CryptoRng;

use aside::Aside;
use clock::Steady;
pub use desk::{Desk, Standing};
use entry::Entry;
pub use entry::{MAX_BLOCK_BYTES, Payload};
pub use kept::{Kept, final_blocks_after};
use links::Links;
pub use links::is_host;
use pace::Pace;
use patience::Patience;
use rejoin::{Entrance, Rejoin, Word};
pub use service::Service;
use storage::Partitions;
use witness::Witness;

/// How long the others wait for a leader's proposal. A dead leader costs this in each of its turns, until it is
/// skipped. It has to cover the wait for something to propose.
const LEADER_TIMEOUT: Duration = Duration::from_millis(200);
/// How long a view may take, and so what a hostile leader can cost in each of its turns. A block that takes longer is
/// not lost: the next one builds on it.
const VIEW_TIMEOUT: Duration = Duration::from_millis(500);
/// A leader that has been silent for this long is not waited for. Simplex needs it to exceed the view's timeout.
const SKIP_AFTER: Duration = Duration::from_millis(510);
/// How often a vote to give up on a view is repeated, in case a link lost it.
const RETRY: Duration = Duration::from_millis(200);
/// While it catches up, what it fetches is given twice as long after each such wait, and at most so many times as long.
const CATCH_UP_PATIENCE: Duration = Duration::from_secs(1);
const CATCH_UP_SLOWDOWN: u32 = 8;
/// The first byte of a vote to finalise, and of a finalization.
const FINALIZE: u8 = 2;
/// The validators never change.
const ONE_EPOCH: FixedEpocher = FixedEpocher::new(NonZeroU64::MAX);

type Scheme = simplex::scheme::ed25519::Scheme;
type Hash = blake3::Digest;
type Leaders = RoundRobin<blake3::Blake3>;

/// What consensus needs of commonware's runtimes: the real one, or the deterministic one in tests.
trait Runtime: Clock + CryptoRng + Metrics + Network + Resolver + Spawner + Storage {}

impl<E: Clock + CryptoRng + Metrics + Network + Resolver + Spawner + Storage> Runtime for E {}

/// One validator's place in consensus.
#[derive(Clone)]
pub struct Config {
    /// The hash of the genesis file. No vote or link is good at another venue.
    pub venue: Digest,
    /// Its identity key.
    pub secrets: Secrets,
    /// Every validator's key, and the host and port at which its consensus is reached.
    pub validators: Vec<(VerifyingKey, String, u16)>,
    /// Where to listen.
    pub listen: std::net::SocketAddr,
    /// What the names of its storage partitions start with.
    pub partition: String,
    /// Whether the disk is known to be damaged, so that nothing on it may be used.
    pub damaged: bool,
    /// Whether it has never had a final block, and so may help to make the first without a journal.
    pub founding: bool,
    /// The operator's word that the disk is its own and the latest, so that it need not wait for every peer.
    pub vouched: bool,
    /// The operator's word that too many disks are lost for consensus to go on by itself: see `leap.rs`.
    pub recover: bool,
    /// While this says so, nothing is sent or received.
    pub cut_off: Arc<dyn Fn() -> bool + Send + Sync>,
    /// Counts what it sends.
    pub meter: qm_net::Meter,
}

/// Why consensus has stopped.
#[derive(Debug, thiserror::Error)]
pub enum Stopped {
    /// The configuration cannot work.
    #[error("consensus cannot start: {0}")]
    Config(String),
    /// The port is taken, as a rule.
    #[error("consensus cannot listen on {0}")]
    Network(std::net::SocketAddr),
    /// The disk is full, failing or damaged.
    #[error("consensus cannot use its storage: {0}")]
    Storage(String),
}

type SetAside = Box<dyn FnOnce() -> std::io::Result<()> + Send>;

/// Takes part in consensus on behalf of the core behind `desk`, for as long as it can.
///
/// Files that are [damaged](Config::damaged) are given to `set_aside` once the others have gone on without them.
async fn run<E: Runtime, B: Payload>(context: E, config: Config, desk: Desk<B>, set_aside: SetAside) -> Stopped {
    // commonware reports a failing disk by panicking.
    log_storage_panics();
    let started = std::panic::AssertUnwindSafe(start(&context, &config, desk, set_aside)).catch_unwind().await;
    match started {
        Ok(Ok(stopped) | Err(stopped)) => stopped,
        Err(_) => Stopped::Storage("it could not be opened".into()),
    }
}

/// Those panics are caught, and end in [`Stopped::Storage`], so they are logged as the errors that they are.
fn log_storage_panics() {
    static ONCE: std::sync::Once = std::sync::Once::new();
    ONCE.call_once(|| {
        let usual = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            let file = panic.location().map_or("", |location| location.file());
            if ["consensus", "storage", "runtime"].iter().any(|part| file.contains(&format!("commonware-{part}-"))) {
                tracing::error!(cause = panic.payload_as_str(), "a task of consensus has failed");
            } else {
                usual(panic);
            }
        }));
    });
}

async fn start<E: Runtime, B: Payload>(
    context: &E,
    config: &Config,
    desk: Desk<B>,
    set_aside: SetAside,
) -> Result<Stopped, Stopped> {
    let (signer, scheme) = signer(config)?;
    let (links, network) = Links::start(context, config, signer)?;
    let Links { oracle, votes, certificates, missing_certificates, status, leap, blocks } = links;
    let partitions = Partitions::new(&config.partition);
    #[cfg(any(test, feature = "testing"))]
    let [votes, certificates] = [votes, certificates].map(|it| hostile::wrap(it, hostile::Carries::Votes, &partitions));
    desk.reconnect();

    let journal = if config.damaged { None } else { Some(partitions.read_journal(context).await?) };
    let witness = Witness::new(journal.as_deref().unwrap_or_default());
    let mut rejoin = Rejoin::new(scheme.clone(), witness.clone(), status);
    let mut network = network.map(|_| Stopped::Network(config.listen)).boxed();
    let entrance = {
        let entrance = if config.recover {
            recover(context, &scheme, &mut rejoin, leap, journal).boxed()
        } else {
            let word = Word { founding: config.founding, vouched: config.vouched, recover: false };
            rejoin.find_entrance(context.child("rejoin"), journal, word, || desk.witnesses()).boxed()
        };
        match select(entrance, &mut network).await {
            Either::Left((entrance, _)) => entrance,
            Either::Right((stopped, _)) => return Ok(stopped),
        }
    };
    desk.note_entrance();
    entrance.floor.iter().for_each(|finalization| witness.told(finalization.clone()));
    let answering = context.child("witness").spawn(|_| rejoin.answer_forever());
    if config.recover {
        let (witness, desk) = (witness.clone(), desk.clone());
        context.child("recovery").spawn(|context| announce_recovery(context, witness, desk));
    }
    // The blocks that it keeps end at an old tip, which it must not take for the ledger's.
    let mut least_view = 0;
    if config.damaged {
        set_aside().map_err(storage::failed)?;
        partitions.wipe(context).await?;
    } else if entrance.afresh {
        least_view = entrance.floor.as_ref().map_or(0, |floor| floor.view().get());
    }

    let genesis = Entry::<B>::genesis(&config.venue);
    let floor = entrance.floor.clone().map_or(Floor::Genesis(genesis.digest()), Floor::Finalized);
    let paced = Steady::new(context.child("paced"));
    let pace = Pace::new(context.child("pace"), paced.regulator(), desk.clone(), &scheme);
    let aside = Aside::new(paced.child("aside"), &scheme, votes.0.clone());
    let [votes, certificates] = [votes, certificates].map(|channel| aside.muffle(channel));
    let certificates = aside.overhear(certificates);
    let fetching = paced.child("backfill");
    let (mut marshal, mut tasks) =
        blocks::start(context, fetching, &scheme, &partitions, genesis, blocks, &desk).await?;
    tasks.push(("witness", answering));
    if let Some(finalization) = entrance.floor.clone() {
        marshal.report(Activity::Finalization(finalization));
    }
    let inline = Inline::new(context.child("inline"), desk.clone(), marshal.clone(), ONE_EPOCH);
    let engine = simplex::Config {
        scheme,
        elector: Leaders::default(),
        blocker: oracle,
        automaton: Patience::new(paced.child("patience"), inline.clone(), marshal, &partitions),
        relay: inline.clone(),
        reporter: Reporters::from((inline, Reporters::from((witness, Reporters::from((pace.clone(), aside)))))),
        track_historical_votes: false,
        strategy: Sequential,
        partition: partitions.journal(),
        // The engine waits for the disk after each message, and passes over outdated ones only when this is full. So it is
        // the most that a slow validator must work through before it can vote.
        mailbox_size: NZUsize!(4),
        epoch: Epoch::zero(),
        floor,
        replay_buffer: storage::BUFFER_BYTES,
        write_buffer: NZUsize!(4096),
        page_cache: partitions.page_cache(),
        leader_timeout: LEADER_TIMEOUT,
        certification_timeout: VIEW_TIMEOUT,
        timeout_retry: RETRY,
        view_retention: ViewDelta::new(16),
        skip: SkipPolicy::Enabled { timeout: SKIP_AFTER, budget: SkipBudget::Participants },
        fetch_timeout: NZDuration!(Duration::from_millis(500)),
        fetch_retry_delay: Duration::from_millis(20),
        forward: ForwardPolicy::Disabled,
    };
    let voting = paced.child("voting").spawn(move |context| async move {
        let mut since = context.current();
        while entrance.floor.is_some() && !desk.is_caught_up(least_view) {
            if context.current() > since + CATCH_UP_PATIENCE {
                pace.slow_down(CATCH_UP_SLOWDOWN);
                since = context.current();
            }
            context.sleep(Duration::from_millis(10)).await;
        }
        // Only now, as an empty journal needs more peers to start from than an old one.
        if entrance.afresh
            && let Err(stopped) = partitions.forget_votes(&context).await
        {
            return tracing::error!(%stopped, "the old votes cannot be removed");
        }
        tracing::info!("caught up, and voting");
        let engine = simplex::Engine::new(context.child("simplex"), engine);
        let _ = engine.start(votes, certificates, missing_certificates).await;
    });
    tasks.push(("vote journal", voting));

    let ended = tasks.into_iter().map(|(name, task)| task.map(move |_| Stopped::Storage(format!("the {name} failed"))));
    Ok(select_all(ended.map(FutureExt::boxed).chain([network])).await.0)
}

/// Enters by a leap, or because the others are going on after all. It keeps its files, as they may have the only copy
/// of the last final blocks.
async fn recover<E: Runtime>(
    context: &impl Runtime,
    scheme: &Scheme,
    rejoin: &mut Rejoin<E>,
    channel: links::Channel<E>,
    journal: Option<Vec<Artifact<Scheme, Hash>>>,
) -> Entrance {
    let leapt = leap::leap(context.child("leap"), scheme.clone(), channel, journal.as_deref().unwrap_or_default());
    let word = Word { recover: true, ..Word::default() };
    let overtaken = rejoin
        .find_entrance(context.child("rejoin"), journal.clone(), word, Default::default)
        .map(|entrance| entrance.floor);
    let floor = select(leapt.map(Some).boxed(), overtaken.boxed()).await.factor_first().0;
    Entrance { floor, afresh: journal.is_none() }
}

/// Tells the operator once a restart needs no `recover`: the journal has a vote, and a block has become final since it entered.
async fn announce_recovery<B: Payload>(context: impl Runtime, witness: Witness, desk: Desk<B>) {
    let view = witness.testify(None).finalized_view();
    while !desk.standing().is_voting || witness.testify(None).finalized_view() == view {
        context.sleep(Duration::from_millis(10)).await;
    }
    tracing::warn!(view, "the ledger is recovered: take `recover` out of config.toml");
}

fn signer(config: &Config) -> Result<(ed25519::PrivateKey, Scheme), Stopped> {
    let invalid = |what: &str| Stopped::Config(what.into());
    let signer = ed25519::PrivateKey::decode(commonware_codec::Copying(&config.secrets.identity_seed()[..]))
        .map_err(|_| invalid("the identity key is malformed"))?;
    let keys = participants(config.validators.iter().map(|(key, ..)| key))?;
    let scheme = Scheme::signer(&namespace(VOTE_LABEL, &config.venue), keys, signer.clone());
    Ok((signer, scheme.ok_or_else(|| invalid("the identity key is not a validator's"))?))
}

fn participants<'a>(keys: impl Iterator<Item = &'a VerifyingKey>) -> Result<Set<ed25519::PublicKey>, Stopped> {
    let keys = keys.map(public_key).collect::<Result<Vec<_>, _>>()?;
    Set::try_from(keys).map_err(|_| Stopped::Config("two validators have the same key".into()))
}

fn public_key(key: &VerifyingKey) -> Result<ed25519::PublicKey, Stopped> {
    ed25519::PublicKey::decode(key.0.to_vec()).map_err(|_| Stopped::Config("a validator's key is malformed".into()))
}

fn namespace(purpose: &str, venue: &Digest) -> Vec<u8> {
    [purpose.as_bytes(), &venue.0].concat()
}

#[cfg(any(test, feature = "testing"))]
pub mod hostile;
#[cfg(test)]
mod tests;
