//! The bodies that a daemon takes: an order, and a maker's rules as JSON or TOML.
#![no_main]

use qm_api::{OrderRequest, RuleSet};
use qm_maker::RuleChecks;
use qm_web::http::parse;

const SEEDS: [&str; 3] = [
    r#"{"id": "2027-0001", "side": "buy", "size": 250, "symbol": "ACME", "limit": "101.25", "retry_slots": 3}"#,
    include_str!("../../examples/rules.toml"),
    r#"{"life_slots": 20, "rule": [{"symbol": "ACME", "spread_bps": 2, "widen_bps": 1.5, "skew_bps": 0, "fills": [8, 4, 1, 0]}]}"#,
];

libfuzzer_sys::fuzz_target!(init: qm_fuzz::sow("http", SEEDS.map(Vec::from)), |bytes: &[u8]| {
    let listing = qm_fuzz::listing();
    if let Ok(order) = parse::<OrderRequest>(bytes).and_then(|request| request.order(&listing)) {
        let units = listing.units(order.asset);
        assert_eq!(units.price(&units.show(order.limit)), Ok(order.limit));
    }
    for rules in [parse(bytes), RuleSet::from_toml(&String::from_utf8_lossy(bytes))].into_iter().flatten() {
        _ = rules.check(&listing, &[1, 10_000, (1 << 26) - 1].map(|price| Some(qm_market::Price(price))).into_iter().collect());
    }
});
