//! Amnesia. A node keeps no record of what it has signed, because a disk can be put back to any earlier day.
//!
//! Instead, each time that it starts it posts an away notice with a fresh nonce, and signs nothing else until it has
//! seen that notice on the ledger. Every earlier life ended before that block. So none of them saw a job that was
//! opened since, or the seal that it must see before it signs the receipt after next. Those are this life's to sign.
//!
//! The notice goes out before the node has read a block, and another follows each half tolerance for as long as it is
//! reading. So the time that catching up takes is never silence. That goes for a successor too, which does not yet know
//! its seat: see [`Life::knock`].
//!
//! The ledger refuses a notice that is dated before the node's last few, as it might be a replay. The clock may be behind
//! those, so each validator shows it one of them as soon as it is called.

use std::collections::BTreeMap;

use qm_ledger::AwayMark;
use qm_primitives::{NodeId, Signed, SigningKey, Time};
use qm_protocol::{Action, Epoch, LedgerMessage, Message, Notice, Peer, Says, Transaction, ValidatorId, Venue};

use crate::context::Context;

#[derive(Default)]
pub(crate) struct Life {
    /// The nonce of all its notices, and the date of the latest.
    notice: Option<([u8; 16], Time)>,
    renew_at: Option<Time>,
    /// Whether a validator has sent anything since the latest notice.
    pub is_reading: bool,
    is_on_ledger: bool,
    /// When it last signed notices without a seat, and their date.
    knocked: Option<(Time, Time)>,
    /// Just after the latest of its past notices that it has been shown.
    least_date: Time,
    /// When each validator last moved that.
    heeded: BTreeMap<Peer, Time>,
}

impl Life {
    /// Whether the node has read as far as its notice.
    pub fn has_begun(&self) -> bool {
        self.is_on_ledger
    }

    /// Only its own signature will do: a validator could name the last date that there is, and leave none for later lives.
    ///
    /// Each is heeded no more often than notices fall due. Or one could show it each new notice, keep all that it then
    /// signs, and post them later.
    pub fn recall(&mut self, now: Time, venue: &Venue, key: &SigningKey, from: Peer, past: &Signed<Notice>) {
        if let Says::Away(_, date) = past.body.says
            && date >= self.least_date
            && !self.heeded.get(&from).is_some_and(|&at| is_recent(at, now, venue))
            && past.verify(&venue.id, &key.public()).is_ok()
        {
            self.least_date = Time(date.0.saturating_add(1));
            self.heeded.insert(from, now);
        }
    }

    /// Sends the notices that are due from a node that has yet to read of a seat. There is one for each, and
    /// the ledger takes that for its own. They only excuse it: its right to sign comes from a later one.
    pub fn knock<N>(
        &mut self,
        now: Time,
        venue: &Venue,
        key: &SigningKey,
        is_new_link: bool,
        out: &mut Vec<Action<N>>,
    ) {
        let recent = self.knocked.filter(|&(at, date)| is_recent(at, now, venue) && date >= self.least_date);
        if recent.is_some() && !is_new_link {
            return;
        }
        let next = self.knocked.map_or(now, |(_, date)| after(date, now)).max(self.least_date);
        let (at, date) = *self.knocked.insert(recent.unwrap_or((now, next)));
        // An earlier life may have used a date that is not the clock's, and the ledger takes no notice twice.
        let nonce = u128::from(date.0.abs_diff(at.0)).to_le_bytes();
        let validators = (0..venue.genesis.validators.len()).map(|id| Peer::Validator(ValidatorId(id as u8)));
        for node in NodeId::all() {
            let notice = key.sign(&venue.id, Notice { epoch: Epoch(0), node, says: Says::Away(nonce, date) });
            let message = Message::Ledger(LedgerMessage::Submit(Transaction::Notice(notice)));
            out.push(Action::Send(validators.clone().collect(), message));
        }
    }

    /// Where this life's right to sign begins, once the ledger has its notice.
    pub fn mark(&mut self, cx: &mut Context) -> Option<AwayMark> {
        let (nonce, date) = self.notice.get_or_insert_with(|| {
            let random = cx.random();
            (std::array::from_fn(|i| random[i]), cx.now)
        });
        let bond = cx.ledger.bond(&cx.own.secrets.identity.public())?;
        if !self.is_on_ledger && cx.serves(cx.ledger.latest_epoch()) {
            // An earlier life's notice may land after this one's. Its mark is later, and so is safe too.
            self.is_on_ledger = bond.was_away(nonce);
            if self.is_on_ledger {
                tracing::info!(height = cx.ledger.height(), "caught up with the ledger");
            } else {
                let every = cx.slots(cx.own.venue.genesis.terms.tolerance_slots) / 2;
                if cx.repeat(&mut self.renew_at, every) && std::mem::take(&mut self.is_reading) {
                    *date = after(*date, cx.now);
                }
                // The clock may be behind those of earlier lives.
                *date = bond.earliest_away().max(self.least_date).max(*date);
                cx.say(Epoch(0), Says::Away(*nonce, *date));
            }
        }
        bond.away.filter(|_| self.is_on_ledger)
    }
}

/// Whether it is under half a tolerance ago.
fn is_recent(at: Time, now: Time, venue: &Venue) -> bool {
    let terms = &venue.genesis.terms;
    (at..at + terms.span(terms.tolerance_slots) / 2).contains(&now)
}

/// The date of the notice after one of this date.
fn after(date: Time, now: Time) -> Time {
    now.max(Time(date.0.saturating_add(1)))
}
