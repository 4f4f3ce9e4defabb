//! The words that each party is given, and what they mean once it has unmasked them.
//!
//! | party | words |
//! | --- | --- |
//! | a trader | `status + 8 * price`; a statement word |
//! | a maker | two rows, each with a word for every book: `fills + 32 * lots`, and `fills * price`. Each ends with half of the **tail** |
//! | the public party | for each transfer, one if it took effect |
//!
//! A maker's fills are those of the result before, whose slot and references the tail has. It also has a bit for each holding that was
//! short in this slot, and a statement word. So a maker needs nothing else to read them, not even its own quotes.
//!
//! The list of all outcomes is the parties' words in the order of their numbers.

use std::hint::black_box;
use std::ops::Range;

use p3_field::{PrimeCharacteristicRing, PrimeField32};
use qm_market::{
    Holding, Lots, MAX_FILLS, MAX_SIZE, Outcome, PRICE_BOUND, Price, ReferencePrices, ReportLine, Slot, Status,
};
use qm_primitives::{MODULUS, Word};

use crate::Matching;
use crate::pending::{SLOT_WORDS, read_slot};

/// The words in a trader's outcome.
pub const TRADER_OUTCOME_WORDS: usize = 2;

pub(crate) const STATUSES: u32 = Status::ALL.len() as u32;
pub(crate) const FILL_COUNTS: u32 = MAX_FILLS as u32 + 1;
pub(crate) const SHORT_BITS_PER_WORD: usize = 17;

/// Words that no run of the circuit gives. They were unmasked with the wrong keys, or are not the venue's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the words are not ones that the market can give")]
pub struct Garbled;

/// A maker's trades in one slot, as the next result tells them.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Cleared {
    /// The slot in which they were made. A venue's very first result has none.
    pub slot: Option<Slot>,
    /// That slot's.
    pub references: ReferencePrices,
    /// The quotes that traded, each with its price, in the order of their books.
    pub lines: Vec<(ReportLine, Price)>,
}

/// What one result tells a maker, apart from its statement word.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct MakersOutcome {
    /// Its trades in the result before.
    pub cleared: Cleared,
    /// The holdings that did not cover the worst case of this slot's quotes, in their order.
    pub short: Vec<Holding>,
}

qm_market::opaque_debug!(Cleared, MakersOutcome);

impl Matching {
    pub(crate) fn short_words(&self) -> usize {
        (self.assets() + 1).div_ceil(SHORT_BITS_PER_WORD)
    }

    /// The words in a maker's report.
    pub fn report_words(&self) -> usize {
        2 * (self.limits.book_count() + self.half_tail())
    }

    /// The tail is the statement word, the slot, its references, the bits, and a zero if that makes it even.
    pub(crate) fn half_tail(&self) -> usize {
        (1 + SLOT_WORDS + self.assets() + self.short_words()).div_ceil(2)
    }

    /// The length of the list of all outcomes.
    pub fn outcomes_len(&self) -> usize {
        self.outcome_range(self.public_party()).end
    }

    /// Where a party's words are in the list of all outcomes. Empty if there is no such party.
    pub fn outcome_range(&self, party: usize) -> Range<usize> {
        let start = |party: usize| {
            let makers = party.saturating_sub(self.traders()).min(self.makers());
            let verdicts = if party > self.public_party() { self.shape.transfers as usize } else { 0 };
            party.min(self.traders()) * TRADER_OUTCOME_WORDS + makers * self.report_words() + verdicts
        };
        start(party)..start(party.saturating_add(1))
    }

    /// A trader's outcome, and its word for a [`crate::StatementReader`]. An absent trader's status is cover.
    pub fn read_outcome(&self, words: &[Word]) -> Result<(Outcome, Word), Garbled> {
        let &[first, statement] = words else { return Err(Garbled) };
        let (status, price) = (first.as_canonical_u32() % STATUSES, first.as_canonical_u32() / STATUSES);
        let status = Status::ALL[status as usize];
        let (is_fill, is_blank) = ((1..PRICE_BOUND).contains(&price), (status <= Status::Busy) & (price == 0));
        let is_filled = status == Status::Filled;
        let fill = Outcome::filled(Price(price)).fill.filter(|_| is_filled);
        ((is_filled & is_fill) | (!is_filled & is_blank))
            .then_some((Outcome { status, fill }, statement))
            .ok_or(Garbled)
    }

    /// A maker's report, and its word for a [`crate::StatementReader`].
    ///
    /// No branch depends on what traded. A relay chooses when a client reads this, and so could time it.
    pub fn read_report(&self, words: &[Word]) -> Result<(MakersOutcome, Word), Garbled> {
        if words.len() != self.report_words() {
            return Err(Garbled);
        }
        let (first, second) = words.split_at(words.len() / 2);
        let [(counts, head), (sums, rest)] = [first, second].map(|row| row.split_at(self.limits.book_count()));
        let tail = [head, rest].concat();
        let (statement, slot) = (tail[0], read_slot(&tail[1..=SLOT_WORDS]));
        let (references, short) = tail[1 + SLOT_WORDS..].split_at(self.assets());
        let references = references.iter().map(|word| Some(Price(word.as_canonical_u32()))).collect();

        let mut is_sound = true;
        let lines = keep_flagged(self.limits.books().zip(counts.iter().zip(sums)).map(|(book, (count, &sum))| {
            let (fills, lots) = (count.as_canonical_u32() % FILL_COUNTS, count.as_canonical_u32() / FILL_COUNTS);
            // Division takes no fixed time, and a power does.
            let price = (sum * Word::new(fills).exp_u64(u64::from(MODULUS) - 2)).as_canonical_u32();
            // A successor's first reports are of its predecessor's bands.
            is_sound &= black_box(lots.wrapping_sub(fills) <= fills * (MAX_SIZE - 1));
            is_sound &= black_box((price < PRICE_BOUND) & ((fills > 0) == (sum != Word::ZERO)));
            ((ReportLine { book, fills: fills as u8, lots: Lots(lots) }, Price(price)), fills > 0)
        }));
        let is_short =
            |at: usize| short[at / SHORT_BITS_PER_WORD].as_canonical_u32() >> (at % SHORT_BITS_PER_WORD) & 1 == 1;
        let short = keep_flagged(Holding::all(self.limits.assets).enumerate().map(|(at, it)| (it, is_short(at))));
        let cleared = Cleared { slot, references, lines };
        is_sound.then_some((MakersOutcome { cleared, short }, statement)).ok_or(Garbled)
    }

    /// From the public party's words: whether each of the slot's transfers took effect. Spare entries are true.
    pub fn read_verdicts(&self, words: &[Word]) -> Result<Vec<bool>, Garbled> {
        let is_sound = words.len() == self.shape.transfers as usize && words.iter().all(|&word| word <= Word::ONE);
        is_sound.then(|| words.iter().map(|&word| word == Word::ONE).collect()).ok_or(Garbled)
    }
}

/// The items whose flags are set, in order. It allocates as much, and writes as often, however many those are.
fn keep_flagged<T: Copy>(flagged: impl Iterator<Item = (T, bool)>) -> Vec<T> {
    let (mut items, flags): (Vec<T>, Vec<bool>) = flagged.unzip();
    let mut kept = 0;
    for (at, flag) in flags.into_iter().enumerate() {
        items[kept] = items[at];
        kept += black_box(usize::from(flag));
    }
    items.truncate(kept);
    items
}
