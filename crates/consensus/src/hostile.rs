//! For tests: a validator that keeps some of what it should send to itself. From the first time that it does, it answers
//! no request for an old block.
#![allow(clippy::unwrap_used, reason = "only tests have it")]

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::{Duration, SystemTime};

use commonware_actor::{Feedback, Unreliable};
use commonware_p2p::{CheckedSender, LimitedSender, Recipients};
use commonware_runtime::{Clock, IoBufs};

use super::FINALIZE;
use super::storage::Partitions;

/// What it keeps to itself.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Withheld {
    /// Nothing.
    Nothing,
    /// Its votes to finalise, and the finalizations that it makes.
    Finalizations,
    /// All its votes and certificates.
    Votes,
    /// The blocks that it proposes.
    Blocks,
    /// Nothing, but its disk never finishes a sync of final blocks that is not waited for.
    Syncs,
    /// Nothing, but its engine is held up in each view, as by a slow disk.
    Haste,
}

/// By journal, so that tests which run at once do not meet.
static WITHHOLDING: Mutex<BTreeMap<String, Withheld>> = Mutex::new(BTreeMap::new());

/// Tells the validator with this partition what to keep to itself from now on.
pub fn withhold(partition: &str, what: Withheld) {
    WITHHOLDING.lock().unwrap().insert(Partitions::new(partition).journal(), what);
}

/// The same, for its finalizations or for nothing.
pub fn withhold_finalizations(partition: &str, now: bool) {
    withhold(partition, if now { Withheld::Finalizations } else { Withheld::Nothing });
}

pub(super) async fn hold_up_sync(journal: &str) {
    if WITHHOLDING.lock().unwrap().get(journal) == Some(&Withheld::Syncs) {
        std::future::pending().await
    }
}

pub(super) async fn hold_up_engine(clock: &impl Clock, journal: &str) {
    if WITHHOLDING.lock().unwrap().get(journal) == Some(&Withheld::Haste) {
        clock.sleep(Duration::from_millis(200)).await;
    }
}

#[derive(Clone, Copy)]
pub(super) enum Carries {
    Votes,
    Proposals,
    OldBlocks,
}

#[derive(Clone)]
pub(super) struct Hostile<T> {
    sender: T,
    journal: String,
    carries: Carries,
}

pub(super) fn wrap<S, R>((sender, receiver): (S, R), carries: Carries, partitions: &Partitions) -> (Hostile<S>, R) {
    (Hostile { sender, journal: partitions.journal(), carries }, receiver)
}

impl<T: CheckedSender> CheckedSender for Hostile<T> {
    type PublicKey = T::PublicKey;

    fn recipients(&self) -> Vec<T::PublicKey> {
        self.sender.recipients()
    }

    fn send(self, message: impl Into<IoBufs> + Send, priority: bool) -> Unreliable<Feedback> {
        let (message, withholds) = (message.into().coalesce(), WITHHOLDING.lock().unwrap().get(&self.journal).copied());
        let is_withheld = withholds.is_some_and(|what| match (self.carries, what) {
            (_, Withheld::Syncs | Withheld::Haste) => false,
            (Carries::Votes, Withheld::Finalizations) => message.as_ref().first() == Some(&FINALIZE),
            (Carries::Votes, Withheld::Votes) | (Carries::Proposals, Withheld::Blocks) | (Carries::OldBlocks, _) => {
                true
            }
            _ => false,
        });
        if is_withheld {
            return Unreliable::Rejected;
        }
        self.sender.send(message, priority)
    }
}

impl<T: LimitedSender> LimitedSender for Hostile<T> {
    type PublicKey = T::PublicKey;
    type Checked<'a> = Hostile<T::Checked<'a>>;

    fn check(&mut self, recipients: Recipients<T::PublicKey>) -> Result<Self::Checked<'_>, SystemTime> {
        let (journal, carries) = (self.journal.clone(), self.carries);
        self.sender.check(recipients).map(|sender| Hostile { sender, journal, carries })
    }
}
