//! Once an epoch is erased, a thief who reads all of a running node's memory finds none of its keys.

use std::collections::HashMap;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use qm_ledger::Ledger;
use qm_mpc::testing::Exposed;
use qm_mpc::{ExchangeSecret, PairSet, PartyKeys};
use qm_net::FolderDisk;
use qm_primitives::{Digest, NodeId};
use qm_protocol::{Disk, Epoch, Secrets, Venue};

use crate::site::Site;

/// Half of a key. AES takes no more.
type Piece = [u8; 16];

/// What one node knows of one epoch: the seed in its file, its 15 secrets, and the keys that it shares with Alice.
pub struct EpochSecrets {
    node: String,
    pieces: HashMap<Piece, &'static str>,
}

pub fn ledger(site: &Site) -> Ledger {
    let venue = Arc::new(Venue::from_json(&site.read("genesis.json")).unwrap());
    qm_validator_process::read_ledger(&venue, &site.path("validator0/data")).unwrap()
}

fn secrets_of(site: &Site, name: &str) -> Secrets {
    Secrets::from_seed(&hex::FromHex::from_hex(site.read(&format!("{name}/key")).trim()).unwrap())
}

/// What was left for the node stays on the ledger, so its spare key is as good as the keys of that epoch.
#[test]
fn a_node_that_missed_an_epoch_forgets_its_keys_and_the_spare_key_that_opened_them() {
    let mut site = Site::founded();
    site.open();
    let operator = secrets_of(&site, "node0").identity.public();
    site.until("node0 to post a spare key", || ledger(&site).spare_key(&operator).is_some());
    site.stop("node0");
    assert!(site.ok("custodian custodian new-epoch").contains("Epoch 1 has taken over"));
    let stolen = EpochSecrets::left_for(&site, 0, Epoch(1));

    site.start_unit("node", "node0");
    let file = site.path("node0/data/keys-1");
    site.until("the keys that were left to be filed", || file.exists());
    assert!(stolen.in_memory(&site).len() >= 30, "the search finds keys that are in use");
    stolen.assert_erased_with(&site, Epoch(1));
}

impl EpochSecrets {
    pub fn steal(site: &Site, seat: usize, epoch: Epoch) -> Self {
        let (node, seat, ledger) = (format!("node{seat}"), NodeId::new(seat).unwrap(), ledger(site));
        let disk = FolderDisk::inspect(&site.path(&node).join("data")).unwrap();
        let file = disk.read(&format!("{}{}", qm_node::KEYS_PREFIX, epoch.0)).unwrap().unwrap();
        let (seed, record) = (*file.first_chunk().unwrap(), ledger.epoch(epoch).unwrap());
        let (exchange, public) = (ExchangeSecret::from_seed(&seed), record.keys.as_ref().unwrap());
        let of_alice = PartyKeys::new(public, 0, &secrets_of(site, "alice").exchange).unwrap().exposed();

        let mut keys = vec![(seed, "the seed"), (exchange.exposed()[0], "the epoch key")];
        for pair in PairSet::held_by(seat).iter() {
            let place = record.ceremony.place(public.scope, pair).unwrap();
            let dealing = record.ceremony.pairs[pair.index()].dealing.as_ref().unwrap();
            keys.push((dealing.open(&place, seat, &exchange).unwrap().unwrap().exposed()[0], "a pair's secret"));
            keys.push((of_alice[pair.index()], "a key of Alice's"));
        }
        Self::of(node, &keys)
    }

    /// For a node that is down: its spare key in each of its forms, and the 15 secrets that were left under it.
    fn left_for(site: &Site, seat: usize, epoch: Epoch) -> Self {
        let (node, seat, ledger) = (format!("node{seat}"), NodeId::new(seat).unwrap(), ledger(site));
        let (left, public) = (ledger.left_keys(epoch, seat).unwrap(), ledger.epoch(epoch).unwrap().keys.as_ref());
        let disk = FolderDisk::inspect(&site.path(&node).join("data")).unwrap();
        let file = disk.read(&format!("spare-{}", hex::encode(left.spare.0))).unwrap().unwrap();
        let seed = Digest::of("quillmark spare key", &(secrets_of(site, &node).seed(), &file)).0;
        let spare = ExchangeSecret::from_seed(&seed);
        assert_eq!(spare.public(), left.spare);

        let opened = left.handovers.values().flat_map(|handover| handover.open(public.unwrap(), seat, &spare));
        let mut keys = Vec::from_iter(opened.map(|(_, secret)| (secret.exposed()[0], "a pair's secret")));
        keys.extend([(file.try_into().unwrap(), "the spare file"), (seed, "the spare key's seed")]);
        keys.push((spare.exposed()[0], "the spare key"));
        Self::of(node, &keys)
    }

    fn of(node: String, keys: &[([u8; 32], &'static str)]) -> Self {
        let pieces = keys.iter().flat_map(|(key, what)| key.as_chunks().0.iter().map(move |&piece| (piece, *what)));
        Self { node, pieces: pieces.collect() }
    }

    /// Waits for the node to erase an epoch's file. None of these may then be left.
    pub fn assert_erased_with(&self, site: &Site, epoch: Epoch) {
        let file = site.path(&format!("{}/data/{}{}", self.node, qm_node::KEYS_PREFIX, epoch.0));
        site.until("the old epoch's key to be erased", || !file.exists());
        let slot = site.gauge("node0", "next_seal");
        site.until("its last jobs to be forgotten", || site.gauge("node0", "next_seal") >= slot + 3);
        assert_eq!(self.in_memory(site), [""; 0]);
    }

    /// Each piece that is in the node's memory now, and where.
    pub fn in_memory(&self, site: &Site) -> Vec<String> {
        let process = format!("/proc/{}", site.process_id(&self.node));
        let (memory, mut found) = (File::open(format!("{process}/mem")).unwrap(), Vec::new());
        let mut may_start = vec![false; 1 << 16];
        self.pieces.keys().for_each(|piece| may_start[usize::from(piece[0]) << 8 | usize::from(piece[1])] = true);
        for map in fs::read_to_string(format!("{process}/maps")).unwrap().lines().filter(|it| it.contains(" rw-p ")) {
            let (from, to) = map.split(' ').next().unwrap().split_once('-').unwrap();
            let [from, to] = [from, to].map(|address| u64::from_str_radix(address, 16).unwrap());
            let mut bytes = vec![0; (to - from) as usize];
            // A thread may have ended since the list was read.
            _ = memory.read_exact_at(&mut bytes, from);
            for (at, window) in bytes.array_windows::<16>().enumerate() {
                if may_start[usize::from(window[0]) << 8 | usize::from(window[1])]
                    && let Some(what) = self.pieces.get(window)
                {
                    found.push(format!("{what}, {} bytes from the end of {map}", bytes.len() - at));
                }
            }
        }
        found
    }
}
