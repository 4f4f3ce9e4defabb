//! What corrupt processes have learnt between them, for a test to hold against the truth.

use std::collections::{BTreeMap, BTreeSet};

use p3_field::PrimeCharacteristicRing;
use qm_circuit::Circuit;
use qm_market::Slot;
use qm_mpc::{JobId, Kind, Payload, Reveal, RunWords, interpolate};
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
}

impl Loot {
    /// Keeps the shares in a message, if it has all of its author's for a round.
    pub(super) fn take_shares(&mut self, message: &Message) {
        if let Message::Work(_, qm_mpc::Message::Part(_, part)) = message
            && let (Kind::Shares, Payload::Words(words)) = (part.header.body.kind, &part.payload)
        {
            let (rounds, header) = (self.shares.entry(part.header.body.job).or_default(), &part.header.body);
            rounds.entry(header.round).or_default().insert(header.author, words.clone());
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
