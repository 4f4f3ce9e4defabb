//! What a cancel names, and what it achieved.

use qm_market::Side;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{OrderState, Ticket};

/// What a cancel achieved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Cancel {
    /// The order did not trade, and never will.
    Cancelled,
    /// It filled all the same, or had ended already.
    TooLate,
    /// It will not be sent again. But the outcome of a try is not known yet, or the ledger has yet to note that the id has ended.
    Pending,
}

impl Cancel {
    /// For an order that was working when the cancel came.
    pub fn of(state: OrderState) -> Self {
        match state {
            OrderState::Unfilled => Self::Cancelled,
            _ if state.is_working() => Self::Pending,
            _ => Self::TooLate,
        }
    }
}

/// The answer to a cancel or a replace.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct Cancellation {
    /// What it achieved.
    pub result: Cancel,
    /// The order that it was for. A cancel of one that has been replaced is for the one in its place.
    pub order: Ticket,
    /// The one that takes its place, if any. It is sent only if the result is `cancelled`.
    pub replacement: Option<Ticket>,
    /// Whether this answers a replacement that had been taken before, so that the request changed nothing.
    #[serde(default)]
    pub repeated: bool,
}

/// Which of the working orders to cancel. With neither field, all.
#[derive(Clone, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Selection {
    /// Only this asset's.
    pub symbol: Option<String>,
    /// Only those on this side.
    #[schema(value_type = Option<String>, pattern = "^(buy|sell)$")]
    pub side: Option<Side>,
}

/// What `resume` lifts besides the bar on ids that ended without reaching the market. With either, an id that has filled can trade
/// again.
#[derive(Clone, Copy, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Waiver {
    /// Takes ids that may have traded in slots which no archive has supplied.
    pub unread_slots: bool,
    /// Takes ids that may be those of fills found from formats 1 to 3.
    pub old_fills: bool,
}
