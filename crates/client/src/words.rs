//! Between one account's secrets and the masked words that the venue sees.

use p3_field::PrimeField32;
use qm_market::{Account, Order, Slot};
use qm_matching::{Matching, PACKET_WORDS, TRADER_OUTCOME_WORDS};
use qm_mpc::{PartyKeys, Revealed, Shares};
use qm_primitives::Word;
use qm_proof::{FingerprintWeights, SlotCommitments};
use qm_protocol::PacketWords;

/// A packet's words: the order or cover, plus the pad.
pub(crate) fn padded(plain: &[Word], pad: &[Word]) -> PacketWords {
    std::array::from_fn(|i| (plain[i] + pad[i]).as_canonical_u32())
}

/// The order in one of a trader's own packets.
pub(crate) fn order(matching: &Matching, words: PacketWords, keys: &PartyKeys, slot: Slot) -> Option<Order> {
    let pad = keys.pad(slot.0, PACKET_WORDS);
    matching.decode(std::array::from_fn(|i| Word::new(words[i]) - pad[i]))
}

/// The words behind a party's stretch of the masked outcomes.
pub(crate) fn unmask(masked: &[u8], keys: &PartyKeys, nonces: &Revealed) -> Shares {
    let masked = masked.as_chunks().0;
    let masks = keys.outcome_masks(nonces, masked.len());
    masked.iter().zip(masks.masks()).map(|(&bytes, &mask)| Word::new(u32::from_le_bytes(bytes)) - mask).collect()
}

/// What every account's fingerprint in one slot's proof is held against.
pub(crate) struct FingerprintCheck<'a> {
    slot: Slot,
    report_words: usize,
    weights: FingerprintWeights,
    nonces: &'a Revealed,
}

impl<'a> FingerprintCheck<'a> {
    pub fn new(matching: &Matching, slot: Slot, commitments: &SlotCommitments, nonces: &'a Revealed) -> Self {
        let report_words = matching.report_words();
        let weights = FingerprintWeights::new(commitments, report_words.max(PACKET_WORDS).max(TRADER_OUTCOME_WORDS));
        Self { slot, report_words, weights, nonces }
    }

    /// Whether the proof used the account's true pad and masks.
    pub fn holds(&self, account: Account, keys: &PartyKeys, fingerprint: &[u8]) -> bool {
        let (pad_words, outcome_words) = match account {
            Account::Trader(_) => (PACKET_WORDS, TRADER_OUTCOME_WORDS),
            Account::Maker(_) => (0, self.report_words),
        };
        let (pad, masks) = (keys.pad(self.slot.0, pad_words), keys.outcome_masks(self.nonces, outcome_words));
        self.weights.expected(&pad, &masks).0 == fingerprint
    }
}
