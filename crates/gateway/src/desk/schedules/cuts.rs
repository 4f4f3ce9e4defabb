//! What a daemon says and sends while its link is dead, and a standby fills an id.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use qm_client::{Client, Note};
use qm_market::TraderId;
use qm_primitives::Time;
use qm_protocol::{Action, Core, Event};

use super::daemon::{Daemon, Input};
use super::rig::Rig;
use super::starts::{denial, request, run_to};
use crate::{Code, OrderState};

const ME: TraderId = TraderId(0);

/// While the flag is set, its links seem up and carry nothing.
struct Muffled(Client, Arc<AtomicBool>);

impl Core for Muffled {
    type Note = Note;

    fn handle(&mut self, now: Time, event: Event<Note>, out: &mut Vec<Action<Note>>) {
        let is_cut = self.1.load(Relaxed);
        if !(is_cut && matches!(event, Event::Message(..))) {
            self.0.handle(now, event, out);
        }
        out.retain(|action| !(is_cut && matches!(action, Action::Send(..))));
    }

    fn wake_at(&self) -> Option<Time> {
        self.0.wake_at()
    }
}

/// The daemon is cut off so many ms after a close, and its standby fills `a`. That id is sent to it again until it is back.
fn back_from_a_cut(cut_ms: u64) -> Daemon {
    let (mut rig, is_cut) = (Rig::new(), Arc::new(AtomicBool::new(false)));
    rig.has_secrets = true;
    let [mut first, mut standby] = [(); 2].map(|()| Daemon::new(&mut rig, ME, Duration::ZERO));
    first.start(&mut rig, Vec::new());
    let config = first.office.as_ref().unwrap().line.client_config();
    let client = rig.client(first.machine, rig.traders(0..1), config, Some(&first.journal));
    rig.world.start(first.machine, Muffled(client, is_cut.clone()));
    run_to(&mut rig, &mut first, 10, cut_ms, None);
    assert_eq!(denial(&first, "a"), Some(Code::NotFound));

    is_cut.store(true, Relaxed);
    standby.start(&mut rig, Vec::new());
    let request = request(&rig, "a");
    while standby.history().get("a").is_none_or(|ticket| ticket.state.is_working()) {
        rig.run_for(10);
        standby.office.as_mut().unwrap().inputs.push_back(Input::Submit(request.clone()));
        [&mut first, &mut standby].into_iter().for_each(|daemon| daemon.work(&mut rig));
    }
    assert_eq!(standby.history()["a"].state, OrderState::Filled);
    standby.kill(&mut rig);

    let office = first.office.as_mut().unwrap();
    assert!(office.line.check_history(false).is_err() && office.line.why_cut_off().is_none(), "at {cut_ms} ms");
    office.inputs.push_back(Input::Repeat(request.clone()));
    run_to(&mut rig, &mut first, 22, 0, Some(&request));
    is_cut.store(false, Relaxed);
    run_to(&mut rig, &mut first, 32, 0, Some(&request));
    first
}

#[test]
fn an_id_that_the_quickest_standby_has_filled_is_neither_denied_nor_taken_by_a_daemon_on_a_dead_link() {
    for cut_ms in (0..1000).step_by(125) {
        let first = back_from_a_cut(cut_ms);
        assert_eq!((first.words.denied.len(), first.words.retaken.len()), (0, 0), "denied, and taken again");
        assert_eq!(["a", "b"].map(|id| denial(&first, id)), [Some(Code::IdInUse), Some(Code::NotFound)]);
        assert!(first.office.unwrap().line.status().ready);
    }
}

/// A known issue. A thief with a copy of the folder would look the same.
#[test]
#[should_panic(expected = "it takes the standby for a thief")]
fn a_standbys_order_raises_no_alarm_in_a_daemon_that_was_cut_off() {
    assert_eq!(back_from_a_cut(0).office.unwrap().line.status().alarm, None, "it takes the standby for a thief");
}
