//! Proof that a node lied or equivocated in a job, which anyone can check.

mod demand;
mod excerpt;
mod share;
mod tape;

use borsh::{BorshDeserialize, BorshSerialize};
pub use demand::{Demand, Owed};
pub use excerpt::{Excerpt, Testimony};
use qm_primitives::{NodeId, Signed};
pub use share::WrongShare;
pub use tape::{Making, VoidTape, WrongTape};

use crate::{Committee, Header, JobId};

/// Proof of one node's offence. It holds only words that were public anyway.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Evidence {
    /// It signed a share that is off the polynomial of five others.
    WrongShare(Box<WrongShare>),
    /// It signed two different headers for one round.
    TwoHeaders(Box<[Signed<Header>; 2]>),
    /// It signed a degree-4 message that differs from the one that the tape's seeds give.
    WrongTape(Box<WrongTape>),
}

/// Why evidence, a demand or an answer was refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unproven {
    /// A signature is not its author's.
    #[error("a signature does not verify")]
    Signature,
    /// The headers do not belong together.
    #[error("the headers are not for one round and transcript, or not of the right kind")]
    Place,
    /// Too few different nodes stand behind it.
    #[error("the witnesses are not the right nodes")]
    Witnesses,
    /// The words are not those that the witnesses signed.
    #[error("the words are not those that the witnesses signed")]
    Words,
    /// The seeds are missing or false.
    #[error("the seeds do not verify")]
    Seeds,
    /// What the accused signed is right.
    #[error("the accused did nothing wrong")]
    Innocent,
}

impl Evidence {
    /// The header that the accused should not have signed.
    pub fn accused(&self) -> &Signed<Header> {
        match self {
            Self::WrongShare(wrong) => &wrong.accused,
            Self::TwoHeaders(both) => &both[1],
            Self::WrongTape(wrong) => &wrong.accused,
        }
    }

    /// The job in which it did so.
    pub fn job(&self) -> JobId {
        self.accused().body.job
    }

    /// Checks the evidence, and names the culprit. Only a wrong tape message calls on `making`, and it costs as much as
    /// all the makers' work up to that message.
    pub fn verify(&self, committee: &Committee, making: Making) -> Result<NodeId, Unproven> {
        let accused = signed(committee, self.accused())?;
        match self {
            Self::WrongShare(wrong) => wrong.verify(committee),
            Self::TwoHeaders(both) => conflict(signed(committee, &both[0])?, accused),
            Self::WrongTape(wrong) => wrong.verify(committee, making),
        }?;
        Ok(accused.author)
    }
}

fn conflict(first: &Header, second: &Header) -> Result<(), Unproven> {
    need((first.job, first.round, first.author) == (second.job, second.round, second.author), Unproven::Place)?;
    need(first != second, Unproven::Innocent)
}

fn signed<'a>(committee: &Committee, header: &'a Signed<Header>) -> Result<&'a Header, Unproven> {
    committee.verify(header).map_err(|_| Unproven::Signature)
}

fn need(holds: bool, otherwise: Unproven) -> Result<(), Unproven> {
    if holds { Ok(()) } else { Err(otherwise) }
}
