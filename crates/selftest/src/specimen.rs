//! Real nodes take over the venue of format 1 that is in `specimen/`.

#![allow(clippy::unwrap_used, reason = "these are tests")]

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use qm_ledger::testing::{Stage, nodes};
use qm_ledger::{Ledger, ProvedResult};
use qm_market::{Asset, Holding, Limits};
use qm_matching::Shape;
use qm_primitives::{NodeId, NodeSet, Time};
use qm_protocol::estate::Estate;
use qm_protocol::{Blueprint, Disk, Genesis, MemoryDisk, Roster, Secrets, Venue, proof_digest};

use crate::Extent;
use crate::lockstep::{Lockstep, Sealed};

/// As the pinned program printed it.
const ESTATE_ID: &str = "11be581bd2b2baed1d67e11cae98bb593f36e6748db03af6869913935fbe4937";
const QUEUED_DEPOSIT: u64 = 999;

type Table = BTreeMap<String, Vec<u64>>;

fn path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("specimen").join(name)
}

/// A file as a node reads it.
fn stored(folder: &Path, name: &str) -> Vec<u8> {
    qm_net::FolderDisk::inspect(folder).unwrap().read(name).unwrap().unwrap()
}

fn estate() -> Estate {
    Estate::from_json(&std::fs::read_to_string(path("estate.json")).unwrap()).unwrap()
}

/// Each account's cash and lots, with the third asset's.
fn expected(deposited: u64) -> Table {
    let row = |line: &str| {
        let (account, amounts) = line.split_once(',').unwrap();
        (account.to_owned(), amounts.split(',').map(|amount| amount.parse().unwrap()).chain([0]).collect())
    };
    let mut table: Table = std::fs::read_to_string(path("balances.csv")).unwrap().lines().skip(1).map(row).collect();
    table.get_mut("trader 3").unwrap()[0] += deposited;
    table
}

struct Successor {
    nodes: Lockstep,
    operators: Vec<(Secrets, Arc<dyn Disk>)>,
}

impl Successor {
    /// It has more room, a third asset, and other validators. Only the seats in `with_state` have the masked state.
    fn new(running: NodeSet, newcomers: NodeSet, with_state: NodeSet) -> Self {
        let (estate, keyring) = (estate(), Stage::new(|_| {}).keyring);
        let (state, ended) = (estate.masked().unwrap(), Time(estate.end.time_us));
        let state_file = format!("state-{:012}-{}", state.tape.0, state.digest);
        let operator = |seat: NodeId| {
            let (disk, folder) = (MemoryDisk::default(), path(&format!("node{}", seat.index())));
            if newcomers.contains(seat) {
                return (seat, keyring.node(seat.index()), disk);
            }
            disk.write("keys-2", &stored(&folder, "keys-2")).unwrap();
            if with_state.contains(seat) {
                disk.write(&state_file, &stored(&path(""), &state_file)).unwrap();
            }
            let seed = hex::FromHex::from_hex(std::fs::read_to_string(folder.join("key")).unwrap().trim()).unwrap();
            (seat, Secrets::from_seed(&seed), disk)
        };
        let all = Vec::from_iter(NodeId::all().map(operator));

        let (limits, shape) = (Limits { assets: 3, ..Limits::default() }, Shape::for_peak(210, 3, 3, 2).unwrap());
        let mut blueprint = Blueprint::new(limits, shape, estate.venue.proof);
        let terms = &mut blueprint.terms;
        (terms.opening_stock_slots, terms.stock_slots, terms.tolerance_slots) = (2, 2, 2);
        let nodes = std::array::from_fn(|seat| all[seat].1.operator(format!("node{seat}:1")));
        let venue = Venue::new(Genesis { nodes, ..blueprint.found(&keyring) }.succeeding(estate)).unwrap();

        let up = Vec::from_iter(all.into_iter().filter(|(seat, ..)| running.contains(*seat)));
        let operators = up.iter().map(|(_, secrets, disk)| (secrets.clone(), Arc::new(disk.clone()) as _)).collect();
        let mut nodes = Lockstep::new(Arc::new(venue), up).unwrap();
        (nodes.stage.now, nodes.senders) = (ended, Roster { traders: 0, makers: 0 });
        Self { nodes, operators }
    }

    fn ledger(&self) -> &Ledger {
        &self.nodes.stage.ledger
    }

    /// By the last resort.
    fn balances(&self) -> Table {
        let holdings = [Holding::Cash].into_iter().chain((0..3).map(|asset| Holding::Lots(Asset(asset))));
        let read = qm_node::read_balances(self.ledger(), &self.operators).unwrap().balances.into_iter();
        read.map(|(account, held)| (account.to_string(), holdings.clone().map(|it| held.get(it)).collect())).collect()
    }

    /// Goes on until the next result is proved and released, and checks all its proofs as an auditor would.
    fn next_result(&mut self) -> ProvedResult {
        let before = self.ledger().hidden_state().slot;
        for _ in 0..1000 {
            self.nodes.settle().unwrap();
            self.nodes.next_block(Vec::new(), |_| Sealed::ALL);
            let (ledger, last) = (self.ledger(), self.ledger().hidden_state().slot);
            let Some(slot) = last.filter(|_| last != before && ledger.backlog() == 0) else { continue };
            let files = self.operators.iter().flat_map(|(_, disk)| {
                disk.list("proof-").unwrap().into_iter().map(|name| disk.read(&name).unwrap().unwrap())
            });
            let proofs = BTreeMap::from_iter(files.map(|proof| (proof_digest(&proof), Arc::new(proof))));
            let (proved, nonces) = (ledger.proved(slot).unwrap(), ledger.nonces(slot));
            proved.verify(ledger.venue(), &BTreeSet::new(), nonces.as_ref(), |it| proofs.get(it).cloned()).unwrap();
            return proved;
        }
        panic!("no slot has a result");
    }

    fn takes_over(&mut self) {
        let first = self.next_result();
        let (old, slot) = (estate().masked().unwrap().clone(), first.attempt().slot);
        let commitments = self.ledger().slot(slot).unwrap().proof.as_ref().unwrap().commitments;
        assert_eq!((slot.0, first.attempt().parent.digest, commitments.parent_state), (16, old.digest, old.state_root));
        assert_eq!(self.balances(), expected(QUEUED_DEPOSIT));
        assert!(self.ledger().vouchers().contains_key(&6) && self.ledger().queued_transfers().is_empty());
        assert_eq!(
            self.ledger().bond_of(self.ledger().latest_epoch().epoch, NodeId::new(2).unwrap()).unwrap().left,
            900_000
        );
        assert_eq!(self.ledger().slashings(), []);
    }
}

#[test]
fn an_estate_of_format_1_is_read_and_has_the_hash_that_its_own_program_gave() {
    let estate = estate();
    assert_eq!((estate.format, hex::encode(estate.id().0)), (1, ESTATE_ID.into()));
    assert_eq!(Estate::from_json(&estate.to_json()).unwrap(), estate);
    let state = estate.masked().unwrap();
    assert!(state.roots.first_of_format_1(estate.venue.id, state.tape).is_some(), "its first makers can be found");
}

#[test]
fn seven_nodes_take_over_a_venue_of_format_1_and_go_on_with_the_usual_circuit() {
    let mut successor = Successor::new(NodeSet::ALL, NodeSet::EMPTY, NodeSet::ALL);
    successor.takes_over();
    // The second half of the rotation, which is the only other slot that runs while nobody trades.
    let second = successor.next_result();
    assert_eq!((second.attempt().epoch.0, successor.balances()), (4, expected(QUEUED_DEPOSIT)));
}

#[test]
fn five_nodes_take_over_a_venue_of_format_1_though_two_are_new_and_only_one_has_its_state() {
    Successor::new(nodes(0..5), nodes([0, 3]), nodes([4])).takes_over();
}

#[test]
fn three_operators_give_the_balances_of_format_1_from_a_successor_that_never_had_a_result() {
    assert_eq!(Successor::new(nodes([1, 2, 6]), NodeSet::EMPTY, nodes([2])).balances(), expected(0));
}

#[test]
fn three_operators_release_a_result_of_format_1_and_its_withdrawal_has_the_verdict_that_it_had_there() {
    let mut estate = estate();
    let told = Vec::from_iter(estate.money.settled.iter().copied().filter(|it| it.instructed.sequence == 6));
    estate.unfinished = serde_json::from_slice(&std::fs::read(path("unreleased.json")).unwrap()).unwrap();
    let successor = Successor::new(nodes([1, 2, 6]), NodeSet::EMPTY, NodeSet::EMPTY);
    let given =
        successor.operators.iter().map(|(secrets, disk)| qm_node::late_releases(&estate, secrets, &**disk).unwrap());
    let mut genesis = successor.ledger().venue().genesis.clone().succeeding(estate.clone());
    assert_eq!(genesis.late_verdicts(), None);
    genesis.conclusion.nonces = estate.gather_releases(&Vec::from_iter(given)).0;
    assert!(told[0].took_effect);
    assert_eq!(genesis.late_verdicts(), Some(told));
}

/// A node whose first circuit differed would send wrong shares, and lose its bond.
#[test]
fn a_successors_known_answers_cover_its_first_circuit() {
    let genesis = Successor::new(NodeSet::EMPTY, NodeSet::EMPTY, NodeSet::EMPTY).ledger().venue().genesis.clone();
    let mut genesis = crate::record(genesis).unwrap().genesis;
    let check = |genesis: &Genesis| crate::check(&Arc::new(Venue::new(genesis.clone()).unwrap()), Extent::WithCircuit);
    check(&genesis).unwrap();
    genesis.predecessor.as_mut().unwrap().format = 2;
    assert_eq!(check(&genesis).unwrap_err().differences, [crate::FULL_SIZE]);
}
