//! Consensus's files: the journal of votes, the blocks being voted on, and the last final blocks.

use std::num::{NonZeroU64, NonZeroUsize};

use commonware_codec::CodecShared;
use commonware_consensus::simplex::types::Artifact;
use commonware_runtime::ReadOptions;
use commonware_runtime::buffer::paged::CacheRef;
use commonware_storage::archive::prunable;
use commonware_storage::journal::segmented::variable;
use commonware_storage::translator::EightCap;
use commonware_utils::{NZU16, NZU64, NZUsize};

use super::{Hash, Runtime, Scheme, Stopped};

pub(super) const ITEMS_PER_SECTION: NonZeroU64 = NZU64!(256);
pub(super) const BUFFER_BYTES: NonZeroUsize = NZUsize!(64 << 10);

const ARCHIVES: [&str; 2] = ["finalizations", "blocks"];
const MARSHAL_CACHES: [&str; 5] = ["verified", "notarized", "certified", "notarizations", "finalizations"];
const ARCHIVE_PARTS: [&str; 3] = ["metadata", "key", "value"];

pub(super) struct Partitions {
    prefix: String,
    page_cache: CacheRef,
}

pub(super) fn failed(error: impl std::fmt::Display) -> Stopped {
    Stopped::Storage(error.to_string())
}

impl Partitions {
    pub fn new(prefix: &str) -> Self {
        Self { prefix: prefix.into(), page_cache: CacheRef::new(NZU16!(4084), NZUsize!(1024)) }
    }

    pub fn journal(&self) -> String {
        format!("{}-votes", self.prefix)
    }

    pub fn marshal(&self) -> String {
        format!("{}-marshal", self.prefix)
    }

    pub fn page_cache(&self) -> CacheRef {
        self.page_cache.clone()
    }

    /// This validator's own votes in the last few views, and the certificates that it saw, as far as its disk says.
    pub async fn read_journal<E: Runtime>(&self, context: &E) -> Result<Vec<Artifact<Scheme, Hash>>, Stopped> {
        let config = variable::Config {
            partition: self.journal(),
            compression: None,
            codec_config: u8::MAX.into(),
            page_cache: self.page_cache(),
            write_buffer: BUFFER_BYTES,
        };
        let journal = variable::Journal::init(context.child("old_votes"), config).await.map_err(failed)?;
        let mut replay = journal.replay(0, 0, BUFFER_BYTES, ReadOptions::DONT_CACHE).await.map_err(failed)?;
        let mut artifacts = Vec::new();
        while let Some(item) = replay.next().await {
            let (.., artifact) = item.map_err(failed)?;
            artifacts.push(artifact);
        }
        Ok(artifacts)
    }

    /// Opens one of the [`ARCHIVES`].
    pub async fn archive<E: Runtime, V: CodecShared>(
        &self,
        context: E,
        name: &str,
        codec_config: V::Cfg,
    ) -> Result<prunable::Archive<EightCap, E, Hash, V>, Stopped> {
        let [metadata_partition, key_partition, value_partition] =
            ARCHIVE_PARTS.map(|part| format!("{}-{name}-{part}", self.prefix));
        let config = prunable::Config {
            translator: EightCap,
            metadata_partition,
            key_partition,
            key_page_cache: self.page_cache(),
            value_partition,
            compression: None,
            codec_config,
            items_per_section: ITEMS_PER_SECTION,
            key_write_buffer: BUFFER_BYTES,
            value_write_buffer: BUFFER_BYTES,
            replay_buffer: BUFFER_BYTES,
        };
        prunable::Archive::init(context, config).await.map_err(failed)
    }

    /// The partitions of the [`ARCHIVES`].
    pub fn final_blocks(&self) -> impl Iterator<Item = String> {
        ARCHIVES.iter().flat_map(|name| ARCHIVE_PARTS.map(|part| format!("{}-{name}-{part}", self.prefix)))
    }

    /// Marshal's caches, by the names that [`Partitions::archive`] takes.
    pub fn cache(name: &str) -> String {
        format!("marshal-cache-cache-0-{name}")
    }

    /// Their partitions.
    pub fn caches(&self) -> impl Iterator<Item = String> {
        let caches = MARSHAL_CACHES.into_iter().map(Self::cache);
        caches.flat_map(|name| ARCHIVE_PARTS.map(|part| format!("{}-{name}-{part}", self.prefix)))
    }

    /// Removes the journal alone. The final blocks may be the only copy of the last that this validator has signed.
    pub async fn forget_votes<E: Runtime>(&self, context: &E) -> Result<(), Stopped> {
        remove(context, &self.journal()).await
    }

    /// Removes everything. The runtime cannot list partitions, so this names marshal's own; a test keeps that honest.
    pub async fn wipe<E: Runtime>(&self, context: &E) -> Result<(), Stopped> {
        let marshal = self.marshal();
        let rest = [self.journal(), format!("{marshal}-cache-metadata"), format!("{marshal}-application-metadata")];
        for partition in rest.into_iter().chain(self.final_blocks()).chain(self.caches()).collect::<Vec<_>>() {
            remove(context, &partition).await?;
        }
        Ok(())
    }
}

async fn remove<E: Runtime>(context: &E, partition: &str) -> Result<(), Stopped> {
    match context.remove(partition, None).await {
        Ok(()) | Err(commonware_runtime::Error::PartitionMissing(_)) => Ok(()),
        Err(error) => Err(failed(error)),
    }
}
