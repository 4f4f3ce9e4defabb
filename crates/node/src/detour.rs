//! Being heard by way of the other nodes.
//!
//! When validators restart, a node on a slow path may need longer to call them again than it may be silent. Its links to
//! its peers stay up. So a peer that sees it unheard for a tolerance shows it how far the ledger has got, and passes its
//! answer on. That is a late receipt if the node reads its blocks in time, and else an [excuse](crate::life).
//!
//! Both are the node's own signed word, which it could have given the validators. A peer's word spares nobody.

use std::collections::BTreeSet;
use std::time::Duration;

use qm_primitives::{NodeId, NodeSet, Time};
use qm_protocol::{Action, Certificate, LedgerMessage, Message, Peer, Says, Transaction};

use crate::context::Context;
use crate::life::Life;

#[derive(Default)]
pub(crate) struct Detour {
    /// The height and the time of the furthest block whose certificate has overtaken it.
    shown: (u64, Time),
    /// That height, when it last signed an excuse. Each needs a new certificate, so a stalled ledger draws no more.
    excused: u64,
    /// A height that it has been shown, and when it is to excuse itself if it has not read so far.
    awaited: Option<(u64, Option<Time>)>,
    prompt_at: Option<Time>,
    /// The peers that have spoken on their present links. One that is behind takes a newcomer for a guest, and does not.
    pub acquainted: NodeSet,
    /// What it has taken from each peer since the last block. That bounds the work that one can cause.
    taken: (u64, BTreeSet<(NodeId, Errand)>),
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Errand {
    Certificate,
    Receipt,
    Excuse,
}

impl Detour {
    /// Answers a peer's first word, in a newcomer or a standby that has yet to read of its seat. Or it would never be prompted.
    pub fn greet<N>(&mut self, peer: NodeId, out: &mut Vec<Action<N>>) {
        if !self.acquainted.contains(peer) {
            self.acquainted.insert(peer);
            out.push(Action::Send(vec![Peer::Node(peer)], Message::Heartbeat));
        }
    }

    /// Takes a validator's certificate of a block that the node may lack.
    pub fn on_missed(&mut self, cx: &Context, certificate: &Certificate) {
        let header = &certificate.header;
        if header.height > self.shown.0.max(cx.ledger.height()) && certificate.verify(&cx.own.venue).is_ok() {
            self.shown = (header.height, header.time);
        }
    }

    /// The same from a peer. One that shows a false certificate is not heeded again until the next block.
    pub fn on_prompt(&mut self, cx: &Context, from: NodeId, certificate: &Certificate) {
        let height = certificate.header.height;
        if height > self.shown.0.max(cx.ledger.height()) && self.admits(cx, from, Errand::Certificate) {
            self.on_missed(cx, certificate);
            if self.shown.0 == height {
                self.taken.1.remove(&(from, Errand::Certificate));
            }
        }
    }

    /// Passes a peer's own late receipt or excuse on to the validators. If that is lost, the peer is prompted again.
    pub fn carry(&mut self, cx: &mut Context, from: NodeId, transaction: Transaction) {
        let (author, errand) = match &transaction {
            Transaction::LateReceipt(receipt) => (receipt.body.node, Errand::Receipt),
            Transaction::Notice(notice) if matches!(notice.body.says, Says::Away(..)) => {
                (notice.body.node, Errand::Excuse)
            }
            _ => return,
        };
        if author == from && self.admits(cx, from, errand) && cx.ledger.check(&transaction).is_ok() {
            cx.send(cx.validators(), Message::Ledger(LedgerMessage::Submit(transaction)));
        }
    }

    fn admits(&mut self, cx: &Context, from: NodeId, errand: Errand) -> bool {
        if self.taken.0 != cx.ledger.height() {
            self.taken = (cx.ledger.height(), BTreeSet::new());
        }
        self.taken.1.insert((from, errand))
    }

    /// Shows the `latest` certificate to the peers that the ledger does not hear, twice in a tolerance.
    pub fn prompt(&mut self, cx: &mut Context, latest: &Certificate) {
        let unheard: NodeSet = self.peers(cx).iter().filter(|&peer| is_unheard(cx, peer)).collect();
        if !unheard.is_empty() && cx.repeat(&mut self.prompt_at, half_a_tolerance(cx)) {
            cx.send_to_nodes(unheard, Message::Missed(latest.clone()));
        }
    }

    /// Excuses the node if a block is half a tolerance behind its certificate.
    pub fn pass(&mut self, cx: &mut Context, life: &mut Life) {
        self.awaited.take_if(|&mut (height, _)| height <= cx.ledger.height());
        if self.shown.0 <= self.excused.max(cx.ledger.height()) {
            return;
        }
        let was_waiting = self.awaited.is_some();
        let (_, timer) = self.awaited.get_or_insert((self.shown.0, None));
        if cx.repeat(timer, half_a_tolerance(cx)) && was_waiting {
            (self.excused, self.awaited) = (self.shown.0, None);
            let excuse = life.excuse(cx, self.shown.1);
            self.entrust(cx, excuse.clone());
            cx.submit(excuse);
        }
    }

    /// Gives the node's peers a late receipt or an excuse to carry.
    pub fn entrust(&self, cx: &mut Context, transaction: Transaction) {
        cx.send_to_nodes(self.peers(cx), Message::Ledger(LedgerMessage::Submit(transaction)));
    }

    /// Those that take it for a node.
    fn peers(&self, cx: &Context) -> NodeSet {
        if cx.serves(cx.ledger.latest_epoch()) { cx.linked_nodes() & self.acquainted } else { NodeSet::EMPTY }
    }

    /// By how many slots the node knows its ledger to be behind.
    pub fn slots_behind(&self, cx: &Context) -> u64 {
        if self.shown.0 <= cx.ledger.height() {
            return 0;
        }
        (self.shown.1.since(cx.ledger.time()).as_micros() / cx.slots(1).as_micros()) as u64
    }
}

/// Whether the ledger has had no word from the holder of this seat for a tolerance.
pub(crate) fn is_unheard(cx: &Context, seat: NodeId) -> bool {
    let (serving, tolerance) = (cx.ledger.epoch_of(cx.ledger.next_seal()), cx.own.venue.genesis.terms.tolerance_slots);
    cx.ledger.bond_of(serving.epoch, seat).is_some_and(|bond| bond.missed_beats() >= tolerance as usize)
}

fn half_a_tolerance(cx: &Context) -> Duration {
    cx.slots(cx.own.venue.genesis.terms.tolerance_slots) / 2
}
