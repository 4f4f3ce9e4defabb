//! Which ids are refused once the records have lost orders, and have found them again.

use super::*;

/// Its records had lost the order "a", which had this label and this outcome in slot 10.
fn having_found(label: Label, outcome: Outcome) -> Rig<Blotter> {
    let mut rig = rig().crash(11);
    let own =
        TraderOutcome { trader: ME, order: the_order(), label: Some(label), outcome, receipts: 7, statement: None };
    rig.settle(10, |it| it.traders.push(own));
    rig.idles(11..12);
    rig
}

/// As formats 1 to 3 have it.
fn short() -> Label {
    Label::of("a").short()
}

/// Another id with the short label of "a".
fn namesake(beginning: &str) -> String {
    (0..).map(|nth| format!("{beginning}{nth}")).find(|id| Label::of(id).short() == short()).unwrap()
}

fn sale_in_slices(id: &str) -> ParentRequest {
    ParentRequest {
        id: id.into(),
        legs: vec![parents::leg(Side::Sell, 9, "BOLT")],
        slots: Some(20),
        over_seconds: None,
    }
}

#[test]
fn an_id_that_filled_after_the_backup_is_refused_whatever_its_new_terms() {
    for label in [short(), Label::of("a"), Label::of("a").with_mark(7)] {
        let mut rig = having_found(label, FILLED);
        let sale = OrderRequest { side: Side::Sell, symbol: "BOLT".into(), ..request("a", 0) };
        for changed in [OrderRequest { limit: "101.21".into(), ..request("a", 0) }, other("a", 0), sale] {
            assert_eq!(rig.submit(changed), Err(Code::IdInUse));
        }
        assert_eq!(rig.work(sale_in_slices("a")).map_err(|problem| problem.code), Err(Code::IdInUse));
        assert!(rig.slots_ordered().is_empty());
        assert_eq!(rig.submit(request(&namesake("b"), 0)).is_ok(), !label.is_short());
    }
}

#[test]
fn the_id_of_a_lost_block_that_has_had_a_fill_is_refused_as_a_plain_orders() {
    let mut rig = controls::limited("order_lots = 999");
    let backup = rig.backup();
    rig.work(sale_in_slices("a")).unwrap();
    let slice = rig.keeper.working().remove(0).id;
    let held = rig.serve(10..11, 100);
    let mut rig = rig.restore(&backup, 11);
    rig.settle(10, |it| it.traders = held);
    assert_eq!(rig.submit(request("a", 0)), Err(Code::IdInUse));
    assert_eq!(Blotter::find(&rig.line, &slice).err().unwrap().code, Code::IdInUse);
}

#[test]
fn a_short_label_bars_no_other_terms_if_its_order_did_not_fill_and_no_id_that_is_dated_later() {
    assert_eq!(having_found(short(), Outcome::unfilled(Status::NoQuote)).submit(other(&namesake("b"), 0)), Ok(true));
    let mut rig = having_found(short(), FILLED);
    assert_eq!(rig.submit(other(&namesake("after:9:"), 0)), Err(Code::IdInUse));
    assert_eq!(rig.submit(request(&namesake("after:10:"), 0)), Ok(true));
}

#[test]
fn the_owners_word_frees_the_ids_that_only_share_a_label_with_a_fill_from_before_it() {
    let (mut rig, fresh) = (having_found(short(), FILLED), other(&namesake("b"), 0));
    let refusal = rig.keeper.submit(&mut rig.line, rig.now, fresh.clone()).err().unwrap();
    assert!(refusal.message.contains("after:N:") && refusal.message.contains("quillmark resume"), "{refusal}");
    unlisted::trust_short_labels(&mut rig.line);
    rig.commit();
    let mut rig = rig.crash(13);
    rig.finds(12, "later", FILLED);
    let answers = [fresh, request("a", 0), other("later", 0)].map(|it| rig.submit(it));
    assert_eq!(answers, [Ok(true), Err(Code::IdInUse), Err(Code::IdInUse)]);
    assert_eq!(Blotter::find(&rig.line, "a").err().unwrap().code, Code::IdInUse);
}

/// The manual gives these shares.
#[test]
fn found_fills_bar_their_labels_share_of_fresh_plain_ids_and_no_dated_id() {
    let refused = |rig: &Rig<Blotter>, beginning: &str| {
        let terms = other("any", 0).order(&rig.line.listing).ok();
        let suspects = |nth| unlisted::suspects(&rig.line, &format!("{beginning}{nth}"), terms).unwrap();
        (0..10_000).filter(|&nth| suspects(nth).check().is_err()).count()
    };
    for is_short in [true, false] {
        let mut rig = rig().crash(10_010);
        for (slots, percent) in [(10..110, 2.4), (110..1010, 22.0), (1010..10_010, 91.0)] {
            for slot in slots.clone() {
                let (mut settled, label) =
                    (qm_account::testing::result(slot, rig.now), Label::of(&format!("old-{slot}")));
                let (order, outcome, label) = (the_order(), FILLED, Some(if is_short { label.short() } else { label }));
                settled.traders.push(TraderOutcome { trader: ME, order, label, outcome, receipts: 7, statement: None });
                for report in [Report::Settled(settled.into()), Report::Proved(Slot(slot))] {
                    rig.line.take_in(&mut rig.keeper, rig.now, &report);
                }
                if slot % 100 == 9 {
                    rig.commit();
                }
            }
            let (plain, dated) = (refused(&rig, "new-"), refused(&rig, "after:10009:"));
            println!("after {} found fills, of 10,000 fresh ids: {plain} plain and {dated} dated", slots.end - 10);
            assert!(dated == 0 && if is_short { (plain as f64 / 100.0 - percent).abs() < 1.5 } else { plain == 0 });
        }
        unlisted::trust_short_labels(&mut rig.line);
        rig.commit();
        assert_eq!(refused(&rig, "new-"), 0);
    }
}
