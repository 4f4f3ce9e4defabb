//! Writing a circuit as arithmetic on shaped tensors.
//!
//! A [`Secret`] is linear in tensors that already exist, and costs nothing. Multiplying two gives a [`Quadratic`],
//! which costs one opened word for each entry when it is made a gate. The rounds are worked out at the end.
//!
//! A mistake in a circuit, such as unequal shapes or a factor that is not early, is a panic while it is built.

mod quadratic;
mod schedule;
mod secret;
mod window;

use std::cell::{Cell, RefCell};
use std::mem::discriminant;

pub use quadratic::Quadratic;
pub use secret::Secret;

use crate::{Circuit, Gate, Product, Role, Senders, Source, Tensor, TensorId};

/// A circuit that is being written.
#[derive(Debug, Default)]
pub struct Builder {
    entries: RefCell<Vec<Entry>>,
    stage: Cell<&'static str>,
    senders: RefCell<Vec<Senders>>,
    /// Each [`Source::MaskProducts`], with its inner length and where its factors start in the state.
    promised: RefCell<Vec<(TensorId, usize, [usize; 2])>>,
}

#[derive(Debug)]
struct Entry {
    tensor: Tensor,
    /// What its values are worked out from, the open gates that its maps read included.
    reads: Vec<TensorId>,
    word_is_zero: bool,
    /// Whether it is a relayed wire, or a sum with one in it.
    has_relayed: bool,
}

impl Builder {
    /// Names the part of the circuit that what follows belongs to.
    pub fn stage(&self, name: &'static str) {
        self.stage.set(name);
    }

    /// Fresh random bits.
    pub fn bits(&self, shape: &[usize]) -> Secret<'_> {
        self.source(shape, Source::Bits)
    }

    /// Fresh random words.
    pub fn words(&self, shape: &[usize]) -> Secret<'_> {
        self.source(shape, Source::Words)
    }

    /// Fresh random words that are not zero, and their inverses, which are the proof of that.
    pub fn units(&self, shape: &[usize]) -> (Secret<'_>, Secret<'_>) {
        let units = self.source(shape, Source::Units);
        let inverses = self.source(shape, Source::Inverses(units.tensor()));
        (units, inverses)
    }

    /// The packets of one class of senders, as `[senders, words]`. Call this or [`Builder::inputs`] once.
    pub fn input(&self, senders: usize, words: usize) -> Secret<'_> {
        self.senders.replace(vec![Senders { count: senders, words }]);
        self.source(&[senders, words], Source::Input)
    }

    /// The packets of several classes, each as `[senders, words]`.
    pub fn inputs<const N: usize>(&self, classes: [Senders; N]) -> [Secret<'_>; N] {
        self.senders.replace(classes.to_vec());
        let all = self.source(&[classes.iter().map(|class| class.count * class.words).sum()], Source::Input);
        let mut end = 0;
        classes.map(|Senders { count, words }| {
            end += count * words;
            all.slice(0, end - count * words..end).reshape(&[count, words]).shared()
        })
    }

    /// The previous run's state. Call it once, with the length of all the state gates that will follow.
    pub fn carry(&self, len: usize) -> Secret<'_> {
        self.source(&[len], Source::Carry)
    }

    /// What lets the next run multiply the two state gates that start at these words of the state, as `[batch, rows, cols]`.
    /// Add it to the state gate that the next run will add their product to, and take it off wherever this run reads that.
    pub fn mask_products(&self, [batch, rows, inner, cols]: [usize; 4], factors: [usize; 2]) -> Secret<'_> {
        let (products, linear, role) = (Vec::new(), None, Role::Wire);
        let gate = Gate { batch, rows, cols, products, linear, role, relayed: false, carried: false, round: 0 };
        let minus_products = self.source(&[batch, rows, cols], Source::MaskProducts(gate));
        self.promised.borrow_mut().push((minus_products.tensor(), inner, factors));
        -minus_products
    }

    /// The finished description. The senders are the first of the `parties`.
    pub fn finish(self, parties: usize) -> Circuit {
        let mut entries = self.entries.into_inner();
        self.promised.into_inner().into_iter().for_each(|promise| keep(&mut entries, promise));
        let rounds = schedule::schedule(&mut entries);
        let tensors: Vec<_> = entries.into_iter().map(|entry| entry.tensor).collect();
        let circuit = Circuit { tensors, parties, senders: self.senders.into_inner(), rounds };
        assert!(circuit.packet_lens().count() <= parties, "every sender must be a party");
        for carry in circuit.tensors.iter().filter(|tensor| matches!(tensor.source, Source::Carry)) {
            assert_eq!(carry.len, circuit.carry_len(), "a circuit starts from one state");
        }
        circuit
    }

    fn source(&self, shape: &[usize], source: Source) -> Secret<'_> {
        Secret::of(self, self.push(shape.iter().product(), source, &[]), shape)
    }

    fn is_early(&self, id: TensorId) -> bool {
        self.entries.borrow()[id.0].tensor.early
    }

    fn is_of_carry(entries: &[Entry], id: TensorId) -> bool {
        match &entries[id.0].tensor.source {
            Source::Sum(sum) => sum.constants.is_empty() && sum.terms.iter().all(|it| Self::is_of_carry(entries, it.0)),
            source => matches!(source, Source::Carry),
        }
    }

    /// Adds a tensor. Its maps may read the values of the `opened` gates.
    fn push(&self, len: usize, source: Source, opened: &[TensorId]) -> TensorId {
        let mut entries = self.entries.borrow_mut();
        let read = |id: TensorId| {
            let entry = &entries[id.0];
            let is_outcome =
                matches!(&entry.tensor.source, Source::Gate(gate) if matches!(gate.role, Role::Outcome { .. }));
            assert!(!is_outcome, "nothing may read an outcome");
            entry
        };
        let (early, word_is_zero, reads) = match &source {
            Source::Bits | Source::Words | Source::Units | Source::Inverses(_) | Source::MaskProducts(_) => {
                (true, true, Vec::new())
            }
            Source::Monomials(left, right) => {
                assert!(read(*left).word_is_zero && read(*right).word_is_zero, "a monomial's factors are the tape's");
                (true, true, Vec::new())
            }
            Source::Input | Source::Carry => {
                // The proof keeps the weights on each in one place, and would count them twice.
                let is_same = |entry: &Entry| discriminant(&entry.tensor.source) == discriminant(&source);
                assert!(!entries.iter().any(is_same), "a circuit has one input and one carry");
                (false, false, Vec::new())
            }
            Source::Sum(sum) => {
                let early = sum.terms.iter().all(|(id, map)| read(*id).tensor.early && map.is_fixed());
                let zero = early && sum.constants.is_empty() && sum.terms.iter().all(|(id, _)| read(*id).word_is_zero);
                (early, zero, sum.terms.iter().map(|(id, _)| id).chain(opened).copied().collect())
            }
            Source::Gate(gate) => {
                let factors = gate.products.iter().flat_map(|product| [product.left, product.right]);
                if gate.carried {
                    assert!(
                        factors.clone().all(|id| Self::is_of_carry(&entries, id)),
                        "a carried factor is the carry's"
                    );
                } else {
                    assert!(factors.clone().all(|id| read(id).tensor.early), "a factor must be early: make it a wire");
                }
                gate.linear.into_iter().for_each(|id| _ = read(id));
                let early = !gate.relayed && !matches!(gate.role, Role::Outcome { .. });
                (early, false, factors.chain(gate.linear).collect())
            }
        };
        let reads_relayed = reads.iter().any(|id| entries[id.0].has_relayed);
        let has_relayed = if let Source::Gate(gate) = &source {
            assert!(!(gate.relayed && reads_relayed), "a relayed wire's words must be whole: it may not read another");
            gate.relayed
        } else {
            reads_relayed
        };
        let tensor = Tensor { len, source, early, ready: 0, stage: self.stage.get() };
        entries.push(Entry { tensor, reads, word_is_zero, has_relayed });
        TensorId(entries.len() - 1)
    }
}

/// Gives a [`Source::MaskProducts`] its factors, now that all the state's gates are there.
fn keep(entries: &mut [Entry], (id, inner, starts): (TensorId, usize, [usize; 2])) {
    let is_state = |tensor: &Tensor| matches!(&tensor.source, Source::Gate(gate) if gate.role == Role::State);
    let gate_at = |start: usize| {
        let gates = entries.iter().enumerate().filter(|(_, entry)| is_state(&entry.tensor));
        let mut spans = gates.scan(0, |end, (t, entry)| Some((t, std::mem::replace(end, *end + entry.tensor.len))));
        let (t, _) = spans.find(|&(_, at)| at == start).expect("a state gate must start there");
        (TensorId(t), entries[t].tensor.len)
    };
    let [(left, left_len), (right, right_len)] = starts.map(gate_at);
    let Source::MaskProducts(gate) = &mut entries[id.0].tensor.source else { unreachable!() };
    assert_eq!([left_len, right_len], [gate.rows, gate.cols].map(|len| gate.batch * len * inner));
    gate.products.push(Product { left, right, inner });
}
