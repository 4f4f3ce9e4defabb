//! Answering guests: clients, auditors, consoles and other archives.
//!
//! Every answer is bounded, and is read on a thread that does none of the copying. Requests wait in `queues`.

use std::io;
use std::sync::Arc;

use qm_primitives::Time;
use qm_protocol::{Action, Core, Event, FromArchive, LedgerMessage, Message, ToArchive, Venue, WorkerId};
use qm_record::{Record, if_sound};

use crate::archive::Errand;
use crate::recall::{Cache, recall};
use crate::{Note, Out, earlier};

/// A follower gets this much for each request, and asks again when the blocks stop.
const BATCH_BYTES: usize = 16 << 20;
/// None is sent until all are read, and a small venue has a segment in every few dozen.
const BATCH_BLOCKS: usize = 512;
const EVIDENCE_FILES: usize = 32;

/// A worker that answers from the record.
pub(crate) struct Reader {
    pub id: WorkerId,
    pub venue: Arc<Venue>,
    pub record: Record,
    pub cache: Cache,
}

impl Reader {
    fn answer(&self, request: Message) -> io::Result<Vec<Message>> {
        Ok(match request {
            Message::Fetch(digest) => {
                let state = || self.record.unaudited_state(&digest).map(|state| state.map(Arc::new));
                vec![Message::Fetched(digest, self.record.proof(&digest)?.map_or_else(state, |it| Ok(Some(it)))?)]
            }
            Message::Ledger(LedgerMessage::Follow(height)) => {
                self.blocks(height.max(1))?.into_iter().map(Message::Ledger).collect()
            }
            Message::ToArchive(ToArchive::Recall(request)) => {
                let recalled = recall(&self.venue, &self.record, &self.cache, &request)?;
                vec![Message::FromArchive(FromArchive::Recalled(recalled))]
            }
            Message::ToArchive(ToArchive::Evidence(after)) => {
                vec![Message::FromArchive(FromArchive::Evidence(self.evidence(after)?))]
            }
            Message::ToArchive(ToArchive::Earlier(request)) => {
                let bytes = earlier::answer(&self.record, &request)?;
                vec![Message::FromArchive(FromArchive::Earlier(request, bytes))]
            }
            _ => Vec::new(),
        })
    }

    /// The blocks from `height` as far as the next hole, or else the checkpoint that ends the hole.
    fn blocks(&self, height: u64) -> io::Result<Vec<LedgerMessage>> {
        let (mut batch, mut bytes) = (Vec::new(), 0);
        let blocks = self.record.blocks_from(height)?.filter_map(|block| if_sound(block).transpose());
        for (block, expected) in blocks.take(BATCH_BLOCKS).zip(height..=u64::MAX) {
            let block = block?;
            if block.certificate.header.height != expected && batch.is_empty() {
                batch.extend(self.record.snapshot_from(height)?.map(|it| LedgerMessage::Snapshot(Arc::new(it))));
            }
            if block.certificate.header.height != expected || bytes >= BATCH_BYTES {
                break;
            }
            bytes += borsh::object_length(&block)?;
            batch.push(LedgerMessage::Block(block));
        }
        Ok(batch)
    }

    /// Slashings in one block are never parted, as the next request will start after it.
    fn evidence(&self, after: u64) -> io::Result<Vec<Vec<u8>>> {
        let mut names = self.record.evidence_names()?;
        names.retain(|&(height, _)| height > after);
        let last = names.get(EVIDENCE_FILES).map_or(u64::MAX, |&(height, _)| height);
        let files = names.iter().take_while(|(height, _)| *height <= last).map(|(_, name)| self.record.evidence(name));
        files.filter_map(Result::transpose).collect()
    }
}

impl Core for Reader {
    type Note = Note;

    fn handle(&mut self, _: Time, event: Event<Note>, out: &mut Out) {
        let Event::Note(Note::Internal(Errand::Serve(peer, request))) = event else { return };
        match self.answer(*request) {
            Ok(answers) => out.extend(answers.into_iter().map(|answer| Action::Send(vec![peer], answer))),
            Err(error) => tracing::warn!(%error, "cannot read the record for a guest"),
        }
        out.push(Action::Report(Note::Internal(Errand::Served(self.id))));
    }

    fn wake_at(&self) -> Option<Time> {
        None
    }

    fn name(&self) -> &'static str {
        "serving"
    }
}
