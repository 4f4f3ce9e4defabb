//! An owner that has all the makers as well as many traders, and so sees just who was served beside the target.
//!
//! The target asks in every slot, for a size of its own. There are 100 suspects.
//! `QUILLMARK_SUSPECTS=40000` runs the tests at another size, and `--nocapture` shows the figures.

use qm_market::plain::Accounts;
use qm_market::*;
use qm_matching::{Answers, Matching, Sealed, Seating, Shape};
use qm_primitives::Digest;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::anonymity::{BUY, REFERENCE, deal, offers, rich_accounts};
use crate::scene::{answers, empty_slot, random_keys};
use crate::with_assets;

const SLOTS: usize = 3_000;
/// There is one on each rung.
const MAKERS: usize = 32;
const WANTED: Order = Order { size: Lots(10), ..BUY };

/// The first traders are the spies, and the last is the target.
struct Venue {
    matching: Matching,
    spies: usize,
    accounts: Accounts,
    seating: Seating,
    present: Vec<bool>,
    rng: ChaCha8Rng,
}

fn suspects() -> usize {
    std::env::var("QUILLMARK_SUSPECTS").map_or(100, |count| count.parse().unwrap())
}

impl Venue {
    fn new(suspects: usize, spies: usize, key_bits: Option<u8>, seed: u64) -> Self {
        let shape = Shape::for_peak((spies + suspects) as u32, MAKERS as u16, 1, (suspects as u32 / 80).max(10));
        let shape = shape.map(|shape| Shape { key_bits: key_bits.unwrap_or(shape.key_bits), ..shape }).unwrap();
        let (matching, seating, present) =
            (with_assets(shape, 1), Seating::opening(&shape), vec![true; spies + suspects]);
        let (accounts, rng) = (rich_accounts(&matching), ChaCha8Rng::seed_from_u64(seed));
        Self { matching, spies, accounts, seating, present, rng }
    }

    fn target(&self) -> usize {
        self.present.len() - 1
    }

    fn play(&mut self, lottery: Digest, fills: usize, asks: impl Fn(usize) -> bool) -> Answers {
        let (shape, target) = (*self.matching.shape(), self.target());
        let quotes = offers((0..MAKERS as u8).map(|rung| Quote { rung, fills: fills as u8 }));
        let (quotes, keys) = (Vec::from_iter(quotes.into_iter().map(Some)), random_keys(&shape, &mut self.rng));
        let (references, present) = (ReferencePrices::from_iter([Some(REFERENCE)]), &self.present);
        let sealed = Sealed { present, quoting: &[true; MAKERS], lottery, ..empty_slot(&references, &self.seating) };
        let order_of =
            |TraderId(id)| if id as usize == target { Some(WANTED) } else { asks(id as usize).then_some(BUY) };
        let answers = answers(&self.matching, &sealed, &quotes, &keys, &mut self.accounts, order_of);
        self.seating = self.seating.next(&shape, &lottery, &[]);
        answers
    }

    /// By how many standard deviations the target stands out, and how many suspects score as well, itself included.
    fn standing(&self, scores: &[f64]) -> (f64, usize) {
        let (others, own) = (&scores[self.spies..self.target()], scores[self.target()]);
        let mean = others.iter().sum::<f64>() / others.len() as f64;
        let spread = (others.iter().map(|score| (score - mean).powi(2)).sum::<f64>() / others.len() as f64).sqrt();
        ((own - mean) / spread.max(f64::EPSILON), 1 + others.iter().filter(|&&score| score >= own).count())
    }
}

/// By chance, one suspect of a hundred is the best guess, but it does not lead by so much.
fn is_named(&(lead, rank): &(f64, usize)) -> bool {
    rank == 1 && lead > 3.0
}

/// The evidence for a place that has the first `earlier` of these spies before it in the deal. Each is given by how many
/// rungs after the target it was served.
///
/// Of two equal keys, the earlier might go first. Of three, the latest does not go in the middle.
fn weigh(near: &[i32], earlier: usize) -> [f64; 2] {
    let pairs = near.iter().enumerate().map(|(at, rung)| rung.signum() * if at < earlier { -1 } else { 1 });
    let mut triples = 0;
    for (second, first) in (0..near.len()).flat_map(|second| (0..second).map(move |first| (second, first))) {
        let (latest, others) =
            if second < earlier { (0, [near[first], near[second]]) } else { (near[second], [near[first], 0]) };
        let mut rungs = [latest, others[0], others[1]];
        rungs.sort_unstable();
        let (in_the_middle, span) =
            (rungs.iter().filter(|&&rung| rung == rungs[1]).count() as i32, rungs[2] - rungs[0]);
        triples += i32::from(span <= 2) * (2 - 6 * i32::from(latest == rungs[1]) / in_the_middle);
    }
    [pairs.sum::<i32>(), triples].map(f64::from)
}

/// The target's standing by pairs, and by triples. Either all the spies ask, or few enough to have a rung each.
fn by_ties(suspects: usize, spies: usize, all_ask: bool, key_bits: Option<u8>) -> [(f64, usize); 2] {
    let mut venue = Venue::new(suspects, spies, key_bits, (suspects + spies) as u64);
    let (peak, book) = (venue.matching.shape().admits as usize, Book::from_index(0));
    let asking = if all_ask { spies } else { spies.min(peak - 1).min(MAKERS - 1) };
    let fills = (asking + 1).min(peak).div_ceil(MAKERS).min(venue.matching.ladder().most_fills.into());
    let prices = venue.matching.ladder().prices(book, &ReferencePrices::from_iter([Some(REFERENCE)])).unwrap().prices;
    let mut scores = [(); 2].map(|()| vec![0.0; deal(&venue.seating).len()]);
    for _ in 0..SLOTS {
        let lottery = Digest(venue.rng.random());
        let Answers { outcomes, reports, .. } = venue.play(lottery, fills, |trader| trader < asking);
        let has_target = |report: &qm_matching::MakersOutcome| {
            report.cleared.lines.iter().any(|(line, _)| line.lots.0 >= WANTED.size.0)
        };
        let Some(own) = reports.iter().position(has_target) else { continue };
        let beside = |trader: usize| {
            let fill = outcomes[..asking].get(trader)?.fill?;
            Some(prices.iter().position(|&price| price == fill.price)? as i32 - own as i32).filter(|by| by.abs() <= 2)
        };
        let places = deal(&venue.seating);
        let near = Vec::from_iter(places.iter().filter_map(|&trader| beside(trader)));
        let (mut earlier, mut evidence) = (0, weigh(&near, 0));
        for trader in places {
            if beside(trader).is_some() {
                earlier += 1;
                evidence = weigh(&near, earlier);
            }
            scores.iter_mut().zip(evidence).for_each(|(scores, evidence)| scores[trader] += evidence);
        }
    }
    let standings = scores.map(|scores| venue.standing(&scores));
    println!("ties: {suspects} suspects, {asking} of {spies} spies, digits of {key_bits:?} bits: {standings:.1?}");
    standings
}

#[test]
fn those_who_are_served_beside_a_trader_do_not_name_it() {
    let suspects = suspects();
    for (spies, all_ask) in [(1, true), (300, false), (300, true), (2_000, false), (2_000, true)] {
        assert!(!by_ties(suspects, spies, all_ask, None).iter().any(is_named), "{spies} spies name it");
    }
}

#[test]
fn those_who_are_served_beside_a_trader_name_it_without_keys_or_with_short_ones() {
    let suspects = suspects();
    for spies in [1, 300, 2_000] {
        assert!(is_named(&by_ties(suspects, spies, false, Some(0))[0]), "{spies} spies");
        assert!(spies == 1 || is_named(&by_ties(suspects, spies, false, Some(2))[1]), "{spies} spies");
    }
}

/// The owner asks for just all the seats of some blocks. It is `busy` there if the target sits there too.
fn by_seats(suspects: usize, spies: usize, knows_lottery: bool) -> (f64, usize) {
    let (mut venue, mut last) = (Venue::new(suspects, spies, None, 1), Digest::default());
    let (shape, mut scores) = (*venue.matching.shape(), vec![0.0; deal(&venue.seating).len()]);
    let (block, seats) = (shape.block as usize, shape.seats as usize);
    for _ in 0..SLOTS {
        let lottery = Digest(venue.rng.random());
        let expected = deal(&venue.seating.next(&shape, if knows_lottery { &lottery } else { &last }, &[]));
        let own = |block: &[usize]| Vec::from_iter(block.iter().rev().copied().filter(|&it| it < spies).take(seats));
        let mut blocks = Vec::from_iter(expected.chunks(block).map(own));
        blocks.sort_by_key(|own| seats - own.len());
        let mut asks = vec![false; scores.len()];
        blocks.concat().into_iter().take(shape.admits as usize - 1).for_each(|spy| asks[spy] = true);
        let outcomes = venue.play(lottery, 1, |trader| asks[trader]).outcomes;
        for block in deal(&venue.seating).chunks(block) {
            let is_busy = block.iter().any(|&it| it < spies && outcomes[it].status == Status::Busy);
            block.iter().for_each(|&trader| scores[trader] += f64::from(is_busy));
        }
        last = lottery;
    }
    let standing = venue.standing(&scores);
    println!(
        "seats: {suspects} suspects, {spies} spies, {seats} seats, told the lottery {knows_lottery}: {standing:.1?}"
    );
    standing
}

/// Why no node may show its part of a lottery before the seal is final.
#[test]
fn an_owner_can_fill_a_blocks_seats_only_if_it_knows_the_lottery_ahead() {
    assert!(is_named(&by_seats(100, 2_000, true)));
    assert!([1, 300, 2_000].iter().all(|&spies| !is_named(&by_seats(suspects(), spies, false))));
}

/// How many slots it takes one maker that sees the target's fills, if every trader misses one slot in so many.
fn by_absences(suspects: usize, one_in: u32, seed: u64) -> Option<usize> {
    let mut venue = Venue::new(suspects, 0, None, seed);
    let mut left = Vec::from_iter(0..suspects);
    (1..=SLOTS).find(|_| {
        let (lottery, rng) = (Digest(venue.rng.random()), &mut venue.rng);
        venue.present.fill_with(|| !rng.random_ratio(1, one_in));
        let has_traded = !venue.play(lottery, 1, |_| false).reports[0].cleared.lines.is_empty();
        left.retain(|&trader| venue.present[trader] == has_traded);
        left == [venue.target()]
    })
}

/// Nobody drops a packet on purpose, and the ledger says whose each slot has.
#[test]
#[should_panic(expected = "it is named")]
fn a_trader_that_keeps_asking_is_not_named_by_the_slots_that_it_happens_to_miss() {
    let suspects = suspects();
    assert_eq!(by_absences(suspects, u32::MAX, 0), None, "nobody is absent");
    let slots = Vec::from_iter((0..9).map(|seed| by_absences(suspects, 1_000, seed)));
    assert!(slots.iter().all(Option::is_none), "it is named, after these many slots: {slots:?}");
}

/// Opening balances and deposits are public, and a maker is told the lots of its fills.
#[test]
#[should_panic(expected = "it is named")]
fn a_fill_does_not_name_the_only_trader_that_could_afford_it() {
    let suspects = suspects();
    let left = |others_cash: u64| {
        let mut venue = Venue::new(suspects, 0, None, 0);
        venue.accounts.traders[..suspects - 1].fill(Balances { cash: others_cash, ..Balances::default() });
        let public = venue.accounts.traders.clone();
        let lots = venue.play(Digest::default(), 1, |_| false).reports[0].cleared.lines[0].0.lots;
        let least = u64::from(lots.0) * u64::from(REFERENCE.0) * 9 / 10;
        Vec::from_iter((0..suspects).filter(|&trader| public[trader].cash >= least))
    };
    assert_eq!(left(WANTED.needs().1).len(), suspects, "all can afford it");
    assert_ne!(left(WANTED.needs().1 / 2), [suspects - 1], "it is named, in one slot");
}
