//! Passing on transactions, blocks and proofs, for guests who do not call a validator or a node themselves.
//!
//! A transaction is checked before it is passed on, and each signer has an allowance of its own. So a flood through one
//! relay cannot crowd out the reference prices.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use qm_ledger::Rejection;
use qm_primitives::{ClockStep, Digest, Signed, Time};
use qm_protocol::{Action, FinalBlock, Grievance, LedgerMessage, Message, Peer, Reached, Transaction, ValidatorId};

use crate::guests::Guests;
use crate::relay::spend;
use crate::{Out, Relay};

const REFERENCES_PER_SLOT: u32 = 64;
const INSTRUCTIONS_PER_SLOT: u32 = 256;
const AUDITS_PER_SLOT: u32 = 16;
/// A maker sends one in every few slots, and a relay that was paused finds several at once.
const INDICATIONS_PER_SLOT: u32 = 4;
/// Of proofs, of evidence, of places to follow from, and of how far the validators have signed.
const REQUESTS_PER_SLOT: u32 = 16;
const MAX_FOLLOWERS: usize = 32;
const KEPT_BLOCK_BYTES: usize = 192 << 20;
const KEPT_BLOCKS: usize = 8192;
/// Followers that are behind share this many bytes in each step.
const FEED_BYTES: usize = 2 << 20;
const FEED_STEP: Duration = Duration::from_millis(40);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Signer {
    PriceSource,
    Custodian,
    Auditor,
    Maker(qm_market::MakerId),
    Witness,
}

#[derive(Default)]
pub(crate) struct Passing {
    /// How many transactions of each signer have been passed on in this slot.
    passed: BTreeMap<Signer, u32>,
    /// The link that each pending transaction came from. The follower bounds their number.
    submitters: BTreeMap<Digest, u64>,
    /// The latest blocks, and their sizes.
    blocks: VecDeque<(FinalBlock, usize)>,
    block_bytes: usize,
    /// The height of the block before those, while that would be kept.
    next_older: Option<u64>,
    jumped_to: u64,
    /// The height that each following link needs next.
    followers: BTreeMap<u64, u64>,
    /// The same for those that wait for a place.
    waiting: BTreeMap<u64, u64>,
    /// Those links, in their order.
    turns: VecDeque<u64>,
    /// The nonce with which each follower last asked how far the validators have signed, and who has answered.
    questions: BTreeMap<u64, (Digest, BTreeSet<Peer>)>,
    feed_at: Option<Time>,
    /// No feeding step comes sooner than this.
    fed_until: Time,
}

impl Passing {
    pub fn clock_set(&mut self, step: ClockStep) {
        step.shift(self.feed_at.iter_mut().chain([&mut self.fed_until]));
    }

    pub fn wake_at(&self) -> Option<Time> {
        self.feed_at
    }

    pub fn renew_allowances(&mut self) {
        self.passed.clear();
    }

    /// A relay cannot tell a stranger from an auditor, so while there are more followers than places they take turns.
    pub fn rotate_followers(&mut self, guests: &Guests) {
        if !self.waiting.is_empty() {
            self.turns.extend(self.followers.keys());
            self.waiting.append(&mut self.followers);
            self.waiting.retain(|&link, _| guests.get(link).is_some());
            self.turns.retain(|link| self.waiting.contains_key(link));
            self.fill_places();
        }
    }

    /// To ask again neither wins a link a place nor loses it its turn.
    fn follow(&mut self, link: u64, height: u64, guests: &Guests) {
        self.followers.retain(|&other, _| guests.get(other).is_some());
        if let Some(next) = self.followers.get_mut(&link) {
            *next = height;
        } else if self.waiting.insert(link, height).is_none() {
            self.turns.push_back(link);
        }
        self.fill_places();
    }

    fn fill_places(&mut self) {
        let free = (MAX_FOLLOWERS - self.followers.len()).min(self.turns.len());
        self.followers.extend(self.turns.drain(..free).filter_map(|link| self.waiting.remove_entry(&link)));
        self.feed_soon();
    }

    pub fn feed_soon(&mut self) {
        self.feed_at = Some(self.fed_until);
    }

    /// The ledger has jumped to this height.
    pub fn forget_blocks(&mut self, height: u64) {
        (self.blocks, self.block_bytes, self.next_older) = (VecDeque::new(), 0, Some(height));
        self.jumped_to = height;
        self.feed_soon();
    }

    /// Keeps blocks from before its first, which come newest first, for as long as there is room.
    pub fn keep_older(&mut self, blocks: Vec<FinalBlock>) {
        for block in blocks {
            let (height, bytes) = (block.certificate.header.height, borsh::object_length(&block).unwrap_or_default());
            let fits = self.block_bytes + bytes <= KEPT_BLOCK_BYTES && self.blocks.len() < KEPT_BLOCKS;
            self.next_older = self.next_older.filter(|&next| fits && next == height).map(|next| next - 1);
            if self.next_older.is_some() {
                self.blocks.push_front((block, bytes));
                self.block_bytes += bytes;
            }
        }
        self.feed_soon();
    }

    /// Whether a block is from before the jump, and may be kept.
    fn is_history(&self, height: u64) -> bool {
        self.jumped_to.checked_sub(height).is_some_and(|back| back < KEPT_BLOCKS as u64)
    }

    fn block(&self, height: u64) -> Option<&(FinalBlock, usize)> {
        let first = self.blocks.front()?.0.certificate.header.height;
        self.blocks.get(usize::try_from(height.checked_sub(first)?).ok()?)
    }
}

/// Whose a guest's transaction is, and how many that signer may send in a slot.
fn signer_of(transaction: &Transaction) -> Option<(Signer, u32)> {
    match transaction {
        Transaction::References(_) => Some((Signer::PriceSource, REFERENCES_PER_SLOT)),
        Transaction::Instruction { .. } => Some((Signer::Custodian, INSTRUCTIONS_PER_SLOT)),
        Transaction::Indication(signed) => Some((Signer::Maker(signed.body.maker), INDICATIONS_PER_SLOT)),
        Transaction::Audited(_) | Transaction::Countersignatures(_) => Some((Signer::Auditor, AUDITS_PER_SLOT)),
        Transaction::Sighting(_) => Some((Signer::Witness, AUDITS_PER_SLOT)),
        _ => None,
    }
}

fn answer(link: u64, message: LedgerMessage) -> Action<crate::Note> {
    Action::Send(vec![Peer::Guest(link)], Message::Ledger(message))
}

impl Relay {
    pub(crate) fn pass_on(
        &mut self,
        now: Time,
        link: u64,
        message: LedgerMessage,
        out: &mut Out,
    ) -> Result<(), Grievance> {
        match message {
            LedgerMessage::Submit(transaction) => self.submit(now, link, transaction, out),
            LedgerMessage::Follow(height) => {
                self.request(link)?;
                self.passing.follow(link, height.max(1), &self.guests);
                Ok(())
            }
            LedgerMessage::HowFar(nonce) if self.passing.followers.contains_key(&link) => {
                self.request(link)?;
                let Passing { questions, followers, .. } = &mut self.passing;
                questions.retain(|link, _| followers.contains_key(link));
                questions.insert(link, (nonce, BTreeSet::new()));
                out.push(self.tell_validators(message));
                Ok(())
            }
            LedgerMessage::HowFar(_) if self.passing.waiting.contains_key(&link) => self.request(link),
            _ => Err(Grievance::Unexpected),
        }
    }

    fn tell_validators(&self, message: LedgerMessage) -> Action<crate::Note> {
        let validators = (0..self.venue.genesis.validators.len() as u8).map(|id| Peer::Validator(ValidatorId(id)));
        Action::Send(validators.collect(), Message::Ledger(message))
    }

    /// Each validator has one answer to a question. The guest checks it.
    pub(crate) fn pass_answer(&mut self, from: Peer, reached: &Signed<Reached>, out: &mut Out) {
        for (&link, (nonce, answered)) in &mut self.passing.questions {
            if *nonce == reached.body.nonce && answered.insert(from) {
                out.push(answer(link, LedgerMessage::Reached(reached.clone())));
            }
        }
    }

    pub(crate) fn fetch(&mut self, link: u64, proof: Digest, out: &mut Out) -> Result<(), Grievance> {
        self.request(link)?;
        spend(&mut self.allowance.proofs)?;
        self.proofs.fetch(link, proof, out);
        Ok(())
    }

    fn request(&mut self, link: u64) -> Result<(), Grievance> {
        let requests = &mut self.guests.get_mut(link).ok_or(Grievance::Unexpected)?.spent.requests;
        *requests += 1;
        if *requests > REQUESTS_PER_SLOT { Err(Grievance::TooMuch) } else { Ok(()) }
    }

    fn submit(&mut self, now: Time, link: u64, transaction: Transaction, out: &mut Out) -> Result<(), Grievance> {
        if let Transaction::Evidence(..) = transaction {
            return self.submit_evidence(link, transaction, out);
        }
        let (signer, most) = signer_of(&transaction).ok_or(Grievance::Unexpected)?;
        let id = transaction.id();
        if self.follower.is_pending(&id) {
            // Its submitter may have called again.
            let gone = self.passing.submitters.get_mut(&id).filter(|first| self.guests.get(**first).is_none());
            gone.into_iter().for_each(|first| *first = link);
            return Ok(());
        }
        if self.passing.passed.get(&signer).is_some_and(|&passed| passed >= most) {
            out.push(answer(
                link,
                LedgerMessage::Rejected(id, format!("a relay takes at most {most} of these in a slot")),
            ));
            return Err(Grievance::TooMuch);
        }
        match self.follower.ledger().check(&transaction) {
            Ok(()) | Err(Rejection::Early(_)) => {
                *self.passing.passed.entry(signer).or_default() += 1;
                self.passing.submitters.insert(id, link);
                self.see_onto_ledger(now, transaction, out);
                Ok(())
            }
            // Most often the other relay was quicker.
            Err(Rejection::Obsolete(_)) => Ok(()),
            Err(Rejection::Invalid(why)) => {
                // A relay that is still reading the ledger may not know the account yet.
                if self.follower.is_caught_up(now) {
                    out.push(answer(link, LedgerMessage::Rejected(id, why)));
                }
                Err(Grievance::Transaction)
            }
        }
    }

    /// A relay can hold only so much while the ledger is stalled. It then lets go of the oldest transaction of the
    /// signer that has most waiting, and says so.
    pub(crate) fn see_onto_ledger(&mut self, now: Time, transaction: Transaction, out: &mut Out) {
        if let Some(dropped) = self.follower.make_room(signer_of) {
            let why = "the ledger has not taken it, and this relay can hold no more. It may still be applied";
            let link = self.passing.submitters.remove(&dropped);
            out.extend(link.map(|link| answer(link, LedgerMessage::Rejected(dropped, why.into()))));
        }
        self.follower.submit(now, transaction, out);
    }

    /// Evidence can be large, and checking it is left to the validators.
    fn submit_evidence(&mut self, link: u64, evidence: Transaction, out: &mut Out) -> Result<(), Grievance> {
        self.request(link)?;
        spend(&mut self.allowance.evidence)?;
        out.push(self.tell_validators(LedgerMessage::Submit(evidence)));
        Ok(())
    }

    /// A transaction is no longer pending.
    pub(crate) fn ended(&mut self, id: Digest, rejection: Option<Rejection>, out: &mut Out) {
        let told = self.passing.submitters.remove(&id).zip(rejection);
        out.extend(told.map(|(link, why)| answer(link, LedgerMessage::Rejected(id, why.to_string()))));
    }

    /// Keeps a block, and sends it to the followers that have all before it.
    pub(crate) fn pass_block(&mut self, block: FinalBlock, out: &mut Out) {
        let (passing, height) = (&mut self.passing, block.certificate.header.height);
        let mut at_tip = Vec::new();
        for (&link, next) in passing.followers.iter_mut().filter(|(_, next)| **next == height) {
            *next += 1;
            at_tip.push(Peer::Guest(link));
        }
        out.extend(
            (!at_tip.is_empty()).then(|| Action::Send(at_tip, Message::Ledger(LedgerMessage::Block(block.clone())))),
        );

        let bytes = borsh::object_length(&block).unwrap_or_default();
        passing.blocks.push_back((block, bytes));
        passing.block_bytes += bytes;
        while passing.block_bytes > KEPT_BLOCK_BYTES || passing.blocks.len() > KEPT_BLOCKS {
            passing.block_bytes -= passing.blocks.pop_front().map_or(0, |(_, bytes)| bytes);
            passing.next_older = None;
        }
    }

    /// Feeds the followers that are behind, the least behind first. One whose blocks are gone gets a snapshot, and one
    /// that needs history waits until all that is read, as the proofs that it will ask for are named in older blocks yet.
    pub(crate) fn feed_followers(&mut self, now: Time, out: &mut Out) {
        if self.passing.feed_at.take_if(|at| *at <= now).is_none() {
            return;
        }
        let (passing, mut sent) = (&mut self.passing, 0);
        let mut behind = Vec::from_iter(passing.followers.iter().map(|(&link, &next)| (next, link)));
        behind.sort_unstable();
        for (mut next, link) in behind.into_iter().rev() {
            if self.history.is_reading() && passing.is_history(next) {
                self.history.hurry();
                continue;
            }
            while sent < FEED_BYTES {
                let snapshot = self.follower.checkpoint().filter(|it| it.certificate.header.height >= next);
                let (height, bytes, message) = match (passing.block(next), snapshot) {
                    (Some((block, bytes)), _) => (next, *bytes, LedgerMessage::Block(block.clone())),
                    (None, Some(it)) => {
                        (it.certificate.header.height, it.state.bytes(), LedgerMessage::Snapshot(it.clone()))
                    }
                    (None, None) => break,
                };
                out.push(answer(link, message));
                (next, sent) = (height + 1, sent + bytes.max(FEED_BYTES / 64));
            }
            passing.followers.insert(link, next);
        }
        passing.fed_until = now + FEED_STEP * sent.div_ceil(FEED_BYTES).max(1) as u32;
        passing.feed_at = (sent >= FEED_BYTES).then_some(passing.fed_until);
    }
}
