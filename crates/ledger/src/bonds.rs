//! Bonds, and the ways to lose them.
//!
//! A bond belongs to an identity key, and so follows its operator from epoch to epoch. Evidence takes all that is left
//! of it, and silence a tenth. An operator with nothing left is ejected, and can lose nothing more.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use qm_market::Slot;
use qm_primitives::{NodeId, NodeSet, Time, VerifyingKey};
use qm_protocol::{Bench, Bulletin, Epoch, Evidence, Genesis, Ground, Offence, Slashing};

use crate::attendance::{Attendance, Metronome, WINDOW_TOLERANCES};
use crate::rejection::{Checked, obsolete_if, valid_if};
use crate::{AwayMark, EpochRecord, Ledger, Rejection};

/// Replaying an away notice older than these costs its node one absence.
const KEPT_NONCES: usize = 1024;

/// What an operator has at stake.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Bond {
    /// What is left of it.
    pub left: u64,
    /// Whether the operator has retired, and may have it back.
    pub released: bool,
    /// The operator's latest away notice.
    pub away: Option<AwayMark>,
    /// Whether it has brought false evidence that needed a replay.
    pub accused_falsely: bool,
    nonces: VecDeque<[u8; 16]>,
    attendance: Attendance,
    /// Since when no epoch in use has had the operator in a seat.
    retired: Option<Time>,
}

impl Bond {
    fn new(amount: u64) -> Self {
        let attendance = Attendance::default();
        Self {
            left: amount,
            released: false,
            away: None,
            accused_falsely: false,
            nonces: VecDeque::new(),
            attendance,
            retired: None,
        }
    }

    /// The first slot for which it has given neither a receipt nor an excuse. A receipt for the last sealed slot
    /// settles all that it owes.
    pub fn owes_from(&self) -> Slot {
        self.attendance.owes_from
    }

    /// Its recent absences.
    pub fn absences(&self) -> usize {
        self.attendance.absences()
    }
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Bonds {
    by_key: BTreeMap<VerifyingKey, Bond>,
    metronome: Metronome,
    /// At most eleven for each operator.
    slashings: Vec<Slashing>,
}

impl Bonds {
    pub fn new(genesis: &Genesis) -> Self {
        let by_key = genesis.nodes.iter().map(|node| (node.endpoint.key, Bond::new(genesis.terms.bond))).collect();
        Self { by_key, metronome: Metronome::default(), slashings: Vec::new() }
    }
}

impl Ledger {
    /// The bond of the operator with this identity key.
    pub fn bond(&self, key: &VerifyingKey) -> Option<&Bond> {
        self.state.bonds.by_key.get(key)
    }

    /// The bond of whoever holds a seat in an epoch.
    pub fn bond_of(&self, epoch: Epoch, node: NodeId) -> Option<&Bond> {
        self.bond(&self.epoch(epoch)?.nodes[node.index()].endpoint.key)
    }

    /// Every penalty so far, oldest first.
    pub fn slashings(&self) -> &[Slashing] {
        &self.state.bonds.slashings
    }

    pub(crate) fn bond_mut(&mut self, epoch: Epoch, node: NodeId) -> Option<&mut Bond> {
        let key = self.epoch(epoch)?.nodes[node.index()].endpoint.key;
        self.state.bonds.by_key.get_mut(&key)
    }

    pub(crate) fn post_bond(&mut self, key: VerifyingKey) {
        self.state.bonds.by_key.insert(key, Bond::new(self.terms().bond));
    }

    /// A retired operator's bond stays locked while evidence against it may still be found.
    pub(crate) fn release_bonds(&mut self) {
        if self.state.epochs.len() == 1 {
            return;
        }
        let seated: Vec<_> = self.epochs_in_use().flat_map(|it| &it.nodes).map(|node| node.endpoint.key).collect();
        let (now, lock) = (self.state.time, self.tolerance() * WINDOW_TOLERANCES);
        for (_, bond) in self.state.bonds.by_key.iter_mut().filter(|(key, _)| !seated.contains(key)) {
            bond.released = now.since(*bond.retired.get_or_insert(now)) >= lock;
        }
    }

    pub(crate) fn hear(&mut self, epoch: Epoch, node: NodeId, slot: Slot) {
        if let Some(bond) = self.bond_mut(epoch, node) {
            bond.attendance.hear(slot);
        }
    }

    pub(crate) fn check_away(&self, key: &VerifyingKey, nonce: &[u8; 16]) -> Checked {
        obsolete_if(self.bond(key).is_some_and(|bond| bond.nonces.contains(nonce)), "that away notice has been applied")
    }

    pub(crate) fn record_away(&mut self, node: NodeId, nonce: [u8; 16]) {
        let first_slot = if self.state.schedule.is_some() { self.state.next_seal.next() } else { Slot(0) };
        let mark = AwayMark { nonce, height: self.state.height, first_slot };
        let Some(bond) = self.bond_mut(self.latest_epoch().epoch, node) else { return };
        if bond.nonces.len() == KEPT_NONCES {
            bond.nonces.pop_front();
        }
        bond.nonces.push_back(nonce);
        bond.away = Some(mark);
        if first_slot > Slot(0) {
            bond.attendance.excuse(first_slot);
        }
        self.state.demands.excuse(node);
    }

    /// Counts an absence against a node that has no answer to a demand.
    pub(crate) fn count_absence(&mut self, epoch: Epoch, node: NodeId) {
        if let Some(bond) = self.bond_mut(epoch, node) {
            bond.attendance.excuse(Slot(0));
        }
    }

    pub(crate) fn away_height(&self, epoch: Epoch, node: NodeId) -> Option<u64> {
        Some(self.bond_of(epoch, node)?.away?.height)
    }

    pub(crate) fn beats(&self) -> u64 {
        self.state.bonds.metronome.beats
    }

    /// Counts a seal towards silence.
    pub(crate) fn take_attendance(&mut self, epoch: Epoch, slot: Slot, receipts: NodeSet) {
        self.state.demands.seal(receipts);
        let open = self.state.schedule.map_or(slot, |schedule| schedule.open_slot(self.state.time));
        if !self.state.bonds.metronome.strikes(open) {
            return receipts.iter().for_each(|node| self.hear(epoch, node, slot));
        }
        let (beat, tolerance) = (self.state.bonds.metronome.beats, self.terms().tolerance_slots);
        let is_absent = |&node: &NodeId| self.bond_of(epoch, node).is_some_and(|bond| bond.attendance.is_absent());
        let absent: NodeSet = self.members(epoch).iter().filter(is_absent).collect();
        if !absent.is_empty() {
            self.bulletins.push(Bulletin::Absent(slot, absent));
        }
        for node in self.members(epoch).iter() {
            let attendance = self.bond_mut(epoch, node).map(|bond| &mut bond.attendance);
            let by_gap = attendance.and_then(|it| it.beat(beat, slot, receipts.contains(node), tolerance));
            // The slashing names the epoch that the demand's bulletin does, or its evidence file would not verify.
            let by_demand = || self.overdue_demand(node).map(|(epoch, owed)| (epoch, Ground::Unanswered(owed)));
            if let Some((epoch, ground)) = by_gap.map(|ground| (epoch, ground)).or_else(by_demand) {
                self.state.demands.excuse(node);
                self.slash(epoch, node, Offence::Silence, ground);
            }
        }
    }

    pub(crate) fn check_evidence(&self, epoch: Epoch, evidence: &Evidence) -> Checked {
        valid_if(!evidence.needs_replay(), "only a node may bring evidence of a wrong tape, in a notice")?;
        self.check_at_stake(epoch, evidence.accused())?;
        let record = self.known_epoch(epoch)?;
        evidence.verify(&self.venue, &record.nodes, record.keys.as_ref()).map_err(Rejection::invalid)
    }

    pub(crate) fn check_at_stake(&self, epoch: Epoch, accused: NodeId) -> Checked {
        self.known_epoch(epoch)?;
        let bond = self.bond_of(epoch, accused);
        obsolete_if(bond.is_none_or(|bond| bond.left == 0), "the node has lost its whole bond already")?;
        obsolete_if(bond.is_some_and(|bond| bond.released), "the node has retired, and its bond has been released")
    }

    pub(crate) fn record_evidence(&mut self, epoch: Epoch, evidence: &Evidence) {
        let bench = self.epoch(epoch).map(|it| Bench { epoch, nodes: it.nodes.clone(), keys: it.keys.clone() });
        self.bulletins.extend(bench.map(|bench| Bulletin::Accused(Arc::new(bench))));
        self.slash(epoch, evidence.accused(), evidence.offence(), Ground::Evidence(evidence.id(epoch)));
    }

    fn slash(&mut self, epoch: Epoch, node: NodeId, offence: Offence, ground: Ground) {
        let most = if offence == Offence::Silence { self.terms().bond.div_ceil(10) } else { u64::MAX };
        let Some(bond) = self.bond_mut(epoch, node) else { return };
        let amount = bond.left.min(most);
        bond.left -= amount;
        if let (0, Some(record)) = (bond.left, self.epoch(epoch)) {
            self.unseat(record.nodes[node.index()].endpoint.key);
        }
        let slashing = Slashing { slot: self.last_sealed(), epoch, node, offence, amount, ground };
        self.state.bonds.slashings.push(slashing.clone());
        self.bulletins.push(Bulletin::Slashed(slashing));
        self.prune_accusations();
    }

    /// Takes an operator off every committee that it sits on.
    pub(crate) fn unseat(&mut self, key: VerifyingKey) {
        let seat_in = |record: &EpochRecord| NodeId::all().find(|it| record.nodes[it.index()].endpoint.key == key);
        if let Some(seat) = seat_in(self.latest_epoch()) {
            self.state.crews.forget(seat);
            self.state.demands.excuse(seat);
        }
        for record in &mut self.state.epochs {
            record.out = record.out | seat_in(record).into_iter().collect();
        }
    }
}
