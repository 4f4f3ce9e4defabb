//! Keys, and everything that is agreed or revealed with them.
//!
//! For each of the 21 [`Pair`]s of nodes, the other five hold a scalar `k`, and `K = k * G` is public. Three nodes
//! hold all 21 between them, and two miss one. Every secret of the venue is a sum of 21 pseudorandom words, one for
//! each pair, under a key that is `k` times some point:
//!
//! | point | gives | who else can learn it |
//! | --- | --- | --- |
//! | a party's exchange key | that party's pads | the party |
//! | `Hash(seed, job)` | a job's masks | everybody, if the job is void |
//! | `Hash(nonce, tape)` | with the party's key, its outcome masks | everybody, once the result is final |
//! | `Hash(lottery, slot)` | the slot's lotteries | everybody, once the seal is final |

mod accounts;
mod ciphertext;
mod curve;
mod dealing;
mod exchange;
mod handover;
mod lock;
mod node;
mod pair;
mod party;
mod reveal;
mod sealed;
mod tree;

pub use accounts::{Accounts, OutcomeShares};
pub use ciphertext::Ciphertext;
pub use curve::Point;
pub use dealing::{Complaint, Dealing, DealingPlace, PairSecret};
pub use exchange::{ExchangeSecret, MacKey, MacTable, Possession, Tag};
pub use handover::Handover;
pub use lock::{Lock, LockKey, Locked, Opener, Token};
pub use node::{NodeKeys, PairKeys, Scope};
pub use pair::{PAIRS, Pair, PairSet};
pub use party::{BLINDER_WORDS, LockedLeaves, NarrowKey, OutcomeMasks, PairTables, PartyKeys, ViewingKey};
pub use reveal::{Collector, Purpose, Reveal, Revealed, Reveals};

/// Why a key, or a proof about one, was refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum KeyError {
    /// Some bytes are not a point, or are the identity.
    #[error("not a usable point")]
    Point,
    /// A proof does not verify.
    #[error("the proof does not verify")]
    Proof,
    /// A node was given the wrong pairs, or a message names the wrong ones.
    #[error("the wrong pairs")]
    Pairs,
    /// A complaint is about a part that is right.
    #[error("the dealing is right")]
    Unfounded,
    /// A party is not admitted, or there is no room for it.
    #[error("no such party")]
    Party,
}
