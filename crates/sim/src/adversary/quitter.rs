//! Gives every receipt, gives up on every job, and answers every demand by admitting that it has no such message.

use std::collections::BTreeSet;
use std::sync::Arc;

use qm_market::Slot;
use qm_mpc::JobId;
use qm_protocol::{Body, TableLayout, Transaction};
use qm_protocol::{Call, Failure, FullReceipt, LedgerMessage, Message, Notice, PacketTable, Receipt, Says};

use super::scene::{said, submit, validators};
use super::{Adversary, Scene, Sent};

/// No node must rest for fewer, at any tolerance that is simulated.
const FEWEST_EXCUSES: usize = 60;

#[derive(Default)]
pub struct Quitter {
    quit: BTreeSet<JobId>,
    never_rests: bool,
    excused: BTreeSet<Call>,
    layout: Option<TableLayout>,
    /// The slots that it has signed for in the honest core's place.
    forced: BTreeSet<Slot>,
}

impl Quitter {
    pub fn new(never_rests: bool) -> Self {
        Self { never_rests, ..Self::default() }
    }

    /// When the honest core gives a receipt late, as it does to rest, this signs the next in time.
    fn press_on(&mut self, scene: &Scene<'_>, sent: &mut Vec<Sent>) {
        let mut late = None;
        sent.retain(|(_, message)| match message {
            _ if scene.is_carried(message) => true,
            Message::Body(_, Body::Table(table)) => {
                self.layout = Some(table.layout());
                true
            }
            Message::Ledger(LedgerMessage::Submit(Transaction::LateReceipt(receipt))) => {
                late = Some(receipt.body.clone());
                !self.forced.contains(&receipt.body.slot)
            }
            Message::Receipt(FullReceipt { receipt, .. }) | Message::BareReceipt(receipt) => {
                !self.forced.contains(&receipt.body.slot)
            }
            _ => true,
        });
        let may_be_resting = scene.is_on() && self.never_rests && self.excused.len() >= FEWEST_EXCUSES;
        if let Some((late, layout)) = late.zip(self.layout).filter(|_| may_be_resting)
            && self.forced.insert(late.slot.next())
        {
            let table = Arc::new(PacketTable::new(layout));
            let receipt = scene.key.sign(scene.venue, Receipt { slot: late.slot.next(), root: table.root(), ..late });
            sent.push((validators(), Message::Receipt(FullReceipt { receipt, table })));
        }
    }
}

impl Adversary for Quitter {
    fn rewrite(&mut self, scene: &Scene<'_>, sent: &mut Vec<Sent>) {
        self.press_on(scene, sent);
        if !scene.is_on() {
            return;
        }
        for (peers, message) in std::mem::take(sent) {
            let instead = match (&message, said(&message)) {
                (Message::Work(_, work), _) => {
                    let is_new = self.quit.insert(work.job());
                    is_new.then(|| scene.notice(Says::Failed(work.job(), Failure::Unable))).flatten()
                }
                // An answer counts only in the call's epoch, which need not be the latest.
                (Message::Ledger(LedgerMessage::Submit(Transaction::Notice(own))), Some(&Says::Answer(call, _))) => {
                    self.excused.insert(call);
                    let notice = Notice { says: Says::Answer(call, None), ..own.body };
                    Some(Transaction::Notice(scene.key.sign(scene.venue, notice)))
                }
                (Message::Vote(_), _) => None,
                _ => {
                    sent.push((peers, message));
                    continue;
                }
            };
            sent.extend(instead.map(submit));
        }
    }
}
