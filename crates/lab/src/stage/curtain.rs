//! How the machines of a split replay agree that it is over.
//!
//! Only the recorder's machine can know that, so it listens, and once the timed slots have passed every other machine
//! asks it, again and again, whether it may leave. In asking it says whether its clients are still playing. Nobody is
//! let go while anyone needs the servers. Nothing else passes this way, and either end may be restarted at any time.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::time::timeout;

const ASK_EVERY: Duration = Duration::from_millis(200);
/// For one question and its answer.
const CALL_PATIENCE: Duration = Duration::from_secs(2);

/// One machine's place among the others. Machines are numbered by their lines in the hosts file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Company {
    /// Where the recorder's machine listens.
    pub address: String,
    /// This machine.
    pub machine: u32,
    /// All but the recorder's.
    pub others: BTreeSet<u32>,
    /// Those of them that have traders or makers.
    pub players: BTreeSet<u32>,
}

/// What the recorder's machine knows.
#[derive(Default)]
struct Roll {
    playing: BTreeSet<u32>,
    /// Those that have not been let go.
    present: BTreeSet<u32>,
    is_over: bool,
}

/// The recorder's end.
pub struct Curtain(Arc<watch::Sender<Roll>>);

impl Curtain {
    /// Starts to answer. A machine that is alone has no company, and does not listen.
    pub async fn raise(company: Option<&Company>) -> Result<Self> {
        let Some(Company { address, others, players, .. }) = company else { return Ok(Self(Arc::default())) };
        let listener = TcpListener::bind(address).await.with_context(|| format!("cannot listen on {address}"))?;
        let roll = Roll { playing: players.clone(), present: others.clone(), is_over: false };
        let roll = Arc::new(watch::Sender::new(roll));
        let shared = roll.clone();
        tokio::spawn(async move {
            loop {
                match listener.accept().await {
                    Ok((call, _)) => drop(tokio::spawn(timeout(CALL_PATIENCE, answer(call, shared.clone())))),
                    Err(_) => tokio::time::sleep(ASK_EVERY).await,
                }
            }
        });
        Ok(Self(roll))
    }

    /// A machine whose clients have not finished.
    pub fn playing(&self) -> Option<u32> {
        self.0.borrow().playing.first().copied()
    }

    /// Lets everyone go, and returns once all have heard.
    pub async fn lower(&self) {
        self.0.send_modify(|roll| roll.is_over = true);
        // It fails only without a sender.
        let _ = self.0.subscribe().wait_for(|roll| roll.present.is_empty()).await;
    }
}

async fn answer(mut call: TcpStream, roll: Arc<watch::Sender<Roll>>) -> io::Result<()> {
    let (machine, is_playing) = (call.read_u32().await?, call.read_u8().await? != 0);
    roll.send_if_modified(|roll| !is_playing && roll.playing.remove(&machine));
    let is_over = roll.borrow().is_over;
    call.write_u8(is_over.into()).await?;
    // The caller says that it has heard, as it has nobody to ask once this machine has gone.
    call.read_u8().await?;
    roll.send_if_modified(|roll| is_over && roll.present.remove(&machine));
    Ok(())
}

impl Company {
    /// Waits a moment, and asks whether the run is over. No answer is a no.
    pub async fn may_leave(&self, is_playing: bool) -> bool {
        tokio::time::sleep(ASK_EVERY).await;
        let ask = async {
            let mut call = TcpStream::connect(&self.address).await?;
            call.write_all(&[&self.machine.to_be_bytes()[..], &[is_playing.into()]].concat()).await?;
            let is_over = call.read_u8().await? != 0;
            call.write_u8(0).await.map(|()| is_over)
        };
        matches!(timeout(CALL_PATIENCE, ask).await, Ok(Ok(true)))
    }
}
