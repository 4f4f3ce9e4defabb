//! Panels, assets with bands of their own, and 128 of them. Every scene draws its panels afresh.

use qm_circuit::clear::Loaded;
use qm_market::plain::Accounts;
use qm_market::*;
use qm_matching::{Matching, SealedError, Seating, Shape};
use qm_primitives::Digest;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use crate::in_the_clear::{check, check_with};
use crate::known_issues::{BUY, books_won};
use crate::scene::{Scene, empty_slot, one_of, opening_state};
use crate::{CROWDED, for_peak, steered, wide, with_panels};

fn any_market(seed: u64) -> Matching {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let (makers, assets) = (rng.random_range(1..24), rng.random_range(1..9));
    let panel = one_of(&[1, makers, rng.random_range(1..=makers), rng.random_range(1..=makers)], &mut rng);
    let bands = [[1, 2, 3, 4], [65_532, 65_533, 65_534, 65_535], [1, 255, 256, 32_768]];
    let own = (0..assets).step_by(2).map(|asset| (Asset(asset), one_of(&bands, &mut rng).map(Lots)));
    let limits =
        Limits { assets, own_bands: own.collect(), panel: (seed % 8 != 3).then_some(panel), ..Limits::default() };
    let shape = Shape { makers, key_bits: seed as u8 % 7, benches: rng.random_range(1..=makers.min(4)), ..CROWDED };
    let ladder = Ladder { most_fills: one_of(&[1, 8, MAX_FILLS], &mut rng), ..Ladder::usual(assets) };
    Matching::new(shape, limits, ladder).unwrap()
}

#[test]
fn any_panels_and_bands_give_the_plain_matchers_answers_under_loaded_and_steered_masks() {
    let fills = |seed| {
        let (matching, loads) = (any_market(seed), [30, 45, 70].repeat(5));
        let seen = if seed % 3 == 0 {
            check_with(&matching, loads, seed, steered::evaluate)
        } else {
            check(&matching, loads, seed)
        };
        seen.get(&Status::Filled).copied().unwrap_or(0)
    };
    let fills: usize = (0..64).into_par_iter().map(fills).sum();
    assert!(fills > 1_000, "{fills}");
}

#[test]
fn a_slot_of_128_assets_is_right_with_few_lanes_and_with_many() {
    assert!(check(&wide(350), [350; 5], 0)[&Status::Filled] > 100);
    // Masks and scenes come from one stream, so a change to the circuit changes the scenes, and some have hardly a fill.
    let mut fills = 0;
    assert!((1..20).any(|seed| {
        fills += check_with(&wide(700), [700; 3], seed, steered::evaluate).get(&Status::Filled).unwrap_or(&0);
        fills > 200
    }));
    assert!(check(&for_peak(60, 3, 128, 20), [20; 132], 2)[&Status::Filled] > 100);
}

/// The worst case of its bids is then as large as any can be.
#[test]
fn a_maker_may_bid_the_most_in_all_128_assets_and_be_refused_all_the_cash_that_there_could_be() {
    let limits = Limits { panel: Some(2), ..Limits::with_bands(128, [65_532, 65_533, 65_534, 65_535].map(Lots)) };
    let (shape, ladder) = (Shape::for_limits(4, 3, &limits, 4).unwrap(), steered::ladder(128));
    assert!(Matching::new(shape, limits.clone(), Ladder { most_fills: 9, ..ladder.clone() }).is_err());
    let matching = Matching::new(shape, limits, Ladder { most_fills: 8, ..ladder }).unwrap();
    let mut accounts = steered::rich(&matching);
    (accounts.makers[0].cash, accounts.traders[0].lots[127]) = (0, Lots(1 << 20));
    let sale = Order { asset: Asset(127), side: Side::Sell, size: Lots(65_535), limit: Price(1) };
    let all = |maker| Transfer {
        account: Account::Maker(MakerId(maker)),
        holding: Holding::Cash,
        amount: CASH_BOUND - 1,
        direction: Direction::Withdrawal,
    };
    let fills = steered::play(&matching, &accounts, 4, |slot| {
        let scene = steered::scene(&matching, slot, (PRICE_BOUND - 3_000, 0), |trader| (trader == 0).then_some(sale));
        let both = vec![all(0), all(1)];
        if slot.0 % 2 == 0 { Scene { set_aside: both, ..scene } } else { Scene { transfers: both, ..scene } }
    });
    assert_eq!(fills, 3, "under each kind of mask, the rich maker can cover its bids until it has bought");
}

#[test]
fn the_wide_run_has_no_more_rounds_than_any_other_and_has_not_grown() {
    let circuit = wide(350).circuit();
    let cost = circuit.cost();
    assert!(cost.rounds <= 18 && cost.rounds - circuit.carry_round() <= 15, "{cost:?}");
    assert!(cost.work().as_millis() < 1_300, "{cost:?}");
}

#[test]
fn panels_that_do_not_fit_are_refused() {
    let (references, parent) = (ReferencePrices::default(), Seating::opening(&CROWDED));
    let error = |matching: &Matching, asset, makers: &[u16]| {
        let panels = &Panels([(Asset(asset), makers.iter().copied().map(MakerId).collect())].into());
        matching.public_inputs(&qm_matching::Sealed { panels, ..empty_slot(&references, &parent) }).err()
    };
    let (matching, because) = (with_panels(CROWDED, 2, 2), |why| Some(SealedError::Panels(why)));
    assert_eq!(error(&matching, 1, &[0, 6]), None);
    assert_eq!(error(&matching, 2, &[0]), because(PanelError::Asset(Asset(2))));
    assert_eq!(error(&matching, 1, &[0, 1, 2]), because(PanelError::Size(2)));
    assert_eq!(error(&matching, 1, &[7]), because(PanelError::Maker(MakerId(7))));
    assert_eq!(error(&crate::with_assets(CROWDED, 2), 1, &[0]), because(PanelError::NoPanels));
}

/// All 12 makers quote one fill on one rung, and five are on a panel of eight places.
#[test]
fn a_tie_goes_to_each_member_as_often_whatever_the_lottery_and_never_to_another_maker() {
    const PANEL: [u16; 5] = [1, 4, 5, 8, 11];
    let matching = with_panels(Shape { benches: 2, ..Shape::for_peak(1, 12, 2, 1).unwrap() }, 2, 8);
    let mut rich = Balances { cash: 1 << 40, ..Balances::default() };
    rich.lots[..2].fill(Lots(1_000_000));
    let state = opening_state(&matching, &Accounts { traders: vec![rich.clone()], makers: vec![rich; 12] });
    let circuit = matching.circuit();
    let play = |seed: u64| {
        let mut dice = Loaded { rng: ChaCha8Rng::seed_from_u64(seed), ones: 0.5 };
        let (lottery, panels) = (Digest(dice.rng.random()), Panels([(Asset(0), PANEL.map(MakerId).into())].into()));
        let scene = Scene { lottery, panels, ..steered::scene(&matching, Slot(0), (1_000, 0), |_| Some(BUY)) };
        let winner = scene.cleared(&matching, &circuit, &state, &mut dice).iter().position(|it| !it.lines.is_empty());
        let draw = matching.shape().maker_draw(&lottery).into_iter().filter(|it| PANEL.contains(&it.0));
        let winner = winner.expect("it is filled") as u16;
        (
            PANEL.iter().position(|&it| it == winner).expect("it is on the panel"),
            draw.take_while(|it| it.0 != winner).count(),
        )
    };
    let (winners, places): (Vec<_>, Vec<_>) = (0..1_500).into_par_iter().map(play).unzip();
    for list in [winners, places] {
        let times = Vec::from_iter((0..5).map(|at| list.iter().filter(|&&it| it == at).count()));
        // That is five standard deviations.
        assert!(times.iter().all(|times| times.abs_diff(300) < 78), "{times:?}");
    }
}

/// The same 16 makers are on one rung in two assets, and an owner of all but one takes half of the fills in each. So it sees
/// whether that one is in the first half.
#[test]
fn ties_on_two_panels_do_not_show_the_owner_of_all_other_members_that_one_rival_is_in_both() {
    let matching = with_panels(Shape::for_peak(16, 20, 2, 16).unwrap(), 2, 16);
    let (circuit, orders) =
        (matching.circuit(), [[Some(BUY); 8], [Some(Order { asset: Asset(1), ..BUY }); 8]].concat());
    let won = (0..1_200).into_par_iter().map(|seed| books_won(&matching, &circuit, &orders, vec![true; 16], seed));
    let won = Vec::from_par_iter(won);
    let times = [0, 1, 2].map(|books| won.iter().filter(|&&won| won == books).count());
    // That is over four standard deviations.
    assert!(times.iter().zip([300, 600, 300]).all(|(times, mean)| times.abs_diff(mean) < 72), "{times:?}");
}
