//! The exchange engine.

mod message;

pub use message::*;
