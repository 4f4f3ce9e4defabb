//! From executed blocks to certified ones.
//!
//! A header is a function of the final blocks, so an honest validator signs only one for each height whatever it has
//! forgotten, and two certificates for one height would need more than a third of the validators to lie.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use qm_primitives::Signature;
use qm_protocol::{Block, Bulletin, Certificate, FinalBlock, Header, ValidatorId, Venue};

/// How far ahead of this validator a peer's signatures are kept. Further behind, it fetches whole certificates.
const EARLY_BLOCKS: u64 = 64;

/// A block that has been executed, and is not yet certified.
pub(crate) struct Executed {
    pub header: Header,
    pub block: Arc<Block>,
    /// The ledger's encoded state, if the header has a checkpoint.
    pub state: Option<qm_protocol::EncodedState>,
    /// All checked.
    pub signatures: BTreeMap<ValidatorId, Signature>,
}

#[derive(Default)]
pub(crate) struct Attestations {
    /// Consecutive. Consensus gives no more blocks once a fixed number are not stored.
    executed: VecDeque<Executed>,
    early: BTreeMap<(u64, ValidatorId), Signature>,
}

impl Attestations {
    /// Adds the block after the last.
    pub fn push(&mut self, venue: &Venue, executed: Executed) {
        let height = executed.header.height;
        self.executed.push_back(executed);
        let later = self.early.split_off(&(height + 1, ValidatorId(0)));
        for ((at, signer), signature) in std::mem::replace(&mut self.early, later) {
            self.attest(venue, height, at, signer, signature);
        }
    }

    /// Takes `signer`'s signature on the header at `height`, when blocks up to `tip` have been executed.
    pub fn attest(&mut self, venue: &Venue, tip: u64, height: u64, signer: ValidatorId, signature: Signature) {
        if height > tip && height <= tip + EARLY_BLOCKS {
            self.early.insert((height, signer), signature);
        } else if let Some(executed) = self.at(height)
            && executed.signatures.len() < venue.quorum()
            && !executed.signatures.contains_key(&signer)
            && let Some(validator) = venue.genesis.validators.get(usize::from(signer.0))
        {
            if validator.key.verify(&venue.id, &executed.header, &signature).is_ok() {
                executed.signatures.insert(signer, signature);
            } else {
                tracing::error!(height, validator = signer.0, "a peer signed another header than this validator's");
            }
        }
    }

    pub fn at(&mut self, height: u64) -> Option<&mut Executed> {
        let index = height.checked_sub(self.executed.front()?.header.height)?;
        self.executed.get_mut(usize::try_from(index).ok()?)
    }

    /// The oldest block, if a quorum has signed its header, and the state that goes with it. The certificate has `me`
    /// among its signers if it can, which shows a follower that this validator takes part.
    pub fn pop_certified(
        &mut self,
        venue: &Venue,
        me: ValidatorId,
    ) -> Option<(FinalBlock, Option<qm_protocol::EncodedState>)> {
        let Executed { header, block, state, signatures } =
            self.executed.pop_front_if(|executed| executed.signatures.len() >= venue.quorum())?;
        let mut signatures = Vec::from_iter(signatures);
        signatures.sort_by_key(|&(signer, _)| signer != me);
        signatures.truncate(venue.quorum());
        signatures.sort_by_key(|&(signer, _)| signer);
        let certificate = Certificate { header, signatures };
        Some((FinalBlock { certificate, block }, state))
    }

    /// Whether a slot has been sealed in a block that no node can have been sent yet.
    pub fn hide_a_seal(&self) -> bool {
        let mut bulletins = self.executed.iter().flat_map(|executed| &executed.header.bulletins);
        bulletins.any(|bulletin| matches!(bulletin, Bulletin::Sealed { .. }))
    }

    /// `signer`'s signatures on the oldest blocks that are still waiting.
    pub fn waiting(&self, signer: ValidatorId) -> impl Iterator<Item = (u64, Signature)> {
        let oldest = self.executed.iter().take(EARLY_BLOCKS as usize);
        oldest.filter_map(move |executed| Some((executed.header.height, *executed.signatures.get(&signer)?)))
    }

    /// Gives up on all the blocks that are waiting.
    pub fn drain(&mut self) -> impl Iterator<Item = (u64, Arc<Block>)> {
        self.executed.drain(..).map(|executed| (executed.header.height, executed.block))
    }
}
