//! An account's line to the venue: what traders and makers alike know of it, and what is waiting to go out.
//!
//! Whoever keeps the account only leaves entries, commands and events here. [`Line::commit`] puts the entries on disk
//! before it lets the events go, so nothing is ever told that a crash could make the daemon forget.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use qm_client::{
    Checked, Command, Config, Declined, Gaps, Recalled, Report, Settled, Silence, Tally, Timetable, Trouble,
};
use qm_market::{Account, Holding, ReferencePrices, Slot};
use qm_primitives::Time;
use qm_protocol::{Announced, CURRENT_SLOTS, Halt, Refusal, RelayId, Venue, Verdict};
use tracing::{error, info, warn};

use crate::indication::Spreads;
use crate::maker::Anchor;
use crate::slot_log::SlotLog;
use crate::standing::{self, RELAYS_FILE};
use crate::store::{Change, Entry, Mark, Store, disk};
use crate::succession::Earlier;
use crate::{Code, Event, Holdings, Keeper, Listing, Problem, Quotes, Status, StoreError};

/// A clock that is more slots than this past the last packet is not believed.
const MOST_UNSENT_SLOTS: u64 = 12;
const TROUBLE_SHOWN: Duration = Duration::from_secs(60);
/// For this long after its start a trader does not call itself ready if it takes only some ids.
const EXPECTANT_SLOTS: u64 = 20;
pub(crate) const IN_DOUBT: &str = "the daemon lacks slots from before its start, in which an id may have traded. Until one of those \
    in `archives` supplies them, or you run `quillmark resume`, it takes only ids that begin `after:N:`, with a later `settled` for N";

/// See the module.
pub struct Line {
    pub(crate) listing: Listing,
    pub(crate) store: Store,
    pub(crate) slot_log: Arc<SlotLog>,
    venue: String,
    /// The slots before this one were its predecessors'.
    pub(crate) first_slot: Slot,
    /// Where the records are.
    pub(crate) folder: PathBuf,
    /// Only a maker has one.
    pub(crate) anchor: Option<Anchor>,
    pub(crate) mark: Mark,
    pub(crate) tally: Tally,
    pub(crate) send_lead: Option<Duration>,
    pub(crate) timetable: Option<Timetable>,
    pub(crate) entries: Vec<Entry>,
    pub(crate) changes: Vec<Change>,
    /// These go before the disk is written, as a crash that forgets them does no harm.
    pub(crate) prompt_commands: Vec<Command>,
    pub(crate) spreads: Spreads,
    pub(crate) events: Vec<Event>,
    /// The client is catching up, and an order's outcome would wait behind that.
    pub(crate) is_behind: bool,
    /// How long this life has lasted, by a clock that nobody sets.
    pub(crate) uptime: Duration,
    /// See [`Self::reach`]. Every life must have the same.
    pub(crate) reach_slots: u64,
    /// The first slot that the records lacked at this life's start.
    pub(crate) began_from: Slot,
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
    pub(crate) bound: Option<Slot>,
    /// A result has shown when this [life](qm_client::Life) began. Until then it must send no order.
    pub(crate) is_shown: bool,
    /// The latest verdict that it has heard is a refusal.
    is_refused: bool,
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
    /// For the coming slots that have old ones.
    old_references: BTreeMap<Slot, Announced>,
    stored: Mark,
    /// An outage's slots come a thousand at once, and hearing one again changes nothing. They get no write each.
    is_in_outage: bool,
    told: Option<Holdings>,
}

impl Line {
    pub(crate) fn open(venue: &Venue, account: Account, file: &Path) -> Result<Self, StoreError> {
        let (store, mark) = Store::open(file, crate::succession::owner(account, venue.id))?;
        let listing = Listing::of(&venue.genesis);
        let status = Status {
            venue: venue.genesis.name.clone(),
            account: account.to_string(),
            ready: false,
            relays: 0,
            slot_ms: venue.genesis.terms.slot_ms,
            send_lead_ms: None,
            sent: None,
            settled: None,
            proved: None,
            missing_slots: 0,
            symbols: listing.symbols.clone(),
            decimals: listing.decimals,
            new_floor: None,
            new_key: None,
            restrictions: Vec::new(),
            trouble: None,
            alarm: None,
            desk_halt: None,
            halted: mark.void_from.map(|void_from| Refusal::Halted(Halt { void_from }).to_string()),
        };
        Ok(Self {
            tally: Tally::new(&listing.limits, mark.balances.as_ref()),
            venue: venue.id.to_string(),
            first_slot: venue.first_slot(),
            folder: file.with_file_name("."),
            slot_log: SlotLog::open(&file.with_file_name("slots")).map_err(disk)?.into(),
            anchor: None,
            send_lead: None,
            timetable: None,
            entries: Vec::new(),
            changes: Vec::new(),
            prompt_commands: Vec::new(),
            spreads: Spreads::default(),
            events: Vec::new(),
            is_behind: false,
            began_from: mark.next.unwrap_or_default(),
            uptime: Duration::ZERO,
            reach_slots: 2 * u64::from(venue.genesis.terms.deadline_slots) + 2,
            new_relays: (venue.id, standing::read_relays(&file.with_file_name(RELAYS_FILE), venue.id)),
            heard: venue.first_slot(),
            account,
            takes_part: venue.genesis.accounts().any(|(founder, _)| founder == account),
            first_sent: None,
            cleared_from: None,
            bound: None,
            is_shown: false,
            is_refused: false,
            has_waiver: false,
            silence: None,
            journal_fails_until: None,
            held_back: None,
            links: BTreeSet::new(),
            trouble_at: Time(0),
            is_trouble_a_gap: false,
            references: None,
            references_at: Duration::ZERO,
            old_references: BTreeMap::new(),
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
    pub(crate) fn resume(&self) -> Option<Slot> {
        self.mark.unproved.first().copied().into_iter().chain(self.mark.outage_from).chain(self.mark.next).min()
    }

    /// The slots before that which it is to ask the archives for.
    pub(crate) fn lacked(&self) -> Gaps {
        let mut lacked = self.mark.gaps.clone();
        self.mark.unchecked.ranges().iter().for_each(|slots| lacked.insert(slots.clone()));
        lacked.remove(&(Slot(0)..self.first_slot));
        lacked
    }

    /// How the client must be set up to report all that these records lack.
    pub(crate) fn client_config(&self) -> Config {
        let (resume, gaps) = (self.resume(), self.lacked());
        let new_relays = self.new_relays.1.clone();
        Config { new_relays, resume, whole_history: true, gaps, send_lead: self.send_lead, ..Config::default() }
    }

    /// Takes in one of the client's reports.
    pub(crate) fn take_in(&mut self, keeper: &mut impl Keeper, now: Time, report: &Report) {
        self.is_in_outage = matches!(report, Report::Settled(it) if it.verdict == Verdict::Refused(Refusal::Outage));
        self.hear(now, report);
        self.slot_log.note(report, |slot| self.close(slot));
        keeper.hear(self, now, report);
        match report {
            Report::Settled(settled) if settled.verdict.references().is_some() => {
                self.events.extend(self.quotes().ok().map(Event::Quotes));
            }
            Report::Missing(slots) if self.mark.next < Some(slots.end) => {
                let start = slots.start.max(self.mark.next.unwrap_or_default());
                self.mark.gaps.insert(start..slots.end);
                if !self.has_waiver {
                    self.mark.doubts.insert(start..self.alone_from().map_or(slots.end, |from| from.min(slots.end)));
                }
                self.mark.next = Some(slots.end);
                self.tally = Tally::new(&self.listing.limits, None);
            }
            Report::Recovered(recovered) => {
                for recalled in &recovered.slots {
                    keeper.recall(self, now, recalled);
                    self.recall(recalled);
                }
                for slots in &recovered.void {
                    keeper.hear(self, now, &Report::Refused(slots.clone()));
                    self.mark.gaps.remove(slots);
                    self.mark.doubts.remove(slots);
                    self.mark.unchecked.remove(slots);
                }
                if self.is_trouble_a_gap && self.lacked().count() == 0 {
                    self.status.trouble = None;
                }
            }
            _ => {}
        }
    }

    fn recall(&mut self, Recalled { settled, lives, alarms, proof }: &Recalled) {
        let slot = settled.slot;
        self.is_shown |= lives.iter().any(|life| life.is_own);
        self.note_verdict(settled);
        self.mark.unproved.remove(&slot);
        self.mark.unchecked.remove(&(slot..slot.next()));
        self.status.settled = self.status.settled.max(Some(slot.0));
        alarms.iter().for_each(|alarm| self.alarm(alarm.to_string()));
        match proof {
            Some(Checked::Proved) => self.status.proved = self.status.proved.max(Some(slot.0)),
            Some(Checked::Mismatch(_)) => self.mismatch(slot),
            Some(Checked::Pending) => self.mark.unchecked.insert(slot..slot.next()),
            Some(Checked::Unchecked) | None => {}
        }
    }

    fn note_verdict(&mut self, settled: &Settled) {
        if settled.slot >= self.heard {
            (self.heard, self.is_refused) = (settled.slot.next(), settled.verdict.refusal().is_some());
        }
        self.mark.outage_from = match settled.verdict {
            Verdict::Refused(Refusal::Outage) => self.mark.outage_from.or(self.mark.next),
            _ => self.mark.outage_from.filter(|&from| settled.slot < from),
        };
        self.takes_part |= matches!(settled.verdict, Verdict::Result { roster, .. } if roster.covers(self.account));
    }

    fn take_standing(&mut self, now: Time, standing: &qm_protocol::Standing) {
        let new_key = standing::new_key(standing, self.account);
        let restrictions = standing::restrictions(standing, self.account, &self.listing);
        if (&new_key, &restrictions) != (&self.status.new_key, &self.status.restrictions) {
            new_key.iter().for_each(|notice| error!("{notice}"));
            warn!(?restrictions, "the custodian has taken or ended a measure");
            (self.status.new_key, self.status.restrictions) = (new_key, restrictions);
            self.events.push(Event::Status(self.status()));
        }
        if self.new_relays.1.edition < standing.relays.edition {
            match standing::write_relays(&self.folder.join(RELAYS_FILE), self.new_relays.0, &standing.relays) {
                Ok(()) => self.new_relays.1 = standing.relays.clone(),
                Err(error) => self.trouble(now, format!("cannot note the new relays for the next start: {error}")),
            }
        }
    }

    fn mismatch(&mut self, slot: Slot) {
        self.alarm(format!("slot {slot}'s proof is not about this account's own order and outcome"));
    }

    /// Takes note of what is public in a report.
    fn hear(&mut self, now: Time, report: &Report) {
        match report {
            Report::Link(relay, up) => {
                info!(relay = relay.0, up, "link");
                _ = if *up { self.links.insert(*relay) } else { self.links.remove(relay) };
            }
            Report::Ready(committee) => {
                _ = self.timetable.get_or_insert(Timetable::new(committee.schedule, self.send_lead))
            }
            Report::Rescheduled(schedule) => {
                self.timetable.get_or_insert(Timetable::new(*schedule, self.send_lead)).schedule = *schedule
            }
            Report::AllRelays(true) => warn!("the first relay is down, late or false, so the others serve too"),
            Report::AllRelays(false) => tracing::info!("the first relay serves alone again"),
            Report::Lead(lead) => self.timetable.iter_mut().for_each(|timetable| timetable.lead = *lead),
            Report::Cleared(slot) => self.cleared_from = Some(*slot),
            Report::Bounded(slot) => self.bound = Some(*slot),
            Report::Life(life) => self.is_shown |= life.is_own,
            Report::HeldBack(_, Declined::Uncleared(_) | Declined::Stalled(_)) => {}
            Report::HeldBack(slot, why) => self.held_back = Some((*slot, *why)),
            Report::Behind(is_behind) => self.is_behind = *is_behind,
            Report::Silent(why) => {
                if self.silence.replace(*why) != self.silence {
                    warn!(%why, "nothing is being sent");
                }
                self.events.push(Event::Status(self.status()));
            }
            Report::Sent(slot) => {
                self.silence = None;
                self.journal_fails_until.take_if(|last| *last < slot.0);
                self.held_back.take_if(|(last, _)| *last < *slot);
                self.first_sent.get_or_insert(*slot);
                self.status.sent = Some(slot.0);
                self.mark.next.get_or_insert(*slot);
                self.status.trouble.take_if(|_| !(self.trouble_at..=self.trouble_at + TROUBLE_SHOWN).contains(&now));
                self.events.push(Event::Status(self.status()));
            }
            Report::Settled(settled) => {
                self.status.settled = Some(settled.slot.0);
                self.note_verdict(settled);
                self.mark.unproved.extend(matches!(settled.verdict, Verdict::Result { .. }).then_some(settled.slot));
                self.old_references = self.old_references.split_off(&settled.slot);
                if let Some(references) = settled.verdict.references() {
                    let is_old = |asset| self.old_references.get(&settled.slot).is_some_and(|it| it.is_old(asset));
                    let current = self.listing.assets().map(|asset| references.get(asset).filter(|_| !is_old(asset)));
                    (self.references, self.references_at) = (Some((settled.slot, current.collect())), self.uptime);
                }
            }
            Report::OldReferences(announced) => _ = self.old_references.insert(announced.slot, announced.clone()),
            Report::Halted(halt) if self.mark.void_from.is_none_or(|from| halt.void_from < from) => {
                let why = Refusal::Halted(*halt).to_string();
                error!("{why}");
                (self.mark.void_from, self.status.halted) = (Some(halt.void_from), Some(why));
                self.events.push(Event::Status(self.status()));
            }
            Report::Proved(slot) => {
                self.mark.unproved.remove(slot);
                self.status.proved = self.status.proved.max(Some(slot.0));
            }
            Report::Unchecked(slot) => {
                self.mark.unproved.remove(slot);
                self.mark.unchecked.insert(*slot..slot.next());
                self.trouble(now, format!("no relay supplied the fingerprints of slot {slot}: it takes an archive"));
                self.is_trouble_a_gap = true;
            }
            Report::Mismatch(slot, _) => {
                self.mark.unproved.remove(slot);
                self.mismatch(*slot);
            }
            // To new records all earlier slots are missing, and that is no trouble.
            Report::Missing(slots) => {
                let Some(next) = self.mark.next else { return };
                self.mark.unchecked.insert(slots.start..slots.end.min(next));
                self.mark.unproved.retain(|slot| !slots.contains(slot));
                let (first, last) = (slots.start, slots.end.0 - 1);
                let advice = "Their outcomes will follow once one of those in `archives` does";
                self.trouble(now, format!("no relay or archive has supplied slots {first} to {last}. {advice}"));
                self.is_trouble_a_gap = true;
            }
            Report::Standing(standing) => self.take_standing(now, standing),
            Report::Floor(floor) => {
                let notice =
                    format!("from slot {}, orders are served among {} traders or more", floor.from, floor.traders);
                warn!(notice, "the custodian has changed the floor");
                self.status.new_floor = Some(notice);
            }
            Report::Trouble(trouble) if trouble.alarm().is_some() => self.alarm(trouble.to_string()),
            Report::Trouble(trouble) => {
                if matches!(trouble, Trouble::Disk(_)) {
                    self.journal_fails_until = self.status.sent.map(|sent| sent + 1);
                }
                self.trouble(now, trouble.to_string());
            }
            _ => {}
        }
    }

    pub(crate) fn trouble(&mut self, now: Time, trouble: String) {
        warn!(trouble);
        (self.status.trouble, self.trouble_at, self.is_trouble_a_gap) = (Some(trouble), now, false);
    }

    /// Unlike a trouble, the first alarm stays, across restarts too, until a person clears it.
    fn alarm(&mut self, alarm: String) {
        error!(alarm, "stop trading, and have the slot audited");
        self.mark.alarm.get_or_insert(alarm);
        self.events.push(Event::Status(self.status()));
    }

    pub(crate) fn desk_halt(&self) -> Option<&str> {
        self.status.desk_halt.as_deref()
    }

    pub(crate) fn set_desk_halt(&mut self, halt: Option<String>) {
        self.status.desk_halt = halt;
        self.events.push(Event::Status(self.status()));
    }

    pub(crate) fn clear_alarm(&mut self) -> Status {
        self.mark.alarm = None;
        self.status()
    }

    /// Whether a settled slot is new to the records, which from now on count it as theirs.
    pub(crate) fn enter(&mut self, slot: Slot) -> bool {
        let is_new = self.mark.next <= Some(slot) || !self.mark.gaps.remove(&(slot..slot.next())).is_empty();
        self.mark.doubts.remove(&(slot..slot.next()));
        self.mark.next = self.mark.next.max(Some(slot.next()));
        is_new
    }

    /// The first slot that may hold orders or quotes of a life that the records know nothing of. They may be an old copy,
    /// or have been lost, and only those slots can tell.
    pub(crate) fn first_in_doubt(&self) -> Option<Slot> {
        self.mark.doubts.ranges().first().map(|slots| slots.start)
    }

    /// The first slot that can hold nothing of an earlier life's, once that is known.
    fn alone_from(&self) -> Option<Slot> {
        Some(self.bound?.max(self.cleared_from?).max(self.first_sent?))
    }

    /// Whether a slot from `first` on may hold an earlier life's order, and is among these `gaps` or has yet to come.
    pub(crate) fn may_lack_an_order(&self, first: Slot, gaps: &Gaps) -> bool {
        let end = self.alone_from().into_iter().chain(self.mark.void_from).min();
        end.is_none_or(|end| first < end && (self.mark.next < Some(end) || gaps.meets(&(first..end))))
    }

    /// Takes a person's word that nothing in those slots matters.
    pub(crate) fn waive_doubts(&mut self) {
        (self.mark.doubts, self.has_waiver) = (Gaps::default(), true);
    }

    /// Whether only an earlier life can have sent for a slot.
    pub(crate) fn precedes_this_life(&self, slot: Slot) -> bool {
        self.first_sent.is_none_or(|first| slot < first)
    }

    /// Why the client will put no order and no quotes in a slot, if it is too soon after its start.
    pub(crate) fn too_soon(&self, slot: Slot) -> Option<&'static str> {
        let why =
            "the daemon has only just started, and sends cover until a few slots after the nodes have signed for that";
        self.cleared_from.is_none_or(|from| slot < from).then_some(why)
    }

    /// Whether a slot has yet to be entered, and anything can have happened in it.
    pub(crate) fn awaits(&self, slot: Slot) -> bool {
        !self.is_void(slot) && self.lacks(slot)
    }

    /// Whether a slot has yet to be entered.
    pub(crate) fn lacks(&self, slot: Slot) -> bool {
        self.mark.next <= Some(slot) || self.mark.gaps.contains(slot)
    }

    /// Whether a halt has undone all that a slot did.
    pub(crate) fn is_void(&self, slot: Slot) -> bool {
        self.voids().any(|slots| slots.contains(&slot))
    }

    /// All such slots, at this venue and its predecessors.
    pub(crate) fn voids(&self) -> impl Iterator<Item = Range<Slot>> {
        let own = self.mark.void_from.map(|from| from..Slot(u64::MAX));
        self.mark.earlier.iter().map(Earlier::void).chain(own).filter(|slots| !slots.is_empty())
    }

    fn earlier_venue(&self, slot: Slot) -> Option<&Earlier> {
        self.mark.earlier.iter().find(|venue| slot < venue.end)
    }

    /// A word that tells this account from every other, on any venue. It is that of the venue which had this slot.
    pub(crate) fn alias(&self, slot: Slot) -> String {
        let venue = self.earlier_venue(slot).map_or(&self.venue, |earlier| &earlier.venue);
        format!("{venue:.8}-{}", self.account.to_string().replace(' ', ""))
    }

    /// Whether an entry is on disk.
    pub(crate) fn is_stored(&self, number: u64) -> bool {
        number <= self.stored.entries
    }

    /// The mark as it is on disk.
    pub(crate) fn stored(&self) -> &Mark {
        &self.stored
    }

    /// The first slot that is too far beyond the last verdict to be given an order. Only a wrong clock, or a venue that
    /// is silent past its deadline, makes the present slot one of those.
    pub(crate) fn reach(&self) -> Slot {
        Slot(self.heard.0 + self.reach_slots)
    }

    /// How long so many slots take.
    pub(crate) fn span(&self, slots: u64) -> Duration {
        Duration::from_millis(slots * u64::from(self.status.slot_ms))
    }

    /// When a slot closed, which is the time of its trades. It is known from the first time that the venue is reached.
    pub(crate) fn close(&self, slot: Slot) -> Option<Time> {
        self.mark.close(slot, self.status.slot_ms)
    }

    /// Whether a slot that has been entered is the latest. Only then does it bear on the balances.
    pub(crate) fn is_latest(&self, slot: Slot) -> bool {
        self.mark.next == Some(slot.next())
    }

    /// The number for a new entry.
    pub(crate) fn number(&mut self) -> u64 {
        self.mark.entries += 1;
        self.mark.entries
    }

    pub(crate) fn has_rows_to_write(&self) -> bool {
        !self.entries.is_empty() || !self.changes.is_empty()
    }

    /// Writes what has changed, and then gives what may go to subscribers.
    pub(crate) fn commit(&mut self) -> Result<Vec<Event>, StoreError> {
        self.mark.first_close_us = self.timetable.map(|it| it.schedule.close(Slot(0)).0).or(self.mark.first_close_us);
        self.mark.balances = self.tally.balances();
        let (new, old) = (&self.mark, &self.stored);
        let can_wait =
            self.is_in_outage && (&new.stops, &new.alarm, new.outage_from) == (&old.stops, &old.alarm, old.outage_from);
        if (self.mark != self.stored && !can_wait) || self.has_rows_to_write() {
            self.store.commit(&self.mark, &std::mem::take(&mut self.entries), &std::mem::take(&mut self.changes))?;
            self.stored = self.mark.clone();
            self.anchor.iter_mut().try_for_each(|anchor| anchor.follow(&self.stored.stops)).map_err(disk)?;
            let holdings = self.holdings();
            if self.told.replace(holdings.clone()).as_ref() != Some(&holdings) {
                self.events.push(Event::Balances(holdings));
            }
        }
        Ok(std::mem::take(&mut self.events))
    }

    /// The first slot whose packets have yet to be frozen, once the client has begun to send.
    pub(crate) fn first_unfrozen(&self, now: Time) -> Option<Slot> {
        Some(Slot(self.status.sent?).next().max(self.timetable?.first_unfrozen(now)))
    }

    /// The same, if what is put in them can reach the venue.
    pub(crate) fn next_to_send(&self, now: Time) -> Result<Slot, Problem> {
        let not_ready = |why: &str| Code::NotReady.because(format!("{why}. Nothing was sent: try again in a moment"));
        if let Some(halted) = &self.status.halted {
            return Err(Code::NotReady
                .because(format!("{halted}. Nothing was sent: ask the custodian for your final balances")));
        }
        if self.links.is_empty() {
            return Err(not_ready("the daemon can reach none of its relays"));
        }
        if let Some(why) = self.silence {
            return Err(not_ready(&why.to_string()));
        }
        self.first_unfrozen(now)
            .ok_or_else(|| not_ready("the venue has not opened yet, or the daemon has only just started"))
    }

    /// The slot that a maker's quotes are for. If the clock shows one that is far beyond the client's, it may be wrong.
    pub(crate) fn next_to_quote(&self, now: Time) -> Option<Slot> {
        let (after_sent, by_the_clock) = (Slot(self.status.sent?).next(), self.first_unfrozen(now)?);
        Some(if by_the_clock.0 > after_sent.0 + MOST_UNSENT_SLOTS { after_sent } else { by_the_clock })
    }

    /// The first slot that has been neither frozen nor entered.
    pub(crate) fn first_open(&self, now: Time) -> Slot {
        self.first_unfrozen(now).max(self.mark.next).unwrap_or_default()
    }

    /// The same, if a new order can be taken for it.
    pub(crate) fn next_for_an_order(&self, now: Time) -> Result<Slot, Problem> {
        let slot = self.next_to_send(now)?.max(self.first_open(now));
        match self.bars_orders(slot) {
            Some(why) => Err(Code::NotReady.because(format!("{why}. Nothing was sent: try again later"))),
            None => Ok(slot),
        }
    }

    /// Why a trader that sends for this slot must not put an order in it.
    fn bars_orders(&self, slot: Slot) -> Option<&'static str> {
        let has_just_skipped = self.mark.gaps.ranges().last().is_some_and(|gap| Some(gap.end) == self.mark.next);
        if self.is_behind || has_just_skipped {
            Some("the daemon has earlier slots to hear of first")
        } else if slot >= self.reach() {
            Some("the daemon has heard of no recent slot: the venue has stalled, or this machine's clock is fast")
        } else if self.journal_fails_until.is_some() {
            Some("the disk failed, so only cover is sent until it works again: see whether it is full")
        } else if let Some((_, Declined::Early(_))) = self.held_back {
            Some("this machine's clock is seconds ahead of the ledger's, so only cover is sent: check the clock")
        } else if self.held_back.is_some() {
            Some("the disk is too slow, so only cover is sent until it has caught up")
        } else if !self.takes_part {
            Some("the account cannot take part yet: a new one waits until the venue's stock has turned over")
        } else {
            self.why_starting(slot)
        }
    }

    /// As [`Self::too_soon`], and also while a slot may yet show an earlier life's order that the records lack.
    fn why_starting(&self, slot: Slot) -> Option<&'static str> {
        let unshown = "the daemon has only just started, and no result has held one of its packets yet";
        // While slots are refused an order is taken all the same, and told so.
        let unshown = (!self.is_shown && !self.is_refused).then_some(unshown);
        let read_until = slot.min(self.mark.next.unwrap_or_default());
        let unbounded = "the daemon has only just started, or slots have been refused ever since, so it cannot tell yet what \
            it sent before its start";
        let unbounded = self.bound.is_none_or(|bound| read_until < bound).then_some(unbounded);
        self.too_soon(read_until).or(unshown).or(unbounded)
    }

    /// Whether a trader has doubts, and an archive may be about to end them. A caller who waits until it is ready is then
    /// seldom refused for its id.
    fn expects_an_archive(&self) -> bool {
        let is_young =
            self.first_sent.zip(self.status.sent).is_none_or(|(first, sent)| sent < first.0 + EXPECTANT_SLOTS);
        self.doubts_ids() && is_young
    }

    fn doubts_ids(&self) -> bool {
        matches!(self.account, Account::Trader(_)) && self.first_in_doubt().is_some()
    }

    pub(crate) fn status(&self) -> Status {
        let ready = !self.links.is_empty() && self.status.sent.is_some() && self.status.halted.is_none();
        let next = self.status.sent.filter(|_| matches!(self.account, Account::Trader(_))).map(|sent| Slot(sent + 1));
        let bar = next.and_then(|slot| self.bars_orders(slot)).map(str::to_owned);
        let why_not = self.silence.map(|why| why.to_string()).or(bar);
        let doubt = self.doubts_ids().then(|| IN_DOUBT.to_owned());
        let ready = ready && !self.expects_an_archive();
        Status {
            ready: ready && !self.is_behind && self.journal_fails_until.is_none() && why_not.is_none(),
            trouble: why_not.or(doubt).or_else(|| self.status.trouble.clone()),
            // A restarted client goes back for its proofs, and the records do not.
            settled: self.status.settled.and(self.mark.next).and_then(|next| next.0.checked_sub(1)),
            relays: self.links.len(),
            send_lead_ms: self.timetable.map(|timetable| timetable.lead.as_millis() as u64),
            missing_slots: self.lacked().count(),
            alarm: self.mark.alarm.clone(),
            ..self.status.clone()
        }
    }

    pub(crate) fn holdings(&self) -> Holdings {
        // A halt takes the balances back to before some trades and transfers, and no statement follows it.
        let held = |holding| self.tally.get(holding).filter(|_| self.mark.void_from.is_none());
        let lots = |asset| (self.listing.symbol(asset).to_owned(), held(Holding::Lots(asset)));
        let cash = held(Holding::Cash).map(|units| self.listing.cash(units));
        Holdings { cash, lots: self.listing.assets().map(lots).collect() }
    }

    /// An asset's reference, if it is fresh enough to be shown.
    pub(crate) fn reference(&self, asset: qm_market::Asset) -> Option<qm_market::Price> {
        self.fresh_references().ok()?.1.get(asset)
    }

    pub(crate) fn quotes(&self) -> Result<Quotes, Problem> {
        self.fresh_references().map(|(slot, references)| self.spreads.indication(&self.listing, slot, references))
    }

    fn fresh_references(&self) -> Result<(Slot, &ReferencePrices), Problem> {
        let none_yet = || Code::NotReady.because("no reference prices have come yet: try again in a few slots");
        let &(Slot(slot), ref references) = self.references.as_ref().ok_or_else(none_yet)?;
        // A FIX session has no other way to ask whether a daemon that has started takes orders yet.
        let next = Slot(self.status.sent.map_or(0, |sent| sent + 1));
        let why = self.why_starting(next).or(self.expects_an_archive().then_some(IN_DOUBT));
        if let (Account::Trader(_), Some(why)) = (self.account, why) {
            return Err(Code::NotReady.because(format!("{why}: try again in a moment")));
        }
        // A daemon that has fallen silent counts no slots.
        let life = u64::from(CURRENT_SLOTS);
        if self.status.sent > Some(slot + life) || self.uptime > self.references_at + self.span(life) {
            let advice = "the daemon has lost its relays, or the venue has stalled. See `quillmark status`";
            return Err(
                Code::NotReady.because(format!("the last references are from slot {slot}, and too old: {advice}"))
            );
        }
        Ok((Slot(slot), references))
    }
}
