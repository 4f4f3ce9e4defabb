//! Applying blocks: handing each transaction to the part whose rule it is, and passing effects between the parts.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use qm_market::Slot;
use qm_primitives::{Digest, Signed, Time};
use qm_protocol::{
    ANNOUNCED_AHEAD, Block, Bulletin, CertificateError, EncodedState, Epoch, Header, Receipt, Schedule, Seal, SetBack,
    Snapshot, Transaction, Venue,
};

use crate::accountability::Accountability;
use crate::checkpoints::Checkpoints;
use crate::context::{Context, Effect};
use crate::registry::Registry;
use crate::rejection::{Checked, early_if, valid_if};
use crate::safety::{Proposal, Safety};
use crate::scheduling::Scheduler;
use crate::standbys::Standbys;
use crate::{Lineage, Rejection};

/// The ledger after some block. A clone shares everything large.
#[derive(Clone, Debug)]
pub struct Ledger {
    pub(crate) venue: Arc<Venue>,
    pub(crate) state: State,
    /// The hash of the last header.
    head: Digest,
    /// Those that have yet to be handed to the parts.
    pub(crate) effects: Vec<Effect>,
    /// Those of the block that is being applied.
    pub(crate) bulletins: Vec<Bulletin>,
}

/// All that a snapshot holds.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct State {
    pub height: u64,
    /// Steady, as is every time in the state.
    pub time: Time,
    pub set_back: SetBack,
    checkpoints: Checkpoints,
    pub lineage: Lineage,
    pub registry: Registry,
    pub safety: Safety,
    pub accountability: Accountability,
    pub scheduler: Scheduler,
    pub standbys: Standbys,
}

impl State {
    /// Does nothing. A new field does not compile until [its fate](crate::estate) is given here.
    pub fn account_for_estate(&self) {
        let Self {
            registry,
            safety,
            accountability,
            standbys,
            // A successor has blocks of its own.
            height: _,
            time: _,
            set_back: _,
            checkpoints: _,
            lineage: _,
            // It only makes proposals.
            scheduler: _,
        } = self;
        registry.account_for_estate();
        safety.account_for_estate();
        accountability.account_for_estate();
        standbys.values().for_each(crate::Machines::account_for_estate);
    }
}

/// What came of a block.
#[derive(Clone, Debug)]
pub struct Applied {
    /// What the validators sign.
    pub header: Header,
    /// The transactions that changed nothing, by their place in the block.
    pub rejected: Vec<(usize, Rejection)>,
    /// The encoded state, if the header has a checkpoint. With the header's certificate it makes a [`Snapshot`].
    pub snapshot: Option<EncodedState>,
}

/// Why a snapshot is of no use.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum RestoreError {
    #[error("the snapshot's certificate is bad: {0}")]
    Certificate(#[from] CertificateError),
    #[error("the snapshot was made by another version of the ledger: {0}")]
    Encoding(#[from] std::io::Error),
}

impl Ledger {
    /// The ledger before its first block.
    pub fn new(venue: Arc<Venue>) -> Self {
        let state = State {
            height: 0,
            time: Time::default(),
            set_back: SetBack::default(),
            checkpoints: Checkpoints::new(venue.first_slot()),
            lineage: Lineage::default(),
            registry: Registry::new(&venue),
            safety: Safety::new(&venue),
            accountability: Accountability::new(&venue),
            scheduler: Scheduler::default(),
            standbys: crate::standbys::inherited(&venue),
        };
        Self { head: venue.id, venue, state, effects: Vec::new(), bulletins: Vec::new() }
    }

    /// The ledger at a certified checkpoint.
    pub fn restore(venue: Arc<Venue>, snapshot: &Snapshot) -> Result<Self, RestoreError> {
        let head = snapshot.verify(&venue)?.digest();
        let state = State::decode(&snapshot.state)?;
        Ok(Self { venue, state, head, effects: Vec::new(), bulletins: Vec::new() })
    }

    /// Whether a transaction would take effect at the start of the next block.
    pub fn check(&self, transaction: &Transaction) -> Result<(), Rejection> {
        let (cx, State { registry, safety, accountability, .. }) = (self.cx(), &self.state);
        match transaction {
            Transaction::Seal(seal) => safety.check_seal(cx, seal),
            Transaction::Result(result) => safety.check_result(cx, result),
            Transaction::LateReceipt(receipt) => self.check_late_receipt(receipt),
            Transaction::Notice(notice) => self.check_notice(notice),
            Transaction::References(references) => {
                let blank = registry.catalog.first_blank(&cx.venue.genesis);
                registry.references.check(cx.venue, &registry.posts.price_source, blank, safety.next_seal(), references)
            }
            Transaction::Instruction { instruction, consents } => self.check_instruction(instruction, consents),
            Transaction::Batch(batch) => self.check_batch(batch),
            Transaction::Evidence(epoch, evidence) => accountability.check_evidence(cx, *epoch, evidence),
            Transaction::Finding(finding) => accountability.check_finding(cx, safety, finding),
            Transaction::Countersignatures(given) => registry.check_countersignatures(given),
            Transaction::Decree(decree) => registry.check_decree(cx.venue, decree),
            Transaction::Veto(veto) => registry.check_veto(cx.venue, veto),
            Transaction::Indication(signed) => registry.check_indication(cx.venue, safety.next_seal(), signed),
            Transaction::Audited(audited) => safety.check_audited(cx, audited),
            Transaction::KeptProof(kept) => safety.check_kept(cx, kept),
            Transaction::Sighting(sighting) => registry.check_sighting(cx.venue, sighting),
            Transaction::Acknowledgement(signed) => self.check_acknowledgement(signed),
            Transaction::SetBack => valid_if(false, "only a leader sets the time back, in a block of its own"),
            Transaction::Nonce(_) => valid_if(false, "a nonce is only for validators"),
        }
    }

    /// It may name an earlier epoch, as a node whose blocks are held up does not know that the committee has changed.
    fn check_late_receipt(&self, signed: &Signed<Receipt>) -> Checked {
        self.state.accountability.check_late_receipt(self.cx(), &signed.body)?;
        self.state.safety.check_signer(self.cx(), signed)?;
        early_if(signed.body.slot >= self.next_seal(), "that slot is not sealed")
    }

    /// Applies the next block. Any block can be applied: a transaction that does not pass [`Ledger::check`] is skipped.
    pub fn apply(&mut self, block: &Block) -> Applied {
        self.apply_with(block, Self::schedule_jobs)
    }

    /// The same, under any scheduler.
    pub(crate) fn apply_with(&mut self, block: &Block, scheduler: impl FnOnce(&mut Self)) -> Applied {
        let work_done = |it: &Self| (it.state.safety.jobs_opened(), it.booking().is_some(), it.hidden_state().slot);
        let (work_before, digest) = (work_done(self), block.digest());
        let sets_back = block.sets_back() && block.time < self.time();
        if sets_back {
            self.set_back_to(block.time);
        }
        self.begin(self.state.set_back.steady(block.time));
        let results = block.transactions.iter().filter(|_| !sets_back).map(|transaction| self.execute(transaction));
        let rejected = results.enumerate().filter_map(|(at, result)| Some((at, result.err()?))).collect();
        self.react();
        scheduler(self);
        if work_done(self) != work_before {
            self.state.lineage.extend(Digest::of("quillmark milestone", &(self.head, digest)));
            self.hidden_state().slot.into_iter().for_each(|slot| self.state.lineage.note_result(slot));
        }

        self.state.registry.references.repeat_in(&mut self.bulletins);
        let (next_seal, registry) = (self.next_seal(), &mut self.state.registry);
        registry.indications.show_in(&self.venue.genesis, &registry.catalog, next_seal, &mut self.bulletins);
        let snapshot = self.checkpoint_is_due().then(|| self.take_checkpoint());
        let header = Header {
            height: self.state.height,
            time: self.time(),
            set_back: self.state.set_back,
            seals: self.seals(),
            parent: self.head,
            block: digest,
            bulletins: std::mem::take(&mut self.bulletins),
            checkpoint: snapshot.as_ref().map(EncodedState::digest),
        };
        self.head = header.digest();
        Applied { header, rejected, snapshot }
    }

    /// To the rules it is an outage. It must not use up the notice of a new floor, as it takes no real time.
    fn set_back_to(&mut self, time: Time) {
        let (before, after) = (self.state.time, self.state.time + self.venue.genesis.terms.set_back_skip());
        self.state.set_back = SetBack(after.0 - time.0);
        self.state.registry.postpone_floor(before..after, &mut self.effects);
        self.state.registry.postpone_catalog(before..after);
    }

    fn execute(&mut self, transaction: &Transaction) -> Checked {
        self.check(transaction)?;
        let (cx, safety, accountability, out) = self.parts();
        match transaction {
            Transaction::Seal(seal) => self.record_seal(seal),
            Transaction::Result(result) => safety.record_result(cx, result, out),
            Transaction::LateReceipt(receipt) => self.record_late_receipt(&receipt.body),
            Transaction::Notice(notice) => self.record_notice(notice),
            Transaction::References(references) => self.state.registry.references.queue(&references.body),
            Transaction::Instruction { instruction, .. } => self.record_instruction(&instruction.body),
            Transaction::Batch(batch) => batch.iter().for_each(|(it, _)| self.record_instruction(&it.body)),
            Transaction::Evidence(epoch, evidence) => accountability.record_evidence(cx, safety, *epoch, evidence, out),
            Transaction::Finding(finding) => accountability.record_finding(cx, safety, &finding.body, out),
            Transaction::Countersignatures(given) => self.state.registry.record_countersignatures(given),
            Transaction::Decree(decree) => {
                let (next_seal, now, appointment) = (safety.next_seal(), self.state.time, &decree.body.appointment);
                self.state.registry.record_decree(&self.venue, now, appointment, next_seal, &mut self.effects);
            }
            Transaction::Veto(veto) => self.state.registry.record_veto(&veto.body),
            Transaction::Indication(signed) => self.state.registry.indications.record(&signed.body),
            Transaction::Audited(audited) => safety.record_audited(audited.body.before),
            Transaction::KeptProof(kept) => safety.record_kept(cx, &kept.body, out),
            Transaction::Sighting(sighting) => self.state.registry.record_sighting(&sighting.body),
            Transaction::Acknowledgement(signed) => self.record_acknowledgement(&signed.body),
            Transaction::SetBack | Transaction::Nonce(_) => {}
        }
        self.dispatch();
        Ok(())
    }

    pub(crate) fn record_seal(&mut self, seal: &Seal) {
        self.spend_budget();
        // A slot can be sealed unannounced, and its attempt and its verdict must agree all the same.
        let pace = self.cx().pace();
        self.state.registry.turns.fix(&pace, seal.slot);
        self.state.lineage.witness(seal.nodes());
        let (cx, safety, accountability, out) = self.parts();
        safety.record_seal(cx, seal, out);
        // The operators of a halted venue owe nothing, and may switch their nodes off.
        if safety.halt().is_none() {
            accountability.take_attendance(cx, safety, seal, out);
        } else {
            accountability.beat_alone(cx);
        }
        self.with_scheduler(|scheduler, ledger| scheduler.on_seal(ledger, seal));
        self.note_served();
    }

    fn record_late_receipt(&mut self, receipt: &Receipt) {
        self.state.lineage.witness(receipt.node.into());
        let (cx, _, accountability, _) = self.parts();
        accountability.record_late_receipt(cx, receipt);
        if receipt.epoch == self.epoch_of(receipt.slot).epoch {
            self.with_scheduler(|scheduler, ledger| scheduler.on_receipt(ledger, receipt));
            self.note_served();
        }
    }

    /// Draws the consequences of a block's transactions, and of its time.
    pub(crate) fn react(&mut self) {
        let State { time, registry, safety, accountability, .. } = &mut self.state;
        registry.take_arrivals(&self.venue, (*time, safety.halt().is_some()), |key| accountability.bond(key));
        if self.halt().is_none() {
            self.advance_epochs();
        }
        self.skip_outage();
        self.end_rationing();
        let held_back = self.held_back();
        let (cx, safety, _, out) = self.parts();
        safety.cancel_unwanted(cx);
        safety.grant_permits(cx, held_back, out);
        self.dispatch();
        self.announce_references();
    }

    fn announce_references(&mut self) {
        if let Some(schedule) = self.state.registry.schedule() {
            let pace = self.cx().pace();
            let State { registry, safety, time, .. } = &mut self.state;
            // A late seal must not cost the makers their quotes in a later slot, so it is waited for only so long.
            let waited_for = schedule.open_slot(*time - schedule.slot_length() / 2).max(safety.next_seal());
            let slots = safety.next_seal()..Slot(waited_for.0 + ANNOUNCED_AHEAD);
            let fix_turn = |slot| registry.turns.fix(&pace, slot);
            let is_open =
                |asset, slot| !registry.measures.halted.contains(&asset) && registry.catalog.is_open(asset, slot);
            registry.references.announce(&self.venue, slots, is_open, fix_turn, &mut self.effects);
            self.dispatch();
        }
    }

    fn skip_outage(&mut self) {
        let (cx, safety, _, out) = self.parts();
        let skipped = safety.skip_outage(cx, out);
        self.state.checkpoints.skip(skipped);
        let State { registry, safety, .. } = &mut self.state;
        registry.end_moves(safety.next_seal(), skipped);
        let rekeyed = registry.end_notices(safety.next_seal(), skipped, |it, end| safety.has_told(it, end));
        registry.postpone_plan(skipped);
        if !rekeyed.is_empty() {
            safety.last_words = safety.last_words.forgetting(rekeyed, safety.next_seal());
        }
        self.dispatch();
    }

    fn advance_epochs(&mut self) {
        let (holding, next_seal) = (self.state.safety.holding_epoch(self.cx()), self.next_seal());
        self.state.registry.rotate_if_due(&self.venue, holding, next_seal, &mut self.effects);
        self.state.registry.advance_ceremony(&self.venue, self.state.time);
        self.state.registry.replace_if_stuck(&self.venue, self.state.time, &mut self.effects);
        let latest = self.latest_epoch();
        if latest.committee.is_none()
            && latest.ceremony.is_complete
            && (self.schedule().is_some()
                || self.state.safety.has_opening_stock(self.cx(), latest.epoch) && self.unbonded().is_empty())
        {
            let horizon = Slot(next_seal.0 + u64::from(self.venue.genesis.terms.working_slots()));
            let (are_few, served) = (self.are_few_linked(), self.cx().served(next_seal.0..horizon.0).count());
            let State { time, registry, safety, .. } = &mut self.state;
            let mut first = safety.first_unstocked();
            // Only a routine rotation waits for the reserve's tapes to be used up.
            if registry.is_rotation_routine() {
                let reserve = safety.reserve().count(registry.epoch_of(next_seal).epoch, false);
                let planned = registry.plan(Slot(first.0 + reserve as u64));
                if planned > first.max(horizon) {
                    return;
                }
                // Nodes that can make no stock must not lose any to a rotation that can wait.
                if are_few && reserve > served {
                    return registry.postpone_plan(first.max(horizon).next().0 - planned.0);
                }
                first = first.max(planned);
            }
            registry.announce_committee(&self.venue, *time, first, &mut self.effects);
        }
    }

    /// The only way from a scheduler to `safety`.
    pub(crate) fn propose(&mut self, proposal: Proposal) -> Checked {
        let (cx, safety, _, out) = self.parts();
        let admitted = safety.admit(cx, proposal, out);
        self.dispatch();
        admitted
    }

    /// Hands each effect to every part, oldest first, and then the effects of that.
    pub(crate) fn dispatch(&mut self) {
        while !self.effects.is_empty() {
            for effect in std::mem::take(&mut self.effects) {
                if let Effect::Announce(bulletin) = effect {
                    self.bulletins.push(bulletin);
                    continue;
                }
                self.state.registry.observe(&effect, &mut self.effects);
                let (cx, safety, accountability, out) = self.parts();
                accountability.observe(cx, safety, &effect, out);
                self.with_scheduler(|scheduler, ledger| scheduler.observe(ledger, &effect));
            }
        }
    }

    /// Pruning comes at the start of a block, so whatever a header mentions can still be looked up after its block.
    pub(crate) fn begin(&mut self, time: Time) {
        self.state.height += 1;
        self.age_seats(time.since(self.state.time));
        self.state.time = self.state.time.max(time);
        let (cx, safety, accountability, _) = self.parts();
        safety.prune(cx);
        accountability.prune(cx, safety);
        let State { time, registry, safety, accountability, .. } = &mut self.state;
        registry.turns.prune(safety.next_verdict());
        registry.return_bonds(&self.venue, *time, |key| accountability.bond(key));
        registry.prune_transfers(|| safety.undoable_from());
        let in_use = self.epochs_in_use().map(|record| record.epoch).collect();
        self.state.registry.prune_epochs(&in_use, &self.state.accountability.epochs_named());
    }

    pub(crate) fn cx(&self) -> Context<'_> {
        let State { height, time, set_back, ref registry, .. } = self.state;
        Context { venue: &self.venue, height, time, set_back, registry }
    }

    /// The parts that read the registry, and where they leave their effects.
    pub(crate) fn parts(&mut self) -> (Context<'_>, &mut Safety, &mut Accountability, &mut Vec<Effect>) {
        let State { height, time, set_back, registry, safety, accountability, .. } = &mut self.state;
        (
            Context { venue: &self.venue, height: *height, time: *time, set_back: *set_back, registry },
            safety,
            accountability,
            &mut self.effects,
        )
    }

    /// The scheduler may read all the rest, and can change only itself.
    pub(crate) fn with_scheduler(&mut self, update: impl FnOnce(&mut Scheduler, &Self)) {
        let mut scheduler = std::mem::take(&mut self.state.scheduler);
        update(&mut scheduler, self);
        self.state.scheduler = scheduler;
    }

    fn checkpoint_is_due(&mut self) -> bool {
        let closing = |it: Schedule| it.close(self.next_seal()) < self.state.time + self.cx().span(1) / 4;
        let trader_waits =
            self.next_verdict() < self.next_seal() || self.state.registry.schedule().is_some_and(closing);
        let (height, next_seal) = (self.state.height, self.next_seal());
        self.state.checkpoints.pass(height, next_seal, &self.bulletins, trader_waits)
    }

    fn take_checkpoint(&mut self) -> EncodedState {
        let (cx, safety, ..) = self.parts();
        safety.shed_failures(cx);
        let oldest = self.epochs_in_use().next().map(|record| record.epoch);
        let committees = self.state.registry.epochs().iter().filter(|record| Some(record.epoch) >= oldest);
        self.bulletins.extend(committees.filter_map(|record| record.committee.clone()).map(Bulletin::Committee));
        self.state.encode()
    }

    /// The venue that this is the ledger of.
    pub fn venue(&self) -> &Arc<Venue> {
        &self.venue
    }

    /// The number of blocks that have been applied.
    pub fn height(&self) -> u64 {
        self.state.height
    }

    /// The time of day of the last block. It can be set back.
    pub fn time(&self) -> Time {
        self.state.set_back.of_day(self.state.time)
    }

    /// The time that the rules go by, and that the state's records are in. It never goes back.
    pub fn steady_time(&self) -> Time {
        self.state.time
    }

    /// How far apart the two are.
    pub fn set_back(&self) -> SetBack {
        self.state.set_back
    }

    /// How many slots have been sealed, which leaves out those that were skipped.
    pub fn seals(&self) -> u64 {
        self.state.safety.seals
    }

    /// The first slot of a routine epoch, which is planned long before it is announced.
    pub fn planned_slot(&self, epoch: Epoch) -> Option<Slot> {
        self.state.registry.planned_for(epoch)
    }

    /// What tells its history from any other.
    pub fn lineage(&self) -> &Lineage {
        &self.state.lineage
    }

    /// The hash of the last header, or of the genesis file.
    pub fn head(&self) -> Digest {
        self.head
    }
}
