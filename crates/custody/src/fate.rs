//! What the ledger says of a transfer.

use qm_ledger::{Instructed, Ledger, SettledTransfer};
use qm_market::Slot;

/// What has become of a transfer that the ledger took.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// No result has applied it yet.
    Waiting,
    /// This slot's result has, and the keys that show its verdict are not out.
    Unreleased(Slot),
    /// The balance moved in this slot.
    Done(Slot),
    /// In this slot the balance was too small, and nothing moved.
    NotCovered(Slot),
    /// The venue has halted, and its final balances lack it.
    Void,
}

impl Fate {
    /// By the verdict alone, which a halt may since have voided.
    pub fn of(settled: &SettledTransfer) -> Self {
        if settled.took_effect { Self::Done(settled.slot) } else { Self::NotCovered(settled.slot) }
    }
}

/// Whether a halt has voided the result of this slot, if it had one.
pub fn is_void(ledger: &Ledger, slot: Slot) -> bool {
    ledger.halt().is_some_and(|halt| halt.void_from <= slot)
}

/// The numbers of the transfers whose verdicts are still to come.
pub fn undecided(ledger: &Ledger) -> impl Iterator<Item = u64> {
    on_ledger(ledger).filter(|(_, fate)| matches!(fate, Fate::Waiting | Fate::Unreleased(_))).map(|(it, _)| it.sequence)
}

pub(crate) fn standing(ledger: &Ledger, settled: &SettledTransfer) -> Fate {
    if is_void(ledger, settled.slot) { Fate::Void } else { Fate::of(settled) }
}

pub(crate) fn on_ledger(ledger: &Ledger) -> impl Iterator<Item = (Instructed, Fate)> {
    let unapplied = if ledger.halt().is_some() { Fate::Void } else { Fate::Waiting };
    let queued = ledger.queued_transfers().iter().map(move |&instructed| (instructed, unapplied));
    let results = ledger.slots().filter(|record| record.is_settled() && !is_void(ledger, record.slot));
    let unreleased = results.filter(|record| !record.missing_nonces().is_empty()).flat_map(|record| {
        let transfers = record.attempt.iter().flat_map(|attempt| &attempt.transfers);
        transfers.map(|&instructed| (instructed, Fate::Unreleased(record.slot)))
    });
    let settled = ledger.settled_transfers().map(|settled| (settled.instructed, standing(ledger, settled)));
    queued.chain(unreleased).chain(settled)
}
