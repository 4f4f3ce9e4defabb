//! Demanding a node's header on the ledger.
//!
//! A demand must show a round that an honest accused can sign for, or two liars could demand the impossible.
//! - In a vouched job, five members signed for the round. Three of them are honest, and their headers and shares
//!   are enough to take the accused through all earlier rounds.
//! - In a whole job, every member, the accused included, signed that it was ready to send this round.

use borsh::{BorshDeserialize, BorshSerialize};
use qm_primitives::{FULL_CREW, NodeId, NodeSet, Signed};

use super::{Unproven, need, signed};
use crate::{Committee, Crew, Header, JobId, Kind, Mode};

/// A claim that some nodes owe a header.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Demand {
    /// The nodes that owe it.
    pub accused: NodeSet,
    /// What shows that the round exists.
    pub headers: Vec<Signed<Header>>,
}

/// The header that a demand is for. This is all that the ledger must keep.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Owed {
    /// The job.
    pub job: JobId,
    /// The round.
    pub round: u32,
    /// What the header must follow from.
    pub transcript: qm_primitives::Digest,
}

impl Demand {
    /// What it asks for, unchecked.
    pub fn owed(&self) -> Option<Owed> {
        let Header { job, round, transcript, kind, .. } = self.headers.first()?.body;
        Some(Owed { job, round: round.checked_add((kind == Kind::Ready).into())?, transcript })
    }

    /// Checks the demand against the crew of the job that [`Demand::owed`] names.
    pub fn verify(&self, committee: &Committee, crew: Crew) -> Result<Owed, Unproven> {
        let owed = self.owed().ok_or(Unproven::Witnesses)?;
        let authors: NodeSet = self.headers.iter().map(|header| header.body.author).collect();
        let (kind, enough) = match crew.mode {
            Mode::Vouched => (Kind::Shares, authors.len() == FULL_CREW && (authors & self.accused).is_empty()),
            Mode::Whole => (Kind::Ready, authors == crew.members),
        };
        need(enough && authors.len() == self.headers.len(), Unproven::Witnesses)?;
        need(!self.accused.is_empty() && crew.members.covers(authors | self.accused), Unproven::Witnesses)?;
        for header in &self.headers {
            let header = signed(committee, header)?;
            need(header.kind == kind && header.is_alongside(&self.headers[0].body), Unproven::Place)?;
        }
        Ok(owed)
    }
}

impl Owed {
    /// Checks an answer, and names the node that it clears. If the header is wrong, it is now evidence.
    pub fn verify_answer(&self, committee: &Committee, answer: &Signed<Header>) -> Result<NodeId, Unproven> {
        let header = signed(committee, answer)?;
        need(
            (header.job, header.round, header.transcript) == (self.job, self.round, self.transcript),
            Unproven::Place,
        )?;
        // Nobody would judge any other.
        need(header.is_well_formed(), Unproven::Place)?;
        Ok(header.author)
    }
}
