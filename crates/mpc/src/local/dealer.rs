use std::ops::Range;
use std::sync::Arc;

use p3_field::PrimeCharacteristicRing;
use qm_circuit::Circuit;
use qm_primitives::{Digest, NODES, NodeId, NodeSet, SigningKey, Word};
use rayon::prelude::*;

use super::Network;
use crate::random::Hook;
use crate::*;

/// Every key of one epoch, made as the nodes would make them.
#[derive(Debug)]
pub struct Dealer {
    /// The venue, and the nodes' identities.
    pub committee: Arc<Committee>,
    /// The nodes' identity keys.
    pub identities: [SigningKey; NODES],
    /// The public keys.
    pub keys: PairKeys,
    /// Each node's keys, with every party admitted.
    pub accounts: Vec<Arc<Accounts>>,
    /// Each party's keys. The last is the public party.
    pub parties: Vec<PartyKeys>,
}

impl Dealer {
    /// Makes keys for the nodes and for `parties` parties, of which the last is the public party.
    pub fn new(seed: u64, parties: usize) -> Self {
        Self::with_hook(seed, parties, Hook::default())
    }

    /// The same, but every pseudorandom word of every node and party goes through `tweak`.
    #[cfg(feature = "testing")]
    pub fn with_tweak(seed: u64, parties: usize, tweak: crate::testing::Tweak) -> Self {
        Self::with_hook(seed, parties, Hook(Some(tweak)))
    }

    fn with_hook(seed: u64, parties: usize, hook: Hook) -> Self {
        let secret = |name: &str, index: usize| Digest::of("quillmark test secret", &(seed, name, index as u64)).0;
        let identities = std::array::from_fn(|node| SigningKey::from_seed(&secret("identity", node)));
        let scope = Scope { venue: Digest(secret("venue", 0)), epoch: 0 };
        let epoch_keys: [_; NODES] = std::array::from_fn(|node| ExchangeSecret::from_seed(&secret("epoch", node)));
        let dealings = Pair::each(|pair| {
            let place = DealingPlace { scope, pair, dealer: pair.holders().iter().next().expect("five holders") };
            let exchange = epoch_keys.each_ref().map(|key| Some(key.public()));
            (place, Dealing::new(&place, &exchange, &secret("dealing", pair.index())).expect("usable keys"))
        });
        let keys = PairKeys { scope, points: dealings.each_ref().map(|(_, dealing)| dealing.key) };

        let secrets = Vec::from_iter(
            (0..parties.saturating_sub(1)).map(|party| ExchangeSecret::from_seed(&secret("party", party))),
        );
        let admitted = Vec::from_iter(secrets.iter().map(ExchangeSecret::public).enumerate());
        let accounts = |node: NodeId| {
            let open = |pair: Pair| {
                let (place, dealing) = &dealings[pair.index()];
                let opened = dealing.open(place, node, &epoch_keys[node.index()]).expect("a valid dealing");
                (pair, opened.expect("a right part"))
            };
            let mut own = NodeKeys::new(node, keys.clone(), PairSet::held_by(node).iter().map(open)).expect("15 keys");
            own.hook = hook.clone();
            let mut accounts = Accounts::new(own, parties);
            accounts.admit(&admitted).expect("room for all");
            Arc::new(accounts)
        };
        let party_keys = |party: usize| {
            use_hook(
                &hook,
                match secrets.get(party) {
                    Some(secret) => PartyKeys::new(&keys, party, secret).expect("usable keys"),
                    None => PartyKeys::public(party),
                },
            )
        };
        Self {
            committee: Arc::new(Committee {
                venue: scope.venue,
                identities: identities.each_ref().map(SigningKey::public),
            }),
            accounts: NodeId::all().map(accounts).collect(),
            parties: (0..parties).into_par_iter().map(party_keys).collect(),
            identities,
            keys,
        }
    }

    /// A node's 15 secrets.
    pub fn node(&self, node: NodeId) -> &NodeKeys {
        self.accounts[node.index()].keys()
    }

    /// The ranges that cover every party.
    pub fn everyone(&self) -> [Range<usize>; 1] {
        [Range { start: 0, end: self.parties.len() }]
    }

    /// A node's setup for a job.
    pub fn setup(&self, me: NodeId, job: JobId, crew: Crew) -> Setup {
        let seed = Digest::of("quillmark test secret", &(self.committee.venue, "lock", me, job)).0;
        Setup::new(self.committee.clone(), me, self.identities[me.index()].clone(), &seed, job, crew)
    }

    /// Starts `program` at every member of a crew.
    pub fn start<T, F>(&self, job: JobId, crew: Crew, program: impl Fn(Link) -> F) -> Network<T>
    where
        T: Send + 'static,
        F: Future<Output = Result<T, Fault>> + Send + 'static,
    {
        Network::new(crew.members.iter().map(|me| (me, Session::new(self.setup(me, job, crew), &program))))
    }

    /// Reveals that give all 21 values.
    pub fn reveals(&self, purpose: Purpose) -> Vec<Reveal> {
        let reveal = |node| self.node(node).reveal(purpose, PairSet::led_by(node, NodeSet::ALL));
        NodeId::all().take(3).map(reveal).collect()
    }

    /// All 21 values.
    pub fn revealed(&self, purpose: Purpose) -> Revealed {
        Revealed::from_reveals(&self.keys, purpose, &self.reveals(purpose)).expect("honest reveals")
    }

    /// A node's shares of a tape's outcome masks, with every party covered.
    pub fn outcome_shares(&self, node: NodeId, circuit: &Circuit, tape: JobId) -> OutcomeShares {
        self.accounts[node.index()].outcome_shares(circuit, tape, &self.everyone()).expect("all are admitted")
    }

    /// Starts the making of a tape, with no proof.
    pub fn start_tape(&self, circuit: &Arc<Circuit>, job: JobId, members: NodeSet) -> Network<TapeWords> {
        self.start(job, Crew { members, mode: Mode::Whole }, |mut link| {
            let (circuit, prss) = (circuit.clone(), self.node(link.me()).prss(job));
            async move {
                let tape = make_tape(&mut link, &circuit, &prss, OutcomeShares::zeros(&circuit)).await?;
                Ok(tape.shares().words().clone())
            }
        })
    }

    /// Has five nodes make a tape, with no proof. Each of five holds all its words.
    pub fn make_tape(&self, circuit: &Arc<Circuit>, job: JobId) -> Result<TapeWords, Fault> {
        let mut network = self.start_tape(circuit, job, NodeId::all().take(5).collect());
        network.settle();
        network.results().into_values().next().unwrap_or(Err(Fault::Stopped))
    }

    /// A node's shares of a tape.
    pub fn expand(&self, node: NodeId, circuit: &Circuit, job: JobId, words: &TapeWords) -> Tape {
        let outcomes = self.outcome_shares(node, circuit, job);
        Tape::expand(circuit, &self.node(node).prss(job), words.clone(), outcomes).expect("the circuit's tape")
    }

    /// The packets that carry `inputs`, which has every sender's words in order.
    pub fn packets(&self, circuit: &Circuit, slot: u64, inputs: &[Word]) -> Vec<Word> {
        let pads =
            self.parties.iter().zip(circuit.packet_lens()).flat_map(|(party, len)| party.pad(slot, len).into_vec());
        inputs.iter().zip(pads).map(|(&input, pad)| input + pad).collect()
    }

    /// The secrets behind the shares that `shares` gives for each node.
    pub fn reconstruct(&self, shares: impl Fn(NodeId) -> Vec<Word>) -> Vec<Word> {
        let three = Vec::from_iter(NodeId::all().take(3).map(|node| (node, shares(node))));
        interpolate(&Vec::from_iter(three.iter().map(|(node, shares)| (*node, shares.as_slice()))), Word::ZERO)
    }
}

fn use_hook(hook: &Hook, mut keys: PartyKeys) -> PartyKeys {
    keys.hook = hook.clone();
    keys
}
