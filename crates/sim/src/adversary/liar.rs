//! Adds one to a share in every round, and signs for the result.
//!
//! It keeps to its story: whenever that round's header leaves the node again, it is the false one. And a round that
//! has once left truly stays true, even when an inquiry goes over it again. So it can be caught only for the wrong
//! share, and not for two headers.

use std::collections::{BTreeMap, BTreeSet};

use p3_field::PrimeCharacteristicRing;
use qm_mpc::{CHUNK_WORDS, Header, JobId, Kind, Part, Payload, hash_chunks};
use qm_primitives::{Digest, Signed, Word};
use qm_protocol::{LedgerMessage, Message, Says, Task, Transaction, Urgency};

use super::{Adversary, Scene, Sent};

/// The rounds that it lies in.
#[derive(Clone, Copy)]
pub enum Target {
    Run,
    TriplesRun,
    Tape,
    Sheet,
    Proof,
    /// It opens a word of its slice as zero, which a square can also be by chance.
    Slice,
}

/// One round's falsehood.
struct Lie {
    honest: Header,
    told: Signed<Header>,
    /// The true hash of the chunk whose first word is changed.
    chunk: Digest,
}

pub struct Liar {
    target: Target,
    lies: BTreeMap<(JobId, u32), Lie>,
    /// The rounds whose header has left the node, true or false.
    told: BTreeSet<(JobId, u32)>,
}

fn first_chunk(words: &[Word]) -> Option<Digest> {
    hash_chunks(&words[..words.len().min(CHUNK_WORDS)]).pop()
}

impl Target {
    fn falsify(self, words: &[Word]) -> Vec<Word> {
        let mut words = words.to_vec();
        words[0] = if matches!(self, Self::Slice) { Word::ZERO } else { words[0] + Word::ONE };
        words
    }
}

impl Liar {
    pub fn new(target: Target) -> Self {
        Self { target, lies: BTreeMap::new(), told: BTreeSet::new() }
    }

    fn aims_at(&self, scene: &Scene<'_>, &Header { job, kind, .. }: &Header) -> bool {
        match self.target {
            Target::Run => kind == Kind::Shares && scene.worker == Some(Urgency::Now),
            Target::TriplesRun => {
                kind == Kind::Shares && scene.worker == Some(Urgency::Now) && super::sneak::is_triples_run(scene, job)
            }
            Target::Sheet => {
                kind == Kind::Shares && scene.loot().jobs.get(&job).is_some_and(|it| it.task.makes_sheet())
            }
            Target::Tape => kind == Kind::Products,
            Target::Proof => {
                kind == Kind::Shares && scene.worker == Some(Urgency::Background) && !Task::commits_to_stock(job)
            }
            Target::Slice => kind == Kind::Slice,
        }
    }

    fn invent(&mut self, scene: &Scene<'_>, part: &Part) -> Option<()> {
        let (honest, Payload::Words(words) | Payload::Fold(words) | Payload::Rest(_, words)) =
            (&part.header.body, &part.payload)
        else {
            return None;
        };
        if !self.aims_at(scene, honest) || self.told.contains(&(honest.job, honest.round)) {
            return None;
        }
        // It does not see the shares behind a fold or those that went ahead, so what it signs for then is no list that it could show.
        let (sent, mut told) = (first_chunk(words)?, honest.clone());
        let chunk = if matches!(part.payload, Payload::Words(_)) { sent } else { *honest.hashes.first()? };
        *told.hashes.iter_mut().find(|hash| **hash == chunk)? = first_chunk(&self.target.falsify(words))?;
        let lie = Lie { honest: honest.clone(), told: scene.key.sign(scene.venue, told), chunk };
        self.lies.insert((honest.job, honest.round), lie);
        self.told.insert((honest.job, honest.round));
        scene.loot().lies.insert((honest.author, honest.job, honest.round));
        Some(())
    }

    fn retell(&self, header: &mut Signed<Header>) -> Option<&Lie> {
        let lie = self.lies.get(&(header.body.job, header.body.round)).filter(|lie| lie.honest == header.body)?;
        *header = lie.told.clone();
        Some(lie)
    }

    fn retell_part(&mut self, part: &mut Part) {
        self.told.insert((part.header.body.job, part.header.body.round));
        let Some(chunk) = self.retell(&mut part.header).map(|lie| lie.chunk) else { return };
        match &mut part.payload {
            Payload::Words(words) if first_chunk(words) == Some(chunk) => *words = self.target.falsify(words).into(),
            Payload::Fold(words) | Payload::Rest(_, words) if !words.is_empty() => {
                *words = self.target.falsify(words).into()
            }
            _ => {}
        }
    }
}

impl Adversary for Liar {
    fn rewrite(&mut self, scene: &Scene<'_>, sent: &mut Vec<Sent>) {
        for (_, message) in sent.iter() {
            if let Message::Work(slot, qm_mpc::Message::Part(_, part)) = message
                && scene.slots.contains(slot)
            {
                self.invent(scene, part);
            }
        }
        sent.retain_mut(|(_, message)| match message {
            Message::Work(_, qm_mpc::Message::Part(_, part)) => {
                self.retell_part(part);
                true
            }
            Message::Work(_, qm_mpc::Message::Record(_, parts)) => {
                parts.iter_mut().for_each(|part| self.retell_part(part));
                true
            }
            // Its honest half would give it away, by answering with the true header or by reporting the false one.
            Message::Ledger(LedgerMessage::Submit(it)) if it.evidence().is_some() => self.lies.is_empty(),
            Message::Ledger(LedgerMessage::Submit(Transaction::Notice(notice))) => {
                if let Says::Answer(_, Some(header)) = &mut notice.body.says
                    && self.retell(header).is_some()
                {
                    notice.signature = scene.key.signature(scene.venue, &notice.body);
                }
                true
            }
            _ => true,
        });
    }
}
