//! Tells a price file that has been written from one that has only come back, as when its folder is mounted again.
//!
//! A file that was slow to arrive looks just like a new one from a feed whose clock is slow. So that clock counts as right until
//! two files that were seen to arrive agree on how slow it is, and whatever age that does not explain is the file's own.

use std::collections::VecDeque;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::io::Read;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, SystemTime};

/// Some file systems keep times no finer than this.
const JUST_NOW: Duration = Duration::from_secs(2);
/// What may be older than this when it is found is not signed at all.
pub const OLDEST: Duration = Duration::from_secs(10);
/// How many files show the feed's clock.
const RECENT_FILES: usize = 5;

/// Two writes may well have one time, and one length.
#[derive(Clone, Copy, PartialEq)]
pub struct Version {
    written: SystemTime,
    /// A hash.
    contents: u64,
    inode: u64,
}

impl Version {
    /// `None` while the file is out of reach.
    pub fn of(file: &Path) -> Option<Self> {
        let (mut found, mut bytes) = (std::fs::metadata(file).ok()?, Vec::new());
        if found.is_file() {
            // Another may be renamed over it at any moment, so the time and the contents come from one opening.
            let mut opened = std::fs::File::open(file).ok()?;
            found = opened.metadata().ok()?;
            opened.read_to_end(&mut bytes).ok()?;
        }
        let contents = BuildHasherDefault::<DefaultHasher>::new().hash_one(bytes);
        Some(Self { written: found.modified().ok()?, contents, inode: found.ino() })
    }
}

#[derive(Debug, PartialEq)]
pub enum Change {
    None,
    /// So long before it was found.
    Written(Duration),
    /// The same, if that is too long.
    Late(Duration),
    Gone,
    /// It is no newer than it has been, or was there at the start.
    PutBack,
}

impl Change {
    fn after(delay: Duration) -> Self {
        match delay {
            _ if delay < JUST_NOW => Self::Written(Duration::ZERO),
            _ if delay <= OLDEST => Self::Written(delay),
            _ => Self::Late(delay),
        }
    }
}

/// What has been seen of the file.
#[derive(Default)]
pub struct Versions {
    present: Option<Version>,
    last_time: Option<SystemTime>,
    /// This is later than the last if an old file was put back, or the feed's clock was set back.
    newest_time: Option<SystemTime>,
    /// How old each of the last new files seemed when it came.
    ages: VecDeque<Duration>,
}

impl Versions {
    pub fn see(&mut self, version: Option<Version>, now: SystemTime) -> Change {
        let before = std::mem::replace(&mut self.present, version);
        let time = match version {
            _ if version == before => return Change::None,
            Some(version) => Some(version.written),
            None => return Change::Gone,
        };
        let is_same_instant =
            before.zip(version).is_some_and(|(old, new)| old.written == new.written && old.contents != new.contents);
        let is_recent = (Some(now - OLDEST)..Some(now + JUST_NOW)).contains(&time);
        let age = time.and_then(|time| now.duration_since(time).ok()).unwrap_or_default();
        let is_newest = time > self.newest_time;
        let is_set_back = is_recent && time > self.last_time && time != self.newest_time;
        let is_first = self.newest_time.is_none();
        (self.last_time, self.newest_time) = (time, time.max(self.newest_time));
        if is_newest && !is_first {
            self.arrival(age)
        } else if is_set_back {
            Change::after(age)
        } else if is_same_instant {
            Change::Written(Duration::ZERO)
        } else {
            Change::PutBack
        }
    }

    /// A file has come that is newer than any before, and seems this old.
    fn arrival(&mut self, age: Duration) -> Change {
        self.ages.push_front(age);
        self.ages.truncate(RECENT_FILES);
        let mut ages = Vec::from(self.ages.clone());
        ages.sort();
        let slow_by = ages.windows(2).find(|pair| pair[1] - pair[0] < JUST_NOW).map_or(Duration::ZERO, |pair| pair[0]);
        // A file that seems younger than that shows that the clock is not so slow.
        Change::after(age.checked_sub(slow_by).unwrap_or(age))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What each look finds: a file with this time and inode, or with a time of zero none. The inode's tens are its contents.
    /// It gives the time of the file at the start, and of each that is signed.
    fn written(looks: &[(u64, u64)]) -> Vec<u64> {
        written_at(60, looks)
    }

    fn written_at(now: u64, looks: &[(u64, u64)]) -> Vec<u64> {
        let mut versions = Versions::default();
        let is_written = |&(nth, &(time, inode)): &(usize, &(u64, u64))| {
            let version =
                Version { written: SystemTime::UNIX_EPOCH + Duration::from_secs(time), contents: inode / 10, inode };
            let change = versions.see((time > 0).then_some(version), SystemTime::UNIX_EPOCH + Duration::from_secs(now));
            nth == 0 || matches!(change, Change::Written(_))
        };
        looks.iter().enumerate().filter(is_written).map(|(_, &(time, _))| time).collect()
    }

    /// A file arrives every 30 s, and seems so many ms old. The first is there at the start. This gives the age that each of the
    /// others is signed with.
    fn signed_ages(ages: &[u64]) -> Vec<Option<u128>> {
        let mut versions = Versions::default();
        let see = |(nth, &age): (u64, &u64)| {
            let now = SystemTime::UNIX_EPOCH + Duration::from_secs(1000 + 30 * nth);
            let version = Version { written: now - Duration::from_millis(age), contents: nth, inode: nth };
            if let Change::Written(delay) = versions.see(Some(version), now) { Some(delay.as_millis()) } else { None }
        };
        (0..).zip(ages).map(see).collect::<Vec<_>>().split_off(1)
    }

    #[test]
    fn a_file_that_comes_back_is_not_written_again() {
        assert_eq!(written_at(9, &[(5, 1), (0, 0), (5, 1), (0, 0), (5, 2), (5, 2), (0, 0), (6, 2)]), [5, 6]);
        assert_eq!(
            written_at(9, &[(5, 1), (2, 7), (5, 1), (2, 7), (6, 1)]),
            [5, 6],
            "an old file lies under the mount"
        );
        assert_eq!(written_at(9, &[(5, 1), (5, 2)]), [5], "a copy has kept its time");
    }

    #[test]
    fn an_old_file_that_takes_the_place_of_an_older_one_is_not_signed_and_a_feed_with_a_slow_clock_is() {
        assert_eq!(written(&[(1, 1), (20, 12), (21, 23), (59, 34)]), [1, 21, 59]);
    }

    #[test]
    fn a_live_feed_whose_delay_varies_is_signed_and_each_file_with_its_own_age() {
        assert_eq!(signed_ages(&[0, 300, 2500, 300, 2500]), [0, 2500, 0, 2200].map(Some));
        assert_eq!(signed_ages(&[0, 5300, 7500, 5300, 7500]), [5300, 7500, 0, 2200].map(Some), "its clock is slow");
    }

    #[test]
    fn a_slow_feed_loses_one_file_to_a_first_that_was_made_on_this_machine() {
        assert_eq!(written(&[(59, 1), (52, 12), (55, 23), (58, 34)]), [59, 55, 58]);
    }

    #[test]
    fn only_files_that_were_seen_to_arrive_and_agree_show_a_slow_clock() {
        assert_eq!(signed_ages(&[40_000, 40_100]), [None], "a share is mounted over a file that is as old");
        assert_eq!(signed_ages(&[0, 40_000, 43_000, 20_000]), [None; 3]);
        assert_eq!(signed_ages(&[0, 300, 300, 20_000, 20_000]), [Some(0), Some(0), None, None], "a backlog");
        assert_eq!(
            signed_ages(&[0, 25_000, 25_100, 15_000]),
            [None, Some(0), None],
            "a better file shows the two were late"
        );
    }

    #[test]
    fn a_feed_goes_on_after_its_clock_has_become_slow() {
        let ages = signed_ages(&[0, 0, 0, 20_000, 20_000, 20_000, 20_000]);
        assert_eq!(ages[2..], [None, None, None, Some(0)]);
    }

    /// It looks just like one whose clock is slow.
    #[test]
    #[should_panic(expected = "signed as fresh")]
    fn a_feed_whose_files_all_come_equally_late_is_not_signed_as_fresh() {
        assert!(!signed_ages(&[0, 20_000, 20_000]).contains(&Some(0)), "an old price is signed as fresh");
    }

    #[test]
    fn two_old_files_that_are_put_back_in_turn_are_not_signed() {
        assert_eq!(written(&[(50, 1), (7, 2), (8, 3)]), [50], "an old price is signed");
    }

    #[test]
    fn a_new_price_with_the_time_and_length_of_the_last_is_written() {
        let (file, mut versions) = (tempfile::NamedTempFile::new().unwrap(), Versions::default());
        for price in ["", "ACME 100.00\n", "ACME 105.00\n"] {
            std::fs::write(&file, price).unwrap();
            file.as_file().set_modified(SystemTime::UNIX_EPOCH).unwrap();
            let change = versions.see(Version::of(file.path()), SystemTime::now());
            assert!(price.is_empty() || change == Change::Written(Duration::ZERO));
        }
    }

    #[test]
    fn a_feed_goes_on_after_two_writes_at_one_time_and_after_its_clock_is_set_back() {
        assert_eq!(written_at(9, &[(50, 1), (50, 12), (7, 3), (8, 4), (9, 5)]), [50, 50, 8, 9]);
    }

    /// Its files look just like old ones that are put back in turn.
    #[test]
    #[should_panic(expected = "its prices are not signed")]
    fn a_feed_goes_on_though_its_clock_alone_is_set_back_to_a_wrong_time() {
        assert_eq!(written(&[(50, 1), (50, 12), (7, 3), (8, 4), (9, 5)]), [50, 50, 8, 9], "its prices are not signed");
    }

    #[test]
    fn a_feed_whose_clock_alone_is_set_back_goes_on_once_that_has_passed_its_latest_file() {
        assert_eq!(written(&[(50, 1), (48, 12), (49, 23), (50, 34), (51, 45)]), [50, 51]);
    }
}
