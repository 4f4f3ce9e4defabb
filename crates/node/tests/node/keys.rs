//! A node that was cheated in the making of keys.

use qm_ledger::testing::{Stage, node, nodes};
use qm_mpc::Pair;
use qm_protocol::{Epoch, MemoryDisk, Says};

use crate::bench::{Bench, seat};

#[test]
fn a_node_that_was_dealt_a_false_key_while_away_gets_a_new_epoch_in_which_the_cheat_does_not_deal() {
    let mut stage = Stage::new(|_| {});
    (stage.up, stage.senders) = (nodes(0..6), 0);
    stage.until(|ledger| !ledger.latest_epoch().ceremony.pairs.is_empty());
    let (pair, ceremony) = (Pair::of(node(0), node(1)).unwrap(), stage.ledger.latest_epoch().ceremony.clone());
    let (cheat, mut wrong_keys) = (ceremony.pairs[pair.index()].dealer, ceremony.exchange);
    wrong_keys[seat().index()] = stage.keyring.node(9).exchange.public();
    stage.block(vec![stage.says(Epoch(0), cheat, Says::Deal(pair, stage.deal(pair, &wrong_keys)))]);

    let mut bench = Bench::on(stage.open(), MemoryDisk::default());
    bench.run(2000);
    let latest = bench.stage.ledger.latest_epoch();
    assert_eq!(latest.epoch, Epoch(1));
    assert!(latest.keys.is_some() && latest.ceremony.pairs.iter().all(|turn| turn.dealer != cheat));
}
