//! Who is healthy, and which job is next. Nothing here is trusted: it only makes proposals.

mod background;
mod crews;
mod failures;
mod pace;
mod planning;
mod ration;

use borsh::{BorshDeserialize, BorshSerialize};
use crews::Crews;
use pace::Pace;
use qm_mpc::Mode;
use qm_protocol::{Epoch, Notice, Receipt, Says, Seal, Task};

use crate::context::Effect;
use crate::{Ledger, Proposal};

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Scheduler {
    /// The makings that were opened since the last seal.
    opened_since_seal: Vec<(Epoch, Task)>,
    crews: Crews,
    pace: Pace,
}

impl Scheduler {
    pub fn on_seal(&mut self, ledger: &Ledger, seal: &Seal) {
        let (cx, epoch) = (ledger.cx(), ledger.epoch_of(seal.slot).epoch);
        self.opened_since_seal.clear();
        // A receipt that an earlier life of a node signed does not show that this one is ready.
        let away = |node| ledger.bond_of(epoch, node).and_then(|bond| bond.away);
        let ready = |&node: &_| away(node).is_none_or(|mark| mark.first_slot <= seal.slot);
        self.crews.seal((seal.nodes() & cx.members(epoch)).iter().filter(ready).collect(), cx.time, cx.span(1));
    }

    pub fn on_late_receipt(&mut self, ledger: &Ledger, receipt: &Receipt) {
        if receipt.slot == ledger.state.safety.last_sealed() {
            self.crews.present.insert(receipt.node);
        }
    }

    pub fn on_notice(&mut self, ledger: &Ledger, notice: &Notice) {
        if matches!(notice.says, Says::Away(_)) {
            self.crews.leave(notice.node);
        }
        // Until there are receipts, any notice shows that a node answers.
        if ledger.next_seal().0 == 0 {
            self.crews.present.insert(notice.node);
        }
    }

    pub fn observe(&mut self, ledger: &Ledger, effect: &Effect) {
        let cx = ledger.cx();
        match effect {
            Effect::Vacated(seat) => self.crews.forget(*seat),
            Effect::Settled(attempt) => self.pace.note(attempt.crew.mode, cx.since(attempt.opened)),
            Effect::Succeeded(work) if matches!(work.job.task, Task::MakeTape(_)) => self.crews.stuck = None,
            Effect::Failed(work) => {
                self.crews.rest_until = cx.time + cx.span(1) / 8;
                if ledger.is_urgent(work) && work.job.crew.mode == Mode::Vouched && !work.gave_up.is_empty() {
                    self.crews.stuck = Some(work.job.crew.members);
                }
            }
            _ => {}
        }
    }
}

impl Ledger {
    fn order(&mut self, proposal: Proposal) {
        self.propose(proposal).expect("the scheduler proposes only what is safe");
    }
}
