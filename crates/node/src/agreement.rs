//! Finding out, one hop after the receipts, that all seven nodes have signed for one table.
//!
//! Each node [shows](Showing) its peers what it has signed for, with its lottery values under a [`Lock`]. So nobody can draw the
//! lottery until the honest nodes have all signed for one table, which is then the only one that the lottery can serve.
//!
//! A node that knows this says so, and three who say so are believed, as one of them is honest. A run gets past its first round
//! only with three honest members, so corrupt nodes cannot leave a fourth more than a hop behind.

use std::collections::BTreeMap;
use std::sync::Arc;

use qm_ledger::Attempt;
use qm_market::Slot;
use qm_mpc::{Lock, LockKey, Reveal, Token};
use qm_primitives::{Digest, MAX_CORRUPT, NODES, NodeId};
use qm_protocol::{Agreeing, EQUAL_RECEIPTS, Epoch, FullReceipt, Message, PacketTable, Peer, Showing};

use crate::context::Context;
use crate::lottery::Lotteries;

/// Peers may be so many seals ahead of this node.
const SLOTS_AHEAD: u64 = 2;

#[derive(Default)]
pub(crate) struct Agreements(BTreeMap<Slot, Agreement>);

#[derive(Default)]
struct Agreement {
    /// It is drawn in the slot before, and its keys go out then.
    lock: Option<Lock>,
    /// For its peers' locks.
    keys: [Option<LockKey>; NODES],
    own: Option<Own>,
    /// The first that each peer has sent.
    shown: BTreeMap<NodeId, Box<Showing>>,
    agreed: BTreeMap<NodeId, Digest>,
    is_reached: bool,
}

/// What this node has shown.
struct Own {
    epoch: Epoch,
    subject: Digest,
    table: Arc<PacketTable>,
    lottery: Reveal,
    tokens: [Token; NODES],
}

impl Agreements {
    pub fn on_message(&mut self, cx: &Context, lotteries: &mut Lotteries, from: NodeId, slot: Slot, said: Agreeing) {
        if !(oldest(cx).0..=cx.ledger.next_seal().0 + SLOTS_AHEAD).contains(&slot.0) || from == cx.seat {
            return;
        }
        let agreement = self.0.entry(slot).or_default();
        match said {
            Agreeing::Signed(showing) => {
                let key = agreement.shown.entry(from).or_insert(showing).next_key.clone();
                self.0.entry(slot.next()).or_default().keys[from.index()] = Some(key);
            }
            Agreeing::Agreed(subject, reveal) if !agreement.agreed.contains_key(&from) => {
                agreement.agreed.insert(from, subject);
                lotteries.on_early_reveal(slot, reveal);
            }
            Agreeing::Agreed(..) => {}
        }
    }

    /// Whether a pass would now reach one.
    pub fn is_due(&self) -> bool {
        self.0.values().any(Agreement::is_due)
    }

    /// The table that every honest node of an attempt's committee has signed for, if this one knows of that.
    pub fn table_for(&self, attempt: &Attempt) -> Option<&Arc<PacketTable>> {
        let own = self.0.get(&attempt.slot).filter(|agreement| agreement.is_reached)?.own.as_ref()?;
        (own.epoch == attempt.epoch).then_some(&own.table)
    }

    /// Shows its receipt for the next slot to be sealed, once.
    pub fn show(&mut self, cx: &mut Context, lotteries: &Lotteries, FullReceipt { receipt, table }: &FullReceipt) {
        let (slot, seat) = (receipt.body.slot, cx.seat);
        let agreement = self.0.entry(slot).or_default();
        let Some(lottery) = lotteries.own(slot).filter(|_| agreement.own.is_none()) else { return };
        let subject = receipt.body.subject(&cx.own.venue.id);
        // One whose keys no peer has stays shut.
        let locked = agreement.lock.take().unwrap_or_else(|| Lock::new(seat, &cx.random())).close(&subject, lottery);
        let tokens = agreement.keys.each_ref().map(|key| key.as_ref().map(|it| it.token(&subject)).unwrap_or_default());
        agreement.own =
            Some(Own { epoch: receipt.body.epoch, subject, table: table.clone(), lottery: lottery.clone(), tokens });
        if agreement.is_due() {
            cx.wake_at(cx.now);
        }
        let next = self.0.entry(slot.next()).or_default().lock.insert(Lock::new(seat, &cx.random()));
        for peer in (cx.ledger.epoch_of(slot).members() - seat.into()).iter() {
            let showing = Showing { subject, lottery: locked.clone(), tokens, next_key: next.key_for(peer) };
            cx.send([Peer::Node(peer)], Message::Agreeing(slot, Agreeing::Signed(Box::new(showing))));
        }
    }

    pub fn pass(&mut self, cx: &mut Context, lotteries: &mut Lotteries) {
        self.0 = self.0.split_off(&oldest(cx));
        for (&slot, agreement) in self.0.iter_mut().filter(|(_, agreement)| agreement.is_due()) {
            agreement.is_reached = true;
            let own = agreement.own.as_ref().expect("it agrees with its own");
            let agreed = Agreeing::Agreed(own.subject, own.lottery.clone());
            cx.send_to_nodes(cx.ledger.epoch_of(slot).members(), Message::Agreeing(slot, agreed));
            for (&owner, showing) in &agreement.shown {
                // Its own are the only ones that it has not been shown, unless it has taken its peers' word.
                let token_of = |peer| agreement.shown.get(&peer).map_or(&own.tokens, |it| &it.tokens)[owner.index()];
                showing.lottery.open(owner, token_of).into_iter().for_each(|it| lotteries.on_early_reveal(slot, it));
            }
        }
    }
}

impl Agreement {
    fn is_due(&self) -> bool {
        self.own.as_ref().filter(|_| !self.is_reached).is_some_and(|own| {
            1 + self.shown.values().filter(|it| it.subject == own.subject).count() >= EQUAL_RECEIPTS
                || self.agreed.values().filter(|&&it| it == own.subject).count() > MAX_CORRUPT
        })
    }
}

/// The last sealed slot is seen through, so that a healthy slot has the same messages whichever comes first.
fn oldest(cx: &Context) -> Slot {
    Slot(cx.ledger.next_seal().0.saturating_sub(1))
}
