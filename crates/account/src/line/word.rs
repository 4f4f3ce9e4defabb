//! What a daemon has the ledger remember, and what it makes of that in its next life.
//!
//! Nothing on a disk can tell a crash from a rollback. So each packet has a [`Number`], which names only what is on disk, and the
//! ledger keeps the latest. A brake is **confirmed** once a seal holds a number that names it. A life sends no order and no quote
//! before it has compared the ledger's number with its own folder.
//!
//! | the number names | so |
//! | --- | --- |
//! | brakes that the folder lacks | the daemon [holds](super::hold) |
//! | records that it lacks, and they are needed | a trader doubts ids that are not dated, and a maker halts |
//! | neither | it goes on. Of the slots that it lacks, only those before [`LastWord::told_before`] can hold an id |
//!
//! Each life makes a version of the records, so no two give one number. A life that sees its number change, and has not given the
//! new one, has been replaced, and leaves the relays. The one that replaced it sees only its own, and goes on.

use std::collections::VecDeque;
use std::ops::Range;

use qm_api::{Code, Event, Problem, Status};
use qm_client::{Author, Command, Declined, LastWord, LastWords, Report, Settled};
use qm_market::{Account, Slot};
use serde::{Deserialize, Serialize};
use tracing::error;

use super::Line;
use super::hearing::verdicts;
use super::hold::TAG_BITS;
use super::versions::Versions;
use crate::mark::LastingStops;
use crate::mark::Mark;
use crate::{Keeper, Office};

const RECORDS_BITS: u32 = u32::BITS - TAG_BITS - 1;
const REPLACED: &str = "another daemon with this account's key has taken over, so this one has left the relays";
const UNDECLARED: &str = "another daemon with this account's key has taken over: somebody else has the key, unless that is your \
    standby. If it is, set `standby = true` in config.toml";
const LACKS_RULES: &str = "its records may not be its latest, so they may lack a streamed rule or its cap. Check the rules, and run \
    `quillmark rule reset`";

/// What a word says of the brakes.
#[derive(Clone, Copy)]
struct Number {
    /// The tag of the folder's brakes.
    brakes: u32,
    /// That of the records.
    records: u32,
    /// The records have something that must not be undone, and that neither the folder nor the slots have.
    needs_records: bool,
}

impl Number {
    fn read(word: u32) -> Option<Self> {
        let (brakes, records) = (word >> (RECORDS_BITS + 1), (word >> 1) % (1 << RECORDS_BITS));
        let is_given = ![LastWord::NO_BRAKES, LastWord::FORGOTTEN].contains(&word);
        is_given.then_some(Self { brakes, records, needs_records: word % 2 == 1 })
    }

    fn word(self) -> u32 {
        (self.brakes << RECORDS_BITS | self.records) << 1 | u32::from(self.needs_records)
    }
}

/// The word's part of the records' mark.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Said {
    versions: Versions<RECORDS_BITS>,
    /// The numbers of the [retired ids](super::owed) that no result holds yet.
    pub owed: Range<u64>,
    /// Other records owed such ids, or may have, before this slot, and no person has waived that.
    pub lost_ids_before: Option<Slot>,
}

impl Said {
    /// Says whether other records of this folder have had a version that these lack. They must then take in what those owed.
    pub fn take_over(&mut self, other: &Self) -> bool {
        let is_new = self.versions.take_over(&other.versions);
        if is_new {
            self.lost_ids_before = self.lost_ids_before.max(other.lost_ids_before);
        }
        is_new
    }
}

impl Mark {
    fn needs_records(&self) -> bool {
        !self.said.owed.is_empty() || self.said.lost_ids_before.is_some() || self.stops.has_streamed()
    }

    fn needs_more_than(&self, earlier: &Self) -> bool {
        self.said.owed.end > earlier.said.owed.end
            || self.said.lost_ids_before > earlier.said.lost_ids_before
            || !self.stops.has_same_streamed(&earlier.stops)
    }
}

/// A number that this life has given its client.
#[derive(Clone, Copy)]
struct Given {
    word: u32,
    records: u64,
    owed_end: u64,
}

/// How this life stands with the ledger's word.
#[derive(Default)]
pub(super) struct Exchange {
    /// The latest that it knows the ledger to have had since its earlier lives ended, and as of which slot.
    known: Option<(Slot, u32)>,
    /// What the client last reported.
    report: Option<LastWords>,
    /// The last that it has compared its records with.
    compared: Option<u32>,
    /// The final report that its numbers answer, and the last that has.
    turn: Option<(Slot, Option<u32>)>,
    /// The last that was sealed, if any was, and all since.
    given: VecDeque<Given>,
    sealed: Option<Given>,
    /// The version of the records that the ledger is known to have had.
    sealed_records: u64,
    has_own_version: bool,
    /// No packet in these has an order, a retired id or a quote.
    quiet: Range<Slot>,
    /// The owner has called it back, and answered for whatever the word names, until this life has had one of its own sealed.
    accepts_any: bool,
    /// A brake waits to be confirmed, so it speaks though it holds.
    insists: bool,
    /// The slot after the last result that has held the packet of another life which ran beside this one.
    rival_until: Slot,
    /// It stands in for a ledger, which seals each number at once.
    #[cfg(feature = "testing")]
    seals_at_once: bool,
}

impl Line {
    /// Takes up the file in the daemon's folder. Call it before the keeper is loaded.
    pub fn check_folder(&mut self, home: &std::path::Path) -> std::io::Result<()> {
        self.home = home.into();
        self.hold = super::Hold::open(home, &self.mark, self.reach_slots)?;
        self.hold.why().iter().for_each(|why| error!("{why}"));
        self.prompt_commands.extend(self.hold.has_left().then_some(Command::Leave(true)));
        Ok(())
    }

    pub(super) fn hear_word(&mut self, keeper: &mut impl Keeper, report: &Report) {
        let before = (self.hold.why(), self.is_word_read(), self.are_brakes_kept());
        verdicts(report).into_iter().for_each(|settled| self.look_for_a_rival(settled));
        match *report {
            Report::LastWords(ref words) => {
                self.exchange.report = Some(words.clone());
                self.read_word();
            }
            Report::WordSealed { slot, brakes, .. } => _ = self.note_sealed(slot, brakes),
            // Its cover would keep the other from trading, and it cannot trade itself.
            Report::HeldBack(_, Declined::Displaced(_)) if before.0.is_some() => self.leave(),
            _ => {}
        }
        if self.hold.why() != before.0 {
            self.hold.why().iter().for_each(|why| error!("{why}"));
            keeper.give_up(self);
        }
        if (self.hold.why(), self.is_word_read(), self.are_brakes_kept()) != before {
            self.events.push(Event::Status(self.status()));
        }
    }

    fn read_word(&mut self) {
        let exchange = &mut self.exchange;
        let Some(LastWords { as_of, is_final, words }) = exchange.report.clone().filter(|_| !self.hold.has_left())
        else {
            return;
        };
        exchange.turn = is_final.then_some((as_of, None));
        let follows_earlier_lives = is_final || self.bound.is_some_and(|bound| as_of.next() >= bound);
        let is_news = exchange.known.is_none_or(|(known, _)| known <= as_of);
        let Some(&(_, word)) = words.first().filter(|_| follows_earlier_lives && is_news) else { return };
        if self.leave_if_replaced(as_of, word.brakes) {
            return;
        }
        self.exchange.known = Some((as_of, word.brakes));
        if !self.note_sealed(as_of, word.brakes) {
            Number::read(word.brakes).into_iter().for_each(|number| self.compare(as_of, number));
        }
        if self.hold.hold_a_copy(self.has_standby) && matches!(self.account, Account::Trader(_)) {
            self.mark.said.lost_ids_before = Some(as_of.next());
        }
        self.hold.set_checked();
        // A maker's fills bear on no id. Its caps wait for them by themselves.
        let told_before = if matches!(self.account, Account::Maker(_)) { Slot(0) } else { word.told_before };
        self.exchange.quiet = told_before.max(self.readable_from)..as_of.next();
        self.forget_quiet_doubts();
    }

    /// A relay serves only an account's latest link, so a daemon that has been replaced may hear of slots and never of the register.
    fn look_for_a_rival(&mut self, settled: &Settled) {
        let Some(said) = settled.packets.iter().find(|said| said.by != Author::ThisLife) else { return };
        if self.alone_from().is_some_and(|first| first <= settled.slot) {
            self.exchange.rival_until = self.exchange.rival_until.max(settled.slot.next());
        }
        said.word.into_iter().for_each(|word| _ = self.leave_if_replaced(settled.slot, word.brakes));
    }

    /// Takes a number that the ledger had as of this slot, and says whether it is another life's, and later than this one's.
    fn leave_if_replaced(&mut self, slot: Slot, word: u32) -> bool {
        let Exchange { known, given, sealed, accepts_any, .. } = &self.exchange;
        // Until its own is sealed, the number that it knows may be a running rival's. The rest of that changes with the rival's
        // orders, and relays see a daemon leave.
        let brakes = |word| Number::read(word).map(|number| number.brakes);
        let differs = |known| if sealed.is_some() { known != word } else { brakes(known) != brakes(word) };
        let is_later = known.is_some_and(|(as_of, known)| as_of < slot && differs(known));
        let is_anothers = Number::read(word).is_some() && given.iter().all(|given| given.word != word);
        let is_replaced = is_later && is_anothers && !accepts_any;
        if is_replaced {
            if !self.has_standby {
                self.alarm(UNDECLARED.into());
            }
            self.leave();
        }
        is_replaced
    }

    fn compare(&mut self, as_of: Slot, number: Number) {
        if self.exchange.accepts_any {
            self.hold.accept(number.brakes);
        }
        self.hold.note_sealed(number.brakes);
        if !self.hold.knows(number.brakes) {
            self.hold.begin("the ledger shows that its key has run from another folder, or a later state of this one");
        }
        let version = self.mark.said.versions.find(number.records);
        self.exchange.sealed_records = self.exchange.sealed_records.max(version.unwrap_or(0));
        let is_new = self.exchange.compared.replace(number.word()) != Some(number.word());
        if is_new && number.needs_records && version.is_none() {
            match self.account {
                Account::Trader(_) => self.mark.said.lost_ids_before = Some(as_of.next()),
                Account::Maker(_) => self.mark.stops.halt_unsure(LACKS_RULES.into()),
            }
        }
    }

    /// It says whether the number is this life's.
    fn note_sealed(&mut self, slot: Slot, word: u32) -> bool {
        let exchange = &mut self.exchange;
        let Some(at) = exchange.given.iter().position(|given| given.word == word) else { return false };
        exchange.given.drain(..at);
        exchange.accepts_any = false;
        let given = exchange.given[0];
        (exchange.sealed, exchange.sealed_records) = (Some(given), given.records);
        exchange.known = exchange.known.filter(|&(known, _)| known > slot).or(Some((slot, word)));
        Number::read(word).into_iter().for_each(|number| self.hold.note_sealed(number.brakes));
        true
    }

    fn leave(&mut self) {
        self.hold.leave(REPLACED);
        (self.exchange.turn, self.exchange.known) = (None, None);
        self.exchange.given.clear();
        // The client's turn has ended, unless it began with the very word that has this daemon leave.
        self.exchange.report.take_if(|report| report.as_of < self.exchange.rival_until);
        self.prompt_commands.push(Command::Leave(true));
    }

    /// Call it whenever slots have been doubted.
    pub(super) fn forget_quiet_doubts(&mut self) {
        self.mark.doubts.remove(&self.exchange.quiet);
    }

    pub(crate) fn is_word_read(&self) -> bool {
        self.exchange.known.is_some()
    }

    /// Whether another daemon has been seen to run, and this one has not had the account to itself since.
    pub fn has_a_rival(&self) -> bool {
        let turn = self.exchange.turn.map_or(Slot(0), |(as_of, _)| as_of);
        self.hold.has_left() || turn < self.exchange.rival_until
    }

    pub(super) fn are_brakes_kept(&self) -> bool {
        self.hold.is_sealed()
            && (self.hold.on_disk().is_none() || self.hold.stops() == LastingStops::of(&self.mark.stops))
    }

    /// Whether no life can take the retired ids with numbers below this one. None can take any at a venue that is halted.
    pub fn has_confirmed_ids(&self, end: u64) -> bool {
        let is_sealed = self.exchange.sealed.is_some_and(|sealed| sealed.owed_end >= end);
        is_sealed || end <= self.mark.said.owed.start || self.mark.void_from.is_some()
    }

    /// Whether nothing is known that keeps its next word from the ledger.
    pub fn expects_a_seal(&self) -> bool {
        let is_in_touch = self.why_cut_off().is_none() && !self.may_have_company();
        self.exchange.turn.is_some() && self.hold.why().is_none() && is_in_touch
    }

    /// Makes a version of the records, if the next write calls for one.
    pub(super) fn count_version(&mut self) {
        let exchange = &mut self.exchange;
        // Starts that fail before they reach the venue make none.
        let is_first = exchange.known.is_some() && !std::mem::replace(&mut exchange.has_own_version, true);
        if is_first || self.mark.needs_more_than(&self.stored) {
            self.mark.said.versions.advance(exchange.sealed_records);
        }
    }

    /// Has the next packets name what is on disk.
    pub(super) fn say_word(&mut self) {
        let (exchange, said) = (&mut self.exchange, &self.stored.said);
        let Some((as_of, last)) = &mut exchange.turn else { return };
        if exchange.known.is_none() || (self.hold.why().is_some() && !exchange.insists) {
            return;
        }
        let number = Number {
            brakes: Versions::<TAG_BITS>::tag(self.hold.on_disk().map_or(0, |(_, version)| version)),
            records: Versions::<RECORDS_BITS>::tag(said.versions.latest()),
            needs_records: self.stored.needs_records(),
        };
        let word = number.word();
        if last.replace(word) != Some(word) {
            exchange.given.push_back(Given { word, records: said.versions.latest(), owed_end: said.owed.end });
            self.prompt_commands.push(Command::Word { account: self.account, as_of: *as_of, brakes: word });
            #[cfg(feature = "testing")]
            if exchange.seals_at_once {
                self.note_sealed(Slot(0), word);
            }
        }
    }

    /// Holds for what a predecessor's slots show.
    pub(crate) fn begin_hold(&mut self, grounds: &str) {
        if self.hold.begin(grounds) {
            self.hold.why().iter().for_each(|why| error!("{why}"));
        }
    }

    /// Takes the owner's word that the brakes are as they should be, once it is known whether they are in doubt. A daemon that
    /// has left can learn nothing more, and says that it holds.
    pub fn confirm_brakes(&mut self) -> Result<Status, Problem> {
        let had_left = self.hold.has_left();
        if let Some(why) = self.why_unread().filter(|_| !had_left) {
            return Err(Code::NotReady.because(format!("{why}. Nothing was confirmed: try again in a few slots")));
        }
        let number = self.exchange.known.and_then(|(_, word)| Number::read(word));
        number.into_iter().for_each(|number| self.hold.accept(number.brakes));
        self.exchange.accepts_any |= had_left;
        self.hold.end(self.first_slot);
        if had_left {
            self.prompt_commands.push(Command::Leave(false));
            // If no other has run since, the client goes on with the turn that it had.
            self.read_word();
        }
        self.events.push(Event::Status(self.status()));
        Ok(self.status())
    }

    /// Has a new brake sealed even in a hold, which then holds every other folder too. It gives what keeps them from the ledger, if that is known.
    pub fn insist(&mut self) -> Option<String> {
        self.exchange.insists |= self.hold.has_changed();
        let held = self.hold.why().filter(|_| !self.exchange.insists);
        self.why_cut_off().or(held).or(self.why_unread())
    }
}

pub fn unconfirmed(why: Option<String>) -> Problem {
    let why = why.unwrap_or("no slot has been sealed with a later packet".into());
    Code::NotSaved.because(format!(
        "it is in force and on disk, but the ledger does not have it yet, as {why}. Until `brakes_kept` in the status says so, a \
         restore of the whole folder, or a standby, could undo it"
    ))
}

impl<K: Keeper> Office<K> {
    /// Ends the hold of a daemon whose folder may have lacked a brake.
    pub async fn confirm_brakes(&self) -> Result<Status, Problem> {
        self.call(|_, line| line.confirm_brakes()).await
    }
}

#[cfg(feature = "testing")]
impl<K: Keeper> Office<K> {
    /// For one that has no relays: it is as if a ledger had no word for it, and sealed each at once.
    #[allow(clippy::unwrap_used, reason = "it is for tests")]
    pub fn with_a_stand_in_ledger(self) -> Self {
        let call = self.call(|keeper, line| {
            let as_of = line.mark.next.unwrap_or_default();
            let words = LastWords { as_of, is_final: true, words: vec![(line.account, LastWord::default())] };
            (line.exchange.seals_at_once, line.is_shown) = (true, true);
            line.hear_word(keeper, &Report::LastWords(words));
            Ok(())
        });
        std::thread::scope(|scope| {
            scope.spawn(|| tokio::runtime::Builder::new_current_thread().build().unwrap().block_on(call).unwrap());
        });
        self
    }
}
