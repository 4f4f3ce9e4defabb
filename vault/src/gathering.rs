//! From members' signatures to calls that the vault will take.

use std::collections::{BTreeMap, HashMap};

use alloy::primitives::{Address, Bytes};

use crate::contract::Approval;
use crate::{Signed, Statement, VaultId};

const QUORUM: usize = 3;

/// Whose signatures count.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Council {
    /// Any three will do.
    pub signers: [Address; 4],
    /// Its key.
    pub custodian: Address,
}

/// What some signatures add up to.
#[derive(Debug, Default)]
pub struct Gathered {
    /// These can be brought. Withdrawals are last, and the smallest first, as each takes what it can of the daily cap.
    pub ready: Vec<(Statement, Approval)>,
    /// These lack a signer or the custodian.
    pub short: Vec<Statement>,
    /// How many signatures were damaged, or by no member.
    pub ignored: usize,
}

/// Sorts signatures by statement. A bad one is left out, and holds nothing up.
pub fn gather(vault: VaultId, council: &Council, signed: impl IntoIterator<Item = Signed>) -> Gathered {
    let mut gathered = Gathered::default();
    let mut order = Vec::new();
    let mut words = HashMap::<Statement, BTreeMap<Address, Bytes>>::new();
    for it in signed {
        let Some(member) = it.signer(vault).filter(|key| *key == council.custodian || council.signers.contains(key))
        else {
            gathered.ignored += 1;
            continue;
        };
        if !words.contains_key(&it.statement) {
            order.push(it.statement.clone());
        }
        words.entry(it.statement).or_default().insert(member, it.signature);
    }
    for statement in order {
        let mut members = words.remove(&statement).unwrap_or_default();
        let custodian = members.remove(&council.custodian);
        if members.len() < QUORUM || statement.needs_custodian() && custodian.is_none() {
            gathered.short.push(statement);
        } else {
            let signers = members.into_values().take(QUORUM).collect();
            gathered.ready.push((statement, Approval { signers, custodian: custodian.unwrap_or_default() }));
        }
    }
    gathered.ready.sort_by_key(|(statement, _)| statement.payment().map(|it| it.amount));
    gathered
}
