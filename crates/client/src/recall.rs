//! Getting from an archive the slots that no relay has.
//!
//! 1. A relay says that it no longer keeps the client's next slot. The client asks its archives, and reports what they
//!    supply in order, as it would have.
//! 2. If that takes too long it goes on from where the relays can, so that it can trade. The slots in between become a
//!    **gap**. So do all those before its start, for an embedder that has no records, and each result whose
//!    fingerprints the relays did not supply.
//! 3. It goes on asking for its gaps, for as long as it has any, and reports each slot when it comes.
//! 4. A slot that comes without its fingerprints stays a gap until every archive has supplied it so. Otherwise one
//!    archive could hide a false proof that another has.
//!
//! **What it asks for, and when, does not depend on any order.** It asks for every slot that it lacks, for all its
//! accounts, at the send point. A worker checks each answer without unmasking anything, and the outcomes are read at the
//! next draft time, well clear of the freeze. An archive can only withhold, so the client asks them in turn.
//!
//! It asks for more of a gap while earlier answers are checked. One answer is read in each slot, and that sets the pace.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use qm_market::Slot;
use qm_primitives::{ClockStep, Time};
use qm_protocol::{
    Action, ArchiveId, Bulletin, CATCH_UP_SLOTS, Core, Epoch, Event, Message, Peer, RECALL_SLOTS, Recall, RelayId,
};
use qm_protocol::{Subject, ToArchive, ToClient, Urgency, Venue, Verdict, WorkerId};

use crate::client::report;
use crate::inbox::{Inbox, Places};
use crate::keys::{EpochKeys, Epochs, Wallet};
use crate::{Checked, Client, Gaps, Note, Out, Recalled, Recovered, RelayFault, Report, Trouble};

const CHECKER: WorkerId = WorkerId(u64::MAX - 1);
/// After this many slots without an answer the next archive is asked as well, and after this many the same one again.
const TURN_SLOTS: u32 = 3;
const ANSWER_SLOTS: u32 = 60;
/// How long it rests, once no archive has had anything for any gap.
const REST_SLOTS: u32 = 30;
/// An answer comes whole or not at all. So while it catches up it asks for this many slots at first, and then for as many
/// as it can expect in the time of so many.
const FIRST_SLOTS: u64 = 2 * CATCH_UP_SLOTS;
const EXPECTED_WITHIN_SLOTS: u64 = 6;
/// It asks for no gap while it has this many answers that it has not read.
const MAX_UNREAD: usize = 3;
/// No true answer has more.
const MAX_MESSAGES: usize = 12 * RECALL_SLOTS as usize;

/// The client's dealings with its archives.
#[derive(Default)]
pub(crate) struct Recalling {
    pub gaps: Gaps,
    /// Since when the relays have been believed that the next slot is gone.
    pub behind_since: Option<Time>,
    /// The slot to which it last skipped. A gap that only lacks fingerprints was not skipped.
    pub went_on_from: Option<Slot>,
    /// Those that are linked, and what each has been asked and has not answered.
    links: BTreeMap<ArchiveId, Option<(Range<Slot>, Time)>>,
    /// The slots of the gaps that each has supplied without their fingerprints. It is not asked for those again.
    denied: BTreeMap<ArchiveId, Gaps>,
    is_calling: bool,
    /// When it last asked for its next slots: the first of them, and the slot that it was sending for.
    last_asked: Option<(Slot, Slot)>,
    /// How many requests it has made, and how many since one last brought anything.
    turn: usize,
    fruitless: usize,
    /// It makes no request before this, unless an answer comes.
    ask_at: Time,
    /// What was asked for, for each answer that is being checked. Oldest first.
    checking: VecDeque<Range<Slot>>,
    /// The answers that wait to be read.
    checked: VecDeque<(Range<Slot>, ArchiveId, Vec<Past>)>,
}

/// An archive's answer, on its way to the client's worker or back from it.
pub struct RecallWork(Work);

enum Work {
    Check(ArchiveId, Range<Slot>, Vec<ToClient>),
    Checked(ArchiveId, Result<Vec<Past>, RelayFault>),
}

impl std::fmt::Debug for RecallWork {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("RecallWork(..)")
    }
}

/// What has been verified, in order of slot.
enum Past {
    Outage(Range<Slot>),
    Slot(Slot, Box<Inbox>, Option<Arc<EpochKeys>>),
}

impl Recalling {
    pub fn clock_set(&mut self, step: ClockStep) {
        step.shift(self.links.values_mut().flatten().map(|(_, asked)| asked));
        step.shift(self.behind_since.iter_mut().chain([&mut self.ask_at]));
    }

    pub fn new(gaps: Gaps) -> Self {
        Self { gaps, ..Self::default() }
    }

    pub fn link(&mut self, archive: ArchiveId, up: bool) {
        _ = if up { self.links.insert(archive, None) } else { self.links.remove(&archive) };
    }

    pub fn has_link(&self) -> bool {
        !self.links.is_empty()
    }

    /// Passes an answer to the worker, if one was due.
    pub fn hear(&mut self, archive: ArchiveId, answer: Vec<ToClient>, out: &mut Out) {
        if let Some((slots, _)) = self.links.get_mut(&archive).and_then(Option::take) {
            self.checking.push_back(slots.clone());
            self.ask_at = Time(0);
            out.push(Action::Tell(CHECKER, Note::Recall(RecallWork(Work::Check(archive, slots, answer)))));
        }
    }

    pub fn take_checked(&mut self, RecallWork(work): RecallWork, out: &mut Out) {
        let Work::Checked(archive, checked) = work else { return };
        let Some(asked) = self.checking.pop_front() else { return };
        match checked {
            Ok(past) => self.checked.push_back((asked, archive, past)),
            Err(fault) => out.push(report(Report::Trouble(Trouble::Archive { archive, fault }))),
        }
    }

    /// The slots that each unread answer should have.
    fn unread(&self) -> impl Iterator<Item = Range<Slot>> {
        let asked = self.checking.iter().chain(self.checked.iter().map(|(asked, ..)| asked));
        asked.map(|asked| asked.start..asked.end.min(Slot(asked.start.0 + RECALL_SLOTS)))
    }

    /// The gaps, less what this archive has denied, and what is about to be read.
    fn wanted_of(&self, archive: ArchiveId) -> Gaps {
        let mut wanted = self.gaps.clone();
        self.denied.get(&archive).into_iter().flat_map(Gaps::ranges).for_each(|slots| _ = wanted.remove(slots));
        self.unread().for_each(|slots| _ = wanted.remove(&slots));
        wanted
    }

    /// Notes that an archive has supplied a slot without its fingerprints, and gives how many now have.
    fn deny(&mut self, archive: ArchiveId, slot: Slot) -> usize {
        self.denied.entry(archive).or_default().insert(slot..slot.next());
        self.fruitless = 0;
        self.denied.values().filter(|denied| denied.contains(slot)).count()
    }

    /// The first of the slots that the client is behind by.
    fn next_to_ask_for(&mut self, Range { start, end }: Range<Slot>) -> Range<Slot> {
        let pace = |(from, at): (Slot, Slot)| (start.0 - from.0) * EXPECTED_WITHIN_SLOTS / (end.0 - at.0).max(1);
        let count = self.last_asked.replace((start, end)).map_or(0, pace).max(FIRST_SLOTS);
        start..end.min(Slot(start.0 + count))
    }

    /// Turn about, the end of the latest gap, which matters most to a client that has lost its disk, and each gap from its
    /// start, which is where one that was away had its last orders.
    fn gap_to_ask_for(&self, archive: ArchiveId, round: usize) -> Option<Range<Slot>> {
        let wanted = self.wanted_of(archive);
        let (gaps, latest) = (wanted.ranges(), wanted.ranges().last()?);
        Some(if round.is_multiple_of(2) {
            Slot(latest.end.0.saturating_sub(RECALL_SLOTS)).max(latest.start)..latest.end
        } else {
            gaps[round / 2 % gaps.len()].clone()
        })
    }
}

impl Client {
    pub(crate) fn start_recalling(&self, out: &mut Out) {
        if !self.config.archives.is_empty() {
            let checker = Checker {
                places: Subject::ALL.map(|subject| Places::new(&self.venue, &self.wallet, subject)),
                venue: self.venue.clone(),
                wallet: self.wallet.clone(),
                keys: BTreeMap::new(),
            };
            out.push(Action::Spawn(CHECKER, Urgency::Background, Box::new(checker)));
        }
    }

    /// Adds to what leaves at the send point. It has links to its archives only while it lacks something.
    pub(crate) fn ask_archives(&mut self, now: Time, out: &mut Out) {
        let (recalling, terms) = (&mut self.recalling, &self.venue.genesis.terms);
        // Relays are slower, so once it has begun to catch up from its archives it does so until it is near the present.
        let is_far_back = self.next.0 + FIRST_SLOTS < self.outbox.slot().0 && recalling.last_asked.is_some();
        let is_behind = is_far_back || self.relays.values().any(|state| state.kept_from.is_some());
        recalling.last_asked.take_if(|_| !is_behind);
        let lacks = is_behind || !recalling.gaps.ranges().is_empty();
        if std::mem::replace(&mut recalling.is_calling, lacks) != lacks {
            for (id, endpoint) in (0..=u8::MAX).zip(&self.config.archives) {
                let peer = Peer::Archive(ArchiveId(id));
                out.push(Action::Know { peer, endpoint: endpoint.clone(), dial: lacks });
                out.extend((!lacks).then_some(Action::Hangup(peer)));
            }
        }
        let is_free =
            |asked: &Option<(_, Time)>| asked.as_ref().is_none_or(|(_, at)| *at + terms.allowance(ANSWER_SLOTS) < now);
        let mut free = Vec::from_iter(recalling.links.iter().filter(|(_, asked)| is_free(asked)).map(|(&id, _)| id));
        free.retain(|&archive| is_behind || recalling.wanted_of(archive).count() > 0);
        // Which slots are next is known only once all has been read.
        let is_busy = recalling.unread().count() >= if is_behind { 1 } else { MAX_UNREAD };
        if free.is_empty() || now < recalling.ask_at || is_busy {
            return;
        }
        // A relay that only claims to lack the next slot must not keep the gaps from their turn.
        let (archive, round) = (free[recalling.turn % free.len()], recalling.turn / free.len());
        let is_turn_of_next = is_behind && (recalling.behind_since.is_some() || round.is_multiple_of(2));
        let gap =
            recalling.gap_to_ask_for(archive, if is_behind { round / 2 } else { round }).filter(|_| !is_turn_of_next);
        if gap.is_none() && !is_behind {
            return;
        }
        if recalling.fruitless > 2 * self.config.archives.len() * (recalling.gaps.ranges().len() + 1) {
            (recalling.fruitless, recalling.ask_at) = (0, now + terms.allowance(REST_SLOTS));
            return;
        }
        (recalling.turn, recalling.fruitless) = (recalling.turn + 1, recalling.fruitless + 1);
        recalling.ask_at = now + terms.allowance(TURN_SLOTS);
        let slots = gap.unwrap_or_else(|| recalling.next_to_ask_for(self.next..self.outbox.slot()));
        recalling.links.insert(archive, Some((slots.clone(), now)));
        let request = Recall { slots, accounts: self.wallet.accounts.clone() };
        out.push(Action::Send(vec![Peer::Archive(archive)], Message::ToArchive(ToArchive::Recall(request))));
    }

    /// Reads and reports the oldest answer that has been checked. More at once might last until the freeze.
    pub(crate) fn read_recalled(&mut self, now: Time, out: &mut Out) {
        let Some((_, archive, answer)) = self.recalling.checked.pop_front() else { return };
        let (mut batch, lacked) = (Recovered::default(), (self.next, self.recalling.gaps.count()));
        let flush = |batch: &mut Recovered, out: &mut Out| {
            if !batch.slots.is_empty() || !batch.void.is_empty() {
                out.push(report(Report::Recovered(Arc::new(std::mem::take(batch)))));
            }
        };
        if let Some(last) = answer.iter().rev().find_map(|past| self.of_an_earlier_key(past)) {
            self.recalling.gaps.remove(&(Slot(0)..last.next()));
            out.push(report(Report::EarlierKey(last.next())));
        }
        for past in answer {
            match past {
                Past::Outage(slots) => {
                    batch.void.extend(self.recalling.gaps.remove(&slots));
                    if slots.contains(&self.next) {
                        flush(&mut batch, out);
                        self.outages.insert(slots.start, slots.end);
                        self.deliver(now, out);
                    }
                }
                Past::Slot(slot, mut inbox, keys) if slot == self.next || self.recalling.gaps.contains(slot) => {
                    let Some(reading) = self.reading_of(slot, &inbox, keys.as_ref()) else { continue };
                    let ((settled, alarms), lives) = (reading.read(now), reading.lives());
                    if self.awaits_bound() && reading.holds_only_others() && self.doubts_the_time(slot) {
                        continue;
                    }
                    self.note_lives(&lives);
                    self.note_retired(&settled);
                    inbox.wronged.extend(alarms.iter().filter_map(Trouble::alarm).map(|(_, account)| account));
                    let proof = keys.map(|keys| match self.mismatches(&inbox, &keys) {
                        None if self.recalling.deny(archive, slot) < self.config.archives.len() => Checked::Pending,
                        None => Checked::Unchecked,
                        Some(wrong) if wrong.is_empty() => Checked::Proved,
                        Some(wrong) => Checked::Mismatch(wrong),
                    });
                    batch.void.extend(self.recalling.gaps.remove(&self.before_admission(slot, &settled.verdict)));
                    let alone = slot..slot.next();
                    if proof == Some(Checked::Pending) {
                        self.recalling.gaps.insert(alone);
                    } else {
                        self.recalling.gaps.remove(&alone);
                        self.recalling.denied.values_mut().for_each(|denied| _ = denied.remove(&alone));
                    }
                    batch.slots.push(Recalled { settled, lives, alarms, proof });
                    if slot == self.next {
                        self.overtake(slot, out);
                        self.move_on(slot.next(), out);
                    }
                }
                Past::Slot(..) => {}
            }
        }
        flush(&mut batch, out);
        if lacked != (self.next, self.recalling.gaps.count()) {
            self.recalling.fruitless = 0;
            self.deliver(now, out);
        }
    }

    /// Its slot, if it is a result from before the epoch of this client's keys.
    fn of_an_earlier_key(&self, past: &Past) -> Option<Slot> {
        let (Past::Slot(slot, inbox, _), Some((first_epoch, _))) = (past, self.config.tenure) else { return None };
        matches!(inbox.verdict, Some(Verdict::Result { epoch, .. }) if epoch < first_epoch).then_some(*slot)
    }

    /// The slots in which this result shows that none of the accounts took part. A roster is fixed when its slot's stock is
    /// made, which is not always in order of slot. A spare sheet can be of any age.
    fn before_admission(&self, slot: Slot, verdict: &Verdict) -> Range<Slot> {
        let is_absent = matches!(*verdict, Verdict::Result { pad, roster, .. } if !pad.is_spare() && self.taking_part(roster).next().is_none());
        let margin = 2 * u64::from(self.venue.genesis.terms.assured_slots());
        Slot(0)..Slot(if is_absent { slot.0.saturating_sub(margin) } else { 0 })
    }
}

/// The worker that verifies an archive's answers, as the client does a relay's messages.
struct Checker {
    venue: Arc<Venue>,
    wallet: Arc<Wallet>,
    places: [Places; Subject::ALL.len()],
    /// Those of the last answer's committees.
    keys: BTreeMap<Epoch, Arc<EpochKeys>>,
}

impl Checker {
    fn check(&mut self, asked: &Range<Slot>, answer: Vec<ToClient>) -> Result<Vec<Past>, RelayFault> {
        if answer.len() > MAX_MESSAGES {
            return Err(RelayFault::Unexpected);
        }
        let (mut epochs, mut inboxes, mut past) = (Epochs::default(), BTreeMap::<Slot, Inbox>::new(), BTreeMap::new());
        for message in &answer {
            let ToClient::Certificate(certificate) = message else { continue };
            for bulletin in &certificate.verify(&self.venue).map_err(|_| RelayFault::Certificate)?.bulletins {
                match *bulletin {
                    Bulletin::Committee(ref committee) => epochs.learn(committee),
                    Bulletin::Skipped(ref slots) => _ = past.insert(slots.start, Past::Outage(slots.clone())),
                    Bulletin::Verdict(slot, ref verdict) if asked.contains(&slot) => {
                        let inbox = inboxes.entry(slot).or_default();
                        (inbox.verdict, inbox.set_back) = (Some(verdict.clone()), Some(certificate.header.set_back));
                    }
                    Bulletin::Proved { slot, ref commitments, .. } if asked.contains(&slot) => {
                        inboxes.entry(slot).or_default().commitments = Some(**commitments);
                    }
                    _ => {}
                }
            }
        }

        // An inbox tells its sources apart, and here there is only one.
        let source = RelayId(0);
        for message in answer {
            match message {
                ToClient::Receipts(slot, receipts) => {
                    let Some(inbox) = inboxes.get_mut(&slot) else { continue };
                    // A block may hold a false seal beside the true one. A receipt only adds to a count.
                    receipts.iter().for_each(|receipt| _ = inbox.take_receipt(&self.venue, &epochs, slot, receipt));
                }
                ToClient::Openings(openings) => {
                    let Some(inbox) = inboxes.get_mut(&openings.slot) else { continue };
                    inbox.take_openings(source, &self.wallet, &self.places[openings.subject as usize], &openings)?;
                }
                ToClient::Nonces(slot, nonces) => {
                    let Some(inbox) = inboxes.get_mut(&slot) else { continue };
                    inbox.offer_nonces(source, nonces);
                    if !inbox.check_nonces(&epochs).is_empty() {
                        return Err(RelayFault::Nonces);
                    }
                }
                _ => {}
            }
        }

        self.keys.retain(|&epoch, _| epochs.committee(epoch).is_some());
        for (slot, inbox) in inboxes {
            let keys = match inbox.verdict {
                Some(Verdict::Result { epoch, .. }) if inbox.nonces.is_some() => self.keys_of(&epochs, epoch),
                _ => None,
            };
            past.insert(slot, Past::Slot(slot, Box::new(inbox), keys));
        }
        Ok(past.into_values().collect())
    }

    fn keys_of(&mut self, epochs: &Epochs, epoch: Epoch) -> Option<Arc<EpochKeys>> {
        if !self.keys.contains_key(&epoch) {
            let keys = EpochKeys::new(&self.venue, &self.wallet, epochs.committee(epoch)?.clone()).ok()?;
            self.keys.insert(epoch, Arc::new(keys));
        }
        self.keys.get(&epoch).cloned()
    }
}

impl Core for Checker {
    type Note = Note;

    fn handle(&mut self, _: Time, event: Event<Note>, out: &mut Out) {
        if let Event::Note(Note::Recall(RecallWork(Work::Check(archive, asked, answer)))) = event {
            out.push(Action::Report(Note::Recall(RecallWork(Work::Checked(archive, self.check(&asked, answer))))));
        }
    }

    fn wake_at(&self) -> Option<Time> {
        None
    }

    fn name(&self) -> &'static str {
        "recall"
    }
}
