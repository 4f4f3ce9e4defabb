//! Plays a whole process through a run, while its peers also send it bent messages.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use qm_primitives::{NodeSet, Time};
use qm_protocol::{Message, Peer};
use qm_sim::world::Happening;
use qm_sim::{Heard, Playback, Role};

use crate::runs::{kind_of_message, messages, short};
use crate::{Choices, Shelf, Signer, bend, parts, rehash};

/// How long a process runs on after the last bent message.
const AFTERMATH: Duration = Duration::from_millis(700);
/// By how many events a bent message may come late.
const MAX_DELAY: usize = 400;

/// How much of a script it takes to hear every kind of message, and a little more.
fn variety(script: &[(Time, Heard)]) -> usize {
    let mut kinds = BTreeSet::new();
    let mut is_new = |heard: &Heard| matches!(heard, Heard::Message(_, it) if kinds.insert(kind_of_message(it)));
    let last_new = script.iter().filter(|(_, heard)| is_new(heard)).map(|(time, _)| *time).max().unwrap_or_default();
    script.partition_point(|(time, _)| *time <= last_new + AFTERMATH)
}

/// The process must not panic or halt, and `judge` sees all else that it does. A node signs only for itself.
pub fn target(roles: &'static [Role], judge: fn(&Playback, Role, Happening)) -> impl FnMut(&mut Choices) {
    let run = short();
    let places = |heard: &[(Time, Heard)]| {
        Shelf::new(heard.iter().enumerate().filter_map(|(at, (_, heard))| match heard {
            Heard::Message(from, message) => Some((kind_of_message(message), (at, *from, message.clone()))),
            _ => None,
        }))
    };
    let part = |role: &Role| {
        let heard = &run.heard[role];
        (*role, places(&heard[..variety(heard)]), places(heard))
    };
    let casting = Vec::from_iter(roles.iter().map(part));
    let strays = Shelf::new(messages(&run).map(|message| (kind_of_message(message), message.clone())));
    let mut signer = Signer::new(&run, NodeSet::EMPTY);

    move |choices| {
        let ((role, early, all), mut extra) = (choices.among(&casting), BTreeMap::<_, Vec<_>>::new());
        // The time goes on playing the script, so few inputs go to its end.
        let (script, places) = (&run.heard[role], if choices.one_in(8) { all } else { early });
        while choices.are_left() {
            let (at, from, message) = places.pick(choices);
            let mut message = bend(if choices.one_in(8) { strays.pick(choices) } else { message }, choices);
            if let (Message::Work(_, work), true) = (&mut message, choices.one_in(2)) {
                parts(work).iter_mut().for_each(rehash);
            }
            signer.corrupt = if let Peer::Node(node) = *from { node.into() } else { NodeSet::EMPTY };
            signer.message(&mut message);
            let delay = if choices.one_in(8) { choices.below(MAX_DELAY.min(script.len() - at)) } else { 0 };
            extra.entry(at + delay).or_default().push(Heard::Message(*from, message));
        }
        let Some(end) = extra.keys().next_back().map(|&last| script[last].0 + AFTERMATH) else { return };
        let script = script.iter().take_while(|(time, _)| *time <= end).enumerate().flat_map(|(at, (time, heard))| {
            extra.remove(&at).into_iter().flatten().chain([heard.clone()]).map(|heard| (*time, heard))
        });
        for happening in run.play(*role, script) {
            match happening {
                Happening::Halt(_, why) => panic!("a peer made {role:?} halt: {why}"),
                other => judge(&run, *role, other),
            }
        }
    }
}
