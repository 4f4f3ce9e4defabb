//! What a [`Client`](crate::Client) is told, and what it reports.
//!
//! Reports about a slot cover all the client's accounts at once, those with an order and those without. So what the
//! client does, and how long it takes over it, is the same for both.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use qm_market::{Account, Holding, MakerId, Order, OrderError, Outcome, Quote, QuoteError, Slot, TraderId};
use qm_matching::Cleared;
use qm_primitives::{Digest, Time, Word};
use qm_protocol::{
    Announced, ArchiveId, Committee, Floor, Grievance, Halt, RelayId, SetBack, Slashing, Transaction, Verdict,
};
use serde::{Deserialize, Serialize};

use crate::{JournalWork, KeyWork, RecallWork};

/// What passes between a client and whatever embeds it.
#[derive(Debug)]
pub enum Note {
    /// To the client.
    Command(Command),
    /// From the client.
    Report(Report),
    /// Between the client and its own workers.
    Internal(KeyWork),
    /// Between the client and the worker that has its disk.
    Journal(JournalWork),
    /// Between the client and the worker that checks what archives send.
    Recall(RecallWork),
}

/// What a client can be told to do.
#[derive(Clone, Debug)]
pub enum Command {
    /// Puts an order in a trader's packet. It is answered by [`Report::Queued`] or [`Report::Declined`].
    ///
    /// Store the order durably first: it may leave at once, and the client never waits for a disk.
    Order {
        /// One of the client's traders.
        trader: TraderId,
        /// It is sent once, and never again.
        order: Order,
        /// It goes with the order, and only the trader can read it back.
        label: Label,
        /// The slot that it is for, or `None` for the next that is expected to [trade](qm_protocol::Pace).
        slot: Option<Slot>,
    },
    /// Takes an order back, until its slot is frozen. It is answered by [`Report::Cancelled`] or [`Report::Declined`].
    Cancel(TraderId, Slot),
    /// Puts quotes in a maker's packet for one slot, in place of any that it was given before. Without this the packet
    /// goes all the same, with no quotes. It is answered only if it is [declined](Report::Declined).
    Quotes {
        /// One of the client's makers.
        maker: MakerId,
        /// One whose [references](Report::References) have been reported, and that has not been frozen.
        slot: Slot,
        /// One for each book, in the order of [`Book::index`](qm_market::Book::index).
        quotes: Vec<Quote>,
    },
    /// Publishes these rungs as a maker's [indication](qm_protocol::Indication), every few slots from now on. **Anybody can read
    /// them,** so they must not follow its fills. It is answered only if it is [declined](Report::Declined).
    Indicate(MakerId, Vec<qm_protocol::Indicated>),
    /// Has an account's packets give this number for its [brakes](LastWord::brakes), from the next freeze on. It counts only if
    /// it answers the latest [final report](LastWords::is_final), so it never overwrites a word that the embedder has not seen.
    Word {
        /// One of the client's.
        account: Account,
        /// That report's.
        as_of: Slot,
        /// What the ledger is to remember.
        brakes: u32,
    },
    /// Has a trader's cover carry this label until [a result holds it](Said::retired), so that any later life can tell that its
    /// id must never trade. Labels take turns, and wait while there are orders. The client must
    /// [keep words](crate::Config::keeps_words). It is answered only if it is
    /// [declined](Report::Declined).
    Retire(TraderId, Label),
    /// Hangs up on the relays and sends nothing, or calls them again. A relay serves only an account's latest link, so a
    /// process that another has replaced must leave.
    Leave(bool),
    /// Calls the relays at these addresses, which must be from the certified ledger, unless it knows of later ones. It is not answered.
    Relays(Box<qm_protocol::NewRelays>),
    /// Does nothing, and is answered by [`Report::Echo`].
    Echo,
    /// Submits any transaction, such as reference prices or an instruction of the custodian's. It goes at once, so a
    /// trader or a maker must not use it.
    Submit(Box<Transaction>),
}

/// What a client has done, or has verified.
#[derive(Clone, Debug)]
pub enum Report {
    /// A link to a relay went up or down.
    Link(RelayId, bool),
    /// The first relay has failed the client, and the others send it each slot too; or they stand by again.
    AllRelays(bool),
    /// The client has its keys for this committee, which also says when slots close, unless they are
    /// [rescheduled](Self::Rescheduled).
    Ready(Arc<Committee>),
    /// From the next slot on, the client sends so long before the close.
    Lead(std::time::Duration),
    /// The ledger's time has been set back, and slots now close by this schedule.
    Rescheduled(qm_protocol::Schedule),
    /// Packets may hold orders and quotes from this slot on, as no earlier life can have put any under their pads. It is
    /// said a few slots after the start, unless the client [has no secrets](crate::Config::has_no_secrets). If no result has
    /// held one of its packets by then, the first that does may have it said again, with a later slot.
    Cleared(Slot),
    /// No earlier life has an order or quotes in this slot, or in a later one. Receipts cannot show that, as the ledger may be
    /// ahead of them. So it is said once a certified result or seal has held a packet of this life's, and only once.
    Bounded(Slot),
    /// A result holds cover that says when its life was cleared. It is said before that slot's [`Report::Settled`].
    Life(Life),
    /// What the ledger remembers. It is said at each seal, from a start or a displacement until it is final.
    LastWords(LastWords),
    /// A certified seal holds this life's packet, so the ledger has this word, and no other life can say another without
    /// having read it. It is said for each such slot, no later than its [`Report::Settled`], which may be a refusal.
    WordSealed {
        /// Whose it is.
        account: Account,
        /// The packet's.
        slot: Slot,
        /// What it said.
        brakes: u32,
    },
    /// An order will be in the trader's packet for this slot.
    Queued(TraderId, Slot),
    /// The trader's packet for this slot will be cover.
    Cancelled(TraderId, Slot),
    /// A command for this account was not carried out.
    Declined(Account, Declined),
    /// The commands before a [`Command::Echo`] have been carried out or declined, and each slot that was frozen before
    /// them has been reported as sent, if it was.
    Echo,
    /// The packets for this slot have gone. Orders that come from now on are for a later one.
    Sent(Slot),
    /// This slot's packets could hold no orders and no quotes, for this reason. It is said before [`Report::Sent`].
    HeldBack(Slot, Declined),
    /// No packets are going, for this reason, until the next [`Report::Sent`]. It is said again in most such slots.
    Silent(Silence),
    /// The client has fallen so far behind the ledger that an order given now might not be answered by its deadline, as
    /// slots are reported in order; or it no longer is. It is said before a [`Report::Sent`], and only when it changes.
    Behind(bool),
    /// These traders now hold three or more receipts for their packets. A trader is named once for a slot, and a
    /// newly admitted one only after a result has shown that it takes part.
    Placed(Slot, Vec<Placed>),
    /// A slot has ended. Slots are reported once each, in order.
    Settled(Arc<Settled>),
    /// All these slots were refused, as the ledger was down. It stands for their [`Report::Settled`], and comes only
    /// after an outage of over 1,024 slots, for the older slots of which the client holds no record.
    Refused(Range<Slot>),
    /// Nothing was heard of this slot by its deadline. Its orders may have filled, so **do not send them again**.
    /// [`Report::Settled`] follows when the client is back in touch.
    Unknown(Slot),
    /// No relay has these slots, and no archive has supplied them in time, so the client goes on after them. Their orders
    /// may have filled. It keeps asking its archives, and an embedder that stores them as [`Config::gaps`](crate::Config)
    /// has it do so after a restart too.
    Missing(Range<Slot>),
    /// An archive has shown that the slots before this one were an earlier key's, so the client asks for them no more.
    EarlierKey(Slot),
    /// Slots from an archive, in place of all other reports on them. They are the next in order, missing or unchecked.
    Recovered(Arc<Recovered>),
    /// The ledger has recorded this slot's proof, and every account's fingerprint in it is its own.
    Proved(Slot),
    /// This slot's proof is not about the true packet and outcome of these accounts. Three or more nodes are corrupt,
    /// or another holds the account's keys.
    Mismatch(Slot, Vec<Account>),
    /// No relay supplied this slot's fingerprints in time. The client asks its archives for the slot as if it were
    /// [missing](Report::Missing), so it will be reported a second time, as [`Report::Recovered`].
    Unchecked(Slot),
    /// The venue has been halted. The results from that slot on are void, whether or not they have been reported.
    Halted(Halt),
    /// A node has lost some or all of its bond.
    Slashed(Slashing),
    /// The custodian has given notice of a new floor of traders.
    Floor(Floor),
    /// Halted assets, frozen accounts, notices of new keys, and new relays. It comes every few slots, once there have
    /// been any.
    Standing(Arc<qm_protocol::Standing>),
    /// The best that makers indicate for some assets. It binds nobody.
    Indications(Box<qm_protocol::IndicationPage>),
    /// The transaction with this hash has gone to the relays.
    Submitted(Digest),
    /// A relay says that the transaction with this hash will never be applied, or that it has let go of it. That is
    /// only its word.
    Rejected(Digest, String),
    /// The references that a coming slot will be matched on, whatever the price source says from now on. Its makers may
    /// now give their [quotes](Command::Quotes) for that slot, if its [turn](Announced::turn) is to trade. A trader is told before that slot can hold an order.
    References(Announced),
    /// Something that an operator should look into. The client carries on.
    Trouble(Trouble),
}

/// Tells an order from others with its terms, after the records of it have been lost.
///
/// Of its 44 bits, 34 are a hash of the order's name, and 10 a **mark** of the embedder's. The first 12 are its **short** form,
/// which is all that is known of an order of format 3 or earlier, or of one that missed its slot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Label(u64);

impl Label {
    /// Those of the short form, which go in a packet's flag. The others go in its last row.
    pub(crate) const SHORT_BITS: u32 = 12;
    const NAME_BITS: u32 = 34;
    /// Marks are below this.
    pub const MARKS: u16 = 1 << (Self::SHORT_BITS + u32::BITS - Self::NAME_BITS);

    /// The label for an order of this name, with the mark 0. It is never short.
    pub fn of(name: &str) -> Self {
        let hash = u64::from_le_bytes(Digest::of("quillmark order label", &name).0.as_chunks().0[0]);
        let label = Self(hash % (1 << Self::NAME_BITS));
        Self(label.0 | u64::from(label.is_short()) << Self::SHORT_BITS)
    }

    /// The same with this mark, taken modulo [`Self::MARKS`].
    #[must_use]
    pub fn with_mark(self, mark: u16) -> Self {
        Self(u64::from(mark % Self::MARKS) << Self::NAME_BITS | (self.0 % (1 << Self::NAME_BITS)))
    }

    /// Its mark.
    pub fn mark(self) -> u16 {
        (self.0 >> Self::NAME_BITS) as u16
    }

    /// Its short form.
    #[must_use]
    pub fn short(self) -> Self {
        Self(self.0 % (1 << Self::SHORT_BITS))
    }

    /// Whether it is no more than that.
    pub fn is_short(self) -> bool {
        self == self.short()
    }

    /// As a number.
    pub fn bits(self) -> u64 {
        self.0
    }

    /// The reverse. It keeps the low 44 bits.
    pub fn from_bits(bits: u64) -> Self {
        Self(bits).with_rest(Self(bits).rest())
    }

    /// What the short form lacks.
    pub(crate) fn rest(self) -> u32 {
        (self.0 >> Self::SHORT_BITS) as u32
    }

    pub(crate) fn with_rest(self, rest: u32) -> Self {
        Self(u64::from(rest) << Self::SHORT_BITS | self.short().0)
    }
}

/// What an account's packets tell its later lives. The ledger keeps the latest, and only the account's key opens it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastWord {
    /// The number that an embedder [gave](Command::Word), or one of the two below.
    pub brakes: u32,
    /// No sealed packet of this slot or a later one has an order, a retired label or a quote. So records that have read the
    /// earlier slots lack none of those. The client keeps it, and counts packets that missed their slots too.
    pub told_before: Slot,
}

impl LastWord {
    /// No embedder has ever given a number.
    pub const NO_BRAKES: u32 = 0;
    /// None has since the account got new keys, or came from a venue of format 3 or earlier.
    pub const FORGOTTEN: u32 = u32::MAX;
}

/// The ledger's register, as a certified seal left it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LastWords {
    /// That seal's slot.
    pub as_of: Slot,
    /// No other life has said a later word, and none can without displacing this one. From now on the packets repeat these,
    /// and hold no orders and no quotes, until each account has been [given a word](Command::Word).
    pub is_final: bool,
    /// One for each of the client's accounts, in their order.
    pub words: Vec<(Account, LastWord)>,
}

/// One packet that a result holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Said {
    /// Whose it is.
    pub account: Account,
    /// Who made it.
    pub by: Author,
    /// `None` if it is idle.
    pub word: Option<LastWord>,
    /// The label that it [retires](Command::Retire), if it is a trader's cover.
    pub retired: Option<Label>,
}

/// Who made a packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Author {
    /// The client, since its start.
    ThisLife,
    /// Another life with this one's journal, or with a copy of it.
    ThisJournal,
    /// Anybody else who has the account's keys, such as a life whose journal has been lost.
    Stranger,
}

/// What a trader's cover says of the life that made it, from its clearance until it has seen a result hold that.
///
/// An embedder that gives no order before it has heard [of its own](Self::is_own) thus has the ledger show, ahead of all its
/// orders, that they are no earlier life's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Life {
    /// Whose it is.
    pub trader: TraderId,
    /// Every earlier life had ended when this slot closed.
    pub began: Slot,
    /// None of them sent an order for this slot or a later one, and this life sends none for an earlier one.
    pub cleared_from: Slot,
    /// Whether it is the present life.
    pub is_own: bool,
}

/// A trader's packet is placed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Placed {
    /// Whose it is.
    pub trader: TraderId,
    /// How many nodes' receipts list it so far.
    pub receipts: u8,
}

/// How a slot ended for each of the client's accounts.
#[derive(Clone, PartialEq, Eq)]
pub struct Settled {
    /// The slot.
    pub slot: Slot,
    /// What the ledger certified.
    pub verdict: Verdict,
    /// The same for every client, and for the ledger.
    pub digest: Digest,
    /// How far the ledger's time had been set back at the verdict, which dates the slot. An outage's slots have none.
    pub set_back: Option<SetBack>,
    /// The client's clock when the last thing that it needed came in.
    pub heard: Time,
    /// One for each of its traders, in their order, but for any that [`Trouble::Garbled`] names.
    pub traders: Vec<TraderOutcome>,
    /// One for each of its makers that took part, in their order. None did in a refused slot.
    pub makers: Vec<MakerOutcome>,
    /// Each packet of its accounts that the result holds, if it [keeps words](crate::Config::keeps_words).
    pub packets: Vec<Said>,
}

/// What one answer from an archive came to.
#[derive(Clone, Debug, Default)]
pub struct Recovered {
    /// In order.
    pub slots: Vec<Recalled>,
    /// Missing slots in which nothing happened to any account: the ledger was down, or none had been admitted.
    pub void: Vec<Range<Slot>>,
}

/// One slot from an archive.
#[derive(Clone, Debug)]
pub struct Recalled {
    /// How it ended.
    pub settled: Settled,
    /// As [`Report::Life`].
    pub lives: Vec<Life>,
    /// Each is an [alarm](Trouble::alarm).
    pub alarms: Vec<Trouble>,
    /// What its fingerprints showed, unless it was refused.
    pub proof: Option<Checked>,
}

/// What the archives' fingerprints of a slot showed. All but the last are final.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Checked {
    /// As [`Report::Proved`].
    Proved,
    /// As [`Report::Mismatch`].
    Mismatch(Vec<Account>),
    /// Every archive has supplied the slot without them: its proof has expired, or never came.
    Unchecked,
    /// One archive had none, and another has yet to say. The slot will be reported again.
    Pending,
}

/// One trader's slot.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct TraderOutcome {
    /// The trader.
    pub trader: TraderId,
    /// What its packet held, or `None` for cover.
    pub order: Option<Order>,
    /// The order's label, if it was read out of the packet. It is not if this life made the packet.
    pub label: Option<Label>,
    /// What became of it.
    pub outcome: Outcome,
    /// How many valid receipts for the packet the trader holds.
    pub receipts: u8,
    /// One word of its balances, for a [`Tally`](crate::Tally), if it took part in a result.
    pub statement: Option<Word>,
}

/// One maker's slot.
#[derive(Clone, PartialEq, Eq)]
pub struct MakerOutcome {
    /// The maker.
    pub maker: MakerId,
    /// By book, its quotes as the slot held them. `None` if its packet was not in the slot, was
    /// [not read](Verdict::leaves_out), or was out of bounds, as it is for a slot that could not be quoted in.
    pub quotes: Option<Vec<Quote>>,
    /// What its quotes traded in the result before this one.
    pub cleared: Cleared,
    /// The holdings that did not cover the worst case of this slot's quotes, in their order.
    pub short: Vec<Holding>,
    /// One word of its balances, for a [`Tally`](crate::Tally).
    pub statement: Word,
}

impl fmt::Debug for Settled {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Settled").field("slot", &self.slot).field("verdict", &self.verdict).finish_non_exhaustive()
    }
}

/// Why a command was not carried out. Nothing was sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Declined {
    #[error("this client does not hold that account's keys")]
    NotOurs,
    #[error("the venue has not opened, or no relay has answered yet")]
    NotReady,
    #[error(transparent)]
    Order(#[from] OrderError),
    #[error(transparent)]
    Quote(#[from] QuoteError),
    #[error("the references of slot {0} have not been announced, so nobody knows its prices")]
    Unannounced(Slot),
    #[error("the venue does not trade in slot {0}: name a slot that trades, or none")]
    Paused(Slot),
    #[error("it is too late for slot {0}: name a later slot, or none")]
    TooLate(Slot),
    #[error("slot {0} carried cover, because the disk had not reserved it in time: check the disk")]
    Unreserved(Slot),
    #[error("slot {0} carried cover, because an earlier life may have used its pad: wait until the client is cleared")]
    Uncleared(Slot),
    #[error("slot {0} carried cover, because this machine's clock is seconds ahead of the ledger's: check the clock")]
    Early(Slot),
    #[error("slot {0} carried cover, because the ledger was not known to have got near it: try a later slot")]
    Stalled(Slot),
    #[error("slot {0} carried cover, because another process has sent with this account's key: stop one of the two")]
    Displaced(Slot),
    #[error("slot {0} carried cover, because the ledger's last word had not been answered")]
    Unanswered(Slot),
    #[error("the trader already has an order for slot {0}")]
    Taken(Slot),
    #[error("too many orders are waiting for later slots")]
    Full,
}

/// Why a client sends no packets. It starts again by itself, unless it has [left](Command::Leave).
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Silence {
    #[error("this machine's clock is far ahead of the ledger's, or the ledger has stopped: check the clock")]
    ClockAhead,
    #[error("this machine's clock is behind the ledger's, so its packets would be late: check the clock")]
    ClockBehind,
    #[error("this machine's clock has been set back, and the packets of the next few slots have gone already")]
    ClockSet,
    #[error("this machine was held up, or its clock was set forward, and a slot has closed meanwhile")]
    HeldUp,
    #[error("the keys for the serving committee have not been made yet")]
    Keys,
    #[error("it has left its relays to another process that has this account's key")]
    Left,
}

/// Something is wrong outside the client.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Trouble {
    #[error("relay {} sent {fault}", relay.0)]
    Relay { relay: RelayId, fault: RelayFault },
    #[error("archive {} sent {fault}", archive.0)]
    Archive { archive: ArchiveId, fault: RelayFault },
    #[error("relay {} says: {complaint}", relay.0)]
    Complaint { relay: RelayId, complaint: Grievance },
    #[error("the disk failed, so only cover is sent until it works again: {0}")]
    Disk(String),
    #[error(
        "slot {0} holds a packet of {1} that this client did not send: another has its keys, or three or more nodes are corrupt"
    )]
    ForeignPacket(Slot, Account),
    #[error("in slot {0} the outcome of {1} is not one that the market can give: three or more nodes are corrupt")]
    Garbled(Slot, Account),
    #[error("in slot {0} {1} has a fill that its order does not allow: three or more nodes are corrupt")]
    BeyondLimit(Slot, Account),
}

impl Trouble {
    /// The slot and the account, if this shows that the account has been wronged. It then needs a person.
    pub fn alarm(&self) -> Option<(Slot, Account)> {
        match *self {
            Self::ForeignPacket(slot, account) | Self::Garbled(slot, account) | Self::BeyondLimit(slot, account) => {
                Some((slot, account))
            }
            _ => None,
        }
    }
}

/// What no honest relay or archive sends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum RelayFault {
    #[error("a certificate that the validators did not sign")]
    Certificate,
    #[error("a receipt that its node did not sign")]
    Receipt,
    #[error("a Merkle path that does not lead to its root")]
    Path,
    #[error("paths to more roots than a slot can have")]
    Roots,
    #[error("nonces that are not the tape's")]
    Nonces,
    #[error("a message that is not for clients")]
    Unexpected,
}
