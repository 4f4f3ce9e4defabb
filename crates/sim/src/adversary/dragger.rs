//! Nodes that are only late. All that they send is what the honest core made, and their receipts and notices are
//! prompt, so there is no evidence against them. Only the choice of crews can keep them from stopping the venue.

use std::collections::BTreeMap;
use std::time::Duration;

use qm_market::Slot;
use qm_mpc::Mode;
use qm_primitives::{Digest, NodeId, Time};
use qm_protocol::{Job, Message, Peer, Task};

use super::{Adversary, Scene, Sent};

/// How long after a slot's close [`Tactic::LastLook`] makes up its mind. The slot's deadline is a second later.
const LOOK: Duration = Duration::from_secs(4);

/// Which of its messages a node holds back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tactic {
    /// Those of every job.
    Always,
    /// Those of the makings and joins of tapes and sheets.
    InMakings,
    /// Those of the makings of sheets, without which a slot cannot run at all.
    InSheets,
    /// Those of runs.
    InRuns,
    /// Those of proofs, reruns and inquiries.
    InProofs,
    /// Two take turns. One drags each job that it is named in, while the other keeps a clean record. They change places
    /// as soon as a job names the second without the first.
    InTurns,
    /// It is prompt in runs that can finish without it. In any other job it is late towards one honest member, the same
    /// one as its accomplice, so that the largest group with no complaint among them keeps both attackers.
    Ambush,
    /// It drags out each slot's sheet and run, and lets them finish late if it then likes the slot: a free option.
    LastLook,
}

pub struct Dragger {
    tactic: Tactic,
    delay: Duration,
    /// By when each is due.
    held: BTreeMap<Time, Vec<Sent>>,
}

/// Whether the market has moved the way of a node that takes a last look: a coin for each slot.
pub fn likes(slot: Slot) -> bool {
    Digest::of("quillmark simulator last look", &slot).0[0] % 2 == 1
}

impl Dragger {
    pub fn new(tactic: Tactic, delay_ms: u64) -> Self {
        Self { tactic, delay: Duration::from_millis(delay_ms), held: BTreeMap::new() }
    }

    /// When the message is to leave, if it is held back. Those in `peers` who are to have it at once go to `spared`.
    fn due(&self, scene: &Scene<'_>, (peers, message): &mut Sent, spared: &mut Vec<Peer>) -> Option<Time> {
        let late = scene.now + self.delay;
        let job = match message {
            Message::Lottery(..) => return matches!(self.tactic, Tactic::Always | Tactic::InRuns).then_some(late),
            Message::Work(..) if self.tactic == Tactic::Always => return Some(late),
            Message::Work(_, work) => scene.loot().jobs.get(&work.job())?.clone(),
            _ => return None,
        };
        let strikes = match self.tactic {
            Tactic::Always => true,
            Tactic::InMakings => Task::commits_to_stock(job.id),
            Tactic::InSheets => job.task.makes_sheet(),
            Tactic::InRuns => matches!(job.task, Task::Run(_)),
            Tactic::InProofs => !Task::commits_to_stock(job.id) && !matches!(job.task, Task::Run(_)),
            Tactic::InTurns => striker(scene, &job) == scene.seat(),
            Tactic::Ambush => {
                let victim = (job.crew.members - scene.loot().draggers).iter().next()?;
                let is_needed = job.crew.mode == Mode::Whole && peers.contains(&Peer::Node(victim));
                spared.extend(peers.extract_if(.., |peer| is_needed && *peer != Peer::Node(victim)));
                is_needed
            }
            Tactic::LastLook => {
                let (Task::MakeSheet(slot, _) | Task::Run(slot)) = job.task else { return None };
                let decided = scene.schedule?.close(slot) + LOOK;
                return Some(if likes(slot) { late.min(decided) } else { late });
            }
        };
        strikes.then_some(late)
    }
}

/// The one of two accomplices that drags this job. It is settled when either first has something to send in it.
fn striker(scene: &Scene<'_>, job: &Job) -> Option<NodeId> {
    let mut loot = scene.loot();
    let named = job.crew.members & loot.draggers;
    let last = loot.strikers.values().next_back().copied().filter(|&last| named.contains(last));
    let striker = last.or(named.iter().next())?;
    Some(*loot.strikers.entry(job.id).or_insert(striker))
}

impl Adversary for Dragger {
    fn rewrite(&mut self, scene: &Scene<'_>, sent: &mut Vec<Sent>) {
        if let Some(seat) = scene.seat() {
            scene.loot().draggers.insert(seat);
        }
        let fresh = std::mem::take(sent);
        // A worker is stopped when its job is over, so it is the main core that sends what was held.
        while let Some(due) = self.held.first_entry().filter(|due| scene.worker.is_none() && *due.key() <= scene.now) {
            sent.extend(due.remove());
        }
        for mut each in fresh {
            let mut spared = Vec::new();
            let due = if scene.is_on() { self.due(scene, &mut each, &mut spared) } else { None };
            if !spared.is_empty() {
                sent.push((spared, each.1.clone()));
            }
            match due {
                Some(due) if due > scene.now => self.held.entry(due).or_default().push(each),
                _ => sent.push(each),
            }
        }
    }

    fn wake_at(&self) -> Option<Time> {
        self.held.keys().next().copied()
    }
}
