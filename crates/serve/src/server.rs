//! A node, relay or validator, as its operator runs it.

use std::fs::{File, TryLockError};
use std::io::ErrorKind;
use std::net::TcpListener;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use qm_home::folder::{Config, Folder};
use qm_home::gauges::Gauges;
use qm_home::resources::allow_many_sockets;
use qm_net::{FolderDisk, Settings, Shell};
use qm_node::{Herald, Node};
use qm_primitives::SMALL_CREW;
use qm_protocol::{Admission, Core, Endpoint, Recipient, Secrets, Venue};
use qm_relay::Relay;
use qm_selftest::Extent;
use rand::TryRng;
use rand::rngs::SysRng;
use tracing::info;

use crate::watch::{Watch, Watching};

const KEEP_MINUTES: u32 = 60;
/// A relay whose last block is older than this is catching up.
const RELAY_LAG: Duration = Duration::from_secs(3);
/// A validator whose timeouts are this many times their shortest cannot keep to slots of a second.
const TOO_SLOW: u32 = 8;
/// A node that was killed may hold its port and its folder for a moment longer. They are tried this often, and so many times.
const PORT_EVERY: Duration = Duration::from_millis(100);
const PORT_TRIES: u32 = 50;

/// A server's folder, read and checked.
pub struct Server {
    /// Who it is on the network.
    pub settings: Settings,
    folder: Folder,
    config: Config,
    venue: Arc<Venue>,
    secrets: Secrets,
}

/// Posts away notices for the node, unless it is running already. Whatever stops this will be reported after the test.
fn announce(folder: &Folder, config: &Config, venue: &Arc<Venue>) -> Option<Shell<()>> {
    // A standby that has never had the seat has nothing to excuse.
    if config.standby_address.is_some() && !crate::standby::has_served(folder) {
        return None;
    }
    let identity = folder.secrets().ok()?.identity;
    let listed = venue.genesis.nodes.iter().map(|node| &node.endpoint).find(|it| it.key == identity.public());
    TcpListener::bind(config.listen.as_ref().or(config.standby_address.as_ref()).or(listed.map(|it| &it.address))?)
        .ok()?;
    lock(folder).ok()?;
    // Under its own key it has the node's places, which no stranger can take.
    let link_key = crate::standby::read(folder, config).ok()?.map_or(identity.clone(), |standby| standby.link_key);
    let settings = Settings::new(link_key, venue, Recipient::Reader);
    let settings = Settings { is_listed: true, via: config.via.clone(), ..settings };
    Shell::start(Herald::new(venue.clone(), identity), settings).ok()
}

/// Fails if something listens there. Any other fault of the address is for the real attempt to report.
fn check_port(address: &str) -> Result<()> {
    ensure!(
        !TcpListener::bind(address).is_err_and(|error| error.kind() == ErrorKind::AddrInUse),
        "cannot listen on {address}: is this node running already? Stop what is using that port, or choose another"
    );
    Ok(())
}

/// Keeps other nodes off a folder's data until the result is dropped. Where it cannot be locked, only the port does.
fn lock(folder: &Folder) -> Result<Option<File>> {
    let data = File::open(folder.data()).ok();
    let is_taken = data.as_ref().is_some_and(|data| matches!(data.try_lock(), Err(TryLockError::WouldBlock)));
    ensure!(!is_taken, "another node is running on {}: stop it first", folder.data().display());
    Ok(data)
}

/// Waits a moment for any other node to leave the address and the folder, and locks the folder.
async fn take_over(folder: &Folder, address: &str) -> Result<Option<File>> {
    let attempt = || check_port(address).and_then(|()| lock(folder));
    for _ in 0..PORT_TRIES {
        if let Ok(lock) = attempt() {
            return Ok(lock);
        }
        tokio::time::sleep(PORT_EVERY).await;
    }
    attempt()
}

/// Keeps a process that the genesis file need not list out of the folder of a server that it does list.
pub fn check_key_is_unused(venue: &Venue, secrets: &Secrets) -> Result<()> {
    let (genesis, key) = (&venue.genesis, secrets.identity.public());
    let mut servers = genesis.nodes.iter().map(|node| &node.endpoint).chain(&genesis.validators).chain(&genesis.relays);
    ensure!(
        servers.all(|server| server.key != key),
        "this folder's key is a node's, a validator's or a relay's: each role needs a folder of its own"
    );
    Ok(())
}

impl Server {
    pub fn open(folder: Folder, extent: Extent) -> Result<Self> {
        let config = folder.start_config()?;
        let meanwhile = |venue: &_| matches!(extent, Extent::WithNode).then(|| announce(&folder, &config, venue));
        let (venue, secrets) = (folder.tested_venue(&config.genesis, extent, meanwhile)?, folder.secrets()?);
        allow_many_sockets();
        // It takes next to nothing until it takes its place.
        let mut settings = Settings::new(secrets.identity.clone(), &venue, Recipient::Watch);
        settings.bounds.guests = config.guests.unwrap_or(settings.bounds.guests);
        settings.via = config.via.clone();
        Ok(Self { settings, folder, config, venue, secrets })
    }

    /// Opens a node's folder, which must be a standby's just if the command says so. A second machine that ran as the first
    /// would fight it for its links.
    pub fn open_node(folder: Folder, as_standby: bool) -> Result<Self> {
        match (as_standby, folder.config()?.standby_address.is_some()) {
            (true, false) => {
                bail!("a standby needs `standby_address` in its config.toml: where the others are to call it")
            }
            (false, true) => bail!("config.toml has `standby_address`: run `quillmark standby` on this folder"),
            _ => Self::open(folder, Extent::WithNode),
        }
    }

    /// The same server with a program that has been tampered with, for a staged attack.
    #[cfg(feature = "lab")]
    pub fn tampered(self, tamper: impl FnOnce(&Venue) -> Venue) -> Self {
        Self { venue: Arc::new(tamper(&self.venue)), ..self }
    }

    /// The same server on a machine whose memory so many nodes share.
    #[cfg(feature = "lab")]
    pub fn among(mut self, nodes: usize) -> Self {
        self.config.nodes_on_machine = nodes as u64;
        self
    }

    /// Runs the core that `wrap` makes of the node.
    pub async fn run_node<C: Core<Note = qm_node::Note>>(mut self, wrap: impl FnOnce(Node) -> C) -> Result<()> {
        let venue = self.venue.clone();
        self.take_place(Recipient::Node, venue.genesis.nodes.iter().map(|node| &node.endpoint))?;
        // Opening the disk removes its drafts, which would halt a node that is running on it.
        let _lock = take_over(&self.folder, self.settings.listen.as_deref().unwrap_or_default()).await?;
        let standby = crate::standby::read(&self.folder, &self.config)?;
        standby.iter().for_each(|standby| self.settings.identity = standby.link_key.clone());
        let card = self.config.acknowledger.as_ref().map(|card| self.folder.0.join(card));
        let acknowledger = card.as_deref().map(qm_home::card::read_acknowledger).transpose()?;
        // Only then, as a node that is still exiting holds the monitor's port too.
        let gauges = self.start_monitor()?;
        let memory_bytes = crate::slack::bound(&venue, self.config.memory_gb, self.config.nodes_on_machine)?;
        crate::slack::take_memory(&venue, memory_bytes, self.config.nodes_on_machine);
        let disk = Arc::new(FolderDisk::open(self.folder.data())?);
        let (keep_proofs_slots, watching) = self.keep(&gauges, None)?;
        let config = qm_node::Config {
            keep_proofs_slots,
            no_archive: self.config.no_archive,
            checks_stock: true,
            memory_bytes,
            acknowledger,
            standby,
        };
        // Not `rand::random`, whose generator keeps a key in this process from which its earlier output follows.
        let entropy = |seed: &mut [u8; 32]| SysRng.try_fill_bytes(seed).expect("the system gives random bytes");
        let node = Node::new(venue.clone(), self.secrets, disk, config, Box::new(entropy))?;
        let mut shell = Shell::start(wrap(node), self.settings)?;
        watching.tell(shell.notes(), qm_node::Note::Archived);
        let terms = &venue.genesis.terms;
        loop {
            if let qm_node::Note::Status(status) = shell.report().await? {
                if status.ready {
                    let has_opened = status.next_seal > venue.first_slot();
                    watching.node_is_ready(status.seat, if has_opened { status.height } else { 0 });
                }
                let readings = [
                    ("next_seal", "The next slot to be sealed", status.next_seal.0),
                    ("tapes", "Tapes, each with a sheet, that any three answering nodes can use", status.stock as u64),
                    ("tapes_wanted", "The stock that a healthy venue has", u64::from(terms.assured_slots())),
                    ("tapes_at_most", "The stock once the reserve is full", u64::from(terms.stock_slots)),
                    (
                        "files_lacking",
                        "Tapes, proofs and states that are yet to be checked or fetched",
                        status.files_lacking as u64,
                    ),
                    ("epoch", "The epoch that is serving", status.epoch.0.into()),
                    ("keys_age_slots", "The age of the oldest keys that are still in use", status.epoch_age_slots),
                    ("rotation_slots", "How long an epoch should serve", terms.rotation_slots.into()),
                    ("traders_connected", "Traders that had a packet in the last slot", status.traders as u64),
                    ("floor", "The fewest traders among whom orders are served", status.floor.into()),
                    (
                        "floor_to_come",
                        "The floor, once any announced change holds",
                        status.coming_floor.unwrap_or(status.floor).into(),
                    ),
                    ("nodes_answering", "Nodes whose receipts for the last slot have come", status.answering as u64),
                    ("receipts_owed", "Sealed slots that lack this node's receipt", status.receipts_owed),
                    ("refusing", "Whether the last slot was refused", status.is_refusing.into()),
                    ("backlog", "Results that lack their proofs", status.backlog as u64),
                    ("backlog_limit", "Slots are refused above so many", terms.backlog_slots.into()),
                    ("unaudited", "Results that await an auditor", status.unaudited as u64),
                    ("unaudited_limit", "Slots are refused at so many", venue.audits().unaudited_slots.into()),
                    (
                        "unaudited_alarm",
                        "With so many, the auditors are not keeping up",
                        venue.unaudited_alarm() as u64,
                    ),
                    ("jobs", "Jobs that this node is working on", status.jobs as u64),
                    ("memory_bound_bytes", "The bound on this node's memory", memory_bytes),
                    ("memory_reckoned_bytes", "The most that all that it holds may come to", status.reckoned_bytes),
                    (
                        "keys_handed_over",
                        "How often this process has handed keys to a node that asked",
                        status.keys_handed_over,
                    ),
                    ("standing_by", "Whether another of the operator's machines has the seat", status.stands_by.into()),
                    (
                        "seats_taken_over",
                        "Seats with a takeover that is not acknowledged",
                        status.seats_taken_over as u64,
                    ),
                ];
                let stake = [
                    ("bond", "What is left of this node's bond", status.bond),
                    ("absences", "Recent slots from which this node was absent", status.absences as u64),
                ];
                let readings = [&readings[..], if status.is_up_to_date { &stake } else { &[] }].concat();
                gauges.set(status.height, status.shortfalls.iter().map(|shortfall| shortfall.advice()), &readings);
            }
        }
    }

    /// Runs the core that `wrap` makes of the relay.
    pub async fn run_relay<C: Core<Note = qm_relay::Note>>(mut self, wrap: impl FnOnce(Relay) -> C) -> Result<()> {
        let venue = self.venue.clone();
        self.take_place(Recipient::Relay, venue.genesis.relays.iter())?;
        let gauges = self.start_monitor()?;
        let shape = venue.genesis.shape;
        self.settings.bounds.guests =
            self.config.guests.unwrap_or(qm_protocol::usual_guests(shape.traders, shape.makers));
        let mut shell = Shell::start(wrap(Relay::new(venue, qm_relay::Config::default())), self.settings)?;
        loop {
            if let qm_relay::Note::Status(status) = shell.report().await? {
                let readings = [
                    ("accounts", "Accounts that the guests carry", status.accounts as u64),
                    ("archive_bytes", "What is kept for clients that were away", status.archive_bytes as u64),
                    ("nodes_linked", "Links up to nodes", status.nodes as u64),
                ];
                let cut_off = (status.nodes < SMALL_CREW).then_some("this relay reaches fewer than three nodes");
                let behind = (status.behind > RELAY_LAG)
                    .then_some("this relay is still reading the ledger, or that has stalled");
                gauges.set(status.height, cut_off.or(behind), &readings);
            }
        }
    }

    pub async fn run_validator(mut self) -> Result<()> {
        // The word was for this start, even if it fails or ends without a vote. The next may be from a backup.
        let (venue, vouched) = (self.venue.clone(), self.folder.is_vouched_for());
        let few_nodes = self.folder.has_few_nodes();
        if vouched || few_nodes {
            self.folder.end_vouching()?;
        }
        self.take_place(Recipient::Validator, venue.genesis.validators.iter())?;
        let gauges = self.start_monitor()?;
        // Consensus would find this out too, but could not say why.
        let (host, port) =
            qm_validator_process::consensus_address(self.settings.listen.as_deref().unwrap_or_default())?;
        TcpListener::bind(format!("{host}:{port}"))
            .with_context(|| format!("cannot listen on {host}:{port}: a validator needs the port after its own too"))?;
        let keep_bytes =
            self.config.keep_gb.map_or(qm_validator::Config::default().keep_bytes, |gb| u64::from(gb) << 30);
        let budget = (self.folder.data().join("ledger"), keep_bytes);
        let (keep_slots, watching) = self.keep(&gauges, Some(budget))?;
        let config = qm_validator::Config {
            keep_slots,
            keep_bytes,
            no_archive: self.config.no_archive,
            nonce: rand::random(),
            recover: self.config.recover,
            founding: self.folder.is_founding(),
            vouched,
            few_nodes,
        };
        let mut is_founding = config.founding;
        let mut process =
            qm_validator_process::Process::start(venue, &self.secrets, &self.folder.data(), config, self.settings)?;
        watching.tell(process.notes(), qm_validator::Note::Archived);
        loop {
            let (height, standing) = process.stored().await?;
            watching.validator_has_jumped(process.jumped());
            if standing.is_voting {
                watching.validator_is_ready(height);
            }
            if height > 0 && std::mem::take(&mut is_founding) {
                self.folder.end_founding()?;
            }
            // Also a word that was given since the start and never needed.
            if standing.is_voting && (self.folder.is_vouched_for() || self.folder.has_few_nodes()) {
                self.folder.end_vouching()?;
            }
            let is_voting = gauges.note_vote(standing.voted) && standing.is_voting;
            let readings = [
                ("voting", "Whether this validator takes part in consensus", is_voting.into()),
                ("slowdown", "How many times their shortest the timeouts of consensus are", standing.slowdown.into()),
            ];
            let idle = (!is_voting).then_some("this validator is not voting: it is catching up, or see its log");
            let slow =
                (standing.slowdown >= TOO_SLOW).then_some("consensus is slow: check the validators' disks and links");
            gauges.set(height, idle.or(slow), &readings);
        }
    }

    /// Says for how many slots the server keeps its part of the history, and starts to watch that an archive has it.
    /// Those archives' calls get places of their own.
    fn keep(&mut self, gauges: &Gauges, budget: Option<(PathBuf, u64)>) -> Result<(u64, Watching)> {
        let minutes = self.config.keep_minutes.unwrap_or(KEEP_MINUTES);
        ensure!(minutes > 0, "keep_minutes: at least 1");
        let keep = Duration::from_secs(60 * u64::from(minutes));
        // Between two moments that are so many seals apart, there may be one slot less.
        let slots = (keep.as_millis() as u64).div_ceil(self.venue.genesis.terms.slot_ms.into()) + 1;
        if self.config.no_archive {
            ensure!(self.config.archives.is_empty(), "config.toml has both `no_archive` and `archives`: take one out");
            return Ok((slots, Watching::default()));
        }
        self.settings.archives = self.folder.archives()?;
        let watch = Watch { keep, budget, archives: self.settings.archives.clone(), data: self.folder.data() };
        Ok((slots, watch.start(&self.venue, &self.settings, gauges.clone())?))
    }

    /// Chooses what to take and where to listen.
    fn take_place<'a>(&mut self, recipient: Recipient, mut listed: impl Iterator<Item = &'a Endpoint>) -> Result<()> {
        self.settings.admission = Admission::new(&self.venue, recipient);
        let role = &*format!("{recipient:?}").to_lowercase();
        let key = self.secrets.identity.public();
        let in_genesis = listed.find(|endpoint| endpoint.key == key).map(|endpoint| endpoint.address.clone());
        // A node can join later, and so can a relay by decree.
        ensure!(
            in_genesis.is_some() || role == "node" || (role == "relay" && self.venue.genesis.trustee.is_some()),
            "the genesis file lists no {role} with this folder's key: check both"
        );
        if in_genesis.is_none() {
            check_key_is_unused(&self.venue, &self.secrets)?;
        }
        let address = self.config.listen.clone().or(self.config.standby_address.clone()).or(in_genesis).with_context(|| {
            format!("the genesis file lists no {role} with this folder's key: check the key, or set `listen` if it is to join later")
        })?;
        qm_home::unused_settings::refuse(&self.folder, &self.config, recipient, &self.venue)?;
        self.folder.claim_data(&self.venue)?;
        info!(role, address, venue = %self.venue.id, "starting");
        self.settings.listen = Some(address);
        Ok(())
    }

    fn start_monitor(&self) -> Result<Gauges> {
        let gauges = Gauges::serve(&self.venue, &self.settings.meter, self.config.monitor.as_deref())?;
        gauges.watch_disk(self.folder.data());
        Ok(gauges)
    }
}

#[cfg(test)]
mod tests {
    use qm_ledger::testing::Stage;

    use super::*;

    /// With a trustee, a relay need not be in the genesis file.
    #[tokio::test(start_paused = true)]
    async fn a_relay_does_not_start_in_a_nodes_folder() {
        let (stage, place) = (Stage::new(|_| {}), tempfile::tempdir().unwrap());
        assert!(stage.venue.genesis.trustee.is_some());
        let (folder, secrets) = (Folder(place.path().into()), stage.keyring.node(0));
        // Should it start, this ends it.
        let config = Config { listen: Some("nowhere".into()), ..Config::default() };
        let settings = Settings::new(secrets.identity.clone(), &stage.venue, Recipient::Relay);
        let server = Server { settings, folder, config, venue: stage.venue, secrets };
        let error = server.run_relay(|relay| relay).await.unwrap_err().to_string();
        assert!(error.contains("this folder's key is a node's"), "{error}");
    }

    /// The lock and the listener stand for the node that is exiting.
    #[tokio::test(start_paused = true)]
    async fn a_restarted_node_waits_for_the_old_one_to_leave_the_monitors_port() {
        let (stage, place) = (Stage::new(|_| {}), tempfile::tempdir().unwrap());
        let (folder, secrets) = (Folder(place.path().into()), stage.keyring.node(0));
        folder.configure(&Config::default()).and_then(|()| folder.claim_data(&stage.venue)).unwrap();
        let ports = qm_net::Ports::claim().unwrap();
        let old = (TcpListener::bind(ports.address(1)).unwrap(), lock(&folder).unwrap());
        let (listen, monitor) = (Some(ports.address(0)), Some(ports.address(1)));
        // Once it has its monitor, this ends it.
        let config = Config { listen, monitor, keep_minutes: Some(0), ..Config::default() };
        let settings = Settings::new(secrets.identity.clone(), &stage.venue, Recipient::Node);
        let new = Server { settings, folder, config, venue: stage.venue, secrets };
        let (ended, ()) = tokio::join!(new.run_node(|node| node), async {
            tokio::time::sleep(PORT_EVERY).await;
            drop(old);
        });
        let error = ended.unwrap_err().to_string();
        assert!(error.contains("keep_minutes"), "{error}");
    }

    /// The listener and the draft stand for the node that is running.
    #[tokio::test]
    async fn a_second_start_of_a_node_leaves_the_drafts_of_the_first() {
        let (stage, place) = (Stage::new(|_| {}), tempfile::tempdir().unwrap());
        let (folder, secrets) = (Folder(place.path().into()), stage.keyring.node(0));
        let (first, draft) = (TcpListener::bind("127.0.0.1:0").unwrap(), folder.data().join("seen-1.0.unfinished"));
        folder.configure(&Config::default()).and_then(|()| folder.claim_data(&stage.venue)).unwrap();
        std::fs::write(&draft, "").unwrap();
        let config = Config { listen: Some(first.local_addr().unwrap().to_string()), ..Config::default() };
        let settings = Settings::new(secrets.identity.clone(), &stage.venue, Recipient::Node);
        let second = Server { settings, folder, config, venue: stage.venue, secrets };
        let error = second.run_node(|node| node).await.unwrap_err().to_string();
        assert!(error.contains("cannot listen on"), "{error}");
        assert!(draft.exists(), "the first node's draft is gone");
    }

    /// The first has just got as far as its disk, and does not listen yet.
    #[tokio::test(start_paused = true)]
    async fn a_second_start_of_a_node_whose_port_is_free_leaves_the_drafts_of_the_first() {
        let (stage, place) = (Stage::new(|_| {}), tempfile::tempdir().unwrap());
        let (folder, secrets, address) = (Folder(place.path().into()), stage.keyring.node(0), "127.0.0.1:0");
        folder.configure(&Config::default()).and_then(|()| folder.claim_data(&stage.venue)).unwrap();
        let (_first, draft) = (take_over(&folder, address).await.unwrap(), folder.data().join("seen-1.0.unfinished"));
        std::fs::write(&draft, "").unwrap();
        // Should it get past its disk, this ends it.
        let config = Config { listen: Some(address.into()), keep_minutes: Some(0), ..Config::default() };
        let settings = Settings::new(secrets.identity.clone(), &stage.venue, Recipient::Node);
        let second = Server { settings, folder, config, venue: stage.venue, secrets };
        let error = second.run_node(|node| node).await.unwrap_err().to_string();
        assert!(draft.exists(), "the first node's draft is gone");
        assert!(error.contains("another node is running"), "{error}");
    }

    /// The missing validator came back before this one had been restarted.
    #[tokio::test]
    async fn a_word_that_was_not_needed_does_not_outlast_the_outage() {
        let ports = qm_net::Ports::claim().unwrap();
        let stage = Stage::new(|it| it.validators = (0..4).map(|nth| ports.address(2 * nth)).collect());
        let place = tempfile::tempdir().unwrap();
        let folder = |index: usize| Folder(place.path().join(index.to_string()));
        let run = |index| {
            let (folder, secrets, venue) = (folder(index), stage.keyring.validator(index), stage.venue.clone());
            std::fs::create_dir(&folder.0).unwrap();
            folder.configure(&Config::default()).and_then(|()| folder.allow_founding()).unwrap();
            let settings = Settings::new(secrets.identity.clone(), &venue, Recipient::Validator);
            Server { settings, folder, config: Config::default(), venue, secrets }.run_validator()
        };
        let [a, b, c, d] = [0, 1, 2, 3].map(run);
        let validators = async { tokio::try_join!(a, b, c, d) };
        let pause = || tokio::time::sleep(Duration::from_millis(50));
        let operator = async {
            while folder(0).is_founding() {
                pause().await;
            }
            std::fs::write(folder(0).0.join("vouched"), "").unwrap();
            while folder(0).is_vouched_for() {
                pause().await;
            }
        };
        tokio::select! {
            ended = validators => panic!("{ended:?}"),
            done = tokio::time::timeout(Duration::from_secs(120), operator) => {
                assert!(done.is_ok(), "the word is left for the next start");
            }
        }
    }

    /// No colleague is up, so it never votes.
    #[tokio::test]
    async fn an_operators_word_that_was_of_no_use_does_not_outlast_its_start() {
        let ports = qm_net::Ports::claim().unwrap();
        let stage = Stage::new(|it| it.validators = (0..4).map(|nth| ports.address(2 * nth)).collect());
        let place = tempfile::tempdir().unwrap();
        let (folder, secrets) = (Folder(place.path().into()), stage.keyring.validator(0));
        folder.configure(&Config::default()).unwrap();
        std::fs::write(folder.0.join("vouched"), "").unwrap();
        let settings = Settings::new(secrets.identity.clone(), &stage.venue, Recipient::Validator);
        let server =
            Server { settings, folder: folder.clone(), config: Config::default(), venue: stage.venue, secrets };
        // It has started by the time that it first waits.
        assert!(tokio::time::timeout(Duration::ZERO, server.run_validator()).await.is_err());
        assert!(!folder.is_vouched_for(), "the word is left for the next start");
    }

    /// Its data is refused, which is just when an operator turns to a backup.
    #[tokio::test]
    async fn an_operators_word_does_not_outlast_a_start_that_failed() {
        let (stage, place) = (Stage::new(|_| {}), tempfile::tempdir().unwrap());
        let (folder, secrets) = (Folder(place.path().into()), stage.keyring.validator(0));
        std::fs::create_dir_all(folder.data().join("ledger")).unwrap();
        std::fs::write(folder.0.join("vouched"), "").unwrap();
        let settings = Settings::new(secrets.identity.clone(), &stage.venue, Recipient::Validator);
        let server =
            Server { settings, folder: folder.clone(), config: Config::default(), venue: stage.venue, secrets };
        assert!(server.run_validator().await.unwrap_err().to_string().contains("which venue's data"));
        assert!(!folder.is_vouched_for(), "the word is left for the next start");
    }
}
