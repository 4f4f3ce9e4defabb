//! The seeded simulator, and the adversaries.

pub mod adversary;
pub mod world;
