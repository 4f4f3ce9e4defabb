use std::fs;
use std::io::Write;
use std::path::PathBuf;
use std::sync::LazyLock;

use super::super::price_feed::{Watch, follow};
use super::*;

/// The tests' clock begins at this Unix time.
const EPOCH_MS: u64 = 1_800_000_000_000;
/// Slot `n` closes at its second `100 + n`.
const SCHEDULE: Schedule = Schedule::new(Time(1000 * (EPOCH_MS + 100_000)), 1000);
const LIFE: Duration = Duration::from_secs(30);

/// At this many true ms, on a clock that is `error_ms` ahead.
fn off(ms: u64, error_ms: u64) -> Moment {
    static START: LazyLock<Instant> = LazyLock::new(Instant::now);
    Moment { time: Time(1000 * (EPOCH_MS + ms + error_ms)), steady: *START + Duration::from_millis(ms) }
}

fn at(ms: u64) -> Moment {
    off(ms, 0)
}

fn line(symbol: &str, price: u32, seen_ms: u64) -> String {
    format!("{symbol} {price} {}\n", EPOCH_MS + seen_ms)
}

/// The slot, and each price's asset, whole units and age.
type Signed = Option<(u64, Vec<(u8, u32, u32)>)>;

/// A source that is in touch with the ledger, and its file.
struct Rig {
    unsigned: Unsigned,
    listing: Listing,
    errors: Vec<String>,
    watch: Watch,
    folder: tempfile::TempDir,
}

impl Rig {
    fn new() -> Self {
        let listing = Listing::of(&qm_ledger::testing::Stage::new(|_| {}).venue.genesis);
        let (mut unsigned, errors, watch): (Unsigned, _, _) = Default::default();
        unsigned.see_ledger(at(900).time, at(1000));
        Self { unsigned, listing, errors, watch, folder: tempfile::tempdir().unwrap() }
    }

    fn read(&mut self, lines: &[String], now: Moment) {
        self.errors.extend(self.unsigned.read(&self.listing, LIFE, lines, now).iter().map(|why| format!("{why:#}")));
    }

    fn sign(&mut self, now: Moment) -> Signed {
        let References { from, prices } = self.unsigned.take_due(SCHEDULE, now)?;
        Some((from.0, prices.iter().map(|&(asset, price, age)| (asset.0, price.0 / 100, age)).collect()))
    }

    fn file(&self) -> PathBuf {
        self.folder.path().join("prices")
    }

    fn replace(&self, lines: &[String]) {
        let draft = self.folder.path().join("draft");
        fs::write(&draft, lines.concat()).and_then(|()| fs::rename(draft, self.file())).unwrap();
    }

    fn append(&self, text: &str) {
        fs::File::options().create(true).append(true).open(self.file()).unwrap().write_all(text.as_bytes()).unwrap();
    }

    /// Looks at the file, and signs what is due.
    fn look(&mut self, ms: u64) -> Signed {
        match self.watch.look(&self.file()) {
            Some(Ok(lines)) => self.read(&lines, at(ms)),
            Some(Err(why)) => self.errors.push(why.to_string()),
            None => {}
        }
        self.sign(at(ms))
    }
}

#[test]
fn a_clock_that_stays_ahead_after_a_set_back_is_noticed() {
    let mut unsigned = Unsigned::default();
    unsigned.see_ledger(off(0, 60_000).time, off(0, 60_000));
    unsigned.see_set_back(SetBack(1));
    unsigned.see_ledger(at(1000).time, off(1000, 60_000));
    assert!(unsigned.is_ahead_of_ledger(SCHEDULE, off(1000, 60_000)));
}

#[test]
fn prices_are_signed_once_a_slot_when_traders_send() {
    let mut rig = Rig::new();
    rig.read(&[line("ACME", 1, 104_200)], at(104_200));
    assert_eq!([104_400, 104_500].map(|ms| rig.sign(at(ms))), [None, Some((5, vec![(0, 1, 0)]))]);
    rig.read(&[line("ACME", 2, 104_600)], at(104_600));
    rig.read(&[line("BOLT", 2, 105_100)], at(105_100));
    assert_eq!([105_200, 105_500].map(|ms| rig.sign(at(ms))), [None, Some((6, vec![(0, 2, 0), (1, 2, 0)]))]);
}

#[test]
fn a_price_that_has_waited_out_a_stall_or_for_the_opening_is_signed_with_its_age() {
    let mut rig = Rig::new();
    rig.read(&[line("ACME", 1, 20_000)], at(20_000));
    rig.read(&[line("BOLT", 1, 99_000)], at(99_000));
    assert_eq!([99_100, 99_500].map(|ms| rig.sign(at(ms))), [None, Some((0, vec![(0, 1, 79), (1, 1, 0)]))]);
    rig.read(&[line("ACME", 1, 113_200)], at(113_200));
    rig.read(&[line("BOLT", 1, 190_200)], at(190_200));
    assert_eq!([(); 2].map(|()| rig.sign(at(190_600))), [Some((91, vec![(0, 1, 77), (1, 1, 0)])), None]);
}

/// The process was stopped or has only just started, and signs in between the lines that waited in its pipe.
#[test]
fn lines_that_waited_in_a_pipe_keep_their_ages() {
    let mut rig = Rig::new();
    let signed = [125_600, 126_600, 160_600].map(|ms| {
        follow(line("ACME", 1, 113_200).as_bytes(), |lines| lines.map(|lines| rig.read(&lines, at(ms))).ok());
        rig.sign(at(ms))
    });
    assert_eq!(signed, [Some((26, vec![(0, 1, 12)])), Some((27, vec![(0, 1, 13)])), None]);
    assert!(matches!(&rig.errors[..], [why] if why.contains("ACME's price is 47 s old")));
}

#[test]
fn a_fast_clock_makes_no_price_look_newer_and_the_feed_goes_on_once_it_is_put_right() {
    let mut rig = Rig::new();
    rig.read(&[line("ACME", 1, 704_200)], off(104_200, 600_000));
    assert_eq!(rig.sign(off(104_600, 600_000)), None);
    assert_eq!(rig.sign(at(140_600)), Some((41, vec![(0, 1, 36)])));
    rig.read(&[line("ACME", 2, 141_200)], at(141_200));
    assert_eq!(rig.sign(at(141_600)), Some((42, vec![(0, 2, 0)])));
}

#[test]
fn a_feed_whose_files_all_come_equally_late_is_not_signed_as_fresh() {
    for (late_ms, age) in [(300, Some(0)), (2500, Some(2)), (20_000, Some(20)), (3_600_000, None)] {
        let mut rig = Rig::new();
        for ms in (0..8).map(|nth| 4_000_500 + 1000 * nth) {
            rig.replace(&[line("ACME", 1, ms - late_ms)]);
            assert_eq!(rig.look(ms).map(|(_, prices)| prices[0].2), age, "{late_ms} ms late");
        }
        assert_eq!(rig.errors.len(), if age.is_some() { 0 } else { 8 });
    }
}

#[test]
fn an_old_line_gets_no_newer_when_its_file_is_added_to_changed_touched_or_put_back() {
    let (mut rig, bolt) = (Rig::new(), line("BOLT", 77, 104_000));
    rig.append(&bolt);
    assert_eq!(rig.look(110_500), Some((11, vec![(1, 77, 6)])), "it was there at the start");
    rig.append(&line("ACME", 1, 111_400));
    assert_eq!(rig.look(111_500), Some((12, vec![(0, 1, 0)])), "a line is added");
    fs::write(rig.file(), bolt.clone() + &line("ACME", 2, 112_400)).unwrap();
    assert_eq!(rig.look(112_500), Some((13, vec![(0, 2, 0)])), "a line is changed in place");
    fs::write(rig.file(), line("BOLT", 78, 104_000)).unwrap();
    assert_eq!(rig.look(113_500), Some((14, vec![(1, 78, 9)])), "a price is changed, and its time is not");
    fs::File::open(rig.file()).unwrap().set_modified(std::time::SystemTime::now() + LIFE).unwrap();
    assert_eq!(rig.look(114_500), None, "it is touched");
    fs::remove_file(rig.file()).unwrap();
    assert_eq!([115_500, 116_500].map(|ms| rig.look(ms)), [None, None]);
    rig.replace(&[line("BOLT", 78, 104_000), line("ACME", 1, 111_400)]);
    assert_eq!(rig.look(117_500), None, "an earlier file is put back");
    assert!(matches!(&rig.errors[..], [why] if why.contains("cannot read")), "{:?}", rig.errors);
}

#[test]
fn of_a_symbol_that_comes_twice_the_later_time_counts_and_then_the_later_line() {
    let mut rig = Rig::new();
    let lines =
        [("ACME", 1, 9000), ("ACME", 2, 104_400), ("ACME", 3, 103_000), ("BOLT", 4, 104_000), ("BOLT", 5, 104_000)];
    rig.replace(&lines.map(|(symbol, price, seen)| line(symbol, price, seen)));
    assert_eq!((rig.look(104_500), rig.errors.len()), (Some((5, vec![(0, 2, 0), (1, 5, 0)])), 0));
}

#[test]
fn a_line_that_was_dated_in_the_future_is_not_signed_when_its_time_comes() {
    let mut rig = Rig::new();
    rig.append(&line("BOLT", 1, 3_704_000));
    assert!(rig.look(104_500).is_none() && rig.errors[0].contains("in the future"));
    rig.append(&line("ACME", 1, 3_704_400));
    assert_eq!(rig.look(3_704_500), Some((3605, vec![(0, 1, 0)])));
}

#[test]
fn a_feed_goes_on_once_its_clock_is_right_after_it_alone_was_set_back_or_forward() {
    let mut rig = Rig::new();
    let signed = [(200_500, 200_400), (201_500, 100_000), (202_500, 900_000), (203_500, 203_400)].map(|(ms, dated)| {
        rig.replace(&[line("ACME", 1, dated)]);
        rig.look(ms).is_some()
    });
    assert_eq!((signed, rig.errors.len()), ([true, false, false, true], 2));
}

#[test]
fn a_file_that_has_grown_long_is_not_utf8_or_is_half_written_is_read_from_its_end() {
    let mut rig = Rig::new();
    fs::write(rig.file(), [line("ACME", 1, 9000).repeat(60_000).as_bytes(), b"# caf\xe9\n"].concat()).unwrap();
    let last = line("ACME", 25, 104_400);
    rig.append(&(line("ACME", 2, 104_000) + &last[..6]));
    assert_eq!(rig.look(104_500), Some((5, vec![(0, 2, 0)])));
    rig.append(&last[6..]);
    assert_eq!(rig.look(105_500), Some((6, vec![(0, 25, 1)])));
    assert!(matches!(&rig.errors[..], [why] if why.contains("half written")), "{:?}", rig.errors);
}

#[test]
fn a_price_that_goes_back_to_where_it_was_within_one_stated_time_is_signed_there() {
    let mut rig = Rig::new();
    rig.append(&line("ACME", 100, 104_000));
    assert_eq!(rig.look(104_500), Some((5, vec![(0, 100, 0)])));
    for (ms, price) in [(104_600, 103), (104_700, 100)] {
        rig.append(&line("ACME", price, 104_000));
        assert_eq!(rig.look(ms), None);
    }
    assert_eq!(rig.look(105_500), Some((6, vec![(0, 100, 1)])));
}
