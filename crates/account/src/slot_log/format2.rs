//! Moves format 2's file `slots` into the records. Each slot had a fixed place in it, with no checksum.
//!
//! The file goes last, so a crash at any moment leaves a folder from which the next start goes on.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, ErrorKind, Read, Seek, SeekFrom};
use std::path::Path;

use qm_api::Proof;
use qm_market::{MAX_ASSETS, Price};
use qm_store::{StoreError, disk};
use serde::Deserialize;

use super::{KeptSlot, MARKOUT_SLOTS, SLOTS};
use crate::mark::{Mark, Store};

// Where each part of a slot's record begins. Numbers are little-endian, and zero stands for none.
const PROOF: usize = 0;
const CLOSE: usize = 1;
const REFERENCES: usize = CLOSE + 8;
const RECORD_BYTES: usize = REFERENCES + 4 * 32;
/// By their codes.
const PROOFS: [Option<Proof>; 4] = [None, Some(Proof::Proved), Some(Proof::Mismatch), Some(Proof::Unchecked)];
/// A time before this, in 1978, has lost its last bytes to a full disk.
const EARLIEST_US: u64 = 1 << 48;
const SLOTS_IN_A_TRANSACTION: usize = 4096;

/// What an order and a maker's fill have in common.
#[derive(Deserialize)]
struct Entry {
    slot: u64,
    price: Option<String>,
}

pub fn take_over_file(path: &Path, store: &Store, mark: &Mark) -> Result<(), StoreError> {
    let file = match File::open(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        file => file.map_err(disk)?,
    };
    let mut fills = BTreeSet::from_iter(mark.orders.loose_fills().map(|(slot, _)| slot.0));
    for entry in store.snapshot()? {
        let Entry { slot, price } = entry?;
        fills.extend(price.map(|_| slot));
    }
    let mut needed = fills.clone();
    for later in MARKOUT_SLOTS {
        needed.extend(fills.iter().map(|slot| slot + later));
        needed.extend(mark.gaps.ranges().iter().flat_map(|gap| gap.end.0..gap.end.0 + later));
    }
    for slots in Vec::from_iter(needed).chunks(SLOTS_IN_A_TRANSACTION) {
        let mut changes = Vec::new();
        for &slot in slots {
            if SLOTS.get(store, "", slot)?.is_none() {
                changes.push(SLOTS.put("", slot, &read(&file, slot, fills.contains(&slot)).map_err(disk)?));
            }
        }
        store.commit(mark, &[], &changes)?;
    }
    std::fs::remove_file(path).map_err(disk)
}

fn read(mut file: &File, slot: u64, has_fill: bool) -> io::Result<KeptSlot> {
    let mut record = [0; RECORD_BYTES];
    file.seek(SeekFrom::Start(slot * RECORD_BYTES as u64))?;
    file.chain(io::repeat(0)).read_exact(&mut record)?;
    let prices = record[REFERENCES..].as_chunks().0.iter().map(|&bytes| Price(u32::from_le_bytes(bytes)));
    let close_us = u64::from_le_bytes(record[CLOSE..].as_chunks().0[0]);
    Ok(KeptSlot {
        has_fill,
        references: (0..).zip(prices).take(MAX_ASSETS).filter(|(_, price)| price.0 > 0).collect(),
        proof: PROOFS.get(usize::from(record[PROOF])).copied().flatten().filter(|_| has_fill),
        close_us: (close_us >= EARLIEST_US).then_some(close_us),
    })
}
