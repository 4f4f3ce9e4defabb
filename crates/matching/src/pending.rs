//! The end of a state: its slot's fills, whose makers the next run finds.
//!
//! | part | shape | holds |
//! | --- | --- | --- |
//! | starts, codes, names | by book | its live quotes in its secret order: see `stages::tickets` |
//! | fills | `[lane, word]` | the one-hots of its asset, kind and rung; its ticket, size and price. Zeros unless it was filled |
//! | slot | | the slot's number plus one, and its references |
//!
//! All zeros are no fills, and no slot. Nothing that comes later can change whose a ticket is.

use std::collections::BTreeMap;
use std::ops::Range;

use p3_field::{PrimeCharacteristicRing, PrimeField32};
use qm_market::{BOOKS_PER_ASSET, Book, Lots, MAX_FILLS, MAX_SIZE, PRICE_BOUND, Price, ReportLine, Slot};
use qm_primitives::Word;

use crate::stages::tickets::{Codes, Names};
use crate::{Garbled, Matching};

/// Beside its one-hots a fill has its ticket, its size and its price.
pub(crate) const FILL_WORDS: usize = 3;
pub(crate) const SLOT_WORDS: usize = 2;
const SLOT_WORD_BITS: usize = 30;

pub(crate) fn slot_words(slot: Slot) -> [Word; SLOT_WORDS] {
    [0, SLOT_WORD_BITS].map(|at| Word::from_u64((slot.0.wrapping_add(1) >> at) % (1 << SLOT_WORD_BITS)))
}

pub(crate) fn read_slot(words: &[Word]) -> Option<Slot> {
    let number = words.iter().rfold(0, |high, word| (high << SLOT_WORD_BITS) + u64::from(word.as_canonical_u32()));
    number.checked_sub(1).map(Slot)
}

impl Matching {
    /// Where each part is, from the first one's start, and its shape.
    pub(crate) fn pending_parts(&self) -> [(Range<usize>, Vec<usize>); 5] {
        let (books, benches, mut end) = (self.limits.book_count(), self.benches(), 0);
        let shapes = [
            vec![books, benches.div_ceil(self.packed_starts().per_word()), self.rungs()],
            vec![books, self.stretch(), benches, Codes::of(self).words],
            vec![books, self.hands().1, Names::of(self).words],
            vec![self.shape.lanes(), self.assets() + BOOKS_PER_ASSET + self.rungs() + FILL_WORDS],
            vec![SLOT_WORDS + self.assets()],
        ];
        shapes.map(|shape| {
            let start = end;
            end += shape.iter().product::<usize>();
            (start..end, shape)
        })
    }

    pub(crate) fn pending_len(&self) -> usize {
        let [.., (last, _)] = self.pending_parts();
        last.end
    }

    /// By maker, the lines that the next result would report, from the unmasked values of a state.
    pub fn pending_fills(&self, state: &[Word]) -> Result<Vec<Vec<(ReportLine, Price)>>, Garbled> {
        let words = state.get(self.layout().pending..).filter(|_| state.len() == self.state_len()).ok_or(Garbled)?;
        let words = Vec::from_iter(words.iter().map(|word| word.as_canonical_u32() as usize));
        let [starts, codes, names, fills, _] = self.pending_parts().map(|(words_at, _)| &words[words_at]);

        let mut lines = vec![BTreeMap::new(); self.makers()];
        for fill in fills.chunks_exact(fills.len() / self.shape.lanes()).filter(|fill| fill.iter().any(|&it| it > 0)) {
            let mut rest = fill;
            let [asset, kind, rung] = [self.assets(), BOOKS_PER_ASSET, self.rungs()]
                .map(|len| rest.split_off(..len)?.iter().position(|&word| word == 1));
            let (Some(asset), Some(kind), Some(rung), &[ticket, size, price]) = (asset, kind, rung, rest) else {
                return Err(Garbled);
            };
            let book = Book::from_index(asset * BOOKS_PER_ASSET + kind);
            let turn = self.turn_of([starts, codes], book.index(), rung, ticket).ok_or(Garbled)?;
            let maker = self.name_of(names, book.index(), turn).ok_or(Garbled)?;
            let none = (ReportLine { book, fills: 0, lots: Lots(0) }, Price(price as u32));
            let (line, _) = lines.get_mut(maker).ok_or(Garbled)?.entry(book).or_insert(none);
            if line.fills == MAX_FILLS || size > MAX_SIZE as usize || price >= PRICE_BOUND as usize {
                return Err(Garbled);
            }
            line.fills += 1;
            line.lots.0 += size as u32;
        }
        Ok(lines.into_iter().map(|by_book| by_book.into_values().collect()).collect())
    }

    /// The maker that has this turn, unless it is beyond the last.
    fn name_of(&self, names: &[usize], book: usize, turn: usize) -> Option<usize> {
        let (layout, (_, hands)) = (Names::of(self), self.hands());
        let (word, guard) = (turn < self.turns()).then(|| layout.home(turn / hands))?;
        Some((names[(book * hands + turn % hands) * layout.words + word] >> (guard + 1)) % (1 << layout.bits))
    }

    /// The turn of the maker that has this ticket.
    fn turn_of(&self, [starts, codes]: [&[usize]; 2], book: usize, rung: usize, ticket: usize) -> Option<usize> {
        let (packed, layout, benches) = (self.packed_starts(), Codes::of(self), self.benches());
        let steps = &starts[book * benches.div_ceil(packed.per_word()) * self.rungs() + rung..];
        let start = |bench: usize| {
            let word = steps.iter().step_by(self.rungs()).take(bench / packed.per_word() + 1).sum();
            packed.unpack(word, bench % packed.per_word())
        };
        let bench = (0..benches).rfind(|&bench| start(bench) <= ticket)?;

        let codes = &codes[((book * self.stretch() + rung % self.stretch()) * benches + bench) * layout.words..];
        let mut end = start(bench);
        let has_ticket = |&place: &usize| {
            let code = (codes[place / layout.per_word] >> (place % layout.per_word * layout.bits)) % (1 << layout.bits);
            let (stretch, fills) = ((code >> 1) % (1 << layout.stretch_bits), code >> (1 + layout.stretch_bits));
            end += if stretch == rung / self.stretch() { fills } else { 0 };
            ticket < end
        };
        let last = self.bench() - 1;
        Some(bench * self.bench() + (0..last).find(has_ticket).unwrap_or(last))
    }
}
