//! What nodes say. This only checks who said it, and hands it to the rule that it concerns.

use qm_primitives::Signed;
use qm_protocol::{Notice, Product, Says};

use crate::Ledger;
use crate::ledger::State;
use crate::rejection::{Checked, obsolete_if, valid_if};

/// True notices are far shorter. What a node says goes to every follower, and some of it into the state.
const NOTICE_BYTES: usize = 4 << 10;
const LONG_NOTICE_BYTES: usize = 1 << 20;

impl Ledger {
    pub(crate) fn check_notice(&self, signed: &Signed<Notice>) -> Checked {
        let Notice { epoch, node, ref says } = signed.body;
        let (cx, State { registry, safety, accountability, scheduler, .. }) = (self.cx(), &self.state);
        let is_of_operator = matches!(says, Says::Away(..) | Says::Enrol(_) | Says::TakeOver(_));
        let record = if is_of_operator { registry.latest_epoch() } else { registry.known_epoch(epoch)? };
        let has_headers = matches!(says, Says::Demand(_) | Says::Answer(..) | Says::Accuse(_));
        let most_bytes = if has_headers { LONG_NOTICE_BYTES } else { NOTICE_BYTES };
        valid_if(borsh::object_length(says).is_ok_and(|bytes| bytes <= most_bytes), "the notice is too long")?;
        let key = &record.nodes[node.index()].endpoint.key;
        valid_if(signed.verify(&self.venue.id, key).is_ok(), "the notice is not signed by the holder of that seat")?;
        obsolete_if(record.out.contains(node), "the node has been ejected or replaced")?;

        match says {
            Says::EpochKey(_) | Says::Deal(..) | Says::Accept(..) | Says::Complain(..) | Says::Ready => {
                registry.check_ceremony(cx.venue, epoch, node, says)
            }
            Says::SpareKey(number, spare) => registry.spares.check_key(key, *number, spare),
            Says::Leave(seat, _) => registry.spares.check_handover(record, node, *seat),
            Says::AskPermit(job, _) => safety.check_ask(epoch, node, *job),
            Says::Done(job, product) => safety.check_done(epoch, node, *job, product),
            Says::Failed(job, failure) => safety.check_failure(epoch, node, *job, failure),
            Says::Release(slot, reveal) => safety.check_release(cx, *slot, reveal),
            Says::Away(nonce, date) => accountability.check_away(key, *nonce, *date).and(self.check_fence(key, nonce)),
            Says::Enrol(acknowledger) => self.check_enrolment(key, acknowledger),
            Says::TakeOver(takeover) => self.check_takeover(key, takeover),
            Says::Demand(demand) => accountability.check_demand(cx, epoch, node, demand),
            Says::Answer(call, header) => accountability.check_answer(cx, (epoch, node), *call, header.as_ref()),
            Says::Accuse(evidence) => accountability.check_accusation(cx, epoch, node, evidence),
            Says::Hears(slot, heard) => scheduler.check_hears(self, (epoch, node), *slot, *heard),
            Says::Room(life, _) => scheduler.check_room(self, (epoch, node), *life),
            Says::Busy(job) => scheduler.check_busy(self, (epoch, node), *job),
            Says::FillingUp(slot) => self.check_word_of_disk(node, *slot),
            Says::NoRoom(slot) => scheduler.check_no_room(self, (epoch, node), *slot),
        }
    }

    pub(crate) fn record_notice(&mut self, signed: &Signed<Notice>) {
        let Notice { epoch, node, ref says } = signed.body;
        let are_few = matches!(says, Says::Done(_, Product::Proof { .. })) && self.are_few_linked();
        let (cx, safety, accountability, out) = self.parts();
        match says {
            Says::EpochKey(_) | Says::Deal(..) | Says::Accept(..) | Says::Complain(..) | Says::Ready => {
                self.state.registry.record_ceremony(self.state.time, epoch, node, says);
            }
            Says::SpareKey(number, spare) => {
                let operator =
                    cx.registry.epoch(epoch).expect("the notice was checked").nodes[node.index()].endpoint.key;
                self.state.registry.spares.record_key(operator, *number, *spare);
            }
            Says::Leave(seat, handover) => self.state.registry.spares.record_handover(epoch, node, *seat, handover),
            Says::AskPermit(job, transcript) => safety.record_ask(node, *job, *transcript),
            Says::Done(job, product) => safety.record_done(cx, (node, *job), product, are_few, out),
            Says::Failed(job, failure) => safety.record_failure(cx, node, *job, *failure),
            Says::Release(slot, reveal) => {
                safety.record_release(cx, *slot, reveal, out);
                accountability.note_release(cx, safety, *slot);
            }
            Says::Away(nonce, date) => {
                accountability.record_away(cx, safety, signed, (*date, *nonce), out);
                self.state.lineage.note_away(node, *nonce);
            }
            Says::Enrol(acknowledger) => {
                self.record_enrolment(self.latest_epoch().nodes[node.index()].endpoint.key, *acknowledger);
            }
            Says::TakeOver(takeover) => self.record_takeover(&takeover.body),
            Says::Demand(demand) => accountability.record_demand(cx, safety, epoch, demand, out),
            Says::Answer(call, header) => {
                accountability.record_answer(cx, safety, (epoch, node), *call, header.is_some(), out);
            }
            Says::Accuse(evidence) => accountability.record_accusation(epoch, node, evidence),
            Says::Hears(..) | Says::Room(..) | Says::Busy(_) | Says::NoRoom(_) | Says::FillingUp(_) => {}
        }
        self.with_scheduler(|scheduler, ledger| scheduler.on_notice(ledger, &signed.body));
    }
}
