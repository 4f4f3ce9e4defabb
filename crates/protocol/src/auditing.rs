//! How the custodian's auditor tells the ledger what it has verified.
//!
//! That auditor is a service on the network, so it must not hold the key that moves money. It has one of its own, which the
//! custodian has signed for, and which can sign nothing else.

use borsh::{BorshDeserialize, BorshSerialize};
use qm_market::Slot;
use qm_primitives::{BadSignature, Digest, Signature, Signed, SigningKey, Statement, VerifyingKey};
use zeroize::Zeroizing;

use crate::secrets::derive;
use crate::{Secrets, Transaction};

/// An auditor is named when the custodian's key is made, before there is a venue, and serves its successors too.
const EVERY_VENUE: Digest = Digest([0; 32]);

/// A custodian's word that this is its auditor's key.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Auditor(VerifyingKey);

impl Statement for Auditor {
    const DOMAIN: &'static str = "quillmark custodian's auditor";
}

/// The auditor's word that no halt will go back to before a slot.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Audited {
    /// The first slot that is not refused, verified or accepted.
    pub before: Slot,
    auditor: Signed<Auditor>,
}

impl Statement for Audited {
    const DOMAIN: &'static str = "quillmark slots audited";
}

impl Audited {
    /// Checks that the signer is this custodian's auditor.
    pub fn verify(signed: &Signed<Self>, venue: &Digest, custodian: &VerifyingKey) -> Result<(), BadSignature> {
        let Auditor(key) = signed.body.auditor.verify(&EVERY_VENUE, custodian)?;
        signed.verify(venue, key).map(drop)
    }
}

/// An auditor's key, and the custodian's signature for it.
pub struct AuditorKey {
    seed: Zeroizing<[u8; 32]>,
    custodians: Signature,
}

impl AuditorKey {
    /// The key of this custodian's auditor. The custodian's own does not follow from it.
    pub fn of(custodian: &Secrets) -> Self {
        let seed = derive(custodian.seed(), &"auditor");
        let custodians = custodian.identity.signature(&EVERY_VENUE, &Auditor(SigningKey::from_seed(&seed).public()));
        Self { seed, custodians }
    }

    /// What its file holds.
    pub fn to_bytes(&self) -> Zeroizing<Vec<u8>> {
        Zeroizing::new([&self.seed[..], &self.custodians.0].concat())
    }

    /// The reverse, if they are the key of this custodian's auditor.
    pub fn from_bytes(bytes: &[u8], custodian: &VerifyingKey) -> Option<Self> {
        let (seed, signature) = bytes.split_first_chunk()?;
        let key = Self { seed: Zeroizing::new(*seed), custodians: Signature(signature.try_into().ok()?) };
        key.auditor().verify(&EVERY_VENUE, custodian).is_ok().then_some(key)
    }

    /// Its word that every slot before this one is refused, verified or accepted.
    pub fn vouch(&self, venue: &Digest, before: Slot) -> Transaction {
        let audited = Audited { before, auditor: self.auditor() };
        Transaction::Audited(SigningKey::from_seed(&self.seed).sign(venue, audited))
    }

    fn auditor(&self) -> Signed<Auditor> {
        Signed { body: Auditor(SigningKey::from_seed(&self.seed).public()), signature: self.custodians }
    }
}
