//! Putting a verdict's certificate together here, a hop sooner than a validator could send it.

use std::collections::BTreeMap;

use qm_primitives::Digest;
use qm_protocol::{Abridged, Body, Certificate, FinalBlock, ValidatorId, Venue};

/// The last block that each validator has signed, with that signature alone, which has been checked.
#[derive(Default)]
pub(crate) struct Signatures(BTreeMap<ValidatorId, Abridged>);

impl Signatures {
    /// Gives the certified block, if this signature makes a quorum and its bodies are `held`.
    pub fn add(
        &mut self,
        venue: &Venue,
        from: ValidatorId,
        signed: Abridged,
        held: impl Fn(&Digest) -> Option<Body>,
    ) -> Option<FinalBlock> {
        let header = signed.0.certificate.header.clone();
        let &[(signer, signature)] = &signed.0.certificate.signatures[..] else { return None };
        let validator = venue.genesis.validators.get(usize::from(from.0)).filter(|_| signer == from)?;
        validator.key.verify(&venue.id, &header, &signature).ok()?;
        self.0.insert(from, signed);

        let agrees = |block: &Abridged| block.0.certificate.header == header;
        (self.0.values().filter(|block| agrees(block)).count() == venue.quorum()).then_some(())?;
        let quorum = Vec::from_iter(self.0.extract_if(.., |_, block| agrees(block)).map(|(_, block)| block));
        let signatures = quorum.iter().map(|block| block.0.certificate.signatures[0]).collect();
        // A hostile one may have sent another block with the true header.
        let mut restored = quorum.into_iter().filter_map(|block| block.restore(&held));
        let block = restored.find(|it| it.block.digest() == header.block)?.block;
        Some(FinalBlock { certificate: Certificate { header, signatures }, block })
    }
}
