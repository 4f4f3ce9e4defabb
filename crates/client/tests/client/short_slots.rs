//! What clients and relays wait for takes no less time in short slots, so their patiences keep their time.

use qm_client::{Config, Report};
use qm_protocol::{Appointment, Decree, RelayId, Transaction};
use qm_relay::Relay;

use crate::rig::Rig;

const LENGTHS_MS: [u32; 2] = [1000, 400];

fn slot_at(seconds: u64, slot_ms: u32) -> u64 {
    1000 * seconds / u64::from(slot_ms)
}

#[test]
fn relays_keep_slots_for_as_long() {
    for (slot_ms, (away_s, loses)) in LENGTHS_MS.into_iter().flat_map(|ms| [(ms, (6, false)), (ms, (14, true))]) {
        let mut rig = Rig::with_slots_of(slot_ms);
        (0..2).for_each(|relay| rig.start_relay(relay, qm_relay::Config { retention_slots: 10 }));
        let alice = rig.alice(Config::default(), None);
        rig.run_to(slot_at(4, slot_ms), 100);
        rig.world.set_side(alice, 1);
        rig.run_for(1000 * away_s);
        rig.world.set_side(alice, 0);
        rig.run_for(5000);
        let lost = rig.picked(alice, |it| if let Report::Missing(slots) = it { Some(slots.clone()) } else { None });
        assert_eq!(!lost.is_empty(), loses, "{away_s} s in slots of {slot_ms} ms: {lost:?}");
    }
}

#[test]
fn a_relay_has_as_long_to_restart_before_another_stands_in() {
    for slot_ms in LENGTHS_MS {
        let mut rig = Rig::with_slots_of(slot_ms);
        let alice = rig.alice(Config { relays: Vec::new(), ..Config::default() }, None);
        let added = rig.world.add_machine(rig.keyring.relay(2).identity.public());
        rig.world.start(added, Relay::new(rig.venue.clone(), Default::default()));
        rig.run_to(1, 100);
        let decree = Decree { number: 0, appointment: Appointment::AddedRelay(rig.keyring.relay(2).endpoint("new:1")) };
        let signed = rig.keyring.trustee().identity.sign(&rig.venue.id, decree);
        rig.backstage().pool.push(Transaction::Decree(signed));
        rig.run_to(40, 100);

        let ranked = rig.backstage().ledger.posts().relays.ranked(&rig.venue.genesis, 0, qm_market::Slot(u64::MAX));
        rig.world.kill([rig.relays[0], rig.relays[1], added][usize::from(ranked[0].0)]);
        rig.reports.remove(&alice);
        let called = |rig: &Rig| -> Vec<RelayId> {
            rig.picked(alice, |it| if let Report::Link(relay, true) = it { Some(*relay) } else { None })
        };
        rig.run_for(6500);
        assert_eq!(called(&rig), [], "in slots of {slot_ms} ms");
        rig.run_for(3000);
        assert_eq!(called(&rig), [ranked[2]], "in slots of {slot_ms} ms");
    }
}
