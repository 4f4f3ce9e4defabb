//! Outcome keys that can be handed over for every tape but one.
//!
//! A long outcome may tell of the run before, and so of the epoch before. Its masks therefore come from a **leaf** for each tape,
//! in a tree of hashes whose root is the second half of the party's key. Whoever has the siblings along one path has every leaf but that.

use borsh::{BorshDeserialize, BorshSerialize};
use qm_primitives::Digest;
use zeroize::{Zeroize, Zeroizing};

use crate::JobId;
use crate::random::PartyKey;

/// An outcome with more words than this has a tree, unless it is the public party's. A tree for each trader would cost too much.
pub(super) const SHORT_OUTCOME_WORDS: usize = 16;
/// A tape's path is the digits of its number's low 32 bits.
const LEVELS: usize = 8;
const DIGIT_BITS: usize = 4;
const CHILDREN: usize = 1 << DIGIT_BITS;

pub(super) type Half = [u8; 16];

fn digit(tape: JobId, level: usize) -> usize {
    (tape.0 >> (DIGIT_BITS * level)) as usize % CHILDREN
}

fn child(parent: &Half, digit: usize) -> Half {
    let mut key = Zeroizing::new([digit as u8; 32]);
    key[..16].copy_from_slice(parent);
    Zeroizing::new(*blake3::keyed_hash(&key, &[]).as_bytes()).as_chunks().0[0]
}

/// The key whose first half is `pad`, and whose second is a tape's leaf below `node`, which is at this level.
fn descend(pad: &Half, node: &Half, level: usize, tape: JobId) -> PartyKey {
    let mut key = PartyKey::default();
    key[..16].copy_from_slice(pad);
    key[16..].copy_from_slice(node);
    for level in level..LEVELS {
        let next = Zeroizing::new(child(&key.as_chunks().0[1], digit(tape, level)));
        key[16..].copy_from_slice(&*next);
    }
    key
}

/// What stands in for a party's key on one tape.
pub(super) fn leaf(key: &PartyKey, tape: JobId) -> PartyKey {
    let halves = key.as_chunks().0;
    descend(&halves[0], &halves[1], 0, tape)
}

/// Hides a tape's leaf from all who lack the half for pads of `lock`, a key of another epoch, or shows it again.
pub(super) fn toggle_lock(leaf: &Half, tape: JobId, lock: &PartyKey) -> Half {
    let mask = Zeroizing::new(Digest::of("quillmark locked leaf", &(&lock[..16], tape)).0);
    std::array::from_fn(|at| leaf[at] ^ mask[at])
}

/// One of a party's keys, without one tape's leaf.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Pruned {
    pub pad: Half,
    /// By level. The one on that tape's path is zero.
    children: [[Half; CHILDREN]; LEVELS],
}

impl Pruned {
    pub fn new(key: &PartyKey, without: JobId) -> Self {
        let mut node = Zeroizing::new(key.as_chunks().0[1]);
        let children = std::array::from_fn(|level| {
            let mut children: [Half; CHILDREN] = std::array::from_fn(|digit| child(&node, digit));
            *node = std::mem::take(&mut children[digit(without, level)]);
            children
        });
        Self { pad: key.as_chunks().0[0], children }
    }

    /// Puts back the leaf of the tape that it is without.
    pub fn restore(&mut self, without: JobId, leaf: Half) {
        self.children[LEVELS - 1][digit(without, LEVELS - 1)] = leaf;
    }

    /// Whether that has been done.
    pub fn is_restored(&self, without: JobId) -> bool {
        self.children[LEVELS - 1][digit(without, LEVELS - 1)] != Half::default()
    }

    /// The same as [`leaf`]. For the tape that it is without, it has only the half for pads.
    pub fn leaf(&self, without: JobId, tape: JobId) -> PartyKey {
        let level = fork(without, tape).unwrap_or(LEVELS - 1);
        descend(&self.pad, &self.children[level][digit(tape, level)], level + 1, tape)
    }
}

/// The level at which two tapes' paths part.
pub(super) fn fork(one: JobId, other: JobId) -> Option<usize> {
    (0..LEVELS).find(|&level| digit(one, level) != digit(other, level))
}

impl Drop for Pruned {
    fn drop(&mut self) {
        self.pad.zeroize();
        self.children.zeroize();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pruned_key_gives_every_leaf_but_one_and_holds_no_node_above_that() {
        let (key, without) = (PartyKey::new(std::array::from_fn(|at| at as u8)), JobId(0x1234_5678));
        let pruned = Pruned::new(&key, without);
        for tape in (0..32).map(|bit| JobId(without.0 ^ 1 << bit)).chain([JobId(0), JobId(u64::MAX)]) {
            assert!(pruned.leaf(without, tape) == leaf(&key, tape) && leaf(&key, tape) != leaf(&key, without));
        }
        for (level, node) in
            (0..=LEVELS).flat_map(|level| pruned.children.as_flattened().iter().map(move |it| (level, it)))
        {
            assert!(descend(&pruned.pad, node, level, without) != leaf(&key, without));
        }
    }
}
