//! Takes in what is public in the client's reports.

use std::time::Duration;

use qm_api::Event;
use qm_client::{Checked, Declined, Recalled, Report, Settled, Tally, Timetable, Trouble};
use qm_market::Slot;
use qm_primitives::Time;
use qm_protocol::{Refusal, Verdict};
use tracing::{error, info, warn};

use super::Line;
use crate::Keeper;
use crate::standing::{self, Bar, EARLIER_KEY_FILE, RELAYS_FILE};

const TROUBLE_SHOWN: Duration = Duration::from_secs(60);

/// The slots that a report tells the end of.
pub(super) fn verdicts(report: &Report) -> Vec<&Settled> {
    match report {
        Report::Settled(settled) => vec![settled],
        Report::Recovered(recovered) => recovered.slots.iter().map(|recalled| &recalled.settled).collect(),
        _ => Vec::new(),
    }
}

impl Line {
    pub(super) fn take_named(&mut self, keeper: &mut impl Keeper, now: Time, report: &Report) {
        self.is_in_outage = matches!(report, Report::Settled(it) if it.verdict == Verdict::Refused(Refusal::Outage));
        self.note_company();
        self.hear(now, report);
        self.note_presence(report);
        self.note_proofs(report);
        self.note_times(now, report);
        self.slot_log.note(report);
        self.hear_word(keeper, report);
        self.note_company();
        keeper.hear(self, now, report);
        match report {
            Report::Settled(settled)
                if matches!(settled.verdict, Verdict::Result { .. } | Verdict::Refused(Refusal::Paused)) =>
            {
                self.events.extend(self.quotes().ok().map(Event::Quotes));
            }
            Report::Missing(slots) if self.mark.next < Some(slots.end) => {
                let start = slots.start.max(self.mark.next.unwrap_or_default());
                self.mark.gaps.insert(start..slots.end);
                if !self.has_waiver {
                    self.mark.doubts.insert(start..self.alone_from().map_or(slots.end, |from| from.min(slots.end)));
                }
                self.doubt_absences(start..slots.end, now);
                self.forget_quiet_doubts();
                self.mark.next = Some(slots.end);
                self.tally = Tally::new(&self.listing.limits, None);
            }
            Report::Recovered(recovered) => {
                for recalled in &recovered.slots {
                    keeper.recall(self, now, recalled);
                    self.recall(recalled);
                }
                for slots in &recovered.void {
                    keeper.hear(self, now, &Report::Refused(slots.clone()));
                    self.mark.gaps.remove(slots);
                    self.mark.doubts.remove(slots);
                    self.mark.unchecked.remove(slots);
                }
                self.end_trouble_if_whole();
            }
            Report::EarlierKey(until) if self.readable_from < *until => {
                self.readable_from = *until;
                // If this fails, the next start asks the archives again.
                _ = standing::write_earlier_key(&self.folder.join(EARLIER_KEY_FILE), self.new_relays.0, *until);
                self.end_trouble_if_whole();
            }
            _ => {}
        }
    }

    fn end_trouble_if_whole(&mut self) {
        if self.is_trouble_a_gap && self.lacked().count() == 0 {
            self.status.trouble = None;
        }
    }

    /// Dates the slots of a report, before the keeper hears of them.
    fn note_times(&mut self, now: Time, report: &Report) {
        if let Some(Timetable { schedule, .. }) = self.timetable {
            self.mark.calendar.follow(schedule.first_close, schedule.set_back, Some(now));
        }
        for settled in verdicts(report) {
            let earlier = self.mark.earlier.iter_mut().find(|venue| settled.slot < venue.end);
            let calendar = earlier.map_or(&mut self.mark.calendar, |venue| &mut venue.calendar);
            settled.set_back.into_iter().for_each(|set_back| calendar.note(settled.slot, set_back));
        }
    }

    fn recall(&mut self, Recalled { settled, lives, alarms, proof }: &Recalled) {
        let slot = settled.slot;
        self.is_shown |= lives.iter().any(|life| life.is_own);
        self.note_verdict(settled);
        self.mark.unproved.remove(&slot);
        self.mark.unchecked.remove(&(slot..slot.next()));
        self.status.settled = self.status.settled.max(Some(slot.0));
        alarms.iter().for_each(|alarm| self.alarm(alarm.to_string()));
        match proof {
            Some(Checked::Proved) => self.status.proved = self.status.proved.max(Some(slot.0)),
            Some(Checked::Mismatch(_)) => self.mismatch(slot),
            Some(Checked::Pending) => self.mark.unchecked.insert(slot..slot.next()),
            Some(Checked::Unchecked) | None => {}
        }
    }

    /// Has the mark show the proofs that have come, with a verdict or once none can be counted on.
    fn note_proofs(&mut self, report: &Report) {
        let is_overdue = matches!(report, Report::Sent(slot) if *slot > self.heard.next());
        if is_overdue || self.mark.void_from.is_some() || matches!(report, Report::Settled(_) | Report::Silent(_)) {
            std::mem::take(&mut self.just_proved).iter().for_each(|slot| _ = self.mark.unproved.remove(slot));
        }
    }

    fn note_verdict(&mut self, settled: &Settled) {
        if settled.slot >= self.heard {
            let refusal = settled.verdict.refusal();
            self.heard = settled.slot.next();
            if refusal != Some(Refusal::Paused) {
                self.status.unserved = refusal.map(|why| why.to_string());
            }
        }
        self.mark.outage_from = match settled.verdict {
            Verdict::Refused(Refusal::Outage) => self.mark.outage_from.or(self.mark.next),
            _ => self.mark.outage_from.filter(|&from| settled.slot < from),
        };
        self.takes_part |= matches!(settled.verdict, Verdict::Result { roster, .. } if roster.covers(self.account));
    }

    fn take_standing(&mut self, now: Time, standing: &qm_protocol::Standing) {
        self.bar = Bar::of(standing, self.account);
        let (new_key, restrictions) = (self.bar.new_key(), standing::restrictions(standing, &self.bar, &self.listing));
        if (&new_key, &restrictions) != (&self.status.new_key, &self.status.restrictions) {
            new_key.iter().for_each(|notice| error!("{notice}"));
            warn!(?restrictions, "the custodian has taken or ended a measure");
            (self.status.new_key, self.status.restrictions) = (new_key, restrictions);
            self.events.push(Event::Status(self.status()));
        }
        if self.new_relays.1.edition < standing.relays.edition {
            match standing::write_relays(&self.folder.join(RELAYS_FILE), self.new_relays.0, &standing.relays) {
                Ok(()) => self.new_relays.1 = standing.relays.clone(),
                Err(error) => self.trouble(now, format!("cannot note the new relays for the next start: {error}")),
            }
        }
    }

    fn mismatch(&mut self, slot: Slot) {
        self.alarm(format!("slot {slot}'s proof is not about this account's own order and outcome"));
    }

    /// Takes note of what is public in a report.
    fn hear(&mut self, now: Time, report: &Report) {
        match report {
            Report::Link(relay, up) => {
                info!(relay = relay.0, up, "link");
                _ = if *up { self.links.insert(*relay) } else { self.links.remove(relay) };
            }
            Report::Ready(committee) => {
                _ = self.timetable.get_or_insert(Timetable::new(committee.schedule, self.send_lead))
            }
            Report::Rescheduled(schedule) => {
                self.timetable.get_or_insert(Timetable::new(*schedule, self.send_lead)).schedule = *schedule
            }
            Report::AllRelays(true) => warn!("the first relay is down, late or false, so the others serve too"),
            Report::AllRelays(false) => tracing::info!("the first relay serves alone again"),
            Report::Lead(lead) => self.timetable.iter_mut().for_each(|timetable| timetable.lead = *lead),
            Report::Cleared(slot) => self.cleared_from = Some(*slot),
            Report::Bounded(slot) => self.bound = Some(*slot),
            Report::Life(life) => self.is_shown |= life.is_own,
            Report::HeldBack(
                _,
                Declined::Uncleared(_) | Declined::Stalled(_) | Declined::Unanswered(_) | Declined::Unannounced(_),
            ) => {}
            Report::HeldBack(_, why @ Declined::Displaced(_)) => self.trouble(now, why.to_string()),
            Report::HeldBack(slot, why) => self.held_back = Some((*slot, *why)),
            Report::Behind(is_behind) => self.is_behind = *is_behind,
            Report::Silent(why) => {
                if self.silence.replace(*why) != self.silence {
                    warn!(%why, "nothing is being sent");
                }
                self.events.push(Event::Status(self.status()));
            }
            Report::Sent(slot) => {
                self.silence = None;
                self.journal_fails_until.take_if(|last| *last < slot.0);
                self.held_back.take_if(|(last, _)| *last < *slot);
                self.first_sent.get_or_insert(*slot);
                self.status.sent = Some(slot.0);
                self.mark.next.get_or_insert(*slot);
                self.status.trouble.take_if(|_| !(self.trouble_at..=self.trouble_at + TROUBLE_SHOWN).contains(&now));
                self.events.push(Event::Status(self.status()));
            }
            Report::Settled(settled) => {
                self.status.settled = Some(settled.slot.0);
                self.note_verdict(settled);
                self.mark.unproved.extend(matches!(settled.verdict, Verdict::Result { .. }).then_some(settled.slot));
                let of_a_pause = self
                    .announced
                    .remove(&settled.slot)
                    .filter(|_| settled.verdict == Verdict::Refused(Refusal::Paused));
                self.announced = self.announced.split_off(&settled.slot.next());
                if let Some(announced) = settled.verdict.announced().or(of_a_pause.as_ref()) {
                    (self.references, self.references_at) = (Some((settled.slot, announced.current())), self.uptime);
                }
            }
            Report::References(announced) => {
                if announced.slot >= self.ration.0 {
                    self.ration = (announced.slot, announced.turn.ration);
                }
                self.announced.insert(announced.slot, announced.clone());
            }
            Report::Halted(halt) if self.mark.void_from.is_none_or(|from| halt.void_from < from) => {
                let why = Refusal::Halted(*halt).to_string();
                error!("{why}");
                (self.mark.void_from, self.status.halted) = (Some(halt.void_from), Some(why));
                self.events.push(Event::Status(self.status()));
            }
            Report::Proved(slot) => {
                self.just_proved.insert(*slot);
                self.status.proved = self.status.proved.max(Some(slot.0));
            }
            Report::Unchecked(slot) => {
                self.mark.unproved.remove(slot);
                self.mark.unchecked.insert(*slot..slot.next());
                self.trouble(now, format!("no relay supplied the fingerprints of slot {slot}: it takes an archive"));
                self.is_trouble_a_gap = true;
            }
            Report::Mismatch(slot, _) => {
                self.mark.unproved.remove(slot);
                self.mismatch(*slot);
            }
            // To new records all earlier slots are missing, and that is no trouble.
            Report::Missing(slots) => {
                let Some(next) = self.mark.next else { return };
                self.mark.unchecked.insert(slots.start..slots.end.min(next));
                self.mark.unproved.retain(|slot| !slots.contains(slot));
                let (first, last) = (slots.start, slots.end.0 - 1);
                let advice = "Their outcomes will follow once one of those in `archives` does";
                self.trouble(now, format!("no relay or archive has supplied slots {first} to {last}. {advice}"));
                self.is_trouble_a_gap = true;
            }
            Report::Indications(page) => self.spreads.publish(page, self.indication_life),
            Report::Standing(standing) => self.take_standing(now, standing),
            Report::Floor(floor) => {
                let notice =
                    format!("from slot {}, orders are served among {} traders or more", floor.from, floor.traders);
                warn!(notice, "the custodian has changed the floor");
                self.status.new_floor = Some(notice);
            }
            Report::Trouble(trouble) if trouble.alarm().is_some() => self.alarm(trouble.to_string()),
            Report::Trouble(trouble) => {
                if matches!(trouble, Trouble::Disk(_)) {
                    self.journal_fails_until = self.status.sent.map(|sent| sent + 1);
                }
                self.trouble(now, trouble.to_string());
            }
            _ => {}
        }
    }

    pub fn trouble(&mut self, now: Time, trouble: String) {
        warn!(trouble);
        (self.status.trouble, self.trouble_at, self.is_trouble_a_gap) = (Some(trouble), now, false);
    }

    /// Unlike a trouble, the first alarm stays, across restarts too, until a person clears it.
    pub(super) fn alarm(&mut self, alarm: String) {
        error!(alarm, "stop trading, and have the slot audited");
        self.mark.alarm.get_or_insert(alarm);
        self.events.push(Event::Status(self.status()));
    }
}
