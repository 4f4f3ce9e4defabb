//! Keys, shares, tapes and runs.
