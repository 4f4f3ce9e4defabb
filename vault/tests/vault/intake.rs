//! From a chain that reorganises to the arrivals that are final.

use alloy::primitives::B256;
use proptest::prelude::*;
use qm_vault::contract::Arrival;
use qm_vault::{Block, FinalArrivals, IntakeError, Reading};

fn arrival(amount: u64) -> Arrival {
    Arrival { amount, ..Arrival::default() }
}

/// Each block has one arrival, whose amount no other has, and which stands for its hash too.
fn reading(blocks: &[u64], finalized: usize, known: &FinalArrivals) -> Reading {
    let hash = |amount: &u64| B256::left_padding_from(&amount.to_be_bytes());
    Reading {
        finalized: Block { number: finalized as u64, hash: hash(&blocks[finalized]) },
        hash_at_tip: known.tip().and_then(|tip| blocks.get(tip.number as usize)).map(hash),
        arrived: finalized as u64 + 1,
        last: blocks[..=finalized]
            .iter()
            .skip(known.arrivals().len().saturating_sub(1))
            .copied()
            .map(arrival)
            .collect(),
    }
}

#[test]
fn a_node_that_is_behind_or_leaves_something_out_changes_nothing() {
    let mut known = FinalArrivals::default();
    known.advance(reading(&[1, 2], 1, &known)).unwrap();
    assert_eq!(known.advance(reading(&[1], 0, &known)), Err(IntakeError::NodeIsBehind(1)));
    let gap = Reading { last: vec![arrival(4)], ..reading(&[1, 2, 3, 4], 3, &known) };
    assert_eq!(known.advance(gap), Err(IntakeError::Incomplete));
    known.advance(reading(&[1, 2, 3, 4], 2, &known)).unwrap();
    assert_eq!(known.arrivals(), [1, 2, 3].map(arrival));
}

#[test]
fn once_a_final_block_has_changed_nothing_more_is_taken() {
    let mut start = FinalArrivals::default();
    start.advance(reading(&[1, 2], 1, &start)).unwrap();
    let good = reading(&[1, 2, 3], 2, &start);
    for bad in [
        Reading { hash_at_tip: Some(B256::ZERO), ..good.clone() },
        Reading { last: vec![arrival(9), arrival(3)], ..good.clone() },
        Reading { arrived: 1, last: Vec::new(), ..good.clone() },
    ] {
        let mut known = start.clone();
        assert_eq!(known.advance(bad), Err(IntakeError::FinalityBroken(1)));
        assert_eq!(known.advance(good.clone()), Err(IntakeError::FinalityBroken(1)));
        assert_eq!(known.arrivals(), start.arrivals());
    }
}

proptest! {
    #[test]
    fn a_signer_has_just_the_final_arrivals(steps in prop::collection::vec((0..7_u8, 0..4_usize), 0..200)) {
        let (mut blocks, mut finalized, mut known) = (vec![0], 0, FinalArrivals::default());
        for (fresh, (step, depth)) in (1..).zip(steps.into_iter().chain([(5, 0)])) {
            match step {
                0 | 1 => blocks.push(fresh),
                2 => blocks.truncate(blocks.len().saturating_sub(depth).max(finalized + 1)),
                3 => finalized = (finalized + depth).min(blocks.len() - 1),
                4 => known = FinalArrivals::default(),
                // Its node may lag.
                _ => {
                    let read = reading(&blocks, finalized.saturating_sub(depth), &known);
                    assert!(matches!(known.advance(read), Ok(()) | Err(IntakeError::NodeIsBehind(_))));
                }
            }
            assert!(blocks[..=finalized].starts_with(&Vec::from_iter(known.arrivals().iter().map(|it| it.amount))));
        }
        assert_eq!(known.arrivals().len(), finalized + 1);
    }
}
