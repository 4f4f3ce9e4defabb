//! The ledger as it stands now, for a command that acts on it. Every block is checked from the genesis file.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use qm_ledger::{Ledger, Rejection};
use qm_market::Account;
use qm_net::{Meter, Shell};
use qm_primitives::{Digest, Time, VerifyingKey};
use qm_protocol::{Transaction, Venue};
use tokio::time::Instant;

use crate::folder::Via;
use crate::observer::{Note, start_observer_at_checkpoint};
use crate::status_line::StatusLine;

/// Blocks come several times a second. A command that gets none for this long says so.
const STALL: Duration = Duration::from_secs(15);
const SHOW_EVERY: Duration = Duration::from_millis(100);

/// Follows the validators.
pub struct Reader {
    /// After the last block that has been read.
    pub ledger: Ledger,
    /// The validators had no new block.
    pub is_stalled: bool,
    observer: Shell<Note>,
}

impl Reader {
    /// Has read nothing yet.
    pub fn start(venue: &Arc<Venue>, via: Via, meter: &Meter) -> Result<Self> {
        let observer = start_observer_at_checkpoint(venue, via, meter)?;
        Ok(Self { ledger: Ledger::new(venue.clone()), is_stalled: false, observer })
    }

    /// Reads up to a block that was made after this call, so it has all that any earlier command saw.
    pub async fn connect(venue: &Arc<Venue>, via: Via) -> Result<Self> {
        let reader = Self::connect_even_if_stalled(venue, via).await?;
        reader.check_moving().map(|()| reader)
    }

    /// The same, or as far as the validators have got.
    pub async fn connect_even_if_stalled(venue: &Arc<Venue>, via: Via) -> Result<Self> {
        let (mut reader, began) = (Self::start(venue, via, &Meter::default())?, Time::now());
        let is_new = |it: &Ledger| it.time() >= began;
        reader
            .watch(|it, _| is_new(it).then_some(()).ok_or(format!("reading the ledger: block {}", it.height())))
            .await?;
        let addresses = Vec::from_iter(venue.genesis.validators.iter().map(|it| it.address.as_str())).join(", ");
        ensure!(
            reader.ledger.height() > 0,
            "no validator sent a block. Check that {} of {addresses} are running this release and genesis file, and can be reached",
            venue.quorum()
        );
        Ok(reader)
    }

    /// The account that has this identity key.
    pub fn account_of(&self, key: &VerifyingKey) -> Option<Account> {
        self.ledger.accounts().find(|(_, keys)| keys.identity == *key).map(|(account, _)| account)
    }

    /// Has a transaction sent until the ledger answers for it, as [`Reader::step`] will tell.
    pub async fn send(&self, transaction: Transaction) -> Result<()> {
        Ok(self.observer.notes().send(Note::Submit(Box::new(transaction))).await?)
    }

    /// Takes in a block, or gives the ledger's answer to a transaction. It is safe to cancel.
    pub async fn step(&mut self) -> Result<Option<(Digest, Option<Rejection>)>> {
        match self.observer.report().await? {
            Note::Block(followed) => self.ledger = followed.1,
            Note::Ended(id, rejection) => return Ok(Some((id, rejection))),
            _ => {}
        }
        Ok(None)
    }

    /// Sees a transaction applied, and gives the height of its block.
    pub async fn submit(&mut self, transaction: Transaction) -> Result<u64> {
        self.send(transaction).await?;
        let answer = self.watch(|_, ended| ended.ok_or("waiting for the ledger to take it".into())).await?;
        match answer.context("the ledger has stalled. It may still take this when it goes on")? {
            Some(rejection) => Err(rejection.into()),
            None => Ok(self.ledger.height()),
        }
    }

    /// Reads blocks until `known` gives a value. Its errors are shown as progress.
    pub async fn until<T>(&mut self, known: impl Fn(&Ledger) -> Result<T, String>) -> Result<T> {
        let found = self.watch(|ledger, _| known(ledger)).await?;
        found.context("the ledger has stalled. What it has taken stands, and is carried out when it goes on")
    }

    /// Gives nothing if the ledger stalls. `known` is also given any answer to a transaction.
    async fn watch<T>(
        &mut self,
        known: impl Fn(&Ledger, Option<Option<Rejection>>) -> Result<T, String>,
    ) -> Result<Option<T>> {
        let (mut status, mut heard, mut answer) = (StatusLine::default(), Instant::now(), None);
        loop {
            match known(&self.ledger, answer.take()) {
                Ok(it) => return Ok(Some(it)),
                Err(awaited) => status.show(&awaited),
            }
            if let Ok(ended) = tokio::time::timeout(SHOW_EVERY, self.step()).await {
                (heard, answer) = (Instant::now(), ended?.map(|(_, rejection)| rejection));
            }
            self.is_stalled = heard.elapsed() > STALL;
            if self.is_stalled {
                return Ok(None);
            }
        }
    }

    fn check_moving(&self) -> Result<()> {
        let (height, quorum) = (self.ledger.height(), self.ledger.venue().quorum());
        ensure!(
            !self.is_stalled,
            "the ledger has stalled at block {height}: it needs {quorum} validators to be running"
        );
        Ok(())
    }
}
