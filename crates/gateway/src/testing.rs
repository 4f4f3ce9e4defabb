//! A keeper and its real records, with the client's reports and the clock in a test's hands.

use std::sync::Arc;

use qm_client::{Checked, Command, Declined, Life, Recalled, Recovered, Report, Settled, Timetable};
use qm_ledger::testing::Stage;
use qm_market::{Account, Slot};
use qm_mpc::JobId;
use qm_primitives::{Digest, Time};
use qm_protocol::estate::{Estate, LastBalances};
use qm_protocol::{Epoch, RelayId, Roster, Schedule, Venue, Verdict};
use tempfile::TempDir;

use crate::line::Line;
use crate::office::ROUNDS;
use crate::{Event, Keeper, Setup};

const SCHEDULE: Schedule = Schedule::new(Time(1_000_000_000), 1000);

pub struct Rig<K> {
    pub keeper: K,
    pub line: Line,
    pub now: Time,
    /// All that the client has been told in this life.
    pub commands: Vec<Command>,
    pub events: Vec<Event>,
    pub folder: TempDir,
    pub venue: Arc<Venue>,
    account: Account,
    make: fn(&mut Line) -> K,
}

impl<K: Keeper> Rig<K> {
    /// One whose client has just sent for slot 9.
    pub fn new(account: Account, make: fn(&mut Line) -> K) -> Self {
        Self::open(tempfile::tempdir().unwrap(), Stage::new(|_| {}).venue, account, make, 9)
    }

    /// Forgets all that is not on disk, and starts again as the client sends for this slot.
    pub fn crash(self, sent: u64) -> Self {
        drop(self.line);
        Self::open(self.folder, self.venue, self.account, self.make, sent)
    }

    /// Starts again at the successor of this estate, whose slots are twice as long, as the client sends for its first.
    pub fn succeed(self, estate: Estate, are_latest: bool) -> Self {
        drop(self.line);
        let genesis = Stage::new(|it| it.terms.slot_ms = 2000).venue.genesis.clone();
        let venue = Arc::new(Venue::new(genesis.succeeding(estate.clone())).unwrap());
        let successions = [qm_protocol::Succession { estate, successor: venue.id }];
        for _ in 0..2 {
            crate::carry_records(self.folder.path(), &successions, self.account, are_latest).unwrap();
        }
        Self::open(self.folder, venue.clone(), self.account, self.make, venue.first_slot().0)
    }

    /// Stops, takes in what another program has printed of its predecessors' slots, and starts again.
    pub fn take_in(self, missed: &[serde_json::Value]) -> Self {
        let home = self.line.home.clone();
        drop(self.line);
        for _ in 0..2 {
            let mut missed = missed.iter().map(|piece| serde_json::from_value(piece.clone()).unwrap());
            crate::take_in_missed(&home, self.folder.path(), &self.venue, self.account, &mut missed).unwrap();
        }
        Self::open(self.folder, self.venue.clone(), self.account, self.make, self.venue.first_slot().0)
    }

    pub fn backup(&self) -> Vec<u8> {
        crate::store::back_up(self.folder.path())
    }

    /// As [`Self::crash`], with other records.
    pub fn restore(self, backup: &[u8], sent: u64) -> Self {
        drop(self.line);
        crate::store::restore(self.folder.path(), backup);
        Self::open(self.folder, self.venue, self.account, self.make, sent)
    }

    fn open(folder: TempDir, venue: Arc<Venue>, account: Account, make: fn(&mut Line) -> K, sent: u64) -> Self {
        let mut line = Line::open(&venue, account, &folder.path().join("records")).unwrap();
        line.timetable = Some(Timetable::new(SCHEDULE, None));
        let (keeper, commands, events) = (make(&mut line), Vec::new(), Vec::new());
        let mut rig = Self { keeper, line, now: Time(0), commands, events, folder, venue, account, make };
        rig.hear(Report::Link(RelayId(0), true));
        rig.hear(Report::Bounded(Slot(0)));
        rig.hear(Report::Cleared(Slot(0)));
        if let Account::Trader(trader) = account {
            rig.hear(Report::Life(Life { trader, began: Slot(0), cleared_from: Slot(0), is_own: true }));
        }
        rig.sent(sent);
        rig
    }

    pub fn commit(&mut self) {
        for _ in 0..ROUNDS {
            self.keeper.tick(&mut self.line, self.now).unwrap();
            self.commands.append(&mut self.line.prompt_commands);
            self.events.extend(self.line.commit().unwrap());
        }
    }

    pub fn hear(&mut self, report: Report) {
        self.line.take_in(&mut self.keeper, self.now, &report);
        self.commit();
    }

    pub fn sent(&mut self, slot: u64) {
        self.now = SCHEDULE.send_time(Slot(slot));
        self.hear(Report::Sent(Slot(slot)));
    }

    /// Nothing has come since the verdict of the slot before these, so the client holds back all but the first.
    pub fn send_on_a_dead_link(&mut self, slots: std::ops::Range<u64>) {
        for slot in slots.clone() {
            if slot > slots.start {
                self.hear(Report::HeldBack(Slot(slot), Declined::Stalled(Slot(slot))));
            }
            self.sent(slot);
        }
        self.line.clock = self.now;
    }

    /// Reports a slot's result, with whatever `fill_in` adds.
    pub fn settle(&mut self, slot: u64, fill_in: impl FnOnce(&mut Settled)) {
        self.hear(Report::Settled(self.result(slot, fill_in).into()));
    }

    /// The same, from an archive, and proved.
    pub fn recover(&mut self, slot: u64, fill_in: impl FnOnce(&mut Settled)) {
        let settled = self.result(slot, fill_in);
        let slots = vec![Recalled { settled, lives: Vec::new(), alarms: Vec::new(), proof: Some(Checked::Proved) }];
        self.hear(Report::Recovered(Arc::new(Recovered { slots, void: Vec::new() })));
    }

    fn result(&self, slot: u64, fill_in: impl FnOnce(&mut Settled)) -> Settled {
        let mut settled = result(slot, self.now);
        fill_in(&mut settled);
        settled
    }
}

/// That of a rig's venue, with its last result in one slot, and no verdict from another on.
pub fn estate(last_result: u64, end: u64) -> Estate {
    let mut stage = Stage::opened();
    stage.slots(2);
    stage.until(|ledger| ledger.backlog() == 0);
    let mut estate = stage.ledger.estate().unwrap();
    let LastBalances::Masked(state) = &mut estate.balances else { panic!("it has traded") };
    (state.slot, estate.end.next_verdict, estate.end.next_seal) = (Slot(last_result), Slot(end), Slot(end));
    estate
}

/// A proved result as `quillmark missed` prints it, with this for one of its fields.
pub fn missed(slot: u64, field: &str, value: serde_json::Value) -> serde_json::Value {
    let (digest, references) = ([7; 32], [10_000; 2]);
    serde_json::json!({"result": {"slot": slot, "digest": digest, "references": references, "proof": "proved", field: value}})
}

/// One with no outcomes.
pub fn result(slot: u64, heard: Time) -> Settled {
    let (digest, roster) = (Digest([7; 32]), Roster { traders: 6, makers: 2 });
    let verdict = Verdict::Result {
        pad: Slot(slot).into(),
        below_floor: false,
        claim: digest.into(),
        epoch: Epoch(0),
        tape: JobId(0),
        roster,
        packets: digest,
        outcomes: digest,
        references: [Some(qm_market::Price(10_000)); 2].into_iter().collect(),
        transferred: Box::default(),
    };
    Settled {
        slot: Slot(slot),
        verdict,
        digest,
        set_back: None,
        heard,
        traders: vec![],
        makers: vec![],
        packets: Vec::new(),
        cover_editions: vec![],
    }
}

pub fn first_trader(stage: Stage, folder: &std::path::Path) -> Setup {
    crate::write_unlimited(folder).unwrap();
    Setup {
        tenure: None,
        venue: stage.venue,
        secrets: stage.keyring.trader(0),
        home: folder.into(),
        folder: folder.join("data"),
        relays: vec![RelayId(0)],
        archives: Vec::new(),
        via: Default::default(),
        send_lead: None,
        meter: Default::default(),
    }
}
