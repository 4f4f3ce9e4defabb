use p3_field::PrimeCharacteristicRing;
use qm_circuit::clear::{Loaded, evaluate};
use qm_circuit::kernel::dot;
use qm_circuit::{Builder, Quadratic, Secret, Source};
use qm_primitives::Word;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::random_words;

/// A tensor that is rearranged one entry at a time.
#[derive(Clone)]
struct Plain {
    shape: Vec<usize>,
    words: Vec<Word>,
}

impl Plain {
    fn get(&self, index: &[usize]) -> Word {
        self.words[index.iter().zip(&self.shape).fold(0, |flat, (i, len)| flat * len + i)]
    }

    fn tabulate(shape: &[usize], entry: impl Fn(Vec<usize>) -> Word) -> Self {
        let index =
            |flat: usize| (0..shape.len()).map(move |a| flat / shape[a + 1..].iter().product::<usize>() % shape[a]);
        Self {
            shape: shape.to_vec(),
            words: (0..shape.iter().product()).map(|flat| entry(index(flat).collect())).collect(),
        }
    }
}

/// Does one random thing to both.
fn step<'b>(secret: &Secret<'b>, plain: &Plain, rng: &mut ChaCha8Rng) -> (Secret<'b>, Plain) {
    let (axes, axis) = (plain.shape.len(), rng.random_range(0..plain.shape.len()));
    let (len, n) = (plain.shape[axis], rng.random_range(0..plain.shape[axis]));
    let at = |index: &[usize], i: usize| plain.get(&[&index[..axis], &[i], &index[axis + 1..]].concat());
    let both = |secret: Secret<'b>, entry: &dyn Fn(Vec<usize>) -> Word| {
        let plain = Plain::tabulate(secret.shape(), entry);
        (secret, plain)
    };
    match rng.random_range(0..10) {
        0 => both(secret.slice(axis, n..rng.random_range(n + 1..=len)), &|i| at(&i, i[axis] + n)),
        1 => both(secret.pad(axis, n, 1), &|i| {
            if (n..n + len).contains(&i[axis]) { at(&i, i[axis] - n) } else { Word::ZERO }
        }),
        2 if axes < 5 => both(secret.repeat(axis, n % 3 + 1), &|i| plain.get(&[&i[..axis], &i[axis + 1..]].concat())),
        3 if axes > 1 => {
            both(secret.sum(axis), &|i| (0..len).map(|k| plain.get(&[&i[..axis], &[k], &i[axis..]].concat())).sum())
        }
        4 => {
            let mut order: Vec<_> = (0..axes).collect();
            order.shuffle(rng);
            let back =
                |i: Vec<usize>| (0..axes).map(|a| i[order.iter().position(|&o| o == a).unwrap()]).collect::<Vec<_>>();
            both(secret.permute(&order), &|i| plain.get(&back(i)))
        }
        5 => both(secret.sums_before(axis) * 3 + 1, &|i| {
            (0..i[axis]).map(|k| at(&i, k) * Word::new(3)).sum::<Word>() + Word::ONE
        }),
        6 => both(secret - secret.sums_after(axis), &|i| {
            plain.get(&i) - (i[axis] + 1..len).map(|k| at(&i, k)).sum::<Word>()
        }),
        7 => both(Secret::concat(axis, &[secret.slice(axis, n..len), secret.slice(axis, 0..n)]), &|i| {
            at(&i, (i[axis] + n) % len)
        }),
        _ => {
            let (mut shape, mut rest) = (Vec::new(), plain.words.len());
            for _ in 0..rng.random_range(0..4) {
                let len = (1..=rng.random_range(1..9)).rfind(|&len| rest.is_multiple_of(len)).unwrap();
                shape.push(len);
                rest /= len;
            }
            shape.insert(rng.random_range(0..=shape.len()), rest);
            (secret.reshape(&shape), Plain { shape, words: plain.words.clone() })
        }
    }
}

fn check_rearrangements(shape: [usize; 2], steps: usize, seed: u64) {
    let (builder, mut rng) = (Builder::default(), ChaCha8Rng::seed_from_u64(seed));
    let input = random_words(shape[0] * shape[1], &mut rng);
    let mut both = (builder.input(shape[0], shape[1]), Plain { shape: shape.to_vec(), words: input.clone() });
    for _ in 0..steps {
        both = step(&both.0, &both.1, &mut rng);
    }
    let (secret, plain) = both;
    Quadratic::from(secret).state();
    let circuit = builder.finish(shape[0]);
    let run = evaluate(&circuit, Vec::new(), &input, &[], &mut Loaded { rng: ChaCha8Rng::seed_from_u64(0), ones: 0.5 });
    assert!(run.state == plain.words, "seed {seed}");

    for tensor in &circuit.tensors {
        let Source::Sum(sum) = &tensor.source else { continue };
        for (term, map) in &sum.terms {
            let (x, weights) = (random_words(circuit[*term].len, &mut rng), random_words(tensor.len, &mut rng));
            let (mut image, mut pulled_back) = (Word::zero_vec(weights.len()), Word::zero_vec(x.len()));
            map.add_image(&run.facts, &x, &mut image);
            map.add_transposed(&run.facts, &weights, &mut pulled_back);
            assert_eq!(dot(&image, &weights), dot(&x, &pulled_back), "seed {seed}");
        }
    }
}

#[test]
fn any_chain_of_rearrangements_gives_the_right_words_and_has_the_right_transpose() {
    (0..4_000).for_each(|seed| check_rearrangements([6, 4], 1 + seed as usize % 9, seed));
}

#[test]
fn a_chain_of_rearrangements_that_is_split_among_threads_gives_the_right_words() {
    (0..40).for_each(|seed| check_rearrangements([260, 264], 2, seed));
}

#[test]
fn gates_that_do_not_need_each_other_share_a_round() {
    let builder = Builder::default();
    let x = builder.input(2, 2).wire();
    let (square, sums) = (x.times(&x).wire(), x.dot(&x).wire());
    square.dot(&sums.repeat(1, 2)).state();
    assert_eq!(builder.finish(2).gates().map(|(_, gate)| gate.round).collect::<Vec<_>>(), [0, 1, 1, 2]);
}

#[test]
#[should_panic(expected = "a factor must be early")]
fn a_factor_whose_mask_the_tape_cannot_know_is_refused() {
    let builder = Builder::default();
    let x = builder.input(2, 2);
    x.times(&x).wire();
}

#[test]
#[should_panic(expected = "a monomial's factors are the tape's")]
fn a_monomial_of_a_wire_is_refused() {
    let builder = Builder::default();
    builder.input(2, 2).wire().monomials(&builder.bits(&[2, 2]));
}

#[test]
fn two_large_gates_in_a_row_share_their_slack() {
    let builder = Builder::default();
    let input = builder.input(1, 1_000);
    let (small, first) = (input.slice(1, 0..1).wire(), input.reshape(&[1_000]).wire());
    let second = first.times(&first).wire();
    let chain = (0..7).fold(small, |x, _| x.times(&x).wire());
    chain.reshape(&[1]).times_each(&second.reshape(&[1, 1_000])).state();
    let circuit = builder.finish(1);
    let rounds = Vec::from_iter(circuit.gates().map(|(id, gate)| (circuit[id].ready, gate.round)));
    assert_eq!(rounds[1..3], [(0, 3), (4, 7)]);
}

#[test]
fn a_large_gate_beside_the_longest_chain_is_put_off_until_it_is_needed() {
    let builder = Builder::default();
    let input = builder.input(1, 1_000);
    let (small, large) = (input.slice(1, 0..1).wire(), input.reshape(&[1_000]).wire());
    let chain = (0..4).fold(small, |x, _| x.times(&x).wire());
    chain.reshape(&[1]).times_each(&large.reshape(&[1, 1_000])).state();
    let circuit = builder.finish(1);
    let rounds = Vec::from_iter(circuit.gates().map(|(id, gate)| (circuit[id].ready, gate.round)));
    assert_eq!(rounds, [(0, 0), (0, 4), (1, 1), (2, 2), (3, 3), (4, 4), (5, 5)]);
}

#[test]
fn the_carry_is_first_read_in_the_last_round_that_makes_the_run_no_longer() {
    let builder = Builder::default();
    let chain = (0..4).fold(builder.input(1, 1).wire(), |x, _| x.times(&x).wire());
    chain.reshape(&[1]).times(&builder.carry(1).wire()).state();
    let circuit = builder.finish(1);
    assert_eq!((circuit.carry_round(), circuit.rounds), (4, 6));
}

#[test]
fn the_reader_of_a_relayed_wire_is_ready_without_it_and_shares_its_round() {
    let builder = Builder::default();
    let x = builder.input(2, 1).wire();
    Quadratic::from(x.times(&x).relay() * 2).outcome(0);
    let circuit = builder.finish(2);
    let rounds = Vec::from_iter(circuit.gates().map(|(id, gate)| (circuit[id].ready, gate.round)));
    assert_eq!((rounds, circuit.rounds), (vec![(0, 0), (1, 1), (0, 1)], 2));
}

#[test]
#[should_panic(expected = "a factor must be early")]
fn a_relayed_wire_is_no_factor() {
    let builder = Builder::default();
    let x = Quadratic::from(builder.input(2, 2)).relay();
    x.times(&x).wire();
}

#[test]
#[should_panic(expected = "it may not read another")]
fn a_relayed_wire_reads_no_other() {
    let builder = Builder::default();
    Quadratic::from(Quadratic::from(builder.input(2, 2)).relay() * 2).relay();
}

#[test]
#[should_panic(expected = "one input and one carry")]
fn a_second_carry_is_refused() {
    let builder = Builder::default();
    (builder.carry(1) + builder.carry(1)).wire();
}
