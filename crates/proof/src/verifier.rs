//! The verifiers. They hold nothing secret, and take everything but the proof itself from the ledger.
//!
//! After [`crate::claim`], what is left is to show that one combination of the committed rows meets one linear claim.
//! 6. Each of the first three members has its own share of that combination. The proof gives the claim's **value** on
//!    each share, and these must interpolate to the sum.
//! 7. The **response** is a random combination of the three shares. The claim's value on it must be the same
//!    combination of the three values.
//! 8. A nonce that shows some work draws the queries.
//!    At each query, every member's column must be under its root and on one polynomial with the others, and the same
//!    combination of the columns must give the response's column.
//!
//! Combining the shares at random, and not just interpolating them, shows that *each member's own* commitment is close
//! to a codeword. So it means one thing in every proof, whichever nodes it is opened with.

use borsh::{BorshDeserialize, BorshSerialize};
use p3_field::PrimeCharacteristicRing;
use qm_mpc::{JobId, hash_words, interpolate, lagrange, point};
use qm_primitives::{Digest, NodeId, NodeSet, SMALL_CREW, Word, Words};

use crate::claim::{Claim, Reduced};
use crate::commitment::{Opening, Paths, Shape, evaluate};
use crate::layout::Layout;
use crate::roots::Stated;
use crate::rules::SlotRules;
use crate::statement::Instance;
use crate::sumcheck::message_len;
use crate::transcript::Transcript;
use crate::vector::{DEGREE, Ext, Vector, View, elements};
use crate::{Params, Rejected, Roots, Setting, SlotCommitments, SlotStatement, Stock, fingerprint, need};

/// The proof of a join, and the greater part of a slot proof.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Proof {
    /// Each member's root for its kit.
    pub kits: Vec<Digest>,
    /// The messages of steps 2 to 5.
    pub messages: Vec<Words>,
    pub values: Words,
    pub response: Words,
    /// The work that was done for the queries.
    pub nonce: u32,
    /// For each block, and then the kit.
    pub openings: Vec<Openings>,
}

/// One block's queried columns.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Openings {
    /// Those of the first three members, or the only ones if the block is public.
    pub first: Vec<Opening>,
    /// The other members' paths. Their columns follow from the first three's.
    pub rest: Vec<Paths>,
}

/// What a making publishes. The slot proofs that open its commitments show that it is true.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct MakingProof {
    pub tag: Words,
    /// A tape's messages and its folded `X`. A sheet has none.
    pub claim: Words,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct SlotProof {
    /// These come first, so that a relay need read no further.
    pub fingerprints: Words,
    pub opened: Words,
    /// The tape's.
    pub claim: Words,
    /// The root of the run's words.
    pub words: Digest,
    pub proof: Proof,
}

impl Setting<'_> {
    /// Checks that these are the first roots of what `job` made, so that its challenges came after them, and that they
    /// name this tag and claim. Whether those are true is for [`Self::verify_slot`].
    pub fn verify_making(&self, stock: Stock, job: JobId, roots: &Roots, proof: &[u8]) -> Result<(), Rejected> {
        self.making(stock, job, roots)?;
        let MakingProof { tag, claim } = decode(proof)?;
        need(roots.stated == Some(Stated { tag, claim: hash_words(&claim) }), Rejected::Roots)?;
        match stock {
            Stock::Tape => self.tape_claim(roots, &claim).map(drop),
            Stock::Sheet(_) => need(claim.is_empty(), Rejected::Malformed),
        }
    }

    /// Checks the proof that `roots` are the `earlier` ones, and more of `crew` that commit to the same tape or sheet.
    pub fn verify_join(
        &self,
        stock: Stock,
        job: JobId,
        crew: NodeSet,
        earlier: &Roots,
        roots: &Roots,
        proof: &[u8],
    ) -> Result<(), Rejected> {
        decode::<Proof>(proof)?.verify_without_rules(&self.join(stock, job, crew, earlier, roots)?)
    }

    /// Checks a slot proof, and with it the tape's claim. It stands on the proofs of the tapes and the sheet, and on [`SlotCommitments::follows`],
    /// which are checked apart.
    pub fn verify_slot(
        &self,
        statement: &SlotStatement,
        commitments: &SlotCommitments,
        proof: &[u8],
    ) -> Result<(), Rejected> {
        let SlotProof { fingerprints, opened, claim, words, proof } = decode(proof)?;
        need(fingerprints.len() == DEGREE * self.circuit.parties, Rejected::Malformed)?;
        need(fingerprint::pages(&fingerprints).root() == commitments.fingerprints, Rejected::Commitments)?;
        let instance = self.slot(statement, commitments, words, &opened)?;
        let (Setting { circuit, params, .. }, layout) = (*self, &Layout::of(self.circuit));
        let (tape, opened, fingerprints) = (&self.tape_claim(statement.tape, &claim)?, &*opened, &*fingerprints);
        let rules = SlotRules { circuit, params, layout, tape, statement, commitments, opened, fingerprints };
        proof.verify(&instance, &rules)
    }
}

fn decode<T: BorshDeserialize>(bytes: &[u8]) -> Result<T, Rejected> {
    borsh::from_slice(bytes).map_err(|_| Rejected::Malformed)
}

impl Proof {
    fn verify(&self, instance: &Instance, rules: &SlotRules) -> Result<(), Rejected> {
        let (params, mut messages) = (&instance.params, self.messages.iter());
        let mut next =
            |len: usize| messages.next().filter(|words| words.len() == DEGREE * len).ok_or(Rejected::Malformed);
        let mut claim = Claim::new(instance, rules, &self.kits)?;
        for arity in claim.folding.tiling.arities() {
            claim.folding.round(arity, next(message_len(arity))?);
        }
        let functional = claim.publish(rules, next(params.tile())?);
        let (arities, last) = claim.row_arities();
        for arity in arities.into_iter().chain([last]) {
            claim.folding.round(arity, next(message_len(arity))?);
        }
        let rows: Vec<_> = functional.iter().flat_map(|block| block.view().tiles(params.width())).collect();
        let functional = Vector::combination(params.width(), &claim.functional_weights(), &rows);
        let reduced = claim.finish(functional.view(), next(message_len(2))?);
        need(messages.next().is_none(), Rejected::Malformed)?;
        self.verify_response(instance, reduced)
    }

    fn verify_without_rules(&self, instance: &Instance) -> Result<(), Rejected> {
        need(self.messages.is_empty(), Rejected::Malformed)?;
        self.verify_response(instance, Reduced::without_rules(instance, &self.kits))
    }

    /// Steps 6 to 8.
    pub fn verify_response(&self, instance: &Instance, mut reduced: Reduced) -> Result<(), Rejected> {
        let params = &instance.params;
        let values = if reduced.claim.is_some() { SMALL_CREW } else { 0 };
        need(
            (self.values.len(), self.response.len()) == (DEGREE * values, DEGREE * params.row()),
            Rejected::Malformed,
        )?;
        need(
            (self.kits.len(), self.openings.len()) == (instance.crew.len(), instance.blocks.len() + 1),
            Rejected::Malformed,
        )?;
        need(reduced.sums_up(instance, &self.values), Rejected::Sum)?;
        let (mix, response) = (reduced.member_weights(&self.values), View::of_planes(&self.response));
        let mixed = elements(&self.values).zip(&mix).map(|(value, &weight)| value * weight).sum();
        need(reduced.value(params, response).is_none_or(|value| value == mixed), Rejected::Sum)?;
        need(reduced.after_response(&self.response).shows_work(params.work_bits(), self.nonce), Rejected::Work)?;
        let queries = reduced.queries(params, self.nonce);

        let kit = Shape { rows: (reduced.row_weights.len() - instance.rows()) as u32, secret: true };
        let blocks = instance.blocks.iter().map(|held| (held.shape, &held.roots)).chain([(kit, &self.kits)]);
        let (mut columns, mut row_weights) = (vec![Ext::ZERO; queries.len()], &reduced.row_weights[..]);
        for ((shape, roots), openings) in blocks.zip(&self.openings) {
            openings.verify(params, instance.crew, shape, roots, &queries)?;
            let weights = row_weights.split_off(..shape.rows()).unwrap_or_default();
            for (&member, opening) in mix.iter().zip(openings.first.iter().cycle()) {
                columns.iter_mut().zip(opening.combine(weights)).for_each(|(sum, column)| *sum += member * column);
            }
        }
        need(columns == evaluate(params, response, &queries), Rejected::Response)
    }
}

impl Openings {
    fn verify(
        &self,
        params: &Params,
        crew: NodeSet,
        shape: Shape,
        roots: &[Digest],
        queries: &[usize],
    ) -> Result<(), Rejected> {
        let counts = if shape.secret { (SMALL_CREW, crew.len() - SMALL_CREW) } else { (1, 0) };
        need((self.first.len(), self.rest.len()) == counts, Rejected::Malformed)?;
        let mut members = crew.iter().zip(roots);
        let mut first = Vec::new();
        for (opening, (node, root)) in self.first.iter().zip(&mut members) {
            need(opening.paths.show(params, root, shape, queries, &opening.columns), Rejected::Path(node))?;
            first.push((node, &*opening.columns));
        }
        self.rest.iter().zip(members).try_for_each(|(paths, (node, root))| {
            let columns = interpolate(&first, point(node));
            need(paths.show(params, root, shape, queries, &columns), Rejected::Consistency(node))
        })
    }
}

impl Reduced {
    /// The claim's value on a response, or on a share of one.
    pub fn value(&self, params: &Params, response: View) -> Option<Ext> {
        let words = response.slice(params.padding()..params.row());
        self.claim.as_ref().map(|(weights, _)| weights.view().dot(words))
    }

    /// Step 6.
    pub fn sums_up(&self, instance: &Instance, values: &[Word]) -> bool {
        let first: Vec<NodeId> = instance.crew.iter().take(SMALL_CREW).collect();
        let value = elements(values).zip(lagrange(&first, Word::ZERO)).map(|(value, weight)| value * weight).sum();
        self.claim.as_ref().is_none_or(|(_, sum)| *sum == value)
    }

    /// The weights of the three shares in the response.
    pub fn member_weights(&mut self, values: &Words) -> Vec<Ext> {
        self.transcript.absorb(values);
        self.transcript.challenges(SMALL_CREW)
    }

    /// Takes in the response, and gives what the work is done on.
    pub fn after_response(&mut self, response: &Words) -> &Transcript {
        self.transcript.absorb(response);
        &self.transcript
    }

    /// The queries, once the response is in the transcript.
    pub fn queries(&mut self, params: &Params, nonce: u32) -> Vec<usize> {
        self.transcript.absorb(&nonce);
        self.transcript.queries(params.queries(), params.columns())
    }
}
