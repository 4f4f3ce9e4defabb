//! Reading pieces of a secret by opening it under a mask of 31 random bits.
//!
//! A split opens `c = x + 2^29 + r mod p`. Say that `x` is **small** if `-2^29 <= x < 2^29`. Then the sum wrapped just
//! if the top bit of `r` is set and that of `c` is not, so that as integers `x + 2^29 = c - r + wrapped * (2^31 - 1)`.
//! That holds for every `r`, even all ones, which is `p`.
//!
//! Cutting `c` and `r` at bit k and ignoring the borrow gives the **rough** quotient: `floor(x / 2^k)`, or one more.
//! If bit k of `x` is a **guard** that is known to be zero, that possible one lands in the guard, and the bits above
//! it are exact. So a caller that can leave a guard never pays for the borrow out of the bits below.

use std::cell::RefCell;
use std::ops::Range;

use p3_field::PrimeCharacteristicRing;
use qm_primitives::Word;

use super::bits::{Bits, Query};
use crate::maps::{Key, Piece};
use crate::{Quadratic, Secret, TensorId};

const WORD_BITS: usize = 31;
/// Small secrets are below 2 to this power in size.
const SMALL_BITS: usize = 29;
/// A comparison looks up this many bits at once. Wider takes more of the tape, and narrower takes more rounds.
const DIGIT_BITS: usize = 4;

/// A tensor of secrets, opened under masks whose bits are known in secret.
#[derive(Debug)]
pub struct Split<'b> {
    opened: TensorId,
    value: Secret<'b>,
    mask: RefCell<Bits<'b>>,
    /// Flat, as everything here is until it is handed out.
    wrapped: Secret<'b>,
    shape: Vec<usize>,
}

impl<'b> Split<'b> {
    /// Opens `x`. This takes one round, which also evaluates its products.
    pub fn new(x: impl Into<Quadratic<'b>>) -> Self {
        let x = x.into();
        let (shape, len) = (x.shape().to_vec(), x.shape().iter().product());
        let mut mask = Bits::new(x.builder().bits(&[WORD_BITS, len]));
        let addend = (mask.number(0..WORD_BITS) + (1 << SMALL_BITS)).shared();
        let sum = (x.reshape(&[len]) + &addend).open();
        let (opened, value) = (sum.tensor(), (sum - addend).reshape(&shape));
        let top = Piece { gate: opened, less: Word::ZERO, start: WORD_BITS - 1, width: 1 };
        let wrapped = Query::new(Key::Piece(top), top.start..WORD_BITS, 1, |_, c, r| c < r);
        let wrapped = mask.look_up(opened, &[wrapped]).reshape(&[len]);
        Self { opened, value, mask: RefCell::new(mask), wrapped, shape }
    }

    /// `x` itself. It is early, so it needs no wire of its own.
    pub fn value(&self) -> &Secret<'b> {
        &self.value
    }

    fn piece(&self, less: Word, bits: Range<usize>) -> Piece {
        Piece { gate: self.opened, less, start: bits.start, width: bits.len() }
    }

    /// Some bits of `c`, minus the same bits of `r`.
    fn difference(&self, bits: Range<usize>) -> Secret<'b> {
        let opened = self.wrapped.builder().public(self.wrapped.shape(), self.piece(Word::ZERO, bits.clone()));
        opened.reading(self.opened) - self.mask.borrow().number(bits)
    }

    /// For small `x`: `floor(x / 2^k)`, or one more. It takes no round, but is not early.
    pub fn rough(&self, k: usize) -> Secret<'b> {
        let offset = 1 << (SMALL_BITS - k);
        (self.difference(k..WORD_BITS) + &self.wrapped * (1 << (WORD_BITS - k)) - offset).reshape(&self.shape)
    }

    /// `x - 2^k * rough(k)`, which is at least `-2^k` and below `2^k`. It takes no round, but is not early.
    pub fn rest(&self, k: usize) -> Secret<'b> {
        (self.difference(0..k) - &self.wrapped).reshape(&self.shape)
    }

    /// One-hot, along a new last axis of length `count`, of the `width` bits of a small `x` above a guard. For any
    /// other `x` it is the one-hot of some number, cut to that length. It takes no round, but is not early.
    pub fn digit(&self, guard: usize, width: usize, count: usize) -> Secret<'b> {
        let bits = guard..guard + width + 1;
        assert!(bits.end <= SMALL_BITS);
        let key = Key::Piece(self.piece(Word::ZERO, bits.clone()));
        let query = Query::new(key, bits, count, |digit, c, r| (c.wrapping_sub(r) >> 1) % (1 << width) == digit);
        let digits = self.mask.borrow_mut().look_up(self.opened, &[query]);
        digits.transpose().reshape(&[&self.shape[..], &[count]].concat())
    }

    /// Whether `x >= 0`, for `-2^top <= x < 2^top` with a guard.
    pub fn not_negative(&self, guard: usize, top: usize) -> Quadratic<'b> {
        let borrow = self.mask_exceeds(guard..top, &[Word::ZERO]).reshape(&self.shape);
        borrow * -1 + (self.rough(top) + 1)
    }

    /// For each bound, whether `x`, taken from 0 to p - 1, is at most that. It is exact for every `x`, small or not.
    pub fn at_most<const N: usize>(&self, bounds: [u32; N]) -> [Secret<'b>; N] {
        // With `d = c - 2^29`, that says that `r` is among the `bound + 1` words that end at `d`, counting around `p`.
        let less = std::iter::once(0).chain(bounds.map(|bound| bound + 1)).map(|n| Word::new(n + (1 << SMALL_BITS)));
        let less: Vec<_> = less.collect();
        let exceeds = self.mask_exceeds(0..WORD_BITS, &less).wire();
        std::array::from_fn(|i| {
            // Going down from `d` by `bound + 1` ends that much lower, or `p` above that if it went around.
            let around =
                self.wrapped.builder().public(self.wrapped.shape(), Around { gate: self.opened, bound: bounds[i] });
            (exceeds.at(0, i + 1) - exceeds.at(0, 0) + around.reading(self.opened)).reshape(&self.shape)
        })
    }

    /// `[less, column]`: whether some bits of `r` spell a greater number than the same bits of `c - less`.
    fn mask_exceeds(&self, bits: Range<usize>, less: &[Word]) -> Quadratic<'b> {
        let (mut digits, columns) = (bits.len().div_ceil(DIGIT_BITS).next_power_of_two(), self.wrapped.size());
        let edge = |digit: usize| bits.start + digit * bits.len() / digits;
        let look_up = |first: usize, relation: fn(&usize, &usize) -> bool| {
            let query = |digit: usize, less: Word| {
                let bits = edge(digit)..edge(digit + 1);
                Query::new(Key::Piece(self.piece(less, bits.clone())), bits, 1, |_, c, r| relation(&r, &c))
            };
            let queries: Vec<_> = (first..digits).flat_map(|d| less.iter().map(move |&less| query(d, less))).collect();
            self.mask.borrow_mut().look_up(self.opened, &queries).reshape(&[digits - first, less.len() * columns])
        };
        // Whether the lowest digit is equal never matters.
        let mut exceeds = Quadratic::from(look_up(0, usize::gt));
        let mut equal = look_up(1, usize::eq).wire();
        while digits > 1 {
            digits /= 2;
            let half = |half: usize| move |x: &Secret<'b>| x.reshape(&[digits, 2, x.shape()[1]]).at(1, half);
            let [low_equal, high_equal] = [0, 1].map(|i| half(i)(&equal.pad(0, 1, 0)));
            exceeds = exceeds.rearrange(half(1)) + high_equal.times(&exceeds.rearrange(half(0)).wire());
            equal = high_equal.slice(0, 1..digits).times(&low_equal.slice(0, 1..digits)).wire();
        }
        exceeds.reshape(&[less.len(), columns])
    }
}

/// One where counting down `bound + 1` words from `c - 2^29` passes zero.
#[derive(Debug)]
struct Around {
    gate: TensorId,
    bound: u32,
}

impl crate::Constant for Around {
    fn add_to(&self, known: &dyn crate::Known, out: &mut [Word]) {
        for (out, &c) in out.iter_mut().zip(known.opened(self.gate)) {
            *out += Word::from_bool(c - Word::new(1 << SMALL_BITS) <= Word::new(self.bound));
        }
    }
}

/// Whether `x >= 0`, for `-2^bits <= x < 2^bits` and `bits` at most 28. Doubling `x` gives it a guard.
pub fn not_negative<'b>(x: impl Into<Quadratic<'b>>, bits: usize) -> Quadratic<'b> {
    Split::new(x.into() * 2).not_negative(0, bits + 1)
}
