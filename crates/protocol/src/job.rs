//! Joint work. The ledger opens every job and never uses a [`JobId`] twice, so it remembers for a node that forgot.

use borsh::{BorshDeserialize, BorshSerialize};
use qm_market::{Account, Slot};
use qm_mpc::{Crew, JobId};
use qm_primitives::{Digest, NodeSet, Time};
use qm_proof::{Roots, SlotCommitments};

use crate::Epoch;

/// One try at one task, by one crew.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Job {
    /// Its name. A tape or sheet is named by the job that made it.
    pub id: JobId,
    /// The committee whose keys it uses.
    pub epoch: Epoch,
    /// What is to be done.
    pub task: Task,
    /// Who does it.
    pub crew: Crew,
    /// The slot that its traffic is counted under.
    pub slot: Slot,
    /// The ledger's time when it was opened.
    pub opened: Time,
}

/// How many accounts had been admitted at some moment. Both numbers only grow, so the later roster is the greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Roster {
    /// Traders numbered below this.
    pub traders: u32,
    /// Makers numbered below this.
    pub makers: u16,
}

impl Roster {
    /// Whether `account` had been admitted.
    pub fn covers(self, account: Account) -> bool {
        match account {
            Account::Trader(trader) => trader.0 < self.traders,
            Account::Maker(maker) => maker.0 < self.makers,
        }
    }

    /// The accounts that are in both.
    pub fn common(self, other: Self) -> Self {
        Self { traders: self.traders.min(other.traders), makers: self.makers.min(other.makers) }
    }
}

/// What a job does.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Task {
    /// Make and prove one run's masks.
    MakeTape(Roster),
    /// Commit to one slot's pads.
    MakeSheet(Slot, Roster),
    /// Let nodes that missed the making of a tape or sheet commit to it.
    Join(JobId),
    /// Run a sealed slot on a tape that serves this attempt alone.
    Run(Slot),
    /// Open a finished run's words again, because the provers have lost them.
    Rerun(Slot),
    /// Prove a run.
    Prove(Slot),
    /// Find who spoilt a failed job, or finish a guarded one that had its permit.
    Inquire(JobId),
    /// Commit to pads that are no slot's yet, for the reserve.
    MakeSpare(Roster),
}

impl Task {
    /// The id of the job for this task that is opened after `serial` others. Its last bit says whether it commits to
    /// stock, so that evidence shows by itself which offence it proves.
    pub fn job_id(&self, serial: u64) -> JobId {
        JobId(4 * serial + u64::from(self.makes_sheet() || matches!(self, Self::MakeTape(_) | Self::Join(_))))
    }

    /// The id of the making of a **first tape**: one for the circuit that starts from a predecessor's state. Its last two
    /// bits are set, so that evidence, and a file's name, show by themselves which circuit they are about.
    pub fn first_tape_id(serial: u64) -> JobId {
        JobId(4 * serial + 3)
    }

    /// Whether a job of this venue makes a first tape.
    pub fn is_first_tape(job: JobId) -> bool {
        job.0 % 4 == 3
    }

    /// How many jobs were opened before this one.
    pub fn serial(job: JobId) -> u64 {
        job.0 / 4
    }

    /// Whether a job makes or joins a tape or sheet.
    pub fn commits_to_stock(job: JobId) -> bool {
        job.0 % 2 == 1
    }

    /// Whether it makes a slot's sheet, or a spare one.
    pub fn makes_sheet(&self) -> bool {
        matches!(self, Self::MakeSheet(..) | Self::MakeSpare(_))
    }

    /// The slot whose sheet this makes.
    pub fn sheet_slot(&self) -> Option<Slot> {
        if let Self::MakeSheet(slot, _) = self { Some(*slot) } else { None }
    }
}

/// What a member of a crew says that the job made. The ledger takes it once enough members say the same.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Product {
    /// A tape or sheet, made or joined.
    Stock {
        /// The hash of a tape's public words.
        words: Digest,
        /// Each maker's commitment.
        roots: Roots,
        /// The hash of the proof.
        proof: Digest,
    },
    /// A slot proof.
    Proof {
        /// The hash of the [`Claim`](crate::Claim) that it proves.
        claim: Digest,
        /// What links it to its neighbours, and to each party.
        commitments: SlotCommitments,
        /// The hash of the proof.
        proof: Digest,
    },
    /// A rerun or an inquiry has run its course.
    Nothing,
}

/// The hash that the ledger knows a proof by, and that it is fetched by.
pub fn proof_digest(proof: &[u8]) -> Digest {
    Digest::of("quillmark proof", proof)
}

/// The hash that a run's words are fetched by, given that of each round.
pub fn rounds_digest(rounds: &[Digest]) -> Digest {
    Digest::of("quillmark run words", rounds)
}

/// Why a member gave up on a job. It steers the choice of the next crew, and never costs anyone a bond.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Failure {
    /// It has spent its allowance of waiting, or another member has, and much of it on these. It works on.
    Stalled(NodeSet),
    /// One of these members sent something wrong. If it names none, a square was zero, by chance or by a lie.
    Spoilt(NodeSet),
    /// No peer could supply the words of the run that is to be proved.
    WordsLost,
    /// No other member's fault, such as a tape that no peer could supply.
    Unable,
}
