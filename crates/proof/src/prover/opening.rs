//! The response and the columns, steps 6 to 8 of [`crate::verifier`], and each member's check of the others.

use qm_mpc::{Fault, hash_words};
use qm_primitives::{Digest, NodeId, NodeSet, SMALL_CREW, Words};
use rayon::prelude::*;

use super::Prover;
use crate::Evidence;
use crate::claim::Reduced;
use crate::commitment::{Commitment, Opening, Shape};
use crate::evidence::{BrokenPledge, Pledge, first_difference};
use crate::showing::{Showing, Terms};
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

/// What follows from the crew's shares of the response.
pub(crate) struct Drawn {
    values: Words,
    response: Words,
    nonce: u32,
    pub queries: Vec<usize>,
}

/// The columns that the crew has shown.
pub(crate) struct Shown {
    drawn: Drawn,
    showing: Showing,
    /// Each member's opening of each block.
    members: Vec<Vec<Opening>>,
}

impl Argued {
    /// The claim's value on each of the first three shares of the response.
    pub fn values(&self, shares: &[Words]) -> Words {
        let value = |share: &Words| self.reduced.value(&self.instance.params, View::of_planes(share));
        flatten(shares[..SMALL_CREW].iter().filter_map(value)).into()
    }

    /// Mixes the response, and draws the queries after this many bits of work.
    pub fn draw(&mut self, shares: &[Words], work_bits: u32) -> Drawn {
        let (params, values) = (&self.instance.params, self.values(shares));
        let first: Vec<_> = shares[..SMALL_CREW].iter().map(|share| View::of_planes(share)).collect();
        let response = Vector::combination(params.row(), &self.reduced.member_weights(&values), &first).to_words();
        let nonce = self.reduced.after_response(&response).work(work_bits);
        Drawn { queries: self.reduced.queries(params, nonce), values, response, nonce }
    }

    /// Each block's shape, and the root that the member at `rank` has for it.
    fn roots_of(&self, rank: usize) -> impl Iterator<Item = (Shape, Digest)> {
        self.shapes().zip(self.instance.blocks.iter().map(move |held| held.roots[rank]).chain([self.kits[rank]]))
    }

    /// What each member must announce, if these are their shares of the response.
    pub(super) fn terms(&self, job: qm_mpc::JobId, shares: &[Words], drawn: &Drawn, has_columns: bool) -> Terms {
        let row_weights = hash_words(&flatten(self.reduced.row_weights.iter().copied()));
        let pledge = |(rank, author): (usize, NodeId)| Pledge {
            job,
            author,
            blocks: self.roots_of(rank).collect(),
            row_weights,
            response: hash_words(&shares[rank]),
        };
        let pledges = self.instance.crew.iter().enumerate().map(pledge).collect();
        Terms { has_columns, queries: drawn.queries.clone(), pledges }
    }

    /// A member's opening of each block, from its `secret` ones. Each node works out the public ones for itself.
    pub(super) fn with_public(&self, secret: Vec<Opening>, public: &[Opening]) -> Option<Vec<Opening>> {
        let (mut secret, mut public) = (secret.into_iter(), public.iter().cloned());
        self.shapes().map(|shape| if shape.secret { secret.next() } else { public.next() }).collect()
    }

    /// This node's blocks of one kind.
    pub(super) fn own_blocks(&self, secret: bool) -> impl Iterator<Item = &Commitment> {
        self.blocks.iter().filter(move |commitment| commitment.block.shape(&self.instance.params).secret == secret)
    }

    fn shapes(&self) -> impl Iterator<Item = Shape> {
        self.blocks.iter().map(|commitment| commitment.block.shape(&self.instance.params))
    }

    /// Puts the proof together.
    pub fn into_proof(self, Shown { drawn, members, .. }: Shown) -> Proof {
        self.assemble(drawn, &members)
    }

    /// The same, from each member's opening of each block.
    pub(super) fn assemble(self, Drawn { values, response, nonce, .. }: Drawn, members: &[Vec<Opening>]) -> Proof {
        let openings = self.shapes().enumerate().map(|(block, shape)| {
            let mut each = members.iter().map(|openings| openings[block].clone());
            let first = each.by_ref().take(if shape.secret { SMALL_CREW } else { 1 }).collect();
            Openings { first, rest: each.filter(|_| shape.secret).map(|opening| opening.paths).collect() }
        });
        let openings = openings.collect();
        Proof { kits: self.kits, messages: self.messages, values, response, nonce, openings }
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
        let drawn = argued.draw(&shares, self.setting.params.work_bits());
        if self.link.is_guarded() {
            let paths = self.announce_paths(&argued, &shares, &drawn).await?;
            if self.link.announcements_are_fixed() {
                let members = self.salvage(&argued, &paths).await?;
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

        let open = |secret| {
            let blocks = Vec::from_iter(argued.own_blocks(secret));
            Vec::from_par_iter(blocks.into_par_iter().map(|block| block.open(&params, &drawn.queries)))
        };
        let (secret, public) = rayon::join(|| open(true), || open(false));
        let terms = argued.terms(self.link.job(), shares, &drawn, true);
        let rank = argued.instance.crew.iter().take_while(|&node| node != me).count();
        // Columns under any other roots would convict this node.
        if !argued.blocks.iter().map(Commitment::root).eq(terms.pledges[rank].blocks.iter().map(|&(_, root)| root)) {
            return Err(Fault::Unfit("this node's commitments are not those that the statement names"));
        }
        let mut own = self.link.sign(terms.pledges[rank].clone()).signature.0.to_vec();
        secret.iter().for_each(|opening| opening.write(&mut own));
        let showing = self.announce_on(terms, own).await?;
        let read = |rank| argued.with_public(showing.openings(&params, rank)?, &public);
        let members = self.read_each(&showing, None, read)?;
        Ok(Shown { drawn, showing, members })
    }

    /// Announces this node's bytes, and gives the crew's.
    pub(super) async fn announce_on(&mut self, terms: Terms, own: Vec<u8>) -> Result<Showing, Fault> {
        let before = self.link.transcript();
        let announcements = self.link.announce_on_terms(terms.digest(), own).await?;
        Ok(Showing { before, terms, announcements })
    }

    /// What `read` makes of each member's announcement. If it makes nothing of some, it accuses and names them.
    pub(super) fn read_each<T>(
        &self,
        showing: &Showing,
        salvage: Option<&qm_mpc::Opening>,
        read: impl Fn(usize) -> Option<T>,
    ) -> Result<Vec<T>, Fault> {
        let (mut members, mut accused) = (Vec::new(), NodeSet::EMPTY);
        for (rank, pledge) in showing.terms.pledges.iter().enumerate() {
            match read(rank) {
                Some(member) => members.push(member),
                None => {
                    let evidence = showing.evidence(&self.setting.params, self.link.committee(), rank, salvage);
                    evidence.into_iter().for_each(self.accuse);
                    accused.insert(pledge.author);
                }
            }
        }
        if accused.is_empty() { Ok(members) } else { Err(Fault::Spoilt(accused)) }
    }

    /// Checks each member's columns against its roots and its share of the response. The shares lie on one polynomial
    /// and meet the claim, so the proof then verifies.
    fn check_members(&self, argued: &Argued, shares: &[Words], shown: &Shown) -> Result<(), Fault> {
        let (params, queries) = (&self.setting.params, &shown.drawn.queries);
        let (committee, accuse) = (self.link.committee(), self.accuse);
        let is_sound = |(rank, node): (usize, NodeId)| {
            let (openings, share) = (&shown.members[rank], &shares[rank]);
            let pledge = shown.showing.pledge(rank).filter(|pledge| {
                pledge.verify(&committee.venue, &committee.identities[node.index()]).is_ok()
                    && shown.showing.fits(params, rank, openings)
            });
            let Some(pledge) = pledge else {
                shown.showing.evidence(params, committee, rank, None).into_iter().for_each(accuse);
                return false;
            };
            let row_weights = &argued.reduced.row_weights;
            let Some(at) = first_difference(params, row_weights, share, queries, openings) else { return true };
            accuse(Evidence::Response(Box::new(BrokenPledge {
                pledge,
                row_weights: flatten(row_weights.iter().copied()).into(),
                response: share.clone(),
                column: queries[at] as u32,
                openings: openings.iter().map(|opening| opening.only(at)).collect(),
            })));
            false
        };
        let members: Vec<_> =
            argued.instance.crew.iter().enumerate().filter(|&(_, node)| node != self.link.me()).collect();
        let unsound: Vec<_> =
            members.into_par_iter().filter(|&member| !is_sound(member)).map(|(_, node)| node).collect();
        if unsound.is_empty() { Ok(()) } else { Err(Fault::Spoilt(NodeSet::from_iter(unsound))) }
    }
}
