//! Spreads proposals, keeps them on disk, fetches the missing ones, and gives the final ones to the core in order.
//! Simplex itself votes only on their hashes. This is commonware's marshal, and its upkeep.

use std::sync::Arc;
use std::time::Duration;

use commonware_broadcast::buffered;
use commonware_consensus::marshal::standard::Standard;
use commonware_consensus::marshal::{self, resolver};
use commonware_consensus::types::{Epoch, Height, ViewDelta};
use commonware_cryptography::Digested;
use commonware_cryptography::certificate::{ConstantProvider, Scheme as _};
use commonware_parallel::Sequential;
use commonware_runtime::Handle;
use commonware_utils::{NZDuration, NZUsize};
use qm_protocol::ordering::UNSTORED_BLOCKS;

use super::links::BlockLinks;
use super::storage::{self, Partitions};
use super::synced::{Watched, Writes};
use super::{Desk, Entry, ONE_EPOCH, Payload, Runtime, Scheme, Stopped};

/// How many final blocks are kept for peers. One that is further behind catches up through its core.
pub(super) const KEPT_BLOCKS: u64 = 1024;
/// How far the core may get ahead, on blocks from its peers, before consensus skips to where it is.
const SKIP_BLOCKS: u64 = 32;

pub(super) type Marshal<B> = marshal::core::Mailbox<Scheme, Standard<Entry<B>>>;

/// Also gives its tasks, by name. None of them ends unless something has failed.
pub(super) async fn start<E: Runtime, B: Payload>(
    context: &E,
    fetching: impl Runtime,
    scheme: &Scheme,
    partitions: &Partitions,
    genesis: Entry<B>,
    BlockLinks { me, peers, oracle, proposed, missing }: BlockLinks<impl Runtime>,
    desk: &Desk<B>,
) -> Result<(Marshal<B>, Vec<(&'static str, Handle<()>)>), Stopped> {
    let finalizations =
        partitions.archive(context.child("finalizations"), "finalizations", scheme.participants().len());
    let finalizations = Watched::new(finalizations.await?, partitions);
    let blocks = Watched::new(partitions.archive(context.child("blocks"), "blocks", ()).await?, partitions);
    let writes = [finalizations.1.clone(), blocks.1.clone()];
    let (store, marshal, _) = marshal::core::Actor::<_, Standard<Entry<B>>, _, _, _, _, _>::init(
        context.child("marshal"),
        finalizations,
        blocks,
        marshal::Config {
            provider: ConstantProvider::<_, Epoch>::new(scheme.clone()),
            epocher: ONE_EPOCH,
            start: marshal::Start::Genesis(Digested::compute(genesis, &Sequential).await),
            partition_prefix: partitions.marshal(),
            mailbox_size: NZUsize!(1024),
            view_retention: ViewDelta::new(128),
            prunable_items_per_section: storage::ITEMS_PER_SECTION,
            page_cache: partitions.page_cache(),
            replay_buffer: storage::BUFFER_BYTES,
            key_write_buffer: storage::BUFFER_BYTES,
            value_write_buffer: storage::BUFFER_BYTES,
            block_codec_config: (),
            max_repair: NZUsize!(16),
            max_pending_acks: NZUsize!(UNSTORED_BLOCKS as usize),
            strategy: Sequential,
        },
    )
    .await;
    let (broadcast, buffer) = buffered::Engine::new(
        context.child("broadcast"),
        buffered::Config {
            public_key: me.clone(),
            mailbox_size: NZUsize!(1024),
            deque_size: 8,
            priority: false,
            codec_config: (),
            peer_provider: peers.clone(),
            strategy: Sequential,
        },
    );
    let backfill = resolver::p2p::Config {
        public_key: me,
        peer_provider: peers,
        blocker: oracle,
        mailbox_size: NZUsize!(1024),
        fetch_timeout: NZDuration!(Duration::from_millis(500)),
        fetch_retry_delay: Duration::from_millis(20),
        priority_requests: false,
        priority_responses: false,
    };
    #[cfg(any(test, feature = "testing"))]
    let (proposed, missing) = {
        use super::hostile::{Carries, wrap};
        (wrap(proposed, Carries::Proposals, partitions), wrap(missing, Carries::OldBlocks, partitions))
    };
    let backfill = resolver::p2p::init(fetching, backfill, missing);
    let upkeep = context.child("upkeep").spawn({
        let (desk, marshal) = (desk.clone(), marshal.clone());
        move |context| keep_pace_with_core(context, desk, marshal, writes)
    });
    let tasks = vec![
        ("broadcast", broadcast.start(proposed)),
        ("block store", store.start(desk.clone(), buffer, backfill)),
        ("upkeep", upkeep),
    ];
    Ok((marshal, tasks))
}

/// Prunes the blocks that the core has stored, and skips those that it has fetched for itself.
///
/// Marshal can skip only to a block that has a finalization of its own, and a hostile validator can see to it that a run
/// of any length has none. If the core stands in such a run, marshal may never have the blocks before it, as peers prune
/// them. But it fetches the rest of the run, backwards from its end. Those are given to the core out of turn, until it
/// has reached the end, to which marshal can skip. The core signs what it is given, so they must be on disk first.
async fn keep_pace_with_core<E: Runtime, B: Payload>(
    context: E,
    desk: Desk<B>,
    marshal: Marshal<B>,
    writes: [Arc<Writes>; 2],
) {
    let (mut pruned, mut skipped_to, mut given) = (0, 0, 0);
    loop {
        context.sleep(Duration::from_millis(50)).await;
        let (delivered, stored) = desk.heights();
        let unneeded = delivered.min(stored).saturating_sub(KEPT_BLOCKS);
        if unneeded >= pruned + storage::ITEMS_PER_SECTION.get() {
            marshal.prune(Height::new(unneeded));
            pruned = unneeded;
        }
        if stored <= delivered + SKIP_BLOCKS {
            continue;
        }
        let (reached, next) = desk.finalized_around(stored + 1);
        if let Some(height) = reached.filter(|&height| height > skipped_to) {
            if let Some(finalization) = marshal.get_finalization(Height::new(height)).await {
                marshal.set_floor(finalization);
            }
            skipped_to = height;
        } else if let Some(end) = next {
            let mut entries = Vec::new();
            for height in given.max(stored) + 1..end.min(stored + UNSTORED_BLOCKS) {
                let Some(entry) = marshal.get_block(Height::new(height)).await else { break };
                entries.push(entry);
                given = height;
            }
            let written = writes.each_ref().map(|writes| writes.so_far());
            while !entries.is_empty() && !written.iter().all(|is_synced| is_synced()) {
                context.sleep(Duration::from_millis(5)).await;
            }
            entries.iter().for_each(|entry| desk.give(entry.inner()));
        }
    }
}
