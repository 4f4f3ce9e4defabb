//! An owner of many accounts that has no attack in mind, and learns one.
//!
//! It rehearses on a venue of its own, where it knows who asks, and notes how that trader's place tends to lie among its
//! own accounts' places and outcomes. Then it scores each suspect of the real venue by what it has learnt. The target
//! asks in every slot, in the owner's book. The owner knows every quote, and how many others ask.

use qm_circuit::Circuit;
use qm_circuit::clear::{Loaded, evaluate};
use qm_market::plain::Accounts;
use qm_market::*;
use qm_matching::{Matching, Sealed, Seating, Shape};
use qm_primitives::Digest;
use rand::seq::index::sample;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use crate::anonymity::{BUY, REFERENCE, SELL, deal, offers, rich_accounts};
use crate::scene::{answers, empty_slot, opening_state, random_keys};
use crate::with_assets;

const REHEARSED: usize = 1_000;
const SLOTS: usize = 3_000;
/// There is one on each rung.
const MAKERS: usize = 32;
const SIGNS: usize = 4;
const VALUES: usize = 1 << 11;

/// How many orders a slot has. Honest traders make up what the owner cannot, in another book.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Load {
    /// No more than the peak, and none but the owner's and the target's.
    Fits,
    /// One more than the peak.
    Brink,
    /// All of the owner's accounts, and at least twice the peak.
    Flood,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Defence {
    Whole,
    /// The same, on the circuit in place of the plain matcher.
    Circuit,
    NoKeys,
    /// Everybody is admitted, to about as many seats as the peak fills. A single block runs out of lanes instead.
    NoCoins,
}

#[derive(Clone, Copy, Debug)]
struct Case {
    suspects: usize,
    peak: usize,
    spies: usize,
    load: Load,
    defence: Defence,
}

/// The first traders are the spies, and the last is the target.
struct Venue {
    case: Case,
    matching: Matching,
    circuit: Option<Circuit>,
    accounts: Accounts,
    seating: Seating,
    rng: ChaCha8Rng,
}

impl Venue {
    fn new(case: Case, seed: u64) -> Self {
        let shape = Shape::for_peak((case.spies + case.suspects) as u32, MAKERS as u16, 1, case.peak as u32).unwrap();
        let few = shape.admits.div_ceil(shape.blocks * shape.groups);
        let shape = match case.defence {
            Defence::NoKeys => Shape { key_bits: 0, ..shape },
            Defence::NoCoins if shape.blocks == 1 => Shape { admits: shape.traders, seats: shape.block, ..shape },
            Defence::NoCoins => Shape { admits: shape.traders, seats: few.min(shape.seats), ..shape },
            Defence::Whole | Defence::Circuit => shape,
        };
        let matching = with_assets(shape, 1);
        let circuit = (case.defence == Defence::Circuit).then(|| matching.circuit());
        let (accounts, seating) = (rich_accounts(&matching), Seating::opening(&shape));
        Self { case, matching, circuit, accounts, seating, rng: ChaCha8Rng::seed_from_u64(seed) }
    }

    /// How many spies ask, and how many honest traders beside the target.
    fn askers(&self) -> (usize, usize) {
        let Case { spies, peak, load, .. } = self.case;
        let all = match load {
            Load::Fits => spies.min(peak - 1),
            Load::Brink => peak,
            Load::Flood => spies.max(2 * peak),
        };
        (all.min(spies), all.saturating_sub(spies))
    }

    /// How many fills each maker offers: together enough for all, if the ladder allows it.
    fn fills(&self) -> usize {
        (self.askers().0.min(self.case.peak) + 1).div_ceil(MAKERS).min(self.matching.ladder().most_fills.into())
    }

    /// By place: the trader, and its outcome if it is a spy that asked.
    fn slot(&mut self) -> Vec<(usize, Option<Outcome>)> {
        let ((asking, others), fills, Case { spies, suspects, .. }) = (self.askers(), self.fills() as u8, self.case);
        let (matching, shape, rng) = (&self.matching, self.matching.shape(), &mut self.rng);
        let mut orders = vec![None; spies + suspects];
        // Those that sat closest together in the slot before.
        deal(&self.seating).into_iter().filter(|&it| it < spies).take(asking).for_each(|spy| orders[spy] = Some(BUY));
        sample(rng, suspects - 1, others).into_iter().for_each(|other| orders[spies + other] = Some(SELL));
        orders[spies + suspects - 1] = Some(BUY);

        let quotes = offers((0..MAKERS as u8).map(|rung| Quote { rung, fills }));
        let (references, lottery) = (ReferencePrices::from_iter([Some(REFERENCE)]), Digest(rng.random()));
        let (present, quoting) = (vec![true; orders.len()], [true; MAKERS]);
        let sealed = Sealed { present: &present, quoting: &quoting, lottery, ..empty_slot(&references, &self.seating) };
        let seating = self.seating.next(shape, &lottery, &[]);
        let outcomes = if let Some(circuit) = &self.circuit {
            let prices = matching.price_list(&references);
            let mut input =
                Vec::from_iter(orders.iter().flat_map(|&order| matching.packet(order, &prices, rng.random())));
            input.extend(quotes.iter().flat_map(|quotes| matching.encode_quotes(quotes)));
            let (public, state) = (matching.public_inputs(&sealed).unwrap(), opening_state(matching, &self.accounts));
            let mut dice = Loaded { rng: ChaCha8Rng::from_rng(rng), ones: 0.5 };
            let words = evaluate(circuit, public, &input, &state, &mut dice).outcomes;
            Vec::from_iter((0..spies).map(|spy| matching.read_outcome(&words[matching.outcome_range(spy)]).unwrap().0))
        } else {
            let (quotes, keys) = (Vec::from_iter(quotes.into_iter().map(Some)), random_keys(shape, rng));
            let answers = answers(matching, &sealed, &quotes, &keys, &mut self.accounts, |it| orders[it.0 as usize]);
            self.seating = seating.clone();
            answers.outcomes
        };
        let told = |trader: usize| (trader < spies && orders[trader].is_some()).then(|| outcomes[trader]);
        deal(&seating).into_iter().map(|trader| (trader, told(trader))).collect()
    }

    /// Plays a slot, and gives each suspect's number and what its place looks like to the owner.
    fn signs(&mut self, mut note: impl FnMut(usize, [usize; SIGNS])) {
        let (places, shape, fills) = (self.slot(), self.matching.shape(), self.fills());
        let book = self.matching.limits().book_of(&BUY).unwrap();
        let references = ReferencePrices::from_iter([Some(REFERENCE)]);
        let prices = self.matching.ladder().prices(book, &references).unwrap().prices;
        let rung = |told: &Outcome| told.fill.and_then(|fill| prices.iter().position(|&price| price == fill.price));
        let told = |places: &[(usize, Option<Outcome>)]| Vec::from_iter(places.iter().filter_map(|(_, told)| *told));
        let served = |told: &[Outcome]| told.iter().filter(|it| it.status != Status::Busy).count();
        let all = told(&places);
        // The first rung of which the spies did not get every fill is the target's.
        let is_short = |&at: &usize| all.iter().filter(|it| rung(it) == Some(at)).count() < fills;
        let (taken, all_served) = ((0..MAKERS).find(is_short).unwrap_or(MAKERS), served(&all));
        let class = |told: Option<&Outcome>| match told {
            None => 0,
            Some(told) if told.status == Status::Busy => 1,
            Some(told) => (3 + rung(told).unwrap_or(MAKERS).cmp(&taken) as isize) as usize,
        };

        let (mut before, mut served_before) = (0, 0);
        for group in places.chunks((shape.block * shape.blocks) as usize) {
            let (in_group, group_start) = (served(&told(group)), served_before);
            for block in group.chunks(shape.block as usize) {
                let (own, first) = (told(block), before);
                let (in_block, block_start) = (served(&own), served_before);
                for &(trader, outcome) in block {
                    before += usize::from(outcome.is_some());
                    served_before += served(outcome.as_slice());
                    let Some(suspect) = trader.checked_sub(self.case.spies).filter(|&it| it < self.case.suspects)
                    else {
                        continue;
                    };
                    let (last, next) = (class(all[..before].last()), class(all.get(before)));
                    let neighbours = (last * 5 + next) * 4 + 2 * usize::from(before > first);
                    let is_full = |count: usize, room: u32| (room as usize - count).min(3);
                    let ends = |count: usize, since: usize| usize::from(served_before - since == count);
                    note(
                        suspect,
                        [
                            neighbours + usize::from(before < first + own.len()),
                            (served_before / fills).min(MAKERS) + MAKERS - taken,
                            ((is_full(in_block, shape.seats) * 2 + usize::from(in_block < own.len())) * 2
                                + ends(in_block, block_start))
                                * 2
                                + usize::from(before == first + own.len()),
                            (is_full(in_group, shape.group_lanes) * 2 + ends(in_group, group_start)) * 2
                                + usize::from(all_served < all.len()),
                        ],
                    );
                }
            }
        }
    }
}

/// How many suspects score as well as the target or better, itself included, and by how many standard deviations it
/// stands out.
fn attack(case: Case) -> (usize, f64) {
    let (target, mut rehearsal, mut venue) = (case.suspects - 1, Venue::new(case, 1), Venue::new(case, 2));
    let mut seen = vec![[[0.0f64; 2]; VALUES]; SIGNS];
    for _ in 0..REHEARSED {
        rehearsal.signs(|suspect, signs| {
            seen.iter_mut().zip(signs).for_each(|(seen, sign)| seen[sign][usize::from(suspect == target)] += 1.0);
        });
    }
    let weight = |[others, own]: [f64; 2]| ((own + 2.0) / (others / target as f64 + 2.0)).ln();
    let (weights, mut scores) = (Vec::from_iter(seen.iter().map(|seen| seen.map(weight))), vec![0.0; case.suspects]);
    for _ in 0..SLOTS {
        venue.signs(|suspect, signs| scores[suspect] += weights.iter().zip(signs).map(|(it, at)| it[at]).sum::<f64>());
    }
    let mean = scores[..target].iter().sum::<f64>() / target as f64;
    let spread = (scores[..target].iter().map(|score| (score - mean).powi(2)).sum::<f64>() / target as f64).sqrt();
    let (rank, lead) = (scores.iter().filter(|&&it| it >= scores[target]).count(), (scores[target] - mean) / spread);
    println!("{case:?}: rank {rank}, {lead:.1} deviations");
    (rank, lead)
}

/// Those of these cases in which the target is, or is not, named.
fn cases(suspects: usize, peak: usize, tried: &[(Load, Defence)], are_named: bool) -> Vec<Case> {
    let with = |spies| tried.iter().map(move |&(load, defence)| Case { suspects, peak, spies, load, defence });
    let all = Vec::from_iter([1, 300, 2_000].into_iter().flat_map(with));
    // By chance, one suspect of a hundred is the best guess, but it does not lead by so much.
    let is_as_asked = |&case: &Case| match attack(case) {
        (rank, lead) if are_named => lead > 4.0 || rank == 1 && lead > 3.0,
        (rank, _) => rank > 1,
    };
    all.into_par_iter().with_max_len(1).filter(is_as_asked).collect()
}

fn learns_nothing(suspects: usize, peak: usize) {
    let named = cases(suspects, peak, &[Load::Fits, Load::Brink, Load::Flood].map(|it| (it, Defence::Whole)), true);
    assert!(named.is_empty(), "named in {named:?}");
    // So it can learn, and it is the keys and the coins that stop it.
    let hidden = cases(suspects, peak, &[(Load::Fits, Defence::NoKeys), (Load::Brink, Defence::NoCoins)], false);
    // One account is `busy` too seldom beside the target to find it among thousands, even without the coins.
    let is_too_weak = |case: &Case| case.spies == 1 && case.defence == Defence::NoCoins && suspects > 100;
    assert!(hidden.iter().all(is_too_weak), "not named in {hidden:?}");
}

#[test]
fn an_owner_that_learns_names_nobody_among_100() {
    learns_nothing(100, 10);
}

#[test]
fn an_owner_that_learns_names_nobody_among_4000() {
    learns_nothing(4_000, 50);
}

#[test]
fn an_owner_that_learns_names_nobody_among_40000() {
    learns_nothing(40_000, 500);
}

#[test]
fn an_owner_that_learns_from_the_circuit_names_nobody_among_100() {
    let named = cases(100, 10, &[Load::Fits, Load::Brink].map(|it| (it, Defence::Circuit)), true);
    assert!(named.is_empty(), "named in {named:?}");
}
