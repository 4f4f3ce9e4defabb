//! The masks of a state open from any three right shares, and from no wrong one.

use qm_mpc::{lagrange, state_masks};

use super::*;
use crate::prover::Secret;
use crate::{MaskShare, TooFewRightShares};

/// Nodes 5 and 6 missed the making, and have no commitment.
fn shares() -> (World, Play, Vec<MaskShare>) {
    let world = world(SMALL);
    let play = play(&world, nodes(&[0, 1, 2, 3, 4]), 0, opening());
    let share = |node| MaskShare::new(&world.setting(), &world.dealer.node(node).prss(play.tape.job));
    let shares = NodeId::all().map(share).collect();
    (world, play, shares)
}

fn of(shares: &[MaskShare], seats: NodeSet) -> Vec<(NodeId, &MaskShare)> {
    seats.iter().map(|node| (node, &shares[node.index()])).collect()
}

#[test]
fn any_three_shares_open_the_masks_whether_or_not_their_nodes_made_the_tape() {
    let (world, play, shares) = shares();
    let own = |node| state_masks(&world.circuit, &world.dealer.node(node).prss(play.tape.job));
    let first = Vec::from_iter(nodes(&[0, 1, 2]).iter().map(|node| (node, own(node))));
    let masks = qm_mpc::interpolate(&Vec::from_iter(first.iter().map(|(node, it)| (*node, &**it))), Word::ZERO);
    for triple in NodeSet::ALL.subsets(3) {
        let opened = world.setting().open_masks(&play.tape.proved.roots, &of(&shares, triple)).unwrap();
        assert_eq!((&*opened.masks, opened.wrong), (&*masks, NodeSet::EMPTY));
    }
}

/// The cheat moves one unit from one word to another, which no total would show.
#[test]
fn a_wrong_share_is_refused_among_three_and_named_among_four() {
    for (cheat, named_among_three) in [(2, nodes(&[2])), (6, NodeSet::EMPTY)] {
        let (world, play, mut shares) = shares();
        let (triple, roots) = (nodes(&[0, 1, cheat]), &play.tape.proved.roots);
        let weight = lagrange(&Vec::from_iter(triple.iter()), Word::ZERO)[2];
        let mut masks = shares[cheat].masks.to_vec();
        (masks[0], masks[1]) = (masks[0] + Word::ONE / weight, masks[1] - Word::ONE / weight);
        shares[cheat].masks = masks.into();

        let open = |seats| world.setting().open_masks(roots, &of(&shares, seats)).map(|opened| opened.wrong);
        assert_eq!(open(triple), Err(TooFewRightShares { wrong: named_among_three }));
        assert_eq!(open(triple | nodes(&[5])), Ok(nodes(&[cheat])));
    }
}

#[test]
fn two_shares_open_nothing_and_a_short_one_is_wrong() {
    let (world, play, mut shares) = shares();
    shares[6].masks = Vec::new().into();
    let opened = world.setting().open_masks(&play.tape.proved.roots, &of(&shares, nodes(&[0, 1, 6])));
    assert_eq!(opened.err(), Some(TooFewRightShares { wrong: nodes(&[6]) }));
}

/// A making does not look at salts, so a corrupt maker can commit to any.
#[test]
fn two_makers_that_chose_their_own_salts_neither_stop_the_opening_nor_have_an_honest_share_named() {
    let (world, play, mut shares) = shares();
    let mut roots = play.tape.proved.roots.clone();
    let open = |roots: &_, shares: &[_], seats| world.setting().open_masks(roots, &of(shares, seats)).unwrap();
    let masks = open(&roots, &shares, NodeSet::ALL).masks;
    for cheat in nodes(&[0, 1]).iter() {
        let prss = world.dealer.node(cheat).prss(play.tape.job);
        let mut block = Secret::StateMasks.tagged(&SMALL, &prss, &[&state_masks(&world.circuit, &prss)]);
        block.salts[0] += Word::ONE;
        shares[cheat.index()].salts = block.salts.to_vec().into();
        roots.seats[cheat.index()][1] = block.commit(&SMALL).root();
    }
    for seats in [nodes(&[2, 5, 6]), NodeSet::ALL] {
        let opened = open(&roots, &shares, seats);
        assert_eq!((&*opened.masks, opened.wrong), (&*masks, NodeSet::EMPTY));
    }
}
