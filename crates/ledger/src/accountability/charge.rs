//! Reading a [`FalseProof`].
//!
//! The cheap part shows that the bytes are the very ones whose hash the signers gave for the very statement that the
//! ledger held them to. It rests on one certificate and two hashes. Only then is the verifier run.
//!
//! An honest prover signs only a proof that verifies, however many others are corrupt, and so does an honest inquirer
//! beside at most two (`docs/proof.md`). So every signer of a false one is held guilty. A wrong fingerprint for the
//! public party is another matter. It shows that three of the tape's makers committed to other masks, but not which,
//! and no honest prover could have noticed. It halts the venue, and costs no bond.

use std::sync::Arc;

use qm_mpc::{JobId, Revealed};
use qm_primitives::NodeSet;
use qm_proof::Rejected;
use qm_protocol::{Bulletin, FalseProof, Venue, proof_digest};

use crate::rejection::valid_if;
use crate::{Attempt, ProofError, ProvedResult, Rejection, Signers};

/// A proof that the ledger did take, and that is said to be false.
#[derive(Clone, Debug)]
pub struct Charge {
    pub(super) statement: ProvedResult,
    job: JobId,
    proof: Arc<Vec<u8>>,
    nonces: Option<Revealed>,
    /// Who loses a bond if it is.
    pub accused: Signers,
}

impl Charge {
    /// Checks all but whether the proof verifies.
    pub fn new(venue: &Venue, false_proof: &FalseProof) -> Result<Self, Rejection> {
        let FalseProof { certificate, statement, job, proof, nonces } = false_proof;
        let header = certificate.verify(venue).map_err(Rejection::invalid)?;
        let statement: ProvedResult = borsh::from_slice(statement).map_err(Rejection::invalid)?;
        let digest = statement.digest();
        let names_it = |bulletin: &_| matches!(bulletin, Bulletin::Proved { statement, .. } if *statement == digest);
        valid_if(header.bulletins.iter().any(names_it), "the header does not name that statement")?;

        let named = statement.proofs().enumerate().find(|(_, (made_by, ..))| made_by == job);
        let (place, (_, hash, signers)) =
            named.ok_or_else(|| Rejection::invalid("that job made none of its proofs"))?;
        valid_if(proof_digest(proof) == hash, "the bytes do not have the hash that the ledger has")?;
        if nonces.is_empty() {
            return Ok(Self { statement, job: *job, proof: proof.clone(), nonces: None, accused: signers });
        }
        let nonces = (place == 0 && nonces.len() <= qm_mpc::PAIRS).then(|| statement.nonces(nonces)).flatten();
        valid_if(nonces.is_some(), "those are not the nonces of that proof's slot")?;
        let accused = Signers { nodes: NodeSet::EMPTY, ..signers };
        Ok(Self { statement, job: *job, proof: proof.clone(), nonces, accused })
    }

    /// The run whose result stands on the proof.
    pub fn attempt(&self) -> &Attempt {
        self.statement.attempt()
    }

    /// Runs the verifier, and gives what is wrong with the proof, if anything is.
    pub fn fault(&self, venue: &Venue) -> Option<ProofError> {
        let fault = self.statement.verify_one(venue, self.job, self.nonces.as_ref(), &self.proof).err()?;
        // Any other fault must be brought without the nonces, so that its signers pay for it.
        let is_of_fingerprint = matches!(fault, ProofError::False { why: Rejected::PublicOutcome, .. });
        (is_of_fingerprint == self.nonces.is_some()).then_some(fault)
    }
}
