//! The part of a record that an auditor reads. Nothing in it is trusted but `genesis.json`.
//!
//! | file | holds |
//! | --- | --- |
//! | `blocks` | every final block from the first, or from the snapshot, with its certificate, in Borsh, one after another |
//! | `snapshot` | if the record does not start at the first block, a certified checkpoint |
//! | `evidence/<name>` | a [`Dossier`] for each slashing |
//! | `proofs/<hash>` | a slot's, tape's or sheet's proof, named by the hash that the ledger has for it |

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Write};
use std::path::PathBuf;
use std::sync::Arc;

use borsh::BorshDeserialize;
use qm_primitives::{Digest, encode};
use qm_protocol::{FinalBlock, Slashing, Snapshot};

use crate::Dossier;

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

    /// Goes on with a record, or starts one. It is cut short at the first block that is torn, or that `keep` refuses.
    pub fn reopen(&self, mut keep: impl FnMut(&FinalBlock) -> bool) -> io::Result<BlockWriter> {
        fs::create_dir_all(self.0.join("proofs"))?;
        let file = File::options().create(true).append(true).open(self.0.join("blocks"))?;
        let kept = self.blocks()?.map_while(|block| block.ok().filter(&mut keep));
        file.set_len(kept.map(|block| borsh::object_length(&block)).sum::<io::Result<usize>>()? as u64)?;
        Ok(BlockWriter(file))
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

    /// What is filed as the proof with this hash.
    pub fn proof(&self, digest: &Digest) -> Option<Arc<Vec<u8>>> {
        fs::read(self.proof_path(digest)).ok().map(Arc::new)
    }

    /// The checkpoint that its blocks follow, unchecked, if they do not start at the first.
    pub fn snapshot(&self) -> io::Result<Option<Snapshot>> {
        match fs::read(self.0.join("snapshot")) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            bytes => borsh::from_slice(&bytes?).map(Some),
        }
    }

    /// Starts the record afresh from a checkpoint. Any blocks that it had are set aside, since a hostile relay may have
    /// offered the checkpoint to be rid of them.
    pub fn create_from(&self, snapshot: &Snapshot) -> io::Result<BlockWriter> {
        if self.blocks().is_ok_and(|mut blocks| blocks.next().is_some()) {
            for name in ["blocks", "snapshot"].into_iter().filter(|name| self.0.join(name).exists()) {
                let aside = format!("{name}-before-{}", snapshot.certificate.header.height);
                fs::rename(self.0.join(name), self.0.join(aside))?;
            }
        }
        let blocks = self.create()?;
        fs::write(self.0.join("snapshot"), encode(snapshot)).map(|()| blocks)
    }

    /// Where within a record the dossier is, for a slashing in the block at this height.
    pub fn evidence_name(height: u64, slashing: &Slashing) -> String {
        format!("evidence/{}-{}-{height}", slashing.node, slashing.offence.name())
    }

    /// Files a dossier, and says where within the record.
    pub fn put_evidence(&self, dossier: &Dossier) -> io::Result<String> {
        let name = Self::evidence_name(dossier.certificate.header.height, &dossier.slashing);
        fs::create_dir_all(self.0.join("evidence"))?;
        fs::write(self.0.join(&name), dossier.to_bytes()).map(|()| name)
    }
}

impl BlockWriter {
    /// Adds the next block.
    pub fn append(&mut self, block: &FinalBlock) -> io::Result<()> {
        self.0.write_all(&encode(block))
    }
}
