//! What signers sign, as EIP-712 typed data, and the call that each statement becomes.

use alloy::primitives::{Address, B256, Bytes, Signature, keccak256};
use alloy::signers::SignerSync;
use alloy::signers::local::PrivateKeySigner;
use alloy::sol_types::{SolCall, SolStruct, SolValue, eip712_domain};
use serde::{Deserialize, Serialize};

use crate::contract::{Approval, Payment, Terms, Vault};

alloy::sol! {
    struct Pay { bytes32 venue; bytes32 id; uint8 holding; uint64 amount; address to; }
    struct Refund { bytes32 venue; uint64 arrival; }
    struct Slash { bytes32 venue; uint64 arrival; uint64 left; }
    struct Release { bytes32 venue; uint64 arrival; uint64 left; }
    struct Succeed { bytes32 venue; bytes32 successor; }
    struct Close { bytes32 venue; }
    struct Settle { bytes32 venue; bytes32 list; }
    struct Announce { uint64 nonce; bytes32 terms; bool withCustodian; }
    struct Cancel { uint64 nonce; }
    struct Resume { uint64 pause; bool rearm; }
}

/// One vault on one chain. A signature is good at no other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct VaultId {
    /// The chain's id.
    pub chain: u64,
    /// The contract's.
    pub address: Address,
}

/// Something for the vault to do.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
#[allow(missing_docs, reason = "each is the contract's function of the same name")]
pub enum Statement {
    Pay { venue: B256, payment: Payment },
    Refund { venue: B256, arrival: u64 },
    Slash { venue: B256, arrival: u64, left: u64 },
    Release { venue: B256, arrival: u64, left: u64 },
    Succeed { venue: B256, successor: B256 },
    Close { venue: B256 },
    Settle { venue: B256, list: B256 },
    Announce { nonce: u64, terms: Terms, with_custodian: bool },
    Cancel { nonce: u64 },
    Resume { pause: u64, rearm: bool },
}

/// One member's word.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Signed {
    /// What it said.
    pub statement: Statement,
    /// 65 bytes.
    pub signature: Bytes,
}

impl Statement {
    /// The hash that is signed.
    pub fn digest(&self, vault: VaultId) -> B256 {
        let domain = &eip712_domain! {
            name: "Quillmark vault", version: "1", chain_id: vault.chain, verifying_contract: vault.address,
        };
        match *self {
            Self::Pay { venue, payment: Payment { id, holding, amount, to } } => {
                Pay { venue, id, holding, amount, to }.eip712_signing_hash(domain)
            }
            Self::Refund { venue, arrival } => Refund { venue, arrival }.eip712_signing_hash(domain),
            Self::Slash { venue, arrival, left } => Slash { venue, arrival, left }.eip712_signing_hash(domain),
            Self::Release { venue, arrival, left } => Release { venue, arrival, left }.eip712_signing_hash(domain),
            Self::Succeed { venue, successor } => Succeed { venue, successor }.eip712_signing_hash(domain),
            Self::Close { venue } => Close { venue }.eip712_signing_hash(domain),
            Self::Settle { venue, list } => Settle { venue, list }.eip712_signing_hash(domain),
            Self::Announce { nonce, ref terms, with_custodian } => {
                Announce { nonce, terms: keccak256(terms.abi_encode()), withCustodian: with_custodian }
                    .eip712_signing_hash(domain)
            }
            Self::Cancel { nonce } => Cancel { nonce }.eip712_signing_hash(domain),
            Self::Resume { pause, rearm } => Resume { pause, rearm }.eip712_signing_hash(domain),
        }
    }

    /// Signs without asking why. Statements about money come from [`decide`](crate::decide).
    pub fn sign(self, vault: VaultId, key: &PrivateKeySigner) -> Signed {
        let signature = key.sign_hash_sync(&self.digest(vault)).expect("a key in memory signs any hash");
        Signed { statement: self, signature: signature.as_bytes().into() }
    }

    /// Whether it follows from a ledger. The rest are for people to decide.
    pub fn is_about_money(&self) -> bool {
        !matches!(self, Self::Announce { .. } | Self::Cancel { .. } | Self::Resume { .. })
    }

    /// The withdrawal that it pays, if it is for one.
    pub fn payment(&self) -> Option<&Payment> {
        if let Self::Pay { payment, .. } = self { Some(payment) } else { None }
    }

    /// Whether a vault that serves this venue is past it for good.
    pub fn is_overtaken(&self, serves: B256, is_closed: bool) -> bool {
        match *self {
            Self::Pay { venue, .. }
            | Self::Refund { venue, .. }
            | Self::Succeed { venue, .. }
            | Self::Close { venue } => venue != serves || is_closed,
            Self::Slash { venue, .. } | Self::Release { venue, .. } | Self::Settle { venue, .. } => venue != serves,
            Self::Announce { .. } | Self::Cancel { .. } | Self::Resume { .. } => false,
        }
    }

    /// Whether three signers are not enough.
    pub fn needs_custodian(&self) -> bool {
        match self {
            Self::Slash { .. } | Self::Release { .. } | Self::Cancel { .. } => false,
            Self::Announce { with_custodian, .. } => *with_custodian,
            _ => true,
        }
    }

    /// The call that brings it.
    pub fn call(&self, approval: Approval) -> Bytes {
        match self.clone() {
            Self::Pay { payment, .. } => Vault::payCall { payment, approval }.abi_encode(),
            Self::Refund { arrival, .. } => Vault::refundCall { arrival, approval }.abi_encode(),
            Self::Slash { arrival, left, .. } => {
                Vault::slashCall { arrival, left, signatures: approval.signers }.abi_encode()
            }
            Self::Release { arrival, left, .. } => {
                Vault::releaseCall { arrival, left, signatures: approval.signers }.abi_encode()
            }
            Self::Succeed { successor, .. } => Vault::succeedCall { successor, approval }.abi_encode(),
            Self::Close { .. } => Vault::closeCall { approval }.abi_encode(),
            Self::Settle { list, .. } => Vault::settleCall { list, approval }.abi_encode(),
            Self::Announce { terms, with_custodian, .. } => {
                Vault::announceCall { terms, withCustodian: with_custodian, approval }.abi_encode()
            }
            Self::Cancel { .. } => Vault::cancelCall { signatures: approval.signers }.abi_encode(),
            Self::Resume { rearm, .. } => Vault::resumeCall { rearm, approval }.abi_encode(),
        }
        .into()
    }
}

impl Signed {
    /// Who signed, if the contract would take the signature. It takes only one of the forms that recover to a key, and
    /// a faulty signer could otherwise spoil a call with another.
    pub fn signer(&self, vault: VaultId) -> Option<Address> {
        let signature = Signature::from_raw(&self.signature).ok()?;
        let is_canonical = signature.normalize_s().is_none() && signature.as_bytes()[..] == self.signature[..];
        signature.recover_address_from_prehash(&self.statement.digest(vault)).ok().filter(|_| is_canonical)
    }
}
