//! An asset whose lot is a thousandth of a coin, and one whose lot is a million.

use super::*;

/// The rig's references, of 10,000 cash units a lot, are 100,000 for ACME and 0.0001 for BOLT.
fn desk(limits: &str) -> Rig<Blotter> {
    let mut rig = Rig::new(Account::Trader(ME), |line| {
        line.listing.lots = ["0.001", "1000000"].map(|lot| lot.parse().unwrap()).into();
        Blotter::load(ME, line).unwrap()
    });
    std::fs::write(rig.folder.path().join("limits.toml"), limits).unwrap();
    rig.keeper.read_limits(&rig.line).unwrap();
    rig.idles(9..10);
    rig
}

fn buying(id: &str, size: &str, symbol: &str, limit: &str) -> OrderRequest {
    OrderRequest { size: size.parse().unwrap(), symbol: symbol.into(), limit: limit.into(), ..request(id, 0) }
}

#[test]
fn orders_fills_and_exports_are_in_coins_also_where_a_backup_finds_them_again() {
    let mut rig = desk("unlimited = true");
    let backup = rig.backup();
    rig.submit(buying("a", "0.25", "ACME", "100100")).unwrap();
    rig.submit(buying("b", "3000000", "BOLT", "0.00010001")).unwrap();
    let held = rig.serve(10..12, 1000);
    let sent = held.iter().filter_map(|it| it.order).map(|it| (it.size.0, it.limit.0));
    assert_eq!(Vec::from_iter(sent), [(250, 10_010), (3, 10_001)]);
    assert_eq!(rig.submit(buying("a", "0.250", "ACME", "100100.0")), Ok(false));
    let export = |rig: &Rig<Blotter>| {
        let all = qm_account::trades::prepare(&rig.line, "1970-01-01", true, rig.now).unwrap()(&|| true).unwrap();
        Vec::from_iter(all.iter().map(|it| format!("{} at {} is {}, {:?}", it.lots, it.price, it.value, it.cost_bps)))
    };
    let rows = ["0.25 at 100100 is 25025.00, Some(10.0)", "3000000 at 0.00010001 is 300.03, Some(1.0)"];
    assert_eq!(export(&rig), rows);
    let mut rig = rig.restore(&backup, 12);
    (10..).zip(held).for_each(|(slot, own)| rig.settle(slot, |it| it.traders.push(own)));
    assert_eq!(export(&rig), rows);
}

#[test]
fn limits_and_steps_are_in_coins() {
    let mut rig = desk("order_lots = 0.5\n[asset.BOLT]\norder_lots = 2000000");
    for (size, symbol, limit, answer) in [
        ("0.501", "ACME", "100100", Err(Code::OverLimit)),
        ("3000000", "BOLT", "0.0001", Err(Code::OverLimit)),
        ("0.0005", "ACME", "100100", Err(Code::BadSize)),
        ("1500000", "BOLT", "0.0001", Err(Code::BadSize)),
        ("0.5", "ACME", "100105", Err(Code::BadPrice)),
        ("0.5", "ACME", "100110", Ok(true)),
        ("2000000", "BOLT", "0.0001", Ok(true)),
    ] {
        assert_eq!(rig.submit(buying(symbol, size, symbol, limit)), answer, "{size} {symbol} at {limit}");
    }
}
