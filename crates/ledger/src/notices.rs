//! What nodes say. This only checks who said it, and hands it to the rule that it concerns.

use qm_primitives::{NodeId, Signed};
use qm_protocol::{Epoch, Notice, Says};

use crate::rejection::{Checked, obsolete_if, valid_if};
use crate::{Ceremony, Ledger};

/// True notices are far shorter. What a node says goes to every follower, and some of it into the state.
const NOTICE_BYTES: usize = 4 << 10;
const LONG_NOTICE_BYTES: usize = 1 << 20;

impl Ledger {
    pub(crate) fn check_notice(&self, signed: &Signed<Notice>) -> Checked {
        let Notice { epoch, node, ref says } = signed.body;
        let record = if matches!(says, Says::Away(_)) { self.latest_epoch() } else { self.known_epoch(epoch)? };
        let has_headers = matches!(says, Says::Demand(_) | Says::Answer(..) | Says::Accuse(_));
        let most_bytes = if has_headers { LONG_NOTICE_BYTES } else { NOTICE_BYTES };
        valid_if(borsh::object_length(says).is_ok_and(|bytes| bytes <= most_bytes), "the notice is too long")?;
        let key = &record.nodes[node.index()].endpoint.key;
        valid_if(signed.verify(&self.venue.id, key).is_ok(), "the notice is not signed by the holder of that seat")?;
        obsolete_if(record.out.contains(node), "the node has been ejected or replaced")?;

        let scope = self.scope(epoch);
        let ceremony = || {
            let over = record.keys.is_some() || !self.is_viable(epoch);
            obsolete_if(over, "that epoch's keys are no longer being made").map(|()| &record.ceremony)
        };
        match says {
            Says::EpochKey(key) => ceremony()?.check_epoch_key(node, key),
            Says::Deal(pair, dealing) => ceremony()?.check_deal(scope, node, *pair, dealing),
            Says::Accept(pair, key) => ceremony()?.check_accept(node, *pair, key),
            Says::Complain(pair, complaint) if record.keys.is_some() => {
                obsolete_if(epoch != self.latest_epoch().epoch, "a later epoch has been started")?;
                record.ceremony.check_complaint(scope, node, *pair, complaint)?;
                self.check_new_epoch(&[])
            }
            Says::Complain(pair, complaint) => ceremony()?.check_complaint(scope, node, *pair, complaint),
            Says::Away(nonce) => self.check_away(key, nonce),
            Says::AskPermit(job, _) => self.check_ask(epoch, node, *job),
            Says::Done(job, product) => self.check_done(epoch, node, *job, product),
            Says::Failed(job, failure) => self.check_failure(epoch, node, *job, failure),
            Says::Release(slot, reveal) => self.check_release(*slot, reveal),
            Says::Demand(demand) => self.check_demand(epoch, node, demand),
            Says::Answer(owed, header) => self.check_answer(node, owed, header.as_ref()),
            Says::Accuse(evidence) => self.check_accusation(epoch, node, evidence),
        }
    }

    pub(crate) fn record_notice(&mut self, notice: &Notice) {
        let (epoch, node, now) = (notice.epoch, notice.node, self.state.time);
        match &notice.says {
            Says::EpochKey(key) => self.ceremony_mut(epoch).record_epoch_key(node, *key),
            Says::Deal(pair, dealing) => self.ceremony_mut(epoch).record_deal(*pair, dealing, now),
            Says::Accept(pair, _) => self.ceremony_mut(epoch).record_accept(node, *pair),
            Says::Complain(pair, _) if self.epoch(epoch).is_some_and(|record| record.keys.is_some()) => {
                self.ceremony_mut(epoch).record_late_complaint(*pair);
                self.record_new_epoch(&[]);
            }
            Says::Complain(pair, _) => self.ceremony_mut(epoch).record_complaint(*pair, now),
            Says::Away(nonce) => {
                self.record_away(node, *nonce);
                self.state.crews.leave(node);
            }
            Says::AskPermit(job, transcript) => self.record_ask(node, *job, *transcript),
            Says::Done(job, product) => self.record_done(node, *job, product),
            Says::Failed(job, failure) => self.record_failure(node, *job, *failure),
            Says::Release(slot, reveal) => self.record_release(*slot, reveal),
            Says::Demand(demand) => self.record_demand(epoch, node, demand),
            Says::Answer(owed, header) => self.record_answer(epoch, node, owed, header.is_some()),
            Says::Accuse(evidence) => self.record_accusation(epoch, node, evidence),
        }
        self.note_life(node);
    }

    /// Until there are receipts, any notice shows that a node answers.
    fn note_life(&mut self, node: NodeId) {
        if self.state.next_seal.0 == 0 {
            self.state.crews.present.insert(node);
        }
    }

    fn ceremony_mut(&mut self, epoch: Epoch) -> &mut Ceremony {
        &mut self.state.epochs[epoch.0 as usize].ceremony
    }
}
