//! Computing on secret shares among seven nodes, of which two may be corrupt. This crate knows no market.
//!
//! - [`NodeKeys`], [`PartyKeys`] and [`Reveal`] are the keys, and [`Prss`] turns them into shares of random words.
//! - A [`Session`] plays one node's part in a job, whose program talks to its crew through a [`Link`].
//! - [`make_tape`] and [`run()`] are the two programs that evaluate a circuit.
//! - [`Evidence`] and [`Demand`] are what a ledger checks.
//!
//! `docs/engine.md` is the map, and each module's opening comment says why it is safe.

/// Gives types that hold secrets a `Debug` that shows nothing.
macro_rules! opaque_debug {
    ($($name:ty),+) => {$(
        impl std::fmt::Debug for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                f.write_str(concat!(stringify!($name), "(..)"))
            }
        }
    )+};
}

mod engine;
mod evidence;
mod keys;
pub mod local;
mod memo;
mod random;
mod run;
mod shares;
mod tape;
#[cfg(feature = "testing")]
pub mod testing;

pub use engine::*;
pub use evidence::*;
pub use keys::*;
pub use memo::Memo;
pub use random::{Label, Prss, Stream};
pub use run::{Inputs, Run, RunWords, run, run_watched};
pub use shares::{Shares, interpolate, lagrange, point};
pub use tape::{Tape, TapeShares, TapeWords, carry_masks, make_tape, rounds_fit, state_masks, unmask_state};
