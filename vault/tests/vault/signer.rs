//! What a signer signs, against the real contract and a ledger written out by hand.

use qm_vault::Statement::{Close, Pay, Refund, Release, Settle, Slash, Succeed};
use qm_vault::contract::{Arrival, Payment, Vault};
use qm_vault::{
    Bond, ChainView, Decision, FinalBalance, Hold, LedgerView, UNOPENED, WindingUp, Withdrawal, decide, digest,
    final_list,
};

use crate::bench::*;

/// The first user's deposit of 900 is credited, and 100 of it is debited in slot 10, to be paid to the second user.
/// The third user's bond of 500 is accepted.
fn venue() -> (Bench, LedgerView) {
    let mut bench = Bench::holding(900);
    bench.bond(USERS[2], 500).unwrap();
    let arrivals = bench.view(&LedgerView::default()).arrivals;
    let account = USERS[0].into_word();
    let ledger = LedgerView {
        venue: VENUE,
        vouched_before: 11,
        totals: vec![800, 0],
        taken: 2,
        digest: digest(&arrivals),
        payees: [(account, USERS[1])].into(),
        withdrawals: vec![Withdrawal { id: id(1), account, holding: 0, amount: 100, debited: Some(10) }],
        bonds: [(1, Bond { left: 500, is_released: false })].into(),
        ..LedgerView::default()
    };
    (bench, ledger)
}

fn wind_up(ledger: &mut LedgerView) {
    let balance = FinalBalance { account: USERS[0].into_word(), holding: 0, amount: ledger.totals[0] };
    ledger.winding_up = Some(WindingUp { end_slot: 11, balances: vec![balance] });
}

fn held(hold: Hold) -> Decision {
    Decision { statements: Vec::new(), holds: vec![hold] }
}

impl Bench {
    /// The ledger takes every arrival so far.
    fn witness(&mut self, ledger: &mut LedgerView) {
        let arrivals = self.view(ledger).arrivals;
        (ledger.taken, ledger.digest) = (arrivals.len() as u64, digest(&arrivals));
    }

    fn decide(&mut self, ledger: &LedgerView) -> Decision {
        decide(ledger, &self.view(ledger))
    }

    /// Brings all that a signer would sign, none of which may be held or refused.
    fn obey(&mut self, ledger: &LedgerView) -> Vec<qm_vault::Statement> {
        let Decision { statements, holds } = self.decide(ledger);
        assert_eq!(holds, []);
        statements.iter().for_each(|it| self.bring(it).unwrap());
        statements
    }
}

#[test]
fn a_withdrawal_is_signed_once_its_slot_is_audited_and_until_it_is_paid() {
    let (mut bench, mut ledger) = venue();
    assert_eq!(bench.decide(&LedgerView { vouched_before: 10, ..ledger.clone() }), held(Hold::Unaudited(10)));
    let nowhere = LedgerView { payees: [].into(), ..ledger.clone() };
    assert_eq!(bench.decide(&nowhere), held(Hold::NoPayee(USERS[0].into_word())));
    ledger.withdrawals.push(Withdrawal { id: id(2), debited: None, ..ledger.withdrawals[0] });
    assert_eq!(bench.obey(&ledger), [pay(1, 100)]);
    assert_eq!(bench.obey(&ledger), []);
    ledger.withdrawals.clear();
    assert_eq!(bench.obey(&ledger), []);
}

#[test]
fn one_minted_cent_holds_every_payment() {
    let (mut bench, mut ledger) = venue();
    // Neither a deposit that is on its way nor the bond may cover for it.
    bench.deposit(USERS[0], 0, 50).unwrap();
    ledger.totals[0] += 1;
    assert_eq!(bench.decide(&ledger), held(Hold::Shortfall { holding: 0, held: 950, owed: 951 }));
    bench.send(key(CUSTODIAN).address(), Vault::payInCall { holding: 0, amount: 1 }).unwrap();
    assert_eq!(bench.decide(&ledger).statements, [pay(1, 100)]);
    ledger.totals.push(1);
    assert_eq!(bench.decide(&ledger), held(Hold::Shortfall { holding: 2, held: 0, owed: 1 }));
}

#[test]
fn a_ledger_that_differs_from_the_chain_in_unknown_ways_gets_nothing_signed() {
    let (mut bench, good) = venue();
    let mut diverted = bench.view(&good).arrivals;
    diverted[0].beneficiary = id(7);
    let mut decided = |change: &dyn Fn(&mut LedgerView)| {
        let mut ledger = good.clone();
        change(&mut ledger);
        bench.decide(&ledger)
    };
    assert_eq!(decided(&|it| it.digest = digest(&diverted)), held(Hold::FalseArrivals));
    assert_eq!(decided(&|it| it.taken += 1), held(Hold::NotFinal(2)));
    assert_eq!(decided(&|it| it.withdrawals.push(it.withdrawals[0])), held(Hold::RepeatedId(id(1))));
    assert_eq!(decided(&|it| it.venue = SUCCESSOR), held(Hold::OtherVenue(VENUE)));
}

/// The ledger has taken these in the place of whatever the chain has.
fn corrected(bench: &mut Bench, ledger: &LedgerView, taken: &[Arrival]) -> LedgerView {
    let mut ledger = LedgerView { taken: taken.len() as u64, digest: digest(taken), ..ledger.clone() };
    let chain = bench.view(&ledger).arrivals;
    ledger.correct(&chain, &(0..).zip(taken.iter().cloned()).collect());
    ledger
}

fn pay_in(bench: &mut Bench, amount: u64) {
    bench.send(key(CUSTODIAN).address(), Vault::payInCall { holding: 0, amount }).unwrap();
}

#[test]
fn after_a_false_credit_the_true_deposit_goes_back_and_payments_wait_only_for_the_custodian() {
    let (mut bench, mut ledger) = venue();
    bench.deposit(USERS[2], 0, 30).unwrap();
    let mut taken = bench.view(&ledger).arrivals;
    taken[2] = Arrival { amount: 70, ..taken[0].clone() };
    ledger.totals[0] += 70;
    let mut forged = LedgerView { taken: 3, digest: digest(&taken), ..ledger.clone() };
    forged.correct(&bench.view(&ledger).arrivals, &[(2, Arrival { amount: 71, ..taken[2].clone() })].into());
    assert_eq!(bench.decide(&forged), held(Hold::FalseArrivals));

    let mut ledger = corrected(&mut bench, &ledger, &taken);
    assert_eq!(bench.decide(&ledger), held(Hold::Shortfall { holding: 0, held: 930, owed: 1000 }));
    pay_in(&mut bench, 70);
    assert_eq!(bench.obey(&ledger), [pay(1, 100), Refund { venue: VENUE, arrival: 2 }]);
    let told = serde_json::json!(ChainView::new(bench.vault, &ledger, &bench.view(&ledger)));
    assert_eq!(told["returned"], serde_json::json!([]), "the ledger's arrival 2 is another");

    (ledger.venue, ledger.predecessors) = (SUCCESSOR, vec![VENUE]);
    assert_eq!(bench.obey(&ledger), [Succeed { venue: VENUE, successor: SUCCESSOR }]);
    empty(&mut bench, ledger);
    assert_eq!(USERS.map(|it| bench.balance(0, it)), [RICH - 900, RICH + 970, RICH]);
}

#[test]
fn arrivals_that_a_reorganisation_has_only_renumbered_cost_nobody_anything() {
    let (mut bench, mut ledger) = venue();
    bench.deposit(USERS[2], 0, 30).unwrap();
    let mut taken = bench.view(&ledger).arrivals;
    taken.rotate_left(1);
    (ledger.bonds, ledger.refused) = ([(0, Bond { left: 450, is_released: false })].into(), [1].into());
    let ledger = corrected(&mut bench, &ledger, &taken);
    let venue = VENUE;
    assert_eq!(
        bench.obey(&ledger),
        [Slash { venue, arrival: 1, left: 450 }, pay(1, 100), Refund { venue, arrival: 2 }]
    );
    let told = serde_json::json!(ChainView::new(bench.vault, &ledger, &bench.view(&ledger)));
    assert_eq!(told["returned"], serde_json::json!([1]));
    empty(&mut bench, ledger);
    assert_eq!(USERS.map(|it| bench.balance(0, it)), [RICH - 900, RICH + 900, RICH - 50]);
}

#[test]
#[should_panic(expected = "the custodian must make it good: [Shortfall { holding: 0, held: 930, owed: 1000 }]")]
fn a_deposit_that_a_changed_final_block_has_replaced_costs_the_custodian_nothing() {
    let (mut bench, mut ledger) = venue();
    bench.deposit(USERS[2], 0, 30).unwrap();
    let mut taken = bench.view(&ledger).arrivals;
    taken[2] = Arrival { amount: 70, ..taken[0].clone() };
    ledger.totals[0] += 70;
    let ledger = corrected(&mut bench, &ledger, &taken);
    let holds = bench.decide(&ledger).holds;
    assert!(holds.is_empty(), "the custodian must make it good: {holds:?}");
}

/// The ledger, which has `taken` these, takes all that a witness gives it. It credits any deposit, and stakes no second bond.
fn take_the_rest(bench: &mut Bench, ledger: &mut LedgerView, taken: &mut Vec<Arrival>) -> LedgerView {
    ledger.assets = Some(Vec::new());
    let seen = corrected(bench, ledger, taken);
    let told = serde_json::json!(ChainView::new(bench.vault, &seen, &bench.view(&seen)));
    while let Some(it) = told["arrivals"].get(taken.len().to_string()) {
        let (number, amount, is_bond) = (taken.len() as u64, it["amount"].as_u64().unwrap(), it["is_bond"] == true);
        match amount {
            _ if is_bond => _ = ledger.bonds.insert(number, Bond { left: amount, is_released: true }),
            0 => _ = ledger.refused.insert(number),
            _ => ledger.totals[0] += amount,
        }
        let [payer, beneficiary] = ["payer", "beneficiary"].map(|key| it[key].as_str().unwrap());
        let (payer, beneficiary) = (payer.parse().unwrap(), beneficiary.parse().unwrap());
        taken.push(Arrival { payer, holding: 0, isBond: is_bond, amount, beneficiary });
    }
    corrected(bench, ledger, taken)
}

/// The ledger has taken the last one as arrival 2, before another was put ahead of it.
fn moved_back() -> (Bench, LedgerView, Vec<Arrival>) {
    let (mut bench, mut ledger) = venue();
    bench.deposit(USERS[2], 0, 30).unwrap();
    bench.deposit(USERS[0], 0, 40).unwrap();
    let mut taken = bench.view(&ledger).arrivals;
    taken.remove(2);
    ledger.totals[0] += 40;
    (bench, ledger, taken)
}

#[test]
fn a_deposit_that_a_changed_final_block_has_moved_back_costs_the_custodian_nothing() {
    let (mut bench, mut ledger, mut taken) = moved_back();
    // This one is alike, and is a second deposit.
    bench.deposit(USERS[0], 0, 40).unwrap();
    let ledger = take_the_rest(&mut bench, &mut ledger, &mut taken);
    let holds = bench.decide(&ledger).holds;
    assert!(holds.is_empty(), "the custodian must make it good: {holds:?}");
    assert_eq!((ledger.taken, ledger.totals[0]), (5, 800 + 2 * 40));
    assert!(ledger.correction.as_ref().unwrap().false_arrivals.is_empty());
    assert_eq!(bench.obey(&ledger), [pay(1, 100), Refund { venue: VENUE, arrival: 2 }]);
    empty(&mut bench, ledger);
    assert_eq!(USERS.map(|it| bench.balance(0, it)), [RICH - 980, RICH + 980, RICH]);
}

#[test]
fn a_deposit_like_a_false_one_that_the_custodian_has_made_good_is_credited() {
    let (mut bench, mut ledger, mut taken) = moved_back();
    pay_in(&mut bench, 40);
    let ledger = take_the_rest(&mut bench, &mut ledger, &mut taken);
    assert_eq!((ledger.totals[0], bench.decide(&ledger).holds), (800 + 2 * 40, vec![]));
}

#[test]
fn a_bond_that_a_changed_final_block_has_moved_back_stays_staked() {
    let (mut bench, mut ledger) = venue();
    bench.deposit(USERS[2], 0, 30).unwrap();
    bench.bond(USERS[0], 9).unwrap();
    let mut taken = bench.view(&ledger).arrivals;
    taken.remove(2);
    ledger.bonds.insert(2, Bond { left: 9, is_released: false });
    let ledger = take_the_rest(&mut bench, &mut ledger, &mut taken);
    let Decision { statements, holds } = bench.decide(&ledger);
    assert_eq!((statements, holds), (vec![pay(1, 100), Refund { venue: VENUE, arrival: 2 }], vec![]));
}

#[test]
fn a_witness_gives_no_arrival_while_it_cannot_tell_which_the_ledger_has() {
    let (mut bench, ledger, taken) = moved_back();
    let ledger = LedgerView { taken: 3, digest: digest(&taken), ..ledger };
    assert_eq!(
        serde_json::json!(ChainView::new(bench.vault, &ledger, &bench.view(&ledger)))["arrivals"],
        serde_json::json!({})
    );
}

#[test]
fn false_arrivals_past_the_chains_last_do_not_keep_a_vault_from_being_wound_up() {
    let (mut bench, mut ledger) = venue();
    let mut taken = bench.view(&ledger).arrivals;
    taken.extend([Arrival { amount: 70, ..taken[0].clone() }, Arrival { payer: USERS[1], ..taken[1].clone() }]);
    ledger.totals[0] += 70;
    ledger.bonds.insert(3, ledger.bonds[&1]);
    let behind = corrected(&mut bench, &ledger, &taken);
    let Decision { statements, holds } = bench.decide(&behind);
    assert_eq!((statements, holds), (vec![], vec![Hold::NotFinal(2); 2]), "a node that is behind shows no shortfall");

    // It takes the number of the false deposit, so the ledger never hears of it.
    bench.bond(USERS[0], 9).unwrap();
    pay_in(&mut bench, 70);
    ledger.bonds.values_mut().for_each(|bond| bond.is_released = true);
    let ledger = corrected(&mut bench, &ledger, &taken);
    empty(&mut bench, ledger);
    assert_eq!(USERS.map(|it| bench.balance(0, it)), [RICH - 900, RICH + 970, RICH]);
}

/// Winds the venue up, and brings every claim.
fn empty(bench: &mut Bench, mut ledger: LedgerView) {
    wind_up(&mut ledger);
    ledger.bonds.values_mut().for_each(|bond| bond.is_released = true);
    while !bench.obey(&ledger).is_empty() {}
    final_list(&ledger, &bench.view(&ledger)).unwrap().claims().for_each(|claim| drop(bench.claim(claim)));
    assert_eq!(bench.balance(0, bench.vault.address), 0);
}

#[test]
fn a_refund_that_the_last_copy_of_the_ledger_lacks_does_not_pass_for_a_shortfall() {
    let (mut bench, ledger) = venue();
    bench.deposit(USERS[2], 0, 30).unwrap();
    bench.bring(&Refund { venue: VENUE, arrival: 2 }).unwrap();
    empty(&mut bench, ledger);
}

#[test]
fn the_vault_is_handed_to_a_venue_that_has_not_begun_only_to_wind_it_up() {
    let (mut bench, old) = venue();
    let mut new = LedgerView { venue: SUCCESSOR, predecessors: vec![VENUE], has_not_begun: true, ..old };
    assert_eq!(bench.decide(&new), held(Hold::NotBegun));
    wind_up(&mut new);
    assert_eq!(bench.obey(&new), [Succeed { venue: VENUE, successor: SUCCESSOR }]);
}

#[test]
fn a_winding_up_returns_no_bond_before_the_custodian_has_joined_in_closing_the_vault() {
    let (mut bench, mut ledger) = venue();
    wind_up(&mut ledger);
    ledger.bonds.insert(1, Bond { left: 500, is_released: true });
    assert_eq!(bench.obey(&ledger), [Close { venue: VENUE }]);
    assert_eq!(bench.obey(&ledger)[0], Release { venue: VENUE, arrival: 1, left: 500 });
}

#[test]
fn only_what_the_ledger_refused_goes_back() {
    let (mut bench, mut ledger) = venue();
    bench.obey(&ledger);
    bench.deposit(USERS[2], 1, 30).unwrap();
    bench.bond(USERS[2], 9).unwrap();
    assert_eq!(bench.obey(&ledger), []);
    bench.witness(&mut ledger);
    ledger.refused.insert(2);
    ledger.bonds.insert(3, Bond { left: 9, is_released: true });
    let told = |bench: &mut Bench| serde_json::json!(ChainView::new(bench.vault, &ledger, &bench.view(&ledger)));
    assert_eq!(told(&mut bench)["returned"], serde_json::json!([]));
    let venue = VENUE;
    assert_eq!(bench.obey(&ledger), [Release { venue, arrival: 3, left: 9 }, Refund { venue, arrival: 2 }]);
    assert_eq!(bench.obey(&ledger), []);
    assert_eq!(told(&mut bench)["returned"], serde_json::json!([2, 3]));
    assert_eq!([0, 1].map(|holding| bench.balance(holding, USERS[2])), [RICH - 500, RICH]);
}

#[test]
fn the_ledger_is_told_only_of_whole_payments_and_only_by_its_own_vault() {
    let (mut bench, mut ledger) = venue();
    bench.deposit(USERS[0], 0, 2 * CAP).unwrap();
    bench.witness(&mut ledger);
    ledger.withdrawals.push(Withdrawal { id: id(2), amount: 2 * CAP, ..ledger.withdrawals[0] });
    bench.obey(&ledger);
    bench.deposit(USERS[0], 0, 5).unwrap();
    let mut view = bench.view(&ledger);
    for (serves, is_told) in [(VENUE, true), (UNOPENED, true), (SUCCESSOR, false)] {
        view.venue = serves;
        let told = serde_json::json!(ChainView::new(bench.vault, &ledger, &view));
        assert_eq!(told["paid"], serde_json::json!(Vec::from_iter(is_told.then(|| format!("{:x}", id(1))))));
        assert_eq!(told["arrivals"]["3"]["amount"] == 5, is_told);
    }
}

#[test]
fn a_false_proof_pays_nothing_and_still_costs_the_bond() {
    let (mut bench, mut ledger) = venue();
    (ledger.vouched_before, ledger.bonds) = (10, [(1, Bond { left: 0, is_released: false })].into());
    let slash = Slash { venue: VENUE, arrival: 1, left: 0 };
    assert_eq!(bench.decide(&ledger), Decision { statements: vec![slash], holds: vec![Hold::Unaudited(10)] });
}

#[test]
fn a_successor_is_followed_once_its_past_is_audited_and_its_bonds_are_there() {
    let (mut bench, old) = venue();
    let new = LedgerView { venue: SUCCESSOR, predecessors: vec![VENUE], first_slot: 11, ..old.clone() };
    assert_eq!(bench.decide(&LedgerView { first_slot: 12, ..new.clone() }), held(Hold::Unaudited(11)));
    let minted = LedgerView { totals: vec![801], ..new.clone() };
    assert_eq!(bench.decide(&minted), held(Hold::Shortfall { holding: 0, held: 900, owed: 901 }));
    let raised = LedgerView { bonds: [(1, Bond { left: 501, is_released: false })].into(), ..new.clone() };
    assert_eq!(bench.decide(&raised), held(Hold::UnbackedBond(1)));

    assert_eq!(bench.obey(&new), [Succeed { venue: VENUE, successor: SUCCESSOR }]);
    assert_eq!(bench.decide(&old), held(Hold::OtherVenue(SUCCESSOR)));
    assert_eq!(bench.decide(&LedgerView { venue: id(9), ..new.clone() }), held(Hold::OtherVenue(SUCCESSOR)));
    assert_eq!(bench.obey(&new), [Pay { venue: SUCCESSOR, payment: payment(1, 100) }]);
}

#[test]
fn a_debit_that_is_paid_voided_and_made_again_by_a_successor_is_paid_once() {
    let (mut bench, old) = venue();
    bench.obey(&old);
    let mut new = LedgerView { venue: SUCCESSOR, predecessors: vec![VENUE], first_slot: 10, ..old };
    (new.withdrawals[0].debited, new.totals[0]) = (None, 900);
    assert_eq!(bench.decide(&new), held(Hold::Shortfall { holding: 0, held: 800, owed: 900 }));
    (new.withdrawals[0].debited, new.totals[0]) = (Some(10), 800);
    assert_eq!(bench.obey(&new), [Succeed { venue: VENUE, successor: SUCCESSOR }]);
    assert_eq!(bench.obey(&new), []);
    assert_eq!(bench.balance(0, USERS[1]), RICH + 100);
}

#[test]
fn a_vault_is_not_closed_on_accounts_that_do_not_hold() {
    let (mut bench, mut ledger) = venue();
    wind_up(&mut ledger);
    assert_eq!(bench.decide(&LedgerView { vouched_before: 10, ..ledger.clone() }), held(Hold::Unaudited(10)));
    assert_eq!(bench.decide(&LedgerView { totals: vec![799], ..ledger.clone() }), held(Hold::FalseBalances(0)));
    assert_eq!(final_list(&ledger, &bench.view(&ledger)), Err(Hold::NotOver));
    let mut minted = LedgerView { totals: vec![801], ..ledger.clone() };
    wind_up(&mut minted);
    assert_eq!(bench.decide(&minted), held(Hold::Shortfall { holding: 0, held: 900, owed: 901 }));
    ledger.withdrawals.clear();
    assert_eq!(bench.decide(&LedgerView { vouched_before: 10, ..ledger.clone() }), held(Hold::Unaudited(10)));

    bench.bring(&Close { venue: VENUE }).unwrap();
    bench.bring(&Settle { venue: VENUE, list: id(9) }).unwrap();
    assert_eq!(final_list(&ledger, &bench.view(&ledger)), Err(Hold::OtherList));
}

#[test]
fn winding_up_empties_the_vault_exactly() {
    let (mut bench, mut ledger) = venue();
    // One debit was paid and then voided, one is paid in part, and one not at all. One deposit came too late.
    bench.deposit(USERS[0], 0, 2 * CAP).unwrap();
    bench.witness(&mut ledger);
    ledger.withdrawals.push(Withdrawal { id: id(2), amount: 2 * CAP, ..ledger.withdrawals[0] });
    bench.obey(&ledger);
    ledger.withdrawals.push(Withdrawal { id: id(3), amount: 7, ..ledger.withdrawals[0] });
    (ledger.withdrawals[0].debited, ledger.totals[0]) = (None, 900 - 7);
    bench.deposit(USERS[2], 1, 30).unwrap();
    wind_up(&mut ledger);

    assert_eq!(bench.obey(&ledger), [Close { venue: VENUE }]);
    let list = final_list(&ledger, &bench.view(&ledger)).unwrap();
    let mut amounts = Vec::from_iter(list.claims().map(|it| it.payment).map(|Payment { amount, .. }| amount));
    amounts.sort_unstable();
    assert_eq!(amounts, [7, 30, 793, 2 * CAP]);
    assert_eq!(bench.obey(&ledger), [Settle { venue: VENUE, list: list.root() }]);
    ledger.bonds = [(1, Bond { left: 450, is_released: true })].into();
    assert_eq!(bench.obey(&ledger), [Release { venue: VENUE, arrival: 1, left: 450 }]);
    for _ in 0..2 {
        bench.now += DAY;
        list.claims().for_each(|claim| drop(bench.claim(claim)));
        assert_eq!(final_list(&ledger, &bench.view(&ledger)).as_ref(), Ok(&list));
    }
    assert_eq!([0, 1].map(|holding| bench.balance(holding, bench.vault.address)), [0, 0]);
    assert_eq!(USERS.map(|it| bench.balance(0, it)), [RICH - 900 - 2 * CAP, RICH + 900 + 2 * CAP, RICH - 50]);
}
