//! The ledger as it stands now, for a command that acts on it. Every block is checked from the genesis file.

mod copies;
mod pace;
mod past;
mod search;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use qm_ledger::{Ledger, Rejection};
use qm_market::Account;
use qm_net::{Meter, Shell};
use qm_primitives::{Digest, VerifyingKey};
use qm_protocol::{Transaction, Venue};
use tokio::time::Instant;

pub use self::copies::{Disks, most_behind};
pub use self::past::Past;
pub use self::search::{End, Search};
use crate::folder::Via;
use crate::observer::{Note, start_observer_after};
use crate::status_line::StatusLine;

/// Blocks come several times a second. A command that gets none for this long says so.
const STALL: Duration = Duration::from_secs(15);
const SHOW_EVERY: Duration = Duration::from_millis(100);

/// Follows the validators.
pub struct Reader {
    /// After the last block that has been read.
    pub ledger: Ledger,
    /// The validators had no new block, or it was read from a copy.
    pub is_stalled: bool,
    /// `None` for a copy, or one that is idle.
    observer: Option<Shell<Note>>,
}

impl Reader {
    /// Has read nothing, and calls nobody.
    pub fn idle_at_genesis(venue: &Arc<Venue>) -> Self {
        Self { ledger: Ledger::new(venue.clone()), is_stalled: true, observer: None }
    }

    /// Goes on from where a search has ended.
    pub fn after(End { ledger, is_stalled }: End, via: Via, meter: &Meter) -> Result<Self> {
        let observer = Some(start_observer_after(ledger.clone(), via, meter)?);
        Ok(Self { ledger, is_stalled, observer })
    }

    /// Reads these copies as far as any goes. With none, it asks the validators, who may have stalled.
    pub async fn open(venue: &Arc<Venue>, via: Via, disks: &Disks) -> Result<Self> {
        if disks.is_empty() {
            return Self::connect_even_if_stalled(venue, via).await.context("without validators, give --ledger");
        }
        let (ledger, _) = disks.read(Ledger::new(venue.clone()))?;
        Ok(Self { ledger, is_stalled: true, observer: None })
    }

    /// Reads up to the blocks that are being made now.
    pub async fn connect(venue: &Arc<Venue>, via: Via) -> Result<Self> {
        let reader = Self::connect_even_if_stalled(venue, via).await?;
        reader.check_moving().map(|()| reader)
    }

    /// The same, or as far as the validators have got.
    pub async fn connect_even_if_stalled(venue: &Arc<Venue>, via: Via) -> Result<Self> {
        let mut search = Search::of_validators(Ledger::new(venue.clone()), &via);
        search.finish_with_progress().await;
        let end = search.end()?;
        ensure!(
            search.is_borne_out() || search.height() == end.ledger.height(),
            "the ledger could not be read to its end in time. Try again, or from a faster machine or link"
        );
        let addresses = Vec::from_iter(venue.genesis.validators.iter().map(|it| it.address.as_str())).join(", ");
        ensure!(
            end.ledger.height() > 0,
            "no validator sent a block. Check that {} of {addresses} are running this release and genesis file, and can be reached",
            venue.quorum()
        );
        ensure!(
            end.is_stalled || search.is_borne_out(),
            "too few validators show a ledger that moves, and a corrupt one could be playing old blocks. Check that \
             {addresses} can be reached"
        );
        Self::after(end, via, &Meter::default())
    }

    /// The account that has this identity key.
    pub fn account_of(&self, key: &VerifyingKey) -> Option<Account> {
        self.ledger.accounts().find(|(_, keys)| keys.identity == *key).map(|(account, _)| account)
    }

    /// Has a transaction sent until the ledger answers for it, as [`Reader::step`] will tell.
    pub async fn send(&self, transaction: Transaction) -> Result<()> {
        let observer = self.observer.as_ref().context("a copy of the ledger takes nothing")?;
        Ok(observer.notes().send(Note::Submit(Box::new(transaction))).await?)
    }

    /// Takes in a block, or gives the ledger's answer to a transaction. It is safe to cancel.
    pub async fn step(&mut self) -> Result<Option<(Digest, Option<Rejection>)>> {
        let Some(observer) = &mut self.observer else { return std::future::pending().await };
        match observer.report().await? {
            Note::Block(followed) => self.ledger = followed.1,
            Note::Ended(id, rejection) => return Ok(Some((id, rejection))),
            _ => {}
        }
        Ok(None)
    }

    /// Takes in what comes for a moment.
    pub async fn idle(&mut self) -> Result<()> {
        tokio::time::timeout(SHOW_EVERY, self.step()).await.map_or(Ok(()), |stepped| stepped.map(drop))
    }

    /// Goes on reading until `work` is done, so that what is decided after it rests on the ledger as it is then.
    pub async fn while_awaiting<T>(&mut self, work: impl Future<Output = T>) -> Result<T> {
        let (mut work, mut heard) = (std::pin::pin!(work), Instant::now());
        loop {
            tokio::select! {
                biased;
                stepped = self.step() => heard = stepped.map(|_| Instant::now())?,
                done = &mut work => {
                    self.is_stalled |= heard.elapsed() > STALL;
                    return Ok(done);
                }
            }
        }
    }

    /// Sees a transaction applied in the last block that it reads, or gives the ledger's rejection.
    pub async fn submit(&mut self, transaction: Transaction) -> Result<Option<Rejection>> {
        let id = transaction.id();
        self.send(transaction).await?;
        // One that was sent earlier, and not waited out, may be answered first.
        let own = |_: &Ledger, ended: Option<(Digest, _)>| match ended {
            Some((answered, rejection)) if answered == id => Ok(rejection),
            _ => Err("waiting for the ledger to take it".into()),
        };
        let answer = self.watch(own).await?;
        answer.context("the ledger has stalled. It may still take this when it goes on")
    }

    /// Reads blocks until `known` gives a value. Its errors are shown as progress.
    pub async fn until<T>(&mut self, known: impl Fn(&Ledger) -> Result<T, String>) -> Result<T> {
        let found = self.watch(|ledger, _| known(ledger)).await?;
        found.context("the ledger has stalled. What it has taken stands, and is carried out when it goes on")
    }

    /// Gives nothing if the ledger stalls. `known` is also given any answer to a transaction.
    async fn watch<T>(
        &mut self,
        mut known: impl FnMut(&Ledger, Option<(Digest, Option<Rejection>)>) -> Result<T, String>,
    ) -> Result<Option<T>> {
        // Silence is counted in waits, so that a pause of this process is not taken for one of the ledger.
        let (mut status, mut silence, mut answer) = (StatusLine::default(), Duration::ZERO, None);
        loop {
            match known(&self.ledger, answer.take()) {
                Ok(it) => return Ok(Some(it)),
                Err(awaited) => status.show(&awaited),
            }
            silence += SHOW_EVERY;
            if let Ok(ended) = tokio::time::timeout(SHOW_EVERY, self.step()).await {
                (silence, answer) = (Duration::ZERO, ended?);
            }
            self.is_stalled = self.observer.is_none() || silence > STALL;
            if self.is_stalled {
                return Ok(None);
            }
        }
    }

    /// Fails unless the ledger can take a transaction.
    pub fn check_moving(&self) -> Result<()> {
        ensure!(self.observer.is_some(), "--ledger gives only what the ledger has already");
        let (height, quorum) = (self.ledger.height(), self.ledger.venue().quorum());
        ensure!(
            !self.is_stalled,
            "the ledger has stalled at block {height}: it needs {quorum} validators to be running"
        );
        Ok(())
    }
}
