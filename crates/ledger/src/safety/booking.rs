//! Booking the next slot's attempt, so that its run can begin before the seal.
//!
//! A booking fixes all of an attempt but its packets, and takes its tape for good. A node runs it early only on a table that
//! [all seven](qm_protocol::EQUAL_RECEIPTS) have signed for. The ledger **keeps** it only after a [full](FULL_SEAL) seal,
//! which must then have that table, and only if an attempt that was opened now would start from the same. So the tape has one
//! transcript, and a booking gets round no rule.
//!
//! Any other booking is dropped. It never was a job, so nobody votes on it, owes anything for it, or plays it again.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use qm_market::{Account, Slot};
use qm_mpc::{Crew, JobId, Mode, Purpose};
use qm_primitives::{Digest, NodeSet};
use qm_protocol::{FULL_SEAL, PacketTable, PacketWords, Service, Venue, is_idle};

use super::Safety;
use super::attempts::Dealing;
use crate::context::Context;
use crate::rejection::{Checked, valid_if};
use crate::{Attempt, OpenJob, Rejection};

/// Only seven can show that all have signed for one table.
const ALL: Crew = Crew { members: NodeSet::ALL, mode: Mode::Vouched };

/// An attempt that lacks only its packets.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Booking {
    /// Its `packets` are blank, and so is `check_seed`, which follows from them. They may yet put it `below_floor`.
    pub attempt: Attempt,
    pub(super) dealing: Option<Dealing>,
    /// The block that made it. A life that began later takes no part, as an earlier one may have.
    pub(super) height: u64,
    pub(super) floor: u32,
    /// Of the sheet's commitments.
    pub(super) origin: Digest,
}

impl Booking {
    /// Its job, on these packets. Nodes and the ledger share this, so an early run's inputs are those of the attempt.
    pub fn job(&self, venue: &Venue, packets: Arc<PacketTable>) -> OpenJob {
        let Attempt { slot, roster, ref barred, .. } = self.attempt;
        let check_seed = Digest::of("quillmark quote checks", &(venue.id, slot, packets.root(), self.origin));
        // Only traders who take part hide each other.
        let taking_part = packets.packets().take_while(|(trader, _)| trader.0 < roster.traders);
        let taking_part = taking_part.filter(|&(trader, _)| !barred.contains(&Account::Trader(trader)));
        let below_floor =
            is_below_floor(taking_part.map(|(_, words)| words), self.floor as usize) || self.attempt.below_floor;
        let attempt = Some(Arc::new(Attempt { packets, check_seed, below_floor, ..self.attempt.clone() }));
        OpenJob { attempt, dealing: self.dealing.clone(), ..OpenJob::new(self.attempt.as_job(), self.height) }
    }
}

/// Idle packets hide nobody. But if all are idle there is no order to hide, as when a venue opens.
fn is_below_floor(packets: impl Iterator<Item = PacketWords>, floor: usize) -> bool {
    let mut sent = 0;
    let could_ask = packets.inspect(|_| sent += 1).filter(|&words| !is_idle(words)).take(floor).count();
    sent < floor || (1..floor).contains(&could_ask)
}

impl Safety {
    /// The attempt that follows the chain, if it is booked.
    pub fn booking(&self) -> Option<&Booking> {
        self.booking.as_deref()
    }

    /// What booking the next slot to be sealed on this tape would give.
    pub fn check_booking(&self, cx: Context, tape: JobId) -> Checked<Booking> {
        valid_if(self.booking.is_none() && self.waiting().next().is_none(), "slots are tried in order")?;
        valid_if(cx.registry.schedule().is_some(), "the venue has not opened")?;
        valid_if(cx.service(self.next_seal) == Service::Trading, "only a slot that trades is booked")?;
        self.draft(cx, self.next_seal, ALL, self.unused_tape(cx, self.next_seal, tape)?)
    }

    pub(super) fn book(&mut self, cx: Context, tape: JobId) -> Checked {
        let booking = self.check_booking(cx, tape)?;
        self.take_tape(&booking);
        self.booking = Some(Arc::new(booking));
        Ok(())
    }

    /// The booking, as it would be opened, if it may be kept for this slot.
    pub fn check_keeping(&self, cx: Context, slot: Slot) -> Checked<Booking> {
        let booked = self.booking().filter(|it| it.attempt.slot == slot);
        let booked = booked.ok_or_else(|| Rejection::invalid("that slot is not booked"))?;
        valid_if(self.first_waiting(slot)?.receipts.len() >= FULL_SEAL, "a run may have begun on other packets")?;
        let tape = self.stock.get(&booked.attempt.tape).expect("a booked tape is kept");
        let mut now = self.draft(cx, slot, ALL, tape)?;
        // Transfers that have come since wait for the next attempt.
        let Attempt { job, opened, transfers, set_aside, .. } = booked.attempt.clone();
        (now.height, now.attempt) = (booked.height, Attempt { job, opened, transfers, set_aside, ..now.attempt });
        valid_if(now == *booked, "a run may have begun on other terms")?;
        now.attempt.opened = cx.time;
        Ok(now)
    }

    pub(super) fn keep_booking(&mut self, cx: Context, slot: Slot) -> Checked {
        self.check_keeping(cx, slot).map(|booking| self.open_attempt(cx, &booking))
    }

    /// What draws a slot's lottery. If its seal is not full, the first may have been read before its packets were fixed.
    pub fn lottery_of(&self, slot: Slot) -> Purpose {
        let is_short = self.slot(slot).is_some_and(|record| record.receipts.len() < FULL_SEAL);
        if is_short { Purpose::SecondLottery(slot.0) } else { Purpose::Lottery(slot.0) }
    }
}
