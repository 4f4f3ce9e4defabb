//! The exchange engine: how a crew opens words, with every message signed for its place.
//!
//! A program is an `async fn` over a [`Link`]. A [`Session`] polls it by hand, so there is no runtime, clock or socket.
//!
//! In each round a node signs a [`Header`]: the job, the round, the transcript that it follows from, and hashes of its
//! shares. It sends the header to all. In a vouched crew a [`fold`] of the shares goes with it, and otherwise the shares
//! go to two members. Four folds, or two lists of shares, and its own give a receiver the polynomial, so it can work out
//! what everybody else's hashes should be. The header is the vouch, and a round takes one hop.
//!
//! **One transcript.** If two honest nodes went on from different values of a masked word, the difference of their
//! next shares would give away a secret.
//! - A [`Mode::Vouched`] crew uses a word only when five headers fit. Three of those are honest, so it is right.
//!   Three members' having gone on from the word can stand for the fifth.
//! - A [`Mode::Whole`] crew sends nothing until every member has signed that it is ready on the same transcript. A triple
//!   does not wait for that, but what it sends stays [`Shut`] until then.
//! - An [`Inquiry`] into a whole crew sends a share only if all of it signed for the transcript that the share follows
//!   from, or to [salvage](Link::salvage) an opening of columns that the ledger has counted. One into a vouched crew
//!   needs no such rule, as both use only right words.
//!
//! **Signatures.** Links are authenticated, so a header that comes from its author is a vouch whether or not its
//! signature is good. A vouched crew therefore checks a signature only when it needs the header as evidence. A whole
//! crew checks each at once, because an inquiry will need them all.

mod ahead;
mod blame;
mod chase;
mod exchange;
mod folds;
mod link;
mod locks;
mod message;
mod packing;
mod polynomial;
mod products;
mod session;
mod sliced;
mod vouch;

pub(crate) use exchange::MAX_CHUNKS;
pub use exchange::{after_gathering, after_terms};
pub use folds::fold;
pub use link::{Announcement, Link};
pub use locks::{Locking, Shut, lock_subject};
pub use message::*;
pub use polynomial::Opening;
pub(crate) use products::Audience;
use qm_primitives::NodeSet;
pub use session::{Inquiry, Patience, Program, Session, Setup};
pub(crate) use sliced::Slice;
pub use sliced::Sliced;

/// Why a job gave no result. It steers the choice of the next crew, and is no evidence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Fault {
    /// At least one of these members sent something wrong.
    #[error("one of {0:?} sent something wrong")]
    Spoilt(NodeSet),
    /// A random word was zero. It happens to about one honest making in a thousand at full size, and a liar can feign
    /// it.
    #[error("a random word was zero")]
    Unlucky,
    /// The session was stopped, or an inquiry has gone as far as it may.
    #[error("stopped")]
    Stopped,
    /// This node's own inputs do not fit the job.
    #[error("{0}")]
    Unfit(&'static str),
}

impl Fault {
    /// Those who may be to blame.
    pub fn suspects(self) -> NodeSet {
        if let Self::Spoilt(suspects) = self { suspects } else { NodeSet::EMPTY }
    }
}
