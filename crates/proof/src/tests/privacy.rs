//! Nodes 0 and 1 lack only the words of their own pair's key. With the challenges frozen, this finds other values for
//! those words that give other orders the very same view: every packet, every share that any node opens, and every
//! opened column, over two slots. It runs the real provers, on the real field and code.
//!
//! Roots and paths are left out of the view. They are hashes of salted columns, and the salts too come from that key.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;

use p3_field::batch_multiplicative_inverse;
use qm_circuit::{Builder, Circuit, Quadratic, Role, Secret, Source, TensorId};
use qm_mpc::{BLINDER_WORDS, Fault, JobId, Label, Link, Pair, Stream};
use rayon::prelude::*;

use super::algebra::Span;
use super::*;
use crate::commitment::{Opening, Shape};
use crate::rules::TapeRules;
use crate::testing::{MadeSheet, MadeTape};
use crate::transcript::FROZEN_VENUE;
use crate::vector::DEGREE;
use crate::verifier::SlotProof;
use crate::{Roots, Stock};

/// The state's masks are opened three times: with their tape, with their slot, and with the next slot.
const TINY: Params = Params { log_row: 6, log_blowup: 2, log_tile: 1, queries: 1, openings: 3 };

const ORDERS: [[i32; 2]; 2] = [[4, 6], [9, 2]];
const OTHER_ORDERS: [[i32; 2]; 2] = [[70, 0], [1, 33]];

/// One word of the missing key.
type Knob = (Stream, usize);
type Shifts = BTreeMap<Knob, Word>;

/// One of everything. Gives the gate that is opened, and the unit that hides it.
fn circuit() -> (Circuit, TensorId, TensorId) {
    let builder = Builder::default();
    let (orders, carry) = (builder.input(2, 1).wire(), builder.carry(3).reshape(&[3, 1]));
    let old = (carry.at(0, 1).times(&carry.at(0, 2)).carried() + carry.at(0, 0)).wire();
    let (x, y, coin, blind) = (orders.at(0, 0), orders.at(0, 1), builder.bits(&[1]), builder.units(&[1]).0);
    let trade = (x.times(&y) + old.times(&coin.monomials(&blind))).wire();
    let shown = (x.times(&x) + &blind).wire();
    let for_next = builder.mask_products([1; 4], [1, 2]).reshape(&[1]);
    let new = (trade.times(&y) + &old + &for_next).state() - for_next;
    Quadratic::from(x).state();
    Quadratic::from(y).state();
    Quadratic::from(Secret::stack(0, &[trade, new])).outcome(0);
    let (shown, blind) = (shown.tensor(), blind.tensor());
    let mut circuit = builder.finish(3);
    let Source::Gate(gate) = &mut circuit.tensors[shown.0].source else { panic!("a wire is a gate") };
    gate.role = Role::Open;
    (circuit, shown, blind)
}

/// What the two nodes see, by job, and the parts of it that the search sets first.
#[derive(Default)]
struct Seen {
    view: BTreeMap<JobId, Vec<Word>>,
    slots: Vec<(Play, RunWords)>,
}

impl Seen {
    fn all(&self) -> Vec<Word> {
        self.view.values().flatten().copied().collect()
    }

    /// Each tape's folded `X`, and what its making opened to invert a unit. Later shares are not linear in these.
    fn early(&self) -> Vec<Word> {
        let of_tape = |tape: &MadeTape| {
            let claim = tape.words.0.last().unwrap().to_vec();
            [
                &claim[claim.len() - DEGREE * TINY.tile()..],
                &batch_multiplicative_inverse(&tape.words.0[0].to_vec()[..2]),
            ]
            .concat()
        };
        self.slots.iter().flat_map(|(play, _)| of_tape(&play.tape)).collect()
    }
}

/// Has five nodes make something, and gives it with the columns that the first three showed the others.
fn watch_making<T, F>(
    world: &World,
    stock: Stock,
    roots: impl Fn(&T) -> &Roots,
    program: impl Fn(World, Link) -> F,
) -> (T, Vec<Word>)
where
    T: std::fmt::Debug + PartialEq + Send + 'static,
    F: Future<Output = Result<T, Fault>> + Send + 'static,
{
    let (job, last_said) = (world.next_job(), Arc::new(Mutex::new(BTreeMap::new())));
    let made = world.work(job, nodes(&[0, 1, 2, 3, 4]), |world, mut link| {
        let (me, last_said) = (link.me(), last_said.clone());
        link.garble(Box::new(move |bytes| {
            last_said.lock().unwrap().insert(me, bytes.clone());
            bytes
        }));
        program(world, link)
    });
    let (made, mut columns) = (made.unwrap(), Vec::new());
    let blocks = world.setting().making(stock, job, roots(&made)).unwrap().blocks;
    for bytes in last_said.lock().unwrap().values().take(3) {
        let mut bytes = &bytes[size_of::<qm_primitives::Signature>()..];
        for shape in blocks.iter().map(|held| held.shape).chain([Shape { rows: DEGREE as u32, secret: true }]) {
            let (cap, query) = Opening::lengths(&TINY, shape.rows() + shape.salt());
            let [cap, queries] = [cap, query * TINY.queries()].map(|len| bytes.split_off(..len).unwrap());
            columns.extend(Opening::read(&TINY, shape, cap, queries).unwrap().columns.iter());
        }
        assert!(bytes.is_empty());
    }
    (made, columns)
}

/// A venue whose missing key can be changed.
struct Laboratory {
    dealer: Arc<Dealer>,
    circuit: Arc<Circuit>,
    /// Holds a zero for every word that has been drawn, and not shifted.
    shifts: Arc<Mutex<Shifts>>,
}

impl Laboratory {
    fn new() -> Self {
        let shifts = Arc::new(Mutex::new(Shifts::new()));
        let (missing, read) = (Pair::all().find(|pair| pair.members() == nodes(&[0, 1])), shifts.clone());
        let tweak = move |pair, stream, index, word: Word| {
            let is_salt = matches!(stream, Stream::Random(_, Label("salts", _)));
            if Some(pair) == missing && !is_salt {
                word + *read.lock().unwrap().entry((stream, index)).or_default()
            } else {
                word
            }
        };
        Self { dealer: Dealer::with_tweak(1, 3, Arc::new(tweak)).into(), circuit: circuit().0.into(), shifts }
    }

    fn watch(&self, orders: [[i32; 2]; 2], shifts: &Shifts) -> Seen {
        self.shifts.lock().unwrap().clone_from(shifts);
        let (mut world, sent) =
            (World::new(self.dealer.clone(), self.circuit.clone(), TINY), Arc::new(Mutex::new(Vec::new())));
        let log = sent.clone();
        world.wire = Arc::new(move |_, _, shares| log.lock().unwrap().extend_from_slice(shares));
        world.venue = FROZEN_VENUE;
        let (mut seen, mut state) = (Seen::default(), State { words: words(&[5, 2, 3]).into(), tape: None });
        let mut record =
            |job, columns: Vec<Word>| seen.view.insert(job, sent.lock().unwrap().drain(..).chain(columns).collect());
        let mut packets = Vec::new();
        for (slot, crew) in [(0, nodes(&[0, 1, 2])), (1, nodes(&[1, 3, 4]))] {
            let (tape, columns) =
                watch_making(&world, Stock::Tape, |it: &MadeTape| &it.proved.roots, World::tape_program);
            record(tape.job, columns);
            let program = |world: World, link| world.sheet_program(link, slot);
            let (sheet, columns) = watch_making(&world, Stock::Sheet(slot), |it: &MadeSheet| &it.proved.roots, program);
            record(sheet.job, columns);
            let sealed = self.dealer.packets(&self.circuit, slot, &words(&orders[slot as usize]));
            packets.extend_from_slice(&sealed);
            let play = Play { tape, sheet, parent: state, packets: sealed, public: Vec::new() };
            let run = world.run(crew, &play).unwrap();
            let proving = world.prove_slot(crew, &play, &run, Conduct::Honest).unwrap();
            let blocks = borsh::from_slice::<SlotProof>(&proving.proved.proof).unwrap().proof.openings;
            let openings = blocks.iter().flat_map(|block| &block.first);
            record(proving.job, openings.flat_map(|opening| opening.columns.to_vec()).collect());
            state = play.state_after(&run);
            seen.slots.push((play, run));
        }
        seen.view.insert(JobId(0), packets);
        seen
    }

    /// Moves each pad and mask until every packet and masked word is as in `target`. Each pass settles one more layer.
    fn match_words(&self, target: &Seen) -> Shifts {
        let ((circuit, shown, blind), mut shifts) = (circuit(), Shifts::new());
        loop {
            let (now, before) = (self.watch(OTHER_ORDERS, &shifts), shifts.clone());
            for ((play, run), (wanted_play, wanted)) in now.slots.iter().zip(&target.slots) {
                let (tape, slot) = (play.tape.job, play.sheet.slot);
                let mut close = |knob, gap: Word| *shifts.entry(knob).or_default() += gap;
                for party in 0..2 {
                    close((Stream::Pad { party, slot }, 0), wanted_play.packets[party] - play.packets[party]);
                }
                let mut in_state = 0..;
                for (id, gate) in circuit.gates() {
                    let mask = |id: TensorId| Stream::Random(tape, Label("mask", id.0 as u64));
                    for (at, gap) in wanted.of(id).iter().zip(run.of(id)).map(|(&a, &b)| a - b).enumerate() {
                        match gate.role {
                            Role::Open if id == shown => close((mask(blind), at), -gap),
                            Role::State => {
                                close((Stream::Random(tape, Label("state mask", 0)), in_state.next().unwrap()), gap);
                            }
                            Role::Outcome { .. } => close((Stream::Outcome { party: at, tape }, BLINDER_WORDS), gap),
                            _ => close((mask(id), at), gap),
                        }
                    }
                }
            }
            if shifts == before {
                return shifts;
            }
        }
    }

    /// What a word of the missing key is for, if the view is linear in it once the masks are set.
    fn kind(&self, (stream, index): Knob) -> Option<&'static str> {
        let (plane, tape_pads) = (index / TINY.width(), TapeRules(&self.circuit).tiling(&TINY).pads());
        Some(match stream {
            Stream::Zero(_, Label("sumcheck", _), _) => "zero in a sumcheck",
            Stream::Zero(..) => "zero in a making",
            Stream::Outcome { party: 0 | 1, .. } if index < BLINDER_WORDS => "fingerprint blinder",
            Stream::Random(_, Label("padding", 3)) => "kit padding",
            Stream::Random(_, Label("padding", _)) => "padding",
            Stream::Random(_, Label("product", _)) => "product mask",
            Stream::Random(_, Label("inverse", _)) => "inverse mask",
            Stream::Random(_, Label("mask", id))
                if matches!(
                    self.circuit[TensorId(id as usize)].source,
                    Source::Monomials(..) | Source::MaskProducts(_)
                ) =>
            {
                "product mask"
            }
            Stream::Random(_, Label("kit", _)) if plane < DEGREE => "blinder row",
            Stream::Random(_, Label("tape pads", _)) if index % tape_pads < TINY.tile() => "fold pad",
            Stream::Random(_, Label("tape pads", _)) => "pad of a tape's message",
            Stream::Random(_, Label("tag blinder", _)) => "tag blinder",
            Stream::Random(_, Label("kit", _)) => "pad row",
            _ => return None,
        })
    }
}

/// The job that alone reads a word, and the word's name in any job. One trial can move such a word in all jobs at once.
fn local((stream, index): Knob) -> Option<(JobId, Knob)> {
    match stream {
        Stream::Random(job, label @ (Label("kit", _) | Label("padding", 3))) => {
            Some((job, (Stream::Random(JobId(0), label), index)))
        }
        Stream::Zero(job, label, power) => Some((job, (Stream::Zero(JobId(0), label, power), index))),
        _ => None,
    }
}

/// What adding one to each of `knobs` does to the view.
fn effects(shifts: &Shifts, base: &Seen, knobs: &[Knob]) -> BTreeMap<Knob, Vec<Word>> {
    let mut trials = BTreeMap::<_, Vec<_>>::new();
    knobs.iter().for_each(|&knob| trials.entry(local(knob).map_or(knob, |(_, name)| name)).or_default().push(knob));
    let trials: Vec<_> = trials.into_values().collect();
    let each = trials.par_chunks(16).flat_map_iter(|trials| {
        let laboratory = Laboratory::new();
        trials.iter().flat_map(move |knobs| {
            let mut shifts = shifts.clone();
            knobs.iter().for_each(|&knob| *shifts.entry(knob).or_default() += Word::ONE);
            let moved = laboratory.watch(OTHER_ORDERS, &shifts);
            knobs.iter().map(move |&knob| {
                let is_own = |job: &JobId| local(knob).is_none_or(|(own, _)| own == *job);
                let view = moved.view.iter().flat_map(|(job, words)| if is_own(job) { words } else { &base.view[job] });
                (knob, gap(&view.copied().collect::<Vec<_>>(), &base.all()))
            })
        })
    });
    each.collect()
}

fn gap(a: &[Word], b: &[Word]) -> Vec<Word> {
    a.iter().zip(b).map(|(&a, &b)| a - b).collect()
}

/// Shifts of the knobs whose `effects` add up to `wanted`, if there are any.
fn solve<'a>(effects: impl Iterator<Item = (&'a Knob, &'a Vec<Word>)>, wanted: &[Word]) -> Option<Shifts> {
    let (effects, mut span): (Vec<_>, _) = (effects.collect(), Span::new(wanted.len()));
    let tagged = |vector: &[Word], tag| {
        vector.iter().copied().chain((0..effects.len()).map(|i| Word::from_bool(Some(i) == tag))).collect()
    };
    effects.iter().enumerate().for_each(|(i, (_, effect))| _ = span.add(tagged(effect, Some(i))));
    let mut rest: Vec<_> = tagged(wanted, None);
    span.reduce(&mut rest)
        .is_none()
        .then(|| effects.iter().zip(&rest[wanted.len()..]).map(|((knob, _), &word)| (**knob, -word)).collect())
}

/// As [`solve`], and shows that there is no solution without any one of the `count` kinds of knob.
fn solve_with_every_kind(
    effects: &BTreeMap<Knob, Vec<Word>>,
    wanted: &[Word],
    kind: &(dyn Fn(&Knob) -> Option<&'static str> + Sync),
    count: usize,
) -> Shifts {
    let kinds: BTreeSet<_> = effects.keys().map(kind).collect();
    assert_eq!(kinds.len(), count);
    kinds.into_par_iter().for_each(|removed| {
        let rest = effects.iter().filter(|(knob, _)| kind(knob) != removed);
        assert!(solve(rest, wanted).is_none(), "the view is hidden without the {removed:?}");
    });
    solve(effects.iter(), wanted).expect("some key gives the same view")
}

#[test]
fn two_nodes_see_the_same_for_other_orders_but_not_if_any_kind_of_mask_is_removed() {
    let laboratory = Laboratory::new();
    let target = laboratory.watch(ORDERS, &Shifts::new());
    let drawn: Vec<_> = laboratory.shifts.lock().unwrap().keys().copied().collect();
    let tapes = [0, 1].map(|slot| target.slots[slot].0.tape.job);
    let kind = |knob: &Knob| laboratory.kind(*knob);
    let mut shifts = laboratory.match_words(&target);

    let early = |shifts: &Shifts| laboratory.watch(OTHER_ORDERS, shifts).early();
    let (first, knobs): (Vec<_>, Vec<_>) = drawn
        .iter()
        .copied()
        .filter(|knob| kind(knob).is_some())
        .partition(|knob| matches!(kind(knob), Some("fold pad" | "inverse mask")));
    let before = early(&shifts);
    let nudge =
        |&knob: &Knob| (knob, gap(&early(&shifts.clone().into_iter().chain([(knob, Word::ONE)]).collect()), &before));
    let on_early = first.iter().map(nudge).collect();
    shifts.extend(solve_with_every_kind(&on_early, &gap(&target.early(), &before), &kind, 2));

    let base = laboratory.watch(OTHER_ORDERS, &shifts);
    let (effects, wanted) = (effects(&shifts, &base, &knobs), gap(&target.all(), &base.all()));
    shifts.extend(solve_with_every_kind(&effects, &wanted, &kind, 10));
    assert!(laboratory.watch(OTHER_ORDERS, &shifts).all() == target.all());

    // One word less of padding is the same as one column too many.
    let last_word = (Stream::Random(tapes[0], Label("padding", 1)), TINY.padding() - 1);
    assert!(solve(effects.iter().filter(|(knob, _)| **knob != last_word), &wanted).is_none());
}
