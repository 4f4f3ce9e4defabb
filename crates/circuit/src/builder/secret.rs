//! Linear arithmetic on shaped tensors.

use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::ops::{Add, Mul, Neg, Range, Sub};
use std::rc::Rc;
use std::sync::Arc;

use p3_field::PrimeCharacteristicRing;
use qm_primitives::Word;

use super::window::{Axis, Window};
use super::{Builder, Quadratic};
use crate::maps::{Prefix, Strided};
use crate::{Constant, Map, Source, Sum, TensorId};

/// A shaped tensor of secret words that is linear in the circuit's tensors. The last axis runs fastest.
#[derive(Clone, Debug)]
pub struct Secret<'b> {
    pub(super) builder: &'b Builder,
    shape: Vec<usize>,
    parts: Rc<Parts>,
    /// The tensor that holds it, once one has been needed.
    tensor: Rc<OnceCell<TensorId>>,
}

#[derive(Clone, Debug, Default)]
struct Parts {
    windows: Vec<Window>,
    /// Unlike windows, these cannot be rearranged without first being given a tensor.
    mapped: Vec<(TensorId, Arc<dyn Map>)>,
    constants: Vec<Arc<dyn Constant>>,
    /// The open gates whose values they read.
    opened: Vec<TensorId>,
}

impl Builder {
    /// The same number in every entry.
    pub fn constant(&self, shape: &[usize], value: i64) -> Secret<'_> {
        let windows = (value != 0).then(|| Window::whole(None, Word::from_i64(value), shape)).into_iter().collect();
        Secret::new(self, shape, Parts { windows, ..Parts::default() })
    }

    /// A public vector that differs from run to run.
    pub fn public(&self, shape: &[usize], constant: impl Constant + 'static) -> Secret<'_> {
        Secret::new(self, shape, Parts { constants: vec![Arc::new(constant)], ..Parts::default() })
    }
}

impl<'b> Secret<'b> {
    fn new(builder: &'b Builder, shape: &[usize], parts: Parts) -> Self {
        Self { builder, shape: shape.to_vec(), parts: Rc::new(parts), tensor: Rc::default() }
    }

    pub(super) fn of(builder: &'b Builder, id: TensorId, shape: &[usize]) -> Self {
        let parts = Parts { windows: vec![Window::whole(Some(id), Word::ONE, shape)], ..Parts::default() };
        Self { tensor: Rc::new(id.into()), ..Self::new(builder, shape, parts) }
    }

    /// The builder that it belongs to.
    pub fn builder(&self) -> &'b Builder {
        self.builder
    }

    /// The length of each axis.
    pub fn shape(&self) -> &[usize] {
        &self.shape
    }

    /// The number of entries.
    pub fn size(&self) -> usize {
        self.shape.iter().product()
    }

    /// The tensor that holds these entries in order. It is added to the circuit the first time that it is needed.
    pub fn tensor(&self) -> TensorId {
        *self.tensor.get_or_init(|| {
            if let Some(id) = self.whole_source() {
                return id;
            }
            let mut sum = Sum { terms: self.parts.mapped.clone(), constants: self.parts.constants.clone() };
            let mut blocks = BTreeMap::<_, Vec<_>>::new();
            for window in &self.parts.windows {
                blocks.entry(window.source).or_default().push(window.block(&self.shape));
            }
            for (source, blocks) in blocks {
                let strided = Arc::new(Strided::new(blocks));
                match source {
                    Some(id) => sum.terms.push((id, strided)),
                    None => sum.constants.push(strided),
                }
            }
            self.builder.push(self.size(), Source::Sum(sum), &self.parts.opened)
        })
    }

    /// The tensor of which this is a plain copy, if there is one.
    fn whole_source(&self) -> Option<TensorId> {
        let [window] = &self.parts.windows[..] else { return None };
        let (id, flat) = (window.source?, window.reshape(&self.shape, &[self.size()])?);
        let whole = self.builder.entries.borrow()[id.0].tensor.len == self.size() && flat.axes[0].len == self.size();
        let plain =
            flat.coefficient == Word::ONE && flat.summed.is_empty() && (flat.axes[0].stride == 1 || self.size() == 1);
        (whole && plain && self.is_windows()).then_some(id)
    }

    fn is_windows(&self) -> bool {
        self.parts.mapped.is_empty() && self.parts.constants.is_empty()
    }

    pub(super) fn is_zero(&self) -> bool {
        self.is_windows() && self.parts.windows.is_empty()
    }

    pub(super) fn is_early(&self) -> bool {
        self.parts.windows.iter().filter_map(|window| window.source).all(|id| self.builder.is_early(id))
            && self.parts.mapped.iter().all(|(id, map)| map.is_fixed() && self.builder.is_early(*id))
    }

    /// The same entries, computed once however often they are used afterwards.
    pub fn shared(&self) -> Self {
        Self::of(self.builder, self.tensor(), &self.shape)
    }

    fn rearrange(&self, shape: &[usize], change: impl Fn(Window) -> Option<Window>) -> Self {
        let source = if self.is_windows() { self.clone() } else { self.shared() };
        let windows = source.parts.windows.iter().cloned().filter_map(change).collect();
        Self::new(self.builder, shape, Parts { windows, ..Parts::default() })
    }

    fn shape_with(&self, change: impl FnOnce(&mut Vec<usize>)) -> Vec<usize> {
        let mut shape = self.shape.clone();
        change(&mut shape);
        shape
    }

    /// The same entries in the same order, in another shape.
    pub fn reshape(&self, shape: &[usize]) -> Self {
        assert_eq!(self.size(), shape.iter().product(), "cannot reshape {:?} to {shape:?}", self.shape);
        match self.parts.windows.iter().map(|window| window.reshape(&self.shape, shape)).collect() {
            Some(windows) => {
                let parts = Parts { windows, ..Parts::clone(&self.parts) };
                Self { tensor: self.tensor.clone(), ..Self::new(self.builder, shape, parts) }
            }
            None => Self::of(self.builder, self.tensor(), shape),
        }
    }

    /// A stretch of one axis.
    pub fn slice(&self, axis: usize, range: Range<usize>) -> Self {
        assert!(range.end <= self.shape[axis], "{range:?} is outside axis {axis} of {:?}", self.shape);
        self.rearrange(&self.shape_with(|shape| shape[axis] = range.len()), |window| window.slice(axis, &range))
    }

    /// One place of an axis, without that axis.
    pub fn at(&self, axis: usize, index: usize) -> Self {
        self.slice(axis, index..index + 1).sum(axis)
    }

    /// Zeros at both ends of an axis.
    pub fn pad(&self, axis: usize, before: usize, after: usize) -> Self {
        self.rearrange(&self.shape_with(|shape| shape[axis] += before + after), |mut window| {
            window.axes[axis].start += before;
            Some(window)
        })
    }

    /// Reorders the axes: the result's axis `i` is this one's axis `order[i]`.
    pub fn permute(&self, order: &[usize]) -> Self {
        assert_eq!(order.len(), self.shape.len());
        let shape: Vec<_> = order.iter().map(|&axis| self.shape[axis]).collect();
        self.rearrange(&shape, |w| Some(Window { axes: order.iter().map(|&axis| w.axes[axis]).collect(), ..w }))
    }

    /// Swaps the last two axes.
    pub fn transpose(&self) -> Self {
        let mut order: Vec<_> = (0..self.shape.len()).collect();
        order.swap(self.shape.len() - 2, self.shape.len() - 1);
        self.permute(&order)
    }

    /// `count` copies, along a new axis.
    pub fn repeat(&self, axis: usize, count: usize) -> Self {
        self.rearrange(&self.shape_with(|shape| shape.insert(axis, count)), |mut window| {
            window.axes.insert(axis, Axis { start: 0, len: count, stride: 0 });
            (count > 0).then_some(window)
        })
    }

    /// Sums an axis away.
    pub fn sum(&self, axis: usize) -> Self {
        self.rearrange(&self.shape_with(|shape| _ = shape.remove(axis)), |mut window| {
            let removed = window.axes.remove(axis);
            window.summed.extend((removed.len > 1).then_some(removed));
            Some(window)
        })
    }

    /// Sums an axis away, with a fixed weight for each place in it.
    pub fn weigh(&self, axis: usize, weight: impl Fn(usize) -> i64) -> Self {
        let zero = self.builder.constant(&self.shape_with(|shape| _ = shape.remove(axis)), 0);
        (0..self.shape[axis]).fold(zero, |sum, index| sum + self.at(axis, index) * weight(index))
    }

    /// For each place along an axis, the sum of the entries strictly before it.
    pub fn sums_before(&self, axis: usize) -> Self {
        self.running_sums(axis, false)
    }

    /// For each place along an axis, the sum of the entries strictly after it.
    pub fn sums_after(&self, axis: usize) -> Self {
        self.running_sums(axis, true)
    }

    fn running_sums(&self, axis: usize, after: bool) -> Self {
        self.map(&self.shape, Prefix { len: self.shape[axis], inner: self.shape[axis + 1..].iter().product(), after })
    }

    /// The parts one after another, along an axis that they have.
    pub fn concat(axis: usize, parts: &[Self]) -> Self {
        let len = parts.iter().map(|part| part.shape[axis]).sum();
        let (mut whole, mut before) =
            (parts[0].builder.constant(&parts[0].shape_with(|shape| shape[axis] = len), 0), 0);
        for part in parts {
            whole = whole + part.pad(axis, before, len - before - part.shape[axis]);
            before += part.shape[axis];
        }
        whole
    }

    /// The parts side by side, along a new axis.
    pub fn stack(axis: usize, parts: &[Self]) -> Self {
        Self::concat(axis, &parts.iter().map(|part| part.repeat(axis, 1)).collect::<Vec<_>>())
    }

    /// The image under any linear map. If the map is not fixed, the result is not early.
    pub fn map(&self, shape: &[usize], map: impl Map + 'static) -> Self {
        Self::new(self.builder, shape, Parts { mapped: vec![(self.tensor(), Arc::new(map))], ..Parts::default() })
    }

    /// Notes that its maps or constants read the values of an opened gate.
    pub(crate) fn reading(self, opened: TensorId) -> Self {
        let mut parts = Rc::unwrap_or_clone(self.parts);
        parts.opened.push(opened);
        Self::new(self.builder, &self.shape, parts)
    }

    /// Multiplies by a word.
    pub fn scale(&self, factor: Word) -> Self {
        if factor == Word::ONE {
            return self.clone();
        }
        let scale = |window: Window| Window { coefficient: window.coefficient * factor, ..window };
        self.rearrange(&self.shape, |window| (factor != Word::ZERO).then(|| scale(window)))
    }

    /// The product, entry by entry, of two secrets that depend on the tape alone. A run pays nothing for it.
    /// `other` may lack some leading axes, which makes the proof cheaper than repeating it would.
    pub fn monomials(&self, other: &Self) -> Self {
        assert!(self.shape.ends_with(&other.shape), "cannot multiply {:?} by {:?}", self.shape, other.shape);
        self.builder.source(&self.shape, Source::Monomials(self.tensor(), other.tensor()))
    }

    /// Makes it early, so that it can be a factor. That takes a round, unless it is early already.
    pub fn wire(&self) -> Self {
        Quadratic::from(self).wire()
    }
}

impl<'b> From<&Secret<'b>> for Secret<'b> {
    fn from(secret: &Self) -> Self {
        secret.clone()
    }
}

impl<'b> Add<&Secret<'b>> for Secret<'b> {
    type Output = Self;

    fn add(self, other: &Self) -> Self {
        assert_eq!(self.shape, other.shape, "cannot add unequal shapes");
        if other.is_zero() {
            return self;
        }
        if self.is_zero() {
            return other.clone();
        }
        let mut parts = Rc::unwrap_or_clone(self.parts);
        parts.windows.extend_from_slice(&other.parts.windows);
        parts.mapped.extend_from_slice(&other.parts.mapped);
        parts.constants.extend_from_slice(&other.parts.constants);
        parts.opened.extend_from_slice(&other.parts.opened);
        Self::new(self.builder, &self.shape, parts)
    }
}

/// Implements an operator for each listed pair of operand types, with one body.
macro_rules! operator {
    ($trait:ident $method:ident, |$left:ident, $right:ident| $body:expr, $($lhs:ty, $rhs:ty);+) => {$(
        impl<'b> $trait<$rhs> for $lhs {
            type Output = Secret<'b>;

            fn $method(self, $right: $rhs) -> Secret<'b> {
                let $left = Secret::from(self);
                $body
            }
        }
    )+};
}

operator!(Add add, |a, b| a.add(&b), Secret<'b>, Secret<'b>; &Secret<'b>, Secret<'b>);
operator!(Add add, |a, b| a.add(b), &Secret<'b>, &Secret<'b>);
operator!(Sub sub, |a, b| a.add(b.neg()),
    Secret<'b>, Secret<'b>; Secret<'b>, &Secret<'b>; &Secret<'b>, Secret<'b>; &Secret<'b>, &Secret<'b>);
operator!(Add add, |a, n| a.builder.constant(&a.shape, n).add(&a), Secret<'b>, i64; &Secret<'b>, i64);
operator!(Sub sub, |a, n| a.add(n.neg()), Secret<'b>, i64; &Secret<'b>, i64);
operator!(Mul mul, |a, n| a.scale(Word::from_i64(n)), Secret<'b>, i64; &Secret<'b>, i64);

impl<'b> Neg for &Secret<'b> {
    type Output = Secret<'b>;

    fn neg(self) -> Secret<'b> {
        self.scale(Word::NEG_ONE)
    }
}

impl Neg for Secret<'_> {
    type Output = Self;

    fn neg(self) -> Self {
        -&self
    }
}
