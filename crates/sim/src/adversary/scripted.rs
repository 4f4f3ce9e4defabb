//! The wrapper that puts adversaries between an honest core and the world.

use std::any::Any;
use std::ops::Range;
use std::sync::{Arc, Mutex, OnceLock, PoisonError};

use qm_market::{Account, Slot};
use qm_primitives::{Digest, SigningKey, Time};
use qm_protocol::{
    Abridged, Action, Bulletin, Committee, Core, Event, LedgerMessage, Message, Peer, Schedule, Secrets, ToClient,
    Urgency,
};
use qm_validator::Reply;

use super::{Adversary, Loot, Misbehaviour, Scene, Taps};

/// An honest core that misbehaves in some slots.
pub struct Scripted<Note> {
    honest: Box<dyn Core<Note = Note>>,
    worker: Option<Urgency>,
    /// Adversaries read a triple's parts in the clear, and send their own so: by sender, and by receivers.
    taps: (Taps<Peer>, Taps<Vec<Peer>>),
    plot: Arc<Mutex<Plot>>,
}

/// What the main core and its workers share.
struct Plot {
    venue: Digest,
    key: SigningKey,
    accounts: Vec<(Account, Secrets)>,
    schedule: Arc<OnceLock<Schedule>>,
    loot: Arc<Mutex<Loot>>,
    committee: Option<Arc<Committee>>,
    script: Vec<(Range<Slot>, Box<dyn Adversary>)>,
}

impl<Note> Scripted<Note> {
    /// Wraps `honest`, whose identity key is `key`.
    pub fn new(
        honest: impl Core<Note = Note>,
        key: SigningKey,
        venue: Digest,
        script: Vec<(Range<Slot>, Misbehaviour)>,
    ) -> Self {
        let script = script.into_iter().map(|(slots, how)| (slots, how.adversary())).collect();
        let plot = Arc::new(Mutex::new(Plot {
            venue,
            key,
            accounts: Vec::new(),
            schedule: Arc::default(),
            loot: Arc::default(),
            committee: None,
            script,
        }));
        Self { honest: Box::new(honest), worker: None, taps: Default::default(), plot }
    }

    /// Gives the adversaries the keys of a client's accounts, a pool for what they learn, and the schedule once there
    /// is one. A validator is sent no header from which to learn it.
    pub(crate) fn briefed(
        self,
        accounts: Vec<(Account, Secrets)>,
        loot: Arc<Mutex<Loot>>,
        schedule: Arc<OnceLock<Schedule>>,
    ) -> Self {
        let mut plot = self.plot.lock().unwrap_or_else(PoisonError::into_inner);
        (plot.accounts, plot.loot, plot.schedule) = (accounts, loot, schedule);
        drop(plot);
        self
    }

    fn each(&self, now: Time, mut act: impl FnMut(&mut dyn Adversary, &Scene<'_>)) {
        let Plot { venue, key, accounts, schedule, loot, committee, script } =
            &mut *self.plot.lock().unwrap_or_else(PoisonError::into_inner);
        let (committee, worker) = (committee.as_deref(), self.worker);
        let schedule = schedule.get().or(committee.map(|committee| &committee.schedule));
        let open_slot = schedule.map(|schedule| schedule.open_slot(now));
        for (slots, adversary) in script {
            let scene = Scene { now, venue, key, accounts, committee, slots, schedule, open_slot, worker, pool: loot };
            act(&mut **adversary, &scene);
        }
    }

    fn learn(&self, message: &Message) {
        let certificate = match message {
            Message::Ledger(LedgerMessage::Block(block) | LedgerMessage::Abridged(Abridged(block, _))) => {
                &block.certificate
            }
            Message::Ledger(LedgerMessage::Snapshot(snapshot)) => &snapshot.certificate,
            Message::ToClient(ToClient::Certificate(certificate)) => &**certificate,
            _ => return,
        };
        for bulletin in &certificate.header.bulletins {
            if let Bulletin::Committee(committee) = bulletin {
                self.plot.lock().unwrap_or_else(PoisonError::into_inner).committee = Some(committee.clone());
            }
        }
    }

    /// A corrupt validator changes its own blocks, and votes for everybody else's.
    fn reply(&self, now: Time, note: &mut dyn Any) {
        let Some(qm_validator::Note::Reply(reply)) = note.downcast_mut() else { return };
        self.each(now, |adversary, scene| match reply {
            Reply::Proposed { block, .. } if scene.is_on() => adversary.propose(Arc::make_mut(block)),
            Reply::Vetted { sound, .. } => *sound |= scene.is_on(),
            _ => {}
        });
    }
}

impl<Note: Send + 'static> Core for Scripted<Note> {
    type Note = Note;

    fn handle(&mut self, now: Time, event: Event<Note>, out: &mut Vec<Action<Note>>) {
        if let Event::Message(from, message) = &event {
            self.learn(message);
            for message in self.taps.0.pass(*from, message).as_deref().unwrap_or(std::slice::from_ref(message)) {
                self.each(now, |adversary, scene| adversary.hear(scene, *from, message));
            }
        }
        if let Event::Note(note) = &event
            && let Some(qm_client::Note::Command(command)) = (note as &dyn Any).downcast_ref()
        {
            self.each(now, |adversary, _| adversary.obey(command));
        }
        let (mut actions, mut sent) = (Vec::new(), Vec::new());
        self.honest.handle(now, event, &mut actions);
        for action in actions {
            match action {
                Action::Send(peers, message) => {
                    let messages = self.taps.1.pass(peers.clone(), &message).unwrap_or_else(|| vec![message]);
                    sent.extend(messages.into_iter().map(|message| (peers.clone(), message)));
                }
                Action::Spawn(id, urgency, honest) => {
                    let worker =
                        Self { honest, worker: Some(urgency), taps: Default::default(), plot: self.plot.clone() };
                    out.push(Action::Spawn(id, urgency, Box::new(worker)));
                }
                Action::Report(mut note) => {
                    self.reply(now, &mut note);
                    out.push(Action::Report(note));
                }
                other => out.push(other),
            }
        }
        self.each(now, |adversary, scene| adversary.rewrite(scene, &mut sent));
        out.extend(sent.into_iter().map(|(peers, message)| Action::Send(peers, message)));
    }

    fn wake_at(&self) -> Option<Time> {
        if self.worker.is_some() {
            return self.honest.wake_at();
        }
        let plot = self.plot.lock().unwrap_or_else(PoisonError::into_inner);
        plot.script.iter().filter_map(|(_, adversary)| adversary.wake_at()).chain(self.honest.wake_at()).min()
    }

    fn name(&self) -> &'static str {
        self.honest.name()
    }
}
