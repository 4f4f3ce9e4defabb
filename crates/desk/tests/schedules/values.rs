//! What sales come to under a limit on value, when the price jumps after the client has been given their tries.

use std::time::Duration;

use qm_api::{Listing, OrderRequest};
use qm_client::Feed;
use qm_market::{Asset, Price, Side, Slot, TraderId};
use qm_protocol::{Bulletin, Message, ToClient};

use super::daemon::{Daemon, Input};
use super::rig::Rig;
use super::starts::{request, run_to};

const LOTS: u32 = 10;
/// At the usual reference of 1,000 the ladder's highest bid is 1,020, and the maker bids 990.
const MOST_FOR_A_SALE: u64 = 1025 * LOTS as u64;
const JUMPS_IN: u64 = 12;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Harm {
    None,
    /// From the orders on, so that it hears of no further references in time.
    OfficeHangs,
    /// So only seals come.
    VerdictsLate,
    /// Both relays drop every certificate that has the new price.
    Withheld,
}

/// The value of each fill, of three sales that are sent together for slot 11 and those after it.
fn fills(limit: (&str, u64), new_price: u32, harm: Harm) -> Vec<u64> {
    let mut rig = Rig::new();
    rig.has_secrets = true;
    let source = Feed::new(&rig.venue, rig.keyring.price_source().identity);
    for (from, price) in [(5, 1000), (JUMPS_IN, new_price)] {
        let qm_client::Command::Submit(references) = source.references(Slot(from), vec![(Asset(0), Price(price))])
        else {
            unreachable!()
        };
        rig.backstage().pool.push(*references);
    }
    for relay in (0..2).filter(|_| harm == Harm::Withheld) {
        rig.corrupt_relay(relay, |message| {
            let is_new = |it: &Bulletin| matches!(it, Bulletin::References(it) if it.slot.0 == JUMPS_IN);
            match &message {
                Message::ToClient(ToClient::Certificate(it)) if it.header.bulletins.iter().any(is_new) => Vec::new(),
                _ => vec![message],
            }
        });
    }
    let (mut daemon, listing) = (Daemon::new(&mut rig, TraderId(0), Duration::ZERO), Listing::of(&rig.venue.genesis));
    std::fs::write(daemon.folder.path().join("limits.toml"), format!("{} = {}", limit.0, listing.cash(limit.1)))
        .unwrap();
    daemon.start(&mut rig, Vec::new());
    let config = daemon.office.as_ref().unwrap().line.client_config();
    let client = rig.client(daemon.machine, rig.traders(0..1), config, Some(&daemon.journal));
    rig.world.start(daemon.machine, client.with_veto(daemon.brakes.clone()));
    run_to(&mut rig, &mut daemon, 9, 990, None);

    for id in ["a", "b", "c"] {
        let sale = OrderRequest {
            side: Side::Sell,
            size: LOTS.into(),
            limit: listing.cash(900u32),
            retry_slots: 0,
            ..request(&rig, id)
        };
        daemon.office.as_mut().unwrap().inputs.push_back(Input::Submit(sale));
    }
    daemon.work(&mut rig);
    assert_eq!(Vec::from_iter(daemon.words.given.iter().map(|(slot, ..)| slot.0)), [11, 12, 13]);
    daemon.office.as_mut().unwrap().is_frozen = harm == Harm::OfficeHangs;
    rig.backstage().nodes.conduct.stall = harm == Harm::VerdictsLate;
    run_to(&mut rig, &mut daemon, 13, 0, None);
    rig.backstage().nodes.conduct.stall = false;
    run_to(&mut rig, &mut daemon, 20, 0, None);

    let backstage = rig.backstage();
    let is_settled = |slot| backstage.verdict(slot).is_some_and(|verdict| verdict.refusal().is_none());
    let served = backstage.nodes.served.iter().filter(|&(&(_, slot), _)| is_settled(slot));
    served.filter_map(|(_, (_, outcome))| Some(u64::from(outcome.fill?.price.0 * LOTS))).collect()
}

#[test]
fn a_sale_keeps_to_a_limit_on_value_though_the_price_jumps_in_its_own_slot() {
    for harm in [Harm::None, Harm::OfficeHangs, Harm::VerdictsLate, Harm::Withheld] {
        assert_eq!(fills(("order_value", MOST_FOR_A_SALE), 1100, harm), [9900], "{harm:?}");
        let sales = fills(("day_value", 3 * MOST_FOR_A_SALE), 1100, harm);
        assert!(sales[0] == 9900 && sales.iter().sum::<u64>() <= 3 * MOST_FOR_A_SALE, "{harm:?}: {sales:?}");
    }
}

#[test]
fn a_sale_that_keeps_to_its_limits_waits_for_neither_the_office_nor_a_verdict() {
    for harm in [Harm::None, Harm::OfficeHangs, Harm::VerdictsLate] {
        assert_eq!(fills(("order_value", 2 * MOST_FOR_A_SALE), 1100, harm).len(), 3, "{harm:?}");
        assert_eq!(fills(("day_value", 9 * MOST_FOR_A_SALE), 1005, harm).len(), 3, "{harm:?}");
    }
    assert_eq!(fills(("day_value", 9 * MOST_FOR_A_SALE), 1100, Harm::None).len(), 3, "the office raises its ceiling");
}
