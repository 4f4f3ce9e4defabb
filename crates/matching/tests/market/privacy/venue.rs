//! A small market, played by seven nodes on shares, in which the words of one key can be changed.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, RwLock};

use qm_circuit::Circuit;
use qm_market::*;
use qm_matching::{Matching, Sealed, Seating, Shape};
use qm_mpc::testing::{Dealer, Envelope};
use qm_mpc::{Crew, Fault, Inputs, JobId, Link, Message, Mode, OutcomeShares, Pair, Purpose, RunWords, Shares, Stream};
use qm_mpc::{TapeWords, make_tape, run, state_masks};
use qm_primitives::{Digest, NodeId, NodeSet, Word, Words};

use crate::scene::{empty_slot, every_account};

/// The trader whose orders are in question.
pub const SUBJECT: usize = 1;
/// The makers, as parties. Their quotes are in question too.
pub const MAKERS: [usize; 2] = [4, 5];

/// What the subject and the makers put in their packets for one slot. A maker quotes its smaller bands alike.
#[derive(Clone, Copy)]
pub struct Secrets {
    pub order: Option<Order>,
    pub quotes: [Quote; 2],
}

/// Another trader's, in every slot.
const NEIGHBOURS_ORDER: Order = Order { asset: Asset(1), side: Side::Buy, size: Lots(5), limit: Price(1100) };

/// By node, the lists of shares that it opened in a job, one after another.
pub type Opened = BTreeMap<NodeId, Vec<Vec<Word>>>;

pub struct Venue {
    pub matching: Matching,
    pub circuit: Arc<Circuit>,
    pub dealer: Arc<Dealer>,
    pub pair: Pair,
    /// What is added to each word of the key that the pair lacks.
    shifts: Arc<RwLock<BTreeMap<(Stream, usize), Word>>>,
}

/// All that is sent or stored in one slot, by any node.
#[derive(PartialEq)]
pub struct View {
    pub packets: Vec<Word>,
    pub tape: TapeWords,
    /// With the new state, and the outcomes.
    pub run: RunWords,
    messages: Vec<(NodeId, NodeId, Message)>,
}

/// One slot: what was seen, and what lay behind it.
pub struct Played {
    pub slot: u64,
    pub view: View,
    pub public: Vec<Words>,
    pub making: Opened,
    /// The values of the tape's bits and units, by tensor.
    pub dice: Vec<Vec<Word>>,
    pub inputs: Vec<Word>,
}

/// The job that makes a slot's tape. The next runs it.
pub fn tape_job(slot: u64) -> JobId {
    JobId(2 * slot + 1)
}

fn references() -> ReferencePrices {
    ReferencePrices::from_iter([Some(Price(1000)); 2])
}

impl Venue {
    pub fn lacking(pair: Pair) -> Self {
        // Two blocks, so that they have keys.
        let shape = Shape { block: 2, seats: 2, blocks: 2, ..Shape::for_peak(4, 2, 2, 2).unwrap() };
        let ladder = Ladder { rungs: vec![-9, 0, 9, 19, 29, 59, 89, 119], steps: vec![[100; BANDS]; 2], most_fills: 4 };
        let matching = Matching::new(shape, Limits { assets: 2, ..Limits::default() }, ladder).unwrap();
        let shifts = Arc::<RwLock<BTreeMap<_, Word>>>::default();
        let read = shifts.clone();
        let tweak = move |key, stream, index, word: Word| {
            let shift = if key == pair { read.read().unwrap().get(&(stream, index)).copied() } else { None };
            word + shift.unwrap_or_default()
        };
        let dealer = Dealer::with_tweak(pair.index() as u64, matching.parties(), Arc::new(tweak)).into();
        Self { circuit: matching.circuit().into(), matching, dealer, pair, shifts }
    }

    /// Adds to the missing key's words in a stream, from `start` on. Each adds as much to the secret that is shared.
    pub fn shift(&self, stream: Stream, start: usize, by: impl IntoIterator<Item = Word>) {
        let by = Vec::from_iter(by);
        let mut shifts = self.shifts.write().unwrap();
        (start..).zip(by).for_each(|(index, by)| *shifts.entry((stream, index)).or_default() += by);
    }

    pub fn forget_shifts(&self) {
        self.shifts.write().unwrap().clear();
    }

    pub fn pads(&self, node: NodeId, slot: u64) -> Shares {
        self.dealer.accounts[node.index()].pad_shares(&self.circuit, slot, &self.dealer.everyone()).unwrap()
    }

    /// What the subject reads.
    pub fn outcome(&self, played: &Played) -> Outcome {
        let masked = &played.view.run.outcomes()[self.matching.outcome_range(SUBJECT)];
        let nonces = self.dealer.revealed(Purpose::Nonce(tape_job(played.slot)));
        let words = self.dealer.parties[SUBJECT].outcome_masks(&nonces, masked.len()).unmask(masked);
        self.matching.read_outcome(&words).unwrap().0
    }

    pub fn opening_state(&self) -> Vec<Word> {
        // A maker needs enough for two slots' quotes.
        let mut balances = Balances { cash: 20_000_000, ..Balances::default() };
        balances.lots[..2].fill(Lots(10_000));
        self.matching.opening_state(every_account(&self.matching).map(|account| (account, &balances)))
    }

    /// Every sender's words.
    pub fn inputs(&self, slot: u64, Secrets { order, quotes }: Secrets) -> Vec<Word> {
        let mut orders = [Some(NEIGHBOURS_ORDER), None, None, None];
        orders[SUBJECT] = order;
        let salt = |trader: u64| u64::from_le_bytes(Digest::of("salt", &(slot, trader)).0.as_chunks().0[0]);
        let prices = self.matching.price_list(&references());
        let orders = (0..).zip(orders).flat_map(|(trader, order)| self.matching.packet(order, &prices, salt(trader)));
        let in_books = |quote| {
            self.matching.limits().books().map(move |book| if book.band < 2 { quote } else { Quote::default() })
        };
        orders
            .chain(quotes.into_iter().flat_map(|quote| self.matching.encode_quotes(&Vec::from_iter(in_books(quote)))))
            .collect()
    }

    /// Plays slots 0 and 1.
    pub fn play(&self, secrets: [Secrets; 2]) -> [Played; 2] {
        let (shape, references) = (self.matching.shape(), references());
        let (mut state, mut seating) = (Words::from(self.opening_state()), Seating::opening(shape));
        [0, 1].map(|slot: u64| {
            let (lottery, present, quoting) = (Digest::of("lottery", &slot), &[true; 4], &[true; 2]);
            let sealed = Sealed { slot: Slot(slot), present, quoting, lottery, ..empty_slot(&references, &seating) };
            let public = self.matching.public_inputs(&sealed).unwrap();
            let played = self.play_slot(slot, &state, public, self.inputs(slot, secrets[slot as usize]));
            (state, seating) = (played.view.run.state(), seating.next(shape, &lottery, &[]));
            played
        })
    }

    fn play_slot(&self, slot: u64, state: &Words, public: Vec<Words>, inputs: Vec<Word>) -> Played {
        let (job, packets) = (tape_job(slot), self.dealer.packets(&self.circuit, slot, &inputs));
        let (tape, making, mut messages) = self.make_tape(slot);
        let (mut runs, _, of_run) = self.work(JobId(job.0 + 1), Mode::Vouched, |mut link| {
            let (me, circuit) = (link.me(), self.circuit.clone());
            let masks = match slot.checked_sub(1) {
                Some(parent) => state_masks(&circuit, &self.dealer.node(me).prss(tape_job(parent))),
                None => Shares::zeros(state.len()),
            };
            let (tape, pads) = (self.dealer.expand(me, &circuit, job, &tape), self.pads(me, slot));
            let (state, packets, public) = (state.clone(), packets.clone(), public.clone());
            async move {
                let (state, state_masks, packets, pads, public) = (&state, &masks, &packets, &pads, &public);
                let inputs = Inputs { state: Some(state), state_masks, packets, pads, public, rerun: None };
                Ok(run(&mut link, &circuit, tape, inputs).await?.words)
            }
        });
        messages.extend(of_run);
        let tapes = Vec::from_iter(NodeId::all().take(3).map(|it| self.dealer.expand(it, &self.circuit, job, &tape)));
        let values =
            |id| self.dealer.reconstruct(|it| tapes[it.index()].shares().mask(id).iter().map(|&m| -m).collect());
        let dice = (0..self.circuit.tensors.len()).map(qm_circuit::TensorId).map(values).collect();
        Played { slot, view: View { packets, tape, run: runs.remove(0), messages }, public, making, dice, inputs }
    }

    pub fn make_tape(&self, slot: u64) -> (TapeWords, Opened, Vec<(NodeId, NodeId, Message)>) {
        let (held, opened, messages) = self.work(tape_job(slot), Mode::Whole, |mut link| {
            let (circuit, prss) = (self.circuit.clone(), self.dealer.node(link.me()).prss(link.job()));
            async move {
                let tape = make_tape(&mut link, &circuit, &prss, OutcomeShares::zeros(&circuit)).await?;
                Ok(tape.shares().words().clone())
            }
        });
        (held.into_iter().reduce(TapeWords::pooled_with).unwrap(), opened, messages)
    }

    /// Has all seven do a job, and listens in.
    fn work<T: Send + 'static, F: Future<Output = Result<T, Fault>> + Send + 'static>(
        &self,
        job: JobId,
        mode: Mode,
        program: impl Fn(Link) -> F,
    ) -> (Vec<T>, Opened, Vec<(NodeId, NodeId, Message)>) {
        let (opened, mut messages) = (Arc::new(Mutex::new(Opened::new())), Vec::new());
        let mut network = self.dealer.start(job, Crew { members: NodeSet::ALL, mode }, |mut link| {
            let (me, opened) = (link.me(), opened.clone());
            link.lie(Box::new(move |shares| {
                opened.lock().unwrap().entry(me).or_default().push(shares.clone());
                shares
            }));
            program(link)
        });
        network.settle_with(|envelope: Envelope| {
            messages.push((envelope.from, envelope.to, envelope.message.clone()));
            vec![envelope]
        });
        let made = network.results().into_values().map(Result::unwrap).collect();
        (made, std::mem::take(&mut opened.lock().unwrap()), messages)
    }
}
