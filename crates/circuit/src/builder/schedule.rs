//! Giving each gate its round.
//!
//! A run takes as many rounds as its longest chain of gates, and the wire is idle for much of each. A large gate that
//! is not on that chain is put off for some rounds, so that its shares can travel in those idle moments.
//!
//! The carry is first read as late as that chain allows, so the rounds before need not wait for the previous run.

use super::Entry;
use crate::Source;

/// The share of an average round's words that fits in its idle time.
const IDLE_SHARE: usize = 3;

/// Sets every gate's round and every tensor's `ready`, and gives the number of rounds.
pub(super) fn schedule(entries: &mut [Entry]) -> usize {
    let rounds = place(entries, |_, _| 0);
    // By tensor, the first round that could not do without it.
    let mut due = vec![rounds; entries.len()];
    for (t, entry) in entries.iter().enumerate().rev() {
        due[t] = rounds.min(due[t] + usize::from(entry.is_relayed()));
        let own = due[t] - usize::from(entry.is_gate());
        entry.reads.iter().for_each(|read| due[read.0] = due[read.0].min(own));
    }
    for (entry, &due) in entries.iter_mut().zip(&due).filter(|(entry, _)| matches!(entry.tensor.source, Source::Carry))
    {
        entry.tensor.ready = due.min(rounds.saturating_sub(1));
    }
    place(entries, |_, _| 0);
    let words: usize = entries.iter().filter(|entry| entry.is_gate()).map(|entry| entry.tensor.len).sum();
    let idle_words = words.div_ceil(rounds.max(1) * IDLE_SHARE).max(1);
    let to_travel = |words: usize| (words / idle_words).max((4 * words >= idle_words).into());
    let wanted =
        entries.iter().zip(&due).map(|(it, due)| to_travel(it.tensor.len).min(due.saturating_sub(it.tensor.ready + 1)));
    let wanted = Vec::from_iter(wanted);
    // By tensor, the most that a gate which reads it wants. The two share their slack, or the first could take it all.
    let mut behind = vec![0; entries.len()];
    for (t, entry) in entries.iter().enumerate().rev() {
        let own = if entry.is_gate() { wanted[t] } else { behind[t] };
        entry.reads.iter().for_each(|read| behind[read.0] = behind[read.0].max(own));
    }
    let share = |t: usize, slack: usize| (slack * wanted[t]).div_ceil((wanted[t] + behind[t]).max(1));
    place(entries, |t, ready| wanted[t].min(share(t, due[t] - 1 - ready)))
}

/// Opens each gate `delay(tensor, ready)` rounds after it is ready.
fn place(entries: &mut [Entry], delay: impl Fn(usize, usize) -> usize) -> usize {
    // By tensor, the first round whose shares may read it, and the last that opens a relayed wire in it.
    let (mut readable, mut relayed_in, mut rounds) = (Vec::new(), Vec::new(), 0);
    for (t, Entry { tensor, reads, .. }) in entries.iter_mut().enumerate() {
        tensor.ready = reads.iter().map(|read| readable[read.0]).max().unwrap_or(tensor.ready);
        let earliest = reads.iter().map(|read| relayed_in[read.0]).max().unwrap_or(0);
        let (from, until) = match &mut tensor.source {
            Source::Gate(gate) => {
                gate.round = earliest.max(tensor.ready + delay(t, tensor.ready));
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
