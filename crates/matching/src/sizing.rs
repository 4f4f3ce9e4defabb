//! Choosing the cheapest shape that rarely turns an order away.
//!
//! The estimates here only guide the choice. The chosen shape goes into the genesis file, so nothing has to reproduce
//! this floating-point arithmetic.

use qm_market::BOOKS_PER_ASSET;

use crate::shape::{MAX_BLOCK, MAX_GROUP_LANES, MAX_LANES, MAX_PLACES, TOO_MANY_PLACES};
use crate::{Shape, ShapeError};

/// A little under the promised half of a percent.
const BUSY_TARGET: f64 = 0.0045;
/// A round takes about as long as opening this many words: 2.5 ms, at 8 bytes a word and 150 MB/s.
const ROUND_WORDS: f64 = 47_000.0;
/// The words for one pivot in both searches, counting a quarter for each word of the tape.
const PIVOT_WORDS: f64 = 78.0;
const ROUNDS_PER_STEP: f64 = 9.0;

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
                    let cost = shape.estimate(assets);
                    best = best.filter(|(least, _)| *least <= cost).or(Some((cost, shape)));
                }
            }
        }
        let (_, mut shape) =
            best.ok_or(ShapeError::Size("there must be traders, and a peak that 6,000 lanes can serve"))?;
        shape.radices = shape.best_radices();
        // Chunks cost a table of counts each, and save on the pairs of lanes that are compared.
        let table = BOOKS_PER_ASSET * usize::from(assets.max(1)) * shape.width().max(1);
        let lanes = shape.lanes();
        shape.chunks =
            (1..=lanes).min_by_key(|chunks| chunks * table + lanes * lanes * 5 / 8 / chunks).unwrap_or(1) as u32;
        shape.validate().map(|()| shape)
    }

    /// At most this share of orders is `busy` when `orders` traders send one.
    pub fn busy_share(&self, orders: u32) -> f64 {
        let orders = orders.min(self.traders).max(1);
        let share = |size, room: u32| overflows(self.places() as f64, orders, size).get(room as usize).copied();
        share(self.block, self.seats).unwrap_or(0.0) + share(self.block * self.blocks, self.group_lanes).unwrap_or(0.0)
    }

    /// The part of a run's cost, in words, that depends on how orders reach lanes.
    fn estimate(&self, assets: u8) -> f64 {
        let (account, seats, lanes) = (f64::from(assets) + 2.0, f64::from(self.seats), f64::from(self.group_lanes));
        let scan_rounds = f64::from((self.block / 4).max(1).ilog2());
        let place = account + 11.0 + seats * (2.0 + scan_rounds / 8.0);
        let choosing = if self.blocks > 1 { 100.0 + lanes * (1.0 + seats * account / 100.0) } else { 0.0 };
        let block = 3.0 * seats * (account + 1.0) + choosing;
        let lane = 800.0 + 12.0 * account + 9.0 * f64::from(self.makers);
        let rounds = if self.blocks > 1 { scan_rounds.max(5.0) } else { scan_rounds.max(4.0) };
        self.places() as f64 * place
            + self.all_blocks() as f64 * block
            + self.lanes() as f64 * lane
            + rounds * ROUND_WORDS
    }

    fn best_radices(&self) -> [u16; 3] {
        let width = self.makers.saturating_add(1);
        let cost = |radices: &[u16; 3]| {
            let step =
                |&radix: &u16| f64::from(radix - 1) * PIVOT_WORDS * self.lanes() as f64 + ROUNDS_PER_STEP * ROUND_WORDS;
            let positions: f64 = radices.iter().map(|&radix| f64::from(radix)).product();
            (radices.iter().filter(|&&radix| radix > 1).map(step).sum::<f64>() + 6.0 * positions * self.lanes() as f64)
                as u64
        };
        let choices = (1..=32).flat_map(|a: u16| (a..=32).map(move |b| [a, b, width.div_ceil(a * b)]));
        choices.min_by_key(cost).unwrap_or([1, 1, width])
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
