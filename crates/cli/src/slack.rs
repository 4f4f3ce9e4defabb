//! The memory that a node takes before it needs it.
//!
//! When a peer fails, the lost jobs are begun again beside the new ones, and a node's memory doubles within two slots. On a
//! virtual machine a fresh gigabyte can take a core several seconds, so those jobs would be slow, and more would pile up
//! behind them. A node that has just started would hold its crews up in the same way. See `journal/memory.md`.

use std::sync::OnceLock;

use qm_alloc::Reusing;
use qm_protocol::Venue;
use sysinfo::{Pid, Process, ProcessRefreshKind, ProcessesToUpdate, System};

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
    if let Some((&allocator, bytes)) = ALLOCATOR.get().zip(bytes_to_take(cost.run_words + cost.tape_words, room)) {
        for _ in 0..THREADS {
            // Without them the node is only slower.
            let _ = std::thread::Builder::new().name("slack".into()).spawn(move || allocator.keep_warm(bytes));
        }
    }
}

/// It leaves half of the `room`, as a node that would fit while the venue is healthy must not be killed for its slack.
fn bytes_to_take(words: usize, room: impl FnOnce() -> u64) -> Option<[usize; 2]> {
    let bytes_a_word: usize = BYTES_A_WORD.iter().sum();
    let words = (words * bytes_a_word >= LEAST_BYTES).then(|| words.min(room() as usize / 2 / bytes_a_word))?;
    Some(BYTES_A_WORD.map(|bytes| bytes * words))
}

/// The bytes that the machine has to spare, or this process's limit if that is less.
fn room() -> u64 {
    let (mut system, own) = (System::new(), Pid::from_u32(std::process::id()));
    system.refresh_memory();
    system.refresh_processes_specifics(ProcessesToUpdate::Some(&[own]), false, ProcessRefreshKind::nothing());
    let limit = system.process(own).and_then(Process::cgroup_limits).map_or(u64::MAX, |limits| limits.total_memory);
    system.available_memory().min(limit)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_large_venues_node_takes_memory_ahead_and_never_over_half_of_what_there_is() {
        let mb = |words, room_mb: u64| Some(bytes_to_take(words, || room_mb * 1_000_000)?.map(|it| it / 1_000_000));
        assert_eq!(mb(1_000_000, 32_000), None);
        assert_eq!(mb(15_000_000, 32_000), Some([600, 4200]));
        assert_eq!(mb(15_000_000, 4000), Some([250, 1750]));
        assert!(room() > 1 << 20);
    }
}
