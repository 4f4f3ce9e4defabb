//! Finding and judging the evidence that takes computation: a replay of a making, or a look into a commitment. The other
//! kinds are in the ledger's recorded run.
//!
//! Each rule is asked about a liar and about an honest node, as a validator that judged otherwise could take an honest bond.

use std::sync::{Arc, mpsc};

use qm_mpc::local::{Dealer, Envelope};
use qm_mpc::{Crew, JobId, Kind, Link, Message, Part, Payload, Purpose, VoidTape, hash_bytes};
use qm_primitives::{Digest, FULL_CREW, NodeId};
use qm_proof::{Prover, Setting, replay_tape};
use qm_protocol::{Evidence, Venue};

use crate::Answers;

pub(crate) const NAME: &str = "evidence";
const JOB: JobId = JobId(1);
/// An announcement with more bytes than this is of columns.
const LONGEST_ROOTS: usize = 8 * size_of::<Digest>();

/// Some evidence, and whether it convicts.
type Verdict = (Evidence, bool);

/// Five makers, of whom the last lies. A clone shares the keys.
#[derive(Clone)]
struct Makers {
    venue: Arc<Venue>,
    dealer: Arc<Dealer>,
    crew: Crew,
    liar: NodeId,
}

pub(crate) fn answer(venue: &Arc<Venue>, answers: &mut Answers) {
    verdicts(venue).iter().for_each(|verdicts| answers.add(NAME, verdicts));
}

fn verdicts(venue: &Arc<Venue>) -> Option<Vec<Verdict>> {
    let makers = Makers {
        venue: venue.clone(),
        dealer: Arc::new(Dealer::new(0, venue.matching.parties())),
        crew: Crew::whole(NodeId::all().take(FULL_CREW).collect()),
        liar: NodeId::new(FULL_CREW - 1)?,
    };
    Some([makers.judge_a_tape()?, makers.judge_commitments()?].concat())
}

impl Makers {
    fn setting(&self) -> Setting<'_> {
        Setting { venue: self.dealer.committee.venue, params: self.venue.genesis.proof, circuit: self.venue.circuit() }
    }

    fn sign_lie(&self, part: &mut Part) {
        part.sign_again(&self.dealer.committee.venue, &self.dealer.identities[self.liar.index()]);
    }

    /// The lie is in the last round of products, so the replay must find all before it true.
    fn judge_a_tape(&self) -> Option<Vec<Verdict>> {
        let Self { venue, dealer, crew, liar } = self;
        let mut network = dealer.start(JOB, *crew, |link| self.clone().make_tape(link));
        network.settle();
        let mut record = network.sessions.values().next()?.record();
        let is_target = |part: &&mut Part| (part.header.body.author, part.header.body.kind) == (*liar, Kind::Products);
        let part = record.iter_mut().rfind(is_target)?;
        let truth = part.header.clone();
        part.header.body.hashes.fill(Digest::default());
        self.sign_lie(part);

        let void = VoidTape { crew: *crew, keys: dealer.keys.clone(), seeds: dealer.reveals(Purpose::Seed(JOB)) };
        let making = replay_tape(venue.genesis.proof, venue.circuit().clone());
        let found = void.find_liars(&dealer.committee, &record, &making).ok()?;
        let [qm_mpc::Evidence::WrongTape(guilty)] = &found[..] else { return None };
        let mut innocent = guilty.clone();
        innocent.accused = truth;
        let judge = |evidence: qm_mpc::Evidence| {
            let convicts = evidence.verify(&dealer.committee, &making).is_ok();
            (Evidence::Engine(Box::new(evidence)), convicts)
        };
        Some([guilty.clone(), innocent].map(qm_mpc::Evidence::WrongTape).map(judge).into())
    }

    async fn make_tape(self, mut link: Link) -> Result<(), qm_mpc::Fault> {
        let prss = self.dealer.node(link.me()).prss(JOB);
        let outcomes = self.dealer.outcome_shares(link.me(), self.venue.circuit(), JOB);
        let mut prover =
            Prover { setting: self.setting(), link: &mut link, prss: &prss, accuse: &drop, leaves: Vec::new() };
        prover.make_tape(outcomes).await.map(drop)
    }

    /// The false column is the last, so the search for a charge must find all the others true.
    fn judge_commitments(&self) -> Option<Vec<Verdict>> {
        let (params, committee) = (&self.venue.genesis.proof, &self.dealer.committee);
        let short_roots = self.lie_in_a_sheet(|bytes| _ = bytes.pop())?;
        let false_column = self.lie_in_a_sheet(|bytes| {
            if let Some(last) = bytes.iter_mut().skip(LONGEST_ROOTS).next_back() {
                *last ^= 1;
            }
        })?;
        let key = &self.dealer.identities[self.liar.index()];
        let pledge = |is_kept| qm_proof::Evidence::sample_pledge(params, &committee.venue, (self.liar, key), is_kept);
        let judge = |evidence: qm_proof::Evidence| {
            let convicts = evidence.verify(params, committee).is_ok();
            (Evidence::Proof(Box::new(evidence)), convicts)
        };
        Some([short_roots, false_column, pledge(false), pledge(true)].map(judge).into())
    }

    /// The first charge that is brought, if the liar changes its announcements like this.
    fn lie_in_a_sheet(&self, change: impl Fn(&mut Vec<u8>)) -> Option<qm_proof::Evidence> {
        let (accuse, accused) = mpsc::channel();
        let mut network = self.dealer.start(JOB, self.crew, |link| self.clone().make_sheet(link, accuse.clone()));
        network.settle_with(|mut envelope| {
            if let Envelope { from, message: Message::Part(_, part), .. } = &mut envelope
                && *from == self.liar
                && let Payload::Bytes(bytes) = &mut part.payload
            {
                change(Arc::make_mut(bytes));
                part.header.body.hashes = hash_bytes(bytes);
                self.sign_lie(part);
            }
            vec![envelope]
        });
        accused.try_recv().ok()
    }

    async fn make_sheet(self, mut link: Link, accuse: mpsc::Sender<qm_proof::Evidence>) -> Result<(), qm_mpc::Fault> {
        let (dealer, accuse) = (&self.dealer, |evidence| drop(accuse.send(evidence)));
        let prss = dealer.node(link.me()).prss(JOB);
        let pads = dealer.accounts[link.me().index()].pad_shares(self.venue.circuit(), 0, &dealer.everyone());
        let pads = pads.map_err(|_| qm_mpc::Fault::Unfit("an account has not been admitted"))?;
        let mut prover =
            Prover { setting: self.setting(), link: &mut link, prss: &prss, accuse: &accuse, leaves: Vec::new() };
        prover.make_sheet(0, &pads).await.map(drop)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use qm_ledger::Ledger;
    use qm_protocol::Transaction;

    use super::*;

    const KINDS: usize = 9;

    /// A new kind does not compile until it has a number here.
    fn kind(evidence: &Evidence) -> usize {
        match evidence {
            Evidence::TwoReceipts(_) => 0,
            Evidence::TwoClaims(..) => 1,
            Evidence::WrongResult(_) => 2,
            Evidence::Engine(evidence) => match **evidence {
                qm_mpc::Evidence::WrongShare(_) => 3,
                qm_mpc::Evidence::TwoHeaders(_) => 4,
                qm_mpc::Evidence::WrongTape(_) => 5,
            },
            Evidence::Proof(evidence) => match **evidence {
                qm_proof::Evidence::Response(_) => 6,
                qm_proof::Evidence::Opening(_) => 7,
                qm_proof::Evidence::Roots(_) => 8,
            },
        }
    }

    #[test]
    fn every_kind_of_evidence_convicts_here_or_in_the_recorded_run() {
        let run = crate::script::act();
        let venue = Arc::new(Venue::new(run.genesis).expect("it is sound"));
        let verdicts = verdicts(&venue).expect("every lie is found");
        let judged = Vec::from_iter(verdicts.iter().map(|(evidence, convicts)| (kind(evidence), *convicts)));
        assert_eq!(judged, [(5, true), (5, false), (8, true), (7, true), (6, true), (6, false)]);

        let (mut convicting, mut ledger) = (BTreeSet::from([5, 6, 7, 8]), Ledger::new(venue.clone()));
        for block in &run.blocks {
            for transaction in &block.transactions {
                if let (Transaction::Evidence(_, evidence), Some(true)) =
                    (transaction, crate::ledger::convicts(&ledger, transaction))
                {
                    convicting.insert(kind(evidence));
                }
            }
            ledger.apply(block);
        }
        assert_eq!(convicting, BTreeSet::from_iter(0..KINDS));
    }
}
