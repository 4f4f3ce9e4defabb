//! `quillmark demo`: the venue's promises, each tried on real processes.
//!
//! Nothing is timed by guesswork. Each act waits until the ledger, the trader's client or an auditor has shown that the
//! thing happened, and the command fails if one does not.

mod acts;
mod audience;

use std::path::PathBuf;
use std::time::Instant;

use anyhow::Result;
use qm_home::output::tell;

use self::audience::Audience;
use crate::stage::{MarketSize, Staging};
use crate::up::{LocalVenue, local_slot_ms};

/// Small enough for all of a venue's processes to share two cores. The others send only cover, so that a slot without
/// the user's order is truly idle.
const SIZE: MarketSize = MarketSize { traders: 31, makers: 3, assets: 2, rate: 0 };
/// Enough for the whole story. On a busy machine the nodes make stock more slowly than they use it, and in the last act
/// they can make none.
const STOCK: u32 = 24;

#[derive(clap::Args)]
pub struct Demo {
    /// The length of a slot, in milliseconds [default: 1000, or 2000 with fewer than four cores]
    #[arg(long, value_parser = clap::value_parser!(u32).range(500..))]
    slot_ms: Option<u32>,
    /// Keep the processes' folders, with their logs and the evidence, here [default: a temporary folder]
    #[arg(long)]
    dir: Option<PathBuf>,
}

impl Demo {
    pub async fn run(self) -> Result<()> {
        let (began, slot_ms) = (Instant::now(), self.slot_ms.unwrap_or_else(local_slot_ms));
        let staging = Staging { stock: Some(STOCK), count_traffic: true, ..Staging::with_slots_of(slot_ms) };
        let (local, trader) = LocalVenue::start(SIZE, staging, self.dir.as_deref())?;
        tell!(
            "Started 7 nodes, 4 validators and 2 relays, each its own process, with {} makers and {} other traders.",
            SIZE.makers,
            SIZE.traders
        );
        let mut audience = Audience::arrive(local, trader).await?;
        tell!("The nodes have made their keys, and the venue is open. You are trader {}.", audience.trader);

        tell!("\n1. An order fills");
        let slot = acts::fill(&mut audience).await?;
        acts::show_both_sides(&mut audience, slot).await?;
        tell!("\n2. The traffic is the same as when idle");
        acts::compare_traffic(&mut audience, slot).await?;
        tell!("\n3. The proof verifies");
        acts::check_proof(&mut audience, slot).await?;
        tell!("\n4. A node pauses for three seconds, and keeps its bond");
        acts::pause(&mut audience).await?;
        tell!("\n5. A node lies, and loses its bond");
        acts::lie(&mut audience).await?;
        tell!("\n6. Four nodes die, and an order still fills");
        acts::kill_four(&mut audience).await?;

        let seconds = began.elapsed().as_secs();
        tell!("\nAll six happened, in {seconds} s. To trade on such a venue yourself, run `quillmark up`.");
        Ok(())
    }
}
