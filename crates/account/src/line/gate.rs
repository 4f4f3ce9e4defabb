//! Whether a daemon may trade, and why not.
//!
//! Each [`Obstacle`] has one test and one wording. Each [`Purpose`] lists those that stand in its way, in the order in which a
//! caller is to hear of them. Every door, and the status, asks [`Line::gate`].

use qm_api::{Code, Problem};
use qm_client::Declined;
use qm_market::{Account, Slot};

use self::Obstacle::*;
use super::Line;
use super::hold::UNREAD_WORD;

/// What keeps a daemon from trading. Those that a person can lift name the one command that does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Obstacle {
    /// Its folder may lack a brake: `confirm-brakes`.
    Held,
    /// It has left the relays to another daemon: `confirm-brakes`.
    Left,
    /// A predecessor's slots that it lacks may show a brake: `confirm-brakes`.
    UnreadBrakes,
    /// `unhalt`.
    DeskHalted,
    VenueHalted,
    Unlinked,
    /// Its client has stopped sending.
    Silent,
    Unopened,
    Behind,
    Stalled,
    DiskFailed,
    ClockAhead,
    DiskSlow,
    OutOfTouch,
    /// The account is frozen, or has gone to a new key.
    Barred,
    /// The account is in no roster yet.
    Unenrolled,
    /// An earlier life may have sent for the slot.
    Uncleared,
    /// No result has shown this life.
    Unshown,
    /// Nor will one while the venue refuses its slots. Until then it can send no order, and have the ledger note no ending.
    Unserved,
    /// A slot may yet show an earlier life's order.
    Unbounded,
    UnreadWord,
}

/// What a daemon is asked to do.
#[derive(Clone, Copy)]
pub enum Purpose {
    /// Anything that must reach the venue.
    Send,
    /// To take on an order or a parent, whenever that could be sent.
    Accept,
    /// To put an order in a slot.
    Order,
    /// Likewise a maker's quotes.
    Quote,
    /// To show a trader prices. A FIX session has no other way to ask whether a daemon that has started takes orders yet.
    Indicate,
    /// To say that nothing is wrong with the daemon itself.
    Work,
}

const CUT_OFF: &[Obstacle] = &[VenueHalted, Left, Unlinked, Silent, Unopened];
const UNFIT: &[Obstacle] =
    &[Behind, Stalled, DiskFailed, ClockAhead, DiskSlow, OutOfTouch, Barred, Unenrolled, UnreadBrakes];
const STARTING: &[Obstacle] = &[Uncleared, Unshown, Unbounded, UnreadWord];

/// An obstacle, and what a caller is told of it.
#[derive(Debug)]
pub struct Closed {
    pub obstacle: Obstacle,
    pub why: String,
}

impl From<Closed> for Problem {
    fn from(Closed { obstacle, why }: Closed) -> Self {
        let (code, advice) = match obstacle {
            Held => (Code::DeskHalted, ""),
            DeskHalted => (Code::DeskHalted, ": `quillmark unhalt` ends that"),
            VenueHalted => (Code::NotReady, ": ask the custodian for your final balances"),
            _ if CUT_OFF.contains(&obstacle) => (Code::NotReady, ": try again in a moment"),
            _ => (Code::NotReady, ": try again later"),
        };
        code.because(format!("{why}. Nothing was sent{advice}"))
    }
}

impl Line {
    /// Fails with the first obstacle to doing that in this slot.
    pub fn gate(&self, purpose: Purpose, slot: Slot) -> Result<(), Closed> {
        let has_orders = matches!(self.account, Account::Trader(_)) && self.status.sent.is_some();
        let obstacles: &[&[Obstacle]] = match purpose {
            Purpose::Send => &[CUT_OFF],
            Purpose::Accept => &[&[Held, DeskHalted]],
            Purpose::Order => &[CUT_OFF, UNFIT, STARTING, &[Unserved]],
            Purpose::Quote => &[&[Held, Uncleared, UnreadWord]],
            Purpose::Indicate => &[STARTING],
            Purpose::Work if has_orders => &[&[Held, Silent], UNFIT, STARTING],
            Purpose::Work => &[&[Held, Silent]],
        };
        let closed = |&obstacle: &Obstacle| Some(Closed { obstacle, why: self.meets(obstacle, slot)? });
        obstacles.iter().copied().flatten().find_map(closed).map_or(Ok(()), Err)
    }

    /// What to say of an obstacle, if it is in the way of this slot.
    pub fn meets(&self, obstacle: Obstacle, slot: Slot) -> Option<String> {
        // A trader must also have read the slots before its clearance.
        let read_until =
            if let Account::Trader(_) = self.account { slot.min(self.mark.next.unwrap_or_default()) } else { slot };
        let is_early = matches!(self.held_back, Some((_, Declined::Early(_))));
        let (is_met, why) = match obstacle {
            Held => return self.hold.why(),
            Left => return self.hold.why().filter(|_| self.hold.has_left()),
            DeskHalted => return self.status.desk_halt.clone(),
            VenueHalted => return self.status.halted.clone(),
            Silent => return self.silence.map(|why| why.to_string()),
            Barred => return self.bar.stated.map(str::to_owned),
            Unserved => {
                let why = self.status.unserved.as_ref().filter(|_| !self.is_shown)?;
                return Some(format!("the venue refuses its slots, as {why}"));
            }
            UnreadBrakes => (
                matches!(self.account, Account::Trader(_)) && self.may_lack_a_brake(),
                "the daemon lacks slots of a predecessor, which may show a halt, a limit or a revocation that it has lost. It waits \
                 for `quillmark succeed --ledger`, or for its owner's `quillmark confirm-brakes`",
            ),
            Unlinked => (self.links.is_empty(), "the daemon can reach none of its relays"),
            Unopened => (
                self.status.sent.is_none() || self.timetable.is_none(),
                "the venue has not opened yet, or the daemon has only just started",
            ),
            Behind => (self.is_behind || self.has_just_skipped(), "the daemon has earlier slots to hear of first"),
            Stalled => (
                slot >= self.reach(),
                "the daemon has heard of no recent slot: the venue has stalled, or this machine's clock is fast",
            ),
            DiskFailed => (
                self.journal_fails_until.is_some(),
                "the disk failed, so only cover is sent until it works again: see whether it is full",
            ),
            ClockAhead => (
                is_early,
                "this machine's clock is seconds ahead of the ledger's, so only cover is sent: check the clock",
            ),
            DiskSlow => (
                self.held_back.is_some() && !is_early,
                "the disk is too slow, so only cover is sent until it has caught up",
            ),
            OutOfTouch => (
                self.is_out_of_touch(slot),
                "the daemon has yet to hear of the last few slots, in which a standby may have traded: it has been paused or cut \
                 off, or the venue has stalled",
            ),
            Unenrolled => (
                !self.takes_part,
                "the account cannot take part yet: a new one waits until the venue's stock has turned over",
            ),
            Uncleared => (
                self.cleared_from.is_none_or(|from| read_until < from),
                "the daemon has only just started, and sends cover until a few slots after the nodes have signed for that",
            ),
            Unshown => (
                !self.is_shown && self.status.unserved.is_none(),
                "the daemon has only just started, and no result has held one of its packets yet",
            ),
            Unbounded => (
                self.bound.is_none_or(|bound| read_until < bound),
                "the daemon has only just started, or slots have been refused ever since, so it cannot tell yet what it sent before \
                 its start",
            ),
            UnreadWord => (!self.is_word_read(), UNREAD_WORD),
        };
        is_met.then(|| why.into())
    }

    /// Why nothing that the daemon is given can reach the venue.
    pub fn why_cut_off(&self) -> Option<String> {
        self.gate(Purpose::Send, self.heard).err().map(|closed| closed.why)
    }

    /// Why nothing may be sent yet, if that is for want of the word.
    pub fn why_unread(&self) -> Option<String> {
        self.meets(UnreadWord, self.heard)
    }

    fn has_just_skipped(&self) -> bool {
        let own_gap = self.mark.gaps.ranges().last().filter(|gap| self.earlier_venue(Slot(gap.end.0 - 1)).is_none());
        own_gap.is_some_and(|gap| Some(gap.end) == self.mark.next)
    }

    /// Whether it lacks slots in which its key may have run at a venue that kept no word, and so cannot tell whether it must hold.
    pub(super) fn may_lack_a_brake(&self) -> bool {
        let old = self.hold.old_editions().filter(|_| self.readable_from <= self.first_slot);
        old.is_some_and(|old| {
            self.mark.doubts.meets(&old.unconfirmed(self.first_slot)) || old.lacks(self.mark.waived_before)
        })
    }
}
