//! The memory that a node takes before it needs it.
//!
//! When a peer fails, the lost jobs are begun again beside the new ones, and a node's memory doubles within two slots. On a
//! virtual machine a fresh gigabyte can take a core several seconds, so those jobs would be slow, and more would pile up
//! behind them. A node that has just started would hold its crews up in the same way. See `journal/memory.md`.

use std::sync::OnceLock;

use qm_alloc::Reusing;
use qm_protocol::Venue;

/// The bytes for each word of a run and its tape: for runs, and for about seven background jobs.
const BYTES_A_WORD: [usize; 2] = [40, 280];
/// Less than this is had quickly enough when it is needed.
const LEAST_BYTES: usize = 2 << 30;
/// They work while the node agrees its keys, which takes the other half of eight cores.
const THREADS: usize = 4;

pub static ALLOCATOR: OnceLock<&Reusing> = OnceLock::new();

/// Starts to take it, and returns at once.
pub fn take_memory(venue: &Venue) {
    let cost = venue.circuit().cost();
    let bytes = BYTES_A_WORD.map(|bytes| bytes * (cost.run_words + cost.tape_words));
    if let Some(&allocator) = ALLOCATOR.get().filter(|_| bytes.iter().sum::<usize>() >= LEAST_BYTES) {
        for _ in 0..THREADS {
            // Without them the node is only slower.
            let _ = std::thread::Builder::new().name("slack".into()).spawn(move || allocator.keep_warm(bytes));
        }
    }
}
