//! The bound on a node's memory.
//!
//! Nearly all of that memory is lists whose lengths follow from the circuit. So each pass reckons it from what the node holds,
//! each thing at the most that it comes to, and background work starts only if it would still fit. What traders wait for
//! always starts, and room is kept for it. `journal/a-bound-on-memory.md` holds the reckoning against measurements.
//!
//! The node tells the ledger how many jobs fit, so it is seldom given more. One that does not fit waits, and so do all later ones. Every member thus begins jobs in the same order, and none holds
//! room for a job that another will not begin. To decline it instead would void a making, which all its makers then replay.

use qm_ledger::{AMPLE_ROOM, LEAST_ROOM, Ledger, StockItem};
use qm_protocol::{Task, Venue};

/// The program, its links, and messages for jobs that have not started.
const FIXED_BYTES: u64 = 512 << 20;
/// Room is kept for so many runs.
const RUNS: u64 = 2;
/// How many expanded tapes, and how many finished sessions, a node that keeps up may hold.
const USUAL_LEFTOVERS: u64 = 7;

/// The sizes of a venue that its nodes' memory follows. Counting them reads the whole circuit, so that is done once.
pub(crate) struct Scale {
    pub run_words: u64,
    pub tape_words: u64,
    pub state_words: u64,
    working_slots: u64,
}

impl Scale {
    pub fn of(venue: &Venue) -> Self {
        let cost = venue.circuit().cost();
        Self {
            run_words: cost.run_words as u64,
            tape_words: cost.tape_words as u64,
            state_words: venue.circuit().state_len() as u64,
            working_slots: venue.genesis.terms.working_slots().into(),
        }
    }
}

/// Something that a node holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Weight {
    /// The circuit, the ledger, the accounts' keys, and the gaps that the allocators leave.
    Base,
    /// What the runs may add while a background job lasts: their results, and the tapes of proofs that wait.
    Growth,
    /// A run.
    Run,
    /// What the makings of one slot's stock leave.
    Keepsakes,
    /// This node's shares of a tape.
    Tape,
    /// Any other job that works on a whole tape or run.
    Job,
    /// The making or joining of a sheet.
    Sheet,
    /// What the session of a finished run or [job](Self::Job) keeps, to answer its peers.
    Session,
    /// The replay of a void tape, which does the work of a whole crew.
    Replay,
}

impl Weight {
    pub fn of(ledger: &Ledger, task: &Task) -> Self {
        match *task {
            Task::Run(_) | Task::Rerun(_) => Self::Run,
            Task::MakeSheet(..) | Task::MakeSpare(_) => Self::Sheet,
            Task::Join(item) if ledger.stock_item(item).is_some_and(StockItem::is_sheet) => Self::Sheet,
            Task::MakeTape(_) | Task::Join(_) | Task::Prove(_) | Task::Inquire(_) => Self::Job,
        }
    }

    pub fn bytes(self, scale: &Scale) -> u64 {
        let bytes_a_word = match self {
            Self::Base => 20,
            Self::Growth => 80,
            Self::Run => 20,
            Self::Keepsakes => 1,
            Self::Tape => 12,
            Self::Job => 40,
            Self::Sheet => 4,
            Self::Session => 6,
            Self::Replay => 200,
        };
        bytes_a_word * (scale.run_words + scale.tape_words)
    }
}

/// What a node holds whatever it does.
fn standing_bytes(scale: &Scale) -> u64 {
    FIXED_BYTES + Weight::Base.bytes(scale) + scale.working_slots * Weight::Keepsakes.bytes(scale)
}

/// What a node that keeps up needs beside its background work.
fn bytes_beside_work(scale: &Scale) -> u64 {
    let leftovers = USUAL_LEFTOVERS * (Weight::Tape.bytes(scale) + Weight::Session.bytes(scale));
    standing_bytes(scale) + leftovers + RUNS * Weight::Run.bytes(scale) + Weight::Growth.bytes(scale)
}

/// How many [jobs](Weight::Job) fit in a bound.
pub(crate) fn room(scale: &Scale, bound: u64) -> u8 {
    (bound.saturating_sub(bytes_beside_work(scale)) / Weight::Job.bytes(scale)).min(AMPLE_ROOM.into()) as u8
}

/// The least bound that a node of this venue can keep: one that holds a replay, or all the jobs that any node may be given.
pub fn least_memory(venue: &Venue) -> u64 {
    let scale = &Scale::of(venue);
    bytes_beside_work(scale) + Weight::Replay.bytes(scale).max(u64::from(LEAST_ROOM) * Weight::Job.bytes(scale))
}

/// The bytes that a node's duties hold.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Held {
    /// By work that traders wait for.
    pub urgent: u64,
    /// By other work.
    pub background: u64,
    /// By no work: goods, shares and finished sessions.
    pub idle: u64,
}

/// What one pass may still give to background work.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Budget {
    bound: u64,
    pub reckoned: u64,
    has_background_work: bool,
    /// Whether something has been left to wait.
    pub is_spent: bool,
}

impl Budget {
    pub fn new(scale: &Scale, bound: u64, held: Held) -> Self {
        let urgent = held.urgent.max(RUNS * Weight::Run.bytes(scale));
        let reckoned = standing_bytes(scale) + urgent + held.background + held.idle;
        Self { bound, reckoned, has_background_work: held.background > 0, is_spent: false }
    }

    /// Whether work may start. One piece always may, as only proofs free what unproved results hold.
    pub fn admits(&mut self, scale: &Scale, work: Weight) -> bool {
        let with_it = self.reckoned + work.bytes(scale);
        self.is_spent |= self.has_background_work && with_it + Weight::Growth.bytes(scale) > self.bound;
        if !self.is_spent {
            (self.reckoned, self.has_background_work) = (with_it, true);
        }
        !self.is_spent
    }
}
