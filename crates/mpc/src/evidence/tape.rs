//! The wrong-tape rule.
//!
//! A degree-4 message cannot be checked against the other members' messages. But the seeds of a void tape unmask
//! nothing, and with them anyone can play all its makers. If the accused's header follows from the honest transcript
//! and is not the honest header, it lied. A node that was misled by an earlier lie follows another transcript, and is
//! safe.
//!
//! The transcript covers the keys, the crew and the announcements, so evidence that gives false ones convicts nobody.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use qm_primitives::{NodeId, Signed, SigningKey, Time};

use super::{Evidence, Unproven, need};
use crate::{Committee, Crew, Header, JobId, Kind, Link, Message, PairKeys, Part, Payload, Program, Prss};
use crate::{Purpose, Reveal, Revealed, Session, Setup};

/// Starts one maker's program, for a replay. It must stop before any message that depends on more than the seeds and
/// the announcements. What it announces is replaced with what was announced at the time.
pub type Making<'a> = &'a dyn Fn(Link, Prss) -> Program<()>;

/// A making that the ledger has voided, and its seeds.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct VoidTape {
    /// The makers.
    pub crew: Crew,
    /// The epoch's keys.
    pub keys: PairKeys,
    /// They give all 21 seeds between them.
    pub seeds: Vec<Reveal>,
}

/// A message in the making of a void tape, and all that it takes to work out what it should have been.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct WrongTape {
    /// The message.
    pub accused: Signed<Header>,
    /// The making.
    pub tape: VoidTape,
    /// What the makers announced before the message, round by round and member by member.
    pub announced: Vec<Vec<u8>>,
}

/// All the makers of a tape, behaving well.
struct Replay(Vec<(NodeId, Session<()>)>);

impl Replay {
    fn new(
        committee: &Committee,
        job: JobId,
        tape: &VoidTape,
        announced: &[Vec<u8>],
        making: Making,
    ) -> Result<Self, Unproven> {
        let seeds = Revealed::from_reveals(&tape.keys, Purpose::Seed(job), &tape.seeds).map_err(|_| Unproven::Seeds)?;
        let (committee, crew, key) = (Arc::new(committee.clone()), tape.crew, SigningKey::from_seed(&[0; 32]));
        let start = |(rank, me)| {
            let prss = Prss::from_seeds(me, &tape.keys, &seeds).ok_or(Unproven::Seeds)?;
            let setup = Setup::new(committee.clone(), me, key.clone(), &[0; 32], job, crew);
            let own = announced.iter().skip(rank).step_by(crew.members.len()).cloned().collect();
            Ok((me, Session::replay(setup, own, |link| making(link, prss))))
        };
        crew.members.iter().enumerate().map(start).collect::<Result<_, _>>().map(Self)
    }

    /// Plays one round, and gives its headers. There are none once the making is over.
    fn next_round(&mut self) -> Vec<Header> {
        let mut sent = Vec::new();
        for (from, session) in &mut self.0 {
            sent.extend(session.poll(Time::default()).into_iter().map(|(to, message)| (*from, to, message)));
        }
        let mut headers = Vec::new();
        for (from, to, message) in sent {
            if let Message::Part(_, part) = &message
                && headers.last() != Some(&part.header.body)
            {
                headers.push(part.header.body.clone());
            }
            if let Some((_, session)) = self.0.iter_mut().find(|(node, _)| *node == to) {
                session.receive(from, message);
            }
        }
        headers
    }
}

/// Whether `signed` should have been `honest`, and is not.
fn departs(signed: &Header, honest: &Header) -> bool {
    let follows_from_seeds = matches!(honest.kind, Kind::Shares | Kind::Products | Kind::Slice);
    follows_from_seeds && signed.is_alongside(honest) && signed.author == honest.author && signed != honest
}

impl WrongTape {
    pub(super) fn verify(&self, committee: &Committee, making: Making) -> Result<(), Unproven> {
        let accused = &self.accused.body;
        let mut replay = Replay::new(committee, accused.job, &self.tape, &self.announced, making)?;
        loop {
            let honest = replay.next_round();
            if honest.first().is_none_or(|header| header.round >= accused.round) {
                return need(honest.iter().any(|honest| departs(accused, honest)), Unproven::Innocent);
            }
        }
    }
}

impl VoidTape {
    /// Replays the making against a maker's [`Session::record`] of it, and accuses those who first departed from it.
    pub fn find_liars(
        &self,
        committee: &Committee,
        record: &[Part],
        making: Making,
    ) -> Result<Vec<Evidence>, Unproven> {
        let announced_before = |round: u32| -> Vec<Vec<u8>> {
            let earlier = record.iter().filter(|part| part.header.body.round < round);
            earlier
                .filter_map(|part| if let Payload::Bytes(bytes) = &part.payload { Some(bytes.to_vec()) } else { None })
                .collect()
        };
        let Some(last) = record.last().map(|part| &part.header.body) else { return Ok(Vec::new()) };
        let mut replay = Replay::new(committee, last.job, self, &announced_before(last.round), making)?;
        loop {
            let honest = replay.next_round();
            let lies = record.iter().filter(|part| honest.iter().any(|honest| departs(&part.header.body, honest)));
            let accuse = |Part { header, .. }: &Part| {
                let announced = announced_before(header.body.round);
                Evidence::WrongTape(Box::new(WrongTape { accused: header.clone(), tape: self.clone(), announced }))
            };
            let evidence: Vec<_> = lies.map(accuse).collect();
            if !evidence.is_empty() || honest.first().is_none_or(|header| header.round >= last.round) {
                return Ok(evidence);
            }
        }
    }
}
