//! Times the arithmetic that every reader of the full-size circuit does: each map forwards and transposed, and each
//! product, once. Set `RAYON_NUM_THREADS` to choose the number of cores.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use qm_circuit::clear::{Loaded, evaluate};
use qm_circuit::{Circuit, Source};
use qm_market::{Ladder, Limits, Price, Quote, ReferencePrices, Slot};
use qm_matching::{Matching, Sealed, Seating, Shape};
use qm_primitives::{Digest, Word};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

/// The best of a few runs, since the machine may be doing other things.
fn time(mut work: impl FnMut()) -> Duration {
    let once = |_| {
        let start = Instant::now();
        work();
        start.elapsed()
    };
    (0..5).map(once).min().unwrap_or_default()
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let (shape, limits) = (Shape::for_peak(40_000, 120, 32, 500)?, Limits::default());
    let matching = Matching::new(shape, limits.clone(), Ladder::usual(limits.assets))?;
    let references = ReferencePrices::from_iter((0..limits.assets).map(|_| Some(Price(1_000_000))));
    let (parent, present, lottery) = (Seating::opening(&shape), vec![true; shape.traders as usize], Digest::default());
    let sealed = Sealed {
        slot: Slot(0),
        references: &references,
        present: &present,
        quoting: &[true; 120],
        check_seed: Digest::default(),
        transfers: &[],
        lottery,
        parent: &parent,
        set_aside: &[],
        panels: qm_market::Panels::NONE,
    };
    println!("seating {:.2?}", time(|| drop(parent.next(&shape, &lottery, &[]))));
    println!("public inputs {:.2?}\n", time(|| drop(matching.public_inputs(&sealed))));

    let orders =
        (0..shape.traders).flat_map(|trader| matching.packet(None, &Default::default(), u64::from(trader) << 40));
    let quotes =
        (0..shape.makers).flat_map(|maker| matching.encode_quotes(&[Quote { rung: maker as u8 % 32, fills: 2 }; 256]));
    let packets = Vec::from_iter(orders.chain(quotes));
    let (circuit, mut dice) = (matching.circuit(), Loaded { rng: ChaCha8Rng::seed_from_u64(0), ones: 0.5 });
    let run = evaluate(&circuit, matching.public_inputs(&sealed)?, &packets, &matching.opening_state([]), &mut dice);
    // Nodes run inside their pool, where a join costs far less than it does from outside.
    rayon::scope(|_| print_times(&circuit, &run));
    Ok(())
}

fn print_times(circuit: &Circuit, run: &qm_circuit::clear::Evaluation) {
    let mut times = BTreeMap::<&str, [Duration; 4]>::new();
    for (tensor, values) in circuit.tensors.iter().zip(&run.values) {
        let [forward, transposed, constants, products] = times.entry(tensor.stage).or_default();
        let mut out: Vec<Word> = values.clone();
        match &tensor.source {
            Source::Sum(sum) => {
                for (term, map) in &sum.terms {
                    let mut source = run.values[term.0].clone();
                    *forward += time(|| map.add_image(&run.facts, &source, &mut out));
                    *transposed += time(|| map.add_transposed(&run.facts, values, &mut source));
                }
                *constants += time(|| sum.constants.iter().for_each(|constant| constant.add_to(&run.facts, &mut out)));
            }
            Source::Gate(gate) => {
                for product in &gate.products {
                    let (left, right) = (&run.values[product.left.0], &run.values[product.right.0]);
                    *products += time(|| gate.add_product(product, left, right, &mut out));
                }
            }
            _ => {}
        }
    }
    let total = std::array::from_fn(|column| times.values().map(|row| row[column]).sum());
    println!(
        "{:16}{}",
        "ms",
        ["maps", "transposed", "constants", "products"].map(|name| format!("{name:>12}")).concat()
    );
    for (stage, row) in times.into_iter().chain([("total", total)]) {
        println!("{stage:16}{}", row.map(|time| format!("{:12.2}", time.as_secs_f64() * 1e3)).concat());
    }
}
