//! Four whole validators on real sockets and disks. Only the order of events is checked, never their speed.
#![allow(clippy::unwrap_used, reason = "a test")]

use std::fs;
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use qm_ledger::testing::Stage;
use qm_market::{Asset, Price, Slot};
use qm_net::{Cable, Ports, Settings, Shell};
use qm_primitives::{SigningKey, Time};
use qm_protocol::Recipient;
use qm_protocol::*;
use qm_validator::Config;
use qm_validator_process::{Process, ProcessError, consensus_address, read_copy, read_ledger, read_owner};
use tokio::task::JoinHandle;

const FOR_EVER: Duration = Duration::from_secs(60);

struct Cluster {
    venue: Arc<Venue>,
    keyring: Keyring,
    folder: tempfile::TempDir,
    running: [Option<JoinHandle<ProcessError>>; 4],
    cables: [Cable; 4],
    /// Every header that any validator has served, by height from 1.
    headers: Vec<Header>,
    prices: u8,
    recover: bool,
    _ports: Ports,
}

/// Follows one validator from the first block, after handing it a transaction.
struct Reader(Endpoint, Option<Transaction>);

impl Core for Reader {
    type Note = FinalBlock;

    fn handle(&mut self, _: Time, event: Event<FinalBlock>, out: &mut Vec<Action<FinalBlock>>) {
        let peer = Peer::Validator(ValidatorId(0));
        match event {
            Event::Start => out.push(Action::Know { peer, endpoint: self.0.clone(), dial: true }),
            Event::Connected { .. } => {
                let messages = self.1.clone().map(LedgerMessage::Submit).into_iter().chain([LedgerMessage::Follow(1)]);
                out.extend(messages.map(|message| Action::Send(vec![peer], Message::Ledger(message))));
            }
            Event::Message(_, Message::Ledger(LedgerMessage::Block(block))) => out.push(Action::Report(block)),
            _ => {}
        }
    }

    fn wake_at(&self) -> Option<Time> {
        None
    }
}

impl Cluster {
    fn new() -> Self {
        let ports = Ports::claim().unwrap();
        let addresses = (0..4).map(|index| ports.address(2 * index)).collect();
        let Stage { venue, keyring, .. } = Stage::new(|blueprint| {
            blueprint.validators = addresses;
            (blueprint.limits.assets, blueprint.ladder) = (16, qm_market::Ladder::usual(16));
        });
        let folder = tempfile::tempdir().unwrap();
        Self {
            venue,
            keyring,
            folder,
            running: Default::default(),
            cables: Default::default(),
            headers: Vec::new(),
            prices: 0,
            recover: false,
            _ports: ports,
        }
    }

    fn references(&self, asset: u8) -> Transaction {
        let references = References::fresh(Slot(0), vec![(Asset(asset), Price(100))]);
        Transaction::References(self.keyring.price_source().identity.sign(&self.venue.id, references))
    }

    fn folder(&self, index: usize) -> PathBuf {
        self.folder.path().join(index.to_string())
    }

    fn start(&mut self, index: usize) {
        let secrets = self.keyring.validator(index);
        let settings = Settings::new(secrets.identity.clone(), &self.venue, Recipient::Validator)
            .cable(self.cables[index].clone());
        let config = Config { recover: self.recover, founding: self.headers.is_empty(), ..Config::default() };
        let process = Process::start(self.venue.clone(), &secrets, &self.folder(index), config, settings).unwrap();
        self.running[index] = Some(tokio::spawn(process.serve()));
    }

    /// The blocks that the core has not yet written are lost, as in a crash.
    async fn kill(&mut self, index: usize) {
        let task = self.running[index].take().unwrap();
        task.abort();
        if let Ok(error) = task.await {
            panic!("validator{index} had ended: {error}");
        }
        while TcpListener::bind(&self.venue.genesis.validators[index].address).is_err() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }

    /// Gives a transaction to this validator alone, so it has to lead, and reads its whole chain until that is there.
    async fn transact_through(&mut self, index: usize) -> Certificate {
        self.prices += 1;
        let transaction = self.references(self.prices);
        let reader = Reader(self.venue.genesis.validators[index].clone(), Some(transaction.clone()));
        let mut reader =
            Shell::start(reader, Settings::new(SigningKey::from_seed(&[9; 32]), &self.venue, Recipient::Reader))
                .unwrap();
        loop {
            let block = tokio::time::timeout(FOR_EVER, reader.report()).await.unwrap().unwrap();
            let header = block.verify(&self.venue).unwrap();
            match self.headers.get(header.height as usize - 1) {
                Some(earlier) => assert_eq!(earlier, header),
                None => {
                    assert_eq!(header.parent, self.headers.last().map_or(self.venue.id, Header::digest));
                    self.headers.push(header.clone());
                }
            }
            if block.block.transactions.contains(&transaction) {
                return block.certificate;
            }
            assert!(header.height < 2000, "validator{index} does not lead");
        }
    }
}

fn damage(path: &Path) {
    if path.is_dir() {
        fs::read_dir(path).unwrap().for_each(|entry| damage(&entry.unwrap().path()));
    } else {
        let mut bytes = fs::read(path).unwrap();
        bytes.iter_mut().step_by(7).for_each(|byte| *byte ^= 0x55);
        fs::write(path, bytes).unwrap();
    }
}

#[tokio::test]
async fn the_chain_survives_validators_that_are_killed_wiped_damaged_and_cut_off() {
    let mut cluster = Cluster::new();
    (0..4).for_each(|index| cluster.start(index));
    cluster.transact_through(3).await;

    cluster.kill(3).await;
    fs::remove_dir_all(cluster.folder(3)).unwrap();
    cluster.transact_through(0).await;
    cluster.start(3);
    cluster.transact_through(3).await;

    // Now the one that was wiped is needed for every block.
    cluster.cables[0].set_plugged(false);
    cluster.transact_through(1).await;
    cluster.transact_through(3).await;
    cluster.cables[0].set_plugged(true);
    cluster.transact_through(0).await;

    for index in 0..4 {
        cluster.kill(index).await;
    }
    damage(&cluster.folder(2));
    (0..4).for_each(|index| cluster.start(index));
    cluster.transact_through(0).await;
    cluster.transact_through(2).await;
    for index in 0..4 {
        cluster.kill(index).await;
    }
}

#[tokio::test]
async fn the_chain_is_recovered_when_two_of_four_disks_are_lost() {
    let mut cluster = Cluster::new();
    (0..4).for_each(|index| cluster.start(index));
    cluster.transact_through(0).await;
    for index in 0..4 {
        cluster.kill(index).await;
    }
    (0..2).for_each(|index| fs::remove_dir_all(cluster.folder(index)).unwrap());
    cluster.recover = true;
    (0..4).for_each(|index| cluster.start(index));
    for index in 0..4 {
        cluster.transact_through(index).await;
    }
    for index in 0..4 {
        cluster.kill(index).await;
    }
}

/// Whoever put the certificate together, its honest signers have the block.
#[tokio::test]
async fn a_block_that_anybody_has_been_shown_is_on_the_disk_of_each_of_its_signers() {
    let mut cluster = Cluster::new();
    (0..4).for_each(|index| cluster.start(index));
    let shown = cluster.transact_through(0).await;
    for index in 0..4 {
        cluster.kill(index).await;
    }
    for (signer, _) in &shown.signatures {
        // As if it had never seen that certificate. It needs its older files, as consensus skips blocks that the core
        // has fetched for itself. They are copied, as a write may still be under way.
        let (own, copy) = (cluster.folder(signer.0.into()), tempfile::tempdir().unwrap());
        assert_eq!(read_owner(&own), Some(*signer));
        let (folder, mut files) = (copy.path(), Vec::new());
        fs::create_dir(folder.join("ledger")).unwrap();
        for file in fs::read_dir(own.join("ledger")).unwrap().map(Result::unwrap) {
            let (name, to) = (file.file_name().into_string().unwrap(), folder.join("ledger").join(file.file_name()));
            let height = name.split('-').nth(1).and_then(|height| height.parse::<u64>().ok());
            files.extend(fs::copy(file.path(), &to).is_ok().then_some((height, to)));
        }
        files.sort();
        let read = || read_ledger(&cluster.venue, folder).unwrap();
        while read().height() >= shown.header.height {
            fs::remove_file(files.pop().unwrap().1).unwrap();
        }
        let certified = read().height();

        fs::rename(own.join("consensus"), folder.join("consensus")).unwrap();
        let (ledger, is_whole) = (read(), || read_copy(&cluster.venue, folder).unwrap().1.is_some());
        assert!(is_whole());
        assert!(ledger.height() >= shown.header.height, "validator{} has {} blocks", signer.0, ledger.height());
        assert!(ledger.height() > shown.header.height || ledger.head() == shown.header.digest());

        damage(&folder.join("consensus"));
        assert_eq!(read().height(), certified);
        assert!(!is_whole());
    }
}

/// Its `ledger/` is lost, and so is one early block in `consensus/`, which is otherwise whole.
#[tokio::test]
async fn a_copy_with_a_gap_does_not_pass_for_one_that_ends_there() {
    let mut cluster = Cluster::new();
    (0..4).for_each(|index| cluster.start(index));
    for _ in 0..2 {
        cluster.transact_through(0).await;
    }
    let shown = cluster.transact_through(0).await;
    for index in 0..4 {
        cluster.kill(index).await;
    }
    let (own, copy) = (cluster.folder(shown.signatures[0].0.0.into()), tempfile::tempdir().unwrap());
    fs::create_dir(copy.path().join("ledger")).unwrap();
    fs::rename(own.join("consensus"), copy.path().join("consensus")).unwrap();
    let first = qm_primitives::encode(&cluster.references(1));
    let list = |folder: PathBuf| fs::read_dir(folder).into_iter().flatten().map(|entry| entry.unwrap().path());
    for file in list(copy.path().join("consensus")).flat_map(list) {
        let mut bytes = fs::read(&file).unwrap();
        if let Some(at) = bytes.windows(first.len()).position(|it| it == first) {
            bytes[at] ^= 1;
            fs::write(file, bytes).unwrap();
        }
    }
    let (ledger, tip) = read_copy(&cluster.venue, copy.path()).unwrap();
    assert!(ledger.height() < shown.header.height);
    assert!(tip.is_none_or(|tip| tip >= shown.header.height), "it passes for whole");
}

/// Its `ledger/` is lost, and so is the end of its final blocks, or of the votes for them.
#[tokio::test]
async fn a_copy_that_lacks_only_its_last_block_or_the_votes_for_that_does_not_pass_for_whole() {
    let mut cluster = Cluster::new();
    (0..4).for_each(|index| cluster.start(index));
    for index in 0..4 {
        cluster.transact_through(index).await;
    }
    for index in 0..4 {
        cluster.kill(index).await;
    }
    let list = |folder: PathBuf| fs::read_dir(folder).into_iter().flatten().map(|entry| entry.unwrap().path());
    let read = |index: usize, has_caches: bool, cut_short: Option<&str>| {
        let (own, copy) = (cluster.folder(index), tempfile::tempdir().unwrap());
        fs::create_dir(copy.path().join("ledger")).unwrap();
        let is_kept = |path: &PathBuf| has_caches || !path.file_name().unwrap().to_string_lossy().contains("cache");
        for file in list(own.join("consensus")).filter(is_kept).flat_map(list) {
            let to = copy.path().join(file.strip_prefix(&own).unwrap());
            fs::create_dir_all(to.parent().unwrap()).and_then(|()| fs::copy(file, to)).unwrap();
        }
        if let Some(last_file) = cut_short.and_then(|part| list(copy.path().join("consensus").join(part)).max()) {
            let bytes = fs::read(&last_file).unwrap();
            fs::write(last_file, &bytes[..bytes.len().saturating_sub(1)]).unwrap();
        }
        let (ledger, tip) = read_copy(&cluster.venue, copy.path()).unwrap();
        (ledger.height(), tip)
    };
    let heights = [0, 1, 2, 3].map(|index| read(index, false, None).0);
    for part in ["simplex-blocks-value", "simplex-finalizations-value"].map(Some) {
        for (index, &height) in heights.iter().enumerate() {
            assert!(read(index, false, part).1.is_none_or(|tip| tip >= height), "it passes for whole");
        }
        let is_made_good = (0..4).any(|index| read(index, true, part).0 >= heights[index]);
        assert!(is_made_good, "after a power cut, no copy would count");
    }
}

#[tokio::test]
async fn a_consensus_port_that_is_taken_is_named() {
    let mut cluster = Cluster::new();
    let address = consensus_address(&cluster.venue.genesis.validators[0].address).unwrap();
    let _taken = TcpListener::bind(address.clone()).unwrap();
    cluster.start(0);
    let error = tokio::time::timeout(FOR_EVER, cluster.running[0].take().unwrap()).await.unwrap().unwrap();
    assert_eq!(error.to_string(), format!("consensus cannot listen on 127.0.0.1:{}", address.1));
}
