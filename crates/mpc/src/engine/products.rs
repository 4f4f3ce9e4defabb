//! Opening degree-4 shares. Each member opens one slice for the others, so it sends under two words for each word.
//!
//! Five shares fix a word. So a sixth and a seventh member are a slice's **witnesses**, and send none of theirs: its opener
//! works out what they must be, and checks that against their headers. If both differ, it asks for them, to find the liar.
//!
//! The opener then tells its words to an [`Audience`]. Those outside it get only the header, so every slice's hashes are in
//! every member's transcript before anything follows from the words.
//!
//! With exactly five members a wrong share cannot be seen here, and a wrong slice never can. The tape proof catches
//! both, and the tape's seeds then show who sent it.

use std::ops::Range;

use p3_field::PrimeCharacteristicRing;
use qm_primitives::{Digest, FULL_CREW, NodeId, NodeSet, Word, Words};

use super::chase::Chase;
use super::exchange::Exchange;
use super::{CHUNK_WORDS, Fault, Kind, Part, Payload, Slice, Sliced, Want, hash_chunks, hash_of_chunks};
use crate::{interpolate, point};

/// Who is told a slice's words.
#[derive(Clone, Copy)]
pub(crate) enum Audience {
    All,
    /// The five members whose shares fixed it. So the nodes outside the crew are the first to be spared.
    Five,
}

/// How a list of words is shared out. One chunk or less is not divided: every member opens all of it.
#[derive(Clone, Copy)]
pub(super) struct Slices {
    members: NodeSet,
    len: usize,
}

impl Slices {
    pub fn new(members: NodeSet, len: usize) -> Self {
        Self { members, len }
    }

    pub fn is_undivided(self) -> bool {
        self.len <= CHUNK_WORDS
    }

    fn chunks(self, node: NodeId) -> Range<usize> {
        let (chunks, members) = (self.len.div_ceil(CHUNK_WORDS), self.members.len());
        let rank = self.members.iter().take_while(|&member| member != node).count();
        if self.is_undivided() { 0..chunks } else { chunks * rank / members..chunks * (rank + 1) / members }
    }

    pub fn words(self, node: NodeId) -> Range<usize> {
        let Range { start, end } = self.chunks(node);
        self.len.min(start * CHUNK_WORDS)..self.len.min(end * CHUNK_WORDS)
    }

    /// All but the five members from `opener` on, around the ring.
    fn witnesses(self, opener: NodeId) -> NodeSet {
        let ring = self.members.iter().chain(self.members.iter()).skip_while(|&node| node != opener);
        ring.take(self.members.len()).skip(FULL_CREW).filter(|_| !self.is_undivided()).collect()
    }

    /// The nodes that are not told the words of `opener`'s slice: none, or two.
    pub fn spared(self, opener: NodeId, audience: Audience) -> NodeSet {
        match audience {
            Audience::All => NodeSet::EMPTY,
            Audience::Five => NodeSet::ALL - (self.members - self.witnesses(opener)),
        }
    }
}

impl Exchange {
    /// What `to` is sent of this node's `shares` in a round.
    pub fn slice_for(&self, to: NodeId, round: u32, shares: &[Word]) -> Payload {
        let slices = Slices::new(self.setup.crew.members, shares.len());
        let is_needed = !slices.witnesses(to).contains(self.setup.me) || self.peers[to.index()].asked_for(round);
        Payload::Words(shares[if is_needed { slices.words(to) } else { 0..0 }].to_vec().into())
    }

    /// Enters the round in which this node tells the `words` of its slice to all but the `spared`.
    pub fn post_slice(&mut self, words: Vec<Word>, spared: NodeSet) -> Result<(), Fault> {
        self.rounds.entry(self.next_round).or_default().spared = spared;
        self.post(Kind::Slice, hash_chunks(&words), Payload::Words(words.into()))
    }

    /// Goes back into the round that gave these `parts`, to wait for the shares of its `witnesses` too.
    pub fn call_witnesses(&mut self, parts: Vec<Part>, witnesses: NodeSet) {
        let number = self.next_round - 1;
        let round = self.rounds.entry(number).or_default();
        for part in parts.into_iter().filter(|part| !witnesses.contains(part.header.body.author)) {
            let author = part.header.body.author;
            round.parts[author.index()] = Some(part);
        }
        (round.closed, self.chase) = (false, Some(Chase::new(number)));
        self.ask(witnesses, number, Want::Shares);
    }

    /// The job is spoilt whatever they say. So it ends when they would have to be asked again, and the liar is left to the seeds.
    pub fn try_hear_witnesses(&mut self) -> Option<Result<Vec<Part>, Fault>> {
        let is_late = self.retry_at().is_some_and(|at| at <= self.now);
        self.try_gather().or(is_late.then(|| Err(Fault::Spoilt(self.setup.others()))))
    }
}

/// Why a slice was not opened.
pub(super) enum Unopened {
    /// One of these sent something wrong.
    Suspects(NodeSet),
    /// Somebody did, and the shares of these witnesses would show who.
    Call(NodeSet),
}

/// A part's words, if there are `len` of them and they have these hashes. Otherwise its author.
fn checked<'a>(part: &'a Part, len: usize, hashes: Option<&[Digest]>) -> Result<&'a Words, NodeId> {
    let words = part.payload.words().filter(|words| words.len() == len && Some(&*hash_chunks(words)) == hashes);
    words.ok_or(part.header.body.author)
}

/// The hashes that a member signed for this node's slice.
fn signed(me: NodeId, slices: Slices, part: &Part) -> Option<&[Digest]> {
    let hashes = &part.header.body.hashes;
    hashes.get(slices.chunks(me)).filter(|_| hashes.len() == slices.len.div_ceil(CHUNK_WORDS))
}

/// The shares of this node's slice that some `parts` hold, or the author of one that does not.
fn shares<'a>(
    me: NodeId,
    slices: Slices,
    parts: impl IntoIterator<Item = &'a Part>,
) -> Result<Vec<(NodeId, &'a [Word])>, NodeId> {
    let share = |part: &'a Part| match (part.header.body.author, part.payload.words()) {
        (author, Some(own)) if author == me => Ok((me, &own[slices.words(me)])),
        (author, _) => Ok((author, &**checked(part, slices.words(me).len(), signed(me, slices, part))?)),
    };
    parts.into_iter().map(share).collect()
}

/// Opens this node's slice.
pub(super) fn open_slice(me: NodeId, slices: Slices, parts: &[Part]) -> Result<Vec<Word>, Unopened> {
    let (witnesses, author) = (slices.witnesses(me), |part: &Part| part.header.body.author);
    let (silent, heard): (Vec<_>, Vec<_>) = parts.iter().partition(|part| witnesses.contains(author(part)));
    let shares = shares(me, slices, heard).map_err(|liar| Unopened::Suspects(liar.into()))?;
    if !has_degree_four(&shares) {
        return Err(Unopened::Suspects(suspects(me, slices, parts)));
    }
    let at = |x: Word| interpolate(&shares[..FULL_CREW], x);
    let differs = |part: &&Part| Some(&*hash_chunks(&at(point(author(part))))) != signed(me, slices, part);
    let differing: NodeSet = silent.into_iter().filter(differs).map(author).collect();
    match differing.len() {
        0 => Ok(at(Word::ZERO)),
        // A wrong share among the five would put the other witness out too.
        1 if differing != witnesses => Err(Unopened::Suspects(differing)),
        1 => Err(Unopened::Suspects(slices.members - me.into())),
        _ => Err(Unopened::Call(witnesses)),
    }
}

/// Who may have spoilt this node's slice, by all the members' shares of it.
pub(super) fn suspects(me: NodeId, slices: Slices, parts: &[Part]) -> NodeSet {
    let (shares, others) = match shares(me, slices, parts) {
        Ok(shares) => (shares, slices.members - me.into()),
        Err(liar) => return liar.into(),
    };
    let rest = |suspect| Vec::from_iter(shares.iter().copied().filter(|&(node, _)| node != suspect));
    let alone: NodeSet = others.iter().filter(|&suspect| has_degree_four(&rest(suspect))).collect();
    if alone.is_empty() { others } else { alone }
}

fn has_degree_four(shares: &[(NodeId, &[Word])]) -> bool {
    let (basis, rest) = shares.split_at(FULL_CREW);
    rest.iter().all(|&(node, words)| interpolate(basis, point(node)) == words)
}

/// The opened slices: the words of those that this node is told, and the hashes of the others.
pub(super) fn join(me: NodeId, slices: Slices, audience: Audience, parts: &[Part]) -> Result<Sliced, Fault> {
    let slice = |part: &Part| {
        let (opener, hashes) = (part.header.body.author, &part.header.body.hashes);
        let (spared, len) = (slices.spared(opener, audience), slices.words(opener).len());
        let words = match opener == me {
            true => part.payload.words(),
            false if spared.contains(me) => None,
            false => Some(checked(part, len, Some(hashes))?),
        };
        let slice = Slice { spared, len, hash: hash_of_chunks(hashes), words: words.cloned() };
        if hashes.len() == slices.chunks(opener).len() { Ok(slice) } else { Err(opener) }
    };
    let slices: Result<Vec<_>, NodeId> = parts.iter().map(slice).collect();
    let mut slices = slices.map_err(|liar| Fault::Spoilt(liar.into()))?;
    slices.retain(|slice| slice.len > 0);
    Ok(Sliced(slices))
}
