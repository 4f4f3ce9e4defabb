//! Sending a slot's two long strings, its table and its outcomes, no more often than need be.
//!
//! All the nodes nearly always have the same [`Body`], and what they sign is only its root. So each validator and relay
//! is sent the body by its [bearers](borne_by), before anything is signed. A table that takes more packets after that is
//! followed by its [`Changes`]. Receipts and votes then come **bare**, and a [`Shelf`] makes them whole again.
//!
//! If a bare one names a body that has not come, its signer is asked: for the changes to a table that has, and failing
//! that for the whole. So bearers that are dead, hostile or of another mind cost a short wait, and nothing else.
//! Validators ask a node that is late before it has signed, so that the seal waits for no round trip.
//!
//! Nodes and relays therefore hold the bodies of a block before it is final, and are sent it [abridged](crate::Abridged).

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use qm_market::Slot;
use qm_primitives::{ClockStep, Digest, NodeId, NodeSet, SMALL_CREW, Time, Word, Words};

use crate::{Action, Changes, FullReceipt, Message, PacketTable, Peer, Rate, SlotResult, Venue};

/// How long a body may trail the first signature on it, before that signer is asked.
const PATIENCE: Duration = Duration::from_millis(25);
/// How long each signer has to answer, before the next is asked.
const TURN: Duration = Duration::from_millis(50);
/// A node that has not signed this long after the first table is waiting for late packets. Tables then often differ.
const LATE: Duration = Duration::from_millis(50);
/// How many bodies, and how many bare messages, are kept of each node: two slots' worth.
const KEPT: usize = 4;
/// A few bytes of changes cost the hashing of a table. So each node's are charged as tables.
const CHANGED_TABLES: Rate = Rate::new(25, Duration::from_secs(1));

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

/// How many nodes send one thing to each validator, and to each relay. There are two where a trader would wait for a second.
#[derive(Clone, Copy, Debug)]
pub struct Bearers {
    validator: usize,
    relay: usize,
}

impl Bearers {
    /// A relay needs it only to show that packets were placed.
    pub const OF_TABLE: Self = Self { validator: 2, relay: 1 };
    /// They come a second or two after the outcomes in any case.
    pub const OF_FINGERPRINTS: Self = Self { validator: 0, relay: 1 };

    /// A triple's verdict waits for its proof, so relays have time to ask.
    pub fn of_outcomes(crew: NodeSet) -> Self {
        Self { validator: 2, relay: if crew.len() > SMALL_CREW { 2 } else { 1 } }
    }
}

/// The `listeners` that `node` sends to, of those `among` which the work is shared. The shares move on with each slot, so a
/// slow node is not always the same listener's.
pub fn borne_by(
    node: NodeId,
    among: NodeSet,
    slot: Slot,
    bearers: Bearers,
    listeners: impl Iterator<Item = Peer>,
) -> Vec<Peer> {
    let nodes = Vec::from_iter(among.iter());
    let mut turns = nodes.iter().cycle().skip((slot.0 % nodes.len().max(1) as u64) as usize);
    let is_its_turn = |listener: &Peer| {
        let copies = if matches!(listener, Peer::Relay(_)) { bearers.relay } else { bearers.validator };
        turns.by_ref().take(copies).filter(|&&bearer| bearer == node).count() > 0
    };
    listeners.filter(is_its_turn).collect()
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
pub struct Shelf {
    needs: Needs,
    /// Each node has its own, so none can push out another's.
    rooms: BTreeMap<NodeId, Room>,
    /// The slot of the last table, and when to ask those who have yet to sign for it.
    late_at: Option<(Slot, Option<Time>)>,
}

struct Needs {
    /// How fast a whole body is given time to come, in megabytes a second. Its bearer is sending others too, and asking for one
    /// that is on its way would only have a single node send them all again.
    slowest: u64,
    /// How many must have named a body before it is of any use.
    signers: usize,
    /// Whether a run may be waiting for it to have every node's table.
    seals: bool,
}

struct Room {
    bodies: VecDeque<Held>,
    waiting: VecDeque<Waiting>,
    /// The slot of its last receipt, which comes after all that it bears of that slot's table.
    signed: Option<Slot>,
    changes: Rate,
}

struct Held {
    slot: Slot,
    /// As it was found to be.
    root: Digest,
    body: Body,
}

struct Waiting {
    bare: Message,
    slot: Slot,
    root: Digest,
    /// When its signer's turn begins, once enough have signed.
    turn: Option<Time>,
    /// How long the whole body may take.
    travel: Duration,
    asked: Asked,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Asked {
    Not,
    ForChanges,
    /// They made another table, or none.
    InVain,
    ForWhole,
}

/// A validator's.
impl Default for Shelf {
    fn default() -> Self {
        Self { needs: Needs { slowest: 50, signers: 1, seals: true }, rooms: BTreeMap::new(), late_at: None }
    }
}

impl Shelf {
    /// A relay's, which shows clients only what three nodes agree on, and can wait until about the time of the block.
    pub fn of_relay() -> Self {
        Self { needs: Needs { slowest: 12, signers: SMALL_CREW, seals: false }, ..Self::default() }
    }

    /// Takes any message from a node, and gives those that are now whole, with their senders. No signature is checked.
    pub fn take(&mut self, now: Time, venue: &Venue, from: NodeId, message: Message) -> Vec<(NodeId, Message)> {
        if let Message::BareReceipt(receipt) | Message::Receipt(FullReceipt { receipt, .. }) = &message {
            self.room(from).signed = Some(receipt.body.slot);
        }
        if let Message::Body(slot, Body::Table(_)) = message
            && self.needs.seals
            && self.late_at.is_none_or(|(last, _)| last != slot)
        {
            self.late_at = Some((slot, Some(now + LATE)));
        }
        let (slot, body, whole) = match message {
            Message::BareReceipt(ref receipt) => {
                let bytes = venue.table_layout().paging().total_bytes;
                return self.take_bare(now, from, (receipt.body.slot, receipt.body.root, bytes), message);
            }
            Message::Vote(ref vote) if vote.outcomes.is_empty() => {
                let bytes = size_of::<Word>() * venue.matching.outcomes_len();
                return self.take_bare(now, from, (vote.claim.slot, vote.claim.outcomes, bytes), message);
            }
            Message::Changes(slot, changes) => return self.take_changes(now, venue, from, slot, &changes),
            Message::Body(slot, body) => (slot, body, None),
            Message::Receipt(ref it) => (it.receipt.body.slot, Body::Table(it.table.clone()), Some((from, message))),
            Message::Vote(ref vote) => (vote.claim.slot, Body::Outcomes(vote.outcomes.clone()), Some((from, message))),
            _ => return vec![(from, message)],
        };
        whole.into_iter().chain(self.take_body(venue, from, slot, body)).collect()
    }

    /// The body with this root.
    pub fn get(&self, root: &Digest) -> Option<Body> {
        self.held().find(|held| held.root == *root).map(|held| held.body.clone())
    }

    /// Takes [`Event::ClockSet`](crate::Event::ClockSet).
    pub fn clock_set(&mut self, step: ClockStep) {
        for room in self.rooms.values_mut() {
            step.shift(room.waiting.iter_mut().flat_map(|waiting| &mut waiting.turn));
            room.changes.clock_set(step);
        }
        step.shift(self.late_at.iter_mut().flat_map(|(_, at)| at));
    }

    /// When it next wants to [`ask`](Self::ask).
    pub fn wake_at(&self) -> Option<Time> {
        let asks = self.rooms.values().flat_map(|room| &room.waiting).filter_map(|waiting| self.ask_at(waiting));
        asks.chain(self.late_at.and_then(|(_, at)| at)).min()
    }

    /// Asks for the bodies that are overdue.
    pub fn ask<N>(&mut self, now: Time, out: &mut Vec<Action<N>>) {
        if let Some((slot, at)) = &mut self.late_at
            && at.take_if(|at| *at <= now).is_some()
        {
            let slot = *slot;
            let is_late = |node: &NodeId| self.rooms.get(node).is_none_or(|room| room.signed != Some(slot));
            let late = Vec::from_iter(NodeId::all().filter(is_late).map(Peer::Node));
            let base = self.table_of(slot).filter(|_| !late.is_empty());
            out.extend(base.map(|base| Action::Send(late, Message::ChangesWanted(slot, base.outline()))));
        }
        while let Some((node, at)) = self.next_due(now) {
            let waiting = &self.rooms[&node].waiting[at];
            let (asked, request) = match self.base_for(waiting).filter(|_| waiting.asked == Asked::Not) {
                Some(base) => (Asked::ForChanges, Message::ChangesWanted(waiting.slot, base.outline())),
                None => (Asked::ForWhole, Message::Wanted(waiting.root)),
            };
            self.room(node).waiting[at].asked = asked;
            out.push(Action::Send(vec![Peer::Node(node)], request));
        }
    }

    fn next_due(&self, now: Time) -> Option<(NodeId, usize)> {
        let is_due = |waiting| self.ask_at(waiting).is_some_and(|at| at <= now);
        self.rooms.iter().find_map(|(&node, room)| Some((node, room.waiting.iter().position(is_due)?)))
    }

    fn ask_at(&self, waiting: &Waiting) -> Option<Time> {
        let may_send_more = |room: &Room| room.signed != Some(waiting.slot) && room.table_of(waiting.slot).is_some();
        match waiting.asked {
            Asked::Not if self.base_for(waiting).is_none() => Some(waiting.turn? + PATIENCE + waiting.travel),
            Asked::Not if self.rooms.values().any(may_send_more) => Some(waiting.turn? + PATIENCE),
            Asked::Not | Asked::InVain => waiting.turn,
            Asked::ForChanges | Asked::ForWhole => None,
        }
    }

    /// A table of the slot, if it is a receipt that waits.
    fn base_for(&self, waiting: &Waiting) -> Option<&PacketTable> {
        let is_receipt = matches!(waiting.bare, Message::BareReceipt(_));
        self.table_of(waiting.slot).filter(|_| is_receipt)
    }

    fn table_of(&self, slot: Slot) -> Option<&PacketTable> {
        self.rooms.values().find_map(|room| room.table_of(slot))
    }

    fn held(&self) -> impl Iterator<Item = &Held> {
        self.rooms.values().flat_map(|room| &room.bodies)
    }

    fn room(&mut self, node: NodeId) -> &mut Room {
        let (bodies, waiting, signed) = Default::default();
        self.rooms.entry(node).or_insert(Room { bodies, waiting, signed, changes: CHANGED_TABLES })
    }

    fn take_bare(
        &mut self,
        now: Time,
        from: NodeId,
        (slot, root, bytes): (Slot, Digest, usize),
        bare: Message,
    ) -> Vec<(NodeId, Message)> {
        if let Some(body) = self.get(&root) {
            return Vec::from_iter(make_whole(bare, body).map(|whole| (from, whole)));
        }
        let travel = Duration::from_micros(bytes as u64 / self.needs.slowest);
        keep(&mut self.room(from).waiting, Waiting { bare, slot, root, turn: None, travel, asked: Asked::Not });
        let signers = self.rooms.values_mut().filter_map(|room| room.waiting.iter_mut().find(|it| it.root == root));
        let (earlier, new): (Vec<_>, Vec<_>) = signers.partition(|waiting| waiting.turn.is_some());
        if earlier.len() + new.len() >= self.needs.signers {
            for (waiting, place) in new.into_iter().zip(earlier.len() as u32..) {
                waiting.turn = Some(now + TURN * place);
            }
        }
        Vec::new()
    }

    fn take_changes(
        &mut self,
        now: Time,
        venue: &Venue,
        from: NodeId,
        slot: Slot,
        changes: &Changes,
    ) -> Vec<(NodeId, Message)> {
        let (base, room) = (self.get(&changes.base), self.room(from));
        // If they are the right answer, these wait no longer.
        for waiting in room.waiting.iter_mut().filter(|it| it.slot == slot && it.asked == Asked::ForChanges) {
            waiting.asked = Asked::InVain;
        }
        let Some(Body::Table(base)) = base.filter(|_| room.changes.paid_at() <= now) else { return Vec::new() };
        room.changes.charge(now, base.layout().paging().total_bytes);
        base.changed(changes).map_or_else(Vec::new, |it| self.take_body(venue, from, slot, Body::Table(it.into())))
    }

    fn take_body(&mut self, venue: &Venue, from: NodeId, slot: Slot, body: Body) -> Vec<(NodeId, Message)> {
        let twin = self.held().find(|held| held.body == body).map(|held| (held.root, held.body.clone()));
        let Some((root, body)) = twin.or_else(|| Some((body.root(venue)?, body))) else { return Vec::new() };
        let mut whole = Vec::new();
        for (&node, room) in &mut self.rooms {
            let (served, rest) = room.waiting.drain(..).partition::<VecDeque<_>, _>(|waiting| waiting.root == root);
            room.waiting = rest;
            whole.extend(served.into_iter().filter_map(|it| Some((node, make_whole(it.bare, body.clone())?))));
        }
        keep(&mut self.room(from).bodies, Held { slot, root, body });
        whole
    }
}

impl Room {
    /// The latest.
    fn table_of(&self, slot: Slot) -> Option<&PacketTable> {
        self.bodies.iter().rev().find_map(|held| match &held.body {
            Body::Table(table) if held.slot == slot => Some(&**table),
            _ => None,
        })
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
