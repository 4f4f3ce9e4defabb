//! The bound on a node's memory, and what it takes before it needs it.
//!
//! When a peer fails, the lost jobs are begun again beside the new ones, and a node's memory doubles within two slots. On a
//! virtual machine a fresh gigabyte can take a core several seconds, so those jobs would be slow, and more would pile up
//! behind them. A node that has just started would hold its crews up in the same way. See `journal/memory.md`.
//!
//! The node admits work by what it holds. But the allocators keep what it has freed, so near its bound that is given back.

use std::sync::OnceLock;
use std::time::Duration;

use anyhow::{Result, ensure};
use qm_alloc::Reusing;
use qm_protocol::Venue;
use sysinfo::{Pid, Process, ProcessRefreshKind, ProcessesToUpdate, System};

/// The bytes for each word of a second's runs and their tapes: for runs, and for about seven background jobs.
const BYTES_A_WORD: [usize; 2] = [40, 280];
/// Less than this is had quickly enough when it is needed.
const LEAST_BYTES: usize = 2 << 30;
/// They work while the node agrees its keys, which takes the other half of eight cores.
const THREADS: usize = 4;
/// Free pages are given back once the process is within this part of its bound, until it is twice as far.
const MARGIN_PART: u64 = 16;
const WEIGH_EVERY: Duration = Duration::from_millis(500);

pub static ALLOCATOR: OnceLock<&Reusing> = OnceLock::new();

/// The bound in bytes: the operator's, or else a share of a machine that has so many `nodes`.
pub fn bound(venue: &Venue, memory_gb: Option<u32>, nodes: u64) -> Result<u64> {
    choose_bound(qm_node::least_memory(venue), memory_gb, machine().total, nodes)
}

fn choose_bound(least: u64, memory_gb: Option<u32>, total: u64, nodes: u64) -> Result<u64> {
    let least_gb = least.div_ceil(1 << 30);
    if let Some(gb) = memory_gb.map(u64::from) {
        ensure!(gb >= least_gb, "memory_gb: a node of this venue needs at least {least_gb}");
        return Ok(gb << 30);
    }
    // A machine with several nodes has the rest of a trial venue too.
    let share = if nodes > 1 { total / 2 / nodes } else { total / 4 * 3 };
    if share < least {
        tracing::warn!(least_gb, "this machine may have too little memory for a node of this venue");
    }
    Ok(share.max(least_gb << 30))
}

/// Starts to take the slack and to watch the bound, and returns at once. The machine has so many `nodes`.
pub fn take_memory(venue: &Venue, bound: u64, nodes: u64) {
    let Some(&allocator) = ALLOCATOR.get() else { return };
    // Without these threads the node is only larger, or slower.
    let _ = std::thread::Builder::new().name("bound".into()).spawn(move || {
        loop {
            std::thread::sleep(WEIGH_EVERY);
            keep_within(bound, resident_bytes, |is_over| allocator.shed(is_over));
        }
    });
    let cost = venue.circuit().cost();
    let words = words_a_second(cost.run_words + cost.tape_words, venue.genesis.terms.slot_ms);
    let Some(first) = bytes_to_take(words, || machine().spare) else { return };
    let all = bytes_in_the_end(first, qm_node::least_memory(venue), bound, machine().spare / nodes.max(1));
    for _ in 0..THREADS {
        let _ = std::thread::Builder::new().name("slack".into()).spawn(move || {
            allocator.keep_warm(first);
            qm_net::lower_priority();
            allocator.keep_warm(all);
        });
    }
}

fn keep_within(bound: u64, resident: impl Fn() -> u64, shed: impl FnOnce(&dyn Fn() -> bool)) {
    let margin = bound / MARGIN_PART;
    if resident() > bound - margin {
        shed(&|| resident() > bound - 2 * margin);
    }
}

fn resident_bytes() -> u64 {
    let (mut system, own) = (System::new(), Pid::from_u32(std::process::id()));
    let memory = ProcessRefreshKind::nothing().without_tasks().with_memory();
    system.refresh_processes_specifics(ProcessesToUpdate::Some(&[own]), false, memory);
    system.process(own).map_or(0, Process::memory)
}

/// A node that is catching up after a fault has all the jobs that it can be given, and `needs` as much. It takes that in its
/// spare time, but leaves half of its `room`, and a quarter of its `bound` for small blocks.
fn bytes_in_the_end(first: [usize; 2], needs: u64, bound: u64, room: u64) -> [usize; 2] {
    let words = needs.min(room / 2).min(bound / 4 * 3) as usize / BYTES_A_WORD.iter().sum::<usize>();
    [0, 1].map(|arena| first[arena].max(BYTES_A_WORD[arena] * words))
}

/// A job waits for its peers as long in short slots, so more jobs are open at once. Long slots still need room for a burst.
fn words_a_second(words_a_slot: usize, slot_ms: u32) -> usize {
    words_a_slot * 1000 / slot_ms.clamp(300, 1000) as usize
}

/// It leaves half of the `room`, as a node that would fit while the venue is healthy must not be killed for its slack.
fn bytes_to_take(words: usize, room: impl FnOnce() -> u64) -> Option<[usize; 2]> {
    let bytes_a_word: usize = BYTES_A_WORD.iter().sum();
    let words = (words * bytes_a_word >= LEAST_BYTES).then(|| words.min(room() as usize / 2 / bytes_a_word))?;
    Some(BYTES_A_WORD.map(|bytes| bytes * words))
}

/// A machine's memory in bytes. Neither figure is above this process's limit.
struct Machine {
    total: u64,
    spare: u64,
}

fn machine() -> Machine {
    let (mut system, own) = (System::new(), Pid::from_u32(std::process::id()));
    system.refresh_memory();
    system.refresh_processes_specifics(ProcessesToUpdate::Some(&[own]), false, ProcessRefreshKind::nothing());
    let limit = system.process(own).and_then(Process::cgroup_limits).map_or(u64::MAX, |limits| limits.total_memory);
    Machine { total: system.total_memory().min(limit), spare: system.available_memory().min(limit) }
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
        assert_eq!([2000, 1000, 500, 50].map(|slot_ms| words_a_second(600, slot_ms)), [600, 600, 1200, 2000]);
        assert!(machine().spare > 1 << 20);
    }

    #[test]
    fn in_the_end_it_has_taken_what_it_needs_after_a_fault_as_far_as_its_bound_and_its_machine_allow() {
        const GB: u64 = 1_000_000_000;
        let first = [600_000_000, 4_200_000_000];
        let mb = |bound, room| bytes_in_the_end(first, 12 * GB, bound * GB, room * GB).map(|bytes| bytes / 1_000_000);
        assert_eq!(
            [mb(24, 30), mb(12, 30), mb(24, 16), mb(24, 4)],
            [[1500, 10_500], [1125, 7875], [1000, 7000], [600, 4200]]
        );
    }

    #[test]
    fn free_memory_is_kept_until_the_process_nears_its_bound_and_then_only_as_much_goes_as_must() {
        let left_of = |bytes| {
            let resident = std::cell::Cell::new(bytes);
            let shed = |is_over: &dyn Fn() -> bool| {
                while is_over() {
                    resident.set(resident.get() - 1);
                }
            };
            keep_within(1600, || resident.get(), shed);
            resident.get()
        };
        assert_eq!([1450, 1500, 1501, 2000].map(left_of), [1450, 1500, 1400, 1400]);
    }

    /// The kernel's count is some megabytes out, and it may take back pages of zeros.
    #[test]
    fn the_process_is_weighed_in_bytes() {
        let held = std::hint::black_box(vec![1_u8; 256 << 20]);
        assert!((held.len() / 2..64 * held.len()).contains(&(resident_bytes() as usize)));
    }

    #[test]
    fn the_bound_is_the_operators_or_a_share_of_the_machine_and_never_less_than_the_venue_needs() {
        let gb = |set, total_gb: u64, nodes| choose_bound(7 << 30, set, total_gb << 30, nodes).map(|bytes| bytes >> 30);
        let chosen = [gb(None, 32, 1), gb(None, 128, 7), gb(None, 8, 1), gb(Some(10), 32, 1)];
        assert_eq!(chosen.map(Result::unwrap), [24, 9, 7, 10]);
        assert!(gb(Some(6), 32, 1).unwrap_err().to_string().ends_with("at least 7"));
    }
}
