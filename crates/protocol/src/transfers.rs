//! The custodian's transfers, as it orders them, and as the ledger, its books and an estate record them.
//!
//! Each has a name that does not depend on the ledger's order, so a repeat is known for one whoever gives it, and
//! whenever. A deposit's follows from the bank's reference, and a withdrawal's from its owner's consent.

use borsh::{BorshDeserialize, BorshSerialize};
use qm_market::{Account, Direction, Holding, Slot, Transfer};
use qm_primitives::{Digest, Statement, Time};
use serde::{Deserialize, Serialize};

use crate::secrets::derive;
use crate::{Arrival, Secrets, json};

/// Money that the custodian has received.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Deposit {
    /// Whose it is.
    pub account: Account,
    /// Which balance it goes to.
    pub holding: Holding,
    /// How much.
    pub amount: u64,
    /// The [keyed hash](NamingKey::name) of the bank's reference.
    pub name: u64,
}

/// What an owner consents to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Withdrawal {
    /// Whose it is.
    pub account: Account,
    /// Which balance it comes from.
    pub holding: Holding,
    /// How much.
    pub amount: u64,
    /// The account's own count. The ledger takes each [once](UsedNumbers).
    pub number: u64,
    /// The [hash](Payee::digest) of who is to be paid.
    pub payee: Digest,
    /// The time of day from which the ledger no longer takes it.
    pub expires: Time,
}

impl Statement for Withdrawal {
    const DOMAIN: &'static str = "quillmark withdrawal";
}

impl Deposit {
    /// What the circuit is told.
    pub fn transfer(&self) -> Transfer {
        Transfer { account: self.account, holding: self.holding, amount: self.amount, direction: Direction::Deposit }
    }
}

impl Withdrawal {
    /// What the circuit is told.
    pub fn transfer(&self) -> Transfer {
        Transfer { account: self.account, holding: self.holding, amount: self.amount, direction: Direction::Withdrawal }
    }
}

/// Who a withdrawal is paid to. Only the owner, the custodian and its bank see this.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Payee {
    /// In the owner's words.
    #[serde(rename = "payee")]
    pub text: String,
    /// Random, as bank accounts can be guessed.
    #[serde(with = "json::hex")]
    pub salt: [u8; 16],
}

impl Payee {
    /// The text that stands for the owner's own account, as the custodian has it from the admission.
    pub const ON_FILE: &str = "the owner's account on file";

    /// What the ledger shows.
    pub fn digest(&self) -> Digest {
        Digest::of("quillmark payee", &(&self.text, self.salt))
    }
}

/// Keeps banks' references off the ledger. Every copy of the custodian's key gives the same one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NamingKey(#[serde(with = "json::hex")] [u8; 32]);

impl NamingKey {
    /// This custodian's. Its signing key does not follow from it.
    pub fn of(custodian: &Secrets) -> Self {
        Self(*derive(custodian.seed(), &"names of deposits"))
    }

    /// The name of the deposit with this reference. Nobody without the key can aim for a collision, and among ten million
    /// names the chance of one is 3 in a million. It would refuse a deposit, and never credit one twice.
    pub fn name(&self, reference: &str) -> u64 {
        let digest = Digest::of("quillmark deposit's name", &(self.0, reference));
        u64::from_le_bytes(*digest.0.first_chunk().expect("a digest has 32 bytes"))
    }
}

/// Which numbers an account's withdrawals have had: a sliding window, as in IPsec (RFC 4303). So consents that are signed
/// together can be given in any order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct UsedNumbers {
    next: u64,
    /// Bit `n` is for the number `next - 1 - n`. Older numbers count as used.
    latest: u64,
}

impl UsedNumbers {
    /// No number may lie so far beyond the next, or one consent could use them all up.
    pub const LONGEST_JUMP: u64 = 1 << 32;

    /// One more than the highest.
    pub fn next(&self) -> u64 {
        self.next
    }

    /// Whether it has been used, or lies 64 or more below the highest.
    pub fn contains(&self, number: u64) -> bool {
        number < self.next && (self.next - 1 - number >= 64 || self.latest >> (self.next - 1 - number) & 1 == 1)
    }

    /// Takes one that it does not contain.
    pub fn insert(&mut self, number: u64) {
        let ahead = (number + 1).saturating_sub(self.next);
        self.next += ahead;
        self.latest = if ahead < 64 { self.latest << ahead } else { 0 } | 1 << (self.next - 1 - number);
    }
}

/// A transfer, and the number of the instruction that ordered it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Instructed {
    /// The instruction's number.
    pub sequence: u64,
    /// What it ordered.
    pub transfer: Transfer,
    /// A deposit's [name](Deposit::name), or a withdrawal's [number](Withdrawal::number). Up to format 3 it was random.
    /// A deposit through a vault has its [place among the instructions](Self::arriving_before) here.
    pub reference: u64,
}

impl Instructed {
    /// A vault's deposit, as the ledger takes it while `instruction` is its next. Format 4 left the arrival's own number, which is
    /// below every [sequence](Arrival::sequence).
    #[must_use]
    pub fn arriving_before(self, instruction: u64) -> Self {
        Self { reference: Arrival::sequence(instruction), ..self }
    }

    /// Sorts transfers as the ledger took them. A vault's deposits from format 4 come before all else.
    pub fn order(&self) -> (u64, u64) {
        match Arrival::number(self.sequence) {
            Some(arrival) => (Arrival::number(self.reference).unwrap_or(0), arrival),
            None => Self::order_of_instruction(self.sequence),
        }
    }

    /// The same for any instruction, by its number.
    pub fn order_of_instruction(number: u64) -> (u64, u64) {
        (number, u64::MAX)
    }
}

/// What became of a transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct SettledTransfer {
    /// What was ordered.
    pub instructed: Instructed,
    /// The slot whose run applied it.
    pub slot: Slot,
    /// False for a withdrawal that the balance did not cover.
    pub took_effect: bool,
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_number_is_free_just_if_it_is_unused_and_in_the_window(numbers in prop::collection::vec(0..300u64, 0..80)) {
            let (mut window, mut used) = (UsedNumbers::default(), BTreeSet::new());
            for number in numbers {
                let is_old = used.last().is_some_and(|&highest| number + 64 <= highest);
                prop_assert_eq!(window.contains(number), is_old || used.contains(&number));
                if !window.contains(number) {
                    window.insert(number);
                    used.insert(number);
                }
            }
        }
    }
}
