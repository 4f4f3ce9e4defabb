use std::ops::Deref;
use std::sync::Arc;
use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};
use p3_field::PrimeField32;

/// An element of the field of 2^31 - 1 elements, in which every secret is held.
pub type Word = p3_mersenne_31::Mersenne31;

/// The size of the field.
pub const MODULUS: u32 = Word::ORDER_U32;

/// Words are converted this many at a time, so that a false length cannot make a decoder allocate much.
const BATCH_WORDS: usize = 4096;
/// A decoder makes room for this many times the words that it has read, so a long list is hardly ever moved.
const GROWTH: usize = 16;

/// A list of words that is cheap to clone, and is encoded in four bytes a word.
#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub struct Words(Arc<Vec<Word>>);

impl Words {
    /// Takes the words out, copying them only if they are shared.
    pub fn into_vec(self) -> Vec<Word> {
        Arc::unwrap_or_clone(self.0)
    }
}

impl From<Vec<Word>> for Words {
    fn from(words: Vec<Word>) -> Self {
        Self(Arc::new(words))
    }
}

impl FromIterator<Word> for Words {
    fn from_iter<I: IntoIterator<Item = Word>>(words: I) -> Self {
        Vec::from_iter(words).into()
    }
}

impl Deref for Words {
    type Target = [Word];

    fn deref(&self) -> &[Word] {
        &self.0
    }
}

impl fmt::Debug for Words {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "[{} words]", self.len())
    }
}

impl BorshSerialize for Words {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        u32::try_from(self.len()).map_err(io::Error::other)?.serialize(writer)?;
        let mut buffer = vec![[0; 4]; self.len().min(BATCH_WORDS)];
        for batch in self.chunks(BATCH_WORDS) {
            for (bytes, word) in buffer.iter_mut().zip(batch) {
                *bytes = word.as_canonical_u32().to_le_bytes();
            }
            writer.write_all(buffer[..batch.len()].as_flattened())?;
        }
        Ok(())
    }
}

impl BorshDeserialize for Words {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let len = u32::deserialize_reader(reader)? as usize;
        let mut words = Vec::with_capacity(len.min(BATCH_WORDS));
        let mut buffer = vec![[0; 4]; len.min(BATCH_WORDS)];
        while words.len() < len {
            let batch = &mut buffer[..(len - words.len()).min(BATCH_WORDS)];
            reader.read_exact(batch.as_flattened_mut())?;
            let values = batch.iter().map(|&bytes| u32::from_le_bytes(bytes));
            if values.clone().fold(0, u32::max) >= MODULUS {
                return Err(io::Error::other("a word is not below the modulus"));
            }
            if words.len() == words.capacity() {
                words.reserve_exact((len - words.len()).min(GROWTH * words.len()));
            }
            // The mask changes nothing. It shows the compiler that the check cannot fail.
            words.extend(values.map(|value| Word::new_checked(value & MODULUS).unwrap_or_default()));
        }
        Ok(words.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encode;

    #[test]
    fn a_word_has_one_encoding() {
        let words: Words = (0..10_000).map(|i| Word::new(MODULUS - i)).collect();
        let bytes = encode(&words);
        assert_eq!(bytes[4..8], [0; 4]);
        assert_eq!(borsh::from_slice::<Words>(&bytes).unwrap(), words);
        assert!(borsh::from_slice::<Words>(&encode(&vec![MODULUS])).is_err());
    }

    #[test]
    fn a_false_length_is_an_error() {
        assert!(borsh::from_slice::<Words>(&encode(&(u32::MAX, 7u32))).is_err());
    }
}
