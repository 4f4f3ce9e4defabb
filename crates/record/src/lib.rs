//! A **record** is a venue's history in an object store: a folder, or a prefix in an S3 bucket. An archive keeps one, a
//! replay leaves one, and an auditor reads either.
//!
//! | object | holds |
//! | --- | --- |
//! | `manifest.json` | the [`Manifest`]: which venue, and which results should have their proofs |
//! | `genesis.json` | a copy of the genesis file, for a reader who has none of its own |
//! | `blocks/<shard>/<first>-<last>-<slot>` | a [`Segment`] of consecutive final blocks, with their certificates |
//! | `snapshots/<shard>/<height>-<height>-<slot>` | a certified checkpoint |
//! | `committees/<epoch>` | a certificate that announces that epoch's committee |
//! | `proofs/<hash>` | a proof, named by the hash that the ledger has for it |
//! | `states/<slot>-<tape>` | only in format 1: a triple's recent masked state, for the last resort |
//! | `unaudited/<hash>` | a masked state that has long awaited an auditor, until one has passed it |
//! | `evidence/<node>-<offence>-<height>` | the evidence file of one slashing. A node's second for that offence in that block has `<offence>.2` |
//! | `wanted/<height>`, `missing/<height>` | proofs that an archive has [yet to fetch](Wanted), and those that nobody has supplied |
//! | `proofs-expired` | once its successor has run for as long as proofs are kept: that all of them go |
//! | `uncertified/<height>` | after a crash, [the last blocks](UNCERTIFIED), for which the successor's estate vouches |
//! | `writer` | at the top of a bucket: which process writes to it |
//! | `damaged/<name>` | an object that failed an archive's check. Nothing reads it |
//! | `ends/<height>`, `finished/<height>`, `sums/<folder>` | once the venue has a successor: how far the record reached, that no result came later, and if it is of an earlier format, its objects' hashes |
//!
//! Every object is written whole or not at all. So a writer may be killed at any
//! moment, and a reader needs no lock.
//!
//! **Most methods check nothing that they read.** Names only say where to look. A reader that holds the genesis file
//! verifies certificates and hashes itself, so whoever keeps a record can withhold history and cannot alter it.

mod advice;
mod expired;
mod index;
mod lease;
mod manifest;
mod objects;
mod place;
mod record;
mod replay;
mod root;
mod store;
mod uncertified;
mod writer;

pub use expired::Expired;
pub use index::Entry;
pub use manifest::Manifest;
pub use objects::{FINISHED, GENESIS, MANIFEST, PROOFS_EXPIRED, if_sound};
pub use record::{Record, Segment, Wanted};
pub use uncertified::UNCERTIFIED;
pub use writer::{Writer, expiring_with, proofs_of, proved_in};
