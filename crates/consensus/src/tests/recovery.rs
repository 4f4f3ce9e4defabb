//! What the operators are told, and may do, after `recover = true`.

use tracing::field::Field;
use tracing::span::{Attributes, Id};
use tracing::{Event, Metadata, Subscriber};

use super::*;

const DISKS: [&str; 4] = ["empty", "empty", "first", "first"];

/// Counts the log's lines that tell an operator to take the setting out.
#[derive(Clone, Default)]
struct Cues(Arc<AtomicU64>);

impl Cues {
    fn count(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }
}

impl Subscriber for Cues {
    fn enabled(&self, metadata: &Metadata<'_>) -> bool {
        metadata.is_event() && metadata.target().starts_with("qm_consensus")
    }

    fn event(&self, event: &Event<'_>) {
        event.record(&mut |_: &Field, value: &dyn std::fmt::Debug| {
            self.0.fetch_add(format!("{value:?}").contains("the ledger is recovered").into(), Ordering::Relaxed);
        });
    }

    fn new_span(&self, _: &Attributes<'_>) -> Id {
        Id::from_u64(1)
    }

    fn record(&self, _: &Id, _: &tracing::span::Record<'_>) {}
    fn record_follows_from(&self, _: &Id, _: &Id) {}
    fn enter(&self, _: &Id) {}
    fn exit(&self, _: &Id) {}
}

/// Runs `test` from the moment at which the last of four logs its cue, after two have lost their disks.
fn once_all_have_logged_it<F: Future<Output = ()>>(seed: u64, test: impl FnOnce(Venue) -> F) {
    let cues = Cues::default();
    let _log = tracing::subscriber::set_default(cues.clone());
    runner(seed).start(|context| async move {
        let mut venue = Venue::start(context, Arc::default(), &[0, 1, 2, 3]);
        assert!(venue.blocks_in(3 * SECOND).await >= 20);
        for index in 0..4 {
            venue.kill(index).await;
        }
        (venue.recover, venue.delay_ms) = (true, Some(Arc::new((5 * seed).into())));
        (0..4).for_each(|index| venue.boot(index, DISKS[index]));
        let limit = venue.context.current() + 30 * SECOND;
        while cues.count() < 4 {
            assert!(venue.context.current() < limit, "only {} have logged it", cues.count());
            venue.context.sleep(Duration::from_micros(100)).await;
        }
        test(venue).await;
    });
}

#[test]
fn every_validator_logs_a_recovery_and_a_restart_does_not_then_undo_it() {
    for seed in 0..8 {
        once_all_have_logged_it(seed, |mut venue| async move {
            venue.recover = false;
            for (index, disk) in DISKS.into_iter().enumerate() {
                venue.kill(index).await;
                venue.boot(index, disk);
            }
            venue.blocks_in(10 * SECOND).await;
            assert!(venue.blocks_in(3 * SECOND).await >= 10, "the recovery is undone");
        });
    }
}

#[test]
fn a_validator_on_which_the_setting_was_left_goes_on_from_its_journal_when_it_is_needed() {
    once_all_have_logged_it(0, |mut venue| async move {
        venue.blocks_in(3 * SECOND).await;
        venue.kill(0).await;
        venue.blocks_in(2 * SECOND).await;
        venue.kill(2).await;
        venue.boot(2, DISKS[2]);
        venue.blocks_in(5 * SECOND).await;
        venue.assert_takes_part(2).await;
    });
}
