//! What a prover announces of its commitments, and the rule that convicts one whose announcement is false.
//!
//! Before the crew announces its columns, or in a guarded proof its paths, it puts the [`Terms`] in the transcript: the
//! queries, and each member's roots. So the header that a member signs says both what its bytes must be and what they
//! are. The terms fix where every column lies, and one column is enough to convict.
//!
//! - **Columns.** An honest member opens the very commitments whose roots it put in the terms. So anything else
//!   convicts, with no witness: a wrong length, a word outside the field, a pledge that is not signed, a path that does
//!   not lead to the root.
//! - **Paths.** They come without their columns. If a [salvage](crate::prover) follows, five nodes sign their shares of
//!   those columns, on the transcript that follows from the paths. Three of them are honest, so they fix the member's
//!   true column, and an honest member has committed to just that.
//!
//! Columns are announced, and a salvage opens them, only after the ledger has counted the opening. No seed is shown.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use qm_mpc::{Announcement, Committee, Excerpt, Header, Testimony, Unproven, after_gathering, after_terms};
use qm_primitives::{Digest, NodeId, Signature, Signed, Word};

use crate::commitment::{Opening, Shape};
use crate::evidence::Pledge;
use crate::{Evidence, Params};

/// More than any proof opens. With it, no terms can make an offset overflow.
const MAX_BLOCKS: usize = 16;
const SIGNATURE: Range<usize> = 0..size_of::<Signature>();

/// What each member of a crew must announce.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Terms {
    /// If so, its signature on its pledge, and then its opening of each secret block. If not, the paths alone.
    pub has_columns: bool,
    pub queries: Vec<usize>,
    /// In the order of their seats.
    pub pledges: Vec<Pledge>,
}

/// Where one secret block lies in a member's announcement, and among the shares that a salvage opens.
struct Place {
    shape: Shape,
    root: Digest,
    /// The shape, or no words at all if only paths are announced.
    announced: Shape,
    cap: Range<usize>,
    query_bytes: usize,
    first_column: usize,
    first_salt: usize,
}

/// All that the crew has announced on some terms.
pub(crate) struct Showing {
    /// The transcript before the terms.
    pub before: Digest,
    pub terms: Terms,
    pub announcements: Vec<Announcement>,
}

/// Proof that a node's announcement does not meet its terms.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FalseOpening {
    before: Digest,
    terms: Terms,
    pub(crate) excerpt: Excerpt,
    pub(crate) flaw: Flaw,
    /// For paths: every member's header, from which the salvage's transcript follows, and the true column and salt.
    pub(crate) salvage: Option<(Vec<Header>, Testimony)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Flaw {
    Length,
    Signature,
    /// Both are places: among the secret blocks, and among the queries.
    Column {
        block: usize,
        query: usize,
    },
}

impl Terms {
    pub fn digest(&self) -> Digest {
        Digest::of("quillmark showing terms", self)
    }

    /// The place of each secret block in the announcement that goes with a pledge, and that announcement's length.
    fn layout(&self, params: &Params, pledge: &Pledge) -> (Vec<Place>, usize) {
        let (mut places, mut bytes, mut shares) = (Vec::new(), if self.has_columns { SIGNATURE.end } else { 0 }, 0);
        let queries = self.queries.len();
        for &(shape, root) in pledge.blocks.iter().filter(|(shape, _)| shape.secret) {
            let announced = if self.has_columns { shape } else { Shape { rows: 0, secret: false } };
            let (cap_bytes, query_bytes) = Opening::lengths(params, announced.rows() + announced.salt());
            let (cap, first_salt) = (bytes..bytes + cap_bytes, shares + queries * shape.rows());
            places.push(Place { shape, root, announced, cap, query_bytes, first_column: shares, first_salt });
            bytes += cap_bytes + queries * query_bytes;
            shares = first_salt + queries * shape.salt();
        }
        (places, bytes)
    }
}

impl Place {
    fn bytes(&self, queries: Range<usize>) -> Range<usize> {
        self.cap.end + queries.start * self.query_bytes..self.cap.end + queries.end * self.query_bytes
    }

    /// The columns, and the salts, among a salvage's shares.
    fn shares(&self, queries: Range<usize>) -> [Range<usize>; 2] {
        let lists = [(self.first_column, self.shape.rows()), (self.first_salt, self.shape.salt())];
        lists.map(|(first, each)| first + queries.start * each..first + queries.end * each)
    }
}

/// Puts columns and salts under the paths that were announced for them.
fn completed(paths_only: Opening, [columns, salts]: [Vec<Word>; 2]) -> Opening {
    Opening { columns: columns.into(), paths: paths_only.paths.salted(salts.into()) }
}

impl Showing {
    /// What the member at `rank` has announced for each secret block, if that parses.
    pub fn openings(&self, params: &Params, rank: usize) -> Option<Vec<Opening>> {
        let (places, length) = self.terms.layout(params, &self.terms.pledges[rank]);
        let bytes = &self.announcements[rank].bytes;
        if bytes.len() != length {
            return None;
        }
        let read = |place: Place| {
            let queries = &bytes[place.bytes(0..self.terms.queries.len())];
            Opening::read(params, place.announced, &bytes[place.cap], queries)
        };
        places.into_iter().map(read).collect()
    }

    /// The same for paths, with the member's `shares` from a salvage under them.
    pub fn salvaged(&self, params: &Params, rank: usize, shares: &[Word]) -> Option<Vec<Opening>> {
        let (places, _) = self.terms.layout(params, &self.terms.pledges[rank]);
        let words = |place: Place| place.shares(0..self.terms.queries.len()).map(|range| shares[range].to_vec());
        Some(
            self.openings(params, rank)?
                .into_iter()
                .zip(places)
                .map(|(paths, at)| completed(paths, words(at)))
                .collect(),
        )
    }

    /// Whether these openings, of all the blocks, lead to the member's roots.
    pub fn fits(&self, params: &Params, rank: usize, openings: &[Opening]) -> bool {
        let mut blocks = self.terms.pledges[rank].blocks.iter().zip(openings);
        blocks.all(|((shape, root), each)| each.paths.show(params, root, *shape, &self.terms.queries, &each.columns))
    }

    /// The member's pledge, with the signature that it announced, unchecked.
    pub fn pledge(&self, rank: usize) -> Option<Signed<Pledge>> {
        let signature = Signature(*self.announcements[rank].bytes.first_chunk()?);
        Some(Signed { body: self.terms.pledges[rank].clone(), signature })
    }

    /// Every charge that could be brought against the member at `rank`, true or not.
    pub fn charges<'a>(
        &'a self,
        params: &Params,
        rank: usize,
        salvage: Option<&'a qm_mpc::Opening>,
    ) -> impl Iterator<Item = FalseOpening> + use<'a> {
        let (places, _) = self.terms.layout(params, &self.terms.pledges[rank]);
        let (blocks, queries) = (places.len(), self.terms.queries.len());
        let columns = (0..blocks).flat_map(move |block| (0..queries).map(move |query| Flaw::Column { block, query }));
        [Flaw::Length, Flaw::Signature].into_iter().chain(columns).map(move |flaw| {
            let (bytes, testimony) = match flaw {
                Flaw::Length => (Vec::new(), None),
                Flaw::Signature => (vec![SIGNATURE], None),
                Flaw::Column { block, query } => {
                    let (place, one) = (&places[block], query..query + 1);
                    let testimony = salvage.and_then(|opened| Testimony::new(opened, &place.shares(one.clone())));
                    (vec![place.cap.clone(), place.bytes(one)], testimony)
                }
            };
            let headers = || self.announcements.iter().map(|each| each.header.body.clone()).collect();
            FalseOpening {
                before: self.before,
                terms: self.terms.clone(),
                excerpt: Excerpt::new(&self.announcements[rank], &bytes),
                flaw,
                salvage: testimony.map(|testimony| (headers(), testimony)),
            }
        })
    }

    /// The first of those that is true.
    pub fn evidence(
        &self,
        params: &Params,
        committee: &Committee,
        rank: usize,
        salvage: Option<&qm_mpc::Opening>,
    ) -> Option<Evidence> {
        let charge = self.charges(params, rank, salvage).find(|charge| charge.verify(params, committee).is_ok())?;
        Some(Evidence::Opening(Box::new(charge)))
    }
}

impl FalseOpening {
    pub(crate) fn header(&self) -> &Header {
        &self.excerpt.header.body
    }

    pub(crate) fn witnesses(&self) -> &[Signed<Header>] {
        self.salvage.as_ref().map_or(&[], |(_, testimony)| &testimony.witnesses)
    }

    pub(crate) fn charge(&self) -> &'static str {
        match (self.flaw, self.terms.has_columns) {
            (Flaw::Length, _) => "signed columns or paths of the wrong length",
            (Flaw::Signature, _) => "signed columns without the pledge that must go with them",
            (Flaw::Column { .. }, true) => {
                "signed a column that does not parse, or is not the one that it committed to"
            }
            (Flaw::Column { .. }, false) => {
                "signed a commitment that does not hold its true shares, as five nodes' signed shares give them. At \
                 least three of those five are honest"
            }
        }
    }

    pub(crate) fn verify(&self, params: &Params, committee: &Committee) -> Result<NodeId, Unproven> {
        let (header, terms) = (self.excerpt.verify(committee)?, &self.terms);
        let pledge = terms.pledges.iter().find(|pledge| pledge.author == header.author).ok_or(Unproven::Place)?;
        let are_possible = terms.queries.len() == params.queries() && pledge.blocks.len() <= MAX_BLOCKS;
        if !are_possible || header.transcript != after_terms(self.before, terms.digest()) {
            return Err(Unproven::Place);
        }
        let (places, length) = terms.layout(params, pledge);
        let is_sound = match self.flaw {
            Flaw::Length => self.excerpt.has_length(length),
            Flaw::Signature if terms.has_columns => {
                let signature = Signature(self.excerpt.read(SIGNATURE)?.try_into().map_err(|_| Unproven::Words)?);
                committee.identities[header.author.index()].verify(&committee.venue, pledge, &signature).is_ok()
            }
            Flaw::Column { block, query } if block < places.len() && query < terms.queries.len() => {
                let Place { shape, root, .. } = places[block];
                let fits =
                    |Opening { columns, paths }| paths.show(params, &root, shape, &[terms.queries[query]], &columns);
                self.column(params, committee, &places[block], query)?.is_some_and(fits)
            }
            Flaw::Signature | Flaw::Column { .. } => return Err(Unproven::Place),
        };
        if is_sound { Err(Unproven::Innocent) } else { Ok(header.author) }
    }

    /// The column that must fit the accused's path to one query, with that path. `None` if it does not parse.
    fn column(
        &self,
        params: &Params,
        committee: &Committee,
        place: &Place,
        query: usize,
    ) -> Result<Option<Opening>, Unproven> {
        let (header, one) = (self.header(), query..query + 1);
        let (cap, bytes) = (self.excerpt.read(place.cap.clone())?, self.excerpt.read(place.bytes(one.clone()))?);
        let announced = Opening::read(params, place.announced, &cap, &bytes);
        if self.terms.has_columns {
            return Ok(announced);
        }
        // The only shares that an honest node signs straight after a round of paths are those of the salvage.
        let (gathered, testimony) = self.salvage.as_ref().ok_or(Unproven::Witnesses)?;
        let transcript = after_gathering(header.transcript, gathered.iter());
        if !gathered.contains(header) || testimony.witnesses[0].body.transcript != transcript {
            return Err(Unproven::Place);
        }
        let [column, salt] = place.shares(one).map(|range| testimony.shares(committee, header.author, range));
        let words = [column?, salt?];
        Ok(announced.map(|paths| completed(paths, words)))
    }
}
