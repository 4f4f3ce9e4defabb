//! An allocator that uses the same pages over and over.
//!
//! A node allocates and frees gigabytes in every slot. A general allocator gives long lists back to the kernel, which then
//! has to map and clear every page again, and on a virtual machine that can take two seconds a gigabyte. This one packs
//! them into the low end of an **arena**, so after the first slots a node asks the kernel for nothing.
//!
//! Background work comes in bursts, and has an [arena of its own](in_background). So it never leaves a run with only
//! fresh pages. The program calls [`Reusing::release_idle`] now and then, or every burst would add to it for good.
//! `journal/allocator.md` has the figures.
//!
//! Small blocks are wiped when they are freed or moved. A key is wiped when it is dropped, but a
//! growing list, a rebalanced tree or the buffer of a hash would otherwise leave copies that outlast its epoch.
//!
//! This is the only unsafe code in the project, so [`never_yield`] is here too.

#![allow(unsafe_code, reason = "an allocator cannot be written without it")]

mod arena;
mod free;
mod yielding;

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::ptr;

use arena::{Arena, UNIT_BYTES};
pub use yielding::never_yield;

/// Smaller blocks, such as a TLS record, are the system's.
const SMALLEST_BYTES: usize = 20 << 10;
/// Those who own a larger block wipe it themselves, if it holds secrets.
const WIPED_BYTES: usize = 64 << 10;

thread_local! {
    static IS_IN_BACKGROUND: Cell<bool> = const { Cell::new(false) };
}

/// From now on the calling thread's large blocks come from the arena for work that no trader waits for.
pub fn in_background() {
    IS_IN_BACKGROUND.set(true);
}

/// The allocator.
pub struct Reusing {
    /// The second is for background work.
    arenas: [Arena; 2],
}

impl Reusing {
    /// One that holds nothing.
    #[expect(clippy::new_without_default, reason = "it is only ever a static")]
    pub const fn new() -> Self {
        Self { arenas: [const { Arena::new() }; 2] }
    }

    /// The size of the large blocks that are in use: of other threads, and of those in the background.
    pub fn used_bytes(&self) -> [usize; 2] {
        self.arenas.each_ref().map(Arena::used_bytes)
    }

    /// Gives the kernel back the pages that have not been needed since the last call.
    pub fn release_idle(&self) {
        self.arenas.iter().for_each(Arena::release_idle);
    }

    /// Gives the kernel back free pages, those that are least likely to be needed first, for as long as `is_over`.
    pub fn shed(&self, mut is_over: impl FnMut() -> bool) {
        trim_system();
        self.arenas.iter().rev().for_each(|arena| arena.shed(&mut is_over));
    }

    /// Has the kernel supply so many bytes of each arena now, in the order of [`Self::used_bytes`], and keeps them for good.
    /// That can take seconds, in which other threads may allocate.
    pub fn keep_warm(&self, bytes: [usize; 2]) {
        self.arenas.iter().zip(bytes).for_each(|(arena, bytes)| arena.keep_warm(bytes));
    }

    fn home(&self, block: *mut u8) -> Option<&Arena> {
        self.arenas.iter().find(|arena| arena.holds(block))
    }
}

/// glibc has a heap for each thread, up to eight for a core, and a job's threads take over those of any earlier job. By itself
/// it gives back only a heap's end, so each grows to the most that any job has needed.
fn trim_system() {
    #[cfg(target_env = "gnu")]
    // SAFETY: it touches only free pages, under glibc's own locks.
    unsafe {
        libc::malloc_trim(0)
    };
}

// SAFETY: a block's address says whether it came from an arena or from the system, and it goes back there. An arena gives
// out only free pages, under its lock, and they are free again only once their block has been freed or has shrunk.
unsafe impl GlobalAlloc for Reusing {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let is_large = layout.size() >= SMALLEST_BYTES && layout.align() <= UNIT_BYTES;
        let block = is_large.then(|| self.arenas[usize::from(IS_IN_BACKGROUND.get())].take(layout.size()));
        // SAFETY: the caller's layout is not empty.
        block.flatten().unwrap_or_else(|| unsafe { System.alloc(layout) })
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        if layout.size() < WIPED_BYTES {
            // SAFETY: the block is ours again.
            unsafe { pointer.write_bytes(0, layout.size()) };
        }
        // Without this the compiler drops a write to memory that is about to be freed.
        let pointer = std::hint::black_box(pointer);
        match self.home(pointer) {
            Some(arena) => _ = arena.resize(pointer, layout.size(), 0),
            // SAFETY: it came from the system with this layout.
            None => unsafe { System.dealloc(pointer, layout) },
        }
    }

    unsafe fn realloc(&self, pointer: *mut u8, old: Layout, size: usize) -> *mut u8 {
        if size >= WIPED_BYTES && self.home(pointer).is_some_and(|arena| arena.resize(pointer, old.size(), size)) {
            return pointer;
        }
        // SAFETY: the caller promises that the new layout is valid. The two blocks are distinct, and each has room for what
        // is copied.
        unsafe {
            let moved = self.alloc(Layout::from_size_align_unchecked(size, old.align()));
            if !moved.is_null() {
                ptr::copy_nonoverlapping(pointer, moved, old.size().min(size));
                self.dealloc(pointer, old);
            }
            moved
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[global_allocator]
    static ALLOCATOR: Reusing = Reusing::new();

    const MB: usize = 1 << 20;

    fn layout(bytes: usize) -> Layout {
        Layout::array::<u8>(bytes).unwrap()
    }

    #[test]
    fn freed_pages_serve_a_block_of_any_size_and_are_cleared_when_that_is_asked_for() {
        let allocator = Reusing::new();
        // SAFETY: each block is used within its layout, and freed at most once.
        unsafe {
            let blocks = [MB, 70_001, 2 * MB].map(|bytes| (allocator.alloc(layout(bytes)), bytes));
            for (block, bytes) in blocks {
                block.write_bytes(7, bytes);
                allocator.dealloc(block, layout(bytes));
            }
            let clean = allocator.alloc_zeroed(layout(3 * MB));
            assert_eq!((clean, allocator.used_bytes()), (blocks[0].0, [3 * MB, 0]));
            assert!(std::slice::from_raw_parts(clean, 3 * MB).iter().all(|&byte| byte == 0));
        }
    }

    #[test]
    fn a_block_grows_where_it_lies_but_never_into_another() {
        let arena = Arena::new();
        let [first, second, _] = [MB; 3].map(|bytes| arena.take(bytes).unwrap());
        assert!(!arena.resize(first, MB, MB + 1));
        assert!(arena.resize(second, MB, 0) && !arena.resize(first, MB, 2 * MB + 1));
        assert!(arena.resize(first, MB, 2 * MB) && arena.resize(first, 2 * MB, MB));
        assert_eq!((arena.take(MB), arena.take(usize::MAX / 2)), (Some(second), None));
    }

    #[test]
    fn background_work_takes_none_of_the_pages_that_other_work_has_freed() {
        let allocator = Reusing::new();
        // SAFETY: the block is freed once, with its own layout.
        let borrow = || unsafe {
            let block = allocator.alloc(layout(MB));
            allocator.dealloc(block, layout(MB));
            block
        };
        let warm = borrow();
        assert_eq!(borrow(), warm);
        in_background();
        assert_ne!(borrow(), warm);
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn what_a_burst_leaves_goes_back_and_what_is_in_steady_use_stays() {
        let arena = Arena::new();
        let blocks = [2 * MB; 4].map(|bytes| arena.take(bytes).unwrap());
        // SAFETY: the pages stay mapped. Those that have gone back read as zeros.
        let marks = || blocks.map(|block| unsafe { block.read_volatile() });
        // SAFETY: they are ours.
        blocks.iter().for_each(|block| unsafe { block.write(1) });
        blocks[..3].iter().for_each(|&block| assert!(arena.resize(block, 2 * MB, 0)));
        for (needed, kept) in [(MB, [1, 1, 1, 1]), (MB, [1, 0, 0, 1]), (0, [0, 0, 0, 1])] {
            assert!(needed == 0 || arena.resize(arena.take(needed).unwrap(), needed, 0));
            arena.release_idle();
            assert_eq!(marks(), kept);
        }
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn pages_that_are_kept_warm_are_in_memory_for_good_and_no_block_among_them_is_written_to() {
        let arena = Arena::new();
        let [freed, held] = [3 * MB, 70_001].map(|bytes| arena.take(bytes).unwrap());
        // SAFETY: it is ours.
        let held = unsafe { std::slice::from_raw_parts_mut(held, 70_001) };
        held.fill(7);
        assert!(arena.resize(freed, 3 * MB, 0));
        arena.keep_warm(12 * MB);
        (0..2).for_each(|_| arena.release_idle());
        let is_in_memory = |mb: &usize| {
            let mut state = 0;
            // SAFETY: the page is the arena's, and the answer for one page is one byte.
            assert_eq!(unsafe { libc::mincore(freed.wrapping_add(mb * MB).cast(), 1, &raw mut state) }, 0);
            state & 1 == 1
        };
        assert_eq!(Vec::from_iter((0..32).filter(is_in_memory)), Vec::from_iter(0..12));
        assert!(held.iter().all(|&byte| byte == 7));
        assert_eq!(arena.used_bytes(), held.len().next_multiple_of(UNIT_BYTES));
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn free_pages_are_shed_from_the_top_down_and_no_more_than_need_be() {
        let arena = Arena::new();
        let blocks = [2 * MB; 6].map(|bytes| arena.take(bytes).unwrap());
        arena.keep_warm(12 * MB);
        // SAFETY: the pages stay mapped. Those that have gone back read as zeros.
        let marks = || blocks.map(|block| unsafe { block.read_volatile() });
        // SAFETY: they are ours.
        blocks.iter().for_each(|block| unsafe { block.write(1) });
        blocks.iter().step_by(2).for_each(|&block| assert!(arena.resize(block, 2 * MB, 0)));
        for (most, kept) in [(6, [1; 6]), (4, [1, 1, 0, 1, 0, 1]), (0, [0, 1, 0, 1, 0, 1])] {
            arena.shed(&mut || marks().iter().sum::<u8>() > most);
            assert_eq!(marks(), kept);
        }
    }

    #[test]
    #[cfg(target_env = "gnu")]
    fn what_small_blocks_leave_below_one_that_lives_goes_back() {
        let mut blocks = Vec::from_iter((0..4096).map(|_| vec![1_u8; 16 << 10]));
        let lasting = Vec::from_iter(blocks.chunks_mut(64).map(|some| std::mem::take(&mut some[63])));
        let pages = Vec::from_iter(
            blocks.iter().filter(|it| !it.is_empty()).map(|it| it.as_ptr().addr().next_multiple_of(UNIT_BYTES)),
        );
        let is_in_memory = |&&page: &&usize| {
            let mut state = 0;
            // SAFETY: it reads no page, and the answer for one page is one byte.
            unsafe { libc::mincore(ptr::without_provenance_mut(page), 1, &raw mut state) == 0 && state & 1 == 1 }
        };
        drop(blocks);
        assert!(pages.iter().filter(is_in_memory).count() > 3000);
        ALLOCATOR.shed(|| false);
        assert!(pages.iter().filter(is_in_memory).count() < 400);
        drop(lasting);
    }

    #[test]
    fn lists_keep_their_contents_as_they_grow_and_shrink_on_many_threads() {
        let churn = |seed: u32| {
            for len in (1..40).map(|n| n * n * 100) {
                let mut list = Vec::new();
                (0..len).for_each(|i| list.push(i ^ seed));
                list.truncate(len as usize / 3);
                list.shrink_to_fit();
                assert!(list.iter().zip(0..).all(|(&entry, i)| entry == i ^ seed));
            }
        };
        std::thread::scope(|scope| (0..8).for_each(|seed| drop(scope.spawn(move || churn(seed)))));
    }
}
