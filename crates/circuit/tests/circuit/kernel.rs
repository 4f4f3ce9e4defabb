use p3_field::PrimeCharacteristicRing;
use qm_circuit::kernel::{Dims, add_matmul, add_row_sums, evaluate_each, quadratic_characters};
use qm_primitives::{MODULUS, Word};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::random_words;

fn check(dims: Dims, mut words: impl FnMut(usize) -> Vec<Word>) {
    let Dims { batch, rows, inner, cols } = dims;
    let (left, right, before) = (words(batch * rows * inner), words(batch * inner * cols), words(batch * rows * cols));
    let mut out = before.clone();
    add_matmul(dims, &left, &right, &mut out);
    for (at, (out, before)) in out.into_iter().zip(before).enumerate() {
        let (row, col) = (at / cols, at % cols);
        let term = |k: usize| left[row * inner + k] * right[(row / rows * inner + k) * cols + col];
        assert_eq!(out, before + (0..inner).map(term).sum::<Word>(), "{dims:?}");
    }
}

#[test]
fn products_of_any_size_are_right() {
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    for _ in 0..2_000 {
        let [batch, rows, inner, cols] = [(); 4].map(|()| 1 + (rng.random_range(0..40) >> rng.random_range(0..7)));
        check(Dims { batch, rows, inner, cols }, |len| random_words(len, &mut rng));
    }
}

#[test]
fn products_that_are_split_among_threads_are_right() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for [batch, rows, inner, cols] in [[300_001, 1, 1, 1], [1, 301, 130, 67], [3, 99, 190, 121], [601, 4, 64, 34]] {
        check(Dims { batch, rows, inner, cols }, |len| random_words(len, &mut rng));
    }
}

#[test]
fn rows_of_any_length_are_summed_under_four_columns() {
    let mut rng = ChaCha8Rng::seed_from_u64(4);
    for (rows, inner) in [(0, 3), (1, 1), (7, 2), (16, 8), (33, 13), (19, 64), (41, 131), (2_101, 130)] {
        let (left, columns) = (random_words(rows * inner, &mut rng), [(); 4].map(|()| random_words(inner, &mut rng)));
        let before = [(); 4].map(|()| random_words(rows, &mut rng));
        let mut outs = before.clone();
        add_row_sums(&left, columns.each_ref().map(Vec::as_slice), outs.each_mut().map(Vec::as_mut_slice));
        for (col, row) in (0..4).flat_map(|col| (0..rows).map(move |row| (col, row))) {
            let sum: Word = (0..inner).map(|k| left[row * inner + k] * columns[col][k]).sum();
            assert_eq!(outs[col][row], before[col][row] + sum, "{rows} by {inner}");
        }
    }
}

#[test]
fn the_largest_words_do_not_overflow() {
    // A word holds zero as either 0 or p.
    for word in [Word::NEG_ONE, Word::new_checked(MODULUS).unwrap()] {
        for [batch, rows, inner, cols] in [[1, 5, 5_000, 1], [1, 5, 5_000, 19], [1, 11, 5_003, 19], [17, 1, 63, 1]] {
            check(Dims { batch, rows, inner, cols }, |len| vec![word; len]);
        }
    }
}

#[test]
fn polynomials_of_any_lengths_have_their_values_at_every_point() {
    let mut rng = ChaCha8Rng::seed_from_u64(3);
    let lens: [&[usize]; 3] = [&[0, 1, 2, 40, 3, 1_100, 17], &[0, 9, 1], &[9, 8, 0, 7, 9, 600, 600, 600]];
    for (lens, points) in lens.into_iter().flat_map(|lens| [0, 1, 17, 150, 600].map(|points| (lens, points))) {
        let polynomials = Vec::from_iter(lens.iter().map(|&len| random_words(len, &mut rng)));
        let points = random_words(points, &mut rng);
        let mut values = vec![Vec::new(); polynomials.len()];
        evaluate_each(&Vec::from_iter(polynomials.iter().map(Vec::as_slice)), &points, |index, at, more| {
            assert_eq!(at, values[index].len()..values[index].len() + more.len());
            values[index].extend_from_slice(more);
        });
        for (polynomial, values) in polynomials.iter().zip(values) {
            let value = |&point: &Word| polynomial.iter().rev().fold(Word::ZERO, |sum, &word| sum * point + word);
            assert_eq!(values, Vec::from_iter(points.iter().map(value)));
        }
    }
}

#[test]
fn a_character_tells_squares_from_non_squares() {
    let roots = random_words(37, &mut ChaCha8Rng::seed_from_u64(2));
    let words: Vec<_> = roots.iter().flat_map(|root| [root.square(), -root.square(), Word::ZERO]).collect();
    assert_eq!(quadratic_characters(&words), [Word::ONE, Word::NEG_ONE, Word::ZERO].repeat(37));
}
