//! The response and the columns, steps 6 to 8 of [`crate::verifier`], and each member's check of the others.

use borsh::{BorshDeserialize, BorshSerialize};
use qm_mpc::{Fault, hash_words};
use qm_primitives::{Digest, NodeId, NodeSet, SMALL_CREW, Signed, Words, encode};
use rayon::prelude::*;

use super::Prover;
use crate::Evidence;
use crate::claim::Reduced;
use crate::commitment::{Commitment, Opening, Shape};
use crate::evidence::{Pledge, first_difference};
use crate::statement::Instance;
use crate::vector::{Vector, View, flatten};
use crate::verifier::{Openings, Proof};

/// A proof that lacks only its response and columns.
pub(crate) struct Argued {
    pub instance: Instance,
    /// This node's blocks, and then its kit.
    pub blocks: Vec<Commitment>,
    pub kits: Vec<Digest>,
    pub messages: Vec<Words>,
    pub reduced: Reduced,
}

/// What a member announces once the opening is permitted. Each member works out the public columns for itself.
#[derive(BorshSerialize, BorshDeserialize)]
struct Showing {
    pledge: Signed<Pledge>,
    secret: Vec<Opening>,
}

/// What follows from the crew's shares of the response.
pub(crate) struct Drawn {
    values: Words,
    response: Words,
    pub queries: Vec<usize>,
}

/// The columns that the crew has shown.
pub(crate) struct Shown {
    drawn: Drawn,
    /// Each member's pledge, and its opening of each block.
    members: Vec<(Signed<Pledge>, Vec<Opening>)>,
}

impl Argued {
    /// The claim's value on each of the first three shares of the response.
    pub fn values(&self, shares: &[Words]) -> Words {
        let value = |share: &Words| self.reduced.value(&self.instance.params, View::of_planes(share));
        flatten(shares[..SMALL_CREW].iter().filter_map(value)).into()
    }

    /// Mixes the response, and draws the queries.
    pub fn draw(&mut self, shares: &[Words]) -> Drawn {
        let (params, values) = (&self.instance.params, self.values(shares));
        let first: Vec<_> = shares[..SMALL_CREW].iter().map(|share| View::of_planes(share)).collect();
        let response = Vector::combination(params.row(), &self.reduced.member_weights(&values), &first).to_words();
        Drawn { queries: self.reduced.queries(params, &response), values, response }
    }

    /// Each block's shape, and the root that the member at `rank` has for it.
    pub(super) fn roots_of(&self, rank: usize) -> impl Iterator<Item = (Shape, Digest)> {
        self.shapes().zip(self.instance.blocks.iter().map(move |held| held.roots[rank]).chain([self.kits[rank]]))
    }

    /// What the member at `rank` must pledge, if its share of the response is `share`.
    fn pledge(&self, job: qm_mpc::JobId, (rank, author): (usize, NodeId), share: &Words) -> Pledge {
        let row_weights = hash_words(&flatten(self.reduced.row_weights.iter().copied()));
        Pledge { job, author, blocks: self.roots_of(rank).collect(), row_weights, response: hash_words(share) }
    }

    fn shapes(&self) -> impl Iterator<Item = Shape> {
        self.blocks.iter().map(|commitment| commitment.block.shape(&self.instance.params))
    }

    /// Puts the proof together.
    pub fn into_proof(self, Shown { drawn, members }: Shown) -> Proof {
        self.assemble(drawn, &Vec::from_iter(members.into_iter().map(|(_, openings)| openings)))
    }

    /// The same, from each member's opening of each block.
    pub(super) fn assemble(self, Drawn { values, response, .. }: Drawn, members: &[Vec<Opening>]) -> Proof {
        let openings = self.shapes().enumerate().map(|(block, shape)| {
            let mut each = members.iter().map(|openings| openings[block].clone());
            let first = each.by_ref().take(if shape.secret { SMALL_CREW } else { 1 }).collect();
            Openings { first, rest: each.filter(|_| shape.secret).map(|opening| opening.paths).collect() }
        });
        let openings = openings.collect();
        Proof { kits: self.kits, messages: self.messages, values, response, openings }
    }
}

impl Prover<'_> {
    /// Takes a proof from its response to its end.
    pub(crate) async fn conclude(&mut self, mut argued: Argued) -> Result<Proof, Fault> {
        let shares = self.respond(&argued).await?;
        // Stopping here costs no opening.
        if !argued.reduced.sums_up(&argued.instance, &argued.values(&shares)) {
            return Err(self.link.spoilt());
        }
        let drawn = argued.draw(&shares);
        if self.link.is_guarded() {
            let paths = self.announce_paths(&argued, &drawn.queries).await?;
            if self.link.announcements_are_fixed() {
                let members = self.salvage(&argued, &drawn.queries, paths).await?;
                return Ok(argued.assemble(drawn, &members));
            }
        }
        let shown = self.show(&argued, &shares, drawn).await?;
        self.check_members(&argued, &shares, &shown)?;
        Ok(argued.into_proof(shown))
    }

    /// Opens the combination of the rows, and gives each member's share of it.
    pub(crate) async fn respond(&mut self, argued: &Argued) -> Result<Vec<Words>, Fault> {
        let (params, weights) = (&self.setting.params, &argued.reduced.row_weights);
        let blocks = || argued.blocks.iter().map(|commitment| &commitment.block);
        let words: Vec<_> = blocks().flat_map(|block| block.rows(params)).collect();
        let padding =
            blocks().flat_map(|block| (0..block.shape(params).rows()).map(|row| block.padding(params, row).into()));
        let padding = Vector::combination(params.padding(), weights, &padding.collect::<Vec<_>>());
        let words = Vector::combination(params.width(), weights, &words);
        let share = padding.0.iter().zip(&words.0).flat_map(|(padding, words)| padding.iter().chain(words));
        let opening = self.link.open(share.copied().collect()).await?;
        Ok(argued.instance.crew.iter().map(|node| opening.share(node).into()).collect())
    }

    /// Waits for the ledger to count the opening, and exchanges the columns.
    pub(crate) async fn show(&mut self, argued: &Argued, shares: &[Words], drawn: Drawn) -> Result<Shown, Fault> {
        let (params, me) = (self.setting.params, self.link.me());
        self.link.permit().await?;

        let own: Vec<_> = argued.blocks.par_iter().map(|block| block.open(&params, &drawn.queries)).collect();
        let rank = argued.instance.crew.iter().take_while(|&node| node != me).count();
        let secret =
            own.iter().zip(argued.shapes()).filter(|(_, shape)| shape.secret).map(|(opening, _)| opening.clone());
        let pledge = self.link.sign(argued.pledge(self.link.job(), (rank, me), &shares[rank]));
        let announcements = self.link.announce(encode(&Showing { pledge, secret: secret.collect() })).await?;
        let read = |announcement: &qm_mpc::Announcement| {
            let Showing { pledge, secret } = borsh::from_slice(&announcement.bytes).ok()?;
            let mut secret = secret.into_iter();
            let each = own.iter().zip(argued.shapes());
            let openings = each.map(|(public, shape)| if shape.secret { secret.next() } else { Some(public.clone()) });
            Some((pledge, openings.collect::<Option<_>>()?))
        };
        let members =
            announcements.iter().map(|theirs| read(theirs).ok_or(Fault::Spoilt(theirs.header.body.author.into())));
        Ok(Shown { drawn, members: members.collect::<Result<_, _>>()? })
    }

    /// Checks each member's columns against its roots and its share of the response. The shares lie on one polynomial
    /// and meet the claim, so the proof then verifies.
    fn check_members(&self, argued: &Argued, shares: &[Words], shown: &Shown) -> Result<(), Fault> {
        let (params, queries) = (&self.setting.params, &shown.drawn.queries);
        let (job, committee, accuse) = (self.link.job(), self.link.committee(), self.accuse);
        let is_sound = |(rank, node): (usize, NodeId)| {
            let ((pledge, openings), share) = (&shown.members[rank], &shares[rank]);
            let mut blocks = pledge.body.blocks.iter().zip(openings);
            let well_formed = pledge.verify(&committee.venue, &committee.identities[node.index()])
                == Ok(&argued.pledge(job, (rank, node), share))
                && blocks.all(|((shape, root), opening)| {
                    opening.paths.show(params, root, *shape, queries, &opening.columns)
                });
            if !well_formed {
                return false;
            }
            let row_weights = &argued.reduced.row_weights;
            let Some(at) = first_difference(params, row_weights, share, queries, openings) else { return true };
            accuse(Evidence {
                pledge: pledge.clone(),
                row_weights: flatten(row_weights.iter().copied()).into(),
                response: share.clone(),
                column: queries[at] as u32,
                openings: openings.iter().map(|opening| opening.only(at)).collect(),
            });
            false
        };
        let members: Vec<_> =
            argued.instance.crew.iter().enumerate().filter(|&(_, node)| node != self.link.me()).collect();
        let unsound: Vec<_> =
            members.into_par_iter().filter(|&member| !is_sound(member)).map(|(_, node)| node).collect();
        if unsound.is_empty() { Ok(()) } else { Err(Fault::Spoilt(NodeSet::from_iter(unsound))) }
    }
}
