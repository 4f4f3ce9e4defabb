//! What relays send clients. A client must report no outcome but the true one, and raise no false alarm.
#![no_main]

use qm_client::{Note, Report, Settled};
use qm_sim::world::Happening;
use qm_sim::{Playback, Role};

fn judge(run: &Playback, role: Role, happening: Happening) {
    let Happening::Report(_, note) = happening else { return };
    let gist = |it: &Settled| (it.digest, Vec::from_iter(it.traders.iter().map(|own| own.outcome)), it.makers.clone());
    match note.downcast_ref() {
        Some(Note::Report(Report::Settled(settled))) => {
            let truth = run.record.settled(role).find(|(_, truth)| truth.slot == settled.slot);
            assert!(truth.is_some_and(|(_, truth)| gist(truth) == gist(settled)), "a relay changed an outcome");
        }
        Some(Note::Report(Report::Mismatch(..))) => panic!("a relay made a true proof look false"),
        _ => {}
    }
}

qm_fuzz::choices_target!(|| qm_fuzz::processes::target(&[Role::Traders(0), Role::Makers], judge), 1024);
