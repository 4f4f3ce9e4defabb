//! All that passes between a validator's core and whatever orders its blocks.
//!
//! In a real process that is `qm-consensus`. The simulator puts a seeded service in its place, which has to keep
//! five promises:
//! - Every validator is given the same block at each height, and a quorum found that block sound.
//! - A [`Request::Final`] block is durable. After a restart it is given again, unless [`Reply::Stored`] covered it.
//! - If more honest validators than can be corrupt are told [`Request::Finalising`] for one view, that block will be final.
//! - It may skip blocks that a quorum has certified. The core then fetches them from its peers.
//! - No block is given that is more than `UNSTORED_BLOCKS` beyond the last that the core has stored.

use std::sync::Arc;
use std::time::Duration;

use qm_primitives::{NODES, SMALL_CREW};

/// How many blocks that it has not stored the core may be given, and so may have signed.
pub const UNSTORED_BLOCKS: u64 = 256;

/// Labels the hash of a block as consensus sees it.
pub const ENTRY_LABEL: &str = "quillmark consensus entry";
/// Labels a vote in consensus.
pub const VOTE_LABEL: &str = "quillmark consensus vote";
/// Labels the handshake of a link of consensus.
pub const LINK_LABEL: &str = "quillmark consensus link";
/// What separates the hashes and signatures of consensus from all others. Validators must agree on these.
pub const LABELS: [&str; 3] = [ENTRY_LABEL, VOTE_LABEL, LINK_LABEL];

/// What the ordering service asks of the core. A request may be abandoned without notice.
#[derive(Clone, Debug)]
pub enum Request<B> {
    /// This validator leads. The core answers as soon as something waits, and with an empty block if nothing comes.
    Propose {
        /// Repeated in the answer.
        ticket: u64,
        /// The blocks that the new one builds on and that have not been given as final, newest first.
        ancestors: Vec<Arc<B>>,
    },
    /// Another validator leads. The core may take its time, or never answer.
    Vet {
        /// Repeated in the answer.
        ticket: u64,
        /// The proposal.
        block: Arc<B>,
    },
    /// A block, and this validator's vote to finalise it, are on its disk. It will never vote to skip that view.
    Finalising {
        /// The view of the vote.
        view: u64,
        /// The height that the block would have.
        height: u64,
        /// The block.
        block: Arc<B>,
    },
    /// A block is final. They come in order, but may come again.
    Final {
        /// The first block has height 1.
        height: u64,
        /// The block.
        block: Arc<B>,
    },
    /// From now on a view may take this much longer than usual, and so may a proposal's journey.
    Allow(Duration),
}

/// What the core tells the ordering service.
#[derive(Clone, Debug)]
pub enum Reply<B> {
    /// The answer to [`Request::Propose`].
    Proposed {
        /// From the request.
        ticket: u64,
        /// The proposal.
        block: Arc<B>,
    },
    /// The answer to [`Request::Vet`].
    Vetted {
        /// From the request.
        ticket: u64,
        /// Whether to vote for the block.
        sound: bool,
    },
    /// The blocks up to this height are certified and on the core's disk, so it will not need them again.
    Stored(u64),
}

/// What the nodes have shown a validator's core since it started. Its own disk, and its colleagues', may be backups.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Witnesses {
    /// Too few have answered, or one has a block that is far beyond the disk.
    #[default]
    Wanting,
    /// Enough have answered, and know no better. But they may be on backups too, or have stopped before the ledger did.
    Unopposed,
    /// Enough have shown certificates, and three of them followed the ledger to where the disk ends, and have run since.
    Confirming,
}

impl Witnesses {
    /// So many nodes include one of any three that have released a result.
    pub const NEEDED: usize = NODES - SMALL_CREW + 1;
}
