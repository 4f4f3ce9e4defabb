//! A ledger that starts from an estate.

use std::sync::Arc;

use qm_ledger::testing::{Stage, node, nodes};
use qm_ledger::{Ledger, Proposal};
use qm_market::{Account, Direction, Holding, Slot, TraderId, Transfer};
use qm_matching::Shape;
use qm_mpc::{Crew, Mode};
use qm_primitives::{Digest, NODES, NodeSet, encode};
use qm_protocol::estate::{Estate, LastBalances};
use qm_protocol::{Accusation, Epoch, Genesis, Remembered, Says, Task, Venue};

fn transfer(stage: &mut Stage, direction: Direction, amount: u64) {
    let owner = Vec::from_iter((direction == Direction::Withdrawal).then(|| stage.keyring.trader(0)));
    let transfer = Transfer { account: Account::Trader(TraderId(0)), holding: Holding::Cash, amount, direction };
    assert_eq!(stage.block(vec![stage.instruct(stage.named(transfer), &owner)]).rejected, []);
}

/// It has an unpaid withdrawal of 100, and a deposit of 50 that is still queued.
fn predecessor() -> Stage {
    let mut stage = Stage::opened();
    transfer(&mut stage, Direction::Withdrawal, 100);
    stage.slots(6);
    stage.until(|ledger| ledger.backlog() == 0);
    transfer(&mut stage, Direction::Deposit, 50);
    stage
}

fn genesis(estate: Estate) -> Genesis {
    let larger = Stage::new(|blueprint| blueprint.shape = Shape::for_peak(12, 4, 2, 2).unwrap());
    larger.venue.genesis.clone().succeeding(estate)
}

/// Before its first block, a minute after the predecessor's last.
fn successor_with(old: &Stage, genesis: Genesis) -> Stage {
    let (mut stage, read) = (Stage::new(|_| {}), Genesis::from_json(&genesis.to_json()).unwrap());
    stage.venue = Arc::new(Venue::new(read).unwrap());
    (stage.ledger, stage.now) = (Ledger::new(stage.venue.clone()), old.now + std::time::Duration::from_mins(1));
    stage
}

fn successor(old: &Stage) -> Stage {
    successor_with(old, genesis(old.ledger.estate().unwrap()))
}

fn has_taken_over(ledger: &Ledger) -> bool {
    ledger.hidden_state().slot >= Some(ledger.venue().first_slot())
}

/// Nobody verifies such a join, so colluders could commit to any balances in it.
#[test]
fn a_successor_takes_no_commitment_from_a_join_that_no_result_stands_on() {
    let mut old = Stage::new(|_| {});
    old.up = nodes(0..5);
    old = old.open();
    old.slots(2);
    old.hold = |job| matches!(job.task, Task::Run(_));
    old.until(|ledger| ledger.backlog() == 0);
    let (_, tape) = old.ledger.hidden_state().tape.unwrap();
    old.up = NodeSet::ALL;
    old.until(|ledger| ledger.stock_item(tape).unwrap().makers() == NodeSet::ALL);
    assert_eq!(successor(&old).ledger.stock_item(tape).unwrap().makers(), nodes(0..5));

    let mut estate = old.ledger.estate().unwrap();
    let LastBalances::Masked(state) = &mut estate.balances else { panic!("a result stands") };
    let seats =
        |count| std::array::from_fn::<_, NODES, _>(|at| vec![Digest([at as u8; 32]); 2 * usize::from(at < count)]);
    let origin_in_format_1 = Digest::of("stock origin", &(estate.venue.id, 0u8, tape, seats(5)));
    state.roots = borsh::from_slice(&encode(&(origin_in_format_1, seats(NODES)))).unwrap();
    assert_eq!(successor_with(&old, genesis(estate)).ledger.stock_item(tape).unwrap().makers(), nodes(0..5));
}

#[test]
fn a_successor_goes_on_from_its_predecessors_numbers_state_and_money() {
    let old = predecessor();
    let mut new = successor(&old).open();
    let first = old.ledger.next_seal();
    assert_eq!(new.venue.genesis.estate(), Some(old.ledger.estate().unwrap()));
    assert_eq!((new.ledger.next_seal(), new.ledger.next_instruction()), (first, 2));
    assert!(new.ledger.schedule().unwrap().close(first) > new.now, "its first slot is still to close");

    new.until(|ledger| ledger.proved(first).is_some());
    let proved = new.ledger.proved(first).unwrap();
    assert_eq!(proved.attempt().parent.digest, old.ledger.hidden_state().digest);
    assert!(Task::is_first_tape(proved.attempt().tape));
    new.slots(4);
    assert_eq!(new.refusals(), []);
    assert_eq!(Vec::from_iter(new.ledger.settled_transfers().map(|it| it.instructed.sequence)), [0, 1]);
    assert_eq!(new.ledger.total(Holding::Cash), old.venue.genesis.total(Holding::Cash) - 100 + 50);
    assert!(!new.ledger.vouchers()[&0].is_complete);
    assert_eq!(new.block(new.countersignatures()).rejected, []);
    assert!(new.ledger.vouchers()[&0].is_complete);
    assert!(new.ledger.stock().all(|item| !Task::is_first_tape(item.id) || item.assigned.is_some()));
    assert_eq!(new.ledger.slashings(), []);
}

#[test]
fn a_successor_rotates_its_keys_twice_and_then_needs_none_of_its_predecessors() {
    let mut new = successor(&predecessor()).open().with_auditor();
    assert_eq!(Vec::from_iter(new.ledger.epochs_in_use().map(|record| record.epoch)), [Epoch(0), Epoch(1)]);
    new.until(|ledger| ledger.epochs_in_use().map(|record| record.epoch).eq([Epoch(2)]));
    new.slots(20);
    assert_eq!((new.ledger.latest_epoch().epoch, new.refusals()), (Epoch(2), Vec::new()));
}

#[test]
fn an_attempt_takes_a_first_tape_exactly_when_it_starts_from_the_predecessors_state() {
    let mut new = successor(&predecessor()).open();
    new.is_scheduled = false;
    let (slot, crew) = (new.venue.first_slot(), Crew { members: NodeSet::ALL, mode: Mode::Vouched });
    new.until(|ledger| ledger.next_seal().0 > slot.0 + 1);
    let unused = Vec::from_iter(new.ledger.stock().filter(|it| it.sheet_of.is_none() && it.assigned.is_none()));
    let (first, usual): (Vec<_>, Vec<_>) = unused.iter().map(|tape| tape.id).partition(|&id| Task::is_first_tape(id));

    assert!(new.propose(Proposal::Attempt(slot, crew, usual[0])).is_err());
    new.propose(Proposal::Attempt(slot, crew, first[0])).unwrap();
    assert!(new.propose(Proposal::Attempt(slot.next(), crew, first[1])).is_err());
    new.propose(Proposal::Attempt(slot.next(), crew, usual[0])).unwrap();
    new.until(has_taken_over);
    assert!(new.propose(Proposal::MakeFirstTape(Epoch(1), NodeSet::ALL)).is_err());
}

#[test]
fn a_successor_makes_more_first_tapes_for_as_long_as_its_first_runs_fail() {
    let mut new = successor(&predecessor()).open();
    new.hold = |job| matches!(job.task, Task::Run(_));
    let mut used = std::collections::BTreeSet::new();
    for _ in 0..2000 {
        new.step();
        used.extend(new.ledger.chain().map(|(_, attempt)| attempt.tape).filter(|&tape| Task::is_first_tape(tape)));
    }
    assert!(used.len() > 8 && !has_taken_over(&new.ledger), "{used:?}");
    new.hold = |_| false;
    new.until(|ledger| has_taken_over(ledger) && ledger.backlog() == 0);
}

#[test]
fn three_nodes_take_the_balances_over_once_the_successor_has_opened() {
    let mut new = successor(&predecessor()).open();
    new.up = nodes([1, 3, 6]);
    new.slots(4);
    assert!(has_taken_over(&new.ledger), "{:?}", new.refusals());
}

#[test]
fn the_openings_of_the_predecessors_tape_are_counted_on_and_nobody_joins_it() {
    let mut old = Stage::new(|_| {});
    old.up = nodes(0..5);
    old = old.open();
    old.slots(3);
    old.until(|ledger| ledger.backlog() == 0);
    let (tape, mut new) = (old.ledger.hidden_state().tape.unwrap().1, successor(&old).open());
    let before = old.ledger.stock_item(tape).unwrap().openings;
    assert_eq!(new.ledger.stock_item(tape).unwrap().makers(), nodes(0..5));
    assert!(new.propose(Proposal::Join(tape, NodeSet::ALL)).is_err());
    new.until(|ledger| ledger.proved(ledger.venue().first_slot()).is_some());
    assert_eq!(new.ledger.stock_item(tape).unwrap().openings, before + 1);
}

#[test]
fn a_first_proof_that_does_not_link_to_the_predecessors_state_is_not_taken() {
    let old = predecessor();
    let mut estate = old.ledger.estate().unwrap();
    let LastBalances::Masked(state) = &mut estate.balances else { panic!("it has traded") };
    state.state_root.as_mut().unwrap().0[0] ^= 1;
    let mut new = successor_with(&old, genesis(estate)).open();
    new.slots(4);
    let first = new.ledger.slot(new.venue.first_slot()).unwrap();
    assert!(first.is_settled() && first.proof.is_none());
    assert!(new.ledger.slots().any(|record| record.proof.is_some()), "no proof at all is taken");
}

#[test]
fn a_successor_that_has_no_result_hands_the_same_state_on_to_the_next() {
    let old = predecessor();
    let second = successor(&old).open();
    let estate = second.ledger.estate().unwrap();
    assert!(matches!(estate.balances, LastBalances::Inherited(_)));
    assert_eq!(estate.inherited_state(), old.ledger.estate().unwrap().inherited_state());
    let mut third = successor(&second).open();
    third.until(|ledger| has_taken_over(ledger) && ledger.backlog() == 0);
}

#[test]
fn a_successor_of_a_venue_that_never_traded_starts_from_the_opening_balances() {
    let old = Stage::opened();
    let mut new = successor(&old).open();
    assert_eq!(new.venue.genesis.traders, old.venue.genesis.traders);
    assert!(new.venue.first_circuit().is_none() && new.ledger.hidden_state().tape.is_none());
    new.until(|ledger| ledger.proved(ledger.venue().first_slot()).is_some());
}

#[test]
fn a_halted_venue_goes_on_from_its_last_good_state_without_those_who_were_ejected() {
    let mut old = Stage::opened();
    let accusation = Arc::new(Accusation::FalseProof(old.false_proofs(Slot(1)).remove(0)));
    transfer(&mut old, Direction::Deposit, 600);
    old.slots(2);
    for validator in [0, 1] {
        old.block(vec![old.finding(validator, &accusation, true)]);
    }
    let (mut genesis, ejected) = (genesis(old.ledger.estate().unwrap()), old.ledger.latest_epoch().out);
    assert!(Venue::new(genesis.clone()).unwrap_err().to_string().contains("ejected or replaced has none"));
    for (seat, newcomer) in ejected.iter().zip(7..) {
        genesis.nodes[seat.index()] = old.keyring.node(newcomer).operator("newcomer:1");
    }
    let mut new = successor_with(&old, genesis).open();
    assert_eq!(new.ledger.hidden_state().slot, Some(Slot(0)));
    new.until(|ledger| has_taken_over(ledger) && ledger.settled_transfers().count() == 1);
    assert!(new.ledger.halt().is_none());
    assert!(
        ejected
            .iter()
            .all(|seat| new.ledger.bond(&old.venue.genesis.nodes[seat.index()].endpoint.key).unwrap().left == 0)
    );
}

#[test]
fn a_bond_that_a_halted_venue_has_released_is_at_stake_again_in_its_successor() {
    let mut old = Stage::new(|it| it.terms.tolerance_slots = 2).open();
    let accusation = Arc::new(Accusation::FalseProof(old.false_proofs(Slot(1)).remove(0)));
    old.block([0, 1].map(|validator| old.finding(validator, &accusation, true)).into());
    old.slots(130);
    assert!(old.ledger.bonds().all(|(_, bond)| bond.released));
    let mut genesis = genesis(old.ledger.estate().unwrap());
    for (seat, newcomer) in old.ledger.latest_epoch().out.iter().zip(7..) {
        genesis.nodes[seat.index()] = old.keyring.node(newcomer).operator("newcomer:1");
    }
    let new = successor_with(&old, genesis);
    assert!(new.venue.genesis.nodes.iter().all(|it| !new.ledger.bond(&it.endpoint.key).unwrap().released));
}

#[test]
fn a_genesis_file_that_could_lose_or_change_an_inherited_balance_is_refused() {
    let old = predecessor();
    let good = genesis(old.ledger.estate().unwrap());
    let refuses = |change: &dyn Fn(&mut Genesis), why: &str| {
        let mut genesis = good.clone();
        change(&mut genesis);
        let refusal = Venue::new(genesis).unwrap_err().to_string();
        assert!(refusal.contains(why), "{refusal}");
    };
    refuses(&|genesis| genesis.symbols.swap(0, 1), "symbols");
    refuses(&|genesis| genesis.cash_decimals = 3, "cash_decimals");
    refuses(&|genesis| genesis.traders[0].1.cash = 1, "balances");
    refuses(&|genesis| genesis.shape = Shape::for_peak(7, 4, 2, 2).unwrap(), "capacity");
    refuses(&|genesis| genesis.proof.log_row += 1, "proof");
    refuses(&|genesis| genesis.nodes.swap(0, 1), "its own seat");
    let five_newcomers = |genesis: &mut Genesis| {
        (0..5).for_each(|seat| genesis.nodes[node(seat).index()] = old.keyring.node(20 + seat).operator("newcomer:1"));
    };
    refuses(&five_newcomers, "three of the predecessor's operators");
}

/// With no proof there is no commitment to the state, and the first proof would link to any.
#[test]
fn a_predecessor_with_a_result_that_is_unproved_or_unreleased_is_refused() {
    let leave_unfinished: [fn(&mut Stage); 2] = [
        |old| old.hold = |job| matches!(job.task, Task::Prove(_)),
        |old| old.keeps_back = |says| matches!(says, Says::Release(..)),
    ];
    for leave in leave_unfinished {
        let mut old = predecessor();
        leave(&mut old);
        old.slots(2);
        let refusal = Venue::new(genesis(old.ledger.estate().unwrap())).unwrap_err().to_string();
        assert!(refusal.contains("never proved or never released"), "{refusal}");
    }
}

#[test]
fn a_successors_validators_take_the_state_that_they_ask_for_though_its_peak_is_lower() {
    use qm_protocol::{Admission, Kind, Peer, Recipient};

    let shaped = |peak| Stage::new(|it| it.shape = Shape::for_peak(2000, 2, 2, peak).unwrap());
    let mut old = shaped(1000).open();
    old.slots(2);
    old.until(|ledger| ledger.backlog() == 0);
    let genesis = shaped(100).venue.genesis.clone().succeeding(old.ledger.estate().unwrap());
    let new = successor_with(&old, genesis).open();
    assert_eq!(new.ledger.scarce_states().next().unwrap().digest, old.ledger.hidden_state().digest);
    let taken = Admission::new(&new.venue, Recipient::Validator).longest(Peer::Node(node(0)), Kind::Fetched);
    let sent = 4 * old.venue.matching.state_len();
    assert!(sent <= taken, "the state has {sent} bytes, and a validator takes {taken}");
}

#[test]
fn a_larger_successor_has_each_last_word_and_knows_that_a_predecessor_of_format_3_kept_none() {
    let old = predecessor();
    let accounts = Vec::from_iter(old.ledger.accounts().map(|(account, _)| account));
    let words = |stage: &Stage| Vec::from_iter(accounts.iter().map(|&account| stage.ledger.last_words().get(account)));
    assert!(matches!(words(&old)[..], [Remembered::Said { .. }, .., Remembered::Nothing]));
    assert_eq!(words(&successor(&old)), words(&old));

    let wordless = Estate { since_format_3: Default::default(), ..old.ledger.estate().unwrap() };
    let new = successor_with(&old, genesis(wordless));
    assert_eq!(words(&new), vec![Remembered::Forgotten(old.ledger.next_seal().0 as u32); accounts.len()]);
    assert_eq!(new.ledger.last_words().get(Account::Trader(TraderId(11))), Remembered::Nothing);
}

/// Its verdict would otherwise tell of the quotes that the predecessor's last result holds back.
#[test]
fn a_successors_first_result_sets_a_makers_withdrawal_aside() {
    let mut new = successor(&predecessor()).open();
    let (account, direction) = (Account::Maker(qm_market::MakerId(1)), Direction::Withdrawal);
    let withdrawal = Transfer { account, holding: Holding::Cash, amount: 1, direction };
    assert_eq!(new.block(vec![new.transfer(withdrawal)]).rejected, []);
    new.until(has_taken_over);
    let first = new.ledger.slot(new.venue.first_slot()).unwrap().attempt.clone().unwrap();
    assert_eq!(Vec::from_iter(first.set_aside.iter().map(|it| it.transfer)), [withdrawal]);
}
