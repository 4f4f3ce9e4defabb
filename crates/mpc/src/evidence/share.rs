//! The wrong-share rule.
//!
//! Three of any five witnesses are honest, so their polynomial is the true one for that transcript, and an honest node
//! that follows the same transcript lies on it. Only the hash of the accused's share is needed, so it cannot escape by
//! keeping the share itself back.

use borsh::{BorshDeserialize, BorshSerialize};
use qm_primitives::{FULL_CREW, NodeId, NodeSet, SMALL_CREW, Signed, Word, Words};

use super::{Unproven, need, signed};
use crate::{CHUNK_WORDS, Committee, Header, Kind, interpolate, point};

/// One chunk of a polynomial that five nodes signed for, and a sixth node's header that does not fit it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct WrongShare {
    /// The header that does not fit.
    pub accused: Signed<Header>,
    /// The headers that do.
    pub witnesses: [Signed<Header>; FULL_CREW],
    /// Which chunk.
    pub chunk: u32,
    /// The first three witnesses' shares of that chunk.
    pub shares: [Words; SMALL_CREW],
}

impl WrongShare {
    pub(super) fn verify(&self, committee: &Committee) -> Result<(), Unproven> {
        let (accused, first, chunk) = (&self.accused.body, &self.witnesses[0].body, self.chunk as usize);
        need(self.witnesses.iter().all(|witness| witness.body.author != accused.author), Unproven::Witnesses)?;
        let share = vouched_share(committee, &self.witnesses, accused, (chunk, &self.shares), accused.author)?;
        let same_shape = accused.kind == Kind::Shares && accused.hashes.len() == first.hashes.len();
        need(!(same_shape && accused.has_chunk(chunk, &share)), Unproven::Innocent)
    }
}

/// A node's true share of one chunk, if five witnesses signed for its polynomial in the round of the header `beside`.
pub(super) fn vouched_share(
    committee: &Committee,
    witnesses: &[Signed<Header>; FULL_CREW],
    beside: &Header,
    (chunk, shares): (usize, &[Words; SMALL_CREW]),
    node: NodeId,
) -> Result<Vec<Word>, Unproven> {
    let authors: NodeSet = witnesses.iter().map(|witness| witness.body.author).collect();
    need(authors.len() == FULL_CREW, Unproven::Witnesses)?;
    let len = shares[0].len();
    need(len <= CHUNK_WORDS && shares.iter().all(|shares| shares.len() == len), Unproven::Words)?;

    let basis = Vec::from_iter(witnesses.iter().zip(shares).map(|(witness, shares)| (witness.body.author, &**shares)));
    let share = |node: NodeId| interpolate(&basis, point(node));
    for witness in witnesses {
        let witness = signed(committee, witness)?;
        need(witness.is_alongside(beside) && witness.kind == Kind::Shares, Unproven::Place)?;
        let same_length = witness.hashes.len() == witnesses[0].body.hashes.len();
        need(same_length && witness.has_chunk(chunk, &share(witness.author)), Unproven::Words)?;
    }
    Ok(share(node))
}
