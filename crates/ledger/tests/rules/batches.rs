//! Several instructions in one transaction.

use qm_ledger::testing::Stage;
use qm_market::{Account, Holding, TraderId};
use qm_protocol::{Command, Deposit, Instruction, MOST_IN_A_BATCH, Transaction};

use crate::{accept, is_early, is_invalid, is_obsolete};

const NEWCOMER: Account = Account::Trader(TraderId(6));

fn deposit(name: u64) -> Command {
    Command::Deposit(Deposit { account: NEWCOMER, holding: Holding::Cash, amount: 5, name })
}

fn batch(stage: &Stage, commands: impl IntoIterator<Item = (u64, Command)>) -> Transaction {
    let key = stage.keyring.custodian().identity;
    let sign = |(number, command)| (key.sign(&stage.venue.id, Instruction::new(number, command)), Vec::new());
    Transaction::Batch(commands.into_iter().map(sign).collect())
}

#[test]
fn a_batch_is_taken_whole_by_the_usual_rules_or_not_at_all() {
    let mut stage = Stage::opened();
    let admit = (0, Command::Admit(NEWCOMER, stage.keyring.trader(6).account_keys()));
    let with = |deposits: u64| [admit.clone()].into_iter().chain((1..=deposits).map(|it| (it, deposit(it))));
    let Transaction::Batch(mut forged) = batch(&stage, with(2)) else { unreachable!() };
    forged[2].0.body.command = deposit(9);
    for bad in [
        Transaction::Batch(forged),
        batch(&stage, []),
        batch(&stage, with(MOST_IN_A_BATCH as u64)),
        batch(&stage, with(1).chain([(2, deposit(1))])),
        batch(&stage, with(1).chain([(3, deposit(3))])),
        batch(&stage, with(1).chain([(2, Command::SetFloor(3))])),
    ] {
        assert!(is_invalid(&stage, &bad));
        stage.block(vec![bad]);
        assert_eq!((stage.ledger.next_instruction(), stage.ledger.roster().traders), (0, 6));
    }
    assert!(is_early(&stage, &batch(&stage, with(2).skip(1))));

    let good = batch(&stage, with(MOST_IN_A_BATCH as u64 - 1));
    accept(&mut stage, good);
    assert_eq!((stage.ledger.next_instruction(), stage.ledger.total(Holding::Cash)), (64, 8000 + 63 * 5));
    assert!(is_obsolete(&stage, &batch(&stage, [(63, deposit(70)), (64, deposit(71))])));
}
