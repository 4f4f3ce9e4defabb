//! What stands for `vaes.rs` in a build that has no use for it.

use qm_primitives::Word;

use super::source::Source;

#[derive(Clone, Copy)]
pub(super) struct Vaes;

impl Vaes {
    pub fn detect() -> Option<Self> {
        None
    }

    pub fn streams(self, _: &[Source]) -> Self {
        self
    }

    pub fn sum_short(self, _: usize, _: impl Fn(usize) -> (u128, u128, i32), _: &mut [Word]) -> bool {
        false
    }

    pub fn sum(self, _: usize, _: &mut [Word]) -> bool {
        false
    }
}
