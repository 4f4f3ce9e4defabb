//! Tests of whole proofs.

pub mod algebra;
