//! Why two lives that run at once, as when a paused machine returns beside its standby, never have secrets under one pad.
//!
//! A life is [cleared](crate::clearance) no sooner than two slots after a result that holds its own packet. It puts orders or
//! quotes in a slot only if it has **watched** every slot from that result to the slot before last, and none holds another
//! life's packet. If two lives did so for one slot, the one with the earlier result would have watched the other's.
//!
//! A slot is watched by its verdict or by its certified seal, so a late result holds nothing back. A life that finds another's
//! packet, or has passed over a slot, is **displaced** until two slots after its next own result.

use std::collections::BTreeMap;

use qm_market::Slot;
use qm_protocol::{ANNOUNCED_AHEAD, Packet, PacketWords, QuotePacket, Subject, Verdict};

use crate::outbox::MAX_UNSETTLED_SLOTS;
use crate::{Client, Declined};

#[derive(Default)]
pub(crate) struct Fence {
    /// By account, the first and the last row of each packet that this life has sent for a slot that has not been reported.
    sent: BTreeMap<Slot, Vec<[PacketWords; 2]>>,
    /// The first slot that has not been watched, once a result has held this life's packet.
    unwatched: Option<Slot>,
    /// The last slot that displaced it, and whether another life's packet was seen there.
    displaced: Option<(Slot, bool)>,
    /// The first slot that is its own again.
    own_from: Slot,
}

/// Whose packets a slot holds for the client's accounts.
#[derive(PartialEq)]
enum Holder {
    /// None, or the slot was refused and so clears nobody.
    Nobody,
    ThisLife,
    Another,
}

impl Fence {
    pub fn note_sent(&mut self, slot: Slot, packets: &[Packet], quotes: &[QuotePacket]) {
        let of_makers = quotes.iter().filter_map(|packet| Some([*packet.words.first()?, *packet.words.last()?]));
        self.sent.insert(
            slot,
            packets.iter().map(|Packet { words: [first, .., last], .. }| [*first, *last]).chain(of_makers).collect(),
        );
        if self.sent.len() > MAX_UNSETTLED_SLOTS {
            self.sent.pop_first();
        }
    }

    /// Whether this life sent the packet with these ends. Another's could have the same only if neither were idle.
    pub fn has_sent(&self, slot: Slot, account: usize, ends: [PacketWords; 2]) -> bool {
        self.sent.get(&slot).is_some_and(|sent| sent[account] == ends)
    }

    /// The first slot that is its own since it was last displaced, unless it still is.
    pub fn own_from(&self) -> Option<Slot> {
        self.displaced.is_none().then_some(self.own_from)
    }

    /// Whether it has watched every slot up to the one before last.
    pub fn has_watched_for(&self, slot: Slot) -> bool {
        self.unwatched.is_some_and(|first| slot.0 < first.0 + ANNOUNCED_AHEAD)
    }

    /// Why a later life may have been cleared for this slot, if one may.
    pub fn bars(&self, slot: Slot) -> Option<Declined> {
        match self.displaced {
            Some((_, true)) => Some(Declined::Displaced(slot)),
            None if self.has_watched_for(slot) && slot >= self.own_from => None,
            _ => Some(Declined::Stalled(slot)),
        }
    }

    /// The client has done with the slots before `next`.
    pub fn move_on(&mut self, next: Slot) {
        self.sent = self.sent.split_off(&next);
        if self.unwatched.is_some_and(|first| first < next) {
            (self.unwatched, self.displaced) = (Some(next), Some((Slot(next.0 - 1), false)));
        }
    }
}

impl Client {
    /// Watches as far as it can.
    pub(crate) fn watch(&mut self) {
        while let Some(slot) = self.fence.unwatched {
            if let Some(end) = self.outage_end(slot) {
                self.fence.unwatched = Some(end);
                continue;
            }
            let Some(holder) = self.holder(slot) else { return };
            if holder == Holder::Another {
                self.fence.displaced = Some((slot, true));
            }
            self.fence.unwatched = Some(slot.next());
        }
    }

    /// Takes note of a slot that is being reported.
    pub(crate) fn claim_account(&mut self, slot: Slot) {
        if self.config.has_no_secrets || self.awaits_own_result() {
            return;
        }
        self.fence.unwatched.get_or_insert(slot.next());
        if self.fence.displaced.is_some_and(|(last, _)| last < slot) && self.holder(slot) == Some(Holder::ThisLife) {
            (self.fence.displaced, self.fence.own_from) = (None, Slot(slot.0 + ANNOUNCED_AHEAD));
        }
    }

    /// `None` until that has been shown.
    fn holder(&self, slot: Slot) -> Option<Holder> {
        let inbox = self.inboxes.get(&slot)?;
        let (root, roster) = match inbox.verdict {
            Some(Verdict::Refused(_)) => return Some(Holder::Nobody),
            Some(Verdict::Result { packets, roster, .. }) => (packets, Some(roster)),
            None => (inbox.early_seal?, None),
        };
        let table = inbox.view(&self.places[Subject::Packets as usize], root);
        let mut holder = Holder::Nobody;
        for (index, &account) in self.wallet.accounts.iter().enumerate() {
            if roster.is_some_and(|roster| !roster.covers(account)) {
                continue;
            }
            table.get(index)?;
            match table.ends(index) {
                None => {}
                Some(ends) if self.fence.has_sent(slot, index, ends) => holder = Holder::ThisLife,
                Some(_) => return Some(Holder::Another),
            }
        }
        Some(holder)
    }
}
