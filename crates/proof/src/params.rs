//! The sizes that decide how strong, how long and how costly a proof is. `docs/proof.md` has the arithmetic.

use borsh::{BorshDeserialize, BorshSerialize};
use qm_circuit::Circuit;
use serde::{Deserialize, Serialize};

use crate::code::MAX_LOG_COLUMNS;
use crate::layout::Layout;
use crate::sumcheck::{MAX_ARITY, MAX_PADS};
use crate::tag::MAX_CANDIDATES;

/// The strength that a real venue needs.
const SECURE_BITS: f64 = 100.0;

/// A tape is opened by its making, by its slot's proof, and by the next slot's.
const FEWEST_OPENINGS: u8 = 3;

/// Those three, two joins, two that corrupt nodes can waste, and two to spare, which triples may risk.
const OPENINGS: u8 = FEWEST_OPENINGS + 2 + 4;

/// The most bits of work that may stand in for queries. One more would save 1% of a proof, and double the 4 ms.
const MAX_WORK_BITS: u32 = 17;

/// A little under the logarithm of the number of challenges.
const CHALLENGE_BITS: f64 = 123.99;

/// The parameters of all of a venue's proofs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Params {
    /// A row has 2 to this power coefficients.
    pub log_row: u8,
    /// A row is encoded as 2 to this power times as many columns.
    pub log_blowup: u8,
    /// The sumcheck over the products stops when 2 to this power entries are left.
    pub log_tile: u8,
    /// The columns that one proof opens.
    pub queries: u16,
    /// The proofs that may open one commitment before its padding is used up.
    pub openings: u8,
}

impl Params {
    /// Parameters of at least 100 bits, with a code that suits `circuit`'s size.
    pub fn secure(circuit: &Circuit) -> Self {
        // Columns shrink as rows grow, and the responses, paths and trees grow. They balance near this ratio.
        let words = Layout::of(circuit).tape_words().max(1);
        let log_columns = ((words * 512).ilog2() / 2).clamp(14, 17) as u8;
        // All but the smallest venues are short of time before bytes. Rate 1/2 halves its encoding and hashing.
        let log_blowup = if log_columns < 15 { 2 } else { 1 };
        let log_row = log_columns - log_blowup;
        Self { log_row, log_blowup, log_tile: 10, queries: 1, openings: OPENINGS }.with_enough_queries()
    }

    /// The same, with the fewest queries that give 100 bits, if any number does.
    #[must_use]
    pub fn with_enough_queries(self) -> Self {
        let mut candidates = (1..=u16::MAX).map(|queries| Self { queries, ..self });
        candidates.find(|params| params.soundness_bits() >= SECURE_BITS).unwrap_or(self)
    }

    /// As cheap as can be, and worthless against a real attacker. For unit tests and the simulator only.
    pub fn toy() -> Self {
        Self { log_row: 9, log_blowup: 1, log_tile: 6, queries: 4, openings: OPENINGS }
    }

    /// Whether a real process may use these parameters.
    pub fn is_secure(&self) -> bool {
        self.log_row.saturating_add(self.log_blowup) <= MAX_LOG_COLUMNS
            && (4..self.log_row).contains(&self.log_tile)
            && self.row() >= self.padding() + self.tile() + MAX_PADS
            && self.openings >= FEWEST_OPENINGS
            && self.soundness_bits() >= SECURE_BITS
    }

    /// A cheat who computes `h` hashes makes a false proof pass with a chance of at most `h / 2^bits`.
    pub fn soundness_bits(&self) -> f64 {
        self.soundness_with(self.work_bits())
    }

    /// The bits of work before the queries are drawn: the fewest that make up for what the queries lack, if any do.
    pub fn work_bits(&self) -> u32 {
        (0..=MAX_WORK_BITS).find(|&bits| self.soundness_with(bits) >= SECURE_BITS).unwrap_or(0)
    }

    fn soundness_with(&self, work_bits: u32) -> f64 {
        // The two worst rounds: the queries, and a tag or a fold of rows. Neither's error grows with the words.
        let (row, columns) =
            (f64::from(self.log_row).exp2(), (f64::from(self.log_row) + f64::from(self.log_blowup)).exp2());
        let queries = ((1.0 + (row + 1.0) / columns) / 2.0).powi(self.queries.into()) / f64::from(work_bits).exp2();
        let worst_challenge = (MAX_ARITY as f64 * (columns + 2.0)).max(MAX_CANDIDATES.powi(2)) / CHALLENGE_BITS.exp2();
        -(queries + worst_challenge).log2()
    }

    /// How many times the ledger may let one tape or sheet be opened, its making included.
    pub fn openings(&self) -> usize {
        self.openings.into()
    }

    /// The coefficients in a row: its padding, and then its words.
    pub(crate) fn row(&self) -> usize {
        1 << self.log_row
    }

    /// One random coefficient for each column that may ever be opened. [`crate::code`] says why that is made odd. More
    /// do no harm, so where a few are nothing they are added, to make a row's words fill whole vectors.
    pub(crate) fn padding(&self) -> usize {
        let needed = (self.queries() * self.openings()) | 1;
        if needed < 256 { needed } else { needed.next_multiple_of(16) }
    }

    /// The words in a row.
    pub(crate) fn width(&self) -> usize {
        self.row() - self.padding()
    }

    pub(crate) fn columns(&self) -> usize {
        self.row() << self.log_blowup
    }

    pub(crate) fn tile(&self) -> usize {
        1 << self.log_tile
    }

    pub(crate) fn queries(&self) -> usize {
        self.queries.into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tape_of_nine_million_words_gets_the_parameters_in_the_documents() {
        let builder = qm_circuit::Builder::default();
        qm_circuit::Quadratic::from(builder.carry(4_500_000) + builder.words(&[4_500_000])).state();
        let params = Params::secure(&builder.finish(1));
        assert_eq!(params, Params { log_row: 15, log_blowup: 1, log_tile: 10, queries: 201, openings: 9 });
        assert_eq!((params.padding(), params.work_bits()), (1824, 17));
    }

    #[test]
    fn the_padding_covers_every_opening_with_an_odd_number_of_coefficients() {
        for queries in 1..200 {
            let opened = 9 * usize::from(queries);
            assert!(Params { queries, ..Params::toy() }.padding() >= opened + (opened + 1) % 2, "{queries}");
        }
    }

    #[test]
    fn only_workable_parameters_of_a_hundred_bits_are_secure() {
        let full = Params { log_row: 14, log_blowup: 2, log_tile: 10, queries: 148, openings: 9 };
        assert!(full.is_secure() && (100.240..100.241).contains(&full.soundness_bits()));
        assert_eq!([148, 147, 123].map(|queries| Params { queries, ..full }.work_bits()), [0, 1, 17]);
        let others = [
            Params { queries: 122, ..full },
            Params { log_blowup: 1, ..full },
            Params { log_blowup: 0, ..full },
            Params { log_row: 11, ..full },
            Params { log_row: 255, log_blowup: 255, ..full },
            Params { log_tile: 255, ..full },
            Params { openings: 2, ..full },
            Params { openings: 255, ..full },
            Params::toy(),
        ];
        assert_eq!(others.iter().find(|params| params.is_secure()), None);
    }
}
