//! Vectors of integers that fill one register. Wider ones would work, but a loop's values would no longer stay in registers.

#[cfg(not(target_feature = "avx512f"))]
pub use wide::{u32x8 as U32s, u64x4 as U64s};
#[cfg(target_feature = "avx512f")]
pub use wide::{u32x16 as U32s, u64x8 as U64s};

/// The integers in a [`U32s`].
pub const LANES: usize = size_of::<U32s>() / size_of::<u32>();
