//! What a validator remembers of consensus for the sake of peers that may have forgotten it.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use commonware_actor::Feedback;
use commonware_codec::{Decode, Encode};
use commonware_consensus::simplex::types::{Activity, Artifact, Attributable, Certificate, Finalization, Vote};
use commonware_consensus::{Reporter, Viewable};
use commonware_utils::Participant;
use commonware_utils::sync::Mutex;

use super::{Hash, Scheme};

/// One validator's account of where consensus stands, for a peer that is starting.
#[derive(Clone, Default)]
pub(super) struct Testimony {
    /// The latest that it has.
    pub finalization: Option<Finalization<Scheme, Hash>>,
    /// Of any kind, from the highest view.
    pub certificate: Option<Certificate<Scheme, Hash>>,
    /// The asker's latest vote.
    pub vote: Option<Vote<Scheme, Hash>>,
    /// Whether it has run since before that finalization, and so would have seen any later vote.
    pub watched: bool,
}

impl Testimony {
    pub fn encode(self) -> Bytes {
        (self.finalization, self.certificate, self.vote, self.watched).encode()
    }

    /// Checks no signature.
    pub fn decode(bytes: impl commonware_codec::Input, validators: usize) -> Option<Self> {
        let (finalization, certificate, vote, watched) =
            Decode::decode_cfg(bytes, &(validators, validators, (), ())).ok()?;
        Some(Self { finalization, certificate, vote, watched })
    }

    /// The highest view that a quorum is known to have reached.
    pub fn view(&self) -> u64 {
        self.certificate.as_ref().map_or(0, |certificate| certificate.view().get())
    }

    pub fn finalized_view(&self) -> u64 {
        self.finalization.as_ref().map_or(0, |finalization| finalization.view().get())
    }

    /// Keeps `certificate` if it is news. Returns whether it is a later finalization.
    pub fn learn(&mut self, certificate: Certificate<Scheme, Hash>) -> bool {
        let view = certificate.view().get();
        let mut finalized = false;
        if let Certificate::Finalization(finalization) = &certificate
            && view > self.finalized_view()
        {
            self.finalization = Some(finalization.clone());
            finalized = true;
        }
        if view > self.view() {
            self.certificate = Some(certificate);
        }
        finalized
    }
}

/// Listens to the engine. Clones share what they hear.
#[derive(Clone)]
pub(super) struct Witness(Arc<Mutex<Memory>>);

#[derive(Default)]
struct Memory {
    common: Testimony,
    votes: BTreeMap<Participant, Vote<Scheme, Hash>>,
}

impl Witness {
    pub fn new(journal: &[Artifact<Scheme, Hash>]) -> Self {
        let mut memory = Memory::default();
        for artifact in journal.iter().cloned() {
            memory.common.learn(match artifact {
                Artifact::Notarization(certificate) => Certificate::Notarization(certificate),
                Artifact::Nullification(certificate) => Certificate::Nullification(certificate),
                Artifact::Finalization(certificate) => Certificate::Finalization(certificate),
                _ => continue,
            });
        }
        Self(Arc::new(Mutex::new(memory)))
    }

    /// Takes note of a finalization that was not seen as it happened.
    pub fn told(&self, finalization: Finalization<Scheme, Hash>) {
        self.0.lock().common.learn(Certificate::Finalization(finalization));
    }

    pub fn testify(&self, asker: Option<Participant>) -> Testimony {
        let memory = self.0.lock();
        Testimony { vote: asker.and_then(|asker| memory.votes.get(&asker).cloned()), ..memory.common.clone() }
    }
}

impl Memory {
    fn saw_vote(&mut self, vote: Vote<Scheme, Hash>) {
        if self.votes.get(&signer(&vote)).is_none_or(|last| last.view() <= vote.view()) {
            self.votes.insert(signer(&vote), vote);
        }
    }

    fn saw_certificate(&mut self, certificate: Certificate<Scheme, Hash>) {
        self.common.watched |= self.common.learn(certificate);
    }
}

impl Reporter for Witness {
    type Activity = Activity<Scheme, Hash>;

    fn report(&mut self, activity: Self::Activity) -> Feedback {
        let mut memory = self.0.lock();
        match activity {
            Activity::Notarize(vote) => memory.saw_vote(Vote::Notarize(vote)),
            Activity::Nullify(vote) => memory.saw_vote(Vote::Nullify(vote)),
            Activity::Finalize(vote) => memory.saw_vote(Vote::Finalize(vote)),
            Activity::Notarization(certificate) => memory.saw_certificate(Certificate::Notarization(certificate)),
            Activity::Nullification(certificate) => memory.saw_certificate(Certificate::Nullification(certificate)),
            Activity::Finalization(certificate) => memory.saw_certificate(Certificate::Finalization(certificate)),
            Activity::Certification(_) => {}
            Activity::ConflictingNotarize(_) | Activity::ConflictingFinalize(_) | Activity::NullifyFinalize(_) => {
                tracing::error!(?activity, "a validator voted twice in one view");
            }
        }
        Feedback::Ok
    }
}

pub(super) fn signer(vote: &Vote<Scheme, Hash>) -> Participant {
    match vote {
        Vote::Notarize(vote) => vote.signer(),
        Vote::Nullify(vote) => vote.signer(),
        Vote::Finalize(vote) => vote.signer(),
    }
}
