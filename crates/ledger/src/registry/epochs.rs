//! Committees, and the change from one to the next.
//!
//! A new epoch makes its keys and a first stock of tapes while the old one trades. Its committee is then announced,
//! for a slot far enough ahead that every client can derive its new pads. Its first run starts from a state under the
//! old epoch's masks, so only operators who sit on both committees work on that one.

use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use qm_market::Slot;
use qm_mpc::{PairKeys, Scope};
use qm_primitives::{NODES, NodeId, NodeSet, SMALL_CREW, Time, VerifyingKey};
use qm_protocol::{Bulletin, Committee, Epoch, Genesis, Operator, Says, Schedule, Venue};

use super::Registry;
use crate::context::Effect;
use crate::rejection::{Checked, early_if, obsolete_if, valid_if};
use crate::{Ceremony, Rejection};

/// What a process that holds many traders' keys needs for each, to derive its pads for a new committee.
const NOTICE_PER_TRADER: Duration = Duration::from_micros(100);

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
}

impl EpochRecord {
    pub(crate) fn first(genesis: &Genesis) -> Self {
        Self::new(Epoch(0), genesis.nodes.clone(), NodeSet::EMPTY)
    }

    fn new(epoch: Epoch, nodes: [Operator; NODES], out: NodeSet) -> Self {
        let ceremony = Ceremony::new(nodes.each_ref().map(|node| node.exchange));
        Self { epoch, nodes, out, ceremony, keys: None, committee: None }
    }

    /// The seats that are not out.
    pub fn members(&self) -> NodeSet {
        NodeSet::ALL - self.out
    }

    /// The first slot that it serves, once that is fixed.
    pub fn first_slot(&self) -> Option<Slot> {
        self.committee.as_ref().map(|committee| committee.first_slot)
    }
}

impl Registry {
    /// Every epoch so far, by number.
    pub fn epochs(&self) -> &[EpochRecord] {
        &self.epochs
    }

    /// One epoch.
    pub fn epoch(&self, epoch: Epoch) -> Option<&EpochRecord> {
        self.epochs.get(epoch.0 as usize)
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

    /// What it takes to check the signatures of an epoch's nodes.
    pub fn signers(&self, venue: &Venue, epoch: Epoch) -> Option<qm_mpc::Committee> {
        let identities = self.epoch(epoch)?.nodes.each_ref().map(|node| node.endpoint.key);
        Some(qm_mpc::Committee { venue: venue.id, identities })
    }

    pub fn known_epoch(&self, epoch: Epoch) -> Checked<&EpochRecord> {
        self.epoch(epoch).ok_or(Rejection::Early("that epoch has not begun"))
    }

    pub fn members(&self, epoch: Epoch) -> NodeSet {
        self.epoch(epoch).map_or(NodeSet::EMPTY, EpochRecord::members)
    }

    pub fn check_new_epoch(&self, venue: &Venue, newcomers: &[(NodeId, Operator)], is_handed_over: bool) -> Checked {
        let serving = self.epoch_of(Slot(u64::MAX));
        early_if(!is_handed_over, "the last new committee has not yet taken over")?;
        valid_if(newcomers.is_sorted_by(|a, b| a.0 < b.0), "list each seat once, in order")?;
        for (at, (_, operator)) in newcomers.iter().enumerate() {
            let key = operator.endpoint.key;
            let repeated = newcomers[..at].iter().any(|(_, other)| other.endpoint.key == key);
            valid_if(!repeated && !self.key_is_taken(venue, &key), "a new operator needs an identity key of its own")?;
            valid_if(operator.exchange.is_usable(), "a new operator's exchange key is not a point")?;
            valid_if(operator.endpoint.has_port(), "a new operator's address is not host:port")?;
        }
        let replaced: NodeSet = newcomers.iter().map(|&(seat, _)| seat).collect();
        let staying = serving.members() - replaced;
        valid_if(staying.len() >= SMALL_CREW, "three operators must stay, to carry the balances over")
    }

    /// An epoch that has not been announced is given up, so the custodian can get past one that is stuck.
    pub fn record_new_epoch(&mut self, newcomers: &[(NodeId, Operator)], out: &mut Vec<Effect>) {
        let latest = self.latest_epoch();
        let (epoch, mut nodes, mut vacant) = (Epoch(latest.epoch.0 + 1), latest.nodes.clone(), latest.out);
        let barred = latest.ceremony.barred - newcomers.iter().map(|&(seat, _)| seat).collect();
        for (seat, operator) in newcomers {
            out.push(Effect::Replaced(self.latest_epoch().epoch, *seat));
            self.unseat(nodes[seat.index()].endpoint.key, out);
            self.operators.insert(operator.endpoint.key);
            out.push(Effect::Appointed(operator.endpoint.key));
            nodes[seat.index()] = operator.clone();
            vacant.remove(*seat);
        }
        let mut record = EpochRecord::new(epoch, nodes, vacant);
        record.ceremony.barred = barred;
        self.epochs.push(record);
    }

    /// Takes an operator off every committee that it sits on.
    pub fn unseat(&mut self, key: VerifyingKey, out: &mut Vec<Effect>) {
        let seat_in = |record: &EpochRecord| NodeId::all().find(|it| record.nodes[it.index()].endpoint.key == key);
        out.extend(seat_in(self.latest_epoch()).map(Effect::Vacated));
        for record in &mut self.epochs {
            record.out = record.out | seat_in(record).into_iter().collect();
        }
    }

    /// Checks a node's message in the making of an epoch's keys.
    pub fn check_ceremony(
        &self,
        venue: &Venue,
        epoch: Epoch,
        node: NodeId,
        says: &Says,
        is_handed_over: bool,
    ) -> Checked {
        let (record, scope) = (self.known_epoch(epoch)?, scope(venue, epoch));
        let ceremony = &record.ceremony;
        if let (Says::Complain(pair, complaint), Some(_)) = (says, &record.keys) {
            obsolete_if(epoch != self.latest_epoch().epoch, "a later epoch has been started")?;
            ceremony.check_complaint(scope, node, *pair, complaint)?;
            return self.check_new_epoch(venue, &[], is_handed_over);
        }
        obsolete_if(record.keys.is_some() || !self.is_viable(epoch), "that epoch's keys are no longer being made")?;
        match says {
            Says::EpochKey(key) => ceremony.check_epoch_key(node, key),
            Says::Deal(pair, dealing) => ceremony.check_deal(scope, node, *pair, dealing),
            Says::Accept(pair, key) => ceremony.check_accept(node, *pair, key),
            Says::Complain(pair, complaint) => ceremony.check_complaint(scope, node, *pair, complaint),
            _ => unreachable!("that is not part of a ceremony"),
        }
    }

    pub fn record_ceremony(&mut self, now: Time, epoch: Epoch, node: NodeId, says: &Says, out: &mut Vec<Effect>) {
        let EpochRecord { ceremony, keys, .. } = &mut self.epochs[epoch.0 as usize];
        match says {
            Says::EpochKey(key) => ceremony.record_epoch_key(node, *key),
            Says::Deal(pair, dealing) => ceremony.record_deal(*pair, dealing, now),
            Says::Accept(pair, _) => ceremony.record_accept(node, *pair),
            Says::Complain(pair, _) if keys.is_some() => {
                ceremony.record_late_complaint(*pair);
                self.record_new_epoch(&[], out);
            }
            Says::Complain(pair, _) => ceremony.record_complaint(*pair, now),
            _ => unreachable!("that is not part of a ceremony"),
        }
    }

    /// Whether an epoch serves slots, has served them, or is going to.
    pub fn is_viable(&self, epoch: Epoch) -> bool {
        epoch == self.latest_epoch().epoch || self.epoch(epoch).is_some_and(|record| record.committee.is_some())
    }

    /// Moves the latest epoch's ceremony on where time has run out.
    pub fn advance_ceremony(&mut self, venue: &Venue, now: Time) {
        let terms = &venue.genesis.terms;
        if let Some(record) = self.epochs.last_mut().filter(|record| record.keys.is_none()) {
            let points = record.ceremony.advance(record.members(), now, terms.span(terms.tolerance_slots));
            record.keys = points.map(|points| PairKeys { scope: scope(venue, record.epoch), points });
        }
    }

    /// Fixes the first slot of the latest epoch, which has its opening stock.
    pub fn announce_committee(&mut self, venue: &Venue, now: Time, next_seal: Slot, out: &mut Vec<Effect>) {
        let terms = &venue.genesis.terms;
        let ready = now + terms.span(2) + Duration::from_secs(1) + NOTICE_PER_TRADER * self.roster(venue).traders;
        let (schedule, first_slot) = match self.schedule {
            None => (Schedule { first_close: whole_millisecond(ready), slot_ms: terms.slot_ms }, Slot(0)),
            // The sheets of the first slots are still to be made.
            Some(schedule) => {
                (schedule, schedule.open_slot(ready + terms.span(terms.tolerance_slots) / 2).max(next_seal.next()))
            }
        };
        let Some(record) = self.epochs.last_mut() else { return };
        let Some(keys) = record.keys.clone() else { return };
        let committee =
            Arc::new(Committee { epoch: record.epoch, first_slot, schedule, nodes: record.nodes.clone(), keys });
        record.committee = Some(Arc::clone(&committee));
        self.schedule = Some(schedule);
        out.push(Bulletin::Committee(committee).into());
    }
}

/// What an epoch's keys are bound to.
pub(crate) fn scope(venue: &Venue, epoch: Epoch) -> Scope {
    Scope { venue: venue.id, epoch: epoch.0 }
}

fn whole_millisecond(time: Time) -> Time {
    Time(time.0 - time.0 % 1000)
}
