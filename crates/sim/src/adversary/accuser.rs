//! Says that its victim has spoilt every job, which makes tapes void. With their seeds it then floods the validators
//! with false evidence of a wrong tape, each piece of which would take a replay to refute.
//!
//! It also says so of jobs that are long over, and sends seeds under their names, to get a used tape's seeds revealed.

use std::collections::BTreeMap;

use qm_mpc::{Crew, Header, JobId, Kind, Mode, Reveal, VoidTape, WrongTape};
use qm_primitives::{NodeId, NodeSet, SMALL_CREW, Signed};
use qm_protocol::{Evidence, Failure, Message, Peer, Says, Transaction};

use super::scene::submit;
use super::{Adversary, Scene, Sent};

/// How many of the earlier jobs it goes back to.
const OLD_JOBS: usize = 12;

pub struct Accuser {
    victim: NodeId,
    jobs: BTreeMap<JobId, Heard>,
    to_send: Vec<Sent>,
}

#[derive(Default)]
struct Heard {
    /// The victim's messages of degree 4.
    headers: Vec<Signed<Header>>,
    seeds: BTreeMap<Peer, Reveal>,
}

impl Accuser {
    pub fn new(victim: NodeId) -> Self {
        Self { victim, jobs: BTreeMap::new(), to_send: Vec::new() }
    }

    fn cry_spoilt(&mut self, scene: &Scene<'_>) {
        let cry = |&job| scene.notice(Says::Failed(job, Failure::Spoilt(self.victim.into())));
        self.to_send.extend(self.jobs.keys().rev().take(OLD_JOBS).filter_map(cry).map(submit));
    }

    fn hear_seeds(&mut self, scene: &Scene<'_>, from: Peer, job: JobId, reveal: &Reveal) -> Option<()> {
        let (committee, heard) = (scene.committee?, self.jobs.get_mut(&job)?);
        if heard.seeds.insert(from, reveal.clone()).is_some() || heard.seeds.len() < SMALL_CREW {
            return None;
        }
        let (crew, seeds) =
            (Crew { members: NodeSet::ALL, mode: Mode::Whole }, heard.seeds.values().cloned().collect());
        let tape = VoidTape { crew, keys: committee.keys.clone(), seeds };
        for accused in heard.headers.clone() {
            let wrong = WrongTape { accused, tape: tape.clone(), announced: Vec::new() };
            let evidence = Evidence::Engine(Box::new(qm_mpc::Evidence::WrongTape(Box::new(wrong))));
            self.to_send.extend(scene.notice(Says::Accuse(evidence.clone())).map(submit));
            self.to_send.push(submit(Transaction::Evidence(committee.epoch, evidence)));
        }
        let misnamed = |&old| (vec![from], Message::Seeds(old, reveal.clone()));
        self.to_send.extend(self.jobs.keys().rev().take(OLD_JOBS).map(misnamed));
        Some(())
    }
}

impl Adversary for Accuser {
    fn hear(&mut self, scene: &Scene<'_>, from: Peer, message: &Message) {
        match message {
            Message::Work(_, qm_mpc::Message::Part(job, part)) => {
                let is_new = !self.jobs.contains_key(job);
                let heard = self.jobs.entry(*job).or_default();
                if (part.header.body.author, part.header.body.kind) == (self.victim, Kind::Products) {
                    heard.headers.push(part.header.clone());
                }
                if is_new && scene.is_on() {
                    self.cry_spoilt(scene);
                }
            }
            Message::Seeds(job, reveal) if scene.is_on() => _ = self.hear_seeds(scene, from, *job, reveal),
            _ => {}
        }
    }

    fn rewrite(&mut self, _: &Scene<'_>, sent: &mut Vec<Sent>) {
        sent.append(&mut self.to_send);
    }
}
