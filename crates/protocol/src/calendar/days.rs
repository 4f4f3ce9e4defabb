//! A venue's trading days. No rule of the ledger reads them.
//!
//! A day begins at midnight in the venue's zone, or with a session that runs across that midnight. So none begins within a
//! session, unless that lasts a whole date.

use std::ops::Range;
use std::sync::Arc;

use jiff::civil::{Date, DateTime};
use jiff::tz::TimeZone;
use jiff::{Timestamp, ToSpan};
use qm_primitives::Time;

use super::{DAY_MINUTES, Hours};

/// See the module. With no calendar they are those of UTC.
pub struct Days(pub(crate) Option<Arc<Hours>>);

impl Days {
    /// The one that has this time.
    pub fn of(&self, time: Time) -> Range<Time> {
        let date = self.date(time);
        let end = self.end(date);
        if time < end {
            self.end(date.saturating_sub(1.day()))..end
        } else {
            end..self.end(date.saturating_add(1.day()))
        }
    }

    /// The last moment before that day's last close, or before its end if it has no more.
    pub fn last_moment(&self, time: Time) -> Time {
        let (day, today) = (self.of(time), self.date(time));
        let closes = [today, today.saturating_add(1.day())].into_iter().flat_map(|date| self.closes(date));
        Time(closes.filter(|&close| time < close && close <= day.end).max().unwrap_or(day.end).0.saturating_sub(1))
    }

    /// The same for the whole day that has a date's noon. The date is that of this time in UTC.
    pub fn last_moment_of_date(&self, time: Time) -> Time {
        self.last_moment(self.of(self.time(Self(None).date(time), DAY_MINUTES / 2)).start)
    }

    fn zone(&self) -> TimeZone {
        self.0.as_ref().map_or(TimeZone::UTC, |hours| hours.zone.clone())
    }

    fn date(&self, time: Time) -> Date {
        let time = i64::try_from(time.0).ok().and_then(|us| Timestamp::from_microsecond(us).ok());
        self.zone().to_datetime(time.unwrap_or(Timestamp::MAX)).date()
    }

    fn time(&self, date: Date, minute: u16) -> Time {
        let local = DateTime::from(date).saturating_add(i64::from(minute).minutes());
        Time(self.zone().to_timestamp(local).unwrap_or(Timestamp::MAX).as_microsecond().max(0) as u64)
    }

    fn sessions(&self, date: Date) -> &[Range<u16>] {
        self.0.as_ref().map_or(&[], |hours| hours.sessions_of(date))
    }

    fn is_open(&self, date: Date, minute: u16) -> bool {
        let (date, minute) = if minute == DAY_MINUTES { (date.saturating_add(1.day()), 0) } else { (date, minute) };
        self.sessions(date).iter().any(|session| session.contains(&minute))
    }

    fn closes(&self, date: Date) -> impl Iterator<Item = Time> {
        let ends = self.sessions(date).iter().map(|session| session.end);
        ends.filter(move |&end| !self.is_open(date, end)).map(move |end| self.time(date, end))
    }

    /// When the day ends that has this date's first minute.
    fn end(&self, date: Date) -> Time {
        let starts = self.sessions(date).iter().map(|session| session.start);
        let last_opening = starts.filter(|&start| start > 0 && !self.is_open(date, start - 1)).max();
        let runs_on = self.is_open(date, DAY_MINUTES - 1) && self.is_open(date, DAY_MINUTES);
        self.time(date, last_opening.filter(|_| runs_on).unwrap_or(DAY_MINUTES))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Calendar;

    fn days(zone: &str, hours: &[&str]) -> Days {
        let (hours, holidays) = (hours.iter().map(|&it| it.into()).collect(), vec!["2027-01-26".into()]);
        Days(Some(Hours::new(&Calendar { zone: zone.into(), hours, holidays, closed_every_ms: 1 }).unwrap().into()))
    }

    fn utc(text: &str) -> Time {
        Time(format!("2027-{text}:00Z").parse::<Timestamp>().unwrap().as_microsecond() as u64)
    }

    #[test]
    fn no_day_ends_within_a_session_and_a_day_order_ends_with_the_last() {
        let sydney = days("AEST-10AEDT,M10.1.0,M4.1.0/3", &["Mon-Fri 10:00-12:00", "Mon-Fri 13:00-16:00"]);
        let overnight = days("EST5", &["Sun-Thu 18:00-24:00", "Mon-Fri 00:00-17:00"]);
        let always = days("EST5", &["Mon-Sun 00:00-24:00"]);
        for (days, time, start, close, end) in [
            (&Days(None), "01-11T23:30", "01-11T00:00", "01-12T00:00", "01-12T00:00"),
            (&sydney, "01-11T23:30", "01-11T13:00", "01-12T05:00", "01-12T13:00"),
            (&sydney, "01-12T05:00", "01-11T13:00", "01-12T13:00", "01-12T13:00"),
            // A holiday, and the day on which summer time ends.
            (&sydney, "01-25T23:30", "01-25T13:00", "01-26T13:00", "01-26T13:00"),
            (&sydney, "04-03T20:00", "04-03T13:00", "04-04T14:00", "04-04T14:00"),
            (&overnight, "01-10T23:00", "01-10T23:00", "01-11T22:00", "01-11T23:00"),
            (&overnight, "01-11T15:00", "01-10T23:00", "01-11T22:00", "01-11T23:00"),
            (&always, "01-11T15:00", "01-11T05:00", "01-12T05:00", "01-12T05:00"),
        ] {
            assert_eq!(days.of(utc(time)), utc(start)..utc(end), "{time}");
            assert_eq!(days.last_moment(utc(time)).0 + 1, utc(close).0, "{time}");
        }
        assert_eq!(sydney.last_moment_of_date(utc("01-12T00:00")).0 + 1, utc("01-12T05:00").0);
        assert_eq!(overnight.last_moment_of_date(utc("01-11T00:00")).0 + 1, utc("01-11T22:00").0);
        assert!(sydney.last_moment(Time(u64::MAX)) > utc("01-12T00:00"));
    }
}
