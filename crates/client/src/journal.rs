//! What a client keeps on disk, and the worker that writes it. The client's own thread never touches the disk.
//!
//! The journal is one file. It is rewritten after each slot's packets have gone and, if need be, after each is reported. It
//! is as long with an order as without.
//!
//! | it holds | so that a later run |
//! | --- | --- |
//! | a reservation of the next slots | uses none of their pads again |
//! | the [`SaltKey`], and the first slot that has no other | tells its own packets from forged ones |
//! | the masked words of recent slots, which the relays have seen anyway | finds an order that never reached its slot |
//! | the first slot that has not been reported | goes on from there |

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use qm_market::{Slot, TraderId};
use qm_primitives::{Digest, Time, encode};
use qm_protocol::{Action, Core, Disk, Epoch, Event, PacketWords, Spare, Urgency, WorkerId};

use crate::outbox::{MAX_UNSETTLED_SLOTS, Sent};
use crate::words::SaltKey;
use crate::{Note, Out};

const FILE: &str = "journal";
/// Key makers are numbered by their epochs.
const WRITER: WorkerId = WorkerId(u64::MAX);

/// Words are kept for this many slots after theirs is reported, for an embedder whose own record lags and that so
/// [resumes](crate::Config::resume) from an earlier slot.
const KEPT_SLOTS: u64 = 64;

type Packets = BTreeMap<Slot, (Epoch, Option<Spare>, Vec<(TraderId, PacketWords)>)>;

/// How far a client has got.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Marks {
    /// The first slot that is not reserved.
    pub unreserved: Slot,
    /// The first slot for which no life with another salt key can have sent.
    pub salted_from: Option<Slot>,
    /// The first slot that may not have been reported.
    pub cursor: Option<Slot>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct File {
    /// Another venue's journal is passed over.
    venue: Digest,
    salt_key: SaltKey,
    marks: Marks,
    packets: Packets,
}

/// A write, on its way to the worker or back.
#[derive(Debug)]
pub struct JournalWork {
    marks: Marks,
    packets: Packets,
    failure: Option<String>,
}

/// The client's side. One write is under way at a time, so a slow disk makes fewer writes and not a queue.
pub(crate) struct Journal {
    /// Until it is started.
    writer: Option<Writer>,
    /// What is known to be on disk.
    durable: Marks,
    /// What the worker was last given. A write that fails is not tried again until there is something new.
    given: Marks,
    unwritten: Packets,
    is_writing: bool,
}

impl Journal {
    /// Reads what an earlier run left for these traders. Its salt key, if there is one, replaces `salt_key`.
    pub fn open(
        disk: Arc<dyn Disk>,
        venue: Digest,
        traders: &[TraderId],
        salt_key: &mut SaltKey,
    ) -> io::Result<(Self, BTreeMap<Slot, Sent>)> {
        let found = disk.read(FILE)?.and_then(|bytes| borsh::from_slice::<File>(&bytes).ok());
        let empty = || File { venue, salt_key: *salt_key, marks: Marks::default(), packets: Packets::new() };
        let file = found.filter(|file| file.venue == venue).unwrap_or_else(empty);
        *salt_key = file.salt_key;
        let sent = file.packets.iter().map(|(&slot, (epoch, spare, packets))| {
            let packets = BTreeMap::from_iter(packets.iter().copied());
            let words = traders.iter().map(|trader| packets.get(trader).copied()).collect();
            (slot, Sent { epoch: *epoch, spare: *spare, words, orders: None })
        });
        let (sent, marks, writer) = (sent.collect(), file.marks, Some(Writer { disk, file }));
        Ok((Self { writer, durable: marks, given: marks, unwritten: Packets::new(), is_writing: false }, sent))
    }

    pub fn start(&mut self, out: &mut Out) {
        out.extend(self.writer.take().map(|writer| Action::Spawn(WRITER, Urgency::Now, Box::new(writer))));
    }

    pub fn durable(&self) -> Marks {
        self.durable
    }

    /// The first slot that an earlier run may not have reported.
    pub fn cursor(&self) -> Option<Slot> {
        self.durable.cursor
    }

    /// Adds a slot's packets to the next write.
    pub fn record(&mut self, slot: Slot, traders: &[TraderId], sent: &Sent) {
        let packets = traders.iter().zip(&sent.words).filter_map(|(&trader, &words)| Some((trader, words?)));
        self.unwritten.insert(slot, (sent.epoch, sent.spare, packets.collect()));
        keep_latest(&mut self.unwritten);
    }

    /// Starts a write, if there is something new and none is under way. A reservation is never taken back. The cursor
    /// alone is not worth one if the embedder keeps its own.
    pub fn write(&mut self, marks: Marks, needs_cursor: bool, out: &mut Out) {
        let marks = Marks { unreserved: marks.unreserved.max(self.given.unreserved), ..marks };
        let known = if needs_cursor { self.given } else { Marks { cursor: marks.cursor, ..self.given } };
        if !self.is_writing && (marks != known || !self.unwritten.is_empty()) {
            (self.given, self.is_writing) = (marks, true);
            let work = JournalWork { marks, packets: std::mem::take(&mut self.unwritten), failure: None };
            out.push(Action::Tell(WRITER, Note::Journal(work)));
        }
    }

    /// Takes the worker's answer.
    pub fn written(&mut self, JournalWork { marks, failure, .. }: JournalWork) -> Result<(), String> {
        self.is_writing = false;
        failure.map_or(Ok(()), Err)?;
        self.durable = marks;
        Ok(())
    }
}

fn keep_latest(packets: &mut Packets) {
    while packets.len() > MAX_UNSETTLED_SLOTS {
        packets.pop_first();
    }
}

struct Writer {
    disk: Arc<dyn Disk>,
    file: File,
}

impl Core for Writer {
    type Note = Note;

    fn handle(&mut self, _: Time, event: Event<Note>, out: &mut Out) {
        let Event::Note(Note::Journal(mut work)) = event else { return };
        let oldest = Slot(work.marks.cursor.map_or(0, |cursor| cursor.0.saturating_sub(KEPT_SLOTS)));
        self.file.marks = work.marks;
        self.file.packets.append(&mut work.packets);
        self.file.packets = self.file.packets.split_off(&oldest);
        keep_latest(&mut self.file.packets);
        work.failure = self.disk.write(FILE, &encode(&self.file)).err().map(|error| error.to_string());
        out.push(Action::Report(Note::Journal(work)));
    }

    fn wake_at(&self) -> Option<Time> {
        None
    }

    fn name(&self) -> &'static str {
        "journal"
    }
}
