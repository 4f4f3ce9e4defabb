//! One account's history, for whoever holds its viewing key.
//!
//! Each line is unmasked from the ledger's own words. The proof's fingerprint shows that those are the order and the
//! outcome that were proved, and a fill is also held against the rules that were in force.

use std::collections::BTreeMap;
use std::sync::Arc;

use qm_ledger::{Ledger, SlotRecord};
use qm_market::{Account, Asset, Book, Lots, Order, Outcome, Price, Slot, Status};
use qm_matching::{Garbled, PACKET_WORDS};
use qm_mpc::{OutcomeMasks, PartyKeys};
use qm_primitives::{Digest, Word};
use qm_proof::{Fingerprint, FingerprintWeights, fingerprints};
use qm_protocol::{Epoch, FinalBlock, Genesis, PacketWords, Seal, Transaction, ViewingKeys};

/// Something that the account did.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Line {
    /// A trader's order, and what became of it.
    Order {
        /// Its slot.
        slot: Slot,
        /// What was asked.
        order: Order,
        /// How many of the sealed receipts list it.
        receipts: usize,
        /// The answer.
        outcome: Outcome,
        /// Whether the slot's proof was at hand, and its fingerprint fits.
        fingerprinted: bool,
    },
    /// What one of a maker's quotes traded.
    Quote {
        /// Its slot.
        slot: Slot,
        /// Its book.
        book: Book,
        /// How many orders it took.
        fills: u8,
        /// Their total size.
        lots: Lots,
        /// The price that its rule gave.
        price: Price,
        /// Whether the slot's proof was at hand, and its fingerprint fits.
        fingerprinted: bool,
    },
}

impl Line {
    /// The line in words, with the venue's symbols and decimals.
    pub fn describe(&self, genesis: &Genesis) -> String {
        let symbol = |asset: Asset| genesis.symbols.get(asset.index()).map_or("an unlisted asset", String::as_str);
        let cash = |price: Price| {
            let (digits, unit) = (usize::from(genesis.cash_decimals), 10u32.pow(genesis.cash_decimals.into()));
            if digits == 0 { price.to_string() } else { format!("{}.{:0digits$}", price.0 / unit, price.0 % unit) }
        };
        let (slot, what, fingerprinted) = match *self {
            Self::Order { slot, order: Order { asset, side, size, limit }, receipts, outcome, fingerprinted } => {
                let fill = outcome.fill.map(|it| format!(" at {}", cash(it.price)));
                let asked = format!("{side} {size} {}, limit {}, on {receipts} receipts", symbol(asset), cash(limit));
                (slot, format!("{asked}: {}{}", outcome.status, fill.unwrap_or_default()), fingerprinted)
            }
            Self::Quote { slot, book, fills, lots, price, fingerprinted } => {
                let what =
                    format!("{} {}, {fills} filled: {lots} lots at {}", book.side, symbol(book.asset), cash(price));
                (slot, what, fingerprinted)
            }
        };
        format!(
            "slot {slot}: {what}{}",
            if fingerprinted { "; the proof's fingerprint fits" } else { "; no proof at hand" }
        )
    }
}

/// Why a slot cannot be read, or reads wrongly.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum ViewError {
    #[error("the viewing key has no part for epoch {}, or it is not that of this account at this venue", .0.0)]
    Key(Epoch),
    #[error("the account's outcome does not decode")]
    Garbled(#[from] Garbled),
    #[error("the proof is not about the account's true order and outcome")]
    Fingerprint,
    #[error("the account's outcome is not one that its order and the rules in force allow")]
    Rules,
}

/// Reads one account's slots as the ledger finishes with them.
#[derive(Debug)]
pub struct Viewer {
    viewing: ViewingKeys,
    /// `None` for an epoch whose key has been found wanting, and reported.
    keys: BTreeMap<Epoch, Option<PartyKeys>>,
    /// For each sealed slot that has not been read: the trader's packet, and how many receipts list it.
    unread: BTreeMap<Slot, Option<(PacketWords, usize)>>,
    lines: Vec<Line>,
}

impl Viewer {
    /// Has read nothing.
    pub fn new(viewing: ViewingKeys) -> Self {
        Self { viewing, keys: BTreeMap::new(), unread: BTreeMap::new(), lines: Vec::new() }
    }

    /// The lines that have been read since the last call, in slot order.
    pub fn take_lines(&mut self) -> Vec<Line> {
        self.lines.sort_by_key(|(Line::Order { slot, .. } | Line::Quote { slot, .. })| *slot);
        std::mem::take(&mut self.lines)
    }

    /// Takes the block that `ledger` has just applied. `fetch` gives proofs by their hashes.
    pub fn observe(
        &mut self,
        ledger: &Ledger,
        block: &FinalBlock,
        fetch: impl Fn(&Digest) -> Option<Arc<Vec<u8>>>,
    ) -> Vec<(Slot, ViewError)> {
        for transaction in &block.block.transactions {
            let Transaction::Seal(seal) = transaction else { continue };
            let took_effect = |it: &SlotRecord| {
                it.sealed == ledger.time() && it.receipts == seal.nodes() && it.packets == seal.packets
            };
            if ledger.slot(seal.slot).is_some_and(took_effect) {
                self.unread.entry(seal.slot).or_insert_with(|| listed(seal, self.viewing.account));
            }
        }
        let is_over =
            |slot: &Slot, _: &mut _| ledger.slot(*slot).is_none_or(|it| it.verdict.is_some() && !it.is_in_backlog());
        let over: Vec<_> = self.unread.extract_if(.., is_over).collect();
        let records = over.into_iter().filter_map(|(slot, packet)| Some((ledger.slot(slot)?, packet)));
        records
            .filter_map(|(record, packet)| Some((record.slot, self.read(ledger, record, packet, &fetch).err()?)))
            .collect()
    }

    fn read(
        &mut self,
        ledger: &Ledger,
        record: &SlotRecord,
        packet: Option<(PacketWords, usize)>,
        fetch: impl Fn(&Digest) -> Option<Arc<Vec<u8>>>,
    ) -> Result<(), ViewError> {
        let (venue, account, slot) = (ledger.venue(), self.viewing.account, record.slot);
        let (matching, party) = (&venue.matching, venue.matching.party(account));
        let Some(keys) = self.keys_for(ledger, record.epoch)? else { return Ok(()) };
        let pad = keys.pad(slot.0, if matches!(account, Account::Trader(_)) { PACKET_WORDS } else { 0 });
        let order =
            packet.and_then(|(words, _)| matching.decode(std::array::from_fn(|i| Word::new(words[i]) - pad[i])));
        let receipts = packet.map_or(0, |(_, receipts)| receipts);

        let covered = record.attempt.as_ref().is_some_and(|attempt| attempt.roster.covers(account));
        let (Some(result), Some(nonces), true) = (&record.result, ledger.nonces(slot), covered) else {
            let outcome = Outcome::unfilled(if record.is_settled() { Status::Missed } else { Status::Refused });
            self.lines.extend(order.map(|order| Line::Order { slot, order, receipts, outcome, fingerprinted: false }));
            return Ok(());
        };
        let masked = result.outcomes.get(matching.outcome_range(party)).ok_or(Garbled)?;
        let masks = keys.outcome_masks(&nonces, masked.len());
        let fingerprinted = check_fingerprint(record, party, &pad, &masks, fetch)?;
        let words = masks.unmask(masked);
        match account {
            Account::Trader(trader) => {
                let (mut outcome, _) = matching.read_outcome(&words)?;
                let served = order.filter(|_| record.packets.get(trader).is_some());
                if served.is_none() && outcome.status != Status::Cover {
                    return Err(ViewError::Rules);
                }
                outcome.status = if served.is_some() { outcome.status } else { Status::Missed };
                self.lines.extend(order.map(|order| Line::Order { slot, order, receipts, outcome, fingerprinted }));
                Ok(())
            }
            Account::Maker(_) => Ok(()),
        }
    }

    /// Gives nothing before the account is admitted, and an error only once for each epoch.
    fn keys_for(&mut self, ledger: &Ledger, epoch: Epoch) -> Result<Option<PartyKeys>, ViewError> {
        let ViewingKeys { venue, account, keys } = &self.viewing;
        let Some(registered) = ledger.account(*account) else { return Ok(None) };
        if let Some(known) = self.keys.get(&epoch) {
            return Ok(known.clone());
        }
        let key = keys.iter().find(|(of, _)| *of == epoch && *venue == ledger.venue().id);
        let public = ledger.epoch(epoch).and_then(|record| record.keys.as_ref());
        let party = ledger.venue().matching.party(*account);
        let verified =
            key.zip(public).and_then(|((_, key), public)| key.verify(public, party, &registered.exchange).ok());
        self.keys.insert(epoch, verified.clone());
        verified.map(Some).ok_or(ViewError::Key(epoch))
    }
}

/// The trader's packet in the slot, or else in any of the receipts, and how many of them list it.
fn listed(seal: &Seal, account: Account) -> Option<(PacketWords, usize)> {
    let Account::Trader(trader) = account else { return None };
    let in_slot = seal.packets.get(trader);
    let differs = seal.receipts.iter().map(|it| it.differences.iter().find(|(other, _)| *other == trader.into()));
    let each: Vec<_> = differs.map(|difference| difference.map_or(in_slot, |&(_, packet)| packet)).collect();
    let packet = in_slot.or(each.iter().flatten().next().copied())?;
    Some((packet, each.iter().filter(|&&it| it == Some(packet)).count()))
}

/// False if the proof is no longer kept.
fn check_fingerprint(
    record: &SlotRecord,
    party: usize,
    pad: &[Word],
    masks: &OutcomeMasks,
    fetch: impl Fn(&Digest) -> Option<Arc<Vec<u8>>>,
) -> Result<bool, ViewError> {
    let Some((proof, bytes)) = record.proof.as_ref().and_then(|it| Some((it, fetch(&it.digest)?))) else {
        return Ok(false);
    };
    let expected = FingerprintWeights::new(&proof.commitments, pad.len().max(masks.masks().len())).expected(pad, masks);
    let pages = fingerprints(&bytes, &proof.commitments).map_err(|_| ViewError::Fingerprint)?;
    (pages.bytes().get(Fingerprint::stretch(party)) == Some(&expected.0)).then_some(true).ok_or(ViewError::Fingerprint)
}
