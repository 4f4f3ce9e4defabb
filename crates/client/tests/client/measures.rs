//! What a client makes of the custodian's measures and the trustee's decrees.

use qm_client::{Client, Config, Report};
use qm_market::{Account, Slot, Status, TraderId};
use qm_protocol::{Appointment, Command, Decree, Epoch, Measure, RelayId, Transaction};
use qm_relay::Relay;

use crate::rig::{Rig, buy};

const ALICE: Account = Account::Trader(TraderId(0));

/// The rig's nodes sign for its packets all the same.
#[test]
fn a_frozen_trader_is_told_so_and_misses_its_slots_with_no_alarm_until_it_is_thawed() {
    let mut rig = Rig::new();
    let alice = rig.alice(Config::default(), None);
    for (slot, measure) in [(0, Measure::Freeze(ALICE)), (9, Measure::Thaw(ALICE))] {
        rig.run_to(slot, 400);
        rig.instruct(Command::Measure(measure));
        rig.run_to(slot + 4, -600);
        rig.order(alice, slot + 4, buy(7));
    }
    rig.run_to(17, 0);
    assert_eq!(rig.statuses(alice), [(4, Status::Missed), (13, Status::Filled)]);
    let frozen = rig.picked(alice, |it| if let Report::Standing(it) = it { Some(it.frozen.clone()) } else { None });
    assert!(frozen.ends_with(&[vec![ALICE], vec![]]) && rig.troubles(alice).is_empty(), "{frozen:?}");
}

#[test]
fn a_trader_hears_of_a_new_relay_through_the_other_and_then_trades_through_it_alone() {
    let mut rig = Rig::new();
    let (alice, heir) = (rig.alice(Config::default(), None), rig.keyring.relay(2).endpoint("new:1"));
    rig.run_to(1, 400);
    rig.world.kill(rig.relays[0]);
    rig.relays[0] = rig.world.add_machine(heir.key);
    rig.world.start(rig.relays[0], Relay::new(rig.venue.clone(), Default::default()));
    let decree = Decree { number: 0, appointment: Appointment::Relay(RelayId(0), heir) };
    rig.backstage().pool.push(Transaction::Decree(rig.keyring.trustee().identity.sign(&rig.venue.id, decree)));
    rig.run_to(11, 400);
    rig.world.kill(rig.relays[1]);
    rig.order(alice, 13, buy(7));
    rig.run_to(14, 0);
    assert_eq!(rig.statuses(alice), [(13, Status::Filled)]);
}

#[test]
fn a_founding_accounts_client_takes_another_key_only_if_it_is_told_since_when() {
    let rig = Rig::new();
    let starts = |tenure| {
        let (new, config) = (rig.keyring.trader(20), Config { tenure, ..Config::default() });
        Client::new(rig.venue.clone(), new.identity.public(), vec![(ALICE, new)], config, None, [0; 32]).is_ok()
    };
    assert!(!starts(None) && starts(Some((Epoch(1), Slot(30)))));
}

#[test]
fn a_trader_whose_relays_are_all_gone_trades_once_it_is_told_of_a_new_one() {
    let mut rig = Rig::new();
    let heir = rig.keyring.relay(2).endpoint("new:1");
    rig.run_to(1, 400);
    rig.world.kill(rig.relays[0]);
    let alice = rig.alice(Config { relays: vec![RelayId(0)], ..Config::default() }, None);
    rig.relays[0] = rig.world.add_machine(heir.key);
    rig.world.start(rig.relays[0], Relay::new(rig.venue.clone(), Default::default()));
    let decree = Decree { number: 0, appointment: Appointment::Relay(RelayId(0), heir.clone()) };
    rig.backstage().pool.push(Transaction::Decree(rig.keyring.trustee().identity.sign(&rig.venue.id, decree)));
    rig.run_to(6, 400);
    let relays = qm_protocol::NewRelays { edition: 1, replaced: [(RelayId(0), heir)].into(), ..Default::default() };
    rig.tell(alice, qm_client::Command::Relays(relays.into()));
    rig.run_to(18, 400);
    rig.order(alice, 20, buy(7));
    rig.run_to(21, 0);
    assert_eq!(rig.statuses(alice), [(20, Status::Filled)]);
}
