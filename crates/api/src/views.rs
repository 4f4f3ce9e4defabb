//! What a daemon shows of itself and its account. Cash amounts are decimal strings, and sizes are in coins or shares.
//!
//! Whatever would tell of an order or a balance has no `Debug`, so it cannot reach a log by accident.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Cancellation, Fill, Parent, Problem, Quotes, Quoting, Size, Ticket};

/// How a daemon stands. Nothing in it depends on an order.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Status {
    /// The venue's name.
    pub venue: String,
    /// Whose daemon this is, such as `trader 7`.
    pub account: String,
    /// Whether it is in touch with the venue and up to date, and so takes orders or rules. `trouble` says if it takes only
    /// dated ids.
    pub ready: bool,
    /// How many of its relays it has links to.
    pub relays: usize,
    /// The length of a slot.
    pub slot_ms: u32,
    /// Null while the venue trades in every slot.
    #[serde(default)]
    pub pace: Option<SlowPace>,
    /// How long before the next close it sends, once it knows when slots close.
    pub send_lead_ms: Option<u64>,
    /// The last slot that it sent for.
    pub sent: Option<u64>,
    /// The last slot whose verdict it has checked.
    pub settled: Option<u64>,
    /// The last slot whose proof it has checked its own outcome against.
    pub proved: Option<u64>,
    /// How many earlier slots it has yet to learn the outcome of, or to check the proof of, which takes an archive.
    pub missing_slots: u64,
    /// The last change of the floor of traders that the custodian has given notice of while the daemon ran.
    pub new_floor: Option<String>,
    /// The custodian's notice that this account will get a new key, unless this one vetoes it.
    pub new_key: Option<String>,
    /// A line for each halted asset, and one if this account is frozen or between two keys.
    #[serde(default)]
    pub restrictions: Vec<String>,
    /// If the last slot that was to trade served nobody's order, why.
    #[serde(default)]
    pub unserved: Option<String>,
    /// The assets.
    pub symbols: Vec<String>,
    /// The most digits that cash has after the point, and so has the price of a lot.
    pub decimals: u8,
    /// By symbol, the step between sizes, where that is not one. It is a power of ten.
    #[serde(default)]
    #[schema(value_type = BTreeMap<String, String>)]
    pub lot_sizes: BTreeMap<String, qm_market::LotSize>,
    /// What has lately gone wrong outside the daemon.
    pub trouble: Option<String>,
    /// Why this account has been wronged, as by a packet that it did not send or a fill outside its limit. It stays
    /// until it is cleared.
    pub alarm: Option<String>,
    /// If the venue has been halted for good, from which slot on its results are void.
    pub halted: Option<String>,
    /// How many of its predecessors were halted with void slots. If it has risen, read the history again for `void` fills.
    #[serde(default)]
    pub earlier_halts: usize,
    /// If this trader's own desk is halted, by whom and when. It takes no order until that is ended, though it is `ready`.
    pub desk_halt: Option<String>,
    /// If its folder may lack a brake, why. It then trades nothing and refuses named tokens, until its owner confirms the brakes.
    pub held: Option<String>,
    /// The ledger has noted the last halt, pull, limits and revocation. So no restore, snapshot or standby can undo those unnoticed.
    #[serde(default)]
    pub brakes_kept: bool,
}

/// The venue trades in only some slots, and orders are held for those.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct SlowPace {
    /// It trades in one slot of so many.
    pub every: u32,
    /// The next that an order could be in.
    pub next_slot: u64,
    /// When that closes, in milliseconds since 1970.
    pub next_ms: u64,
    /// Too few nodes are left to make stock. Otherwise the venue is outside its hours.
    pub is_rationed: bool,
}

/// What the account holds. The venue states one balance in each slot, so a new daemon takes a few to learn them all.
/// A maker's lack the fills that it has yet to be told of, which are the last result's.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Holdings {
    /// Null until it is known.
    pub cash: Option<String>,
    /// Sizes, by symbol. Each is null until it is known.
    #[schema(value_type = Object)]
    pub lots: BTreeMap<String, Option<Size>>,
}

/// What passed on the daemon's links for one slot, as its own meter counted it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Traffic {
    /// The slot.
    pub slot: u64,
    /// To all its relays.
    pub bytes_out: u64,
}

/// Something that a daemon tells its subscribers, once it is on disk.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum Event {
    /// Once in each slot.
    Status(Status),
    /// An order has changed.
    Order(Ticket),
    /// The answer to this subscriber's own cancel or replace. If it is `pending`, the order's events tell the rest.
    Cancel {
        /// One for each order that it was for.
        orders: Vec<Cancellation>,
    },
    /// A block or a list has changed.
    Parent(Parent),
    /// A balance has changed, or become known.
    Balances(Holdings),
    /// A result has come, with its references.
    Quotes(Quotes),
    /// One of a maker's quotes has traded.
    Fill(Fill),
    /// A maker's rules have changed, or whether they are halted, withheld, in force or live.
    Rules(Quoting),
    /// What this subscriber sent or did was refused, or the daemon has stopped.
    Error {
        /// The id of the order that it sent, if it had one.
        id: Option<String>,
        /// Why.
        #[serde(flatten)]
        problem: Problem,
    },
}
