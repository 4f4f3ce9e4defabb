//! The one kind of error that a daemon's users see.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Why a request was not carried out.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[error("{message}")]
pub struct Problem {
    /// For programs.
    #[serde(rename = "error")]
    pub code: Code,
    /// For people. It says what to change.
    pub message: String,
}

/// The kinds of [`Problem`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Code {
    /// The request cannot be read.
    Malformed,
    /// The venue lists no such asset.
    UnknownSymbol,
    /// A price is not a decimal that the venue can hold.
    BadPrice,
    /// A size is out of the venue's bounds.
    BadSize,
    /// A rule is out of the venue's bounds.
    BadRule,
    /// The order breaks a limit of the desk's, which the message names.
    OverLimit,
    /// The desk is halted, and takes no orders.
    DeskHalted,
    /// The order can no longer be replaced, or a brake has overtaken the call.
    TooLate,
    /// A file in the daemon's folder cannot be written. The message says what holds meanwhile.
    NotSaved,
    /// The client order id names a different order, or may be that of one which the records had lost.
    IdInUse,
    /// There is no such order, and none with that id has traded. From the console: there is no such evidence.
    NotFound,
    /// The daemon has no such path. That says nothing of any order.
    UnknownPath,
    /// The path takes other methods. That says nothing of any order.
    WrongMethod,
    /// The token is missing or wrong.
    Unauthorized,
    /// The request came from another site, or under another name, or its token may not do that.
    Forbidden,
    /// The caller took too long to send or to read.
    TooSlow,
    /// The caller is asking for too much at once.
    TooMany,
    /// The daemon is not in touch with the venue, or has yet to read slots that an order may be in.
    NotReady,
    /// The daemon cannot keep its records. Ask again, with the same id, once it has been restarted.
    Stopped,
}

impl Code {
    /// A problem of this kind.
    pub fn because(self, message: impl Into<String>) -> Problem {
        Problem { code: self, message: message.into() }
    }
}
