//! Commitments to blocks of words, as in Ligero.
//!
//! A block is cut into rows. Each row is encoded, and each column of the result is a leaf of a Merkle tree. In a
//! secret block a row starts with random padding, which makes the opened columns uniform, and a column ends with a
//! random salt, so that a hash says nothing about a column that is not opened.
//!
//! A node commits to its *shares* of the words and the padding. Encoding is linear, so any three nodes' columns give
//! the true column, and every other node's.
//!
//! The proof that encodes a block reads its columns from the encoding. Only the leaves are kept for later proofs, which
//! work out the few columns that they need.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use p3_field::integers::QuotientMap;
use p3_field::{PackedValue, PrimeCharacteristicRing, PrimeField32};
use qm_mpc::Shares;
use qm_primitives::merkle::{self, Path, Tree};
use qm_primitives::vectors::{LINE_WORDS, prefetch};
use qm_primitives::wide_hash::{BLOCK_WORDS, LANES};
use qm_primitives::{Digest, Word, Words};
use rayon::prelude::*;

use crate::Params;
use crate::code::Code;
use crate::leaves::LeafHasher;
use crate::vector::{Ext, Lanes, Vector, View, element, wipe};

/// The words of salt in a secret block's column.
pub const SALT: usize = 4;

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
    /// Each row, and then each word of the salts. There are none if the tree was built on kept leaves.
    encoded: Vec<Encoded>,
}

/// The hash of each column of a secret block. They say nothing about it.
#[derive(Clone)]
pub struct Leaves(Arc<[Digest]>);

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
    pub fn salt(self) -> usize {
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

    /// Writes out one row's coefficients.
    fn read_row(&self, params: &Params, row: usize, coefficients: &mut [Word]) {
        let parts = coefficients.split_at_mut(params.padding());
        for (out, words) in [(parts.0, self.padding(params, row)), (parts.1, &self.words[row * params.width()..])] {
            let (used, rest) = out.split_at_mut(words.len().min(out.len()));
            used.copy_from_slice(&words[..used.len()]);
            rest.fill(Word::ZERO);
        }
    }

    /// The salts of the columns at `queries`.
    pub fn salts_at(&self, queries: &[usize]) -> impl Iterator<Item = Word> {
        queries.iter().flat_map(|&query| self.salt(query)).copied()
    }

    /// The columns at `queries`, one after another.
    pub fn columns(&self, params: &Params, queries: &[usize]) -> Words {
        let code = Code::of_length(params.columns());
        let (rows, wanted) = (0..self.shape(params).rows(), code.queries(queries));
        let rows = rows.into_par_iter().with_min_len(4 * rows_a_task(params)).map_init(
            || (Shares::zeros(params.row()), Encoded::zero(params, true)),
            |(coefficients, room), row| {
                self.read_row(params, row, coefficients);
                code.columns(coefficients, &wanted, room.values())
            },
        );
        let rows: Vec<_> = rows.collect();
        (0..queries.len()).flat_map(|i| rows.iter().map(move |row| row[i])).collect()
    }

    /// A commitment that has no true root, and cannot be opened.
    pub fn without_tree(self) -> Commitment {
        Commitment { block: self, subtrees: Vec::new(), encoded: Vec::new() }
    }

    /// Encodes the block, and hashes its columns.
    pub fn commit(self, params: &Params) -> Commitment {
        let (code, shape) = (Code::of_length(params.columns()), self.shape(params));
        // A column is its rows and then its salt, so the salts are hashed as if they were more rows.
        let height = shape.rows() + shape.salt();
        let mut hashers = vec![LeafHasher::new(height); params.columns() / LANES];
        let (mut rooms, mut encoded) = (vec![Shares::zeros(params.row()); BLOCK_WORDS.min(height)], Vec::new());
        for first in (0..height.max(1)).step_by(BLOCK_WORDS) {
            let rows = rooms.par_iter_mut().zip(first..height).with_min_len(rows_a_task(params));
            encoded.par_extend(rows.map(|(coefficients, row)| {
                let mut out = Encoded::of_row(params, shape.secret, row);
                if let Some(word) = row.checked_sub(shape.rows()) {
                    let salts = |at| Lanes::from_fn(|lane| self.salt(lane * code.run() + at)[word]);
                    out.values().iter_mut().enumerate().for_each(|(at, value)| *value = salts(at));
                } else {
                    self.read_row(params, row, coefficients);
                    code.encode(coefficients, out.values());
                }
                out
            }));
            let rows = Vec::from_iter(encoded[first..].iter().map(|row| row.words().as_chunks().0));
            let hashers = hashers.par_iter_mut().enumerate().with_min_len(256);
            hashers.for_each(|(at, hasher)| {
                rows.iter().for_each(|row| prefetch(row, at + 2 * LINE_WORDS.div_ceil(LANES)));
                hasher.absorb(rows.iter().map(|row| &row[at]));
            });
        }
        let leaf = |column: usize| {
            let at = code.place(column);
            hashers[at / LANES].digest(at % LANES)
        };
        let leaves: Vec<_> = (0..params.columns()).into_par_iter().with_min_len(4096).map(leaf).collect();
        Commitment { encoded, ..self.under(params, &leaves) }
    }

    /// As [`Self::commit`], but if any of the `known` leaves are this block's it uses those.
    ///
    /// They are recognised by the first column. That has its own salt, and any wrong word in a row changes it, so a
    /// node whose shares have gone wrong still finds out before it signs anything.
    pub fn commit_again(self, params: &Params, known: &[Leaves]) -> Commitment {
        if known.is_empty() || !self.shape(params).secret {
            return self.commit(params);
        }
        let first = leaf(&Shares::from(self.columns(params, &[0]).into_vec()), self.salt(0));
        match known.iter().find(|Leaves(leaves)| leaves.first() == Some(&first)) {
            Some(Leaves(leaves)) => self.under(params, leaves),
            None => self.commit(params),
        }
    }

    fn under(self, params: &Params, leaves: &[Digest]) -> Commitment {
        let subtrees = leaves.par_chunks(subtree_leaves(params)).map(Tree::new).collect();
        Commitment { block: self, subtrees, encoded: Vec::new() }
    }
}

impl Commitment {
    pub fn root(&self) -> Digest {
        cap_root(&self.cap())
    }

    pub fn leaves(&self) -> Leaves {
        Leaves(Vec::from_iter(self.subtrees.iter().map(Tree::leaves)).concat().into())
    }

    fn cap(&self) -> Vec<Digest> {
        self.subtrees.iter().map(Tree::root).collect()
    }

    /// Shows the columns at `queries`.
    pub fn open(&self, params: &Params, queries: &[usize]) -> Opening {
        let paths = self.unsalted_paths(params, queries).salted(self.block.salts_at(queries).collect());
        Opening { columns: self.columns(params, queries), paths }
    }

    fn columns(&self, params: &Params, queries: &[usize]) -> Words {
        let Some(rows) = self.encoded.get(..self.block.shape(params).rows()) else {
            return self.block.columns(params, queries);
        };
        let places = Vec::from_iter(queries.iter().map(|&query| Code::of_length(params.columns()).place(query)));
        let mut columns = Word::zero_vec(places.len() * rows.len());
        for (row, words) in rows.iter().map(Encoded::words).enumerate() {
            places.iter().enumerate().for_each(|(query, &at)| columns[query * rows.len() + row] = words[at]);
        }
        columns.into()
    }

    /// The paths to `queries`, which say nothing about any column.
    pub fn unsalted_paths(&self, params: &Params, queries: &[usize]) -> Paths {
        let leaves = subtree_leaves(params);
        let below = queries.iter().map(|query| self.subtrees[query / leaves].path(query % leaves)).collect();
        Paths { cap: self.cap(), salts: Words::default(), below }
    }
}

impl Opening {
    /// The bytes of a cap, and of a query's column, salt and path, if each column and salt has this many words in all.
    pub fn lengths(params: &Params, words: usize) -> (usize, usize) {
        let leaves = subtree_leaves(params);
        let hashes = |count: usize| count * size_of::<Digest>();
        (hashes(params.columns() / leaves), size_of::<u32>() * words + hashes(leaves.ilog2() as usize))
    }

    /// Writes the cap, and then each query's column, salt and path. No length is written, so that one query can be
    /// read without the others.
    pub fn write(&self, out: &mut Vec<u8>) {
        let Paths { cap, salts, below } = &self.paths;
        out.extend(cap.iter().flat_map(|hash| hash.0));
        for (at, path) in below.iter().enumerate() {
            for words in [&self.columns, salts] {
                let len = words.len() / below.len();
                out.extend(words[at * len..][..len].iter().flat_map(|word| word.as_canonical_u32().to_le_bytes()));
            }
            out.extend(path.0.iter().flat_map(|hash| hash.0));
        }
    }

    /// Reads a cap and any whole number of queries, as written for a block of this shape. `None` if a word is not in
    /// the field.
    pub fn read(params: &Params, shape: Shape, cap: &[u8], queries: &[u8]) -> Option<Self> {
        let hashes = |bytes: &[u8]| Vec::from_iter(bytes.as_chunks().0.iter().copied().map(Digest));
        let (mut columns, mut salts, mut below) = (Vec::new(), Vec::new(), Vec::new());
        for mut query in queries.chunks_exact(Self::lengths(params, shape.rows() + shape.salt()).1.max(1)) {
            for (words, len) in [(&mut columns, shape.rows()), (&mut salts, shape.salt())] {
                for &bytes in query.split_off(..size_of::<u32>() * len)?.as_chunks().0 {
                    words.push(Word::from_canonical_checked(u32::from_le_bytes(bytes))?);
                }
            }
            below.push(Path(hashes(query)));
        }
        Some(Self { columns: columns.into(), paths: Paths { cap: hashes(cap), salts: salts.into(), below } })
    }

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
    pub fn salted(self, salts: Words) -> Self {
        Self { salts, ..self }
    }

    /// Whether `columns` are those at `queries` in the block with this root and shape.
    pub fn show(&self, params: &Params, root: &Digest, shape: Shape, queries: &[usize], columns: &[Word]) -> bool {
        let (leaves, rows, salt) = (subtree_leaves(params), shape.rows(), shape.salt());
        let shows = |(i, (path, &query)): (usize, (&Path, &usize))| {
            let leaf = leaf(&columns[i * rows..][..rows], &self.salts[i * salt..][..salt]);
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
    let (code, mut room) = (Code::of_length(params.columns()), Encoded::zero(params, false));
    let wanted = code.queries(queries);
    let planes = row.0.map(|plane| code.columns(plane, &wanted, room.values()));
    (0..queries.len()).map(|i| element(|c| planes[c][i])).collect()
}

/// One encoded row.
struct Encoded {
    /// The values, after `skipped` others.
    room: Vec<Lanes>,
    skipped: usize,
    secret: bool,
}

impl Encoded {
    fn zero(params: &Params, secret: bool) -> Self {
        Self::of_row(params, secret, 0)
    }

    /// Rows that are hashed together start at different lines of a page, or they would all need one set of the cache.
    fn of_row(params: &Params, secret: bool, row: usize) -> Self {
        let skipped = row % BLOCK_WORDS * 4 * LINE_WORDS / Lanes::WIDTH * usize::from(params.columns() >= 1 << 14);
        Self { room: Lanes::zero_vec(skipped + params.columns() / Lanes::WIDTH), skipped, secret }
    }

    fn values(&mut self) -> &mut [Lanes] {
        &mut self.room[self.skipped..]
    }

    fn words(&self) -> &[Word] {
        Lanes::unpack_slice(&self.room[self.skipped..])
    }
}

impl Drop for Encoded {
    fn drop(&mut self) {
        if self.secret {
            wipe(self.values());
        }
    }
}

/// The fewest rows that are worth handing to another thread.
fn rows_a_task(params: &Params) -> usize {
    (1usize << 14).div_ceil(params.columns())
}

/// The leaves under each hash of the cap. A cap is the cheapest when it has about one hash for each query.
fn subtree_leaves(params: &Params) -> usize {
    params.columns() >> (params.queries() * 3 / 2).ilog2()
}

fn cap_root(cap: &[Digest]) -> Digest {
    Digest::of("block root", cap)
}

fn leaf(column: &[Word], salt: &[Word]) -> Digest {
    let mut bytes = vec![[0; 4]; column.len() + salt.len()];
    let (for_column, for_salt) = bytes.split_at_mut(column.len());
    for (bytes, words) in [(for_column, column), (for_salt, salt)] {
        bytes.iter_mut().zip(words).for_each(|(bytes, word)| *bytes = word.as_canonical_u32().to_le_bytes());
    }
    merkle::leaf(bytes.as_flattened())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn kept_leaves_serve_their_own_block_and_none_that_differs_in_a_word() {
        let params = Params::toy();
        let list = |len: usize| Shares::from_iter((1..=len as u32).map(|i| Word::new(i.wrapping_mul(2_654_435_761))));
        let block =
            || Block { words: list(1000), padding: list(3 * params.padding()), salts: list(params.columns() * SALT) };
        let first = block().commit(&params);
        assert_eq!(block().commit_again(&params, &[first.leaves()]).root(), first.root());

        let mut marked = first.leaves().0.to_vec();
        marked[1] = Digest::default();
        assert_ne!(block().commit_again(&params, &[Leaves(marked.into())]).root(), first.root(), "they are used");

        for at in [0, 474, 475, 999] {
            let mut wrong = block();
            wrong.words[at] += Word::ONE;
            assert_ne!(wrong.commit_again(&params, &[first.leaves()]).root(), first.root());
        }
    }
}
