//! A keeper and its real records, with the client's reports and the clock in a test's hands.
#![allow(clippy::unwrap_used, reason = "it is for tests")]

use std::cell::RefCell;
use std::fs;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use qm_api::Event;
use qm_client::{
    Checked, Command, Declined, Label, LastWord, LastWords, Life, Recalled, Recovered, Report, Settled, Timetable,
};
use qm_ledger::testing::Stage;
use qm_market::{Account, Slot};
use qm_mpc::JobId;
use qm_primitives::{Digest, Time};
use qm_protocol::estate::{Estate, LastBalances};
use qm_protocol::{Calendar, Epoch, RelayId, Roster, Schedule, Venue, Verdict};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tempfile::TempDir;

use crate::line::{Hold, Line};
use crate::office::{Step, Turn};
use crate::{Keeper, Setup};

const SCHEDULE: Schedule = Schedule::new(Time(1_000_000_000), 1000);

static IS_SEEDED: AtomicBool = AtomicBool::new(false);

/// Has this process draw its versions from a seed, as a seeded test must go the same way each time. The program never calls it,
/// so one that is built with tests still draws at random.
pub fn seed_versions() {
    IS_SEEDED.store(true, Relaxed);
}

pub(crate) fn draw_seeded(range: Range<u64>) -> Option<u64> {
    thread_local!(static DICE: RefCell<ChaCha8Rng> = ChaCha8Rng::seed_from_u64(0).into());
    IS_SEEDED.load(Relaxed).then(|| DICE.with_borrow_mut(|dice| dice.random_range(range)))
}

pub struct Rig<K> {
    pub keeper: K,
    pub line: Line,
    pub now: Time,
    /// All that the client has been told in this life.
    pub commands: Vec<Command>,
    pub events: Vec<Event>,
    /// The labels that it has been told to retire.
    pub retired: Vec<Label>,
    pub has_left: bool,
    pub ledger: Register,
    /// The last number that it has been given, until that is sealed.
    unsealed: Option<u32>,
    pub folder: TempDir,
    pub venue: Arc<Venue>,
    pub account: Account,
    pub make: fn(&mut Line) -> K,
}

/// What the ledger remembers of the account. Only a daemon that has a file `brakes` is told its number.
#[derive(Clone, Copy)]
pub struct Register {
    pub word: LastWord,
    /// Otherwise it seals each number at once, and a new life hears the last as it starts.
    pub is_down: bool,
}

/// A daemon's records, and the files beside them.
#[derive(Clone, PartialEq)]
pub struct Snapshot(Vec<u8>, [Option<Vec<u8>>; SETTINGS.len()]);

const SETTINGS: [&str; 5] = ["brakes", "halted", "tokens.json", "limits.toml", "rules.toml"];

impl Snapshot {
    pub fn of(home: &Path, folder: &Path) -> Self {
        Self(
            qm_store::testing::back_up(folder),
            SETTINGS.map(|name| Some(Hold::anonymous(name, fs::read(home.join(name)).ok()?))),
        )
    }

    pub fn put_back_records(&self, folder: &Path) {
        qm_store::testing::restore(folder, &self.0);
    }

    /// As a snapshot of the file system would.
    pub fn put_back_settings(&self, home: &Path) {
        self.copy_settings(home);
        Hold::pass_off(home).unwrap();
    }

    /// As `cp` would, into an empty folder.
    pub fn copy_settings(&self, home: &Path) {
        for (name, bytes) in SETTINGS.iter().zip(&self.1) {
            _ = fs::remove_file(home.join(name));
            bytes.iter().for_each(|bytes| fs::write(home.join(name), bytes).unwrap());
        }
    }
}

impl<K: Keeper> Rig<K> {
    /// One whose client has just sent for slot 9.
    pub fn new(account: Account, make: fn(&mut Line) -> K) -> Self {
        Self::paced(account, make, None)
    }

    /// The same, at a venue that is open in these hours of this zone. Slot 0 closes at 00:16:40 UTC on Thursday, 1 January 1970.
    pub fn with_hours(account: Account, make: fn(&mut Line) -> K, zone: &str, hours: &str) -> Self {
        let (zone, hours) = (zone.into(), vec![hours.into()]);
        Self::paced(account, make, Some(Calendar { zone, hours, holidays: Vec::new(), closed_every_ms: 29_000 }))
    }

    fn paced(account: Account, make: fn(&mut Line) -> K, calendar: Option<Calendar>) -> Self {
        let word = LastWord { brakes: LastWord::NO_BRAKES, told_before: Slot(u64::MAX) };
        let ledger = Register { word, is_down: false };
        Self::open(
            tempfile::tempdir().unwrap(),
            Stage::new(|it| it.pacing.calendar = calendar).venue,
            account,
            make,
            ledger,
            9,
        )
    }

    /// Forgets all that is not on disk, and starts again as the client sends for this slot.
    pub fn crash(self, sent: u64) -> Self {
        drop(self.line);
        Self::open(self.folder, self.venue, self.account, self.make, self.ledger, sent)
    }

    pub fn backup(&self) -> Vec<u8> {
        qm_store::testing::back_up(self.folder.path())
    }

    /// As [`Self::crash`], with other records.
    pub fn restore(self, backup: &[u8], sent: u64) -> Self {
        drop(self.line);
        qm_store::testing::restore(self.folder.path(), backup);
        Self::open(self.folder, self.venue, self.account, self.make, self.ledger, sent)
    }

    pub fn snapshot(&self) -> Snapshot {
        Snapshot::of(&self.line.home, self.folder.path())
    }

    /// As [`Self::crash`], with the whole folder as it was.
    pub fn roll_back(self, snapshot: &Snapshot, sent: u64) -> Self {
        snapshot.put_back_settings(&self.line.home);
        self.restore(&snapshot.0, sent)
    }

    pub fn open(
        folder: TempDir,
        venue: Arc<Venue>,
        account: Account,
        make: fn(&mut Line) -> K,
        ledger: Register,
        sent: u64,
    ) -> Self {
        seed_versions();
        let mut line = Line::open(&venue, account, &folder.path().join("records")).unwrap();
        line.timetable = Some(Timetable::new(SCHEDULE, None));
        let (keeper, commands, events) = (make(&mut line), Vec::new(), Vec::new());
        let (now, retired, has_left, unsealed) = (Time(0), Vec::new(), false, None);
        let mut rig = Self {
            keeper,
            line,
            now,
            commands,
            events,
            retired,
            has_left,
            ledger,
            unsealed,
            folder,
            venue,
            account,
            make,
        };
        rig.hear(Report::Link(RelayId(0), true));
        rig.hear(Report::Bounded(Slot(0)));
        rig.hear(Report::Cleared(Slot(0)));
        if let Account::Trader(trader) = account {
            rig.hear(Report::Life(Life { trader, began: Slot(0), cleared_from: Slot(0), is_own: true }));
        }
        if !ledger.is_down && !rig.has_left {
            rig.hear_last_word(sent - 1, true);
        }
        rig.sent(sent);
        rig
    }

    pub fn hear_last_word(&mut self, as_of: u64, is_final: bool) {
        let brakes = if self.line.home.join("brakes").exists() { self.ledger.word.brakes } else { LastWord::FORGOTTEN };
        let words = vec![(self.account, LastWord { brakes, ..self.ledger.word })];
        self.hear(Report::LastWords(LastWords { as_of: Slot(as_of), is_final, words }));
    }

    pub fn commit(&mut self) {
        let mut turn = Turn::default();
        while let Some(step) = turn.step(&mut self.keeper, &mut self.line, self.now).unwrap() {
            match step {
                Step::Command(commands) => commands.into_iter().for_each(|command| self.obey(command)),
                Step::Tell(events) => self.events.extend(events),
            }
        }
        if let Some(brakes) = self.unsealed.take_if(|_| !self.ledger.is_down) {
            self.ledger.word.brakes = brakes;
            self.hear(Report::WordSealed { account: self.account, slot: Slot(0), brakes });
        }
    }

    fn obey(&mut self, command: Command) {
        match command {
            Command::Word { brakes, .. } => self.unsealed = Some(brakes),
            Command::Retire(_, label) => self.retired.push(label),
            Command::Leave(has_left) => self.has_left = has_left,
            other => self.commands.push(other),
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

    /// Reports a result whose cover retires this label.
    pub fn carries(&mut self, slot: u64, label: Label) {
        let said = qm_client::Said {
            account: self.account,
            by: qm_client::Author::ThisJournal,
            word: None,
            retired: Some(label),
        };
        self.settle(slot, |settled| {
            let (Account::Trader(trader), outcome) =
                (said.account, qm_market::Outcome::unfilled(qm_market::Status::Cover))
            else {
                return;
            };
            settled.traders.push(qm_client::TraderOutcome {
                trader,
                order: None,
                label: None,
                outcome,
                receipts: 7,
                statement: None,
            });
            settled.packets.push(said);
        });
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

/// Both assets have this reference, and it is fresh.
pub fn announced(slot: u64, price: u32) -> qm_protocol::Announced {
    let prices = [Some(qm_market::Price(price)); 2].into_iter().collect();
    qm_protocol::Announced { slot: Slot(slot), prices, ages: vec![2; 2], turn: Default::default() }
}

/// The venue's word that it has delisted ACME from this slot on.
pub fn delisting(from: u64) -> Report {
    let delisted = [(qm_market::Asset(0), Slot(from))].into();
    let (catalog, slot) = (qm_protocol::Catalog { delisted, ..Default::default() }, Slot(8));
    let (halted, frozen, notices, rekeyed, relays) = Default::default();
    Report::Standing(qm_protocol::Standing { slot, halted, frozen, notices, rekeyed, relays, catalog }.into())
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
        unread_makers: Box::default(),
        packets: digest,
        outcomes: digest,
        references: announced(slot, 10_000).into(),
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
        packets: vec![],
    }
}

pub fn first_trader(stage: Stage, folder: &std::path::Path) -> Setup {
    fs::write(folder.join("limits.toml"), "unlimited = true\n").unwrap();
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
        has_standby: false,
        meter: Default::default(),
    }
}
