//! Keeping each node's [attendance](super::attendance), and what silence costs.
//!
//! A fine is a tenth of the bond. Fines stop at half of it and never eject, so a node that returns serves at once, with
//! enough at stake to deter a lie. An operator that is still silent when it is replaced loses all the rest.

use borsh::{BorshDeserialize, BorshSerialize};
use qm_market::Slot;
use qm_primitives::{FULL_CREW, NodeId, SMALL_CREW, Signed, Time, VerifyingKey};
use qm_protocol::{Absence, Bulletin, Epoch, Ground, Notice, Offence, Receipt, Seal, Slashing};

use super::attendance::Patience;
use super::{Accountability, Bond};
use crate::context::{Context, Effect};
use crate::rejection::{Checked, obsolete_if};
use crate::safety::Safety;

/// So many of a node's away notices are remembered: those with the latest dates. One that is dated no later than all of
/// them is refused, so none is ever taken twice. One would do, but a clock that has gone back would then delay a start.
pub(super) const KEPT_NOTICES: usize = 16;

/// A node's latest away notice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AwayMark {
    /// The block that it came in. No earlier life of the node can have worked on a job that was opened in this block
    /// or a later one.
    pub height: u64,
    /// The first slot that no earlier life can have signed a receipt for. It owes none before this.
    pub first_slot: Slot,
}

impl Accountability {
    pub fn check_late_receipt(&self, cx: Context, &Receipt { slot, node, .. }: &Receipt) -> Checked {
        let bond = self.bond_of(cx, cx.registry.epoch_of(slot).epoch, node);
        let heard = bond.is_some_and(|bond| slot < bond.owes_from());
        obsolete_if(heard, "the ledger has that receipt, a later one, or an excuse")
    }

    pub fn record_late_receipt(&mut self, cx: Context, &Receipt { slot, node, .. }: &Receipt) {
        self.seated(cx, cx.registry.epoch_of(slot).epoch, node).attendance.hear(slot);
    }

    pub fn check_away(&self, key: &VerifyingKey, nonce: [u8; 16], date: Time) -> Checked {
        let is_old = |bond: &Bond| date < bond.earliest_away() || bond.notices.contains_key(&(date, nonce));
        obsolete_if(self.bond(key).is_some_and(is_old), "that away notice has been applied, or many later ones")
    }

    pub fn record_away(
        &mut self,
        cx: Context,
        safety: &Safety,
        notice: &Signed<Notice>,
        date_and_nonce: (Time, [u8; 16]),
        out: &mut Vec<Effect>,
    ) {
        let node = notice.body.node;
        let (epoch, has_opened) = (cx.registry.latest_epoch().epoch, cx.registry.schedule().is_some());
        let first_slot = if has_opened { safety.next_seal().next() } else { safety.next_seal() };
        self.spare(node.into());
        let bond = self.seated(cx, epoch, node);
        bond.notices.insert(date_and_nonce, notice.clone());
        if bond.notices.len() > KEPT_NOTICES {
            bond.notices.pop_first();
        }
        bond.away = Some(AwayMark { height: cx.height, first_slot });
        if has_opened {
            let absent = bond.attendance.excuse(safety.next_seal());
            self.count_absences(cx, safety, (epoch, node), absent, out);
        }
    }

    pub fn away_height(&self, cx: Context, epoch: Epoch, node: NodeId) -> Option<u64> {
        Some(self.bond_of(cx, epoch, node)?.away?.height)
    }

    /// Counts nothing while too few nodes are heard.
    pub(super) fn count_absences(
        &mut self,
        cx: Context,
        safety: &Safety,
        (epoch, node): (Epoch, NodeId),
        slots: Vec<(Slot, Absence)>,
        out: &mut Vec<Effect>,
    ) {
        if safety.last_receipts().len() < SMALL_CREW {
            return;
        }
        let attendance = &mut self.seated(cx, epoch, node).attendance;
        let new = slots.into_iter().filter(|&(slot, absence)| attendance.count_absence(slot, absence));
        out.extend(new.map(|(slot, absence)| Bulletin::Absent(slot, node, absence).into()));
    }

    /// Takes the seal that `safety` has just recorded.
    pub fn take_attendance(&mut self, cx: Context, safety: &Safety, seal: &Seal, out: &mut Vec<Effect>) {
        let (slot, receipts) = (seal.slot, seal.nodes());
        let epoch = cx.registry.epoch_of(slot).epoch;
        let (terms, patience) = (cx.terms(), Patience::from(cx.terms()));
        let is_after_an_outage = self.metronome.note_seal(slot);
        self.note_links(seal);
        let is_served = |slot| cx.service(slot) != qm_protocol::Service::Paused;
        if !cx.venue.genesis.pacing.is_full() && is_served(slot) {
            self.served.push_back(slot);
            self.served.drain(..self.served.len().saturating_sub(super::attendance::window(terms) as usize));
        }
        // A rest in a pause would make up for nothing.
        let (runs_from, has_a_run) = (self.served.front().copied().unwrap_or(slot), is_served(slot.next()));
        for node in cx.members(epoch).iter() {
            let (attendance, is_in_seal) = (&mut self.seated(cx, epoch, node).attendance, receipts.contains(node));
            if is_after_an_outage {
                attendance.count_afresh(patience);
            }
            if is_in_seal {
                attendance.hear(slot);
            }
            let can_be_spared = has_a_run && (receipts - node.into()).len() >= FULL_CREW;
            if let Some(ground) = attendance.review(slot, runs_from, is_in_seal, can_be_spared, terms) {
                self.take_a_tenth(cx, safety, (epoch, node), ground, out);
            }
        }
        let open = cx.registry.schedule().expect("a slot has been sealed").open_slot(cx.time);
        if receipts.len() < SMALL_CREW || !self.metronome.strikes(open) {
            return;
        }
        let beat = self.metronome.beats;
        for node in cx.members(epoch).iter() {
            let lapsed = self.seated(cx, epoch, node).attendance.lapse(beat, receipts.contains(node), patience);
            self.count_absences(cx, safety, (epoch, node), lapsed, out);
        }
        self.call_for_nonces(cx, safety, out);
        for node in cx.members(epoch).iter() {
            if let Some(ground) = self.seated(cx, epoch, node).attendance.beat(beat, slot, patience) {
                self.take_a_tenth(cx, safety, (epoch, node), ground, out);
            }
        }
    }

    fn take_a_tenth(
        &mut self,
        cx: Context,
        safety: &Safety,
        (epoch, node): (Epoch, NodeId),
        ground: Ground,
        out: &mut Vec<Effect>,
    ) {
        let (bond, left) = (cx.terms().bond, self.seated(cx, epoch, node).left);
        let amount = (bond / 10).min(left.saturating_sub(bond.div_ceil(2)));
        self.fine(cx, safety, (epoch, node), ground, amount, out);
    }

    /// The holder of this seat has been replaced.
    pub(super) fn settle_up(
        &mut self,
        cx: Context,
        safety: &Safety,
        epoch: Epoch,
        node: NodeId,
        out: &mut Vec<Effect>,
    ) {
        let (beat, bond) = (self.metronome.beats, self.seated(cx, epoch, node));
        if let Some(ground) = bond.attendance.silence(beat, cx.terms().into()) {
            let amount = bond.left;
            self.fine(cx, safety, (epoch, node), ground, amount, out);
        }
        self.seated(cx, epoch, node).attendance.calls.clear();
        self.spare(node.into());
    }

    fn fine(
        &mut self,
        cx: Context,
        safety: &Safety,
        (epoch, node): (Epoch, NodeId),
        ground: Ground,
        amount: u64,
        out: &mut Vec<Effect>,
    ) {
        let mut slashing =
            Slashing { slot: safety.last_sealed(), epoch, node, offence: Offence::Silence, amount, ground };
        if let Ground::Unanswered(call) = ground {
            // The call is repeated, so that the next fine's evidence need not reach back to the first.
            slashing.epoch = self.seated(cx, epoch, node).attendance.calls[0].epoch;
            out.push(Bulletin::Demanded(slashing.epoch, node.into(), call).into());
        }
        if amount > 0 {
            self.seated(cx, epoch, node).left -= amount;
            self.record_slashing(cx, slashing, out);
        }
    }
}
