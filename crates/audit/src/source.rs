//! Where an auditor gets a venue's history: a record, an archive, or the venue's own servers.
//!
//! No source is trusted. Blocks and checkpoints are held to their certificates, and proofs to the hashes that the
//! ledger has for them. So a source can only withhold, and what it withholds is reported as not verified.

use std::io;
use std::sync::Arc;

use qm_market::Slot;
use qm_primitives::{Digest, Time};
use qm_protocol::{FalseProof, FinalBlock, Header, Snapshot, Transaction, proof_digest};

/// A venue's history. No call waits for the venue: what is not at hand is asked for again.
pub trait Source {
    /// The block at this height, or what there is in its place.
    fn next(&mut self, height: u64) -> io::Result<Next>;

    /// What is damaged, if that is why it has just given a checkpoint.
    fn damage(&mut self) -> Option<String> {
        None
    }

    /// The proof with this hash.
    fn proof(&mut self, digest: &Digest) -> io::Result<Fetched>;

    /// The same for one that [has expired](Self::has_expired). No running server is asked for that.
    fn expired_proof(&mut self, digest: &Digest) -> io::Result<Fetched> {
        self.proof(digest)
    }

    /// A checkpoint from before `slot` was sealed, if it has one that saves reading blocks.
    fn checkpoint_before(&mut self, _slot: Slot) -> io::Result<Option<Arc<Snapshot>>> {
        Ok(None)
    }

    /// Whether the time for which proofs are kept has passed, for the result of a slot that closed at that steady time,
    /// and was announced as proved in that header.
    fn has_expired(&mut self, _slot: Slot, _closed: Time, _proved: &Header) -> io::Result<bool> {
        Ok(false)
    }

    /// The evidence file of this [name](qm_record::Record::evidence_name), unless it is a source that files none.
    fn evidence(&mut self, _name: &str) -> Option<io::Result<Vec<u8>>> {
        None
    }

    /// Starts to bring a false proof to the validators, if it is in touch with them.
    fn accuse(&mut self, _false_proof: FalseProof) {}

    /// Sends a transaction once to each relay and validator that it is in touch with.
    fn submit(&mut self, _transaction: Transaction) {}

    /// Whether the validators have yet to deal with one that it is bringing.
    fn is_accusing(&self) -> bool {
        false
    }
}

/// What a source has at some height.
#[derive(Clone, Debug)]
pub enum Next {
    /// The block.
    Block(FinalBlock),
    /// It lacks the block, and can go on from this later checkpoint.
    Checkpoint(Arc<Snapshot>),
    /// Nothing yet.
    Wait,
    /// It ends here, and was meant to hold the proof of every result in it.
    End,
    /// It was stopped here while the venue ran, so the proofs of its last results had yet to come.
    Cut,
}

/// What a source has under some hash.
#[derive(Clone, Debug)]
pub enum Fetched {
    /// These bytes, unchecked.
    Found(Arc<Vec<u8>>),
    /// It is still looking.
    Wait,
    /// Nothing.
    Missing,
}

/// Whether a source holds something that is not the venue's. Unlike a failure to read it, that will not pass.
pub(crate) fn is_damage(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::InvalidData
}

/// A running venue, with an archive for whatever its servers no longer keep. An archive that cannot be read is an error
/// only when blocks would otherwise be skipped, and a damaged one never is.
#[derive(Debug)]
pub struct Backed<L, A> {
    live: L,
    archive: A,
    /// The last block came from the archive. It is read for as long as it has the next, which spares the servers.
    is_catching_up: bool,
}

impl<L, A> Backed<L, A> {
    /// Starts with the archive.
    pub fn new(live: L, archive: A) -> Self {
        Self { live, archive, is_catching_up: true }
    }
}

impl<L: Source, A: Source> Source for Backed<L, A> {
    fn next(&mut self, height: u64) -> io::Result<Next> {
        if self.is_catching_up
            && let Ok(Next::Block(block)) = self.archive.next(height)
        {
            return Ok(Next::Block(block));
        }
        self.is_catching_up = false;
        let live = self.live.next(height)?;
        let Next::Checkpoint(offered) = &live else { return Ok(live) };
        let archived = match self.archive.next(height) {
            Err(error) if is_damage(&error) => Next::End,
            archived => archived?,
        };
        self.is_catching_up = match &archived {
            Next::Block(_) => true,
            Next::Checkpoint(kept) => kept.certificate.header.height < offered.certificate.header.height,
            Next::Wait | Next::End | Next::Cut => false,
        };
        Ok(if self.is_catching_up { archived } else { live })
    }

    fn proof(&mut self, digest: &Digest) -> io::Result<Fetched> {
        if self.is_catching_up
            && let Ok(Fetched::Found(body)) = self.archive.proof(digest)
            && proof_digest(&body) == *digest
        {
            return Ok(Fetched::Found(body));
        }
        match self.live.proof(digest)? {
            Fetched::Missing => Ok(self.archive.proof(digest).unwrap_or(Fetched::Missing)),
            fetched => Ok(fetched),
        }
    }

    fn damage(&mut self) -> Option<String> {
        self.archive.damage()
    }

    fn expired_proof(&mut self, digest: &Digest) -> io::Result<Fetched> {
        Ok(self.archive.proof(digest).unwrap_or(Fetched::Missing))
    }

    fn checkpoint_before(&mut self, slot: Slot) -> io::Result<Option<Arc<Snapshot>>> {
        self.archive.checkpoint_before(slot)
    }

    fn has_expired(&mut self, slot: Slot, closed: Time, proved: &Header) -> io::Result<bool> {
        self.archive.has_expired(slot, closed, proved)
    }

    fn accuse(&mut self, false_proof: FalseProof) {
        self.live.accuse(false_proof);
    }

    fn submit(&mut self, transaction: Transaction) {
        self.live.submit(transaction);
    }

    fn is_accusing(&self) -> bool {
        self.live.is_accusing()
    }
}
