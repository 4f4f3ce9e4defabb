//! The ledger as it stands now, for a command that acts on it. Every block is checked from the genesis file.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use qm_ledger::{Ledger, Rejection};
use qm_market::Account;
use qm_net::{Meter, Shell};
use qm_primitives::{Digest, Time, VerifyingKey};
use qm_protocol::{Peer, Transaction, Venue};
use tokio::time::Instant;

use crate::folder::Via;
use crate::observer::{Note, start_observer_at_checkpoint, start_observer_of};
use crate::status_line::StatusLine;

/// Blocks come several times a second. A command that gets none for this long says so.
const STALL: Duration = Duration::from_secs(15);
const SHOW_EVERY: Duration = Duration::from_millis(100);
/// For how long the ledger must keep pace, if its blocks are new by this machine's clock, and if they are not.
const BRIEF_PACE: Duration = Duration::from_millis(100);
const LONG_PACE: Duration = Duration::from_secs(5);

/// Follows the validators.
pub struct Reader {
    /// After the last block that has been read.
    pub ledger: Ledger,
    /// The validators had no new block, or it was read from a copy.
    pub is_stalled: bool,
    /// How many different copies were read whose validators had signed no block beyond this ledger.
    pub whole_copies: usize,
    /// `None` for a copy.
    observer: Option<Shell<Note>>,
}

/// Tells when a reader has caught up, without trusting this machine's clock.
///
/// Old blocks come far faster than they were made. At the tip, the ledger's time keeps pace with the time that passes.
#[derive(Default)]
struct Pace {
    /// A block's time, and when it was read. Every block since has kept pace with that one.
    since: Option<(Time, Duration)>,
    /// The time of the block before.
    last: Time,
}

impl Pace {
    /// Takes a block's time, read after `elapsed` by a reader that began at `began` by its own clock.
    fn has_caught_up(&mut self, time: Time, elapsed: Duration, began: Time) -> bool {
        // A clock that agrees is a second witness. If the blocks are older than it says, it is probably right.
        let (slack, wait) = if time >= began { (BRIEF_PACE / 2, BRIEF_PACE) } else { (LONG_PACE / 5, LONG_PACE) };
        let (first, read_at) = *self.since.get_or_insert((time, elapsed));
        let (made_in, read_in) = (time.since(first), elapsed - read_at);
        // Blocks that are dated ahead may be old ones, from before a set-back. The last of those all have one time.
        let (is_ahead, last) = (time > began + elapsed + LONG_PACE, std::mem::replace(&mut self.last, time));
        if is_ahead && time == last {
            return read_in >= LONG_PACE;
        }
        let has_paused = (time < began || is_ahead) && read_in > made_in + slack;
        if made_in > read_in + slack || has_paused || time < last {
            self.since = Some((time, elapsed));
            return false;
        }
        read_in >= wait
    }
}

/// Whether a reader has been at the ledger's tip. Until then, even the schedule that it has may be an old one.
pub struct Tip {
    pace: Pace,
    began: Time,
    started: Instant,
    height: u64,
    pub is_reached: bool,
}

impl Tip {
    pub fn new() -> Self {
        Self { pace: Pace::default(), began: Time::now(), started: Instant::now(), height: 0, is_reached: false }
    }

    /// Takes the ledger after each block.
    pub fn see(&mut self, ledger: &Ledger) {
        if std::mem::replace(&mut self.height, ledger.height()) < ledger.height() {
            self.is_reached |= self.pace.has_caught_up(ledger.time(), self.started.elapsed(), self.began);
        }
    }
}

impl Reader {
    /// Has read nothing yet.
    pub fn start(venue: &Arc<Venue>, via: Via, meter: &Meter) -> Result<Self> {
        Ok(Self::of(venue, start_observer_at_checkpoint(venue, via, meter)?))
    }

    fn of(venue: &Arc<Venue>, observer: Shell<Note>) -> Self {
        Self { ledger: Ledger::new(venue.clone()), is_stalled: false, whole_copies: 0, observer: Some(observer) }
    }

    /// Reads the copy of a validator's data folder that is furthest on. With none, it asks the validators, who may have
    /// stalled.
    pub async fn open(venue: &Arc<Venue>, via: Via, copies: &[PathBuf]) -> Result<Self> {
        let (mut on_disk, mut tips) = (Vec::new(), BTreeMap::new());
        for data in copies {
            let read = qm_validator::read_copy(venue, data);
            let (ledger, tip) = read.with_context(|| format!("cannot read {}", data.display()))?;
            ensure!(ledger.height() > 0, "{} holds no block of this venue's ledger", data.display());
            on_disk.push(ledger);
            tips.insert(std::fs::canonicalize(data)?, tip);
        }
        match on_disk.into_iter().max_by_key(Ledger::height) {
            Some(ledger) => {
                let whole_copies = tips.into_values().flatten().filter(|&tip| tip <= ledger.height()).count();
                Ok(Self { ledger, is_stalled: true, whole_copies, observer: None })
            }
            None => Self::connect_even_if_stalled(venue, via).await.context("without validators, give --ledger"),
        }
    }

    /// Reads up to the blocks that are being made now.
    pub async fn connect(venue: &Arc<Venue>, via: Via) -> Result<Self> {
        let reader = Self::connect_even_if_stalled(venue, via).await?;
        reader.check_moving().map(|()| reader)
    }

    /// The same, or as far as the validators have got.
    pub async fn connect_even_if_stalled(venue: &Arc<Venue>, via: Via) -> Result<Self> {
        let reader = Self::start(venue, via, &Meter::default())?.read_to_tip().await?;
        let addresses = Vec::from_iter(venue.genesis.validators.iter().map(|it| it.address.as_str())).join(", ");
        ensure!(
            reader.ledger.height() > 0,
            "no validator sent a block. Check that {} of {addresses} are running this release and genesis file, and can be reached",
            venue.quorum()
        );
        Ok(reader)
    }

    /// The same from one validator or relay. It may have read no block.
    pub async fn connect_to(venue: Arc<Venue>, server: Peer) -> Result<Self> {
        Self::of(&venue, start_observer_of(&venue, server)?).read_to_tip().await
    }

    async fn read_to_tip(mut self) -> Result<Self> {
        let mut tip = Tip::new();
        let at_tip = |it: &Ledger, _| {
            tip.see(it);
            tip.is_reached.then_some(()).ok_or(format!("reading the ledger: block {}", it.height()))
        };
        self.watch(at_tip).await?;
        Ok(self)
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

    /// Sees a transaction applied in the last block that it reads, or gives the ledger's rejection.
    pub async fn submit(&mut self, transaction: Transaction) -> Result<Option<Rejection>> {
        self.send(transaction).await?;
        let answer = self.watch(|_, ended| ended.ok_or("waiting for the ledger to take it".into())).await?;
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
        mut known: impl FnMut(&Ledger, Option<Option<Rejection>>) -> Result<T, String>,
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
            self.is_stalled = self.observer.is_none() || heard.elapsed() > STALL;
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

#[cfg(test)]
mod tests {
    use super::*;

    /// Blocks are 50 ms apart, and the first 600 are old. Gives the block at which a reader stops.
    fn stops_at(clock_error_ms: i64) -> u64 {
        let (now_ms, mut pace) = (1_000_000_000, Pace::default());
        let began = Time(1000 * (now_ms + clock_error_ms) as u64);
        let has_caught_up = |&height: &i64| {
            let made_ms = 50 * (height - 600);
            let elapsed = Duration::from_millis(made_ms.max(height / 10) as u64);
            pace.has_caught_up(Time(1000 * (now_ms + made_ms) as u64), elapsed, began)
        };
        (1..100_000).find(has_caught_up).unwrap() as u64
    }

    #[test]
    fn a_reader_stops_at_the_tip_whatever_its_clock_says() {
        for clock_error_ms in [-3_600_000, -5000, 0] {
            assert!((600..605).contains(&stops_at(clock_error_ms)), "{}", stops_at(clock_error_ms));
        }
        assert!((600..720).contains(&stops_at(3_600_000)));
    }

    /// A hundred blocks are an hour ahead, 200 stand still there, and the next 300 are old too.
    #[test]
    fn a_reader_does_not_stop_before_a_set_back() {
        let (now_ms, mut pace) = (1_000_000_000, Pace::default());
        let has_caught_up = |&height: &i64| {
            let made_ms = 50 * (height - 600);
            let dated_ms = if height < 300 { 3_600_000 + 50 * height.min(100) } else { made_ms };
            let elapsed = Duration::from_millis((made_ms.max(0) + 2 * height.min(600)) as u64);
            pace.has_caught_up(Time(1000 * (now_ms + dated_ms) as u64), elapsed, Time(1000 * now_ms as u64))
        };
        let height = (1..100_000).find(has_caught_up).unwrap();
        assert!((600..605).contains(&height), "{height}");
    }
}
