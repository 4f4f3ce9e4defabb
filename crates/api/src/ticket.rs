//! An order as its trader writes it, and as the desk shows it.

use std::fmt;

use qm_market::{Lots, Order, Side, Slot};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Cancel, Code, Listing, Problem, Size};

const LONGEST_ID: usize = 64;
/// A week, at the usual length.
pub const MAX_RETRY_SLOTS: u32 = 604_800;

/// A request to trade. It fills whole, at the limit or better, or not at all.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct OrderRequest {
    /// The caller's own name for it: up to 64 letters, digits and `-_.:`. It names this order for good.
    ///
    /// One that begins `after:N:`, with the status's `settled` for N, is never sent in that slot or an earlier one. So it is
    /// taken even by a daemon that lacks those slots.
    #[schema(example = "2027-0001")]
    pub id: String,
    /// `buy` or `sell`.
    #[schema(value_type = String, pattern = "^(buy|sell)$", example = "buy")]
    pub side: Side,
    /// In the asset's coins or shares, and a multiple of its lot.
    pub size: Size,
    /// The asset.
    #[schema(example = "ACME")]
    pub symbol: String,
    /// The worst price that will do, as a decimal in a string.
    #[schema(example = "101.25")]
    pub limit: String,
    // Gives an order that did not fill more tries, with no risk of a second fill. Zero by default, as with it an order
    // can trade later than it was meant to. Set it if a later fill will do. See journal/the-order-desk.md.
    /// For how many slots after its first it may try again, not counting up to 128 that go to the account's other orders. It
    /// still fills at most once. If the venue trades in only some slots at its first try, only those count.
    #[serde(default, deserialize_with = "crate::numeral::whole")]
    pub retry_slots: u32,
}

impl OrderRequest {
    /// Whether an order could have this id. One that can is safe in a path.
    pub fn check_id(id: &str) -> Result<(), Problem> {
        let plain = id.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.:".contains(&byte));
        if !plain || id.len() > LONGEST_ID || id.bytes().all(|byte| byte == b'.') {
            return Err(Code::Malformed.because(format!("an id must be 1 to {LONGEST_ID} letters, digits and -_.:")));
        }
        Ok(())
    }

    /// An id that is made after this slot's verdict, and says so.
    pub fn dated_id(settled: u64, rest: &str) -> String {
        format!("after:{settled}:{rest}")
    }

    /// The first slot that an order with this id can be in, in any life of the daemon.
    pub fn earliest_slot(id: &str) -> Slot {
        let after = id.strip_prefix("after:").and_then(|rest| rest.split_once(':')?.0.parse::<u64>().ok());
        Slot(after.map_or(0, |slot| slot.saturating_add(1)))
    }

    /// The order in the venue's own units, or what to change.
    pub fn order(&self, listing: &Listing) -> Result<Order, Problem> {
        Self::check_id(&self.id)?;
        if self.retry_slots > MAX_RETRY_SLOTS {
            return Err(Code::Malformed.because(format!("an order may try again for at most {MAX_RETRY_SLOTS} slots")));
        }
        let asset = listing.asset(&self.symbol)?;
        let (limit, units) = (listing.units(asset).price(&self.limit)?, listing.units(asset));
        let size = units.lots_within(self.size, 1, listing.largest_order(asset));
        let size = Lots(size.map_err(|advice| Code::BadSize.because(format!("the size of {} {advice}", self.symbol)))?);
        Ok(Order { asset, side: self.side, size, limit })
    }
}

/// An order, and what has become of it.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Ticket {
    /// Counted from 1, in the order in which the desk took them.
    pub number: u64,
    /// As in the request.
    pub id: String,
    /// As in the request.
    #[schema(value_type = String, pattern = "^(buy|sell)$")]
    pub side: Side,
    /// As in the request.
    pub size: Size,
    /// As in the request.
    pub symbol: String,
    /// As in the request, with all the asset's decimals.
    pub limit: String,
    /// As in the request.
    pub retry_slots: u32,
    /// When the desk took it, in milliseconds since 1970.
    pub taken_ms: u64,
    /// Where it has got to.
    pub state: OrderState,
    /// The slot whose verdict it waits for. Once it has ended, the last whose verdict that rests on: for a fill, its own.
    pub slot: u64,
    /// The slot of its latest known try. Once it has ended, that of the try which its reason and its proof are about.
    pub try_slot: u64,
    /// While it works at a venue that trades in only some slots: when that slot closes, in milliseconds since 1970.
    pub due_ms: Option<u64>,
    /// The last slot in which it may try. It is fixed when the order is taken, and only a stop lowers it.
    pub last_slot: u64,
    /// Counted from 1.
    pub tries: u32,
    /// How many nodes' receipts the daemon holds for the latest try.
    pub receipts: u8,
    /// Whether a try before the latest was placed, or an order whose place it has taken.
    #[serde(default)]
    pub placed_before: bool,
    /// When the slot of its first placed try closed, in milliseconds since 1970. Null in records of formats 1 to 3.
    pub placed_ms: Option<u64>,
    /// When a cancel, a stop, a replace or a halt first came for it, likewise.
    pub cancel_ms: Option<u64>,
    /// Whether that was before the daemon knew it to be placed.
    #[serde(default)]
    pub cancel_came_first: bool,
    /// Why it did not fill. While it is trying again, why the try before did not. After a restart it is null for an order
    /// that never reached the market, unless the records show why.
    pub reason: Option<Reason>,
    /// In words: why it did not fill, or what it waits for.
    #[serde(default)]
    pub why: Option<String>,
    /// Whether a stop came while it was working. A try that could not be called back may fill all the same.
    #[serde(default)]
    pub stopped: bool,
    /// The name of the token that it was sent with, or `owner`. Null for an order that was found.
    pub user: Option<String>,
    /// The SenderCompID, if it came over FIX, or replaces an order that did.
    pub session: Option<String>,
    /// What a cancel, a stop, a replace or a halt achieved, if one came while it was working.
    pub cancel: Option<Cancel>,
    /// The user who asked for that.
    pub cancelled_by: Option<String>,
    /// The id of the order whose place it takes.
    pub replaces: Option<String>,
    /// The id of the order that takes its place, if it ends unfilled.
    pub replaced_by: Option<String>,
    /// For a slice, FIX's Day and GTD, and what replaces those: it is sent in no slot that closes after this time, in
    /// milliseconds since 1970.
    pub expires_ms: Option<u64>,
    /// Whether it ended because that time had come.
    #[serde(default)]
    pub timed_out: bool,
    /// The id of the block or list that it is a slice of.
    pub parent: Option<String>,
    /// The asset's latest reference when it was taken, or when its parent was.
    pub arrival: Option<String>,
    /// For each coin or share, if it filled.
    pub price: Option<String>,
    /// The asset's reference price in the slot of the latest try that has ended.
    pub reference: Option<String>,
    /// Null until it has ended, and for good if no try reached the market, since nothing was then computed for it.
    pub proof: Option<Proof>,
    /// Rises with each change.
    pub revision: u32,
    /// Whether it will never change again, unless the venue is halted.
    pub done: bool,
}

impl Ticket {
    /// What it traded in the venue's own units, if it has a price.
    pub fn fill(&self, listing: &Listing) -> Option<Order> {
        let (asset, size, limit) = listing.read_back(&self.symbol, self.size, self.price.as_deref()?)?;
        Some(Order { asset, side: self.side, size, limit })
    }

    /// Whether three or more nodes are known to have had any try of it, or of an order whose place it has taken.
    pub fn was_placed(&self) -> bool {
        let was_served = self.price.is_some() || self.reason.is_some_and(Reason::is_served);
        self.placed_before || was_served || usize::from(self.receipts) >= qm_primitives::SMALL_CREW
    }
}

/// Where an order has got to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum OrderState {
    /// It is on disk, and has a slot. From here on it may fill.
    Queued,
    /// Three or more nodes have signed receipts for it.
    Placed,
    /// Nothing was heard of its slot in time, or the daemon has been restarted. It may have filled, so do not replace it. The answer follows.
    Unknown,
    /// It traded and was settled.
    Filled,
    /// It did not trade, and never will.
    Unfilled,
    /// Its outcome is not one that the market can give, so three or more nodes are corrupt. The alarm is raised.
    Lost,
    /// It filled, and the venue has since been halted at the balances from before that. So it did not trade. With no
    /// `price`, its slots could not be read after a restart, and it may never have filled.
    Void,
}

impl OrderState {
    /// Whether the order's outcome is still to come.
    pub fn is_working(self) -> bool {
        matches!(self, Self::Queued | Self::Placed | Self::Unknown)
    }
}

/// Why an order did not fill.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Reason {
    /// No live quote within the limit was left.
    NoQuote,
    /// The balance did not cover it.
    Unfunded,
    /// The venue could not read it.
    Invalid,
    /// It found no lane.
    Busy,
    /// It was not in the sealed slot.
    Missed,
    /// It was placed, and the certified slot lacks it: too few of its receipts reached the ledger in time, or the account
    /// had been frozen or given a new key.
    Expired,
    /// The ledger refused the whole slot.
    Refused,
    /// It was stopped and called back, and no try had reached the market.
    Cancelled,
}

impl Reason {
    /// Whether it is the market's answer, which the sealed slot shows to whoever has the account's keys.
    pub fn is_served(self) -> bool {
        !matches!(self, Self::Missed | Self::Expired | Self::Refused | Self::Cancelled)
    }
}

impl fmt::Display for Reason {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::NoQuote => "no live quote within the limit was left",
            Self::Unfunded => "the balance does not cover it",
            Self::Invalid => "the venue could not read it",
            Self::Busy => "the slot had no lane left for it",
            Self::Missed => "it was not in the sealed slot",
            Self::Expired => "it expired, as too few of its receipts reached the ledger in time",
            Self::Refused => "the ledger refused the whole slot",
            Self::Cancelled => "it was cancelled",
        })
    }
}

/// What is known of the proof of an order's last slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Proof {
    /// The outcome is final, and its proof is on the way.
    Pending,
    /// The ledger has recorded the proof, and it is about this very order and outcome.
    Proved,
    /// The order was forged, its fill is outside its limit, or the proof is about something else. See the daemon's alarm.
    Mismatch,
    /// The archive has no proof of the slot: it has expired, or never came.
    Unchecked,
}
