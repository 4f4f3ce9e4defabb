//! Circuits over secret words. A circuit is described once, and running it in the clear, making a tape, running on
//! shares, proving and verifying all read that description.

mod description;

pub use description::*;
