//! A way on after the ledger has taken a false arrival: a final block has changed, or three witnesses were wrong alike.
//!
//! The ledger never takes an arrival back, so the signers set its arrivals beside the chain's:
//!
//! - One that is on both, under any numbers, is the same one.
//! - One that only the chain has was passed over, and goes back to its payer.
//! - One that only the ledger has is **false**. If it was credited, the vault lacks that much, and pays nothing until the
//!   custodian has made it good. If it was refused, nothing is owed for it.
//! - A false one may only have **moved** past the last that the ledger took. Witnesses then give a [blank](BLANK) under its new
//!   number, which the ledger refuses. So it is on both, once.
//!
//! The list of what the ledger took may come from anybody, as it must have the ledger's own hash. So every honest signer
//! makes the same correction, and each still signs only while the vault holds all that it owes.

use std::collections::{BTreeMap, HashMap, VecDeque};

use alloy::primitives::{Address, B256};

use crate::contract::Arrival;
use crate::signer::shortfalls;
use crate::{Bond, LedgerView, VaultView, digest};

/// The contract takes nothing for nothing, so no chain has it.
const BLANK: Arrival = Arrival { payer: Address::ZERO, holding: 0, isBond: false, amount: 0, beneficiary: B256::ZERO };

/// How the ledger's arrivals differ from the chain's.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Correction {
    /// Those that the chain lacks, by the ledger's numbers.
    pub false_arrivals: BTreeMap<u64, Arrival>,
    /// The bonds among them that the ledger counts on.
    pub(crate) false_bonds: Vec<u64>,
    /// By the chain's number, wherever they differ: the ledger's number for it, unless it was passed over.
    on_the_ledger: BTreeMap<u64, Option<u64>>,
}

impl LedgerView {
    /// Whether it has taken just the first of these arrivals.
    pub fn has_taken(&self, chain: &[Arrival]) -> bool {
        chain.get(..self.taken as usize).is_some_and(|taken| digest(taken) == self.digest)
    }

    /// Puts its refunds and bonds under the chain's numbers. `noted` must have each arrival that differs from the chain's, as
    /// the ledger took it. Otherwise nothing changes.
    pub fn correct(&mut self, chain: &[Arrival], noted: &BTreeMap<u64, Arrival>) {
        let taken = (0..self.taken).map_while(|number| noted.get(&number).or(chain.get(number as usize)).cloned());
        let taken = Vec::from_iter(taken);
        if !self.has_taken(&taken) {
            return;
        }
        let differing = || (0..self.taken).filter(|&it| chain.get(it as usize) != taken.get(it as usize));
        let mut unmatched = HashMap::<&Arrival, VecDeque<u64>>::new();
        differing().for_each(|number| unmatched.entry(&taken[number as usize]).or_default().push_back(number));
        let mut correction = Correction::default();
        for (number, arrival) in differing().filter_map(|it| Some((it, chain.get(it as usize)?))) {
            correction.on_the_ledger.insert(number, unmatched.get_mut(arrival).and_then(VecDeque::pop_front));
        }
        unmatched.remove(&BLANK);
        for (arrival, numbers) in unmatched {
            correction.false_arrivals.extend(numbers.into_iter().map(|number| (number, arrival.clone())));
        }

        let (refused, bonds) = (self.refused.clone(), self.bonds.clone());
        for number in differing() {
            self.refused.remove(&number);
            let is_staked = self.bonds.remove(&number).is_some_and(|bond| !bond.is_released && bond.left > 0);
            if is_staked && correction.false_arrivals.contains_key(&number) {
                correction.false_bonds.push(number);
            }
        }
        for (&number, &on_the_ledger) in &correction.on_the_ledger {
            let arrival = &chain[number as usize];
            if arrival.isBond {
                let whole = Bond { left: arrival.amount, is_released: true };
                let bond = on_the_ledger.map_or(Some(whole), |it| bonds.get(&it).copied());
                self.bonds.extend(bond.map(|bond| (number, bond)));
            } else if on_the_ledger.is_none_or(|it| refused.contains(&it)) {
                self.refused.insert(number);
            }
        }
        self.correction = Some(correction);
    }

    /// The arrivals that it has yet to take, as a witness is to give them. There are none until it is known which it has.
    ///
    /// A deposit counts as moved only while the vault lacks its amount. Otherwise the false one was refused or made good, and its
    /// payer is owed this one.
    pub fn to_take<'a>(&self, vault: &'a VaultView) -> impl Iterator<Item = (u64, Arrival)> + use<'a> {
        let is_known = self.correction.is_some() || self.has_taken(&vault.arrivals);
        // An auditor of format 4 would note no blank, and the lists could not be compared again.
        let Correction { mut false_arrivals, false_bonds, .. } =
            self.correction.clone().filter(|_| self.assets.is_some()).unwrap_or_default();
        false_arrivals.retain(|number, it| !it.isBond || false_bonds.contains(number));
        let mut lacked = shortfalls(self, vault);
        let untaken = vault.arrivals.get(self.taken as usize..).filter(|_| is_known).unwrap_or_default();
        (self.taken..).zip(untaken).map(move |(number, arrival)| {
            let lacked = lacked.entry(arrival.holding).or_default();
            let left = lacked.checked_sub(if arrival.isBond { 0 } else { arrival.amount.into() });
            match left.and_then(|left| false_arrivals.extract_if(.., |_, it| it == arrival).next().map(|_| left)) {
                Some(left) => {
                    *lacked = left;
                    (number, BLANK)
                }
                None => (number, arrival.clone()),
            }
        })
    }

    /// The number under which the ledger took this arrival of the chain's, unless it passed it over.
    pub(crate) fn own_number(&self, number: u64) -> Option<u64> {
        self.correction.as_ref().and_then(|it| it.on_the_ledger.get(&number).copied()).unwrap_or(Some(number))
    }
}
