//! A few chunks of a long round, with the signatures that they stand on. Evidence about what a round means is built
//! from these, and stays small however long the round was.

use std::collections::BTreeMap;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use qm_primitives::{FULL_CREW, NodeId, SMALL_CREW, Signed, Word, Words};

use super::share::vouched_share;
use super::{Unproven, need, signed};
use crate::{Announcement, CHUNK_BYTES, CHUNK_WORDS, Committee, Header, Kind, Opening, hash_byte_chunk, hash_length};

/// Part of what one node announced.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Excerpt {
    /// What it signed.
    pub header: Signed<Header>,
    chunks: BTreeMap<usize, Vec<u8>>,
}

/// Part of a polynomial that five nodes signed for. Three of them are honest, so it is the true one for their
/// transcript.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Testimony {
    /// What they signed.
    pub witnesses: [Signed<Header>; FULL_CREW],
    /// The first three witnesses' shares of each chunk.
    chunks: BTreeMap<usize, [Words; SMALL_CREW]>,
}

fn chunks_under(range: &Range<usize>, chunk_len: usize) -> Range<usize> {
    range.start / chunk_len..range.end.div_ceil(chunk_len)
}

/// A stretch of a list, from the chunks that it lies in.
fn stretch<T: Clone>(
    range: Range<usize>,
    chunk_len: usize,
    chunk: impl Fn(usize) -> Result<Vec<T>, Unproven>,
) -> Result<Vec<T>, Unproven> {
    let mut joined = Vec::new();
    for at in chunks_under(&range, chunk_len) {
        // Only the last chunk may be short.
        need(joined.len() % chunk_len == 0, Unproven::Words)?;
        joined.extend(chunk(at)?);
    }
    let first = range.start % chunk_len;
    joined.get(first..first + range.len()).map(<[T]>::to_vec).ok_or(Unproven::Words)
}

impl Excerpt {
    /// Enough of an announcement to show these stretches of it.
    pub fn new(Announcement { header, bytes }: &Announcement, ranges: &[Range<usize>]) -> Self {
        let wanted = ranges.iter().flat_map(|range| chunks_under(range, CHUNK_BYTES));
        let chunks = wanted.filter_map(|at| Some((at, bytes.chunks(CHUNK_BYTES).nth(at)?.to_vec())));
        Self { header: header.clone(), chunks: chunks.collect() }
    }

    /// Its header, if that is a signed announcement of these chunks.
    pub fn verify(&self, committee: &Committee) -> Result<&Header, Unproven> {
        let header = signed(committee, &self.header)?;
        need(header.kind == Kind::Announce, Unproven::Place)?;
        let hashes = header.hashes.get(1..).unwrap_or_default();
        let is_signed_for = |(&at, chunk): (_, &Vec<u8>)| hashes.get(at) == Some(&hash_byte_chunk(chunk));
        need(self.chunks.iter().all(is_signed_for), Unproven::Words).map(|()| header)
    }

    /// Whether the whole announcement is this long.
    pub fn has_length(&self, bytes: usize) -> bool {
        self.header.body.hashes.first() == Some(&hash_length(bytes))
    }

    /// A stretch of the announcement, once the excerpt has been [verified](Self::verify).
    pub fn read(&self, range: Range<usize>) -> Result<Vec<u8>, Unproven> {
        stretch(range, CHUNK_BYTES, |at| self.chunks.get(&at).cloned().ok_or(Unproven::Words))
    }
}

impl Testimony {
    /// Enough of an opening to show these stretches of anybody's shares, if it has five headers.
    pub fn new(opening: &Opening, ranges: &[Range<usize>]) -> Option<Self> {
        let witnesses = opening.headers.first_chunk::<FULL_CREW>()?.clone();
        let shares = |at| std::array::from_fn(|i| opening.chunk(witnesses[i].body.author, at).into());
        let chunks = ranges.iter().flat_map(|range| chunks_under(range, CHUNK_WORDS)).map(|at| (at, shares(at)));
        Some(Self { chunks: chunks.collect(), witnesses })
    }

    /// A stretch of a node's true shares, in the round and on the transcript of the first witness.
    pub fn shares(&self, committee: &Committee, node: NodeId, range: Range<usize>) -> Result<Vec<Word>, Unproven> {
        stretch(range, CHUNK_WORDS, |at| {
            let shares = self.chunks.get(&at).ok_or(Unproven::Words)?;
            vouched_share(committee, &self.witnesses, &self.witnesses[0].body, (at, shares), node)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stretch_is_read_across_chunks_and_never_past_the_end() {
        let list = Vec::from_iter(0..10);
        let read = |range| stretch(range, 4, |at| list.chunks(4).nth(at).map(<[_]>::to_vec).ok_or(Unproven::Words));
        for range in (0..10).flat_map(|start| (start + 1..14).map(move |end| start..end)) {
            assert_eq!(read(range.clone()).ok().as_deref(), list.get(range));
        }
    }
}
