//! The memory that others can make a process hold.
//!
//! What waits for the core is within an [`Allowance`], and its sender is not read until there is room. That cannot do for
//! what a guest holds at its own pace, which is its queue and the frame that it is sending, as one that dawdled would
//! keep the others waiting. So each guest has a little of that to itself, and the rest is a debt. When the debts exceed
//! the [`Budget`], the guest that has been in debt for longest loses its link. One that pays up in less time than the
//! others need to run up the whole budget is safe, however much it holds.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;
use qm_protocol::{Kind, Peer};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::frame::{self, LinkError};

/// What a guest may hold without debt. A trader is sent 5 KB in a slot, and four slots' worth to catch up.
const OWN_BYTES: usize = 32 << 10;
/// A guest's message that is no heavier needs no room but its own link's, so it never waits behind another guest's.
const LIGHT_BYTES: usize = 16 << 10;
/// For all guests' other messages, once for those that [may swell](Kind::may_swell) and once for the rest.
const WAITING_BYTES: usize = 64 << 20;
const WAITING_MESSAGES: usize = WAITING_BYTES / LIGHT_BYTES;

/// Room for messages that wait for the core. A clone shares it.
#[derive(Clone)]
pub(crate) struct Allowance {
    room: Arc<Semaphore>,
    bytes: usize,
    messages: usize,
}

impl Allowance {
    pub fn new(bytes: usize, messages: usize) -> Self {
        Self { room: Arc::new(Semaphore::new(bytes)), bytes, messages }
    }

    /// However heavy a message is, it leaves an eighth, as a few light ones may be with a worker for long.
    pub async fn take(&self, weight: usize) -> Result<OwnedSemaphorePermit, LinkError> {
        let charge = weight.clamp(self.bytes / self.messages, self.bytes - self.bytes / 8);
        self.room.clone().acquire_many_owned(charge as u32).await.map_err(|_| LinkError::HungUp)
    }
}

/// What all of a server's guests share.
pub(crate) struct Budget {
    limit: usize,
    /// The sum of the debts. It changes only while they are locked.
    owed: AtomicUsize,
    debts: Mutex<Debts>,
    /// A flood of evidence thus keeps no packets waiting.
    waiting: [Allowance; 2],
}

#[derive(Default)]
struct Debts {
    /// In the order in which they arose.
    open: BTreeMap<u64, (Peer, usize)>,
    arisen: u64,
}

impl Budget {
    pub fn new(limit: usize) -> Arc<Self> {
        let waiting = [(); 2].map(|()| Allowance::new(WAITING_BYTES, WAITING_MESSAGES));
        Arc::new(Self { limit, owed: AtomicUsize::new(0), debts: Mutex::default(), waiting })
    }

    pub fn holding(self: &Arc<Self>, guest: Peer) -> Holding {
        Holding { budget: self.clone(), guest, held: Mutex::default() }
    }

    /// Room for a whole frame to be decoded, and to wait for the core.
    pub async fn room_for(&self, kind: Kind, length: usize) -> Result<Option<OwnedSemaphorePermit>, LinkError> {
        match frame::weight(kind, length) {
            ..=LIGHT_BYTES => Ok(None),
            weight => self.waiting[usize::from(kind.may_swell())].take(weight).await.map(Some),
        }
    }

    /// If too much is owed, writes off the oldest debt, and says whose link must end for that.
    pub fn next_to_go(&self) -> Option<Peer> {
        if self.owed.load(Relaxed) <= self.limit {
            return None;
        }
        let mut debts = self.debts.lock();
        let (guest, bytes) = debts.open.first_entry().filter(|_| self.owed.load(Relaxed) > self.limit)?.remove();
        self.owed.fetch_sub(bytes, Relaxed);
        Some(guest)
    }
}

/// What one guest holds. Dropping it pays its debt.
pub(crate) struct Holding {
    budget: Arc<Budget>,
    guest: Peer,
    held: Mutex<Held>,
}

#[derive(Default)]
struct Held {
    bytes: usize,
    debt: Option<u64>,
}

impl Holding {
    pub fn add(&self, bytes: usize) {
        self.change(|held| held + bytes);
    }

    pub fn remove(&self, bytes: usize) {
        self.change(|held| held - bytes);
    }

    fn change(&self, change: impl FnOnce(usize) -> usize) {
        let mut held = self.held.lock();
        held.bytes = change(held.bytes);
        let owes = held.bytes.saturating_sub(OWN_BYTES);
        if owes == 0 && held.debt.is_none() {
            return;
        }
        let mut debts = self.budget.debts.lock();
        let number = *held.debt.get_or_insert_with(|| {
            debts.arisen += 1;
            let number = debts.arisen;
            debts.open.insert(number, (self.guest, 0));
            number
        });
        // It may have been written off.
        let Some((_, owed)) = debts.open.get_mut(&number) else { return };
        let total = self.budget.owed.load(Relaxed) - std::mem::replace(owed, owes) + owes;
        self.budget.owed.store(total, Relaxed);
        if owes == 0 {
            debts.open.remove(&number);
            held.debt = None;
        }
    }
}

impl Drop for Holding {
    fn drop(&mut self) {
        self.change(|_| 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_oldest_debt_goes_first_and_a_guest_that_holds_little_never_does() {
        let budget = Budget::new(10 << 20);
        let [trader, broker, idler, gone] = [0, 1, 2, 3].map(|number| budget.holding(Peer::Guest(number)));
        trader.add(OWN_BYTES);
        gone.add(9 << 20);
        drop(gone);
        broker.add(8 << 20);
        idler.add(2 << 20);
        broker.remove(8 << 20);
        assert_eq!(budget.next_to_go(), None);
        broker.add(9 << 20);
        assert_eq!([budget.next_to_go(), budget.next_to_go()], [Some(Peer::Guest(2)), None]);
        idler.add(5 << 20);
        drop((idler, broker, trader));
        assert_eq!(budget.owed.load(Relaxed), 0);
    }
}
