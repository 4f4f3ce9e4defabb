//! One slot of the toy circuit, and the adversaries that the tests set on it.

use std::sync::Arc;

use p3_field::PrimeCharacteristicRing;
use qm_circuit::{Circuit, toy};
use qm_mpc::testing::{Dealer, Envelope, Network};
use qm_mpc::*;
use qm_primitives::{Digest, NodeId, NodeSet, Word, Words};

pub const TAPE: JobId = JobId(1);
pub const RUN: JobId = JobId(2);
pub const ALL: Crew = Crew { members: NodeSet::ALL, mode: Mode::Vouched };

pub fn node(index: usize) -> NodeId {
    NodeId::new(index).unwrap()
}

pub fn nodes(indices: &[usize]) -> NodeSet {
    indices.iter().map(|&index| node(index)).collect()
}

/// A making with no proof.
pub fn making(circuit: &Arc<Circuit>) -> impl Fn(Link, Prss) -> Program<()> + use<> {
    let circuit = circuit.clone();
    move |mut link, prss| {
        let circuit = circuit.clone();
        Box::pin(async move { make_tape(&mut link, &circuit, &prss, OutcomeShares::zeros(&circuit)).await.map(drop) })
    }
}

#[derive(Clone)]
pub struct World {
    pub dealer: Arc<Dealer>,
    pub circuit: Arc<Circuit>,
    pub slot: u64,
    pub tape: (JobId, TapeWords),
    /// The keys and tape that mask `state`.
    pub parent: Option<(Arc<Dealer>, JobId)>,
    pub state: Words,
    /// Whether the run begins without `state`.
    pub follows: bool,
    pub balances: Vec<Word>,
    pub inputs: Vec<Word>,
    pub weights: Words,
    pub rerun: Option<Vec<Digest>>,
}

impl World {
    pub fn new(senders: usize) -> Self {
        Self::with(Dealer::new(0, senders + 1), senders)
    }

    pub fn with(dealer: Dealer, senders: usize) -> Self {
        let circuit = Arc::new(toy::circuit(senders));
        let balances = toy::opening(&Vec::from_iter((0..senders).map(|i| Word::from_usize(10 + i % 7))));
        let inputs =
            (0..senders).flat_map(|i| [if i % 3 == 2 { 4 } else { -9 }, 3 + i as i32 % 4 * 4]).map(Word::from_i32);
        Self {
            tape: (TAPE, dealer.make_tape(&circuit, TAPE).unwrap()),
            dealer: Arc::new(dealer),
            slot: 0,
            parent: None,
            state: balances.clone().into(),
            inputs: inputs.collect(),
            weights: (1..=senders).map(Word::from_usize).collect(),
            rerun: None,
            follows: false,
            balances,
            circuit,
        }
    }

    /// The slot after `run`, under the keys of `dealer`.
    pub fn next(&self, run: &Run, dealer: Arc<Dealer>) -> Self {
        let tape = JobId(self.tape.0.0 + 100);
        Self {
            tape: (tape, dealer.make_tape(&self.circuit, tape).unwrap()),
            dealer,
            slot: self.slot + 1,
            parent: Some((self.dealer.clone(), self.tape.0)),
            state: run.words.state(),
            balances: toy::expected(&self.weights, &self.inputs, &self.balances).0,
            ..self.clone()
        }
    }

    pub fn program(&self, mut link: Link) -> Program<Run> {
        let world = self.clone();
        Box::pin(async move {
            let (World { dealer, circuit, slot, .. }, me) = (&world, link.me());
            let state_masks = match &world.parent {
                Some((dealer, tape)) => state_masks(circuit, &dealer.node(me).prss(*tape)),
                None => Shares::zeros(world.state.len()),
            };
            let inputs = Inputs {
                state: Some(&*world.state).filter(|_| !world.follows),
                state_masks: &state_masks,
                packets: &dealer.packets(circuit, *slot, &world.inputs),
                pads: &dealer.accounts[me.index()].pad_shares(circuit, *slot, &dealer.everyone()).unwrap(),
                public: std::slice::from_ref(&world.weights),
                rerun: world.rerun.as_deref(),
            };
            run(&mut link, circuit, dealer.expand(me, circuit, world.tape.0, &world.tape.1), inputs).await
        })
    }

    pub fn start(&self, crew: Crew) -> Network<Run> {
        self.dealer.start(RUN, crew, |link| self.program(link))
    }

    /// Checks the state, and what each party reads, against the toy's plain rules.
    pub fn check(&self, run: &Run) {
        let (state, outcomes) = toy::expected(&self.weights, &self.inputs, &self.balances);
        let keys = [1, 4, 6].map(|index| self.dealer.node(node(index)));
        assert_eq!(*unmask_state(&self.circuit, keys, self.tape.0, &run.words.state()), state);
        let (nonces, published) = (self.dealer.revealed(Purpose::Nonce(self.tape.0)), run.words.outcomes());
        let read =
            |(words, party): (&[Word], &PartyKeys)| party.outcome_masks(&nonces, words.len()).unmask(words).into_vec();
        assert_eq!(Vec::from_iter(published.chunks(2).zip(&self.dealer.parties).flat_map(read)), outcomes);
    }

    /// Checks that all of `nodes` have finished with the right answer, and gives one's run.
    pub fn check_all(&self, network: &mut Network<Run>, nodes: NodeSet) -> Run {
        let mut results = network.results();
        let mut runs = Vec::from_iter(nodes.iter().map(|node| results.remove(&node).expect("finished").unwrap()));
        assert!(runs.iter().all(|run| run.words == runs[0].words && run.digests == runs[0].words.digests()));
        self.check(&runs[0]);
        runs.swap_remove(0)
    }

    /// Those whom the evidence convicts. Every piece must verify.
    pub fn convicted(&self, evidence: &[Evidence]) -> NodeSet {
        evidence
            .iter()
            .map(|evidence| evidence.verify(&self.dealer.committee, &making(&self.circuit)).unwrap())
            .collect()
    }
}

/// Adds `error` to the last word that the sender signs for and sends in one round, if `honest` has its true words.
#[derive(Default)]
pub struct Liar {
    honest: std::collections::BTreeMap<(NodeId, u32), Words>,
    ahead: std::collections::BTreeMap<(NodeId, u32), Vec<Word>>,
}

impl Liar {
    /// One that knows every member's shares in a run by all seven, where otherwise it would see only folds.
    pub fn in_run(world: &World) -> Self {
        let (mut network, mut liar) = (world.start(ALL), Self::default());
        for session in network.sessions.values_mut() {
            NodeId::all().for_each(|peer| session.receive(peer, Message::Ask(RUN, 0, Want::Follow)));
        }
        network.settle_with(|mut envelope| {
            if envelope.message.part_mut().is_some_and(|part| matches!(part.payload, Payload::Words(_))) {
                liar.lie(&world.dealer, &mut envelope, Word::ZERO);
            }
            vec![envelope]
        });
        liar
    }

    /// Notes what a member of a triple sends ahead, as the header that it signs later is for that too.
    pub fn watch(&mut self, envelope: &Envelope) {
        if let Message::Ahead(_, round, after, piece) = &envelope.message {
            let start = self.ahead.entry((envelope.from, *round)).or_default();
            start.splice(*after as usize.., piece.iter().copied());
        }
    }

    pub fn lie(&mut self, dealer: &Dealer, envelope: &mut Envelope, error: Word) {
        let from = envelope.from;
        let Some(part) = envelope.message.part_mut().filter(|part| !part.header.body.hashes.is_empty()) else { return };
        let place = (from, part.header.body.round);
        match &part.payload {
            Payload::Words(words) => _ = self.honest.insert(place, words.clone()),
            Payload::Rest(_, rest) => _ = self.honest.insert(place, [&self.ahead[&place][..], rest].concat().into()),
            _ => {}
        }
        let mut words = self.honest[&place].to_vec();
        *words.last_mut().unwrap() += error;
        part.header.body.hashes = hash_chunks(&words);
        match &mut part.payload {
            Payload::Fold(rest) => *rest = fold(from, &words)[words.len().div_ceil(2) - rest.len()..].to_vec().into(),
            Payload::Words(_) | Payload::Rest(..) => part.payload = Payload::Words(words.into()),
            _ => {}
        }
        part.sign_again(&dealer.committee.venue, &dealer.identities[from.index()]);
    }
}

pub fn header(envelope: &Envelope) -> Option<&Header> {
    if let Message::Part(_, part) = &envelope.message { Some(&part.header.body) } else { None }
}

pub fn is_round(envelope: &Envelope, round: u32) -> bool {
    header(envelope).is_some_and(|header| header.round == round)
}
