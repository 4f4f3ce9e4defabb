use std::ops::Range;

use qm_circuit::{Circuit, Gate, Role, Source, TensorId};
use qm_primitives::{Digest, Word, Words};

use crate::hash_words;

/// The masked words of a run: each round's gates, one after another, as [`Circuit::gates_by_round`] has them. They are
/// public.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RunWords {
    pub(super) rounds: Vec<Words>,
    /// By tensor, for gates.
    places: Vec<Option<Place>>,
    pub(super) round_lens: Vec<usize>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
struct Place {
    round: usize,
    range: Range<usize>,
    role: Role,
}

impl RunWords {
    pub(super) fn empty(circuit: &Circuit) -> Self {
        let (mut places, mut round_lens) = (vec![None; circuit.tensors.len()], vec![0; circuit.rounds]);
        for id in circuit.gates_by_round().concat() {
            if let Source::Gate(Gate { round, role, .. }) = circuit[id].source {
                let start = round_lens[round];
                round_lens[round] += circuit[id].len;
                places[id.0] = Some(Place { round, range: start..round_lens[round], role });
            }
        }
        Self { rounds: Vec::new(), places, round_lens }
    }

    /// Takes the [`RunWords::rounds`] of a peer, if they have the circuit's lengths. Check their
    /// [`RunWords::digests`] against the ledger's.
    pub fn new(circuit: &Circuit, rounds: Vec<Words>) -> Option<Self> {
        let words = Self { rounds, ..Self::empty(circuit) };
        words.rounds.iter().map(|round| round.len()).eq(words.round_lens.iter().copied()).then_some(words)
    }

    /// The words of each round.
    pub fn rounds(&self) -> &[Words] {
        &self.rounds
    }

    /// The hash of each round.
    pub fn digests(&self) -> Vec<Digest> {
        self.rounds.iter().map(|round| hash_words(round)).collect()
    }

    /// A gate's words. Other tensors have none.
    pub fn of(&self, tensor: TensorId) -> &[Word] {
        self.places[tensor.0].as_ref().map_or(&[], |place| self.at(place))
    }

    /// The new state: the words of the state gates, in order.
    pub fn state(&self) -> Words {
        self.all(|role| role == Role::State)
    }

    /// In a run that is under way, the state's first gates, as far as they have all been opened.
    pub fn state_so_far(&self) -> impl Iterator<Item = &[Word]> {
        let gates = self.places.iter().flatten().filter(|place| place.role == Role::State);
        gates.take_while(|place| place.round < self.rounds.len()).map(|place| self.at(place))
    }

    /// The words of the outcome gates, in order.
    pub fn outcomes(&self) -> Words {
        self.all(|role| matches!(role, Role::Outcome { .. }))
    }

    /// The values of the open gates, in order.
    pub fn opened(&self) -> Words {
        self.all(|role| role == Role::Open)
    }

    /// Where a gate is among the words of a round, if that round opens it.
    pub(super) fn range_in(&self, round: usize, gate: TensorId) -> Option<Range<usize>> {
        self.places[gate.0].as_ref().filter(|place| place.round == round).map(|place| place.range.clone())
    }

    fn at(&self, place: &Place) -> &[Word] {
        self.rounds.get(place.round).map_or(&[], |round| &round[place.range.clone()])
    }

    fn all(&self, test: impl Fn(Role) -> bool) -> Words {
        let places = self.places.iter().flatten().filter(|place| test(place.role));
        Vec::from_iter(places.map(|place| self.at(place))).concat().into()
    }
}
