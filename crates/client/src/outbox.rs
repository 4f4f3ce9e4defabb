//! The packets that are still to be sent.
//!
//! Each slot starts as a **draft** in which every trader's words are cover, with the pads made ahead. An order
//! overwrites its trader's words when it comes. Sending adds the pads and makes the tags for all traders alike, so it
//! never looks at who has an order.

use std::collections::BTreeMap;

use qm_market::{Asset, Lots, Order, Price, Side, Slot};
use qm_matching::{Matching, PACKET_WORDS};
use qm_mpc::Shares;
use qm_protocol::{Epoch, Packet, PacketWords, QuotePacket};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;
use rayon::prelude::*;

use crate::Declined;
use crate::keys::{EpochKeys, GRAIN, Wallet};
use crate::quoting::QuoteDrafts;
use crate::words;

/// The most orders that may wait for slots after the next.
const MAX_LATER: usize = 1 << 20;
const BLANK: Order = Order { asset: Asset(0), side: Side::Buy, size: Lots(0), limit: Price(0) };

/// What the client did about one slot, by trader.
pub(crate) struct Sent {
    /// Whose pads were used.
    pub epoch: Epoch,
    /// `None` for a packet that never went.
    pub words: Vec<Option<PacketWords>>,
    /// `None` if an earlier life sent the packets. Its orders are then their words less the pads.
    pub orders: Option<Orders>,
}

/// Each trader's order for one slot, or `None` for cover. It is wiped when dropped.
pub(crate) struct Orders(pub Vec<Option<Order>>);

impl Orders {
    pub fn none(traders: usize) -> Self {
        Self(vec![None; traders])
    }
}

impl Drop for Orders {
    fn drop(&mut self) {
        // `None` would overwrite only the tag.
        self.0.fill(Some(BLANK));
        zeroize::optimization_barrier(self.0.as_slice());
    }
}

/// An order that waits for its slot. It is wiped when dropped, and boxed so that a map which moves it leaves no copy.
pub(crate) struct Waiting(pub Box<Order>);

impl Drop for Waiting {
    fn drop(&mut self) {
        *self.0 = BLANK;
        zeroize::optimization_barrier(&*self.0);
    }
}

/// By slot, and the trader's index.
pub(crate) type Queue = BTreeMap<(Slot, usize), Waiting>;

pub(crate) struct Outbox {
    matching: Matching,
    traders: usize,
    /// The next slot to send for. It only rises, so no pad is used twice.
    slot: Slot,
    draft: Option<Draft>,
    /// Orders for slots that have no draft yet.
    later: Queue,
    random: ChaCha20Rng,
    pub quotes: QuoteDrafts,
}

struct Draft {
    /// One for each trader, whether it goes into cover or an order.
    salts: Vec<u64>,
    orders: Orders,
    words: Shares,
    pads: Option<(Epoch, Vec<Shares>)>,
}

impl Outbox {
    pub fn new(matching: Matching, wallet: &Wallet, entropy: [u8; 32]) -> Self {
        Self {
            quotes: QuoteDrafts::new(matching.clone(), wallet.makers.len()),
            matching,
            traders: wallet.traders.len(),
            slot: Slot(0),
            draft: None,
            later: BTreeMap::new(),
            random: ChaCha20Rng::from_seed(entropy),
        }
    }

    pub fn slot(&self) -> Slot {
        self.slot
    }

    pub fn is_drafted(&self) -> bool {
        self.draft.is_some()
    }

    /// Takes an order for the trader with this index.
    pub fn order(&mut self, trader: usize, slot: Slot, order: Order) -> Result<(), Declined> {
        if slot < self.slot {
            return Err(Declined::TooLate(slot));
        }
        match self.draft.as_mut().filter(|_| slot == self.slot) {
            Some(draft) if draft.orders.0[trader].is_some() => return Err(Declined::Taken(slot)),
            Some(draft) => draft.write(&self.matching, trader, Some(order)),
            None if self.later.contains_key(&(slot, trader)) => return Err(Declined::Taken(slot)),
            None if self.later.len() >= MAX_LATER => return Err(Declined::Full),
            None => drop(self.later.insert((slot, trader), Waiting(order.into()))),
        }
        Ok(())
    }

    /// Drafts the next slot, and makes its pads if the keys are there.
    pub fn prepare(&mut self, keys: Option<&EpochKeys>) {
        let mut draft = self.draft.take().unwrap_or_else(|| self.new_draft());
        if let Some(keys) = keys {
            draft.pad(self.slot, keys);
        }
        self.draft = Some(draft);
    }

    fn new_draft(&mut self) -> Draft {
        let mut draft = Draft {
            salts: (0..self.traders).map(|_| self.random.next_u64()).collect(),
            orders: Orders::none(self.traders),
            words: Shares::zeros(self.traders * PACKET_WORDS),
            pads: None,
        };
        for ((_, trader), order) in self.take_before(self.slot.next()) {
            draft.orders.0[trader] = Some(*order.0);
        }
        (0..self.traders).for_each(|trader| draft.write(&self.matching, trader, draft.orders.0[trader]));
        draft
    }

    /// Makes the slot's packets, and moves on to the next slot.
    pub fn seal(&mut self, wallet: &Wallet, keys: &EpochKeys) -> (Vec<Packet>, Vec<QuotePacket>, Sent) {
        let mut draft = self.draft.take().unwrap_or_else(|| self.new_draft());
        let (slot, epoch) = (self.slot, keys.committee.epoch);
        self.slot = slot.next();
        let plain = std::mem::take(&mut draft.words);
        let pads = draft.pad(slot, keys);
        let packets = (plain.par_chunks(PACKET_WORDS), pads, &keys.macs[..self.traders], &wallet.traders).into_par_iter();
        let packets: Vec<_> = packets
            .with_min_len(GRAIN)
            .map(|(plain, pad, macs, &trader)| Packet::new(macs, epoch, slot, trader, words::padded(plain, pad)))
            .collect();
        let words = packets.iter().map(|packet| Some(packet.words)).collect();
        (packets, self.quotes.seal(slot, wallet, keys), Sent { epoch, words, orders: Some(draft.orders) })
    }

    /// Gives up on every slot before `slot`, and returns the orders that were waiting for them.
    pub fn skip_to(&mut self, slot: Slot) -> Queue {
        if slot <= self.slot {
            return BTreeMap::new();
        }
        let skipped = self.withdraw_before(slot);
        self.slot = slot;
        skipped
    }

    /// Takes back the orders that are waiting for slots before `slot`.
    pub fn withdraw_before(&mut self, slot: Slot) -> Queue {
        self.quotes.withdraw_before(slot);
        let mut withdrawn = self.take_before(slot);
        let draft = self.draft.take_if(|_| self.slot < slot);
        let drafted = draft.iter().flat_map(|draft| &draft.orders.0).copied().enumerate();
        withdrawn.extend(drafted.filter_map(|(trader, order)| Some(((self.slot, trader), Waiting(order?.into())))));
        withdrawn
    }

    fn take_before(&mut self, slot: Slot) -> Queue {
        let rest = self.later.split_off(&(slot, 0));
        std::mem::replace(&mut self.later, rest)
    }
}

impl Draft {
    fn write(&mut self, matching: &Matching, trader: usize, order: Option<Order>) {
        let words = matching.encode(order, self.salts[trader]);
        self.words[trader * PACKET_WORDS..][..PACKET_WORDS].copy_from_slice(&words);
        self.orders.0[trader] = order;
    }

    /// The pads under these keys. Those made ahead are thrown away if a new committee has been heard of since.
    fn pad(&mut self, slot: Slot, keys: &EpochKeys) -> &Vec<Shares> {
        let epoch = keys.committee.epoch;
        self.pads.take_if(|(made_for, _)| *made_for != epoch);
        let traders = keys.parties[..self.salts.len()].par_iter().with_min_len(GRAIN);
        &self.pads.get_or_insert_with(|| (epoch, traders.map(|keys| keys.pad(slot.0, PACKET_WORDS)).collect())).1
    }
}
