//! Pseudorandom secret sharing. Every pseudorandom word of the venue comes from here.
//!
//! A secret is the sum of 21 words, one from each pair's key. A node's share weighs each word that it knows by the
//! quadratic that is 1 at zero and vanishes on that pair, so the words that it lacks drop out. To two nodes together
//! the secret is uniform, since they lack one word.
//!
//! A word is 31 bits of a stream. The field has one element fewer, so the all-ones value is drawn again: reading it as
//! zero would make zero twice as likely as any other mask, and at ten million masks a second that is no rare event.

mod hook;
mod party;
mod prss;
mod seat;
mod short;
mod source;
#[cfg_attr(not(target_feature = "avx2"), path = "no_vaes.rs")]
mod vaes;

pub(crate) use hook::Hook;
pub use hook::Stream;
#[cfg(feature = "testing")]
pub use hook::Tweak;
pub(crate) use party::{PartyKey, PartyPurpose, party_words};
pub use prss::{Label, Prss};
pub(crate) use seat::Seat;
