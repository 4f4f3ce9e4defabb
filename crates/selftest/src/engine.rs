//! One slot's whole life on shares, by a committee in this process: its tape and sheet, a join, its run and its proof.

use std::sync::Arc;

use qm_market::{Account, Asset, Lots, MakerId, Order, Price, Side, Slot, TraderId};
use qm_mpc::local::{Dealer, Network};
use qm_mpc::*;
use qm_primitives::{NodeId, NodeSet, Word, Words};
use qm_proof::{FingerprintWeights, Holding, Params, Parent, ParentState, ProvedStock, Prover, Setting};
use qm_proof::{SlotStatement, SlotWitness, Stock};
use qm_protocol::{Epoch, Keyring, Message, Packet, QuotePacket, Venue, outcome_pages, rounds_digest};

use crate::Answers;
use crate::ledger::Sample;

/// The smallest at which padding and caps are laid out as they are in a real venue, and the queries need some work.
const PARAMS: Params = Params { log_row: 10, log_blowup: 2, log_tile: 6, queries: 140, openings: 2 };
const SLOT: u64 = 5;
const TAPE: JobId = JobId(1);
const SHEET: JobId = JobId(3);
const JOIN: JobId = JobId(5);
const PROOF: JobId = JobId(10);

/// A clone shares the keys.
#[derive(Clone)]
struct Committee {
    venue: Arc<Venue>,
    dealer: Arc<Dealer>,
}

/// All that a run starts from.
#[derive(Clone)]
struct Start {
    tape: TapeWords,
    packets: Vec<Word>,
    public: Vec<Words>,
    /// The state that an earlier run left on the same tape, which would be fatal if these were anybody's secrets.
    parent: Option<Words>,
}

/// Adds the answers in the order in which they depend on each other, and stops at the first that cannot be worked out.
pub(crate) fn answer(sample: &Sample, answers: &mut Answers) -> Option<()> {
    let (venue, matching) = (sample.venue.clone(), &sample.venue.matching);
    let committee = Committee { dealer: Arc::new(Dealer::new(0, matching.parties())), venue };
    let (dealer, setting) = (&committee.dealer, committee.setting());
    answer_for_keys(dealer, answers)?;

    let nonces = dealer.revealed(Purpose::Nonce(TAPE));
    let masks = |party: usize| dealer.parties[party].outcome_masks(&nonces, matching.outcome_range(party).len());
    for (party, keys) in dealer.parties.iter().enumerate() {
        answers.add("pads", &[&keys.pad(SLOT, matching.quote_packet_words()), masks(party).masks()].map(hash_words));
    }
    // An account that has not been admitted gets a stand-in.
    let admitted = [std::ops::Range { start: 0, end: 1 }];
    answers.add("pads", &hash_words(&dealer.accounts[0].pad_shares(setting.circuit, SLOT, &admitted).ok()?));

    let (tape, tape_proof) = committee.work(TAPE, Crew::whole(seats(0..5)), answers, Committee::make_tape)?;
    let sheet = committee.work(SHEET, Crew::whole(seats(1..6)), answers, Committee::make_sheet)?;
    let joiners = seats(0..5);
    let joined = committee.work(JOIN, Crew::whole(joiners), answers, |own, link| own.join(link, sheet.clone()))?;

    let order = Order { asset: Asset(0), side: Side::Buy, size: Lots(1), limit: Price(500) };
    let prices = matching.price_list(&sample.attempt.references);
    let mut inputs = [matching.packet(Some(order), &prices, 1 << 60), matching.packet(None, &prices, 1 << 61)].concat();
    let public = sample.attempt.inputs(&sample.venue, sample.result.claim.lottery).ok()?;
    inputs.resize(public.packets.len(), Word::default());
    let packets = dealer.packets(setting.circuit, SLOT, &inputs);
    let first = Start { tape, packets, public: public.public, parent: None };
    let five = Crew { members: seats(2..7), mode: Mode::Vouched };
    let earlier = committee.work(JobId(6), five, answers, |own, link| own.run(link, first.clone()))?;
    let (start, three) = (Start { parent: Some(earlier.state()), ..first }, Crew::whole(seats(0..3)));
    let run = committee.work(JobId(8), three, answers, |own, link| own.run(link, start.clone()))?;
    let (outcomes, unmasked) =
        (run.outcomes(), |party| masks(party).unmask(&run.outcomes()[matching.outcome_range(party)]));
    answers.add("shares", &(rounds_digest(&run.digests()), outcome_pages(&outcomes).root()));
    answers.add("shares", &matching.read_outcome(&unmasked(0)).ok()?.0);
    let told = matching.read_report(&unmasked(matching.public_party() - 1)).ok()?.0;
    answers.add("shares", &(told.cleared.slot, told.cleared.references, told.cleared.lines, told.short));

    let stock = [tape_proof, joined];
    let prove = |own: Committee, link| own.prove(link, start.clone(), run.clone(), stock.clone());
    let proved = committee.work(PROOF, three, answers, prove)?;
    let [tape_proof, joined] = &stock;
    setting.verify_making(Stock::Tape, TAPE, &tape_proof.roots, &tape_proof.proof).ok()?;
    setting.verify_making(Stock::Sheet(SLOT), SHEET, &sheet.roots, &sheet.proof).ok()?;
    setting.verify_join(Stock::Sheet(SLOT), JOIN, joiners, &sheet.roots, &joined.roots, &joined.proof).ok()?;
    setting.verify_slot(&start.statement(&stock, &outcomes), &proved.commitments, &proved.proof).ok()?;
    setting.verify_public_outcome(&proved.commitments, &nonces, &proved.proof).ok()?;
    let weights = FingerprintWeights::new(&proved.commitments, matching.outcome_range(0).len());
    let fingerprint =
        weights.expected(&dealer.parties[0].pad(SLOT, matching.packet_words(Account::Trader(TraderId(0)))), &masks(0));
    answers.add("proof", &(&tape_proof.proof, &sheet.proof, &joined.proof, &proved.proof, fingerprint));
    Some(())
}

fn answer_for_keys(dealer: &Dealer, answers: &mut Answers) -> Option<()> {
    let (secrets, [first, second]) = (Keyring::new(&[0; 32]).trader(0), [NodeId::new(0)?, NodeId::new(1)?]);
    let (exchange, own) = (&secrets.exchange, secrets.exchange.public());
    answers.add("keys", &(&dealer.keys, secrets.account_keys(), ViewingKey::new(&dealer.keys, exchange).ok()?));
    answers.add("keys", &dealer.parties[0].lock(JobId(1), &dealer.parties[1]));
    let (lock, subject) = (Lock::new(first, &[0; 32]), lock_subject(JobId(1), 2, dealer.committee.venue));
    let piece = qm_mpc::Message::Ahead(JobId(1), 3, 4, vec![Word::default(); 9].into());
    answers.add("keys", &Shut::new(&lock.opener(&subject, seats(1..3)), 1, &piece));
    answers.add("keys", &Handover::new(dealer.node(first), second, &own, &[0; 32]).ok()?);
    answers.add("keys", &Ciphertext::new(&own, b"a share", &[0; 32]).ok()?);

    // Its parts are encrypted to other keys than the holders', so it draws a complaint.
    let pair = Pair::all().find(|pair| pair.holders().covers(seats(0..2)))?;
    let place = DealingPlace { scope: dealer.keys.scope, pair, dealer: first };
    let dealing = Dealing::new(&place, &[Some(dealer.keys.points[0]); _], &[0; 32]).ok()?;
    answers.add("keys", &(&dealing, dealing.open(&place, second, exchange).ok()?.err()?));

    let mac_key = exchange.mac_key(&dealer.committee.venue, &dealer.keys.points[0]).ok()?;
    let mac_keys = std::array::from_fn(|_| mac_key.clone());
    let packet = Packet::new(&mac_keys, Epoch(1), Slot(SLOT), Slot(SLOT).into(), TraderId(2), [[3; _]; _]);
    answers.add("keys", &Message::ToRelay(qm_protocol::ToRelay::Packets(vec![packet])));
    let quotes =
        QuotePacket::new(&mac_keys, Epoch(1), Slot(SLOT), Slot(SLOT).into(), MakerId(2), vec![[3; _]; 2].into());
    answers.add("keys", &Message::ToRelay(qm_protocol::ToRelay::Quotes(vec![quotes])));
    Some(())
}

fn seats(range: std::ops::Range<usize>) -> NodeSet {
    range.filter_map(NodeId::new).collect()
}

impl Start {
    fn statement<'a>(&'a self, [tape, sheet]: &'a [ProvedStock; 2], outcomes: &'a [Word]) -> SlotStatement<'a> {
        SlotStatement {
            job: PROOF,
            provers: seats(0..3),
            slot: SLOT,
            tape: &tape.roots,
            sheet: &sheet.roots,
            parent: Parent::Run(&tape.roots),
            packets: &self.packets,
            public: &self.public,
            outcomes,
        }
    }
}

impl Committee {
    fn setting(&self) -> Setting<'_> {
        Setting { venue: self.dealer.committee.venue, params: PARAMS, circuit: self.venue.circuit() }
    }

    /// Has a crew do a job, and gives what its first member made. The answer takes what the members signed, and not the
    /// order or the pieces in which they sent it, which builds need not agree on.
    fn work<T, F>(&self, job: JobId, crew: Crew, answers: &mut Answers, program: impl Fn(Self, Link) -> F) -> Option<T>
    where
        T: Send + 'static,
        F: Future<Output = Result<T, Fault>> + Send + 'static,
    {
        let setup = |me| Setup { guarded: job == PROOF, ..self.dealer.setup(me, job, crew) };
        let start = |me| (me, Session::new(setup(me), |link| program(self.clone(), link)));
        let mut network = Network::new(crew.members.iter().map(start));
        network.settle();
        let record = network.sessions.values().next()?.record();
        answers.add("shares", &Vec::from_iter(record.into_iter().map(|part| part.header)));
        network.results().into_values().next()?.ok()
    }

    fn prss(&self, link: &Link, job: JobId) -> Prss {
        self.dealer.node(link.me()).prss(job)
    }

    fn pads(&self, link: &Link) -> Result<Shares, Fault> {
        let pads =
            self.dealer.accounts[link.me().index()].pad_shares(self.venue.circuit(), SLOT, &self.dealer.everyone());
        pads.map_err(|_| Fault::Unfit("an account has not been admitted"))
    }

    fn prover<'a>(&'a self, link: &'a mut Link, prss: &'a Prss) -> Prover<'a> {
        Prover { setting: self.setting(), link, prss, accuse: &drop, leaves: Vec::new() }
    }

    async fn make_tape(self, mut link: Link) -> Result<(TapeWords, ProvedStock), Fault> {
        let (prss, outcomes) =
            (self.prss(&link, TAPE), self.dealer.outcome_shares(link.me(), self.venue.circuit(), TAPE));
        let (tape, proved) = self.prover(&mut link, &prss).make_tape(outcomes).await?;
        Ok((tape.shares().words().clone(), proved))
    }

    async fn make_sheet(self, mut link: Link) -> Result<ProvedStock, Fault> {
        let (prss, pads) = (self.prss(&link, SHEET), self.pads(&link)?);
        self.prover(&mut link, &prss).make_sheet(SLOT, &pads).await
    }

    async fn join(self, mut link: Link, sheet: ProvedStock) -> Result<ProvedStock, Fault> {
        let (prss, making, pads) = (self.prss(&link, JOIN), self.prss(&link, SHEET), self.pads(&link)?);
        self.prover(&mut link, &prss).join(Holding::Sheet(SLOT, &pads, &making), &sheet.roots).await
    }

    async fn run(self, mut link: Link, start: Start) -> Result<RunWords, Fault> {
        let (circuit, pads) = (self.venue.circuit(), self.pads(&link)?);
        let (state, state_masks) = match start.parent {
            Some(state) => (state, state_masks(circuit, &self.prss(&link, TAPE))),
            None => (self.venue.opening_state().into(), Shares::zeros(circuit.state_len())),
        };
        let (packets, public) = (&start.packets, &start.public);
        let inputs =
            Inputs { state: Some(&state), state_masks: &state_masks, packets, pads: &pads, public, rerun: None };
        let tape = self.dealer.expand(link.me(), circuit, TAPE, &start.tape);
        Ok(run(&mut link, circuit, tape, inputs).await?.words)
    }

    async fn prove(
        self,
        mut link: Link,
        start: Start,
        words: RunWords,
        stock: [ProvedStock; 2],
    ) -> Result<qm_proof::ProvedSlot, Fault> {
        let (circuit, pads, outcomes) = (self.venue.circuit(), self.pads(&link)?, words.outcomes());
        let [prss, of_tape, of_sheet] = [PROOF, TAPE, SHEET].map(|job| self.prss(&link, job));
        let (tape, masks) = (self.dealer.expand(link.me(), circuit, TAPE, &start.tape), state_masks(circuit, &of_tape));
        let parent = start.parent.as_ref().map(|words| ParentState { words, masks: &masks, prss: &of_tape });
        let witness = SlotWitness { tape: (tape.shares(), &of_tape), sheet: (&pads, &of_sheet), words: &words, parent };
        self.prover(&mut link, &prss).prove_slot(&start.statement(&stock, &outcomes), witness).await
    }
}
