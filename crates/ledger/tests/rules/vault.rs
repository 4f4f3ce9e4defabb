//! A venue whose tokens and bonds are in a vault.

use std::time::Duration;

use proptest::prelude::*;
use qm_ledger::testing::{Stage, node, nodes};
use qm_market::{Account, Holding, MakerId, Slot, TraderId};
use qm_primitives::{Digest, Time};
use qm_protocol::{
    Address, Arrival, Command, Debt, Deposit, Keyring, Payout, Sighting, Transaction, Vault, VaultBook, Venue,
    VoucherId, Withdrawal,
};

use crate::false_proofs::uphold;
use crate::{accept, is_invalid, is_obsolete};

const TRADER: Account = Account::Trader(TraderId(0));
const WALLET: Address = Address([1; 20]);
const BOND: u64 = 1_000_000;
/// The sum of the opening balances.
const CASH: u64 = 8000;

fn vault() -> Vault {
    let witnesses = (1..=4).map(|it| Keyring::new(&[7; 32]).auditor(it).identity.public()).collect();
    Vault { chain: 1, address: Address([9; 20]), witnesses }
}

fn book(stage: &Stage) -> &VaultBook {
    stage.ledger.vault().unwrap()
}

fn debts(stage: &Stage) -> Vec<Debt> {
    book(stage).debts.values().copied().collect()
}

fn deposit(account: Account, amount: u64) -> Arrival {
    Arrival { payer: WALLET, holding: 0, is_bond: false, amount, beneficiary: vault().name_of(account) }
}

fn bond(stage: &Stage, operator: usize) -> Arrival {
    Arrival { is_bond: true, beneficiary: stage.keyring.node(operator).identity.public().0, ..deposit(TRADER, BOND) }
}

fn sighting(stage: &Stage, witness: u8, first: u64, arrivals: &[Arrival], paid: &[u64]) -> Transaction {
    let (arrivals, paid) = ((first..).zip(arrivals.iter().copied()).collect(), paid.iter().copied().collect());
    let key = stage.keyring.auditor(usize::from(witness) + 1).identity;
    Transaction::Sighting(key.sign(&stage.venue.id, Sighting { witness, arrivals, untied: [].into(), paid }))
}

fn witness(stage: &mut Stage, arrivals: &[Arrival], paid: &[u64]) {
    let first = book(stage).taken;
    [0, 1, 3].into_iter().for_each(|it| accept(stage, sighting(stage, it, first, arrivals, paid)));
}

fn post_bonds(stage: &mut Stage, operators: impl Iterator<Item = usize>) {
    witness(stage, &Vec::from_iter(operators.map(|it| bond(stage, it))), &[]);
}

fn fix_payout(stage: &Stage, address: Address) -> Transaction {
    stage.instruct(Command::FixPayout(Payout { account: TRADER, address }), &[stage.keyring.trader(0)])
}

fn withdrawal(amount: u64, number: u64) -> Withdrawal {
    let (holding, payee) = (Holding::Cash, WALLET.payee().digest());
    Withdrawal { account: TRADER, holding, amount, number, payee, expires: Time(u64::MAX) }
}

fn withdraw(stage: &Stage, withdrawal: Withdrawal) -> Transaction {
    stage.instruct(Command::Withdraw(withdrawal), &[stage.keyring.trader(0)])
}

fn give(stage: &mut Stage, transaction: impl Fn(&Stage) -> Transaction) {
    accept(stage, transaction(stage));
}

/// Arrivals 0 to 6 are its bonds, and trader 0 has an address.
fn opened() -> Stage {
    let mut stage = Stage::new(|it| (it.vault, it.terms.tolerance_slots) = (Some(vault()), 2));
    post_bonds(&mut stage, 0..7);
    give(&mut stage, |it| fix_payout(it, WALLET));
    stage.open()
}

fn successor(stage: &mut Stage) -> Stage {
    stage.until(|ledger| ledger.backlog() == 0 || ledger.halt().is_some());
    stage.successor(stage.ledger.estate().unwrap())
}

fn halt(stage: &mut Stage, slot: Slot) {
    let false_proof = stage.false_proofs(slot).remove(0);
    uphold(stage, &false_proof);
}

#[test]
fn a_venue_with_no_vault_takes_no_sighting_and_no_address() {
    let stage = Stage::opened();
    assert!(is_invalid(&stage, &sighting(&stage, 0, 0, &[deposit(TRADER, 5)], &[])));
    assert!(is_invalid(&stage, &fix_payout(&stage, WALLET)));
    assert!(stage.ledger.vault().is_none() && !stage.venue.genesis.to_json().contains("vault"));
}

#[test]
fn neither_the_custodian_nor_two_witnesses_can_mint_or_fill_the_ledger() {
    let (mut stage, false_one) = (opened(), [deposit(TRADER, 900)]);
    let minted = Deposit { account: TRADER, holding: Holding::Cash, amount: 5, name: 1 };
    assert!(is_invalid(&stage, &stage.instruct(Command::Deposit(minted), &[])));
    give(&mut stage, |it| sighting(it, 1, 7, &false_one, &[]));
    assert!(is_obsolete(&stage, &sighting(&stage, 1, 7, &false_one, &[])));
    for amount in 900..904 {
        give(&mut stage, |it| sighting(it, 2, 7, &[deposit(TRADER, amount)], &[]));
    }
    assert!(is_obsolete(&stage, &sighting(&stage, 2, 7, &[deposit(TRADER, 904)], &[])));
    assert!(is_obsolete(&stage, &sighting(&stage, 1, 7 + Sighting::MOST as u64, &false_one, &[])));
    assert!(is_invalid(&stage, &sighting(&stage, 1, 8, &[false_one[0]; Sighting::MOST + 1], &[])));
    assert!(is_invalid(&stage, &sighting(&stage, 4, 7, &false_one, &[])));
    let Transaction::Sighting(mut forged) = sighting(&stage, 1, 7, &false_one, &[]) else { unreachable!() };
    forged.body.witness = 2;
    assert!(is_invalid(&stage, &Transaction::Sighting(forged)));

    // Witness 1 has mended its chain node.
    witness(&mut stage, &[deposit(TRADER, 5)], &[]);
    assert_eq!(Vec::from_iter(stage.ledger.arrivals_just_taken()), [(7, deposit(TRADER, 5))]);
    assert!(is_obsolete(&stage, &sighting(&stage, 2, 7, &false_one, &[])));
    stage.until(|ledger| ledger.settled_transfers().count() == 1);
    assert_eq!((stage.ledger.total(Holding::Cash), stage.ledger.next_instruction()), (CASH + 5, 1));
    assert_eq!(stage.ledger.arrivals_just_taken().count(), 0);
}

#[test]
fn what_the_venue_cannot_take_is_owed_back_and_holds_nothing_up() {
    let (mut stage, good) = (opened(), deposit(TRADER, 5));
    let mut mistyped = good;
    mistyped.beneficiary[4] = 1;
    let refused = [
        mistyped,
        deposit(Account::Trader(TraderId(7)), 5),
        // It has no address.
        deposit(Account::Maker(MakerId(0)), 5),
        Arrival { holding: 3, ..good },
        Arrival { holding: u8::MAX, ..good },
        deposit(TRADER, Holding::Cash.bound() - CASH),
        deposit(TRADER, u64::MAX),
    ];
    let bonds = [bond(&stage, 0), Arrival { amount: BOND - 1, ..bond(&stage, 7) }, Arrival { is_bond: true, ..good }];
    witness(&mut stage, &[&refused[..], &bonds, &[good]].concat(), &[]);
    assert_eq!(debts(&stage), [&[Debt::Refund; 7][..], &[BOND, BOND - 1, 5].map(Debt::Release)].concat());
    assert_eq!((stage.ledger.total(Holding::Cash), book(&stage).bonds.len()), (CASH + 5, 7));
}

#[test]
fn a_token_that_is_not_the_holding_in_its_place_goes_back_though_witnesses_first_disagree() {
    let mut stage = opened();
    let arrivals = [Arrival { holding: 1, ..deposit(TRADER, 5) }, deposit(TRADER, 6), bond(&stage, 7)];
    let lots = stage.ledger.total(Holding::Lots(qm_market::Asset(0)));
    for (witness, untied) in [(0, vec![]), (1, vec![]), (2, vec![1]), (3, vec![1]), (0, vec![1])] {
        assert_eq!(book(&stage).taken, 7);
        let (arrivals, untied) = ((7..).zip(arrivals).collect(), untied.into_iter().collect());
        let key = stage.keyring.auditor(usize::from(witness) + 1).identity;
        let signed = key.sign(&stage.venue.id, Sighting { witness, arrivals, untied, paid: [].into() });
        accept(&mut stage, Transaction::Sighting(signed));
    }
    assert_eq!(*book(&stage).debts, [(Arrival::sequence(7), Debt::Refund)].into());
    assert_eq!(stage.ledger.total(Holding::Lots(qm_market::Asset(0))), lots);
    assert_eq!((stage.ledger.total(Holding::Cash), book(&stage).bonds.len()), (CASH + 6, 8));
}

#[test]
fn an_address_is_fixed_once_by_its_owner_and_is_the_only_payee() {
    let mut stage = Stage::new(|it| it.vault = Some(vault()));
    assert!(is_invalid(&stage, &withdraw(&stage, withdrawal(5, 0))));
    let fix = Command::FixPayout(Payout { account: TRADER, address: WALLET });
    assert!(is_invalid(&stage, &stage.instruct(fix.clone(), &[])));
    assert!(is_invalid(&stage, &stage.instruct(fix, &[stage.keyring.trader(1)])));
    assert!([Address([0; 20]), vault().address].into_iter().all(|it| is_invalid(&stage, &fix_payout(&stage, it))));
    give(&mut stage, |it| fix_payout(it, WALLET));
    let thief = Address([2; 20]);
    assert!(is_invalid(&stage, &fix_payout(&stage, thief)));
    assert!(is_invalid(&stage, &withdraw(&stage, Withdrawal { payee: thief.payee().digest(), ..withdrawal(5, 0) })));
    give(&mut stage, |it| withdraw(it, withdrawal(5, 0)));
}

#[test]
fn a_debit_is_owed_through_a_succession_until_three_witnesses_have_seen_it_paid() {
    let mut stage = opened();
    stage.covered = false;
    give(&mut stage, |it| withdraw(it, withdrawal(5, 0)));
    stage.until(|ledger| ledger.settled_transfers().count() == 1);
    stage.covered = true;
    give(&mut stage, |it| withdraw(it, withdrawal(6, 1)));
    assert!(is_obsolete(&stage, &sighting(&stage, 0, 0, &[], &[1, 2])));
    stage.until(|ledger| ledger.settled_transfers().count() == 2);
    let (id, slot) =
        (VoucherId::of(&stage.venue.id, &withdrawal(6, 1)), stage.ledger.settled_transfers().last().unwrap().slot);
    let owed = [Debt::Withdrawal { id, transfer: withdrawal(6, 1).transfer(), debited: Some(slot) }];
    give(&mut stage, |it| sighting(it, 1, 0, &[], &[2]));

    let mut next = successor(&mut stage).open();
    assert_eq!(*book(&next), VaultBook { predecessors: vec![stage.venue.id], ..book(&stage).clone() });
    give(&mut next, |it| sighting(it, 0, 0, &[], &[2]));
    give(&mut next, |it| sighting(it, 2, 0, &[], &[2]));
    assert_eq!(debts(&next), owed);
    give(&mut next, |it| sighting(it, 1, 0, &[], &[2]));
    assert_eq!(debts(&next), []);
}

#[test]
fn a_halt_keeps_a_deposit_ahead_of_the_withdrawal_that_it_covered() {
    let mut stage = opened();
    witness(&mut stage, &[deposit(TRADER, 5000)], &[]);
    give(&mut stage, |it| withdraw(it, withdrawal(5500, 0)));
    witness(&mut stage, &[deposit(TRADER, 1)], &[]);
    stage.until(|ledger| ledger.settled_transfers().count() == 1);
    let slot = stage.ledger.settled_transfers().next().unwrap().slot;
    halt(&mut stage, slot);
    assert_eq!(Vec::from_iter(stage.ledger.queued_transfers().iter().map(|it| it.transfer.amount)), [5000, 5500, 1]);
}

#[test]
fn a_void_debit_is_not_owed_until_a_successor_makes_it_again() {
    let mut stage = opened();
    give(&mut stage, |it| withdraw(it, withdrawal(6, 0)));
    stage.until(|ledger| ledger.settled_transfers().count() == 1);
    let slot = stage.ledger.settled_transfers().last().unwrap().slot;
    halt(&mut stage, slot);
    let [Debt::Withdrawal { id, debited: None, .. }] = debts(&stage)[..] else { panic!("{:?}", debts(&stage)) };
    assert!(is_obsolete(&stage, &sighting(&stage, 0, 0, &[], &[1])));
    witness(&mut stage, &[deposit(TRADER, 5)], &[]);
    assert_eq!((debts(&stage)[1], stage.ledger.total(Holding::Cash)), (Debt::Refund, CASH));

    for covered in [true, false] {
        let mut next = successor(&mut stage);
        next.covered = covered;
        post_bonds(&mut next, 7..10);
        next.until(|ledger| ledger.settled_transfers().count() == 1);
        let is_owed = matches!(debts(&next)[0], Debt::Withdrawal { id: again, debited: Some(_), .. } if again == id);
        assert_eq!((is_owed, book(&next).debts.contains_key(&1)), (covered, covered));
    }
}

#[test]
fn no_seat_is_without_a_bond_in_the_vault() {
    let mut stage = Stage::new(|it| (it.vault, it.terms.tolerance_slots) = (Some(vault()), 2));
    post_bonds(&mut stage, 0..6);
    (0..1000).for_each(|_| drop(stage.step()));
    assert_eq!((stage.ledger.schedule(), stage.ledger.unbonded()), (None, nodes([6])));
    post_bonds(&mut stage, 6..7);
    let mut stage = stage.with_auditor().open();

    let seat = |stage: &Stage, newcomer: usize| {
        let secrets = stage.keyring.node(newcomer);
        stage.instruct(Command::NewEpoch(vec![(node(3), secrets.operator("newcomer:1"))]), &[secrets])
    };
    assert!(is_invalid(&stage, &seat(&stage, 7)));
    post_bonds(&mut stage, 7..9);
    give(&mut stage, |it| seat(it, 7));
    stage.until(|ledger| !ledger.vault().unwrap().debts.is_empty());
    assert_eq!(*book(&stage).debts, [(Arrival::sequence(3), Debt::Release(BOND))].into());

    stage.now = stage.now + Duration::from_hours(7 * 24);
    stage.block(Vec::new());
    assert_eq!(Vec::from_iter(book(&stage).debts.keys().copied()), [3, 8].map(Arrival::sequence));
    assert!(is_invalid(&stage, &seat(&stage, 8)));
}

#[test]
fn a_bond_that_a_halted_venue_has_released_is_not_staked_again() {
    let mut old = opened();
    halt(&mut old, Slot(1));
    old.slots(130);
    let mut left = debts(&old);
    left.sort_by_key(|debt| *debt != Debt::Release(0));
    assert_eq!(left, [0, 0, 0, BOND, BOND, BOND, BOND].map(Debt::Release));

    let mut new = successor(&mut old);
    assert_eq!((new.ledger.unbonded(), debts(&new)), (nodes(0..7), debts(&old)));
    let ejected = old.ledger.latest_epoch().out;
    let stayers = (0..7).filter(|&seat| !ejected.contains(node(seat)));
    post_bonds(&mut new, stayers.chain(7..10).chain(ejected.iter().take(1).map(|seat| seat.index())));
    let new = new.open();
    assert!(book(&new).bonds.values().map(|it| it.arrival).all(|number| (7..14).contains(&number)));
    assert_eq!(book(&new).debts[&Arrival::sequence(14)], Debt::Release(BOND), "an ejected operator's goes back");
}

#[test]
fn a_successor_keeps_the_vault_and_a_banks_may_take_one() {
    let mut old = opened();
    let good = successor(&mut old).venue.genesis.clone();
    let twice = Vault { witnesses: vec![vault().witnesses[0]; 4], ..vault() };
    for vault in [None, Some(Vault { chain: 2, ..vault() }), Some(twice)] {
        let refusal = Venue::new(qm_protocol::Genesis { vault, ..good.clone() }).unwrap_err();
        assert!(refusal.to_string().starts_with("vault"), "{refusal}");
    }

    let mut bank = Stage::opened();
    bank.slots(2);
    bank.until(|ledger| ledger.backlog() == 0);
    give(&mut bank, |it| withdraw(it, withdrawal(5, 0)));
    let mut genesis = bank.venue.genesis.clone();
    genesis.vault = Some(vault());
    bank.venue = Venue::new(genesis).unwrap().into();
    let mut new = bank.successor(bank.ledger.estate().unwrap());
    post_bonds(&mut new, 0..7);
    new.until(|ledger| ledger.settled_transfers().count() == 1);
    assert_eq!(debts(&new), [], "its owner named a payee at the bank");
}

#[test]
fn deposits_wait_while_they_would_crowd_out_withdrawals() {
    let mut stage = Stage::new(|it| {
        (it.vault, it.terms.tolerance_slots) = (Some(vault()), 2);
        (it.shape, it.traders) = (qm_matching::Shape::for_peak(64, 3, 2, 2).unwrap(), vec![it.traders[0].clone(); 64]);
    });
    post_bonds(&mut stage, 0..7);
    let traders = Vec::from_iter((0..64).map(|it| Account::Trader(TraderId(it))));
    for (number, &account) in traders.iter().enumerate() {
        let fix = Command::FixPayout(Payout { account, address: WALLET });
        give(&mut stage, |it| it.instruct(fix.clone(), &[it.keyring.trader(number)]));
    }
    let (mut stage, one_each) = (stage.open(), Vec::from_iter(traders.iter().map(|&it| deposit(it, 1))));
    stage.hold = |job| crate::is_run(&job.task);
    (0..33).for_each(|_| witness(&mut stage, &one_each, &[]));
    assert_eq!((stage.ledger.queued_transfers().len(), book(&stage).taken), (2048, 7 + 2048));
    give(&mut stage, |it| withdraw(it, withdrawal(5, 0)));
    stage.hold = |_| false;
    stage.until(|ledger| ledger.vault().unwrap().taken > 7 + 2048);
    assert_eq!(debts(&stage), []);
}

#[test]
fn dust_for_one_balance_is_added_up_or_goes_back_and_holds_up_no_other() {
    let mut stage = opened();
    stage.hold = |job| crate::is_run(&job.task);
    (0..9).for_each(|_| witness(&mut stage, &[deposit(TRADER, 1); Sighting::MOST], &[]));
    let queued = |stage: &Stage| Vec::from_iter(stage.ledger.queued_transfers().iter().map(|it| it.transfer.amount));
    assert_eq!(queued(&stage), [&[1, 1, 1, 253][..], &[256; 8]].concat());
    (0..53).for_each(|_| witness(&mut stage, &[deposit(TRADER, 1)], &[]));
    assert_eq!((debts(&stage), stage.ledger.total(Holding::Cash)), (vec![Debt::Refund], CASH + 9 * 256 + 52));
    witness(&mut stage, &[Arrival { holding: 1, ..deposit(TRADER, 7) }], &[]);
    assert_eq!(queued(&stage)[64..], [7]);
}

/// Slots run as usual, while a stranger pays in a cent for trader 0 twice in each.
fn under_dust() -> Stage {
    let mut stage = opened();
    for _ in 0..100 {
        stage.slots(1);
        (0..2).for_each(|_| witness(&mut stage, &[Arrival { payer: Address([2; 20]), ..deposit(TRADER, 1) }], &[]));
    }
    stage
}

#[test]
#[should_panic(expected = "its deposit goes back")]
fn an_owners_deposit_is_credited_under_sustained_dust() {
    let mut stage = under_dust();
    let key = Arrival::sequence(book(&stage).taken);
    witness(&mut stage, &[deposit(TRADER, 5000)], &[]);
    assert_eq!(book(&stage).debts.get(&key), None, "its deposit goes back");
}

#[test]
#[should_panic(expected = "it has waited 65 slots")]
fn sustained_dust_delays_an_owners_withdrawal_by_only_a_few_slots() {
    let mut stage = under_dust();
    give(&mut stage, |it| withdraw(it, withdrawal(5, 0)));
    let is_debited = |stage: &Stage| debts(stage).iter().any(|it| matches!(it, Debt::Withdrawal { .. }));
    let slots = (1..200).find(|_| {
        stage.slots(1);
        is_debited(&stage)
    });
    let slots = slots.expect("it is debited in the end");
    assert!(slots <= 8, "it has waited {slots} slots");
}

/// Witnesses give a blank under its new number: see `vault/src/correction.rs`.
#[test]
fn a_deposit_that_a_changed_final_block_has_moved_back_is_credited_once() {
    let (mut stage, moved) = (opened(), deposit(TRADER, 70));
    witness(&mut stage, &[moved], &[]);
    let blank = Arrival { payer: Address([0; 20]), holding: 0, is_bond: false, amount: 0, beneficiary: [0; 32] };
    let chain = [Arrival { holding: 1, ..deposit(TRADER, 30) }, blank];
    [0, 1, 3].into_iter().for_each(|witness| give(&mut stage, |it| sighting(it, witness, 7, &chain, &[])));
    assert_eq!(stage.ledger.total(Holding::Cash), CASH + 70, "it is credited twice");
    assert_eq!((book(&stage).taken, debts(&stage)), (9, vec![Debt::Refund]));
}

#[test]
fn deposits_of_one_block_do_not_together_pass_the_venues_bound() {
    let mut stage = opened();
    witness(&mut stage, &[deposit(TRADER, Holding::Cash.bound() / 2); 2], &[]);
    assert_eq!(
        (debts(&stage), stage.ledger.total(Holding::Cash)),
        (vec![Debt::Refund], CASH + Holding::Cash.bound() / 2)
    );
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(16))]

    /// Witness 3 says whatever it likes. The others say the truth, in any pieces, order and number of times.
    #[test]
    fn the_ledger_takes_just_the_chains_arrivals(words in prop::collection::vec((0..4_u8, 0..12_usize, 1..4_usize), 0..60)) {
        let mut stage = opened();
        let named = |amount: u64| if amount.is_multiple_of(3) { Account::Trader(TraderId(7)) } else { TRADER };
        let (chain, start) = (Vec::from_iter((1..16).map(|it| deposit(named(it), it))), book(&stage).digest);
        for (witness, first, count) in words.into_iter().chain([(0, 0, 15), (1, 0, 15), (2, 0, 15)]) {
            let told = if witness == 3 { first / 2 } else { first };
            stage.block(vec![sighting(&stage, witness, 7 + first as u64, &chain[told..told + count], &[])]);
            let taken = &chain[..book(&stage).taken as usize - 7];
            prop_assert_eq!(book(&stage).digest, taken.iter().fold(start, |digest: Digest, it| it.after(digest)));
        }
        prop_assert_eq!((stage.ledger.total(Holding::Cash), debts(&stage).len()), (CASH + 120 - 45, 5));
    }
}

/// A known bug: witnesses whose views lack its first credit give no blank.
#[test]
#[should_panic(expected = "it is credited twice")]
fn a_moved_deposit_is_credited_once_though_three_witnesses_lag() {
    let (mut stage, moved) = (opened(), deposit(TRADER, 70));
    witness(&mut stage, &[moved], &[]);
    let chain = [Arrival { holding: 1, ..deposit(TRADER, 30) }, moved];
    [0, 1, 3].into_iter().for_each(|witness| give(&mut stage, |it| sighting(it, witness, 7, &chain, &[])));
    assert_eq!(stage.ledger.total(Holding::Cash), CASH + 70, "it is credited twice");
}
