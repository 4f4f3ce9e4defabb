//! Every slot's time, references and proof, for the export of trades. It is written alike with orders and without.
//!
//! Each slot has a fixed place in a sparse file. Nothing rests on it, so it is never synced, and a write that fails only
//! leaves empty cells.

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use qm_client::{Checked, Report, Settled};
use qm_market::{Asset, MAX_ASSETS, Price, Slot};
use qm_primitives::Time;

use crate::Proof;

// Where each part of a slot's record begins. Numbers are little-endian, and zero stands for none.
const PROOF: u64 = 0;
const CLOSE: u64 = 1;
const REFERENCES: u64 = CLOSE + 8;
const RECORD_BYTES: u64 = REFERENCES + 4 * 32;
const _: () = assert!(MAX_ASSETS <= 32, "files that users keep have room for no more");
/// By their codes, from 1.
const PROOFS: [Proof; 3] = [Proof::Proved, Proof::Mismatch, Proof::Unchecked];

pub struct SlotLog(File);

impl SlotLog {
    pub fn open(file: &Path) -> io::Result<Self> {
        File::options().read(true).write(true).create(true).truncate(false).mode(0o600).open(file).map(Self)
    }

    pub fn note(&self, report: &Report, close: impl Fn(Slot) -> Option<Time>) {
        match report {
            Report::Settled(settled) => self.note_result(settled, close(settled.slot)),
            Report::Proved(slot) => self.note_proof(*slot, Proof::Proved),
            Report::Mismatch(slot, _) => self.note_proof(*slot, Proof::Mismatch),
            Report::Recovered(recovered) => {
                for recalled in &recovered.slots {
                    let slot = recalled.settled.slot;
                    self.note_result(&recalled.settled, close(slot));
                    match recalled.proof {
                        Some(Checked::Proved) => self.note_proof(slot, Proof::Proved),
                        Some(Checked::Mismatch(_)) => self.note_proof(slot, Proof::Mismatch),
                        Some(Checked::Unchecked) => self.note_proof(slot, Proof::Unchecked),
                        Some(Checked::Pending) | None => {}
                    }
                }
            }
            _ => {}
        }
    }

    fn note_result(&self, settled: &Settled, close: Option<Time>) {
        let Some(references) = settled.verdict.references() else { return };
        let prices =
            (0..).take(MAX_ASSETS).flat_map(|asset| references.get(Asset(asset)).unwrap_or_default().0.to_le_bytes());
        let bytes = Vec::from_iter(close.map_or(0, |time| time.0).to_le_bytes().into_iter().chain(prices));
        _ = self.0.write_all_at(&bytes, settled.slot.0 * RECORD_BYTES + CLOSE);
    }

    fn note_proof(&self, slot: Slot, proof: Proof) {
        let code = PROOFS.iter().position(|&it| it == proof).map_or(0, |at| at as u8 + 1);
        _ = self.0.write_all_at(&[code], slot.0 * RECORD_BYTES + PROOF);
    }

    fn read<const N: usize>(&self, slot: Slot, part: u64) -> Option<[u8; N]> {
        let mut bytes = [0; N];
        self.0.read_exact_at(&mut bytes, slot.0 * RECORD_BYTES + part).ok()?;
        (bytes != [0; N]).then_some(bytes)
    }

    pub fn close(&self, slot: Slot) -> Option<Time> {
        self.read(slot, CLOSE).map(u64::from_le_bytes).map(Time)
    }

    pub fn reference(&self, slot: Slot, asset: Asset) -> Option<Price> {
        self.read(slot, REFERENCES + 4 * u64::from(asset.0)).map(u32::from_le_bytes).map(Price)
    }

    pub fn proof(&self, slot: Slot) -> Option<Proof> {
        self.read(slot, PROOF).and_then(|[code]| PROOFS.get(usize::from(code) - 1).copied())
    }
}
