//! Vectors of integers that fill one register. Wider ones would work, but a loop's values would no longer stay in registers.

#[cfg(not(target_feature = "avx512f"))]
pub use wide::{u32x8 as U32s, u64x4 as U64s};
#[cfg(target_feature = "avx512f")]
pub use wide::{u32x16 as U32s, u64x8 as U64s};

/// The integers in a [`U32s`].
pub const LANES: usize = size_of::<U32s>() / size_of::<u32>();

/// The words in a line of the cache.
pub const LINE_WORDS: usize = 16;

/// Starts to bring `list[at]` into the cache, if there is such an entry. `at` must not depend on a secret.
///
/// The processor reads ahead by itself only in a few long lists at once.
#[inline(always)]
pub fn prefetch<T>(list: &[T], at: usize) {
    if let Some(_entry) = list.get(at) {
        #[cfg(target_arch = "x86_64")]
        safe_arch::prefetch_t0(_entry);
    }
}
