//! The custodian's books, beside a vault.

#![allow(clippy::unwrap_used, reason = "these are tests")]

use qm_audit::Report;
use qm_custody::{Books, Course, Hold, Review};
use qm_ledger::testing::Stage;
use qm_market::{Account, Holding, TraderId};
use qm_primitives::Time;
use qm_protocol::{Address, Arrival, Command, Keyring, Memo, Payout, Sighting, Transaction, Vault, Withdrawal};

fn witness(stage: &mut Stage, arrivals: &[Arrival]) {
    let arrivals = (stage.ledger.vault().unwrap().taken..).zip(arrivals.iter().copied());
    let sighting = |witness| {
        let sighting = Sighting { witness, arrivals: arrivals.clone().collect(), untied: [].into(), paid: [].into() };
        Transaction::Sighting(stage.keyring.auditor(usize::from(witness) + 1).identity.sign(&stage.venue.id, sighting))
    };
    assert_eq!(stage.block([0, 1, 2].map(sighting).into()).rejected, []);
}

#[test]
fn arrivals_are_no_unknown_deposits_even_once_forgotten_and_a_debit_gets_no_voucher() {
    let witnesses = (1..=4).map(|it| Keyring::new(&[7; 32]).auditor(it).identity.public()).collect();
    let (vault, address) = (Vault { chain: 1, address: Address([9; 20]), witnesses }, Address([1; 20]));
    let mut stage = Stage::new(|it| (it.vault, it.shape.transfers) = (Some(vault.clone()), 32)).with_auditor();
    let arrival = Arrival { payer: address, holding: 0, is_bond: true, amount: 1_000_000, beneficiary: [0; 32] };
    let bonds = stage.venue.genesis.nodes.each_ref().map(|it| Arrival { beneficiary: it.endpoint.key.0, ..arrival });
    witness(&mut stage, &bonds);
    let (mut books, mut deposits) = (Books::default(), Vec::new());
    for trader in 0..6 {
        let account = Account::Trader(TraderId(trader));
        let fix = Command::FixPayout(Payout { account, address });
        stage.block(vec![stage.instruct(fix, &[stage.keyring.trader(trader as usize)])]);
        books.note_taken(trader.into());
        let beneficiary = vault.name_of(account);
        deposits.extend((0..3).map(|holding| Arrival { holding, is_bond: false, amount: 1, beneficiary, ..arrival }));
    }
    let mut stage = stage.open();
    for _ in 0..70 {
        witness(&mut stage, &deposits);
        stage.slots(1);
    }
    let (account, payee) = (Account::Trader(TraderId(0)), address.payee().digest());
    let withdrawal =
        Withdrawal { account, holding: Holding::Cash, amount: 5, number: 0, payee, expires: Time(u64::MAX) };
    let memo = Memo { reference: 0, booked: books.note_verdicts(&stage.ledger) };
    stage.block(vec![stage.instruct_with(Command::Withdraw(withdrawal), &[stage.keyring.trader(0)], memo)]);
    books.note_taken(6);
    stage.slots(3);
    stage.block(stage.countersignatures());

    assert!(stage.ledger.forgotten_transfers() > 100);
    assert!(books.lacking(&stage.ledger) == 0 && books.unaccepted(&stage.ledger).is_empty());
    let report = Report { covered: [0..=999].into(), ..Report::default() };
    let review = Review::new(&stage.ledger, &books, &report, Course::Moving);
    assert_eq!(review.may_issue(&review.item(6).unwrap()), Err(Hold::ForVault));

    witness(&mut stage, &deposits[..1]);
    let review = Review::new(&stage.ledger, &books, &report, Course::Moving);
    let all = Vec::from_iter(review.items_from(0).map(|it| it.instructed.sequence));
    assert_eq!((all.len(), all[all.len() - 2]), (70 * deposits.len() + 2, 6));
    for seen in (0..all.len()).rev().take(4).chain([0]) {
        let later = review.items_from(all[seen] + 1).map(|it| it.instructed.sequence);
        assert!(later.eq(all[seen + 1..].iter().copied()), "a caller that goes on from one past {}", all[seen]);
    }
}
