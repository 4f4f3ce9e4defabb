//! A ledger on virtual time, with every other part acted. Keys, signatures and certificates are real. No share is
//! computed, so the tapes, results and proofs that it reports are only names.

#![allow(clippy::unwrap_used, reason = "a test that cannot be staged should stop")]

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use qm_market::{Account, Balances, Direction, Limits, Slot, TraderId, Transfer};
use qm_matching::Shape;
use qm_mpc::{
    Dealing, ExchangeSecret, JobId, Mode, NodeKeys, Pair, PairSet, PartyKeys, Point, Purpose, Reveal, Revealed,
};
use qm_primitives::{Digest, FULL_CREW, NODES, NodeId, NodeSet, SigningKey, Time, Word, encode};
use qm_proof::{Params, Roots, SlotCommitments};
use qm_protocol::*;

use crate::{Applied, Ledger, OpenJob, PairKey, Proposal, Rejection};

/// The time from one block to the next. A slot lasts a second.
pub const BLOCK_TIME: Duration = Duration::from_millis(50);

/// A small venue, and everybody in it.
#[derive(Clone)]
pub struct Stage {
    /// The venue.
    pub venue: Arc<Venue>,
    /// Everybody's secrets.
    pub keyring: Keyring,
    /// The ledger after the last block.
    pub ledger: Ledger,
    /// Every block so far.
    pub blocks: Vec<FinalBlock>,
    /// Every checkpoint so far.
    pub snapshots: Vec<Snapshot>,
    /// The time of the next block.
    pub now: Time,
    /// The nodes that act at all.
    pub up: NodeSet,
    /// These and the other nodes say that they do not hear each other.
    pub cut_off: NodeSet,
    /// Their receipts say that they hear everybody.
    pub hearing_all: NodeSet,
    /// A whole crew with any of these in it reports its job spoilt: a proof after its permit, as late as can be.
    pub spoilers: NodeSet,
    /// An inquiry convicts these, and so salvages no job that they were in.
    pub miscommitters: NodeSet,
    /// These give their receipts, and neither answer a call nor release a nonce.
    pub mute: NodeSet,
    /// Nobody works on the jobs that this picks.
    pub hold: fn(&Job) -> bool,
    /// No node posts the notices that this picks.
    pub keeps_back: fn(&Says) -> bool,
    /// The validators below this say that they keep each proof that waits for them.
    pub keepers: u8,
    /// Whether the ledger's own scheduler runs. If not, only [`Stage::propose`] opens or ends a job.
    pub is_scheduled: bool,
    /// Whether the custodian's auditor runs. It vouches for each result that is proved and released.
    pub is_audited: bool,
    /// The traders below this send packets.
    pub senders: u32,
    /// A maker that sends packets too.
    pub quoting: Option<qm_market::MakerId>,
    /// How long its proofs are made, by zeros at their end.
    pub proof_bytes: usize,
    /// What runs say of their transfers.
    pub covered: bool,
    /// What a run on a tape claims as the hash of its state.
    pub state: fn(JobId) -> Digest,
    /// What the crew of a making or a join reports as the roots of a tape or sheet, which then has these makers.
    pub roots: fn(&Self, JobId, NodeSet) -> Roots,
    keys: BTreeMap<(Epoch, NodeId), NodeKeys>,
    operators: Vec<Secrets>,
}

/// The seats with these numbers.
pub fn nodes(seats: impl IntoIterator<Item = usize>) -> NodeSet {
    seats.into_iter().map(node).collect()
}

/// The seat with this number.
pub fn node(seat: usize) -> NodeId {
    NodeId::new(seat).unwrap()
}

impl Stage {
    /// A venue with room for 8 traders and 3 makers, of which 6 and 2 are admitted, before its first block.
    pub fn new(adjust: impl FnOnce(&mut Blueprint)) -> Self {
        #[cfg(feature = "testing")]
        qm_primitives::remember_checks_in_a_test();
        let limits = Limits { assets: 2, ..Limits::default() };
        let mut blueprint = Blueprint::new(limits, Shape::for_peak(8, 3, 2, 2).unwrap(), Params::toy());
        let funds = Balances { cash: 1000, ..Balances::default() };
        (blueprint.traders, blueprint.makers) = (vec![funds.clone(); 6], vec![funds; 2]);
        (blueprint.terms.opening_stock_slots, blueprint.terms.stock_slots) = (8, 8);
        blueprint.terms.challenge_slots = 2;
        adjust(&mut blueprint);
        let keyring = Keyring::new(&[7; 32]);
        let venue = Arc::new(Venue::new(blueprint.found(&keyring)).unwrap());
        Self {
            ledger: Ledger::new(Arc::clone(&venue)),
            operators: (0..11).map(|i| keyring.node(i)).collect(),
            senders: venue.genesis.traders.len() as u32,
            venue,
            keyring,
            blocks: Vec::new(),
            snapshots: Vec::new(),
            now: Time(1_000_000_000),
            up: NodeSet::ALL,
            cut_off: NodeSet::EMPTY,
            hearing_all: NodeSet::EMPTY,
            spoilers: NodeSet::EMPTY,
            miscommitters: NodeSet::EMPTY,
            mute: NodeSet::EMPTY,
            hold: |_| false,
            keeps_back: |_| false,
            keepers: 4,
            is_scheduled: true,
            is_audited: false,
            proof_bytes: 8,
            quoting: None,
            covered: true,
            state: |tape| Digest::of("staged state", &tape),
            roots: |_, item, makers| Roots::placeholder(Digest::of("staged", &item), makers),
            keys: BTreeMap::new(),
        }
    }

    /// The usual venue, with its keys and stock made, and slot 0 still open.
    pub fn opened() -> Self {
        Self::new(|_| {}).open()
    }

    /// Has the custodian's auditor run from now on.
    pub fn with_auditor(self) -> Self {
        Self { is_audited: true, ..self }
    }

    /// Goes on until the venue has opened.
    pub fn open(mut self) -> Self {
        self.until(|ledger| ledger.schedule().is_some());
        self
    }

    /// Applies and certifies a block of just these transactions.
    pub fn block(&mut self, transactions: Vec<Transaction>) -> Applied {
        let block = Arc::new(Block { time: self.now, transactions });
        let applied =
            if self.is_scheduled { self.ledger.apply(&block) } else { self.ledger.apply_with(&block, |_| {}) };
        let certificate = self.certify(applied.header.clone());
        self.snapshots
            .extend(applied.snapshot.clone().map(|state| Snapshot { certificate: certificate.clone(), state }));
        self.blocks.push(FinalBlock { certificate, block });
        self.now = self.now + BLOCK_TIME;
        applied
    }

    /// Makes a proposal, as a scheduler would.
    pub fn propose(&mut self, proposal: Proposal) -> Result<(), Rejection> {
        self.ledger.propose(proposal)
    }

    /// A quorum's signatures on any header.
    pub fn certify(&self, header: Header) -> Certificate {
        let sign = |i| (ValidatorId(i as u8), self.keyring.validator(i).identity.signature(&self.venue.id, &header));
        Certificate { signatures: (0..self.venue.quorum()).map(sign).collect(), header }
    }

    /// Applies a block of all that the nodes would say now, and the seal if it is due.
    pub fn step(&mut self) -> Applied {
        let mut transactions = self.notices();
        let runs = self.ledger.jobs().filter(|work| matches!(work.job.task, Task::Run(_)) && !(self.hold)(&work.job));
        let can_finish =
            |work: &&OpenJob| (work.job.crew.members & self.up).len() >= work.job.crew.members.len().min(FULL_CREW);
        let runs = runs.filter(|work| work.attempt.as_ref().is_some_and(|attempt| attempt.follows.is_none()));
        transactions.extend(runs.filter(can_finish).map(|work| Transaction::Result(self.result(work, self.up))));
        let slot = self.ledger.next_seal();
        if self.ledger.schedule().is_some_and(|schedule| schedule.close(slot) <= self.now) {
            transactions.push(self.seal(slot, self.up));
            let awaited = self.ledger.slots().find(|record| record.is_in_backlog());
            let before = awaited.map_or(self.ledger.next_verdict(), |record| record.slot);
            if self.is_audited && self.ledger.audited_before().is_some_and(|said| said < before) {
                transactions.push(self.audited(before));
            }
        }
        self.block(transactions)
    }

    /// Takes steps until `done`, which must be within ten virtual minutes.
    pub fn until(&mut self, done: impl Fn(&Ledger) -> bool) {
        let limit = self.now + Duration::from_secs(600);
        while !done(&self.ledger) {
            assert!(self.now < limit, "it never happened");
            self.step();
        }
    }

    /// Takes steps until `count` more slots are sealed, and the next is about to be.
    pub fn slots(&mut self, count: u64) {
        let close = self.ledger.schedule().unwrap().close(Slot(self.ledger.next_seal().0 + count));
        while self.now < close {
            self.step();
        }
    }

    /// Every bulletin so far.
    pub fn bulletins(&self) -> impl Iterator<Item = &Bulletin> {
        self.blocks.iter().flat_map(|block| &block.certificate.header.bulletins)
    }

    /// Every refusal so far.
    pub fn refusals(&self) -> Vec<(u64, Refusal)> {
        let refusal = |(slot, verdict): (Slot, &Verdict)| match *verdict {
            Verdict::Refused(why) => Some((slot.0, why)),
            Verdict::Result { .. } => None,
        };
        self.blocks.iter().flat_map(|block| block.certificate.header.verdicts()).filter_map(refusal).collect()
    }

    /// The secrets of whoever holds a seat. Replacements are the keyring's nodes 7 to 9.
    pub fn operator(&self, epoch: Epoch, node: NodeId) -> &Secrets {
        let exchange = self.ledger.epoch(epoch).unwrap().nodes[node.index()].exchange;
        self.operators.iter().find(|secrets| secrets.exchange.public() == exchange).unwrap()
    }

    /// The seed of the key that a seat posts for an epoch.
    pub fn epoch_seed(epoch: Epoch, node: NodeId) -> [u8; 32] {
        Digest::of("staged epoch key", &(epoch, node)).0
    }

    /// That key.
    pub fn epoch_key(epoch: Epoch, node: NodeId) -> ExchangeSecret {
        ExchangeSecret::from_seed(&Self::epoch_seed(epoch, node))
    }

    /// A seat's keys for an epoch.
    pub fn keys(&self, epoch: Epoch, node: NodeId) -> &NodeKeys {
        &self.keys[&(epoch, node)]
    }

    /// A node's notice.
    pub fn says(&self, epoch: Epoch, node: NodeId, says: Says) -> Transaction {
        Transaction::Notice(self.operator(epoch, node).identity.sign(&self.venue.id, Notice { epoch, node, says }))
    }

    /// The key that acknowledges the takeovers of a node of the first epoch.
    pub fn acknowledger(&self, node: NodeId) -> Secrets {
        self.keyring.node(100 + node.index())
    }

    /// Enrols that.
    pub fn enrolment(&self, node: NodeId) -> Transaction {
        self.says(Epoch(0), node, Says::Enrol(self.acknowledger(node).identity.public()))
    }

    /// That node's takeover, by the machine whose link key this is.
    pub fn takeover(&self, node: NodeId, number: u32, machine: &Secrets) -> Transaction {
        let (operator, endpoint) = (self.operator(Epoch(0), node).identity.public(), machine.endpoint("standby:1"));
        let signed = machine.identity.sign(&self.venue.id, qm_protocol::Takeover { operator, number, endpoint });
        self.says(Epoch(0), node, Says::TakeOver(signed))
    }

    /// An acknowledgement of that node's takeovers, which this party signs.
    pub fn acknowledgement(&self, node: NodeId, number: u32, by: &Secrets) -> Transaction {
        let operator = self.operator(Epoch(0), node).identity.public();
        Transaction::Acknowledgement(
            by.identity.sign(&self.venue.id, qm_protocol::Acknowledgement { operator, number }),
        )
    }

    /// The away notice of one life of a node of the first epoch. Later lives have later dates.
    pub fn away(&self, node: NodeId, life: u64) -> Transaction {
        self.says(Epoch(0), node, Says::Away(u128::from(life).to_le_bytes(), Time(life)))
    }

    /// Lets the next run succeed. The others then demand this node's header, and it says that it has none.
    pub fn quit_a_run(&mut self, quitter: NodeId) {
        let run =
            |ledger: &Ledger| ledger.jobs().map(|work| &work.job).find(|it| matches!(it.task, Task::Run(_))).cloned();
        self.until(|ledger| run(ledger).is_some());
        let Job { id: job, epoch, crew, .. } = run(&self.ledger).expect("one is open");
        self.until(|ledger| ledger.job(job).is_none());
        let header = |author| {
            let (transcript, kind, hashes) = (Digest::default(), qm_mpc::Kind::Shares, vec![Digest::default()]);
            let header = qm_mpc::Header { job, round: 0, author, transcript, kind, hashes };
            self.operator(epoch, author).identity.sign(&self.venue.id, header)
        };
        let headers = Vec::from_iter((crew.members - quitter.into()).iter().take(5).map(header));
        let (by, demand) = (headers[0].body.author, qm_mpc::Demand { accused: quitter.into(), headers });
        let none = Says::Answer(qm_protocol::Call::Header(demand.owed().expect("it shows a round")), None);
        self.block(vec![self.says(epoch, by, Says::Demand(demand)), self.says(epoch, quitter, none)]);
    }

    /// The custodian's next instruction.
    /// For a change of seats, three operators who stay consent too.
    pub fn instruct(&self, command: Command, consenting: &[Secrets]) -> Transaction {
        let crate::Consenters { operators, operators_needed, .. } = self.ledger.consenters(&command);
        let operators = operators.iter().take(operators_needed);
        let staying = operators.map(|&(seat, _)| self.operator(self.ledger.latest_epoch().epoch, seat));
        self.instruct_by(command, consenting.iter().chain(staying), Memo::default())
    }

    /// The same, with a memo, and with no other consent.
    pub fn instruct_with(&self, command: Command, consenting: &[Secrets], memo: Memo) -> Transaction {
        self.instruct_by(command, consenting.iter(), memo)
    }

    fn instruct_by<'a>(
        &self,
        command: Command,
        consenting: impl Iterator<Item = &'a Secrets>,
        memo: Memo,
    ) -> Transaction {
        let instruction = Instruction::new(self.ledger.next_instruction(), command);
        let consents = consenting.map(|it| instruction.consent(&self.venue.id, &it.identity)).collect();
        Transaction::Instruction {
            instruction: self.keyring.custodian().identity.sign(&self.venue.id, Instruction { memo, ..instruction }),
            consents,
        }
    }

    /// The venue that takes this estate over, before its first block. Newcomers have the seats of any who are out.
    pub fn successor(&self, estate: estate::Estate) -> Self {
        let mut genesis = self.venue.genesis.clone().succeeding(estate);
        for (seat, newcomer) in self.ledger.latest_epoch().out.iter().zip(NODES..) {
            genesis.nodes[seat.index()] = self.keyring.node(newcomer).operator("newcomer:1");
        }
        let venue = Arc::new(Venue::new(genesis).unwrap());
        Self { ledger: Ledger::new(venue.clone()), venue, now: self.now + Duration::from_mins(1), ..Self::new(|_| {}) }
    }

    /// A transfer's command, under a new name.
    pub fn named(&self, transfer: Transfer) -> Command {
        Command::numbered(transfer, self.ledger.next_instruction())
    }

    /// The custodian's next instruction, which is this transfer. The owner consents to a withdrawal.
    pub fn transfer(&self, transfer: Transfer) -> Transaction {
        let owner = match transfer.account {
            _ if transfer.direction == Direction::Deposit => None,
            Account::Trader(id) => Some(self.keyring.trader(id.0 as usize)),
            Account::Maker(id) => Some(self.keyring.maker(id.0.into())),
        };
        self.instruct(self.named(transfer), owner.as_slice())
    }

    /// Each auditor's signatures for the debits that lack them.
    pub fn countersignatures(&self) -> Vec<Transaction> {
        let of = |key: SigningKey| {
            let unsigned = self.ledger.uncountersigned(key.public());
            let signatures = unsigned.map(|(debit, id)| (debit.instructed.sequence, id.countersign(&key))).collect();
            Transaction::Countersignatures(qm_protocol::Countersignatures { auditor: key.public(), signatures })
        };
        (0..self.ledger.posts().auditors.len()).map(|nth| of(self.keyring.auditor(nth).identity)).collect()
    }

    /// The first trustee's next decree.
    pub fn decree(&self, appointment: qm_protocol::Appointment) -> Transaction {
        let decree = qm_protocol::Decree { number: self.ledger.posts().next_decree, appointment };
        Transaction::Decree(self.keyring.trustee().identity.sign(&self.venue.id, decree))
    }

    /// The custodian's next instruction, which is a measure.
    pub fn measure(&self, measure: qm_protocol::Measure) -> Transaction {
        self.instruct(Command::Measure(measure), &[])
    }

    /// A validator's finding.
    pub fn finding(&self, validator: u8, accusation: &Arc<Accusation>, holds: bool) -> Transaction {
        let finding = Finding { validator: ValidatorId(validator), accusation: accusation.clone(), holds };
        Transaction::Finding(self.keyring.validator(validator.into()).identity.sign(&self.venue.id, finding))
    }

    /// The word of the custodian's auditor that it has verified every slot before this one.
    pub fn audited(&self, before: Slot) -> Transaction {
        let key = self.keyring.auditor(0).identity;
        Transaction::Audited(key.sign(&self.venue.id, qm_protocol::Audited { before, auditor: key.public() }))
    }

    /// Puts the auditor this many results behind.
    pub fn leave_unaudited(&mut self, results: usize) {
        self.ledger.state.safety.pretend_unaudited(results as u64);
    }

    /// Takes steps until a slot is proved, and gives each proof that it stands on as a false one, which on this stage it
    /// is. The slot's own comes first.
    pub fn false_proofs(&mut self, slot: Slot) -> Vec<FalseProof> {
        let announces =
            |bulletin: &Bulletin| matches!(bulletin, Bulletin::Proved { slot: proved, .. } if *proved == slot);
        let limit = self.now + Duration::from_secs(30);
        while !self.step().header.bulletins.iter().any(announces) {
            if self.now > limit {
                return Vec::new();
            }
        }
        let (statement, certificate) = (self.ledger.proved(slot).unwrap(), &self.blocks.last().unwrap().certificate);
        let accuse = |(job, _, _): (JobId, _, _)| FalseProof {
            certificate: certificate.clone(),
            statement: Arc::new(encode(&statement)),
            job,
            proof: Arc::new(self.proof(job)),
            nonces: Vec::new(),
        };
        statement.proofs().map(accuse).collect()
    }

    /// A node's receipt for the senders' packets.
    pub fn receipt(&self, slot: Slot, node: NodeId) -> FullReceipt {
        let (mut table, epoch) = (PacketTable::new(self.venue.table_layout()), self.ledger.epoch_of(slot).epoch);
        for trader in 0..self.senders {
            let row = [trader, slot.0 as u32, 1];
            table.insert(TraderId(trader), [row, [0; _], row]);
        }
        if let Some(maker) = self.quoting {
            table.insert_quotes(maker, &vec![[1; 3]; table.layout().maker_rows.into()]);
        }
        let side = if self.cut_off.contains(node) { self.cut_off } else { NodeSet::ALL - self.cut_off };
        let heard = if self.hearing_all.contains(node) { NodeSet::ALL } else { self.up & side };
        let receipt = Receipt { epoch, slot, node, root: table.root(), heard };
        FullReceipt {
            receipt: self.operator(epoch, node).identity.sign(&self.venue.id, receipt),
            table: Arc::new(table),
        }
    }

    /// A seal with the receipts of those of `nodes` that are members.
    pub fn seal(&self, slot: Slot, nodes: NodeSet) -> Transaction {
        let signers = nodes & self.ledger.epoch_of(slot).members();
        let receipts: Vec<_> = signers.iter().map(|node| self.receipt(slot, node)).collect();
        Transaction::Seal(Seal::new(slot, self.venue.table_layout(), &receipts))
    }

    /// Reveals that give all 21 values.
    pub fn reveals(&self, epoch: Epoch, purpose: Purpose) -> Vec<Reveal> {
        let triple = nodes(0..3);
        triple.iter().map(|it| self.keys[&(epoch, it)].reveal(purpose, PairSet::led_by(it, triple))).collect()
    }

    /// A result for a run, signed by those of `voters` that are in its crew.
    pub fn result(&self, run: &OpenJob, voters: NodeSet) -> SlotResult {
        let (attempt, matching) = (run.attempt.as_ref().unwrap(), &self.venue.matching);
        let (epoch, slot, party) = (attempt.epoch, attempt.slot, matching.public_party());
        let revealed = |purpose| {
            let reveals = self.reveals(epoch, purpose);
            (Revealed::from_reveals(self.keys[&(epoch, node(0))].public(), purpose, &reveals).unwrap(), reveals)
        };
        let mut outcomes = vec![Word::default(); matching.outcomes_len()];
        if !attempt.transfers.is_empty() {
            let verdicts = &mut outcomes[matching.outcome_range(party)];
            let masks =
                PartyKeys::public(party).outcome_masks(&revealed(Purpose::Nonce(attempt.tape)).0, verdicts.len());
            verdicts
                .iter_mut()
                .zip(masks.masks())
                .for_each(|(word, &mask)| *word = mask + Word::new(self.covered.into()));
        }
        let (outcomes, (drawn, lottery)) = (outcomes.into(), revealed(attempt.lottery));
        let claim = Claim {
            epoch,
            slot,
            attempt: attempt.job,
            parent: attempt.parent.digest,
            state: (self.state)(attempt.tape),
            outcomes: outcome_pages(&outcomes).root(),
            lottery: drawn.digest(),
            rounds: Vec::new(),
        };
        let vote = |node| (node, self.operator(epoch, node).identity.signature(&self.venue.id, &claim));
        SlotResult { signatures: (voters & attempt.crew.members).iter().map(vote).collect(), claim, outcomes, lottery }
    }

    /// What a crew reports when it finishes any job but a run. Its proof is just the job's encoded id.
    pub fn product(&self, work: &OpenJob) -> Product {
        if let Some(salvaged) = self.ledger.state.safety.salvaged_by(work) {
            let exposed = salvaged.job.crew.members & self.miscommitters;
            return if exposed.is_empty() { self.product(salvaged) } else { Product::Nothing };
        }
        let (name, crew) = (|id| Digest::of("staged", &id), work.job.crew.members);
        let proof = proof_digest(&self.proof(work.job.id));
        let stock = |id, makers| Product::Stock { words: name(id), roots: (self.roots)(self, id, makers), proof };
        match (&work.job.task, work.attempt.as_ref().zip(work.result.as_ref())) {
            (Task::MakeTape(_) | Task::MakeSheet(..) | Task::MakeSpare(_), _) => stock(work.job.id, crew),
            (Task::Join(id), _) => stock(*id, crew | self.ledger.stock_item(*id).unwrap().makers()),
            (Task::Prove(_), Some((attempt, result))) => {
                let parent_state = attempt.parent.tape.map(|(_, tape)| name(tape));
                let commitments = SlotCommitments { parent_state, state: name(attempt.tape), ..Default::default() };
                Product::Proof { claim: result.claim.digest(), commitments, proof }
            }
            _ => Product::Nothing,
        }
    }

    fn proof(&self, job: JobId) -> Vec<u8> {
        let mut proof = encode(&job);
        proof.resize(self.proof_bytes, 0);
        proof
    }

    /// All the notices that the nodes which are up would post now.
    pub fn notices(&mut self) -> Vec<Transaction> {
        self.open_dealings();
        let latest = self.ledger.latest_epoch();
        let mut said = Vec::new();
        for node in (self.up & latest.members()).iter().filter(|_| latest.keys.is_none()) {
            said.extend(self.ceremony_notices(node).into_iter().map(|says| (latest.epoch, node, says)));
        }
        for record in self.ledger.epochs_in_use().filter(|record| record.keys.is_some()) {
            let unready = (self.up & record.members()) - record.ceremony.ready;
            said.extend(unready.iter().map(|node| (record.epoch, node, Says::Ready)));
        }
        for work in self.ledger.jobs().filter(|work| !(self.hold)(&work.job)) {
            let members = (work.job.crew.members & self.up).iter().filter(|&node| !work.has_reported(node));
            said.extend(members.filter_map(|node| Some((work.job.epoch, node, self.job_notice(work, node)?))));
        }
        for record in self.ledger.slots().filter(|it| it.is_settled() && !it.missing_nonces().is_empty()) {
            let (epoch, purpose) = (record.epoch, Purpose::Nonce(record.attempt.as_ref().unwrap().tape));
            let team: NodeSet = ((self.up - self.mute) & self.ledger.cx().members(epoch)).iter().take(3).collect();
            let release =
                |it| Says::Release(record.slot, self.keys[&(epoch, it)].reveal(purpose, PairSet::led_by(it, team)));
            said.extend(team.iter().map(|node| (epoch, node, release(node))));
        }
        for node in (self.up - self.mute).iter() {
            let calls = self.ledger.bond_of(latest.epoch, node).unwrap().calls().iter();
            let accounts = calls.filter(|open| matches!(open.call, Call::Account(_)));
            said.extend(accounts.map(|open| (open.epoch, node, Says::Answer(open.call, None))));
        }
        said.retain(|(.., says)| !(self.keeps_back)(says));
        let salvaged = self.ledger.jobs().filter(|work| !(self.hold)(&work.job));
        let salvaged = salvaged.filter_map(|work| self.ledger.state.safety.salvaged_by(work));
        let exposed = salvaged.flat_map(|work| (work.job.crew.members & self.miscommitters).iter());
        let evidence = exposed.map(|node| self.equivocation(node));
        let said = said.into_iter().map(|(epoch, node, says)| self.says(epoch, node, says));
        evidence.chain(said).chain(self.keep_proofs()).collect()
    }

    /// The word of as many `keepers` as it takes, for each proof that waits for them.
    pub fn keep_proofs(&self) -> Vec<Transaction> {
        let words = self.ledger.scarce_proofs().flat_map(|it| {
            let silent = (0..self.keepers).map(ValidatorId).filter(move |id| !it.keepers.contains(id));
            let needed = silent.take(self.venue.quorum() - it.keepers.len());
            needed.map(move |validator| KeptProof { validator, job: it.job, proof: it.digest })
        });
        let sign =
            |word: KeptProof| self.keyring.validator(word.validator.0.into()).identity.sign(&self.venue.id, word);
        words.map(sign).map(Transaction::KeptProof).collect()
    }

    /// Evidence against a node. Nothing is committed to here, so it stands in for a salvage's too.
    pub fn equivocation(&self, node: NodeId) -> Transaction {
        let first = self.receipt(self.ledger.next_seal(), node).receipt;
        let (epoch, other) = (first.body.epoch, Receipt { root: Digest::default(), ..first.body.clone() });
        let second = self.operator(epoch, node).identity.sign(&self.venue.id, other);
        Transaction::Evidence(epoch, Evidence::TwoReceipts(Box::new([first, second])))
    }

    fn job_notice(&self, work: &OpenJob, node: NodeId) -> Option<Says> {
        let Job { id, ref task, crew, .. } = work.job;
        let spoilt = crew.mode == Mode::Whole && !(crew.members & self.spoilers).is_empty();
        match task {
            Task::Run(_) => None,
            _ if crew.mode == Mode::Whole && !self.up.covers(crew.members) => None,
            Task::Rerun(_) | Task::Inquire(_) => Some(Says::Done(id, self.product(work))),
            _ if !work.asked.contains_key(&node) => Some(Says::AskPermit(id, Digest::default())),
            _ if work.permit.is_none() => None,
            _ if spoilt => (!self.spoilers.contains(node) || self.spoilers.covers(crew.members))
                .then_some(Says::Failed(id, Failure::Spoilt(crew.members))),
            _ => Some(Says::Done(id, self.product(work))),
        }
    }

    fn ceremony_notices(&self, node: NodeId) -> Vec<Says> {
        let (epoch, ceremony) = (self.ledger.latest_epoch().epoch, &self.ledger.latest_epoch().ceremony);
        if !ceremony.posted().contains(node) {
            return vec![Says::EpochKey(Self::epoch_key(epoch, node).public())];
        }
        let turns =
            Pair::all().zip(&ceremony.pairs).filter(|(pair, turn)| (pair.holders() - turn.accepted).contains(node));
        let notice = |(pair, turn): (Pair, &PairKey)| match &turn.dealing {
            Some(dealing) => dealing.recipients(pair).contains(node).then_some(Says::Accept(pair, dealing.digest())),
            None => (turn.dealer == node)
                .then(|| Says::Deal(pair, self.deal(pair, &self.ledger.latest_epoch().recipients()))),
        };
        turns.filter_map(notice).collect()
    }

    /// What the present dealer for `pair` would deal, to holders with these keys.
    pub fn deal(&self, pair: Pair, exchange: &[Option<Point>; NODES]) -> Dealing {
        let record = self.ledger.latest_epoch();
        let place = record.ceremony.place(self.ledger.scope(record.epoch), pair).unwrap();
        Dealing::new(&place, exchange, &Digest::of("staged dealing", &place).0).unwrap()
    }

    /// Every seat, up or not, gets its keys: from the ledger, or from another holder.
    fn open_dealings(&mut self) {
        let record = self.ledger.latest_epoch();
        let Some(public) = record.keys.as_ref().filter(|_| !self.keys.contains_key(&(record.epoch, node(0)))) else {
            return;
        };
        let secret = |pair: Pair| {
            let dealing = record.ceremony.pairs[pair.index()].dealing.as_ref().unwrap();
            let place = record.ceremony.place(public.scope, pair).unwrap();
            let open = |node| dealing.open(&place, node, &Self::epoch_key(record.epoch, node)).ok()?.ok();
            (pair, pair.holders().iter().find_map(open).unwrap())
        };
        let secrets = Vec::from_iter(Pair::all().map(secret));
        for node in NodeId::all() {
            let held = secrets.iter().filter(|(pair, _)| pair.holders().contains(node)).cloned();
            self.keys.insert((record.epoch, node), NodeKeys::new(node, public.clone(), held).unwrap());
        }
    }
}
