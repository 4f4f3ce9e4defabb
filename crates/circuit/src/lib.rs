//! Circuits over secret words. A circuit is described once, and running it in the clear, making a tape, running on
//! shares, proving and verifying all read that description.
//!
//! - [`Circuit`] is the description, and [`kernel`] and [`maps`] are the arithmetic that its readers share.
//! - [`Builder`] writes one, and [`gadgets`] hold the only ways in which a circuit opens a value.
//! - [`clear`] evaluates one without secrecy, and [`Cost`] counts it.

mod builder;
pub mod clear;
mod cost;
mod description;
pub mod gadgets;
pub mod kernel;
pub mod lanes;
pub mod maps;
mod reading;
pub mod toy;

pub use builder::{Builder, Quadratic, Secret};
pub use cost::Cost;
pub use description::*;
pub use reading::Facts;
