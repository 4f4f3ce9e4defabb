//! The traces of the latest slots. One is complete once the next slot has its verdict, so that it includes what this
//! server did too late to matter.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use qm_market::Slot;
use qm_primitives::{ClockStep, Time};
use qm_protocol::{Step, Timing};

const KEPT_SLOTS: usize = 600;
/// A slot that is run many times has its steps many times. The earliest are kept, and the last.
const MAX_REPEATS: usize = 16;
/// A server that is reading old blocks has nothing to say about their slots.
const STALE_MS: f64 = 60_000.0;

/// Shared by its clones.
#[derive(Clone, Debug, Default)]
pub struct Traces(Arc<Mutex<Kept>>);

#[derive(Debug, Default)]
struct Kept {
    /// Times are in milliseconds.
    slots: BTreeMap<Slot, BTreeMap<Step, Vec<f64>>>,
    /// The traces before this slot are complete.
    open_from: Slot,
    /// A slot that closed before this was another life's to trace.
    began: Option<Time>,
}

fn flatten(steps: &BTreeMap<Step, Vec<f64>>) -> impl Iterator<Item = (Step, f64)> {
    steps.iter().flat_map(|(&step, times)| times.iter().map(move |&ms| (step, ms)))
}

impl Traces {
    /// The steps of every complete trace from `first` on, with their times in milliseconds.
    pub fn since(&self, first: Slot) -> Vec<(Slot, Step, f64)> {
        let kept = self.0.lock();
        let complete = kept.slots.range(first.min(kept.open_from)..kept.open_from);
        complete.flat_map(|(&slot, steps)| flatten(steps).map(move |(step, ms)| (slot, step, ms))).collect()
    }

    pub(crate) fn begin(&self, now: Time) {
        self.0.lock().began = Some(now);
    }

    pub(crate) fn record(&self, now: Time, slot: Slot, step: Step, timing: Timing) {
        let micros = match timing {
            Timing::Since(close) => ClockStep::between(close, now).0,
            Timing::Lasted(length) => length.as_micros() as i64,
        };
        let (ms, mut kept) = ((micros / 100) as f64 / 10.0, self.0.lock());
        if matches!(timing, Timing::Since(close) if Some(close) < kept.began) {
            kept.open_from = kept.open_from.max(slot.next());
            kept.slots = kept.slots.split_off(&slot.next());
        }
        if matches!(timing, Timing::Since(_)) && ms.abs() > STALE_MS || slot < kept.open_from {
            return;
        }
        let times = kept.slots.entry(slot).or_default().entry(step).or_default();
        if times.is_empty() || !step.is_condition() {
            times.truncate(MAX_REPEATS - 1);
            times.push(ms);
        }
        if step == Step::Verdict {
            let first = std::mem::replace(&mut kept.open_from, slot);
            for (slot, steps) in kept.slots.range(first..slot) {
                let steps = || Vec::from_iter(flatten(steps).map(|(step, ms)| format!("{step}={ms:.0}"))).join(" ");
                tracing::debug!(target: "trace", %slot, ms = steps());
            }
        }
        if kept.slots.len() > KEPT_SLOTS {
            kept.slots.pop_first();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CLOSE: Time = Time(1_000_000);

    fn record(traces: &Traces, slot: u64, step: Step, ms: i64) {
        traces.record(Time(CLOSE.0.strict_add_signed(1000 * ms)), Slot(slot), step, Timing::Since(CLOSE));
    }

    #[test]
    fn a_trace_is_complete_at_the_next_verdict_and_only_the_latest_are_kept() {
        let traces = Traces::default();
        let steps = [(Step::PacketsSent, -60), (Step::Verdict, 5), (Step::OnDisk, 9), (Step::OnDisk, 12)];
        steps.into_iter().for_each(|(step, ms)| record(&traces, 0, step, ms));
        assert!(traces.since(Slot(0)).is_empty());
        record(&traces, 1, Step::Verdict, 5);
        let wanted = [(Step::PacketsSent, -60.0), (Step::OnDisk, 9.0), (Step::Verdict, 5.0)];
        assert_eq!(traces.since(Slot(0)), wanted.map(|(step, ms)| (Slot(0), step, ms)));
        (2..2000).for_each(|slot| record(&traces, slot, Step::Verdict, 5));
        assert_eq!(traces.since(Slot(0)).len(), KEPT_SLOTS - 1);
    }

    #[test]
    fn the_last_of_many_repeats_is_kept() {
        let traces = Traces::default();
        (1..=220).for_each(|ms| record(&traces, 0, Step::PacketsSent, ms));
        record(&traces, 1, Step::Verdict, 5);
        let times = Vec::from_iter(traces.since(Slot(0)).into_iter().map(|(.., ms)| ms));
        assert_eq!((times.len(), times[0], times[MAX_REPEATS - 1]), (MAX_REPEATS, 1.0, 220.0));
    }

    #[test]
    fn slots_that_closed_before_a_restart_are_not_traced_again() {
        let (traces, restart) = (Traces::default(), Time(CLOSE.0 + 500_000));
        traces.begin(restart);
        traces.record(restart, Slot(0), Step::Stock, Timing::Lasted(std::time::Duration::from_secs(120)));
        record(&traces, 0, Step::Verdict, 600);
        for slot in [1, 2] {
            let close = Time(CLOSE.0 + slot * 1_000_000);
            traces.record(Time(close.0 + 7000), Slot(slot), Step::Verdict, Timing::Since(close));
        }
        assert_eq!(traces.since(Slot(0)), [(Slot(1), Step::Verdict, 7.0)]);
    }

    #[test]
    fn a_step_that_is_minutes_late_is_dropped_and_a_length_of_minutes_is_kept() {
        let traces = Traces::default();
        traces.record(CLOSE, Slot(0), Step::Stock, Timing::Lasted(std::time::Duration::from_secs(120)));
        record(&traces, 0, Step::Sealed, 120_000);
        record(&traces, 1, Step::Verdict, 5);
        assert_eq!(traces.since(Slot(0)), [(Slot(0), Step::Stock, 120_000.0)]);
    }
}
