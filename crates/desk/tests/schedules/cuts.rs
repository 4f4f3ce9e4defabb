//! What a daemon says and sends while its link is dead, and a standby fills an id.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use qm_api::{Code, OrderRequest, OrderState, Status};
use qm_client::{Client, Note};
use qm_market::{Slot, TraderId};
use qm_primitives::Time;
use qm_protocol::{Action, Core, Event};

use super::daemon::{Daemon, Input};
use super::rig::Rig;
use super::starts::{denial, request, run_to};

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

/// The daemon is cut off so many ms after a close, and its standby fills `a`. That id is sent to it again until it is back. The standby
/// has been stopped by then, or has an order resting.
fn back_from_a_cut(cut_ms: u64, has_standby: bool, is_standby_left: bool) -> (Rig, [Daemon; 2]) {
    let (mut rig, is_cut) = (Rig::new(), Arc::new(AtomicBool::new(false)));
    rig.has_secrets = true;
    let [mut first, mut standby] = [(); 2].map(|()| Daemon::new(&mut rig, ME, Duration::ZERO));
    first.has_standby = has_standby;
    first.start(&mut rig, Vec::new());
    let config = first.office.as_ref().unwrap().line.client_config();
    let client = rig.client(first.machine, rig.traders(0..1), config, Some(&first.journal));
    rig.world.start(first.machine, Muffled(client, is_cut.clone()));
    run_to(&mut rig, &mut first, 10, cut_ms, None);
    assert_eq!(denial(&first, "a"), Some(Code::NotFound));

    is_cut.store(true, Relaxed);
    standby.roll_back(&mut rig, &first.back_up());
    standby.start(&mut rig, Vec::new());
    let request = request(&rig, "a");
    while standby.history().get("a").is_none_or(|ticket| ticket.state.is_working()) {
        rig.run_for(10);
        standby.office.as_mut().unwrap().inputs.push_back(Input::Submit(request.clone()));
        [&mut first, &mut standby].into_iter().for_each(|daemon| daemon.work(&mut rig));
    }
    assert_eq!(standby.history()["a"].state, OrderState::Filled);
    if is_standby_left {
        let resting = OrderRequest { limit: "1".into(), retry_slots: 600, ..super::starts::request(&rig, "resting") };
        standby.office.as_mut().unwrap().inputs.push_back(Input::Submit(resting));
    } else {
        standby.kill(&mut rig);
    }

    let office = first.office.as_mut().unwrap();
    assert!(office.line.check_history(false).is_err() && office.line.why_cut_off().is_none(), "at {cut_ms} ms");
    office.inputs.push_back(Input::Repeat(request.clone()));
    for tenth in 100..400 {
        is_cut.store(tenth < 220, Relaxed);
        run_to(&mut rig, &mut first, tenth / 10, tenth % 10 * 100, Some(&request));
        standby.work(&mut rig);
    }
    (rig, [first, standby])
}

fn status(daemon: &Daemon) -> Status {
    daemon.office.as_ref().unwrap().line.status()
}

#[test]
fn an_id_that_the_quickest_standby_has_filled_is_neither_denied_nor_taken_by_a_daemon_on_a_dead_link() {
    for cut_ms in (0..1000).step_by(125) {
        let (mut rig, [mut first, _]) = back_from_a_cut(cut_ms, true, false);
        first.office.as_mut().unwrap().inputs.push_back(Input::Call(|_, line| _ = line.confirm_brakes()));
        let request = request(&rig, "a");
        run_to(&mut rig, &mut first, 52, 0, Some(&request));
        assert_eq!((first.words.denied.len(), first.words.retaken.len()), (0, 0), "denied, and taken again");
        assert_eq!(["a", "b"].map(|id| denial(&first, id)), [Some(Code::IdInUse), Some(Code::NotFound)]);
        assert!(status(&first).ready, "{:?}", status(&first));
    }
}

/// A thief with a copy of the folder looks the same.
#[test]
fn a_standbys_order_raises_no_alarm_in_a_daemon_that_was_cut_off_just_if_it_was_told_of_a_standby() {
    for has_standby in [true, false] {
        assert_eq!(status(&back_from_a_cut(0, has_standby, false).1[0]).alarm.is_none(), has_standby);
    }
}

#[test]
fn a_daemon_that_returns_beside_its_standby_leaves_and_the_standbys_order_rests_on() {
    for cut_ms in (0..1000).step_by(250) {
        let (rig, [first, standby]) = back_from_a_cut(cut_ms, true, true);
        let [old, new] = [&first, &standby].map(status);
        assert!(old.held.is_some() && old.relays == 0 && old.alarm.is_none(), "{old:?}");
        assert!(new.ready && new.held.is_none() && new.alarm.is_none(), "{new:?}");
        assert!(standby.history()["resting"].state.is_working());
        assert!((33..39).all(|slot| rig.backstage().nodes.served.contains_key(&(ME, Slot(slot)))));
    }
}
