use std::time::Duration;

use qm_market::{Account, MakerId, Slot, TraderId};
use qm_primitives::MODULUS;
use qm_protocol::{Epoch, Event, Message, Packet, PacketBatch, PacketWords, Peer, QuotePacket, RelayId, Roll, Tag};

use crate::bench::{Bench, seat};

type Entry = (TraderId, qm_protocol::TraderRows, Tag);

/// A packet that `trader` has tagged for `slot`.
pub fn tagged(bench: &Bench, slot: u64, trader: u32, words: PacketWords) -> Entry {
    let (venue, id) = (&bench.stage.venue, TraderId(trader));
    let node = &venue.genesis.nodes[seat().index()].exchange;
    let key = bench.stage.keyring.trader(trader as _).exchange.mac_key(&venue.id, node).unwrap();
    let words = [words, [0; 3], [5; 3]];
    (id, words, key.tag(&Packet::tagged(Epoch(0), Slot(slot).into(), id, words)))
}

pub fn forward(bench: &mut Bench, slot: u64, packets: Vec<Entry>) {
    let batch = PacketBatch { slot: Slot(slot), point: 0, packets, quotes: Vec::new() };
    bench.give(Event::Message(Peer::Relay(RelayId(0)), Message::Packets(batch)));
}

fn listed(bench: &Bench, slot: u64) -> Vec<(u32, PacketWords)> {
    bench.receipt(Slot(slot)).unwrap().table.packets().map(|(trader, words)| (trader.0, words)).collect()
}

#[test]
fn a_receipt_lists_each_traders_first_good_packet_and_nothing_else() {
    let mut bench = Bench::idle();
    bench.run_to(bench.close(2) - Duration::from_millis(300));
    let forged = (TraderId(0), [[9, 9, 9], [0; 3], [5; 3]], tagged(&bench, 2, 1, [9, 9, 9]).2);
    let with_another_word = (TraderId(0), [[8, 8, 8], [0; 3], [6; 3]], tagged(&bench, 2, 0, [8, 8, 8]).2);
    let packets = vec![
        forged,
        with_another_word,
        tagged(&bench, 2, 0, [1, 2, 3]),
        tagged(&bench, 2, 0, [4, 5, 6]),
        // Replayed from an earlier slot, not a word, not admitted, and beyond the venue's capacity.
        tagged(&bench, 1, 1, [1, 1, 1]),
        tagged(&bench, 2, 2, [MODULUS, 0, 0]),
        tagged(&bench, 2, 7, [1, 1, 1]),
        tagged(&bench, 2, u32::MAX, [1, 1, 1]),
        tagged(&bench, 2, 3, [7, 8, 9]),
    ];
    forward(&mut bench, 2, packets);
    bench.run(1000);
    assert_eq!(listed(&bench, 2), [(0, [1, 2, 3]), (3, [7, 8, 9])]);
}

/// Trader 1 was not in the last table, and only relay 1 names it. Trader 0 was, and nobody need name it.
#[test]
fn a_node_signs_early_only_once_it_has_every_relays_roll_and_everybody_on_those_and_in_its_last_table() {
    #[derive(Clone, Copy)]
    enum Comes {
        Roll(u16, &'static [u32]),
        Packet(u32),
    }
    let (first, second) = (Comes::Roll(0, &[]), Comes::Roll(1, &[1]));
    let ([old, new], unsaid) = ([0, 1].map(Comes::Packet), Comes::Roll(1, &[]));
    for order in [[old, first, second, unsaid, new], [new, old, first, first, second], [first, second, new, new, old]] {
        let mut bench = Bench::idle();
        bench.run_to(bench.close(1) - Duration::from_millis(300));
        for relay in 0..2 {
            let packets = vec![tagged(&bench, 1, 0, [1, 2, 3])];
            let batch = PacketBatch { slot: Slot(1), point: 0, packets, quotes: Vec::new() };
            bench.give(Event::Message(Peer::Relay(RelayId(relay)), Message::Packets(batch)));
        }
        bench.run_to(bench.close(2) - Duration::from_millis(100));
        for comes in order {
            assert!(bench.receipt(Slot(2)).is_none());
            match comes {
                Comes::Roll(relay, traders) => {
                    let accounts = traders.iter().map(|&trader| Account::Trader(TraderId(trader)));
                    let roll = Message::Roll(Slot(2), Roll::new(bench.stage.venue.table_layout(), accounts));
                    bench.give(Event::Message(Peer::Relay(RelayId(relay)), roll));
                }
                Comes::Packet(trader) => {
                    let packet = tagged(&bench, 2, trader, [1, 2, 3]);
                    forward(&mut bench, 2, vec![packet]);
                }
            }
            bench.wake();
        }
        assert_eq!(listed(&bench, 2), [(0, [1, 2, 3]), (1, [1, 2, 3])]);
    }
}

/// A run would read any other as a random order.
#[test]
fn a_receipt_for_a_slot_with_a_spare_sheet_lists_only_packets_under_that_pad() {
    for is_sent_more in [false, true] {
        let mut bench = Bench::idle();
        bench.stage.cut_off = qm_ledger::testing::nodes(0..3);
        bench.run_to(bench.close(8) - Duration::from_millis(300));
        // This node has yet to read of the spare when the first packet comes.
        (bench.is_paused, bench.stage.senders) = (true, 6);
        while !bench.stage.ledger.pad_of(bench.stage.ledger.next_seal()).is_spare() {
            assert!(bench.stage.now < bench.close(12), "no spare is drawn");
            bench.step();
        }
        let (Slot(slot), ledger) = (bench.stage.ledger.next_seal(), &bench.stage.ledger);
        let [early, stale, right] = [(slot, 0), (slot, 1), (ledger.pad_of(Slot(slot)).0, 2)]
            .map(|(pad, trader)| tagged(&bench, pad, trader, [1, 2, 3]));
        forward(&mut bench, slot, vec![early]);
        bench.is_paused = false;
        bench.run(300);
        if is_sent_more {
            forward(&mut bench, slot, vec![stale, right]);
        }
        bench.run(1000);
        assert_eq!(listed(&bench, slot), Vec::from_iter(is_sent_more.then_some((2, [1, 2, 3]))));
    }
}

#[test]
fn a_receipt_lists_each_makers_first_whole_packet_with_a_good_tag() {
    let mut bench = Bench::idle();
    bench.run_to(bench.close(2) - Duration::from_millis(300));
    let venue = bench.stage.venue.clone();
    let rows = usize::from(venue.table_layout().maker_rows);
    let tagged = |signer: usize, slot: u64, maker: u16, word: u32, rows: usize| {
        let key = bench
            .stage
            .keyring
            .maker(signer)
            .exchange
            .mac_key(&venue.id, &venue.genesis.nodes[seat().index()].exchange);
        let words = vec![[word; 3]; rows];
        let tag = key.unwrap().tag(&QuotePacket::tagged(Epoch(0), Slot(slot).into(), MakerId(maker), &words));
        (MakerId(maker), words.into(), tag)
    };
    let quotes = vec![
        // By another maker, replayed from an earlier slot, and a row short.
        tagged(1, 2, 0, 1, rows),
        tagged(0, 1, 0, 2, rows),
        tagged(0, 2, 0, 3, rows - 1),
        tagged(0, 2, 0, 4, rows),
        tagged(0, 2, 0, 5, rows),
        tagged(1, 2, 1, MODULUS, rows),
        tagged(1, 2, u16::MAX, 6, rows),
    ];
    let batch = PacketBatch { slot: Slot(2), point: 0, packets: Vec::new(), quotes };
    bench.give(Event::Message(Peer::Relay(RelayId(0)), Message::Packets(batch)));
    bench.run(1000);
    let table = bench.receipt(Slot(2)).unwrap().table.clone();
    assert_eq!([0, 1].map(|maker| table.quotes(MakerId(maker))), [Some(vec![[4; 3]; rows - 1]), None]);
}

#[test]
fn a_packet_that_is_late_or_far_too_early_is_in_no_receipt() {
    let mut bench = Bench::idle();
    bench.run_to(bench.close(2));
    for slot in [2, 6] {
        let packet = tagged(&bench, slot, 0, [1, 2, 3]);
        forward(&mut bench, slot, vec![packet]);
    }
    bench.run(5000);
    assert!((2..=6).all(|slot| listed(&bench, slot).is_empty()));
}

#[test]
fn a_packet_that_comes_after_the_table_was_sent_ahead_is_still_signed_for() {
    let mut bench = Bench::idle();
    bench.run_to(bench.close(2) - Duration::from_millis(300));
    bench.stage.now = bench.close(2) - Duration::from_millis(20);
    bench.wake();
    let packet = tagged(&bench, 2, 0, [1, 2, 3]);
    forward(&mut bench, 2, vec![packet]);
    bench.run(500);
    assert_eq!(listed(&bench, 2), [(0, [1, 2, 3])]);
}

#[test]
fn a_listener_that_lacks_the_table_is_sent_the_whole_receipt_once() {
    let mut bench = Bench::idle();
    bench.run_to(bench.close(2));
    bench.wake();
    let (full, before) = (bench.receipt(Slot(2)).unwrap(), bench.sent.len());
    for _ in 0..3 {
        bench.give(Event::Message(Peer::Relay(RelayId(0)), Message::Wanted(full.receipt.body.root)));
    }
    assert_eq!(Vec::from_iter(bench.sent[before..].iter().map(|it| &it.1)), [&Message::Receipt(full)]);
}

#[test]
fn a_listener_that_holds_another_table_is_sent_the_changes_twice_at_most_and_then_the_whole_once() {
    let mut bench = Bench::idle();
    bench.run_to(bench.close(2) - Duration::from_millis(300));
    let packet = tagged(&bench, 2, 0, [1, 2, 3]);
    forward(&mut bench, 2, vec![packet]);
    bench.run_to(bench.close(2));
    bench.wake();
    let (full, before) = (bench.receipt(Slot(2)).unwrap(), bench.sent.len());
    let (root, base) = (full.receipt.body.root, qm_protocol::PacketTable::new(full.table.layout()).outline());
    for request in [Message::ChangesWanted(Slot(2), base.clone()), Message::Wanted(root)] {
        (0..5).for_each(|_| bench.give(Event::Message(Peer::Relay(RelayId(0)), request.clone())));
        assert_eq!(bench.sent.len(), before + 3);
    }
    let changes = Message::Changes(Slot(2), full.table.changes_from(&base).unwrap());
    assert_eq!(
        Vec::from_iter(bench.sent[before..].iter().map(|it| &it.1)),
        [&changes, &changes, &Message::Receipt(full)]
    );
}

/// Sixteen relays send 1,600 batches a second in overtime, and a pass takes a millisecond.
#[test]
fn no_batch_of_overtime_costs_a_pass_but_the_one_that_ends_the_table() {
    let mut bench = Bench::idle();
    let in_overtime = |bench: &mut Bench, traders: &[u32]| {
        let packets = traders.iter().map(|&trader| tagged(bench, 2, trader, [1, 2, 3])).collect();
        let batch = PacketBatch { slot: Slot(2), point: PacketBatch::OVERTIME, packets, quotes: Vec::new() };
        bench.give(Event::Message(Peer::Relay(RelayId(0)), Message::Packets(batch)));
    };
    bench.run_to(bench.close(1) - Duration::from_millis(300));
    let packets = Vec::from_iter((0..3).map(|trader| tagged(&bench, 1, trader, [1, 2, 3])));
    forward(&mut bench, 1, packets);
    bench.run_to(bench.close(2) - Duration::from_millis(100));

    // A pass would now send the table ahead.
    bench.stage.now = bench.close(2) - Duration::from_millis(20);
    let sent = bench.sent.len();
    in_overtime(&mut bench, &[0]);
    assert_eq!(bench.sent.len(), sent);
    bench.wake();
    in_overtime(&mut bench, &[1]);
    assert!(!bench.is_due() && bench.receipt(Slot(2)).is_none());
    in_overtime(&mut bench, &[2]);
    bench.wake();
    assert_eq!(listed(&bench, 2).len(), 3);
}
