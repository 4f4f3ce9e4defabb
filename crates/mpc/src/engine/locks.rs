//! Letting a triple's parts travel while its members are still telling each other that they are ready.
//!
//! A whole crew's part may be read only if every honest member is ready on the transcript that it follows from. Waiting
//! to hear that costs a hop in each exchange. So a member of a triple sends three things with its readiness:
//!
//! 1. its next part, header and all, and any pieces [ahead](super::ahead), [`Shut`] under a [`Lock`](crate::Lock) whose subject is
//!    the job, the round and its transcript;
//! 2. to each peer, that peer's key to the lock;
//! 3. to each peer, its token for the third member's lock, on its own subject.
//!
//! A lock opens to the tokens of both its owner's peers, on the owner's subject. Once the owner has heard that all are
//! ready, it also sends the [`Opener`] itself.
//!
//! **Privacy.** An honest member gives one token for a lock and round, with its one signed readiness, and only the owner
//! knows the key that it comes from. So if two honest members are on different transcripts, the third can open nothing
//! that either has shut. It can read a part without having signed that it is ready, but that it could sign at will.
//!
//! **Blame.** A member opens nothing before it holds all three signatures on its own transcript. So its record is what it
//! would be with no locks, and it never holds, or passes on, a header that it should not have seen. A wrong token fails the
//! check and costs a hop, as the owner's opener comes just when its part would have. Nothing here is signed, or evidence.
//!
//! What is asked for again is sent in the clear, and only for rounds that its sender has entered. So nothing is shut twice.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use qm_primitives::{Digest, NODES, NodeId, NodeSet};
use rayon::prelude::*;

use super::exchange::{EARLY_BYTES, Exchange, MAX_ROUNDS};
use super::{Fault, Header, JobId, Kind, Message, Part, Payload};
use crate::{LockKey, Opener, Token};

/// What a [`Shut`] is counted as besides its bytes, so that empty ones are bounded too. It is also room for a header.
const OVERHEAD_BYTES: usize = 256;

/// What a member of a triple says about the locks of one round of readiness.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Locking {
    /// The receiver's key to the sender's lock, and the sender's token for the third member's. The token is zeros until
    /// that member's key has come.
    Token(LockKey, Token),
    /// The sender's part in the next round, or a piece ahead.
    Shut(Shut),
    /// What opens those. The sender has heard that all are ready.
    Open(Opener),
}

/// A [`Message`] under a lock.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Shut {
    /// The [check](Opener::check) of what opens it.
    pub check: Digest,
    /// How many were shut under that before it.
    pub number: u32,
    /// The message, encrypted.
    pub bytes: Arc<Vec<u8>>,
}

#[derive(Default)]
pub(super) struct Locks {
    /// This node's keys to its peers' locks.
    keys: [Option<LockKey>; NODES],
    /// While this node waits to hear that all are ready.
    own: Option<Own>,
    /// By the round of readiness, and the lock's owner.
    peers: BTreeMap<(u32, NodeId), Held>,
    /// What each peer's unopened messages come to.
    unopened_bytes: [usize; NODES],
}

struct Own {
    round: u32,
    opener: Opener,
    shut: u32,
    /// What it will enter the next round with, with all its shares.
    part: Part,
}

/// What has come for one lock of a peer's.
#[derive(Default)]
struct Held {
    /// The third member's.
    token: Option<Token>,
    /// The owner's.
    opener: Option<Opener>,
    unopened: VecDeque<Shut>,
}

/// What the locks of a round of readiness are for, in the eyes of a member that has this transcript.
pub fn lock_subject(job: JobId, round: u32, transcript: Digest) -> Digest {
    Digest::of("quillmark lock subject", &(job, round, transcript))
}

impl Shut {
    /// No two messages may be shut with one opener and one number.
    pub fn new(opener: &Opener, number: u32, message: &Message) -> Self {
        let mut bytes = Vec::with_capacity(OVERHEAD_BYTES + message.bytes());
        message.serialize(&mut bytes).expect("writing to memory cannot fail");
        opener.encipher(number, &mut bytes);
        Self { check: opener.check(), number, bytes: bytes.into() }
    }

    /// The part or piece in it, if that is what it holds under this opener.
    pub fn open(self, opener: &Opener) -> Option<Message> {
        let mut bytes = Arc::unwrap_or_clone(self.bytes);
        opener.encipher(self.number, &mut bytes);
        borsh::from_slice(&bytes).ok().filter(|message| matches!(message, Message::Part(..) | Message::Ahead(..)))
    }

    fn weight(&self) -> usize {
        OVERHEAD_BYTES + self.bytes.len()
    }
}

impl Locks {
    /// The round of this node's part that is shut, until it enters that.
    pub fn shut_round(&self) -> Option<u32> {
        self.own.as_ref().map(|own| own.round + 1)
    }

    /// Those who have said that they heard all to be ready in this round.
    pub fn gone_on_from(&self, round: u32) -> NodeSet {
        NodeId::all().filter(|&peer| self.peers.get(&(round, peer)).is_some_and(|held| held.opener.is_some())).collect()
    }
}

impl Exchange {
    /// Says that this node is ready, and sends its part in the round after that, shut.
    pub fn post_shut(&mut self, kind: Kind, hashes: Vec<Digest>, payload: Payload) -> Result<(), Fault> {
        let (setup, round) = (self.setup.clone(), self.next_round);
        self.post(Kind::Ready, Vec::new(), Payload::None)?;
        let (subject, lock) = (lock_subject(setup.job, round, self.transcript), &setup.lock);
        for peer in setup.others().iter() {
            let token = self.locks.keys[self.third(peer).index()].as_ref().map(|key| key.token(&subject));
            let token = Locking::Token(lock.key_for(peer), token.unwrap_or_default());
            self.outbox.push((peer, Message::Lock(setup.job, round, token)));
        }

        let header = setup.key.sign(&setup.committee.venue, self.header(round + 1, kind, hashes));
        let ahead = &self.rounds.entry(round + 1).or_default().ahead;
        let rest = payload.words().and_then(|shares| ahead.rest(&setup, shares)).unwrap_or_else(|| payload.clone());
        let message = Message::Part(setup.job, Part { header: header.clone(), payload: rest });
        let opener = lock.opener(&subject, setup.others());
        self.locks.own = Some(Own { round, opener, shut: 0, part: Part { header, payload } });
        self.broadcast_shut(&message);
        Ok(())
    }

    /// Sends what follows from the transcript that this node has just said it is ready on.
    pub fn broadcast_shut(&mut self, message: &Message) {
        let Some(own) = &mut self.locks.own else { return };
        let shut = Message::Lock(self.setup.job, own.round, Locking::Shut(Shut::new(&own.opener, own.shut, message)));
        own.shut += 1;
        self.broadcast(&shut);
    }

    /// Enters the round of the part that was shut. All must have signed that they are ready for it.
    pub fn enter_shut(&mut self) -> Result<(), Fault> {
        let Some(Own { round, opener, part, .. }) = self.locks.own.take() else { return Ok(()) };
        self.enter(part.header.body.clone(), Some(part))?;
        self.broadcast(&Message::Lock(self.setup.job, round, Locking::Open(opener)));
        // An earlier request could not be answered.
        for peer in self.setup.others().iter() {
            if self.peers[peer.index()].asked_for(round + 1) {
                self.send_part(peer, round + 1, true);
            }
        }
        self.unlock(round);
        Ok(())
    }

    pub fn file_locking(&mut self, from: NodeId, round: u32, locking: Locking) {
        if !self.setup.is_triple() || round >= MAX_ROUNDS {
            return;
        }
        let third = self.third(from);
        let Locks { keys, peers, unopened_bytes, .. } = &mut self.locks;
        match locking {
            Locking::Token(key, token) => {
                keys[from.index()] = Some(key);
                peers.entry((round, third)).or_default().token = Some(token);
            }
            Locking::Open(opener) => peers.entry((round, from)).or_default().opener = Some(opener),
            // One that is dropped is asked for when its round comes.
            Locking::Shut(shut) if unopened_bytes[from.index()] + shut.weight() > EARLY_BYTES => {}
            Locking::Shut(shut) => {
                unopened_bytes[from.index()] += shut.weight();
                peers.entry((round, from)).or_default().unopened.push_back(shut);
            }
        }
        self.unlock(round);
    }

    /// Opens what can be opened of a round of readiness, if this node has seen that through.
    fn unlock(&mut self, round: u32) {
        let ready = self.rounds.get(&round).and_then(|round| round.expected.as_ref());
        let Some(&Header { job, transcript, kind: Kind::Ready, .. }) = ready.filter(|_| self.next_round > round + 1)
        else {
            return;
        };
        let (subject, mut fitting) = (lock_subject(job, round, transcript), Vec::new());
        for owner in self.setup.others().iter() {
            let Some(held) = self.locks.peers.get_mut(&(round, owner)) else { continue };
            let from_tokens = self.locks.keys[owner.index()].as_ref().zip(held.token).map(|(key, of_third)| {
                let token_of = |peer| if peer == self.setup.me { key.token(&subject) } else { of_third };
                Opener::new(owner, self.setup.crew.members - owner.into(), token_of)
            });
            for opener in from_tokens.iter().chain(&held.opener) {
                let check = opener.check();
                while let Some(shut) = held.unopened.pop_front_if(|shut| shut.check == check) {
                    self.locks.unopened_bytes[owner.index()] -= shut.weight();
                    fitting.push((owner, shut, opener.clone()));
                }
            }
        }
        let open = |(owner, shut, opener): (NodeId, Shut, Opener)| Some((owner, shut.open(&opener)?));
        let is_long = fitting.iter().filter(|(_, shut, _)| shut.bytes.len() > Opener::GRAIN_BYTES).count() > 1;
        let opened = fitting.into_par_iter().with_min_len(if is_long { 1 } else { usize::MAX }).filter_map(open);
        for (owner, message) in Vec::from_par_iter(opened) {
            self.receive(owner, message);
        }
    }

    /// The member of a triple that is neither this node nor `peer`.
    fn third(&self, peer: NodeId) -> NodeId {
        (self.setup.others() - peer.into()).iter().next().expect("a triple has three members")
    }
}
