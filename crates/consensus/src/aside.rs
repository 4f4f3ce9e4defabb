//! A validator whose machine or disk is slow **stands aside**: it sends no votes, so the others skip its turns as a dead one's.
//!
//! They need none of its votes, but must wait for it in each of its turns, so a slow validator costs traders more than a dead one. It
//! goes on voting on its own disk, and so sees when it keeps up again. To the others all of this is a link that loses messages, so
//! nothing that is safe depends on it. It is back at once if it loses its link to any of them, or they stop ending views or
//! making blocks final, and then sends what it last withheld.
//! `journal/standing-aside.md` has the figures.

use std::collections::{BTreeMap, VecDeque};
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use commonware_actor::{Feedback, Unreliable};
use commonware_codec::{Copying, Read};
use commonware_consensus::simplex::elector::{Config as _, Elector, RoundRobinElector};
use commonware_consensus::simplex::types::{Activity, Attributable};
use commonware_consensus::types::{Epoch, Round, View};
use commonware_consensus::{Reporter, Viewable};
use commonware_cryptography::certificate::Scheme as _;
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{CheckedSender, LimitedSender, Message, Receiver, Recipients};
use commonware_runtime::IoBufs;
use commonware_utils::Participant;
use commonware_utils::sync::Mutex;

use super::{FINALIZE, Hash, Leaders, Runtime, Scheme};

/// It reviews its part after so many views have become final.
const REVIEWED_VIEWS: u32 = 96;
/// It stands aside if it has been outrun in a third of them, and is back once that is under a sixth. Only one of four can be
/// outrun in any view.
const OUTRUN_PARTS: [u32; 2] = [3, 6];
/// And only if its turns take this much longer than the others', which is more than skipping them costs.
const COSTLY: Duration = Duration::from_millis(40);
/// It is needed if no view has ended in so many glances, or if its colleagues have made none final in so many. The first outlasts
/// the wait for a leader, and the second is a view's timeout. Its own stalls count as one glance each.
const NEEDED_AFTER: [u32; 2] = [12, 20];
const GLANCE: Duration = Duration::from_millis(25);
/// The votes and certificates of a few views.
const KEPT_MESSAGES: usize = 16;
const KEPT_VIEWS: usize = 64;

/// Listens to the engine. Clones share what they hear.
pub(super) struct Aside<E>(Arc<Mutex<State<E>>>);

struct State<E> {
    /// Its clock is slowed with the timeouts.
    context: E,
    me: Option<Participant>,
    validators: usize,
    leaders: RoundRobinElector<Scheme>,
    is_linked_to_all: Box<dyn FnMut() -> bool + Send>,
    /// Each sends a message. The latest is last.
    withheld: VecDeque<Box<dyn FnOnce() + Send>>,
    is_aside: bool,
    /// The last view that has ended, and when.
    ended: (u64, SystemTime),
    finalized_view: u64,
    told: Told,
    /// How many of its two votes it has cast in the views after that one.
    votes: BTreeMap<u64, u8>,
    seen: Seen,
}

/// The last view whose finalization each colleague has sent, unchecked. Clones share it.
#[derive(Clone, Debug, Default)]
struct Told(Arc<Mutex<BTreeMap<PublicKey, u64>>>);

impl Told {
    /// The last view that is final for more of them than may be hostile. One is honest, and so has told everybody. What is final
    /// here shows nothing: that may take its own withheld vote, or one that a hostile validator sends to nobody else.
    fn by_an_honest_one(&self, validators: usize) -> u64 {
        let mut views = Vec::from_iter(self.0.lock().values().copied());
        views.sort_unstable();
        views.into_iter().nth_back((validators - 1) / 3).unwrap_or(0)
    }
}

/// Since the last review.
#[derive(Default)]
struct Seen {
    finalized: u32,
    /// Of those, the views that were final before it had cast both votes.
    outrun: u32,
    /// How many of the others' turns there were and how long they took, and the same of its own.
    turns: [(u32, Duration); 2],
}

impl<E: Runtime> Aside<E> {
    pub fn new(context: E, scheme: &Scheme, mut links: impl LimitedSender) -> Self {
        let colleagues = scheme.participants().len() - 1;
        Self(Arc::new(Mutex::new(State {
            ended: (0, context.current()),
            context,
            me: scheme.me().map(|me| me.index()),
            validators: colleagues + 1,
            leaders: Leaders::default().build(scheme.participants()),
            is_linked_to_all: Box::new(move || {
                links.check(Recipients::All).is_ok_and(|all| all.recipients().len() >= colleagues)
            }),
            withheld: VecDeque::new(),
            is_aside: false,
            finalized_view: 0,
            told: Told::default(),
            votes: BTreeMap::new(),
            seen: Seen::default(),
        })))
    }

    /// The same channel, which sends nothing while the validator stands aside.
    pub fn muffle<S, R>(&self, (sender, receiver): (S, R)) -> (Muffled<S, E>, R) {
        (Muffled(sender, self.clone()), receiver)
    }

    /// The same channel of certificates, on which it notes its colleagues' finalizations.
    pub fn overhear<S, R>(&self, (sender, receiver): (S, R)) -> (S, Overheard<R>) {
        (sender, Overheard(receiver, self.0.lock().told.clone()))
    }

    /// Ends once the validator is back.
    async fn watch(self, context: E) {
        let (mut views, mut glances) = ([0; 2], [0; 2]);
        loop {
            context.sleep(GLANCE).await;
            let mut state = self.0.lock();
            let before = std::mem::replace(&mut views, [state.ended.0, state.told.by_an_honest_one(state.validators)]);
            glances = [0, 1].map(|at| if views[at] == before[at] { glances[at] + 1 } else { 0 });
            let is_stuck = glances.iter().zip(NEEDED_AFTER).any(|(&glances, most)| glances >= most);
            if state.is_aside && (is_stuck || !(state.is_linked_to_all)()) {
                tracing::info!("the other validators may need this one, so it sends its votes again");
                state.come_back();
            }
            if !state.is_aside {
                return;
            }
        }
    }
}

impl<E: Runtime> State<E> {
    fn come_back(&mut self) {
        (self.is_aside, self.seen) = (false, Seen::default());
        self.withheld.drain(..).for_each(|send| send());
    }

    fn end(&mut self, view: u64) {
        if view <= self.ended.0 {
            return;
        }
        let now = self.context.current();
        let (last, since) = std::mem::replace(&mut self.ended, (view, now));
        if view == last + 1 {
            let is_own = Some(self.leaders.elect(Round::new(Epoch::zero(), View::new(view)), ())) == self.me;
            let (count, took) = &mut self.seen.turns[usize::from(is_own)];
            (*count, *took) = (*count + 1, *took + now.duration_since(since).unwrap_or_default());
        }
    }

    fn note_vote(&mut self, view: u64) {
        *self.votes.entry(view).or_default() += 1;
        if self.votes.len() > KEPT_VIEWS {
            self.votes.pop_first();
        }
    }

    fn finalized(&mut self, view: u64) {
        self.end(view);
        if view > self.finalized_view {
            self.finalized_view = view;
            self.seen.finalized += 1;
            self.seen.outrun += u32::from(self.votes.get(&view) != Some(&2));
        }
        if self.seen.finalized == REVIEWED_VIEWS {
            self.review();
        }
    }

    fn review(&mut self) {
        let Seen { finalized, outrun, turns } = std::mem::take(&mut self.seen);
        let [others, own] = turns.map(|(count, took)| took / count.max(1));
        let is_outrun = outrun * OUTRUN_PARTS[usize::from(self.is_aside)] >= finalized;
        let is_aside = is_outrun && (self.is_aside || own >= others + COSTLY);
        if is_aside && !self.is_aside {
            tracing::warn!(
                outrun,
                of_views = finalized,
                "this validator is slower than the others, and leaves its turns to them: check its cores and its disk"
            );
            self.is_aside = true;
        } else if self.is_aside && !is_aside {
            tracing::info!("this validator keeps up, and takes its turns again");
            self.come_back();
        }
    }
}

impl<E> Clone for Aside<E> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<E: Runtime> Reporter for Aside<E> {
    type Activity = Activity<Scheme, Hash>;

    fn report(&mut self, activity: Self::Activity) -> Feedback {
        let mut state = self.0.lock();
        let was_aside = state.is_aside;
        match activity {
            Activity::Notarize(vote) if Some(vote.signer()) == state.me => state.note_vote(vote.view().get()),
            Activity::Finalize(vote) if Some(vote.signer()) == state.me => state.note_vote(vote.view().get()),
            Activity::Notarization(certificate) => state.end(certificate.view().get()),
            Activity::Nullification(certificate) => state.end(certificate.view().get()),
            Activity::Finalization(certificate) => state.finalized(certificate.view().get()),
            _ => {}
        }
        if state.is_aside && !was_aside {
            let aside = self.clone();
            state.context.child("watch").spawn(move |context| aside.watch(context));
        }
        Feedback::Ok
    }
}

#[derive(Debug)]
pub(super) struct Overheard<R>(R, Told);

impl<R: Receiver<PublicKey = PublicKey>> Receiver for Overheard<R> {
    type Error = R::Error;
    type PublicKey = PublicKey;

    async fn recv(&mut self) -> Result<Message<PublicKey>, R::Error> {
        let (from, message) = self.0.recv().await?;
        if let [FINALIZE, rest @ ..] = message.as_ref()
            && let Ok(round) = Round::read_cfg(&mut Copying(rest), &())
        {
            let mut told = self.1.0.lock();
            let view = told.entry(from.clone()).or_default();
            *view = round.view().get().max(*view);
        }
        Ok((from, message))
    }

    fn capacity(&self) -> NonZeroUsize {
        self.0.capacity()
    }
}

pub(super) struct Muffled<S, E>(S, Aside<E>);

impl<S: Clone, E> Clone for Muffled<S, E> {
    fn clone(&self) -> Self {
        Self(self.0.clone(), self.1.clone())
    }
}

impl<S: LimitedSender, E: Runtime> LimitedSender for Muffled<S, E> {
    type PublicKey = S::PublicKey;
    type Checked<'a> = Outgoing<'a, S, E>;

    fn check(&mut self, recipients: Recipients<S::PublicKey>) -> Result<Self::Checked<'_>, SystemTime> {
        let later = self.1.0.lock().is_aside.then(|| self.clone());
        self.0.check(recipients).map(|now| Outgoing { now, later })
    }
}

pub(super) struct Outgoing<'a, S: LimitedSender, E> {
    now: S::Checked<'a>,
    later: Option<Muffled<S, E>>,
}

impl<S: LimitedSender, E: Runtime> CheckedSender for Outgoing<'_, S, E> {
    type PublicKey = S::PublicKey;

    fn recipients(&self) -> Vec<S::PublicKey> {
        self.now.recipients()
    }

    fn send(self, message: impl Into<IoBufs> + Send, priority: bool) -> Unreliable<Feedback> {
        let Some(Muffled(mut sender, aside)) = self.later else { return self.now.send(message, priority) };
        let mut state = aside.0.lock();
        if !state.is_aside {
            return self.now.send(message, priority);
        }
        let (to, message) = (Recipients::Some(self.now.recipients()), message.into());
        state.withheld.push_back(Box::new(move || _ = sender.check(to).map(|it| it.send(message, priority))));
        if state.withheld.len() > KEPT_MESSAGES {
            state.withheld.pop_front();
        }
        Unreliable::Rejected
    }
}

#[cfg(test)]
mod tests {
    use commonware_cryptography::Signer;
    use commonware_cryptography::ed25519::PrivateKey;

    use super::*;

    #[test]
    fn as_many_liars_as_simplex_bears_cannot_show_progress_to_one_that_stands_aside() {
        for (validators, liars) in [(4, 1), (6, 1), (7, 2), (10, 3)] {
            let told = Told::default();
            let tell = |nth, view| told.0.lock().insert(PrivateKey::from_seed(nth).public_key(), view);
            (1..validators as u64).for_each(|nth| _ = tell(nth, if nth <= liars { 100 } else { 7 }));
            assert_eq!(told.by_an_honest_one(validators), 7);
            tell(liars + 1, 8);
            assert_eq!(told.by_an_honest_one(validators), 8);
        }
    }
}
