//! Real nodes serve an account through a change of its key.

#![allow(clippy::unwrap_used, reason = "these are tests")]

use std::collections::BTreeMap;

use qm_ledger::testing::Stage;
use qm_market::{Account, TraderId};
use qm_mpc::PartyKeys;
use qm_primitives::NodeId;
use qm_protocol::{Measure, MemoryDisk, Secrets};

use crate::lockstep::{Lockstep, Sealed};

#[test]
fn nodes_serve_an_accounts_old_key_then_neither_then_the_new_one_and_no_result_opens_to_both() {
    let Stage { venue, keyring, .. } = Stage::new(|blueprint| {
        let terms = &mut blueprint.terms;
        (terms.opening_stock_slots, terms.stock_slots, terms.tolerance_slots, terms.rekey_notice_slots) = (2, 2, 2, 16);
    });
    let seats = NodeId::all().map(|seat| (seat, keyring.node(seat.index()), MemoryDisk::default()));
    let mut nodes = Lockstep::new(venue.clone(), seats).unwrap();
    let (trader, [old, new]) = (TraderId(0), [0, 20].map(|index| keyring.trader(index)));
    let party = venue.matching.party(Account::Trader(trader));
    let mut notice = vec![nodes.stage.measure(Measure::Rekey(Account::Trader(trader), new.account_keys()))];

    // By slot: whether it has the account's packet, and whether its outcome opens to the old key and to the new.
    let mut seen = BTreeMap::new();
    for _ in 0..600 {
        nodes.send_packets().and_then(|()| nodes.settle()).unwrap();
        nodes.next_block(std::mem::take(&mut notice), |_| Sealed::ALL);
        let ledger = &nodes.stage.ledger;
        for (record, nonces) in ledger.slots().filter_map(|record| Some((record, ledger.nonces(record.slot)?))) {
            let masked = &record.result.as_ref().unwrap().outcomes[venue.matching.outcome_range(party)];
            let opens = |secrets: &Secrets| {
                let public = ledger.epoch(record.epoch).unwrap().keys.as_ref().unwrap();
                let masks =
                    PartyKeys::new(public, party, &secrets.exchange).unwrap().outcome_masks(&nonces, masked.len());
                venue.matching.read_outcome(&masks.unmask(masked)).is_ok_and(|(outcome, _)| outcome.fill.is_none())
            };
            seen.entry(record.slot).or_insert_with(|| (record.packets.get(trader).is_some(), opens(&old), opens(&new)));
        }
        // The old key goes on sending until the new epoch has turned it away.
        match seen.values().next_back() {
            Some((false, false, true)) => _ = nodes.rekeyed.insert(trader, new.clone()),
            Some((true, false, true)) => break,
            _ => {}
        }
    }
    let mut story = Vec::from_iter(seen.into_values());
    story.dedup();
    assert_eq!(story, [(true, true, false), (false, true, false), (false, false, true), (true, false, true)]);
    assert_eq!(nodes.stage.ledger.slashings(), []);
}
