//! The ledger's rule for arrivals: each is taken once, in order, on the word of more witnesses than can be corrupt.

use std::collections::BTreeMap;

use crate::Taken;
use crate::contract::Arrival;

/// Why a witness's word was not counted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Unheard {
    #[error("there is no witness {0}")]
    NoSuchWitness(u8),
    #[error("arrival {0} has been taken already")]
    Taken(u64),
    #[error("arrival {0} is too far ahead: those before it come first")]
    TooFarAhead(u64),
}

/// Witnesses' words on the arrivals that come next.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Tally {
    witnesses: u8,
    next: u64,
    words: BTreeMap<u64, BTreeMap<u8, Arrival>>,
}

impl Tally {
    /// How many arrivals can be in hand at once, which bounds what a corrupt witness can make a ledger keep.
    pub const WINDOW: u64 = 256;

    /// For so many witnesses, of which under a third are corrupt. A successor starts from its predecessor's `next`.
    pub fn new(witnesses: u8, next: u64) -> Self {
        Self { witnesses, next, words: BTreeMap::new() }
    }

    /// The number of the first arrival that has not been taken.
    pub fn next(&self) -> u64 {
        self.next
    }

    /// Counts a word, in place of any that this witness gave on the same number.
    pub fn witness(&mut self, witness: u8, number: u64, arrival: Arrival) -> Result<(), Unheard> {
        if witness >= self.witnesses {
            return Err(Unheard::NoSuchWitness(witness));
        }
        if number.checked_sub(self.next).ok_or(Unheard::Taken(number))? >= Self::WINDOW {
            return Err(Unheard::TooFarAhead(number));
        }
        self.words.entry(number).or_default().insert(witness, arrival);
        Ok(())
    }

    /// Takes the next arrival, if enough witnesses agree on it. One that the venue does not `accept` is refunded, so
    /// it holds up none behind it.
    pub fn take(&mut self, accept: impl FnOnce(&Arrival) -> bool) -> Option<Taken> {
        let corrupt = usize::from(self.witnesses.saturating_sub(1) / 3);
        let words = self.words.get(&self.next)?;
        let arrival = words.values().find(|it| words.values().filter(|other| other == it).count() > corrupt)?.clone();
        self.words.remove(&self.next);
        self.next += 1;
        Some(Taken { is_accepted: accept(&arrival), arrival })
    }
}
