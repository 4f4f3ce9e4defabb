//! Making an epoch's 21 keys.
//!
//! Each node posts a key for this epoch's dealings to be encrypted to. Dealing starts when all have, or five have and
//! the rest have had their time. A node that posted none is dealt to under its operator's exchange key, so it finds its
//! keys when it comes back.
//!
//! For each pair, the holders take turns to deal. A turn ends if the dealer is slow, if too few accept, or at once on a
//! complaint, which anyone can check. A key is settled when three holders accept it, so one of them is honest, and the
//! others have accepted too or have had their time. Two holders, dead or hostile, can only delay that.
//!
//! A holder that was away may complain after the keys are made. They are in use by then, so that starts a new epoch.
//! A dealer that has been shown to cheat never deals again, so two nodes can cause no more than two such epochs.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use qm_mpc::{Complaint, Dealing, DealingPlace, PAIRS, Pair, Point, Scope};
use qm_primitives::{FULL_CREW, NODES, NodeId, NodeSet, SMALL_CREW, Time};

use crate::Rejection;
use crate::rejection::{Checked, early_if, obsolete_if, valid_if};

/// How far an epoch's keys have come. It is kept afterwards, for a node that has lost its disk.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ceremony {
    /// What each node's parts are encrypted to. It no longer changes once dealing has started.
    pub exchange: [Point; NODES],
    /// The nodes that have posted a key for this epoch.
    pub posted: NodeSet,
    /// By [`Pair::index`]. Empty until dealing starts.
    pub pairs: Vec<PairKey>,
    five_posted: Option<Time>,
    /// Those that have been shown to deal wrongly, in this epoch or an earlier one. They get no further turn.
    pub(crate) barred: NodeSet,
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
    /// When the turn began, or the dealing came.
    since: Time,
}

impl Ceremony {
    pub(crate) fn new(exchange: [Point; NODES]) -> Self {
        Self { exchange, posted: NodeSet::EMPTY, pairs: Vec::new(), five_posted: None, barred: NodeSet::EMPTY }
    }

    /// Where the current dealing for `pair` is bound to, once dealing has started.
    pub fn place(&self, scope: Scope, pair: Pair) -> Option<DealingPlace> {
        Some(DealingPlace { scope, pair, dealer: self.pairs.get(pair.index())?.dealer })
    }

    pub(crate) fn check_epoch_key(&self, node: NodeId, key: &Point) -> Checked {
        obsolete_if(self.posted.contains(node), "the node has posted its key for this epoch")?;
        obsolete_if(!self.pairs.is_empty(), "dealing has started")?;
        valid_if(key.is_usable(), "the epoch key is not a point")
    }

    pub(crate) fn record_epoch_key(&mut self, node: NodeId, key: Point) {
        self.exchange[node.index()] = key;
        self.posted.insert(node);
    }

    fn turn(&self, node: NodeId, pair: Pair) -> Checked<&PairKey> {
        valid_if(pair.holders().contains(node), "the node does not hold that pair's key")?;
        self.pairs.get(pair.index()).ok_or(Rejection::Early("dealing has not started"))
    }

    pub(crate) fn check_deal(&self, scope: Scope, node: NodeId, pair: Pair, dealing: &Dealing) -> Checked {
        let turn = self.turn(node, pair)?;
        obsolete_if(turn.dealer != node || turn.dealing.is_some(), "it is not this node's turn to deal")?;
        dealing.verify(&DealingPlace { scope, pair, dealer: node }).map_err(Rejection::invalid)?;
        let mut others = self.pairs.iter().filter_map(|other| other.dealing.as_ref());
        valid_if(others.all(|other| other.key != dealing.key), "another pair has that key")
    }

    pub(crate) fn record_deal(&mut self, pair: Pair, dealing: &Dealing, now: Time) {
        let turn = &mut self.pairs[pair.index()];
        (turn.dealing, turn.accepted, turn.since) = (Some(dealing.clone()), turn.dealer.into(), now);
    }

    pub(crate) fn check_accept(&self, node: NodeId, pair: Pair, key: &Point) -> Checked {
        let turn = self.turn(node, pair)?;
        early_if(turn.dealing.is_none(), "nothing has been dealt for that pair")?;
        obsolete_if(turn.dealing.as_ref().is_some_and(|it| it.key != *key), "that dealing has been replaced")?;
        obsolete_if(turn.accepted.contains(node), "the node has accepted that dealing")
    }

    pub(crate) fn record_accept(&mut self, node: NodeId, pair: Pair) {
        self.pairs[pair.index()].accepted.insert(node);
    }

    pub(crate) fn check_complaint(&self, scope: Scope, node: NodeId, pair: Pair, complaint: &Complaint) -> Checked {
        let turn = self.turn(node, pair)?;
        let dealing = turn.dealing.as_ref().ok_or(Rejection::Obsolete("that dealing has been replaced"))?;
        let place = DealingPlace { scope, pair, dealer: turn.dealer };
        complaint.verify(&place, dealing, node, &self.exchange[node.index()]).map_err(Rejection::invalid)
    }

    pub(crate) fn record_complaint(&mut self, pair: Pair, now: Time) {
        let turn = &mut self.pairs[pair.index()];
        self.barred.insert(turn.dealer);
        turn.pass(pair, self.posted - self.barred, now);
    }

    /// The dealing stays, as the other holders may need to find their keys in it again.
    pub(crate) fn record_late_complaint(&mut self, pair: Pair) {
        self.barred.insert(self.pairs[pair.index()].dealer);
    }

    /// Moves on where time has run out, and gives the public keys once all are settled.
    pub(crate) fn advance(&mut self, members: NodeSet, now: Time, patience: Duration) -> Option<[Point; PAIRS]> {
        let posted = self.posted & members;
        if self.pairs.is_empty() && posted.len() >= FULL_CREW {
            let five_posted = *self.five_posted.get_or_insert(now);
            if posted == members || now.since(five_posted) >= patience {
                self.pairs = Pair::all().filter_map(|pair| PairKey::first(pair, posted - self.barred, now)).collect();
            }
        }
        let mut settled = Vec::new();
        for (pair, turn) in Pair::all().zip(&mut self.pairs) {
            let timed_out = now.since(turn.since) >= patience;
            if turn.accepted.len() >= SMALL_CREW && (timed_out || turn.accepted.covers(pair.holders() & posted)) {
                settled.extend(turn.dealing.as_ref().map(|dealing| dealing.key));
            } else if timed_out {
                turn.pass(pair, self.posted - self.barred, now);
            }
        }
        settled.try_into().ok()
    }
}

impl PairKey {
    /// Any five nodes include three of a pair's holders, and at most two are barred.
    fn first(pair: Pair, dealers: NodeSet, now: Time) -> Option<Self> {
        let dealer = (pair.holders() & dealers).iter().cycle().nth(pair.index()).or(pair.holders().iter().next())?;
        Some(Self { dealer, dealing: None, accepted: NodeSet::EMPTY, since: now })
    }

    fn pass(&mut self, pair: Pair, dealers: NodeSet, now: Time) {
        let eligible = pair.holders() & dealers;
        let next = eligible.iter().find(|&node| node > self.dealer).or(eligible.iter().next());
        (self.dealer, self.dealing, self.accepted, self.since) =
            (next.unwrap_or(self.dealer), None, NodeSet::EMPTY, now);
    }
}
