//! How often a slot's table crosses a link.

use qm_market::Slot;
use qm_protocol::{Body, LedgerMessage, Message, Transaction};
use qm_sim::world::Weather;
use qm_sim::{Harm, Heard, Plan, Playback, Role};

use crate::assert_arose;

/// Leads have been learnt by then.
const STRUCK: Slot = Slot(12);
const CLOSE_MS: u64 = 1000 * STRUCK.0;

fn far_apart() -> Plan {
    Plan { weather: Weather { delay_us: 10_000, jitter_us: 1, ..Weather::FAIR }, ..Plan::calm(1, STRUCK.0 + 3) }
}

fn play(plan: &Plan) -> Playback {
    let run = Playback::record(plan);
    run.record.assert_promises_kept();
    assert_eq!(run.record.refused(), []);
    run
}

/// How many such messages all the processes were sent.
fn count(run: &Playback, is_such: impl Fn(&Message) -> bool) -> usize {
    run.heard.values().flatten().filter(|(_, heard)| matches!(heard, Heard::Message(_, it) if is_such(it))).count()
}

fn tables_borne(run: &Playback, slot: Slot) -> usize {
    count(run, |message| matches!(message, Message::Body(of, Body::Table(_)) if *of == slot))
}

fn tables_asked_for(run: &Playback, slot: Slot) -> usize {
    count(run, |message| match message {
        Message::Receipt(full) => full.receipt.body.slot == slot,
        Message::Ledger(LedgerMessage::Block(whole)) => {
            whole.block.transactions.iter().any(|it| matches!(it, Transaction::Seal(seal) if seal.slot == slot))
        }
        _ => false,
    })
}

#[test]
fn packets_that_come_after_the_tables_have_gone_send_no_table_again() {
    let run = play(&far_apart().with(CLOSE_MS - 150..CLOSE_MS - 35, [Role::Traders(0)], Harm::Pause));
    let packets = |slot| run.record.slots[&slot].packets.count();
    assert_eq!(packets(STRUCK), packets(Slot(10)));
    assert_eq!((tables_borne(&run, STRUCK), tables_asked_for(&run, STRUCK)), (tables_borne(&run, Slot(10)), 0));
    assert_arose(&run.record, count(&run, |it| matches!(it, Message::Changes(STRUCK, _))) > 0, "a table changes");
}

#[test]
fn tables_that_differ_send_no_table_again_and_no_block_whole() {
    let cut = CLOSE_MS - 2500..CLOSE_MS + 500;
    let plan = far_apart().with(cut.clone(), [Role::Traders(0)], Harm::CutFrom(Role::Relay(1)));
    let run = play(&plan.with(cut, Role::nodes([2, 3, 5]), Harm::CutFrom(Role::Relay(0))));
    assert_eq!(tables_asked_for(&run, STRUCK), 0);
    assert_arose(&run.record, count(&run, |it| matches!(it, Message::ChangesWanted(..))) > 0, "tables differ");
}
