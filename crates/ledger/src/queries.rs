//! What nodes, relays, validators and auditors read of the ledger. There is no rule here.

use std::sync::Arc;

use std::collections::BTreeMap;

use qm_market::{Account, Holding, Slot};
use qm_mpc::{JobId, Mode, Point, Revealed, Scope};
use qm_primitives::{Digest, NodeId, NodeSet, Signed, VerifyingKey};
use qm_protocol::{AccountKeys, Epoch, Receipt, Roster, Schedule, Slashing, SlotResult};

use crate::{
    Attempt, Bond, Demandable, EpochRecord, FailedJob, HiddenState, Instructed, Ledger, LeftKeys, OpenAccusation,
    OpenJob, Rejection, SettledTransfer, SlotRecord, StockItem, StockLevel,
};

/// A masked state that as few as three nodes may have, and that validators so keep too.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ScarceState {
    /// The slot that left it.
    pub slot: Slot,
    /// The tape whose masks it is under.
    pub tape: JobId,
    /// The hash of its words.
    pub digest: Digest,
    /// The triple, or every seat if the ledger no longer knows the crew.
    pub holders: NodeSet,
}

/// From `registry`.
impl Ledger {
    /// When slots close, once the venue has opened.
    pub fn schedule(&self) -> Option<Schedule> {
        self.state.registry.schedule().map(|schedule| Schedule { set_back: self.state.set_back, ..schedule })
    }

    /// Which slots will trade, unless an outage begins or ends.
    pub fn pace(&self) -> qm_protocol::Pace {
        self.cx().pace()
    }

    /// What the venue is to do in a slot that has no verdict.
    pub fn turn(&self, slot: Slot) -> qm_protocol::Turn {
        self.cx().turn(slot)
    }

    /// The last slot that was to trade and has its verdict, if it served no order, and why.
    pub fn refusing(&self) -> Option<(Slot, qm_protocol::Refusal)> {
        self.state.safety.refusing
    }

    /// The slots from this one on that will need a tape and a sheet.
    pub fn served_from(&self, slot: Slot) -> impl Iterator<Item = Slot> {
        self.cx().served(slot.0..u64::MAX)
    }

    /// How many tapes, and how many sheets, a full working stock has at the present pace.
    pub fn working_level(&self) -> usize {
        self.state.safety.served_ahead(self.cx(), self.venue.genesis.terms.working_slots() as usize)
    }

    /// The fewest traders among whom orders are served in `slot`, which must not yet have its verdict.
    pub fn floor_of(&self, slot: Slot) -> u32 {
        self.state.registry.floor_of(slot)
    }

    /// A change of the floor that has been announced, and does not yet hold for the next slot to be sealed.
    pub fn coming_floor(&self) -> Option<qm_protocol::Floor> {
        self.state.registry.coming_floor(self.next_seal())
    }

    /// The operator that may have a seat's keys for an epoch: the one that sits on it, or else its successor.
    pub fn key_holder(&self, epoch: Epoch, seat: NodeId) -> Option<&VerifyingKey> {
        self.state.registry.key_holder(epoch, seat)
    }

    /// How many spare keys an operator has posted, and the last.
    pub fn spare_key(&self, operator: &VerifyingKey) -> Option<(u64, Point)> {
        self.state.registry.spares.key_of(operator)
    }

    /// What is left for a seat that missed the making of an epoch's keys, while those are in use.
    pub fn left_keys(&self, epoch: Epoch, seat: NodeId) -> Option<&LeftKeys> {
        self.state.registry.spares.left_for(epoch, seat)
    }

    /// Whether a member has yet to leave an epoch's keys for a seat.
    pub fn owes_keys(&self, record: &EpochRecord, giver: NodeId, seat: NodeId) -> bool {
        self.state.registry.spares.check_handover(record, giver, seat).is_ok()
    }

    /// The seats of an epoch whose operators are still taken as witnesses.
    pub fn credible(&self, epoch: Epoch) -> NodeSet {
        self.epoch(epoch).map_or(NodeSet::EMPTY, |record| self.state.registry.credible(record))
    }

    /// The epochs that are in use, and the 32 before the latest, in order.
    pub fn epochs(&self) -> &[EpochRecord] {
        self.state.registry.epochs()
    }

    /// One epoch.
    pub fn epoch(&self, epoch: Epoch) -> Option<&EpochRecord> {
        self.state.registry.epoch(epoch)
    }

    /// The epoch that was appointed last. Its operators are the ones to keep links with.
    pub fn latest_epoch(&self) -> &EpochRecord {
        self.state.registry.latest_epoch()
    }

    /// The epoch that serves `slot`, as far as is known. For a slot that has not closed, that can still change.
    pub fn epoch_of(&self, slot: Slot) -> &EpochRecord {
        self.state.registry.epoch_of(slot)
    }

    /// What it takes to check the signatures of an epoch's nodes.
    pub fn signers(&self, epoch: Epoch) -> Option<qm_mpc::Committee> {
        self.state.registry.signers(&self.venue, epoch)
    }

    /// How many accounts have been admitted.
    pub fn roster(&self) -> Roster {
        self.state.registry.roster(&self.venue)
    }

    /// An account's public keys.
    pub fn account(&self, account: Account) -> Option<&AccountKeys> {
        self.state.registry.account(&self.venue, account)
    }

    /// Every account, traders first.
    pub fn accounts(&self) -> impl Iterator<Item = (Account, &AccountKeys)> {
        self.state.registry.accounts(&self.venue)
    }

    /// The number that the custodian's next instruction must have.
    pub fn next_instruction(&self) -> u64 {
        self.state.registry.next_instruction()
    }

    /// Its side of the vault, if the venue has one.
    pub fn vault(&self) -> Option<&qm_protocol::VaultBook> {
        self.state.registry.vault()
    }

    /// The arrivals in that vault that the last block took, each after its number. The ledger keeps only their hash.
    pub fn arrivals_just_taken(&self) -> impl Iterator<Item = (u64, qm_protocol::Arrival)> {
        self.state.registry.arrivals_just_taken()
    }

    /// The seats whose bonds are not yet in that vault. The venue does not open while there are any.
    pub fn unbonded(&self) -> NodeSet {
        self.state.registry.unbonded(self.latest_epoch())
    }

    /// The venue's total of a holding, queued deposits included.
    pub fn total(&self, holding: Holding) -> u64 {
        self.state.registry.total(holding)
    }

    /// The transfers that no final result has applied, oldest first.
    pub fn queued_transfers(&self) -> &[Instructed] {
        self.state.registry.queued_transfers()
    }

    /// What became of the latest transfers, oldest first.
    pub fn settled_transfers(&self) -> impl DoubleEndedIterator<Item = &SettledTransfer> {
        self.state.registry.settled_transfers()
    }

    /// How many verdicts were given before those. The custodian has said that they are in its books.
    pub fn forgotten_transfers(&self) -> u64 {
        self.state.registry.forgotten_transfers()
    }

    /// The numbers that an account's withdrawals have had.
    pub fn used_numbers(&self, account: Account) -> qm_protocol::UsedNumbers {
        self.state.registry.names.used_numbers(account)
    }

    /// The records of the vouchers whose verdicts it has not forgotten, by instruction.
    pub fn vouchers(&self) -> &std::collections::BTreeMap<u64, qm_protocol::VoucherRecord> {
        &self.state.registry.names.vouchers
    }

    /// The debits whose vouchers this auditor has not signed, oldest first.
    pub fn uncountersigned(
        &self,
        auditor: qm_primitives::VerifyingKey,
    ) -> impl Iterator<Item = (&SettledTransfer, qm_protocol::VoucherId)> {
        self.state.registry.uncountersigned(auditor)
    }

    /// Where vouchers began, if that was not with the first instruction.
    pub fn before_vouchers(&self) -> Option<qm_protocol::BeforeVouchers> {
        self.state.registry.names.before_vouchers
    }

    /// The keys that an account has in an epoch.
    pub fn account_in(&self, account: Account, epoch: Epoch) -> Option<&AccountKeys> {
        self.state.registry.account_in(&self.venue, account, epoch)
    }

    /// The account that has or had this identity key, and for which epochs.
    pub fn tenure(&self, key: &qm_primitives::VerifyingKey) -> Option<(Account, std::ops::Range<Epoch>)> {
        self.state.registry.tenure(&self.venue, key)
    }

    /// The accounts that take no part in a slot, as they are frozen or between two keys.
    pub fn barred(&self, slot: Slot) -> std::collections::BTreeSet<Account> {
        self.state.registry.barred(slot)
    }

    /// Who the custodian, the price source, the relays and the trustee are.
    pub fn posts(&self) -> &qm_protocol::Posts {
        &self.state.registry.posts
    }

    /// Halted assets, frozen accounts and new keys.
    pub fn measures(&self) -> &qm_protocol::Measures {
        &self.state.registry.measures
    }

    /// The assets that have been listed and delisted since the genesis file, and the panels that have changed.
    pub fn catalog(&self) -> &qm_protocol::Catalog {
        &self.state.registry.catalog
    }

    /// Whether an asset trades in a slot, if it has a fresh price. It is neither halted, about to be listed, nor delisted.
    pub fn wants_price(&self, asset: qm_market::Asset, slot: Slot) -> bool {
        !self.measures().halted.contains(&asset) && self.catalog().is_open(asset, slot)
    }

    /// An asset's price that was signed for this slot, until a later one has taken its place.
    pub fn signed_reference(&self, from: Slot, asset: qm_market::Asset) -> Option<qm_market::Price> {
        self.state.registry.references.signed_for(from, asset)
    }

    /// An asset's last announced price, however old.
    pub fn last_reference(&self, asset: qm_market::Asset) -> Option<qm_market::Price> {
        self.state.registry.references.standing(asset)
    }

    /// The slot in which an asset's last announced price was seen.
    pub fn reference_slot(&self, asset: qm_market::Asset) -> Option<Slot> {
        self.state.registry.references.seen_in(asset)
    }

    /// What an epoch's keys are bound to.
    pub fn scope(&self, epoch: Epoch) -> Scope {
        self.state.registry.scope(&self.venue, epoch)
    }
}

/// From `safety`.
impl Ledger {
    /// Who must consent to one of the custodian's commands.
    pub fn consenters(&self, command: &qm_protocol::Command) -> crate::Consenters {
        self.state.registry.consenters(self.venue(), command)
    }

    /// The epochs whose keys are still needed, oldest first.
    pub fn epochs_in_use(&self) -> impl Iterator<Item = &EpochRecord> {
        self.state.safety.epochs_in_use(self.cx())
    }

    /// The next slot to be sealed.
    pub fn next_seal(&self) -> Slot {
        self.state.safety.next_seal()
    }

    /// The first slot that has no verdict.
    pub fn next_verdict(&self) -> Slot {
        self.state.safety.next_verdict()
    }

    /// A sealed slot, if it is still kept.
    pub fn slot(&self, slot: Slot) -> Option<&SlotRecord> {
        self.state.safety.slot(slot)
    }

    /// The slots that are kept, in order. Whatever they and [`Ledger::failed_jobs`] do not refer to, a node may prune.
    pub fn slots(&self) -> impl DoubleEndedIterator<Item = &SlotRecord> + Clone {
        self.state.safety.slots()
    }

    /// The sealed slots that are waiting for an attempt, in order.
    pub fn waiting(&self) -> impl Iterator<Item = &SlotRecord> + Clone {
        self.state.safety.waiting()
    }

    /// Checks that a receipt is signed by a member of the committee that serves its slot.
    pub fn check_receipt(&self, signed: &Signed<Receipt>) -> Result<(), Rejection> {
        self.state.safety.check_receipt(self.cx(), signed)
    }

    /// Every account's last word, as the last seal left it.
    pub fn last_words(&self) -> &qm_protocol::Register {
        &self.state.safety.last_words
    }

    /// The balances that the last final result left.
    pub fn hidden_state(&self) -> &HiddenState {
        self.state.safety.hidden_state()
    }

    /// The last final state, unless a full crew is known to have left it, and then those of the candidates.
    pub fn scarce_states(&self) -> impl Iterator<Item = ScarceState> {
        let hidden = self.hidden_state();
        let last = hidden.slot.zip(hidden.tape).map(|(slot, (_, tape))| (slot, tape, hidden.digest));
        let later =
            self.chain().filter_map(|(it, attempt)| Some((it.slot, attempt.tape, it.result.as_ref()?.claim.state)));
        last.into_iter().chain(later).filter_map(|(slot, tape, digest)| {
            let crew = self.slot(slot).and_then(|record| Some(record.attempt.as_ref()?.crew));
            let holders = crew.map_or(NodeSet::ALL, |crew| crew.members);
            crew.is_none_or(|crew| crew.mode == Mode::Whole).then_some(ScarceState { slot, tape, digest, holders })
        })
    }

    /// The proofs that wait for the validators' disks, oldest first.
    pub fn scarce_proofs(&self) -> impl Iterator<Item = crate::ScarceProof<'_>> {
        self.jobs().filter_map(OpenJob::scarce_proof)
    }

    /// The attempts that have no verdict, in slot order, each with its slot's record.
    pub fn chain(&self) -> impl DoubleEndedIterator<Item = (&SlotRecord, &Arc<Attempt>)> + Clone {
        self.state.safety.chain()
    }

    /// The attempt that follows the chain, if it is booked.
    pub fn booking(&self) -> Option<&crate::Booking> {
        self.state.safety.booking()
    }

    /// What draws the lottery of a slot that is kept, or that is not yet sealed.
    pub fn lottery_of(&self, slot: Slot) -> qm_mpc::Purpose {
        self.state.safety.lottery_of(slot)
    }

    /// Checks a result that need not have enough votes yet, and says how many it needs.
    pub fn check_vote(&self, result: &SlotResult) -> Result<usize, Rejection> {
        self.state.safety.check_vote(self.cx(), result)
    }

    /// The cheap part of [`Ledger::check_vote`], for a vote whose claim has passed that already. It does not look at
    /// the outcomes or the lottery.
    pub fn check_signatures(&self, result: &SlotResult) -> Result<usize, Rejection> {
        self.state.safety.check_signatures(self.cx(), result)
    }

    /// Whether a vote on an attempt must wait for a later block.
    pub fn is_early_for(&self, attempt: JobId) -> bool {
        self.state.safety.is_early_for(attempt)
    }

    /// All the nonces of a settled slot, once they have been released.
    pub fn nonces(&self, slot: Slot) -> Option<Revealed> {
        self.state.safety.nonces(self.cx(), slot)
    }

    /// How many final results still lack their proofs or their nonces.
    pub fn backlog(&self) -> usize {
        self.state.safety.backlog()
    }

    /// The tapes and spare sheets that are set aside. It is another `Arc` whenever it has changed, if one was held.
    pub fn reserve(&self) -> &Arc<crate::Reserve> {
        self.state.safety.reserve()
    }

    /// The pad that a slot's packets are under. It is fixed once the slot before is sealed.
    pub fn pad_of(&self, slot: Slot) -> qm_protocol::Pad {
        self.state.safety.pad_of(slot)
    }

    /// Every tape and sheet that may still be needed, used ones included, but for the reserve. The oldest comes first.
    pub fn stock(&self) -> impl Iterator<Item = &StockItem> + Clone {
        self.state.safety.stock()
    }

    /// One of [`Ledger::stock`], or of the reserve.
    pub fn stock_item(&self, id: JobId) -> Option<&StockItem> {
        self.state.safety.stock_item(id)
    }

    /// An epoch's unused tapes, oldest first.
    pub fn tapes(&self, epoch: Epoch) -> impl Iterator<Item = &StockItem> + Clone {
        self.state.safety.tapes(epoch)
    }

    /// The sheet for a slot.
    pub fn sheet_of(&self, slot: Slot) -> Option<&StockItem> {
        self.state.safety.sheet_of(self.cx(), slot)
    }

    /// The unused stock that all of `nodes` have committed to. For no nodes that is all of it.
    pub fn stock_joined_by(&self, nodes: NodeSet) -> StockLevel {
        self.state.safety.stock_joined_by(self.cx(), nodes)
    }

    /// The open jobs, oldest first.
    pub fn jobs(&self) -> impl Iterator<Item = &OpenJob> + Clone {
        self.state.safety.jobs()
    }

    /// One job, if it is open.
    pub fn job(&self, id: JobId) -> Option<&OpenJob> {
        self.state.safety.job(id)
    }

    /// Whether traders are waiting for a job: a run, or the proof of a triple's result.
    pub fn is_urgent(&self, work: &OpenJob) -> bool {
        self.state.safety.is_urgent(work)
    }

    /// The jobs that failed lately, or that await an inquiry, oldest first.
    pub fn failed_jobs(&self) -> impl Iterator<Item = &FailedJob> {
        self.state.safety.failed_jobs()
    }

    /// One of [`Ledger::failed_jobs`].
    pub fn failed_job(&self, id: JobId) -> Option<&FailedJob> {
        self.state.safety.failed_job(id)
    }
}

/// From `accountability`.
impl Ledger {
    /// The bond of the operator with this identity key.
    pub fn bond(&self, key: &VerifyingKey) -> Option<&Bond> {
        self.state.accountability.bond(key)
    }

    /// The bond of every operator that there has been, by its identity key.
    pub fn bonds(&self) -> impl Iterator<Item = (&VerifyingKey, &Bond)> {
        self.state.accountability.bonds()
    }

    /// The bond of whoever holds a seat in an epoch.
    pub fn bond_of(&self, epoch: Epoch, node: NodeId) -> Option<&Bond> {
        self.state.accountability.bond_of(self.cx(), epoch, node)
    }

    /// Every penalty so far, oldest first.
    pub fn slashings(&self) -> &[Slashing] {
        self.state.accountability.slashings()
    }

    /// The jobs whose headers can be demanded now.
    pub fn demandable(&self) -> &BTreeMap<JobId, Demandable> {
        self.state.accountability.demandable()
    }

    /// How the venue ended, if it has. [`Ledger::hidden_state`] then names the final balances, and
    /// [`Ledger::queued_transfers`] are those that they lack.
    pub fn halt(&self) -> Option<qm_protocol::Halt> {
        self.state.safety.halt()
    }

    /// Whether nodes must keep the balances that were left under a tape, in case the venue goes back to them.
    pub fn keeps_state(&self, tape: JobId) -> bool {
        self.state.safety.keeps_state(tape)
    }

    /// The first slot that no auditor has vouched for, unless the venue has none.
    pub fn audited_before(&self) -> Option<Slot> {
        self.state.safety.audited_before()
    }

    /// The states that are kept until one has.
    pub fn unaudited_states(&self) -> impl Iterator<Item = crate::UnauditedState> {
        self.state.safety.unaudited_states()
    }

    /// The results before this slot have waited for an auditor for longer than they usually do.
    pub fn audit_due_before(&self) -> Slot {
        Slot(self.next_verdict().0.saturating_sub(self.venue().genesis.terms.backlog_slots.into()))
    }

    /// The states that those started from, oldest first. They may be kept for long, so they must outlast nodes' disks.
    pub fn overdue_states(&self) -> Vec<crate::UnauditedState> {
        let mut states = Vec::from_iter(self.unaudited_states().filter(|it| it.parent_of < self.audit_due_before()));
        states.sort_by_key(|state| state.parent_of);
        states
    }

    /// Whether a tape's state is kept though no auditor needs it.
    pub fn has_recent_state(&self, tape: JobId) -> bool {
        self.state.safety.has_recent_state(tape)
    }

    /// How many states are kept for the auditors.
    pub fn unaudited(&self) -> usize {
        self.state.safety.unaudited()
    }

    /// What a slot's proofs are about. It is there after the block that announces the slot as proved.
    pub fn proved(&self, slot: Slot) -> Option<crate::ProvedResult> {
        self.state.safety.proved(self.cx(), slot)
    }

    /// Checks that the ledger took this proof, and that it would change anything if it were false.
    pub fn check_false_proof(&self, false_proof: &qm_protocol::FalseProof) -> Result<crate::Charge, Rejection> {
        self.state.accountability.check_false_proof(self.cx(), &self.state.safety, false_proof)
    }

    /// The accusation that validators are to check now. They go one at a time, as one finding often settles the rest.
    pub fn next_accusation(&self) -> Option<&OpenAccusation> {
        self.state.accountability.next_accusation()
    }
}
