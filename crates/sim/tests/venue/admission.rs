//! The simulator gives a core every message. A real shell drops some unread, and those must be of no use.

use qm_primitives::encode;
use qm_protocol::{Admission, Kind, Peer, Recipient};
use qm_sim::adversary::Misbehaviour::{Equivocate, LieOnTape};
use qm_sim::{Harm, Heard, Leftovers, Plan, Playback, Role};

use crate::seats;

#[test]
fn a_shell_takes_all_that_honest_processes_send_each_other() {
    let wiped = Role::nodes([1]).chain([Role::Validator(1), Role::Relay(1)]);
    let plans = [
        Plan::calm(1, 6).with(200..2900, wiped, Harm::Kill(Leftovers::Nothing)),
        Plan::calm(2, 4).with(0..4000, Role::nodes([1]), Harm::Misbehave(LieOnTape)).with(
            0..4000,
            Role::nodes([2]),
            Harm::Misbehave(Equivocate),
        ),
        Plan { new_epoch: Some((1, seats(&[3]))), ..Plan::calm(3, 10) },
    ];
    for run in plans.iter().map(Playback::record) {
        for (role, heard) in &run.heard {
            let recipient = match role {
                Role::Node(_) | Role::Newcomer(_) | Role::Standby(_) => Recipient::Node,
                Role::Validator(_) => Recipient::Validator,
                Role::Relay(_) => Recipient::Relay,
                Role::Traders(_) | Role::Makers | Role::Feed => Recipient::Client,
            };
            let admission = Admission::new(run.venue(), recipient);
            for (_, heard) in heard {
                let Heard::Message(from, message) = heard else { continue };
                let kind = message.kind();
                assert_eq!(Kind::of(&encode(message)), Some(kind));
                // A node is a guest while its seat changes hands, and no core heeds these from a guest.
                let is_unseated = matches!(from, Peer::Guest(_))
                    && matches!(kind, Kind::Work | Kind::ShortToNode | Kind::BareReceipt | Kind::Body | Kind::Fetched);
                assert!(is_unseated || admission.admits(*from, message), "{role:?} drops {kind:?} from {from}");
            }
        }
    }
}
