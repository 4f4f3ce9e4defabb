//! Amnesia. A node keeps no record of what it has signed, because a disk can be put back to any earlier day.
//!
//! Instead, each time that it starts it posts an away notice with a fresh nonce, and signs nothing else until it has
//! seen that notice on the ledger. That block gives it the seat. Any other life has ended, or stops signing when it reads
//! the block. So none of them starts a job that was opened since, or goes on from the seal that it must read before it
//! signs the receipt after next. Those are this life's to sign.
//!
//! Lives may therefore overlap, as when a copy is started for a machine that was only paused. One that has lost the
//! seat claims it again if it falls silent: the other may have died, or its notice may have been an old one. A claim
//! names the number of the seat's [takeovers](crate::standby), and the next of those ends it.
//!
//! Nothing that can conflict may be signed ahead of the blocks, where such a notice would be unseen. A node whose blocks
//! are held up signs an **excuse**: an away notice that claims no seat.
//!
//! The notice goes out before the node has read a block, and another follows each half tolerance for as long as it is
//! reading. So the time that catching up takes is never silence. That goes for a successor too, which does not yet know
//! its seat: see [`Life::knock`].
//!
//! The ledger refuses a notice that is dated before the node's last few, as it might be a replay. The clock may be behind
//! those, so each validator shows it one of them as soon as it is called.

use std::collections::{BTreeMap, BTreeSet};

use qm_ledger::{AwayMark, Bond};
use qm_market::Slot;
use qm_primitives::{NodeId, Signed, SigningKey, Time};
use qm_protocol::{Action, Epoch, LedgerMessage, Message, Notice, Peer, Says, Transaction, ValidatorId, Venue};
use qm_protocol::{claim_nonce, claimed_after};

use crate::context::Context;

/// A life that has lost the seat claims it again once that owes so many receipts, or a tolerance of them.
const VACANT_SLOTS: u32 = 3;

#[derive(Default)]
pub(crate) struct Life {
    /// The nonce of all its claims, and the date of the latest.
    notice: Option<([u8; 16], Time)>,
    renew_at: Option<Time>,
    /// Whether a validator has sent anything since the latest notice.
    pub is_reading: bool,
    is_on_ledger: bool,
    /// Whether the last claim that it has read is its own.
    holds_seat: bool,
    /// The height of the ledger when it last looked, and the node's notices there.
    observed: (u64, BTreeSet<(Time, [u8; 16])>),
    /// The next seal and the height of the seat's last notice, and since when by the ledger's time.
    quiet: ((Slot, Option<u64>), Time),
    /// When it last signed an excuse, and its date.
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

    /// The seat has been taken over, by this machine or another. It needs a new claim to sign again.
    pub fn end(&mut self) {
        (self.notice, self.renew_at, self.is_on_ledger, self.holds_seat) = (None, None, false, false);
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
    ///
    /// The latest go out again for a peer that is `lacking` them: a validator on a new link, or a node that
    /// [offers to pass one on](crate::detour).
    pub fn knock<N>(
        &mut self,
        now: Time,
        venue: &Venue,
        key: &SigningKey,
        lacking: Option<Peer>,
        out: &mut Vec<Action<N>>,
    ) {
        let recent = self.knocked.filter(|&(at, date)| is_recent(at, now, venue) && date >= self.least_date);
        if recent.is_some() && lacking.is_none() {
            return;
        }
        let next = self.knocked.map_or(now, |(_, date)| after(date, now)).max(self.least_date);
        let (at, date) = *self.knocked.insert(recent.unwrap_or((now, next)));
        let validators = (0..venue.genesis.validators.len()).map(|id| Peer::Validator(ValidatorId(id as u8)));
        let to = Vec::from_iter(validators.chain(lacking.filter(|peer| matches!(peer, Peer::Node(_)))));
        for node in NodeId::all() {
            let notice = key.sign(&venue.id, Notice { epoch: Epoch(0), node, says: excuse(at, date) });
            let message = Message::Ledger(LedgerMessage::Submit(Transaction::Notice(notice)));
            out.push(Action::Send(to.clone(), message));
        }
    }

    /// Signs an excuse for a node whose blocks are held up. Its clock may be behind its past notices, and no validator may
    /// have shown it one, so it goes by the time of a `certified` block too.
    pub fn excuse(&mut self, cx: &Context, certified: Time) -> Transaction {
        let key = &cx.own.secrets.identity;
        let earliest = cx.ledger.bond(&key.public()).map(Bond::earliest_away).unwrap_or_default().max(certified);
        let date = self.knocked.map_or(cx.now, |(_, date)| after(date, cx.now)).max(self.least_date).max(earliest);
        self.knocked = Some((cx.now, date));
        let notice = Notice { epoch: Epoch(0), node: cx.seat, says: excuse(cx.now, date) };
        Transaction::Notice(key.sign(&cx.own.venue.id, notice))
    }

    /// Whether it has begun, and then lost the seat to another life.
    pub fn is_displaced(&self) -> bool {
        self.is_on_ledger && !self.holds_seat
    }

    /// Looks at the ledger after each block. All lives judge a block alike, so at most one holds the seat at any height.
    pub fn observe(&mut self, cx: &Context) {
        let last_height = std::mem::replace(&mut self.observed.0, cx.ledger.height());
        let Some(bond) = cx.ledger.bond(&cx.own.secrets.identity.public()) else { return };
        if bond.away.is_none_or(|mark| mark.height <= last_height) {
            return;
        }
        let known = std::mem::replace(&mut self.observed.1, bond.away_notices().collect());
        let nonces = self.observed.1.difference(&known).map(|&(_, nonce)| nonce);
        let takeovers = cx.own.takeovers(cx.ledger);
        let claims = Vec::from_iter(nonces.filter(|nonce| claimed_after(nonce) >= Some(takeovers)));
        if cx.ledger.height() > last_height + 1 {
            // A checkpoint has only some of the notices that were jumped over, and not their order.
            self.holds_seat = false;
        } else if !claims.is_empty() {
            self.holds_seat = self.notice.is_some_and(|(own, _)| claims.iter().all(|&nonce| nonce == own));
        }
    }

    /// Whether nobody seems to be in the seat. Beats cannot tell, as there are none while under three nodes sign. Where no
    /// slots are sealed, as before the opening, only time can.
    fn is_vacant(&mut self, cx: &Context) -> bool {
        let Some(bond) = cx.ledger.bond(&cx.own.secrets.identity.public()) else { return false };
        let (next_seal, tolerance) = (cx.ledger.next_seal(), cx.own.venue.genesis.terms.tolerance_slots);
        let (signs, now) = ((next_seal, bond.away.map(|mark| mark.height)), cx.ledger.steady_time());
        if self.quiet.0 != signs {
            self.quiet = (signs, now);
        }
        let owed = cx.ledger.schedule().map_or(0, |_| next_seal.0.saturating_sub(bond.owes_from().0));
        owed >= VACANT_SLOTS.min(tolerance).into() || now.since(self.quiet.1) > cx.slots(VACANT_SLOTS.max(tolerance))
    }

    /// Where this life's right to sign begins, while it holds the seat.
    pub fn mark(&mut self, cx: &mut Context) -> Option<AwayMark> {
        self.observe(cx);
        if cx.own.stands_by(cx.ledger) {
            return None;
        }
        let is_vacant = self.is_vacant(cx);
        let (nonce, date) =
            self.notice.get_or_insert_with(|| (claim_nonce(&cx.random(), cx.own.takeovers(cx.ledger)), cx.now));
        let bond = cx.ledger.bond(&cx.own.secrets.identity.public())?;
        let tolerance = cx.own.venue.genesis.terms.tolerance_slots;
        if cx.serves(cx.ledger.latest_epoch()) {
            if self.holds_seat {
                if !std::mem::replace(&mut self.is_on_ledger, true) {
                    tracing::info!(height = cx.ledger.height(), "caught up with the ledger");
                }
            } else if !self.is_on_ledger || is_vacant {
                let is_due =
                    cx.repeat(&mut self.renew_at, cx.slots(tolerance) / 2) && std::mem::take(&mut self.is_reading);
                if is_due || self.observed.1.contains(&(*date, *nonce)) {
                    *date = after(*date, cx.now);
                }
                // The clock may be behind those of earlier lives.
                *date = bond.earliest_away().max(self.least_date).max(*date);
                cx.say(Epoch(0), Says::Away(*nonce, *date));
            }
        }
        bond.away.filter(|_| self.is_on_ledger && self.holds_seat)
    }
}

/// An earlier life may have used a date that is not the clock's, and the ledger takes no notice twice. So the nonce is
/// their difference.
fn excuse(now: Time, date: Time) -> Says {
    Says::Away(u128::from(date.0.abs_diff(now.0)).to_le_bytes(), date)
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
