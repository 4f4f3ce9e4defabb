//! What each kind of proof is about. All of it is hashed into the first challenge.

use borsh::BorshSerialize;
use qm_circuit::{Circuit, Gate, Role, Source};
use qm_mpc::{JobId, Memo, hash_words};
use qm_primitives::{Digest, FULL_CREW, NODES, NodeSet, SMALL_CREW, Word, Words, encode};

use crate::commitment::{Block, Shape};
use crate::folding::Folding;
use crate::layout::Layout;
use crate::rules::{SlotBlocks, TapeClaim, TapeRules};
use crate::tag::BLINDER;
use crate::transcript::Transcript;
use crate::vector::DEGREE;
use crate::{Params, Rejected, Roots, SlotCommitments, need};

const DIGESTS: Memo = Memo { name: "statements", keeps: 100 };

/// What all of a venue's proofs share.
#[derive(Clone, Copy, Debug)]
pub struct Setting<'a> {
    /// The hash of the genesis file.
    pub venue: Digest,
    /// The strength of the proofs.
    pub params: Params,
    /// What a slot computes.
    pub circuit: &'a Circuit,
}

/// What is made ahead of a slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize)]
pub enum Stock {
    /// One run's masks.
    Tape,
    /// The pads of the slot with this number.
    Sheet(u64),
}

/// What a slot proof shows: that these outcomes, and a new state, follow from these packets and the parent's state.
/// All of it comes from the ledger.
#[derive(Clone, Copy, Debug, Hash)]
pub struct SlotStatement<'a> {
    /// The job that makes the proof.
    pub job: JobId,
    /// Its crew: three makers of the tape, of the sheet and of the parent's tape.
    pub provers: NodeSet,
    /// The slot's number.
    pub slot: u64,
    /// The tape that the run used. A later join makes no difference, here or below.
    pub tape: &'a Roots,
    /// The slot's sheet.
    pub sheet: &'a Roots,
    /// The state that the run started from.
    pub parent: Parent<'a>,
    /// The words of the circuit's input.
    pub packets: &'a [Word],
    /// The circuit's public inputs.
    pub public: &'a [Words],
    /// The masked words of the outcome gates, one gate after another.
    pub outcomes: &'a [Word],
}

/// Where a run's state came from.
#[derive(Clone, Copy, Debug, Hash)]
pub enum Parent<'a> {
    /// These public words, under no mask.
    Opening(&'a [Word]),
    /// The run that used this tape.
    Run(&'a Roots),
}

/// A statement, as the routine sees it: blocks, and who answers for them.
pub(crate) struct Instance {
    pub params: Params,
    pub crew: NodeSet,
    pub blocks: Vec<Held>,
    /// The hash of the whole statement.
    pub digest: Digest,
    pub transcript: Transcript,
}

/// A block's shape, and each member's root for it. If it is public, these are all the same.
#[derive(BorshSerialize)]
pub(crate) struct Held {
    pub shape: Shape,
    pub roots: Vec<Digest>,
}

impl Instance {
    /// The rows of all the blocks.
    pub fn rows(&self) -> usize {
        self.blocks.iter().map(|held| held.shape.rows()).sum()
    }
}

impl Setting<'_> {
    /// The root that a slot proof has for these masked balances, as [`SlotCommitments::state`]. The proof does not bind
    /// the hash that nodes fetch them by, so whoever takes them for proved must compare this.
    pub fn state_root(&self, words: &[Word]) -> Digest {
        Block::public(words.to_vec().into()).commit(&self.params).root()
    }

    /// The roots of something that `job` has just committed to, and has yet to say anything of.
    pub(crate) fn first_roots(&self, stock: Stock, job: JobId, seats: [Vec<Digest>; NODES]) -> Roots {
        let origin = Transcript::new(&self.venue, job, &Digest::of("stock origin", &(stock, &seats))).seed();
        Roots { origin, seats, stated: None }
    }

    pub(crate) fn making(&self, stock: Stock, job: JobId, roots: &Roots) -> Result<Instance, Rejected> {
        need(roots.origin == self.first_roots(stock, job, roots.seats.clone()).origin, Rejected::Roots)?;
        self.stock("making", stock, job, roots.makers(), roots)
    }

    /// The start of the sumcheck of the tape with these roots. A join does not change it.
    pub(crate) fn tape_folding(&self, roots: &Roots) -> Folding {
        let instance = self.instance("tape", JobId::default(), NodeSet::EMPTY, Vec::new(), &roots.origin);
        Folding::new(instance.transcript, TapeRules(self.circuit).tiling(&self.params), 0)
    }

    /// The claim that a tape's makers left, if these are its words.
    pub(crate) fn tape_claim(&self, roots: &Roots, words: &[Word]) -> Result<TapeClaim, Rejected> {
        need(roots.stated.as_ref().is_some_and(|stated| stated.claim == hash_words(words)), Rejected::Roots)?;
        TapeRules(self.circuit).claim(self.tape_folding(roots), words)
    }

    /// The words at the end of the block of masks that are the pads of the tape's sumcheck.
    pub(crate) fn tape_pads(&self) -> usize {
        DEGREE * TapeRules(self.circuit).tiling(&self.params).pads()
    }

    /// Three earlier makers fix the polynomials, so the proof leaves the newcomers no choice of their own.
    pub(crate) fn join(
        &self,
        stock: Stock,
        job: JobId,
        crew: NodeSet,
        earlier: &Roots,
        roots: &Roots,
    ) -> Result<Instance, Rejected> {
        need((crew & earlier.makers()).len() >= SMALL_CREW, Rejected::Crew)?;
        need(roots.extends(earlier) && roots.makers() == (crew | earlier.makers()), Rejected::Roots)?;
        self.stock("join", stock, job, crew, roots)
    }

    fn stock(&self, kind: &str, stock: Stock, job: JobId, crew: NodeSet, roots: &Roots) -> Result<Instance, Rejected> {
        need(crew.len() >= FULL_CREW, Rejected::Crew)?;
        let blocks = self.held(stock, crew, roots)?;
        Ok(self.instance(kind, job, crew, blocks, &(stock, roots.origin)))
    }

    /// `words` is the root of the run's words, and `opened` its opened words.
    pub(crate) fn slot(
        &self,
        statement: &SlotStatement,
        commitments: &SlotCommitments,
        words: Digest,
        opened: &[Word],
    ) -> Result<Instance, Rejected> {
        let (layout, crew) = (Layout::of(self.circuit), statement.provers);
        need(crew.len() == SMALL_CREW, Rejected::Crew)?;
        need(commitments.weights == statement.fingerprint_seed(&self.venue), Rejected::Commitments)?;
        need(
            (statement.packets.len(), statement.outcomes.len()) == (layout.pads, layout.outcomes),
            Rejected::Statement,
        )?;
        need(opened.len() == layout.opened, Rejected::Malformed)?;

        let public = |words, root| Held { shape: Shape::public(&self.params, words), roots: vec![root; crew.len()] };
        need(statement.tape.stated.is_some() && statement.sheet.stated.is_some(), Rejected::Roots)?;
        let tape = |roots| <[Held; 2]>::try_from(self.held(Stock::Tape, crew, roots)?).map_err(|_| Rejected::Roots);
        let (parent, parent_name) = match (statement.parent, commitments.parent_state) {
            (Parent::Opening(balances), None) => {
                need(balances.len() == layout.carry, Rejected::Statement)?;
                (None, hash_words(balances))
            }
            (Parent::Run(roots), Some(state)) => {
                let [_, masks] = tape(roots)?;
                let blinder = if roots.stated.is_some() { BLINDER } else { 0 };
                let masks = Held { shape: Shape::secret(&self.params, layout.carry + blinder), ..masks };
                (Some((masks, public(layout.carry, state))), roots.origin)
            }
            _ => return Err(Rejected::Commitments),
        };
        let [masks, state_masks] = tape(statement.tape)?;
        let blocks = SlotBlocks {
            masks,
            state_masks,
            pads: self.held(Stock::Sheet(statement.slot), crew, statement.sheet)?.remove(0),
            words: public(layout.words, words),
            state_words: public(layout.state, commitments.state),
            parent,
        };
        let lists = [statement.packets, statement.outcomes, opened].into_iter();
        let hashes: Vec<_> = lists.chain(statement.public.iter().map(|words| &**words)).map(hash_words).collect();
        let stated = statement.tagged().map(|roots| roots.and_then(|roots| roots.stated.as_ref()));
        let rest = (statement.slot, commitments, parent_name, stated, hashes);
        Ok(self.instance("slot", statement.job, crew, blocks.into_list(), &rest))
    }

    fn held(&self, stock: Stock, crew: NodeSet, roots: &Roots) -> Result<Vec<Held>, Rejected> {
        let layout = Layout::of(self.circuit);
        let blocks = match stock {
            Stock::Tape => vec![layout.masks + self.tape_pads(), layout.state + BLINDER],
            Stock::Sheet(_) => vec![layout.pads + BLINDER],
        };
        need(roots.stated.as_ref().is_none_or(|stated| stated.tag.len() == DEGREE), Rejected::Roots)?;
        need(roots.makers().covers(crew), Rejected::Crew)?;
        need(crew.iter().all(|node| roots.of(node).len() == blocks.len()), Rejected::Roots)?;
        let held = |(block, words)| Held {
            shape: Shape::secret(&self.params, words),
            roots: crew.iter().map(|node| roots.of(node)[block]).collect(),
        };
        Ok(blocks.into_iter().enumerate().map(held).collect())
    }

    fn instance(
        &self,
        kind: &str,
        job: JobId,
        crew: NodeSet,
        blocks: Vec<Held>,
        rest: &impl BorshSerialize,
    ) -> Instance {
        let (before, after) = ((kind, self.venue, self.params), (job, crew, &blocks, rest));
        let digest = || Digest::of("proof statement", &(before, outline(self.circuit), after));
        let digest = DIGESTS.on(self.circuit, &encode(&(before, after)), digest);
        Instance { params: self.params, crew, blocks, digest, transcript: Transcript::new(&self.venue, job, &digest) }
    }
}

impl SlotStatement<'_> {
    /// The roots that have the tags of the state's masks, of the parent's, and of the pads.
    pub(crate) fn tagged(&self) -> [Option<&Roots>; 3] {
        let parent = if let Parent::Run(roots) = self.parent { Some(roots) } else { None };
        [Some(self.tape), parent, Some(self.sheet)]
    }

    pub(crate) fn fingerprint_seed(&self, venue: &Digest) -> Digest {
        Transcript::new(venue, JobId::default(), &Digest::of("fingerprints", &(self.tape.origin, self.sheet.origin)))
            .seed()
    }
}

/// The circuit's tensors and wiring, as numbers. Its maps' coefficients are fixed by the genesis file.
fn outline(circuit: &Circuit) -> Vec<Vec<u64>> {
    let factors = |gate: &Gate| Vec::from_iter(gate.products.iter().flat_map(|it| [it.left.0, it.right.0, it.inner]));
    let tensors = circuit.tensors.iter().map(|tensor| {
        let source = match &tensor.source {
            Source::Bits => vec![0],
            Source::Units => vec![1],
            Source::Words => vec![11],
            Source::Inverses(units) => vec![2, units.0],
            Source::Monomials(a, b) => vec![3, a.0, b.0],
            Source::MaskProducts(gate) => {
                [12, gate.batch, gate.rows, gate.cols].into_iter().chain(factors(gate)).collect()
            }
            Source::Input => vec![4],
            Source::Carry => vec![5],
            Source::Sum(sum) => {
                [6, sum.constants.len()].into_iter().chain(sum.terms.iter().map(|term| term.0.0)).collect()
            }
            Source::Gate(gate) => {
                let role = match gate.role {
                    Role::Wire => [7, 0, 0],
                    Role::State => [8, 0, 0],
                    Role::Open => [9, 0, 0],
                    Role::Outcome { first_party, words_each } => [10, first_party, words_each],
                };
                let shape = [gate.batch, gate.rows, gate.cols, gate.linear.map_or(0, |linear| linear.0 + 1)];
                role.into_iter().chain(shape).chain(factors(gate)).chain(gate.carried.then_some(13)).collect()
            }
        };
        [vec![tensor.len], source].concat()
    });
    let senders = circuit.senders.iter().flat_map(|class| [class.count, class.words]);
    let lists = [[circuit.parties].into_iter().chain(senders).collect()].into_iter().chain(tensors);
    lists.map(|list| list.into_iter().map(|number| number as u64).collect()).collect()
}
