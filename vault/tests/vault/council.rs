//! Whose word counts, and how that changes.

use alloy::primitives::{Address, Signature, U256, uint};
use alloy::sol_types::SolValue;
use qm_vault::Statement::{Announce, Cancel, Close, Refund, Release, Resume, Settle, Slash, Succeed};
use qm_vault::contract::{Approval, Listing, Terms, Vault};
use qm_vault::{Council, FinalList, Signed, gather};

use crate::bench::*;

const STRANGER: u8 = 9;

fn announce(nonce: u64, terms: &Terms, with_custodian: bool) -> qm_vault::Statement {
    Announce { nonce, terms: terms.clone(), with_custodian }
}

#[test]
fn nothing_is_done_without_three_signers_nor_to_customers_without_the_custodian() {
    let mut bench = Bench::holding(900);
    bench.bond(USERS[0], 500).unwrap();
    let (venue, terms) = (VENUE, terms(bench.tokens));
    let statements = [
        pay(1, 100),
        Refund { venue, arrival: 0 },
        Slash { venue, arrival: 1, left: 400 },
        Release { venue, arrival: 1, left: 400 },
        announce(0, &terms, true),
        Cancel { nonce: 1 },
        announce(2, &terms, false),
        Resume { pause: 1, rearm: true },
        Succeed { venue, successor: SUCCESSOR },
        Close { venue: SUCCESSOR },
        Settle { venue: SUCCESSOR, list: id(1) },
    ];
    bench.deposit(USERS[0], 0, 100).unwrap();
    for statement in statements {
        if matches!(statement, Resume { .. }) {
            bench.send(key(0).address(), Vault::pauseCall).unwrap();
        }
        let last = if statement.needs_custodian() { &[CUSTODIAN][..] } else { &[] };
        for few in [&[][..], &[0], &[1, 3], &[2, 2, 2], &[0, 1, 0, 1]] {
            refused!(bench.signed_by(&statement, &[few, last].concat()), TooFewSigners);
        }
        for other in [CUSTODIAN, STRANGER] {
            refused!(bench.signed_by(&statement, &[&[0, 1, other], last].concat()), NotASigner);
        }
        if statement.needs_custodian() {
            refused!(bench.signed_by(&statement, &[0, 1, 2, 3]), NotTheCustodian);
            let unsigned = Approval { custodian: Default::default(), ..approval(bench.vault, &statement, ALL) };
            refused!(bench.carry(&statement, unsigned), NotTheCustodian);
        }
        bench.signed_by(&statement, &[&[3, 0, 2], last].concat()).unwrap();
    }
}

#[test]
fn signers_change_after_a_week_and_not_before() {
    let mut bench = Bench::holding(900);
    let old = terms(bench.tokens);
    let new = Terms { signers: [5, 6, 2, 3].map(|it| key(it).address()), ..old.clone() };
    bench.bring(&announce(0, &new, true)).unwrap();
    refused!(bench.bring(&announce(1, &old, true)), ChangeIsPending);
    refused!(bench.send(key(CUSTODIAN).address(), Vault::vetoCall), NothingToVeto);
    bench.now += 7 * DAY - 1;
    refused!(bench.send(FUND, Vault::enactCall { terms: new.clone() }), NotDue);
    refused!(bench.signed_by(&pay(1, 100), &[5, 6, 2, CUSTODIAN]), NotASigner);
    bench.bring(&pay(1, 100)).unwrap();
    bench.now += 1;
    refused!(bench.send(FUND, Vault::enactCall { terms: old }), NotAnnounced);
    bench.send(FUND, Vault::enactCall { terms: new.clone() }).unwrap();
    refused!(bench.send(FUND, Vault::enactCall { terms: new }), NotAnnounced);
    refused!(bench.bring(&pay(2, 100)), NotASigner);
    refused!(bench.signed_by(&pay(1, 100), &[5, 6, 2, CUSTODIAN]), AlreadyPaid);
    bench.signed_by(&pay(2, 100), &[5, 6, 2, CUSTODIAN]).unwrap();
}

#[test]
fn signers_alone_replace_a_custodian_only_if_it_is_silent_for_four_weeks() {
    let mut bench = Bench::new();
    let new = Terms { custodian: key(STRANGER).address(), ..terms(bench.tokens) };
    let joint = approval(bench.vault, &announce(0, &new, true), ALL);
    refused!(bench.carry(&announce(0, &new, false), joint), NotASigner);
    bench.bring(&announce(0, &new, false)).unwrap();
    refused!(bench.send(key(0).address(), Vault::vetoCall), NotTheCustodian);
    bench.send(key(CUSTODIAN).address(), Vault::vetoCall).unwrap();
    refused!(bench.bring(&announce(0, &new, false)), NotASigner);
    bench.bring(&announce(1, &new, false)).unwrap();
    bench.bring(&Cancel { nonce: 2 }).unwrap();
    bench.now += 28 * DAY;
    refused!(bench.send(FUND, Vault::enactCall { terms: new.clone() }), NotAnnounced);
    bench.bring(&announce(3, &new, false)).unwrap();
    refused!(bench.bring(&Cancel { nonce: 2 }), NotASigner);
    bench.now += 28 * DAY - 1;
    refused!(bench.send(FUND, Vault::enactCall { terms: new.clone() }), NotDue);
    bench.now += 1;
    bench.send(FUND, Vault::enactCall { terms: new }).unwrap();
    assert_eq!(bench.read(Vault::custodianCall), key(STRANGER).address());
}

#[test]
fn terms_that_would_lose_tokens_or_weaken_the_quorum_are_refused() {
    let mut bench = Bench::new();
    let good = terms(bench.tokens);
    let changed = |change: &dyn Fn(&mut Terms)| {
        let mut terms = good.clone();
        change(&mut terms);
        terms
    };
    for bad in [
        changed(&|it| it.signers[3] = it.signers[0]),
        changed(&|it| it.signers[1] = it.custodian),
        changed(&|it| it.signers[2] = Address::ZERO),
        changed(&|it| it.fund = Address::ZERO),
    ] {
        refused!(bench.deploy(bad.clone()), BadCouncil);
        refused!(bench.bring(&announce(0, &bad, true)), BadCouncil);
    }
    for bad in [
        changed(&|it| it.listings[0].unit += 1),
        changed(&|it| it.listings.swap(0, 1)),
        changed(&|it| it.listings.truncate(1)),
        changed(&|it| it.listings.push(it.listings[0].clone())),
        changed(&|it| it.listings.push(Listing { token: FUND, unit: 1, dailyCap: 1, least: 1 })),
    ] {
        refused!(bench.bring(&announce(0, &bad, true)), BadListing);
    }
    refused!(bench.bring(&announce(0, &changed(&|it| it.correctedList = id(1)), true)), NotSettled);
}

#[test]
fn new_limits_a_new_token_and_a_contract_for_custodian_take_effect() {
    let mut bench = Bench::holding(5 * CAP);
    let mut new = terms(bench.tokens);
    new.custodian = bench.create(&TrialWallet::BYTECODE, &key(STRANGER).address().abi_encode()).unwrap();
    (new.listings[0].dailyCap, new.listings[0].least) = (3 * CAP, 10);
    new.listings.push(Listing {
        token: bench.create(&TrialToken::BYTECODE, &[]).unwrap(),
        unit: 1,
        dailyCap: 1,
        least: 1,
    });
    bench.bring(&announce(0, &new, true)).unwrap();
    bench.now += 7 * DAY;
    bench.bring(&pay(1, CAP)).unwrap();
    bench.send(FUND, Vault::enactCall { terms: new.clone() }).unwrap();
    assert_eq!(bench.read(Vault::listingsCall), new.listings);
    refused!(bench.deposit(USERS[0], 0, 9), TooSmall);
    refused!(bench.bond(USERS[0], 9), TooSmall);
    bench.deposit(USERS[0], 0, 10).unwrap();
    refused!(bench.bring(&pay(2, 4 * CAP)), NotTheCustodian);
    bench.signed_by(&pay(2, 4 * CAP), &[0, 1, 2, STRANGER]).unwrap();
    assert_eq!(bench.balance(0, USERS[1]), RICH + 3 * CAP);
}

#[test]
fn one_signer_stops_everything_but_cannot_keep_it_stopped() {
    let mut bench = Bench::holding(900);
    bench.bond(USERS[0], 500).unwrap();
    refused!(bench.send(USERS[0], Vault::pauseCall), NotAMember);
    bench.send(key(3).address(), Vault::pauseCall).unwrap();
    let (venue, arrival, left) = (VENUE, 1, 0);
    for it in
        [pay(1, 1), Refund { venue, arrival: 0 }, Slash { venue, arrival, left }, Release { venue, arrival, left }]
    {
        refused!(bench.bring(&it), EnforcedPause);
    }
    refused!(bench.deposit(USERS[0], 0, 1), EnforcedPause);
    bench.bring(&Resume { pause: 1, rearm: true }).unwrap();
    bench.send(key(3).address(), Vault::pauseCall).unwrap();
    refused!(bench.bring(&Resume { pause: 1, rearm: true }), NotASigner);
    bench.bring(&Resume { pause: 2, rearm: false }).unwrap();
    refused!(bench.send(key(3).address(), Vault::pauseCall), PauseIsSpent);

    let list = FinalList::new(vec![payment(1, 1)]);
    bench.bring(&Close { venue }).unwrap();
    bench.bring(&Settle { venue, list: list.root() }).unwrap();
    bench.send(key(CUSTODIAN).address(), Vault::pauseCall).unwrap();
    refused!(bench.claim(list.claims().next().unwrap()), EnforcedPause);
}

#[test]
fn a_faulty_signer_cannot_spoil_the_call_that_the_others_make() {
    const ORDER: U256 = uint!(0xFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFEBAAEDCE6AF48A03BBFD25E8CD0364141_U256);
    let mut bench = Bench::holding(900);
    let (vault, Terms { signers, custodian, .. }) = (bench.vault, terms(bench.tokens));
    let sign = |member| pay(1, 100).sign(vault, &key(member));
    let good = Signature::from_raw(&sign(0).signature).unwrap();
    let mirrored = Signature::new(good.r(), ORDER - good.s(), !good.v()).as_bytes().to_vec();
    let low_v = [&good.as_bytes()[..64], &[u8::from(good.v())]].concat();
    let bad = [mirrored, low_v, vec![7; 3]].map(|it| Signed { statement: pay(1, 100), signature: it.into() });
    let words = bad.into_iter().chain([STRANGER, 1, 1, 2, CUSTODIAN].map(sign));

    let short = gather(vault, &Council { signers, custodian }, words.clone());
    assert_eq!((short.ready.len(), short.short, short.ignored), (0, vec![pay(1, 100)], 4));
    let (statement, approval) = gather(vault, &Council { signers, custodian }, words.chain([sign(3)])).ready.remove(0);
    bench.carry(&statement, approval).unwrap();
}
