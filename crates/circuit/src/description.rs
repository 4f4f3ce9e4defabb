//! What a circuit is.
//!
//! A circuit is a list of tensors: flat lists of words, each defined from earlier ones. Every tensor has a masked
//! word and a mask for each entry, and the entry's value is `word - mask`.
//!
//! A tensor is **early** if its masks are known when the tape is made. Only early tensors may be factors, but for
//! [carried](Gate::carried) products, whose masks the previous run's tape knew.
//!
//! Every product is a batch of matrix products. With weights `u[batch, row] * v[col]` on a gate's outputs, the sum of
//! its products is one inner product of length `batch * inner`, so a proof's cost follows the wires, and not the
//! product terms.

use std::fmt::Debug;
use std::sync::Arc;

use qm_primitives::Word;
use rayon::prelude::*;

/// A tensor's place in [`Circuit::tensors`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TensorId(pub usize);

/// A fixed computation on secret words.
#[derive(Debug)]
pub struct Circuit {
    /// Each refers only to earlier ones, but for [`Source::MaskProducts`].
    pub tensors: Vec<Tensor>,
    /// The number of parties that may have inputs and outcomes.
    pub parties: usize,
    /// Who gives the input. The first class is the first parties, the next follows on, and the rest send nothing.
    pub senders: Vec<Senders>,
    /// The number of rounds of openings in one run.
    pub rounds: usize,
}

/// Parties with consecutive numbers, whose packets are of one length.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Senders {
    /// How many parties.
    pub count: usize,
    /// The words in each one's packet.
    pub words: usize,
}

/// A list of secret words.
#[derive(Debug)]
pub struct Tensor {
    /// The number of words.
    pub len: usize,
    /// Where they come from.
    pub source: Source,
    /// Whether its masks are known when the tape is made.
    pub early: bool,
    /// The first round by which all that it waits for has been opened. A gate may be opened later than that.
    pub ready: usize,
    /// The part of the circuit that it belongs to, for counting costs.
    pub stage: &'static str,
}

/// The definition of a tensor.
#[derive(Debug)]
pub enum Source {
    /// Random bits. The word is zero, so the mask is minus the bit.
    Bits,
    /// Random words. The word is zero. Nothing is opened to make them, and nothing is proved of them.
    Words,
    /// Random words that are not zero. The word is zero.
    Units,
    /// The inverses of some [`Source::Units`]. The tape proof multiplies the two, which shows that neither is zero.
    Inverses(TensorId),
    /// The product, entry by entry, of two tensors whose words are zero: random ones, inverses, other monomials, or
    /// fixed sums of those with no constants. Its word is zero too, so its mask is minus the product of their masks.
    ///
    /// The second may be one row of the first's several, and then multiplies each. The proof's cost follows its length.
    ///
    /// It is made and proved with the tape. So it costs a run nothing, and no liar in a run can add an error to it.
    Monomials(TensorId, TensorId),
    /// What the next run needs to multiply two of this run's state gates: its mask is `sum(mask_left * mask_right)`, and
    /// its word is zero. Only this gate's shape and product count, and its factors may come later in the list.
    ///
    /// It is added to the words of the state that the next run will add that product to, and is no part of their values.
    MaskProducts(Gate),
    /// Every sender's input, in order. The word is the packet, and the mask is its pad. Not early.
    Input,
    /// The state that the previous run left: its [`Role::State`] gates, one after another. Not early.
    Carry,
    /// A linear function of other tensors. It is never opened or committed, and so is almost free.
    Sum(Sum),
    /// A function of degree two, opened under a fresh mask.
    Gate(Gate),
}

/// `constant + sum(map(tensor))`. It is early if its tensors are early and its maps are fixed.
#[derive(Debug)]
pub struct Sum {
    /// The tensors, and the map that is applied to each.
    pub terms: Vec<(TensorId, Arc<dyn Map>)>,
    /// Public addends. They move the word and not the mask, so they may depend on anything known.
    pub constants: Vec<Arc<dyn Constant>>,
}

/// `out[b, i, j] = linear[b, i, j] + sum(left[b, i, k] * right[b, k, j])`, over all its products.
#[derive(Debug)]
pub struct Gate {
    /// The range of `b`.
    pub batch: usize,
    /// The range of `i`.
    pub rows: usize,
    /// The range of `j`.
    pub cols: usize,
    /// May be empty, and then the gate only puts `linear` under a fresh mask.
    pub products: Vec<Product>,
    /// A tensor of the gate's own length.
    pub linear: Option<TensorId>,
    /// What its mask is.
    pub role: Role,
    /// A relayed wire is not early, and its readers do not wait for it. They are opened as if its words were zero, in
    /// its own round or later, and then everybody adds what its words would have. That changes no word of a run.
    pub relayed: bool,
    /// Whether its factors are linear in the carry, under any maps. The tape then makes no product of their masks: the
    /// previous tape's [`Source::MaskProducts`] must be among the words of the carry that `linear` reads.
    pub carried: bool,
    /// The round that opens it, from 0. All that it reads is opened in earlier rounds, unless that is relayed.
    pub round: usize,
}

/// A batch of matrix products. Both factors are early, and laid out with their last index running fastest.
#[derive(Clone, Copy, Debug)]
pub struct Product {
    /// `batch * rows * inner` words.
    pub left: TensorId,
    /// `batch * inner * cols` words.
    pub right: TensorId,
    /// The range of `k`.
    pub inner: usize,
}

/// What a gate's output is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// A secret that later gates use.
    Wire,
    /// A secret that the next run carries on from.
    State,
    /// The mask is zero, so everybody learns the value. It must be uniform, whatever errors came before it.
    Open,
    /// Each of a range of parties can unmask its own words, once the nonces are out. Nothing may read it.
    Outcome {
        /// The owner of the first words.
        first_party: usize,
        /// The words that each party owns.
        words_each: usize,
    },
}

/// What everybody knows during a run.
pub trait Known: Sync {
    /// One of the run's public inputs.
    fn public(&self, index: usize) -> &[Word];
    /// The values of a [`Role::Open`] gate of an earlier round.
    fn opened(&self, gate: TensorId) -> &[Word];
}

/// A linear map with public coefficients.
///
/// The coefficients are words, so a vector over the extension field is mapped one coordinate at a time.
pub trait Map: Debug + Send + Sync {
    /// Whether the map is the same in every run. If so it never reads `known`.
    fn is_fixed(&self) -> bool;
    /// `out += M * x`.
    fn add_image(&self, known: &dyn Known, x: &[Word], out: &mut [Word]);
    /// `out += transpose(M) * weights`.
    fn add_transposed(&self, known: &dyn Known, weights: &[Word], out: &mut [Word]);
    /// The same for several lists of weights, of which a thread takes at least `least`. A map whose coefficients are
    /// dear to work out does that once for all of them.
    fn add_each_transposed(&self, known: &dyn Known, lists: &mut [(&[Word], &mut [Word])], least: usize) {
        lists.par_iter_mut().with_min_len(least).for_each(|(weights, out)| self.add_transposed(known, weights, out));
    }
}

/// A public vector.
pub trait Constant: Debug + Send + Sync {
    /// `out += c`.
    fn add_to(&self, known: &dyn Known, out: &mut [Word]);
}
