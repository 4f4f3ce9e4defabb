//! A run as a person reads it: faults, jobs, verdicts and penalties, in the order of time.

use qm_ledger::OpenJob;
use qm_market::Slot;
use qm_primitives::{NodeSet, Time};
use qm_protocol::{Bulletin, Task, Verdict};

use crate::Record;

/// What became of one job.
#[derive(Clone, Debug)]
pub struct JobHistory {
    /// As the ledger last had it.
    pub work: OpenJob,
    /// When it left the ledger's open jobs.
    pub ended: Option<Time>,
    /// Whether the ledger ended it as a failure.
    pub failed: bool,
}

/// What a timeline says of a bulletin.
pub(crate) fn news(bulletin: &Bulletin) -> Option<String> {
    Some(match bulletin {
        Bulletin::Sealed { slot, receipts, .. } => format!("slot {slot} sealed with {receipts:?}"),
        Bulletin::Verdict(slot, Verdict::Result { .. }) => format!("slot {slot} has its result"),
        Bulletin::Verdict(slot, Verdict::Refused(why)) => format!("slot {slot} REFUSED: {why}"),
        Bulletin::Committee(committee) => {
            format!("epoch {} serves from slot {}", committee.epoch.0, committee.first_slot)
        }
        Bulletin::Demanded(_, nodes, owed) => format!("demand on {nodes:?} for {owed:?}"),
        Bulletin::Slashed(slashing) => format!("SLASHED {slashing:?}"),
        _ => return None,
    })
}

impl Record {
    /// One character for each slot: a dot for a result, a comma for one that read no packet, a line for a pause, or the
    /// initial of the reason for another refusal.
    pub fn strip(&self) -> String {
        let mark = |(_, verdict): &(Slot, Verdict)| match verdict {
            Verdict::Result { below_floor: true, .. } => ',',
            Verdict::Result { .. } => '.',
            Verdict::Refused(qm_protocol::Refusal::Paused) => '_',
            Verdict::Refused(why) => format!("{why:?}").chars().next().unwrap_or('?'),
        };
        self.verdicts.iter().map(mark).collect()
    }

    /// One line for each event, with its time in seconds from the close of slot 0. The opening stock is left out.
    pub fn timeline(&self) -> String {
        let Some(schedule) = self.ledger.schedule() else { return "the venue never opened".to_owned() };
        let ms = |time: Time| time.0.cast_signed().saturating_sub_unsigned(schedule.first_close.0) / 1000;
        let mut events = Vec::new();
        for fault in &self.plan.faults {
            events.push((fault.ms.start.cast_signed(), format!("FAULT {:?}: {:?}", fault.role, fault.harm)));
            events.push((fault.ms.end.cast_signed(), format!("HEALED {:?}: {:?}", fault.role, fault.harm)));
        }
        for JobHistory { work, ended, failed } in self.jobs.values().filter(|job| job.ended.is_none_or(|at| ms(at) > 0))
        {
            let job = &work.job;
            let end = match ended.map(|ended| ended.since(job.opened).as_millis()) {
                None => "still open".to_owned(),
                Some(took) if *failed => {
                    let done: NodeSet = work.done.keys().copied().collect();
                    format!("FAILED after {took} ms; done {done:?}, gave up {:?}", work.gave_up)
                }
                Some(took) => format!("{took} ms"),
            };
            let task = match &job.task {
                Task::MakeTape(_) => "MakeTape".to_owned(),
                Task::MakeSheet(slot, _) => format!("MakeSheet({slot:?})"),
                Task::MakeSpare(_) => "MakeSpare".to_owned(),
                task => format!("{task:?}"),
            };
            let (id, epoch, crew) = (job.id.0, job.epoch.0, job.crew);
            events.push((
                ms(job.opened),
                format!("  #{id} {task} epoch {epoch} {:?} {:?}: {end}", crew.mode, crew.members),
            ));
        }
        events.extend(self.news.iter().map(|(at, news)| (ms(*at), news.clone())));
        events.sort_by_key(|&(ms, _)| ms);
        let lines = events.iter().map(|(ms, event)| format!("{:>8.3} {event}\n", *ms as f64 / 1000.0));
        lines.chain([format!("verdicts: {}\n", self.strip())]).collect()
    }
}
