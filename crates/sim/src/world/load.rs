//! Workers that take time, and slow each other down. What a worker does in one step is held back until it is paid for.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use qm_mpc::{JobId, Kind, Locking};
use qm_primitives::Time;
use qm_protocol::{Message, Urgency, WorkerId};

use super::MachineId;
use super::process::Effect;

/// What one busy worker adds to the step of another on its machine, in hundredths.
pub(crate) const fn drag(of: Urgency, on: Urgency) -> u32 {
    match (of, on) {
        (Urgency::Background, Urgency::Now) => 8,
        (Urgency::Background, Urgency::Background) => 20,
        (Urgency::Now, _) => 40,
    }
}

/// Nothing costs anything until it is priced.
#[derive(Default)]
pub struct Load {
    /// What one round of a job costs, and how many of its rounds do.
    pub jobs: BTreeMap<JobId, (Duration, u32)>,
    /// What a worker with this name costs.
    pub chores: Vec<(&'static str, Duration)>,
    /// What the workers that read and write states and tapes cost on top, by machine.
    pub slow_disks: BTreeMap<MachineId, Duration>,
    /// For how long those workers hang, by machine.
    pub hung_disks: BTreeMap<MachineId, Duration>,
    /// How many times as long all work takes, by machine.
    pub slow_cores: BTreeMap<MachineId, u32>,
    paid: BTreeMap<(MachineId, JobId), BTreeSet<u32>>,
    busy: BTreeMap<(MachineId, WorkerId), (Urgency, Time)>,
}

impl Load {
    pub(super) fn busy_until(&self, machine: MachineId, worker: WorkerId) -> Option<Time> {
        self.busy.get(&(machine, worker)).map(|&(_, until)| until)
    }

    /// Says when a step with these effects ends, unless it is free.
    pub(super) fn charge(
        &mut self,
        now: Time,
        (machine, worker): (MachineId, WorkerId),
        (name, urgency): (&str, Urgency),
        effects: &[Effect],
    ) -> Option<Time> {
        let chore = self.chores.iter().find(|(it, _)| *it == name && !effects.is_empty()).map(|&(_, cost)| cost);
        let is_on_disk = matches!(name, "disk" | "states") && !effects.is_empty();
        if let Some(until) = self.hung_disks.get(&machine).filter(|_| is_on_disk).map(|&hang| now + hang) {
            self.busy.insert((machine, worker), (urgency, until));
            return Some(until);
        }
        let chores = chore.into_iter().chain(self.slow_disks.get(&machine).copied().filter(|_| is_on_disk));
        let cost: Duration = effects.iter().filter_map(|effect| self.new_round(machine, effect)).chain(chores).sum();
        if cost.is_zero() {
            return None;
        }
        let cost = cost * self.slow_cores.get(&machine).copied().unwrap_or(1);
        self.busy.retain(|_, (_, until)| *until > now);
        let others = self.busy.iter().filter(|((on, _), _)| *on == machine);
        let until = now + cost * (100 + others.map(|(_, &(of, _))| drag(of, urgency)).sum::<u32>()) / 100;
        self.busy.insert((machine, worker), (urgency, until));
        Some(until)
    }

    fn new_round(&mut self, machine: MachineId, effect: &Effect) -> Option<Duration> {
        let Effect::Send(_, Message::Work(_, message)) = effect else { return None };
        let round = match message {
            qm_mpc::Message::Part(_, part) if !matches!(part.header.body.kind, Kind::Ready | Kind::Confirm) => {
                part.header.body.round
            }
            // A member of a triple has done a round's work by the time that it gives its tokens.
            qm_mpc::Message::Lock(_, ready, Locking::Token(..)) => ready.saturating_add(1),
            _ => return None,
        };
        let &(cost, rounds) = self.jobs.get(&message.job())?;
        let paid = self.paid.entry((machine, message.job())).or_default();
        (paid.len() < rounds as usize && paid.insert(round)).then_some(cost)
    }

    pub(super) fn forget(&mut self, machine: MachineId) {
        self.busy.retain(|&(on, _), _| on != machine);
    }
}
