//! Hops take 10 ms, and validator 0's core is slow to answer.

use super::*;

const SLOW: Duration = Duration::from_millis(90);

/// The longest time between two blocks in the next `span`, and how many of them validator 0 made.
async fn watch(venue: &Venue, span: Duration) -> (Duration, usize) {
    let from = venue.record.lock().certified;
    assert!(venue.blocks_in(span).await > 0);
    let blocks = Vec::from_iter(venue.record.lock().chain.range(from..).map(|(_, &(block, _, at))| (block, at)));
    let longest = blocks.windows(2).map(|pair| pair[1].1.duration_since(pair[0].1).unwrap()).max().unwrap();
    (longest, blocks[1..].iter().filter(|(block, _)| block % 4 == 0).count())
}

fn beside_a_slow_one<F: Future<Output = ()>>(test: impl Fn(Venue) -> F) {
    on_disks("first", test);
}

fn on_disks<F: Future<Output = ()>>(disk: &str, test: impl Fn(Venue) -> F) {
    runner(1).start(|context| async move {
        let mut venue = Venue::start(context, Arc::default(), &[]);
        venue.delay_ms = Some(Arc::new(10.into()));
        for index in 0..4 {
            let config = Config { founding: true, ..venue.place(index, &format!("host{index}"), disk) };
            venue.running[index] = Some(venue.launch(index, config));
        }
        venue.blocks_in(3 * SECOND).await;
        let (healthy, made) = watch(&venue, 10 * SECOND).await;
        assert!(made > 30, "{made}");

        venue.record.lock().slowness[0] = SLOW;
        let (slow, made) = watch(&venue, SECOND).await;
        assert!(made > 0 && slow >= healthy + SLOW * 9 / 10, "{slow:?} against {healthy:?}");
        venue.blocks_in(20 * SECOND).await;
        let (aside, made) = watch(&venue, 10 * SECOND).await;
        assert!(made == 0 && aside <= healthy + Duration::from_millis(15), "{made}, {aside:?} against {healthy:?}");
        println!("the longest between two blocks: {healthy:?}, {slow:?} beside a slow one, {aside:?} without it");
        test(venue).await;
    });
}

#[test]
fn a_slow_validator_leaves_its_turns_to_the_others_until_it_keeps_up() {
    beside_a_slow_one(|venue| async move {
        assert!(venue.standing(0).is_voting);
        venue.record.lock().slowness[0] = Duration::ZERO;
        venue.blocks_in(20 * SECOND).await;
        assert!(watch(&venue, 2 * SECOND).await.1 >= 5);
    });
}

/// Gives the longest time between two blocks after another validator's end, at several moments of the leaders' round.
fn longest_after(dies: bool) -> Duration {
    let waits = Mutex::new(Vec::new());
    for (lost, after_ms) in (1..4).flat_map(|lost| [0, 80, 160].map(|ms| (lost, ms))) {
        let waits = &waits;
        beside_a_slow_one(|mut venue| async move {
            venue.blocks_in(Duration::from_millis(after_ms)).await;
            if dies {
                venue.kill(lost).await;
            } else {
                venue.cut[lost].store(true, Ordering::Relaxed);
            }
            let (longest, _) = watch(&venue, 3 * SECOND).await;
            waits.lock().push(longest);
            venue.blocks_in(5 * SECOND).await;
            let (longest, made) = watch(&venue, 20 * SECOND).await;
            assert!(longest < NO_TIMEOUT && made > 20, "{longest:?}, {made}");
        });
    }
    println!("{:?}", waits.lock());
    waits.into_inner().into_iter().max().unwrap()
}

#[test]
fn one_that_stands_aside_is_back_at_once_when_another_dies_and_stays() {
    assert!(longest_after(true) < SECOND);
}

/// Its links stay up, so that shows only when a view does not end.
#[test]
fn one_that_stands_aside_is_back_within_a_slots_deadline_when_another_falls_silent() {
    assert!(longest_after(false) < 2 * SECOND);
}

/// Views still end, and the slow one sees them become final with its own votes, which nobody else has.
#[test]
fn one_that_stands_aside_is_back_when_another_withholds_only_its_votes_to_finalise() {
    on_disks("unfinal", |venue| async move {
        hostile::withhold_finalizations("unfinal2", true);
        assert!(venue.blocks_in(SECOND).await > 0, "the ledger stands still");
        for _ in 0..30 {
            assert!(venue.blocks_in(2 * SECOND).await >= 10, "the ledger stands still again");
        }
    });
}

/// Of two views together.
const NO_TIMEOUT: Duration = Duration::from_millis(450);

#[test]
fn none_stands_aside_if_all_or_two_are_slow() {
    for slow in [2, 4] {
        with_venue(|venue| async move {
            venue.record.lock().slowness[..slow].fill(SLOW);
            let (longest, made) = watch(&venue, 60 * SECOND).await;
            assert!(longest < NO_TIMEOUT && made > 60, "{longest:?}, {made}");
        });
    }
}

/// The engine takes its messages in turn, and waits for the disk after each.
#[test]
fn one_whose_engine_cannot_keep_up_is_back_within_five_seconds_of_being_needed() {
    on_disks("laggard", |mut venue| async move {
        venue.record.lock().slowness[0] = Duration::ZERO;
        hostile::withhold("laggard0", hostile::Withheld::Haste);
        venue.blocks_in(60 * SECOND).await;
        venue.kill(2).await;
        venue.blocks_in(SECOND / 2).await;
        assert!(venue.blocks_in(9 * SECOND / 2).await > 0, "the ledger stands still");
    });
}
