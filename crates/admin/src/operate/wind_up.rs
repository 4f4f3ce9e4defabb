//! `last-resort wind-up`: the view from which a vault's signer closes it, and lists all that it owes.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use qm_audit::{Report, Unverified, list_slots};
use qm_custody::is_for_vault;
use qm_home::output::remark;
use qm_ledger::Ledger;
use qm_market::{Direction, Holding, Slot};
use qm_node::FinalBalances;
use qm_protocol::Address;
use serde_json::json;

use crate::audit::AuditFolder;
use crate::audit::vault::{LedgerView, holding_number};

pub fn write_view(
    ledger: &Ledger,
    report: &Report,
    read: &FinalBalances,
    unclaimed_to: Option<Address>,
    audit: &AuditFolder,
) -> Result<()> {
    let book = ledger.vault().context("the venue has no vault")?;
    let last = ledger.hidden_state().slot;
    last.map_or(Ok(()), |slot| check_verified(ledger, report, slot, audit))?;
    let mut view = LedgerView::new(ledger, book, report);
    view.bonds.values_mut().for_each(|bond| bond.is_released = true);

    let debits = read.late_verdicts.iter().filter(|it| it.instructed.transfer.direction == Direction::Withdrawal);
    for debit in debits.filter(|it| it.took_effect) {
        let (number, transfer) = (debit.instructed.sequence, debit.instructed.transfer);
        view.totals[usize::from(holding_number(transfer.holding))] -= transfer.amount;
        if let Some(record) = ledger.vouchers().get(&number).filter(|_| is_for_vault(ledger, number)) {
            view.add_withdrawal(book, record.id, transfer, Some(debit.slot));
        }
    }

    let holdings = || Holding::all(ledger.venue().genesis.limits.assets);
    let held = read.balances.iter().flat_map(|(account, held)| holdings().map(|it| (*account, it, held.get(it))));
    let queued = ledger.queued_transfers().iter().map(|it| it.transfer).filter(|it| it.direction == Direction::Deposit);
    let (mut balances, mut unclaimed) = (Vec::new(), BTreeSet::new());
    for (account, holding, amount) in
        held.chain(queued.map(|it| (it.account, it.holding, it.amount))).filter(|it| it.2 > 0)
    {
        let name = view.name(book, account);
        if !book.payouts.contains_key(&account) {
            unclaimed.insert(account);
            view.payees.extend(unclaimed_to.map(|address| (name.clone(), address)));
        }
        balances.push(json!({ "account": name, "holding": holding_number(holding), "amount": amount }));
    }
    let count = unclaimed.len();
    ensure!(count == 0 || unclaimed_to.is_some(), "{count} accounts have balances and no address: give --unclaimed-to");

    let (mut view, path) = (serde_json::to_value(view)?, audit.0.join("final-view.json"));
    view["winding_up"] = json!({ "end_slot": last.map_or(Slot(0), Slot::next), "balances": balances });
    qm_net::write_privately(&path, &[view.to_string().as_bytes()])?;
    remark!("While {} is there, this member signs to close the vault for good.", path.display());
    Ok(())
}

/// A crash leaves results whose proofs never come. They become a gap, which each member accepts for itself.
fn check_verified(ledger: &Ledger, report: &Report, last: Slot, audit: &AuditFolder) -> Result<()> {
    let why = match report.vouches_for(last) {
        Ok(()) => return Ok(()),
        Err(Unverified::Found(wrong)) if !wrong.kind.is_omission() => {
            return Err(Unverified::Found(wrong)).context("NOT VERIFIED by your auditor: see `quillmark audit show`");
        }
        Err(why) => why,
    };
    audit.note_end(ledger.venue(), last)?;
    let mut lacking = audit.report(ledger.venue())?.uncovered();
    lacking.remove(last.next().0..=u64::MAX);
    let first = lacking.first().map_or(last.0, |range| *range.start());
    Err(why).context(format!(
        "NOT VERIFIED by your auditor: slots {}. If it cannot get their proofs, take the nodes' word for them with \
         `quillmark audit accept {} --slots {first}-{last} --by NAME --reason WHY`, and repeat this",
        list_slots(&lacking),
        audit.0.display()
    ))
}

#[cfg(test)]
mod tests {
    use qm_audit::Acceptance;
    use qm_ledger::testing::Stage;

    use super::*;

    #[test]
    fn results_that_a_crash_left_unproved_can_be_accepted_and_no_later_slot() {
        let (mut stage, folder) = (Stage::opened(), tempfile::tempdir().unwrap());
        stage.slots(4);
        let (audit, last) = (AuditFolder(folder.path().into()), stage.ledger.hidden_state().slot.unwrap());
        let check = || check_verified(&stage.ledger, &audit.report(&stage.venue).unwrap(), last, &audit);
        let accept = |first, last| {
            let [by, reason, at] = ["operator", "the venue is over", "now"].map(String::from);
            audit.accept(&stage.venue, &Acceptance { first, last, by, reason, at })
        };
        assert!(accept(Slot(0), last).is_err(), "the venue may go on");
        assert!(check().unwrap_err().to_string().contains(&format!("--slots 0-{last} ")));
        assert!(accept(Slot(0), last.next()).is_err());
        accept(Slot(0), Slot(1)).unwrap();
        assert!(check().unwrap_err().to_string().contains(&format!("--slots 2-{last} ")));
        accept(Slot(2), last).unwrap();
        check().unwrap();
    }
}
