//! The part of a record that an auditor reads. Nothing in it is trusted but `genesis.json`.
//!
//! | file | holds |
//! | --- | --- |
//! | `blocks` | every final block from the first, with its certificate, in Borsh, one after another |
//! | `proofs/<hash>` | a slot's, tape's or sheet's proof, named by the hash that the ledger has for it |

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Write};
use std::path::PathBuf;

use borsh::BorshDeserialize;
use qm_primitives::{Digest, encode};
use qm_protocol::FinalBlock;

/// A record's folder.
#[derive(Clone, Debug)]
pub struct Record(pub PathBuf);

/// Adds blocks to a record.
#[derive(Debug)]
pub struct BlockWriter(File);

impl Record {
    /// Starts a record with no blocks.
    pub fn create(&self) -> io::Result<BlockWriter> {
        fs::create_dir_all(self.0.join("proofs"))?;
        File::create(self.0.join("blocks")).map(BlockWriter)
    }

    /// The blocks, unchecked. One that cannot be read is the last item.
    pub fn blocks(&self) -> io::Result<impl Iterator<Item = io::Result<FinalBlock>> + use<>> {
        let mut file = Some(BufReader::with_capacity(1 << 20, File::open(self.0.join("blocks"))?));
        Ok(std::iter::from_fn(move || {
            let mut reader = file.take()?;
            if reader.fill_buf().is_ok_and(<[u8]>::is_empty) {
                return None;
            }
            Some(FinalBlock::deserialize_reader(&mut reader).inspect(|_| file = Some(reader)))
        }))
    }

    /// Where the proof with this hash is, if the record has it.
    pub fn proof_path(&self, digest: &Digest) -> PathBuf {
        self.0.join("proofs").join(digest.to_string())
    }
}

impl BlockWriter {
    /// Adds the next block.
    pub fn append(&mut self, block: &FinalBlock) -> io::Result<()> {
        self.0.write_all(&encode(block))
    }
}
