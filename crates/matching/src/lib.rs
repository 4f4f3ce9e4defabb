//! The market, written once as a circuit.

mod shape;

pub use shape::Shape;
