//! How many hops there are around a run, on links that all take the same time and machines that take none.

use qm_market::Slot;
use qm_protocol::Step;
use qm_sim::world::Weather;
use qm_sim::{Harm, Plan, Record, Role};

use crate::costs_no_slot;

const HOP_MS: u64 = 10;

fn far_apart(slots: u64) -> Plan {
    Plan { weather: Weather { delay_us: 1000 * HOP_MS, jitter_us: 1, ..Weather::FAIR }, ..Plan::calm(1, slots) }
}

/// Milliseconds until the median server took a step, from an earlier one or the close, in each slot but the first.
fn between(record: &Record, earlier: Option<Step>, later: Step) -> Vec<u64> {
    let in_slot = |slot| {
        let median = |step| {
            let times = &record.steps[&(slot, step)];
            times[times.len() / 2]
        };
        let close = record.ledger.schedule().expect("the venue has opened").close(slot);
        median(later).since(earlier.map_or(close, median)).as_millis() as u64
    };
    (1..record.plan.slots).map(Slot).map(in_slot).collect()
}

/// The simulator's consensus takes none of these hops. The real one takes two from a proposal to its pledges, and one more
/// until it is final.
#[test]
fn a_run_starts_a_hop_after_equal_receipts_or_two_after_the_close_and_is_released_three_after_its_end() {
    let [early, record] = [far_apart(4), far_apart(4).by_seals()].map(|plan| costs_no_slot(&plan));
    let hops = |ms: &[u64]| (ms.iter().min().unwrap() + HOP_MS / 4) / HOP_MS;
    assert_eq!(hops(&between(&record, None, Step::RunStarted)), 2, "the pledges and the lottery");
    assert_eq!(hops(&between(&early, Some(Step::ReceiptSent), Step::RunStarted)), 1, "the receipts and the lottery");
    for after in [early, record].map(|record| between(&record, Some(Step::RunEnded), Step::Released)) {
        assert_eq!(hops(&after), 3, "the votes, the pledges and the nonces, in {after:?} ms");
    }
}

#[test]
fn a_node_that_is_40_ms_late_is_in_every_seal_and_puts_none_off() {
    let late = Plan::calm(1, 4).with(0..5000, [Role::Node(qm_primitives::NodeId::new(3).unwrap())], Harm::Lag(40));
    let [healthy, late] = [Plan::calm(1, 4), late].map(|plan| costs_no_slot(&plan.by_seals()));
    assert!((1..4).all(|slot| late.slots[&Slot(slot)].receipts == qm_primitives::NodeSet::ALL));
    let [healthy, late] = [healthy, late].map(|record| between(&record, None, Step::Lottery));
    assert!(healthy.iter().zip(&late).all(|(&ms, &late)| ms > 0 && late <= ms + 2), "{late:?} ms, against {healthy:?}");
}

#[test]
fn leads_shorten_to_suit_the_links_and_no_packet_is_missed() {
    let record = costs_no_slot(&far_apart(13));
    let sent = &record.steps[&(Slot(12), Step::PacketsSent)];
    let close = record.ledger.schedule().unwrap().close(Slot(12));
    assert!(sent.iter().all(|&at| close.since(at).as_millis() == 50), "{sent:?}");
    let packets = |slot| record.slots[&Slot(slot)].packets.count();
    assert!(packets(1) > 0 && (1..13).all(|slot| packets(slot) == packets(1)));
}
