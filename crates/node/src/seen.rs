//! The furthest ledger that this node has seen, in any of its lives.
//!
//! Validators that start from empty or old disks can certify a second history. On that one the node would sign again
//! for slots and jobs that are over, and would prune the true balances. So it keeps a mark on its disk. It does nothing
//! on a ledger that is behind the mark, and halts on one that differs from it.
//!
//! After a jump past the mark, the state alone may not show a difference. The validators can: each is shown the mark's
//! block before it is asked for any, and one that has another in its place objects. The node halts once an honest one
//! must have. It deletes nothing from before the jump until an honest one must have served it instead.
//! If the state has forgotten some of this node's lives since the mark, it does nothing until an honest one must have said
//! that it has the mark's block.
//!
//! A result's nonces leave only once the mark on the disk has that result, and it takes three nodes' to read an outcome.
//! So of any five marks, one shows each result that anybody can have acted on.
//!
//! An old, empty or damaged disk has an earlier mark or none. That costs only this protection.

use std::collections::BTreeSet;
use std::io;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use qm_ledger::{Follower, Ledger, Lineage};
use qm_market::Slot;
use qm_primitives::{Digest, NodeId, Time, encode};
use qm_protocol::{Action, Certificate, Disk, Epoch, LedgerMessage, Message, Peer, Urgency, Venue};

use crate::chore::Later;
use crate::context::Context;
use crate::note::Note;

/// They are written in turn, so that one bad sector leaves a mark.
const FILES: [&str; 2] = ["seen-0", "seen-1"];
/// Validators bear a mark out before they serve the node, so this is only for its other links to come up.
const WORD_PATIENCE: Duration = Duration::from_secs(3);

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Mark {
    height: u64,
    head: Digest,
    lineage: Lineage,
    next_seal: Slot,
    last_result: Option<Slot>,
    /// For validators to see, so that they do not begin a second history.
    certificate: Option<Certificate>,
    /// The seat that it has signed for with this disk.
    seat: Option<NodeId>,
    epochs_in_use: Vec<Epoch>,
    doubt: Option<Doubt>,
}

/// What it has jumped from, while too few validators have borne that out.
#[derive(BorshSerialize, BorshDeserialize)]
struct Doubt {
    certificate: Certificate,
    epochs_in_use: Vec<Epoch>,
}

#[derive(Default)]
pub(crate) struct Seen {
    mark: Mark,
    has_forked: bool,
    /// The validators that have sent it blocks from beyond its doubt, and those that say that they have another history.
    serving: BTreeSet<Peer>,
    objecting: BTreeSet<Peer>,
    /// Those that say that they have the mark's block.
    agreeing: BTreeSet<Peer>,
    /// While it can go on only on their word: when it is to give up.
    awaited: Option<Option<Time>>,
    /// Which of the files has the later mark.
    file: usize,
    /// How far that one had come.
    written: Progress,
    writing: Option<Later<()>>,
    /// The last result of the last mark whose write has ended.
    kept_result: Option<Slot>,
}

/// What is worth a write when it changes. A node signs only for seals and jobs, but a block's certificate comes after it.
#[derive(Default, PartialEq)]
struct Progress {
    milestones: u64,
    next_seal: Slot,
    last_result: Option<Slot>,
    is_certified: bool,
}

impl Mark {
    fn checksum(&self) -> Digest {
        Digest::of("quillmark seen", self)
    }

    fn read(disk: &dyn Disk, name: &str) -> io::Result<Self> {
        let read = disk.read(name)?.and_then(|bytes| borsh::from_slice::<(Self, Digest)>(&bytes).ok());
        Ok(read.filter(|(mark, checksum)| mark.checksum() == *checksum).unwrap_or_default().0)
    }

    fn progress(&self) -> Progress {
        let is_certified = self.certificate.as_ref().is_none_or(|it| it.header.height >= self.height);
        Progress {
            milestones: self.lineage.count(),
            next_seal: self.next_seal,
            last_result: self.last_result,
            is_certified,
        }
    }
}

fn has_honest(validators: &BTreeSet<Peer>, venue: &Venue) -> bool {
    validators.len() > venue.genesis.validators.len() - venue.quorum()
}

impl Seen {
    pub fn open(disk: &dyn Disk) -> io::Result<Self> {
        let (first, second) = (Mark::read(disk, FILES[0])?, Mark::read(disk, FILES[1])?);
        let (file, mark) = if second.height > first.height { (1, second) } else { (0, first) };
        Ok(Self { written: mark.progress(), kept_result: mark.last_result, mark, file, ..Self::default() })
    }

    pub fn certificate(&self) -> Option<Certificate> {
        self.mark.certificate.clone()
    }

    /// Whether the node may sign and prune on this ledger.
    pub fn admits(&self, ledger: &Ledger) -> bool {
        !self.has_forked && ledger.height() >= self.mark.height
    }

    /// While it is in doubt about a jump: the epochs whose keys it needed before that.
    pub fn doubted_epochs(&self) -> Option<&[Epoch]> {
        self.mark.doubt.as_ref().map(|doubt| &doubt.epochs_in_use[..])
    }

    /// Tells a validator that it has just called whatever the follower does not.
    pub fn on_link(&self, follower: &Follower, validator: Peer, out: &mut Vec<Action<Note>>) {
        let doubted = self.mark.doubt.as_ref().map(|doubt| &doubt.certificate);
        let earlier = if self.awaited.is_some() { self.mark.certificate.as_ref() } else { doubted };
        let message = match (follower.seen(), earlier) {
            (None, _) => LedgerMessage::SeenNothing,
            (Some(seen), Some(earlier)) if seen != earlier => LedgerMessage::Seen(earlier.clone()),
            _ => return,
        };
        out.push(Action::Send(vec![validator], Message::Ledger(message)));
    }

    /// Notes that a validator has sent the block or the checkpoint at this height. One that has objected counts too, or a liar
    /// could do both, and so keep the doubt up for as long as it is followed.
    pub fn on_served(&mut self, venue: &Venue, validator: Peer, height: u64) {
        if self.mark.doubt.as_ref().is_some_and(|doubt| height > doubt.certificate.header.height)
            && matches!(validator, Peer::Validator(_))
        {
            self.serving.insert(validator);
            self.mark.doubt.take_if(|_| has_honest(&self.serving, venue));
        }
    }

    pub fn on_objection(&mut self, venue: &Venue, validator: Peer, out: &mut Vec<Action<Note>>) {
        self.objecting.insert(validator);
        if has_honest(&self.objecting, venue) {
            self.refuse(out);
        }
    }

    pub fn on_agreement(&mut self, validator: Peer, height: u64) {
        if self.mark.certificate.as_ref().is_some_and(|it| it.header.height == height) {
            self.agreeing.insert(validator);
        }
    }

    /// Whether the node must do nothing until validators have borne its mark out. It halts if they do not.
    pub fn awaits_word(&mut self, cx: &mut Context) -> bool {
        let Some(timer) = &mut self.awaited else { return false };
        let was_waiting = timer.is_some();
        if cx.repeat(timer, WORD_PATIENCE) && was_waiting {
            cx.out.push(Action::Halt(format!(
                "this node has been started so often since block {}, where this disk ends, that it cannot tell whether \
                 the validators show another history, and too few of them know that block. It has signed and deleted \
                 nothing. If this is only an old backup, delete `data/seen-*`",
                self.mark.height
            )));
        }
        true
    }

    /// Looks at the ledger after a jump.
    pub fn observe_jump(&mut self, follower: &Follower, out: &mut Vec<Action<Note>>) {
        if let Mark { doubt: doubt @ None, certificate: Some(certificate), height, epochs_in_use, .. } = &mut self.mark
            && follower.ledger().height() > *height
        {
            *doubt = Some(Doubt { certificate: certificate.clone(), epochs_in_use: epochs_in_use.clone() });
            self.serving.clear();
        }
        self.observe(follower, out);
    }

    /// Looks at the ledger after each block.
    pub fn observe(&mut self, follower: &Follower, out: &mut Vec<Action<Note>>) {
        let ledger = follower.ledger();
        if !self.admits(ledger) {
            return;
        }
        let is_other_block = ledger.height() == self.mark.height && ledger.head() != self.mark.head;
        if is_other_block || !ledger.lineage().descends_from(&self.mark.lineage) {
            return self.refuse(out);
        }
        let is_forgotten =
            self.mark.seat.is_some_and(|seat| !ledger.lineage().reaches_back_to(&self.mark.lineage, seat));
        if is_forgotten && !has_honest(&self.agreeing, ledger.venue()) {
            self.awaited.get_or_insert_default();
            return;
        }
        (self.awaited, self.agreeing) = (None, BTreeSet::new());
        self.mark = Mark {
            height: ledger.height(),
            head: ledger.head(),
            lineage: ledger.lineage().clone(),
            next_seal: ledger.next_seal(),
            last_result: ledger.hidden_state().slot,
            certificate: follower.seen().cloned(),
            seat: self.mark.seat,
            epochs_in_use: ledger.epochs_in_use().map(|record| record.epoch).collect(),
            doubt: self.mark.doubt.take(),
        };
    }

    /// Notes that it has begun to sign. Until then a new disk has only what a validator chose to show it first.
    pub fn signs_for(&mut self, seat: NodeId) {
        self.mark.seat = Some(seat);
    }

    /// Halts the node, as the ledger is not the one that it has seen.
    pub fn refuse(&mut self, out: &mut Vec<Action<Note>>) {
        if !std::mem::replace(&mut self.has_forked, true) {
            out.push(Action::Halt(format!(
                "the validators show another history than the one that this node has followed up to block {}. It has \
                 deleted nothing. See that every validator has its own, latest data",
                self.mark.doubt.as_ref().map_or(self.mark.height, |doubt| doubt.certificate.header.height)
            )));
        }
    }

    /// Brings the mark on the disk up to date.
    pub fn pass(&mut self, cx: &mut Context) {
        if self.writing.take_if(|write| write.get().is_some()).is_some() {
            self.kept_result = self.written.last_result;
        }
        if self.writing.is_none() && self.written != self.mark.progress() {
            (self.written, self.file) = (self.mark.progress(), 1 - self.file);
            let (disk, name) = (cx.own.disk.clone(), FILES[self.file]);
            let bytes = encode(&(&self.mark, self.mark.checksum()));
            self.writing = Some(cx.disk_chore(Urgency::Now, move || disk.write(name, &bytes)));
        }
    }

    /// Whether the disk shows this slot's final result, or the last that a halt has left.
    pub fn has_kept(&self, slot: Slot) -> bool {
        self.kept_result >= self.mark.last_result.min(Some(slot))
    }
}

/// The slot of the last final result that the node with this disk has seen.
pub fn last_result(disk: &dyn Disk) -> io::Result<Option<Slot>> {
    Ok(Seen::open(disk)?.mark.last_result)
}

/// Whether it has noted just one block after this one, and no certificate of that. The validators may have stopped between
/// pledging it and storing it. No client acts on such a block.
pub fn has_only_a_pledge_after(disk: &dyn Disk, height: u64, head: Digest) -> io::Result<bool> {
    let mark = Seen::open(disk)?.mark;
    let is_no_later = |it: Certificate| it.header.height < height || it.header.digest() == head;
    Ok(mark.height == height + 1 && mark.certificate.is_some_and(is_no_later))
}

/// The height and the hash of the last block that it has noted. Every format's mark begins with those.
pub fn last_block(disk: &dyn Disk) -> io::Result<(u64, Digest)> {
    let start =
        |name| io::Result::Ok(disk.read(name)?.and_then(|bytes| <(u64, Digest)>::deserialize(&mut &bytes[..]).ok()));
    Ok(start(FILES[0])?.max(start(FILES[1])?).unwrap_or_default())
}

#[cfg(test)]
mod tests {
    use qm_ledger::testing::Stage;
    use qm_protocol::ValidatorId;

    use super::*;

    #[test]
    fn two_liars_among_seven_validators_cannot_keep_a_doubt_up_by_objecting_after_each_block() {
        let mut stage = Stage::new(|it| it.validators = (0..7).map(|nth| format!("host:{}", 9000 + 2 * nth)).collect());
        stage.block(Vec::new());
        let mut seen = Seen::default();
        seen.mark.doubt = Some(Doubt { certificate: stage.blocks[0].certificate.clone(), epochs_in_use: Vec::new() });
        for id in 0..3 {
            assert!(seen.doubted_epochs().is_some());
            seen.on_served(&stage.venue, Peer::Validator(ValidatorId(id)), 100);
            if id < 2 {
                seen.on_objection(&stage.venue, Peer::Validator(ValidatorId(id)), &mut Vec::new());
            }
        }
        assert!(seen.doubted_epochs().is_none() && !seen.has_forked, "the old keys are kept for good");
    }
}
