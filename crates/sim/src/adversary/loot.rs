//! What corrupt processes have learnt between them, for a test to hold against the truth.

use std::collections::{BTreeMap, BTreeSet};

use p3_field::PrimeCharacteristicRing;
use qm_circuit::Circuit;
use qm_market::Slot;
use qm_mpc::{Header, JobId, Kind, Payload, Reveal, RunWords, interpolate};
use qm_primitives::{NodeId, NodeSet, SMALL_CREW, Word, Words};
use qm_protocol::{Job, Message};

/// The pool of all the adversaries of one run.
#[derive(Default)]
pub struct Loot {
    /// The slots that have spare sheets, as anybody can read on the ledger.
    pub(crate) spares: BTreeMap<qm_market::Slot, qm_protocol::Spare>,
    /// Nonces that anybody gave out, for whatever tape.
    pub nonces: Vec<Reveal>,
    /// The slots whose proofs a corrupt node helped to make.
    pub proved: Vec<Slot>,
    /// Every job that the ledger has opened. Anybody can read that, and this saves each adversary a follower.
    pub(crate) jobs: BTreeMap<JobId, Job>,
    /// Who has signed a false header, and for which round of which job, until the record takes them.
    pub(crate) lies: BTreeSet<(NodeId, JobId, u32)>,
    /// The nodes that drag jobs out.
    pub(super) draggers: NodeSet,
    /// Which of them drags each job, if they take turns.
    pub(super) strikers: BTreeMap<JobId, NodeId>,
    shares: BTreeMap<JobId, BTreeMap<u32, BTreeMap<NodeId, Words>>>,
    /// What a member has sent ahead of a round of a job.
    ahead: BTreeMap<(JobId, u32, NodeId), Vec<Word>>,
}

impl Loot {
    /// Keeps the shares in a message. Those of a round count once they are all there.
    pub(super) fn take_shares(&mut self, from: NodeId, message: &Message) {
        match message {
            &Message::Work(_, qm_mpc::Message::Ahead(job, round, after, ref piece)) => {
                let start = self.ahead.entry((job, round, from)).or_default();
                if start.len() == after as usize {
                    start.extend_from_slice(piece);
                }
            }
            Message::Work(_, qm_mpc::Message::Part(_, part)) if part.header.body.kind == Kind::Shares => {
                let Header { job, round, .. } = part.header.body;
                let words = match (&part.payload, self.ahead.get(&(job, round, from))) {
                    (Payload::Words(words), _) => words.clone(),
                    (Payload::Rest(after, rest), Some(start)) if start.len() == *after as usize => {
                        [&start[..], rest].concat().into()
                    }
                    _ => return,
                };
                self.shares.entry(job).or_default().entry(round).or_default().insert(from, words);
            }
            _ => {}
        }
    }

    /// All that a run opened, if three nodes' shares of every round were seen.
    pub fn opened_in(&self, run: JobId, circuit: &Circuit) -> Option<RunWords> {
        let open = |shares: &BTreeMap<NodeId, Words>| {
            let three = Vec::from_iter(shares.iter().take(SMALL_CREW).map(|(&node, words)| (node, &**words)));
            (three.len() == SMALL_CREW).then(|| interpolate(&three, Word::ZERO).into())
        };
        RunWords::new(circuit, self.shares.get(&run)?.values().map(open).collect::<Option<_>>()?)
    }
}
