//! What a client keeps on disk: the packets that it sent, and how far it has reported.
//!
//! A slot's file holds each trader's masked words, and is written before they are sent. So it is as long with an order
//! as without, holds nothing that a relay does not see, and still gives the orders back to whoever has the keys.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use qm_market::{Slot, TraderId};
use qm_primitives::{Digest, encode};
use qm_protocol::{Disk, Epoch, PacketWords};

use crate::outbox::Sent;

const CURSOR: &str = "cursor";
const SENT: &str = "sent-";

/// Files are kept for this many slots after theirs is reported, for an embedder whose own record lags and that so
/// [resumes](crate::Config::resume) from an earlier slot.
const KEPT_SLOTS: u64 = 64;

/// Files name their venue, so those of another are passed over.
type SentFile = (Digest, Slot, Epoch, Vec<(TraderId, PacketWords)>);

pub(crate) struct Journal {
    disk: Arc<dyn Disk>,
    venue: Digest,
    /// The cursor on disk: the first slot that may not have been reported.
    cursor: Option<Slot>,
    files: Vec<Slot>,
}

impl Journal {
    /// Reads what an earlier life left, for these traders.
    pub fn open(disk: Arc<dyn Disk>, venue: Digest, traders: &[TraderId]) -> io::Result<(Self, BTreeMap<Slot, Sent>)> {
        let cursor = disk.read(CURSOR)?.and_then(|bytes| borsh::from_slice::<(Digest, Slot)>(&bytes).ok());
        let cursor = cursor.filter(|&(of, _)| of == venue).map(|(_, slot)| slot);
        let mut sent = BTreeMap::new();
        for name in disk.list(SENT)? {
            let file = disk.read(&name)?.and_then(|bytes| borsh::from_slice::<SentFile>(&bytes).ok());
            let Some((_, slot, epoch, packets)) = file.filter(|file| file.0 == venue) else { continue };
            let packets = BTreeMap::from_iter(packets);
            let words = traders.iter().map(|trader| packets.get(trader).copied()).collect();
            sent.insert(slot, Sent { epoch, words, orders: None });
        }
        Ok((Self { disk, venue, cursor, files: sent.keys().copied().collect() }, sent))
    }

    /// The first slot that an earlier life may not have reported.
    pub fn cursor(&self) -> Option<Slot> {
        self.cursor
    }

    pub fn record(&mut self, slot: Slot, traders: &[TraderId], sent: &Sent) -> io::Result<()> {
        let packets = traders.iter().zip(&sent.words).filter_map(|(&trader, &words)| Some((trader, words?)));
        let file: SentFile = (self.venue, slot, sent.epoch, packets.collect());
        self.disk.write(&name(slot), &encode(&file))?;
        self.files.push(slot);
        Ok(())
    }

    /// Notes that every slot before `next` has been reported.
    pub fn advance(&mut self, next: Slot) -> io::Result<()> {
        if self.cursor.replace(next) == Some(next) {
            return Ok(());
        }
        let old = self.files.partition_point(|slot| slot.0.saturating_add(KEPT_SLOTS) < next.0);
        self.files.drain(..old).try_for_each(|slot| self.disk.remove(&name(slot)))?;
        self.disk.write(CURSOR, &encode(&(self.venue, next)))
    }
}

fn name(slot: Slot) -> String {
    format!("{SENT}{:020}", slot.0)
}
