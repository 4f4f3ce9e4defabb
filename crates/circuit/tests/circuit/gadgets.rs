use p3_field::{PrimeCharacteristicRing, PrimeField32};
use qm_circuit::clear::{Dice, Loaded, evaluate};
use qm_circuit::gadgets::{Split, non_squares_in_runs, not_negative};
use qm_circuit::kernel::quadratic_characters;
use qm_circuit::{Builder, Circuit, Quadratic, Role, Secret, TensorId};
use qm_primitives::{MODULUS, Word};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::random_words;

fn circuit_of(len: usize, gadget: impl for<'b> Fn(Secret<'b>) -> Secret<'b>) -> Circuit {
    let builder = Builder::default();
    Quadratic::from(gadget(builder.input(len, 1).reshape(&[len]))).state();
    builder.finish(len, len)
}

/// Gives `check` each input and its words of output, under fair masks, lopsided ones, all zeros and all ones.
fn for_every_mask(inputs: &[i64], gadget: impl for<'b> Fn(Secret<'b>) -> Secret<'b>, check: impl Fn(i64, &[i64])) {
    let words: Vec<_> = inputs.iter().map(|&x| Word::from_i64(x)).collect();
    let circuit = circuit_of(inputs.len(), gadget);
    let signed = |word: &Word| i64::from((*word + Word::new(MODULUS / 2)).as_canonical_u32()) - i64::from(MODULUS / 2);
    for (seed, ones) in (0..).zip([0.0, 1.0].into_iter().chain([0.02, 0.1, 0.5, 0.9, 0.98].repeat(8))) {
        let run =
            evaluate(&circuit, Vec::new(), &words, &[], &mut Loaded { rng: ChaCha8Rng::seed_from_u64(seed), ones });
        let outputs: Vec<_> = run.state.iter().map(signed).collect();
        inputs.iter().zip(outputs.chunks(outputs.len() / inputs.len())).for_each(|(&x, outputs)| check(x, outputs));
    }
}

/// Numbers around every power of two, and some others, from `-2^bits` up to `2^bits`, exclusive.
fn edges(bits: usize) -> Vec<i64> {
    let (mut rng, range) = (ChaCha8Rng::seed_from_u64(0), -(1i64 << bits)..1 << bits);
    let near = (0..=bits).flat_map(|bit| (-2..=2).flat_map(move |by| [(1 << bit) + by, -(1 << bit) + by]));
    near.chain((0..200).map(|_| rng.random_range(range.clone()))).filter(|x| range.contains(x)).collect()
}

#[test]
fn the_pieces_of_a_small_secret_add_up_and_are_in_range() {
    for k in [0, 1, 13, 27, 29] {
        for_every_mask(
            &edges(29),
            |x| {
                let split = Split::new(x);
                Secret::stack(1, &[split.rough(k), split.rest(k), split.value().clone()])
            },
            |x, out| assert!([0, 1].contains(&(out[0] - (x >> k))) && (out[0] << k) + out[1] == x && out[2] == x),
        );
    }
}

#[test]
fn a_sign_is_right_at_every_width() {
    for bits in 0..=28 {
        for_every_mask(&edges(bits), |x| not_negative(x, bits).wire(), |x, out| assert_eq!(out, [i64::from(x >= 0)]));
    }
}

#[test]
fn bounds_are_exact_for_any_word() {
    const BOUNDS: [u32; 5] = [0, 1, 65_535, (1 << 30) - 1, (1 << 30) + 2];
    for_every_mask(
        &edges(30),
        |x| Secret::stack(1, &Split::new(x).at_most(BOUNDS)),
        |x, out| assert_eq!(out, BOUNDS.map(|bound| i64::from(x.rem_euclid(MODULUS.into()) <= bound.into()))),
    );
}

#[test]
fn a_digit_above_a_guard_is_exact_and_any_other_is_still_one_hot() {
    for (guard, width) in [(0, 0), (0, 3), (4, 5), (20, 2)] {
        for_every_mask(
            &edges(30),
            |x| Split::new(x).digit(guard, width, 1 << width),
            |x, out| {
                assert!(out.iter().sum::<i64>() == 1 && out.iter().all(|bit| (0..=1).contains(bit)));
                let is_guarded = (-(1 << 29)..1 << 29).contains(&x) && x >> guard & 1 == 0;
                assert!(!is_guarded || out[(x >> (guard + 1)).rem_euclid(1 << width) as usize] == 1);
            },
        );
    }
}

#[test]
fn non_squares_are_found_and_counted_in_every_kind_of_run() {
    let runs = (0..81).map(|case: usize| [1, 3, 9, 27].map(|unit| [9, -25, 0][case / unit % 3]));
    let words: Vec<_> = runs.clone().flatten().map(Word::from_i32).collect();
    let is_kth =
        |run: [i32; 4], place: usize, k: usize| run[place] < 0 && run[..place].iter().filter(|&&x| x < 0).count() == k;
    let expected: Vec<_> =
        runs.flat_map(|run| (0..16).map(move |i| Word::from_bool(is_kth(run, i / 4, i % 4)))).collect();
    let circuit = circuit_of(words.len(), |x| non_squares_in_runs(&x.wire().reshape(&[81, 4])));
    for (seed, ones) in (0..).zip([0.0, 1.0].into_iter().chain([0.5; 100])) {
        let mut dice = Loaded { rng: ChaCha8Rng::seed_from_u64(seed), ones };
        assert_eq!(evaluate(&circuit, Vec::new(), &words, &[], &mut dice).state, expected);
    }
}

/// Adds an error to each gate in turn.
struct Liar<'a>(Loaded<ChaCha8Rng>, std::slice::Iter<'a, i32>);

impl Dice for Liar<'_> {
    fn bit(&mut self) -> bool {
        self.0.bit()
    }

    fn unit(&mut self) -> Word {
        self.0.unit()
    }

    fn tamper(&mut self, _: TensorId, values: &mut [Word]) {
        let error = Word::from_i32(self.1.next().copied().unwrap_or(0));
        values.iter_mut().for_each(|value| *value += error);
    }
}

#[test]
fn errors_that_cancel_do_not_tilt_an_opened_flag() {
    const FLAGS: usize = 4_000;
    let circuit = circuit_of(FLAGS, |x| non_squares_in_runs(&x.wire().reshape(&[FLAGS, 1])));
    let (opened, _) = circuit.gates().find(|(_, gate)| gate.role == Role::Open).unwrap();
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for case in 0..2 * 81 {
        let (errors, class) = ([1, 3, 9, 27].map(|unit| case / unit % 3 - 1), Word::from_i32(case / 81 * 2 - 1));
        let flags: Vec<_> = random_words(FLAGS, &mut rng).iter().map(|root| root.square() * class).collect();
        let mut liar = Liar(Loaded { rng: ChaCha8Rng::seed_from_u64(case as u64), ones: 0.5 }, errors.iter());
        let run = evaluate(&circuit, Vec::new(), &flags, &[], &mut liar);
        let squares = quadratic_characters(&run.values[opened.0]).iter().filter(|&&x| x == Word::ONE).count();
        // That is six standard deviations. The attack on a factor made by gates moves it by a thousand.
        assert!(squares.abs_diff(FLAGS / 2) < 190, "{errors:?}: {squares}");
    }
}
