//! Choosing the cheapest shape that rarely turns an order away.
//!
//! A cost is in words of a run, and counts a half for each word of the tape.
//!
//! The estimates here only guide the choice. The chosen shape goes into the genesis file, so nothing has to reproduce
//! this floating-point arithmetic.

use qm_circuit::gadgets::Packed;
use qm_market::BOOKS_PER_ASSET;

use crate::shape::{MAX_BLOCK, MAX_GROUP_LANES, MAX_LANES, MAX_PLACES, TOO_MANY_PLACES};
use crate::{Shape, ShapeError};

/// A little under the promised half of a percent.
const BUSY_TARGET: f64 = 0.0045;
/// A round takes about as long as opening this many words: 4 ms, against 130 ns.
const ROUND_WORDS: f64 = 30_000.0;
/// The cost of comparing a limit with one pivot.
const PIVOT_WORDS: f64 = 58.0;
/// The rounds from a lane's book to its reach. With few steps, the funds are slower than the search.
const ROUNDS_BY_STEPS: [f64; 3] = [10.0, 10.0, 12.0];

impl Shape {
    /// The cheapest shape in which under 0.5% of orders are `busy` when `peak` traders send one in the same slot.
    pub fn for_peak(traders: u32, makers: u16, assets: u8, peak: u32) -> Result<Self, ShapeError> {
        if u64::from(traders) > MAX_PLACES {
            return Err(ShapeError::Size(TOO_MANY_PLACES));
        }
        let transfers = (traders / 8).clamp(2, 32);
        let (peak, mut best) = (peak.min(traders).max(1), None::<(f64, Self)>);
        for block in (0..=MAX_BLOCK.ilog2()).map(|bits| 1 << bits).filter(|&block| block / 2 < traders) {
            for groups in 1..=traders.div_ceil(block).min(64) {
                let blocks = traders.div_ceil(block).div_ceil(groups);
                let places = f64::from(block) * f64::from(blocks) * f64::from(groups);
                let (in_block, in_group) = (overflows(places, peak, block), overflows(places, peak, block * blocks));
                for seats in (1..in_block.len()).filter(|&seats| in_block[seats] < BUSY_TARGET).take(2) {
                    let lanes = (1..in_group.len()).find(|&lanes| in_block[seats] + in_group[lanes] < BUSY_TARGET);
                    let Some(group_lanes) = lanes.map(|lanes| lanes as u32) else { continue };
                    if group_lanes > MAX_GROUP_LANES || groups * group_lanes > MAX_LANES {
                        continue;
                    }
                    let (seats, chunks, radices) = (seats as u32, 1, [1; 3]);
                    let shape =
                        Self { traders, makers, transfers, block, seats, blocks, groups, group_lanes, chunks, radices };
                    let cost = shape.seating_cost(assets);
                    best = best.filter(|(least, _)| *least <= cost).or(Some((cost, shape)));
                }
            }
        }
        let (_, shape) =
            best.ok_or(ShapeError::Size("there must be traders, and a peak that 6,000 lanes can serve"))?;
        let shape = shape.with_best_search(assets);
        shape.validate().map(|()| shape)
    }

    /// At most this share of orders is `busy` when `orders` traders send one.
    pub fn busy_share(&self, orders: u32) -> f64 {
        let orders = orders.min(self.traders).max(1);
        let share = |size, room: u32| overflows(self.places() as f64, orders, size).get(room as usize).copied();
        share(self.block, self.seats).unwrap_or(0.0) + share(self.block * self.blocks, self.group_lanes).unwrap_or(0.0)
    }

    /// The part of the cost that depends on how orders reach lanes.
    fn seating_cost(&self, assets: u8) -> f64 {
        let (account, seats, lanes) = (f64::from(assets) + 2.0, f64::from(self.seats), f64::from(self.group_lanes));
        let counting = if self.block > 8 { 2.5 * seats / 8.0 + f64::from(self.block - 8) / 32.0 } else { 0.0 };
        let place = 1.5 * account + 16.0 + 2.5 * seats + counting;
        let choosing = if self.blocks > 1 { 100.0 + lanes * (1.5 + seats * account / 100.0) } else { 0.0 };
        let block = seats * (4.0 * account + 6.0) + choosing;
        let lane = 1000.0 + 20.0 * account + 10.0 * f64::from(self.makers);
        let rounds = if self.blocks > 1 || self.block > 8 { 2.0 } else { 0.0 };
        self.places() as f64 * place
            + self.all_blocks() as f64 * block
            + self.lanes() as f64 * lane
            + rounds * ROUND_WORDS
    }

    /// The part that depends on the radices and the chunks.
    fn searching_cost(&self, assets: u8) -> f64 {
        let (steps, lanes, chunks) = (self.steps(), self.lanes() as f64, f64::from(self.chunks));
        let (width, stretches, stretch) = (self.width() as f64, self.stretches() as f64, self.stretch() as f64);
        let (pivots, rank_row) = (steps.iter().map(|radix| radix - 1).sum::<usize>(), self.part() as f64 * stretch);
        let narrowing = if steps.len() > 2 { 1.5 * width / steps[0] as f64 } else { 0.0 };
        let (coarse, fine) = self.ticket_packings();
        let tickets = |packed: Packed, count: f64| {
            let words = (count / packed.per_word() as f64).ceil();
            (words, words * (17.0 + packed.per_word() as f64 * (1.0 + 1.4 * packed.bits as f64)))
        };
        let (coarse, fine) = (tickets(coarse, stretches), tickets(fine, stretch - 1.0));
        let rows = 1.4 * width + 4.5 * rank_row + narrowing + stretches * (3.0 + 1.5 * fine.0) + 6.0 * stretch;
        let lane = pivots as f64 * PIVOT_WORDS + coarse.1 + fine.1 + rows;
        let ranking = chunks * (BOOKS_PER_ASSET * usize::from(assets)) as f64 * rank_row + 0.6 * lanes * lanes / chunks;
        lanes * lane + 1.5 * ranking + ROUNDS_BY_STEPS[steps.len() - 1] * ROUND_WORDS
    }

    fn with_best_search(self, assets: u8) -> Self {
        let least = self.makers.saturating_add(1);
        let radices = (1..=16).flat_map(|a: u16| (1..=a).map(move |b| [a, b, least.div_ceil(a * b).max(2)]));
        let chunks = 1..=self.lanes().min(16) as u32;
        let shapes = radices.flat_map(|radices| chunks.clone().map(move |chunks| Self { radices, chunks, ..self }));
        shapes.filter(|it| it.validate().is_ok()).min_by_key(|it| it.searching_cost(assets) as u64).unwrap_or(self)
    }
}

/// By room: the share of orders that find none left, among `size` of the `places`, when `orders` are dealt at random.
fn overflows(places: f64, orders: u32, size: u32) -> Vec<f64> {
    let (most, orders, size) = (orders.min(size) as usize, f64::from(orders), f64::from(size));
    let least = (orders + size - places).max(0.0) as usize;
    // The count is hypergeometric. Its weights are kept as logarithms, since they span too much for a float.
    let mut logs = vec![f64::NEG_INFINITY; most + 1];
    logs[least] = 0.0;
    for count in least..most {
        let k = count as f64;
        logs[count + 1] =
            logs[count] + ((orders - k) * (size - k) / ((k + 1.0) * (places - orders - size + k + 1.0))).ln();
    }
    let peak = logs.iter().copied().fold(0.0, f64::max);
    let (mut excess, mut above) = (vec![0.0; most + 1], 0.0);
    for room in (0..most).rev() {
        above += (logs[room + 1] - peak).exp();
        excess[room] = excess[room + 1] + above;
    }
    excess.iter().map(|over| over / excess[0]).collect()
}
