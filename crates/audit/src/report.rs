//! What an audit covered, and what it found.
//!
//! Every judgement rests on [`Report::covered`], to which a slot is added only once it has been checked. Findings
//! explain why a slot is not there. So a fault that nobody foresaw leaves a slot uncovered, and the audit fails.

use std::collections::BTreeSet;
use std::fmt;
use std::ops::RangeInclusive;

use qm_market::Slot;
use qm_protocol::estate::Estate;
use rangemap::RangeInclusiveSet;
use serde::{Deserialize, Serialize};

/// Slot numbers, as ranges that include both ends.
pub type Slots = RangeInclusiveSet<u64>;

/// An auditor's account of its work. One that keeps its place adds to the same report in each of its lives.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// The slots that it answers for.
    pub asked: Slots,
    /// Those that were refused, or whose results are released and verified, or `expired`.
    pub covered: Slots,
    /// Results that the ledger has as proved, but whose proofs are no longer kept, and so were not checked.
    pub expired: Slots,
    /// How many results had every proof verified.
    pub verified: u64,
    /// How many slots were refused.
    pub refused: u64,
    /// The blocks that it has executed. It takes the validators' word for the state after any that it has not.
    pub blocks: RangeInclusiveSet<u64>,
    /// The time of the last block, in microseconds since 1970.
    pub time_micros: u64,
    /// The last slot whose result it has seen as final, verified or not.
    pub last_result: Option<Slot>,
    /// The slashings in its blocks.
    pub slashings: Vec<Slashed>,
    /// The decrees, measures and vetoes in its blocks, and the new keys that followed, each after its block's height.
    #[serde(default)]
    pub changes: BTreeSet<(u64, String)>,
    /// All that it has ever found wrong, in the order found.
    pub findings: Vec<Finding>,
    /// The gaps that a person has accepted.
    pub accepted: Vec<Acceptance>,
}

/// A slashing, which the auditor's own ledger agreed with.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slashed {
    /// The last sealed slot at the time.
    pub slot: Slot,
    /// Such as `node3`.
    pub node: String,
    /// Such as `wrong_share`.
    pub offence: String,
    /// What the node lost.
    pub amount: u64,
    /// The name of its evidence file.
    pub evidence: String,
    /// Whether the auditor read all the headers that such a file needs. If not, it has drawn up none.
    pub is_drawn_up: bool,
}

/// Something that is wrong with a run of slots.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Finding {
    /// What is wrong.
    pub kind: Kind,
    /// The first slot.
    pub first: Slot,
    /// The last slot.
    pub last: Slot,
    /// More about the first slot, in words.
    pub detail: String,
}

/// What can be wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    /// The source lacks the blocks.
    Gap,
    /// The ledger has a result, and no proof of it.
    Unproved,
    /// The ledger has a result, and not the keys that decrypt its outcomes.
    Unreleased,
    /// The ledger names a proof that the source should have, and does not.
    ProofMissing,
    /// The bytes with the ledger's own hash do not verify.
    FalseProof,
    /// The ledger has declared these results void.
    Void,
    /// The validators certified something other than what the rules give.
    Ledger,
    /// An evidence file is missing, or does not show its slashing.
    Evidence,
    /// An account's outcome is not what its order, the rules or the proof say.
    Account,
}

/// What has become of a finding.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Standing {
    /// It stands.
    Open,
    /// What was lacking came later, and verified.
    Mended,
    /// A person has accepted it.
    Accepted,
}

/// A person's decision to go on without some slots having been verified, or to clear the alarm about them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Acceptance {
    /// The first slot.
    pub first: Slot,
    /// The last slot.
    pub last: Slot,
    /// Who decided.
    pub by: String,
    /// Why.
    pub reason: String,
    /// When, as in RFC 3339.
    pub at: String,
}

/// Why a report does not vouch for the balances after some slot.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Unverified {
    #[error("the auditor has yet to verify slot {0}")]
    NotYet(Slot),
    #[error("{0}")]
    Found(Finding),
}

impl Kind {
    /// Whether something could not be checked, as opposed to having been checked and found false. Only that can be
    /// mended or accepted.
    pub fn is_omission(self) -> bool {
        matches!(self, Self::Gap | Self::Unproved | Self::Unreleased | Self::ProofMissing)
    }
}

impl Finding {
    /// Its slots.
    pub fn slots(&self) -> RangeInclusive<u64> {
        self.first.0..=self.last.0
    }
}

impl Report {
    /// Whether every slot that was asked for is covered, and nothing stands against any.
    pub fn passes(&self) -> bool {
        let is_open = |finding| self.standing(finding) == Standing::Open;
        self.uncovered().is_empty() && !self.findings.iter().any(is_open)
    }

    /// The slots that were asked for, and are neither covered nor accepted.
    pub fn uncovered(&self) -> Slots {
        let settled = self.settled();
        self.asked.iter().flat_map(|range| settled.gaps(range)).collect()
    }

    /// What has become of one of its findings.
    pub fn standing(&self, finding: &Finding) -> Standing {
        let is_within = |slots: Slots| finding.kind.is_omission() && slots.gaps(&finding.slots()).next().is_none();
        if is_within(self.accepted_slots()) {
            Standing::Accepted
        } else if is_within(self.settled()) {
            Standing::Mended
        } else {
            Standing::Open
        }
    }

    /// The findings that no person has cleared. One that has mended itself stays among them, but for blocks that the
    /// auditor had skipped, which says nothing of the nodes.
    pub fn alarms(&self) -> impl Iterator<Item = &Finding> {
        self.findings.iter().filter(|finding| match self.standing(finding) {
            Standing::Open => true,
            Standing::Mended => finding.kind != Kind::Gap,
            Standing::Accepted => false,
        })
    }

    /// The first slot, from the venue's first, that is neither refused, verified nor accepted.
    pub fn first_unverified(&self) -> Slot {
        let mut verified = self.covered.clone();
        self.expired.iter().for_each(|range| verified.remove(range.clone()));
        verified.extend(self.accepted_slots());
        Slot(verified.get(&0).map_or(0, |range| range.end().saturating_add(1)))
    }

    /// The first slot that it would leave behind, with no finding, if its auditor went on from `from`.
    pub fn first_skipped(&self, from: Slot) -> Option<Slot> {
        let first = *self.asked.first()?.start();
        self.explained().gaps(&(first..=u64::MAX)).next().map(|gap| Slot(*gap.start())).filter(|&slot| slot < from)
    }

    /// Whether every result up to `slot` is verified or accepted, so that money may be paid on the balances after it.
    pub fn vouches_for(&self, slot: Slot) -> Result<(), Unverified> {
        let open = self.findings.iter().filter(|it| it.first <= slot && self.standing(it) == Standing::Open);
        let first = self.first_unverified();
        let blocking = open.filter(|finding| !finding.kind.is_omission() || first <= slot);
        match blocking.min_by_key(|finding| (finding.kind.is_omission(), finding.first)) {
            Some(finding) => Err(Unverified::Found(finding.clone())),
            None if first <= slot => Err(Unverified::NotYet(first)),
            None => Ok(()),
        }
    }

    /// Checks that a person could accept these slots: nobody accepts a false proof, or a gap that has yet to happen.
    pub fn check_acceptance(&self, slots: &RangeInclusive<u64>) -> Result<(), String> {
        let overlaps = |finding: &&Finding| finding.first.0 <= *slots.end() && *slots.start() <= finding.last.0;
        let found = Vec::from_iter(self.findings.iter().filter(overlaps));
        if let Some(wrong) = found.iter().find(|finding| !finding.kind.is_omission()) {
            return Err(format!("only a gap can be accepted, and this is none: {wrong}"));
        }
        let known: Slots = self.covered.iter().cloned().chain(found.iter().map(|finding| finding.slots())).collect();
        match known.gaps(slots).next() {
            _ if found.is_empty() => Err("the auditor has found nothing in those slots".into()),
            Some(unknown) => Err(format!("the auditor has said nothing of slot {} yet", unknown.start())),
            None => Ok(()),
        }
    }

    /// Makes a stopped venue's report its successor's. The slots after the last result traded nothing, and what it has not
    /// verified by now is a gap. It fails if it has seen a result or a halt that the estate lacks.
    pub fn succeed(&mut self, estate: &Estate) -> Result<(), String> {
        let (end, traded_until) = (&estate.end, estate.traded_until());
        if let Some(slot) = self.last_result.filter(|&slot| slot >= end.next_verdict) {
            return Err(format!("your auditor has seen a final result in slot {slot}"));
        }
        if let Some(void) = self.findings.iter().find(|it| it.kind == Kind::Void && it.first < traded_until) {
            return Err(format!("your auditor has seen a halt, at {void}"));
        }
        // Blocks are numbered afresh.
        self.blocks.clear();
        // The old validators may have run on and refused later slots, whose numbers the successor uses again.
        self.asked.remove(end.next_seal.0..=u64::MAX);
        self.covered.remove(end.next_seal.0..=u64::MAX);
        self.findings.retain(|finding| finding.first < traded_until || finding.kind == Kind::Ledger);
        let Some(last) = end.next_seal.0.checked_sub(1) else { return Ok(()) };
        self.covered.extend((traded_until.0 <= last).then_some(traded_until.0..=last));
        self.end_with(Slot(last));
        Ok(())
    }

    /// Its venue has ended, so no proof is on its way. What it has said nothing of up to this slot is a gap.
    pub fn end_with(&mut self, last: Slot) {
        self.asked.insert(0..=last.0);
        for gap in self.explained().gaps(&(0..=last.0)) {
            let detail = "it had not been verified when its venue ended".into();
            self.add(Finding { kind: Kind::Gap, first: Slot(*gap.start()), last: Slot(*gap.end()), detail });
        }
    }

    /// Adds a finding, unless it has that already. It joins a neighbour of its kind.
    pub(crate) fn add(&mut self, new: Finding) -> bool {
        let touches = |old: &&mut Finding| old.kind == new.kind && (old.first..=old.last.next()).contains(&new.first);
        match self.findings.iter_mut().find(touches) {
            Some(old) if new.last <= old.last => return false,
            Some(old) => old.last = new.last,
            None => self.findings.push(new),
        }
        true
    }

    /// The slots that need no more work.
    pub(crate) fn settled(&self) -> Slots {
        &self.covered | &self.accepted_slots()
    }

    fn explained(&self) -> Slots {
        &self.settled() | &self.findings.iter().map(Finding::slots).collect()
    }

    fn accepted_slots(&self) -> Slots {
        self.accepted.iter().filter(|it| it.first <= it.last).map(|it| it.first.0..=it.last.0).collect()
    }
}

impl fmt::Display for Finding {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { first, last, detail, .. } = self;
        if first == last { write!(f, "slot {first}: {detail}") } else { write!(f, "slots {first} to {last}: {detail}") }
    }
}

impl fmt::Display for Acceptance {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { first, last, by, reason, at } = self;
        write!(f, "slots {first} to {last}, by {by} at {at}: {reason}")
    }
}

/// Some numbers in words, such as "0 to 17, 19".
pub fn list_slots(slots: &Slots) -> String {
    let word = |range: &RangeInclusive<u64>| match (range.start(), range.end()) {
        (first, last) if first == last => first.to_string(),
        (first, last) => format!("{first} to {last}"),
    };
    if slots.is_empty() { "none".into() } else { Vec::from_iter(slots.iter().map(word)).join(", ") }
}
