//! Finds a daemon's relays again. It hears of new ones from the old, so if all have been replaced only the validators can tell it.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use qm_account::{Keeper, Office};
use qm_home::folder::Via;
use qm_home::reader::Search;
use qm_ledger::Ledger;
use qm_protocol::Venue;
use tracing::warn;

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// While a new daemon asks the validators and calls its relays side by side.
const FIRST_LOOKS_EVERY: Duration = Duration::from_millis(100);
/// For a daemon that has had no link since its start.
const FIRST_WAIT_LOOKS: u32 = 5;
/// If the relays are only down, every daemon of the venue has lost them at once, and they must not all call the validators together.
const LATER_WAIT_LOOKS: std::ops::Range<u32> = 300..1800;

/// When to ask the validators.
struct Patience {
    looks_left: u32,
    /// The wait after the next asking, while that is shorter than the later ones.
    next: u32,
}

impl Patience {
    fn new() -> Self {
        Self { looks_left: FIRST_WAIT_LOOKS, next: 2 * FIRST_WAIT_LOOKS }
    }

    fn has_run_out(&mut self, is_linked: bool) -> bool {
        self.looks_left -= 1;
        let is_due = !is_linked && self.looks_left == 0;
        if is_linked {
            self.next = u32::MAX;
        }
        if is_linked || is_due {
            self.looks_left = self.next.min(rand::random_range(LATER_WAIT_LOOKS));
            self.next = self.next.saturating_mul(2);
        }
        is_due
    }
}

/// Runs for as long as the daemon does. Nothing here depends on an order.
pub async fn seek<K: Keeper>(office: Office<K>, venue: Arc<Venue>, via: Via) -> Result<()> {
    // New records know only the genesis file's relays, which a trustee may have retired long ago.
    let is_new = office.call(|_, line| Ok(line.mark.next.is_none())).await.unwrap_or(false);
    if is_new && venue.genesis.trustee.is_some() {
        let linked = async {
            while is_unlinked(&office).await {
                tokio::time::sleep(FIRST_LOOKS_EVERY).await;
            }
        };
        tokio::select! {
            _ = ask_validators(&office, &venue, &via) => {}
            () = linked => {}
        }
    }
    let mut patience = Patience::new();
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        if patience.has_run_out(!is_unlinked(&office).await)
            && let Err(error) = ask_validators(&office, &venue, &via).await
        {
            warn!(%error, "no relay answers, and the ledger cannot be read for new ones");
        }
    }
}

async fn is_unlinked<K: Keeper>(office: &Office<K>) -> bool {
    office.status().await.is_ok_and(|status| status.relays == 0)
}

async fn ask_validators<K: Keeper>(office: &Office<K>, venue: &Arc<Venue>, via: &Via) -> Result<()> {
    let mut search = Search::of_validators(Ledger::new(venue.clone()), via);
    search.finish().await;
    // A reading that was cut short does no harm, as the client takes only later relays than it has.
    _ = office.follow_relays(search.end()?.ledger.posts().relays.clone()).await;
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_daemon_asks_the_validators_soon_only_if_it_has_never_had_a_relay() {
        let askings = |linked_until: u32| {
            let mut patience = Patience::new();
            Vec::from_iter((1..300).filter(|&look| patience.has_run_out(look <= linked_until)))
        };
        assert_eq!([askings(0), askings(1)], [vec![5, 15, 35, 75, 155], vec![]]);
    }
}
