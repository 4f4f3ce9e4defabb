//! Each order takes the best live quote that has a fill left, if that is within its limit.
//!
//! The order of rank n is offered ticket n of its book. If that is beyond its reach then so is every later ticket, for
//! it and for all who come after it, as they reach no further. So nobody is offered a ticket while a better one that
//! they could take is left.

use p3_field::PrimeCharacteristicRing;
use qm_circuit::gadgets::{Packed, Split};
use qm_circuit::maps::Matrix;
use qm_circuit::{Quadratic, Secret};
use qm_market::{MakerId, PRICE_BOUND};
use qm_primitives::Word;

use super::bits_of;
use super::orders::Orders;
use super::quotes::Tickets;
use super::reach::{Reach, count_of, narrow};
use crate::Matching;
use crate::sealed::Input;

/// What each lane got. A lane that is not filled has price zero and maker zero.
pub struct Picks<'b> {
    pub funded: Secret<'b>,
    pub filled: Secret<'b>,
    /// What the trader pays for a lot, which is negative if it sells.
    pub price: Split<'b>,
    /// The one-hots of the maker's two digits.
    pub maker_high: Secret<'b>,
    pub maker_low: Secret<'b>,
}

impl<'b> Picks<'b> {
    /// The maker's number.
    pub fn maker(&self) -> Secret<'b> {
        let lows = self.maker_low.shape()[1];
        self.maker_high.weigh(1, |digit| (digit * lows) as i64) + self.maker_low.weigh(1, |digit| digit as i64)
    }
}

/// How a book lists its makers. From the lowest bit, a code is a guard, a low digit, a guard and a high digit.
///
/// A word holds a few neighbours' codes, since rotating it costs nothing.
#[derive(Clone, Copy)]
pub struct Codes {
    low_bits: usize,
    high_bits: usize,
    stretch: usize,
}

impl Codes {
    pub fn of(matching: &Matching) -> Self {
        let bits = bits_of(matching.makers() - 1);
        Self { low_bits: bits / 2, high_bits: bits - bits / 2, stretch: matching.shape.stretch() }
    }

    fn bits(self) -> usize {
        self.low_bits + self.high_bits + 2
    }

    fn per_word(self) -> usize {
        31 / self.bits()
    }

    /// The words for one book's makers. Each stretch starts a new one.
    pub fn pack(self, makers: &[MakerId]) -> impl Iterator<Item = usize> {
        let code = move |&MakerId(maker): &MakerId| {
            let (high, low) = (usize::from(maker) >> self.low_bits, usize::from(maker) % (1 << self.low_bits));
            low << 1 | high << (self.low_bits + 2)
        };
        let words = makers.chunks(self.stretch).flat_map(move |stretch| stretch.chunks(self.per_word()));
        words.map(move |makers| makers.iter().rev().fold(0, |word, maker| word << self.bits() | code(maker)))
    }

    /// From `[lane, word]` for one stretch to `[lane, digit]`, with that position's code at the bottom.
    fn rotated<'b>(self, words: &Secret<'b>) -> Secret<'b> {
        let rotated = |at: usize| {
            words.at(1, at / self.per_word()).scale(Word::ONE.div_2exp_u64((at % self.per_word() * self.bits()) as u64))
        };
        Secret::stack(1, &Vec::from_iter((0..self.stretch).map(rotated)))
    }
}

pub fn quotes<'b>(
    matching: &Matching,
    orders: &Orders<'b>,
    tickets: &Tickets<'b>,
    reach: &Reach<'b>,
    rank: &Secret<'b>,
) -> Picks<'b> {
    rank.builder().stage("ticket search");
    let (shape, codes) = (&matching.shape, Codes::of(matching));
    let (stretch, within) = find_ticket(matching, &orders.book, tickets, rank);

    // While the last digit is being found, clear the choices that are out of reach. Then nothing waits for `filled`.
    let [is_last, is_passed] = [&reach.stretch, &reach.stretch.sums_after(1)].map(|row| stretch.dot(row).wire());
    let reached = (is_last.times_each(&reach.within.sums_after(1)) + is_passed.repeat(1, shape.stretch())).wire();
    let prices =
        narrow(&stretch, &reach.keys) - (&orders.sells * i64::from(PRICE_BOUND - 1)).repeat(1, shape.stretch());
    let (inner, cols) = (matching.limits.book_count(), shape.stretches() * shape.stretch().div_ceil(codes.per_word()));
    let makers = orders.book.map(&[shape.lanes(), cols], Matrix { matrix: Input::MakerCodes as usize, inner, cols });
    let makers = codes.rotated(&narrow(&stretch, &makers.wire()));
    let [price, maker] = [prices, makers].map(|choices| Split::new(within.dot(&reached.times(&choices).wire())));
    let highs = matching.makers().div_ceil(1 << codes.low_bits);
    Picks {
        funded: reach.funded.clone(),
        filled: within.dot(&reached).wire(),
        price,
        maker_high: maker.digit(codes.low_bits + 1, codes.high_bits, highs).wire(),
        maker_low: maker.digit(0, codes.low_bits, 1 << codes.low_bits).wire(),
    }
}

/// The one-hots of the stretch, and of the position in it, that has the ticket with each lane's rank.
///
/// If the book has too few tickets, the first is all zero and the second is any words.
fn find_ticket<'b>(
    matching: &Matching,
    book: &Secret<'b>,
    tickets: &Tickets<'b>,
    rank: &Secret<'b>,
) -> (Secret<'b>, Secret<'b>) {
    let shape = &matching.shape;
    let (stretches, (coarse, fine)) = (shape.stretches(), shape.ticket_packings());
    let passed = |packed: Packed, pivots: Quadratic<'b>, count: usize| {
        count_of(&packed.not_negative(pivots * -1 + packed.pack(&rank.repeat(1, count)), count).wire())
    };
    let stretch = passed(coarse, book.matmul(&tickets.ends), stretches).slice(1, 0..stretches).shared();
    let others = book.matmul(&tickets.others).wire();
    let others = others.reshape(&[shape.lanes(), stretches, others.shape()[1] / stretches]);
    let within = passed(fine, stretch.select(&others), shape.stretch() - 1);
    (stretch, within)
}
