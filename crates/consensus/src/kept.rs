//! Reads the final blocks out of the files of a validator that is not running.
//!
//! A validator signs a header only once its block is in these files, with a finalization of that block or of a later
//! one. So whatever anybody has been shown a certificate for is here at every honest signer, even if none of them has
//! seen the certificate itself.

use std::path::Path;
use std::sync::Arc;
use std::{fs, io};

use commonware_codec::CodecShared;
use commonware_consensus::simplex::types::Finalization;
use commonware_consensus::{Block as _, Heightable};
use commonware_cryptography::Digestible;
use commonware_cryptography::certificate::Scheme as _;
use commonware_parallel::Sequential;
use commonware_runtime::{Runner, tokio};
use commonware_storage::archive::{Archive, Identifier};
use qm_protocol::ordering::UNSTORED_BLOCKS;
use qm_protocol::{Block, Venue};

use super::storage::{Partitions, failed};
use super::{Entry, Hash, Runtime, Scheme, Stopped, VOTE_LABEL, namespace, participants};

/// What a validator's files have after some height.
pub struct Kept {
    /// Those that follow on from there and that a quorum's votes show to be final, oldest first.
    pub blocks: Vec<Arc<Block>>,
    /// The last block that it may have signed. That is beyond those if any is missing or damaged.
    pub tip: u64,
}

/// `None` if the files cannot be opened, or have no quorum's votes for any block.
pub fn final_blocks_after(venue: &Venue, folder: &Path, partition: &str, height: u64) -> io::Result<Option<Kept>> {
    let keys = participants(venue.genesis.validators.iter().map(|it| &it.key)).map_err(io::Error::other)?;
    let (scheme, partitions) = (Scheme::verifier(&namespace(VOTE_LABEL, &venue.id), keys), Partitions::new(partition));
    // commonware repairs what it opens, and the folder must be left as it is.
    let copy = tempfile::tempdir()?;
    for name in partitions.final_blocks().chain(partitions.caches()) {
        copy_files(&folder.join(&name), &copy.path().join(&name))?;
    }
    let runtime = tokio::Config::new().with_worker_threads(1).with_storage_directory(copy.path());
    // The caller's thread may belong to another runtime.
    let reading = std::thread::spawn(move || {
        tokio::Runner::new(runtime).start(|context| async move { read(context, &scheme, &partitions, height).await })
    });
    Ok(reading.join().unwrap_or_else(|_| Err(failed("it could not be opened"))).unwrap_or_else(|error| {
        tracing::warn!(%error, "the last blocks in {} cannot be read", folder.display());
        None
    }))
}

/// A file that cannot be read is left out, as a damaged one. One that cannot be written is an error.
fn copy_files(from: &Path, to: &Path) -> io::Result<()> {
    for file in fs::read_dir(from).into_iter().flatten().flatten() {
        if let Ok(bytes) = fs::read(file.path()) {
            fs::create_dir_all(to)?;
            fs::write(to.join(file.file_name()), bytes)?;
        }
    }
    Ok(())
}

async fn read<E: Runtime>(
    mut context: E,
    scheme: &Scheme,
    partitions: &Partitions,
    after: u64,
) -> Result<Option<Kept>, Stopped> {
    let validators = scheme.participants().len();
    let finalizations = context.child("finalizations");
    let finalizations =
        partitions.archive::<_, Finalization<Scheme, Hash>>(finalizations, "finalizations", validators).await?;
    let entries = partitions.archive::<_, Entry<Block>>(context.child("blocks"), "blocks", ()).await?;
    let (Some(last_votes), Some(last_entry)) = (finalizations.last_index(), entries.last_index()) else {
        return Ok(None);
    };
    let votes = finalizations.get(Identifier::Index(last_votes)).await.map_err(failed)?;
    if !votes.is_some_and(|it| it.verify(&mut context, scheme, &Sequential)) {
        return Ok(None);
    }
    // A block and its votes are written side by side. A power cut can leave one without the other, and so can damage to
    // what it has signed. The other is then looked for where it was put before it was final.
    let tip = last_votes.max(last_entry);
    let last = tip.min(entries.next_gap(after + 1).0.unwrap_or(after).saturating_add(UNSTORED_BLOCKS));

    // A block is final if a finalization names it, or it is the parent of one that is final.
    let (mut newest_first, mut final_digest) = (Vec::new(), None);
    for height in (after + 1..=last).rev() {
        let mut entry = entries.get(Identifier::Index(height)).await.ok().flatten();
        if final_digest.is_none() {
            let finalization = match entry.as_ref().filter(|_| height > last_votes) {
                Some(entry) => cached(&context, partitions, &["finalizations"], validators, entry.digest()).await,
                None => finalizations.get(Identifier::Index(height)).await.ok().flatten(),
            };
            let finalization = finalization.filter(|it| it.verify(&mut context, scheme, &Sequential));
            final_digest = finalization.map(|it| it.proposal.payload);
        }
        if let Some(digest) = final_digest.filter(|_| height > last_entry) {
            entry = cached(&context, partitions, &["verified", "notarized", "certified"], (), digest).await;
        }
        let entry = entry.filter(|entry| Some(entry.digest()) == final_digest && entry.height().get() == height);
        final_digest = entry.as_ref().map(Entry::parent);
        match entry.and_then(|entry| entry.block) {
            Some(block) => newest_first.push(block),
            None => newest_first.clear(),
        }
    }
    Ok(Some(Kept { blocks: newest_first.into_iter().rev().collect(), tip }))
}

/// What one of these caches has for the block with this hash.
async fn cached<E: Runtime, V: CodecShared>(
    context: &E,
    partitions: &Partitions,
    names: &[&'static str],
    codec_config: V::Cfg,
    digest: Hash,
) -> Option<V> {
    for name in names {
        let context = context.child("cache").child(name);
        if let Ok(cache) = partitions.archive(context, &Partitions::cache(name), codec_config.clone()).await
            && let Ok(Some(found)) = cache.get(Identifier::Key(&digest)).await
        {
            return Some(found);
        }
    }
    None
}
