//! Making blocks, and vetting other leaders'.
//!
//! The ledger skips a transaction that is invalid, so a voter need not check any. It checks only what the ledger
//! cannot: the block's time and size, and that a seal leaves out no receipt and does not come too soon.
//! Whatever else a hostile leader leaves out, the next leader puts in.
//!
//! A node signs its receipt only once it has seen the seal before, and it sees only certified blocks. So no seal is
//! made or voted for until the last one is certified. Otherwise validators that could order blocks and not certify them
//! would count every node silent.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use qm_ledger::Charge;
use qm_market::Slot;
use qm_mpc::JobId;
use qm_primitives::{ClockStep, Digest, NODES, SMALL_CREW, Time};
use qm_protocol::{Action, Block, LedgerMessage, Message, Seal, SlotResult, Step, Transaction};

use crate::intake::{pooled, pooled_ids};
use crate::pool::{QUEUE_BYTES, weight};
use crate::sealing::Judgement;
use crate::{Note, Out, Reply, Validator};

/// A leader with nothing urgent proposes after this long, so that the ledger's time moves.
const IDLE: Duration = Duration::from_millis(50);
/// How far a block's time may be ahead of a voter's clock. With short slots the voter first waits until it is only
/// half a slot ahead, so that no leader can bring a deadline forward by more.
pub(crate) const AHEAD: Duration = Duration::from_millis(500);
/// How far it may be behind, which includes the block's journey. An old time only holds the ledger's still.
const BEHIND: Duration = Duration::from_secs(3);
/// Consensus abandons proposals without notice, so only the latest few are kept.
const OPEN_PROPOSALS: usize = 4;

/// This validator's turn to lead, and what the blocks that it builds on hold already.
pub(crate) struct Turn {
    ticket: u64,
    since: Time,
    /// Until then only a seal or a result is worth a block.
    held_until: Time,
    transactions: BTreeSet<Digest>,
    seals: Vec<Slot>,
    results: Vec<JobId>,
    sets_back: bool,
}

/// Another leader's block, on which this validator has not made up its mind.
pub(crate) struct Proposal {
    ticket: u64,
    block: Arc<Block>,
    seen: Time,
    again_at: Option<Time>,
}

fn seals(block: &Block) -> impl Iterator<Item = &Seal> {
    block.transactions.iter().filter_map(|it| if let Transaction::Seal(seal) = it { Some(seal) } else { None })
}

fn results(block: &Block) -> impl Iterator<Item = &SlotResult> {
    block.transactions.iter().filter_map(|it| if let Transaction::Result(result) = it { Some(result) } else { None })
}

fn trades(block: &Block) -> bool {
    results(block).next().is_some() || seals(block).any(|seal| seal.receipts.len() >= SMALL_CREW)
}

impl Turn {
    pub fn new(now: Time, ticket: u64, ancestors: &[Arc<Block>]) -> Self {
        Self {
            ticket,
            since: now,
            held_until: now,
            transactions: ancestors.iter().flat_map(|block| pooled_ids(block)).collect(),
            seals: ancestors.iter().flat_map(|block| seals(block)).map(|seal| seal.slot).collect(),
            results: ancestors.iter().flat_map(|block| results(block)).map(|result| result.claim.attempt).collect(),
            sets_back: ancestors.iter().any(|block| block.sets_back()),
        }
    }
}

impl Validator {
    /// Adds one step to the trace of the block's seal, and the other to that of its result.
    pub(crate) fn trace_block(&self, block: &Block, [of_seal, of_result]: [Step; 2], out: &mut Out) {
        seals(block).take(1).for_each(|seal| self.trace(seal.slot, of_seal, out));
        results(block).take(1).for_each(|result| self.trace(result.claim.slot, of_result, out));
    }

    /// When to propose, unless something comes first.
    pub(crate) fn propose_at(&self) -> Option<Time> {
        let turn = self.turn.as_ref().filter(|_| self.may_lead())?;
        let other = if self.pool.has_urgent(&turn.transactions) { turn.since } else { turn.since + IDLE };
        self.awaited_at(turn).into_iter().chain([other.max(turn.held_until)]).min()
    }

    /// When it has a block that traders wait for.
    fn awaited_at(&self, turn: &Turn) -> Option<Time> {
        self.new_result(turn).map(|_| turn.since).or(self.seal_at(turn))
    }

    pub(crate) fn propose(&mut self, now: Time, out: &mut Out) {
        if let Some(turn) = &mut self.turn {
            turn.held_until = self.clearway.reserved_until(now, turn.since, &self.ledger).unwrap_or(turn.since);
        }
        let is_due = self.propose_at().is_some_and(|at| at <= now);
        let Some(turn) = self.turn.take_if(|_| is_due) else { return };
        // The seal goes last, so that it fixes the rules and references that came with it.
        let mut transactions = Vec::from_iter(self.new_result(&turn).cloned().map(Transaction::Result));
        transactions.extend(self.pool.choose(&turn.transactions));
        if self.seal_at(&turn).is_some_and(|at| at <= now) {
            transactions.push(Transaction::Seal(self.sealing.seal(self.venue.table_layout())));
        }
        if self.clock.wants_set_back() && !turn.sets_back {
            transactions = vec![Transaction::SetBack];
        }
        let block = Arc::new(Block { time: now, transactions });
        self.last_life.note_proposed(&block);
        self.clearway.note_proposed(&block);
        self.trace_block(&block, [Step::SealProposed, Step::ResultProposed], out);
        out.push(Action::Report(Note::Reply(Reply::Proposed { ticket: turn.ticket, block })));
    }

    pub(crate) fn begin_vetting(&mut self, now: Time, ticket: u64, block: Arc<Block>, out: &mut Out) {
        self.catch_up.note_proposal();
        if let Some(nonce) = self.last_life.note_vetted() {
            out.push(Action::Send(self.colleagues(), Message::Ledger(LedgerMessage::Submit(nonce))));
        }
        if self.proposals.len() == OPEN_PROPOSALS {
            self.proposals.remove(0);
        }
        self.proposals.push(Proposal { ticket, block, seen: now, again_at: None });
    }

    pub(crate) fn shift_turns(&mut self, step: ClockStep) {
        step.shift(self.turn.as_mut().map(|turn| &mut turn.since));
        step.shift(self.proposals.iter_mut().map(|proposal| &mut proposal.seen));
    }

    pub(crate) fn vet_at(&self) -> Option<Time> {
        self.proposals.iter().filter_map(|proposal| proposal.again_at).min()
    }

    pub(crate) fn vet(&mut self, now: Time, out: &mut Out) {
        for mut proposal in std::mem::take(&mut self.proposals) {
            let sound = match self.judge(now, &proposal) {
                Judgement::Wait(again_at) => {
                    proposal.again_at = again_at;
                    self.proposals.push(proposal);
                    continue;
                }
                Judgement::Sound => true,
                Judgement::Unsound(reason) => {
                    tracing::warn!(reason, "refused a proposal");
                    false
                }
                // Were each validator to hold a receipt that the others lack, no seal would ever pass.
                Judgement::Censors(receipts) => {
                    tracing::info!(receipts = receipts.len(), "refused a seal that lacks receipts, and passed them on");
                    out.extend(
                        receipts.into_iter().map(|full| Action::Send(self.colleagues(), Message::Receipt(full))),
                    );
                    false
                }
            };
            out.push(Action::Report(Note::Reply(Reply::Vetted { ticket: proposal.ticket, sound })));
        }
    }

    fn judge(&self, now: Time, Proposal { block, seen, .. }: &Proposal) -> Judgement {
        // One that doubts its clock may have the time only from final blocks. It is then behind, and waits.
        let latest = *seen + if self.clock.doubt().is_zero() { AHEAD } else { AHEAD + BEHIND };
        if block.time > latest || (block.time < *seen - BEHIND - self.allowance && !self.may_be_old(block)) {
            return Judgement::Unsound("its time is far from this validator's clock");
        }
        if self.clock.is_disputed() && trades(block) {
            return Judgement::Unsound("it trades while this validator does not know the time");
        }
        if block.sets_back() && !self.clock.wants_set_back() {
            return Judgement::Unsound("it sets the ledger's time back, and this validator sees no need");
        }
        if self.is_stuffed(block) {
            return Judgement::Unsound("it holds more than a block may");
        }
        if self.lacks_final_blocks() {
            return Judgement::Wait(None);
        }
        let not_before = block.time - AHEAD.min(self.venue.genesis.terms.span(1) / 2);
        if now < not_before {
            return Judgement::Wait(Some(not_before));
        }
        match (seals(block).find(|seal| seal.slot >= self.sealing.slot()), self.ledger.schedule()) {
            (None, _) => Judgement::Sound,
            (Some(seal), Some(schedule)) if seal.slot == self.sealing.slot() && !self.attestations.hide_a_seal() => {
                self.sealing.judge(now, &schedule, *seen, seal.nodes())
            }
            // The block that makes this slot the next has not been executed and certified here, or does not exist.
            (Some(_), _) => Judgement::Wait(None),
        }
    }

    /// After an outage a leader may still [doubt its clock](crate::clock), and go by the ledger's time. Its block must
    /// not trade, or an order could fill long after its deadline. A leader that hears three nodes knows the time.
    pub(crate) fn may_be_old(&self, block: &Block) -> bool {
        block.time >= self.ledger.time() - BEHIND && !trades(block)
    }

    /// Whether a block holds more than an honest leader's ever could. Every node has to read it, valid or not.
    fn is_stuffed(&self, block: &Block) -> bool {
        let layout = self.venue.table_layout();
        let is_plausible = |Seal { packets, receipts, .. }: &Seal| {
            let mut differences = receipts.iter().map(|sealed| sealed.differences.len());
            packets.is_for(layout) && receipts.len() <= NODES && differences.all(|count| count <= layout.rows())
        };
        let fits = seals(block).count() <= 1
            && results(block).count() <= 1
            && seals(block).all(is_plausible)
            && results(block).all(|result| self.has_room_for(result))
            && pooled(block).map(weight).fold(0, usize::saturating_add) <= QUEUE_BYTES
            && pooled(block).filter_map(Transaction::false_proof).all(|it| Charge::new(&self.venue, it).is_ok());
        !fits
    }

    fn seal_at(&self, turn: &Turn) -> Option<Time> {
        let may_seal = !turn.seals.contains(&self.sealing.slot()) && !self.attestations.hide_a_seal();
        let schedule = self.ledger.schedule().filter(|_| may_seal && !self.clock.is_disputed())?;
        Some(self.sealing.due(&schedule, self.venue.table_layout()))
    }

    fn new_result(&self, turn: &Turn) -> Option<&SlotResult> {
        let result = self.tallies.complete().find(|result| !turn.results.contains(&result.claim.attempt));
        result.filter(|_| !self.clock.is_disputed())
    }
}
