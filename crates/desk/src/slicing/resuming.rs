//! What a parent must know of the daemon's other lives before it makes a slice or ends. See [the rules](super).

use qm_account::label;
use qm_account::line::Line;
use qm_account::trades::{ADOPTED, Adoption};
use qm_api::{OrderRequest, OrderState};
use qm_client::Label;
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

impl Plan {
    /// Whether another life may have sent a slice that the records lack.
    pub(super) fn is_in_doubt(&self, line: &Line, now: Time) -> bool {
        let first = *self.slots.start();
        let may_have_company = line.has_a_rival() || line.unread_absence(first, now) > 0;
        line.may_lack_an_order(first, &line.mark.gaps) || (may_have_company && line.mark.void_from.is_none())
    }

    /// Stops it if other records have, by the labels that they have `retired`, or if they may have.
    pub(super) fn heed_other_records(&mut self, line: &Line, retired: &[Label]) {
        let id = &self.request.id;
        if retired.iter().any(|&label| label::agree(label, label::of(&stop_name(id)))) {
            self.stop("it had been cancelled or stopped before the records were put back");
        } else if line.mark.said.lost_ids_before > Some(OrderRequest::earliest_slot(id).max(*self.slots.start())) {
            self.stop("the records are a copy, which may lack a cancel of it");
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
