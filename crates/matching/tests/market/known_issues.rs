//! Open leaks, on the real circuit. Each test asks for what is promised, and is expected to fail. The README lists them.

use qm_circuit::Circuit;
use qm_circuit::clear::Loaded;
use qm_market::plain::Accounts;
use qm_market::*;
use qm_matching::Matching;
use qm_primitives::Digest;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::for_peak;
use crate::scene::{Scene, first_panels, opening_state};

const REFERENCE: Price = Price(1_000_000);
pub const BUY: Order = Order { asset: Asset(0), side: Side::Buy, size: Lots(1), limit: Price(1_100_000) };

/// In how many assets maker 0 trades in one slot. Every maker offers one fill in every book, all on one rung.
pub fn books_won(
    matching: &Matching,
    circuit: &Circuit,
    orders: &[Option<Order>],
    present: Vec<bool>,
    seed: u64,
) -> usize {
    let (makers, mut rich) = (usize::from(matching.shape().makers), Balances { cash: 1 << 36, ..Balances::default() });
    rich.lots[..2].fill(Lots(1_000_000));
    let accounts = Accounts { traders: vec![rich.clone(); orders.len()], makers: vec![rich; makers] };
    let mut dice = Loaded { rng: ChaCha8Rng::seed_from_u64(seed), ones: 0.5 };
    let references = ReferencePrices::from_iter([Some(REFERENCE); 2]);
    let prices = matching.price_list(&references);
    let scene = Scene {
        set_aside: Vec::new(),
        panels: first_panels(matching),
        slot: Slot(0),
        references,
        present,
        quoting: vec![true; makers],
        transfers: Vec::new(),
        lottery: Digest(dice.rng.random()),
        packets: orders.iter().map(|&order| matching.packet(order, &prices, dice.rng.random())).collect(),
        quote_packets: vec![matching.encode_quotes(&[Quote { rung: 8, fills: 1 }; 2 * BOOKS_PER_ASSET]); makers],
    };
    scene.cleared(matching, circuit, &opening_state(matching, &accounts), &mut dice)[0].lines.len()
}

/// Relays drop a chosen half of the traders in each slot, which is above the floor, and a maker says whether it traded.
#[test]
#[should_panic(expected = "they name it")]
fn relays_that_drop_chosen_traders_cannot_name_one_that_keeps_asking() {
    const TARGET: usize = 173;
    let matching = for_peak(256, 1, 2, 8);
    let (circuit, orders) = (matching.circuit(), Vec::from_iter((0..256).map(|it| (it == TARGET).then_some(BUY))));
    let learn = |bit: u64| {
        let present = (0..256).map(|trader: usize| trader >> bit & 1 == 1).collect();
        books_won(&matching, &circuit, &orders, present, bit) << bit
    };
    assert_ne!((0..8).map(learn).sum::<usize>(), TARGET, "they name it in eight slots");
}
