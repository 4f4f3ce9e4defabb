use qm_market::Asset;
use qm_protocol::{NewRelays, RelayId, Standing};

use super::*;

#[test]
fn a_daemon_says_what_concerns_its_account_and_remembers_new_relays_across_a_crash() {
    let [own, other] = [0, 1].map(|id| Account::Trader(TraderId(id)));
    let mut rig = Rig::new(own, |line| Blotter::load(TraderId(0), line).unwrap());
    let relays = NewRelays {
        edition: 1,
        replaced: [(RelayId(0), rig.venue.genesis.validators[0].clone())].into(),
        ..Default::default()
    };
    let mut status_after = |account| {
        let (halted, frozen, notices) = (vec![Asset(1)], vec![account], vec![(account, Slot(900))]);
        rig.hear(Report::Standing(
            Standing {
                slot: Slot(8),
                halted,
                frozen,
                notices,
                rekeyed: Vec::new(),
                relays: relays.clone(),
                catalog: Default::default(),
            }
            .into(),
        ));
        rig.line.status()
    };
    let status = status_after(own);
    assert!(status.new_key.unwrap().starts_with("at slot 900") && status.restrictions[0].contains("frozen"));
    let status = status_after(other);
    assert_eq!((status.new_key, status.restrictions), (None, vec!["BOLT is halted".into()]));
    assert_eq!(rig.crash(10).line.client_config().new_relays, relays);
}

#[test]
fn a_fill_in_an_asset_that_was_listed_while_the_daemon_was_away_waits_for_its_name_and_its_lot() {
    let genesis = qm_ledger::testing::Stage::new(|it| {
        it.traders.iter_mut().chain(&mut it.makers).for_each(|held| held.lots[1] = qm_market::Lots(0));
    });
    let venue = qm_protocol::Genesis { symbols: vec!["ACME".into()], ..genesis.venue.genesis.clone() };
    let ledger = Rig::new(Account::Trader(TraderId(0)), |line| Blotter::load(TraderId(0), line).unwrap()).ledger;
    let mut rig = Rig::open(
        tempfile::tempdir().unwrap(),
        qm_protocol::Venue::new(venue).unwrap().into(),
        Account::Trader(TraderId(0)),
        |line| Blotter::load(TraderId(0), line).unwrap(),
        ledger,
        10,
    );
    let order = Order { asset: Asset(1), side: Side::Buy, size: qm_market::Lots(25), limit: qm_market::Price(20_000) };
    rig.ends(10, Some(order), FILLED);
    rig.hear(Report::Proved(Slot(10)));
    assert!(rig.line.mark.entries == 0 && rig.line.mark.next <= Some(Slot(10)));

    let listed = qm_protocol::Listed { asset: Asset(1), symbol: "COIN".into(), lot: "0.01".parse().unwrap() };
    let catalog = qm_protocol::Catalog { listed: vec![(listed, Slot(5))], ..Default::default() };
    let (halted, frozen, notices, rekeyed, relays) = Default::default();
    rig.hear(Report::Standing(Standing { slot: Slot(16), halted, frozen, notices, rekeyed, relays, catalog }.into()));
    let fills: Vec<qm_api::Ticket> = rig.line.store.latest(u64::MAX, 9).unwrap();
    assert_eq!(Vec::from_iter(fills.iter().map(|it| format!("{} {}", it.size, it.symbol))), ["0.25 COIN"]);

    std::fs::remove_file(rig.folder.path().join("listed")).unwrap();
    assert_eq!(rig.crash(12).line.status().symbols, ["ACME", "COIN"], "the records have the name too");
}

#[test]
fn a_delisting_ends_the_orders_in_its_asset_from_its_slot_and_refuses_new_ones() {
    let mut rig = rig();
    rig.hear(qm_account::testing::delisting(12));
    assert_eq!(rig.submit(request("a", 100)), Ok(true));
    for slot in 10..12 {
        rig.sent(slot);
        rig.ends(slot, the_order(), Outcome::unfilled(Status::NoQuote));
    }
    let Ticket { state, why, .. } = rig.ticket("a");
    assert_eq!((state, rig.slots_ordered()), (OrderState::Unfilled, vec![10, 11]));
    assert_eq!(why.unwrap(), "ACME is delisted from slot 12, and can only be withdrawn");
    assert_eq!(rig.submit(other("b", 0)), Err(Code::UnknownSymbol));
    assert_eq!(rig.submit(request("a", 100)), Ok(false), "an order that is sent again is still answered");
    assert_eq!(rig.submit(OrderRequest { symbol: "BOLT".into(), ..other("c", 0) }), Ok(true));
}

#[test]
fn a_delisting_stops_a_block_that_waits_for_its_next_slice_and_refuses_a_new_one() {
    let mut rig = super::controls::limited("order_lots = 1000");
    let block = |id: &str| {
        let legs = vec![super::parents::leg(Side::Buy, 1000, "ACME")];
        ParentRequest { id: id.into(), legs, slots: None, over_seconds: Some(3000) }
    };
    assert!(rig.work(block("block")).is_ok());
    rig.hear(qm_account::testing::delisting(12));
    (10..12).for_each(|slot| rig.sent(slot));
    rig.idles(10..12);
    assert!(Blotter::find_parent(&rig.line, "block").unwrap().why.unwrap().contains("ACME is delisted"));
    assert!(rig.slots_ordered().iter().all(|&slot| slot < 12));
    assert!(rig.work(block("next")).err().unwrap().message.contains("ACME is delisted"));
}

#[test]
fn the_status_says_while_the_venue_serves_no_orders_and_a_paused_slot_changes_nothing() {
    let mut rig = rig();
    for (slot, refusal) in [(10, Refusal::TooFewNodes), (11, Refusal::Paused)] {
        rig.settle(slot, |it| it.verdict = Verdict::Refused(refusal));
        assert_eq!(rig.line.status().unserved, Some(Refusal::TooFewNodes.to_string()));
    }
    rig.idles(12..13);
    assert_eq!(rig.line.status().unserved, None);
}
