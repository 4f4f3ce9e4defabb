//! Commitments to blocks of words, as in Ligero.
//!
//! A block is cut into rows. Each row is encoded, and each column of the result is a leaf of a Merkle tree. In a
//! secret block a row starts with random padding, which makes the opened columns uniform, and a column ends with a
//! random salt, so that a hash says nothing about a column that is not opened.
//!
//! A node commits to its *shares* of the words and the padding. Encoding is linear, so any three nodes' columns give
//! the true column, and every other node's.
//!
//! The encoded rows are not kept. An opening works out the few columns that it needs again.

use borsh::{BorshDeserialize, BorshSerialize};
use p3_field::{PackedValue, PrimeCharacteristicRing, PrimeField32};
use qm_mpc::Shares;
use qm_primitives::merkle::{self, Path, Tree};
use qm_primitives::{Digest, Word, Words};
use rayon::prelude::*;

use crate::Params;
use crate::code::{Code, set_lane};
use crate::vector::{DEGREE, Ext, Lanes, Vector, View, element};

/// The words of salt in a secret block's column.
pub const SALT: usize = 4;

/// Leaves are hashed this many at a time.
const LEAF_BATCH: usize = 64;

/// The size of a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Shape {
    pub rows: u32,
    /// Whether it holds shares, and so has padding and salts. If not, every node has the same block.
    pub secret: bool,
}

/// The contents of a block.
pub struct Block {
    pub words: Shares,
    /// Each row's padding. Empty in a public block.
    pub padding: Shares,
    /// Each column's salt. Empty in a public block.
    pub salts: Shares,
}

/// A block and its tree.
pub struct Commitment {
    pub block: Block,
    /// The tree without its top levels. Nearly all of those are on the path of some query, so they are sent whole.
    subtrees: Vec<Tree>,
}

/// What ties the queried columns to a root. Its size does not depend on the queries.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Paths {
    cap: Vec<Digest>,
    salts: Words,
    below: Vec<Path>,
}

/// The queried columns of one block, one after another, and their paths.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Opening {
    pub columns: Words,
    pub paths: Paths,
}

impl Shape {
    /// The shape of a block of `words` shares.
    pub fn secret(params: &Params, words: usize) -> Self {
        Self { rows: words.div_ceil(params.width()) as u32, secret: true }
    }

    /// The shape of a block of `words` that every node knows.
    pub fn public(params: &Params, words: usize) -> Self {
        Self { secret: false, ..Self::secret(params, words) }
    }

    pub fn rows(self) -> usize {
        self.rows as usize
    }

    /// The words of salt in each leaf.
    fn salt(self) -> usize {
        if self.secret { SALT } else { 0 }
    }
}

impl Block {
    pub fn public(words: Shares) -> Self {
        Self { words, padding: Shares::default(), salts: Shares::default() }
    }

    pub fn shape(&self, params: &Params) -> Shape {
        Shape { secret: !self.salts.is_empty(), ..Shape::secret(params, self.words.len()) }
    }

    /// The words of each row.
    pub fn rows(&self, params: &Params) -> impl Iterator<Item = View<'_>> {
        self.words.chunks(params.width()).map(View::from)
    }

    /// The padding of one row.
    pub fn padding(&self, params: &Params, row: usize) -> &[Word] {
        self.padding.get(row * params.padding()..(row + 1) * params.padding()).unwrap_or_default()
    }

    fn salt(&self, column: usize) -> &[Word] {
        self.salts.get(column * SALT..(column + 1) * SALT).unwrap_or_default()
    }

    /// The coefficients of the rows, with as many rows in one group as there are lanes.
    fn group(&self, params: &Params, group: usize) -> Vec<Lanes> {
        let mut values = Lanes::zero_vec(params.row());
        let rows: Vec<_> = self.words.chunks(params.width()).skip(group * Lanes::WIDTH).take(Lanes::WIDTH).collect();
        let (padding, words) = values.split_at_mut(params.padding());
        for lane in 0..rows.len() {
            set_lane(padding, lane, self.padding(params, group * Lanes::WIDTH + lane));
        }
        for (words, start) in words.chunks_mut(LEAF_BATCH).zip((0..).step_by(LEAF_BATCH)) {
            rows.iter().enumerate().for_each(|(lane, row)| set_lane(words, lane, row.get(start..).unwrap_or_default()));
        }
        values
    }

    /// A commitment that has no true root, and cannot be opened.
    pub fn without_tree(self) -> Commitment {
        Commitment { block: self, subtrees: Vec::new() }
    }

    /// Encodes the block, and hashes its columns.
    pub fn commit(self, params: &Params) -> Commitment {
        let (code, shape) = (Code::of_length(params.columns()), self.shape(params));
        let groups = (0..shape.rows().div_ceil(Lanes::WIDTH)).into_par_iter();
        let coefficients: Vec<_> = groups.map(|group| self.group(params, group)).collect();
        let mut encoded = vec![Vec::new(); coefficients.len()];
        let mut leaves = vec![Digest::default(); params.columns()];
        for (run, leaves) in leaves.chunks_mut(params.row()).enumerate() {
            encoded.par_iter_mut().zip(&coefficients).for_each(|(values, coefficients)| {
                values.clone_from(coefficients);
                code.evaluate(values, run);
            });
            leaves.par_chunks_mut(LEAF_BATCH).enumerate().with_min_len(4).for_each(|(batch, leaves)| {
                let mut column = Vec::with_capacity(shape.rows() + SALT + Lanes::WIDTH);
                for (at, leaf) in (batch * LEAF_BATCH..).zip(leaves) {
                    column.clear();
                    encoded.iter().for_each(|values| column.extend(values[at].as_slice().iter().map(bytes)));
                    column.truncate(shape.rows());
                    column.extend(self.salt(run * params.row() + at).iter().map(bytes));
                    *leaf = merkle::leaf(column.as_flattened());
                }
            });
        }
        let subtrees = leaves.par_chunks(subtree_leaves(params)).map(Tree::new).collect();
        Commitment { block: self, subtrees }
    }
}

impl Commitment {
    pub fn root(&self) -> Digest {
        cap_root(&self.cap())
    }

    fn cap(&self) -> Vec<Digest> {
        self.subtrees.iter().map(Tree::root).collect()
    }

    /// Shows the columns at `queries`.
    pub fn open(&self, params: &Params, queries: &[usize]) -> Opening {
        let (block, shape) = (&self.block, self.block.shape(params));
        let groups = (0..shape.rows().div_ceil(Lanes::WIDTH)).into_par_iter();
        let groups: Vec<_> = groups.map(|group| columns_of(params, &block.group(params, group), queries)).collect();
        let column = |i: usize| groups.iter().flat_map(move |values| values[i].as_slice()).take(shape.rows()).copied();
        let leaves = subtree_leaves(params);
        let paths = Paths {
            cap: self.cap(),
            salts: queries.iter().flat_map(|&query| block.salt(query)).copied().collect(),
            below: queries.iter().map(|query| self.subtrees[query / leaves].path(query % leaves)).collect(),
        };
        Opening { columns: (0..queries.len()).flat_map(column).collect(), paths }
    }
}

impl Opening {
    /// Each column's words, summed with these weights.
    pub fn combine(&self, weights: &[Ext]) -> impl Iterator<Item = Ext> + use<'_> {
        let rows = weights.len().max(1);
        let weights: Vector = weights.iter().copied().collect();
        self.columns.chunks(rows).map(move |column| View::from(column).dot(weights.view()))
    }

    /// The part of it that shows the `index`th query alone.
    pub fn only(&self, index: usize) -> Self {
        let part = |words: &[Word]| {
            let len = words.len() / self.paths.below.len();
            Words::from(words[index * len..][..len].to_vec())
        };
        let (cap, below) = (self.paths.cap.clone(), vec![self.paths.below[index].clone()]);
        Self { columns: part(&self.columns), paths: Paths { cap, salts: part(&self.paths.salts), below } }
    }
}

impl Paths {
    /// Whether `columns` are those at `queries` in the block with this root and shape.
    pub fn show(&self, params: &Params, root: &Digest, shape: Shape, queries: &[usize], columns: &[Word]) -> bool {
        let (leaves, rows, salt) = (subtree_leaves(params), shape.rows(), shape.salt());
        let shows = |(i, (path, &query)): (usize, (&Path, &usize))| {
            let column: Vec<_> =
                columns[i * rows..][..rows].iter().chain(&self.salts[i * salt..][..salt]).map(bytes).collect();
            let leaf = merkle::leaf(column.as_flattened());
            path.0.len() == leaves.ilog2() as usize
                && self.cap.get(query / leaves).is_some_and(|top| path.shows(top, query % leaves, leaf))
        };
        (self.cap.len(), self.below.len()) == (params.columns() / leaves, queries.len())
            && (columns.len(), self.salts.len()) == (rows * queries.len(), salt * queries.len())
            && cap_root(&self.cap) == *root
            && self.below.iter().zip(queries).enumerate().all(shows)
    }
}

/// The columns at `queries` of one row over the extension field.
pub fn evaluate(params: &Params, row: View, queries: &[usize]) -> Vec<Ext> {
    let groups = row.0.chunks(Lanes::WIDTH).map(|planes| {
        let mut values = Lanes::zero_vec(params.row());
        planes.iter().enumerate().for_each(|(lane, plane)| set_lane(&mut values, lane, plane));
        columns_of(params, &values, queries)
    });
    let groups: Vec<_> = groups.take(DEGREE).collect();
    (0..queries.len()).map(|i| element(|c| groups[c / Lanes::WIDTH][i].as_slice()[c % Lanes::WIDTH])).collect()
}

fn columns_of(params: &Params, coefficients: &[Lanes], queries: &[usize]) -> Vec<Lanes> {
    let (mut columns, mut values) = (Lanes::zero_vec(queries.len()), Vec::new());
    for run in 0..params.columns() / params.row() {
        let in_run = |query: &usize| query / params.row() == run;
        let mut wanted: Vec<_> = queries.iter().copied().filter(in_run).collect();
        wanted.sort_unstable();
        coefficients.clone_into(&mut values);
        Code::of_length(params.columns()).evaluate_at(&mut values, run, &wanted);
        for (column, query) in columns.iter_mut().zip(queries).filter(|(_, query)| in_run(query)) {
            *column = values[query % params.row()];
        }
    }
    columns
}

/// The leaves under each hash of the cap. A cap is the cheapest when it has about one hash for each query.
fn subtree_leaves(params: &Params) -> usize {
    params.columns() >> params.queries().ilog2()
}

fn cap_root(cap: &[Digest]) -> Digest {
    Digest::of("block root", cap)
}

fn bytes(word: &Word) -> [u8; 4] {
    word.as_canonical_u32().to_le_bytes()
}
