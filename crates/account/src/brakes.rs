//! The path of a halt, a cancel or a pull. It shares no queue, thread or disk with anything else.
//!
//! ```text
//!   door ── presses ──▶ Brakes ◀── asks at each freeze ── client
//!     └─── calls ──▶ office ── writes, and commands ──────▶┘
//! ```
//!
//! A door presses a brake as soon as it has read it, and then queues its call like any other. The brake stays pressed
//! until the office has carried out that call and the client has echoed its commands. So it acts from the next packet that
//! is not frozen, whatever the office is doing, and no earlier call can undo it, even for one packet.
//!
//! A pressed brake only makes packets cover. It ends no order and changes no record, so one that the office goes on to
//! refuse has cost at most some tries.
//!
//! Doors that have stalled could not read a brake, so everything is then stopped as if they had. An earlier call that
//! they read only after the brake is [refused](crate::doors).

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use qm_api::{Listing, Problem};
use qm_client::Veto;
use qm_market::{Asset, Book, Price, Side, Slot};

/// What is to stop.
#[derive(Clone)]
pub enum Brake {
    /// The orders or the quotes in these assets, or in all, on this side of a trader's, or on both.
    Books(Option<Vec<Asset>>, Option<Side>),
    /// The quotes in these assets, until a rule is streamed for them.
    Rules(Vec<Asset>),
    /// The tries that go by this name.
    Named(Name),
}

impl Brake {
    pub const EVERYTHING: Self = Self::Books(None, None);

    pub fn books(listing: &Listing, symbol: Option<&str>, side: Option<Side>) -> Result<Self, Problem> {
        let asset = symbol.map(|symbol| listing.asset(symbol)).transpose()?;
        Ok(Self::Books(asset.map(|asset| vec![asset]), side))
    }

    fn covers(&self, asset: Asset, side: Side) -> bool {
        match self {
            Self::Books(assets, sides) => {
                assets.as_ref().is_none_or(|assets| assets.contains(&asset)) && sides.is_none_or(|only| only == side)
            }
            Self::Rules(assets) => assets.contains(&asset),
            Self::Named(_) => false,
        }
    }

    /// Whether they are of one kind, and there is something that both stop.
    pub(crate) fn overlaps(&self, other: &Self) -> bool {
        let meet = |own: &[Asset], others: &[Asset]| own.iter().any(|asset| others.contains(asset));
        match (self, other) {
            (Self::Books(own, own_side), Self::Books(others, other_side)) => {
                own.as_ref().zip(others.as_ref()).is_none_or(|(own, others)| meet(own, others))
                    && own_side.zip(*other_side).is_none_or(|(own, other)| own == other)
            }
            (Self::Rules(own), Self::Rules(others)) => meet(own, others),
            (Self::Named(own), Self::Named(other)) => own == other,
            _ => false,
        }
    }

    fn stops(&self, given: &Try) -> bool {
        match self {
            Self::Books(..) | Self::Rules(_) => given.books.iter().any(|&(asset, side)| self.covers(asset, side)),
            Self::Named(name) => given.names.contains(name) || given.forebears.contains(name),
        }
    }
}

/// The hash of an id.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Name(u64);

impl Name {
    pub fn order(id: &str) -> Self {
        Self::of(("order", id))
    }

    pub fn parent(id: &str) -> Self {
        Self::of(("parent", id))
    }

    pub fn user(name: &str) -> Self {
        Self::of(("user", name))
    }

    fn of(id: impl Hash) -> Self {
        let mut hasher = DefaultHasher::new();
        id.hash(&mut hasher);
        Self(hasher.finish())
    }
}

/// A try that the client has been given, and all that a brake could mean it by.
pub struct Try {
    /// Its order's id, and its user's name. A slice also has its parent's, and those of the other slices that are out.
    pub names: Vec<Name>,
    /// The orders whose place it has taken.
    pub forebears: Arc<[Name]>,
    /// Its asset and side. A slice also has those of its parent's other legs.
    pub books: Vec<(Asset, Side)>,
    /// See [`Veto::ceiling`].
    pub ceiling: Option<(Book, Price)>,
}

/// See the module. Its lock is never held over a wait.
#[derive(Default)]
pub struct Brakes(Mutex<State>);

#[derive(Default)]
struct State {
    pressed: BTreeMap<u64, Brake>,
    presses: u64,
    tries: BTreeMap<Slot, Try>,
    /// From then on the doors count as stalled.
    attended_until: Option<Instant>,
}

impl State {
    fn is_unattended(&self) -> bool {
        self.attended_until.is_some_and(|until| until <= Instant::now())
    }
}

/// A brake holds until this is dropped.
pub struct Pressed(Arc<Brakes>, u64);

impl Drop for Pressed {
    fn drop(&mut self) {
        self.0.state().pressed.remove(&self.1);
    }
}

impl Brakes {
    pub fn press(self: &Arc<Self>, brake: Brake) -> Pressed {
        let state = &mut *self.state();
        state.presses += 1;
        state.pressed.insert(state.presses, brake);
        Pressed(self.clone(), state.presses)
    }

    /// Takes all the tries that are out, before the client hears of any new one.
    pub fn set_tries(&self, tries: BTreeMap<Slot, Try>) {
        self.state().tries = tries;
    }

    /// Takes the doors' word that they are reading, which is good for so long.
    pub fn attend_for(&self, span: Duration) {
        self.state().attended_until = Some(Instant::now() + span);
    }

    /// How many are pressed.
    #[cfg(feature = "testing")]
    pub fn pressed(&self) -> usize {
        self.state().pressed.len()
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Veto for Brakes {
    fn stops_orders(&self, slot: Slot) -> bool {
        let state = self.state();
        let is_stopped = |given| state.pressed.values().any(|brake| brake.stops(given));
        state.is_unattended() || state.tries.get(&slot).is_some_and(is_stopped)
    }

    fn ceiling(&self, slot: Slot) -> Option<(Book, Price)> {
        self.state().tries.get(&slot)?.ceiling
    }

    fn stopped_books(&self, mut books: Vec<Book>) -> Vec<Book> {
        let state = self.state();
        if !state.is_unattended() {
            books.retain(|book| state.pressed.values().any(|brake| brake.covers(book.asset, book.side)));
        }
        books
    }
}
