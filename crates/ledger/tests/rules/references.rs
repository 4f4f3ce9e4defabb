use std::sync::Arc;

use qm_ledger::testing::Stage;
use qm_market::{Account, Asset, Direction, Holding, MakerId, Price, Slot, TraderId, Transfer};
use qm_primitives::{Digest, NodeId};
use qm_protocol::{Announced, Bulletin, FullReceipt, PacketTable, References, Row, Seal, Transaction};

use crate::*;

fn signed(stage: &Stage, from: u64, asset: u8, price: u32) -> Transaction {
    let references = References::fresh(Slot(from), vec![(Asset(asset), Price(price))]);
    Transaction::References(stage.keyring.price_source().identity.sign(&stage.venue.id, references))
}

fn post(stage: &mut Stage, from: u64, price: u32) {
    let references = signed(stage, from, 1, price);
    accept(stage, references);
}

/// Each slot's once, as what is repeated must be the same.
fn announced(stage: &Stage) -> Vec<(u64, Option<u32>, u32)> {
    let bulletins = stage.blocks.iter().flat_map(|block| &block.certificate.header.bulletins);
    let announced = bulletins.filter_map(|bulletin| match bulletin {
        Bulletin::References(Announced { slot, prices, ages, .. }) => {
            Some((slot.0, prices.get(Asset(1)).map(|it| it.0), ages[1]))
        }
        _ => None,
    });
    let mut seen = std::collections::BTreeSet::new();
    announced.filter(|&it| seen.insert(it)).collect()
}

#[test]
fn references_are_announced_once_two_seals_ahead_whatever_order_they_came_in_and_go_stale() {
    let mut stage = Stage::new(|it| it.terms.reference_life_slots = 2);
    post(&mut stage, 2, 700);
    post(&mut stage, 1, 500);
    let mut stage = stage.open();
    assert_eq!(announced(&stage), [(0, None, 0), (1, Some(500), 0)]);
    stage.slots(3);
    assert_eq!(announced(&stage)[2..], [(2, Some(700), 0), (3, Some(700), 1), (4, None, 0)]);
    assert!(is_obsolete(&stage, &signed(&stage, 2, 1, 900)), "an old price cannot be replayed");
}

#[test]
fn a_seal_that_is_half_a_slot_late_does_not_hold_up_the_references() {
    let mut stage = Stage::opened();
    let close = stage.ledger.schedule().unwrap().close(Slot(0));
    for (ms, slots) in [(450, 2), (550, 3), (1450, 3), (1550, 4)] {
        stage.now = close + std::time::Duration::from_millis(ms);
        stage.block(Vec::new());
        assert_eq!((stage.ledger.next_seal(), announced(&stage).len()), (Slot(0), slots));
    }
    stage.slots(5);
    assert_eq!(Vec::from_iter(announced(&stage).iter().map(|it| it.0)), Vec::from_iter(0..7));
}

#[test]
fn a_price_is_as_old_as_its_source_says_in_its_announcement_and_in_its_verdict() {
    let mut stage = Stage::new(|it| it.terms.reference_life_slots = 9);
    let prices = vec![(Asset(0), Price(5), u32::MAX), (Asset(1), Price(700), 7)];
    let signed = stage.keyring.price_source().identity.sign(&stage.venue.id, References { from: Slot(0), prices });
    accept(&mut stage, Transaction::References(signed));
    let mut stage = stage.open();
    stage.until(|ledger| ledger.next_verdict() > Slot(1));
    assert_eq!(announced(&stage)[..3], [(0, Some(700), 7), (1, Some(700), 8), (2, None, 0)]);
    let in_verdict = stage.ledger.slot(Slot(1)).unwrap().verdict.as_ref().unwrap().announced().unwrap();
    assert_eq!((in_verdict.prices.get(Asset(0)), in_verdict.ages[1]), (None, 8));
}

/// A trader sends no order without one of those, and so never without its slot's references.
#[test]
fn a_header_that_seals_or_ends_a_slot_has_the_references_of_the_slot_after_next_until_that_is_sealed() {
    let mut stage = Stage::opened();
    // Seals are late by nothing, by enough for the announcements to go ahead of them, and by an outage.
    for late_ms in [0, 1600, 0, 600_000, 0] {
        stage.now = stage.now + std::time::Duration::from_millis(late_ms);
        stage.block(Vec::new());
        stage.slots(3);
    }
    let (mut next_seal, mut checked) = (Slot(0), [0; 3]);
    for header in stage.blocks.iter().map(|block| &block.certificate.header) {
        let shown = header.bulletins.iter().filter_map(|bulletin| match bulletin {
            Bulletin::Sealed { slot, .. } => Some((0, *slot..slot.next())),
            Bulletin::Verdict(slot, _) => Some((1, *slot..slot.next())),
            Bulletin::Skipped(slots) => Some((2, slots.clone())),
            _ => None,
        });
        next_seal = shown.clone().map(|(_, slots)| slots.end).fold(next_seal, Slot::max);
        for (kind, slots) in shown {
            for slot in (slots.start.0 + 2).max(next_seal.0)..slots.end.0 + 2 {
                let announces = |it: &&Bulletin| matches!(it, Bulletin::References(it) if it.slot.0 == slot);
                assert_eq!(
                    header.bulletins.iter().filter(announces).count(),
                    1,
                    "slot {slot}, block {}",
                    header.height
                );
                checked[kind] += 1;
            }
        }
    }
    assert!(checked.iter().all(|&count| count > 1), "{checked:?}");
}

/// Otherwise a wrong reference could move the prices of quotes that have already been sent.
#[test]
fn a_slot_is_matched_on_what_was_announced_however_soon_a_new_price_comes() {
    let mut stage = Stage::new(|_| {});
    post(&mut stage, 0, 10_000);
    let mut stage = stage.open();
    post(&mut stage, 1, 100);
    stage.until(|ledger| ledger.next_verdict() > Slot(2));
    let matched = [0, 1, 2].map(|slot| {
        let record = stage.ledger.slot(Slot(slot)).unwrap();
        assert_eq!(record.attempt.as_ref().unwrap().references, record.references);
        record.verdict.as_ref().unwrap().references().unwrap().get(Asset(1)).unwrap().0
    });
    assert_eq!(matched, [10_000, 10_000, 100]);
}

#[test]
fn a_reference_must_be_the_price_sources_in_bounds_and_not_too_far_ahead() {
    let stage = Stage::new(|_| {});
    let Transaction::References(honest) = signed(&stage, 0, 1, 5) else { unreachable!() };
    let forged = stage.keyring.maker(0).identity.sign(&stage.venue.id, honest.body);
    assert!(is_invalid(&stage, &Transaction::References(forged)));
    for (asset, price) in [(2, 5), (1, 0), (1, 1 << 26)] {
        assert!(is_invalid(&stage, &signed(&stage, 0, asset, price)));
    }
    assert!(is_early(&stage, &signed(&stage, 65, 1, 5)) && stage.ledger.check(&signed(&stage, 64, 1, 5)).is_ok());
}

/// Seals slot 0 with a packet of maker 1's that lacks its first rows. Gives the checks' seed and the circuit's input.
fn attempt(word: u32, lacking: u32) -> (Digest, Vec<qm_primitives::Word>) {
    let mut stage = Stage::opened();
    let layout = stage.venue.table_layout();
    let receipt = |node: NodeId| {
        let FullReceipt { receipt, table } = stage.receipt(Slot(0), node);
        let (mut table, epoch) = (PacketTable::clone(&table), receipt.body.epoch);
        assert!(table.insert_quotes(MakerId(1), &vec![[word; 3]; layout.maker_rows.into()]));
        (0..lacking).for_each(|row| _ = table.set(Row(3 * layout.traders + u32::from(layout.maker_rows) + row), None));
        FullReceipt::sign(&stage.venue.id, &stage.operator(epoch, node).identity, epoch, Slot(0), node, Arc::new(table))
    };
    let seal = Seal::new(Slot(0), layout, &Vec::from_iter(NodeId::all().map(receipt)));
    accept(&mut stage, Transaction::Seal(seal));
    let attempt = stage.ledger.slot(Slot(0)).unwrap().attempt.clone().unwrap();
    let (sheet, packets) = (&stage.ledger.stock_item(attempt.sheet).unwrap().roots, attempt.packets.root());
    assert_eq!(
        attempt.check_seed,
        Digest::of("quillmark quote checks", &(stage.venue.id, Slot(0), packets, sheet.origin()))
    );
    let input = attempt.inputs(&stage.venue, Digest::default()).unwrap().packets;
    (attempt.check_seed, input[qm_matching::PACKET_WORDS * layout.traders as usize..].to_vec())
}

#[test]
fn a_makers_withdrawal_is_set_aside_by_the_result_before_its_own_if_quotes_may_be_withheld() {
    for is_quoted in [false, true] {
        let mut stage = Stage::opened();
        stage.quoting = is_quoted.then_some(MakerId(0));
        stage.slots(2);
        let (maker, trader) = (Account::Maker(MakerId(0)), Account::Trader(TraderId(0)));
        let (into, out) = (Direction::Deposit, Direction::Withdrawal);
        for (account, direction) in [(maker, out), (maker, into), (maker, out), (trader, out)] {
            let transfer = stage.transfer(Transfer { account, holding: Holding::Cash, amount: 5, direction });
            accept(&mut stage, transfer);
        }
        stage.until(|ledger| ledger.queued_transfers().is_empty());
        let attempts = stage.ledger.slots().filter_map(|record| record.attempt.as_ref());
        let numbers = |transfers: &[qm_ledger::Instructed]| Vec::from_iter(transfers.iter().map(|it| it.sequence));
        let steps = attempts.map(|it| [numbers(&it.set_aside), numbers(&it.transfers)]);
        let steps = Vec::from_iter(steps.filter(|step| step.iter().any(|numbers| !numbers.is_empty())));
        let expected: &[[&[u64]; 2]] = match is_quoted {
            false => &[[&[], &[0, 3]], [&[], &[1]], [&[], &[2]]],
            true => &[[&[0], &[3]], [&[], &[0]], [&[], &[1]], [&[2], &[]], [&[], &[2]]],
        };
        assert_eq!(steps, expected);
    }
}

#[test]
fn one_slot_below_the_floor_is_run_to_tell_the_makers_of_the_slot_before() {
    for has_maker in [false, true] {
        let mut stage = Stage::opened();
        let rows = vec![[1; 3]; stage.venue.table_layout().maker_rows.into()];
        let receipt = |node: NodeId| {
            let FullReceipt { receipt, table } = stage.receipt(Slot(0), node);
            let (mut table, epoch) = (PacketTable::clone(&table), receipt.body.epoch);
            assert!(!has_maker || table.insert_quotes(MakerId(1), &rows));
            let key = &stage.operator(epoch, node).identity;
            FullReceipt::sign(&stage.venue.id, key, epoch, Slot(0), node, Arc::new(table))
        };
        let seal = Seal::new(Slot(0), stage.venue.table_layout(), &Vec::from_iter(NodeId::all().map(receipt)));
        accept(&mut stage, Transaction::Seal(seal));
        stage.senders = 0;
        stage.until(|ledger| ledger.next_verdict() > Slot(5));
        assert_eq!(stage.ledger.hidden_state().slot, Some(Slot(has_maker.into())));
    }
}

#[test]
fn the_checks_seed_binds_a_makers_packet_and_only_a_whole_packet_is_read() {
    let [(seed, whole), (other_seed, _), (_, partial)] = [attempt(7, 0), attempt(8, 0), attempt(7, 1)];
    assert_ne!(seed, other_seed);
    let words = Stage::new(|_| {}).venue.matching.quote_packet_words();
    let sevens = |input: &[qm_primitives::Word]| {
        Vec::from_iter((0..input.len()).filter(|&at| input[at] == qm_primitives::Word::new(7)))
    };
    assert_eq!((sevens(&whole), sevens(&partial)), (Vec::from_iter(words..2 * words), Vec::new()));
}
