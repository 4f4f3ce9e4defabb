//! Giving each gate its round.
//!
//! A run takes as many rounds as its longest chain of gates, and the wire is idle for much of each. A large gate that
//! is not on that chain is put off for some rounds, so that its shares can travel in those idle moments. The gates of
//! one chain share its slack, and each round of it goes to the one that has most words to send in it.
//!
//! The carry is first read as late as that chain allows, so the rounds before need not wait for the previous run.

use super::Entry;
use crate::{Source, TensorId};

/// The share of an average round's words that fits in its idle time.
const IDLE_SHARE: usize = 3;
/// A gate that would fill less than this share of that time is not worth putting off.
const LEAST_SHARE: usize = 16;

/// Sets every gate's round and every tensor's `ready`, and gives the number of rounds.
pub(super) fn schedule(entries: &mut [Entry]) -> usize {
    let mut delays = vec![0; entries.len()];
    let rounds = place(entries, &delays);
    if let Some(carry) = entries.iter().position(|entry| matches!(entry.tensor.source, Source::Carry)) {
        entries[carry].tensor.ready = latest(entries, &delays, rounds)[carry].min(rounds.saturating_sub(1));
        place(entries, &delays);
    }
    let gates = entries.iter().enumerate().filter(|(_, entry)| entry.is_gate()).map(|(t, it)| (t, it.tensor.len));
    let idle_words = gates.clone().map(|(_, len)| len).sum::<usize>().div_ceil(rounds.max(1) * IDLE_SHARE).max(1);
    let wanted = |len: usize| (len / idle_words).max((LEAST_SHARE * len >= idle_words).into());
    // A gate bids for each round that it wants, with the length that its pieces would then have.
    let mut bids = Vec::from_iter(gates.flat_map(|(t, len)| (1..=wanted(len)).map(move |pieces| (len / pieces, t))));
    bids.sort_unstable();
    for (_, t) in bids.into_iter().rev() {
        if entries[t].tensor.ready + delays[t] < latest(entries, &delays, rounds)[t] {
            delays[t] += 1;
            place(entries, &delays);
        }
    }
    rounds
}

/// By tensor, in a run of so many rounds: the last that could open it, or if it is no gate, by which it must be ready.
fn latest(entries: &[Entry], delays: &[usize], rounds: usize) -> Vec<usize> {
    // By tensor, the first round whose shares read it, and the first that opens a gate which does.
    let (mut read_in, mut opened_in) = (vec![rounds; entries.len()], vec![rounds.saturating_sub(1); entries.len()]);
    for (t, entry) in entries.iter().enumerate().rev() {
        if entry.is_gate() {
            opened_in[t] = if entry.is_relayed() { opened_in[t] } else { read_in[t] - 1 };
            read_in[t] = opened_in[t] - delays[t];
        }
        for &TensorId(read) in &entry.reads {
            (read_in[read], opened_in[read]) = (read_in[read].min(read_in[t]), opened_in[read].min(opened_in[t]));
        }
    }
    read_in.into_iter().zip(delays).map(|(round, delay)| round + delay).collect()
}

/// Opens each gate its delay after it is ready.
fn place(entries: &mut [Entry], delays: &[usize]) -> usize {
    // By tensor, the first round whose shares may read it, and the last that opens a relayed wire in it.
    let (mut readable, mut relayed_in, mut rounds) = (Vec::new(), Vec::new(), 0);
    for (t, Entry { tensor, reads, .. }) in entries.iter_mut().enumerate() {
        tensor.ready = reads.iter().map(|read| readable[read.0]).max().unwrap_or(tensor.ready);
        let earliest = reads.iter().map(|read| relayed_in[read.0]).max().unwrap_or(0);
        let (from, until) = match &mut tensor.source {
            Source::Gate(gate) => {
                gate.round = earliest.max(tensor.ready + delays[t]);
                rounds = rounds.max(gate.round + 1);
                if gate.relayed { (0, gate.round) } else { (gate.round + 1, 0) }
            }
            _ => (tensor.ready, earliest),
        };
        readable.push(from);
        relayed_in.push(until);
    }
    rounds
}

impl Entry {
    fn is_relayed(&self) -> bool {
        matches!(&self.tensor.source, Source::Gate(gate) if gate.relayed)
    }

    fn is_gate(&self) -> bool {
        matches!(self.tensor.source, Source::Gate(_))
    }
}
