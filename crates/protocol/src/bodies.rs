//! Sending a slot's two long strings, its table and its outcomes, no more often than need be.
//!
//! All the nodes nearly always have the same [`Body`], and what they sign is only its root. So each validator and relay
//! is sent the body by two nodes, its [bearers](bears), before anything is signed. Receipts and votes then come
//! **bare**, and a [`Shelf`] makes them whole again. If a bare one names a body that has not come, its signer is asked
//! for the whole. So bearers that are dead, hostile or of another mind cost a short wait, and nothing else.
//!
//! Nodes and relays therefore hold the bodies of a block before it is final, and are sent it [`Abridged`].

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use qm_primitives::{ClockStep, Digest, NodeId, NodeSet, Time, Words};

use crate::{Action, Bulletin, FinalBlock, FullReceipt, Message, PacketTable, Peer, SlotResult, Transaction};
use crate::{Block, Seal, TableLayout, Venue};

const BEARERS: usize = 2;
/// How long a body may trail the first signature on it, before that signer is asked.
const PATIENCE: Duration = Duration::from_millis(25);
/// How long each signer has to answer, before the next is asked.
const TURN: Duration = Duration::from_millis(50);
/// How many bodies, and how many bare messages, are kept of each node: two slots' worth.
const KEPT: usize = 4;

/// What a receipt or a claim has the root of. A clone shares the contents.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Body {
    /// A node's packets.
    Table(Arc<PacketTable>),
    /// A run's masked outcomes.
    Outcomes(Words),
}

impl Body {
    /// `None` if it is not of this venue's size.
    fn root(&self, venue: &Venue) -> Option<Digest> {
        match self {
            Self::Table(table) => table.is_for(venue.table_layout()).then(|| table.root()),
            Self::Outcomes(words) => {
                (words.len() == venue.matching.outcomes_len()).then(|| crate::outcome_pages(words).root())
            }
        }
    }
}

/// Whether `node`, of those `among` which the work is shared, sends bodies to the listener with this number.
pub fn bears(node: NodeId, among: NodeSet, listener: usize) -> bool {
    among.iter().collect::<Vec<_>>().iter().cycle().skip(BEARERS * listener).take(BEARERS).any(|&it| it == node)
}

impl SlotResult {
    /// More than the claim, the lottery and the signatures of any result that the ledger would take.
    pub const OVERHEAD_BYTES: usize = 192 << 10;

    /// The same without its outcomes.
    #[must_use]
    pub fn bare(&self) -> Self {
        Self { outcomes: Words::default(), ..self.clone() }
    }
}

/// The latest bodies that a validator or a relay has been sent, and the bare messages that lack theirs.
#[derive(Default)]
pub struct Shelf {
    /// Under the roots that they were found to have. Each node has its own room, so none can push out another's.
    bodies: BTreeMap<NodeId, VecDeque<(Digest, Body)>>,
    waiting: BTreeMap<NodeId, VecDeque<Waiting>>,
}

struct Waiting {
    bare: Message,
    root: Digest,
    ask_at: Option<Time>,
}

impl Shelf {
    /// Takes any message from a node, and gives those that are now whole, with their senders. No signature is checked.
    pub fn take(&mut self, now: Time, venue: &Venue, from: NodeId, message: Message) -> Vec<(NodeId, Message)> {
        let (body, whole) = match message {
            Message::BareReceipt(ref receipt) => return self.take_bare(now, from, receipt.body.root, message),
            Message::Vote(ref vote) if vote.outcomes.is_empty() => {
                return self.take_bare(now, from, vote.claim.outcomes, message);
            }
            Message::Body(_, body) => (body, None),
            Message::Receipt(ref full) => (Body::Table(full.table.clone()), Some((from, message))),
            Message::Vote(ref vote) => (Body::Outcomes(vote.outcomes.clone()), Some((from, message))),
            _ => return vec![(from, message)],
        };
        whole.into_iter().chain(self.take_body(venue, from, body)).collect()
    }

    /// The body with this root.
    pub fn get(&self, root: &Digest) -> Option<Body> {
        self.bodies.values().flatten().find(|(held, _)| held == root).map(|(_, body)| body.clone())
    }

    /// Takes [`Event::ClockSet`](crate::Event::ClockSet).
    pub fn clock_set(&mut self, step: ClockStep) {
        step.shift(self.waiting.values_mut().flatten().flat_map(|waiting| &mut waiting.ask_at));
    }

    /// When it next wants to [`ask`](Self::ask).
    pub fn wake_at(&self) -> Option<Time> {
        self.waiting.values().flatten().filter_map(|waiting| waiting.ask_at).min()
    }

    /// Asks for the bodies that are overdue.
    pub fn ask<N>(&mut self, now: Time, out: &mut Vec<Action<N>>) {
        for (&node, queue) in &mut self.waiting {
            for waiting in queue {
                if waiting.ask_at.take_if(|at| *at <= now).is_some() {
                    out.push(Action::Send(vec![Peer::Node(node)], Message::Wanted(waiting.root)));
                }
            }
        }
    }

    fn take_bare(&mut self, now: Time, from: NodeId, root: Digest, bare: Message) -> Vec<(NodeId, Message)> {
        if let Some(body) = self.get(&root) {
            return Vec::from_iter(make_whole(bare, body).map(|whole| (from, whole)));
        }
        let earlier = self.waiting.values().filter(|queue| queue.iter().any(|it| it.root == root)).count();
        let ask_at = Some(now + PATIENCE + TURN * earlier as u32);
        keep(self.waiting.entry(from).or_default(), Waiting { bare, root, ask_at });
        Vec::new()
    }

    fn take_body(&mut self, venue: &Venue, from: NodeId, body: Body) -> Vec<(NodeId, Message)> {
        let twin = self.bodies.values().flatten().find(|(_, held)| *held == body).cloned();
        let Some((root, body)) = twin.or_else(|| Some((body.root(venue)?, body))) else { return Vec::new() };
        let mut whole = Vec::new();
        for (&node, queue) in &mut self.waiting {
            let (served, rest) = queue.drain(..).partition::<VecDeque<_>, _>(|waiting| waiting.root == root);
            *queue = rest;
            whole.extend(served.into_iter().filter_map(|it| Some((node, make_whole(it.bare, body.clone())?))));
        }
        keep(self.bodies.entry(from).or_default(), (root, body));
        whole
    }
}

fn keep<T>(queue: &mut VecDeque<T>, item: T) {
    queue.push_back(item);
    queue.drain(..queue.len().saturating_sub(KEPT));
}

fn make_whole(bare: Message, body: Body) -> Option<Message> {
    match (bare, body) {
        (Message::BareReceipt(receipt), Body::Table(table)) => Some(Message::Receipt(FullReceipt { receipt, table })),
        (Message::Vote(vote), Body::Outcomes(outcomes)) => Some(Message::Vote(SlotResult { outcomes, ..vote })),
        _ => None,
    }
}

/// A final block whose seals have a blank table, and whose results are bare.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Abridged(pub FinalBlock);

impl Abridged {
    /// The most bytes of one that every validator sends ahead of its certificate.
    pub const SHORT_BYTES: usize = 128 << 10;

    /// `None` if there is nothing to leave out.
    pub fn of(whole: &FinalBlock) -> Option<Self> {
        Some(Self(FinalBlock { block: whole.block.abridged()?, certificate: whole.certificate.clone() }))
    }

    /// Puts back the bodies, if `held` has them all. The block is still to be [verified](FinalBlock::verify).
    pub fn restore(self, held: impl Fn(&Digest) -> Option<Body>) -> Option<FinalBlock> {
        let FinalBlock { certificate, block } = self.0;
        let table = |seal: &Seal| {
            certificate
                .header
                .bulletins
                .iter()
                .find_map(|bulletin| match bulletin {
                    Bulletin::Sealed { slot, packets, .. } if *slot == seal.slot => Some(packets),
                    _ => None,
                })
                .and_then(&held)
        };
        Some(FinalBlock { block: restore(block, table, &held)?, certificate })
    }
}

/// A validator's word to the nodes that it has voted to finalise a block. It is not signed, as it goes no further.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Pledge {
    /// The view of the vote. Votes from different views do not add up, as each of those may be skipped.
    pub view: u64,
    /// The hash of the header before the block's.
    pub parent: Digest,
    /// The hash of the whole block.
    pub digest: Digest,
    /// The block, without its bodies.
    pub abridged: Arc<Block>,
}

impl Pledge {
    /// `None` unless the block has a seal or a result.
    pub fn of(view: u64, parent: Digest, block: &Block) -> Option<Self> {
        Some(Self { view, parent, abridged: block.abridged()?, digest: block.digest() })
    }

    /// The block that it names, if `held` has its bodies.
    pub fn restore(&self, held: impl Fn(&Digest) -> Option<Body>) -> Option<Arc<Block>> {
        let table = |seal: &Seal| seal.receipts.iter().find_map(|sealed| held(&sealed.receipt.body.root));
        restore(self.abridged.clone(), table, &held).filter(|block| block.digest() == self.digest)
    }
}

impl Block {
    fn abridged(&self) -> Option<Arc<Self>> {
        let has_body = |it: &Transaction| matches!(it, Transaction::Seal(_) | Transaction::Result(_));
        let mut abridged = self.transactions.iter().any(has_body).then(|| self.clone())?;
        for transaction in &mut abridged.transactions {
            match transaction {
                Transaction::Seal(seal) => seal.packets = Arc::new(PacketTable::new(TableLayout::default())),
                Transaction::Result(result) => result.outcomes = Words::default(),
                _ => {}
            }
        }
        Some(abridged.into())
    }
}

/// The block will be hashed. So it may have only one seal and one result, as a final block does, or a few bytes would cost
/// gigabytes.
fn restore(
    mut block: Arc<Block>,
    table: impl Fn(&Seal) -> Option<Body>,
    held: impl Fn(&Digest) -> Option<Body>,
) -> Option<Arc<Block>> {
    let mut kinds = Vec::new();
    for transaction in &mut Arc::make_mut(&mut block).transactions {
        let kind = std::mem::discriminant(transaction);
        match transaction {
            _ if kinds.contains(&kind) => return None,
            Transaction::Seal(seal) => {
                let Body::Table(table) = table(seal)? else { return None };
                seal.packets = table;
            }
            Transaction::Result(result) => {
                let Body::Outcomes(outcomes) = held(&result.claim.outcomes)? else { return None };
                result.outcomes = outcomes;
            }
            _ => continue,
        }
        kinds.push(kind);
    }
    Some(block)
}
