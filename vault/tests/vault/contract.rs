//! Money in and out of the contract.

use alloy::primitives::{Address, B256, U256};
use alloy::sol_types::SolCall;
use proptest::prelude::*;
use qm_vault::Statement::{Announce, Close, Pay, Refund, Release, Settle, Slash, Succeed};
use qm_vault::contract::{Arrival, Payment, Terms, Vault};
use qm_vault::{FinalList, VaultId, refund_id};

use crate::bench::*;

#[test]
fn arrivals_are_numbered_and_paged() {
    let mut bench = Bench::holding(7);
    bench.bond(USERS[1], 5).unwrap();
    bench.deposit(USERS[2], 1, 3).unwrap();
    let bond = Arrival { payer: USERS[1], holding: 0, isBond: true, amount: 5, beneficiary: id(0xb0) };
    assert_eq!(bench.read(Vault::arrivalsCall { first: 1, most: 1 }), [bond]);
    assert_eq!(bench.read(Vault::arrivalsCall { first: 1, most: 9 }).len(), 2);
    assert_eq!(bench.read(Vault::arrivalsCall { first: 9, most: 9 }), []);
    assert_eq!([0, 1].map(|holding| bench.balance(holding, bench.vault.address)), [12, 3]);
}

#[test]
fn a_deposit_that_would_not_be_backed_is_refused() {
    let mut bench = Bench::new();
    refused!(bench.deposit(USERS[0], 0, 0), ZeroAmount);
    refused!(bench.deposit(USERS[0], 2, 1), NotListed);
    assert_eq!(bench.deposit(USERS[0], 0, RICH + 1), Err(None));
    bench.tell(bench.tokens[0], TrialToken::setFeeCall { fee: U256::ONE });
    refused!(bench.deposit(USERS[0], 0, 1), InexactTransfer);
    assert_eq!((bench.read(Vault::arrivedCall), bench.balance(0, USERS[0])), (0, RICH));
}

#[test]
fn a_voucher_is_paid_once_whoever_signs_and_whatever_its_terms() {
    let mut bench = Bench::holding(900);
    bench.bring(&pay(1, 100)).unwrap();
    refused!(bench.bring(&pay(1, 100)), AlreadyPaid);
    refused!(bench.signed_by(&pay(1, 100), &[3, 2, 1, CUSTODIAN]), AlreadyPaid);
    refused!(bench.bring(&pay(1, 200)), OtherTerms);
    assert_eq!(bench.balance(0, USERS[1]), RICH + 100);
}

#[test]
fn signatures_serve_only_their_own_terms_vault_and_chain() {
    let mut bench = Bench::holding(900);
    let (good, vault) = (payment(1, 100), bench.vault);
    let others = [
        Payment { to: USERS[2], ..good.clone() },
        Payment { amount: 101, ..good.clone() },
        Payment { holding: 1, ..good.clone() },
        Payment { id: id(2), ..good },
    ];
    for payment in others {
        refused!(bench.carry(&Pay { venue: VENUE, payment }, approval(vault, &pay(1, 100), ALL)), NotASigner);
    }
    for other in [VaultId { chain: 2, ..vault }, VaultId { address: FUND, ..vault }] {
        refused!(bench.carry(&pay(1, 100), approval(other, &pay(1, 100), ALL)), NotASigner);
    }
}

#[test]
fn a_payment_that_would_lose_tokens_or_take_bonds_is_refused() {
    let mut bench = Bench::holding(100);
    bench.bond(USERS[2], 500).unwrap();
    refused!(bench.bring(&pay(1, 101)), NotHeld);
    for to in [Address::ZERO, bench.vault.address] {
        refused!(bench.bring(&Pay { venue: VENUE, payment: Payment { to, ..payment(1, 1) } }), BadPayee);
    }
    refused!(bench.bring(&Refund { venue: VENUE, arrival: 1 }), NoSuchDeposit);
    refused!(bench.bring(&Slash { venue: VENUE, arrival: 0, left: 0 }), BondIsAlreadyLower);
    refused!(bench.bring(&Release { venue: VENUE, arrival: 0, left: 100 }), NoBondLeft);
}

#[test]
fn a_payment_over_the_cap_goes_in_parts_and_refunds_do_not_wait_for_it() {
    let mut bench = Bench::holding(5 * CAP);
    bench.deposit(USERS[2], 0, 40).unwrap();
    let large = pay(1, 2 * CAP + 1);
    for sent in [CAP, 2 * CAP] {
        bench.bring(&large).unwrap();
        bench.now += DAY - 1;
        refused!(bench.bring(&large), CapReached);
        assert_eq!(bench.balance(0, USERS[1]), RICH + sent);
        if sent == CAP {
            bench.bring(&Refund { venue: VENUE, arrival: 1 }).unwrap();
        }
        bench.now += 1;
    }
    bench.bring(&large).unwrap();
    refused!(bench.bring(&large), AlreadyPaid);
    refused!(bench.bring(&Refund { venue: VENUE, arrival: 1 }), AlreadyPaid);
    assert_eq!(USERS.map(|it| bench.balance(0, it)), [RICH - 5 * CAP, RICH + 2 * CAP + 1, RICH]);
    assert_eq!(bench.read(Vault::sentCall { ids: vec![refund_id(1)] }), [40]);
}

/// How long a payment of one cent waits, if it comes just after a large one and is tried each hour.
fn hours_behind_a_large_payment(does_the_large_one_go_first: bool) -> usize {
    let (mut bench, large) = (Bench::holding(5 * CAP), pay(1, 3 * CAP));
    bench.bring(&large).unwrap();
    let waits = |_: &usize| {
        if does_the_large_one_go_first {
            _ = bench.bring(&large);
        }
        let done = bench.bring(&pay(2, 1));
        bench.now += DAY / 24;
        done.map_err(|error| refused!(Err::<(), _>(error), CapReached)).is_err()
    };
    (0..7 * 24).take_while(waits).count()
}

#[test]
#[should_panic(expected = "a cent has waited 24 hours")]
fn a_small_payment_does_not_wait_for_a_cap_that_a_large_one_has_taken() {
    let hours = hours_behind_a_large_payment(false);
    assert!(hours == 0, "a cent has waited {hours} hours");
}

#[test]
#[should_panic(expected = "a cent has waited 72 hours")]
fn a_small_payment_waits_a_day_at_most_though_each_part_of_a_large_one_is_brought_first() {
    let hours = hours_behind_a_large_payment(true);
    assert!(hours <= 24, "a cent has waited {hours} hours");
}

#[test]
fn a_blocked_address_holds_up_only_its_own_payment() {
    let mut bench = Bench::holding(900);
    bench.tell(bench.tokens[0], TrialToken::setBlockedCall { who: USERS[1], isBlocked: true });
    assert_eq!(bench.bring(&pay(1, 100)), Err(None));
    bench.bring(&Pay { venue: VENUE, payment: Payment { to: USERS[2], ..payment(2, 50) } }).unwrap();
    bench.tell(bench.tokens[0], TrialToken::setBlockedCall { who: USERS[1], isBlocked: false });
    bench.bring(&pay(1, 100)).unwrap();
    assert_eq!(USERS.map(|it| bench.balance(0, it)), [RICH - 900, RICH + 100, RICH + 50]);
}

#[test]
fn a_token_cannot_call_back_in() {
    let mut bench = Bench::holding(900);
    let callee = bench.vault.address;
    let again = pay(1, 100).call(approval(bench.vault, &pay(1, 100), ALL));
    let deposit = Vault::depositCall { account: id(1), holding: 0, amount: 1 }.abi_encode().into();
    for data in [again, deposit] {
        bench.tell(bench.tokens[0], TrialToken::callBackCall { callee, data });
        refused!(bench.bring(&pay(1, 100)), ReentrancyGuardReentrantCall);
        refused!(bench.deposit(USERS[0], 0, 1), ReentrancyGuardReentrantCall);
    }
}

#[test]
fn a_bond_is_slashed_once_in_any_order_and_the_rest_goes_back_once() {
    let mut bench = Bench::new();
    bench.bond(USERS[0], 500).unwrap();
    let slash = |left| Slash { venue: VENUE, arrival: 0, left };
    bench.bring(&slash(300)).unwrap();
    for stale in [300, 400] {
        refused!(bench.bring(&slash(stale)), BondIsAlreadyLower);
    }
    assert_eq!(bench.balance(0, FUND), 200);
    let release = Release { venue: VENUE, arrival: 0, left: 250 };
    refused!(bench.carry(&release, approval(bench.vault, &slash(250), &[0, 1, 2])), NotASigner);
    bench.bring(&release).unwrap();
    refused!(bench.bring(&release), NoBondLeft);
    refused!(bench.bring(&slash(0)), BondIsAlreadyLower);
    assert_eq!([FUND, USERS[0]].map(|it| bench.balance(0, it)), [250, RICH - 250]);
}

#[test]
fn a_succession_voids_open_signatures_and_keeps_what_was_paid() {
    let mut bench = Bench::holding(900);
    bench.bring(&pay(1, 100)).unwrap();
    bench.bring(&Succeed { venue: VENUE, successor: SUCCESSOR }).unwrap();
    for old in [pay(2, 100), Close { venue: VENUE }, Succeed { venue: VENUE, successor: id(9) }] {
        refused!(bench.bring(&old), NotASigner);
    }
    refused!(bench.bring(&Succeed { venue: SUCCESSOR, successor: VENUE }), BadSuccessor);
    refused!(bench.bring(&Pay { venue: SUCCESSOR, payment: payment(1, 100) }), AlreadyPaid);
    bench.bring(&Pay { venue: SUCCESSOR, payment: payment(2, 100) }).unwrap();
    assert_eq!(bench.balance(0, USERS[1]), RICH + 200);
}

#[test]
fn a_closed_vault_pays_only_its_list_which_changes_only_with_notice() {
    let mut bench = Bench::holding(900);
    bench.bring(&pay(1, 100)).unwrap();
    let list = FinalList::new(vec![payment(1, 100), payment(2, 300), payment(3, 500)]);
    let (claims, settle) = (Vec::from_iter(list.claims()), Settle { venue: VENUE, list: list.root() });
    refused!(bench.bring(&settle), NotClosed);
    bench.bring(&Close { venue: VENUE }).unwrap();
    for late in [pay(2, 300), Refund { venue: VENUE, arrival: 0 }, Succeed { venue: VENUE, successor: SUCCESSOR }] {
        refused!(bench.bring(&late), IsClosed);
    }
    refused!(bench.deposit(USERS[0], 0, 1), IsClosed);
    refused!(bench.claim(claims[1].clone()), NotSettled);
    bench.bring(&settle).unwrap();
    refused!(bench.bring(&Settle { venue: VENUE, list: id(9) }), AlreadySettled);
    refused!(bench.claim(claims[0].clone()), AlreadyPaid);
    refused!(bench.claim(qm_vault::Claim { payment: payment(2, 301), ..claims[1].clone() }), NotOnTheList);
    bench.claim(claims[1].clone()).unwrap();

    let corrected = FinalList::new(vec![payment(2, 300), Payment { to: USERS[2], ..payment(3, 500) }]);
    let terms = Terms { correctedList: corrected.root(), ..terms(bench.tokens) };
    bench.bring(&Announce { nonce: 0, terms: terms.clone(), with_custodian: true }).unwrap();
    bench.now += 7 * DAY;
    bench.send(FUND, Vault::enactCall { terms }).unwrap();
    refused!(bench.claim(claims[2].clone()), NotOnTheList);
    assert_eq!(Vec::from_iter(corrected.claims().map(|it| bench.claim(it).is_ok())), [false, true]);
    assert_eq!(USERS.map(|it| bench.balance(0, it)), [RICH - 900, RICH + 400, RICH + 500]);
}

#[test]
fn only_the_custodian_pays_in_and_that_credits_nobody() {
    let mut bench = Bench::new();
    let call = Vault::payInCall { holding: 0, amount: 70 };
    refused!(bench.send(USERS[0], call.clone()), NotTheCustodian);
    bench.send(key(CUSTODIAN).address(), call).unwrap();
    assert_eq!((bench.read(Vault::heldCall { holding: 0 }), bench.read(Vault::arrivedCall)), (U256::from(70), 0));
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]

    #[test]
    fn every_entry_of_a_list_of_any_length_can_be_claimed(amounts in prop::collection::vec(1..20_u64, 0..40)) {
        let mut bench = Bench::holding(900);
        let list = FinalList::new((0..).zip(&amounts).map(|(number, &amount)| payment(number, amount)).collect());
        assert_ne!(list.root(), B256::ZERO);
        bench.bring(&Close { venue: VENUE }).unwrap();
        bench.bring(&Settle { venue: VENUE, list: list.root() }).unwrap();
        list.claims().for_each(|claim| bench.claim(claim).unwrap());
        assert_eq!(bench.balance(0, USERS[1]), RICH + amounts.iter().sum::<u64>());
    }
}
