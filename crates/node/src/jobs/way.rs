//! Makings leave the wire to a run, from its start until its verdict.
//!
//! A round of a making is megabytes at once, and a run's next round would queue behind them beyond this machine, where no
//! priority holds. So a member of a making keeps its long messages until the wire is free.
//!
//! That slows the making, so it happens only while the [ledger](qm_ledger::Ledger::may_give_way) has time to spare, and the
//! job is young. The time comes out of its allowance, so no deadline moves, but no peer is blamed for it.
//! See `journal/giving-way.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use qm_market::Slot;
use qm_mpc::{JobId, Message, Part, Payload};
use qm_primitives::{NodeId, Time, Word};
use qm_protocol::Task;

use super::{Order, Post};
use crate::context::Context;

/// A shorter run has little to gain, and its slots may have no time between runs.
const FEWEST_RUN_WORDS: u64 = 4_000_000;
/// Six such messages hold a round up for about 3 ms.
const LONG_BYTES: usize = 128 << 10;
/// The verdict's nonces leave first.
const AFTER_VERDICT: Duration = Duration::from_millis(10);

/// The run that has the wire.
pub(super) struct Way {
    slot: Slot,
    until: Time,
    /// The makings that have been considered.
    seen: BTreeSet<JobId>,
}

/// What a member keeps back.
#[derive(Default)]
pub(super) struct Held {
    until: Option<Time>,
    messages: Vec<(NodeId, Message)>,
}

/// However slow runs are, makings have the rest of each slot.
fn longest(cx: &Context) -> Duration {
    cx.slots(2) / 3
}

impl Way {
    /// For a run that starts now.
    pub fn new(cx: &Context, slot: Slot) -> Option<Self> {
        let way = Self { slot, until: cx.now + longest(cx), seen: BTreeSet::new() };
        (cx.own.scale.run_words >= FEWEST_RUN_WORDS).then_some(way)
    }

    /// Tells the makings how long to wait, and gives itself back unless the slot has its verdict.
    pub fn pass(mut self, cx: &mut Context, posts: &BTreeMap<JobId, Post>) -> Option<Self> {
        let is_over = self.slot < cx.ledger.next_verdict();
        let wait = self.until.since(cx.now).min(if is_over { AFTER_VERDICT } else { longest(cx) });
        for (&id, post) in posts.iter().filter(|(_, it)| it.is_working() && matches!(it.job.task, Task::MakeTape(_))) {
            let is_new = self.seen.insert(id);
            if let Some(worker) = post.worker {
                if is_over {
                    cx.tell(worker, Order::GoOn(wait));
                } else if is_new && cx.ledger.may_give_way(&post.job) {
                    cx.tell(worker, Order::GiveWay(wait));
                }
            }
        }
        (!is_over).then_some(self)
    }
}

impl Held {
    /// A run that starts before the last one's verdict does not make the wait longer.
    pub fn begin(&mut self, until: Time) {
        self.until.get_or_insert(until);
    }

    pub fn end_by(&mut self, time: Time) {
        self.until = self.until.min(Some(time));
    }

    /// What may leave now, of these messages and the earlier ones. None overtakes another.
    pub fn pass(&mut self, now: Time, outgoing: Vec<(NodeId, Message)>) -> Vec<(NodeId, Message)> {
        self.until.take_if(|until| *until <= now);
        self.messages.extend(outgoing);
        let must_wait = self.until.is_some() && self.messages.iter().any(|(_, message)| is_long(message));
        if must_wait { Vec::new() } else { std::mem::take(&mut self.messages) }
    }

    /// When the wire is free again, if it is not.
    pub fn until(&self) -> Option<Time> {
        self.until
    }
}

fn is_long(message: &Message) -> bool {
    match message {
        Message::Part(_, Part { payload: Payload::Words(words), .. }) => words.len() * size_of::<Word>() >= LONG_BYTES,
        Message::Part(_, Part { payload: Payload::Bytes(bytes), .. }) => bytes.len() >= LONG_BYTES,
        _ => false,
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{Arc, mpsc};

    use qm_ledger::testing::{Stage, node};
    use qm_mpc::{Crew, Fault, Session, Setup};
    use qm_primitives::NodeSet;
    use qm_protocol::{Action, Core, Event, Peer, Urgency};

    use super::super::{Member, Progress, Waits};
    use super::*;
    use crate::memory::Scale;
    use crate::note::{Inner, Note, Private};

    const ALLOWANCE: Duration = Duration::from_secs(6);

    /// Seven members who announce lists of these lengths, on virtual time. A hop takes a millisecond, and `late` adds to
    /// each of the first seat's. All are given the `orders` at their times. Gives when each list left the last seat, and whom
    /// that one blamed for a stall.
    fn play(lengths: &'static [usize], late: u64, orders: &[(u64, fn() -> Order)]) -> (Vec<u64>, Option<NodeSet>) {
        let mut stage = Stage::opened();
        stage.block(vec![stage.seal(Slot(0), NodeSet::ALL)]);
        let work = stage.ledger.jobs().find(|work| matches!(work.job.task, Task::MakeTape(_))).unwrap();
        let (committee, scale) = (Arc::new(stage.ledger.signers(work.job.epoch).unwrap()), Scale::of(&stage.venue));
        let mut members = Vec::from_iter(NodeId::all().map(|me| {
            let key = stage.keyring.node(me.index()).identity.clone();
            let mut setup =
                Setup::new(committee.clone(), me, key, &[me.index() as u8; 32], work.job.id, Crew::whole(NodeSet::ALL));
            setup.patience.retry = 2 * ALLOWANCE;
            let session = Session::new(setup, |mut link| async move {
                for &length in lengths {
                    link.announce(vec![0; length]).await?;
                }
                Err(Fault::Stopped)
            });
            let waits = Waits::new(ALLOWANCE, Urgency::Background);
            Member::new(work, session, mpsc::channel().1, mpsc::channel().1, waits, &scale)
        }));
        let (mut mail, mut left, mut blamed) = (BTreeMap::<_, Vec<_>>::new(), Vec::new(), None);
        for (me, &(ms, order)) in NodeId::all().flat_map(|me| orders.iter().map(move |it| (me, it))) {
            mail.entry((ms, me)).or_default().push(order());
        }
        for (ms, me) in (0..8000).flat_map(|ms| NodeId::all().map(move |me| (ms, me))) {
            let (member, now, mut out) =
                (&mut members[me.index()], Time::default() + Duration::from_millis(ms), vec![]);
            for order in mail.remove(&(ms, me)).unwrap_or_default() {
                member.handle(now, Event::Note(Inner::Order(Box::new(order)).into()), &mut out);
            }
            while member.wake_at().is_some_and(|at| at <= now) {
                member.handle(now, Event::Tick, &mut out);
            }
            for action in out {
                match action {
                    Action::Send(peers, qm_protocol::Message::Work(_, message)) => {
                        let is_list = matches!(message, Message::Part(_, Part { payload: Payload::Bytes(_), .. }));
                        left.extend((is_list && me == node(6)).then_some(ms));
                        for to in NodeId::all().filter(|&to| peers.contains(&Peer::Node(to))) {
                            let arrives = ms + 1 + if me == node(0) { late } else { 0 };
                            mail.entry((arrives, to)).or_default().push(Order::Receive(me, message.clone()));
                        }
                    }
                    Action::Report(Note::Private(Private(Inner::Progress(_, progress)))) if me == node(6) => {
                        blamed = if let Progress::Stalled(nodes) = *progress { Some(nodes) } else { blamed };
                    }
                    _ => {}
                }
            }
        }
        (left, blamed)
    }

    fn give_way() -> Order {
        Order::GiveWay(Duration::from_millis(600))
    }

    #[test]
    fn a_long_message_waits_for_the_verdict_or_for_the_bound_and_a_short_one_does_not() {
        let lengths = &[LONG_BYTES - 1, LONG_BYTES, LONG_BYTES];
        assert_eq!(play(lengths, 0, &[]), (vec![1, 3, 5], None));
        assert_eq!(play(lengths, 0, &[(0, give_way), (400, || Order::GoOn(AFTER_VERDICT))]), (vec![1, 410, 412], None));
        assert_eq!(play(lengths, 0, &[(0, give_way), (500, give_way)]), (vec![1, 600, 602], None));
    }

    #[test]
    fn a_member_keeps_two_fifths_of_its_allowance_however_often_it_is_told_to_give_way() {
        let orders = Vec::from_iter((0..12).map(|nth| (601 * nth, give_way as fn() -> Order)));
        assert_eq!(play(&[LONG_BYTES; 8], 0, &orders), (vec![600, 1201, 1802, 2403, 3004, 3006, 3008, 3010], None));
    }

    #[test]
    fn a_stall_comes_no_later_for_it_and_is_put_down_to_the_late_member_alone() {
        let orders = Vec::from_iter((0..5).map(|nth| (601 * nth, give_way as fn() -> Order)));
        assert_eq!(play(&[LONG_BYTES; 40], 100, &orders).1, Some(node(0).into()));
    }
}
