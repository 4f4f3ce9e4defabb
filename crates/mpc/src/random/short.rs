//! The first blocks of many streams. A trader has no more, so nearly all of its cost is scheduling keys.
//!
//! The cipher's library schedules one key at a time, by an instruction that is slow and waits for itself. Where the build
//! has AES instructions, several keys are scheduled side by side instead, and each round key is used as it is made.

use qm_primitives::vectors::U32s;
use wide::bytemuck::cast_slice_mut;

use super::source::Source;

/// Enough for all of a trader's words. Only the few makers have more.
pub(super) const BLOCKS: usize = 2;

#[cfg_attr(not(any(target_feature = "aes", target_feature = "avx2")), allow(dead_code))]
pub(super) const ROUND_CONSTANTS: [u32; 10] = [1, 2, 4, 8, 16, 32, 64, 128, 27, 54];
/// The bytes of a key's last word, rotated.
#[cfg_attr(not(any(target_feature = "aes", target_feature = "avx2")), allow(dead_code))]
pub(super) const ROTATION: u32 = 0x0c0f_0e0d;

fn blocks(draws: &mut U32s) -> &mut [[u8; 16]] {
    &mut cast_slice_mut(std::slice::from_mut(draws))[..BLOCKS]
}

/// Writes each source's first [`BLOCKS`] at the start of its vector.
#[cfg(not(all(target_arch = "x86_64", target_feature = "aes", target_feature = "ssse3")))]
pub(super) fn draw(sources: &[Source], draws: &mut [U32s]) {
    use aes::cipher::{Array, BlockCipherEncrypt};
    for (source, blocks) in sources.iter().zip(draws.iter_mut().map(blocks)) {
        blocks.iter_mut().zip(0..).for_each(|(block, at)| *block = source.counter(at));
        source.cipher().encrypt_blocks(Array::cast_slice_from_core_mut(blocks));
    }
}

/// Writes each source's first [`BLOCKS`] at the start of its vector.
#[cfg(all(target_arch = "x86_64", target_feature = "aes", target_feature = "ssse3"))]
pub(super) fn draw(sources: &[Source], draws: &mut [U32s]) {
    use safe_arch::{aes_encrypt_last_m128i as last_round, aes_encrypt_m128i as round};
    use safe_arch::{byte_shl_imm_u128_m128i as shifted, m128i, shuffle_av_i8z_all_m128i as shuffle};

    /// So many keys and their blocks fit the registers. A node has 15, and a party 21.
    const KEYS: usize = 3;

    // With the key's last word, rotated, in every column, a last round only substitutes its bytes and adds the constant.
    let next_key = |key: m128i, constant: u32| {
        let added = last_round(shuffle(key, [ROTATION; 4].into()), [constant; 4].into());
        let pairs = key ^ shifted::<4>(key);
        pairs ^ shifted::<8>(pairs) ^ added
    };
    for (sources, draws) in sources.chunks(KEYS).zip(draws.chunks_mut(KEYS)) {
        let mut states = [(m128i::default(), [m128i::default(); BLOCKS]); KEYS];
        for (at, (key, blocks)) in states.iter_mut().enumerate() {
            let source = &sources[at.min(sources.len() - 1)];
            *key = m128i::from(*source.key);
            blocks.iter_mut().zip(0..).for_each(|(block, at)| *block = *key ^ m128i::from(source.counter(at)));
        }
        for (number, constant) in (1..).zip(ROUND_CONSTANTS) {
            for (key, blocks) in &mut states {
                *key = next_key(*key, constant);
                for block in blocks {
                    *block =
                        if number < ROUND_CONSTANTS.len() { round(*block, *key) } else { last_round(*block, *key) };
                }
            }
        }
        for (draws, (_, drawn)) in draws.iter_mut().zip(states) {
            blocks(draws).copy_from_slice(&drawn.map(<[u8; 16]>::from));
        }
    }
}

#[cfg(test)]
mod tests {
    use aes::cipher::BlockCipherEncrypt;

    use super::*;
    use crate::{PairSet, Stream};

    #[test]
    fn any_number_of_keys_give_the_blocks_that_the_library_does() {
        let source = |at: u32| {
            let (key, origin) = (3u128.wrapping_pow(99 + at).into(), 7u128.wrapping_pow(99 + at));
            Source { pairs: PairSet::ALL, weight: 1, stream: Stream::Pad { party: 0, slot: 0 }, key, origin }
        };
        for count in 0..=21 {
            let (sources, mut draws) = (Vec::from_iter((0..count).map(source)), vec![U32s::ZERO; count as usize]);
            draw(&sources, &mut draws);
            for (source, draws) in sources.iter().zip(&mut draws) {
                for (drawn, at) in blocks(draws).iter().zip(0..) {
                    let mut block = source.counter(at).into();
                    source.cipher().encrypt_block(&mut block);
                    assert_eq!(*drawn, <[u8; 16]>::from(block));
                }
            }
        }
    }
}
