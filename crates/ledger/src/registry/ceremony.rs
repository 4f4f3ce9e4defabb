//! Making an epoch's 21 keys.
//!
//! 1. Each node posts a fresh key, for this epoch's dealings to be encrypted to. No dealing is ever under any other
//!    key, so a node that is ejected, or whose notice is held back, is simply dealt nothing. Dealing starts when all
//!    have posted, or five have and the rest have had their time.
//! 2. For each pair, the holders take turns to deal. A dealing must have a part for each that had posted when the turn
//!    began. A turn ends if the dealer is slow, if too few accept, or at once on a complaint, which anyone can check.
//!    A key is settled when three holders accept it, so one of them is honest,
//!    and the other recipients have accepted too or have had their time.
//! 3. A holder that was left out or cheated asks the other holders for what it lacks, as it would after losing its disk.
//!    In case it is down, they also leave that on the ledger, under its spare key (`spares.rs`).
//!    Each node says that it is **ready** once it has its 15 keys, and has agreed keys with every account. The ceremony
//!    is complete when five are, so that three honest nodes hold all 21, and the rest are too or have had their time.
//!
//! Two nodes, dead or hostile, can only delay this. If a third loses its disk meanwhile, too few may be left to accept
//! a key, or to hand it on. So the ledger gives up a ceremony that takes far too long, and starts another.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use qm_mpc::{Complaint, Dealing, DealingPlace, PAIRS, Pair, Point, Scope};
use qm_primitives::{Digest, FULL_CREW, NODES, NodeId, NodeSet, SMALL_CREW, Time};
use qm_protocol::estate;

use crate::Rejection;
use crate::rejection::{Checked, early_if, obsolete_if, valid_if};

/// How far an epoch's keys have come. It is kept while they are in use, for a node that restarts.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ceremony {
    /// The key that each node has posted for this epoch.
    pub exchange: [Option<Point>; NODES],
    /// By [`Pair::index`]. Empty until dealing starts.
    pub pairs: Vec<PairKey>,
    /// The nodes that have said that they are ready.
    pub ready: NodeSet,
    /// Whether enough are ready for the epoch's preprocessing to start.
    pub is_complete: bool,
    five_posted: Option<Time>,
    five_ready: Option<Time>,
    /// Those that have been shown to deal wrongly. They get no further turn.
    barred: NodeSet,
}

/// The current try at one pair's key.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PairKey {
    /// The holder whose turn it is.
    pub dealer: NodeId,
    /// What it has dealt.
    pub dealing: Option<Dealing>,
    /// The holders that have accepted the dealing, the dealer included.
    pub accepted: NodeSet,
    /// The nodes that had posted when the turn began. The dealer has seen their keys.
    known: NodeSet,
    /// When the turn began, or the dealing came.
    since: Time,
}

impl Ceremony {
    /// A predecessor's, which is over. Nobody is ever ready to make preprocessing under its keys.
    pub(super) fn inherited(keys: &estate::Keys) -> Self {
        let settled = |(dealer, dealing): &(NodeId, Option<Dealing>)| {
            let (accepted, known, since) = Default::default();
            PairKey { dealer: *dealer, dealing: dealing.clone(), accepted, known, since }
        };
        Self { exchange: keys.exchange, pairs: keys.dealings.iter().map(settled).collect(), ..Self::default() }
    }

    /// The nodes that have posted a key for this epoch.
    pub fn posted(&self) -> NodeSet {
        NodeId::all().filter(|node| self.exchange[node.index()].is_some()).collect()
    }

    /// The nodes that have accepted the dealing of every key that they hold.
    pub(super) fn fully_dealt(&self) -> NodeSet {
        Pair::all().zip(&self.pairs).fold(self.posted(), |dealt, (pair, turn)| dealt - (pair.holders() - turn.accepted))
    }

    /// Where the current dealing for `pair` is bound to, once dealing has started.
    pub fn place(&self, scope: Scope, pair: Pair) -> Option<DealingPlace> {
        Some(DealingPlace { scope, pair, dealer: self.pairs.get(pair.index())?.dealer })
    }

    /// A key may come after dealing has started, or two corrupt nodes among the first five could stop it for good.
    pub(super) fn check_epoch_key(&self, node: NodeId, key: &Point) -> Checked {
        obsolete_if(self.posted().contains(node), "the node has posted its key for this epoch")?;
        valid_if(key.is_usable(), "the epoch key is not a point")
    }

    fn turn(&self, node: NodeId, pair: Pair) -> Checked<&PairKey> {
        valid_if(pair.holders().contains(node), "the node does not hold that pair's key")?;
        self.pairs.get(pair.index()).ok_or(Rejection::Early("dealing has not started"))
    }

    /// Two pairs may have the same key. A dealer proves that it knows its own, so it can copy only what it could give away
    /// anyhow. Were a copy refused, it could get in first with an honest dealer's key, and shut that one out.
    pub(super) fn check_deal(&self, place: &DealingPlace, dealing: &Dealing, members: NodeSet) -> Checked {
        let turn = self.turn(place.dealer, place.pair)?;
        obsolete_if(turn.dealer != place.dealer || turn.dealing.is_some(), "it is not this node's turn to deal")?;
        dealing.verify(place).map_err(Rejection::invalid)?;
        let recipients = dealing.recipients(place.pair);
        valid_if(self.posted().covers(recipients), "it deals to a node that has posted no key")?;
        obsolete_if(!members.covers(recipients), "it deals to a node that has been ejected")?;
        // An honest dealer's may be from an earlier turn of its own.
        obsolete_if(!recipients.covers(turn.known & members & place.pair.holders()), "it leaves out a holder")
    }

    pub(super) fn record_deal(&mut self, pair: Pair, dealing: &Dealing, now: Time) {
        let turn = &mut self.pairs[pair.index()];
        (turn.dealing, turn.accepted, turn.since) = (Some(dealing.clone()), turn.dealer.into(), now);
    }

    pub(super) fn check_accept(&self, node: NodeId, pair: Pair, dealing: &Digest) -> Checked {
        let turn = self.turn(node, pair)?;
        early_if(turn.dealing.is_none(), "nothing has been dealt for that pair")?;
        obsolete_if(turn.dealing.as_ref().is_some_and(|it| it.digest() != *dealing), "that dealing has been replaced")?;
        obsolete_if(turn.accepted.contains(node), "the node has accepted that dealing")
    }

    pub(super) fn check_complaint(&self, scope: Scope, node: NodeId, pair: Pair, complaint: &Complaint) -> Checked {
        let turn = self.turn(node, pair)?;
        let dealing = turn.dealing.as_ref().ok_or(Rejection::Obsolete("that dealing has been replaced"))?;
        let key = self.exchange[node.index()].ok_or_else(|| Rejection::invalid("the node has posted no key"))?;
        complaint
            .verify(&DealingPlace { scope, pair, dealer: turn.dealer }, dealing, node, &key)
            .map_err(Rejection::invalid)
    }

    pub(super) fn record_complaint(&mut self, pair: Pair, members: NodeSet, now: Time) {
        self.barred.insert(self.pairs[pair.index()].dealer);
        let posted = self.posted() & members;
        self.pairs[pair.index()].pass(pair, posted, self.barred, now);
    }

    /// Moves the dealing on where time has run out, and gives the public keys once all are settled.
    pub(super) fn advance_dealing(
        &mut self,
        members: NodeSet,
        now: Time,
        patience: Duration,
    ) -> Option<[Point; PAIRS]> {
        let posted = self.posted() & members;
        if self.pairs.is_empty() && are_enough(posted, members, &mut self.five_posted, now, patience) {
            self.pairs = Pair::all().map(|pair| PairKey::first(pair, posted, now)).collect();
        }
        let mut settled = Vec::new();
        for (pair, turn) in Pair::all().zip(&mut self.pairs) {
            let timed_out = now.since(turn.since) >= patience;
            let recipients = turn.dealing.as_ref().map_or(NodeSet::EMPTY, |dealing| dealing.recipients(pair));
            if turn.accepted.len() >= SMALL_CREW && (timed_out || turn.accepted.covers(recipients & members)) {
                settled.extend(turn.dealing.as_ref().map(|dealing| dealing.key));
            } else if timed_out {
                turn.pass(pair, posted, self.barred, now);
            }
        }
        settled.try_into().ok()
    }

    /// Whether five nodes posted their keys this long ago, and it is still not complete.
    pub(super) fn is_stuck(&self, now: Time, patience: Duration) -> bool {
        !self.is_complete && self.five_posted.is_some_and(|since| now.since(since) >= patience)
    }

    /// A node that posted no key is not waited for a second time.
    pub(super) fn advance_readiness(&mut self, members: NodeSet, now: Time, patience: Duration) {
        let awaited = self.posted() & members;
        self.is_complete |= are_enough(self.ready & members, awaited, &mut self.five_ready, now, patience);
    }
}

/// Whether five nodes have `answered`, and the rest of the `awaited` have too or have had their time.
fn are_enough(
    answered: NodeSet,
    awaited: NodeSet,
    five_since: &mut Option<Time>,
    now: Time,
    patience: Duration,
) -> bool {
    answered.len() >= FULL_CREW && (now.since(*five_since.get_or_insert(now)) >= patience || answered.covers(awaited))
}

impl PairKey {
    fn first(pair: Pair, posted: NodeSet, now: Time) -> Self {
        let dealer = (pair.holders() & posted).iter().cycle().nth(pair.index());
        let dealer = dealer.expect("any five nodes include three of a pair's holders");
        Self { dealer, dealing: None, accepted: NodeSet::EMPTY, known: posted, since: now }
    }

    fn pass(&mut self, pair: Pair, posted: NodeSet, barred: NodeSet, now: Time) {
        let eligible = pair.holders() & (posted - barred);
        let next = eligible.iter().find(|&node| node > self.dealer).or(eligible.iter().next());
        (self.dealer, self.dealing, self.accepted, self.known, self.since) =
            (next.unwrap_or(self.dealer), None, NodeSet::EMPTY, posted, now);
    }
}
