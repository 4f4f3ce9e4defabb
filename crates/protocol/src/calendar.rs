//! The hours in which a venue serves every slot.
//!
//! Every validator must read them alike, whatever its machine knows of time zones. So the genesis file holds the zone's own
//! rule, and no name to look up.

mod days;

use std::collections::BTreeSet;
use std::ops::Range;

use borsh::BorshSerialize;
use jiff::civil::Date;
use jiff::tz::TimeZone;
use qm_primitives::Time;
use serde::{Deserialize, Serialize};

pub use self::days::Days;

const DAYS: [&str; 7] = ["Mon", "Tue", "Wed", "Thu", "Fri", "Sat", "Sun"];
const DAY_MINUTES: u16 = 24 * 60;

/// A calendar, as a genesis file has it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Calendar {
    /// The time zone, as a POSIX rule such as `EST5EDT,M3.2.0,M11.1.0`.
    pub zone: String,
    /// When it is open in that zone, such as `Mon-Fri 09:30-16:00` or `Sun 18:00-24:00`.
    pub hours: Vec<String>,
    /// The dates on which it stays closed, such as `2027-12-24`.
    pub holidays: Vec<String>,
    /// While it is closed, the venue trades about this often.
    pub closed_every_ms: u32,
}

/// What must be changed in a calendar.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum CalendarError {
    #[error("zone: {0:?} is not a time zone, such as America/New_York or EST5EDT,M3.2.0,M11.1.0")]
    Zone(String),
    #[error("hours: write {0:?} like \"Mon-Fri 09:30-16:00\". Hours that pass midnight take two entries")]
    Hours(String),
    #[error("hours: list at least one")]
    NoHours,
    #[error("holidays: write {0:?} like \"2027-12-24\"")]
    Holiday(String),
}

/// A calendar that has been checked.
#[derive(Debug)]
pub struct Hours {
    zone: TimeZone,
    /// In minutes since midnight, by day from Monday.
    sessions: [Vec<Range<u16>>; DAYS.len()],
    holidays: BTreeSet<Date>,
}

impl Hours {
    /// Checks a calendar.
    pub fn new(Calendar { zone, hours, holidays, .. }: &Calendar) -> Result<Self, CalendarError> {
        let zone = TimeZone::posix(zone).map_err(|_| CalendarError::Zone(zone.clone()))?;
        let mut sessions: [Vec<_>; DAYS.len()] = Default::default();
        for text in hours {
            let (days, minutes) = read_session(text).ok_or_else(|| CalendarError::Hours(text.clone()))?;
            days.for_each(|day| sessions[day].push(minutes.clone()));
        }
        if hours.is_empty() {
            return Err(CalendarError::NoHours);
        }
        let date = |text: &String| Date::strptime("%F", text).map_err(|_| CalendarError::Holiday(text.clone()));
        Ok(Self { zone, sessions, holidays: holidays.iter().map(date).collect::<Result<_, _>>()? })
    }

    /// Whether it is open in the minute that has this time of day.
    pub fn is_open(&self, time: Time) -> bool {
        let Ok(minute) = jiff::Timestamp::from_second((time.0 / 60_000_000 * 60) as i64) else { return false };
        let local = self.zone.to_datetime(minute);
        let minute = 60 * local.hour() as u16 + local.minute() as u16;
        self.sessions_of(local.date()).iter().any(|session| session.contains(&minute))
    }

    fn sessions_of(&self, date: Date) -> &[Range<u16>] {
        if self.holidays.contains(&date) {
            &[]
        } else {
            &self.sessions[date.weekday().to_monday_zero_offset() as usize]
        }
    }
}

/// The days, from Monday, and the minutes in each. The days may run over the end of the week.
fn read_session(text: &str) -> Option<(impl Iterator<Item = usize>, Range<u16>)> {
    let (days, times) = text.split_once(' ')?;
    let (first, last) = days.split_once('-').unwrap_or((days, days));
    let [first, last] = [first, last].map(|name| DAYS.iter().position(|day| day.eq_ignore_ascii_case(name)));
    let (first, count) = (first?, (last? + DAYS.len() - first?) % DAYS.len() + 1);
    let (start, end) = times.split_once('-')?;
    let minutes = read_minute(start)?..read_minute(end)?;
    (!minutes.is_empty()).then_some(((first..first + count).map(|day| day % DAYS.len()), minutes))
}

fn read_minute(text: &str) -> Option<u16> {
    if text == "24:00" {
        return Some(DAY_MINUTES);
    }
    let time = jiff::civil::Time::strptime("%H:%M", text).ok()?;
    Some(60 * time.hour() as u16 + time.minute() as u16)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn new_york(hours: &[&str], holidays: &[&str]) -> Result<Hours, CalendarError> {
        let [hours, holidays] = [hours, holidays].map(|list| list.iter().map(|&it| it.to_owned()).collect());
        Hours::new(&Calendar { zone: "EST5EDT,M3.2.0,M11.1.0".into(), hours, holidays, closed_every_ms: 1 })
    }

    #[test]
    fn hours_follow_summer_time_weekends_and_holidays() {
        let hours = new_york(&["Mon-Fri 09:30-16:00", "Sat-Sun 23:00-24:00"], &["2027-03-16"]).unwrap();
        for (utc, is_open) in [
            ("2027-03-12T14:29:59Z", false),
            ("2027-03-12T14:30:00Z", true),
            ("2027-03-12T20:59:59Z", true),
            ("2027-03-12T21:00:00Z", false),
            ("2027-03-13T15:00:00Z", false),
            ("2027-03-14T04:59:00Z", true),
            ("2027-03-15T03:59:00Z", true),
            ("2027-03-15T04:00:00Z", false),
            ("2027-03-15T13:30:00Z", true),
            ("2027-03-15T20:00:00Z", false),
            ("2027-03-16T15:00:00Z", false),
        ] {
            let time = Time(utc.parse::<jiff::Timestamp>().unwrap().as_microsecond() as u64);
            assert_eq!(hours.is_open(time), is_open, "{utc}");
        }
        assert!(!hours.is_open(Time(u64::MAX)));
    }

    #[test]
    fn what_cannot_be_read_is_named() {
        for bad in ["Mon", "Mon-Fry 09:00-10:00", "Mon 22:00-02:00", "Mon 09:00-09:00", "Mon 09:00-24:01", "Mon 9-5"] {
            assert!(new_york(&[bad], &[]).unwrap_err().to_string().contains(bad));
        }
        assert!(matches!(new_york(&[], &[]), Err(CalendarError::NoHours)));
        assert!(matches!(new_york(&["Mon 09:00-10:00"], &["2027-02-30"]), Err(CalendarError::Holiday(_))));
    }
}
