//! Amnesia. A node keeps no record of what it has signed, because a disk can be put back to any earlier day.
//!
//! Instead, each time that it starts it posts an away notice with a fresh nonce, and signs nothing else until it has
//! seen that notice on the ledger. Every earlier life ended before that block. So none of them saw a job that was
//! opened since, or the seal that it must see before it signs the receipt after next. Those are this life's to sign.
//!
//! The notice goes out before the node has read a block, so the time that catching up takes is never silence.

use qm_ledger::{AwayMark, Rejection};
use qm_protocol::{Epoch, Notice, Says, Transaction};

use crate::context::Context;

#[derive(Default)]
pub(crate) struct Life {
    notice: Option<([u8; 16], Transaction)>,
    is_on_ledger: bool,
}

impl Life {
    /// Whether the node has read as far as its notice.
    pub fn has_begun(&self) -> bool {
        self.is_on_ledger
    }

    /// Where this life's right to sign begins, once the ledger has its notice.
    pub fn mark(&mut self, cx: &mut Context) -> Option<AwayMark> {
        let (nonce, notice) = self.notice.get_or_insert_with(|| {
            let random = cx.random();
            let nonce = std::array::from_fn(|i| random[i]);
            let notice = Notice { epoch: Epoch(0), node: cx.seat, says: Says::Away(nonce) };
            (nonce, Transaction::Notice(cx.own.secrets.identity.sign(&cx.own.venue.id, notice)))
        });
        let mark = cx.ledger.bond(&cx.own.secrets.identity.public())?.away;
        if !self.is_on_ledger && cx.serves(cx.ledger.latest_epoch()) {
            // An earlier life's notice may land after this one's. Its mark is later, and so is safe too.
            let was_overtaken = || mark.is_some() && matches!(cx.ledger.check(notice), Err(Rejection::Obsolete(_)));
            self.is_on_ledger = mark.is_some_and(|mark| mark.nonce == *nonce) || was_overtaken();
            if self.is_on_ledger {
                tracing::info!(height = cx.ledger.height(), "caught up with the ledger");
            } else {
                cx.submit(notice.clone());
            }
        }
        mark.filter(|_| self.is_on_ledger)
    }
}
