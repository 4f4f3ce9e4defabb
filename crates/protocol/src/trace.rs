//! A slot's trace: where its time went at one server, and whom that server waited for.
//!
//! It holds only when messages came and went and how long the work between them took, none of which depends on an order.

use std::fmt;
use std::time::Duration;

use qm_market::Slot;
use qm_primitives::{NodeId, Time};

use crate::{Action, Bulletin, Header, Peer, Schedule};

/// What is traced, in the order in which it happens in a healthy slot. `docs/trace.md` explains each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[allow(missing_docs, reason = "the manual says it")]
pub enum Step {
    PacketsSent,
    PacketsFrom(Peer),
    ReceiptSent,
    ReceiptFrom(NodeId),
    SealProposed,
    SealPledged,
    SealFinal,
    Sealed,
    Stock,
    TapeReady,
    StateReady,
    Lottery,
    RunStarted,
    Computing,
    Waiting,
    LongestWait,
    WaitingFor(NodeId),
    RunEnded,
    OnDisk,
    VoteSent,
    VoteFrom(NodeId),
    ResultProposed,
    ResultPledged,
    ResultFinal,
    Verdict,
    ReleaseSent,
    Released,
    ClientsSent,
}

/// The time that goes with a step.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Timing {
    /// From this, the slot's close, until the shell reaches the action, having carried out those before it.
    Since(Time),
    /// A length of time that the core has measured.
    Lasted(Duration),
}

impl Step {
    /// Whether a core may report it in every pass for as long as it holds. Only the first report counts.
    pub fn is_condition(self) -> bool {
        matches!(self, Self::TapeReady | Self::StateReady | Self::OnDisk)
    }

    /// Records that a slot has reached this step, in a venue that has opened.
    pub fn of<Note>(self, slot: Slot, schedule: Option<Schedule>) -> Option<Action<Note>> {
        Some(Action::Trace(slot, self, Timing::Since(schedule?.close(slot))))
    }
}

impl fmt::Display for Step {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::PacketsSent => "packets_sent",
            Self::PacketsFrom(relay) => return write!(f, "packets_from_{relay}"),
            Self::ReceiptSent => "receipt_sent",
            Self::ReceiptFrom(node) => return write!(f, "receipt_from_{node}"),
            Self::SealProposed => "seal_proposed",
            Self::SealPledged => "seal_pledged",
            Self::SealFinal => "seal_final",
            Self::Sealed => "sealed",
            Self::Stock => "stock",
            Self::TapeReady => "tape_ready",
            Self::StateReady => "state_ready",
            Self::Lottery => "lottery",
            Self::RunStarted => "run_started",
            Self::Computing => "computing",
            Self::Waiting => "waiting",
            Self::LongestWait => "longest_wait",
            Self::WaitingFor(node) => return write!(f, "waiting_for_{node}"),
            Self::RunEnded => "run_ended",
            Self::OnDisk => "on_disk",
            Self::VoteSent => "vote_sent",
            Self::VoteFrom(node) => return write!(f, "vote_from_{node}"),
            Self::ResultProposed => "result_proposed",
            Self::ResultPledged => "result_pledged",
            Self::ResultFinal => "result_final",
            Self::Verdict => "verdict",
            Self::ReleaseSent => "release_sent",
            Self::Released => "released",
            Self::ClientsSent => "clients_sent",
        })
    }
}

impl Header {
    /// Records the seals and verdicts that this announces.
    pub fn trace<Note>(&self, schedule: Option<Schedule>) -> impl Iterator<Item = Action<Note>> {
        self.bulletins.iter().filter_map(move |bulletin| match *bulletin {
            Bulletin::Sealed { slot, .. } => Step::Sealed.of(slot, schedule),
            Bulletin::Verdict(slot, _) => Step::Verdict.of(slot, schedule),
            _ => None,
        })
    }
}
