//! Between one account's secrets and the masked words that the venue sees.

use p3_field::PrimeField32;
use qm_market::{Account, Order, Quote, Slot};
use qm_matching::{Matching, PACKET_WORDS};
use qm_mpc::{PartyKeys, Revealed, Shares};
use qm_primitives::Word;
use qm_proof::{FingerprintWeights, SlotCommitments};
use qm_protocol::PacketWords;

/// A row of a packet: an order, cover or a quote, plus the pad.
pub(crate) fn padded(plain: &[Word], pad: &[Word]) -> PacketWords {
    std::array::from_fn(|i| (plain[i] + pad[i]).as_canonical_u32())
}

/// The order in one of a trader's own packets.
pub(crate) fn order(matching: &Matching, words: PacketWords, keys: &PartyKeys, slot: Slot) -> Option<Order> {
    let pad = keys.pad(slot.0, PACKET_WORDS);
    matching.decode(std::array::from_fn(|i| Word::new(words[i]) - pad[i]))
}

/// The quotes in one of a maker's own packets, unless a word is out of bounds.
pub(crate) fn quotes(matching: &Matching, words: &[PacketWords], keys: &PartyKeys, slot: Slot) -> Option<Vec<Quote>> {
    let pad = keys.pad(slot.0, matching.quote_packet_words());
    let plain: Shares = words.as_flattened().iter().zip(pad.iter()).map(|(&word, &pad)| Word::new(word) - pad).collect();
    matching.decode_quotes(&plain)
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
    matching: &'a Matching,
    weights: FingerprintWeights,
    nonces: &'a Revealed,
}

impl<'a> FingerprintCheck<'a> {
    pub fn new(matching: &'a Matching, slot: Slot, commitments: &SlotCommitments, nonces: &'a Revealed) -> Self {
        // A maker's packet is the longest list that any party has.
        let weights = FingerprintWeights::new(commitments, matching.quote_packet_words());
        Self { slot, matching, weights, nonces }
    }

    /// Whether the proof used the account's true pad and masks.
    pub fn holds(&self, account: Account, keys: &PartyKeys, fingerprint: &[u8]) -> bool {
        let pad_words = self.matching.packet_words(account);
        let outcome_words = self.matching.outcome_range(self.matching.party(account)).len();
        let (pad, masks) = (keys.pad(self.slot.0, pad_words), keys.outcome_masks(self.nonces, outcome_words));
        self.weights.expected(&pad, &masks).0 == fingerprint
    }
}
