//! Deciding a round of degree-2 shares.
//!
//! Five headers that fit one polynomial show that it is the true one. So do four, if three members have gone on from
//! its words. One of those three is honest, so the words are right, and with two honest members' shares they fix the
//! polynomial. Without this, two liars could hold a member back whenever another is down, and then demand its header.

use std::collections::BTreeMap;

use qm_primitives::{Digest, FULL_CREW, NodeId, NodeSet, SMALL_CREW, Words};

use super::chase::Chase;
use super::exchange::{Exchange, Round, after_opening, after_state};
use super::folds::FOLDS_NEEDED;
use super::polynomial::{Basis, Polynomial};
use super::{Fault, Mode, Opening, Setup, Want};

impl Round {
    /// Those whose headers follow this node's transcript and fit `polynomial`.
    pub fn fitting(&self, polynomial: &Polynomial) -> NodeSet {
        self.in_step() & self.those(|part| polynomial.fits(&part.header.body))
    }

    /// The transcript that three members have signed for in this round, if there is one. An honest member has, then.
    fn attested(&self) -> Option<Digest> {
        let mut transcripts = self.parts.iter().flatten().map(|part| part.header.body.transcript);
        transcripts.find(|&it| self.those(|part| part.header.body.transcript == it).len() >= SMALL_CREW)
    }

    pub fn shares(&self, node: NodeId) -> Option<&Words> {
        self.parts[node.index()].as_ref()?.payload.words()
    }
}

/// Finds a polynomial that `is_vouched`. It tries this node's shares with those of each two of the `whole` members, and
/// then with the folds of each four of the `folded`.
fn search(
    setup: &Setup,
    round: &Round,
    chase: &mut Chase,
    (whole, folded): (NodeSet, NodeSet),
    is_vouched: impl Fn(&Polynomial) -> bool,
) -> Option<usize> {
    if let Some(found) = chase.tried.iter().position(&is_vouched) {
        return Some(found);
    }
    for suppliers in whole.subsets(2).chain(folded.subsets(FOLDS_NEEDED)) {
        if chase.tried.iter().any(|tried| tried.suppliers() == suppliers) {
            continue;
        }
        let sent_by = |node| if suppliers.len() == 2 { round.shares(node).cloned() } else { round.fold_of(node) };
        let peers = suppliers.iter().map(|node| Some((node, sent_by(node)?))).collect::<Option<_>>()?;
        let basis = Basis::new((setup.me, round.shares(setup.me)?.clone()), peers);
        let polynomial = Polynomial::new(basis, round.expected.as_ref()?, setup.authors() - setup.me.into());
        let found = is_vouched(&polynomial);
        chase.tried.push(polynomial);
        if found {
            return Some(chase.tried.len() - 1);
        }
    }
    None
}

impl Exchange {
    /// Gives the current round's words, if enough has come to use them.
    pub fn try_open(&mut self) -> Option<Result<Opening, Fault>> {
        let setup = self.setup.clone();
        let (members, whole) = (setup.crew.members, setup.crew.mode == Mode::Whole);
        let round = self.rounds.get(&self.chase.as_ref()?.round)?;
        if whole && let Some(fault) = self.broken_step(round) {
            return Some(Err(fault));
        }
        let len = round.shares(setup.me)?.len();
        let usable = round.those(|part| part.payload.words().is_some_and(|words| words.len() == len));
        self.wrong = self.wrong | (round.supplied() - usable);
        let (usable, heard) = ((usable & setup.others()) - self.wrong, round.in_step());
        if whole && heard != members {
            return None;
        }
        let folded =
            if setup.folds() { (round.folded(len) & heard & setup.others()) - self.wrong } else { NodeSet::EMPTY };

        let chase = self.chase.as_mut()?;
        let quorum = members.len().min(FULL_CREW);
        let next = self.rounds.get(&(chase.round + 1)).filter(|_| setup.place().1.mode == Mode::Vouched);
        let attested = next.and_then(Round::attested);
        let is_vouched = |polynomial: &Polynomial| {
            let is_attested = attested.is_some_and(|next| {
                let opened = after_opening(self.transcript, polynomial.digest);
                next == opened || self.state.as_ref().is_some_and(|&(state, _)| next == after_state(opened, state))
            });
            round.fitting(polynomial).len() + usize::from(is_attested) >= quorum
        };
        if let Some(found) = search(&setup, round, chase, (usable, folded), is_vouched) {
            let polynomial = chase.tried.swap_remove(found);
            return Some(self.settle(polynomial));
        }
        let is_hopeless = if members.len() > FULL_CREW { round.supplied() == members } else { !chase.tried.is_empty() };
        if whole && (is_hopeless || !self.wrong.is_empty()) {
            let unlike_header = chase.tried.iter().map(|tried| tried.suppliers() - round.fitting(tried));
            let known = unlike_header.fold(self.wrong, |all, more| all | more);
            return Some(Err(Fault::Spoilt(if known.is_empty() { setup.others() } else { known })));
        }
        if (heard - self.wrong).len() + usize::from(attested.is_some()) >= quorum {
            // Wrong folds are no reason to ask while others are still to come. None will from one that has fallen silent.
            let before = chase.round.checked_sub(1).and_then(|before| self.rounds.get(&before));
            let is_failing = if self.sources.is_empty() {
                heard.covers(before.map_or(members, |before| before.those(|_| true)))
            } else {
                chase.tried.iter().any(|tried| !tried.is_unfolded()) || !(self.sources & self.wrong).is_empty()
            };
            if is_failing {
                self.ask_all_for_shares();
            } else if !whole {
                chase.starved_since.get_or_insert(self.now);
            }
        }
        None
    }

    /// Ends the round on a polynomial that enough members fit.
    fn settle(&mut self, mut polynomial: Polynomial) -> Result<Opening, Fault> {
        let chase = self.chase.as_ref().ok_or(Fault::Stopped)?;
        let (number, whole) = (chase.round, self.setup.crew.mode == Mode::Whole);
        let waited = chase.starved_since.map_or_else(Default::default, |since| self.now.since(since + self.transit()));
        self.kept_waiting += waited;
        let needs_sources = chase.asked_all || !polynomial.is_unfolded();
        let round = self.rounds.entry(number).or_default();
        let (fitting, suppliers) = (round.fitting(&polynomial), polynomial.suppliers());
        let misfits = round.in_step() - fitting;
        // Shares that were passed over may be wrong under a right header, and would mislead every later round. What
        // counts is what was first tried, as its sender may since have put the right words in its place.
        let doubtful = BTreeMap::from_iter(chase.tried.iter().rev().flat_map(Polynomial::supplies));
        let wrong = doubtful.into_iter().filter(|(node, payload)| polynomial.belies(*node, payload));
        self.wrong = self.wrong | wrong.map(|(node, _)| node).collect();

        let are_checked = self.setup.place().1.mode == Mode::Whole;
        let witnesses = if are_checked { fitting } else { NodeSet::EMPTY };
        let headers = witnesses.iter().filter_map(|node| round.header(node).cloned()).collect();
        let (words, basis) = (std::mem::take(&mut polynomial.words), polynomial.basis.clone());
        let opening = Opening { words, digest: polynomial.digest, headers, basis };
        round.truth = Some(polynomial);
        self.close_round();
        self.judge(number);
        if whole {
            return if misfits.is_empty() { Ok(opening) } else { Err(Fault::Spoilt(misfits)) };
        }
        if needs_sources {
            self.choose_sources(suppliers, fitting, number + 1);
        }
        Ok(opening)
    }

    /// Makes up two sources that have been neither late nor wrong: if possible, members that have just supplied shares.
    fn choose_sources(&mut self, suppliers: NodeSet, fitting: NodeSet, from_round: u32) {
        let (others, avoided) = (self.setup.others(), self.slow | self.wrong);
        let mut sources = NodeSet::EMPTY;
        for choice in [self.sources - avoided, suppliers - avoided, fitting - avoided, suppliers] {
            sources = sources | ((choice & others) - sources).iter().take(2 - sources.len()).collect();
        }
        self.slow = self.slow - sources;
        self.ask(sources - self.sources, from_round, Want::Follow);
        self.sources = sources;
    }
}
