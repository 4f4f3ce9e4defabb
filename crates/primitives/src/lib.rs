//! What every other crate is made of: field words, hashes, signatures, Merkle trees, time and the names of nodes.
//!
//! Everything that is hashed, signed, sent or stored is encoded with Borsh. It has one encoding for each value, and
//! its integers have a fixed width, so the size of a message never depends on the numbers in it.

mod checks;
mod digest;
pub mod merkle;
mod nodes;
mod pages;
mod signed;
mod time;
pub mod vectors;
pub mod wide_hash;
mod words;

pub use checks::{check_once, remember_checks_in_a_test, remembering_checks, sharing_checks};
pub use digest::{Digest, encode};
pub use nodes::{FULL_CREW, MAX_CORRUPT, NODES, NodeId, NodeSet, SMALL_CREW};
pub use pages::{Pages, Paging};
pub use signed::{BadSignature, Signature, Signed, SigningKey, Statement, VerifyingKey};
pub use time::{ClockStep, Time};
pub use words::{MODULUS, Word, Words};
