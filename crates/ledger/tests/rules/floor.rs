use qm_ledger::testing::{Stage, node};
use qm_market::{Account, Direction, Holding, Slot, TraderId, Transfer};
use qm_primitives::Digest;
use qm_protocol::{Bulletin, Command, Floor, Refusal, Says};

use crate::*;

/// Why each slot so far served no order, if it served none.
fn unserved(stage: &Stage) -> Vec<Option<Refusal>> {
    let of_verdict =
        |it: &Bulletin| if let Bulletin::Verdict(_, verdict) = it { Some(verdict.refusal()) } else { None };
    stage.bulletins().filter_map(of_verdict).collect()
}

#[test]
fn a_slot_below_the_floor_reads_no_packet_and_applies_its_transfers() {
    let mut stage = Stage::opened();
    stage.senders = 1;
    let account = Account::Trader(TraderId(0));
    let transfer = Transfer { account, holding: Holding::Cash, amount: 10, direction: Direction::Withdrawal };
    let withdrawal = stage.instruct(stage.named(transfer), &[stage.keyring.trader(0)]);
    accept(&mut stage, withdrawal);
    let attempt = next_job(&mut stage, is_run).attempt.unwrap();
    let packets = attempt.inputs(&stage.venue, Digest::default()).unwrap().packets;
    assert!(attempt.packets.count() == 1 && packets.iter().all(|&word| word == Default::default()));

    stage.slots(1);
    assert!(stage.ledger.settled_transfers().any(|settled| settled.took_effect && settled.slot == Slot(0)));
    assert_eq!(unserved(&stage), [Some(Refusal::BelowFloor); 2]);
    assert_eq!(stage.refusals(), [(1, Refusal::BelowFloor)], "a slot with nothing to do spends no tape");
}

#[test]
fn traders_who_cannot_yet_take_part_do_not_count_towards_the_floor() {
    let mut stage = Stage::new(|blueprint| blueprint.terms.floor_traders = 7).open();
    let newcomer = Command::Admit(Account::Trader(TraderId(6)), stage.keyring.trader(6).account_keys());
    let admission = stage.instruct(newcomer, &[]);
    accept(&mut stage, admission);
    stage.senders = 7;
    stage.slots(9);
    let stock = vec![Some(Refusal::BelowFloor); 8];
    assert_eq!(unserved(&stage), [stock, vec![None]].concat(), "they count once the stock has turned over");
}

#[test]
fn the_balances_pass_to_a_new_epoch_below_the_floor_too() {
    let mut stage = Stage::new(|blueprint| blueprint.terms.rotation_slots = 5).open().with_auditor();
    stage.slots(2);
    stage.senders = 0;
    stage.until(|ledger| ledger.epochs_in_use().all(|record| record.epoch > FIRST));
}

#[test]
fn a_new_floor_is_announced_and_holds_only_after_the_notice() {
    let mut stage = Stage::new(|blueprint| blueprint.terms.floor_notice_slots = 3).open();
    for beyond_sense in [0, 1, 9] {
        assert!(is_invalid(&stage, &stage.instruct(Command::SetFloor(beyond_sense), &[])));
    }
    let set = |stage: &mut Stage, traders| accept(stage, stage.instruct(Command::SetFloor(traders), &[]));
    set(&mut stage, 7);
    let raised = Floor { from: Slot(3), traders: 7 };
    assert_eq!(stage.ledger.coming_floor(), Some(raised));
    assert!(stage.bulletins().any(|bulletin| *bulletin == Bulletin::Floor(raised)));
    stage.slots(4);
    assert_eq!(stage.ledger.coming_floor(), None);

    // The second change takes the place of the first, and its notice starts afresh.
    set(&mut stage, 2);
    stage.slots(1);
    set(&mut stage, 6);
    stage.slots(5);
    let below = vec![Some(Refusal::BelowFloor); 6];
    assert_eq!(unserved(&stage), [vec![None; 3], below, vec![None]].concat());
}

#[test]
fn an_empty_slot_is_put_down_to_the_servers_disks_only_on_three_nodes_word_and_no_word_refuses_a_slot() {
    let mut stage = Stage::opened();
    for (senders, short) in [(0, 2), (0, 3), (0, 0), (6, 7)] {
        let slot = stage.ledger.next_seal();
        for seat in 0..short {
            let word = |slot| stage.says(FIRST, node(seat), Says::NoRoom(slot));
            assert!(is_early(&stage, &word(slot.next())));
            let word = word(slot);
            accept(&mut stage, word);
        }
        stage.senders = senders;
        stage.until(|ledger| ledger.next_verdict() > slot);
        assert!(is_obsolete(&stage, &stage.says(FIRST, node(6), Says::NoRoom(slot))));
    }
    assert_eq!(unserved(&stage), [Some(Refusal::BelowFloor), Some(Refusal::NoRoom), Some(Refusal::BelowFloor), None]);
}
