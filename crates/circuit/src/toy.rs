//! A small circuit with every kind of source and role, for testing whatever reads descriptions.
//!
//! Each sender has a balance, and sends a flag and an amount below 2^10. If the flag is a non-square and the balance
//! covers the amount, the amount is paid. Balances are below 2^10, and the state starts with them.
//!
//! A sender's outcome is whether it paid, and its new balance. One more party, the last, gets the weighted total of
//! what was paid. The weights, one for each sender, are the only public input.
//!
//! The rest of the state is there for a carried product: a list of sums, a row and a square. Each run adds the row times
//! the square to the sums, and the first sender's new balance to each entry of the row.

use p3_field::{Field, PrimeCharacteristicRing};
use qm_primitives::Word;

use crate::gadgets::{non_squares, not_negative};
use crate::maps::Matrix;
use crate::{Builder, Circuit, Quadratic, Secret, kernel};

/// The side of the square. It fills the widest vector, as the proofs treat narrower factors in another way.
const SIDE: usize = 16;
/// The words of the state that follow the balances.
const REST: usize = (2 + SIDE) * SIDE;

/// The toy circuit for some number of senders.
pub fn circuit(senders: usize) -> Circuit {
    let builder = Builder::default();
    builder.stage("toy");
    let (packets, carry) = (builder.input(senders, 2).wire(), builder.carry(senders + REST));
    let (amounts, balances) = (packets.at(1, 1), carry.slice(0, 0..senders));
    let asks = non_squares(&packets.at(1, 0)).bits().wire();
    let pays = asks.times(&not_negative(&balances - &amounts, 10).wire()).wire();
    let balances = (Quadratic::from(balances) - pays.times(&amounts)).state();
    Quadratic::from(Secret::stack(1, &[pays.clone(), balances.clone()])).outcome(0);

    let rest = carry.slice(0, senders..senders + REST).reshape(&[2 + SIDE, SIDE]);
    let [sums, row, square] = [0..1, 1..2, 2..2 + SIDE].map(|rows| rest.slice(0, rows));
    let for_next = builder.mask_products([1, 1, SIDE, SIDE], [senders + SIDE, senders + 2 * SIDE]);
    (row.matmul(&square).carried() + sums + for_next.reshape(&[1, SIDE])).state();
    Quadratic::from(row + balances.slice(0, 0..1).repeat(1, SIDE)).state();
    Quadratic::from(square).state();

    let paid = pays.times(&amounts).wire().map(&[1, 1], Matrix { matrix: 0, inner: senders, cols: 1 });
    // This adds zero, by way of a matrix product, of inverses, and of monomials that share a factor.
    let (units, inverses) = builder.units(&[2, 3]);
    let squared = units.matmul(&inverses.transpose()).wire();
    let [three, one] = [squared, units.monomials(&inverses.at(0, 0))].map(|it| it.slice(0, 0..1).slice(1, 0..1));
    Quadratic::from(paid + three + one - 4).outcome(senders);

    builder.finish(senders + 1)
}

/// A state with these balances.
pub fn opening(balances: &[Word]) -> Vec<Word> {
    balances.iter().copied().chain((0..REST).map(Word::from_usize)).collect()
}

/// The state and the outcomes that the toy circuit must give.
pub fn expected(weights: &[Word], input: &[Word], before: &[Word]) -> (Vec<Word>, Vec<Word>) {
    let (balances, rest) = before.split_at(before.len() - REST);
    let (mut state, mut outcomes, mut total) = (Vec::new(), Vec::new(), Word::ZERO);
    for ((&[flag, amount], &balance), &weight) in input.as_chunks().0.iter().zip(balances).zip(weights) {
        let asks = !flag.is_zero() && kernel::quadratic_characters(&[flag]) != [Word::ONE];
        let pays = Word::from_bool(asks && amount <= balance);
        state.push(balance - pays * amount);
        outcomes.extend([pays, balance - pays * amount]);
        total += weight * pays * amount;
    }
    outcomes.push(total);
    let (sums, row, square, first) = (&rest[..SIDE], &rest[SIDE..2 * SIDE], &rest[2 * SIDE..], state[0]);
    state.extend((0..SIDE).map(|j| sums[j] + (0..SIDE).map(|k| row[k] * square[k * SIDE + j]).sum::<Word>()));
    state.extend(row.iter().map(|&entry| entry + first).chain(square.iter().copied()));
    (state, outcomes)
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::clear::{Loaded, evaluate};

    #[test]
    fn the_toy_pays_what_is_asked_for_and_covered() {
        let input = [4, 5, -4, 5, -9, 11, 0, 1, -1, 10].map(Word::from_i32);
        let (weights, balances) = ([1, 2, 3, 4, 5].map(Word::new), opening(&[Word::new(10); 5]));
        for ones in [0.0, 0.5, 1.0] {
            let mut dice = Loaded { rng: ChaCha8Rng::seed_from_u64(1), ones };
            let run = evaluate(&circuit(5), vec![weights.to_vec().into()], &input, &balances, &mut dice);
            assert_eq!(run.state[..5], [10, 5, 10, 10, 0].map(Word::new));
            assert_eq!((run.state, run.outcomes), expected(&weights, &input, &balances));
        }
    }

    #[test]
    fn reading_a_state_without_its_carried_product_is_wrong_in_the_clear_too() {
        let builder = Builder::default();
        let carry = builder.carry(3).reshape(&[3, 1]);
        let [sum, left, right] = [0, 1, 2].map(|at| carry.at(0, at));
        let for_next = builder.mask_products([1; 4], [1, 2]).reshape(&[1]);
        let new = (left.times(&right).carried() + &sum + &for_next).state();
        let [left, right] = [left, right].map(|factor| Quadratic::from(factor).state());
        Quadratic::from(&new - for_next).outcome(0);
        Quadratic::from(new).outcome(1);
        (left.times(&right) + sum).outcome(2);
        let mut dice = Loaded { rng: ChaCha8Rng::seed_from_u64(1), ones: 0.5 };
        let run = evaluate(&builder.finish(3), Vec::new(), &[], &[100, 5, 7].map(Word::new), &mut dice);
        assert_eq!(run.state, [135, 5, 7].map(Word::new));
        assert_eq!(run.outcomes, [135, 136, 136].map(Word::new));
    }
}
