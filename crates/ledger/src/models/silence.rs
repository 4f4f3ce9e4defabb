//! One node, against a ledger that seals whenever it likes: late, in bursts, or not at all.

use qm_market::Slot;
use stateright::{Checker, Model, Property};

use crate::accountability::attendance::{Attendance, Metronome, Patience};

/// How long a gap costs nothing. A venue's is five tolerances, which would be too many states.
const FREE_SLOTS: u64 = 2;
/// Time moves in thirds of a slot. Slot `s` closes at `3 * s`.
const TICKS_PER_SLOT: u64 = 3;
const SLOTS: u64 = 7;

struct Silence {
    patience: Patience,
}

impl Silence {
    /// Rules under which a gap of so many slots costs nothing.
    fn new(free_slots: u64) -> Self {
        Self { patience: Patience { overdue: free_slots + 2, fined_again: SLOTS } }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct World {
    now: u64,
    next_seal: u64,
    metronome: Metronome,
    attendance: Attendance,
    /// Each sealed slot that the node has given nothing for, nor for any later one, and when it was sealed.
    owed: Vec<(u64, u64)>,
    /// The slots' lengths of time in which something was sealed, since the node was last heard or slashed.
    unheard: Vec<u64>,
    wronged: bool,
    slashed: bool,
}

#[derive(Clone, Debug, PartialEq)]
enum Event {
    Tick,
    Seal { with_receipt: bool },
    LateReceipt(u64),
    Away,
}

impl World {
    fn heard(&mut self, through: u64) {
        self.owed.retain(|&(slot, _)| slot > through);
        self.unheard.clear();
    }

    fn seal(&mut self, with_receipt: bool, patience: Patience) {
        let (slot, window) = (self.next_seal, self.now / TICKS_PER_SLOT);
        self.next_seal += 1;
        if with_receipt {
            self.attendance.hear(Slot(slot));
            self.heard(slot);
        } else if Slot(slot) >= self.attendance.owes_from {
            self.owed.push((slot, self.now));
            self.unheard.push(window);
            self.unheard.dedup();
        }
        if !self.metronome.strikes(Slot(window + 1)) {
            return;
        }
        if self.attendance.beat(self.metronome.beats, Slot(slot), patience).is_some() {
            // Only time in which the ledger was sealing counts, as the node could not have been heard in a stall.
            let mut running: Vec<_> = self.owed.iter().map(|&(_, at)| at / TICKS_PER_SLOT).collect();
            running.dedup();
            let overdue = self.owed.first().is_some_and(|&(_, at)| self.now - at > FREE_SLOTS * TICKS_PER_SLOT);
            self.wronged |= !overdue || running.len() as u64 <= FREE_SLOTS;
            self.slashed = true;
            self.unheard.clear();
        }
    }
}

impl Model for Silence {
    type State = World;
    type Action = Event;

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, world: &World, events: &mut Vec<Event>) {
        if world.slashed {
            return;
        }
        events.extend((world.now + 1 < SLOTS * TICKS_PER_SLOT).then_some(Event::Tick));
        if world.next_seal * TICKS_PER_SLOT <= world.now {
            events.extend([true, false].map(|with_receipt| Event::Seal { with_receipt }));
        }
        events.extend(world.owed.iter().map(|&(slot, _)| Event::LateReceipt(slot)).chain([Event::Away]));
    }

    fn next_state(&self, world: &World, event: Event) -> Option<World> {
        let mut world = world.clone();
        match event {
            Event::Tick => world.now += 1,
            Event::Seal { with_receipt } => world.seal(with_receipt, self.patience),
            Event::LateReceipt(slot) => {
                world.attendance.hear(Slot(slot));
                world.heard(slot);
            }
            Event::Away => {
                world.attendance.excuse(Slot(world.next_seal));
                world.heard(world.next_seal);
            }
        }
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("only an overdue gap is slashed", |_, world: &World| !world.wronged),
            Property::always("no gap goes far past it", |_, world: &World| {
                world.unheard.len() as u64 <= FREE_SLOTS + 2
            }),
            Property::sometimes("a node is slashed", |_, world: &World| world.slashed),
        ]
    }
}

#[test]
fn however_the_ledger_stalls_a_node_is_slashed_just_for_an_overdue_gap() {
    let checker = Silence::new(FREE_SLOTS).checker().spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn the_model_catches_a_rule_that_is_one_beat_too_strict() {
    let checker = Silence::new(FREE_SLOTS - 1).checker().spawn_dfs().join();
    checker.assert_any_discovery("only an overdue gap is slashed");
}
