//! Which ids are refused once the records have lost orders, and have found them again.

use super::*;

/// Its records had lost the order "a", which had this outcome in slot 10.
fn having_found(outcome: Outcome) -> Rig<Blotter> {
    let mut rig = rig().crash(11);
    rig.finds(10, "a", outcome);
    rig.idles(11..12);
    rig
}

/// Another id with the label of "a".
fn namesake(beginning: &str) -> String {
    (0..).map(|nth| format!("{beginning}{nth}")).find(|id| Label::of(id) == Label::of("a")).unwrap()
}

fn sale_in_slices(id: &str) -> ParentRequest {
    ParentRequest { id: id.into(), legs: vec![parents::leg(Side::Sell, 9, "BOLT")], slots: 20 }
}

#[test]
fn an_id_that_filled_after_the_backup_is_refused_whatever_its_new_terms() {
    let mut rig = having_found(FILLED);
    let sale = OrderRequest { side: Side::Sell, symbol: "BOLT".into(), ..request("a", 0) };
    for changed in [OrderRequest { limit: "101.21".into(), ..request("a", 0) }, other("a", 0), sale] {
        assert_eq!(rig.submit(changed), Err(Code::IdInUse));
    }
    assert_eq!(rig.work(sale_in_slices("a")).map_err(|problem| problem.code), Err(Code::IdInUse));
    assert!(rig.slots_ordered().is_empty());
}

#[test]
fn the_id_of_a_lost_block_that_has_had_a_fill_is_refused_as_a_plain_orders() {
    let mut rig = controls::limited("order_lots = 999");
    let backup = rig.backup();
    rig.work(sale_in_slices("a")).unwrap();
    let held = rig.serve(10..11, 100);
    let mut rig = rig.restore(&backup, 11);
    rig.settle(10, |it| it.traders = held);
    assert_eq!(rig.submit(request("a", 0)), Err(Code::IdInUse));
}

#[test]
fn a_label_bars_no_other_terms_if_its_order_did_not_fill_and_no_id_that_is_dated_later() {
    assert_eq!(having_found(Outcome::unfilled(Status::NoQuote)).submit(other(&namesake("b"), 0)), Ok(true));
    let mut rig = having_found(FILLED);
    assert_eq!(rig.submit(other(&namesake("after:9:"), 0)), Err(Code::IdInUse));
    assert_eq!(rig.submit(request(&namesake("after:10:"), 0)), Ok(true));
}
