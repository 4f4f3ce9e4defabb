//! Whether a list from the records is whole. They may be an old copy, and a short list would pass for the truth.

use qm_api::{Code, Problem};
use qm_client::Gaps;
use qm_market::{Account, Slot};

use super::Line;

/// While the ledger is down no verdict says that a result will not come. It is overdue this long after its close.
const REPORT_SLOTS: u32 = 4;

impl Line {
    fn may_lack_a_row(&self, gaps: &Gaps) -> bool {
        let unheard = self.mark.next.unwrap_or_default();
        self.may_lack_an_order(self.readable_from, gaps) || self.unread_absence(unheard, self.clock) > 0
    }

    /// Fails while an order that the records lack may be among those whose outcomes are still to come.
    pub fn check_working(&self, is_partial: bool) -> Result<(), Problem> {
        check(is_partial || !self.may_lack_a_row(&Gaps::default()))
    }

    /// Fails while they may lack a trader's order that reached the market, or a maker's fill.
    pub fn check_history(&self, is_partial: bool) -> Result<(), Problem> {
        let gaps = &self.mark.gaps;
        let lacks_a_fill = match self.account {
            Account::Trader(_) => self.mark.orders.loose_fills().any(|(slot, _)| Some(slot) < self.alone_from()),
            Account::Maker(_) => gaps.meets(&(self.readable_from..Slot(u64::MAX))),
        };
        let may_be_short = lacks_a_fill || self.may_lack_a_row(gaps) || self.first_in_doubt().is_some();
        check(is_partial || !may_be_short)?;
        match self.overdue_report().filter(|_| !is_partial) {
            Some(slot) => Err(Code::NotReady.because(format!(
                "the records lack the result after slot {slot}, which tells of the fills there. Over HTTP, partial=true \
                 gives what there is"
            ))),
            None => Ok(()),
        }
    }

    /// The first slot in which a maker may have fills that the next slot should have told of, and has not.
    fn overdue_report(&self) -> Option<Slot> {
        let next = self.mark.next?;
        let untold = self.mark.stops.untold.first_in(self.readable_from..next, &Vec::from_iter(self.voids()))?;
        let deadline = self.close(untold.next()).map(|close| close + self.span(self.stretched(REPORT_SLOTS)));
        (untold.next() < next || deadline.is_some_and(|deadline| deadline < self.clock)).then_some(untold)
    }
}

fn check(is_enough: bool) -> Result<(), Problem> {
    let short = "the daemon has yet to read slots that may add to this list, from its relays or an archive. Over HTTP, \
        partial=true gives what there is";
    if is_enough { Ok(()) } else { Err(Code::NotReady.because(short)) }
}
