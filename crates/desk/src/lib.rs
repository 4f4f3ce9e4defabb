//! A trader's order desk. Every door, whatever it speaks, goes through this.

mod blotter;
mod cancel;
mod endings;
mod halt;
mod intake;
mod limits;
mod open;
mod preview;
pub mod retired;
mod slicing;
#[cfg(test)]
mod tests;
mod twins;
pub mod unlisted;

use qm_account::brakes::{Brake, Name};
use qm_account::doors::check_not_overtaken;
use qm_account::line::Line;
use qm_account::{Keeper, Office, Setup, SetupError, User};
use qm_api::{
    Cancel, Cancellation, Code, OrderRequest, Parent, ParentRequest, Preview, Problem, Selection, Status, Ticket,
    Waiver,
};
use qm_market::{Account, Side, TraderId};
use qm_primitives::Time;
use qm_store::StoreError;
use tokio::time::{Instant, timeout_at};

pub use blotter::Blotter;
pub use endings::withheld;
pub use intake::{MAX_WAIT_SLOTS, MAX_WORKING, NOTES, Origin};
pub use limits::{Limit, write_unlimited};
pub use slicing::{Block, BlockFill, ParentOrigin};

/// A running trader: it sends cover in every slot, and verifies all that it is told.
///
/// Each change to an order is also an [`Event::Order`](qm_api::Event), for those who [subscribe](Office::subscribe).
pub type Desk = Office<Blotter>;

/// What a trader's doors ask of it.
#[easy_ext::ext(DeskCalls)]
#[allow(async_fn_in_trait, reason = "only one type has it")]
pub impl Desk {
    /// Starts the trader's client, and finds out what became of the orders that an earlier life left open. First `migrate`
    /// takes into the records what doors once kept elsewhere.
    fn start(
        setup: Setup,
        trader: TraderId,
        migrate: fn(&mut Line) -> Result<(), StoreError>,
    ) -> Result<Desk, SetupError> {
        let home = setup.home.clone();
        Self::open(setup, Account::Trader(trader), |line| {
            migrate(line)?;
            let mut blotter = Blotter::load(trader, line)?;
            blotter.obey(line, home)?;
            Ok(blotter)
        })
    }

    /// Takes an order, and answers once it is on disk. Asking again with the same id and terms, even after a crash,
    /// gives that order as it now stands. The flag says whether the order is new.
    async fn submit(&self, request: OrderRequest, user: &User) -> Result<(Ticket, bool), Problem> {
        let origin = Origin { user: Some(user.name.clone()), ..Origin::default() };
        let gate = Gate::new(self, user, &request.id, [(&*request.symbol, request.side)]);
        self.call(move |blotter, line| {
            gate.pass(line, &request.id)?;
            blotter.take(line, Time::now(), request, origin)
        })
        .await
    }

    /// The order with this id. It is `NotFound` only if none can have traded, whatever records have been put back.
    async fn order(&self, id: String) -> Result<Ticket, Problem> {
        self.call(move |_, line| Blotter::find(line, &id)).await
    }

    /// Makes an order's present try its last. That try is called back, unless its slot is frozen, and then may still fill.
    /// By the time of the answer an order that could be called back has ended.
    async fn cancel(&self, id: String, user: &User) -> Result<Cancellation, Problem> {
        let (brake, user) = (Brake::Named(Name::order(&id)), user.name.clone());
        let cancel = move |blotter: &mut Blotter, line: &mut Line| Ok(vec![blotter.cancel(line, &id, &user)?.id]);
        Ok(self.brake(brake, cancel, cancellations).await??.remove(0))
    }

    /// The same for each working order, oldest first.
    async fn cancel_all(&self, which: Selection, user: &User) -> Result<Vec<Cancellation>, Problem> {
        let (brake, user) = (Brake::books(&self.listing(), which.symbol.as_deref(), which.side)?, user.name.clone());
        self.brake(brake, move |blotter, line| blotter.cancel_all(line, &which, &user), cancellations).await?
    }

    /// Makes that cancel, and [concludes](Self::conclude) it. The answer names only orders, so unless one of them is pending it
    /// is given only once no block or list that it was for can go on.
    async fn conclude_all(&self, which: Selection, user: &User) -> Result<Vec<Cancellation>, Problem> {
        let deadline = self.brakes_deadline();
        let orders = self.conclude(self.cancel_all(which, user)).await?;
        if orders.iter().any(|order| order.result == Cancel::Pending) {
            return Ok(orders);
        }
        once_parents_have_stopped(self, deadline, orders).await
    }

    /// Makes that cancel for a caller who hears of each order's ending, and so waits only for the blocks and the lists.
    async fn confirm_all(&self, which: Selection, user: &User) -> Result<Vec<Cancellation>, Problem> {
        let deadline = self.brakes_deadline();
        once_parents_have_stopped(self, deadline, self.cancel_all(which, user).await?).await
    }

    /// Cancels an order, and takes one that is sent only if that succeeds. Asking again is as safe as with [`Self::submit`].
    async fn replace(&self, id: String, request: OrderRequest, user: &User) -> Result<Cancellation, Problem> {
        let (gate, user) = (Gate::new(self, user, &request.id, [(&*request.symbol, request.side)]), user.name.clone());
        let replace = |blotter: &mut Blotter, line: &mut Line| {
            gate.pass(line, &request.id)?;
            let origin = Origin { user: Some(user), replaces: Some(id.clone()), ..Origin::default() };
            blotter.take(line, Time::now(), request, origin).map(|(_, is_new)| (id, is_new))
        };
        let view = |blotter: &Blotter, line: &Line, (id, is_new): (String, bool)| {
            Ok(Cancellation { repeated: !is_new, ..cancellations(blotter, line, vec![id])?.remove(0) })
        };
        self.command(replace, view).await?
    }

    /// Cancels every order, and takes no more until [`Self::unhalt`], across restarts too.
    async fn halt(&self, user: &User) -> Result<Vec<Cancellation>, Problem> {
        let user = user.name.clone();
        let halt = move |blotter: &mut Blotter, line: &mut Line| {
            let orders = blotter.halt(line, Time::now(), &user)?;
            blotter.keep_halt(line).map(|()| orders)
        };
        self.confirmed(async { self.brake(Brake::EVERYTHING, halt, cancellations).await? }).await
    }

    /// Takes orders again.
    async fn unhalt(&self) -> Result<Status, Problem> {
        check_not_overtaken([Brake::EVERYTHING])?;
        self.call(|blotter, line| blotter.unhalt(line).map(|()| line.status())).await
    }

    /// Makes a cancel, and waits for the orders that are pending for as long as a brake's answer may take.
    async fn conclude(
        &self,
        cancel: impl Future<Output = Result<Vec<Cancellation>, Problem>>,
    ) -> Result<Vec<Cancellation>, Problem> {
        let (deadline, mut events) = (self.brakes_deadline(), self.subscribe());
        let mut orders = cancel.await?;
        while orders.iter().any(|order| order.result == Cancel::Pending) {
            let ids = orders.iter().map(|it| it.order.id.clone()).collect();
            let news = async {
                _ = events.recv().await;
                events = events.resubscribe();
                self.call(|blotter, line| cancellations(blotter, line, ids)).await
            };
            let Ok(news) = timeout_at(deadline, news).await else { break };
            orders = news?
                .into_iter()
                .zip(orders)
                .map(|(new, old)| Cancellation { repeated: old.repeated, ..new })
                .collect();
        }
        Ok(orders)
    }

    /// Takes a block or a list, once every leg has passed its checks. Asking again is as safe as with [`Self::submit`].
    async fn submit_parent(&self, request: ParentRequest, user: &User) -> Result<(Parent, bool), Problem> {
        let gate = Gate::new(self, user, &request.id, request.legs.iter().map(|leg| (&*leg.symbol, leg.side)));
        let origin = ParentOrigin { user: user.name.clone(), ..ParentOrigin::default() };
        self.call(move |blotter, line| {
            gate.pass(line, &request.id)?;
            blotter.take_parent(line, Time::now(), request, origin)
        })
        .await
    }

    /// Makes those checks, and sends nothing.
    async fn preview(&self, request: ParentRequest) -> Result<Preview, Problem> {
        self.call(move |blotter, line| blotter.preview(line, Time::now(), &request)).await
    }

    /// The block or list with this id.
    async fn parent(&self, id: String) -> Result<Parent, Problem> {
        self.call(move |_, line| Blotter::find_parent(line, &id)).await
    }

    /// Those that are working, oldest first.
    async fn working_parents(&self, is_partial: bool) -> Result<Vec<Parent>, Problem> {
        self.call(move |blotter, line| {
            line.check_working(is_partial)?;
            Ok(blotter.working_parents(line)?)
        })
        .await
    }

    /// Makes no more slices of one, and cancels those that are out.
    async fn cancel_parent(&self, id: String, user: &User) -> Result<Parent, Problem> {
        let (brake, user) = (Brake::Named(Name::parent(&id)), user.name.clone());
        let cancel =
            move |blotter: &mut Blotter, line: &mut Line| Ok(blotter.cancel_parent(line, &id, &user).map(|()| id)?);
        self.brake(brake, cancel, |_, line, id| Blotter::find_parent(line, &id)).await?
    }

    /// The limits that are in force.
    async fn limits(&self) -> Result<Vec<Limit>, Problem> {
        self.call(|blotter, line| Ok(blotter.limits(line))).await
    }

    /// Reads their file again. They hold for each further try of the orders that are working.
    async fn reload_limits(&self) -> Result<Vec<Limit>, Problem> {
        self.confirmed(self.call(|blotter, line| {
            blotter.read_limits(line)?;
            let unsaved = |error| format!("they are in force, but a backup of the folder could undo that: {error}");
            line.hold.follow_files().map_err(|error| Code::NotSaved.because(unsaved(error)))?;
            Ok(blotter.limits(line))
        }))
        .await
    }

    /// Every order whose outcome is still to come, newest first. Each list fails if it may be short, unless it `is_partial`.
    async fn working(&self, is_partial: bool) -> Result<Vec<Ticket>, Problem> {
        self.call(move |blotter, line| line.check_working(is_partial).map(|()| blotter.working())).await
    }

    /// Takes ids that the records may lack the endings of. The caller gives its word that no id which it has used before will be
    /// sent again.
    async fn resume(&self, waiver: Waiver) -> Result<Status, Problem> {
        self.call(move |_, line| unlisted::waive(line, waiver).map(|()| line.status())).await
    }

    /// The last `most` orders whose numbers are below `before`, newest first.
    async fn history(&self, before: Option<u64>, most: usize, is_partial: bool) -> Result<Vec<Ticket>, Problem> {
        self.call(move |_, line| {
            line.check_history(is_partial)?;
            Ok(line.store.latest(before.unwrap_or(u64::MAX), most)?)
        })
        .await
    }
}

/// Keeps an order or a parent from slipping in behind a revocation, or behind a cancel that was sent after it.
struct Gate {
    user: User,
    in_order: Result<(), Problem>,
}

impl Gate {
    /// Make it as the call is read.
    fn new<'a>(desk: &Desk, user: &User, id: &str, legs: impl IntoIterator<Item = (&'a str, Side)>) -> Self {
        let listing = desk.listing();
        let books = legs.into_iter().filter_map(|(symbol, side)| Brake::books(&listing, Some(symbol), Some(side)).ok());
        let names = [Name::order(id), Name::parent(id)].map(Brake::Named);
        Self { user: user.clone(), in_order: check_not_overtaken(books.chain(names)) }
    }

    /// An id that the records have starts nothing, and is told how it stands.
    fn pass(self, line: &Line, id: &str) -> Result<(), Problem> {
        self.user.check_not_revoked()?;
        self.in_order.or_else(|refusal| if Blotter::has_id(line, id)? { Ok(()) } else { Err(refusal) })
    }
}

/// Gives the orders of a cancel of all as they stand once no block or list that it was for can go on, or fails at the deadline.
async fn once_parents_have_stopped(
    desk: &Desk,
    deadline: Instant,
    orders: Vec<Cancellation>,
) -> Result<Vec<Cancellation>, Problem> {
    let ids = Vec::from_iter(orders.into_iter().map(|it| it.order.id));
    let (mut cancelled, mut doubt) = (None::<Vec<String>>, Code::NotSaved.because(Blotter::NOT_SAVED));
    loop {
        let (mut events, ids) = (desk.subscribe(), ids.clone());
        let look = desk.call(move |blotter, line| {
            let cancelled = cancelled.unwrap_or_else(|| blotter.cancelled_parents());
            Ok(match blotter.check_parents_stopped(line, &cancelled) {
                Ok(()) => Ok(cancellations(blotter, line, ids)?),
                Err(doubt) => Err((Some(cancelled), doubt)),
            })
        });
        match timeout_at(deadline, look).await.map_err(|_| doubt)?? {
            Ok(orders) => return Ok(orders),
            Err(pending) => (cancelled, doubt) = pending,
        }
        _ = timeout_at(deadline, events.recv()).await.map_err(|_| doubt.clone())?;
    }
}

fn cancellations(_: &Blotter, line: &Line, ids: Vec<String>) -> Result<Vec<Cancellation>, Problem> {
    ids.iter().map(|id| Blotter::cancellation(line, id)).collect()
}
