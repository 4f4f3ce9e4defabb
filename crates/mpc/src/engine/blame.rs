//! Turning what a session has heard into evidence and demands.

use qm_primitives::{FULL_CREW, NodeId, NodeSet, Signed};

use super::exchange::Exchange;
use super::{Crew, Fault, Header, Kind, Mode, Part, Payload};
use crate::{Demand, Evidence, WrongShare};

/// Longer announcements are left out of a record, or a liar could make it too long to send.
const RECORDED_BYTES: usize = 1 << 19;

impl Exchange {
    /// Checks the signatures of `nodes` in a round, and gives those that are good. A header with a bad one is
    /// forgotten, so that it can be demanded.
    fn authenticate(&mut self, number: u32, nodes: NodeSet) -> NodeSet {
        let Some(round) = self.rounds.get(&number) else { return NodeSet::EMPTY };
        let is_good = |&node: &NodeId| round.header(node).is_some_and(|header| self.is_signed(header));
        let good = round.checked | (nodes - round.checked).iter().filter(is_good).collect();
        let round = self.rounds.entry(number).or_default();
        round.checked = good;
        (nodes - good).iter().for_each(|node| round.parts[node.index()] = None);
        good & nodes
    }

    fn convict(&mut self, evidence: Evidence) {
        let culprit = evidence.accused().body.author;
        self.wrong.insert(culprit);
        self.convicted.insert(culprit);
        self.evidence.push(evidence);
    }

    /// Takes a header that differs from the one held for its round and author, and says whether it is signed.
    pub fn file_conflict(&mut self, second: Signed<Header>) -> bool {
        let Header { round: number, author, .. } = second.body;
        if self.convicted.contains(author) || author == self.setup.me {
            return true;
        }
        if !self.is_signed(&second) {
            return false;
        }
        self.authenticate(number, author.into());
        let is_of_crew = |header| self.setup.committee.verify(header).is_ok();
        match self.rounds.get(&number).and_then(|round| round.header(author)) {
            // A seat's two operators may differ, and then the one that is held has still to be judged.
            Some(first) if self.setup.successors.is_some() && is_of_crew(first) != is_of_crew(&second) => {}
            Some(first) => self.convict(Evidence::TwoHeaders(Box::new([first.clone(), second]))),
            None => self.overhear(second),
        }
        true
    }

    /// Holds a round's headers against its polynomial, if that is known.
    pub fn judge(&mut self, number: u32) {
        let Some(round) = self.rounds.get_mut(&number) else { return };
        let Some(truth) = &round.truth else { return };
        let fitting = round.fitting(truth);
        let misfits = round.in_step() - fitting;
        self.wrong = self.wrong | misfits;
        if (fitting | self.convicted).covers(self.setup.authors()) {
            round.truth = None;
        }
        for accused in self.authenticate(number, misfits - self.convicted).iter() {
            let witnesses = self.authenticate(number, fitting);
            if let Some(wrong) = self.wrong_share(number, accused, witnesses) {
                self.convict(Evidence::WrongShare(Box::new(wrong)));
            }
        }
    }

    fn wrong_share(&self, number: u32, accused: NodeId, witnesses: NodeSet) -> Option<WrongShare> {
        let round = self.rounds.get(&number)?;
        let (truth, accused) = (round.truth.as_ref()?, round.header(accused)?.clone());
        let is_credible = |it: &&Signed<Header>| {
            !self.setup.departed.contains(it.body.author) || self.setup.committee.verify(it).is_err()
        };
        let witnesses =
            witnesses.iter().filter_map(|node| round.header(node)).filter(is_credible).take(FULL_CREW).cloned();
        let witnesses: [_; FULL_CREW] = Vec::from_iter(witnesses).try_into().ok()?;
        let chunk = truth.wrong_chunk(&accused.body);
        let shares = std::array::from_fn(|i| truth.chunk(witnesses[i].body.author, chunk));
        Some(WrongShare { accused, witnesses, chunk: chunk as u32, shares })
    }

    /// Why a program that is stopped has not finished. Five headers that fit no polynomial show a lie, but it takes a
    /// sixth node to show whose. So they are checked now, and go into the [record](Self::record) for an inquiry.
    pub fn fault_on_stopping(&mut self) -> Fault {
        let Some(chase) = self.chase.as_ref().filter(|chase| !chase.tried.is_empty()) else { return Fault::Stopped };
        let signers = self.authenticate(chase.round, self.rounds[&chase.round].in_step());
        if signers.len() >= FULL_CREW { Fault::Spoilt(signers - self.setup.me.into()) } else { Fault::Stopped }
    }

    /// Whether the current round has every member's shares, and no polynomial that enough of them fit.
    pub fn is_deadlocked(&self) -> bool {
        let Some(chase) = self.chase.as_ref().filter(|chase| !chase.tried.is_empty()) else { return false };
        let (Crew { members, mode }, round) = (self.setup.crew, &self.rounds[&chase.round]);
        mode == Mode::Vouched && (round.in_step() & round.supplied()).covers(members)
    }

    /// The checked headers of the rounds that were entered, from `first` on, with the announcements that came before
    /// any permit.
    pub fn record(&self, first: u32) -> Vec<Part> {
        let parts = self
            .rounds
            .range(first..self.next_round)
            .flat_map(|(_, round)| round.checked.iter().filter_map(|node| round.parts[node.index()].as_ref()));
        let copy = |Part { header, payload }: &Part| {
            let keep = matches!(payload, Payload::Bytes(bytes) if bytes.len() <= RECORDED_BYTES)
                && header.body.round < self.permitted_from;
            Part { header: header.clone(), payload: if keep { payload.clone() } else { Payload::None } }
        };
        parts.map(copy).collect()
    }

    pub fn demand(&mut self) -> Option<Demand> {
        if self.setup.inquiry.is_some() {
            return None;
        }
        (0..self.next_round).find_map(|number| self.demand_for(number))
    }

    fn demand_for(&mut self, number: u32) -> Option<Demand> {
        let (crew, round) = (self.setup.crew, self.rounds.get(&number)?);
        let accused = crew.members - round.in_step() - self.convicted;
        if accused.is_empty() {
            return None;
        }
        let (shown_in, witnesses) = match crew.mode {
            Mode::Vouched => {
                let sound = round.in_step() & round.those(|part| part.header.body.kind == Kind::Shares);
                (number, self.authenticate(number, sound).iter().take(FULL_CREW).collect())
            }
            Mode::Whole => (number.checked_sub(1)?, crew.members),
        };
        let shown = self.rounds.get(&shown_in)?;
        let demand =
            Demand { accused, headers: witnesses.iter().filter_map(|node| shown.header(node).cloned()).collect() };
        demand.verify(&self.setup.committee, crew).is_ok_and(|owed| owed.round == number).then_some(demand)
    }

    pub fn answer(&mut self, demand: &Demand) -> Option<Signed<Header>> {
        let setup = self.setup.clone();
        let owed = demand.verify(&setup.committee, setup.crew).ok().filter(|owed| owed.job == setup.job)?;
        demand.headers.iter().for_each(|header| self.overhear(header.clone()));
        let is_owed = |header: &Header| (header.round, header.transcript) == (owed.round, owed.transcript);
        let sent = self.rounds.get(&owed.round).and_then(|round| round.header(setup.me));
        match sent {
            Some(sent) => Some(sent.clone()).filter(|sent| is_owed(&sent.body)),
            // The demand shows that all were ready, even if this node never heard so, or has since given up.
            None => self.promised.clone().filter(is_owed).map(|header| setup.key.sign(&setup.committee.venue, header)),
        }
    }
}

#[cfg(test)]
mod tests {
    use qm_primitives::{Digest, SigningKey, Word, encode};

    use super::super::exchange::MAX_CHUNKS;
    use super::*;
    use crate::{CHUNK_WORDS, JobId};

    #[test]
    fn a_wrong_share_in_the_longest_round_is_shown_in_under_a_megabyte() {
        let (author, zero) = (NodeId::all().next().unwrap(), Digest::default());
        let hashes = vec![zero; MAX_CHUNKS];
        let header = Header { job: JobId(0), round: 0, author, transcript: zero, kind: Kind::Shares, hashes };
        let accused = SigningKey::from_seed(&[0; 32]).sign(&zero, header);
        let witnesses = std::array::from_fn(|_| accused.clone());
        let shares = std::array::from_fn(|_| vec![Word::default(); CHUNK_WORDS].into());
        assert!(encode(&WrongShare { accused, witnesses, chunk: 0, shares }).len() < 1_000_000);
    }
}
