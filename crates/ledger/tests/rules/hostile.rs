//! The safety rules under a scheduler that proposes anything at all, while nodes come and go and two of them spoil
//! jobs. A witness that keeps its own books looks at the ledger after every proposal and every block.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use qm_ledger::testing::{Stage, nodes};
use qm_ledger::{Attempt, Ledger, Proposal};
use qm_market::{Account, Direction, Holding, Slot, TraderId, Transfer};
use qm_mpc::{Crew, JobId, Mode};
use qm_primitives::{Digest, NodeSet};
use qm_protocol::{Pad, Refusal, Task, Verdict};

use crate::*;

struct Dice(u64, u64);

impl Dice {
    fn below(&mut self, bound: usize) -> usize {
        self.1 += 1;
        let bytes = Digest::of("hostile scheduler", &(self.0, self.1)).0;
        usize::from(u16::from_le_bytes([bytes[0], bytes[1]])) % bound
    }

    fn pick<T: Copy>(&mut self, from: impl IntoIterator<Item = T>) -> Option<T> {
        let from = Vec::from_iter(from);
        from.get(self.below(from.len().max(1))).copied()
    }

    fn nodes(&mut self) -> NodeSet {
        let size = self.pick([1, 2, 3, 3, 3, 3, 4, 5, 5, 6, 7, 7]).unwrap();
        self.pick(NodeSet::ALL.subsets(size)).unwrap()
    }

    /// It names things that exist, or it would hardly ever be admitted.
    fn proposal(&mut self, ledger: &Ledger) -> Option<Proposal> {
        let crew = self.nodes();
        let near = Slot((ledger.next_verdict().0 + self.below(8) as u64).saturating_sub(4));
        let item = self.pick(ledger.stock().map(|item| item.id));
        let job = self.pick(ledger.jobs().map(|work| work.job.id));
        Some(match self.below(27) {
            0..10 => {
                let mode = self.pick([Mode::Vouched, Mode::Whole])?;
                let last = ledger.chain().next_back().map(|(_, attempt)| attempt.crew);
                let crew = self.pick([Crew { members: crew, mode }].into_iter().chain(last))?;
                let slot = self.pick(ledger.waiting().take(2).map(|record| record.slot).chain([near]))?;
                Proposal::Attempt(slot, crew, item?)
            }
            10 if self.below(4) == 0 => Proposal::Refuse(near, Refusal::Deadline),
            11 if ledger.tapes(FIRST).count() < 6 => Proposal::MakeTape(FIRST, crew),
            12 | 13 => Proposal::MakeSheet(Slot(near.0 + 4), crew),
            14 | 15 => Proposal::Join(item?, crew),
            16..20 => Proposal::Prove(self.pick(ledger.slots().map(|record| record.slot))?, crew),
            20 => Proposal::Inquire(self.pick(ledger.failed_jobs().map(|failed| failed.work.job.id))?, crew),
            21 => Proposal::Accept(job?),
            22 => Proposal::End(job?),
            23.. => {
                let wasteful = ledger.jobs().filter(|work| work.permit.is_some() && work.attempt.is_some());
                Proposal::End(self.pick(wasteful.map(|work| work.job.id))?)
            }
            _ => None?,
        })
    }

    fn move_in_reserve(&mut self, ledger: &Ledger) -> Option<Proposal> {
        let item = self.pick(ledger.stock().chain(ledger.reserve().items()).map(|item| item.id))?;
        let (near, crew) = (Slot((ledger.next_seal().0 + self.below(6) as u64).saturating_sub(2)), self.nodes());
        self.pick([Proposal::DrawSheet(near, item), Proposal::DrawTape(item), Proposal::MakeSpare(FIRST, crew)])
    }
}

#[derive(Default)]
struct Witness {
    attempt_on: BTreeMap<JobId, Arc<Attempt>>,
    slot_under: BTreeMap<Pad, Slot>,
    /// Each slot's, from when a node could sign for it.
    pad_of: BTreeMap<Slot, Pad>,
    permitted: BTreeSet<JobId>,
    openings: BTreeMap<JobId, usize>,
    void: BTreeSet<JobId>,
    verdicts: Vec<Verdict>,
    last_result: Option<(Digest, JobId)>,
    transfers: Vec<u64>,
    by_triples: usize,
    guarded: usize,
}

impl Witness {
    fn look(&mut self, ledger: &Ledger) {
        for slot in (ledger.next_verdict().0..ledger.next_seal().0 + 6).map(Slot) {
            let pad = ledger.pad_of(slot);
            assert_eq!(*self.slot_under.entry(pad).or_insert(slot), slot, "two slots under one pad");
            assert!(slot > ledger.next_seal() || *self.pad_of.entry(slot).or_insert(pad) == pad, "a pad changes late");
        }
        ledger.jobs().for_each(|work| self.look_at_job(ledger, work));
        self.void.extend(ledger.failed_jobs().filter(|failed| failed.is_void()).map(|failed| failed.work.job.id));
        for job in &self.void {
            assert!(ledger.stock_item(*job).is_none(), "the seeds of a tape in stock may be revealed");
        }
        for record in ledger.slots() {
            assert!(record.nonces.is_empty() || record.is_settled(), "nonces are out for a slot that is not final");
            match self.verdicts.get(record.slot.0 as usize) {
                Some(earlier) => assert_eq!(record.verdict.as_ref(), Some(earlier), "a verdict has changed"),
                None => record.verdict.iter().for_each(|_| self.look_at_verdict(ledger, record)),
            }
        }
    }

    fn look_at_job(&mut self, ledger: &Ledger, work: &OpenJob) {
        let Crew { members, mode } = work.job.crew;
        let opened = match (&work.job.task, &work.attempt) {
            (Task::Run(_), Some(attempt)) => {
                let first = self.attempt_on.entry(attempt.tape).or_insert_with(|| attempt.clone());
                assert_eq!(first.job, work.job.id, "two runs on one tape");
                assert_eq!(ledger.stock_item(attempt.tape).unwrap().sheet_of, None);
                assert_eq!(ledger.stock_item(attempt.sheet).unwrap().sheet_of, Some(attempt.slot));
                assert_eq!(ledger.stock_item(attempt.sheet).unwrap().pad, Some(self.pad_of[&attempt.slot]));
                assert!(if mode == Mode::Vouched { members.len() >= 5 } else { members.len() == 3 });
                assert!(attempt.served_packets().count() != 1, "a trader was served alone");
                let unproved = ledger.chain().filter(|(_, it)| it.slot < attempt.slot && it.crew.mode == Mode::Whole);
                assert!(unproved.into_iter().all(|(_, it)| it.crew == attempt.crew), "others work on a doubtful state");
                Vec::new()
            }
            (Task::Prove(_), Some(attempt)) => {
                assert!(
                    members.len() == 3
                        && attempt.stock().all(|it| ledger.stock_item(it).unwrap().makers().covers(members))
                );
                attempt.stock().collect()
            }
            (task, _) => {
                assert!(members.len() >= 5, "{:?}", work.job);
                if let Task::Join(item) = task { vec![*item] } else { Vec::new() }
            }
        };
        if work.permit.is_some() && self.permitted.insert(work.job.id) {
            self.guarded += usize::from(work.guarded);
            for item in opened {
                let openings = self.openings.entry(item).or_insert(1);
                *openings += 1;
                let padding = ledger.venue().genesis.proof.openings();
                assert!(*openings <= padding, "a commitment is opened beyond its padding");
                assert!(work.guarded || *openings + 2 <= padding, "a job that cannot be salvaged uses a reserve");
            }
        }
    }

    fn look_at_verdict(&mut self, ledger: &Ledger, record: &qm_ledger::SlotRecord) {
        assert_eq!(record.slot.0 as usize, self.verdicts.len(), "verdicts are out of order");
        self.verdicts.extend(record.verdict.clone());
        if !record.is_settled() {
            return;
        }
        let (attempt, result) = (record.attempt.as_ref().unwrap(), record.result.as_ref().unwrap());
        let (parent, tape) = self.last_result.replace((result.claim.state, attempt.tape)).unzip();
        assert_eq!(
            result.claim.parent,
            parent.unwrap_or(ledger.venue().id),
            "a result is on a state that is not final"
        );
        assert_eq!(attempt.parent.tape.map(|(_, tape)| tape), tape);
        assert!(result.signatures.len() >= 5 || record.proof.is_some(), "three nodes' word was taken without a proof");
        self.by_triples += usize::from(attempt.crew.mode == Mode::Whole);
        self.transfers.extend(attempt.transfers.iter().map(|it| it.sequence));
        assert!(self.transfers.iter().copied().eq(0..self.transfers.len() as u64), "a transfer is lost or repeated");
    }
}

#[test]
fn a_hostile_scheduler_breaks_no_rule_of_safety_and_leaves_no_result_unprovable() {
    hostile_schedules(false);
}

#[test]
fn a_hostile_scheduler_that_draws_on_the_reserve_puts_no_two_slots_under_one_pad() {
    assert!(hostile_schedules(true) > 5, "too few results are on spare sheets");
}

/// Says how many results had spare sheets.
fn hostile_schedules(uses_reserve: bool) -> usize {
    let (mut results, mut by_triples, mut guarded, mut on_spares) = (0, 0, 0, 0);
    for seed in 0..16 {
        let mut stage = Stage::new(|it| it.terms.deadline_slots = 1000).open();
        let (mut dice, mut witness) = (Dice(seed, 0), Witness::default());
        (stage.is_scheduled, stage.spoilers) = (false, nodes((0..seed as usize % 3).map(|nth| 2 * nth + 1)));
        for block in 0..400 {
            if block % 20 == 0 {
                stage.up = if dice.below(3) == 0 { dice.nodes() } else { NodeSet::ALL };
                stage.senders = if dice.below(8) == 0 { 1 } else { 6 };
                let (account, holding, direction) = (Account::Trader(TraderId(0)), Holding::Cash, Direction::Deposit);
                let deposit = stage.named(Transfer { account, holding, amount: 1, direction });
                stage.block(vec![stage.instruct(deposit, &[])]);
            }
            for _ in 0..6 {
                if dice.proposal(&stage.ledger).is_some_and(|proposal| stage.propose(proposal).is_ok()) {
                    witness.look(&stage.ledger);
                }
            }
            if uses_reserve && dice.move_in_reserve(&stage.ledger).is_some_and(|it| stage.propose(it).is_ok()) {
                witness.look(&stage.ledger);
            }
            stage.step();
            witness.look(&stage.ledger);
            // As a rule the validators are quicker than the scheduler, which would end nearly every candidate's proof.
            if stage.ledger.scarce_proofs().next().is_some() && block % 8 > 0 {
                stage.block(stage.keep_proofs());
                witness.look(&stage.ledger);
            }
        }
        results += witness.verdicts.iter().filter(|it| matches!(it, Verdict::Result { .. })).count();
        on_spares +=
            witness.verdicts.iter().filter(|it| matches!(it, Verdict::Result { pad, .. } if pad.is_spare())).count();
        (by_triples, guarded) = (by_triples + witness.by_triples, guarded + witness.guarded);

        (stage.is_scheduled, stage.up, stage.spoilers, stage.senders) = (true, NodeSet::ALL, NodeSet::EMPTY, 6);
        stage.slots(30);
        assert_eq!((stage.ledger.backlog(), stage.ledger.next_verdict()), (0, stage.ledger.next_seal()), "seed {seed}");
    }
    assert!(
        results > 40 && by_triples > 5 && guarded > 5,
        "{results} results, {by_triples} by triples, {guarded} guarded"
    );
    on_spares
}
