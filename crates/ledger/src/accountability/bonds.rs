//! Bonds, and the ways to lose them.
//!
//! A bond belongs to an identity key, and so follows its operator from epoch to epoch. Evidence takes all that is left
//! of it, and silence a tenth. An operator with nothing left is ejected, and can lose nothing more.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use qm_market::Slot;
use qm_primitives::{NodeId, NodeSet, Time, VerifyingKey};
use qm_protocol::{Bench, Bulletin, Epoch, Evidence, Genesis, Ground, Offence, Receipt, Slashing};

use super::Accountability;
use super::attendance::{Attendance, Metronome, WINDOW_TOLERANCES};
use crate::context::{Context, Effect};
use crate::rejection::{Checked, obsolete_if, valid_if};
use crate::safety::Safety;
use crate::{AwayMark, Rejection};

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
pub(super) struct Bonds {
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

impl Accountability {
    /// The bond of the operator with this identity key.
    pub fn bond(&self, key: &VerifyingKey) -> Option<&Bond> {
        self.bonds.by_key.get(key)
    }

    /// The bond of whoever holds a seat in an epoch.
    pub fn bond_of(&self, cx: Context, epoch: Epoch, node: NodeId) -> Option<&Bond> {
        self.bond(&cx.key_of(epoch, node)?)
    }

    /// Every penalty so far, oldest first.
    pub fn slashings(&self) -> &[Slashing] {
        &self.bonds.slashings
    }

    pub fn bond_mut(&mut self, cx: Context, epoch: Epoch, node: NodeId) -> Option<&mut Bond> {
        self.bonds.by_key.get_mut(&cx.key_of(epoch, node)?)
    }

    pub fn post_bond(&mut self, cx: Context, key: VerifyingKey) {
        self.bonds.by_key.insert(key, Bond::new(cx.terms().bond));
    }

    /// A retired operator's bond stays locked while evidence against it may still be found.
    pub fn release_bonds(&mut self, cx: Context, safety: &Safety) {
        if cx.registry.epochs().len() == 1 {
            return;
        }
        let seated: Vec<_> = safety.epochs_in_use(cx).flat_map(|it| &it.nodes).map(|node| node.endpoint.key).collect();
        let (now, lock) = (cx.time, cx.tolerance() * WINDOW_TOLERANCES);
        for (_, bond) in self.bonds.by_key.iter_mut().filter(|(key, _)| !seated.contains(key)) {
            bond.released = now.since(*bond.retired.get_or_insert(now)) >= lock;
        }
    }

    pub fn hear(&mut self, cx: Context, epoch: Epoch, node: NodeId, slot: Slot) {
        if let Some(bond) = self.bond_mut(cx, epoch, node) {
            bond.attendance.hear(slot);
        }
    }

    pub fn check_away(&self, key: &VerifyingKey, nonce: &[u8; 16]) -> Checked {
        obsolete_if(self.bond(key).is_some_and(|bond| bond.nonces.contains(nonce)), "that away notice has been applied")
    }

    pub fn record_away(&mut self, cx: Context, safety: &Safety, node: NodeId, nonce: [u8; 16]) {
        let first_slot = if cx.registry.schedule().is_some() { safety.next_seal().next() } else { Slot(0) };
        let mark = AwayMark { nonce, height: cx.height, first_slot };
        let Some(bond) = self.bond_mut(cx, cx.registry.latest_epoch().epoch, node) else { return };
        if bond.nonces.len() == KEPT_NONCES {
            bond.nonces.pop_front();
        }
        bond.nonces.push_back(nonce);
        bond.away = Some(mark);
        if first_slot > Slot(0) {
            bond.attendance.excuse(first_slot);
        }
        self.demands.excuse(node);
    }

    /// Counts an absence against a node that has no answer to a demand.
    pub fn count_absence(&mut self, cx: Context, epoch: Epoch, node: NodeId) {
        if let Some(bond) = self.bond_mut(cx, epoch, node) {
            bond.attendance.excuse(Slot(0));
        }
    }

    pub fn away_height(&self, cx: Context, epoch: Epoch, node: NodeId) -> Option<u64> {
        Some(self.bond_of(cx, epoch, node)?.away?.height)
    }

    pub fn beats(&self) -> u64 {
        self.bonds.metronome.beats
    }

    /// Counts a seal towards silence.
    pub fn take_attendance(
        &mut self,
        cx: Context,
        safety: &Safety,
        epoch: Epoch,
        slot: Slot,
        receipts: NodeSet,
        out: &mut Vec<Effect>,
    ) {
        self.demands.seal(receipts);
        let open = cx.registry.schedule().map_or(slot, |schedule| schedule.open_slot(cx.time));
        if !self.bonds.metronome.strikes(open) {
            return receipts.iter().for_each(|node| self.hear(cx, epoch, node, slot));
        }
        let (beat, tolerance) = (self.bonds.metronome.beats, cx.terms().tolerance_slots);
        let is_absent = |&node: &NodeId| self.bond_of(cx, epoch, node).is_some_and(|bond| bond.attendance.is_absent());
        let absent: NodeSet = cx.members(epoch).iter().filter(is_absent).collect();
        if !absent.is_empty() {
            out.push(Bulletin::Absent(slot, absent).into());
        }
        for node in cx.members(epoch).iter() {
            let attendance = self.bond_mut(cx, epoch, node).map(|bond| &mut bond.attendance);
            let by_gap = attendance.and_then(|it| it.beat(beat, slot, receipts.contains(node), tolerance));
            // The slashing names the epoch that the demand's bulletin does, or its evidence file would not verify.
            let by_demand = || self.overdue_demand(cx, node).map(|(epoch, owed)| (epoch, Ground::Unanswered(owed)));
            if let Some((epoch, ground)) = by_gap.map(|ground| (epoch, ground)).or_else(by_demand) {
                self.demands.excuse(node);
                self.slash(cx, safety, (epoch, node), Offence::Silence, ground, out);
            }
        }
    }

    pub fn check_late_receipt(&self, cx: Context, &Receipt { epoch, slot, node, .. }: &Receipt) -> Checked {
        let heard = self.bond_of(cx, epoch, node).is_some_and(|bond| slot < bond.owes_from());
        obsolete_if(heard, "the ledger has that receipt, a later one, or an excuse")
    }

    pub fn check_evidence(&self, cx: Context, epoch: Epoch, evidence: &Evidence) -> Checked {
        valid_if(!evidence.needs_replay(), "only a node may bring evidence of a wrong tape, in a notice")?;
        self.check_at_stake(cx, epoch, evidence.accused())?;
        let record = cx.registry.known_epoch(epoch)?;
        evidence.verify(cx.venue, &record.nodes, record.keys.as_ref()).map_err(Rejection::invalid)
    }

    pub fn check_at_stake(&self, cx: Context, epoch: Epoch, accused: NodeId) -> Checked {
        cx.registry.known_epoch(epoch)?;
        let bond = self.bond_of(cx, epoch, accused);
        obsolete_if(bond.is_none_or(|bond| bond.left == 0), "the node has lost its whole bond already")?;
        obsolete_if(bond.is_some_and(|bond| bond.released), "the node has retired, and its bond has been released")
    }

    pub fn record_evidence(
        &mut self,
        cx: Context,
        safety: &Safety,
        epoch: Epoch,
        evidence: &Evidence,
        out: &mut Vec<Effect>,
    ) {
        let bench = cx.registry.epoch(epoch).map(|it| Bench { epoch, nodes: it.nodes.clone(), keys: it.keys.clone() });
        out.extend(bench.map(|bench| Bulletin::Accused(Arc::new(bench)).into()));
        self.slash(
            cx,
            safety,
            (epoch, evidence.accused()),
            evidence.offence(),
            Ground::Evidence(evidence.id(epoch)),
            out,
        );
    }

    fn slash(
        &mut self,
        cx: Context,
        safety: &Safety,
        (epoch, node): (Epoch, NodeId),
        offence: Offence,
        ground: Ground,
        out: &mut Vec<Effect>,
    ) {
        let most = if offence == Offence::Silence { cx.terms().bond.div_ceil(10) } else { u64::MAX };
        let Some(bond) = self.bond_mut(cx, epoch, node) else { return };
        let amount = bond.left.min(most);
        bond.left -= amount;
        if bond.left == 0 {
            out.extend(cx.key_of(epoch, node).map(Effect::Ejected));
        }
        let slashing = Slashing { slot: safety.last_sealed(), epoch, node, offence, amount, ground };
        self.bonds.slashings.push(slashing.clone());
        out.push(Bulletin::Slashed(slashing).into());
        self.prune_accusations(cx);
    }
}
