//! What FIX keeps in the desk's records. A row's name is its session's, unless it says otherwise.

use std::collections::BTreeMap;
use std::ops::Range;

use qm_market::{Order, Slot};
use qm_store::Shelf;
use serde::{Deserialize, Serialize};

use super::notes::Notes;
use super::reports::Told;
use super::session::{Numbers, Sent};
use super::wire::Message;

/// Under the number 0.
pub const SESSIONS: Shelf<Progress> = Shelf::new("fix sessions");
/// Those of them that are drop copies, with their token's name, and by the [key](PutOff::key) of their own.
pub const COPIES: Shelf<()> = Shelf::new("fix drop copies");
/// Likewise, those that trade.
pub const TRADERS: Shelf<()> = Shelf::new("fix trading sessions");
/// By MsgSeqNum, the messages that may be asked for again.
pub const SENT: Shelf<Sent> = Shelf::new("fix sent");
/// By slot, as an account has one order in each.
pub const FILLS: Shelf<Fill> = Shelf::new("fix fills");
/// With no name, and by slot, the trading session that was told of each found fill.
pub const BOOKERS: Shelf<String> = Shelf::new("fix bookers");
/// By the [key](PutOff::key) of a ClOrdID.
pub const PUT_OFF: Shelf<PutOff> = Shelf::new("fix put off");
/// By the [key](PutOff::key) of a cancel's ClOrdID, that of its order.
pub const CANCELS: Shelf<String> = Shelf::new("fix cancels");
/// With a token's name, and by the key of what it asked, the answer to each mass cancel that was carried out.
pub const MASS_CANCELS: Shelf<Message> = Shelf::new("fix mass cancels");
/// With a ClOrdID for its name, and under the number 0.
pub const NOTES: Shelf<Notes> = Shelf::new(qm_desk::NOTES);
/// With no name, and under the number 0: how many orders format 1 took. Their fills keep the ExecIDs that it gave.
pub const FORMAT_1_ORDERS: Shelf<u64> = Shelf::new("fix format 1");

/// For each token that may trade.
pub const MAX_SESSIONS: usize = 64;
/// For each token that may only read.
pub const MAX_COPIES: usize = 8;
/// Numbers are used only while the client is connected and reading, so it misses at most what a socket holds.
pub const KEPT_NUMBERS: u64 = 200_000;

/// Where a session has got to.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    pub numbers: Numbers,
    /// Every ending that was sent under a lower number has been read, or has been sent again under a higher one.
    pub unread_from: u64,
    pub owed: Owed,
    /// The last connection was dropped because the client did not read, so it could not be told why.
    pub was_slow: bool,
    /// The name of the token whose session it is. Records of formats 1 and 2 have none until its next Logon.
    pub user: Option<String>,
}

/// What a session has yet to be told.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Owed {
    /// The orders that may yet need a report, by ClOrdID.
    pub watched: BTreeMap<String, Told>,
    /// It has heard of the found orders with lower numbers.
    #[serde(default)]
    pub finds_from: u64,
    /// Orders were found that it does not resend, and it has yet to be told to ask after its open ones.
    #[serde(default)]
    pub must_ask: bool,
    /// Until this time by its own clock, in microseconds, it may have been told what the records lack.
    #[serde(default)]
    pub forgotten_until_us: u64,
    /// By a watched order's ClOrdID, that of the request to cancel it.
    #[serde(default)]
    pub cancels: BTreeMap<String, String>,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub blocks: super::blocks::Watched,
    /// The numbers of its [mass cancels' reports](super::mass_reports) that wait.
    #[serde(default, skip_serializing_if = "Range::is_empty")]
    pub mass_reports: Range<u64>,
    /// Only for a drop copy: the number of the first order that it has yet to watch. Older records have 0 until it has begun.
    pub copy_from: Option<u64>,
}

/// A rejection that waits until the desk knows that no such order has traded.
#[derive(Serialize, Deserialize)]
pub struct PutOff {
    pub id: String,
    /// Those that were asked for, if they are valid.
    pub terms: Option<Order>,
    pub rejection: Message,
    /// The order was resent, and may have had an ending that the records lack.
    #[serde(default)]
    pub may_have_ended: bool,
    /// The last slot that had been frozen when it was put off.
    #[serde(default)]
    pub slot: Slot,
    /// The client has heard nothing of it, as a seal was expected to bring the rejection at once.
    #[serde(default)]
    pub is_unanswered: bool,
}

impl PutOff {
    pub fn new(id: &str, terms: Option<Order>, rejection: Message) -> Self {
        Self { id: id.into(), terms, rejection, may_have_ended: false, slot: Slot(0), is_unanswered: false }
    }

    pub fn key(id: &str) -> u64 {
        qm_account::label::key_of(id)
    }
}

/// A fill that a session knows of.
#[derive(Clone, Serialize, Deserialize)]
pub enum Fill {
    /// With its report, from which a Trade Cancel can be made.
    Stands(Message),
    /// It has had its Trade Cancel.
    Undone,
}
