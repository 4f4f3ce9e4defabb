//! Days, retries and blocks at a venue that has hours. Slot 140 closes at 00:19 UTC.

use qm_account::line::DAY_US;
use qm_account::mark::Traded;

use super::blocks::{block, play};
use super::*;

fn open_in(zone: &str, hours: &str, sent: u64) -> Rig<Blotter> {
    let mut rig = Rig::with_hours(Account::Trader(ME), rig().make, zone, hours).crash(sent);
    let refused = Slot(9)..Slot(sent);
    rig.hear(Report::Missing(refused.clone()));
    rig.hear(Report::Recovered(qm_client::Recovered { slots: vec![], void: vec![refused] }.into()));
    rig.idles(sent..sent + 1);
    rig
}

#[test]
fn a_spread_block_keeps_to_the_slots_that_trade_on_either_side_of_an_open_or_a_close() {
    for (hours, sent, trading) in [("Thu 00:19-09:00", 130, 140..310), ("Thu 00:00-00:19", 65, 66..245)] {
        let mut rig = open_in("UTC0", hours, sent);
        rig.work(ParentRequest { over_seconds: Some(180), ..block(2000, None) }).unwrap();
        let slices = play(&mut rig, sent + 1..sent + 185, |_| true);
        assert_eq!((slices.len(), rig.progress()), (10, (ParentState::Filled, vec![2000])), "{slices:?}");
        assert!(slices.iter().all(|(slot, size, _)| trading.contains(slot) && *size == 200), "{slices:?}");
    }
}

#[test]
fn an_order_has_all_its_tries_though_the_venue_closes_meanwhile() {
    let mut rig = open_in("UTC0", "Thu 00:00-00:19", 130);
    rig.submit(request("a", 12)).unwrap();
    // Nine of its thirteen slots are before the close.
    let tries = Vec::from_iter(play(&mut rig, 131..700, |_| false).into_iter().map(|(slot, ..)| slot));
    assert_eq!(tries[5..], [145, 174, 203, 232]);
    assert_eq!(rig.ticket("a").state, OrderState::Unfilled);
}

/// Format 4 kept its sums by the days of UTC.
#[test]
fn the_days_value_lasts_through_a_session_that_has_midnight_utc_in_it() {
    for is_of_format_4 in [false, true] {
        let mut rig = open_in("AEDT-11", "Mon-Sun 10:00-16:00", 85_390);
        rig.submit(request("a", 0)).unwrap();
        rig.ends(85_391, the_order(), FILLED);
        if is_of_format_4 {
            rig.line.mark.traded = Traded([(0, 2_502_500), (1, 0)].into());
            rig.commit();
        }
        let mut rig = rig.crash(85_410);
        rig.set_limits("day_value = 50000").unwrap();
        rig.idles(85_392..85_411);
        assert!(rig.line.close(Slot(85_391)) < Some(Time(DAY_US)) && rig.now > Time(DAY_US));
        assert_eq!(rig.submit(other("b", 0)), Err(Code::OverLimit));
    }
}
