//! Reading calendars. A library reads the zone's rule, and validators that disagreed on one minute would fork.

use std::time::Duration;

use qm_primitives::Time;
use qm_protocol::{Calendar, Hours, Venue};

use crate::Answers;

/// The start of 2027, and two years from then in steps that come round to every minute of the day.
const FROM: Duration = Duration::from_secs(1_798_761_600);
const STEP: Duration = Duration::from_mins(61);
const STEPS: u32 = 17_300;

/// The venue's own calendar, and one whose summer time begins at midnight and lasts over the new year.
pub(crate) fn answer(venue: &Venue, answers: &mut Answers) {
    let southern = Calendar {
        zone: "<-04>4<-03>,M9.1.6/24,M4.1.6/24".into(),
        hours: vec!["Mon-Fri 09:30-16:00".into(), "Sat-Sun 00:00-00:30".into(), "Sat 23:15-24:00".into()],
        holidays: vec!["2028-02-29".into()],
        closed_every_ms: 28_000,
    };
    for calendar in [&southern].into_iter().chain(&venue.genesis.pacing.calendar) {
        let times = (0..STEPS).map(|step| Time::default() + FROM + STEP * step);
        let is_open = Hours::new(calendar).ok().map(|hours| Vec::from_iter(times.map(|time| hours.is_open(time))));
        answers.add("pace", &(is_open, venue.genesis.stride(Duration::from_millis(calendar.closed_every_ms.into()))));
    }
}
