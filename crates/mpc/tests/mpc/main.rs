//! The crate as its users see it, with liars that are built from outside.

#![cfg(test)]

mod blame;
mod folds;
mod handover;
mod keys;
mod runs;
mod short;
mod tapes;
mod triples;
mod world;
