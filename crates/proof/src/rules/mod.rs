//! What is proved, as one equation in the committed words.
//!
//! Each of a circuit's rules says that some sum of products, plus a linear term, is zero. Summed with random weights
//! they become `<X, Y> + linear = 0`, where `X`, `Y` and `linear` are all linear in the committed words.
//!
//! A gate's output `[b, i, j]` gets the weight `u[b, i] * v[j]`. Its products then sum to one inner product over
//! `[b, k]`, of the left factor summed over `i` with the right factor summed over `j`. So `X` and `Y` are as long as
//! the wires, and nothing costs as much as the product terms. Each such pair of vectors is a **segment** of `X` and
//! `Y`, and starts on a new tile.
//!
//! A large left factor often serves many gates. So all gates with several rows have the same `u`, and differ in all of
//! `v`. The factor is then summed once, and gets all their weights in one pass.
//!
//! After the sumcheck, each entry of `X` and `Y` has a known weight, and the equation is linear. One pass back through
//! the circuit, as in reverse-mode differentiation, carries those weights to the committed words.

mod adjoint;
mod matrix;
mod slot;
mod tape;
mod wires;

use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};
use std::ops::Range;
use std::sync::{Arc, Mutex, PoisonError};

use matrix::Outer;
use p3_field::PrimeCharacteristicRing;
use qm_circuit::{Gate, TensorId};
use qm_primitives::Digest;
pub use slot::{SlotBlocks, SlotRules};
pub use tape::{TapeClaim, TapeRules};

use crate::transcript::expand;
use crate::vector::{Ext, Vector, View};

/// A node's shares of one segment of `X` and `Y`.
pub struct Segment {
    pub left: Vector,
    pub right: Vector,
}

impl Drop for Segment {
    fn drop(&mut self) {
        self.left.wipe();
        self.right.wipe();
    }
}

/// `sum(<blocks[i], the words of block i>) + constant`.
#[derive(Clone)]
pub struct Functional {
    pub blocks: Vec<Vector>,
    pub constant: Ext,
}

/// The random weights of the rules. Each is a product of at most three challenges, and no two are the same product.
pub struct RuleWeights {
    seed: Digest,
    within_tile: Vector,
    /// Each gate's `v`, once it has been needed. Some are long, and each is needed several times.
    columns: Mutex<BTreeMap<TensorId, Arc<Vector>>>,
}

impl Hash for RuleWeights {
    fn hash<H: Hasher>(&self, state: &mut H) {
        let Self { seed, within_tile, columns: _ } = self;
        (seed, within_tile).hash(state);
    }
}

impl RuleWeights {
    pub fn new(seed: Digest, tile: usize) -> Self {
        Self { seed, within_tile: expand(&seed, tile).into_iter().collect(), columns: Mutex::default() }
    }

    /// A weight for each of a tensor's first `len` rules.
    fn entries(&self, tensor: TensorId, len: usize) -> Outer<'_> {
        self.outer("rows", tensor, len)
    }

    /// The same for `rows` lists of `len` rules, each of which starts on a new tile.
    fn entries_by_row(&self, tensor: TensorId, rows: usize, len: usize) -> Vec<Outer<'_>> {
        let within_tile = self.within_tile.view();
        let each = len.div_ceil(within_tile.len());
        let tiles = self.expand("rows", tensor, rows * each);
        (0..rows).map(|row| Outer { tiles: tiles[row * each..][..each].to_vec(), within_tile, len }).collect()
    }

    /// `u`: a weight for each of a gate's rows.
    fn rows(&self, id: TensorId, gate: &Gate) -> Outer<'_> {
        let len = gate.batch * gate.rows;
        if has_common_rows(gate) { self.outer("common rows", TensorId(0), len) } else { self.entries(id, len) }
    }

    /// `v`: a weight for each of a gate's columns. If its rows have weights of their own then the first is one, so that
    /// a gate with one column needs no work.
    fn columns(&self, id: TensorId, gate: &Gate) -> Arc<Vector> {
        let known = || self.columns.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(columns) = known().get(&id) {
            return columns.clone();
        }
        let one = (!has_common_rows(gate)).then_some(Ext::ONE);
        let columns = one.into_iter().chain(self.expand("columns", id, gate.cols)).take(gate.cols).collect();
        known().entry(id).or_insert(Arc::new(columns)).clone()
    }

    fn outer(&self, purpose: &str, tensor: TensorId, len: usize) -> Outer<'_> {
        let tiles = self.expand(purpose, tensor, len.div_ceil(self.within_tile.view().len()));
        Outer { tiles, within_tile: self.within_tile.view(), len }
    }

    /// A weight for each word of a block.
    pub fn of_block(&self, words: usize) -> Outer<'_> {
        self.entries(TensorId(0), words)
    }

    /// A weight for each tag.
    fn tags(&self, tags: usize) -> Vec<Ext> {
        self.expand("tags", TensorId(0), tags)
    }

    /// A weight for each party's fingerprint.
    fn parties(&self, parties: usize) -> Vec<Ext> {
        self.expand("parties", TensorId(0), parties)
    }

    fn expand(&self, purpose: &str, tensor: TensorId, count: usize) -> Vec<Ext> {
        expand(&Digest::of("rule weights", &(self.seed, purpose, tensor.0 as u64)), count)
    }
}

/// Whether a gate's `u` is the one that gates have in common.
fn has_common_rows(gate: &Gate) -> bool {
    gate.rows >= 4
}

/// The weights that the sumcheck leaves on `X` and `Y`.
#[derive(Hash)]
pub struct Point {
    /// The tiles of each segment, and its length.
    pub segments: Vec<(Range<usize>, usize)>,
    pub left: Side,
    pub right: Side,
}

/// Entry `c` of tile `t` has the weight `tiles[t] * within_tile[c]`.
#[derive(Hash)]
pub struct Side {
    pub tiles: Vec<Ext>,
    pub within_tile: Vector,
}

impl Point {
    fn left(&self, segment: usize) -> Outer<'_> {
        self.left.on(&self.segments[segment])
    }

    fn right(&self, segment: usize) -> Outer<'_> {
        self.right.on(&self.segments[segment])
    }
}

impl Side {
    fn on(&self, (tiles, len): &(Range<usize>, usize)) -> Outer<'_> {
        Outer { tiles: self.tiles[tiles.clone()].to_vec(), within_tile: self.within_tile.view(), len: *len }
    }
}

/// The sum of a vector's entries.
fn total(vector: View) -> Ext {
    crate::vector::element(|c| vector.0[c].iter().copied().sum())
}
