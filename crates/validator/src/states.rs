//! Keeping each [state that only a triple has](ScarceState), so that it outlasts those three nodes' disks.
//!
//! A candidate's state is fetched while it is being proved. Once it is on disk the triple is told, and an honest member
//! lets the proof go on only when a quorum has said so. Validators pass on each other's signed word, so a member need reach only
//! one of them. Blocks never wait for any of this.
//!
//! The triple's next run needs its links, so each member serves one validator. Any further validator has the state **second
//! hand**, from a colleague that has said that it keeps it. That is done only while it is as quick as a member must be.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use qm_ledger::{HiddenState, Ledger, ScarceState};
use qm_market::Slot;
use qm_mpc::{JobId, hash_words};
use qm_primitives::{ClockStep, Digest, Signature, SigningKey, Time, Words};
use qm_protocol::{
    Action, Core, Disk, Event, Fetching, Keeping, Message, Peer, Urgency, ValidatorId, WorkerId, disk_trouble,
};

use crate::{Note, Out};

pub(crate) const KEEPER: WorkerId = WorkerId(u64::MAX);
const PREFIX: &str = "state-";
/// A triple is told again this often, as any message may be lost.
pub(crate) const TELL_AGAIN: Duration = Duration::from_millis(200);
/// No node is sent states more often than this, nor a colleague the same one.
const ANSWER_AGAIN: Duration = Duration::from_secs(1);
/// A validator whose ledger is this old is catching up. It would have a triple send every state that it passes.
pub(crate) const CATCHING_UP: Duration = Duration::from_secs(10);

/// After a state has come late at second hand, so many slots' states are fetched from the triple.
const FIRST_HAND_SLOTS: u64 = 60;

/// A state's slot and tape. Its hash would order the same faults' traffic by the orders.
type Key = (Slot, JobId);

fn file_name((slot, tape): Key) -> String {
    format!("{PREFIX}{:012}-{:012}", slot.0, tape.0)
}

/// What a validator's disk holds as the masked state that the ledger names. The caller must check it.
pub fn kept_state(disk: &dyn Disk, state: &HiddenState) -> io::Result<Option<Words>> {
    let Some((slot, (_, tape))) = state.slot.zip(state.tape) else { return Ok(None) };
    Ok(disk.read(&file_name((slot, tape)))?.and_then(|bytes| borsh::from_slice(&bytes).ok()))
}

/// Passes between the core and the worker that reads and writes states.
#[derive(Debug)]
pub struct StateNote(Errand);

#[derive(Debug)]
enum Errand {
    /// See whether an earlier life's file is right.
    Check(Key, Digest),
    /// Write what a peer has sent, if it is right.
    Write(Key, Digest, Peer, Arc<Vec<u8>>),
    /// The answer to either: the state is on disk, and came from this peer.
    Kept(Key, Option<Peer>),
    /// The other answer.
    Wrong(Key),
    Serve(Key, Digest, Peer),
    Remove(Vec<Key>),
}

impl From<Errand> for Note {
    fn from(errand: Errand) -> Self {
        Self::State(StateNote(errand))
    }
}

pub(crate) struct States {
    disk: Arc<dyn Disk>,
    me: ValidatorId,
    identity: SigningKey,
    files: BTreeSet<Key>,
    /// Those that the ledger names.
    wanted: BTreeMap<Key, Wanted>,
    /// Who sent the last one. It is asked first, so a member that never answers is waited for only once.
    supplier: Option<Peer>,
    /// No state of an earlier slot is waited for at second hand.
    second_hand_from: Slot,
    answered: BTreeMap<(Peer, Option<Key>), Time>,
    wake_at: Option<Time>,
}

struct Wanted {
    digest: Digest,
    /// Until it is on disk.
    fetching: Option<Fetching>,
    /// Until when it is to come from a colleague, if it is.
    second_hand_by: Option<Time>,
    /// How many copies the worker has yet to check.
    checking: usize,
    /// Each validator's own word that it keeps this. The triple checks them.
    keepers: BTreeMap<ValidatorId, Signature>,
    tell_at: Time,
}

impl States {
    pub fn open(disk: Arc<dyn Disk>, me: ValidatorId, identity: SigningKey) -> io::Result<Self> {
        let parse = |name: &String| {
            let (slot, tape) = name.strip_prefix(PREFIX)?.split_once('-')?;
            Some((Slot(slot.parse().ok()?), JobId(tape.parse().ok()?)))
        };
        let (files, (wanted, answered)) = (disk.list(PREFIX)?.iter().filter_map(parse).collect(), Default::default());
        Ok(Self {
            disk,
            me,
            identity,
            files,
            wanted,
            supplier: None,
            second_hand_from: Slot(0),
            answered,
            wake_at: None,
        })
    }

    pub fn start(&self, out: &mut Out) {
        out.push(Action::Spawn(KEEPER, Urgency::Now, Box::new(Keeper(self.disk.clone()))));
    }

    pub fn clock_set(&mut self, step: ClockStep) {
        for wanted in self.wanted.values_mut() {
            step.shift(wanted.second_hand_by.iter_mut().chain([&mut wanted.tell_at]));
            wanted.fetching.iter_mut().for_each(|fetching| fetching.clock_set(step));
        }
    }

    pub fn wake_at(&self) -> Option<Time> {
        self.wake_at
    }

    /// Answers a node or a colleague. One that is told that there is nothing asks elsewhere, and later here again.
    pub fn on_fetch(&mut self, now: Time, from: Peer, digest: Digest, out: &mut Out) {
        self.answered.retain(|_, at| (*at..*at + ANSWER_AGAIN).contains(&now));
        let kept = self.wanted.iter().find(|(_, wanted)| wanted.digest == digest && wanted.fetching.is_none());
        // A colleague that reaches no member needs every candidate's state from here, however short the slots are.
        let turn = |key| (from, matches!(from, Peer::Validator(_)).then_some(key));
        out.push(match kept.filter(|&(&key, _)| !self.answered.contains_key(&turn(key))) {
            Some((&key, _)) => {
                self.answered.insert(turn(key), now);
                Action::Tell(KEEPER, Errand::Serve(key, digest, from).into())
            }
            None => Action::Send(vec![from], Message::Fetched(digest, None)),
        });
    }

    pub fn on_fetched(&mut self, now: Time, from: Peer, digest: Digest, bytes: Option<Arc<Vec<u8>>>, out: &mut Out) {
        if let Some((&key, wanted)) = self.wanted.iter_mut().find(|(_, wanted)| wanted.digest == digest)
            && wanted.fetching.as_mut().is_some_and(|fetching| fetching.takes_answer(now, from))
            && let Some(bytes) = bytes
        {
            wanted.checking += 1;
            out.push(Action::Tell(KEEPER, Errand::Write(key, digest, from, bytes).into()));
        }
    }

    /// Only the sender's own word is taken, so that it cannot put a false one in a colleague's place.
    pub fn on_kept(&mut self, from: ValidatorId, digest: Digest, keepers: &BTreeMap<ValidatorId, Signature>) {
        if let Some(wanted) = self.wanted.values_mut().find(|wanted| wanted.digest == digest) {
            wanted.keepers.extend(keepers.get_key_value(&from));
        }
    }

    pub fn errand_done(&mut self, StateNote(errand): StateNote) {
        match errand {
            Errand::Kept(key, supplier) => {
                self.files.insert(key);
                self.supplier = supplier.filter(|peer| matches!(peer, Peer::Node(_))).or(self.supplier);
                self.wanted.entry(key).and_modify(|wanted| wanted.fetching = None);
            }
            Errand::Wrong(key) => {
                _ = self.wanted.entry(key).and_modify(|it| it.checking = it.checking.saturating_sub(1))
            }
            _ => {}
        }
    }

    /// Fetches what the ledger names, tells the triple what is here, and deletes what the venue has left behind.
    pub fn advance(&mut self, now: Time, ledger: &Ledger, linked: impl Iterator<Item = Peer> + Clone, out: &mut Out) {
        let mut earlier = std::mem::take(&mut self.wanted);
        self.wake_at = None;
        for state in ledger.scarce_states() {
            let (key, members) = ((state.slot, state.tape), Vec::from_iter(state.holders.iter().map(Peer::Node)));
            let colleagues = Vec::from_iter(linked.clone().filter(|peer| matches!(peer, Peer::Validator(_))));
            let mut wanted = earlier.remove(&key).unwrap_or_else(|| self.begin(now, ledger, &state, out));
            if wanted.fetching.is_some() && wanted.second_hand_by.is_some_and(|by| by <= now) {
                self.second_hand_from = Slot(state.slot.0 + FIRST_HAND_SLOTS);
            }
            // With a colleague down, the quorum may need this validator's word.
            let is_spare = colleagues.len() + 1 >= ledger.venue().genesis.validators.len();
            // Colleagues say that they keep a state only until its verdict.
            let first_slot = self.second_hand_from.max(ledger.next_verdict());
            wanted.second_hand_by.take_if(|by| *by <= now || !is_spare || state.slot < first_slot);
            let keepers = wanted.keepers.keys().map(|&keeper| Peer::Validator(keeper));
            let keepers = Vec::from_iter(keepers.filter(|_| wanted.second_hand_by.is_some()));
            let again = match &mut wanted.fetching {
                Some(_) if wanted.second_hand_by.is_some() && keepers.is_empty() => wanted.second_hand_by,
                Some(fetching) if wanted.checking == 0 && now.since(ledger.time()) < CATCHING_UP => {
                    let others = linked.clone().filter(|peer| matches!(peer, Peer::Node(_) | Peer::Validator(_)));
                    let (holders, others): (Vec<_>, _) = others.partition(|peer| members.contains(peer));
                    let supplier = Vec::from_iter(self.supplier.filter(|peer| holders.contains(peer)));
                    // Each validator starts elsewhere in these lists.
                    Some(fetching.ask(now, &[keepers, supplier, holders, others], self.me.0.into(), out))
                }
                None if state.slot >= ledger.next_verdict() => {
                    if wanted.tell_at <= now {
                        wanted.tell_at = now + TELL_AGAIN;
                        let sign = || self.identity.signature(&ledger.venue().id, &Keeping(state.digest));
                        wanted.keepers.entry(self.me).or_insert_with(sign);
                        let kept = Message::Kept(state.digest, wanted.keepers.clone());
                        out.push(Action::Send(members.into_iter().chain(colleagues).collect(), kept));
                    }
                    Some(wanted.tell_at)
                }
                _ => None,
            };
            self.wake_at = self.wake_at.into_iter().chain(again).min();
            self.wanted.insert(key, wanted);
        }
        self.prune(ledger, out);
    }

    fn begin(&self, now: Time, ledger: &Ledger, state: &ScarceState, out: &mut Out) -> Wanted {
        let ScarceState { slot, tape, digest, .. } = *state;
        let has_file = self.files.contains(&(slot, tape));
        out.extend(has_file.then(|| Action::Tell(KEEPER, Errand::Check((slot, tape), digest).into())));
        let fetching = Fetching::new(now, digest, ledger.venue().longest_state_len());
        let second_hand_by = (usize::from(self.me.0) >= state.holders.len()).then(|| now + fetching.patience());
        let (checking, keepers) = (has_file.into(), BTreeMap::new());
        Wanted { digest, fetching: Some(fetching), second_hand_by, checking, keepers, tell_at: now }
    }

    /// The last final state stays, and those that a halt can go back to. So do those of slots that have no verdict, as after
    /// a restart the ledger may be older than its files.
    fn prune(&mut self, ledger: &Ledger, out: &mut Out) {
        let is_past = |key: &Key| !self.wanted.contains_key(key) && !ledger.keeps_state(key.1);
        let past = Vec::from_iter(self.files.extract_if(..(ledger.next_verdict(), JobId(0)), is_past));
        out.extend((!past.is_empty()).then(|| Action::Tell(KEEPER, Errand::Remove(past).into())));
    }
}

/// The worker. It is not the archive's, which may be busy with followers while traders wait for this.
struct Keeper(Arc<dyn Disk>);

impl Keeper {
    fn run(&self, errand: Errand) -> io::Result<Option<Action<Note>>> {
        let is_right = |bytes: &[u8], digest| borsh::from_slice(bytes).is_ok_and(|it: Words| hash_words(&it) == digest);
        // A file that cannot be read is as good as absent.
        let read = |key| self.0.read(&file_name(key)).unwrap_or_default();
        let report = |errand: Errand| Some(Action::Report(errand.into()));
        Ok(match errand {
            Errand::Check(key, digest) if read(key).is_some_and(|it| is_right(&it, digest)) => {
                report(Errand::Kept(key, None))
            }
            Errand::Write(key, digest, from, bytes) if is_right(&bytes, digest) => {
                self.0.write(&file_name(key), &bytes)?;
                report(Errand::Kept(key, Some(from)))
            }
            Errand::Check(key, _) | Errand::Write(key, ..) => report(Errand::Wrong(key)),
            Errand::Serve(key, digest, to) => {
                Some(Action::Send(vec![to], Message::Fetched(digest, read(key).map(Arc::new))))
            }
            Errand::Remove(keys) => {
                keys.into_iter().try_for_each(|key| self.0.remove(&file_name(key))).map(|()| None)?
            }
            Errand::Kept(..) | Errand::Wrong(_) => None,
        })
    }
}

impl Core for Keeper {
    type Note = Note;

    fn handle(&mut self, _: Time, event: Event<Note>, out: &mut Out) {
        let Event::Note(Note::State(StateNote(errand))) = event else { return };
        out.extend(self.run(errand).unwrap_or_else(|error| {
            Some(Action::Halt(format!("cannot keep a triple's state on disk: {error} ({})", disk_trouble(&error))))
        }));
    }

    fn wake_at(&self) -> Option<Time> {
        None
    }

    fn name(&self) -> &'static str {
        "states"
    }
}
