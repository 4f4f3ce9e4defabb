//! An account's line to the venue: what traders and makers alike know of it, and what is waiting to go out.
//!
//! Whoever keeps the account only leaves entries, commands and events here. [`Line::commit`] puts the entries on disk
//! before it lets the events go, so nothing is ever told that a crash could make the daemon forget.

mod absence;
mod assets;
mod calendar;
mod company;
mod days;
mod gate;
mod hearing;
mod hold;
mod lists;
mod original;
mod owed;
mod pace;
mod readiness;
mod versions;
mod word;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::Duration;

use qm_api::{Event, Holdings, Listing, Spreads, Status};
use qm_client::{Command, Config, Declined, Gaps, Silence, Tally, Timetable};
use qm_market::{Account, ReferencePrices, Slot};
use qm_primitives::Time;
use qm_protocol::{Announced, Halt, Refusal, RelayId, Venue};
use qm_store::{Change, Entry, StoreError, disk};

pub use absence::AWAY_SLOTS;
pub use calendar::Calendar;
pub use days::DAY_US;
pub use gate::{Closed, Obstacle, Purpose};
pub use hold::{Edition, Hold};
pub use owed::{OWED, Owed};
pub use versions::draw;
pub use word::{Said, unconfirmed};

use crate::listings::{SharedListing, read_listing};
use crate::mark::Earlier;
use crate::mark::LastingStops;
use crate::mark::{Mark, Store};
use crate::slot_log::{self, SlotLog};
use crate::standing::{self, Bar, EARLIER_KEY_FILE, RELAYS_FILE};
use crate::trades::spans::Spans;

pub const IN_DOUBT: &str = "the daemon lacks slots from before its start or from an absence, in which an id may have traded. Until one of those \
    in `archives` supplies them, or you run `quillmark resume --unread-slots`, it takes only ids that begin `after:N:`, with a later `settled` for N. \
    Slots from before a succession come only by `quillmark succeed --ledger`";

pub const LOST_IDS: &str = "these records may lack ids that were cancelled or rejected, and that no slot names. \
    Until you run `quillmark resume`, the daemon takes only ids that begin `after:N:`, with a later `settled` for N";

/// See the module.
pub struct Line {
    pub listing: Listing,
    pub(crate) shared_listing: SharedListing,
    assets: assets::Assets,
    pub(crate) spans: Spans,
    pub store: Store,
    slot_log: SlotLog,
    venue: String,
    /// The slots before this one may have been its predecessors', or an earlier key's.
    pub first_slot: Slot,
    /// Those before this one are known to have been, so no archive is asked for them.
    pub(crate) readable_from: Slot,
    /// Where the records are.
    pub folder: PathBuf,
    /// Where the brakes are.
    pub home: PathBuf,
    pub hold: Hold,
    exchange: word::Exchange,
    /// Another daemon that takes over is then no thief.
    pub has_standby: bool,
    absences: absence::Absences,
    company: company::Company,
    pub mark: Mark,
    /// Those of the mark's `unproved` whose proofs have come since the last verdict. They leave it with the next one's write,
    /// which saves a write in each slot. An order's own writes must not take them out sooner: see [`Self::resume`].
    pub(crate) just_proved: BTreeSet<Slot>,
    pub bar: Bar,
    pub tally: Tally,
    pub(crate) send_lead: Option<Duration>,
    pub timetable: Option<Timetable>,
    pub entries: Vec<Entry>,
    pub changes: Vec<Change>,
    /// These go before the disk is written, as a crash that forgets them does no harm.
    pub prompt_commands: Vec<Command>,
    pub spreads: Spreads,
    /// For how many slots it shows what makers have published.
    indication_life: u64,
    pub events: Vec<Event>,
    /// The client is catching up, and an order's outcome would wait behind that.
    pub(crate) is_behind: bool,
    /// How long this life has lasted, by a clock that nobody sets.
    pub uptime: Duration,
    /// The wall clock as the office's present turn began.
    pub clock: Time,
    /// See [`Self::reach`]. Every life must have the same.
    pub reach_slots: u64,
    terms: qm_protocol::Terms,
    /// The first slot that the records lacked at this life's start.
    pub began_from: Slot,
    /// The slot after the latest whose verdict this life has heard.
    heard: Slot,
    account: Account,
    /// The venue's id, and what its file of relays holds.
    new_relays: (qm_primitives::Digest, qm_protocol::NewRelays),
    /// The account is in the genesis file, or has been in a result's roster.
    takes_part: bool,
    /// The first slot that this life has sent for.
    first_sent: Option<Slot>,
    /// The first in which the client may put orders or quotes.
    cleared_from: Option<Slot>,
    /// The first in which no earlier life has any. Receipts may clear a life before that is known.
    pub bound: Option<Slot>,
    /// A result has shown when this [life](qm_client::Life) began. Until then it must send no order.
    pub is_shown: bool,
    /// A person has said, in this life, that it may go on without the slots that it lacks.
    has_waiver: bool,
    /// Why the client has stopped sending.
    silence: Option<Silence>,
    /// A write of the client's journal has failed, and this is the last slot for which that counts. A disk that stays
    /// full fails again in every slot.
    journal_fails_until: Option<u64>,
    /// Why the last slot that was sent for could hold no order.
    held_back: Option<(Slot, Declined)>,
    status: Status,
    links: BTreeSet<RelayId>,
    trouble_at: Time,
    /// The trouble is only that slots are missing.
    is_trouble_a_gap: bool,
    /// Those of the last result, less any that were old by then.
    references: Option<(Slot, ReferencePrices)>,
    /// The uptime at which they came.
    references_at: Duration,
    /// Those of the later slots, as far as they have been announced.
    announced: BTreeMap<Slot, Announced>,
    /// The venue's, whose schedule is not yet known.
    calendar: qm_protocol::Pace,
    /// The latest slot that has been announced, and the ration as it stood then.
    ration: (Slot, Option<qm_protocol::Ration>),
    stored: Mark,
    /// An outage's slots come a thousand at once, and hearing one again changes nothing. They get no write each.
    is_in_outage: bool,
    told: Option<Holdings>,
}

impl Line {
    pub fn open(venue: &Venue, account: Account, file: &Path) -> Result<Self, StoreError> {
        let (store, mut mark) = Store::open(file, crate::mark::owner(account, venue.id))?;
        // Records that were begun at a successor would date its predecessor's slots by its own schedule.
        venue.predecessor().into_iter().for_each(|estate| Earlier::of(estate).add_to(&mut mark.earlier));
        slot_log::take_over_file(&file.with_file_name("slots"), &store, &mark)?;
        let earlier_key = standing::read_earlier_key(&file.with_file_name(EARLIER_KEY_FILE), venue.id);
        let listing = read_listing(&file.with_file_name("."), venue).with(&mark.listed);
        let status = Status {
            venue: venue.genesis.name.clone(),
            account: account.to_string(),
            ready: false,
            relays: 0,
            slot_ms: venue.genesis.terms.slot_ms,
            pace: None,
            send_lead_ms: None,
            sent: None,
            settled: None,
            proved: None,
            missing_slots: 0,
            symbols: listing.symbols.clone(),
            decimals: listing.decimals,
            lot_sizes: listing.lot_sizes(),
            new_floor: None,
            new_key: None,
            restrictions: Vec::new(),
            unserved: None,
            trouble: None,
            alarm: None,
            desk_halt: None,
            held: None,
            brakes_kept: false,
            earlier_halts: mark.earlier.iter().filter(|venue| !venue.void().is_empty()).count(),
            halted: mark.void_from.map(|void_from| Refusal::Halted(Halt { void_from }).to_string()),
        };
        Ok(Self {
            shared_listing: SharedListing::new(&listing),
            assets: assets::Assets::new(venue),
            spans: Spans::default(),
            tally: Tally::new(&listing.limits, mark.balances.as_ref()),
            venue: venue.id.to_string(),
            first_slot: venue.first_slot(),
            readable_from: earlier_key.unwrap_or(venue.first_slot()),
            folder: file.with_file_name("."),
            home: file.with_file_name("."),
            slot_log: SlotLog::default(),
            hold: Hold::default(),
            exchange: Default::default(),
            has_standby: false,
            absences: Default::default(),
            company: company::Company::at_the_start(mark.entries),
            just_proved: BTreeSet::new(),
            bar: Bar::default(),
            send_lead: None,
            timetable: None,
            entries: Vec::new(),
            changes: Vec::new(),
            prompt_commands: Vec::new(),
            spreads: Spreads::default(),
            indication_life: venue.genesis.indication_life(),
            events: Vec::new(),
            is_behind: false,
            began_from: mark.next.unwrap_or_default(),
            uptime: Duration::ZERO,
            clock: Time(0),
            terms: venue.genesis.terms.clone(),
            reach_slots: 2 * u64::from(venue.genesis.terms.deadline_slots) + 2,
            new_relays: (venue.id, standing::read_relays(&file.with_file_name(RELAYS_FILE), venue.id)),
            heard: venue.first_slot(),
            account,
            takes_part: venue.genesis.accounts().any(|(founder, _)| founder == account),
            first_sent: None,
            cleared_from: None,
            bound: None,
            is_shown: false,
            has_waiver: false,
            silence: None,
            journal_fails_until: None,
            held_back: None,
            links: BTreeSet::new(),
            trouble_at: Time(0),
            is_trouble_a_gap: false,
            references: None,
            references_at: Duration::ZERO,
            announced: BTreeMap::new(),
            calendar: venue.pace(qm_protocol::Schedule::new(Time(0), venue.genesis.terms.slot_ms), None),
            ration: Default::default(),
            stored: mark.clone(),
            is_in_outage: false,
            told: None,
            listing,
            store,
            mark,
            status,
        })
    }

    /// Where the client is to go on from. It goes back for every awaited proof, and not only for those of slots with
    /// orders, which would show the relays which those were.
    pub fn resume(&self) -> Option<Slot> {
        self.mark.unproved.first().copied().into_iter().chain(self.mark.outage_from).chain(self.mark.next).min()
    }

    /// The slots before that which it is to ask the archives for.
    pub fn lacked(&self) -> Gaps {
        let mut lacked = self.mark.gaps.clone();
        self.mark.unchecked.ranges().iter().for_each(|slots| lacked.insert(slots.clone()));
        lacked.remove(&(Slot(0)..self.readable_from));
        lacked
    }

    /// How the client must be set up to report all that these records lack.
    pub fn client_config(&self) -> Config {
        let (resume, gaps) = (self.resume(), self.lacked());
        let new_relays = self.new_relays.1.clone();
        Config {
            new_relays,
            resume,
            whole_history: true,
            gaps,
            tenure_not_before: Some(self.readable_from),
            send_lead: self.send_lead,
            keeps_words: true,
            has_standby: self.has_standby,
            ..Config::default()
        }
    }

    pub fn desk_halt(&self) -> Option<&str> {
        self.status.desk_halt.as_deref()
    }

    pub fn set_desk_halt(&mut self, halt: Option<String>) {
        self.status.desk_halt = halt;
        self.events.push(Event::Status(self.status()));
    }

    pub fn clear_alarm(&mut self) -> Status {
        self.mark.alarm = None;
        self.status()
    }

    /// Whether a settled slot is new to the records, which from now on count it as theirs.
    pub fn enter(&mut self, slot: Slot) -> bool {
        let is_new = self.mark.next <= Some(slot) || !self.mark.gaps.remove(&(slot..slot.next())).is_empty();
        self.mark.doubts.remove(&(slot..slot.next()));
        self.mark.next = self.mark.next.max(Some(slot.next()));
        is_new
    }

    /// The first slot that may hold orders or quotes of a life that the records know nothing of. They may be an old copy,
    /// or have been lost, and only those slots can tell.
    pub fn first_in_doubt(&self) -> Option<Slot> {
        self.mark.doubts.ranges().first().map(|slots| slots.start)
    }

    /// The first slot that can hold nothing of an earlier life's, once that is known.
    pub fn alone_from(&self) -> Option<Slot> {
        Some(self.bound?.max(self.cleared_from?).max(self.first_sent?))
    }

    /// Takes a person's word that nothing in those slots matters.
    pub fn waive_doubts(&mut self) {
        if self.may_lack_a_brake() {
            self.mark.waived_before = self.first_slot;
        }
        (self.mark.doubts, self.has_waiver) = (Gaps::default(), true);
    }

    /// Takes a person's word that no id which other records owed will come again.
    pub fn waive_lost_ids(&mut self) {
        self.mark.said.lost_ids_before = None;
    }

    /// Whether only an earlier life can have sent for a slot.
    pub fn precedes_this_life(&self, slot: Slot) -> bool {
        self.first_sent.is_none_or(|first| slot < first)
    }

    /// Whether a slot has yet to be entered, and anything can have happened in it.
    pub fn awaits(&self, slot: Slot) -> bool {
        !self.is_void(slot) && self.lacks(slot)
    }

    /// Whether a slot has yet to be entered.
    pub fn lacks(&self, slot: Slot) -> bool {
        self.mark.next <= Some(slot) || self.mark.gaps.contains(slot)
    }

    /// Whether a halt has undone all that a slot did.
    pub fn is_void(&self, slot: Slot) -> bool {
        self.voids().any(|slots| slots.contains(&slot))
    }

    /// All such slots, at this venue and its predecessors.
    pub fn voids(&self) -> impl Iterator<Item = Range<Slot>> {
        let own = self.mark.void_from.map(|from| from..Slot(u64::MAX));
        self.mark.earlier.iter().map(Earlier::void).chain(own).filter(|slots| !slots.is_empty())
    }

    fn earlier_venue(&self, slot: Slot) -> Option<&Earlier> {
        self.mark.earlier.iter().find(|venue| slot < venue.end)
    }

    /// A word that tells this account from every other, on any venue. It is that of the venue which had this slot.
    pub fn alias(&self, slot: Slot) -> String {
        let venue = self.earlier_venue(slot).map_or(&self.venue, |earlier| &earlier.venue);
        format!("{venue:.8}-{}", self.account.to_string().replace(' ', ""))
    }

    /// Whether an entry is on disk.
    pub fn is_stored(&self, number: u64) -> bool {
        number <= self.stored.entries
    }

    /// The mark as it is on disk.
    pub fn stored(&self) -> &Mark {
        &self.stored
    }

    /// The first slot that is too far beyond the last verdict to be given an order. Only a wrong clock, or a venue that
    /// is silent past its deadline, makes the present slot one of those.
    pub fn reach(&self) -> Slot {
        Slot(self.heard.0 + self.reach_slots)
    }

    /// How long so many slots take.
    pub fn span(&self, slots: u64) -> Duration {
        Duration::from_millis(slots * u64::from(self.status.slot_ms))
    }

    /// So many slots, or [as many more](qm_protocol::Terms::stretched) as take that many seconds.
    pub fn stretched(&self, slots: u32) -> u64 {
        self.terms.stretched(slots).into()
    }

    /// When a slot closed, which is the time of its trades. It is known from the first time that the venue is reached.
    pub fn close(&self, slot: Slot) -> Option<Time> {
        self.mark.close(slot, self.status.slot_ms)
    }

    /// Whether a slot that has been entered is the latest. Only then does it bear on the balances.
    pub fn is_latest(&self, slot: Slot) -> bool {
        self.mark.next == Some(slot.next())
    }

    /// The number for a new entry.
    pub fn number(&mut self) -> u64 {
        self.mark.entries += 1;
        self.mark.entries
    }

    pub fn has_rows_to_write(&self) -> bool {
        !self.entries.is_empty() || !self.changes.is_empty()
    }

    /// Writes what has changed, and then gives what may go to subscribers.
    pub fn commit(&mut self) -> Result<Vec<Event>, StoreError> {
        let slots = std::mem::take(&mut self.slot_log).into_changes(&self.store, |slot| self.awaits(slot))?;
        let spans = Spans::changes(self)?;
        self.changes.extend(slots.into_iter().chain(spans));
        self.hold.save().map_err(disk)?;
        self.mark.brakes = self.hold.on_disk().map(|(edition, _)| edition).or(self.mark.brakes);
        self.count_version();
        self.mark.balances = self.tally.balances();
        let (new, old) = (&self.mark, &self.stored);
        let can_wait = self.is_in_outage
            && (&new.stops, &new.alarm, new.outage_from) == (&old.stops, &old.alarm, old.outage_from)
            && (&new.unproved, &new.said) == (&old.unproved, &old.said);
        if (self.mark != self.stored && !can_wait) || self.has_rows_to_write() {
            self.store.commit(&self.mark, &std::mem::take(&mut self.entries), &std::mem::take(&mut self.changes))?;
            if std::mem::replace(&mut self.stored, self.mark.clone()).said != self.stored.said {
                self.hold.follow_owed(Owed::of(self)?);
            }
            self.hold.follow_stops(LastingStops::of(&self.stored.stops));
            self.hold.save().map_err(disk)?;
            let holdings = self.holdings();
            if self.told.replace(holdings.clone()).as_ref() != Some(&holdings) {
                self.events.push(Event::Balances(holdings));
            }
        }
        self.say_word();
        Ok(std::mem::take(&mut self.events))
    }
}
