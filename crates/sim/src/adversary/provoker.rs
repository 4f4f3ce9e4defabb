//! Trap 8. A relay that gives clients a different reason to fret in each slot, to see which of them do: it keeps back
//! the receipts, the outcomes, the nonces or the fingerprints, or says that the packet was late and the link unknown.

use qm_protocol::{Grievance, Message, Subject, ToClient};

use super::{Adversary, Scene, Sent};

pub struct Provoker;

impl Adversary for Provoker {
    fn rewrite(&mut self, scene: &Scene<'_>, sent: &mut Vec<Sent>) {
        let mut taunts = Vec::new();
        sent.retain(|(peers, message)| match (message, scene.is_on()) {
            (Message::ToClient(ToClient::Receipts(slot, _)), true) => {
                if slot.0 % 5 == 0 {
                    let both = [ToClient::Grievance(Grievance::Late(*slot)), ToClient::CarryAgain];
                    taunts.extend(both.map(|taunt| (peers.clone(), Message::ToClient(taunt))));
                }
                slot.0 % 5 != 1
            }
            (Message::ToClient(ToClient::Openings(it)), true) => {
                !matches!((it.slot.0 % 5, it.subject), (2, Subject::Fingerprints) | (3, Subject::Outcomes))
            }
            (Message::ToClient(ToClient::Nonces(slot, _)), true) => slot.0 % 5 != 4,
            _ => true,
        });
        sent.append(&mut taunts);
    }
}
