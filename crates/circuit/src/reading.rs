//! What every reader of a description needs: its tensors by kind, and the meaning of sums and products.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::ops::Index;

use p3_field::PrimeCharacteristicRing;
use qm_primitives::{Word, Words};

use crate::kernel::{self, Dims};
use crate::{Circuit, Gate, Known, Product, Role, Source, Sum, Tensor, TensorId};

impl Index<TensorId> for Circuit {
    type Output = Tensor;

    fn index(&self, id: TensorId) -> &Tensor {
        &self.tensors[id.0]
    }
}

impl Circuit {
    /// Every gate, in the order of the tensors. That is not the order of the rounds.
    pub fn gates(&self) -> impl Iterator<Item = (TensorId, &Gate)> {
        self.tensors.iter().enumerate().filter_map(|(id, tensor)| match &tensor.source {
            Source::Gate(gate) => Some((TensorId(id), gate)),
            _ => None,
        })
    }

    /// The gates of each round, in the order of its words: those that are ready sooner come first.
    pub fn gates_by_round(&self) -> Vec<Vec<TensorId>> {
        let mut rounds = vec![Vec::new(); self.rounds];
        self.gates().for_each(|(id, gate)| rounds[gate.round].push(id));
        rounds.iter_mut().for_each(|gates| gates.sort_by_key(|&id| self[id].ready));
        rounds
    }

    /// The length of each sender's packet, in the order of the parties.
    pub fn packet_lens(&self) -> impl Iterator<Item = usize> + Clone {
        self.senders.iter().flat_map(|class| std::iter::repeat_n(class.words, class.count))
    }

    /// The number of words in all the packets.
    pub fn input_len(&self) -> usize {
        self.senders.iter().map(|class| class.count * class.words).sum()
    }

    /// The number of words that a run starts from. It is [`Self::state_len`], unless another circuit has left them.
    pub fn carry_len(&self) -> usize {
        let carry = self.tensors.iter().find(|tensor| matches!(tensor.source, Source::Carry));
        carry.map_or_else(|| self.state_len(), |tensor| tensor.len)
    }

    /// The first round whose work may read the previous run's state.
    pub fn carry_round(&self) -> usize {
        self.tensors.iter().find(|tensor| matches!(tensor.source, Source::Carry)).map_or(0, |carry| carry.ready)
    }

    /// The number of words that one run leaves for the next.
    pub fn state_len(&self) -> usize {
        self.gates().filter(|(_, gate)| gate.role == Role::State).map(|(id, _)| self[id].len).sum()
    }

    /// The words, or the masks, of a factor of a [carried](Gate::carried) product, from those of the carry.
    pub fn of_carry<'a>(&self, factor: TensorId, known: &dyn Known, carry: &'a [Word]) -> Cow<'a, [Word]> {
        let Source::Sum(sum) = &self[factor].source else { return carry.into() };
        let terms = BTreeMap::from_iter(sum.terms.iter().map(|&(term, _)| (term, self.of_carry(term, known, carry))));
        sum.linear(self[factor].len, known, |term| &terms[&term]).into()
    }

    /// By word of a state with these masks, what [`Source::MaskProducts`] have added to it.
    pub fn state_excess(&self, masks: &[Word]) -> Vec<Word> {
        let (mut rest, gates) = (masks, || self.gates().filter(|(_, gate)| gate.role == Role::State));
        let masks = BTreeMap::from_iter(gates().filter_map(|(id, _)| Some((id, rest.split_off(..self[id].len)?))));
        let excess = |(id, gate): (TensorId, &Gate)| {
            gate.linear.and_then(|linear| self.excess(linear, &masks)).unwrap_or_else(|| Word::zero_vec(self[id].len))
        };
        gates().flat_map(excess).collect()
    }

    fn excess(&self, id: TensorId, masks: &BTreeMap<TensorId, &[Word]>) -> Option<Vec<Word>> {
        let zeros = || Word::zero_vec(self[id].len);
        match &self[id].source {
            Source::MaskProducts(gate) => {
                let mut out = zeros();
                gate.products.iter().for_each(|it| gate.add_product(it, masks[&it.left], masks[&it.right], &mut out));
                Some(out.into_iter().map(|mask| -mask).collect())
            }
            Source::Sum(sum) => sum.terms.iter().fold(None, |out, (term, map)| {
                let Some(excess) = self.excess(*term, masks) else { return out };
                let mut out = out.unwrap_or_else(zeros);
                map.add_image(&Facts::default(), &excess, &mut out);
                Some(out)
            }),
            _ => None,
        }
    }

    /// The values of a state, from its words and their masks.
    pub fn state_values(&self, words: &[Word], masks: &[Word]) -> Vec<Word> {
        words
            .iter()
            .zip(masks)
            .zip(self.state_excess(masks))
            .map(|((&word, &mask), excess)| word - mask - excess)
            .collect()
    }

    /// The [`Source::Monomials`] and [`Source::MaskProducts`] in the order in which they can be made: each layer reads only
    /// earlier layers.
    pub fn monomial_layers(&self) -> Vec<Vec<TensorId>> {
        let (mut depths, mut layers) = (Vec::<usize>::new(), Vec::new());
        for (id, tensor) in self.tensors.iter().enumerate() {
            let mut add_to = |layer: usize| {
                layers.resize(layers.len().max(layer + 1), Vec::new());
                layers[layer].push(TensorId(id));
                layer + 1
            };
            depths.push(match &tensor.source {
                Source::Sum(sum) => sum.terms.iter().map(|(term, _)| depths[term.0]).max().unwrap_or(0),
                Source::Monomials(left, right) => add_to(depths[left.0].max(depths[right.0])),
                // Its factors are the masks of gates, which need no correction.
                Source::MaskProducts(_) => add_to(0),
                _ => 0,
            });
        }
        layers
    }
}

impl Sum {
    /// The sum without its constants. This is how masks, and shares of masks, combine.
    pub fn linear<'a>(&self, len: usize, known: &dyn Known, term: impl Fn(TensorId) -> &'a [Word]) -> Vec<Word> {
        let mut out = Word::zero_vec(len);
        for (id, map) in &self.terms {
            map.add_image(known, term(*id), &mut out);
        }
        out
    }

    /// The sum with its constants. This is how masked words, and values, combine.
    pub fn affine<'a>(&self, len: usize, known: &dyn Known, term: impl Fn(TensorId) -> &'a [Word]) -> Vec<Word> {
        let mut out = self.linear(len, known, term);
        for constant in &self.constants {
            constant.add_to(known, &mut out);
        }
        out
    }
}

impl Gate {
    /// Whether the tape makes the product of its factors' masks.
    pub fn multiplies_masks(&self) -> bool {
        !self.products.is_empty() && !self.carried
    }

    /// `out += left * right`, for any vectors that are laid out like the factors of `product`.
    pub fn add_product(&self, product: &Product, left: &[Word], right: &[Word], out: &mut [Word]) {
        let dims = Dims { batch: self.batch, rows: self.rows, inner: product.inner, cols: self.cols };
        kernel::add_matmul(dims, left, right, out);
    }
}

/// A run's public inputs, and the values opened in it so far. What it does not hold reads as empty.
#[derive(Clone, Debug, Default)]
pub struct Facts {
    public: Vec<Words>,
    opened: BTreeMap<TensorId, Words>,
}

impl Facts {
    /// What is known before the first round.
    pub fn new(public: Vec<Words>) -> Self {
        Self { public, opened: BTreeMap::new() }
    }

    /// Records the values of a [`Role::Open`] gate.
    pub fn open(&mut self, gate: TensorId, values: Words) {
        self.opened.insert(gate, values);
    }
}

impl Known for Facts {
    fn public(&self, index: usize) -> &[Word] {
        self.public.get(index).map_or(&[], |words| words)
    }

    fn opened(&self, gate: TensorId) -> &[Word] {
        self.opened.get(&gate).map_or(&[], |words| words)
    }
}
