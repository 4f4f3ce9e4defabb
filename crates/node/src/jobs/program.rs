//! What each job computes. These programs run in workers, and see nothing of the node but their plans.

use std::sync::Arc;
use std::sync::mpsc::Sender;

use qm_ledger::{Attempt, OpenJob, RunInputs, StockItem};
use qm_mpc::{Accounts, Fault, Inputs, JobId, Link, NodeKeys, RunWords, Shares, Tape, TapeShares, hash_words};
use qm_primitives::{Digest, Words};
use qm_proof::{Evidence, Holding, Leaves, ParentState, ProvedStock, Prover, SlotWitness};
use qm_protocol::{Claim, Job, Pad, Product, Roster, SlotResult, Venue, outcome_pages};

use super::kept::Keepsake;
use crate::keys::parties;
use crate::lottery::Drawn;
use crate::store::{Goods, Kind, Label};

const MISFIT: Fault = Fault::Unfit("the sealed slot does not fit the circuit");

/// All that a job starts from.
pub(super) enum Plan {
    MakeTape(Arc<Accounts>, Roster),
    MakeSheet(Arc<Accounts>, Roster, Pad),
    /// The keys are of the item's epoch, which may be earlier than the job's.
    Join(Box<StockItem>, Box<NodeKeys>, Joined),
    Run(Box<RunPlan>),
    Prove(Box<ProvePlan>),
}

impl Plan {
    /// The tape or sheet that `job` makes, joins, runs on or proves a run on.
    fn item(&self, job: JobId) -> JobId {
        match self {
            Self::MakeTape(..) | Self::MakeSheet(..) => job,
            Self::Join(item, ..) => item.id,
            Self::Run(plan) => plan.attempt.tape,
            Self::Prove(plan) => plan.attempt.tape,
        }
    }
}

pub(super) enum Joined {
    Tape(TapeShares),
    Sheet(Pad, Arc<Shares>),
}

pub(super) struct RunPlan {
    pub attempt: Arc<Attempt>,
    pub tape: Tape,
    pub pads: Arc<Shares>,
    pub parent: Parent,
    pub lottery: Drawn,
    /// For a rerun, what each round must open.
    pub rerun: Option<Vec<Digest>>,
}

pub(super) struct ProvePlan {
    pub work: OpenJob,
    pub attempt: Arc<Attempt>,
    pub claim: Digest,
    /// Of the attempt's epoch, which may be earlier than the job's.
    pub keys: NodeKeys,
    pub tape: TapeShares,
    pub pads: Arc<Shares>,
    pub parent: Parent,
    pub words: Arc<RunWords>,
    pub leaves: Vec<Leaves>,
}

/// The state that a run starts from.
pub(super) enum Parent {
    Opening,
    /// The run that will leave it is under way, so only its masks are known.
    Running(Arc<Shares>),
    /// The keys are those of the tape's own epoch.
    Run {
        words: Words,
        masks: Arc<Shares>,
        keys: Box<NodeKeys>,
        tape: JobId,
    },
}

/// What a job leaves.
pub(crate) struct Made {
    /// For the store. What is durable must be on disk before the node says anything.
    pub goods: Vec<(Label, Goods)>,
    pub report: Report,
    /// Of the tape or sheet that it made or joined.
    pub keepsake: Option<(JobId, Keepsake)>,
}

/// What a member has to say when it has finished.
pub(crate) enum Report {
    /// It has no signature yet.
    Vote(Box<SlotResult>),
    Done(Product),
}

/// What every program has.
pub(super) struct Bench {
    pub venue: Arc<Venue>,
    /// Of the job's epoch, or in an inquiry the failed job's.
    pub keys: NodeKeys,
    pub job: Job,
    pub accusations: Sender<Evidence>,
    /// Takes a run's words once, when they hold most of its state.
    pub midway: Sender<RunWords>,
}

impl Bench {
    pub async fn play(self, mut link: Link, plan: Plan) -> Result<Made, Fault> {
        // In an inquiry the link's job is the one that failed, so the randomness is that job's too.
        let job = link.job();
        let (prss, accuse) = (self.keys.prss(job), |evidence| drop(self.accusations.send(evidence)));
        let setting = self.venue.setting_of(plan.item(job));
        let circuit = setting.circuit;
        let mut prover = Prover { setting, link: &mut link, prss: &prss, accuse: &accuse, leaves: Vec::new() };
        let no_keys = |_| Fault::Unfit("keys have not been agreed with every account");
        match plan {
            Plan::MakeTape(accounts, roster) => {
                let outcomes = accounts.outcome_shares(circuit, job, &parties(&self.venue, roster)).map_err(no_keys)?;
                let (tape, proved) = prover.make_tape(outcomes.clone()).await?;
                let (words, outcomes) = (tape.shares().words().clone(), Some(Arc::new(outcomes)));
                let label = Label { kind: Kind::Tape, number: job.0, digest: tape.shares().digest() };
                let keepsake =
                    Keepsake { leaves: prover.leaves, outcomes, pads: None, tape: Some((label.digest, tape)) };
                let mut made = self.stock(label.digest, proved, (job, keepsake));
                made.goods.push((label, Goods::Tape(words)));
                Ok(made)
            }
            Plan::MakeSheet(accounts, roster, pad) => {
                let pads = accounts.pad_shares(circuit, pad.0, &parties(&self.venue, roster)).map_err(no_keys)?;
                let proved = prover.make_sheet(pad.0, &pads).await?;
                let keepsake = Keepsake { leaves: prover.leaves, pads: Some(Arc::new(pads)), ..Keepsake::default() };
                Ok(self.stock(Digest::default(), proved, (job, keepsake)))
            }
            Plan::Join(item, keys, joined) => {
                let making = keys.prss(item.id);
                let holding = match &joined {
                    Joined::Tape(shares) => Holding::Tape(shares, &making),
                    Joined::Sheet(pad, pads) => Holding::Sheet(pad.0, pads, &making),
                };
                let proved = prover.join(holding, &item.roots).await?;
                Ok(self.stock(item.words, proved, (item.id, Keepsake { leaves: prover.leaves, ..Keepsake::default() })))
            }
            Plan::Run(plan) => self.run(&mut link, *plan).await,
            Plan::Prove(plan) => self.prove(&mut prover, &plan).await,
        }
    }

    fn stock(&self, words: Digest, ProvedStock { roots, proof }: ProvedStock, keepsake: (JobId, Keepsake)) -> Made {
        let label = Label::of_proof(self.job.slot, &proof);
        let report = Report::Done(Product::Stock { words, roots, proof: label.digest });
        Made { goods: vec![(label, Goods::Proof(Arc::new(proof)))], report, keepsake: Some(keepsake) }
    }

    async fn run(&self, link: &mut Link, plan: RunPlan) -> Result<Made, Fault> {
        let RunPlan { attempt, tape, pads, parent, lottery, rerun } = plan;
        let RunInputs { packets, public } = attempt.inputs(&self.venue, lottery.digest).map_err(|_| MISFIT)?;
        let (state, state_masks) = match parent {
            Parent::Run { words, masks, .. } => (Some(words), masks),
            Parent::Running(masks) => (None, masks),
            Parent::Opening => {
                (Some(self.venue.opening_state().into()), Arc::new(Shares::zeros(self.venue.matching.state_len())))
            }
        };
        let (state, state_masks, rerun) = (state.as_deref(), &**state_masks, rerun.as_deref());
        let inputs = Inputs { state, state_masks, packets: &packets, pads: &pads, public: &public, rerun };
        let mut midway = rerun.is_none().then_some(&self.midway);
        let watch = |words: &RunWords| {
            let is_midway = |_: &mut _| 2 * words.state_so_far().map(<[_]>::len).sum::<usize>() > state_masks.len();
            midway.take_if(is_midway).into_iter().for_each(|midway| drop(midway.send(words.clone())));
        };
        let run = qm_mpc::run_watched(link, self.venue.circuit_of(attempt.tape), tape, inputs, watch).await?;

        let (state, outcomes) = (run.words.state(), run.words.outcomes());
        let (state_digest, outcomes_root) = rayon::join(|| hash_words(&state), || outcome_pages(&outcomes).root());
        let claim = Claim {
            epoch: attempt.epoch,
            slot: attempt.slot,
            attempt: attempt.job,
            parent: if attempt.follows.is_some() { run.parent } else { attempt.parent.digest },
            state: state_digest,
            outcomes: outcomes_root,
            lottery: lottery.digest,
            rounds: run.digests,
        };
        let words = (Label::of_words(attempt.tape, &claim), Goods::Words(Arc::new(run.words)));
        if rerun.is_some() {
            return Ok(Made { goods: vec![words], report: Report::Done(Product::Nothing), keepsake: None });
        }
        let state = (Label { kind: Kind::State, number: attempt.tape.0, digest: claim.state }, Goods::State(state));
        let vote = SlotResult { claim, signatures: Vec::new(), outcomes, lottery: lottery.reveals };
        Ok(Made { goods: vec![state, words], report: Report::Vote(Box::new(vote)), keepsake: None })
    }

    async fn prove(&self, prover: &mut Prover<'_>, plan: &ProvePlan) -> Result<Made, Fault> {
        let ProvePlan { work, attempt, claim, keys, tape, pads, parent, words, leaves } = plan;
        prover.leaves.clone_from(leaves);
        let inputs = work.proof_inputs(&self.venue).ok_or(MISFIT)?;
        let parent_prss;
        let parent = match parent {
            Parent::Run { words, masks, keys, tape } => {
                parent_prss = keys.prss(*tape);
                Some(ParentState { words, masks, prss: &parent_prss })
            }
            Parent::Opening => None,
            Parent::Running(_) => return Err(MISFIT),
        };
        let (tape_prss, sheet_prss) = (keys.prss(attempt.tape), keys.prss(attempt.sheet));
        let witness = SlotWitness { tape: (tape, &tape_prss), sheet: (pads, &sheet_prss), words, parent };
        let proved = prover.prove_slot(&inputs.statement(), witness).await?;
        let label = Label::of_proof(attempt.slot, &proved.proof);
        let product = Product::Proof { claim: *claim, commitments: proved.commitments, proof: label.digest };
        Ok(Made {
            goods: vec![(label, Goods::Proof(Arc::new(proved.proof)))],
            report: Report::Done(product),
            keepsake: None,
        })
    }
}
