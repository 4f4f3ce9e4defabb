//! Trap 9. A relay that passes a trader's packet on, and does all that it can to make the trader think otherwise, so
//! that the order is sent again and fills twice. It shows no receipt, says that the packet was late, shows the verdict
//! as a refusal, and keeps the true one back.

use std::sync::Arc;

use qm_protocol::{Bulletin, Grievance, Message, Refusal, ToClient, Verdict};

use super::{Adversary, Scene, Sent};

pub struct Baiter;

impl Adversary for Baiter {
    fn rewrite(&mut self, scene: &Scene<'_>, sent: &mut Vec<Sent>) {
        for (_, message) in sent {
            let Message::ToClient(told) = message else { continue };
            match told {
                ToClient::Receipts(slot, _) if scene.slots.contains(slot) => {
                    *told = ToClient::Grievance(Grievance::Late(*slot));
                }
                ToClient::Certificate(certificate) if scene.is_on() => {
                    for bulletin in &mut Arc::make_mut(certificate).header.bulletins {
                        if let Bulletin::Verdict(slot, verdict) = bulletin
                            && scene.slots.contains(slot)
                        {
                            *verdict = Verdict::Refused(Refusal::Deadline);
                        }
                    }
                }
                _ => {}
            }
        }
    }
}
