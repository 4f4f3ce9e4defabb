//! A validator.

pub mod consensus;
mod ordering;

pub use ordering::{Reply, Request};
