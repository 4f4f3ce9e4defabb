//! What we add to consensus's own messages: an entry, a testimony, and remains. The last two hold its votes and
//! certificates.
#![no_main]
#![allow(dead_code)]

#[path = "../../crates/consensus/src/entry.rs"]
mod entry;
#[path = "../../crates/consensus/src/remains.rs"]
mod remains;
#[path = "../../crates/consensus/src/witness.rs"]
mod witness;

use commonware_codec::{DecodeExt, Encode};
use qm_fuzz::{Shelf, runs, sow};
use qm_protocol::Block;

type Scheme = commonware_consensus::simplex::scheme::ed25519::Scheme;
type Hash = commonware_cryptography::blake3::Digest;
type Entry = entry::Entry<Block>;

fn seed() {
    let blocks = runs::blocks(&qm_primitives::remembering_checks(runs::short));
    let blocks =
        Shelf::new(blocks.into_iter().map(|it| (it.block.transactions.first().map(runs::kind_of_transaction), it)));
    let entries = blocks.samples().filter_map(|it| Entry::after(Default::default(), [0; 32].into(), it.block.clone()));
    sow("consensus", entries.map(|it| it.encode().into()).chain([[&[0, 0, 1][..], &[0; 120]].concat(), vec![1; 400]]));
}

libfuzzer_sys::fuzz_target!(init: seed(), |bytes: &[u8]| {
    if let Ok(entry) = Entry::decode(bytes.to_vec()) {
        assert_eq!(entry.encode(), bytes);
    }
    if let Some(testimony) = witness::Testimony::decode(bytes.to_vec(), 4) {
        testimony.view();
    }
    if let Some(remains) = remains::Remains::decode(bytes.to_vec(), 4) {
        remains.anchor();
    }
});
