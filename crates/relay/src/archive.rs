//! What the relay has published for each slot that it keeps.
//!
//! To publish an [`Item`] is to send it to every client and to add it to its slot's record. To catch a client up is to
//! send it a record again. So there is one way to a trader, whether it is on time or has been away.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use qm_market::{Account, Slot};
use qm_primitives::{ClockStep, Digest, Pages, Time};
use qm_protocol::{ACCOUNTS_PER_MESSAGE, Action, Message, Openings, Peer, Subject, ToClient, Venue};
use rayon::prelude::*;

use crate::Out;
use crate::gathering::Gathering;
use crate::guests::{Guest, tell};

/// One thing that clients are told about a slot.
#[derive(Clone)]
pub(crate) enum Item {
    /// The same for every client.
    Common(ToClient),
    /// The same, but only for a client that is being caught up, which may have reason to doubt its other relay.
    Spare(ToClient),
    /// Each account gets its own opening.
    Tree(Subject, Arc<Pages>),
    /// A node's table that is not the slot's. Only the traders marked here need it for their third receipt.
    Table(Arc<Pages>, Arc<[bool]>),
}

/// Some items, and when the last of them was published.
#[derive(Default)]
pub(crate) struct Chapter {
    pub items: Vec<Item>,
    pub finished: Option<Time>,
}

#[derive(Default)]
pub(crate) struct Record {
    pub gathering: Gathering,
    /// From the receipts to the nonces.
    pub settlement: Chapter,
    /// The proof's bulletin, and the fingerprints.
    pub proof: Chapter,
}

#[derive(Default)]
pub(crate) struct Archive {
    records: BTreeMap<Slot, Record>,
    /// By first slot: where each outage ends, and the one certificate that refuses all its slots.
    outages: BTreeMap<Slot, (Slot, Chapter)>,
    /// The first slot that the relay has, or may yet [read](crate::history).
    pub kept_from: Slot,
}

impl Archive {
    pub fn new(first: Slot) -> Self {
        Self { kept_from: first, ..Self::default() }
    }

    pub fn clock_set(&mut self, step: ClockStep) {
        let of_slots = self.records.values_mut().flat_map(|record| [&mut record.settlement, &mut record.proof]);
        let chapters = of_slots.chain(self.outages.values_mut().map(|(_, chapter)| chapter));
        step.shift(chapters.flat_map(|chapter| &mut chapter.finished));
    }

    pub fn get(&self, slot: Slot) -> Option<&Record> {
        self.records.get(&slot)
    }

    pub fn add_outage(&mut self, slots: Range<Slot>, certificate: Item, now: Time) {
        self.outages.insert(slots.start, (slots.end, Chapter { items: vec![certificate], finished: Some(now) }));
    }

    /// The outages that have a slot among `slots`, with the first slot of each.
    pub fn outages(&self, slots: Range<Slot>) -> impl Iterator<Item = (Slot, &Chapter)> {
        let overlapping = self.outages.range(..slots.end).filter(move |(_, (end, _))| *end > slots.start);
        overlapping.map(|(&start, (_, chapter))| (start, chapter))
    }

    /// The record of a slot, unless it is too old. The caller bounds how far ahead it is.
    pub fn entry(&mut self, slot: Slot) -> Option<&mut Record> {
        (slot >= self.kept_from).then(|| self.records.entry(slot).or_default())
    }

    /// The size of the pages that it keeps. A slot has three sets, and more if its nodes disagreed or it ran twice.
    pub fn bytes(&self) -> usize {
        let items = self.records.values().flat_map(|record| record.settlement.items.iter().chain(&record.proof.items));
        let bytes = |item: &Item| match item {
            Item::Tree(_, pages) | Item::Table(pages, _) => pages.bytes().len(),
            Item::Common(_) | Item::Spare(_) => 0,
        };
        items.map(bytes).sum()
    }

    pub fn forget_before(&mut self, slot: Slot) {
        self.kept_from = self.kept_from.max(slot);
        self.clear_before(self.kept_from);
    }

    /// Drops records that may be made again.
    pub fn clear_before(&mut self, slot: Slot) {
        self.records = self.records.split_off(&slot);
        self.outages.retain(|_, (end, _)| *end > slot);
    }
}

impl Item {
    /// Whether it tells a client something before that has the slots which come first.
    pub fn is_of_use_at_once(&self) -> bool {
        matches!(
            self,
            Self::Common(ToClient::Certificate(_) | ToClient::Receipts(..))
                | Self::Tree(Subject::Packets, _)
                | Self::Table(..)
        )
    }

    /// Whether it is only paths to these roots, or receipts for them.
    pub fn lies_under(&self, roots: &[(Subject, Digest)]) -> bool {
        match self {
            Self::Tree(subject, pages) => roots.contains(&(*subject, pages.root())),
            Self::Table(pages, _) => roots.contains(&(Subject::Packets, pages.root())),
            Self::Common(ToClient::Receipts(_, receipts)) | Self::Spare(ToClient::Receipts(_, receipts)) => {
                receipts.iter().all(|receipt| roots.contains(&(Subject::Packets, receipt.body.root)))
            }
            Self::Common(_) | Self::Spare(_) => false,
        }
    }

    /// Sends this to some links. A link that carries many accounts gets what is common to them once.
    pub fn send<'a>(&self, venue: &Venue, slot: Slot, to: impl Iterator<Item = (u64, &'a Guest)>, out: &mut Out) {
        let (subject, pages, only) = match self {
            Self::Common(message) | Self::Spare(message) => {
                let peers = Vec::from_iter(to.map(|(link, _)| Peer::Guest(link)));
                return out
                    .extend((!peers.is_empty()).then(|| Action::Send(peers, Message::ToClient(message.clone()))));
            }
            Self::Tree(subject, pages) => (*subject, pages, None),
            Self::Table(pages, only) => (Subject::Packets, pages, Some(only)),
        };
        let wanted = |account: &Account| match (account, only) {
            (Account::Trader(trader), Some(only)) => only[trader.0 as usize],
            (Account::Maker(_), Some(_)) => false,
            (_, None) => true,
        };
        let chunks = to.flat_map(|(link, guest)| guest.accounts.chunks(ACCOUNTS_PER_MESSAGE).map(move |it| (link, it)));
        let cut = |(link, accounts): (u64, &[Account])| {
            let openings = Openings::cut(venue, slot, subject, pages, accounts.iter().copied().filter(wanted));
            (!openings.accounts.is_empty()).then(|| tell(link, ToClient::Openings(openings)))
        };
        // Taking each link's first chunk before anyone's second lets all the links work at once.
        let mut chunks: Vec<_> = chunks
            .scan((None, 0), |(last, nth), chunk| {
                *nth = if last.replace(chunk.0) == Some(chunk.0) { *nth + 1 } else { 0 };
                Some((*nth, chunk))
            })
            .collect();
        chunks.sort_by_key(|&(nth, _)| nth);
        out.par_extend(chunks.into_par_iter().filter_map(|(_, chunk)| cut(chunk)));
    }
}
