//! What a parent must know of the daemon's other lives before it makes a slice or ends. See [the rules](super).

use qm_account::label;
use qm_account::line::Line;
use qm_account::trades::{ADOPTED, Adoption};
use qm_api::{OrderRequest, OrderState};
use qm_client::{Author, Label, Life, Settled};
use qm_market::Slot;
use qm_primitives::Time;
use qm_store::StoreError;

use super::{OVER, Plan};
use crate::intake::check_no_fact;
use crate::open::Open;
use crate::retired::{self, Retirement};
use crate::unlisted;

/// What is retired when a parent stops. Its own id will not do, as a slice that misses its slot retires that. No id has a space.
pub(super) fn stop_name(id: &str) -> String {
    format!("{id} stopped")
}

/// What a daemon retires when it is handed back to, as it shows no new [`Life`].
const RETURN: &str = "a daemon has returned";

/// What the ledger has shown of other lives since the last tick.
pub struct Others {
    retired: Vec<Label>,
    lives: Vec<Life>,
    /// The latest slot that told of another daemon's return.
    returned: Option<Slot>,
    has_left: bool,
    /// The ledger has this one's last return once it has [this number](Line::has_confirmed_ids).
    own_return: u64,
}

impl Others {
    /// For records that have just learnt of these `retired` labels.
    pub fn new(retired: Vec<Label>, line: &Line) -> Self {
        Self { retired, lives: Vec::new(), returned: None, has_left: line.hold.has_left(), own_return: 0 }
    }

    pub fn note_life(&mut self, life: &Life) {
        self.lives.extend((!life.is_own).then_some(*life));
    }

    pub fn note_result(&mut self, settled: &Settled) {
        for said in &settled.packets {
            self.retired.extend(said.retired);
            if said.by != Author::ThisLife && said.retired.is_some_and(|it| label::agree(it, label::of(RETURN))) {
                self.returned = self.returned.max(Some(settled.slot));
            }
        }
    }

    pub(super) fn note_return(&mut self, line: &mut Line) {
        if std::mem::replace(&mut self.has_left, line.hold.has_left()) && !self.has_left {
            self.own_return = retired::retire(line, RETURN, Retirement::Cancelled);
        }
    }

    /// Whether the ledger shows this life as the last, so that the parents which its records lack will stop.
    pub(super) fn will_stop(&self, line: &Line) -> bool {
        let is_shown = line.is_shown && !line.may_have_company() && line.has_confirmed_ids(self.own_return);
        is_shown || line.mark.void_from.is_some()
    }

    pub(super) fn forget(&mut self) {
        (self.retired, self.lives, self.returned) = Default::default();
    }
}

/// Has the folder remember which parents this life has, so that a crash or a backup of `data/` does not stop them.
pub fn note_own_life(line: &Line, cleared_from: Slot, plans: &[Plan]) {
    if !plans.is_empty() {
        line.hold.note_life(cleared_from, plans.iter().map(|plan| label::of(&plan.request.id)).collect());
    }
}

impl Plan {
    /// When the desk took it.
    pub(crate) fn taken(&self) -> Time {
        Time(self.taken_us)
    }

    /// Whether another life may have sent a slice that the records lack.
    pub(super) fn is_in_doubt(&self, line: &Line, now: Time) -> bool {
        let first = *self.slots.start();
        let may_have_company = line.has_a_rival() || line.unread_absence(first, now) > 0;
        line.may_lack_an_order(first, &line.mark.gaps) || (may_have_company && line.mark.void_from.is_none())
    }

    /// Stops it if other records have, or may have.
    pub(super) fn heed_other_records(&mut self, line: &Line, others: &Others) {
        let (id, first) = (&self.request.id, *self.slots.start());
        let (own, stop) = (label::of(id), label::of(&stop_name(id)));
        let may_have_lacked_it = |life: &Life| life.began >= first && !line.hold.life_had(life.cleared_from, own);
        let is_rejection = |&label: &Label| label == own.with_mark(Retirement::Rejected as u16);
        if others.retired.iter().any(|&label| label::agree(label, stop)) {
            self.stop("it had been cancelled or stopped before the records were put back");
        } else if others.retired.iter().any(is_rejection) {
            self.stop("a daemon whose records lacked it has rejected its id");
        } else if line.mark.said.lost_ids_before > Some(OrderRequest::earliest_slot(id).max(first)) {
            self.stop("the records are a copy, which may lack a cancel of it");
        } else if others.lives.iter().any(may_have_lacked_it) || others.returned >= Some(first) {
            self.stop("another daemon has run since, which may have lacked it and said that nothing goes on");
        } else if line.hold.why().is_some() {
            self.stop("the daemon is held, and may lack a halt or a cancel of it");
        }
    }

    /// Has the ledger remember that it has stopped. It says whether no life can make another slice of it.
    pub(super) fn make_stop_last(&mut self, line: &mut Line) -> bool {
        let Some(why) = &self.stop else { return false };
        if !self.resumes || line.mark.void_from.is_some() || self.is_over(line, line.mark.next.unwrap_or_default()) {
            return true;
        }
        if why != OVER && self.retired.is_none() {
            self.retired = Some(retired::retire(line, &stop_name(&self.request.id), Retirement::Cancelled));
        }
        self.retired.is_some_and(|end| line.has_confirmed_ids(end))
    }

    /// Counts the fills of other lives' slices that the records lacked. It says so if it cannot know them all yet.
    pub(super) fn count_found(&mut self, line: &mut Line, now: Time, open: &[Open]) -> Result<bool, StoreError> {
        let is_unwritten = |open: &Open| unlisted::is_found(&open.ticket) && !line.is_stored(open.claim.number);
        if self.is_in_doubt(line, now)
            || open.iter().any(is_unwritten)
            || check_no_fact(line, &self.request.id, None).is_err()
        {
            return Ok(false);
        }
        let mut all = unlisted::suspects(line, &self.request.id, None)?.tickets;
        all.retain(|found| found.number > self.counted && Slot(found.slot) >= *self.slots.start());
        for found in all {
            self.counted = self.counted.max(found.number);
            // A short label may be another id's.
            let is_own = |&at: &usize| {
                let left = line.listing.units(self.legs[at].whole.asset).size(self.legs[at].left());
                self.resumes || (self.slots.contains(&Slot(found.slot)) && found.size <= left)
            };
            match (found.state, Self::leg_of(&self.request, &found).filter(is_own)) {
                (OrderState::Filled, Some(at)) => {
                    self.count_fill(line, at, &found);
                    let (parent, user, arrival) = (self.request.id.clone(), self.user.clone(), self.legs[at].arrival);
                    line.changes.push(ADOPTED.put("", found.number, &Adoption { parent, user, arrival }));
                }
                (OrderState::Unfilled | OrderState::Void, _) => {}
                _ => self.stop(format!("{} may have had its id, and may have filled", found.id)),
            }
        }
        Ok(true)
    }
}
