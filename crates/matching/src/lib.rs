//! The market, written once as a circuit.
