//! A way on after the ledger has taken a false arrival: a final block has changed, or three witnesses were wrong alike.
//!
//! The ledger never takes an arrival back, so the signers set its arrivals beside the chain's:
//!
//! - One that is on both, under any numbers, is the same one.
//! - One that only the chain has was passed over, and goes back to its payer.
//! - One that only the ledger has is **false**. If it was credited, the vault lacks that much, and pays nothing until the
//!   custodian has made it good. If it was refused, nothing is owed for it.
//!
//! The list of what the ledger took may come from anybody, as it must have the ledger's own hash. So every honest signer
//! makes the same correction, and each still signs only while the vault holds all that it owes.

use std::collections::{BTreeMap, HashMap, VecDeque};

use crate::contract::Arrival;
use crate::{Bond, LedgerView, digest};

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

    /// The number under which the ledger took this arrival of the chain's, unless it passed it over.
    pub(crate) fn own_number(&self, number: u64) -> Option<u64> {
        self.correction.as_ref().and_then(|it| it.on_the_ledger.get(&number).copied()).unwrap_or(Some(number))
    }
}
