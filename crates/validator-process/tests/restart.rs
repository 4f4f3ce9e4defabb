//! Whole validators on real sockets and disks, of which one is hostile.
#![allow(clippy::unwrap_used, reason = "a test")]

use std::net::TcpListener;
use std::path::Path;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use qm_consensus::{Desk, Service, hostile};
use qm_ledger::testing::Stage;
use qm_market::{Asset, Price, Slot};
use qm_net::{FolderDisk, Ports, Settings, Shell};
use qm_primitives::Time;
use qm_protocol::Recipient;
use qm_protocol::*;
use qm_validator::{Config, Note, Reply, Validator};
use qm_validator_process::{Process, consensus_address};
use tokio::task::JoinHandle;
use tokio::time::sleep;

const MS: Duration = Duration::from_millis(1);

/// An honest core, of whose signatures and blocks none beyond `last` gets out. It fills its next proposals with `junk`.
struct Stingy {
    core: Validator,
    executed: Arc<AtomicU64>,
    last: Arc<AtomicU64>,
    junk: Arc<Mutex<Vec<Vec<Transaction>>>>,
}

impl Core for Stingy {
    type Note = Note;

    fn handle(&mut self, now: Time, event: Event<Note>, out: &mut Vec<Action<Note>>) {
        self.core.handle(now, event, out);
        self.executed.store(self.core.ledger().height(), Relaxed);
        for action in out.iter_mut() {
            if let Action::Report(Note::Reply(Reply::Proposed { block, .. })) = action
                && let Some(junk) = self.junk.lock().unwrap().pop()
            {
                Arc::make_mut(block).transactions = junk;
            }
        }
        out.retain(|action| {
            let height = match action {
                Action::Send(_, Message::Ledger(LedgerMessage::Attest(height, _))) => *height,
                Action::Send(_, Message::Ledger(LedgerMessage::Block(it))) => it.certificate.header.height,
                Action::Send(_, Message::Ledger(LedgerMessage::Snapshot(it))) => it.certificate.header.height,
                _ => 0,
            };
            height <= self.last.load(Relaxed)
        });
    }

    fn wake_at(&self) -> Option<Time> {
        self.core.wake_at()
    }
}

/// Validator 0, put together as [`Process::start`] does.
fn start_hostile(
    stage: &Stage,
    folder: &Path,
    partition: &str,
    [executed, last]: [Arc<AtomicU64>; 2],
    junk: Arc<Mutex<Vec<Vec<Transaction>>>>,
) -> JoinHandle<()> {
    let (venue, secrets) = (stage.venue.clone(), stage.keyring.validator(0));
    let disk = Arc::new(FolderDisk::open(folder.join("ledger")).unwrap());
    let core = Validator::new(venue.clone(), secrets.identity.clone(), disk, Config::default()).unwrap();
    let address = venue.genesis.validators[0].address.clone();
    let place = |it: &Endpoint| consensus_address(&it.address).map(|(host, port)| (it.key, host, port)).unwrap();
    let config = qm_consensus::Config {
        venue: venue.id,
        secrets: secrets.clone(),
        validators: venue.genesis.validators.iter().map(place).collect(),
        listen: ([127, 0, 0, 1], consensus_address(&address).unwrap().1).into(),
        partition: partition.into(),
        damaged: false,
        founding: true,
        vouched: false,
        recover: false,
        cut_off: Arc::new(|| false),
        meter: qm_net::Meter::default(),
    };
    let settings = Settings::new(secrets.identity.clone(), &venue, Recipient::Validator).listen(address);
    let mut shell = Shell::start(Stingy { core, executed, last, junk }, settings).unwrap();
    let notes = shell.notes();
    let desk = Desk::new(move |request| _ = notes.blocking_send(Note::Request(request)));
    let service = Service::start(config, folder.join("consensus"), desk.clone(), Box::new(drop)).unwrap();
    tokio::spawn(async move {
        let _service = service;
        while let Ok(note) = shell.report().await {
            if let Note::Reply(reply) = note {
                desk.reply(reply);
            }
        }
    })
}

/// Whether both of a validator's ports are free.
fn has_let_go(ports: &Ports, index: u16) -> bool {
    [0, 1].iter().all(|nth| TcpListener::bind(ports.address(2 * index + nth)).is_ok())
}

async fn until(holds: impl Fn() -> bool) {
    let wait = async {
        while !holds() {
            sleep(10 * MS).await;
        }
    };
    tokio::time::timeout(600_000 * MS, wait).await.unwrap();
}

/// Validator 3 is restarted with its own, whole disk. Meanwhile validator 0 votes for a hundred blocks without voting
/// to finalise any, lets the last become final, and signs all but the last ten headers. Once validator 3 is back it
/// falls silent for good.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn three_honest_validators_go_on_after_one_has_restarted_beside_a_hostile_one() {
    let ports = Ports::claim().unwrap();
    let stage = Stage::new(|it| it.validators = (0..4).map(|nth| ports.address(2 * nth)).collect());
    let folder = tempfile::tempdir().unwrap();
    let [certified, executed, last] = [0, 0, u64::MAX].map(|height| Arc::new(AtomicU64::new(height)));
    let start_with = |index: usize, vouched: bool| {
        let (secrets, folder) = (stage.keyring.validator(index), folder.path().join(index.to_string()));
        let settings = Settings::new(secrets.identity.clone(), &stage.venue, Recipient::Validator);
        let config =
            Config { founding: certified.load(Relaxed) == 0, vouched, few_nodes: vouched, ..Config::default() };
        let mut process = Process::start(stage.venue.clone(), &secrets, &folder, config, settings).unwrap();
        let certified = certified.clone();
        tokio::spawn(async move {
            loop {
                certified.fetch_max(process.stored().await.unwrap().0, Relaxed);
            }
        })
    };
    let start = |index| start_with(index, false);
    let kill = async |index: usize, task: JoinHandle<()>| {
        task.abort();
        assert!(task.await.unwrap_err().is_cancelled());
        until(|| has_let_go(&ports, index as u16)).await;
    };
    let blocks_in_half_a_minute = async || {
        sleep(10_000 * MS).await;
        let before = certified.load(Relaxed);
        sleep(30_000 * MS).await;
        certified.load(Relaxed) - before
    };

    let hostile =
        start_hostile(&stage, &folder.path().join("0"), "hostile", [executed.clone(), last.clone()], Arc::default());
    let [first, second, third] = [1, 2, 3].map(start);
    // Consensus has then pruned its first blocks.
    until(|| certified.load(Relaxed) > 1400).await;
    kill(3, third).await;
    hostile::withhold_finalizations("hostile", true);
    last.store(executed.load(Relaxed) + 100, Relaxed);
    until(|| executed.load(Relaxed) >= last.load(Relaxed) + 10).await;
    hostile::withhold_finalizations("hostile", false);
    until(|| certified.load(Relaxed) == last.load(Relaxed)).await;

    // It gives the restarted core a moment to fetch those blocks, before it lets consensus be seen to move.
    hostile::withhold_finalizations("hostile", true);
    let third = start(3);
    sleep(600 * MS).await;
    hostile::withhold_finalizations("hostile", false);
    sleep(2000 * MS).await;
    kill(0, hostile).await;

    let blocks = blocks_in_half_a_minute().await;
    for (index, task) in [(1, first), (2, second), (3, third)] {
        kill(index, task).await;
    }
    let honest = [1, 2, 3].map(|index| start_with(index, true));
    let later = blocks_in_half_a_minute().await;
    honest.iter().for_each(JoinHandle::abort);
    assert!(blocks > 0 && later > 0, "three honest validators made {blocks} blocks, and {later} after a restart");
}

/// Validator 0 fills its blocks with as much junk as a voter takes, and with four times that, before and while validator
/// 3 restarts. Once that is back it falls silent for good.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn blocks_that_are_full_of_junk_keep_no_validator_from_coming_back() {
    let ports = Ports::claim().unwrap();
    let stage = Stage::new(|it| it.validators = (0..4).map(|nth| ports.address(2 * nth)).collect());
    let (folder, junk) = (tempfile::tempdir().unwrap(), Arc::<Mutex<Vec<_>>>::default());
    let spoil_blocks = async |count: usize| {
        let references = References::fresh(Slot(0), vec![(Asset(0), Price(1)); 389]);
        let forged = Transaction::References(stage.keyring.custodian().identity.sign(&stage.venue.id, references));
        *junk.lock().unwrap() = (0..count).map(|nth| vec![forged.clone(); [1000, 4000][nth % 2]]).collect();
        until(|| junk.lock().unwrap().is_empty()).await;
    };
    // The height at which each last voted.
    let voting: [Arc<AtomicU64>; 4] = Default::default();
    let start = |index: usize| {
        let (secrets, folder) = (stage.keyring.validator(index), folder.path().join(index.to_string()));
        let settings = Settings::new(secrets.identity.clone(), &stage.venue, Recipient::Validator);
        let (config, voting) = (Config { founding: true, ..Config::default() }, voting[index].clone());
        let mut process = Process::start(stage.venue.clone(), &secrets, &folder, config, settings).unwrap();
        tokio::spawn(async move {
            loop {
                let (height, standing) = process.stored().await.unwrap();
                voting.fetch_max(if standing.is_voting { height } else { 0 }, Relaxed);
            }
        })
    };
    let goes_on = async || {
        let height = voting[1].load(Relaxed);
        until(|| voting[3].load(Relaxed) > height + 20).await;
    };

    let heights = [0, u64::MAX].map(|height| Arc::new(AtomicU64::new(height)));
    let hostile = start_hostile(&stage, &folder.path().join("0"), "junk", heights, junk.clone());
    let [first, second, third] = [1, 2, 3].map(start);
    goes_on().await;
    spoil_blocks(2).await;
    third.abort();
    assert!(third.await.unwrap_err().is_cancelled());
    until(|| has_let_go(&ports, 3)).await;
    spoil_blocks(2).await;
    let third = start(3);
    spoil_blocks(4).await;
    goes_on().await;
    hostile.abort();
    assert!(hostile.await.unwrap_err().is_cancelled());
    goes_on().await;
    [first, second, third].iter().for_each(JoinHandle::abort);
}
