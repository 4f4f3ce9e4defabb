//! Traders choose their relays, and move when one is added, is retired or stays down.

use std::collections::BTreeSet;

use qm_client::{Config, Report};
use qm_market::{Slot, Status};
use qm_protocol::{Appointment, Decree, MOVE_SLOTS, Message, RelayId, ToClient, Transaction};
use qm_relay::Relay;
use qm_sim::world::MachineId;

use crate::rig::{Rig, Tampering, buy};

/// A rig in which trader 0 chooses its relays. The crowd keeps relays 0 and 1.
struct Moving {
    rig: Rig,
    alice: MachineId,
    /// By place.
    relays: Vec<MachineId>,
    decrees: u64,
}

impl Moving {
    /// Relays up to `places` run, though the venue has only two as yet.
    fn new(places: usize) -> Self {
        let mut rig = Rig::new();
        let alice = rig.alice(Config { relays: Vec::new(), ..Config::default() }, None);
        let mut relays = rig.relays.to_vec();
        for place in 2..places {
            relays.push(rig.world.add_machine(rig.keyring.relay(place).identity.public()));
            rig.world.start(relays[place], Relay::new(rig.venue.clone(), Default::default()));
        }
        rig.run_to(1, 400);
        Self { rig, alice, relays, decrees: 0 }
    }

    /// The same, with all those added and every move over. Gives trader 0's ranking too.
    fn grown(places: usize) -> (Self, Vec<usize>) {
        let mut moving = Self::new(places);
        (2..places).for_each(|place| moving.add(place));
        moving.rig.run_to(40, 400);
        let ranked = moving.ranked();
        assert_eq!(moving.links(), BTreeSet::from([ranked[0], ranked[1]]));
        (moving, ranked)
    }

    fn decree(&mut self, appointment: Appointment) {
        let decree = Decree { number: self.decrees, appointment };
        let signed = self.rig.keyring.trustee().identity.sign(&self.rig.venue.id, decree);
        self.rig.backstage().pool.push(Transaction::Decree(signed));
        self.decrees += 1;
    }

    fn add(&mut self, place: usize) {
        self.decree(Appointment::AddedRelay(self.rig.keyring.relay(place).endpoint("new:1")));
    }

    fn ranked(&self) -> Vec<usize> {
        let relays = self.rig.backstage().ledger.posts().relays.clone();
        Vec::from_iter(relays.ranked(&self.rig.venue.genesis, 0, Slot(u64::MAX)).iter().map(|id| usize::from(id.0)))
    }

    fn links(&self) -> BTreeSet<usize> {
        let mut links = BTreeSet::new();
        for report in &self.rig.reports[&self.alice] {
            if let Report::Link(RelayId(place), is_up) = *report {
                _ = if is_up { links.insert(place.into()) } else { links.remove(&place.into()) };
            }
        }
        links
    }

    /// Has an order filled in each of these slots, and each reported before the next closes. Gives the fewest links seen.
    fn trade(&mut self, slots: std::ops::Range<u64>) -> usize {
        let mut fewest = usize::MAX;
        slots.clone().for_each(|slot| {
            self.rig.order(self.alice, slot, buy(1));
            self.rig.run_to(slot, 400);
            assert_eq!(self.rig.statuses(self.alice).last(), Some(&(slot, Status::Filled)));
            fewest = fewest.min(self.links().len());
        });
        assert!(self.rig.troubles(self.alice).is_empty(), "{:?}", self.rig.troubles(self.alice));
        fewest
    }
}

/// With so many, one of trader 0's two relays is an added one.
const PLACES: usize = 8;

#[test]
fn a_trader_moves_to_an_added_relay_after_the_notice_and_misses_nothing() {
    let mut moving = Moving::new(PLACES);
    (2..PLACES).for_each(|place| moving.add(place));
    moving.rig.run_to(4, 400);
    moving.trade(5..16);
    assert_eq!(moving.links(), BTreeSet::from([0, 1]));
    assert_eq!(moving.trade(16..40), 2);
    let own = BTreeSet::from_iter(moving.ranked().into_iter().take(2));
    assert!(moving.links() == own && own.iter().any(|&place| place > 1), "{own:?}");
}

#[test]
fn a_trader_leaves_a_retired_relay_before_that_is_cut_off() {
    let (mut moving, ranked) = Moving::grown(PLACES);
    moving.rig.run_to(MOVE_SLOTS + 4, 400);
    moving.decree(Appointment::RetiredRelay(RelayId(ranked[0] as u16)));
    assert_eq!(moving.trade(MOVE_SLOTS + 5..MOVE_SLOTS + 35), 2);
    assert_eq!(moving.links(), BTreeSet::from([ranked[1], ranked[2]]));
}

#[test]
fn a_third_relay_stands_in_for_one_that_stays_down_until_that_has_proved_itself() {
    let (mut moving, ranked) = Moving::grown(PLACES);
    let [first, second, third] = [0, 1, 2].map(|rank| ranked[rank]);
    moving.rig.world.kill(moving.relays[first]);
    moving.trade(41..46);
    assert_eq!(moving.links(), BTreeSet::from([second]), "a restart moves nobody");
    moving.trade(46..64);
    assert_eq!(moving.links(), BTreeSet::from([second, third]));

    moving.rig.world.kill(moving.relays[second]);
    moving.trade(64..68);
    for place in [first, second] {
        moving.rig.world.start(moving.relays[place], Relay::new(moving.rig.venue.clone(), Default::default()));
    }
    moving.trade(68..72);
    assert_eq!(moving.links(), BTreeSet::from([first, second, third]));
    moving.trade(72..84);
    assert_eq!(moving.links(), BTreeSet::from([first, second]));
}

#[test]
fn after_an_outage_of_all_relays_a_trader_leaves_its_stand_ins_at_once_and_is_sent_its_backlog_once() {
    let (mut moving, ranked) = Moving::grown(PLACES);
    moving.relays.iter().for_each(|&relay| moving.rig.world.kill(relay));
    moving.rig.run_to(64, 400);
    moving.rig.world.set_side(moving.alice, 1);
    for &relay in &moving.relays {
        moving.rig.world.start(relay, Relay::new(moving.rig.venue.clone(), Default::default()));
    }
    moving.rig.run_to(66, 400);
    moving.rig.world.set_side(moving.alice, 0);
    moving.rig.world.tap();
    moving.rig.run_to(69, 400);
    assert_eq!(moving.links(), BTreeSet::from([ranked[0], ranked[1]]));
    moving.trade(70..76);
    moving.rig.assert_settled(moving.alice, 0..76);

    let bytes = |relay| {
        let sent = moving.rig.world.trace().iter().filter(|sent| (sent.from, sent.to) == (relay, moving.alice));
        sent.map(|sent| sent.bytes as u64).sum::<u64>()
    };
    let sent = Vec::from_iter(moving.relays.iter().map(|&relay| bytes(relay)));
    assert!(10 * sent.iter().sum::<u64>() < 11 * sent.iter().max().unwrap(), "{sent:?}");
}

#[test]
fn a_trader_keeps_its_old_relay_while_the_new_one_brings_nothing_or_is_down() {
    let mut moving = Moving::new(PLACES);
    (2..PLACES).for_each(|place| moving.add(place));
    moving.rig.run_to(4, 400);
    let new = moving.ranked()[..2].iter().copied().find(|&place| place > 1).unwrap();
    let mute = Tampering(Relay::new(moving.rig.venue.clone(), Default::default()), |message| match message {
        Message::ToClient(_) => Vec::new(),
        other => vec![other],
    });
    moving.rig.world.start(moving.relays[new], mute);
    moving.trade(5..40);
    assert_eq!(moving.links(), BTreeSet::from([0, 1, new]));
    (2..PLACES).for_each(|place| moving.rig.world.kill(moving.relays[place]));
    assert_eq!(moving.trade(40..80), 2);
}

/// The third in rank would be its accomplice.
#[test]
fn a_relay_cannot_take_the_others_place_away_by_what_it_says_or_by_hanging_up() {
    let (mut moving, ranked) = Moving::grown(PLACES);
    let boaster = Tampering(Relay::new(moving.rig.venue.clone(), Default::default()), |message| match message {
        Message::ToClient(ToClient::Offer(slot)) => vec![Message::ToClient(ToClient::Offer(Slot(slot.0 + 50)))],
        other => vec![other],
    });
    moving.rig.world.start(moving.relays[ranked[1]], boaster);
    moving.trade(41..70);
    assert_eq!(moving.links(), BTreeSet::from([ranked[0], ranked[1]]));
    moving.rig.world.kill(moving.relays[ranked[1]]);
    moving.trade(70..100);
    assert_eq!(moving.links(), BTreeSet::from([ranked[0], ranked[2]]));
}

#[test]
fn the_traffic_of_a_move_and_of_a_stand_in_is_the_same_with_orders_and_without() {
    let observe = |has_orders: bool| {
        let mut moving = Moving::new(PLACES);
        moving.rig.world.tap();
        (2..PLACES).for_each(|place| moving.add(place));
        for slot in 2..56 {
            if has_orders {
                moving.rig.order(moving.alice, slot, buy(1));
            }
            moving.rig.run_to(slot, 400);
            if slot == 34 {
                moving.rig.world.kill(moving.relays[moving.ranked()[0]]);
            }
        }
        assert_eq!(moving.links(), BTreeSet::from_iter(moving.ranked()[1..3].iter().copied()));
        moving.rig.world.trace().to_vec()
    };
    assert!(observe(false) == observe(true));
}
