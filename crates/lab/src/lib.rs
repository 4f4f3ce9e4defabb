//! Whole venues on one machine, to try, show, measure and attack. Only this uses the simulator and its adversaries.
//!
//! It is the program's feature `lab`, which the operators' program leaves out: see `scripts/dist`.

// They panic on a closed pipe or a full disk: see `output` in qm-home.
#![deny(clippy::print_stdout, clippy::print_stderr)]
#![allow(missing_docs, reason = "only the program uses this, and clap would show a command's comment as its help")]

mod capture;
mod client;
mod demo;
mod replay;
mod stage;
mod up;

use std::path::PathBuf;

use anyhow::Result;
use qm_home::folder::{Folder, Home};

#[derive(clap::Subcommand)]
pub enum Lab {
    /// Start a small venue, trade on it, and watch it outlast a node that pauses, one that lies and four that die
    Demo(demo::Demo),
    /// Run a whole venue on this machine, with simulated traders and makers, until Ctrl-C
    Up(up::Up),
    /// Run a workload on real processes, and write a record of what the clients saw
    Replay(replay::Replay),
    /// Tap and probe real traders' and makers' daemons, and try to tell orders from cover
    Capture(capture::Capture),
    /// One process of a staged venue, which its host may harm
    #[command(hide = true)]
    Perform { machine: PathBuf, member: stage::Member },
    /// A node that mints cash together with the other six, for a test
    #[command(hide = true)]
    Collude(Home),
    /// A node that sends wrong shares in every run, for a test
    #[command(hide = true)]
    Lie(Home),
    /// One trader of a capture
    #[command(hide = true)]
    Subject(Home),
}

impl Lab {
    /// Whether it keeps a log.
    pub fn is_service(&self) -> bool {
        matches!(self, Self::Perform { .. } | Self::Collude(_) | Self::Lie(_))
    }

    pub async fn run(self) -> Result<()> {
        match self {
            Self::Demo(demo) => demo.run().await,
            Self::Up(up) => up.run().await,
            Self::Replay(replay) => replay.run().await,
            Self::Capture(capture) => capture.run().await,
            Self::Perform { machine, member } => stage::perform(&machine, member).await,
            Self::Collude(home) => stage::collude(Folder(home.folder)).await,
            Self::Lie(home) => stage::lie(Folder(home.folder)).await,
            Self::Subject(home) => capture::trade(Folder(home.folder)).await,
        }
    }
}
