//! A small circuit with every kind of source and role, for testing whatever reads descriptions.
//!
//! Each sender has a balance, and sends a flag and an amount below 2^10. If the flag is a non-square and the balance
//! covers the amount, the amount is paid. Balances are below 2^10, and the state is the list of them.
//!
//! A sender's outcome is whether it paid, and its new balance. One more party, the last, gets the weighted total of
//! what was paid. The weights, one for each sender, are the only public input.

use p3_field::{Field, PrimeCharacteristicRing};
use qm_primitives::Word;

use crate::gadgets::{non_squares, not_negative};
use crate::maps::Matrix;
use crate::{Builder, Circuit, Quadratic, Secret, kernel};

/// The toy circuit for some number of senders.
pub fn circuit(senders: usize) -> Circuit {
    let builder = Builder::default();
    builder.stage("toy");
    let (packets, balances) = (builder.input(senders, 2).wire(), builder.carry(senders));
    let amounts = packets.at(1, 1);
    let asks = non_squares(&packets.at(1, 0)).wire();
    let pays = asks.times(&not_negative(&balances - &amounts, 10).wire()).wire();
    let balances = (Quadratic::from(balances) - pays.times(&amounts)).state();
    Quadratic::from(Secret::stack(1, &[pays.clone(), balances])).outcome(0);

    let paid = pays.times(&amounts).wire().map(&[1, 1], Matrix { matrix: 0, inner: senders, cols: 1 });
    // This adds zero, by way of a matrix product and of inverses.
    let (units, inverses) = builder.units(&[2, 3]);
    let squared = units.matmul(&inverses.transpose()).wire();
    Quadratic::from(paid + (squared.slice(0, 0..1).slice(1, 0..1) - 3)).outcome(senders);
    builder.finish(senders + 1)
}

/// The state and the outcomes that the toy circuit must give.
pub fn expected(weights: &[Word], input: &[Word], balances: &[Word]) -> (Vec<Word>, Vec<Word>) {
    let (mut state, mut outcomes, mut total) = (Vec::new(), Vec::new(), Word::ZERO);
    for ((&[flag, amount], &balance), &weight) in input.as_chunks().0.iter().zip(balances).zip(weights) {
        let asks = !flag.is_zero() && kernel::quadratic_characters(&[flag]) != [Word::ONE];
        let pays = Word::from_bool(asks && amount <= balance);
        state.push(balance - pays * amount);
        outcomes.extend([pays, balance - pays * amount]);
        total += weight * pays * amount;
    }
    outcomes.push(total);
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
        let (weights, balances) = ([1, 2, 3, 4, 5].map(Word::new), [Word::new(10); 5]);
        for ones in [0.0, 0.5, 1.0] {
            let mut dice = Loaded { rng: ChaCha8Rng::seed_from_u64(1), ones };
            let run = evaluate(&circuit(5), vec![weights.to_vec().into()], &input, &balances, &mut dice);
            assert_eq!(run.state, [10, 5, 10, 10, 0].map(Word::new));
            assert_eq!((run.state, run.outcomes), expected(&weights, &input, &balances));
        }
    }
}
