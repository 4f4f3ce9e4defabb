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
use qm_primitives::{NODES, NodeId, NodeSet, SMALL_CREW, Time};
use qm_protocol::{Bulletin, Committee, Epoch, Genesis, Operator, Schedule};

use crate::rejection::{Checked, early_if, valid_if};
use crate::{Ceremony, Ledger, Rejection};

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

impl Ledger {
    /// Every epoch so far, by number.
    pub fn epochs(&self) -> &[EpochRecord] {
        &self.state.epochs
    }

    /// One epoch.
    pub fn epoch(&self, epoch: Epoch) -> Option<&EpochRecord> {
        self.state.epochs.get(epoch.0 as usize)
    }

    /// The epoch that was appointed last. Its operators are the ones to keep links with.
    pub fn latest_epoch(&self) -> &EpochRecord {
        &self.state.epochs[self.state.epochs.len() - 1]
    }

    /// The epoch that serves `slot`, as far as is known. For a slot that has not closed, that can still change.
    pub fn epoch_of(&self, slot: Slot) -> &EpochRecord {
        let serves = |record: &&EpochRecord| record.first_slot().is_some_and(|first| first <= slot);
        self.state.epochs.iter().rev().find(serves).unwrap_or(self.first_epoch())
    }

    /// The epoch that opened the venue, or is about to.
    fn first_epoch(&self) -> &EpochRecord {
        self.state.epochs.iter().find(|record| record.committee.is_some()).unwrap_or(self.latest_epoch())
    }

    /// The epochs whose keys are still needed, oldest first. A node may erase its secrets for any older one.
    pub fn epochs_in_use(&self) -> impl Iterator<Item = &EpochRecord> {
        let of_stock = self.state.stock.values().map(|item| item.epoch);
        let of_jobs = self.state.jobs.values().chain(self.state.failed.values().map(|failed| &failed.work));
        let serving = self.epoch_of(self.state.next_verdict).epoch;
        let oldest = of_stock.chain(of_jobs.map(|work| work.job.epoch)).fold(serving, Epoch::min);
        self.state.epochs.iter().skip(oldest.0 as usize)
    }

    /// What an epoch's keys are bound to.
    pub fn scope(&self, epoch: Epoch) -> Scope {
        Scope { venue: self.venue.id, epoch: epoch.0 }
    }

    /// What it takes to check the signatures of an epoch's nodes.
    pub fn signers(&self, epoch: Epoch) -> Option<qm_mpc::Committee> {
        let identities = self.epoch(epoch)?.nodes.each_ref().map(|node| node.endpoint.key);
        Some(qm_mpc::Committee { venue: self.venue.id, identities })
    }

    pub(crate) fn known_epoch(&self, epoch: Epoch) -> Checked<&EpochRecord> {
        self.epoch(epoch).ok_or(Rejection::Early("that epoch has not begun"))
    }

    pub(crate) fn members(&self, epoch: Epoch) -> NodeSet {
        self.epoch(epoch).map_or(NodeSet::EMPTY, EpochRecord::members)
    }

    pub(crate) fn check_new_epoch(&self, newcomers: &[(NodeId, Operator)]) -> Checked {
        let serving = self.epoch_of(Slot(u64::MAX));
        let handed_over = serving.first_slot().is_none_or(|first| first <= self.state.next_verdict)
            && self.state.hidden.tape.is_none_or(|(epoch, _)| epoch == serving.epoch);
        early_if(!handed_over, "the last new committee has not yet taken over")?;
        valid_if(newcomers.is_sorted_by(|a, b| a.0 < b.0), "list each seat once, in order")?;
        for (at, (_, operator)) in newcomers.iter().enumerate() {
            let key = operator.endpoint.key;
            let repeated = newcomers[..at].iter().any(|(_, other)| other.endpoint.key == key);
            valid_if(!repeated && !self.key_is_taken(&key), "a new operator needs an identity key of its own")?;
            valid_if(operator.exchange.is_usable(), "a new operator's exchange key is not a point")?;
            valid_if(operator.endpoint.has_port(), "a new operator's address is not host:port")?;
        }
        let replaced: NodeSet = newcomers.iter().map(|&(seat, _)| seat).collect();
        let staying = serving.members() - replaced;
        valid_if(staying.len() >= SMALL_CREW, "three operators must stay, to carry the balances over")
    }

    /// An epoch that has not been announced is given up, so the custodian can get past one that is stuck.
    pub(crate) fn record_new_epoch(&mut self, newcomers: &[(NodeId, Operator)]) {
        let latest = self.latest_epoch();
        let (epoch, mut nodes, mut out) = (Epoch(latest.epoch.0 + 1), latest.nodes.clone(), latest.out);
        let barred = latest.ceremony.barred - newcomers.iter().map(|&(seat, _)| seat).collect();
        for (seat, operator) in newcomers {
            self.unseat(nodes[seat.index()].endpoint.key);
            self.post_bond(operator.endpoint.key);
            nodes[seat.index()] = operator.clone();
            out.remove(*seat);
        }
        let mut record = EpochRecord::new(epoch, nodes, out);
        record.ceremony.barred = barred;
        self.state.epochs.push(record);
    }

    /// Whether an epoch serves slots, has served them, or is going to.
    pub(crate) fn is_viable(&self, epoch: Epoch) -> bool {
        epoch == self.latest_epoch().epoch || self.epoch(epoch).is_some_and(|record| record.committee.is_some())
    }

    pub(crate) fn advance_epochs(&mut self) {
        let (now, patience, scope) = (self.state.time, self.tolerance(), self.scope(self.latest_epoch().epoch));
        let Some(record) = self.state.epochs.last_mut() else { return };
        if record.keys.is_none() {
            let points = record.ceremony.advance(record.members(), now, patience);
            record.keys = points.map(|points| PairKeys { scope, points });
        }
        let record = self.latest_epoch();
        if record.committee.is_none() && self.has_opening_stock(record.epoch) {
            self.announce_committee();
        }
    }

    fn announce_committee(&mut self) {
        let ready = self.state.time + self.span(2) + Duration::from_secs(1) + NOTICE_PER_TRADER * self.roster().traders;
        let (schedule, first_slot) = match self.state.schedule {
            None => (Schedule { first_close: whole_millisecond(ready), slot_ms: self.terms().slot_ms }, Slot(0)),
            // The sheets of the first slots are still to be made.
            Some(schedule) => {
                (schedule, schedule.open_slot(ready + self.tolerance() / 2).max(self.state.next_seal.next()))
            }
        };
        let Some(record) = self.state.epochs.last_mut() else { return };
        let Some(keys) = record.keys.clone() else { return };
        let committee =
            Arc::new(Committee { epoch: record.epoch, first_slot, schedule, nodes: record.nodes.clone(), keys });
        record.committee = Some(Arc::clone(&committee));
        self.state.schedule = Some(schedule);
        self.bulletins.push(Bulletin::Committee(committee));
    }
}

fn whole_millisecond(time: Time) -> Time {
    Time(time.0 - time.0 % 1000)
}
