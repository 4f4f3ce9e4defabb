//! A venue dies while it trades, and its successor keeps every promise from the balances that it left.

use qm_client::{Checked, Client, Config, Label, Settled};
use qm_ledger::Ledger;
use qm_market::{Account, Direction, Holding, MakerId, Slot, TraderId};
use qm_protocol::{Epoch, Task};
use qm_sim::adversary::Misbehaviour;
use qm_sim::{Demand, Role, simulate_succession};

use crate::*;

fn is_drained(ledger: &Ledger) -> bool {
    ledger.next_verdict() > Slot(5) && ledger.backlog() == 0
}

/// Gives the successor's record.
#[track_caller]
fn takes_over(old: &Plan, dies: fn(&Ledger) -> bool, new: impl FnOnce(u64) -> Plan + Send) -> Record {
    let [old, new] = simulate_succession(old, dies, new);
    assert_arose(&old, dies(&old.ledger), "the moment at which the predecessor was to die");
    new.assert_promises_kept();
    let ledger = &new.ledger;
    for holding in Holding::all(ledger.venue().genesis.limits.assets) {
        let queued = ledger.queued_transfers().iter().map(|it| it.transfer);
        let deposits =
            queued.filter(|it| (it.holding, it.direction) == (holding, Direction::Deposit)).map(|it| it.amount);
        let held = new.balances.iter().flatten().map(|(_, held)| held.get(holding));
        assert_eq!(held.chain(deposits).sum::<u64>(), ledger.total(holding), "{holding}");
    }
    let transfers = ledger.settled_transfers().count() + ledger.queued_transfers().len();
    let admissions_and_epochs = 1 + old.plan.new_epoch.iter().count();
    assert_eq!((transfers + admissions_and_epochs) as u64, ledger.next_instruction(), "a transfer is lost");
    new
}

fn calm(first: u64) -> Plan {
    Plan::calm(0, first + 4)
}

#[test]
fn a_successor_gives_the_verdict_on_a_withdrawal_whose_result_was_never_proved_or_released() {
    let has_such_a_result = |ledger: &Ledger| {
        let unreleased = ledger.slots().filter(|record| record.is_settled() && !record.missing_nonces().is_empty());
        let mut transfers = unreleased.flat_map(|record| record.attempt.iter().flat_map(|it| &it.transfers));
        transfers.any(|it| it.transfer.direction == Direction::Withdrawal)
    };
    let record = takes_over(&Plan::calm(1, 12), has_such_a_result, calm);
    let late = record.ledger.venue().genesis.late_verdicts().expect("it has been checked");
    let is_debit =
        |it: &qm_ledger::SettledTransfer| it.took_effect && it.instructed.transfer.direction == Direction::Withdrawal;
    assert_arose(&record, late.iter().any(is_debit), "a covered withdrawal in the last result");
    assert_eq!(record.refused(), []);
}

#[test]
fn an_account_reads_from_a_dead_ledger_what_its_client_was_told_and_the_result_that_was_never_released() {
    let has_such_a_result = |ledger: &Ledger| {
        ledger.slots().any(|it| it.slot > Slot(4) && it.is_settled() && !it.missing_nonces().is_empty())
    };
    let [old, new] = simulate_succession(&Plan { demand: Demand::Flood, ..Plan::calm(5, 12) }, has_such_a_result, calm);
    let (venue, late) = (old.ledger.venue(), &new.ledger.venue().genesis.conclusion.nonces);
    let accounts = [
        (Role::Traders(0), Account::Trader(TraderId(0)), old.keyring.trader(0)),
        (Role::Makers, Account::Maker(MakerId(0)), old.keyring.maker(0)),
    ];
    for (role, account, secrets) in accounts {
        let link = secrets.identity.public();
        let mut client =
            Client::new(venue.clone(), link, vec![(account, secrets)], Config::default(), None, [0; 32]).unwrap();
        let (mut compared, mut released_late) = (0, 0);
        for record in old.ledger.slots().filter(|it| it.is_settled()) {
            let (late, proof) = (late.get(&record.slot), record.proof.as_ref().map(|it| &old.proofs[&it.digest][..]));
            assert_eq!(client.read_result(&old.ledger, record, None, proof).is_none(), late.is_some());
            let read = client.read_result(&old.ledger, record, late, proof).unwrap();
            assert_eq!(read.proof, Some(if proof.is_some() { Checked::Proved } else { Checked::Unchecked }));
            assert!(read.alarms.is_empty() && read.settled.traders.len() + read.settled.makers.len() == 1);
            assert!(read.settled.traders.iter().all(|it| it.order.is_some() && it.label == Some(Label::default())));
            if let Some((_, told)) = old.settled(role).find(|(_, it)| it.slot == record.slot) {
                let own =
                    |it: &Settled| (it.digest, it.traders.first().map(|it| it.outcome), it.makers.first().cloned());
                assert!(own(&read.settled) == own(told), "slot {}", record.slot);
                compared += 1;
            }
            released_late += usize::from(late.is_some());
        }
        assert_arose(&old, compared > 0 && released_late > 0, "results of both kinds");
    }
}

#[test]
fn a_successor_opens_and_runs_its_first_slot_with_two_nodes_dead() {
    let record = takes_over(&Plan::calm(2, 8), is_drained, |first| Plan { latecomers: seats(&[0, 3]), ..calm(first) });
    let (first, _) = &record.runs[&record.ledger.venue().first_slot()];
    assert_eq!(first.crew.members, seats(&[1, 2, 4, 5, 6]));
}

#[test]
fn two_liars_in_a_successors_first_slot_lose_their_bonds_and_change_nothing() {
    let lying = |first| {
        let plan = Plan { stock_slots: 12, ..calm(first) };
        plan.with((first - 1) * 1000..first * 1000, Role::nodes([1, 4]), Harm::Misbehave(Misbehaviour::Lie))
    };
    let record = takes_over(&Plan::calm(3, 8), is_drained, lying);
    let (first, _) = &record.runs[&record.ledger.venue().first_slot()];
    assert!(Task::is_first_tape(first.tape) && record.lies.iter().any(|&(_, job, _)| job == first.job));
    assert!([1, 4].iter().all(|&seat| offences(&record).contains(&(seat, Offence::WrongShare))));
}

/// Node 0 has its share of the balances only through what the old ledger holds for it, and only two others have theirs.
#[test]
fn a_node_that_was_down_over_the_last_rotation_carries_the_balances_to_a_successor() {
    let old =
        Plan { new_epoch: Some((0, NodeSet::EMPTY)), ..Plan::calm(4, 30) }.with(0..90_000, Role::nodes([0]), KILL);
    let old = old.with(89_000..90_000, Role::nodes(3..7), Harm::Kill(Leftovers::Nothing));
    let has_rotated =
        |ledger: &Ledger| ledger.hidden_state().tape.is_some_and(|(epoch, _)| epoch > Epoch(0)) && is_drained(ledger);
    assert_eq!(takes_over(&old, has_rotated, calm).refused(), []);
}
