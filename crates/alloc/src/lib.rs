//! An allocator that keeps large blocks for reuse.
//!
//! A node allocates and frees gigabytes in every slot, in lists of the same few sizes. A general allocator gives such
//! lists back to the kernel, which then has to map and clear every page again. This one rounds them to a few size
//! classes and keeps them, so after the first slots a node asks the kernel for nothing. `journal/allocator.md` has the
//! figures.
//!
//! This is the only unsafe code in the project.

#![allow(unsafe_code, reason = "an allocator cannot be written without it")]

use std::alloc::{GlobalAlloc, Layout, System};
use std::ptr::{self, null_mut};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Mutex, PoisonError};

/// Smaller and larger blocks are the system's.
const SMALLEST_BYTES: usize = 64 << 10;
const LARGEST_BYTES: usize = 1 << 30;
const CLASSES_PER_DOUBLING: usize = 4;
const CLASSES: usize = (LARGEST_BYTES / SMALLEST_BYTES).ilog2() as usize * CLASSES_PER_DOUBLING + 1;
/// Enough for the widest vectors.
const ALIGN: usize = 64;
/// Beyond this, freed blocks go back to the system, so one burst does not set the process's size for good.
const MOST_KEPT_BYTES: usize = 4 << 30;

/// The allocator.
pub struct Reusing {
    free: [Mutex<FreeList>; CLASSES],
    kept_bytes: AtomicUsize,
}

/// The newest free block of a class, or null. Each block starts with a pointer to the next.
struct FreeList(*mut u8);

// SAFETY: the list owns its blocks, which are plain memory.
unsafe impl Send for FreeList {}

/// The class that serves `layout`, and the layout of that class's blocks.
fn class_of(layout: Layout) -> Option<(usize, Layout)> {
    if !(SMALLEST_BYTES..=LARGEST_BYTES).contains(&layout.size()) || layout.align() > ALIGN {
        return None;
    }
    let doubling = layout.size().ilog2();
    let step = (1 << doubling) / CLASSES_PER_DOUBLING;
    let steps = layout.size().div_ceil(step);
    let class = (doubling - SMALLEST_BYTES.ilog2()) as usize * CLASSES_PER_DOUBLING + steps - CLASSES_PER_DOUBLING;
    Some((class, Layout::from_size_align(steps * step, ALIGN).ok()?))
}

impl Reusing {
    /// One that holds nothing.
    #[expect(clippy::new_without_default, reason = "it is only ever a static")]
    pub const fn new() -> Self {
        Self { free: [const { Mutex::new(FreeList(null_mut())) }; CLASSES], kept_bytes: AtomicUsize::new(0) }
    }
}

// SAFETY: a layout always maps to the same class, so a block is freed to the list, or with the system layout, that it
// came from. A class's blocks are at least as large and as aligned as any layout that maps to it. A block is in a list
// only between its `dealloc` and the one `alloc` that takes it out under the lock.
unsafe impl GlobalAlloc for Reusing {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's layout is not empty.
        let Some((class, block)) = class_of(layout) else { return unsafe { System.alloc(layout) } };
        let mut list = self.free[class].lock().unwrap_or_else(PoisonError::into_inner);
        let first = list.0;
        if first.is_null() {
            drop(list);
            // SAFETY: nor is a class's.
            return unsafe { System.alloc(block) };
        }
        // SAFETY: `dealloc` wrote this pointer, and nobody has had the block since.
        list.0 = unsafe { first.cast::<*mut u8>().read() };
        self.kept_bytes.fetch_sub(block.size(), Relaxed);
        first
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: it came from the system, with this layout.
        let Some((class, block)) = class_of(layout) else { return unsafe { System.dealloc(pointer, layout) } };
        if self.kept_bytes.load(Relaxed) > MOST_KEPT_BYTES {
            // SAFETY: it came from the system, with its class's layout.
            return unsafe { System.dealloc(pointer, block) };
        }
        self.kept_bytes.fetch_add(block.size(), Relaxed);
        let mut list = self.free[class].lock().unwrap_or_else(PoisonError::into_inner);
        // SAFETY: the block is ours again, and is large and aligned enough for a pointer.
        unsafe { pointer.cast::<*mut u8>().write(list.0) };
        list.0 = pointer;
    }

    unsafe fn realloc(&self, pointer: *mut u8, old: Layout, size: usize) -> *mut u8 {
        // SAFETY: the caller promises that this is a valid layout.
        let new = unsafe { Layout::from_size_align_unchecked(size, old.align()) };
        match (class_of(old), class_of(new)) {
            // SAFETY: it came from the system, with this layout, and stays the system's.
            (None, None) => unsafe { System.realloc(pointer, old, size) },
            (from, to) if from == to => pointer,
            // SAFETY: the two blocks are distinct, and each has room for what is copied.
            _ => unsafe {
                let moved = self.alloc(new);
                if !moved.is_null() {
                    ptr::copy_nonoverlapping(pointer, moved, old.size().min(size));
                    self.dealloc(pointer, old);
                }
                moved
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[global_allocator]
    static ALLOCATOR: Reusing = Reusing::new();

    #[test]
    fn each_class_has_one_size_that_fits_all_its_layouts() {
        let mut sizes = [None; CLASSES];
        let edges = (14..=30).flat_map(|bit| (0..=8).map(move |eighths| (1 << bit) + (eighths << (bit - 3))));
        for size in edges.flat_map(|edge: usize| [edge - 1, edge, edge + 1]) {
            let Some((class, block)) = class_of(Layout::from_size_align(size, 4).unwrap()) else { continue };
            assert!((size..=size + size / 4).contains(&block.size()));
            assert_eq!(*sizes[class].get_or_insert(block.size()), block.size());
        }
        assert!(sizes.iter().all(Option::is_some));
    }

    #[test]
    fn a_freed_block_is_used_again_and_is_cleared_when_that_is_asked_for() {
        let dirty = vec![7u8; 50_000_000];
        let address = dirty.as_ptr().addr();
        drop(dirty);
        let clean = vec![0u8; 49_000_000];
        assert_eq!(clean.as_ptr().addr(), address);
        assert!(clean.iter().all(|&byte| byte == 0));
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
