//! Times the work that is done with keys, on one core: `cargo run --release -p qm-mpc --example keys`.

use std::hint::black_box;
use std::time::Instant;

use qm_mpc::testing::Dealer;
use qm_mpc::*;
use qm_primitives::{NodeId, NodeSet};

const PARTIES: usize = 2000;

/// Prints the best of five times, divided by `items`.
fn time<T>(what: &str, items: usize, mut work: impl FnMut() -> T) {
    let once = |_| {
        let start = Instant::now();
        black_box(work());
        start.elapsed()
    };
    let best = (0..5).map(once).min().unwrap_or_default();
    println!("{what:<44} {:>12.1} ns", best.as_nanos() as f64 / items as f64);
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let (dealer, circuit, job) = (Dealer::new(0, PARTIES + 1), qm_circuit::toy::circuit(PARTIES), JobId(1));
    let me = NodeId::new(0).ok_or("no such node")?;
    let (keys, accounts, purpose) = (dealer.node(me), &dealer.accounts[0], Purpose::Nonce(job));
    let secret = ExchangeSecret::from_seed(&[1; 32]);
    let (prss, tables) = (keys.prss(job), PairTables::new(&dealer.keys)?);
    let (reveals, nonces) = (dealer.reveals(purpose), dealer.revealed(purpose));
    let newcomers = Vec::from_iter((0..100).map(|party| (party, secret.public())));
    let header = Header { job, round: 0, author: me, transcript: prss.name(), kind: Kind::Shares, hashes: Vec::new() };
    let sign = || dealer.identities[0].sign(&dealer.committee.venue, header.clone());
    let signed = sign();

    rayon::ThreadPoolBuilder::new().num_threads(1).build()?.install(|| {
        time("a random share (15 keys)", 1 << 20, || prss.random(Label("bench", 0), 1 << 20));
        time("a share of zero", 1 << 20, || prss.zero(Label("bench", 0), 1 << 20));
        time("signing a header", 1, sign);
        time("checking a header", 1, || dealer.committee.verify(&signed));
        time("a job's seeds", 1, || keys.prss(job));
        time("node: one party's pad shares", PARTIES, || accounts.pad_shares(&circuit, 0, &dealer.everyone()));
        time("node: one party's outcome shares", PARTIES, || dealer.outcome_shares(me, &circuit, job));
        time("node: admitting one party", 100, || Accounts::new(keys.clone(), 101).admit(&newcomers));
        time("node: revealing 15 values", 1, || keys.reveal(purpose, PairSet::led_by(me, NodeSet::ALL)));
        time("checking all 21 values", 1, || Revealed::from_reveals(&dealer.keys, purpose, &reveals));
        time("party: its keys", 1, || PartyKeys::new(&dealer.keys, 0, &secret));
        time("party: its keys, with tables", 1, || tables.party_keys(0, &secret));
        time("party: a pad of 3 words", PARTIES, || Vec::from_iter(dealer.parties.iter().map(|keys| keys.pad(0, 3))));
        time("party: masks for 3 outcome words", PARTIES, || {
            Vec::from_iter(dealer.parties.iter().map(|keys| keys.outcome_masks(&nonces, 3)))
        });
    });
    Ok(())
}
