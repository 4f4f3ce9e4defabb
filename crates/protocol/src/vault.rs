//! A vault: a contract on an EVM chain, which holds a venue's tokens and bonds. `docs/vault.md` describes it.
//!
//! The ledger cannot read the chain, so four **witnesses** tell it what is final there. It believes any three.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use qm_market::{Account, Asset, Holding, MakerId, Slot, TraderId, Transfer};
use qm_primitives::{Digest, Statement, Time, VerifyingKey};
use serde::{Deserialize, Serialize};

use crate::venue::need;
use crate::{Genesis, GenesisError, Instructed, Payee, VoucherId, json};

/// An account or a contract on the chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Address(pub [u8; 20]);

/// What a genesis file says of its vault.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Vault {
    /// The chain's id.
    pub chain: u64,
    /// The contract's.
    pub address: Address,
    /// The keys of the four signers' auditors.
    #[serde(with = "json::hex_list")]
    pub witnesses: Vec<VerifyingKey>,
}

/// Tokens that have come into the vault, which numbers these from 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Arrival {
    /// Whom they go back to.
    pub payer: Address,
    /// 0 for cash, and otherwise one more than the asset.
    pub holding: u8,
    /// If not, it is a deposit.
    pub is_bond: bool,
    /// In the ledger's units.
    pub amount: u64,
    /// An account's [name](Vault::name_of), or an operator's identity key.
    #[serde(with = "json::hex")]
    pub beneficiary: [u8; 32],
}

/// What one witness has seen in final blocks.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Sighting {
    /// Its place among the [witnesses](Vault::witnesses).
    pub witness: u8,
    /// By number.
    pub arrivals: BTreeMap<u64, Arrival>,
    /// The holdings whose tokens are not, by name and unit, what the venue has in those places. Such deposits go back.
    pub untied: BTreeSet<u8>,
    /// The [debts](VaultBook::debts) that are paid in full.
    pub paid: BTreeSet<u64>,
}

/// The address that an account is paid at, for good. Its owner consents to this.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Payout {
    /// Whose it is.
    pub account: Account,
    /// Where its withdrawals go.
    pub address: Address,
}

/// The ledger's side of the vault. An estate carries it whole.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct VaultBook {
    /// As the genesis file has it.
    pub vault: Vault,
    /// The ids of the earlier venues that named this vault.
    pub predecessors: Vec<Digest>,
    /// Withdrawals under earlier numbers are a bank's to pay.
    pub first_instruction: u64,
    /// Where each account is paid.
    pub payouts: Arc<BTreeMap<Account, Address>>,
    /// How many arrivals have been taken.
    pub taken: u64,
    /// Their [hash](Arrival::after), which each signer compares with its own chain's.
    pub digest: Digest,
    /// The bonds that are at stake, or wait for a seat, by operator.
    pub bonds: BTreeMap<VerifyingKey, PostedBond>,
    /// What the vault has yet to pay: by a withdrawal's instruction, or by an arrival's [sequence](Arrival::sequence).
    pub debts: Arc<BTreeMap<u64, Debt>>,
}

/// A bond that the ledger has accepted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PostedBond {
    /// Its number.
    pub arrival: u64,
    /// It goes back at this steady time, unless its operator has been given a seat.
    pub lapses: Time,
}

/// Tokens that must go out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Debt {
    /// To the account's address, once for the id.
    Withdrawal {
        /// What the vault pays it under.
        id: VoucherId,
        /// Its terms.
        transfer: Transfer,
        /// The slot that debited it, unless a halt has voided that.
        debited: Option<Slot>,
    },
    /// A deposit that the venue could not take, to its payer.
    Refund,
    /// What is left of a bond, to its payer.
    Release(u64),
}

impl Statement for Sighting {
    const DOMAIN: &'static str = "quillmark sighting";
}

impl Statement for Payout {
    const DOMAIN: &'static str = "quillmark payout";
}

impl Sighting {
    /// The most arrivals, and the most debts, in one. The ledger also hears of no arrival further ahead than this.
    pub const MOST: usize = 256;
}

impl Vault {
    /// How many witnesses there are. At most one is corrupt.
    pub const WITNESSES: usize = 4;

    /// A genesis file with none keeps its hash. The name tells it from the other fields that may be left out.
    pub(crate) fn serialize_last<W: std::io::Write>(vault: &Option<Self>, writer: &mut W) -> std::io::Result<()> {
        vault.iter().try_for_each(|vault| BorshSerialize::serialize(&("vault", vault), writer))
    }

    /// What a deposit gives for an account: its number, and a checksum, so that a slip names nobody.
    pub fn name_of(&self, account: Account) -> [u8; 32] {
        let mut name = Digest::of("quillmark account's name", &(self.chain, self.address, account)).0;
        let (kind, number) = match account {
            Account::Trader(id) => (0, id.0),
            Account::Maker(id) => (1, id.0.into()),
        };
        name[0] = kind;
        name[1..5].copy_from_slice(&number.to_be_bytes());
        name
    }

    /// The account that has this name, if any could.
    pub fn account_named(&self, name: [u8; 32]) -> Option<Account> {
        let number = u32::from_be_bytes([name[1], name[2], name[3], name[4]]);
        let accounts = [Account::Trader(TraderId(number)), Account::Maker(MakerId(number as u16))];
        accounts.into_iter().find(|&account| self.name_of(account) == name)
    }
}

impl Genesis {
    pub(crate) fn check_vault(&self) -> Result<(), GenesisError> {
        let place = |vault: &Vault| (vault.chain, vault.address);
        let earlier = self.predecessor.as_ref().and_then(|estate| estate.since_format_3.vault.as_ref());
        let is_kept = earlier.is_none_or(|book| self.vault.as_ref().map(place) == Some(place(&book.vault)));
        need(is_kept, "vault: keep the predecessor's chain and address, which has the tokens")?;
        let Some(vault) = &self.vault else { return Ok(()) };
        let custodians =
            [self.custodian].into_iter().chain(self.audits.iter().flat_map(|it| it.auditors.first()).copied());
        let others = &BTreeSet::from_iter(vault.witnesses.iter().copied()) - &custodians.collect();
        need(
            others.len() == Vault::WITNESSES && vault.witnesses.len() == Vault::WITNESSES,
            "vault.witnesses: list four different auditors, and not the custodian's",
        )
    }
}

impl Arrival {
    /// Arrivals' transfers are numbered from here, so that no stranger's deposit takes the number of an instruction.
    const FIRST_SEQUENCE: u64 = 1 << 48;

    /// What stands for an instruction's number, in the transfer or the debt of the arrival with this number.
    pub fn sequence(number: u64) -> u64 {
        Self::FIRST_SEQUENCE + number
    }

    /// The inverse of that.
    pub fn number(sequence: u64) -> Option<u64> {
        sequence.checked_sub(Self::FIRST_SEQUENCE)
    }

    /// The hash of all arrivals up to this one, given that of the earlier ones.
    pub fn after(&self, earlier: Digest) -> Digest {
        Digest::of("quillmark arrivals", &(earlier, self))
    }

    /// The transfer that credits it, if it names an account.
    pub fn deposit(&self, vault: &Vault, number: u64) -> Option<Instructed> {
        let holding = self.holding.checked_sub(1).map_or(Holding::Cash, |asset| Holding::Lots(Asset(asset)));
        let account = vault.account_named(self.beneficiary)?;
        let transfer = Transfer { account, holding, amount: self.amount, direction: qm_market::Direction::Deposit };
        Some(Instructed { sequence: Self::sequence(number), transfer, reference: number })
    }
}

impl Address {
    /// What a withdrawal to it names.
    pub fn payee(self) -> Payee {
        Payee { text: self.to_string(), salt: [0; 16] }
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "0x{}", hex::encode(self.0))
    }
}

impl FromStr for Address {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let bytes = text.strip_prefix("0x").and_then(|digits| hex::decode(digits).ok()?.try_into().ok());
        bytes.map(Self).ok_or("an address is 0x and 40 hex digits")
    }
}

impl TryFrom<String> for Address {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

impl From<Address> for String {
    fn from(address: Address) -> Self {
        address.to_string()
    }
}
