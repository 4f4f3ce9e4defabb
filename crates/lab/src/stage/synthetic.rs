//! A made-up market, for a local venue that has no workload.

use std::f64::consts::TAU;

use qm_market::{Asset, BANDS, Balances, Book, Holding, Ladder, Limits, Lots, MakerId, Order, Price, Side, TraderId};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{Cue, Workload};

/// Prices come back to where they began, so the workload can be played over and over.
const CYCLE_SLOTS: u32 = 600;

/// The size of a made-up market.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct MarketSize {
    /// Simulated traders
    #[arg(long, default_value_t = 200, value_parser = clap::value_parser!(u32).range(2..=1_000_000))]
    pub traders: u32,
    /// Simulated makers
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u16).range(1..=1_000))]
    pub makers: u16,
    /// Assets
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u8).range(1..=128))]
    pub assets: u8,
    /// The simulated traders' real orders in a slot
    #[arg(long, default_value_t = 4)]
    pub rate: u32,
}

impl Workload {
    /// A market in which everybody is well off. `own_traders` more accounts are funded, and have no orders.
    pub fn synthetic(size: MarketSize, own_traders: u32) -> Self {
        let limits = Limits { assets: size.assets, ..Limits::default() };
        let rich = |accounts: u32| {
            let mut balances = Balances::default();
            for holding in Holding::all(size.assets) {
                balances.set(holding, holding.bound() / 4 / u64::from(accounts));
            }
            vec![balances; accounts as usize]
        };
        let mut rng = ChaCha8Rng::seed_from_u64(0);
        let ladder = Ladder::even(size.assets);
        let cues = (0..CYCLE_SLOTS).map(|slot| cue(size, &ladder, slot, &mut rng)).collect();
        Self {
            panels: Default::default(),
            limits,
            ladder,
            traders: rich(size.traders + own_traders),
            own_traders,
            own_makers: 0,
            makers: rich(size.makers.into()),
            cues,
            faults: vec![],
        }
    }
}

fn reference(asset: Asset, slot: u32) -> Price {
    let number = f64::from(asset.0) + 1.0;
    let swing = (TAU * number * f64::from(slot) / f64::from(CYCLE_SLOTS)).sin();
    Price(((7_500.0 + 2_500.0 * number) * (1.0 + swing / 200.0)) as u32)
}

fn cue(size: MarketSize, ladder: &Ladder, slot: u32, rng: &mut ChaCha8Rng) -> Cue {
    let assets = || (0..size.assets).map(Asset);
    let mut cue = Cue { references: assets().map(|asset| (asset, reference(asset, slot))).collect(), ..Cue::default() };
    for maker in (0..size.makers).filter(|&maker| slot == 0 || u32::from(maker) % 10 == slot % 10) {
        let rule = |asset| {
            let spread = rng.random_range(200..2_000);
            let quote = |kind: usize| {
                let book = Book { asset, ..Book::from_index(kind) };
                ladder.quote_at_spread(book, spread * (i32::from(book.band) + 1), [8, 4, 1, 0][kind % BANDS])
            };
            (asset, std::array::from_fn(quote))
        };
        cue.rules.insert(MakerId(maker), assets().map(rule).collect());
    }
    for _ in 0..size.rate {
        let (asset, side) = (Asset(rng.random_range(0..size.assets)), Side::BOTH[rng.random_range(0..2)]);
        let reference = reference(asset, slot);
        let slack = side.cost(Price(rng.random_range(0..reference.0 / 200)));
        let limit = Price((i64::from(reference.0) + slack) as u32);
        let order = Order { asset, side, size: Lots(rng.random_range(1..300)), limit };
        cue.orders.insert(TraderId(rng.random_range(0..size.traders)), order);
    }
    cue
}
