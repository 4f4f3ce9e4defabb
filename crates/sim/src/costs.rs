//! What work would cost in a larger venue. The simulated market is tiny, so by itself it takes no time at all.
//!
//! This is a coarse model. It shows whether the rules let a venue keep up, and does not predict a wait. Arithmetic and
//! bytes are one cost, and fetches are not in it.

use std::time::Duration;

use qm_ledger::Ledger;
use qm_market::Slot;
use qm_primitives::{FULL_CREW, SMALL_CREW};
use qm_protocol::{Task, Urgency};

use crate::plan::SLOT_MS;
use crate::world::{Load, Weather, drag};

/// A job other than a run pays in its first rounds. Each has at least this many.
const PAYING_ROUNDS: u32 = 3;

/// The milliseconds that each kind of work takes, on a machine that has no other.
#[derive(Clone, Copy, Debug)]
pub struct Costs {
    /// A run.
    pub run_ms: u64,
    /// A triple's, if that takes longer. Its members send each other whole shares, over just two links.
    pub triple_run_ms: Option<u64>,
    /// One slot whose run takes another time.
    pub slow_run: Option<(Slot, u64)>,
    /// A slot proof.
    pub proof_ms: u64,
    /// Making a tape. Joining one takes half of it.
    pub tape_ms: u64,
    /// Making or joining a sheet.
    pub sheet_ms: u64,
    /// Expanding a tape. Its pads take a fifth of that again.
    pub expansion_ms: u64,
    /// Reading or writing a file.
    pub disk_ms: u64,
    /// Each of the three steps of consensus.
    pub hop_ms: u64,
}

impl Costs {
    /// About what 40,000 traders cost on eight cores, when a healthy run took 700 to 1,000 ms beside the other work.
    pub const FULL_SIZE: Self = Self {
        run_ms: 600,
        triple_run_ms: None,
        slow_run: None,
        proof_ms: 800,
        tape_ms: 1400,
        sheet_ms: 150,
        expansion_ms: 200,
        disk_ms: 25,
        hop_ms: 16,
    };

    /// What they cost in the main job of `docs/performance.md`. Background jobs are priced at their time on one thread.
    pub const MEASURED: Self =
        Self { run_ms: 235, proof_ms: 880, tape_ms: 545, sheet_ms: 60, expansion_ms: 140, hop_ms: 6, ..Self::MAIN_JOB };

    /// The same with less to spare, for tests of faults.
    pub const MAIN_JOB: Self = Self {
        run_ms: 200,
        triple_run_ms: None,
        slow_run: None,
        proof_ms: 820,
        tape_ms: 850,
        sheet_ms: 80,
        expansion_ms: 150,
        disk_ms: 6,
        hop_ms: 10,
    };

    /// 40,000 traders on separate machines, whose links are narrow. With hops of 10 ms a full crew's run then takes 500 ms, and
    /// a proof 1.7 s. A triple's run takes 360 ms of hops and about a fifth more than `triple_run_ms`.
    pub const fn on_narrow_links(triple_run_ms: u64) -> Self {
        Self { run_ms: 270, triple_run_ms: Some(triple_run_ms), proof_ms: 750, hop_ms: 20, ..Self::MEASURED }
    }

    fn run_by(&self, nodes: usize) -> u64 {
        self.triple_run_ms.filter(|_| nodes < FULL_CREW).unwrap_or(self.run_ms)
    }

    /// Machines whose runs take this long, and whose makings are cheap enough to keep up beside them.
    pub const fn with_runs_of(run_ms: u64) -> Self {
        Self { run_ms, tape_ms: 400, sheet_ms: 50, ..Self::FULL_SIZE }
    }

    /// The least mean time from one run to the next in which this many `nodes` can serve every slot of a second for good, under any
    /// scheduler. It counts no wasted work, and no lost or overtaken message.
    ///
    /// Beside its run each slot needs its share of a proof, and a tape and a sheet: made if five can, or else expanded.
    /// That keeps some workers busy, which slow the run and each other. In each round the run also waits for the fourth
    /// fastest peer. A triple's waits twice for the slower of two, and then for the ledger.
    pub fn least_run_ms(&self, nodes: usize, weather: Weather, rounds: usize) -> u64 {
        use Urgency::{Background, Now};
        let nth_of = |nth: usize, peers: usize| weather.delay_us + weather.jitter_us * nth as u64 / (peers as u64 + 1);
        let (making_ms, provers, wait_ms) = if nodes >= FULL_CREW {
            (self.tape_ms + self.sheet_ms, nodes, nth_of(FULL_CREW - 1, nodes - 1) * rounds as u64 / 1000)
        } else {
            (self.expansion_ms * 6 / 5, SMALL_CREW, 2 * nth_of(2, 2) * rounds as u64 / 1000 + 3 * self.hop_ms)
        };
        let work_ms = making_ms + self.proof_ms * SMALL_CREW as u64 / provers as u64;
        let (slots, by) = (|ms: u64| ms as f64 / SLOT_MS as f64, |of, on| f64::from(drag(of, on)) / 100.0);
        let run = |workers: f64| slots(self.run_by(nodes)) * (1.0 + by(Background, Now) * workers);
        let workers = (0..100).fold(0.0, |workers: f64, _| {
            let others = by(Background, Background) * (workers - 1.0).max(0.0);
            slots(work_ms) * (1.0 + others + by(Now, Background) * run(workers).min(1.0))
        });
        (run(workers) * SLOT_MS as f64) as u64 + wait_ms
    }

    /// Prices the chores, and the jobs that are open.
    pub(crate) fn price(&self, ledger: &Ledger, load: &mut Load) {
        let ms = Duration::from_millis;
        load.chores =
            vec![("tape", ms(self.expansion_ms)), ("pads", ms(self.expansion_ms / 5)), ("disk", ms(self.disk_ms))];
        let run_rounds = ledger.venue().circuit().rounds as u32;
        let booked = ledger.booking().map(|booking| booking.attempt.as_job());
        for job in ledger.jobs().map(|work| &work.job).chain(&booked) {
            let is_sheet = |item| ledger.stock_item(item).is_some_and(|item| item.is_sheet());
            let (cost_ms, rounds) = match job.task {
                Task::Run(slot) => {
                    let slow = self.slow_run.filter(|it| it.0 == slot);
                    (slow.map_or(self.run_by(job.crew.members.len()), |it| it.1), run_rounds)
                }
                Task::Rerun(_) | Task::Inquire(_) => (self.run_ms, run_rounds),
                Task::Prove(_) => (self.proof_ms, 3 * PAYING_ROUNDS),
                Task::MakeTape(_) => (self.tape_ms, 3 * PAYING_ROUNDS),
                Task::Join(item) if !is_sheet(item) => (self.tape_ms / 2, PAYING_ROUNDS),
                Task::Join(_) | Task::MakeSheet(..) | Task::MakeSpare(_) => (self.sheet_ms, PAYING_ROUNDS),
            };
            load.jobs.insert(job.id, (ms(cost_ms) / rounds, rounds));
        }
    }
}
