//! Tells a price file that has been written from one that has only come back, as when its folder is mounted again.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, SystemTime};

/// Some file systems keep times no finer than this.
const JUST_NOW: Duration = Duration::from_secs(2);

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
        let found = std::fs::metadata(file).ok()?;
        let bytes = found.is_file().then(|| std::fs::read(file)).transpose().ok()?;
        let contents = BuildHasherDefault::<DefaultHasher>::new().hash_one(bytes);
        Some(Self { written: found.modified().ok()?, contents, inode: found.ino() })
    }
}

#[derive(Debug, PartialEq)]
pub enum Change {
    None,
    Written,
    Gone,
    /// It was not written just now, by this machine's clock or by the feed's.
    PutBack,
}

/// What has been seen of the file.
#[derive(Default)]
pub struct Versions {
    present: Option<Version>,
    last_time: Option<SystemTime>,
    /// This is later than the last if an old file was put back, or the feed's clock was set back.
    newest_time: Option<SystemTime>,
    /// How old that one seemed when it came. A feed whose clock is slow keeps to that, and an old file does not.
    newest_age: Option<Duration>,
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
        let is_recent = (Some(now - JUST_NOW)..Some(now + JUST_NOW)).contains(&time);
        let age = time.and_then(|time| now.duration_since(time).ok()).unwrap_or_default();
        let keeps_pace = age < JUST_NOW || self.newest_age.is_none_or(|usual| usual.abs_diff(age) < JUST_NOW);
        if time > self.newest_time {
            self.newest_age = Some(age);
        }
        let is_later =
            time > self.newest_time && keeps_pace || is_recent && time > self.last_time && time != self.newest_time;
        (self.last_time, self.newest_time) = (time, time.max(self.newest_time));
        if is_same_instant || is_later { Change::Written } else { Change::PutBack }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each look finds a file with this time and inode, or with a time of zero none. The inode's tens are its contents.
    fn written(looks: &[(u64, u64)]) -> Vec<u64> {
        written_at(60, looks)
    }

    fn written_at(now: u64, looks: &[(u64, u64)]) -> Vec<u64> {
        let mut versions = Versions::default();
        let is_written = |&&(time, inode): &&(u64, u64)| {
            let version =
                Version { written: SystemTime::UNIX_EPOCH + Duration::from_secs(time), contents: inode / 10, inode };
            versions.see((time > 0).then_some(version), SystemTime::UNIX_EPOCH + Duration::from_secs(now))
                == Change::Written
        };
        looks.iter().filter(is_written).map(|&(time, _)| time).collect()
    }

    #[test]
    fn a_file_that_comes_back_is_not_written_again() {
        assert_eq!(written(&[(5, 1), (0, 0), (5, 1), (0, 0), (5, 2), (5, 2), (0, 0), (6, 2)]), [5, 6]);
        assert_eq!(written(&[(5, 1), (2, 7), (5, 1), (2, 7), (6, 1)]), [5, 6], "an old file lies under the mount");
        assert_eq!(written(&[(5, 1), (5, 2)]), [5], "a copy has kept its time");
    }

    #[test]
    fn an_old_file_that_takes_the_place_of_an_older_one_is_not_signed_and_a_feed_with_a_slow_clock_is() {
        assert_eq!(written(&[(1, 1), (20, 12), (21, 23), (59, 34)]), [1, 21, 59]);
    }

    #[test]
    fn two_old_files_that_are_put_back_in_turn_are_not_signed() {
        assert_eq!(written(&[(50, 1), (7, 2), (8, 3)]), [50], "an old price is signed");
    }

    #[test]
    fn a_new_price_with_the_time_and_length_of_the_last_is_written() {
        let (file, mut versions) = (tempfile::NamedTempFile::new().unwrap(), Versions::default());
        for price in ["ACME 100.00\n", "ACME 105.00\n"] {
            std::fs::write(&file, price).unwrap();
            file.as_file().set_modified(SystemTime::UNIX_EPOCH).unwrap();
            assert_eq!(versions.see(Version::of(file.path()), SystemTime::now()), Change::Written);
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
