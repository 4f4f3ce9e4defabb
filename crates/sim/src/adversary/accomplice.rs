//! A relay that covers for one node. It shows clients whatever receipt the node gave it, with their paths, and never
//! the one that was sealed. It lets no evidence reach the ledger, its own or a client's.

use std::collections::BTreeMap;

use qm_market::{Account, Slot};
use qm_primitives::NodeId;
use qm_protocol::{FullReceipt, LedgerMessage, Message, Openings, Peer, Subject, ToClient, Transaction};

use super::{Adversary, Scene, Sent};

const KEPT_SLOTS: usize = 64;

pub struct Accomplice {
    node: NodeId,
    /// The receipts that the node sent with their tables, as it does those that it forges.
    given: BTreeMap<Slot, FullReceipt>,
}

impl Accomplice {
    pub fn of(node: NodeId) -> Self {
        Self { node, given: BTreeMap::new() }
    }

    /// The node's receipt, and the paths in its table, for the accounts that are being shown their outcomes.
    fn beside(&self, outcomes: &Openings) -> Option<[ToClient; 2]> {
        let FullReceipt { receipt, table } = self.given.get(&outcomes.slot)?;
        let pages = table.pages();
        let stretch = |account: &Account| table.layout().stretch(*account);
        let accounts = Vec::from_iter(outcomes.accounts.iter().copied().filter(|it| stretch(it).is_some()));
        let mut bytes = Vec::new();
        for (joined, _) in pages.paging().join(accounts.iter().filter_map(stretch)) {
            pages.open(&joined, &mut bytes);
        }
        let paths = Openings { slot: outcomes.slot, subject: Subject::Packets, root: pages.root(), accounts, bytes };
        Some([ToClient::Receipts(outcomes.slot, vec![receipt.clone()]), ToClient::Openings(paths)])
    }
}

impl Adversary for Accomplice {
    fn hear(&mut self, _: &Scene<'_>, from: Peer, message: &Message) {
        if let (true, Message::Receipt(full)) = (from == Peer::Node(self.node), message) {
            self.given.insert(full.receipt.body.slot, full.clone());
            if self.given.len() > KEPT_SLOTS {
                self.given.pop_first();
            }
        }
    }

    fn rewrite(&mut self, _: &Scene<'_>, sent: &mut Vec<Sent>) {
        sent.retain(|(_, it)| !matches!(it, Message::Ledger(LedgerMessage::Submit(Transaction::Evidence(..)))));
        for (peers, mut message) in std::mem::take(sent) {
            let shown = match &mut message {
                Message::ToClient(ToClient::Receipts(slot, receipts)) if self.given.contains_key(slot) => {
                    receipts.retain(|receipt| receipt.body.node != self.node);
                    None
                }
                Message::ToClient(ToClient::Openings(paths)) if paths.subject == Subject::Outcomes => {
                    self.beside(paths)
                }
                _ => None,
            };
            sent.push((peers.clone(), message));
            sent.extend(shown.into_iter().flatten().map(|it| (peers.clone(), Message::ToClient(it))));
        }
    }
}
