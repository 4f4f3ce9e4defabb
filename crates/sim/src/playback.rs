//! Takes one process through a finished run again, alone, with what it heard then or with something else.
//!
//! A core cannot be copied. This is how a fuzzer brings one to the middle of a slot, again and again, and reproducibly.

use std::collections::BTreeMap;
use std::sync::{Arc, mpsc};

use qm_client::Command;
use qm_market::Slot;
use qm_primitives::{Time, VerifyingKey};
use qm_protocol::{Block, Keyring, Message, Peer, Venue};
use qm_validator::Request;

use crate::cast::Cast;
use crate::run::{Run, START};
use crate::world::{Happening, Input, MachineId, World};
use crate::{Plan, Record, Role};

/// Something that reached a process from outside it.
#[derive(Clone)]
#[allow(missing_docs, reason = "they are a core's events")]
pub enum Heard {
    Connected(Peer, VerifyingKey),
    Disconnected(Peer),
    Message(Peer, Message),
    Command(Command),
    Request(Request<Block>),
}

impl Heard {
    fn of(input: &Input) -> Option<Self> {
        Some(match input {
            Input::Start | Input::Tick | Input::ClockSet(_) => return None,
            Input::Connected(peer, key) => Self::Connected(*peer, *key),
            Input::Disconnected(peer) => Self::Disconnected(*peer),
            Input::Message(peer, message) => Self::Message(*peer, message.clone()),
            Input::Note(note) => match (note.downcast_ref(), note.downcast_ref()) {
                (Some(qm_client::Note::Command(command)), _) => Self::Command(command.clone()),
                (_, Some(qm_validator::Note::Request(request))) => Self::Request(request.clone()),
                _ => return None,
            },
        })
    }

    fn into_input(self) -> Input {
        match self {
            Self::Connected(peer, key) => Input::Connected(peer, key),
            Self::Disconnected(peer) => Input::Disconnected(peer),
            Self::Message(peer, message) => Input::Message(peer, message),
            Self::Command(command) => Input::Note(Box::new(qm_client::Note::Command(command))),
            Self::Request(request) => Input::Note(Box::new(qm_validator::Note::Request(request))),
        }
    }
}

/// A run, and all that each process heard in it.
pub struct Playback {
    /// What came of the run.
    pub record: Record,
    /// In order.
    pub heard: BTreeMap<Role, Vec<(Time, Heard)>>,
    cast: Cast,
}

impl Playback {
    /// Runs a plan, on this thread.
    pub fn record(plan: &Plan) -> Self {
        let (mut run, (log, logged)) = (Run::new(plan), mpsc::channel());
        run.world.listener = Some(Box::new(move |machine, at, input| _ = log.send((machine, at, Heard::of(input)))));
        let (record, mut heard) = (run.play(), BTreeMap::<_, Vec<_>>::new());
        let cast = Cast::new(plan, None, &mut World::new(plan.seed, START, plan.weather));
        for (machine, at, input) in logged.try_iter() {
            heard.entry(cast.roles()[machine.0]).or_default().extend(input.map(|input| (at, input)));
        }
        Self { record, heard, cast }
    }

    /// The venue.
    pub fn venue(&self) -> &Arc<Venue> {
        &self.cast.venue
    }

    /// Everybody's secrets.
    pub fn keyring(&self) -> &Keyring {
        &self.cast.keyring
    }

    /// Starts a process afresh, and has it hear this. What it sends goes nowhere.
    pub fn play(&self, role: Role, script: impl IntoIterator<Item = (Time, Heard)>) -> Vec<Happening> {
        let plan = &self.record.plan;
        let (mut world, mut happenings) = (World::new(plan.seed, START, plan.weather), Vec::new());
        self.cast.understudy(role, &mut world).start(&mut world, plan, role, Slot(0));
        for (at, heard) in script {
            happenings.extend(std::iter::repeat_with(|| world.run_until(at)).take_while(|it| !it.is_empty()).flatten());
            world.feed(MachineId(0), None, heard.into_input());
        }
        happenings
    }
}

#[cfg(test)]
mod tests {
    use qm_client::{Note, Report};
    use qm_primitives::remembering_checks;

    use super::*;

    #[test]
    fn a_client_that_hears_the_same_again_settles_the_same_slots() {
        let (playback, role) = (remembering_checks(|| Playback::record(&Plan::calm(1, 2))), Role::Traders(0));
        let settled = |happening| match happening {
            Happening::Report(_, note) => match *note.downcast().ok()? {
                Note::Report(Report::Settled(settled)) => Some(settled),
                _ => None,
            },
            _ => None,
        };
        let again = Vec::from_iter(playback.play(role, playback.heard[&role].clone()).into_iter().filter_map(settled));
        assert!(again.len() >= 2 && again.iter().zip(playback.record.settled(role)).all(|(a, (_, b))| **a == *b));
    }
}
