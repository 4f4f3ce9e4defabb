//! The makers' packets that are still to be sent.
//!
//! When the ledger announces a slot's references, that slot gets a **draft** in which no maker quotes anything. A
//! command overwrites one maker's words in it. So quotes can only be for a slot whose prices their maker could see, and
//! a maker that says nothing, or whose program has stopped, has no quotes. Sending adds the pads and makes the tags for
//! all makers alike, and never looks at the words.

use std::collections::BTreeMap;

use qm_market::{Quote, Slot};
use qm_matching::{Matching, QUOTE_WORDS};
use qm_mpc::Shares;
use qm_protocol::QuotePacket;
use rayon::prelude::*;

use crate::keys::{EpochKeys, Wallet};
use crate::{Declined, words};

/// The ledger announces two slots ahead. Only a client whose clock is slow hears of more than that.
const MAX_DRAFTS: usize = 8;

pub(crate) struct QuoteDrafts {
    matching: Matching,
    makers: usize,
    /// Every maker's words, for each announced slot that has not been sent.
    drafts: BTreeMap<Slot, Shares>,
}

impl QuoteDrafts {
    pub fn new(matching: Matching, makers: usize) -> Self {
        Self { matching, makers, drafts: BTreeMap::new() }
    }

    /// Whether [`Self::open`] would start a draft.
    pub fn wants(&self, slot: Slot) -> bool {
        self.makers > 0 && self.drafts.len() < MAX_DRAFTS && !self.drafts.contains_key(&slot)
    }

    /// Starts the draft of a slot that has been announced.
    pub fn open(&mut self, slot: Slot) {
        self.drafts.insert(slot, self.no_quotes());
    }

    /// Overwrites the words of the maker with this index among the client's makers.
    pub fn write(&mut self, maker: usize, slot: Slot, quotes: &[Quote]) -> Result<(), Declined> {
        self.matching.ladder().check(self.matching.limits(), quotes)?;
        let draft = self.drafts.get_mut(&slot).ok_or(Declined::Unannounced(slot))?;
        let own = draft[maker * self.matching.quote_packet_words()..].as_chunks_mut().0;
        own.iter_mut().zip(quotes).for_each(|(words, &quote)| *words = self.matching.encode_quote(quote));
        Ok(())
    }

    /// Makes a slot's packets. The caller sees to it that this happens at most once for a slot, in any life.
    pub fn seal(&mut self, slot: Slot, wallet: &Wallet, keys: &EpochKeys) -> Vec<QuotePacket> {
        let plain = self.drafts.remove(&slot).unwrap_or_else(|| self.no_quotes());
        let (len, first) = (self.matching.quote_packet_words(), wallet.traders.len());
        let makers = (plain.par_chunks(len), &keys.parties[first..], &keys.macs[first..], &wallet.makers);
        let packets = makers.into_par_iter().with_min_len(2).map(|(plain, party, macs, &maker)| {
            let pad = party.pad(slot.0, len);
            let words = plain.chunks(QUOTE_WORDS).zip(pad.chunks(QUOTE_WORDS)).map(|(plain, pad)| words::padded(plain, pad));
            QuotePacket::new(macs, keys.committee.epoch, slot, maker, words.collect())
        });
        packets.collect()
    }

    /// Drops the drafts of the slots before `slot`.
    pub fn withdraw_before(&mut self, slot: Slot) {
        self.drafts = self.drafts.split_off(&slot);
    }

    fn no_quotes(&self) -> Shares {
        Shares::zeros(self.makers * self.matching.quote_packet_words())
    }
}
