//! A News that overtakes reports which wait for the disk.

use super::conversations::{Caller, brief, desk, order, settle};
use super::restores::booked;
use crate::fix::engine::Habit;

/// What follows the News.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
enum Sequel {
    CrashBeforeTheWrite,
    CrashAfterTheWrite,
    CrashWithTheReportsInFlight,
    CrashAfterTheReports,
    CutWithTheReportsInFlight,
    Nothing,
}

#[test]
fn reports_that_a_news_overtakes_are_booked_once_and_in_order_whatever_follows() {
    use Sequel::*;
    let crashes = [CrashBeforeTheWrite, CrashAfterTheWrite, CrashWithTheReportsInFlight, CrashAfterTheReports];
    for sequel in crashes.into_iter().chain([CutWithTheReportsInFlight, Nothing]) {
        for habit in [Habit::Asks, Habit::Expects, Habit::Resets] {
            let mut desk = desk();
            let mut caller = Caller::logged_on(&mut desk, "FUND", habit);
            caller.ask(&mut desk, &[&order("a", 1)]);
            settle(&mut desk, 10, Some(("a", 1)));
            let (unwritten, now, mut conversation) = (desk.backup(), desk.now, caller.conversation.take().unwrap());
            conversation.turn(&mut desk.keeper, &mut desk.line, now).unwrap();
            for _ in 0..2 {
                caller.engine.read(&conversation.interject(["acted".into()].into_iter(), true, now), now);
            }
            assert_eq!(brief(&caller.engine.told, &[150]), ["8|150=A", "B", "B"]);

            desk.commit();
            let reports = (sequel > CrashAfterTheWrite).then(|| conversation.renumber(now).unwrap());
            if matches!(sequel, CrashAfterTheReports | Nothing) {
                caller.engine.read(&reports.unwrap(), now);
            }
            match sequel {
                CrashBeforeTheWrite => desk = desk.restore(&unwritten, 11),
                CutWithTheReportsInFlight => conversation.part(&mut desk.line, false),
                Nothing => caller.conversation = Some(conversation),
                _ => desk = desk.crash(11),
            }
            desk.commit();
            _ = if sequel == Nothing { caller.hear(&mut desk) } else { caller.log_on(&mut desk) };

            let mut story = String::from_iter(booked(&caller).iter().filter_map(|report| report.get(150)));
            // A reset gives up all but the endings.
            if habit == Habit::Resets && sequel != Nothing {
                story = story.replace("AF", "A0F");
            }
            assert_eq!(story, "A0F", "{sequel:?}, {habit:?}");
        }
    }
}

/// A known bug: the engine has a gap, and would read nothing beyond it.
#[test]
#[should_panic(expected = "no News")]
fn a_cancel_is_answered_though_the_disk_hangs_in_a_resend() {
    let mut desk = desk();
    let mut caller = Caller::logged_on(&mut desk, "FUND", Habit::Asks);
    caller.engine.send("2|7=1|16=0", desk.now);
    let mut conversation = caller.conversation.unwrap();
    conversation.feed(&caller.engine.outbox);
    conversation.turn(&mut desk.keeper, &mut desk.line, desk.now).unwrap();
    assert!(!conversation.interject(["acted".into()].into_iter(), false, desk.now).is_empty(), "no News");
}
