//! A successor's first slot takes the balances over, under other keys and in a larger market.

use std::sync::Arc;

use p3_field::PrimeCharacteristicRing;
use qm_market::Balances;
use qm_matching::{Depth, Inheritance, Seating, Shape};
use qm_mpc::state_masks;
use qm_mpc::testing::Dealer;
use qm_primitives::{NodeId, Word};
use qm_proof::Rejected;
use qm_proof::testing::{Conduct, Play, World};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::on_shares::{Market, Ran, crew};
use crate::{CROWDED, with_assets};

const LARGER: Shape = Shape { traders: 250, makers: 9, block: 16, seats: 4, blocks: 4, groups: 4, ..CROWDED };

/// A market whose last slot had both trades and transfers, which its table and its makers still lack.
fn predecessor(assets: u8, rng: &mut ChaCha8Rng) -> (Market, Ran) {
    let mut old = Market::open(with_assets(CROWDED, assets), rng);
    for slot in (0..40).step_by(2) {
        let (scene, play) = old.draw(slot, rng);
        let ran = old.check(&scene, &play);
        if slot > 0 && ran.fills > 1 && scene.transfers.len() > 1 {
            return (old, ran);
        }
    }
    panic!("no slot had both");
}

/// Takes the products of masks out of a state's words, which is how format 1 has them.
fn as_format_1(old: &mut Market) {
    let (world, tape) = (&old.world, old.state.tape.as_ref().unwrap().job);
    let masks = world.dealer.reconstruct(|node| state_masks(&world.circuit, &world.prss(node, tape)).into_vec());
    let words = old.state.words.iter().zip(world.circuit.state_excess(&masks));
    old.state.words = Vec::from_iter(words.map(|(&word, excess)| word - excess)).into();
}

fn successor(old: Market, assets: u8, has_mask_products: bool) -> Market {
    let (matching, shape) = (with_assets(LARGER, assets), *old.matching.shape());
    let inheritance = Inheritance {
        shape,
        assets: old.matching.limits().assets,
        seating: old.seating,
        has_mask_products,
        depth: Some(Depth::of(old.matching.limits(), old.matching.ladder())),
    };
    let circuit = Arc::new(matching.first_circuit(&inheritance));
    let mut world = World::new(Dealer::new(1, matching.parties()), circuit, old.world.params);
    let (tape, keys) = (old.state.tape.as_ref().unwrap().job, NodeId::all().map(|node| old.world.dealer.node(node)));
    world.inherited = Some((tape, Arc::new(keys.cloned().collect())));
    while world.next_job() < tape {}
    let mut accounts = old.accounts;
    accounts.traders.resize(LARGER.traders as usize, Balances::default());
    accounts.makers.resize(LARGER.makers.into(), Balances::default());
    Market {
        seating: Seating::opening(matching.shape()),
        matching,
        world,
        accounts,
        uncleared: old.uncleared,
        state: old.state,
    }
}

/// Gives the first slot. The two after it run the usual circuit.
fn trade_on(mut new: Market, rng: &mut ChaCha8Rng) -> Ran {
    let first = new.run(100, rng);
    new.world.circuit = Arc::new(new.matching.circuit());
    let (second, third) = (new.run(101, rng), new.run(102, rng));
    assert!(second.commitments.follows(Some(&first.commitments)));
    assert!(first.fills + second.fills + third.fills > 0);
    first
}

#[test]
fn a_successor_takes_every_balance_over_and_its_first_proof_links_to_the_predecessors_last() {
    for (seed, assets) in [(0, [2, 3]), (1, [17, 18])] {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let (old, last) = predecessor(assets[0], &mut rng);
        let first = trade_on(successor(old, assets[1], true), &mut rng);
        assert!(first.commitments.follows(Some(&last.commitments)));
    }
}

#[test]
fn a_successor_takes_every_balance_over_from_a_state_without_products_of_masks() {
    for (seed, assets) in [(2, [2, 2]), (3, [17, 18])] {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let (mut old, _) = predecessor(assets[0], &mut rng);
        as_format_1(&mut old);
        trade_on(successor(old, assets[1], false), &mut rng);
    }
}

/// What a verifier says when the nodes of `runners` run `play`, and `world`'s prove it whatever their own checks find.
fn collude(runners: &World, world: &World, play: &Play) -> Result<qm_proof::SlotCommitments, Rejected> {
    let run = runners.run(crew(), play).unwrap();
    let proving = world.prove_slot(crew(), play, &run, Conduct::Persistent).unwrap();
    world.verify_slot(play, &run.outcomes(), &proving).map(|()| proving.proved.commitments)
}

#[test]
fn all_seven_nodes_cannot_change_a_balance_as_they_take_it_over() {
    let mut rng = ChaCha8Rng::seed_from_u64(4);
    let (old, last) = predecessor(17, &mut rng);
    let new = successor(old, 17, true);
    let (_, play) = new.draw(100, &mut rng);
    assert!(collude(&new.world, &new.world, &play).unwrap().follows(Some(&last.commitments)));

    let (mut bent, mut words) = (play.clone(), play.parent.words.to_vec());
    *words.last_mut().unwrap() += Word::ONE;
    bent.parent.words = words.into();
    assert!(
        !collude(&new.world, &new.world, &bent).unwrap().follows(Some(&last.commitments)),
        "other words pass for the old ones"
    );

    let mut other_masks = new.world.clone();
    other_masks.inherited = None;
    assert_eq!(collude(&other_masks, &new.world, &play), Err(Rejected::Response));
}

#[test]
fn a_successor_with_less_room_than_its_predecessor_does_not_fit() {
    let seating = Seating::opening(&CROWDED);
    let inheritance = Inheritance { shape: CROWDED, assets: 3, seating, has_mask_products: true, depth: None };
    assert!(inheritance.fits(&with_assets(CROWDED, 3)));
    assert!(!inheritance.fits(&with_assets(CROWDED, 2)));
    assert!(!inheritance.fits(&with_assets(Shape { traders: 189, ..CROWDED }, 3)));
    assert!(!inheritance.fits(&with_assets(Shape { makers: 6, ..CROWDED }, 3)));
    assert!(!Inheritance { seating: Seating::opening(&LARGER), ..inheritance }.fits(&with_assets(LARGER, 3)));
}
