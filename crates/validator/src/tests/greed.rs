//! Followers that ask for all that they can, of a history whose worker is held.

use std::sync::Arc;
use std::time::Duration;

use qm_ledger::testing::{Stage, node};
use qm_market::{Asset, Price, Slot};
use qm_primitives::Time;
use qm_protocol::*;

use super::bench::MS;
use crate::archive::Errand;
use crate::history::History;
use crate::trail::Trail;
use crate::{ArchiveNote, Note, Out};

const MEGABYTE: usize = 1_000_000;
const START: Time = Time(1_000_000_000);

/// A history that stands at a checkpoint of 11 MB, and a block of 1.5 MB. Those are the sizes at 40,000 traders.
fn full_size() -> (History, Arc<Snapshot>, FinalBlock) {
    let mut stage = Stage::new(|_| {});
    stage.step();
    let mut block = stage.blocks[0].clone();
    let prices = References::fresh(Slot(0), vec![(Asset(0), Price(1)); 100]);
    let filler = Transaction::References(stage.keyring.price_source().identity.sign(&stage.venue.id, prices));
    let count = 3 * MEGABYTE / 2 / borsh::object_length(&filler).unwrap();
    block.block = Arc::new(Block { time: START, transactions: vec![filler; count] });
    let snapshot = Arc::new(Snapshot { certificate: block.certificate.clone(), state: vec![0; 11 * MEGABYTE].into() });
    let trail = Trail::new(Arc::new(MemoryDisk::default()));
    (History::new(1, Some(snapshot.clone()), trail, Duration::from_secs(1)), snapshot, block)
}

/// Whose reads have been given to the worker.
fn take_reads(out: &mut Out) -> Vec<Peer> {
    let reader = |action| match action {
        Action::Tell(_, Note::Archive(ArchiveNote(Errand::Read(peer, _) | Errand::Rewind(peer, _)))) => Some(peer),
        _ => None,
    };
    out.drain(..).filter_map(reader).collect()
}

#[test]
fn callers_that_ask_for_history_and_hang_up_put_one_read_before_a_write_and_pay_for_each() {
    let callers: [fn(u32) -> Peer; 2] = [|nth| Peer::Guest(nth.into()), |_| Peer::Node(node(0))];
    for (caller, most_reads) in callers.into_iter().zip([8, 29]) {
        let ((mut history, snapshot, _), mut out) = (full_size(), Vec::new());
        let mut call = |history: &mut History, nth: u32| {
            history.follow(START + 3 * MS * nth, caller(nth), 1);
            history.rewind(caller(nth), 1);
            history.advance(START + 3 * MS * nth, &mut out);
            history.forget(caller(nth));
            take_reads(&mut out)
        };
        let mut open = Vec::from_iter((0..1000).flat_map(|nth| call(&mut history, nth)));
        assert_eq!(open.len(), 1, "reads stand before the next write");

        // Now the worker takes no time, for three seconds.
        let mut reads = 0;
        for nth in 1000..2000 {
            for peer in open {
                let found = Errand::Instead(peer, 1, Some(snapshot.clone()));
                history.errand_done(START + 3 * MS * nth, found, &mut Vec::new());
            }
            open = call(&mut history, nth);
            reads += open.len();
        }
        assert!((5..=most_reads).contains(&reads), "{reads} checkpoints were read");
    }
}

#[test]
fn guests_at_the_tip_cannot_fill_the_link_nor_delay_an_archive_or_a_guest_that_was_there_first() {
    let ((mut history, _, mut block), mut out) = (full_size(), Vec::new());
    let favoured = [Peer::Archive(ArchiveId(0)), Peer::Guest(0)];
    (1..256).map(Peer::Guest).chain(favoured).for_each(|peer| history.follow(START, peer, 2));
    let mut bytes = 0;
    for millis in 0..4000 {
        let now = START + MS * millis;
        if millis % 1000 == 0 {
            block.certificate.header.height += 1;
            history.push(now, block.clone(), &mut out);
            let is_sent = |peer| out.iter().any(|action| matches!(action, Action::Send(to, _) if to.contains(peer)));
            assert!(favoured.iter().all(is_sent));
        }
        history.advance(now, &mut out);
        for action in out.drain(..) {
            if let Action::Send(to, message) = action {
                bytes += to.len() * borsh::object_length(&message).unwrap();
            }
        }
    }
    let rate = bytes / 4 / MEGABYTE;
    assert!((30..=37).contains(&rate), "{rate} MB were sent in each second");
}

#[test]
fn the_latest_certificate_is_shown_once_on_each_link() {
    let ((mut history, _, block), mut out) = (full_size(), Vec::new());
    history.push(START, block, &mut Vec::new());
    (0..1000).for_each(|nth| history.show_latest(Peer::Guest(nth % 2), &mut out));
    assert_eq!(out.len(), 2);
}
