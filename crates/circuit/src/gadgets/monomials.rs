//! The tape's monomials of some masks, and the functions that an opened word reads from them.
//!
//! Such a function is not early, so it would take a round to make it a factor. But it is linear in the monomials. If the
//! tape also holds their products with the mask of another opened word, its product with that secret takes no round.

use std::collections::BTreeMap;

use crate::{Constant, Map, Secret, TensorId};

/// With fewer words than this in a layer, shared factors save less than their tensors cost.
const LEAST_SHARED: usize = 512;

/// Rows of the tape, each under a name.
#[derive(Debug)]
pub(super) struct Monomials<'b, K> {
    /// Each is `[row, column]`.
    tensors: Vec<Secret<'b>>,
    /// A monomial's tensor and row.
    places: BTreeMap<K, (usize, usize)>,
}

impl<'b, K: Copy + Ord> Monomials<'b, K> {
    /// From `[row, column]`, and a name for each row.
    pub fn new(rows: Secret<'b>, names: impl IntoIterator<Item = K>) -> Self {
        Self { tensors: vec![rows], places: names.into_iter().zip(0..).map(|(name, row)| (name, (0, row))).collect() }
    }

    pub fn first(&self) -> &Secret<'b> {
        &self.tensors[0]
    }

    pub fn has(&self, name: K) -> bool {
        self.places.contains_key(&name)
    }

    /// Some of them, as `[row, column]`.
    pub fn rows(&self, names: impl IntoIterator<Item = K>) -> Secret<'b> {
        let places = Vec::from_iter(names.into_iter().map(|name| self.places[&name]));
        let runs = places.chunk_by(|&(tensor, row), &next| next == (tensor, row + 1));
        let slice = |run: &[(usize, usize)]| self.tensors[run[0].0].slice(0, run[0].1..run[0].1 + run.len());
        Secret::concat(0, &Vec::from_iter(runs.map(slice)))
    }

    /// Some of them, in one tensor.
    pub fn only(&self, names: impl IntoIterator<Item = K> + Clone) -> Self {
        Self::new(self.rows(names.clone()).shared(), names)
    }

    /// Puts more on the tape, each given as `[name, left, right]`. Those with one right factor are proved together.
    pub fn multiply(&mut self, layer: &[[K; 3]]) {
        let columns = self.first().shape()[1];
        let is_small = layer.len() * columns < LEAST_SHARED;
        let (mut by_factor, mut by_size) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, Vec<_>>::new());
        layer.iter().for_each(|&it| by_factor.entry((it[2], is_small.then_some(it[0]))).or_default().push(it));
        by_factor.into_values().for_each(|group| by_size.entry(group.len()).or_default().push(group));
        for (size, groups) in by_size {
            let rows = Vec::from_iter((0..size).flat_map(|at| groups.iter().map(move |group| group[at])));
            let left = self.rows(rows.iter().map(|it| it[1])).shared().reshape(&[size, groups.len(), columns]);
            let products = left.monomials(&self.rows(groups.iter().map(|group| group[0][2])));
            self.places.extend(rows.iter().zip(0..).map(|(it, row)| (it[0], (self.tensors.len(), row))));
            self.tensors.push(products.reshape(&[rows.len(), columns]));
        }
    }

    /// `count` functions, whose coefficients the `opened` gate gives. `map` is told where its source has each monomial,
    /// if it does. `None` stands for the constant one.
    pub fn find<M>(&self, opened: TensorId, count: usize, map: impl Fn(RowOf<K>) -> Option<M>) -> Found<'b, M> {
        let term = |(index, tensor): (usize, &Secret<'b>)| {
            let row_of = |name: Option<K>| self.places.get(&name?).filter(|at| at.0 == index).map(|at| at.1);
            Some((tensor.clone(), map(&row_of)?))
        };
        Found {
            opened,
            zero: self.first().builder().constant(&[count, self.first().shape()[1]], 0),
            constant: map(&|name| name.is_none().then_some(0)),
            terms: self.tensors.iter().enumerate().filter_map(term).collect(),
        }
    }
}

pub(super) type RowOf<'a, K> = &'a dyn Fn(Option<K>) -> Option<usize>;

/// Functions of an opened secret, `[function, column]`, as maps of monomials.
pub(super) struct Found<'b, M> {
    opened: TensorId,
    zero: Secret<'b>,
    constant: Option<M>,
    terms: Vec<(Secret<'b>, M)>,
}

impl<'b, M: Map + Constant + Clone + 'static> Found<'b, M> {
    /// It is not early.
    pub fn value(&self) -> Secret<'b> {
        self.sum(|map| self.zero.builder().public(self.zero.shape(), map), Secret::clone)
    }

    /// The same times `[column]`, which is the tape's. That costs the tape a word for each monomial.
    pub fn times(&self, factor: &Secret<'b>) -> Secret<'b> {
        self.sum(|map| factor.map(self.zero.shape(), map), |rows| rows.monomials(factor))
    }

    fn sum(&self, constant: impl Fn(M) -> Secret<'b>, source: impl Fn(&Secret<'b>) -> Secret<'b>) -> Secret<'b> {
        let first = self.constant.clone().map_or(self.zero.clone(), constant);
        let sum =
            self.terms.iter().fold(first, |sum, (rows, map)| sum + source(rows).map(self.zero.shape(), map.clone()));
        sum.reading(self.opened)
    }
}
