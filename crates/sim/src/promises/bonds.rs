//! A node that lies or equivocates loses its bond, and one that goes silent loses some. No honest node is slashed for a
//! slow link, or for gaps under five tolerances. Silence never ends the venue.

use std::collections::BTreeSet;
use std::ops::Range;

use qm_market::Slot;
use qm_mpc::{Crew, JobId, Mode};
use qm_primitives::{FULL_CREW, NodeId, NodeSet, SMALL_CREW};
use qm_protocol::{Bulletin, Epoch, Evidence, Ground, Job, Offence, Says, Slashing, Transaction, WrongResult};

use super::promise;
use crate::adversary::Misbehaviour;
use crate::{Broken, Fault, Harm, Record, Role};

/// A gap costs a tenth of the bond, and at most another for each of these.
const ANOTHER_TENTH_MS: u64 = 360_000;
/// A node that quits the runs of more than half of this many tolerances, and does not rest, is fined.
const WINDOW_TOLERANCES: u64 = 60;
/// A server dials a lost link again this often.
const REDIAL_MS: u64 = 100;
/// A header is demanded within three slots of its run's end, and the answer takes less than one more.
const ANSWERED_SLOTS: u64 = 4;
/// A node that is still running has a debt this soon after it has left work undone.
const OWED_WITHIN_SLOTS: u64 = 3;

pub(super) fn holder(record: &Record, epoch: Epoch, seat: NodeId) -> Role {
    let is_new = epoch > Epoch(0) && record.plan.new_epoch.is_some_and(|(_, seats)| seats.contains(seat));
    if is_new { Role::Newcomer(seat) } else { Role::Node(seat) }
}

fn offender(record: &Record, slashing: &Slashing) -> Role {
    holder(record, slashing.epoch, slashing.node)
}

/// Whether a block in these milliseconds has a receipt or an answer from its seat.
fn was_heard(record: &Record, role: Role, ms: Range<u64>) -> bool {
    let (Role::Node(seat) | Role::Newcomer(seat) | Role::Standby(seat)) = role else { return false };
    let blocks = record.blocks.iter().filter(|(_, header)| ms.contains(&record.ms(header.time)));
    blocks.flat_map(|(block, _)| &block.transactions).any(|transaction| match transaction {
        Transaction::Seal(seal) => seal.nodes().contains(seat),
        Transaction::LateReceipt(receipt) => receipt.body.node == seat,
        Transaction::Notice(notice) => notice.body.node == seat && matches!(notice.body.says, Says::Answer(..)),
        _ => false,
    })
}

/// When it was silent, in milliseconds. Two faults are one gap if it had no time to call again between them, and was not heard.
fn gaps(record: &Record, role: Role) -> Vec<Range<u64>> {
    let mut faults = Vec::from_iter(record.plan.faults_of(role).filter(|fault| fault.harm.silences()));
    faults.sort_by_key(|fault| fault.ms.start);
    let mut gaps: Vec<Range<u64>> = Vec::new();
    for Fault { ms, .. } in faults {
        // What it sent in between may reach the ledger just after the second fault has begun.
        let is_unbroken = |last: &Range<u64>| {
            ms.start <= last.end
                || ms.start < last.end + REDIAL_MS && !was_heard(record, role, last.end..ms.start + REDIAL_MS)
        };
        match gaps.last_mut() {
            Some(last) if is_unbroken(last) => last.end = last.end.max(ms.end),
            _ => gaps.push(ms.clone()),
        }
    }
    gaps
}

fn longest_gap_slots(record: &Record, role: Role) -> u64 {
    gaps(record, role).iter().map(|gap| (gap.end - gap.start) / record.plan.slot_ms).max().unwrap_or(0)
}

fn tolerance(record: &Record) -> u64 {
    record.ledger.venue().genesis.terms.tolerance_slots.into()
}

/// A gap that is shorter than this costs nothing, and one of two beats more is fined.
fn free_slots(record: &Record) -> u64 {
    5 * tolerance(record)
}

/// When each beat among these slots was sealed, in milliseconds from the close of slot 0. A beat is a seal with three
/// receipts, and the first such in its slot's length of time: a ledger that catches up was not there to be heard meanwhile.
fn beats(record: &Record, slots: Range<u64>) -> Vec<u64> {
    let heard = record.slots.values().filter(|it| it.receipts.len() >= SMALL_CREW);
    let mut seals = Vec::from_iter(heard.map(|it| (it.slot.0, record.ms(it.sealed))));
    seals.dedup_by_key(|(_, ms)| *ms / record.plan.slot_ms);
    seals.into_iter().filter(|(slot, _)| slots.contains(slot)).map(|(_, ms)| ms).collect()
}

/// The stretches of these slots that have no outage of the ledger in them. The count of a gap starts again in each.
fn between_outages(record: &Record, slots: Range<u64>) -> Vec<Range<u64>> {
    let bulletins = record.blocks.iter().flat_map(|(_, header)| &header.bulletins);
    let outages = bulletins.filter_map(|it| if let Bulletin::Skipped(slots) = it { Some(slots.end.0) } else { None });
    let inner = outages.filter(|end| slots.contains(end));
    let bounds = Vec::from_iter([slots.start].into_iter().chain(inner).chain([slots.end]));
    bounds.windows(2).map(|pair| pair[0]..pair[1]).collect()
}

/// The greatest age, in beats, of any debt that the ledger held against it. A call counts only until it misses a seal.
fn oldest_debt(record: &Record, role: Role) -> u64 {
    let gaps = record.longest_gaps.iter().filter(|&(&(epoch, seat), _)| holder(record, epoch, seat) == role);
    let calls = record.unanswered.iter().filter(|&(&(epoch, seat, _), _)| holder(record, epoch, seat) == role);
    let ages = calls.map(|(&(_, seat, called), &last)| {
        let mut seals = record.slots.range(called.next()..).take_while(|&(&slot, _)| slot <= last);
        let missed = seals.find(|(_, it)| it.receipts.len() >= SMALL_CREW && !it.receipts.contains(seat));
        beats(record, called.0 + 1..missed.map_or(last.0 + 1, |(slot, _)| slot.0)).len() as u64
    });
    gaps.map(|(_, &beats)| beats).chain(ages).max().unwrap_or(0)
}

/// The slots in which full crews finished runs without this member, which had quit and was still at it when asked why.
fn runs_quit(record: &Record, fault: &Fault) -> BTreeSet<u64> {
    let (Harm::Misbehave(Misbehaviour::Quit), Role::Node(seat)) = (fault.harm, fault.role) else {
        return BTreeSet::new();
    };
    let runs = record.runs.range(Slot(fault.ms.start / record.plan.slot_ms + 1)..);
    let own = runs.filter(|(_, (run, _))| run.crew.mode == Mode::Vouched && run.crew.members.contains(seat));
    let finished = own.map(|(slot, _)| record.finished_in[slot].0);
    finished.filter(|slot| slot + ANSWERED_SLOTS + 1 < fault.ms.end / record.plan.slot_ms).collect()
}

/// A node that gives its receipts is silent from the end of the first job that it has left to others: one that failed
/// for want of it, or a run that was finished without it, if it is in every seal until the call is due. One that also
/// answers every call is only absent, and pays once that is so of more than half of a window's slots, and it has not rested.
/// A debt counts once it is two beats older than `free_slots`.
fn is_plain_silence(record: &Record, fault: &Fault, free_slots: u64) -> bool {
    let (first, end) = (fault.ms.start / record.plan.slot_ms, fault.ms.end / record.plan.slot_ms);
    let is_overdue = |owed_from: u64| {
        between_outages(record, owed_from..end).into_iter().any(|slots| {
            beats(record, slots).into_iter().filter(|ms| *ms < fault.ms.end).count() as u64 >= free_slots + 2
        })
    };
    let is_long = |from: u64| is_overdue(from + OWED_WITHIN_SLOTS);
    match (fault.harm, fault.role) {
        (Harm::Misbehave(Misbehaviour::Shirk), Role::Node(seat)) => {
            let is_long = |from: u64| {
                let due = beats(record, from + OWED_WITHIN_SLOTS..end).get(free_slots as usize + 1).copied();
                let heard = record.slots.range(Slot(from)..).filter(|(_, it)| it.receipts.len() >= SMALL_CREW);
                let mut meanwhile = heard.filter(|(_, it)| Some(record.ms(it.sealed)) <= due);
                is_long(from) && meanwhile.all(|(_, it)| it.receipts.contains(seat))
            };
            let is_in_time = |slot| record.finished_in.get(slot).is_some_and(|finished| is_long(finished.0));
            let mut runs = record.runs.iter().filter(|(slot, _)| first <= slot.0 && is_in_time(*slot));
            let stalled = |(ended, by): &(Slot, NodeSet)| by.contains(seat) && first < ended.0 && is_long(ended.0);
            runs.any(|(_, (attempt, _))| attempt.crew.mode == Mode::Vouched && attempt.crew.members.contains(seat))
                || record.stalls.values().any(stalled)
        }
        (Harm::Misbehave(Misbehaviour::Quit), _) => {
            let (quit, window) = (runs_quit(record, fault), WINDOW_TOLERANCES * tolerance(record));
            quit.iter().any(|&from| quit.range(from..from + window).count() as u64 > window / 2)
        }
        // A validator that is cut off with it may bring back some of its receipts.
        (Harm::Kill(_) | Harm::Pause | Harm::Partition(_), Role::Node(seat)) => {
            is_overdue(first.max(record.last_heard(seat, fault.ms.end).0) + 1)
        }
        (harm, _) => harm.silences() && is_long(first),
    }
}

/// Whether the message that an adversary falsifies left it at all.
fn sent(record: &Record, messages: &BTreeSet<(Role, Slot)>, fault: &Fault) -> bool {
    messages.iter().any(|(from, slot)| *from == fault.role && fault.slots(record.plan.slot_ms).contains(slot))
}

/// Whether it voted on an attempt beside four honest nodes.
fn is_outvoted(record: &Record, fault: &Fault) -> bool {
    record.voters.iter().any(|((slot, _), voters)| {
        let honest = voters.iter().filter(|&&role| !record.plan.is_corrupt(role)).count();
        fault.slots(record.plan.slot_ms).contains(slot)
            && voters.contains(&fault.role)
            && honest >= WrongResult::WITNESSES
    })
}

/// Whether it lied in a triple's run beside two members that nothing befell, and that so keep what it signed.
fn has_sneaked(record: &Record, fault: &Fault) -> bool {
    let is_sound = |role| role == fault.role || record.plan.faults_of(role).next().is_none();
    let is_witnessed = |crew: Crew| crew.mode == Mode::Whole && crew.members.iter().map(Role::Node).all(is_sound);
    let mut runs = record
        .attempts
        .values()
        .filter(|run| is_witnessed(run.crew) && fault.slots(record.plan.slot_ms).contains(&run.slot));
    fault.harm == Harm::Misbehave(Misbehaviour::Sneak)
        && runs.any(|run| record.shared.contains_key(&(fault.role, run.job)))
}

/// Whether a tampered node got far enough in some run for others to see that it was wrong. Three shares always fit, so
/// in a triple that is at the end. One that stops sooner needs [`witnesses`].
fn has_run_tampered(record: &Record, fault: &Fault) -> bool {
    let Harm::Tamper(how) = fault.harm else { return false };
    let (_, first_wrong) = how.circuit(record.ledger.venue());
    let shown_in = |mode| if mode == Mode::Vouched { first_wrong } else { record.ledger.venue().circuit().rounds - 1 };
    record.attempts.values().any(|run| {
        record.shared.get(&(fault.role, run.job)).is_some_and(|rounds| rounds.len() > shown_in(run.crew.mode))
    })
}

/// Those who took part in the round in which `liar` signed something false, and that nothing befell from that job on, if
/// they are enough to convict it: four of a full crew, five if its booking was dropped, or all of a whole one.
fn witnesses(record: &Record, liar: NodeId, job: JobId, round: u32) -> Option<NodeSet> {
    let work = record.jobs.get(&job).map(|history| &history.work);
    let Job { opened, crew, .. } =
        work.map(|it| it.job.clone()).or_else(|| Some(record.bookings.get(&job)?.as_job()))?;
    let replaced = record.plan.new_epoch.map_or(NodeSet::EMPTY, |(_, seats)| seats);
    let is_sound = |&node: &NodeId| {
        let is_over = |fault: &Fault| fault.ms.end <= record.ms(opened);
        !record.plan.is_corrupt(Role::Node(node)) && record.plan.faults_of(Role::Node(node)).all(is_over)
    };
    let sound: NodeSet = (*record.signers.get(&(job, round))? - replaced).iter().filter(is_sound).collect();
    let are_enough = match work {
        Some(_) if crew.mode == Mode::Whole => sound.covers(crew.members - liar.into()),
        Some(_) => sound.len() >= FULL_CREW - 1,
        None => sound.len() >= FULL_CREW,
    };
    are_enough.then_some(sound)
}

/// Whether it signed even one false header before [`witnesses`], however briefly it lied and whoever else was down.
fn has_lied_openly(record: &Record, fault: &Fault, ledger_stalls: bool) -> bool {
    let Role::Node(seat) = fault.role else { return false };
    let lies = record.lies.iter().filter(|(liar, ..)| *liar == seat);
    let mut heard = lies.filter_map(|&(_, job, round)| witnesses(record, seat, job, round));
    match fault.harm {
        Harm::Tamper(how) => {
            let (_, first_wrong) = how.circuit(record.ledger.venue());
            record.attempts.keys().any(|&job| {
                let round = record.shared.get(&(fault.role, job)).and_then(|rounds| rounds.iter().nth(first_wrong));
                round.is_some_and(|&round| witnesses(record, seat, job, round).is_some())
            })
        }
        // It tells those in even seats the truth.
        Harm::Misbehave(Misbehaviour::TwoFaced) => heard.any(|nodes| nodes.iter().any(|node| node.index() % 2 == 1)),
        // It tells only the validators, and only once.
        Harm::Misbehave(Misbehaviour::Procrastinate(_)) => !ledger_stalls && heard.next().is_some(),
        // A known issue: four witnesses are too few for a sheet.
        Harm::Misbehave(Misbehaviour::LieOnSheet) => heard.any(|nodes| nodes.len() >= FULL_CREW),
        Harm::Misbehave(how) => !how.offences().is_empty() && heard.next().is_some(),
        _ => false,
    }
}

/// Whether it signed two receipts, two results or a wrong one, even once, where the validators could compare them.
fn has_misled_validators(record: &Record, fault: &Fault) -> bool {
    match (fault.harm, fault.role) {
        (Harm::Misbehave(Misbehaviour::Equivocate), Role::Node(seat)) => {
            record.slots.range(fault.slots(record.plan.slot_ms)).any(|(_, sealed)| sealed.receipts.contains(seat))
        }
        (Harm::Misbehave(Misbehaviour::VoteTwice), _) => sent(record, &record.voted, fault),
        (Harm::Misbehave(Misbehaviour::VoteWrongly), _) => is_outvoted(record, fault),
        _ => false,
    }
}

/// Whether the evidence is two headers for a round of a run in which the node had sent shares from a tampered program,
/// from the first round that it gets wrong on. With its own program back, it signs the true ones in an inquiry.
fn has_recanted(record: &Record, fault: &Fault, slashing: &Slashing) -> bool {
    let Harm::Tamper(how) = fault.harm else { return false };
    let (_, first_wrong) = how.circuit(record.ledger.venue());
    record.blocks.iter().flat_map(|(block, _)| &block.transactions).any(|transaction| {
        if let Transaction::Evidence(epoch, evidence @ Evidence::Engine(engine)) = transaction
            && let qm_mpc::Evidence::TwoHeaders(both) = &**engine
            && slashing.ground == Ground::Evidence(evidence.id(*epoch))
            && let Some(rounds) = record.shared.get(&(fault.role, both[0].body.job))
        {
            return rounds.iter().skip(first_wrong).any(|&round| round == both[0].body.round);
        }
        false
    })
}

pub fn only_offenders_are_slashed(record: &Record, broken: &mut Vec<Broken>) {
    for slashing in &record.slashings {
        let role = offender(record, slashing);
        let did_it = |harm| match harm {
            Harm::Misbehave(how) => how.offences().contains(&slashing.offence),
            harm => matches!((harm, slashing.offence), (Harm::Tamper(_), Offence::WrongShare | Offence::WrongResult)),
        };
        let is_guilty =
            record.plan.faults_of(role).any(|fault| did_it(fault.harm) || has_recanted(record, fault, slashing))
                || slashing.offence == Offence::Silence && longest_gap_slots(record, role) >= free_slots(record);
        promise!(broken, "no honest node is slashed", is_guilty, "{slashing:?}");
    }
}

/// Four of the five tolerances are for handshakes, back-offs and slow disks, and the simulator has none of those. So a
/// debt outlasts one tolerance just if its node's gap does, which shows also in a run that is too short for a fine.
pub fn debts_are_as_old_as_gaps(record: &Record, broken: &mut Vec<Broken>) {
    let tolerance = tolerance(record);
    for role in NodeId::all().flat_map(|seat| [Role::Node(seat), Role::Newcomer(seat)]) {
        let (age, mut faults) = (oldest_debt(record, role), record.plan.faults_of(role));
        if age >= tolerance + 2 {
            let was_away = longest_gap_slots(record, role) >= tolerance;
            promise!(broken, "an honest node is heard in time", was_away, "{role:?} had a debt for {age} beats");
        } else {
            let quits = |fault: &Fault| fault.harm == Harm::Misbehave(Misbehaviour::Quit);
            let is_silent = faults.any(|fault| !quits(fault) && is_plain_silence(record, fault, tolerance));
            let has_lied =
                record.slashings.iter().any(|it| offender(record, it) == role && it.offence != Offence::Silence);
            promise!(broken, "silence is counted", !is_silent || has_lied, "{role:?} had a debt for only {age} beats");
        }
    }
}

pub fn silence_never_ends_the_venue(record: &Record, broken: &mut Vec<Broken>) {
    const LIMITED: &str = "silence costs only so much";
    let (plan, bond) = (&record.plan, record.ledger.venue().genesis.terms.bond);
    for seat in NodeId::all() {
        let own = record.slashings.iter().filter(|slashing| offender(record, slashing) == Role::Node(seat));
        let (mut fines, lies): (Vec<_>, Vec<_>) = own.partition(|slashing| slashing.offence == Offence::Silence);
        let gaps = gaps(record, Role::Node(seat)).into_iter();
        if let Some((slot, _)) = plan.new_epoch.filter(|(_, replaced)| replaced.contains(seat)) {
            // One that is silent until it is replaced loses the rest.
            let stayed_silent = gaps.clone().any(|gap| gap.end + 2 * record.plan.slot_ms >= slot * record.plan.slot_ms);
            fines.pop_if(|last| stayed_silent && last.amount >= bond / 2);
        } else {
            let has_seat = record.ledger.latest_epoch().members().contains(seat);
            promise!(
                broken,
                "only a lie or an equivocation ejects",
                has_seat || !lies.is_empty(),
                "{seat} was ejected"
            );
        }
        let is_counted = |gap: &Range<u64>| {
            beats(record, gap.start / record.plan.slot_ms..gap.end / record.plan.slot_ms + 1).len() as u64 + 1
                >= free_slots(record)
        };
        let cost = |gap: Range<u64>| if is_counted(&gap) { 1 + (gap.end - gap.start) / ANOTHER_TENTH_MS } else { 0 };
        // A call may or may not have got through between two faults that are close together.
        let faults = plan.faults_of(Role::Node(seat)).filter(|fault| fault.harm.silences());
        let tenths = u64::max(gaps.map(cost).sum(), faults.map(|fault| cost(fault.ms.clone())).sum());
        let lost: u64 = fines.iter().map(|slashing| slashing.amount).sum();
        promise!(broken, LIMITED, lost <= tenths.min(5) * bond / 10, "{seat} lost {lost} of {bond}");
    }
}

pub fn offenders_are_slashed(record: &Record, broken: &mut Vec<Broken>) {
    for slashing in &record.slashings {
        let is_shown = record.dossiers.iter().any(|file| file.verify(record.ledger.venue()).ok() == Some(slashing));
        promise!(broken, "every slashing has evidence that anyone can check", is_shown, "{slashing:?}");
    }

    for seat in NodeId::all() {
        for slot in record.plan.faults_of(Role::Node(seat)).flat_map(|fault| runs_quit(record, fault)) {
            let is_absent = (slot..=slot + ANSWERED_SLOTS).any(|slot| record.absences.contains(&(seat, Slot(slot))));
            promise!(broken, "a run that a node quits is an absence", is_absent, "{seat}, finished in slot {slot}");
        }
    }

    const CAUGHT: &str = "an offender loses its bond";
    let ledger_stalls = record.plan.faults.iter().filter(|fault| matches!(fault.role, Role::Validator(_))).count() > 1;
    // Three slots of lying are enough while few are down, whatever is known of each lie.
    let had_the_chance = |fault: &Fault| match (fault.harm, fault.role) {
        (Harm::Misbehave(Misbehaviour::LieInProof), Role::Node(seat)) => {
            record.provers.range(fault.slots(record.plan.slot_ms)).any(|(_, provers)| provers.contains(seat))
        }
        (Harm::Misbehave(Misbehaviour::VoteTwice), _) => sent(record, &record.voted, fault),
        (Harm::Misbehave(Misbehaviour::VoteWrongly), _) => is_outvoted(record, fault),
        // One that is honest again before its first demand has made nothing up.
        (Harm::Misbehave(Misbehaviour::Procrastinate(_)), Role::Node(seat)) => {
            let Range { start, end } = fault.slots(record.plan.slot_ms);
            end.0 - start.0 >= ANSWERED_SLOTS || record.lies.iter().any(|&(liar, ..)| liar == seat)
        }
        (Harm::Misbehave(Misbehaviour::Sneak), _) => false,
        (Harm::Misbehave(Misbehaviour::LieOnTape), _) => sent(record, &record.multiplied, fault),
        _ => true,
    };
    let is_plain_offence = |fault: &Fault| {
        matches!(fault.harm, Harm::Misbehave(how) if !how.offences().is_empty())
            && fault.ms.end - fault.ms.start >= 3 * record.plan.slot_ms
            && had_the_chance(fault)
    };
    let struck = NodeId::all().filter(|&seat| record.plan.faults_of(Role::Node(seat)).next().is_some()).count();
    let has_witnesses = record.plan.catch_all || struck <= 2 && !ledger_stalls;
    for role in NodeId::all().map(Role::Node) {
        let own = record.slashings.iter().filter(|slashing| offender(record, slashing) == role);
        let lost: u64 = own.map(|slashing| slashing.amount).sum();
        let mut faults = record.plan.faults_of(role);
        if faults.any(|fault| {
            is_plain_offence(fault) && has_witnesses
                || has_run_tampered(record, fault)
                || has_sneaked(record, fault)
                || has_lied_openly(record, fault, ledger_stalls)
                || !ledger_stalls && has_misled_validators(record, fault)
        }) {
            promise!(broken, CAUGHT, lost == record.ledger.venue().genesis.terms.bond, "{role:?} lost {lost}");
        } else if record.plan.faults_of(role).any(|fault| is_plain_silence(record, fault, free_slots(record))) {
            promise!(broken, CAUGHT, lost > 0, "{role:?} was silent, and lost nothing");
        }
    }
}
