//! From a chain that reorganises to a ledger that takes each arrival once.

use alloy::primitives::B256;
use proptest::prelude::*;
use qm_vault::contract::Arrival;
use qm_vault::{Block, FinalArrivals, IntakeError, Reading, Tally, Unheard};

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

#[test]
fn one_witness_can_neither_mint_nor_fill_the_ledger() {
    let mut tally = Tally::new(4, 5);
    (0..3).for_each(|_| tally.witness(0, 5, arrival(9)).unwrap());
    assert_eq!(tally.take(|_| true), None);
    assert_eq!(tally.witness(4, 5, arrival(9)), Err(Unheard::NoSuchWitness(4)));
    assert_eq!(tally.witness(0, 4, arrival(9)), Err(Unheard::Taken(4)));
    assert_eq!(tally.witness(0, 5 + Tally::WINDOW, arrival(9)), Err(Unheard::TooFarAhead(5 + Tally::WINDOW)));
}

proptest! {
    #[test]
    fn the_ledger_takes_just_the_final_arrivals(steps in prop::collection::vec((0..8_u8, 0..3_usize, 0..4_usize), 0..200)) {
        let (mut blocks, mut finalized) = (vec![0], 0);
        let (mut witnesses, mut tally, mut taken) = (vec![FinalArrivals::default(); 3], Tally::new(4, 0), Vec::new());
        let last_words = [(5, 0, 0), (5, 1, 0)];
        for (fresh, (step, who, depth)) in (1..).zip(steps.into_iter().chain(last_words)) {
            match step {
                0 | 1 => blocks.push(fresh),
                2 => blocks.truncate(blocks.len().saturating_sub(depth).max(finalized + 1)),
                3 => finalized = (finalized + depth).min(blocks.len() - 1),
                4 => witnesses[who] = FinalArrivals::default(),
                // The corrupt witness gives what is not final, or was never there.
                7 => {
                    let number = tally.next() + depth as u64;
                    tally.witness(3, number, arrival(blocks.get(number as usize).copied().unwrap_or(fresh))).unwrap();
                }
                // A witness reads its node, which may lag, and repeats all that it knows.
                _ => {
                    let read = reading(&blocks, finalized.saturating_sub(depth), &witnesses[who]);
                    assert!(matches!(witnesses[who].advance(read), Ok(()) | Err(IntakeError::NodeIsBehind(_))));
                    for (number, it) in (0..).zip(witnesses[who].arrivals()) {
                        assert_eq!(tally.witness(who as u8, number, it.clone()).is_ok(), number >= tally.next());
                    }
                }
            }
            taken.extend(std::iter::from_fn(|| tally.take(|it| it.amount % 3 != 0)));
            assert!(taken.len() <= finalized + 1);
        }
        let expected = blocks[..=finalized].iter().map(|&amount| (amount, amount % 3 != 0));
        assert!(taken.iter().map(|it| (it.arrival.amount, it.is_accepted)).eq(expected));
    }
}
