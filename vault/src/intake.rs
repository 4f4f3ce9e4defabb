//! The arrivals that no reorganisation can remove.

use alloy::primitives::B256;

use crate::contract::Arrival;

/// A block of the chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Block {
    /// Its height.
    pub number: u64,
    /// Its hash.
    pub hash: B256,
}

/// What a chain node says, when asked by one that has read up to some [tip](FinalArrivals::tip).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Reading {
    /// Its last final block.
    pub finalized: Block,
    /// The hash that it has at the tip's height.
    pub hash_at_tip: Option<B256>,
    /// How many arrivals there were in `finalized`.
    pub arrived: u64,
    /// The last of those, from the first that the asker lacks or earlier.
    pub last: Vec<Arrival>,
}

/// Why a reading was not taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum IntakeError {
    #[error("the chain node has gone back to before block {0}: wait for it to catch up")]
    NodeIsBehind(u64),
    #[error("the chain node left out arrivals: ask it again")]
    Incomplete,
    #[error("final block {0} has changed: check the chain node, and credit nothing until the cause is known")]
    FinalityBroken(u64),
}

/// A copy of the vault's list of arrivals, as far as it is final. It only grows.
#[derive(Clone, Debug, Default)]
pub struct FinalArrivals {
    tip: Option<Block>,
    arrivals: Vec<Arrival>,
    is_broken: bool,
}

impl FinalArrivals {
    /// The last final block that has been read.
    pub fn tip(&self) -> Option<Block> {
        self.tip
    }

    /// By number.
    pub fn arrivals(&self) -> &[Arrival] {
        &self.arrivals
    }

    /// Takes a reading whole, or not at all. Once a final block has changed it takes none.
    pub fn advance(&mut self, reading: Reading) -> Result<(), IntakeError> {
        if let Some(tip) = self.tip {
            if !self.is_broken && (reading.finalized.number < tip.number || reading.hash_at_tip.is_none()) {
                return Err(IntakeError::NodeIsBehind(tip.number));
            }
            self.is_broken |= reading.hash_at_tip != Some(tip.hash) || self.is_contradicted_by(&reading);
            if self.is_broken {
                return Err(IntakeError::FinalityBroken(tip.number));
            }
        }
        let first = reading.arrived.checked_sub(reading.last.len() as u64).ok_or(IntakeError::Incomplete)?;
        let repeated = (self.arrivals.len() as u64).checked_sub(first).ok_or(IntakeError::Incomplete)?;
        self.arrivals.extend(reading.last.into_iter().skip(repeated as usize));
        self.tip = Some(reading.finalized);
        Ok(())
    }

    fn is_contradicted_by(&self, reading: &Reading) -> bool {
        let first = reading.arrived.saturating_sub(reading.last.len() as u64);
        let mut both = self.arrivals.iter().skip(first as usize).zip(&reading.last);
        reading.arrived < self.arrivals.len() as u64 || both.any(|(known, read)| known != read)
    }
}
