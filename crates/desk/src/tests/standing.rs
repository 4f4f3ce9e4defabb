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
