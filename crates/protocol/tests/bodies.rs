//! What a validator or a relay is sent of a slot's tables, at full size, when they differ and when a node lies.

#![cfg(test)]

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use qm_market::{Limits, MakerId, Slot, TraderId};
use qm_matching::Shape;
use qm_primitives::{Digest, NodeId, NodeSet, SigningKey, Time, encode};
use qm_proof::Params;
use qm_protocol::*;

const SLOT: Slot = Slot(4);
const TRADERS: u32 = 40_000;
const START: Time = Time(10_000_000);

fn venue() -> Venue {
    let (limits, shape) = (Limits { assets: 32, ..Limits::default() }, Shape::for_peak(40_000, 120, 32, 500).unwrap());
    Venue::new(Blueprint::new(limits, shape, Params::toy()).found(&Keyring::new(&[1; 32]))).unwrap()
}

fn node(seat: usize) -> NodeId {
    NodeId::new(seat).unwrap()
}

/// Everybody's packet has this `word`. Makers are late with the traders of their numbers.
fn table(layout: TableLayout, word: u32, late: Range<u32>) -> Arc<PacketTable> {
    let mut table = PacketTable::new(layout);
    for id in (0..TRADERS).filter(|id| !late.contains(id)) {
        assert!(table.insert(TraderId(id), [[id, word, 1], [word, 0, 0], [id; 3]]));
        table.insert_quotes(MakerId(id as u16), &vec![[id, word, 2]; layout.maker_rows.into()]);
    }
    table.into()
}

fn receipt(seat: usize, table: &Arc<PacketTable>) -> FullReceipt {
    FullReceipt::sign(&Digest::default(), &SigningKey::from_seed(&[0; 32]), Epoch(0), SLOT, node(seat), table.clone())
}

fn changes(from: &PacketTable, to: &PacketTable) -> Message {
    Message::Changes(SLOT, to.changes_from(&from.outline()).unwrap())
}

struct Listener {
    venue: Venue,
    shelf: Shelf,
    now: Time,
    signers: Vec<Peer>,
}

impl Listener {
    fn new() -> Self {
        Self { venue: venue(), shelf: Shelf::default(), now: START, signers: Vec::new() }
    }

    fn table(&self, late: Range<u32>) -> Arc<PacketTable> {
        table(self.venue.table_layout(), 0, late)
    }

    /// The messages that are whole after this one.
    fn hear(&mut self, seat: usize, message: Message) -> Vec<Message> {
        self.shelf.take(self.now, &self.venue, node(seat), message).into_iter().map(|(_, whole)| whole).collect()
    }

    fn hear_table(&mut self, seat: usize, table: &Arc<PacketTable>) -> Vec<Message> {
        self.hear(seat, Message::Body(SLOT, Body::Table(table.clone())))
    }

    fn hear_receipt(&mut self, seat: usize, table: &Arc<PacketTable>) -> Vec<Message> {
        self.signers.push(Peer::Node(node(seat)));
        self.hear(seat, Message::BareReceipt(receipt(seat, table).receipt))
    }

    /// Waits until it has asked something.
    fn next_requests(&mut self) -> Option<Vec<Action<()>>> {
        let mut out = Vec::new();
        while out.is_empty() {
            self.now = self.shelf.wake_at()?.max(self.now);
            self.shelf.ask(self.now, &mut out);
        }
        Some(out)
    }

    /// Waits until it asks a signer, and gives the milliseconds since the start, whom it asks, and what.
    fn next_request(&mut self) -> Option<(u128, usize, Message)> {
        let mut out = Vec::new();
        while out.is_empty() {
            out = self.next_requests()?;
            out.retain(|it| matches!(it, Action::Send(to, _) if to.iter().all(|to| self.signers.contains(to))));
        }
        let [Action::Send(to, request)] = &out[..] else { panic!("it asked {} nodes", out.len()) };
        let [Peer::Node(to)] = to[..] else { panic!("it asked {to:?}") };
        Some((self.now.since(START).as_millis(), to.index(), request.clone()))
    }
}

#[test]
fn a_table_that_took_late_packets_costs_only_those_and_a_bit_for_each_account() {
    let mut listener = Listener::new();
    let (ahead, last) = (listener.table(1000..1100), listener.table(0..0));
    let sent = changes(&ahead, &last);
    assert!(encode(&last).len() > 1_400_000 && encode(&sent).len() < 100 * 36 + 5100);
    listener.hear_table(0, &ahead);
    assert_eq!(listener.hear_receipt(1, &last), []);
    assert_eq!(listener.hear(0, sent), [Message::Receipt(receipt(1, &last))]);
    assert_eq!(listener.hear_receipt(0, &last), [Message::Receipt(receipt(0, &last))]);
    assert_eq!(listener.next_request(), None);
}

#[test]
fn changes_are_as_long_whatever_the_packets_say_and_give_way_to_the_whole_if_most_were_late() {
    let layout = venue().table_layout();
    let length = |word| encode(&changes(&table(layout, 0, 100..3000), &table(layout, word, 50..150))).len();
    assert_eq!(length(0), length(7));
    assert_eq!(table(layout, 0, 0..0).changes_from(&table(layout, 0, 0..TRADERS - 1000).outline()), None);
}

#[test]
fn a_signer_of_another_table_is_asked_for_the_changes_as_soon_as_the_bearers_have_signed() {
    let mut listener = Listener::new();
    let (bearers, other) = (listener.table(100..3000), listener.table(50..150));
    listener.hear_table(0, &bearers);
    listener.hear_receipt(1, &other);
    assert!(listener.shelf.wake_at() > Some(START), "its bearer may have more");
    listener.hear_receipt(0, &bearers);
    assert_eq!(listener.next_request(), Some((0, 1, Message::ChangesWanted(SLOT, bearers.outline()))));
    assert_eq!(listener.hear(1, changes(&bearers, &other)), [Message::Receipt(receipt(1, &other))]);
    assert_eq!(listener.next_request(), None);
}

#[test]
fn a_bearer_that_sends_false_packets_costs_two_round_trips_and_spoils_no_receipt() {
    let mut listener = Listener::new();
    let (false_one, true_one) = (table(listener.venue.table_layout(), 1, 0..9), listener.table(0..0));
    listener.hear_table(0, &false_one);
    listener.hear_receipt(1, &true_one);
    assert_eq!(listener.next_request(), Some((25, 1, Message::ChangesWanted(SLOT, false_one.outline()))));
    assert_eq!(listener.hear(1, changes(&false_one, &true_one)), []);
    assert_eq!(listener.next_request(), Some((25, 1, Message::Wanted(true_one.root()))));
    let whole = Message::Receipt(receipt(1, &true_one));
    assert!(listener.hear(1, whole.clone()).iter().all(|it| *it == whole));
    assert_eq!((listener.shelf.get(&true_one.root()), listener.next_request()), (Some(Body::Table(true_one)), None));
}

#[test]
fn a_signer_that_answers_with_nonsense_or_not_at_all_is_followed_by_the_next() {
    let mut listener = Listener::new();
    let (base, signed) = (listener.table(0..200), listener.table(0..0));
    let true_ones = signed.changes_from(&base.outline()).unwrap();
    let nonsense = [
        Changes { base: Digest::default(), ..true_ones.clone() },
        Changes { rows: true_ones.rows[1..].to_vec(), ..true_ones.clone() },
        Changes { rows: [&true_ones.rows[..], &[[0; 3]]].concat(), ..true_ones.clone() },
        Changes { rows: vec![[u32::MAX; 3]; true_ones.rows.len()], ..true_ones.clone() },
    ];
    listener.hear_table(6, &base);
    (0..6).for_each(|seat| assert_eq!(listener.hear_receipt(seat, &signed), []));
    for (seat, answer) in nonsense.into_iter().enumerate() {
        assert!(matches!(listener.next_request(), Some((_, to, Message::ChangesWanted(..))) if to == seat));
        assert_eq!(listener.hear(seat, Message::Changes(SLOT, answer)), []);
        assert!(matches!(listener.next_request(), Some((_, to, Message::Wanted(_))) if to == seat));
    }
    assert!(matches!(listener.next_request(), Some((225, 4, _))));
    assert!(matches!(listener.next_request(), Some((275, 5, _))));
    assert_eq!(listener.hear(5, Message::Changes(SLOT, true_ones)).len(), 6);
}

#[test]
fn a_node_that_floods_a_listener_with_changes_has_few_tables_built_and_holds_up_no_other() {
    let mut listener = Listener::new();
    let base = listener.table(0..TRADERS / 2);
    listener.hear_table(0, &base);
    let mut is_built = |seat, trader, after| {
        let mut table = PacketTable::clone(&base);
        table.insert(TraderId(trader), [[0; 3]; 3]);
        listener.now = START + after;
        listener.hear(seat, changes(&base, &table));
        listener.shelf.get(&table.root()).is_some()
    };
    assert_eq!((0..40).filter(|&trader| is_built(1, trader, Duration::ZERO)).count(), 14);
    assert!(is_built(2, 50, Duration::ZERO) && is_built(1, 51, Duration::from_millis(100)));
}

#[test]
fn a_sealed_table_that_is_no_nodes_is_made_out_of_any_one_that_is_near_it() {
    let layout = venue().table_layout();
    let late = |seat| if seat == 6 { 0..TRADERS } else { 1000 + 20 * seat..1030 + 20 * seat };
    let receipts = Vec::from_iter((0..7).map(|seat| receipt(seat, &table(layout, 0, late(seat as u32)))));
    let seal = Seal::new(SLOT, layout, &receipts);
    assert!(receipts.iter().all(|full| full.table != seal.packets));
    let block = Block { time: START, transactions: vec![Transaction::Seal(seal)] };
    let pledge = Pledge::of(1, Digest::default(), &block).unwrap();
    assert_eq!(pledge.disputed.len(), 3 * 130, "the node that had no packet adds nothing");
    let restored = |pledge: &Pledge, full: &FullReceipt| {
        pledge.restore(|root| (*root == full.table.root()).then(|| Body::Table(full.table.clone())))
    };
    assert!(receipts[..6].iter().all(|full| restored(&pledge, full).as_deref() == Some(&block)));
    assert_eq!(restored(&pledge, &receipts[6]), None);
    for false_row in [(Row(0), None), (Row(u32::MAX), Some([0; 3])), (Row(1), Some([1; 3]))] {
        let disputed = [&pledge.disputed[..], &[false_row]].concat();
        assert_eq!(restored(&Pledge { disputed, ..pledge.clone() }, &receipts[0]), None);
    }
}

#[test]
fn every_listener_has_its_bearers_in_every_slot_and_no_node_has_over_its_share() {
    let validators = (0..4).map(|id| Peer::Validator(ValidatorId(id)));
    let listeners = validators.chain((0..16).map(|id| Peer::Relay(RelayId(id))));
    for (among, most) in [(NodeSet::ALL, 4), ([1, 4, 6].map(node).into_iter().collect(), 8)] {
        let share = |node, slot| borne_by(node, among, Slot(slot), Bearers::OF_TABLE, listeners.clone());
        for slot in (0..7).chain([u64::MAX]) {
            let shares = Vec::from_iter(NodeId::all().map(|node| share(node, slot)));
            assert!(shares.iter().all(|share| share.len() <= most));
            for listener in listeners.clone() {
                let copies = shares.iter().filter(|share| share.contains(&listener)).count();
                assert_eq!(copies, if matches!(listener, Peer::Relay(_)) { 1 } else { 2 });
            }
        }
        assert_ne!(share(node(1), 0), share(node(1), 1));
    }
}

#[test]
fn a_whole_table_is_asked_for_only_after_the_time_that_its_bearer_may_need() {
    for (shelf, ms) in [(Shelf::default(), 61), (Shelf::of_relay(), 175)] {
        let mut listener = Listener { shelf, ..Listener::new() };
        let table = listener.table(0..0);
        (3..6).for_each(|seat| _ = listener.hear_receipt(seat, &table));
        assert_eq!(listener.next_request(), Some((ms, 3, Message::Wanted(table.root()))));
    }
}

#[test]
fn a_relay_asks_only_for_a_table_that_three_have_signed_for_and_then_asks_each_of_those() {
    let mut relay = Listener { shelf: Shelf::of_relay(), ..Listener::new() };
    let (base, signed) = (relay.table(0..9), relay.table(0..0));
    relay.hear_table(0, &base);
    relay.hear_receipt(0, &base);
    [5, 5, 2, 2].into_iter().for_each(|seat| _ = relay.hear_receipt(seat, &signed));
    assert_eq!(relay.next_request(), None);
    relay.hear_receipt(4, &signed);
    let asked = std::iter::from_fn(|| relay.next_request()).map(|(ms, seat, _)| (ms, seat));
    assert_eq!(Vec::from_iter(asked), [(0, 2), (50, 4), (100, 5)]);
}

#[test]
fn a_validator_asks_those_that_are_late_before_they_sign_and_then_needs_no_round_trip() {
    let mut validator = Listener::new();
    let (base, signed) = (validator.table(0..900), validator.table(5..9));
    validator.hear_table(0, &base);
    (0..5).for_each(|seat| _ = validator.hear_receipt(seat, &base));
    let [Action::Send(to, request)] = &validator.next_requests().unwrap()[..] else { panic!("it asked twice") };
    assert_eq!(*to, [5, 6].map(|seat| Peer::Node(node(seat))));
    assert_eq!(*request, Message::ChangesWanted(SLOT, base.outline()));
    validator.hear(5, changes(&base, &signed));
    assert_eq!(validator.hear_receipt(5, &signed), [Message::Receipt(receipt(5, &signed))]);
    assert!(validator.next_requests().is_none());
}
