//! Frames on a link: raw bytes, and real messages with one list filled up to the most that any role takes.
//!
//! What decodes must have no other encoding, or one thing could have two hashes. Decoding must take memory and time in
//! proportion to the length, and leave no more in memory than a link reckons with.
#![no_main]

#[allow(dead_code)]
#[path = "../../crates/net/src/frame.rs"]
mod frame;

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::time::Duration;

use qm_fuzz::{Choices, Shelf, bend, inflate, runs, sow};
use qm_primitives::{NodeId, encode};
use qm_protocol::{Admission, ArchiveId, FromArchive, Kind, LedgerMessage, Message, Peer, Recipient, RelayId};
use qm_protocol::{Snapshot, ValidatorId};
use rustix::time::{ClockId, clock_gettime};

/// A growing list is for a moment there three times over.
const PEAK_FOR_A_BYTE: usize = 24;
/// For the short bulletins that any message may have.
const PEAK_BYTES: usize = 48 << 20;
const KEPT_FOR_A_BYTE: usize = 6;
const KEPT_BYTES: usize = 4 << 10;
/// With the fuzzer's counters, which make it several times slower.
const TIME_FOR_A_BYTE: Duration = Duration::from_nanos(200);
const TIME: Duration = Duration::from_millis(50);

thread_local! {
    /// What this thread has allocated and not freed, and the most that it has.
    static MEMORY: Cell<(isize, isize)> = const { Cell::new((0, 0)) };
}

struct Counting;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

fn count(bytes: isize) {
    let (held, peak) = MEMORY.get();
    MEMORY.set((held + bytes, peak.max(held + bytes)));
}

// SAFETY: it only passes each call on.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count(layout.size() as isize);
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        count(-(layout.size() as isize));
        unsafe { System.dealloc(pointer, layout) }
    }
}

fn processor_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}

fn decode(bytes: &[u8]) {
    let Ok(kind) = frame::kind(bytes) else { return assert!(borsh::from_slice::<Message>(bytes).is_err()) };
    MEMORY.set((0, 0));
    let began = processor_time();
    let decoded = borsh::from_slice::<Message>(bytes);
    let (took, (kept, peak), length) = (processor_time() - began, MEMORY.get(), bytes.len());
    let what = format!("{kind:?} of {length} bytes");
    assert!(peak as usize <= PEAK_BYTES + PEAK_FOR_A_BYTE * length, "{what} took {peak}");
    assert!(took <= TIME + TIME_FOR_A_BYTE * length as u32, "{what} took {took:?}");
    if let Ok(message) = decoded {
        let reckoned = frame::weight(kind, length).max(KEPT_FOR_A_BYTE * length);
        assert!(kept as usize <= KEPT_BYTES + reckoned, "{what} keeps {kept}");
        assert_eq!(message.kind(), kind);
        assert!(frame::encode(&message).unwrap()[frame::PREFIX..] == *bytes, "{what} has two encodings");
        message.counted_under();
    }
}

fn prepare() -> impl FnMut(&mut Choices) {
    use Recipient::*;
    let runs = Vec::from_iter(runs::eventful().into_iter().chain(runs::accusing()));
    let blocks = Vec::from_iter(runs.iter().flat_map(runs::blocks));
    let snapshot = Snapshot { certificate: blocks[0].certificate.clone(), state: vec![0].into() };
    let told = runs.iter().flat_map(runs::messages).filter_map(|message| match message {
        Message::ToClient(told) => Some(Message::FromArchive(FromArchive::Recalled(vec![told.clone()]))),
        _ => None,
    });
    let unheard = blocks.iter().map(|block| Message::Ledger(LedgerMessage::Block(block.clone()))).chain(told).chain([
        Message::Ledger(LedgerMessage::Snapshot(snapshot.into())),
        Message::FromArchive(FromArchive::Evidence(vec![vec![0]])),
    ]);
    let messages = runs.iter().flat_map(runs::messages).cloned().chain(unheard);
    let shelf = Shelf::new(messages.map(|message| (runs::kind_of_message(&message), message)));
    let raw = shelf.samples().map(|message| [&[0, 0][..], &encode(message)].concat());
    sow("frame", raw.filter(|it| it.len() < 64 << 10).chain(Choices::seeds(64).map(|it| [&[1, 0][..], &it].concat())));

    let roles = [Node, Validator, Relay, Archive, Client, Reader, Watch].map(|it| Admission::new(runs[0].venue(), it));
    let (node, validator) = (Peer::Node(NodeId::new(0).unwrap()), Peer::Validator(ValidatorId(0)));
    let peers = [node, validator, Peer::Relay(RelayId(0)), Peer::Archive(ArchiveId(0)), Peer::Guest(0)];
    let limit = move |kind: Kind| roles.iter().flat_map(|role| peers.map(|from| role.longest(from, kind))).max();
    move |choices| {
        if choices.below(2) == 0 {
            return decode(choices.rest());
        }
        let message = shelf.pick(choices);
        // The longest take seconds, so they are rare.
        let most = if choices.one_in(256) { usize::MAX } else { 16 << 10 << choices.below(8) };
        let length = limit(message.kind()).unwrap().min(most);
        let bytes = if choices.one_in(4) { encode(&bend(message, choices)) } else { encode(message) };
        decode(&inflate::<Message>(&bytes, length, choices).unwrap_or(bytes));
    }
}

libfuzzer_sys::fuzz_target!(init: qm_fuzz::start(prepare), |input: &[u8]| qm_fuzz::attempt(input));
