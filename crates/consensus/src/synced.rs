//! Marshal's archives, watched so as to know when what it has put in them is on disk. It serves that at once, from memory.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use commonware_consensus::marshal::store::{Blocks, Certificates};
use commonware_consensus::simplex::types::Finalization;
use commonware_consensus::types::Height;
use commonware_cryptography::Digestible;
use commonware_runtime::Handle;
use commonware_storage::archive::Identifier;

use super::storage::Partitions;

/// Counts one archive's writes.
#[derive(Default)]
pub(super) struct Writes {
    made: AtomicU64,
    synced: AtomicU64,
    #[cfg(any(test, feature = "testing"))]
    journal: String,
}

impl Writes {
    /// Gives a test of whether all the writes so far are on disk.
    pub fn so_far(&self) -> impl Fn() -> bool {
        let made = self.made.load(SeqCst);
        move || self.synced.load(SeqCst) >= made
    }

    fn note_synced(&self) {
        self.synced.fetch_max(self.made.load(SeqCst), SeqCst);
    }

    fn note_when_synced(self: Arc<Self>, sync: Handle<()>) -> Handle<()> {
        let made = self.made.load(SeqCst);
        Handle::from_future(async move {
            #[cfg(any(test, feature = "testing"))]
            super::hostile::hold_up_sync(&self.journal).await;
            sync.await.map(|()| _ = self.synced.fetch_max(made, SeqCst))
        })
    }
}

pub(super) struct Watched<A>(A, pub Arc<Writes>);

impl<A> Watched<A> {
    pub fn new(archive: A, _partitions: &Partitions) -> Self {
        let writes = Writes::default();
        #[cfg(any(test, feature = "testing"))]
        let writes = Writes { journal: _partitions.journal(), ..writes };
        Self(archive, Arc::new(writes))
    }
}

impl<A: Blocks> Blocks for Watched<A> {
    type Block = A::Block;
    type Error = A::Error;

    async fn put(self, digest: <A::Block as Digestible>::Digest, block: &A::Block) -> Result<Self, A::Error> {
        self.1.made.fetch_add(1, SeqCst);
        Ok(Self(self.0.put(digest, block).await?, self.1))
    }

    async fn sync(self) -> Result<Self, A::Error> {
        Ok(Self(self.0.sync().await?, self.1)).inspect(|it| it.1.note_synced())
    }

    async fn start_sync(self) -> Result<(Self, Handle<()>), A::Error> {
        let (archive, sync) = self.0.start_sync().await?;
        Ok((Self(archive, self.1.clone()), self.1.note_when_synced(sync)))
    }

    fn get(
        &self,
        id: Identifier<'_, <A::Block as Digestible>::Digest>,
    ) -> impl Future<Output = Result<Option<A::Block>, A::Error>> + Send {
        self.0.get(id)
    }

    async fn prune(self, min: Height) -> Result<Self, A::Error> {
        Ok(Self(self.0.prune(min).await?, self.1))
    }

    fn missing_items(&self, start: Height, max: usize) -> Vec<Height> {
        self.0.missing_items(start, max)
    }

    fn next_gap(&self, value: Height) -> (Option<Height>, Option<Height>) {
        self.0.next_gap(value)
    }

    fn last_index(&self) -> Option<Height> {
        self.0.last_index()
    }
}

impl<A: Certificates> Certificates for Watched<A> {
    type BlockDigest = A::BlockDigest;
    type Commitment = A::Commitment;
    type Scheme = A::Scheme;
    type Error = A::Error;

    async fn put(
        self,
        height: Height,
        digest: A::BlockDigest,
        finalization: &Finalization<A::Scheme, A::Commitment>,
    ) -> Result<Self, A::Error> {
        self.1.made.fetch_add(1, SeqCst);
        Ok(Self(self.0.put(height, digest, finalization).await?, self.1))
    }

    async fn sync(self) -> Result<Self, A::Error> {
        Ok(Self(self.0.sync().await?, self.1)).inspect(|it| it.1.note_synced())
    }

    async fn start_sync(self) -> Result<(Self, Handle<()>), A::Error> {
        let (archive, sync) = self.0.start_sync().await?;
        Ok((Self(archive, self.1.clone()), self.1.note_when_synced(sync)))
    }

    fn get(
        &self,
        id: Identifier<'_, A::BlockDigest>,
    ) -> impl Future<Output = Result<Option<Finalization<A::Scheme, A::Commitment>>, A::Error>> + Send {
        self.0.get(id)
    }

    fn has(&self, height: Height) -> impl Future<Output = Result<bool, A::Error>> + Send {
        self.0.has(height)
    }

    async fn prune(self, min: Height) -> Result<Self, A::Error> {
        Ok(Self(self.0.prune(min).await?, self.1))
    }

    fn last_index(&self) -> Option<Height> {
        self.0.last_index()
    }

    fn ranges_from(&self, from: Height) -> impl Iterator<Item = (Height, Height)> {
        self.0.ranges_from(from)
    }
}
