//! Choosing the cheapest shape that has room for every order that a slot admits.
//!
//! A cost is in words of a run, and counts a half for each word of the tape.
//!
//! The estimates here only guide the choice. The chosen shape goes into the genesis file, so nothing has to reproduce
//! this floating-point arithmetic.

use qm_market::{Ladder, Limits};

use crate::shape::{MAX_BLOCK, MAX_GROUP_LANES, MAX_LANES, MAX_PLACES, TOO_MANY_PLACES};
use crate::{Matching, Shape, ShapeError};

/// The chance, in one slot, that the orders that are admitted overflow some block. The same is allowed for the groups.
const OVERFLOW: f64 = 1.0 / (1u64 << 31) as f64;
/// A round takes about as long as opening this many words: 4 ms, against 130 ns.
const ROUND_WORDS: f64 = 30_000.0;
/// Three keys that are equal tell of the deal. With two digits of seven bits, any three are so once in 2^26 times.
const KEY_BITS: u8 = 7;
const STRETCH: u8 = 4;
/// So few lanes are never cheaper as two groups, as each group needs spare ones.
const SMALL_GROUP: u32 = 256;
const MOST_GROUPS: u32 = 16;
/// The most [work](qm_circuit::Cost::work), in microseconds, that each of a node's cores is given for each millisecond of
/// a slot. This and the next are the most that has been seen to keep up with two nodes down: see `journal/catching-up.md`.
const WORK_PER_MS: u128 = 230;
/// The most bytes of runs and makings that a node sends in a second, for each Mbit/s of its link. That is 42% of it.
const BYTES_PER_MBIT: u128 = 52_000;
/// What it sends for ten words of a run, and for ten of a tape.
const RUN_BYTES: u128 = 116;
const TAPE_BYTES: u128 = 47;
/// Slots' lengths are named in steps of so many milliseconds.
const SLOT_STEP_MS: u128 = 50;

/// The smallest of a venue's nodes.
#[derive(Clone, Copy, Debug)]
pub struct Machine {
    /// Its cores, which it shares with nothing else.
    pub cores: u8,
    /// What it can send to the other nodes in all, in Mbit/s.
    pub mbit: u32,
}

impl Machine {
    /// What the manual asks for. Only this has been measured, so others go by proportion.
    pub const USUAL: Self = Self { cores: 8, mbit: 2500 };
}

impl Matching {
    /// The shortest slot in which such machines keep up with this market.
    pub fn shortest_slot_ms(&self, Machine { cores, mbit }: Machine) -> u32 {
        let cost = self.circuit().cost();
        let to_compute = cost.work().as_micros().div_ceil(WORK_PER_MS * u128::from(cores.max(1)));
        let bytes = (RUN_BYTES * cost.run_words as u128 + TAPE_BYTES * cost.tape_words as u128) / 10;
        let to_send = (bytes * 1000).div_ceil(BYTES_PER_MBIT * u128::from(mbit.max(1)));
        to_compute.max(to_send).next_multiple_of(SLOT_STEP_MS).try_into().unwrap_or(u32::MAX)
    }
}

impl Shape {
    /// The cheapest shape that serves every order when `peak` traders send one in the same slot.
    pub fn for_peak(traders: u32, makers: u16, assets: u8, peak: u32) -> Result<Self, ShapeError> {
        if u64::from(traders) > MAX_PLACES {
            return Err(ShapeError::Size(TOO_MANY_PLACES));
        }
        let transfers = (traders / 8).clamp(2, 32);
        let peak = peak.min(traders).max(1);
        let benches = benches(makers);
        let with_groups = |groups: u32| {
            let mut shapes = Vec::new();
            for block in (0..=MAX_BLOCK.ilog2()).map(|bits| 1 << bits).filter(|&block| block / 2 < traders) {
                let blocks = traders.div_ceil(block).div_ceil(groups);
                let places = block * blocks * groups;
                let seats = room(block, f64::from(peak) / f64::from(places), blocks * groups).min(peak);
                let group_lanes = room(peak, 1.0 / f64::from(groups), groups);
                // Words reach many lanes more cheaply in tiles, which must fill the group.
                let group_lanes = group_lanes.next_multiple_of(if group_lanes > SMALL_GROUP { 4 } else { 1 });
                if group_lanes <= MAX_GROUP_LANES && groups * group_lanes <= MAX_LANES {
                    let (admits, key_bits, stretch) = (peak, KEY_BITS, STRETCH);
                    #[rustfmt::skip]
                    shapes.push(Self {
                        traders, makers, transfers, block, seats, blocks, groups, group_lanes, admits, key_bits, stretch, benches,
                    });
                }
            }
            shapes
        };
        let shape = (1..=peak.div_ceil(SMALL_GROUP).min(MOST_GROUPS))
            .flat_map(with_groups)
            .min_by_key(|shape| shape.seating_cost(assets) as u64);
        let shape = shape.ok_or(ShapeError::Size("there must be traders, and a peak that 6,000 lanes can serve"))?;
        shape.validate().map(|()| shape)
    }

    /// The same for these assets and their panels.
    pub fn for_limits(traders: u32, makers: u16, limits: &Limits, peak: u32) -> Result<Self, ShapeError> {
        let shape = Self::for_peak(traders, makers, limits.assets, peak)?;
        Ok(Self { benches: benches(limits.panel.unwrap_or(makers).min(makers)), ..shape })
    }

    /// The highest peak up to `most` whose [shortest slot](Matching::shortest_slot_ms) is within `slot_ms`, if any is.
    /// Work does not rise quite evenly with the peak, so one that is a little higher may do too.
    pub fn highest_peak(
        (traders, makers): (u32, u16),
        (limits, ladder): (&Limits, &Ladder),
        most: u32,
        (slot_ms, machine): (u32, Machine),
    ) -> Option<u32> {
        let fits = |&peak: &u32| {
            Self::for_limits(traders, makers, limits, peak)
                .and_then(|shape| Matching::new(shape, limits.clone(), ladder.clone()))
                .is_ok_and(|matching| matching.shortest_slot_ms(machine) <= slot_ms)
        };
        let peaks = Vec::from_iter(1..=most.min(traders).min(MAX_LANES));
        peaks[..peaks.partition_point(fits)].last().copied()
    }

    /// The part of the cost that depends on how orders reach lanes.
    fn seating_cost(&self, assets: u8) -> f64 {
        let (account, seats, lanes) = (f64::from(assets) + 2.0, f64::from(self.seats), f64::from(self.group_lanes));
        let place = 1.5 * account + 16.0 + 1.5 * seats;
        let choosing = if self.blocks > 1 { 130.0 + lanes * (1.1 + seats * (account + 16.0) / 400.0) } else { 0.0 };
        let block = seats * (3.0 * account + 6.0) + choosing;
        let lane = 2000.0 + 20.0 * account + 12.0 * f64::from(self.makers);
        let rounds = if self.all_blocks() > 1 { 1.0 } else { 0.0 };
        self.places() as f64 * place
            + self.all_blocks() as f64 * block
            + self.lanes() as f64 * lane
            + rounds * ROUND_WORDS
    }
}

/// A lane compares its rank with a pivot for each bench, and then reads one bench's quotes. A power of two leaves no place empty.
fn benches(makers: u16) -> u16 {
    1 << (u32::from(makers).next_power_of_two().ilog2().saturating_sub(1) / 2)
}

/// The room that each of `count` bins needs, if each of `tries` falls in it with this chance. A deal is no worse.
fn room(tries: u32, chance: f64, count: u32) -> u32 {
    if chance >= 1.0 {
        return tries;
    }
    // The weights are kept as logarithms, since they span too much for a float.
    let (mut log, mut tail) = (f64::from(tries) * chance.ln(), 0.0);
    for room in (1..=tries).rev() {
        tail += log.exp();
        if tail * f64::from(count) > OVERFLOW {
            return room;
        }
        log += (f64::from(room) / f64::from(tries - room + 1) * (1.0 - chance) / chance).ln();
    }
    1
}
