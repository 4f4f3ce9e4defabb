//! What validators tell each other before a leap.

use bytes::Bytes;
use commonware_codec::{Decode, Encode};
use commonware_consensus::Viewable;
use commonware_consensus::simplex::types::{Artifact, Certificate, Finalize, Proposal};

use super::witness::Witness;
use super::{Hash, Scheme};

/// What one validator's journal holds.
#[derive(Clone)]
pub(super) struct Remains {
    /// The certificate of the latest block that it knows to be final, or voted to finalise.
    pub anchor: Option<Certificate<Scheme, Hash>>,
    /// Of any kind, from the highest view.
    pub highest: Option<Certificate<Scheme, Hash>>,
    /// For the leap, once it has heard from everyone.
    pub vote: Option<Finalize<Scheme, Hash>>,
}

impl Remains {
    pub fn of(journal: &[Artifact<Scheme, Hash>]) -> Self {
        let voted_for =
            |proposal| journal.iter().any(|it| matches!(it, Artifact::Finalize(it) if it.proposal == proposal));
        let anchors = journal.iter().cloned().filter_map(|artifact| match artifact {
            Artifact::Finalization(it) => Some(Certificate::Finalization(it)),
            Artifact::Notarization(it) if voted_for(it.proposal.clone()) => Some(Certificate::Notarization(it)),
            _ => None,
        });
        let highest = Witness::new(journal).testify(None).certificate;
        Self { anchor: anchors.max_by_key(Viewable::view), highest, vote: None }
    }

    /// Checks no signature.
    pub fn decode(bytes: impl commonware_codec::Input, validators: usize) -> Option<Self> {
        let (anchor, highest, vote) = Decode::decode_cfg(bytes, &(validators, validators, ())).ok()?;
        Some(Self { anchor, highest, vote })
    }

    pub fn anchor(&self) -> Option<&Proposal<Hash>> {
        match self.anchor.as_ref()? {
            Certificate::Notarization(it) => Some(&it.proposal),
            Certificate::Finalization(it) => Some(&it.proposal),
            Certificate::Nullification(_) => None,
        }
    }

    pub fn encode(self) -> Bytes {
        (self.anchor, self.highest, self.vote).encode()
    }
}
