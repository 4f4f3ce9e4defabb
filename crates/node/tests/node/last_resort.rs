//! The last resort, where all the nodes have colluded.

use qm_ledger::testing::{Stage, node, nodes};
use qm_mpc::JobId;
use qm_node::{BalanceShare, BalancesError, FinalBalances};
use qm_primitives::{Digest, NODES, NodeSet, Word, encode};
use qm_proof::{MaskShare, Roots};
use qm_protocol::{Disk, Epoch, MemoryDisk, Task};

const CHEAT: usize = 5;

/// A seat's share of the masks of a tape's state. The cheat's would change a balance.
fn masks(stage: &Stage, tape: JobId, seat: usize) -> MaskShare {
    let mut share = MaskShare::new(&stage.venue.setting(), &stage.keys(Epoch(0), node(seat)).prss(tape));
    let mut masks = share.masks.to_vec();
    masks[0] += Word::new((seat == CHEAT).into());
    share.masks = masks.into();
    share
}

/// Each maker's commitment to those. There is no tag, as in format 1. A cheat could choose its blinder to fit one.
fn roots(stage: &Stage, tape: JobId, makers: NodeSet) -> Roots {
    let (origin, mut seats) = (Digest::default(), <[Vec<Digest>; NODES]>::default());
    for seat in makers.iter().map(|maker| maker.index()) {
        let root = masks(stage, tape, seat).root(&stage.venue.setting(), &Roots::placeholder(origin, makers));
        seats[seat] = vec![origin, root];
    }
    borsh::from_slice(&encode(&(origin, seats))).unwrap()
}

/// No result stands on that join, so nobody verifies its proof.
#[test]
fn a_node_that_joins_the_last_tape_with_a_false_commitment_cannot_change_the_final_balances() {
    let mut stage = Stage::new(|_| {});
    stage.until(|ledger| ledger.latest_epoch().keys.is_some());
    (stage.up, stage.roots) = (nodes(0..5), roots);
    stage = stage.open();
    stage.slots(2);
    stage.hold = |job| matches!(job.task, Task::Run(_));
    stage.until(|ledger| ledger.backlog() == 0);
    let (_, tape) = stage.ledger.hidden_state().tape.unwrap();
    stage.up = NodeSet::ALL;
    stage.until(|ledger| ledger.stock_item(tape).unwrap().makers() == NodeSet::ALL);

    let share = |seat| {
        let disk = MemoryDisk::default();
        disk.write("keys-0", &Stage::epoch_seed(Epoch(0), node(seat))).unwrap();
        let mut share = BalanceShare::new(&stage.ledger, &stage.keyring.node(seat), &disk).unwrap();
        share.masks = Some(masks(&stage, tape, seat));
        share
    };
    // The stage has no masked state, which is looked for once the masks are taken as true.
    let open = |seats: [usize; 3]| FinalBalances::from_shares(&stage.ledger, &seats.map(share), None).unwrap_err();
    assert!(matches!(open([0, 1, 6]), BalancesError::NoState), "an honest newcomer's share is turned down");
    assert!(matches!(open([0, 1, CHEAT]), BalancesError::WrongShares(_)), "the cheat's masks are taken as true");
}

/// The validators stop for good just after three of them have voted to finalise a seal. No copy of theirs has that block.
#[test]
fn a_node_does_not_hold_an_estate_to_a_block_that_was_only_pledged() {
    use qm_protocol::{Event, LedgerMessage, Message, Peer, Pledge, ValidatorId};

    for is_certified in [false, true] {
        let mut bench = crate::bench::Bench::idle();
        while bench.receipt(qm_market::Slot(2)).is_none() || bench.stage.ledger.next_seal().0 < 3 {
            bench.step();
        }
        // The node has been given every block but the last, which has the seal.
        let [earlier, before, last] = bench.stage.blocks.last_chunk().unwrap().clone();
        let pledge = Pledge::of(7, last.certificate.header.parent, &last.block).unwrap();
        let message = if is_certified { LedgerMessage::Block(last.clone()) } else { LedgerMessage::Pledge(pledge) };
        for id in 0..3 {
            bench.give(Event::Message(Peer::Validator(ValidatorId(id)), Message::Ledger(message.clone())));
        }
        let [earlier, before, last] = [earlier, before, last].map(|block| block.certificate.header);
        assert_eq!(qm_node::last_block(&bench.disk).unwrap().0, last.height);
        let may_end_at = |height, head| qm_node::has_only_a_pledge_after(&bench.disk, height, head).unwrap();
        assert_eq!(may_end_at(before.height, before.digest()), !is_certified);
        assert!(!may_end_at(earlier.height, earlier.digest()) && !may_end_at(before.height, earlier.digest()));
    }
}
