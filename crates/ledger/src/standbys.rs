//! Which of an operator's machines has its seat.
//!
//! A [`Takeover`] is taken only while the seat is unserved, so no machine can unseat one that is working, and there is no
//! preference to fight over. It is the **fence**. From its block on, servers know the seat by the new machine's link key, and
//! only an away notice with the new number claims it.
//!
//! That two machines never sign for one place does not rest on any of this, but on their away notices, as for any two lives.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use qm_market::Slot;
use qm_primitives::{NodeId, NodeSet, Signed, VerifyingKey};
use qm_protocol::{Acknowledgement, Endpoint, Takeover, Venue, claimed_after};

use crate::registry::MAX_ADDRESS_BYTES;
use crate::rejection::{Checked, early_if, obsolete_if, valid_if};
use crate::{Bond, EpochRecord, Ledger, Rejection};

const KEPT_TAKEOVERS: usize = 16;
/// The wait for a takeover doubles so many times at most.
const MOST_DOUBLINGS: u32 = 4;
/// A longer time between two blocks is the ledger's outage, in which no seat could be heard.
const LONGEST_STEP: Duration = Duration::from_secs(1);
/// A seat that owes so many receipts can be excused by any of its machines.
const OWED_TO_EXCUSE: u64 = 2;

/// By identity key, for the operators that have enrolled.
pub(crate) type Standbys = BTreeMap<VerifyingKey, Machines>;

/// What the ledger knows of the machines of an operator that has standbys.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Machines {
    /// The key that acknowledges its takeovers. It never changes, or a thief of the node's key could name its own.
    pub acknowledger: VerifyingKey,
    /// The number of the last takeover that has been.
    pub acknowledged: u32,
    /// The latest, oldest first, each with the next slot to be sealed at the time.
    pub takeovers: VecDeque<(Takeover, Slot)>,
    /// Since the seat last asked for a place in crews, or was taken over.
    unserved_us: u64,
    /// The takeovers since it last did. Each doubles the next one's wait, so a machine that is slow to get ready will have time.
    fruitless: u32,
}

/// Every enrolment carries over, or a thief of a node's key could be the first to enrol at a successor.
pub(crate) fn inherited(venue: &Venue) -> Standbys {
    let enrolled = venue.predecessor().and_then(|estate| estate.in_force.as_ref()).map(|it| &it.acknowledgers);
    enrolled.into_iter().flatten().map(|(&operator, &key)| (operator, Machines::enrolled(key))).collect()
}

impl Machines {
    fn enrolled(acknowledger: VerifyingKey) -> Self {
        let (acknowledged, takeovers, unserved_us, fruitless) = Default::default();
        Self { acknowledger, acknowledged, takeovers, unserved_us, fruitless }
    }

    /// Does nothing. A new field does not compile until [its fate](crate::estate) is given here.
    pub(crate) fn account_for_estate(&self) {
        // Each seat starts at its listed address. The estate has the acknowledger, and whether a takeover awaited it.
        let Self { acknowledger: _, acknowledged: _, takeovers: _, unserved_us: _, fruitless: _ } = self;
    }

    fn latest(&self) -> Option<&Takeover> {
        self.takeovers.back().map(|(takeover, _)| takeover)
    }

    /// How many takeovers there have been.
    pub fn count(&self) -> u32 {
        self.latest().map_or(0, |takeover| takeover.number)
    }

    /// Those of the latest that have not been acknowledged.
    pub fn unacknowledged(&self) -> impl DoubleEndedIterator<Item = &(Takeover, Slot)> {
        self.takeovers.iter().filter(|(takeover, _)| takeover.number > self.acknowledged)
    }
}

impl Ledger {
    /// The machines of the operator with this identity key, if it has enrolled.
    pub fn machines(&self, operator: &VerifyingKey) -> Option<&Machines> {
        self.state.standbys.get(operator)
    }

    /// The link key of the machine that has an operator's seat.
    pub fn link_key(&self, operator: &VerifyingKey) -> VerifyingKey {
        self.machines(operator).and_then(Machines::latest).map_or(*operator, |takeover| takeover.endpoint.key)
    }

    /// Whether the machine with this link key has had a seat, and so may hold its keys.
    pub fn has_had_a_seat(&self, link_key: &VerifyingKey) -> bool {
        let mut takeovers = self.state.standbys.values().flat_map(|machines| &machines.takeovers);
        self.bond(link_key).is_some() || takeovers.any(|(takeover, _)| takeover.endpoint.key == *link_key)
    }

    /// Where a seat of the latest epoch is called.
    pub fn endpoint_of(&self, seat: NodeId) -> &Endpoint {
        let listed = &self.latest_epoch().nodes[seat.index()].endpoint;
        self.machines(&listed.key).and_then(Machines::latest).map_or(listed, |takeover| &takeover.endpoint)
    }

    /// The seats of the latest epoch that have takeovers which are not acknowledged, each with the last of those.
    pub fn seats_taken_over(&self) -> impl Iterator<Item = (NodeId, &(Takeover, Slot))> {
        let seats = NodeId::all().zip(&self.latest_epoch().nodes);
        seats.filter_map(|(seat, it)| Some((seat, self.machines(&it.endpoint.key)?.unacknowledged().next_back()?)))
    }

    /// The seats of the latest epoch whose receipts come, in time or not.
    pub fn heard(&self) -> NodeSet {
        // A receipt may come a moment after its seal.
        let is_heard = |bond: &Bond| bond.away.is_some() && bond.owes_from().next() >= self.next_seal();
        let bond = |seat| self.bond_of(self.latest_epoch().epoch, seat);
        self.latest_epoch()
            .members()
            .iter()
            .filter(|&seat| bond(seat).is_some_and(is_heard) && !self.is_given_up(seat))
            .collect()
    }

    /// Whether an operator's seat has been unserved for long enough to be taken over. A machine that is heard may be getting
    /// ready. One that is silent gets no more time, as that would outlast the first fine.
    pub fn is_vacant(&self, operator: &VerifyingKey) -> bool {
        let terms = self.cx().terms();
        let owed = self.bond(operator).map_or(0, |bond| self.next_seal().0.saturating_sub(bond.owes_from().0));
        let is_silent = self.schedule().is_some() && terms.span(owed.try_into().unwrap_or(u32::MAX)) >= terms.vacancy();
        let doublings = |it: &Machines| if is_silent { 0 } else { it.fruitless.min(MOST_DOUBLINGS) };
        let wait = |it: &Machines| terms.vacancy() * (1 << doublings(it));
        let has_waited = self.machines(operator).is_some_and(|it| Duration::from_micros(it.unserved_us) >= wait(it));
        has_waited && self.halt().is_none()
    }

    pub(crate) fn check_enrolment(&self, operator: &VerifyingKey, acknowledger: &VerifyingKey) -> Checked {
        obsolete_if(self.machines(operator).is_some(), "the operator has enrolled")?;
        valid_if(acknowledger != operator, "a node's own key cannot be its acknowledger")
    }

    pub(crate) fn record_enrolment(&mut self, operator: VerifyingKey, acknowledger: VerifyingKey) {
        self.state.standbys.insert(operator, Machines::enrolled(acknowledger));
    }

    pub(crate) fn check_takeover(&self, by: &VerifyingKey, signed: &Signed<Takeover>) -> Checked {
        let Takeover { operator, number, endpoint } = &signed.body;
        valid_if(operator == by, "the takeover is for another operator's seat")?;
        valid_if(endpoint.has_port() && endpoint.address.len() <= MAX_ADDRESS_BYTES, "the address is not host:port")?;
        valid_if(signed.verify(&self.venue.id, &endpoint.key).is_ok(), "the takeover is not signed by its link key")?;
        let count = self.machines(operator).ok_or(Rejection::Early("the operator has not enrolled"))?.count();
        obsolete_if(*number <= count, "the seat has had a takeover with that number")?;
        early_if(*number - 1 > count, "takeovers are taken in order")?;
        obsolete_if(!self.is_vacant(operator), "the seat is served, or was until lately")
    }

    pub(crate) fn record_takeover(&mut self, takeover: &Takeover) {
        let slot = self.next_seal();
        let machines = self.state.standbys.get_mut(&takeover.operator).expect("the notice was checked");
        machines.takeovers.push_back((takeover.clone(), slot));
        machines.takeovers.drain(..machines.takeovers.len().saturating_sub(KEPT_TAKEOVERS));
        (machines.unserved_us, machines.fruitless) = (0, machines.fruitless.saturating_add(1));
    }

    /// Any away notice makes the seat's machine drop its work. One that does not claim the seat as it is now may come from
    /// another machine, which is starting and has yet to read of that. So it is taken only where it saves a fine.
    pub(crate) fn check_fence(&self, operator: &VerifyingKey, nonce: &[u8; 16]) -> Checked {
        let is_let_in = self.machines(operator).is_none_or(|it| claimed_after(nonce) == Some(it.count()));
        let owes = self.bond(operator).is_some_and(|bond| bond.owes_from().0 + OWED_TO_EXCUSE <= self.next_seal().0);
        obsolete_if(!is_let_in && !owes, "the seat needs no excuse, and may be with another machine")
    }

    pub(crate) fn check_acknowledgement(&self, signed: &Signed<Acknowledgement>) -> Checked {
        let machines = self.machines(&signed.body.operator).ok_or(Rejection::Early("the operator has not enrolled"))?;
        let is_signed = signed.verify(&self.venue.id, &machines.acknowledger).is_ok();
        valid_if(is_signed, "it is not signed by the operator's acknowledger")?;
        valid_if(signed.body.number <= machines.count(), "there has been no such takeover")?;
        obsolete_if(signed.body.number <= machines.acknowledged, "that takeover has been acknowledged")
    }

    pub(crate) fn record_acknowledgement(&mut self, &Acknowledgement { operator, number }: &Acknowledgement) {
        self.state.standbys.entry(operator).and_modify(|machines| machines.acknowledged = number);
    }

    /// Counts the time since the last block against the seats of the committee that serves.
    pub(crate) fn age_seats(&mut self, step: Duration) {
        let step_us = step.min(LONGEST_STEP).as_micros() as u64;
        self.for_seats(NodeSet::ALL, |it| it.unserved_us = it.unserved_us.saturating_add(step_us));
        // There are no receipts yet.
        if self.slots().next().is_none() {
            self.note_served();
        }
    }

    /// Notes who asks for a place in crews. A machine that signs late, as it lacks its keys, does not: the other may have them.
    pub(crate) fn note_served(&mut self) {
        if !self.state.standbys.is_empty() {
            let serving = self.epoch_of(self.next_seal());
            let present = self.present(serving.epoch).iter();
            let served = present.filter(|&seat| self.slots().next().is_some() || self.is_claimed(serving, seat));
            self.for_seats(served.collect(), |it| (it.unserved_us, it.fruitless) = (0, 0));
        }
    }

    /// Until there are receipts, any notice makes a seat present: even one from a machine that only stands by.
    fn is_claimed(&self, serving: &EpochRecord, seat: NodeId) -> bool {
        let operator = &serving.nodes[seat.index()].endpoint.key;
        let takeovers = self.machines(operator).map_or(0, Machines::count);
        let mut notices = self.bond(operator).into_iter().flat_map(Bond::away_notices);
        notices.any(|(_, nonce)| claimed_after(&nonce) == Some(takeovers)) && !self.is_given_up(seat)
    }

    fn for_seats(&mut self, seats: NodeSet, change: impl Fn(&mut Machines)) {
        let serving = self.state.registry.epoch_of(self.state.safety.next_seal());
        for seat in seats.iter() {
            self.state.standbys.entry(serving.nodes[seat.index()].endpoint.key).and_modify(&change);
        }
    }
}
