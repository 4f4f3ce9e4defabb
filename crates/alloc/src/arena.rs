//! One stretch of addresses, from which each large block takes the lowest free pages that it fits in.

use std::ops::Range;
use std::ptr::{self, null_mut};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{LazyLock, Mutex, MutexGuard, PoisonError};

use crate::free::Free;

/// Blocks start and end on multiples of this.
pub(crate) const UNIT_BYTES: usize = 4096;
/// Only addresses are set aside, and no memory.
const ARENA_BYTES: usize = 128 << 30;
/// An arena grows and shrinks by whole huge pages.
const STEP_BYTES: usize = 2 << 20;
/// What may be written to doubles, by at most this much. Each change waits for every thread that is being given a fresh
/// page, and holds up all that map memory meanwhile.
const MOST_GROWTH_BYTES: usize = 512 << 20;
/// The most that is shed at once.
const SHED_BYTES: usize = 32 << 20;

pub(crate) struct Arena {
    /// Zero until its first block.
    start: AtomicUsize,
    pages: LazyLock<Mutex<Pages>>,
}

#[derive(Default)]
struct Pages {
    free: Free,
    /// The end of what may be written to, and its length.
    usable: usize,
    grown: usize,
    /// The end of the highest block that has been given out since the last release.
    reach: usize,
    /// No page below this is given back for being idle.
    warm: usize,
}

impl Arena {
    pub const fn new() -> Self {
        Self { start: AtomicUsize::new(0), pages: LazyLock::new(Mutex::default) }
    }

    pub fn holds(&self, block: *mut u8) -> bool {
        let start = self.start.load(Relaxed);
        start != 0 && (start..start + ARENA_BYTES).contains(&block.addr())
    }

    /// Its start, unless the kernel refuses.
    fn open(&self, pages: &mut Pages) -> Option<usize> {
        if self.start.load(Relaxed) == 0 {
            let start = set_aside()?;
            self.start.store(start, Relaxed);
            let mut free = Free::default();
            free.insert(start..start + ARENA_BYTES);
            *pages = Pages { free, usable: start, grown: 0, reach: start, warm: start };
        }
        Some(self.start.load(Relaxed))
    }

    /// Writes to the free pages among its first `bytes`, and keeps all those for good.
    pub fn keep_warm(&self, bytes: usize) {
        let Some(mut from) = self.open(&mut self.lock()) else { return };
        let end = from + bytes.next_multiple_of(STEP_BYTES);
        let mut pages = self.lock();
        pages.warm = pages.warm.max(end);
        drop(pages);
        while let Some(cold) = self.take_some_of(from..end) {
            // SAFETY: they are usable, in no block, and cannot be given out meanwhile.
            cold.clone().step_by(UNIT_BYTES).for_each(|page| unsafe { pointer(page).write_volatile(0) });
            from = cold.end;
            self.lock().free.insert(cold);
        }
    }

    /// The first free pages in a range, up to a huge page of them.
    fn take_some_of(&self, range: Range<usize>) -> Option<Range<usize>> {
        let mut pages = self.lock();
        let free = pages.free.iter().find(|free| free.end > range.start)?;
        let start = free.start.max(range.start);
        let some = start..free.end.min(range.end).min(start + STEP_BYTES);
        (!some.is_empty() && pages.claim(some.clone())).then_some(some)
    }

    /// `None` if the arena is full, or the kernel refuses.
    pub fn take(&self, bytes: usize) -> Option<*mut u8> {
        let mut pages = self.lock();
        self.open(&mut pages)?;
        let block = pointer(pages.free.lowest(bytes)?);
        pages.claim(span(block, bytes)).then_some(block)
    }

    /// Changes a block's length where it lies, if there is room. A length of zero frees it.
    pub fn resize(&self, block: *mut u8, from_bytes: usize, to_bytes: usize) -> bool {
        let (old, new, mut pages) = (span(block, from_bytes).end, span(block, to_bytes).end, self.lock());
        if new < old {
            pages.free.insert(new..old);
        }
        new <= old || pages.free.get(&old).is_some_and(|free| free.end >= new) && pages.claim(old..new)
    }

    pub fn used_bytes(&self) -> usize {
        let pages = self.lock();
        pages.free.gaps(&(self.start.load(Relaxed)..pages.usable)).map(|used| used.len()).sum()
    }

    /// Gives the kernel back the free pages above all that has been needed since the last call.
    pub fn release_idle(&self) {
        let mut from = std::mem::take(&mut self.lock().reach);
        while let Some(idle) = self.take_idle(from) {
            from = idle.end;
            self.give_back(idle);
        }
    }

    /// Gives back free pages, the highest first and warm ones too, for as long as `is_over`.
    pub fn shed(&self, is_over: &mut impl FnMut() -> bool) {
        let mut below = usize::MAX;
        while is_over()
            && let Some(idle) = self.take_highest(below)
        {
            below = idle.start;
            self.give_back(idle);
        }
    }

    /// They must have been taken out of the free pages.
    fn give_back(&self, idle: Range<usize>) {
        // SAFETY: they are in no block, and cannot be given out meanwhile.
        unsafe { libc::madvise(pointer(idle.start).cast(), idle.len(), libc::MADV_DONTNEED) };
        self.lock().free.insert(idle);
    }

    /// Some of the last free huge pages below an address.
    fn take_highest(&self, below: usize) -> Option<Range<usize>> {
        let mut pages = self.lock();
        let whole = |free: &Range<usize>| {
            let end = free.end.min(pages.usable).min(below) / STEP_BYTES * STEP_BYTES;
            free.start.next_multiple_of(STEP_BYTES).max(end.saturating_sub(SHED_BYTES))..end
        };
        let idle = pages.free.iter().rev().map(whole).find(|idle| !idle.is_empty())?;
        pages.free.remove(idle.clone());
        Some(idle)
    }

    /// The first free huge pages from an address on. They are taken out, so that the lock is not held while the kernel works.
    fn take_idle(&self, from: usize) -> Option<Range<usize>> {
        let mut pages = self.lock();
        let whole = |free: &Range<usize>| {
            free.start.max(from).max(pages.warm).next_multiple_of(STEP_BYTES)
                ..free.end.min(pages.usable) / STEP_BYTES * STEP_BYTES
        };
        let idle = pages.free.iter().map(whole).find(|idle| !idle.is_empty())?;
        pages.free.remove(idle.clone());
        Some(idle)
    }

    fn lock(&self) -> MutexGuard<'_, Pages> {
        self.pages.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Pages {
    /// Takes pages that are free, unless the kernel refuses.
    fn claim(&mut self, pages: Range<usize>) -> bool {
        let needed = pages.end.next_multiple_of(STEP_BYTES).saturating_sub(self.usable);
        let growth = self.grown.min(MOST_GROWTH_BYTES).min(ARENA_BYTES - self.grown);
        let more = if needed > 0 { needed.max(growth) } else { 0 };
        let access = libc::PROT_READ | libc::PROT_WRITE;
        // SAFETY: the addresses are the arena's, and have never been used.
        if more > 0 && unsafe { libc::mprotect(pointer(self.usable).cast(), more, access) } != 0 {
            return false;
        }
        (self.usable, self.reach) = (self.usable + more, self.reach.max(pages.end));
        self.grown += more;
        self.free.remove(pages);
        true
    }
}

fn span(block: *mut u8, bytes: usize) -> Range<usize> {
    block.addr()..block.addr() + bytes.next_multiple_of(UNIT_BYTES)
}

fn pointer(address: usize) -> *mut u8 {
    ptr::with_exposed_provenance_mut(address)
}

/// The start of a new arena's addresses.
fn set_aside() -> Option<usize> {
    let (bytes, kind) = (ARENA_BYTES + STEP_BYTES, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS);
    // SAFETY: a new anonymous mapping touches nothing that exists.
    let pages = unsafe { libc::mmap(null_mut(), bytes, libc::PROT_NONE, kind, -1, 0) };
    if pages == libc::MAP_FAILED {
        return None;
    }
    // Long lists are read many at a time from end to end, and the processor does not read ahead across pages.
    #[cfg(target_os = "linux")]
    // SAFETY: this is only advice, about the new mapping.
    unsafe {
        libc::madvise(pages, bytes, libc::MADV_HUGEPAGE)
    };
    Some(pages.expose_provenance().next_multiple_of(STEP_BYTES))
}
