//! What `docs/emergencies.md` promises of decrees, halts, freezes and new keys.

use qm_ledger::Ledger;
use qm_market::{Account, Slot};

use super::promise;
use crate::emergencies::{HALTED, THIEFS_ASSET, THIEFS_PRICE};
use crate::{Broken, Record, Role};

/// The slots from `delay` after the one that was open when something came into force, until the last that had its verdict
/// when that ended.
fn spell(record: &Record, delay: u64, is_in_force: impl Fn(&Ledger) -> bool) -> std::ops::Range<Slot> {
    let (mut ledger, mut start, mut end) = (Ledger::new(record.ledger.venue().clone()), None, Slot(0));
    for (block, _) in &record.blocks {
        ledger.apply(block);
        if let Some(schedule) = ledger.schedule().filter(|_| is_in_force(&ledger)) {
            start.get_or_insert(Slot(schedule.open_slot(ledger.time()).0 + delay));
            end = ledger.next_verdict();
        }
    }
    start.map_or(end, |start| start.min(end))..end
}

fn has_packet(attempt: &qm_ledger::Attempt, account: Account) -> bool {
    attempt.reads(account)
        && match account {
            Account::Trader(trader) => attempt.packets.get(trader).is_some(),
            Account::Maker(maker) => attempt.packets.quotes(maker).is_some(),
        }
}

pub fn measures_hold(record: &Record, broken: &mut Vec<Broken>) {
    let Some(&(frozen, _)) = record.plan.emergencies.as_ref().map(|it| &it.freeze) else { return };
    for (slot, (attempt, _)) in record.runs.range(spell(record, 3, |it| it.measures().halted.contains(&HALTED))) {
        promise!(broken, "a halted asset has no reference", attempt.references.get(HALTED).is_none(), "slot {slot}");
    }
    for (slot, (attempt, _)) in record.runs.range(spell(record, 2, |it| it.measures().frozen.contains_key(&frozen))) {
        promise!(broken, "a frozen account takes no part", !has_packet(attempt, frozen), "slot {slot}");
    }
    let has_his_price = record.runs.values().any(|(it, _)| it.references.get(THIEFS_ASSET) == Some(THIEFS_PRICE));
    let has_his_halt = record.ledger.measures().halted.contains(&THIEFS_ASSET);
    promise!(broken, "a key that was replaced counts for nothing", !has_his_price && !has_his_halt, "one did");
}

pub fn emergencies_end(record: &Record, broken: &mut Vec<Broken>) {
    const END: &str = "every emergency ends";
    let (Some(emergencies), ledger) = (&record.plan.emergencies, &record.ledger) else { return };
    promise!(broken, END, ledger.posts().next_decree == 3, "decree {} is missing", ledger.posts().next_decree);
    promise!(
        broken,
        END,
        ledger.measures().halted.is_empty() && ledger.measures().frozen.is_empty(),
        "instruction {} is missing",
        ledger.next_instruction()
    );
    let last = record.settled(emergencies.rekeyed).next_back().map(|(_, settled)| settled.slot);
    let since = emergencies.tenure(ledger).map(|(_, first)| first);
    let run = last.filter(|_| since.is_some() && since <= last).and_then(|slot| record.runs.get(&slot));
    for account in emergencies.rekeyed.accounts().into_iter().chain([emergencies.freeze.0]) {
        promise!(
            broken,
            END,
            run.is_some_and(|(it, _)| has_packet(it, account)),
            "{account} takes no part in {last:?}"
        );
    }
}

impl Record {
    /// Whether a slot comes after the last that a client's old keys had a part in, and before the first of its new ones.
    /// Neither need hear of it.
    pub(super) fn is_between_keys(&self, client: Role, slot: Slot) -> bool {
        let emergencies = self.plan.emergencies.as_ref().filter(|it| it.rekeyed == client);
        emergencies.and_then(|it| it.tenure(&self.ledger)).is_some_and(|(_, first)| {
            slot < first
                && self.runs.range(slot..first).all(|(_, (it, _))| client.accounts().iter().all(|&own| !it.reads(own)))
        })
    }
}
