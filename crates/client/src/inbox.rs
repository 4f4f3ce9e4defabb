//! What the relays have shown the client of one slot. Nothing is kept here until it has been checked.
//!
//! Openings come before the signatures on their root, so that they can be checked while nobody is waiting. They are
//! kept under the root that they lead to, and count only once a receipt or a certificate names it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use qm_market::{Account, Slot};
use qm_mpc::{Purpose, Revealed, Reveals};
use qm_primitives::{Digest, NODES, NodeId, NodeSet, Paging, SMALL_CREW, Signed};
use qm_proof::SlotCommitments;
use qm_protocol::{Openings, PacketTable, PacketWords, Receipt, RelayId, SetBack, Subject, TraderRows, Venue, Verdict};

use crate::keys::{Epochs, Wallet};
use crate::{RelayFault, lately};

/// A slot has a root for each node's packets and the seal's, for a few attempts' outcomes, and for its fingerprints.
const MAX_ROOTS: usize = NODES + 1 + 4 + 1;

/// Where each of the wallet's accounts lies in the strings of one subject.
pub(crate) struct Places {
    subject: Subject,
    paging: Paging,
    /// By account.
    stretches: Vec<Range<usize>>,
    /// Where each stretch starts when they are put end to end, and at last where they end.
    starts: Vec<usize>,
}

impl Places {
    pub fn new(venue: &Venue, wallet: &Wallet, subject: Subject) -> Self {
        let stretches = Vec::from_iter(wallet.accounts.iter().map_while(|&account| subject.stretch(venue, account)));
        let mut starts = vec![0];
        starts.extend(stretches.iter().scan(0, |end, stretch| {
            *end += stretch.len();
            Some(*end)
        }));
        Self { subject, paging: subject.paging(venue), stretches, starts }
    }

    fn kept(&self, account: usize) -> Range<usize> {
        self.starts[account]..self.starts[account + 1]
    }
}

/// The accounts' stretches under one root.
struct Shown {
    bytes: Vec<u8>,
    has: Vec<bool>,
}

/// The stretches that have been shown under one root.
#[derive(Clone, Copy)]
pub(crate) struct View<'a> {
    places: &'a Places,
    shown: Option<&'a Shown>,
}

impl<'a> View<'a> {
    pub fn get(self, account: usize) -> Option<&'a [u8]> {
        let shown = self.shown.filter(|shown| shown.has.get(account) == Some(&true))?;
        Some(&shown.bytes[self.places.kept(account)])
    }

    /// The packet that a table holds for a trader. `None` also if nothing has been shown.
    pub fn packet(self, trader: usize) -> Option<PacketWords> {
        Some(self.ends(trader)?[0])
    }

    /// All its rows.
    pub fn rows(self, trader: usize) -> Option<TraderRows> {
        PacketTable::read_trader(self.get(trader)?)
    }

    /// The first and the last row of any account's.
    pub fn ends(self, account: usize) -> Option<[PacketWords; 2]> {
        PacketTable::read(self.get(account)?)
    }

    /// What the circuit reads of a maker's.
    pub fn quotes(self, maker: usize) -> Option<Vec<PacketWords>> {
        PacketTable::read_quotes(self.get(maker)?)
    }
}

/// How many of the receipts in hand list these words for a trader.
pub(crate) fn count_receipts(tables: &[(View, u8)], trader: usize, words: Option<PacketWords>) -> u8 {
    let listing = tables.iter().filter(|(table, _)| words.is_some() && table.packet(trader) == words);
    listing.map(|&(_, signers)| signers).sum()
}

#[derive(Default)]
pub(crate) struct Inbox {
    pub verdict: Option<Verdict>,
    /// That of the verdict's certificate.
    pub set_back: Option<SetBack>,
    /// The first slot that cannot have been announced before this one was sealed, by the date of its verdict.
    pub first_unannounced: Slot,
    /// The root of its packets, if it was sealed in the block that has its verdict.
    pub sealed: Option<Digest>,
    /// The same, if an earlier block sealed it, and the client has been shown that.
    pub early_seal: Option<Digest>,
    pub nonces: Option<Revealed>,
    pub commitments: Option<SlotCommitments>,
    /// Whether each trader has been reported as placed.
    pub placed: Vec<bool>,
    /// The accounts for which the slot raised an alarm. No proof makes it right for them.
    pub wronged: BTreeSet<Account>,
    /// Each node's first receipt.
    receipts: BTreeMap<NodeId, Signed<Receipt>>,
    /// The nodes that have been seen to sign a second.
    two_faced: NodeSet,
    shown: BTreeMap<(Subject, Digest), Shown>,
    /// How many of the roots each relay was the first to name.
    roots_named: BTreeMap<RelayId, usize>,
    /// Nonces that cannot be checked until the verdict names their tape.
    offered: BTreeMap<RelayId, Reveals>,
}

impl Inbox {
    pub fn view<'a>(&'a self, places: &'a Places, root: Digest) -> View<'a> {
        View { places, shown: self.shown.get(&(places.subject, root)) }
    }

    /// The root of its packets, once a certificate has named that.
    pub fn packets_root(&self) -> Option<Digest> {
        match self.verdict {
            Some(Verdict::Result { packets, .. }) => Some(packets),
            _ => self.sealed.or(self.early_seal),
        }
    }

    /// Whether an honest node's receipt is in hand.
    pub fn has_honest_receipt(&self) -> bool {
        self.receipts.len() >= SMALL_CREW
    }

    /// The roots under which it has every account's stretch. A table counts only if three receipts name it, and none another.
    pub fn whole_roots(&self) -> Vec<(Subject, Digest)> {
        let is_placed = |root| self.has_honest_receipt() && self.receipts.values().all(|it| it.body.root == root);
        let whole = self.shown.iter().filter(|(_, shown)| !shown.has.contains(&false)).map(|(&key, _)| key);
        whole.filter(|&(subject, root)| subject != Subject::Packets || is_placed(root)).take(MAX_ROOTS).collect()
    }

    /// The table behind each receipt in hand, and how many nodes signed it.
    pub fn receipts<'a>(&'a self, places: &'a Places) -> Vec<(View<'a>, u8)> {
        let mut signers = BTreeMap::<Digest, u8>::new();
        self.receipts.values().for_each(|receipt| *signers.entry(receipt.body.root).or_default() += 1);
        signers.into_iter().map(|(root, count)| (self.view(places, root), count)).collect()
    }

    /// The receipts in hand that list a packet of one of the traders which the slot's result is not about.
    pub fn belied<'a>(&'a self, places: &'a Places) -> impl Iterator<Item = &'a Signed<Receipt>> {
        self.receipts.values().filter(move |receipt| {
            let Some(Verdict::Result { packets, .. }) = self.verdict else { return false };
            let (listed, sealed) = (self.view(places, receipt.body.root), self.view(places, packets));
            let is_lacking = |trader| {
                sealed.get(trader).is_some()
                    && listed.packet(trader).is_some_and(|it| sealed.packet(trader) != Some(it))
            };
            receipt.body.root != packets && (0..places.stretches.len()).any(is_lacking)
        })
    }

    /// Gives the node's earlier receipt, if this is the first to conflict with it. A receipt from a committee that the
    /// client has not heard of is passed over, and is no fault of the relay's.
    pub fn take_receipt(
        &mut self,
        venue: &Venue,
        epochs: &Epochs,
        slot: Slot,
        receipt: &Signed<Receipt>,
    ) -> Result<Option<Signed<Receipt>>, RelayFault> {
        let Receipt { epoch, node, .. } = receipt.body;
        let held = self.receipts.get(&node);
        let is_news = held.is_none_or(|held| held.body != receipt.body && held.body.epoch == epoch);
        let serving = epochs.serving(slot).filter(|committee| committee.epoch == epoch);
        let Some(committee) = serving.filter(|_| is_news && !self.two_faced.contains(node)) else { return Ok(None) };
        let signed = receipt.verify(&venue.id, &committee.nodes[node.index()].endpoint.key);
        signed.ok().filter(|body| body.slot == slot).ok_or(RelayFault::Receipt)?;
        let earlier = held.cloned();
        if earlier.is_some() {
            self.two_faced.insert(node);
        } else {
            self.receipts.insert(node, receipt.clone());
        }
        Ok(earlier)
    }

    /// Checks the path of each page that an account is on, unless the other relay has already shown the same.
    pub fn take_openings(
        &mut self,
        relay: RelayId,
        wallet: &Wallet,
        places: &Places,
        openings: &Openings,
    ) -> Result<(), RelayFault> {
        let key = (places.subject, openings.root);
        if !self.shown.contains_key(&key) {
            let named = self.roots_named.entry(relay).or_default();
            if *named == MAX_ROOTS {
                return Err(RelayFault::Roots);
            }
            *named += 1;
        }
        let accounts = places.stretches.len();
        let empty = || Shown { bytes: vec![0; places.starts[accounts]], has: vec![false; accounts] };
        let Shown { bytes, has } = self.shown.entry(key).or_insert_with(empty);

        let index_of = |&account| wallet.index_of(account).filter(|&index| index < accounts);
        let named: Option<Vec<_>> = openings.accounts.iter().map(index_of).collect();
        let named = named.filter(|named| named.is_sorted_by(|a, b| a < b)).ok_or(RelayFault::Path)?;
        let (mut rest, mut unread, mut shown) = (&named[..], &openings.bytes[..], Vec::new());
        for (joined, count) in places.paging.join(named.iter().map(|&index| places.stretches[index].clone())) {
            let neighbours = rest.split_off(..count).ok_or(RelayFault::Path)?;
            let opening = unread.split_off(..places.paging.opening_bytes(&joined)).ok_or(RelayFault::Path)?;
            if neighbours.iter().all(|&index| has[index]) {
                continue;
            }
            shown.resize(joined.len(), 0);
            if !places.paging.check(&openings.root, &joined, opening, &mut shown) {
                return Err(RelayFault::Path);
            }
            for &index in neighbours {
                let stretch = &places.stretches[index];
                bytes[places.kept(index)].copy_from_slice(&shown[stretch.start - joined.start..][..stretch.len()]);
                has[index] = true;
            }
        }
        Ok(())
    }

    pub fn offer_nonces(&mut self, relay: RelayId, nonces: Reveals) {
        if self.nonces.is_none() {
            self.offered.insert(relay, nonces);
        }
    }

    /// Checks the nonces on offer if it now can, and names the relays whose were wrong.
    pub fn check_nonces(&mut self, epochs: &Epochs) -> Vec<RelayId> {
        let Some(Verdict::Result { epoch, tape, .. }) = self.verdict else { return Vec::new() };
        let Some(committee) = epochs.committee(epoch) else { return Vec::new() };
        let mut wrong = Vec::new();
        for (relay, nonces) in std::mem::take(&mut self.offered) {
            if self.nonces.is_none() {
                self.nonces = lately::nonces(&committee.keys, Purpose::Nonce(tape), nonces);
                wrong.extend(self.nonces.is_none().then_some(relay));
            }
        }
        wrong
    }

    /// Forgets all that the check of the fingerprints does not need.
    pub fn trim(&mut self) {
        self.shown.retain(|(subject, _), _| *subject == Subject::Fingerprints);
        self.placed = Vec::new();
    }
}
