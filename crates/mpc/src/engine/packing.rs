//! The encoding of a round's words, at 31 bits each.
//!
//! The words are cut into blocks of 32 rows. A block's last row is not sent, as each of the other 31 carries one of its bits
//! on top. The number of blocks comes first, and what is left over comes last, as plain [`Words`].

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use p3_field::PrimeField32;
use qm_primitives::{MODULUS, Word, Words};
use wide::bytemuck::{bytes_of, bytes_of_mut};
use wide::u32x8 as Row;

const ROW_WORDS: usize = 8;
const SENT_ROWS: usize = 31;
const BLOCK_WORDS: usize = (SENT_ROWS + 1) * ROW_WORDS;
/// A decoder makes room for at most this many times what it has read, so a false length cannot make it allocate much.
const GROWTH: usize = 16;

pub(super) fn pack(words: &Words, writer: &mut impl io::Write) -> io::Result<()> {
    const { assert!(cfg!(target_endian = "little")) };
    let (blocks, rest) = words.as_chunks::<BLOCK_WORDS>();
    u32::try_from(blocks.len()).map_err(io::Error::other)?.serialize(writer)?;
    for block in blocks {
        let row = |at: usize| Row::from_array(std::array::from_fn(|i| block[at * ROW_WORDS + i].as_canonical_u32()));
        let (mut last, mut rows) = (row(SENT_ROWS), [Row::ZERO; SENT_ROWS]);
        for (at, sent) in rows.iter_mut().enumerate() {
            (*sent, last) = (row(at) | last << 31, last >> 1);
        }
        writer.write_all(bytes_of(&rows))?;
    }
    Words::from(rest.to_vec()).serialize(writer)
}

pub(super) fn unpack(reader: &mut impl io::Read) -> io::Result<Words> {
    let (blocks, mut words) = (u32::deserialize_reader(reader)? as usize, Vec::new());
    let mut rows = [Row::ZERO; SENT_ROWS + 1];
    for read in 0..blocks {
        reader.read_exact(&mut bytes_of_mut(&mut rows)[..SENT_ROWS * size_of::<Row>()])?;
        let (mut last, mut most) = (Row::ZERO, Row::ZERO);
        for row in rows[..SENT_ROWS].iter_mut().rev() {
            (last, *row) = (last << 1 | *row >> 31, *row & Row::splat(MODULUS));
            most = most.max(*row);
        }
        rows[SENT_ROWS] = last;
        if most.max(last).as_array().contains(&MODULUS) {
            return Err(io::Error::other("a word is not below the modulus"));
        }
        if words.len() == words.capacity() {
            words.reserve_exact(BLOCK_WORDS * (blocks + 1 - read).min(GROWTH * (read + 1)));
        }
        // The mask changes nothing. It shows the compiler that the check cannot fail.
        let values = wide::bytemuck::cast_slice::<_, u32>(&rows).iter();
        words.extend(values.map(|value| Word::new_checked(value & MODULUS).unwrap_or_default()));
    }
    let rest = Words::deserialize_reader(reader)?;
    words.reserve_exact(rest.len());
    words.extend_from_slice(&rest);
    Ok(words.into())
}

#[cfg(test)]
mod tests {
    use p3_field::PrimeCharacteristicRing;

    use super::*;

    fn packed(words: &Words) -> Vec<u8> {
        let mut bytes = Vec::new();
        pack(words, &mut bytes).unwrap();
        bytes
    }

    #[test]
    fn lists_of_any_length_come_back_from_31_bits_a_word() {
        for len in [0, 1, 255, 256, 257, 4096, 100_001] {
            let word = |at| [Word::NEG_ONE, Word::new(MODULUS), Word::from_usize(at).exp_u64(5)][(at % 7).min(2)];
            let words: Words = (0..len).map(word).collect();
            let bytes = packed(&words);
            assert_eq!(bytes.len(), 8 + 4 * (len - len / BLOCK_WORDS * ROW_WORDS));
            assert_eq!(unpack(&mut &bytes[..]).unwrap(), words);
            assert!(unpack(&mut &bytes[..bytes.len() - 1]).is_err());
        }
    }

    #[test]
    fn a_packed_word_has_one_encoding_and_a_false_length_is_an_error() {
        let zeros = packed(&Word::zero_vec(BLOCK_WORDS).into());
        let (mut in_a_row, mut on_top, mut too_long) = (zeros.clone(), zeros.clone(), zeros);
        in_a_row[4..8].copy_from_slice(&MODULUS.to_le_bytes());
        (0..SENT_ROWS).for_each(|row| on_top[7 + row * size_of::<Row>()] = 0x80);
        too_long[..4].fill(0xff);
        assert!([in_a_row, on_top, too_long].iter().all(|bytes| unpack(&mut &bytes[..]).is_err()));
    }
}
