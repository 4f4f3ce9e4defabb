//! Seven real nodes on virtual time, in lockstep. The validators are acted.
//!
//! A block comes when all are idle, and has its transactions in a fixed order. So builds need not agree on the order, the
//! pieces or the exact moments of what the nodes send.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use qm_ledger::Ledger;
use qm_ledger::testing::Stage;
use qm_market::{MakerId, Slot, TraderId};
use qm_node::{Config, Node, Note};
use qm_primitives::{Digest, NodeId, NodeSet, SMALL_CREW, Time, encode};
use qm_protocol::*;

const VALIDATOR: Peer = Peer::Validator(ValidatorId(0));
const BLOCK_TIME: Duration = Duration::from_millis(100);
/// Far more events than one block brings.
const MOST_EVENTS: usize = 1_000_000;

/// A node's main core, or one of its workers.
type Address = (NodeId, Option<WorkerId>);

/// Whose receipts a seal takes.
#[derive(Clone, Copy)]
pub(crate) enum Sealed {
    Nodes(NodeSet),
    /// The first three that can run the slot.
    Triple,
}

impl Sealed {
    pub const ALL: Self = Self::Nodes(NodeSet::ALL);
}

pub(crate) struct Lockstep {
    /// It is only the validators here, and acts for no node. Its keyring has every party's secrets.
    pub stage: Stage,
    /// The accounts that send packets.
    pub senders: Roster,
    /// The traders among them that have other secrets than the keyring's.
    pub rekeyed: BTreeMap<TraderId, Secrets>,
    /// For the next block, by their authors and their bytes.
    pub notices: BTreeMap<(NodeId, Vec<u8>), Transaction>,
    cores: BTreeMap<Address, Box<dyn Core<Note = Note>>>,
    events: VecDeque<(Address, Event<Note>)>,
    receipts: BTreeMap<NodeId, FullReceipt>,
    votes: BTreeMap<NodeId, SlotResult>,
}

impl Lockstep {
    /// Starts a node on each of these seats, with its secrets and its disk.
    pub fn new(venue: Arc<Venue>, nodes: impl IntoIterator<Item = (NodeId, Secrets, MemoryDisk)>) -> Option<Self> {
        let mut stage = Stage::new(|_| {});
        (stage.ledger, stage.venue) = (Ledger::new(venue.clone()), venue.clone());
        let (senders, (rekeyed, notices, cores, events, receipts, votes)) = (stage.ledger.roster(), Default::default());
        let mut lockstep = Self { stage, senders, rekeyed, notices, cores, events, receipts, votes };
        nodes.into_iter().try_for_each(|(seat, secrets, disk)| lockstep.seat(seat, secrets, disk))?;
        Some(lockstep)
    }

    /// Starts a node in place of any that has the seat, and gives it the blocks so far.
    pub fn seat(&mut self, seat: NodeId, secrets: Secrets, disk: MemoryDisk) -> Option<()> {
        let Stage { venue, blocks, .. } = &self.stage;
        // Nothing that a node draws by itself is in what a crew makes.
        let entropy = Box::new(|seed: &mut [u8; 32]| seed.fill(1));
        let node = Node::new(
            venue.clone(),
            secrets,
            Arc::new(disk),
            Config { no_archive: true, checks_stock: false, ..Config::default() },
            entropy,
        )
        .ok()?;
        self.cores.retain(|&(other, _), _| other != seat);
        self.events.retain(|&((other, _), _)| other != seat);
        self.cores.insert((seat, None), Box::new(node));
        let peers = NodeId::all().filter(|&peer| peer != seat);
        let peers = peers.map(|peer| (Peer::Node(peer), venue.genesis.nodes[peer.index()].endpoint.key));
        let links = peers.chain([(VALIDATOR, venue.genesis.validators.first()?.key)]);
        let links = links.map(|(peer, key)| Event::Connected { peer, key });
        let events = [Event::Start].into_iter().chain(links).chain(blocks.iter().map(from_validator));
        self.events.extend(events.map(|event| ((seat, None), event)));
        Some(())
    }

    /// The first traders and makers send something for the open slot. Any words will do, as they are under a pad.
    pub fn send_packets(&mut self) -> Option<()> {
        let Stage { venue, keyring, ledger, now, .. } = &self.stage;
        let Some(schedule) = ledger.schedule() else { return Some(()) };
        let slot = schedule.open_slot(*now);
        if schedule.close(slot) > *now + BLOCK_TIME * 2 {
            return Some(());
        }
        let (epoch, pad) = (ledger.epoch_of(slot).epoch, ledger.pad_of(slot));
        for (seat, operator) in NodeId::all().zip(&ledger.epoch_of(slot).nodes) {
            let packet = |index: usize| {
                let (trader, words) = (TraderId(index as u32), [[index as u32 + 1, 0, 0]; _]);
                let secrets = self.rekeyed.get(&trader).cloned().unwrap_or_else(|| keyring.trader(index));
                let key = secrets.exchange.mac_key(&venue.id, &operator.exchange).ok()?;
                Some((trader, words, key.tag(&Packet::tagged(epoch, pad, trader, words))))
            };
            let packets = (0..self.senders.traders as usize).map(packet).collect::<Option<_>>()?;
            let quote = |index: usize| {
                let (maker, rows) = (MakerId(index as u16), venue.table_layout().maker_rows);
                let words = QuoteWords::from(vec![[index as u32 + 1; _]; rows.into()]);
                let key = keyring.maker(index as _).exchange.mac_key(&venue.id, &operator.exchange).ok()?;
                let tag = key.tag(&QuotePacket::tagged(epoch, pad, maker, &words));
                Some((maker, words, tag))
            };
            let quotes = (0..self.senders.makers.into()).map(quote).collect::<Option<_>>()?;
            let batch = Message::Packets(PacketBatch { slot, point: 0, packets, quotes });
            self.events.push_back(((seat, None), Event::Message(Peer::Relay(RelayId(0)), batch)));
        }
        Some(())
    }

    /// Hands out events until no core has anything to do at this moment.
    pub fn settle(&mut self) -> Option<()> {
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
            Message::Ledger(LedgerMessage::Submit(notice)) => {
                drop(self.notices.insert((seat, encode(&notice)), notice))
            }
            Message::BareReceipt(receipt) => ask_for(receipt.body.root),
            Message::Receipt(full) => drop(self.receipts.insert(seat, full)),
            Message::Vote(vote) if vote.outcomes.is_empty() => ask_for(vote.claim.outcomes),
            Message::Vote(vote) => {
                let (Stage { venue, keyring, .. }, state) = (&self.stage, vote.claim.state);
                let word =
                    |id| (ValidatorId(id as u8), keyring.validator(id).identity.signature(&venue.id, &Keeping(state)));
                let kept = Message::Kept(state, (0..venue.quorum()).map(word).collect());
                self.events.extend([((seat, None), Event::Message(Peer::Validator(ValidatorId(0)), kept))]);
                self.votes.insert(seat, vote);
            }
            _ => {}
        }
    }

    /// A block of all that the nodes have said, with `more` after their notices. A slot's seal takes the receipts of those
    /// that are `sealed`.
    pub fn next_block(&mut self, more: Vec<Transaction>, sealed: impl Fn(Slot) -> Sealed) -> Arc<Block> {
        let mut transactions = Vec::from_iter(std::mem::take(&mut self.notices).into_values().chain(more));
        transactions.extend(self.stage.keep_proofs());
        let votes = Vec::from_iter(std::mem::take(&mut self.votes).into_values());
        if let Some(first) = votes.first() {
            let signatures = votes.iter().flat_map(|vote| vote.signatures.clone()).collect();
            transactions.push(Transaction::Result(SlotResult { signatures, ..first.clone() }));
        }
        let receipts = Vec::from_iter(std::mem::take(&mut self.receipts).into_values());
        if let Some(first) = receipts.first() {
            let slot = first.receipt.body.slot;
            let seal = match sealed(slot) {
                Sealed::Triple => self.seal_for_a_triple(slot, &receipts, &transactions),
                Sealed::Nodes(nodes) => {
                    Some(self.seal(slot, receipts.iter().filter(|it| nodes.contains(it.receipt.body.node))))
                }
            };
            transactions.extend(seal);
        }
        let time: Time = self.stage.now;
        self.stage.block(transactions);
        self.stage.now = time + BLOCK_TIME;
        let block = self.stage.blocks.last().expect("one has just been made");
        self.events.extend(NodeId::all().map(|seat| ((seat, None), from_validator(block))));
        block.block.clone()
    }

    fn seal<'a>(&self, slot: Slot, receipts: impl IntoIterator<Item = &'a FullReceipt>) -> Transaction {
        Transaction::Seal(Seal::new(slot, self.stage.venue.table_layout(), receipts))
    }

    /// Which three can run a slot depends on their disputes and their stock, so each is tried on a copy of the ledger.
    fn seal_for_a_triple(&self, slot: Slot, receipts: &[FullReceipt], before: &[Transaction]) -> Option<Transaction> {
        let triples = (0..1u32 << receipts.len()).filter(|bits| bits.count_ones() as usize == SMALL_CREW);
        let chosen = |bits: u32| (0..receipts.len()).filter(move |nth| bits >> nth & 1 == 1).map(|nth| &receipts[nth]);
        triples.map(|bits| self.seal(slot, chosen(bits))).find(|seal| {
            let mut ledger = self.stage.ledger.clone();
            ledger.apply(&Block { time: self.stage.now, transactions: before.iter().chain([seal]).cloned().collect() });
            ledger.jobs().any(|work| work.job.task == Task::Run(slot))
        })
    }
}

fn from_validator(block: &FinalBlock) -> Event<Note> {
    Event::Message(VALIDATOR, Message::Ledger(LedgerMessage::Block(block.clone())))
}
