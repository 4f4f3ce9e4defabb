//! A request for a quote, where a maker publishes spreads.

use qm_client::Report;
use qm_market::{Asset, Slot};
use qm_protocol::{Indicated, IndicationPage};

use super::conversations::{Caller, brief, desk, settle};
use crate::engine::Habit;

#[test]
fn a_request_for_a_quote_is_answered_from_what_makers_publish_until_that_is_old_and_sends_nothing() {
    let (mut desk, mut rungs) = (desk(), [[Indicated::NONE; 8]; IndicationPage::ASSETS]);
    // The ask of the second band, at 10 steps of half a basis point.
    rungs[0][1] = Indicated(18);
    desk.hear(Report::Indications(Box::new(IndicationPage { slot: Slot(9), first: Asset(0), rungs })));
    let mut caller = Caller::logged_on(&mut desk, "FUND", Habit::Asks);
    let told = caller.ask(&mut desk, &["R|131=q|146=1|55=ACME|38=250", "R|131=q|146=1|55=ACME|38=25"]);
    assert_eq!(brief(&told, &[537, 132, 133, 135, 658]), ["S|537=0|133=100.05|135=250", "AG|658=8"]);
    assert!(told[0].get(58).unwrap().contains("not firm") && desk.commands.is_empty());
    (10..40).for_each(|slot| settle(&mut desk, slot, None));
    assert_eq!(brief(&caller.ask(&mut desk, &["R|131=q|146=1|55=ACME|38=250"]), &[658]), ["AG|658=8"]);
}
