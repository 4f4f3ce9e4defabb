//! Checking quotes against the hashes that the ledger has certified.

use std::sync::Arc;

use qm_ledger::Quotes;
use qm_market::{Board, Slot};
use qm_primitives::Digest;
use qm_protocol::{Bulletin, Certificate, Ticker, Venue};

use crate::client::report;
use crate::{Client, Out, RelayFault, Report};

/// One relay may be a few slots behind the other.
const KEPT_TICKERS: usize = 4;

/// What the client knows of quotes.
#[derive(Default)]
pub(crate) struct Quoted {
    /// The hashes of the latest tickers, oldest first.
    named: Vec<(Slot, [Digest; 2])>,
    /// The last slot reported, by half.
    last_ticker: [Option<Slot>; 2],
    last_board: Option<Slot>,
}

impl Quoted {
    pub fn is_news(&self, slot: Slot) -> bool {
        self.named.last().is_none_or(|&(last, _)| last < slot)
    }

    pub fn name(&mut self, slot: Slot, halves: [Digest; 2]) {
        self.named.push((slot, halves));
        self.named.drain(..self.named.len().saturating_sub(KEPT_TICKERS));
    }

    /// A client that has just come, or is catching up, has not seen the header that names it. It waits for the next.
    pub fn take_ticker(&mut self, ticker: Ticker, out: &mut Out) -> Result<(), RelayFault> {
        let half = ticker.half as usize;
        let Some((_, halves)) = self.named.iter().find(|(slot, _)| *slot == ticker.slot) else { return Ok(()) };
        if self.last_ticker[half] < Some(ticker.slot) {
            if ticker.digest() != halves[half] {
                return Err(RelayFault::Board);
            }
            self.last_ticker[half] = Some(ticker.slot);
            out.push(report(Report::Ticker(ticker)));
        }
        Ok(())
    }
}

impl Client {
    pub(crate) fn take_board(
        &mut self,
        certificate: &Certificate,
        encoded: &[u8],
        out: &mut Out,
    ) -> Result<(), RelayFault> {
        let (slot, digest) = last_seal(certificate).filter(|_| self.config.boards).ok_or(RelayFault::Board)?;
        if self.quoted.last_board < Some(slot) {
            out.push(report(Report::Board(slot, board_of(&self.venue, certificate, digest, encoded)?)));
            self.quoted.last_board = Some(slot);
        }
        Ok(())
    }
}

/// The last slot that a header seals, and the hash of its quotes.
pub(crate) fn last_seal(certificate: &Certificate) -> Option<(Slot, Digest)> {
    certificate.header.bulletins.iter().rev().find_map(|bulletin| match *bulletin {
        Bulletin::Sealed { slot, quotes, .. } => Some((slot, quotes)),
        _ => None,
    })
}

/// Checks a certificate, and quotes against a hash in it.
pub(crate) fn board_of(
    venue: &Venue,
    certificate: &Certificate,
    digest: Digest,
    encoded: &[u8],
) -> Result<Arc<Board>, RelayFault> {
    certificate.verify(venue).map_err(|_| RelayFault::Certificate)?;
    let quotes = borsh::from_slice::<Quotes>(encoded).ok().filter(|quotes| quotes.digest() == digest);
    Ok(quotes.ok_or(RelayFault::Board)?.board(&venue.genesis.limits).into())
}
