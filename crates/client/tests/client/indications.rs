//! Spreads that a maker publishes, from its client to every other.

use qm_client::{Command, Config, Report};
use qm_market::MakerId;
use qm_protocol::Indicated;

use crate::rig::Rig;

#[test]
fn every_client_is_shown_the_same_pages_of_what_a_maker_indicates_until_that_has_lapsed() {
    let mut rig = Rig::new();
    let (alice, maker) = (rig.alice(Config::default(), None), rig.lone_maker());
    let rungs = vec![Indicated(5); rig.venue.genesis.limits.book_count()];
    rig.tell(maker, Command::Indicate(MakerId(0), rungs));
    rig.run_to(45, 0);
    let pages = |rig: &Rig, machine| {
        rig.picked(machine, |it| if let Report::Indications(it) = it { Some((it.slot, it.rungs[0][0])) } else { None })
    };
    let shown = pages(&rig, alice);
    assert!(shown.len() > 25 && shown.iter().all(|(_, rung)| rung.rung() == Some(5)), "{shown:?}");
    assert!(shown.is_sorted_by(|one, next| one.0 <= next.0) && shown.starts_with(&pages(&rig, maker)[..25]));
    assert!(rig.troubles(alice).is_empty() && rig.troubles(maker).is_empty());
    rig.world.kill(maker);
    rig.run_to(76, 0);
    assert_eq!(pages(&rig, alice).last().map(|(_, rung)| *rung), Some(Indicated::NONE));
}
