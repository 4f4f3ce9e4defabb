//! Evidence against a prover, and the rule for a response that differs from its own columns. The rule for columns that
//! do not fit their commitment is in [`crate::showing`].
//!
//! With its columns, each prover signs a **pledge**: that its share of the response is a given combination of the rows
//! under its roots. One column that says otherwise convicts it, with no other witness, so this works in a small crew.
//!
//! It also covers a wrong commitment. A node that commits to wrong shares must either respond for the true ones, which
//! breaks its pledge, or respond for the wrong ones, which is a wrong share.

use borsh::{BorshDeserialize, BorshSerialize};
use p3_field::PrimeCharacteristicRing;
use qm_mpc::{Committee, Excerpt, Header, JobId, Unproven, after_terms, hash_words};
use qm_primitives::{Digest, NodeId, Signed, SigningKey, Statement, Word, Words};

use crate::Params;
use crate::commitment::{Block, Opening, Shape, evaluate};
use crate::showing::FalseOpening;
use crate::vector::{DEGREE, Ext, View, elements, flatten};

/// What a prover says of its own share of the response.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Pledge {
    pub job: JobId,
    pub author: NodeId,
    /// Each block that the proof opens, with the author's root for it.
    pub blocks: Vec<(Shape, Digest)>,
    /// The hash of the weight of each row.
    pub row_weights: Digest,
    /// The hash of the author's share of the response.
    pub response: Digest,
}

/// Proof that a prover lied. It holds only columns whose opening the ledger had counted, and that the crew saw anyway.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Evidence {
    /// It committed to one thing, and responded for another.
    Response(Box<BrokenPledge>),
    /// It signed columns or paths that do not parse, or do not fit its commitment.
    Opening(Box<FalseOpening>),
    /// It announced something else than the roots that were asked of it.
    Roots(Box<FalseRoots>),
}

/// An announcement that is not as long as the roots that its terms ask for. Any bytes of that length are roots.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FalseRoots {
    /// The transcript before the terms.
    pub(crate) before: Digest,
    pub(crate) count: u8,
    pub(crate) excerpt: Excerpt,
}

impl FalseRoots {
    /// The terms on which a crew announces this many roots each.
    pub(crate) fn terms(count: u8) -> Digest {
        Digest::of("quillmark roots terms", &count)
    }

    fn verify(&self, committee: &Committee) -> Result<NodeId, Unproven> {
        let header = self.excerpt.verify(committee)?;
        if header.transcript != after_terms(self.before, Self::terms(self.count)) {
            return Err(Unproven::Place);
        }
        let is_sound = self.excerpt.has_length(usize::from(self.count) * size_of::<Digest>());
        if is_sound { Err(Unproven::Innocent) } else { Ok(header.author) }
    }
}

/// A pledge, and one column that says otherwise.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BrokenPledge {
    pub(crate) pledge: Signed<Pledge>,
    pub(crate) row_weights: Words,
    pub(crate) response: Words,
    pub(crate) column: u32,
    /// That one column of each block.
    pub(crate) openings: Vec<Opening>,
}

impl Statement for Pledge {
    const DOMAIN: &'static str = "quillmark response pledge";
}

impl Evidence {
    /// A charge against a pledge for one fixed row, for known-answer tests: no honest prover can be made to break one.
    pub fn sample_pledge(params: &Params, venue: &Digest, (author, key): (NodeId, &SigningKey), is_kept: bool) -> Self {
        const COLUMN: u32 = 5;
        let mut row = qm_mpc::Shares::zeros(params.width());
        row.iter_mut().zip(1..).for_each(|(word, value)| *word = Word::new(value));
        // The row has the weight 1, so the true response is the row itself, in the first plane.
        let mut response = vec![Word::ZERO; DEGREE * params.row()];
        response[params.padding()..][..row.len()].copy_from_slice(&row);
        response[0] = Word::from_bool(!is_kept);
        let response = Words::from(response);
        let (row_weights, committed) = (Words::from(flatten([Ext::ONE])), Block::public(row).commit(params));
        let pledge = Pledge {
            job: JobId(0),
            author,
            blocks: vec![(Shape::public(params, params.width()), committed.root())],
            row_weights: hash_words(&row_weights),
            response: hash_words(&response),
        };
        let (pledge, openings) = (key.sign(venue, pledge), vec![committed.open(params, &[COLUMN as usize])]);
        Self::Response(Box::new(BrokenPledge { pledge, row_weights, response, column: COLUMN, openings }))
    }

    /// The job in which the node lied.
    pub fn job(&self) -> JobId {
        match self {
            Self::Response(broken) => broken.pledge.body.job,
            Self::Opening(opening) => opening.header().job,
            Self::Roots(roots) => roots.excerpt.header.body.job,
        }
    }

    /// The node that it accuses.
    pub fn accused(&self) -> NodeId {
        match self {
            Self::Response(broken) => broken.pledge.body.author,
            Self::Opening(opening) => opening.header().author,
            Self::Roots(roots) => roots.excerpt.header.body.author,
        }
    }

    /// What other nodes signed, if it rests on their word.
    pub fn witnesses(&self) -> &[Signed<Header>] {
        match self {
            Self::Response(_) | Self::Roots(_) => &[],
            Self::Opening(opening) => opening.witnesses(),
        }
    }

    /// Checks the evidence, and names the culprit.
    pub fn verify(&self, params: &Params, committee: &Committee) -> Result<NodeId, Unproven> {
        match self {
            Self::Response(broken) => broken.verify(params, committee),
            Self::Opening(opening) => opening.verify(params, committee),
            Self::Roots(roots) => roots.verify(committee),
        }
    }

    /// What the accused did, in plain words.
    pub fn charge(&self) -> &'static str {
        match self {
            Self::Response(_) => "signed a response that its own committed column contradicts",
            Self::Opening(opening) => opening.charge(),
            Self::Roots(_) => "signed roots of the wrong length",
        }
    }
}

impl BrokenPledge {
    pub(crate) fn verify(&self, params: &Params, committee: &Committee) -> Result<NodeId, Unproven> {
        let identity = &committee.identities[self.pledge.body.author.index()];
        let pledge = self.pledge.verify(&committee.venue, identity).map_err(|_| Unproven::Signature)?;
        let (column, rows) = ([self.column as usize], pledge.blocks.iter().map(|(shape, _)| shape.rows()));
        let mut blocks = pledge.blocks.iter().zip(&self.openings);
        let as_pledged = (hash_words(&self.row_weights), hash_words(&self.response))
            == (pledge.row_weights, pledge.response)
            && (self.row_weights.len(), self.response.len()) == (DEGREE * rows.sum::<usize>(), DEGREE * params.row())
            && self.openings.len() == pledge.blocks.len()
            && column[0] < params.columns()
            && blocks
                .all(|((shape, root), opening)| opening.paths.show(params, root, *shape, &column, &opening.columns));
        if !as_pledged {
            return Err(Unproven::Words);
        }
        let row_weights: Vec<_> = elements(&self.row_weights).collect();
        match first_difference(params, &row_weights, &self.response, &column, &self.openings) {
            Some(_) => Ok(pledge.author),
            None => Err(Unproven::Innocent),
        }
    }
}

/// The first of `queries` at which a node's columns, whose sizes have been checked, do not give its response.
pub(crate) fn first_difference<'a>(
    params: &Params,
    mut row_weights: &[Ext],
    response: &[Word],
    queries: &[usize],
    openings: impl IntoIterator<Item = &'a Opening>,
) -> Option<usize> {
    let mut rest = evaluate(params, View::of_planes(response), queries);
    for opening in openings {
        let weights = row_weights.split_off(..opening.columns.len() / queries.len()).unwrap_or_default();
        rest.iter_mut().zip(opening.combine(weights)).for_each(|(rest, column)| *rest -= column);
    }
    rest.iter().position(|&rest| rest != Ext::ZERO)
}
