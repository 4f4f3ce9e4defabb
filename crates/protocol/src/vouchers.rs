//! Vouchers: what a bank or a vault pays a withdrawal on.
//!
//! No ledger can make a payment happen exactly once, as the payer can stop between any record and the deed. So the venue
//! makes the order to pay *idempotent*: a withdrawal has one voucher, whoever asks and however often, and the payer keeps
//! its id as a unique key.
//!
//! The id is the hash of what the owner signed, so it binds every term, and outlasts the venue. Each auditor countersigns
//! it once it has verified every result up to the debit, and the ledger keeps those signatures. The custodian adds its
//! own. Ed25519 is deterministic, so the bytes are the same each time.

use std::collections::BTreeMap;
use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use qm_primitives::{Digest, Signature, SigningKey, Statement, Time, VerifyingKey};
use serde::{Deserialize, Serialize};

use crate::{Instructed, Payee, Withdrawal, json};

/// An id names its own venue, and the signatures on it serve at every successor.
const EVERY_VENUE: Digest = Digest([0; 32]);

/// Names a payment for good. It is shown as 32 hex digits, which fit a bank's field for an end-to-end id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct VoucherId(pub Digest);

impl fmt::Display for VoucherId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(&self.0.0[..16]))
    }
}

#[derive(BorshSerialize)]
enum Word {
    /// An auditor's: it was debited, and every result up to there is verified.
    Verified(VoucherId),
    /// The custodian's.
    Pay(VoucherId),
}

impl Statement for Word {
    const DOMAIN: &'static str = "quillmark voucher";
}

impl VoucherId {
    /// That of a withdrawal which its owner signed for this venue.
    pub fn of(venue: &Digest, withdrawal: &Withdrawal) -> Self {
        Self(withdrawal.signed_digest(venue))
    }

    /// An auditor's signature.
    pub fn countersign(self, auditor: &SigningKey) -> Signature {
        auditor.signature(&EVERY_VENUE, &Word::Verified(self))
    }

    /// Whether this is that auditor's.
    pub fn is_countersigned(self, auditor: &VerifyingKey, signature: &Signature) -> bool {
        auditor.verify(&EVERY_VENUE, &Word::Verified(self), signature).is_ok()
    }
}

/// An auditor's signatures for some vouchers.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Countersignatures {
    /// The signer.
    pub auditor: VerifyingKey,
    /// By the number of each withdrawal's instruction.
    pub signatures: BTreeMap<u64, Signature>,
}

impl Countersignatures {
    /// The most in one transaction.
    pub const MOST: usize = 64;
}

/// What the ledger, and then the books, keep of a withdrawal's voucher.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct VoucherRecord {
    /// The voucher's.
    #[serde(with = "json::hex")]
    pub id: VoucherId,
    /// By auditor.
    #[serde(with = "json::hex")]
    pub countersignatures: BTreeMap<VerifyingKey, Signature>,
    /// It has been debited, and every auditor has signed. So the voucher may exist, even if a halt has voided the debit.
    pub is_complete: bool,
}

impl VoucherRecord {
    /// That of a withdrawal which has no verdict yet.
    pub fn new(id: VoucherId) -> Self {
        Self { id, countersignatures: BTreeMap::new(), is_complete: false }
    }
}

/// A withdrawal's terms, with what the ledger does not show.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PaymentTerms {
    /// The venue that the owner signed for.
    #[serde(with = "json::hex")]
    pub venue: Digest,
    /// What it signed.
    #[serde(with = "json::hex")]
    pub withdrawal: Withdrawal,
    /// What the hash in that stands for.
    pub payee: Payee,
}

impl PaymentTerms {
    /// Those of a withdrawal from [before vouchers](BeforeVouchers).
    pub fn inherited(before: &BeforeVouchers, instructed: &Instructed) -> Self {
        let (payee, transfer) = (Payee { text: Payee::ON_FILE.into(), salt: [0; 16] }, instructed.transfer);
        let withdrawal = Withdrawal {
            account: transfer.account,
            holding: transfer.holding,
            amount: transfer.amount,
            number: instructed.sequence,
            payee: payee.digest(),
            expires: Time::default(),
        };
        Self { venue: before.venue, withdrawal, payee }
    }

    /// Their voucher's id.
    pub fn id(&self) -> VoucherId {
        VoucherId::of(&self.venue, &Withdrawal { payee: self.payee.digest(), ..self.withdrawal })
    }
}

/// Where the last venue of formats 1 to 3 ended. Its transfers had no names, and were paid on the custodian's word alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BeforeVouchers {
    /// Its id.
    #[serde(with = "json::hex")]
    pub venue: Digest,
    /// How many instructions there had been.
    pub instructions: u64,
    /// How many of those were transfers.
    pub transfers: u64,
}

/// An order to pay, once for its id.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Voucher {
    /// What to pay, and to whom.
    pub terms: PaymentTerms,
    /// The custodian's signature.
    pub custodian: Signature,
    /// The auditors'.
    pub countersignatures: Vec<Signature>,
}

/// Why a voucher must not be paid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum BadVoucher {
    #[error("the custodian has not signed these terms")]
    Custodian,
    #[error("an auditor has not signed these terms")]
    Auditor,
}

impl Voucher {
    /// Adds the custodian's signature to the auditors'.
    pub fn issue(terms: PaymentTerms, record: &VoucherRecord, custodian: &SigningKey) -> Self {
        let custodian = custodian.signature(&EVERY_VENUE, &Word::Pay(terms.id()));
        Self { terms, custodian, countersignatures: record.countersignatures.values().copied().collect() }
    }

    /// Checks that all of these have signed it, and gives the key to pay it under.
    pub fn check(&self, custodian: &VerifyingKey, auditors: &[VerifyingKey]) -> Result<VoucherId, BadVoucher> {
        let id = self.terms.id();
        custodian.verify(&EVERY_VENUE, &Word::Pay(id), &self.custodian).map_err(|_| BadVoucher::Custodian)?;
        let has_signed = |auditor| self.countersignatures.iter().any(|it| id.is_countersigned(auditor, it));
        if auditors.iter().all(has_signed) { Ok(id) } else { Err(BadVoucher::Auditor) }
    }
}
