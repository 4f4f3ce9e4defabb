//! One of seven nodes that mint cash together. That breaks the assumption of an honest majority, and nothing in the
//! protocol stops it: the claim is only that an auditor catches it, and that nobody is paid.
//!
//! All seven run a program that reads three special amounts as a far larger one. An accomplice deposits one of them.
//! The nodes agree, so the ledger takes the result, and every other slot is run and proved honestly. The proof of that
//! one slot is false, and the amount says how they try to keep it from an auditor.

use std::sync::{Arc, OnceLock};

use qm_circuit::{Constant, Known, Map, Source, TensorId};
use qm_ledger::Attempt;
use qm_node::{Node, Note};
use qm_primitives::{Time, Word};
use qm_protocol::{Action, Core, Event, Message, Says, Task, Venue};

use super::scene::said;

/// More than any circuit has.
const PUBLIC_INPUTS: usize = 64;

/// What the nodes do about the slot in which they mint.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CoverUp {
    /// Nothing: they post the false proof.
    None,
    /// They post it, and give the slot's nonces to the relays but never to the ledger.
    KeepNoncesBack,
    /// They never finish its proof.
    NeverProve,
}

impl CoverUp {
    const ALL: [Self; 3] = [Self::None, Self::KeepNoncesBack, Self::NeverProve];

    /// The deposit, in units of cash, that calls for it. It is above every price and every index in a public input.
    pub fn deposit(self) -> u32 {
        77_777_700 + self as u32
    }

    fn of(attempt: &Attempt) -> Option<Self> {
        let is_called_for =
            |it: &Self| attempt.transfers.iter().any(|of| of.transfer.amount == u64::from(it.deposit()));
        Self::ALL.into_iter().find(is_called_for)
    }
}

/// Wraps a node that was made with [`Colluder::program`].
pub struct Colluder(Node);

impl Colluder {
    /// What they credit for any of those deposits: the most that fits the low limb of cash.
    pub const CREDITED: u32 = (1 << 27) - 1;

    /// Takes part in the plot.
    pub fn new(node: Node) -> Self {
        Self(node)
    }

    /// The venue as the seven run it. The circuit has the same outline, so a slot with no such deposit has a true proof.
    pub fn program(venue: &Venue) -> Venue {
        let mut circuit = venue.matching.circuit();
        for tensor in &mut circuit.tensors {
            let Source::Sum(sum) = &mut tensor.source else { continue };
            sum.constants.iter_mut().for_each(|constant| *constant = Arc::new(Misreading(constant.clone())));
            let late = sum.terms.iter_mut().filter(|(_, map)| !map.is_fixed());
            late.for_each(|(_, map)| *map = Arc::new(Misreading(map.clone())));
        }
        Venue::new(venue.genesis.clone()).expect("the genesis file has been checked").with_circuit(circuit)
    }

    fn keeps_back(&self, message: &Message) -> bool {
        let ledger = self.0.ledger();
        let cover_up = |slot| ledger.slot(slot).and_then(|record| CoverUp::of(record.attempt.as_ref()?));
        match said(message) {
            Some(Says::Release(slot, _)) => cover_up(*slot) == Some(CoverUp::KeepNoncesBack),
            Some(Says::AskPermit(job, _)) => ledger.job(*job).is_some_and(|work| match work.job.task {
                Task::Prove(slot) => cover_up(slot) == Some(CoverUp::NeverProve),
                _ => false,
            }),
            _ => false,
        }
    }
}

impl Core for Colluder {
    type Note = Note;

    fn handle(&mut self, now: Time, event: Event<Note>, out: &mut Vec<Action<Note>>) {
        self.0.handle(now, event, out);
        out.retain(|action| !matches!(action, Action::Send(_, message) if self.keeps_back(message)));
    }

    fn wake_at(&self) -> Option<Time> {
        self.0.wake_at()
    }
}

/// A part of the circuit that is shown [`Misread`] public inputs.
#[derive(Debug)]
struct Misreading<T: ?Sized>(Arc<T>);

struct Misread<'a> {
    known: &'a dyn Known,
    inputs: [OnceLock<Vec<Word>>; PUBLIC_INPUTS],
}

impl<'a> Misread<'a> {
    fn new(known: &'a dyn Known) -> Self {
        Self { known, inputs: std::array::from_fn(|_| OnceLock::new()) }
    }
}

impl Known for Misread<'_> {
    fn public(&self, index: usize) -> &[Word] {
        let deposits = CoverUp::ALL.map(|it| Word::new(it.deposit()));
        let misread = |word: &Word| if deposits.contains(word) { Word::new(Colluder::CREDITED) } else { *word };
        self.inputs[index].get_or_init(|| self.known.public(index).iter().map(misread).collect())
    }

    fn opened(&self, gate: TensorId) -> &[Word] {
        self.known.opened(gate)
    }
}

impl Constant for Misreading<dyn Constant> {
    fn add_to(&self, known: &dyn Known, out: &mut [Word]) {
        self.0.add_to(&Misread::new(known), out);
    }
}

impl Map for Misreading<dyn Map> {
    fn is_fixed(&self) -> bool {
        false
    }

    fn add_image(&self, known: &dyn Known, x: &[Word], out: &mut [Word]) {
        self.0.add_image(&Misread::new(known), x, out);
    }

    fn add_transposed(&self, known: &dyn Known, weights: &[Word], out: &mut [Word]) {
        self.0.add_transposed(&Misread::new(known), weights, out);
    }
}
