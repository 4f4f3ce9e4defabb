//! An asset whose lot is a thousandth of a coin.

use super::*;

#[test]
fn a_rule_in_coins_quotes_what_the_same_rule_in_lots_does() {
    let in_lots = "floor = 100.1\ncap = { window_slots = 5, lots = 2500 }\ninventory = { target_lots = 1125, range_lots = 20, skew_bps = 3 }";
    let in_coins =
        in_lots.replace("100.1", "100100").replace("2500", "2.5").replace("1125", "1.1250").replace("20,", "0.02,");
    let (whole, mut listing) = (Listing::example(), Listing::example());
    listing.lots = vec!["0.001".parse().unwrap()];
    let [lots, coins] = [(in_lots, &whole), (&in_coins, &listing)]
        .map(|(lines, listing)| with(lines).check(listing, &references(10_000)).unwrap());
    assert_eq!(
        [prices(&lots.prices[0]), prices(&coins.prices[0])],
        [["99.97", "100.10"], ["99970", "100100"]].map(|it| it.map(Some))
    );
    assert!(lots.needs == coins.needs && coins.prices[0].bands[0].up_to.to_string() == "0.1");
    let refusal = with("cap = { window_slots = 5, lots = 2.0005 }").checked(&listing).err().unwrap();
    assert!(refusal.message.contains("a multiple of 0.001"), "{refusal}");
}
