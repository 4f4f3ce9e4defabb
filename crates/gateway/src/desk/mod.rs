//! A trader's order desk. Every door, whatever it speaks, goes through this.

mod blotter;
mod claim;
#[cfg(test)]
mod schedules;
#[cfg(test)]
mod tests;
mod ticket;
pub(crate) mod unlisted;

use qm_market::{Account, TraderId};
use qm_primitives::Time;

pub use blotter::Blotter;
pub(crate) use blotter::Pending;
pub use ticket::{OrderRequest, OrderState, Proof, Reason, Ticket};

use crate::{Office, Problem, Setup, SetupError, Status};

/// A running trader: it sends cover in every slot, and verifies all that it is told.
///
/// Each change to an order is also an [`Event::Order`](crate::Event), for those who [subscribe](Office::subscribe).
pub type Desk = Office<Blotter>;

impl Desk {
    /// Starts the trader's client, and finds out what became of the orders that an earlier life left open.
    pub fn start(setup: Setup, trader: TraderId) -> Result<Self, SetupError> {
        Self::open(setup, Account::Trader(trader), |line| {
            crate::fix::take_over_journal(line)?;
            Blotter::load(trader, line)
        })
    }

    /// Takes an order, and answers once it is on disk. Asking again with the same id and terms, even after a crash,
    /// gives that order as it now stands. The flag says whether the order is new.
    pub async fn submit(&self, request: OrderRequest) -> Result<(Ticket, bool), Problem> {
        self.call(|blotter, line| blotter.submit(line, Time::now(), request)).await
    }

    /// The order with this id. It is `NotFound` only if none can have traded, whatever records have been put back.
    pub async fn order(&self, id: String) -> Result<Ticket, Problem> {
        self.call(move |_, line| Blotter::find(line, &id)).await
    }

    /// Makes an order's present try its last. That try is called back, unless its slot is frozen, and then may still fill.
    /// By the time of the answer an order that could be called back has ended.
    pub async fn stop_retrying(&self, id: String) -> Result<Ticket, Problem> {
        let stopped = id.clone();
        self.command(move |blotter, line| blotter.stop_retrying(line, &stopped).map(drop), |_, _| ()).await?;
        self.order(id).await
    }

    /// Every order whose outcome is still to come, newest first.
    pub async fn working(&self) -> Result<Vec<Ticket>, Problem> {
        self.call(|blotter, _| Ok(blotter.working())).await
    }

    /// Takes any id though slots from before the start are missing. The caller gives its word that no id which it has used
    /// before will be sent again until they have come.
    pub async fn resume(&self) -> Result<Status, Problem> {
        self.call(|_, line| {
            line.waive_doubts();
            Ok(line.status())
        })
        .await
    }

    /// The last `most` orders whose numbers are below `before`, newest first.
    pub async fn history(&self, before: Option<u64>, most: usize) -> Result<Vec<Ticket>, Problem> {
        self.call(move |_, line| Ok(line.store.latest(before.unwrap_or(u64::MAX), most)?)).await
    }
}
