//! The names of transfers, by which the ledger takes each once, and the records of vouchers.
//!
//! An account's numbers take 16 bytes, for good. A deposit's name and a voucher's record are kept as long as the transfer's
//! verdict, and then are in the custodian's books. An instruction is taken only under the next number, so a custodian that
//! has searched its books and the ledger for a name, and signs under that number, has missed no transfer.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use qm_market::{Account, Direction};
use qm_primitives::{Time, VerifyingKey};
use qm_protocol::estate::{Estate, NamedTransfers};
use qm_protocol::{
    BeforeVouchers, Countersignatures, Deposit, Instructed, PaymentTerms, SettledTransfer, UsedNumbers, Venue,
    VoucherId, VoucherRecord, Withdrawal,
};

use super::Registry;
use crate::rejection::{Checked, obsolete_if, valid_if};

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Names {
    deposits: Arc<BTreeSet<u64>>,
    numbers: Arc<BTreeMap<Account, UsedNumbers>>,
    /// By the number of each withdrawal's instruction.
    pub vouchers: Arc<BTreeMap<u64, VoucherRecord>>,
    pub before_vouchers: Option<BeforeVouchers>,
}

impl Names {
    pub fn inherited(estate: &Estate) -> Self {
        let Estate { money, end, venue, .. } = estate;
        let unreleased = estate.unreleased().flat_map(|(_, unreleased)| &unreleased.transfers);
        let kept = Vec::from_iter(money.settled.iter().map(|it| &it.instructed).chain(unreleased).chain(&money.queued));
        let deposits = kept.iter().filter(|it| it.transfer.direction == Direction::Deposit).map(|it| it.reference);
        let NamedTransfers { numbers, vouchers, before_vouchers } =
            estate.since_format_3.transfers.clone().unwrap_or_else(|| {
                let transfers = money.forgotten + kept.len() as u64;
                let before = BeforeVouchers { venue: venue.id, instructions: end.next_instruction, transfers };
                // A bank has no id for what was paid then, so only the rest may have vouchers.
                let unpaid = kept.iter().filter(|it| money.unpaid.contains(&it.sequence));
                let record =
                    |it: &&Instructed| (it.sequence, VoucherRecord::new(PaymentTerms::inherited(&before, it).id()));
                NamedTransfers {
                    numbers: BTreeMap::new(),
                    vouchers: unpaid.map(record).collect(),
                    before_vouchers: Some(before),
                }
            });
        Self {
            deposits: Arc::new(deposits.collect()),
            numbers: numbers.into(),
            vouchers: vouchers.into(),
            before_vouchers,
        }
    }

    pub fn for_estate(&self) -> NamedTransfers {
        NamedTransfers {
            numbers: (*self.numbers).clone(),
            vouchers: (*self.vouchers).clone(),
            before_vouchers: self.before_vouchers,
        }
    }

    pub fn used_numbers(&self, account: Account) -> UsedNumbers {
        self.numbers.get(&account).copied().unwrap_or_default()
    }

    pub fn check_deposit(&self, deposit: &Deposit) -> Checked {
        valid_if(!self.deposits.contains(&deposit.name), "a deposit with that reference has been taken")
    }

    pub fn record_deposit(&mut self, deposit: &Deposit) {
        Arc::make_mut(&mut self.deposits).insert(deposit.name);
    }

    pub fn check_withdrawal(&self, withdrawal: &Withdrawal, time_of_day: Time) -> Checked {
        let (Withdrawal { account, number, .. }, used) = (withdrawal, self.used_numbers(withdrawal.account));
        valid_if(!used.contains(*number), &format!("{account} has used its number {number}, or left it far behind"))?;
        let is_near = number.saturating_sub(used.next()) < UsedNumbers::LONGEST_JUMP;
        valid_if(is_near, &format!("the number is too far beyond the next of {account}, which is {}", used.next()))?;
        valid_if(time_of_day < withdrawal.expires, "the consent has expired")
    }

    pub fn record_withdrawal(&mut self, venue: &Venue, sequence: u64, withdrawal: &Withdrawal) {
        Arc::make_mut(&mut self.numbers).entry(withdrawal.account).or_default().insert(withdrawal.number);
        Arc::make_mut(&mut self.vouchers).insert(sequence, VoucherRecord::new(VoucherId::of(&venue.id, withdrawal)));
    }

    /// Whether it is a debit whose voucher an auditor has yet to sign.
    pub fn awaits_countersignature(&self, settled: &SettledTransfer) -> bool {
        settled.took_effect && self.vouchers.get(&settled.instructed.sequence).is_some_and(|it| !it.is_complete)
    }

    /// Marks a debit's record as complete, if it is.
    pub fn complete(&mut self, sequence: u64, auditors: &[VerifyingKey]) {
        let is_signed = |record: &VoucherRecord| auditors.iter().all(|key| record.countersignatures.contains_key(key));
        if self.vouchers.get(&sequence).is_some_and(is_signed) {
            Arc::make_mut(&mut self.vouchers).entry(sequence).and_modify(|record| record.is_complete = true);
        }
    }

    pub fn forget(&mut self, instructed: &Instructed) {
        match instructed.transfer.direction {
            Direction::Deposit => _ = Arc::make_mut(&mut self.deposits).remove(&instructed.reference),
            Direction::Withdrawal => _ = Arc::make_mut(&mut self.vouchers).remove(&instructed.sequence),
        }
    }
}

impl Registry {
    /// The debits whose vouchers this auditor has not signed, oldest first.
    pub fn uncountersigned(&self, auditor: VerifyingKey) -> impl Iterator<Item = (&SettledTransfer, VoucherId)> {
        self.settled_transfers().filter(|settled| settled.took_effect).filter_map(move |settled| {
            let record = self.names.vouchers.get(&settled.instructed.sequence)?;
            (!record.countersignatures.contains_key(&auditor)).then_some((settled, record.id))
        })
    }

    /// Some of them may be on the ledger already, as an auditor repeats itself until it reads its own. They are never
    /// early: only an awaited one can be verified, and relays hold what is early and charge it to its signer.
    pub fn check_countersignatures(&self, given: &Countersignatures) -> Checked {
        let Countersignatures { auditor, signatures } = given;
        valid_if(self.posts.auditors.contains(auditor), "the signer is no auditor of this venue")?;
        valid_if(signatures.len() <= Countersignatures::MOST, "there are too many signatures")?;
        let awaited = self.awaited(given);
        obsolete_if(awaited.is_empty(), "no debit awaits those signatures")?;
        let is_sound = |(sequence, id): &(u64, VoucherId)| id.is_countersigned(auditor, &signatures[sequence]);
        valid_if(awaited.iter().all(is_sound), "a signature is not that auditor's, on that voucher")
    }

    pub fn record_countersignatures(&mut self, given: &Countersignatures) {
        let auditors = &self.posts.auditors;
        for (sequence, _) in self.awaited(given) {
            let record = Arc::make_mut(&mut self.names.vouchers).get_mut(&sequence).expect("it is awaited");
            record.countersignatures.retain(|key, _| auditors.contains(key));
            record.countersignatures.insert(given.auditor, given.signatures[&sequence]);
            self.names.complete(sequence, auditors);
        }
    }

    fn awaited(&self, given: &Countersignatures) -> Vec<(u64, VoucherId)> {
        let unsigned = self.uncountersigned(given.auditor).map(|(settled, id)| (settled.instructed.sequence, id));
        unsigned.filter(|(sequence, _)| given.signatures.contains_key(sequence)).collect()
    }
}
