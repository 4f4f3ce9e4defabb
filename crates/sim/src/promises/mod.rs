//! What the venue promises, as checks on the record of a run.

mod bonds;
mod liveness;
pub(crate) mod market;
mod measures;
mod service;
mod wire;

use std::fmt;

pub(crate) use wire::Wire;

use crate::Record;

/// A promise that a run did not keep.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Broken {
    /// Which.
    pub promise: &'static str,
    /// What happened in its place.
    pub how: String,
}

impl fmt::Display for Broken {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {}", self.promise, self.how)
    }
}

/// Notes a broken promise unless the condition holds.
macro_rules! promise {
    ($broken:expr, $promise:expr, $holds:expr, $($how:tt)+) => {
        if !$holds {
            $broken.push($crate::Broken { promise: $promise, how: format!($($how)+) });
        }
    };
}
use promise;

impl Record {
    /// Every promise that the run broke, the gravest first.
    pub fn broken_promises(&self) -> Vec<Broken> {
        let mut broken = self.on_the_wire.clone();
        service::one_result_in_order(self, &mut broken);
        market::answers_follow_the_rules(self, &mut broken);
        measures::measures_hold(self, &mut broken);
        bonds::only_offenders_are_slashed(self, &mut broken);
        // A shorter tolerance may be there only to reach a fine, among delays that were drawn for the usual one.
        if self.plan.tolerance_slots.is_none() {
            broken.extend(self.debts_unlike_gaps());
        }
        bonds::silence_never_ends_the_venue(self, &mut broken);
        service::answers_come_in_time(self, &mut broken);
        service::nothing_is_amiss(self, &mut broken);
        liveness::no_slot_is_refused_needlessly(self, &mut broken);
        liveness::the_pace_has_a_cause(self, &mut broken);
        market::a_flood_trades(self, &mut broken);
        self.unfinished(&mut broken);
        broken
    }

    /// The nodes that had a debt for over a tolerance without such a gap, or such a gap without the debt.
    pub fn debts_unlike_gaps(&self) -> Vec<Broken> {
        let mut broken = Vec::new();
        bonds::debts_are_as_old_as_gaps(self, &mut broken);
        broken
    }

    /// Panics, with the plan that repeats the run, if a promise was broken.
    #[track_caller]
    pub fn assert_promises_kept(&self) {
        let broken: Vec<_> = self.broken_promises().iter().take(10).map(Broken::to_string).collect();
        assert!(broken.is_empty(), "{}\nverdicts: {}\nin {:?}", broken.join("\n"), self.strip(), self.plan);
    }

    /// Whether all that must happen sooner or later has happened.
    pub(crate) fn has_recovered(&self) -> bool {
        let mut waiting = Vec::new();
        self.unfinished(&mut waiting);
        waiting.is_empty()
    }

    fn unfinished(&self, broken: &mut Vec<Broken>) {
        service::the_venue_recovers(self, broken);
        measures::emergencies_end(self, broken);
        bonds::offenders_are_slashed(self, broken);
        liveness::trading_resumes(self, broken);
    }
}
