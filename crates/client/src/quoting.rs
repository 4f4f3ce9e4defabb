//! The makers' packets that are still to be sent.
//!
//! When the ledger announces a slot's references, that slot gets a **draft** in which no maker quotes anything. A
//! command overwrites one maker's words in it. So quotes can only be for a slot whose prices their maker could see, and
//! a maker that says nothing, or whose program has stopped, has no quotes. Freezing adds the pads and makes the tags for
//! all makers alike, and never looks at the words. A slot with no draft gets random words: another life may quote in it.

use std::collections::BTreeMap;

use p3_field::PrimeField32;
use qm_market::{Book, MakerId, Quote, Slot};
use qm_matching::{Matching, QUOTE_WORDS};
use qm_mpc::Shares;
use qm_primitives::Word;
use qm_protocol::{PacketWords, Pad, QuotePacket};
use rayon::prelude::*;

use crate::Declined;
use crate::keys::EpochKeys;
use crate::words::{self, Filler, SaltKey};

/// The ledger announces two slots ahead. Only a client whose clock is slow hears of more than that.
const MAX_DRAFTS: usize = 8;

pub(crate) struct QuoteDrafts {
    matching: Matching,
    makers: Vec<MakerId>,
    /// Every maker's words, for each announced slot that has not been sent.
    drafts: BTreeMap<Slot, Shares>,
    salt_key: SaltKey,
    filler: Filler,
}

impl QuoteDrafts {
    pub fn new(matching: Matching, makers: Vec<MakerId>, salt_key: SaltKey, filler: Filler) -> Self {
        Self { matching, makers, drafts: BTreeMap::new(), salt_key, filler }
    }

    /// Whether [`Self::open`] would start a draft.
    pub fn wants(&self, slot: Slot) -> bool {
        !self.makers.is_empty() && self.drafts.len() < MAX_DRAFTS && !self.drafts.contains_key(&slot)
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

    /// Takes every maker's quotes out of these books.
    pub fn clear(&mut self, slot: Slot, books: &[Book]) {
        let Some(draft) = self.drafts.get_mut(&slot) else { return };
        let none = self.matching.encode_quote(Quote::default());
        for packet in draft.chunks_mut(self.matching.quote_packet_words()) {
            books.iter().for_each(|book| packet.as_chunks_mut().0[book.index()] = none);
        }
    }

    /// Whether each maker's draft has a quote, if there is a draft. No branch depends on the words.
    pub fn have_any(&self, slot: Slot) -> impl Iterator<Item = bool> {
        let packets = self.drafts.get(&slot).into_iter().flat_map(|it| it.chunks(self.matching.quote_packet_words()));
        packets.map(|words| words.iter().fold(0, |any, word| any | word.as_canonical_u32()) != 0)
    }

    /// Makes a slot's packets. The caller sees to it that this happens at most once for a slot, in any life. `close`
    /// gives an account's first and last rows.
    pub fn seal(
        &mut self,
        slot: Slot,
        under: Pad,
        keys: &EpochKeys,
        close: impl Fn(usize, PacketWords) -> [PacketWords; 2] + Sync,
    ) -> Vec<QuotePacket> {
        let draft = self.drafts.remove(&slot);
        let (is_drafted, mut plain) = (draft.is_some(), draft.unwrap_or_else(|| self.no_quotes()));
        let (len, first) = (self.matching.quote_packet_words(), keys.parties.len() - self.makers.len());
        let makers = (plain.par_chunks_mut(len), &keys.parties[first..], &keys.macs[first..], &self.makers);
        let packets = makers.into_par_iter().with_min_len(2).enumerate().map(|(nth, (plain, party, macs, &maker))| {
            let (quotes, spare_row) = plain.split_at_mut(len - QUOTE_WORDS);
            if !is_drafted {
                self.filler.fill_quotes(maker, slot, quotes);
            }
            spare_row.copy_from_slice(&self.salt_key.spare_row(maker, slot, quotes));
            let pad = party.pad(under.0, len);
            let pairs = plain.chunks(QUOTE_WORDS).zip(pad.chunks(QUOTE_WORDS));
            let mut rows = Vec::from_iter(pairs.map(|(plain, pad)| words::padded(plain, pad)));
            let [first_row, last_row] = close(first + nth, rows[0]);
            rows[0] = first_row;
            rows.push(last_row);
            QuotePacket::new(macs, keys.committee.epoch, slot, under, maker, rows.into())
        });
        packets.collect()
    }

    /// Whether a packet's plain words were made under this client's salt key.
    pub fn has_own_salt(&self, maker: MakerId, slot: Slot, plain: &[Word]) -> bool {
        plain.split_last_chunk().is_some_and(|(quotes, &row)| row == self.salt_key.spare_row(maker, slot, quotes))
    }

    /// Whether they are this life's random words.
    pub fn is_own_filler(&self, maker: MakerId, slot: Slot, plain: &[Word]) -> bool {
        let mut own = [Word::new(0); QUOTE_WORDS];
        self.filler.fill_quotes(maker, slot, &mut own);
        plain.starts_with(&own)
    }

    /// Drops the drafts of the slots before `slot`.
    pub fn withdraw_before(&mut self, slot: Slot) {
        self.drafts = self.drafts.split_off(&slot);
    }

    fn no_quotes(&self) -> Shares {
        Shares::zeros(self.makers.len() * self.matching.quote_packet_words())
    }
}
