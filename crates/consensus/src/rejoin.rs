//! How a validator that starts avoids voting twice in a view, whatever has happened to its disk.
//!
//! A disk that is old looks just like one that is not, so a validator asks its peers before it believes its own. It
//! needs answers from enough of them to make a quorum with itself. Say that `c` is the highest view for which one of
//! them has a certificate. To vote in view `v` the validator must have seen a certificate for `v - 1`, and whoever
//! signed that had one for `v - 2` on disk. One of those signers has answered, so it has never voted above `c + 2`.
//! That signer may be a liar, or the validator itself. So if it has lost its journal it needs a whole quorum of its peers.
//!
//! **Afresh.** If the others go on to finalise view `c + 2` or a later one, every vote that it ever cast is in the
//! past. It throws its journal away, and starts from that finalization. This takes a few blocks.
//!
//! **From the journal.** If they make no progress they need it: all have lost power, say, or another is dead. It then
//! goes on from its journal, which stops it from contradicting any vote that is in it, but only if no peer can show a
//! vote of its own, in a view that is still open, that the journal lacks. A journal that ends before `c - 1` may be
//! old, so it first waits longer. An empty one needs peers that have been running all along, and so would know.
//! Otherwise it waits, and the ledger with it, until a quorum can go on without it.
//!
//! **The disks of a quorum may all be old,** and to those validators that looks just like a power cut. So the second way
//! also needs an answer from every peer, or from more that have been running all along than can be corrupt. Without
//! that it goes by the nodes, as [`Witnesses`]. If those only know no better, it also takes its operator's word that its
//! disk is its own and the latest. Even when every peer answers, it gives the nodes time to call.
//!
//! **At the founding** no journal holds anything, which is also how it looks when a quorum has lost its disks. So a
//! validator takes part in the first views only if it is told, from outside its data, that it has never had a block.
//! A backup from before the first block says so too, so the founding waits for every peer in the same way.

use std::collections::BTreeMap;
use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use commonware_consensus::Viewable;
use commonware_consensus::simplex::types::{Artifact, Certificate, Finalization, Vote};
use commonware_cryptography::certificate::Scheme as _;
use commonware_p2p::{Receiver, Recipients, Sender};
use commonware_parallel::Sequential;
use commonware_utils::Participant;
use commonware_utils::ordered::Quorum;
use futures::future::{Either, select};
use qm_protocol::ordering::Witnesses;

use super::links::Channel;
use super::witness::{Testimony, Witness, signer};
use super::{Hash, Runtime, Scheme};

const ALARM_EVERY: Duration = Duration::from_secs(10);
const POLL: Duration = Duration::from_millis(50);
/// How long the others must have stood still before a journal that is up to date is used.
const PATIENCE: Duration = Duration::from_millis(750);
/// The same for a journal that is or may be behind. By then a quorum with better journals would have started, and any
/// follower that is up has shown the core how far the ledger had got.
const LONG_PATIENCE: Duration = Duration::from_millis(2500);

/// What a validator is told from outside its data. [`super::Config`] says what each means.
#[derive(Default)]
pub(super) struct Word {
    pub founding: bool,
    pub vouched: bool,
    pub recover: bool,
}

/// Where a validator enters consensus.
pub(super) struct Entrance {
    /// It votes only in later views.
    pub floor: Option<Finalization<Scheme, Hash>>,
    /// Whether its journal is to be thrown away.
    pub afresh: bool,
}

/// Asks peers where consensus stands, and answers when they ask. A question is an empty message.
pub(super) struct Rejoin<E: Runtime> {
    scheme: Scheme,
    witness: Witness,
    channel: Channel<E>,
}

impl<E: Runtime> Rejoin<E> {
    pub fn new(scheme: Scheme, witness: Witness, channel: Channel<E>) -> Self {
        Self { scheme, witness, channel }
    }

    /// Waits until it is safe to vote. `journal` is `None` if it is not to be relied on.
    pub async fn find_entrance(
        &mut self,
        mut context: impl Runtime,
        journal: Option<Vec<Artifact<Scheme, Hash>>>,
        Word { founding, vouched, recover }: Word,
        nodes: impl Fn() -> Witnesses,
    ) -> Entrance {
        let validators = self.scheme.participants().len();
        let faulty = (validators - 1) / 3;
        let peers_needed = validators - faulty - 1;
        let mut latest = self.witness.testify(None);
        let journal_view = latest.view();
        let mut answers: BTreeMap<Participant, Testimony> = BTreeMap::new();
        let mut last_possible_vote = journal_view + 2;
        let (mut still_since, mut next_poll) = (context.current(), context.current());
        let mut next_alarm = context.current();
        loop {
            if context.current() >= next_poll {
                self.channel.0.send(Recipients::All, Bytes::new(), true);
                next_poll = context.current() + POLL;
            }
            let heard = match select(pin!(self.hear()), pin!(context.sleep_until(next_poll))).await {
                Either::Left((heard, _)) => heard,
                Either::Right(_) => None,
            };
            let Some((peer, testimony)) = heard.filter(|(_, testimony)| self.is_signed(&mut context, testimony)) else {
                continue;
            };
            if !answers.contains_key(&peer) {
                last_possible_vote = last_possible_vote.max(testimony.view().max(testimony.finalized_view()) + 2);
            }
            let finalized = testimony.finalization.clone().is_some_and(|f| latest.learn(Certificate::Finalization(f)));
            if let Some(certificate) = testimony.certificate.clone() {
                latest.learn(certificate);
            }
            if finalized || answers.len() < peers_needed {
                still_since = context.current();
            }
            answers.insert(peer, testimony);
            if answers.len() < peers_needed {
                continue;
            }

            let has_votes = journal.as_ref().is_some_and(|journal| !journal.is_empty());
            let knows_its_last_vote = has_votes || founding || vouched || answers.len() > peers_needed;
            let afresh = knows_its_last_vote && latest.finalized_view() >= last_possible_vote;
            let witnesses = answers.values().filter(|answer| answer.watched).count();
            // The disks of all who have answered may be old together.
            let is_cold = witnesses <= faulty;
            let is_unconfirmed = is_cold && answers.len() + 1 < validators;
            let nodes = nodes();
            let is_borne_out = nodes == Witnesses::Confirming || (vouched && nodes == Witnesses::Unopposed);
            let may_be_old =
                journal_view + 1 < latest.view() || is_unconfirmed || (is_cold && nodes == Witnesses::Wanting);
            let patience = if may_be_old { LONG_PATIENCE } else { PATIENCE };
            let needed = context.current() >= still_since + patience;
            let trusted = journal.as_deref().is_some_and(|journal| {
                let open = answers.values().flat_map(|answer| &answer.vote);
                let mut open = open.filter(|vote| vote.view().get() > latest.finalized_view());
                let is_new = founding && latest.finalized_view() == 0;
                let is_accounted_for = has_votes || is_new || (knows_its_last_vote && witnesses >= peers_needed);
                is_accounted_for && open.all(|vote| holds(journal, vote))
            });
            // A leap needs every validator, so none deserts it unless it makes a quorum with peers that are voting.
            let may_go_on = if recover { witnesses >= peers_needed } else { is_borne_out || !is_unconfirmed };
            if afresh || (needed && trusted && may_go_on) {
                tracing::info!(view = latest.finalized_view(), afresh, "entering consensus");
                return Entrance { floor: latest.finalization, afresh };
            }
            if needed && !recover && context.current() >= next_alarm {
                next_alarm = context.current() + ALARM_EVERY;
                if trusted {
                    tracing::error!(
                        "the ledger is stalled, and a validator that does not answer may have more of it. Start every \
                         validator, and every node. If that is not enough, and this one's data is its own and no \
                         backup, make a file `vouched` in its folder and restart it. If no five nodes can be started, \
                         also make `few-nodes`"
                    );
                } else if latest.finalized_view() == 0 && !founding {
                    tracing::error!(
                        "neither this validator nor those that answer have the ledger, and it will not start another. \
                         Check that each has its data folder, and start any that are down"
                    );
                } else {
                    tracing::error!(
                        "the ledger is stalled, and this validator cannot be sure which votes it has cast. Start any \
                         that are down. If a third or more have lost their disks, all must restart with `recover = true`"
                    );
                }
            }
        }
    }

    pub async fn answer_forever(mut self) {
        loop {
            self.hear().await;
        }
    }

    /// Answers questions until something else comes.
    async fn hear(&mut self) -> Option<(Participant, Testimony)> {
        loop {
            // The channel closes only as the network stops, which ends the caller too.
            let Ok((key, message)) = self.channel.1.recv().await else { return std::future::pending().await };
            let peer = self.scheme.participants().index(&key)?;
            if !message.is_empty() {
                return Some((peer, Testimony::decode(message, self.scheme.participants().len())?));
            }
            self.channel.0.send(Recipients::One(key), self.witness.testify(Some(peer)).encode(), true);
        }
    }

    /// A hostile peer can hold things back, but cannot make up a view or a vote.
    fn is_signed(&self, context: &mut impl Runtime, testimony: &Testimony) -> bool {
        let scheme = &self.scheme;
        testimony.finalization.as_ref().is_none_or(|finalization| finalization.verify(context, scheme, &Sequential))
            && testimony.certificate.as_ref().is_none_or(|certificate| certificate.verify(context, scheme, &Sequential))
            && testimony.vote.as_ref().is_none_or(|vote| {
                Some(signer(vote)) == scheme.me().map(|me| me.index())
                    && match vote {
                        Vote::Notarize(vote) => vote.verify(context, scheme, &Sequential),
                        Vote::Nullify(vote) => vote.verify::<_, Hash>(context, scheme, &Sequential),
                        Vote::Finalize(vote) => vote.verify(context, scheme, &Sequential),
                    }
            })
    }
}

fn holds(journal: &[Artifact<Scheme, Hash>], vote: &Vote<Scheme, Hash>) -> bool {
    journal.iter().any(|artifact| match (artifact, vote) {
        (Artifact::Notarize(kept), Vote::Notarize(cast)) => kept == cast,
        (Artifact::Nullify(kept), Vote::Nullify(cast)) => kept == cast,
        (Artifact::Finalize(kept), Vote::Finalize(cast)) => kept == cast,
        _ => false,
    })
}
