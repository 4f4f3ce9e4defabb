//! Committees, and the change from one to the next.
//!
//! A new epoch makes its keys while the old one trades. It is then announced for the first slot that has no
//! preprocessing yet, so the stock turns over into the new keys at the usual pace, and nothing is made twice. Its first
//! run starts from a state under the old epoch's masks. That is the **handover**.
//!
//! A routine epoch lets the old reserve be used up too, which can take an hour. Meanwhile it is only **planned**. Clients hear
//! of it when the working stock reaches its first slot, so until then any other rotation can take its place, and an outage
//! can put it off.
//!
//! Shares belong to seats, and so do keys: whoever takes a seat over is given that seat's keys for the epochs in use.
//! So a handover has all seven seats to draw on, like any other run, and two of them cannot stop it.
//!
//! The handover opens sums of old and new shares. Whoever knows a seat's new keys, and what any member was sent in that
//! run, can work out that seat's old share of the balances. So privacy needs at most two corrupt seats in two
//! consecutive epochs *together*. It takes two handovers for old keys to stop counting, so every rotation is a double
//! one, whether it is on schedule, or an operator has left, or the custodian has asked for it.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use qm_market::Slot;
use qm_mpc::{DealingPlace, PairKeys, Point, Scope};
use qm_primitives::{NODES, NodeId, NodeSet, SMALL_CREW, Time, VerifyingKey};
use qm_protocol::{Bulletin, Committee, Epoch, Operator, Says, Schedule, Venue, estate};

use super::Registry;
use crate::context::Effect;
use crate::rejection::{Checked, early_if, obsolete_if, valid_if};
use crate::{Ceremony, Rejection};

/// What a process that holds many traders' keys needs for each, to derive its pads for a new committee.
const NOTICE_PER_TRADER: Duration = Duration::from_micros(100);

/// A ceremony is given up after this many tolerances, and this long for agreeing keys with each trader. Two corrupt
/// nodes can draw one out for seven.
const CEREMONY_TOLERANCES: u32 = 12;
const AGREEMENT_PER_TRADER: Duration = Duration::from_millis(10);
/// Each that follows has twice as long, up to this many times, in case the machines are only slow.
const CEREMONY_DOUBLINGS: usize = 6;

/// An epoch that is out of use is remembered until this many more have begun, so that evidence can still be brought.
const KEPT_EPOCHS: u32 = 32;

/// One committee, from its appointment on.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EpochRecord {
    /// Its number.
    pub epoch: Epoch,
    /// Who holds each seat.
    pub nodes: [Operator; NODES],
    /// The seats whose operators have been ejected or replaced. They are named in no crew, and owe nothing.
    pub out: NodeSet,
    /// The making of its keys.
    pub ceremony: Ceremony,
    /// Its public keys, once they are made.
    pub keys: Option<PairKeys>,
    /// What was announced, once its first slot is fixed.
    pub committee: Option<Arc<Committee>>,
    /// The tape of its first result, and the epoch of the result before that, whose fills it tells the makers.
    pub bridge: Option<(qm_mpc::JobId, Epoch)>,
}

impl EpochRecord {
    pub(crate) fn first(venue: &Venue) -> Self {
        Self::new(venue.first_epoch(), venue.genesis.nodes.clone(), NodeSet::EMPTY)
    }

    /// The predecessor's epoch whose keys the balances are under. It serves no slot and makes nothing. Keys belong to
    /// seats, so its holders are the successor's operators, and a newcomer asks the others for its seat's.
    pub(crate) fn inherited(venue: &Venue) -> Option<Self> {
        let estate = venue.predecessor()?;
        let keys = estate.epoch(estate.masked()?.epoch)?;
        Some(Self { nodes: venue.genesis.nodes.clone(), ..Self::of_estate(keys) })
    }

    /// As much of an estate's epoch as it takes to open its keys.
    pub fn of_estate(keys: &estate::Keys) -> Self {
        let record = Self::new(Epoch(keys.epoch), keys.nodes.clone(), NodeSet::EMPTY);
        Self { ceremony: Ceremony::inherited(keys), keys: keys.public.clone(), ..record }
    }

    fn new(epoch: Epoch, nodes: [Operator; NODES], out: NodeSet) -> Self {
        Self { epoch, nodes, out, ceremony: Ceremony::default(), keys: None, committee: None, bridge: None }
    }

    /// The seats that are not out.
    pub fn members(&self) -> NodeSet {
        NodeSet::ALL - self.out
    }

    /// The keys that its dealings are encrypted to.
    pub fn recipients(&self) -> [Option<Point>; NODES] {
        let mut keys = self.ceremony.exchange;
        self.out.iter().for_each(|seat| keys[seat.index()] = None);
        keys
    }

    /// The members that can make its preprocessing. There are none until its ceremony is complete.
    pub fn ready(&self) -> NodeSet {
        if self.ceremony.is_complete { self.ceremony.ready & self.members() } else { NodeSet::EMPTY }
    }

    /// The first slot that it serves, once that is fixed.
    pub fn first_slot(&self) -> Option<Slot> {
        self.committee.as_ref().map(|committee| committee.first_slot)
    }
}

/// The rotations that are owed because an epoch has served its time, an operator has left, or the custodian said so.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Departure {
    /// The last epoch whose keys must stop counting.
    epoch: Epoch,
    /// How many more times the balances must pass to a later one.
    handovers_owed: u8,
    /// It has only served its time.
    is_routine: bool,
}

impl Departure {
    pub fn after(epoch: Epoch) -> Self {
        Self { epoch, handovers_owed: 2, is_routine: false }
    }
}

impl Registry {
    /// The epochs that are in use or recent, in order.
    pub fn epochs(&self) -> &[EpochRecord] {
        &self.epochs
    }

    /// One epoch.
    pub fn epoch(&self, epoch: Epoch) -> Option<&EpochRecord> {
        self.epochs.iter().rfind(|record| record.epoch == epoch)
    }

    /// The epoch that was appointed last. Its operators are the ones to keep links with.
    pub fn latest_epoch(&self) -> &EpochRecord {
        &self.epochs[self.epochs.len() - 1]
    }

    /// The epoch that serves `slot`, as far as is known. For a slot that has not closed, that can still change.
    pub fn epoch_of(&self, slot: Slot) -> &EpochRecord {
        let serves = |record: &&EpochRecord| record.first_slot().is_some_and(|first| first <= slot);
        self.epochs.iter().rev().find(serves).unwrap_or(self.first_epoch())
    }

    /// The epoch that opened the venue, or is about to.
    fn first_epoch(&self) -> &EpochRecord {
        self.epochs.iter().find(|record| record.committee.is_some()).unwrap_or(self.latest_epoch())
    }

    /// What an epoch's keys are bound to. An inherited epoch's stay bound to the venue that made them.
    pub fn scope(&self, venue: &Venue, epoch: Epoch) -> Scope {
        let made = self.epoch(epoch).and_then(|record| record.keys.as_ref());
        made.map_or_else(|| scope(venue, epoch), |keys| keys.scope)
    }

    /// What it takes to check the signatures of an epoch's nodes.
    pub fn signers(&self, venue: &Venue, epoch: Epoch) -> Option<qm_mpc::Committee> {
        let identities = self.epoch(epoch)?.nodes.each_ref().map(|node| node.endpoint.key);
        Some(qm_mpc::Committee { venue: venue.id, identities })
    }

    pub fn known_epoch(&self, epoch: Epoch) -> Checked<&EpochRecord> {
        early_if(epoch > self.latest_epoch().epoch, "that epoch has not begun")?;
        self.epoch(epoch).ok_or(Rejection::Obsolete("that epoch is long over"))
    }

    pub fn members(&self, epoch: Epoch) -> NodeSet {
        self.epoch(epoch).map_or(NodeSet::EMPTY, EpochRecord::members)
    }

    /// Whether `later` is so, and has filled seats that are out in `earlier`.
    pub fn is_fuller(&self, later: Epoch, earlier: Epoch) -> bool {
        later > earlier && self.members(later).len() > self.members(earlier).len()
    }

    /// The slots that an epoch serves, as far as is known or planned.
    pub fn slots_of(&self, epoch: Epoch) -> Range<u64> {
        let is_to_open = self.schedule.is_none() && epoch == self.latest_epoch().epoch;
        let first_of = |record: &EpochRecord| record.first_slot().or_else(|| self.planned_for(record.epoch));
        let first = if is_to_open { Some(Slot(0)) } else { self.epoch(epoch).and_then(first_of) };
        let end = self.epochs.iter().filter(|record| record.epoch > epoch).find_map(first_of);
        first.map_or(0..0, |first| first.0..end.map_or(u64::MAX, |end| end.0))
    }

    /// The slot from which the latest epoch is meant to serve.
    pub fn planned_for(&self, epoch: Epoch) -> Option<Slot> {
        self.planned.filter(|&(of, _)| of == epoch && of == self.latest_epoch().epoch).map(|(_, slot)| slot)
    }

    /// The slot for which the latest epoch is planned, which is `slot` unless it has one.
    pub fn plan(&mut self, slot: Slot) -> Slot {
        let epoch = self.latest_epoch().epoch;
        let slot = self.planned_for(epoch).unwrap_or(slot);
        self.planned = Some((epoch, slot));
        slot
    }

    /// Puts the planned epoch off by so many slots, if there is one.
    pub fn postpone_plan(&mut self, slots: u64) {
        self.planned.iter_mut().for_each(|(_, first)| first.0 += slots);
    }

    /// The operator that may have a seat's keys for an epoch: the one that sits on it, or else its successor, once a
    /// committee with that one has been announced.
    pub fn key_holder(&self, epoch: Epoch, seat: NodeId) -> Option<&VerifyingKey> {
        let record = self.epoch(epoch)?;
        let inherits = |later: &&EpochRecord| later.epoch > epoch && later.committee.is_some();
        let mut committees = std::iter::once(record).chain(self.epochs.iter().filter(inherits));
        committees.find(|it| it.members().contains(seat)).map(|it| &it.nodes[seat.index()].endpoint.key)
    }

    /// The seats of a committee whose operators are among those of whom at most two are corrupt: the ones that still
    /// sit, and the ones that took part in making the keys that the balances are under, or later keys.
    pub fn credible(&self, record: &EpochRecord) -> NodeSet {
        let has_keys = |seat: NodeId| {
            let key = record.nodes[seat.index()].endpoint.key;
            let mut current = self.epochs.iter().filter(|it| it.epoch >= self.holding);
            current.any(|it| it.nodes[seat.index()].endpoint.key == key && it.ceremony.posted().contains(seat))
        };
        record.members() | record.out.iter().filter(|&seat| has_keys(seat)).collect()
    }

    /// The custodian need not wait for the last new epoch to take over, so it can always get past one that is stuck.
    pub fn check_new_epoch(&self, venue: &Venue, newcomers: &[(NodeId, Operator)]) -> Checked {
        valid_if(newcomers.is_sorted_by(|a, b| a.0 < b.0), "list each seat once, in order")?;
        for (at, (_, operator)) in newcomers.iter().enumerate() {
            let key = operator.endpoint.key;
            let repeated = newcomers[..at].iter().any(|(_, other)| other.endpoint.key == key);
            valid_if(!repeated && !self.key_is_taken(venue, &key), "a new operator needs an identity key of its own")?;
            valid_if(operator.exchange.is_usable(), "a new operator's exchange key is not a point")?;
            valid_if(operator.endpoint.has_port(), "a new operator's address is not host:port")?;
        }
        valid_if(self.staying(newcomers).len() >= SMALL_CREW, "three operators must stay, to carry the balances over")
    }

    /// The custodian's new epoch starts the schedule again, so it must not be a long one either.
    pub fn record_rotation(&mut self, newcomers: &[(NodeId, Operator)], out: &mut Vec<Effect>) {
        self.departure = Departure::after(self.latest_epoch().epoch);
        self.record_new_epoch(newcomers, out);
    }

    /// An epoch that has not been announced is given up.
    fn record_new_epoch(&mut self, newcomers: &[(NodeId, Operator)], out: &mut Vec<Effect>) {
        let latest = self.latest_epoch();
        let (epoch, mut nodes, mut vacant) = (Epoch(latest.epoch.0 + 1), latest.nodes.clone(), latest.out);
        for (seat, operator) in newcomers {
            out.push(Effect::Replaced(self.latest_epoch().epoch, *seat));
            self.unseat(nodes[seat.index()].endpoint.key, out);
            self.operators.insert(operator.endpoint.key);
            out.push(Effect::Appointed(operator.endpoint.key));
            nodes[seat.index()] = operator.clone();
            vacant.remove(*seat);
        }
        self.epochs.push(EpochRecord::new(epoch, nodes, vacant));
    }

    /// Takes an operator off every committee that it sits on.
    pub fn unseat(&mut self, key: VerifyingKey, out: &mut Vec<Effect>) {
        let seat_in = |record: &EpochRecord| NodeId::all().find(|it| record.nodes[it.index()].endpoint.key == key);
        out.extend(seat_in(self.latest_epoch()).map(Effect::Vacated));
        let departure = Departure::after(self.latest_epoch().epoch);
        for record in &mut self.epochs {
            if let Some(seat) = seat_in(record).filter(|&seat| !record.out.contains(seat)) {
                record.out.insert(seat);
                self.departure = departure;
            }
        }
    }

    /// Checks a node's message in the making of an epoch's keys.
    pub fn check_ceremony(&self, venue: &Venue, epoch: Epoch, node: NodeId, says: &Says) -> Checked {
        let (record, scope) = (self.known_epoch(epoch)?, scope(venue, epoch));
        let ceremony = &record.ceremony;
        obsolete_if(!self.is_viable(epoch), "that epoch has been given up")?;
        if *says == Says::Ready {
            early_if(record.keys.is_none(), "that epoch has no keys")?;
            return obsolete_if(ceremony.ready.contains(node), "the node has said that it is ready");
        }
        obsolete_if(record.keys.is_some(), "that epoch's keys have been made")?;
        match *says {
            Says::EpochKey(ref key) => ceremony.check_epoch_key(node, key),
            Says::Deal(pair, ref dealing) => {
                ceremony.check_deal(&DealingPlace { scope, pair, dealer: node }, dealing, record.members())
            }
            Says::Accept(pair, ref dealing) => ceremony.check_accept(node, pair, dealing),
            Says::Complain(pair, ref complaint) => ceremony.check_complaint(scope, node, pair, complaint),
            _ => unreachable!("that is not part of a ceremony"),
        }
    }

    pub fn record_ceremony(&mut self, now: Time, epoch: Epoch, node: NodeId, says: &Says) {
        let record = self.epochs.iter_mut().rfind(|record| record.epoch == epoch).expect("the notice was checked");
        let (members, ceremony) = (record.members(), &mut record.ceremony);
        match says {
            Says::EpochKey(key) => ceremony.exchange[node.index()] = Some(*key),
            Says::Deal(pair, dealing) => ceremony.record_deal(*pair, dealing, now),
            Says::Accept(pair, _) => ceremony.pairs[pair.index()].accepted.insert(node),
            Says::Complain(pair, _) => ceremony.record_complaint(*pair, members, now),
            Says::Ready => ceremony.ready.insert(node),
            _ => unreachable!("that is not part of a ceremony"),
        }
    }

    /// Whether an epoch serves slots, has served them, or is going to.
    pub fn is_viable(&self, epoch: Epoch) -> bool {
        epoch == self.latest_epoch().epoch || self.epoch(epoch).is_some_and(|record| record.committee.is_some())
    }

    /// Takes note of the epoch whose keys the balances are under, and starts another if that one is the latest and a
    /// rotation is owed. One that is only planned is given up for any rotation that is not routine.
    pub fn rotate_if_due(&mut self, venue: &Venue, holding: Epoch, next_seal: Slot, out: &mut Vec<Effect>) {
        if holding > self.holding.max(self.departure.epoch) {
            self.departure.handovers_owed = self.departure.handovers_owed.saturating_sub(1);
        }
        self.holding = holding;
        let latest = self.latest_epoch();
        if latest.committee.is_none() && self.planned_for(latest.epoch).is_some() && !self.is_rotation_routine() {
            return self.record_new_epoch(&[], out);
        }
        let Some(first) = self.latest_epoch().first_slot().filter(|_| holding == self.latest_epoch().epoch) else {
            return;
        };
        if next_seal.0 >= first.0 + u64::from(venue.genesis.terms.rotation_slots) {
            let is_routine = self.departure.is_routine || self.departure.handovers_owed == 0;
            self.departure = Departure { is_routine, ..Departure::after(holding) };
        }
        if self.departure.handovers_owed > 0 {
            self.record_new_epoch(&[], out);
        }
    }

    /// Whether nothing but the calendar asks for the rotation that is under way.
    pub fn is_rotation_routine(&self) -> bool {
        self.departure.is_routine
    }

    /// Starts another epoch in place of one whose ceremony is stuck.
    pub fn replace_if_stuck(&mut self, venue: &Venue, now: Time, out: &mut Vec<Effect>) {
        let terms = &venue.genesis.terms;
        let given_up = self.epochs.iter().rev().skip(1).take_while(|record| record.committee.is_none()).count();
        let patience =
            terms.span(terms.tolerance_slots) * CEREMONY_TOLERANCES + AGREEMENT_PER_TRADER * self.roster(venue).traders;
        if self.latest_epoch().ceremony.is_stuck(now, patience * (1 << given_up.min(CEREMONY_DOUBLINGS))) {
            self.record_new_epoch(&[], out);
        }
    }

    /// Moves the latest epoch's ceremony on where time has run out.
    pub fn advance_ceremony(&mut self, venue: &Venue, now: Time) {
        let patience = venue.genesis.terms.span(venue.genesis.terms.tolerance_slots);
        let record = self.epochs.last_mut().expect("the latest epoch is kept");
        if record.keys.is_none() {
            let points = record.ceremony.advance_dealing(record.members(), now, patience);
            record.keys = points.map(|points| PairKeys { scope: scope(venue, record.epoch), points });
            if record.keys.is_some() {
                self.spares.open(record);
            }
        }
        record.ceremony.advance_readiness(record.members(), now, patience);
    }

    /// Forgets the dealings of the epochs that are not `in_use`, and in the end the epochs themselves, unless something
    /// that is still open has `named` them.
    pub fn prune_epochs(&mut self, in_use: &BTreeSet<Epoch>, named: &BTreeSet<Epoch>) {
        let latest = self.latest_epoch().epoch;
        let is_kept = |epoch| in_use.contains(&epoch) || named.contains(&epoch) || latest.0 - epoch.0 <= KEPT_EPOCHS;
        self.epochs.retain(|record| is_kept(record.epoch));
        self.spares.prune(in_use);
        for record in self.epochs.iter_mut().filter(|record| !in_use.contains(&record.epoch)) {
            record.ceremony.pairs = Vec::new();
        }
    }

    /// Fixes the first slot of the latest epoch: `unstocked`, or later if clients need the time to derive their pads.
    pub fn announce_committee(&mut self, venue: &Venue, now: Time, unstocked: Slot, out: &mut Vec<Effect>) {
        let terms = &venue.genesis.terms;
        let ready = now + terms.span(2) + Duration::from_secs(1) + NOTICE_PER_TRADER * self.roster(venue).traders;
        let (schedule, first_slot) = match (self.schedule, self.epoch_of(Slot(u64::MAX)).first_slot()) {
            // The first slots' preprocessing is still to be made, too.
            (Some(schedule), Some(earlier)) => {
                let noticed = schedule.open_slot(ready + terms.span(terms.tolerance_slots) / 2);
                (schedule, noticed.max(unstocked).max(earlier.next()))
            }
            // A successor's schedule has slot 0 where it would have been, so that its own first slot closes when it is ready.
            _ => {
                let earlier = Duration::from_millis(venue.first_slot().0 * u64::from(terms.slot_ms));
                (Schedule::new(whole_millisecond(ready - earlier), terms.slot_ms), venue.first_slot())
            }
        };
        let rekeyed = self.rekeyed_by(venue, self.latest_epoch().epoch);
        let Some(record) = self.epochs.last_mut() else { return };
        let Some(keys) = record.keys.clone() else { return };
        let committee = Arc::new(Committee {
            epoch: record.epoch,
            first_slot,
            schedule,
            nodes: record.nodes.clone(),
            keys,
            rekeyed,
        });
        record.committee = Some(Arc::clone(&committee));
        self.schedule = Some(schedule);
        out.push(Bulletin::Committee(committee).into());
    }
}

/// What an epoch's keys are bound to.
fn scope(venue: &Venue, epoch: Epoch) -> Scope {
    Scope { venue: venue.id, epoch: epoch.0 }
}

fn whole_millisecond(time: Time) -> Time {
    Time(time.0 - time.0 % 1000)
}
