//! Holds the circuit to the plain matcher.

#![cfg(test)]

mod in_the_clear;
mod scene;
