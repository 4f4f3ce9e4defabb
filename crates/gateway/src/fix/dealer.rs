//! A session's business at the desk: it carries out requests, and tells what has become of them.
//!
//! A new kind of request is a [`Request`] and an arm of [`Dealer::answer`]. A new kind of report is a difference that
//! [`Dealer::catch_up`] finds between the records and what the session has been told. Neither needs to think of crashes,
//! resends or other sessions: a [`Turn`] has the desk to itself, and all that it does and says is one transaction.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use qm_market::Slot;
use qm_primitives::Time;

use super::reports::{self, Refusal, Subject, Told};
use super::request::Request;
use super::session::{CLOCK_TOLERANCE, Logon, Session};
use super::tables::{FILLS, Fill, Owed, PUT_OFF, PutOff};
use super::tag;
use super::wire::Message;
use crate::desk::unlisted::{self, FINDS, REJECTIONS, Rejection};
use crate::line::Line;
use crate::store::Change;
use crate::{Blotter, Code, OrderRequest, OrderState, Problem, StoreError, Ticket};

/// An engine resends every order that a backup lacks, which may be thousands. A turn looks at so many of them.
const PUT_OFF_AT_ONCE: usize = 64;
/// A request for a status waits only while its session has fewer ids waiting.
const MAX_PUT_OFF: usize = 1024;
/// A daemon with an empty folder finds its whole history.
const FINDS_AT_ONCE: usize = 256;
/// A session that the records lack may be one that a backup has lost. It hears of what was found this recently.
const RECENT_FINDS: Duration = Duration::from_secs(7 * 86_400);
/// An engine sends again what it could not send while the daemon was down. By this age the trader has moved on.
const OLDEST_ORDER: Duration = Duration::from_secs(120);
/// An engine may give its times in whole seconds.
const COARSEST_TIME: Duration = Duration::from_secs(1);

/// What a dealer has to hand in one turn.
pub struct Turn<'a> {
    pub session: &'a mut Session,
    pub line: &'a mut Line,
    blotter: &'a mut Blotter,
    changes: &'a mut Vec<Change>,
    /// The rows of [`FILLS`] among those changes.
    fills: BTreeMap<u64, Fill>,
    now: Time,
}

impl<'a> Turn<'a> {
    pub fn new(
        blotter: &'a mut Blotter,
        line: &'a mut Line,
        session: &'a mut Session,
        changes: &'a mut Vec<Change>,
        now: Time,
    ) -> Self {
        Self { session, line, blotter, changes, fills: BTreeMap::new(), now }
    }

    /// Whether the records are behind what this turn has done, so that it must answer nothing more.
    pub fn has_written(&self) -> bool {
        self.line.has_rows_to_write() || !self.changes.is_empty()
    }

    fn send(&mut self, message: Message) {
        self.session.send(message, self.now);
    }

    /// What the session knows of a fill in this slot.
    fn fill(&self, slot: u64) -> Result<Option<Fill>, StoreError> {
        match self.fills.get(&slot) {
            Some(fill) => Ok(Some(fill.clone())),
            None => FILLS.get(&self.line.store, self.session.client(), slot),
        }
    }

    fn note(&mut self, slot: u64, fill: Fill) {
        self.changes.push(FILLS.put(self.session.client(), slot, &fill));
        self.fills.insert(slot, fill);
    }

    /// The id gets its answer now, and not later.
    fn stop_waiting(&mut self, id: &str) {
        let key = PutOff::key(id);
        self.changes.push(PUT_OFF.clear(self.session.client(), key..key + 1));
    }

    fn is_waiting(&self, id: &str) -> Result<bool, StoreError> {
        Ok(PUT_OFF.get(&self.line.store, self.session.client(), PutOff::key(id))?.is_some())
    }

    /// Keeps the fill of an order that the session is told of, or sends its Trade Cancel if it is void and has had none.
    /// The records may be a backup, so the client may have had the fill whatever they say.
    fn follow_fill(&mut self, subject: &Subject) -> Result<(), StoreError> {
        let slot = subject.ticket.slot;
        match subject.ticket.state {
            OrderState::Filled if self.fill(slot)?.is_none() => {
                self.note(slot, Fill::Stands(reports::fill(subject, slot)))
            }
            OrderState::Void => match self.fill(slot)? {
                Some(Fill::Undone) => {}
                Some(Fill::Stands(report)) => self.undo(slot, &report),
                None => self.undo(slot, &reports::fill(subject, slot)),
            },
            _ => {}
        }
        Ok(())
    }

    /// A packet holds only a label of its ClOrdID, and nothing of its session. So the fill of an order that was found is
    /// told under the id it was found by.
    fn tell_find(&mut self, ticket: &Ticket) -> Result<(), StoreError> {
        if ticket.state == OrderState::Filled && self.fill(ticket.slot)?.is_none() {
            let report = reports::fill(&Subject::of(self.line, ticket)?, ticket.slot);
            self.send(reports::perhaps_again(report.clone()));
            self.note(ticket.slot, Fill::Stands(report));
        }
        Ok(())
    }

    fn undo(&mut self, slot: u64, fill: &Message) {
        let cancel = reports::trade_cancel(fill, slot, self.now);
        self.send(if self.line.precedes_this_life(Slot(slot)) { reports::perhaps_again(cancel) } else { cancel });
        self.note(slot, Fill::Undone);
    }
}

/// See the module.
pub struct Dealer {
    owed: Owed,
    /// Where in [`PUT_OFF`] the next turn goes on.
    put_off_from: u64,
    /// The first void slot that this connection has been told of, and the first order that may yet turn out void.
    halt: Option<(Slot, u64)>,
    /// An order that is sent again within this long of its first sending was first sent in this life of the daemon. It is
    /// fixed at the Logon, as a later message may have waited in the socket for any time.
    lived: Duration,
    /// So was one that was first sent from this time on, by the client's clock.
    logged_on: Time,
    /// The client has reset its numbers, and has yet to be told if that has lost it anything.
    must_ask: bool,
}

impl Dealer {
    pub fn new(logon: &Logon, uptime: Duration, owed: Owed) -> Self {
        Self {
            owed,
            put_off_from: 0,
            halt: None,
            lived: uptime.saturating_sub(COARSEST_TIME),
            logged_on: logon.sent,
            must_ask: logon.resets,
        }
    }

    /// What a session is owed that the records do not have.
    pub fn owed_at_first(line: &Line, now: Time) -> Result<Owed, StoreError> {
        let finds = FINDS.range(&line.store, "", 0..=u64::MAX, usize::MAX)?;
        let old = finds.iter().take_while(|&&(_, found_ms)| now.since(Time(1000 * found_ms)) > RECENT_FINDS);
        Ok(Owed { finds_from: old.last().map_or(0, |(number, _)| number + 1), ..Owed::default() })
    }

    pub fn owed(&mut self, session: &Session) -> &Owed {
        let until = &mut self.owed.forgotten_until_us;
        *until = session.forgotten_until().map_or(*until, |time| time.0);
        &self.owed
    }

    /// Sends every report that is due, in the order of their slots.
    pub fn catch_up(&mut self, turn: &mut Turn) -> Result<(), Problem> {
        for void in Vec::from_iter(turn.line.voids()) {
            undo_known_fills(turn, void.start.0..=void.end.0 - 1)?;
        }
        let mut tickets = Vec::new();
        for id in self.owed.watched.keys() {
            tickets.extend(turn.line.store.named::<Ticket>(id)?);
        }
        self.owed.watched.retain(|id, _| tickets.iter().any(|ticket| ticket.id == *id));
        let finds = FINDS.range(&turn.line.store, "", self.owed.finds_from..=u64::MAX, FINDS_AT_ONCE)?;
        for &(number, _) in &finds {
            tickets.push(turn.line.store.entry(number)?);
            self.owed.finds_from = number + 1;
        }
        // A halt rules on slots that have not come.
        let latest = turn.line.mark.next.unwrap_or_default().0.saturating_sub(1);
        tickets.sort_by_key(|ticket| (ticket.slot.min(latest), ticket.number));
        for ticket in &tickets {
            if self.owed.watched.contains_key(&ticket.id) {
                self.tell(turn, &Subject::of(turn.line, ticket)?)?;
            } else {
                turn.tell_find(ticket)?;
            }
        }
        // An engine that keeps its numbers is asked for its orders again.
        if !finds.is_empty() && std::mem::take(&mut self.must_ask) {
            let news = "the daemon's records had lost orders: ask for the status of each that you have open";
            turn.session.notify(news, turn.now);
        }
        self.tell_of_a_halt(turn)?;
        self.answer_put_off(turn)
    }

    fn answer_put_off(&mut self, turn: &mut Turn) -> Result<(), Problem> {
        let keys = self.put_off_from..=u64::MAX;
        let mut rows = PUT_OFF.range(&turn.line.store, turn.session.client(), keys, PUT_OFF_AT_ONCE + 1)?;
        self.put_off_from = rows.get(PUT_OFF_AT_ONCE).map_or(0, |&(key, _)| key);
        rows.truncate(PUT_OFF_AT_ONCE);
        rows.sort_by(|(_, one), (_, other)| one.id.cmp(&other.id));
        for (_, row) in rows {
            match turn.line.store.named(&row.id)? {
                Some(ticket) => self.show(turn, &ticket, &row.rejection)?,
                None => match deny(turn, &row)? {
                    Denial::Final(answer) => turn.send(answer),
                    Denial::Pending(_) => continue,
                },
            }
            turn.stop_waiting(&row.id);
        }
        Ok(())
    }

    /// Call it only after [`Self::catch_up`], and if the turn has written nothing.
    pub fn answer(&mut self, turn: &mut Turn, message: &Message) -> Result<(), Problem> {
        let now = turn.now;
        match Request::read(message, &turn.line.listing) {
            Err(flaw) => turn.session.reject(message, &flaw, now),
            Ok(Request::Refused(answer)) => turn.send(answer),
            Ok(Request::Order { request, first_sent }) => self.order(turn, message, request, first_sent)?,
            Ok(Request::BadOrder { id, why, advice }) => match turn.line.store.named(&id)? {
                Some(other) => turn.send(reports::duplicate(message, &other, now)),
                None => refuse(turn, PutOff::new(&id, None, reports::rejection(message, why, &advice, now)))?,
            },
            Ok(Request::Status(id)) => {
                let unknown = reports::rejection(message, Refusal::UnknownOrder, "no order has that ClOrdID", now);
                let unknown = reports::echo(unknown, message, &[tag::ORD_STATUS_REQ_ID]);
                match turn.line.store.named(&id)? {
                    Some(ticket) => self.show(turn, &ticket, message)?,
                    None => refuse(turn, PutOff::new(&id, None, unknown))?,
                }
            }
            Ok(Request::Quote { symbol, side, size }) => {
                let quote = turn.line.quotes().and_then(|all| reports::quote(message, &all, (&symbol, side, size)));
                turn.send(quote.unwrap_or_else(|problem| reports::no_quote(message, &problem)));
            }
        }
        Ok(())
    }

    fn order(
        &mut self,
        turn: &mut Turn,
        message: &Message,
        request: OrderRequest,
        first_sent: Time,
    ) -> Result<(), Problem> {
        let (id, terms, now) = (request.id.clone(), request.order(&turn.line.listing).ok(), turn.now);
        let known = turn.line.store.named::<Ticket>(&id)?;
        // This message gets an answer in its place.
        if turn.is_waiting(&id)? {
            turn.stop_waiting(&id);
        }
        if let (None, Some(why)) = (&known, self.staleness(turn, message, first_sent)) {
            let row = PutOff::new(&id, terms, reports::rejection(message, Refusal::Stale, &why, now));
            let opened = turn.line.close(Slot(0)).unwrap_or(Time(0));
            let may_have_ended = first_sent.0 < self.owed(turn.session).forgotten_until_us
                && self.may_precede_this_life(message, first_sent)
                && opened.since(first_sent) <= CLOCK_TOLERANCE;
            return refuse(turn, PutOff { may_have_ended, ..row });
        }
        match (turn.blotter.submit(turn.line, now, request), known) {
            // The order is on the line, so nothing after this may fail.
            (Ok((ticket, true)), _) => {
                turn.send(reports::taken(&ticket, now));
                self.owed.watched.insert(id, Told::Taken);
            }
            (Ok((ticket, false)), _) => self.show(turn, &ticket, message)?,
            (Err(problem), _) if problem.code == Code::Stopped => return Err(problem),
            // The client must not think the other order rejected.
            (Err(_), Some(other)) => turn.send(reports::duplicate(message, &other, now)),
            (Err(Problem { code, message: advice }), None) => {
                refuse(turn, PutOff::new(&id, terms, reports::rejection(message, code.into(), &advice, now)))?;
            }
        }
        Ok(())
    }

    /// Why an order that the records lack must not be taken. They may be a backup, which lacks one that an earlier life
    /// called canceled or rejected. The client's clock need not agree with the daemon's, so only spans are compared.
    fn staleness(&mut self, turn: &Turn, message: &Message, first_sent: Time) -> Option<String> {
        let age = turn.now.since(first_sent);
        if age > OLDEST_ORDER {
            return Some(format!("it was first sent {} s ago", age.as_secs()));
        }
        let forgotten_until = Time(self.owed(turn.session).forgotten_until_us);
        if self.may_precede_this_life(message, first_sent) {
            return Some("it was first sent before the daemon started, or may have been".into());
        }
        // With no flag, an order is old only if it was made in the very time that the records may lack.
        let recorded_until = turn.line.close(Slot(turn.line.began_from.0.saturating_sub(1))).unwrap_or(Time(0));
        let made = message.time(tag::TRANSACT_TIME).ok()?;
        let is_unrecorded = waited(message, made) <= turn.now.since(recorded_until) + COARSEST_TIME;
        (made < forgotten_until && self.may_precede_this_life(message, made) && is_unrecorded).then(|| {
            "its TransactTime (60) is from just before the daemon started, so it may have been rejected then".into()
        })
    }

    fn may_precede_this_life(&self, message: &Message, time: Time) -> bool {
        time < self.logged_on && waited(message, time) > self.lived
    }

    /// Gives an order's status. From then on the session hears what becomes of it, whoever sent it.
    fn show(&mut self, turn: &mut Turn, ticket: &Ticket, asked: &Message) -> Result<(), StoreError> {
        let subject = Subject::of(turn.line, ticket)?;
        // A request for the status names an order without making it the session's own.
        if !ticket.done && !reports::is_about_status(asked) {
            self.owed.watched.entry(ticket.id.clone()).or_insert(Told::all_of(ticket));
        }
        turn.follow_fill(&subject)?;
        turn.send(reports::echo(reports::status(&subject, turn.now), asked, &[tag::ORD_STATUS_REQ_ID]));
        Ok(())
    }

    /// Sends whatever reports are due on a watched order.
    fn tell(&mut self, turn: &mut Turn, subject: &Subject) -> Result<(), StoreError> {
        let ticket = subject.ticket;
        let told = self.owed.watched.remove(&ticket.id).unwrap_or(Told::Nothing);
        if !ticket.done {
            self.owed.watched.insert(ticket.id.clone(), told.max(Told::all_of(ticket)));
        }
        turn.follow_fill(subject)?;
        let is_old = turn.line.precedes_this_life(Slot(ticket.try_slot));
        // An earlier life may have seen the order fill in a void slot that has not been read.
        let is_unread = match ticket.state {
            OrderState::Unknown => ticket.retry_slots == 0 && turn.blotter.is_undone(turn.line, ticket.number),
            OrderState::Void => ticket.price.is_none(),
            // Format 1 ended such an order so.
            OrderState::Unfilled => subject.account.is_none() && ticket.reason.is_some_and(|it| !it.is_served()),
            _ => false,
        };
        let due = if is_unread && told < Told::Outcome && turn.line.is_void(Slot(ticket.last_slot)) {
            self.owed.watched.remove(&ticket.id);
            let slots = Vec::from_iter((ticket.try_slot..=ticket.last_slot).filter(|&it| turn.line.is_void(Slot(it))));
            slots.iter().for_each(|&slot| turn.note(slot, Fill::Undone));
            reports::cancels_of_any_fill(subject, &slots, turn.now)
        } else {
            reports::due(told, subject, turn.now)
        };
        for report in due {
            turn.send(if is_old && reports::is_ending(&report) { reports::perhaps_again(report) } else { report });
        }
        Ok(())
    }

    /// Records that were put back do not know who was told of an earlier life's fill, so every session gets its Trade Cancel.
    /// One that is never read can only be told of by its slot.
    fn tell_of_a_halt(&mut self, turn: &mut Turn) -> Result<(), StoreError> {
        let Some(void_from) = turn.line.mark.void_from else { return Ok(()) };
        let looked_until = self.halt.filter(|&(from, _)| from == void_from).map(|(_, number)| number);
        let (mut void, mut unended) = (Vec::new(), turn.line.mark.entries + 1);
        for number in looked_until.unwrap_or(1)..=turn.line.mark.entries {
            let ticket: Ticket = turn.line.store.entry(number)?;
            if ticket.state.is_working() {
                unended = unended.min(number);
            } else if ticket.state == OrderState::Void && turn.line.precedes_this_life(Slot(ticket.slot)) {
                void.push(ticket);
            }
        }
        self.halt = Some((void_from, unended));
        void.sort_by_key(|ticket| ticket.slot);
        for ticket in &void {
            turn.follow_fill(&Subject::of(turn.line, ticket)?)?;
        }
        if looked_until.is_none() {
            let news = format!("the venue is halted, and every fill of slot {void_from} or later is void");
            turn.session.notify(&news, turn.now);
        }
        Ok(())
    }
}

/// How long after a time, by the client's clock, a message was sent.
fn waited(message: &Message, since: Time) -> Duration {
    message.time(tag::SENDING_TIME).map_or(Duration::MAX, |sent| sent.since(since))
}

/// What is said of an id that the records lack.
enum Denial {
    Final(Message),
    /// The desk cannot tell yet.
    Pending(Message),
}

fn refuse(turn: &mut Turn, row: PutOff) -> Result<(), Problem> {
    let is_status = reports::is_about_status(&row.rejection);
    let answer = match deny(turn, &row)? {
        Denial::Final(answer) => answer,
        // A request for the status does not take the place of an order.
        Denial::Pending(answer) if is_status && turn.is_waiting(&row.id)? => answer,
        Denial::Pending(answer)
            if is_status && PUT_OFF.has_at_least(&turn.line.store, turn.session.client(), MAX_PUT_OFF)? =>
        {
            let doubt = answer.get(tag::TEXT).unwrap_or_default();
            let text = format!("{doubt}. {MAX_PUT_OFF} ids are waiting, so no answer will follow by itself");
            answer.set(tag::TEXT, text)
        }
        Denial::Pending(answer) => {
            turn.changes.push(PUT_OFF.put(turn.session.client(), PutOff::key(&row.id), &row));
            answer
        }
    };
    turn.send(answer);
    Ok(())
}

/// The answer for an id that the records lack. It is the `rejection` only if no such order can have traded, and that of
/// an order is then the ending of its id.
fn deny(turn: &mut Turn, &PutOff { ref id, terms, ref rejection, may_have_ended }: &PutOff) -> Result<Denial, Problem> {
    if OrderRequest::check_id(id).is_err() {
        return Ok(Denial::Final(rejection.clone()));
    }
    let is_order = !reports::is_about_status(rejection);
    let end = |ending: &Rejection| {
        let answer = reports::final_rejection(rejection.clone(), ending);
        Ok(Denial::Final(if may_have_ended { reports::restate(answer) } else { answer }))
    };
    if let Some(ending) = REJECTIONS.get(&turn.line.store, id, 0)? {
        return end(&ending);
    }
    let suspects = unlisted::suspects(turn.line, id, terms)?;
    // Whoever resumes a daemon vouches for the ids that are sent afresh. An engine resends old ones by itself.
    let reason = rejection.number(tag::ORD_REJ_REASON).map_or(Refusal::Other as u8, |reason| reason as u8);
    let is_fresh = is_order && reason != Refusal::Stale as u8;
    let problem = match Blotter::look_for(turn.line, id, terms, is_fresh) {
        Err(problem) if problem.code == Code::Stopped => return Err(problem),
        Err(problem) if problem.code == Code::NotReady || suspects.may_have_filled() => problem,
        _ if is_order => {
            let canceled = suspects.tickets.last().filter(|found| terms.is_some() && reports::is_canceled(found));
            let advice = match (canceled, suspects.check()) {
                (Some(_), Err(found)) => found.message,
                _ => rejection.get(tag::TEXT).unwrap_or_default().to_owned(),
            };
            let ending = Rejection { reason, advice, was_canceled: canceled.is_some() };
            turn.changes.push(REJECTIONS.put(id, 0, &ending));
            return end(&ending);
        }
        _ => return Ok(Denial::Final(rejection.clone())),
    };
    suspects.tickets.iter().try_for_each(|ticket| turn.tell_find(ticket))?;
    let doubt = reports::doubt(rejection, terms.map(|order| order.size.0), &problem);
    let may_find_more = turn.line.may_lack_an_order(OrderRequest::earliest_slot(id), &turn.line.mark.gaps);
    Ok(if problem.code == Code::NotReady || may_find_more { Denial::Pending(doubt) } else { Denial::Final(doubt) })
}

/// It asks nothing of the desk, as a fill's being void follows from its slot.
fn undo_known_fills(turn: &mut Turn, void: RangeInclusive<u64>) -> Result<(), StoreError> {
    for (slot, fill) in FILLS.range(&turn.line.store, turn.session.client(), void, usize::MAX)? {
        if let Fill::Stands(report) = fill {
            turn.undo(slot, &report);
        }
    }
    Ok(())
}
