//! Seven real nodes open the small venue and trade in it, in lockstep. That runs what lies between the ledger and the
//! engine: which accounts, keys, masks and inputs a node gives each job.
//!
//! Three mishaps make them do every kind of job. A node misses the first seal, and must join what is made without it. The
//! first proof is said to be spoilt and its words lost, so it is looked into and its run is done again. And only three nodes
//! are in the last seal. The custodian asks for a new epoch as soon as the venue has opened, and it serves from the third slot.
//!
//! The answer takes only what they tell the ledger that they have made. A block comes when all are idle, and has its
//! transactions in a fixed order. So builds need not agree on the order, the pieces or the exact moments of what they send.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use qm_ledger::Ledger;
use qm_ledger::testing::Stage;
use qm_market::{MakerId, Slot, TraderId};
use qm_node::{Config, KEYS_PREFIX, Node, Note};
use qm_primitives::{Digest, NODES, NodeId, NodeSet, SMALL_CREW, Time, encode};
use qm_protocol::*;

use crate::Answers;
use crate::ledger::LedgerRun;

pub(crate) const NAME: &str = "node";
const VALIDATOR: Peer = Peer::Validator(ValidatorId(0));
const BLOCK_TIME: Duration = Duration::from_millis(100);
/// How many nodes are in the seal of each slot. It goes on until the last is proved.
const SEALED: [usize; 4] = [NODES - 1, NODES - 1, NODES - 1, SMALL_CREW];
const LAST: Slot = Slot(SEALED.len() as u64 - 1);
const LAST_EPOCH: Epoch = Epoch(1);
/// Far more blocks than that takes, and far more events than one block brings.
const MOST_BLOCKS: usize = 200;
const MOST_EVENTS: usize = 1_000_000;

/// A node's main core, or one of its workers.
type Address = (NodeId, Option<WorkerId>);

struct Rehearsal {
    /// It is only the validators here, and acts for no node.
    stage: Stage,
    cores: BTreeMap<Address, Box<dyn Core<Note = Note>>>,
    events: VecDeque<(Address, Event<Note>)>,
    /// For the next block, by their authors and their bytes.
    notices: BTreeMap<(NodeId, Vec<u8>), Transaction>,
    receipts: BTreeMap<NodeId, FullReceipt>,
    votes: BTreeMap<NodeId, SlotResult>,
    has_spoilt_a_proof: bool,
}

/// Adds the answer, if the nodes get that far.
pub(crate) fn answer(run: &LedgerRun, answers: &mut Answers) -> Option<()> {
    let mut rehearsal = Rehearsal::new(run)?;
    let mut made = Vec::new();
    for _ in 0..MOST_BLOCKS {
        rehearsal.send_packets()?;
        rehearsal.settle()?;
        for transaction in &rehearsal.next_block().transactions {
            match transaction {
                Transaction::Notice(it) if matches!(it.body.says, Says::Done(..) | Says::Failed(..)) => {
                    made.push(encode(&it.body))
                }
                Transaction::Result(result) => made.push(encode(&result.claim)),
                _ => {}
            }
        }
        if rehearsal.stage.ledger.proved(LAST).is_some() {
            made.sort_unstable();
            made.dedup();
            answers.add(NAME, &(made, rehearsal.stage.ledger.slashings()));
            return Some(());
        }
    }
    None
}

impl Rehearsal {
    /// The recorded run's venue, with a stock that is soon used up and a tolerance that gives short notice of a new epoch.
    fn new(run: &LedgerRun) -> Option<Self> {
        let mut genesis = run.genesis.clone();
        let terms = &mut genesis.terms;
        (terms.opening_stock_slots, terms.stock_slots, terms.tolerance_slots) = (2, 2, 2);
        let (mut stage, venue) = (Stage::new(|_| {}), Arc::new(Venue::new(genesis).ok()?));
        (stage.ledger, stage.venue) = (Ledger::new(venue.clone()), venue.clone());

        let (mut cores, mut events) = (BTreeMap::<_, Box<dyn Core<Note = Note>>>::new(), VecDeque::new());
        for seat in NodeId::all() {
            let disk = MemoryDisk::default();
            for epoch in (0..=LAST_EPOCH.0).map(Epoch) {
                disk.write(&format!("{KEYS_PREFIX}{}", epoch.0), &Stage::epoch_seed(epoch, seat)).ok()?;
            }
            // Nothing that a node draws by itself is in what a crew makes.
            let (secrets, entropy) = (stage.keyring.node(seat.index()), Box::new(|seed: &mut [u8; 32]| seed.fill(1)));
            let node = Node::new(venue.clone(), secrets, Arc::new(disk), Config::default(), entropy).ok()?;
            cores.insert((seat, None), Box::new(node));
            let peers = NodeId::all().filter(|&peer| peer != seat);
            let peers = peers.map(|peer| (Peer::Node(peer), venue.genesis.nodes[peer.index()].endpoint.key));
            let links = peers.chain([(VALIDATOR, venue.genesis.validators.first()?.key)]);
            let links = links.map(|(peer, key)| Event::Connected { peer, key });
            events.extend([Event::Start].into_iter().chain(links).map(|event| ((seat, None), event)));
        }
        let (notices, receipts, votes) = Default::default();
        Some(Self { stage, cores, events, notices, receipts, votes, has_spoilt_a_proof: false })
    }

    /// Every trader and maker sends something for the open slot. Any words will do, as they are under a pad.
    fn send_packets(&mut self) -> Option<()> {
        let Stage { venue, keyring, ledger, now, .. } = &self.stage;
        let Some(schedule) = ledger.schedule() else { return Some(()) };
        let slot = schedule.open_slot(*now);
        if schedule.close(slot) > *now + BLOCK_TIME * 2 {
            return Some(());
        }
        let epoch = ledger.epoch_of(slot).epoch;
        for (seat, operator) in NodeId::all().zip(&venue.genesis.nodes) {
            let packet = |index: usize| {
                let (trader, words) = (TraderId(index as u32), [index as u32 + 1; _]);
                let key = keyring.trader(index as _).exchange.mac_key(&venue.id, &operator.exchange).ok()?;
                Some((trader, words, key.tag(&Packet::tagged(epoch, slot, trader, words))))
            };
            let packets = (0..venue.genesis.traders.len()).map(packet).collect::<Option<_>>()?;
            let quote = |index: usize| {
                let (maker, rows) = (MakerId(index as u16), venue.table_layout().maker_rows);
                let words = QuoteWords::from(vec![[index as u32 + 1; _]; rows.into()]);
                let key = keyring.maker(index as _).exchange.mac_key(&venue.id, &operator.exchange).ok()?;
                let tag = key.tag(&QuotePacket::tagged(epoch, slot, maker, &words));
                Some((maker, words, tag))
            };
            let quotes = (0..venue.genesis.makers.len()).map(quote).collect::<Option<_>>()?;
            let batch = Message::Packets(PacketBatch { slot, packets, quotes });
            self.events.push_back(((seat, None), Event::Message(Peer::Relay(RelayId(0)), batch)));
        }
        Some(())
    }

    /// Hands out events until no core has anything to do at this moment.
    fn settle(&mut self) -> Option<()> {
        let (now, mut actions) = (self.stage.now, Vec::new());
        for _ in 0..MOST_EVENTS {
            if self.events.is_empty() {
                let due = self.cores.iter().filter(|(_, core)| core.wake_at().is_some_and(|at| at <= now));
                self.events.extend(due.map(|(&address, _)| (address, Event::Tick)));
            }
            let Some((address, event)) = self.events.pop_front() else { return Some(()) };
            if let Some(core) = self.cores.get_mut(&address) {
                core.handle(now, event, &mut actions);
            }
            actions.drain(..).for_each(|action| self.act(address, action));
        }
        None
    }

    fn act(&mut self, (seat, worker): Address, action: Action<Note>) {
        match action {
            Action::Send(peers, message) => {
                for peer in peers {
                    match peer {
                        Peer::Node(to) => {
                            self.events.push_back(((to, None), Event::Message(Peer::Node(seat), message.clone())));
                        }
                        VALIDATOR => self.take(seat, message.clone()),
                        _ => {}
                    }
                }
            }
            Action::Spawn(id, _, core) => {
                self.cores.insert((seat, Some(id)), core);
                self.events.push_back(((seat, Some(id)), Event::Start));
            }
            Action::Tell(id, note) => self.events.push_back(((seat, Some(id)), Event::Note(note))),
            Action::Stop(id) => drop(self.cores.remove(&(seat, Some(id)))),
            Action::Report(note) if worker.is_some() => self.events.push_back(((seat, None), Event::Note(note))),
            _ => {}
        }
    }

    /// What a validator would do with it, if every node were honest.
    fn take(&mut self, seat: NodeId, message: Message) {
        let mut ask_for = |root: Digest| {
            self.events.push_back(((seat, None), Event::Message(VALIDATOR, Message::Wanted(root))));
        };
        match message {
            // With those nodes back there would be more stock to make, which takes time and shows nothing new.
            Message::Ledger(LedgerMessage::Submit(Transaction::LateReceipt(it))) if it.body.slot == LAST => {}
            // Nor would the second half of the rotation.
            Message::Ledger(LedgerMessage::Submit(Transaction::Notice(it))) if it.body.epoch > LAST_EPOCH => {}
            Message::Ledger(LedgerMessage::Submit(notice)) => {
                drop(self.notices.insert((seat, encode(&notice)), notice))
            }
            Message::BareReceipt(receipt) => ask_for(receipt.body.root),
            Message::Receipt(full) => drop(self.receipts.insert(seat, full)),
            Message::Vote(vote) if vote.outcomes.is_empty() => ask_for(vote.claim.outcomes),
            Message::Vote(vote) => {
                let validators = (0..self.stage.venue.quorum()).map(|id| Peer::Validator(ValidatorId(id as u8)));
                let kept = |validator| ((seat, None), Event::Message(validator, Message::Kept(vote.claim.state)));
                self.events.extend(validators.map(kept));
                self.votes.insert(seat, vote);
            }
            _ => {}
        }
    }

    /// Puts two complaints in place of what the first proof's makers say of it.
    fn spoil_a_proof(&mut self) {
        let proof = self.stage.ledger.jobs().map(|work| &work.job).find(|job| matches!(job.task, Task::Prove(_)));
        let Some(job) = proof.filter(|_| !self.has_spoilt_a_proof) else { return };
        let is_its_end = |it: &Transaction| matches!(it, Transaction::Notice(it) if matches!(it.body.says, Says::Done(id, _) if id == job.id));
        if self.notices.extract_if(.., |_, notice| is_its_end(notice)).count() > 0 {
            self.has_spoilt_a_proof = true;
            for (seat, failure) in job.crew.members.iter().zip([Failure::Spoilt(NodeSet::EMPTY), Failure::WordsLost]) {
                let notice = self.stage.says(job.epoch, seat, Says::Failed(job.id, failure));
                self.notices.insert((seat, encode(&notice)), notice);
            }
        }
    }

    fn next_block(&mut self) -> Arc<Block> {
        self.spoil_a_proof();
        let mut transactions = Vec::from_iter(std::mem::take(&mut self.notices).into_values());
        if self.stage.ledger.schedule().is_some() && self.stage.ledger.latest_epoch().epoch < LAST_EPOCH {
            transactions.push(self.stage.instruct(Command::NewEpoch(Vec::new()), &[]));
        }
        let votes = Vec::from_iter(std::mem::take(&mut self.votes).into_values());
        if let Some(first) = votes.first() {
            let signatures = votes.iter().flat_map(|vote| vote.signatures.clone()).collect();
            transactions.push(Transaction::Result(SlotResult { signatures, ..first.clone() }));
        }
        let receipts = Vec::from_iter(std::mem::take(&mut self.receipts).into_values());
        if let Some(first) = receipts.first() {
            let slot = first.receipt.body.slot;
            let sealed = SEALED.get(slot.0 as usize).copied().unwrap_or(NODES);
            let seal = Seal::new(slot, self.stage.venue.table_layout(), receipts.iter().take(sealed));
            transactions.push(Transaction::Seal(seal));
        }
        let time: Time = self.stage.now;
        self.stage.block(transactions);
        self.stage.now = time + BLOCK_TIME;
        let block = self.stage.blocks.last().expect("one has just been made");
        self.events.extend(NodeId::all().map(|seat| ((seat, None), from_validator(block))));
        block.block.clone()
    }
}

fn from_validator(block: &FinalBlock) -> Event<Note> {
    Event::Message(VALIDATOR, Message::Ledger(LedgerMessage::Block(block.clone())))
}

#[cfg(test)]
mod tests {
    use qm_mpc::Mode;

    use super::*;

    /// The jobs of which some node has said what it made.
    fn finished() -> Vec<Job> {
        let mut rehearsal = Rehearsal::new(&crate::script::act()).expect("it has keys");
        let (mut opened, mut finished) = (BTreeMap::new(), Vec::new());
        for _ in 0..MOST_BLOCKS {
            rehearsal.send_packets().and_then(|()| rehearsal.settle()).expect("they come to rest");
            for transaction in &rehearsal.next_block().transactions {
                finished.extend(match transaction {
                    Transaction::Notice(it) => {
                        if let Says::Done(id, _) = it.body.says {
                            opened.remove(&id)
                        } else {
                            None
                        }
                    }
                    Transaction::Result(result) => opened.remove(&result.claim.attempt),
                    _ => None,
                });
            }
            opened.extend(rehearsal.stage.ledger.jobs().map(|work| (work.job.id, work.job.clone())));
            if rehearsal.stage.ledger.proved(LAST).is_some() {
                assert_eq!(rehearsal.stage.ledger.slashings(), []);
                return finished;
            }
        }
        panic!("the last slot is never proved");
    }

    #[test]
    fn the_nodes_do_every_kind_of_job() {
        let jobs = finished();
        let has = |is_it: fn(&Task) -> bool| jobs.iter().any(|job| is_it(&job.task));
        assert!(has(|it| matches!(it, Task::Run(_))) && has(|it| matches!(it, Task::Prove(_))));
        assert!(
            has(|it| matches!(it, Task::Join(_)))
                && has(|it| matches!(it, Task::Rerun(_)))
                && has(|it| matches!(it, Task::Inquire(_))),
            "a release that changes only those would pass"
        );
        for mode in [Mode::Vouched, Mode::Whole] {
            let has_a_parent = |job: &Job| matches!(job.task, Task::Run(slot) if slot > Slot(0));
            assert!(
                jobs.iter().any(|job| has_a_parent(job) && job.crew.mode == mode),
                "{mode:?} runs only the first slot"
            );
        }
    }

    #[test]
    fn the_nodes_go_through_a_change_of_epoch() {
        let jobs = finished();
        assert!(jobs.iter().any(|job| job.epoch > Epoch(0)), "a release that is wrong only there would pass");
        let epoch_of = |task: Task| jobs.iter().find(|job| job.task == task).map(|job| job.epoch.0);
        for task in [Task::Run, Task::Prove] {
            assert_eq!([0, 1, 2, 3].map(|slot| epoch_of(task(Slot(slot)))), [0, 0, 1, 1].map(Some));
        }
    }

    /// K25, what is left.
    #[test]
    #[should_panic(expected = "a release that is wrong only there would pass")]
    fn the_nodes_replay_a_making() {
        let jobs = finished();
        let replays_one = |job: &Job| matches!(job.task, Task::Inquire(failed) if Task::commits_to_stock(failed));
        assert!(jobs.iter().any(replays_one), "a release that is wrong only there would pass");
    }
}
