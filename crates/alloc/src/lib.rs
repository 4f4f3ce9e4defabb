//! An allocator that keeps large blocks for reuse.
//!
//! A node allocates and frees gigabytes in every slot, in lists of the same few sizes. A general allocator gives such
//! lists back to the kernel, which then has to map and clear every page again. This one rounds them to a few size
//! classes and keeps them, so after the first slots a node asks the kernel for nothing. `journal/allocator.md` has the
//! figures.
//!
//! Left at that, each class would stay as large as it had ever been, and every burst would add to the process for good.
//! So the program calls [`Reusing::release_idle`] now and then.
//!
//! Small blocks are the system's, and are wiped when they are freed or moved. A key is wiped when it is dropped, but a
//! growing list, a rebalanced tree or the buffer of a hash would otherwise leave copies that outlast its epoch.
//!
//! This is the only unsafe code in the project, so [`never_yield`] is here too.

#![allow(unsafe_code, reason = "an allocator cannot be written without it")]

mod yielding;

use std::alloc::{GlobalAlloc, Layout, System};
use std::ptr::{self, null_mut};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard, PoisonError};

pub use yielding::never_yield;

/// Smaller and larger blocks are the system's.
const SMALLEST_BYTES: usize = 64 << 10;
const LARGEST_BYTES: usize = 1 << 30;
const CLASSES_PER_DOUBLING: usize = 4;
const CLASSES: usize = (LARGEST_BYTES / SMALLEST_BYTES).ilog2() as usize * CLASSES_PER_DOUBLING + 1;
/// A page, at least.
const ALIGN: usize = 4096;
/// Beyond this, freed blocks go back to the kernel at once.
const MAX_KEPT_BYTES: usize = 4 << 30;

/// The allocator.
pub struct Reusing {
    free: [Mutex<FreeList>; CLASSES],
    kept_bytes: AtomicUsize,
}

/// The free blocks of a class, newest first. Each starts with a pointer to the next, or null.
struct FreeList {
    first: *mut u8,
    len: usize,
    /// The shortest that it has been since the last release. So many blocks have lain idle all that time.
    idle: usize,
}

impl FreeList {
    fn pop(&mut self) -> Option<*mut u8> {
        let first = Some(self.first).filter(|first| !first.is_null())?;
        // SAFETY: `dealloc` wrote this pointer, and nobody has had the block since.
        self.first = unsafe { first.cast::<*mut u8>().read() };
        self.len -= 1;
        self.idle = self.idle.min(self.len);
        Some(first)
    }
}

// SAFETY: the list owns its blocks, which are plain memory.
unsafe impl Send for FreeList {}

/// The class that serves `layout`.
fn class_of(layout: Layout) -> Option<usize> {
    if !(SMALLEST_BYTES..=LARGEST_BYTES).contains(&layout.size()) || layout.align() > ALIGN {
        return None;
    }
    let doubling = layout.size().ilog2();
    let step = (1 << doubling) / CLASSES_PER_DOUBLING;
    let steps = layout.size().div_ceil(step);
    Some((doubling - SMALLEST_BYTES.ilog2()) as usize * CLASSES_PER_DOUBLING + steps - CLASSES_PER_DOUBLING)
}

fn size_of_class(class: usize) -> usize {
    let step = (SMALLEST_BYTES << (class / CLASSES_PER_DOUBLING)) / CLASSES_PER_DOUBLING;
    step * (CLASSES_PER_DOUBLING + class % CLASSES_PER_DOUBLING)
}

/// Fresh pages, or null. They come straight from the kernel, as the system's allocator may keep what it is given back.
fn map(bytes: usize) -> *mut u8 {
    let (access, kind) = (libc::PROT_READ | libc::PROT_WRITE, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS);
    // SAFETY: a new anonymous mapping touches nothing that exists.
    let pages = unsafe { libc::mmap(null_mut(), bytes, access, kind, -1, 0) };
    if pages == libc::MAP_FAILED {
        return null_mut();
    }
    // Long lists are read many at a time from end to end, and the processor does not read ahead across pages.
    #[cfg(target_os = "linux")]
    // SAFETY: this is only advice, about the new mapping.
    unsafe {
        libc::madvise(pages, bytes, libc::MADV_HUGEPAGE)
    };
    pages.cast()
}

impl Reusing {
    /// One that holds nothing.
    #[expect(clippy::new_without_default, reason = "it is only ever a static")]
    pub const fn new() -> Self {
        Self {
            free: [const { Mutex::new(FreeList { first: null_mut(), len: 0, idle: 0 }) }; CLASSES],
            kept_bytes: AtomicUsize::new(0),
        }
    }

    /// The size of the blocks that wait to be used again.
    pub fn kept_bytes(&self) -> usize {
        self.kept_bytes.load(Relaxed)
    }

    /// Gives the kernel back as many blocks as have not been needed since the last call, and returns their size.
    pub fn release_idle(&self) -> usize {
        let mut released = 0;
        for class in 0..CLASSES {
            // The lock is not held while the kernel works.
            let next = || {
                let mut list = self.list(class);
                let Some(idle) = list.idle.checked_sub(1) else {
                    list.idle = list.len;
                    return None;
                };
                list.idle = idle;
                list.pop()
            };
            for block in std::iter::from_fn(next) {
                self.kept_bytes.fetch_sub(size_of_class(class), Relaxed);
                released += size_of_class(class);
                // SAFETY: it was mapped with its class's size, and is in no list now.
                unsafe { libc::munmap(block.cast(), size_of_class(class)) };
            }
        }
        released
    }

    fn list(&self, class: usize) -> MutexGuard<'_, FreeList> {
        self.free[class].lock().unwrap_or_else(PoisonError::into_inner)
    }
}

// SAFETY: a layout always maps to the same class, so a block is freed to the list, or to the system, that it
// came from. A class's blocks are at least as large and as aligned as any layout that maps to it. A block is in a list
// only between its `dealloc` and the one `pop` that takes it out under the lock.
unsafe impl GlobalAlloc for Reusing {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's layout is not empty.
        let Some(class) = class_of(layout) else { return unsafe { System.alloc(layout) } };
        let Some(block) = self.list(class).pop() else { return map(size_of_class(class)) };
        self.kept_bytes.fetch_sub(size_of_class(class), Relaxed);
        block
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        let Some(class) = class_of(layout) else {
            // SAFETY: the block is ours again, and came from the system with this layout.
            return unsafe {
                pointer.write_bytes(0, layout.size());
                // Without this the compiler drops a write to memory that is about to be freed.
                System.dealloc(std::hint::black_box(pointer), layout);
            };
        };
        if self.kept_bytes() > MAX_KEPT_BYTES {
            // SAFETY: it was mapped with its class's size.
            unsafe { libc::munmap(pointer.cast(), size_of_class(class)) };
            return;
        }
        self.kept_bytes.fetch_add(size_of_class(class), Relaxed);
        let mut list = self.list(class);
        // SAFETY: the block is ours again, and is large and aligned enough for a pointer.
        unsafe { pointer.cast::<*mut u8>().write(list.first) };
        (list.first, list.len) = (pointer, list.len + 1);
    }

    unsafe fn realloc(&self, pointer: *mut u8, old: Layout, size: usize) -> *mut u8 {
        // SAFETY: the caller promises that this is a valid layout.
        let new = unsafe { Layout::from_size_align_unchecked(size, old.align()) };
        match (class_of(old), class_of(new)) {
            (Some(from), Some(to)) if from == to => pointer,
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
        let mut is_used = [false; CLASSES];
        let edges = (14..=30).flat_map(|bit| (0..=8).map(move |eighths| (1 << bit) + (eighths << (bit - 3))));
        for size in edges.flat_map(|edge: usize| [edge - 1, edge, edge + 1]) {
            let Some(class) = class_of(Layout::from_size_align(size, 4).unwrap()) else { continue };
            assert!((size..=size + size / 4).contains(&size_of_class(class)));
            is_used[class] = true;
        }
        assert_eq!(is_used, [true; CLASSES]);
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
    fn what_a_burst_leaves_goes_back_and_what_is_in_steady_use_stays() {
        let (allocator, layout) = (Reusing::new(), Layout::new::<[u8; 1 << 20]>());
        // SAFETY: each block is freed once, with its own layout.
        let cycle = |count| unsafe {
            let blocks = Vec::from_iter((0..count).map(|_| allocator.alloc(layout)));
            blocks.into_iter().for_each(|block| allocator.dealloc(block, layout));
        };
        for (count, released, kept) in [(10, 0, 10), (3, 7, 3), (3, 0, 3), (0, 3, 0)] {
            cycle(count);
            assert_eq!((allocator.release_idle(), allocator.kept_bytes()), (released << 20, kept << 20));
        }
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
