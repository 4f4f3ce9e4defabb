//! A session's business at the desk: it carries out requests, and tells what has become of them.
//!
//! A new kind of request is a [`Request`] and an arm of [`Dealer::answer`]. A new kind of report is a difference that
//! [`Dealer::catch_up`] finds between the records and what the session has been told. Neither needs to think of crashes,
//! resends or other sessions: a [`Turn`] has the desk to itself, and all that it does and says is one transaction.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use qm_account::brakes::{Brake, Name};
use qm_account::doors::Bound;
use qm_account::line::Line;
use qm_account::{Role, User, Users};
use qm_api::{Code, OrderRequest, OrderState, Problem, Selection, Ticket};
use qm_desk::unlisted::{self, FINDS, LATE_FILLS, REJECTIONS};
use qm_desk::{Blotter, MAX_WORKING, Origin, ParentOrigin};
use qm_market::Slot;
use qm_primitives::Time;
use qm_store::StoreError;

use super::amend::{self, Amendment, Obstacle};
use super::blocks::{self, Slicing};
use super::denial::{Denial, deny, refuse};
use super::market;
use super::mass_reports;
use super::notes::{Notes, way_back};
use super::profile::Profile;
use super::reports::{self, Refusal, Subject, Told};
use super::request::{Expiry, Request};
use super::session::{CLOCK_TOLERANCE, Logon, Session};
use super::tables::{CANCELS, FILLS, Fill, MASS_CANCELS, NOTES, Owed, PUT_OFF, PutOff};
use super::tag;
use super::turn::Turn;
use super::wire::Message;

/// An engine resends every order that a backup lacks, which may be thousands. A turn looks at so many of them.
const PUT_OFF_AT_ONCE: usize = 64;
/// An order that rests has up to a week of slots. A fill in a later one that is never read has only the News.
const UNREAD_CANCELS: usize = 64;
/// A drop copy that was away may have days of orders to hear of.
const COPIES_AT_ONCE: u64 = 256;
/// A daemon with an empty folder finds its whole history.
const FINDS_AT_ONCE: usize = 256;
/// A session that the records lack may be one that a backup has lost. It hears of the fills that were found this recently.
const RECENT_FINDS: Duration = Duration::from_secs(7 * 86_400);
/// An engine sends again what it could not send while the daemon was down. By this age the trader has moved on.
const OLDEST_ORDER: Duration = Duration::from_secs(120);
/// An engine may give its times in whole seconds.
const COARSEST_TIME: Duration = Duration::from_secs(1);

/// Who has logged on, and what they may call things.
pub struct Visitor {
    /// Whose token it showed.
    pub user: User,
    /// How its messages are read.
    pub profile: Arc<Profile>,
    /// All the named tokens.
    pub users: Users,
}

#[cfg(feature = "testing")]
impl Default for Visitor {
    fn default() -> Self {
        Self { user: User::owner(), profile: Arc::default(), users: Users::default() }
    }
}

impl Visitor {
    /// Whether its session is a drop copy, which hears of every order and sends none.
    pub fn is_copy(&self) -> bool {
        self.user.role == Role::Read
    }

    /// The name of its session with this SenderCompID. Drop copies are each token's own, so that whoever may only read takes
    /// nobody's name or reports. No field can hold the separator.
    pub fn session(&self, client: &str) -> String {
        if self.is_copy() { format!("{}\x01{client}", self.user.name) } else { client.into() }
    }

    /// Fails unless it may have the session of this name that was `last` a user's. A token's sessions are its own until it is
    /// revoked. The owner cannot be, and hands one over by naming a token after it.
    pub fn check_succeeds(&self, name: &str, last: &str) -> Result<(), Problem> {
        let advice = if last == self.user.name {
            return Ok(());
        } else if last == User::owner().name && self.user.name != name {
            "use another, or a token whose name is that SenderCompID"
        } else if self.may_trade(last) {
            "use another, or have that token revoked"
        } else {
            return Ok(());
        };
        Err(Code::Forbidden.because(format!("that SenderCompID (49) is {last}'s: {advice}")))
    }

    /// Fails unless it may begin a session of this name. The owner keeps one for an engine by naming its token after it.
    pub fn check_begins(&self, name: &str) -> Result<(), Problem> {
        if self.user.name == User::owner().name || !self.may_trade(name) {
            Ok(())
        } else {
            self.check_succeeds(name, name)
        }
    }

    fn may_trade(&self, user: &str) -> bool {
        self.users.list().iter().any(|grant| grant.name == user && grant.role == Role::Trade)
    }
}

/// See the module.
pub struct Dealer {
    pub visitor: Visitor,
    /// That of the message which it is answering.
    bound: Bound,
    /// The desk's own halt, as this connection was last told.
    desk_halt: Option<String>,
    owed: Owed,
    /// Where in [`PUT_OFF`] the next turn goes on.
    put_off_from: u64,
    /// The first void slot that this connection has been told of, and the first order that may yet turn out void.
    halt: Option<(Slot, u64)>,
    /// What was first sent within this long before the Logon was answered was not meant for another life of the daemon.
    lived: Duration,
    /// By the client's clock, when it had that answer at the latest, once it has shown that.
    answered: Option<Time>,
    /// When the Logon was sent, by the client's clock.
    logged_on: Time,
    /// When the Logon was read, by the daemon's clock.
    admitted: Time,
    /// This connection has not been told that the records had lost orders.
    needs_news: bool,
}

impl Dealer {
    pub fn new(logon: &Logon, visitor: Visitor, time_alone: Duration, owed: Owed) -> Self {
        Self {
            needs_news: true,
            visitor,
            bound: Bound::default(),
            desk_halt: None,
            owed,
            put_off_from: 0,
            halt: None,
            lived: time_alone.saturating_sub(COARSEST_TIME),
            answered: None,
            logged_on: logon.sent,
            admitted: logon.heard,
        }
    }

    /// What a session is owed that the records do not have.
    pub fn owed_at_first(line: &Line, visitor: &Visitor, now: Time) -> Result<Owed, StoreError> {
        let finds = FINDS.range(&line.store, "", 0..=u64::MAX, usize::MAX)?;
        let old = finds.iter().take_while(|&&(_, found_ms)| now.since(Time(1000 * found_ms)) > RECENT_FINDS);
        let mut watched = BTreeMap::new();
        if visitor.is_copy() {
            for number in line.stored().orders.numbers().chain(qm_desk::withheld(line)?) {
                let ticket: Ticket = line.store.entry(number)?;
                watched.extend(ticket.state.is_working().then_some((ticket.id, Told::Nothing)));
            }
            for (number, slot) in LATE_FILLS.range(&line.store, "", 0..=u64::MAX, usize::MAX)? {
                if line.close(slot).is_none_or(|traded| now.since(traded) <= RECENT_FINDS) {
                    watched.insert(line.store.entry::<Ticket>(number)?.id, Told::Placed);
                }
            }
        }
        Ok(Owed {
            watched,
            finds_from: old.last().map_or(0, |(number, _)| number + 1),
            copy_from: visitor.is_copy().then_some(line.stored().entries + 1),
            ..Owed::default()
        })
    }

    pub fn owed(&mut self, session: &Session) -> &Owed {
        self.answered = self.answered.or(session.answered());
        let until = &mut self.owed.forgotten_until_us;
        *until = session.forgotten_until().map_or(*until, |time| time.0);
        &self.owed
    }

    /// Sends every report that is due, in the order of their slots.
    pub fn catch_up(&mut self, turn: &mut Turn) -> Result<(), Problem> {
        mass_reports::catch_up(turn, &mut self.owed.mass_reports)?;
        for void in Vec::from_iter(turn.line.voids()) {
            undo_known_fills(turn, void.start.0..=void.end.0 - 1)?;
        }
        self.watch_new_orders(turn)?;
        let mut tickets = Vec::new();
        for id in self.owed.watched.keys() {
            tickets.extend(turn.line.store.named::<Ticket>(id)?);
        }
        self.owed.watched.retain(|id, _| tickets.iter().any(|ticket| ticket.id == *id));
        let unwatched = self.owed.copy_from.filter(|&from| from <= turn.line.mark.entries);
        let mut finds = FINDS.range(&turn.line.store, "", self.owed.finds_from..=u64::MAX, FINDS_AT_ONCE)?;
        finds.retain(|&(number, _)| unwatched.is_none_or(|from| number < from));
        for &(number, _) in &finds {
            tickets.push(turn.line.store.entry(number)?);
            self.owed.finds_from = number + 1;
        }
        // A halt rules on slots that have not come.
        let latest = turn.line.mark.next.unwrap_or_default().0.saturating_sub(1);
        tickets.sort_by_key(|ticket| (ticket.slot.min(latest), ticket.number));
        if unwatched.is_some() {
            hold_back_latest_fills(&mut tickets, &self.owed.watched);
        }
        for ticket in &tickets {
            if self.owed.watched.contains_key(&ticket.id) {
                self.tell(turn, &turn.subject(ticket)?)?;
            } else if !blocks::will_tell(turn, &self.owed.blocks, ticket)? {
                turn.tell_find(ticket, false)?;
            }
        }
        blocks::catch_up(turn, &mut self.owed.blocks)?;
        // Even an engine that keeps its numbers resends nothing if the records are from before its last reset.
        self.owed.must_ask |= !finds.is_empty() && std::mem::take(&mut self.needs_news);
        // A gap fill would take the place of a News that went before the client had caught up.
        if turn.session.read_before() > 0 && std::mem::take(&mut self.owed.must_ask) {
            let news = "the daemon's records had lost orders: ask for the status of each that you have open";
            turn.session.notify(news, turn.now);
        }
        self.tell_of_a_halt(turn)?;
        if self.desk_halt.as_deref() != turn.line.desk_halt() {
            self.desk_halt = turn.line.desk_halt().map(str::to_owned);
            turn.session.notify(self.desk_halt.as_deref().unwrap_or("the desk takes orders again"), turn.now);
        }
        self.answer_put_off(turn)
    }

    pub fn is_copy(&self) -> bool {
        self.visitor.is_copy()
    }

    /// A drop copy watches the orders that were working at its first Logon, and all later ones, from any door.
    fn watch_new_orders(&mut self, turn: &Turn) -> Result<(), StoreError> {
        let Some(from) = self.owed.copy_from else { return Ok(()) };
        let next = turn.line.mark.entries + 1;
        let (tickets, end) = if from == 0 {
            (turn.blotter.working(), next)
        } else {
            let end = next.min(from + COPIES_AT_ONCE);
            ((from..end).map(|number| turn.line.store.entry(number)).collect::<Result<_, _>>()?, end)
        };
        for ticket in tickets.into_iter().filter(|ticket| !unlisted::is_found(ticket)) {
            self.owed.watched.entry(ticket.id).or_insert(Told::Nothing);
        }
        self.owed.copy_from = Some(end);
        Ok(())
    }

    fn answer_put_off(&mut self, turn: &mut Turn) -> Result<(), Problem> {
        let keys = self.put_off_from..=u64::MAX;
        let mut rows = PUT_OFF.range(&turn.line.store, turn.session.name(), keys, PUT_OFF_AT_ONCE + 1)?;
        self.put_off_from = rows.get(PUT_OFF_AT_ONCE).map_or(0, |&(key, _)| key);
        rows.truncate(PUT_OFF_AT_ONCE);
        rows.sort_by(|(_, one), (_, other)| one.id.cmp(&other.id));
        for (_, row) in rows {
            match turn.line.store.named(&row.id)? {
                Some(ticket) => self.show(turn, &ticket, &row.rejection)?,
                None => match deny(turn, &row)? {
                    // A copy of the records has the same row, and gives the same ExecID.
                    Denial::Final(answer) if reports::is_event(&answer) && turn.line.may_share_slot(row.slot) => {
                        turn.send(amend::in_kind(turn, reports::perhaps_again(answer))?)
                    }
                    Denial::Final(answer) => turn.send(amend::in_kind(turn, answer)?),
                    Denial::Pending(answer) | Denial::Unsealed(answer) => {
                        if row.is_unanswered && !turn.line.expects_a_seal() {
                            let row = PutOff { is_unanswered: false, ..row };
                            turn.changes.push(PUT_OFF.put(turn.session.name(), PutOff::key(&row.id), &row));
                            turn.send(answer);
                        }
                        continue;
                    }
                },
            }
            turn.stop_waiting(&row.id);
        }
        Ok(())
    }

    /// Call it only after [`Self::catch_up`], and if the turn has written nothing.
    pub fn answer(&mut self, turn: &mut Turn, message: &Message, bound: Bound) -> Result<(), Problem> {
        (turn.route, self.bound) = (Some(way_back(message)), bound);
        self.carry_out(turn, message)?;
        turn.route = None;
        Ok(())
    }

    fn carry_out(&mut self, turn: &mut Turn, message: &Message) -> Result<(), Problem> {
        let now = turn.now;
        let request = Request::read(message, &turn.line.listing, &self.visitor.profile);
        if let Ok(request) = &request
            && let Some(answer) = self.about_a_block(turn, message, request)?
        {
            turn.send(answer);
            return Ok(());
        }
        match request {
            Err(flaw) => turn.session.reject(message, &flaw, now),
            Ok(
                Request::Order { .. } | Request::BadOrder { .. } | Request::Cancel { .. } | Request::CancelAll { .. },
            ) if self.is_copy() => {
                turn.send(reports::not_authorized(message));
            }
            Ok(Request::Cancel { id, order }) => self.cancel(turn, id, &order)?,
            Ok(Request::CancelAll { which, resent_from }) => self.cancel_all(turn, message, which, resent_from)?,
            Ok(Request::Securities) => turn.send(market::security_list(message, turn.line, &self.visitor.profile, now)),
            Ok(Request::Refused(answer)) => turn.send(answer),
            Ok(Request::Order { request, first_sent, expires, slicing }) => {
                self.order(turn, message, (request, slicing), first_sent, expires)?
            }
            Ok(Request::BadOrder { id, why, advice }) => match turn.line.store.named(&id)? {
                Some(other) => refuse_duplicate(turn, message, &other)?,
                None => refuse(turn, PutOff::new(&id, None, reports::rejection(message, why, &advice, now)))?,
            },
            Ok(Request::Status(id)) => {
                let unknown = reports::rejection(message, Refusal::UnknownOrder, "no order has that ClOrdID", now);
                let unknown = reports::echo(unknown, message, &[tag::ORD_STATUS_REQ_ID]);
                match turn.line.store.named(&orders_id(turn, &id)?)? {
                    Some(ticket) => self.show(turn, &ticket, message)?,
                    None => refuse(turn, PutOff::new(&id, None, unknown))?,
                }
            }
            Ok(Request::Quote { symbol, side, size }) => {
                let quotes = market::check_trades(turn.line, &symbol, now).and_then(|()| turn.line.quotes());
                let quote = quotes.and_then(|all| market::quote(message, &all, (&symbol, side, size)));
                turn.send(quote.unwrap_or_else(|problem| market::no_quote(message, &problem)));
            }
        }
        Ok(())
    }

    /// The answer to a request that names a block or a list which the records have.
    fn about_a_block(
        &mut self,
        turn: &mut Turn,
        message: &Message,
        request: &Request,
    ) -> Result<Option<Message>, Problem> {
        let (id, old) = match request {
            Request::Status(id) => (id, None),
            _ if self.is_copy() => return Ok(None),
            Request::Cancel { id, order } => (id, Some(&**order)),
            Request::Order { request: OrderRequest { id, .. }, .. } | Request::BadOrder { id, .. } => {
                (id, message.get(tag::ORIG_CL_ORD_ID))
            }
            _ => return Ok(None),
        };
        let is_new = old.is_none() && !matches!(request, Request::Status(_));
        let named = if is_new { id.clone() } else { orders_id(turn, old.unwrap_or(id))? };
        let Some(block) = blocks::Subject::named(turn, &named)? else {
            return Ok(if is_new { None } else { blocks::about_a_list(turn, message, &named)? });
        };
        let (watched, user) = (&mut self.owed.blocks, &self.visitor.user.name);
        Ok(Some(match request {
            Request::Status(_) => block.show(turn, message)?,
            Request::Cancel { .. } => {
                turn.changes.push(CANCELS.put(turn.session.name(), PutOff::key(id), &named));
                block.cancel(turn, watched, id, user)?
            }
            _ if old.is_some() => {
                block.reject(Amendment::Replace, id, Obstacle::Other, "a block cannot be replaced: cancel it")
            }
            Request::Order { request, expires, slicing: Some(slicing), .. } => {
                let expires = repeated_expiry(turn, message, (id, *expires), block.expires().unwrap_or(turn.now))?;
                let origin = ParentOrigin { expires, is_spread: slicing.is_spread, ..ParentOrigin::default() };
                if turn.blotter.take_parent(turn.line, turn.now, slicing.of(request.clone()), origin).is_err() {
                    return Ok(Some(block.duplicate(turn, message)?));
                }
                if block.is_working() {
                    block.watch(turn, watched)?;
                }
                block.show(turn, message)?
            }
            _ => block.duplicate(turn, message)?,
        }))
    }

    fn order(
        &mut self,
        turn: &mut Turn,
        message: &Message,
        (request, slicing): (OrderRequest, Option<Slicing>),
        first_sent: Time,
        expiry: Expiry,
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
        // A brake that is read after this check has its turn after this one, and so finds the order.
        let book = Brake::books(&turn.line.listing, Some(&request.symbol), Some(request.side)).ok();
        let names = [Name::order(&id), Name::parent(&id)].map(Brake::Named);
        if !Blotter::has_id(turn.line, &id)?
            && let bound = self.bound.earlier_by(since_first_sent(message, first_sent))
            && let Err(problem) = bound.check_not_overtaken(book.into_iter().chain(names))
        {
            return refuse_order(turn, message, (&id, terms), known, problem);
        }
        let expires = match known.as_ref().and_then(|ticket| ticket.expires_ms) {
            Some(kept_ms) => repeated_expiry(turn, message, (&id, expiry), Time(1000 * kept_ms))?,
            None => expiry.time(turn.line, self.by_own_clock(first_sent, message, now)),
        };
        if let Some(slicing) = slicing {
            let (user, session) = (self.visitor.user.name.clone(), Some(turn.session.name().into()));
            let origin = ParentOrigin { user, session, expires, is_spread: slicing.is_spread };
            return match turn.blotter.take_parent(turn.line, now, slicing.of(request), origin) {
                Ok(_) => {
                    let taken = blocks::Subject::take(turn, &mut self.owed.blocks, &id, message)?;
                    turn.send(taken);
                    Ok(())
                }
                Err(problem) => refuse_order(turn, message, (&id, terms), known, problem),
            };
        }
        let origin = Origin {
            user: Some(self.visitor.user.name.clone()),
            session: Some(turn.session.name().into()),
            replaces: message.get(tag::ORIG_CL_ORD_ID).map(str::to_owned),
            expires,
            parent: None,
        };
        let replaced = origin.replaces.as_ref().map_or(Ok(None), |old| turn.line.store.named::<Ticket>(old))?;
        let old = replaced.as_ref().map(|old| turn.subject(old)).transpose()?;
        match (turn.blotter.take(turn.line, now, request, origin), known) {
            // The order is on the line, so nothing after this may fail.
            (Ok((ticket, true)), _) => {
                let notes = Notes::of(message);
                let subject =
                    Subject { ticket: &ticket, account: None, traded: now, notes, is_old: false, leaves_more: false };
                turn.changes.push(NOTES.put(&id, 0, &subject.notes));
                turn.send(match &old {
                    Some(old) => reports::pending_replace(old, &ticket),
                    None => reports::taken(&subject),
                });
                self.owed.watched.insert(id, Told::Taken);
                replaced.iter().for_each(|old| self.watch(old));
            }
            (Ok((ticket, false)), _) => self.show(turn, &ticket, message)?,
            (Err(problem), known) => refuse_order(turn, message, (&id, terms), known, problem)?,
        }
        Ok(())
    }

    fn cancel(&mut self, turn: &mut Turn, id: String, order: &str) -> Result<(), Problem> {
        let order = &orders_id(turn, order)?;
        let found = Blotter::in_place_of(turn.line, order).and_then(|mut ticket| {
            // To cancel the last replacement that is pending stops all before it.
            while let Some(new) = ticket.replaced_by.as_deref().filter(|_| ticket.state.is_working())
                && let new = Blotter::in_place_of(turn.line, new)?
                && new.state.is_working()
            {
                ticket = new;
            }
            Ok(ticket)
        });
        turn.changes.extend(found.iter().map(|ticket| CANCELS.put(turn.session.name(), PutOff::key(&id), &ticket.id)));
        let answer = match found {
            Err(problem) => amend::unfound(turn, &id, order, &problem)?,
            Ok(ticket) if !ticket.state.is_working() => Amendment::Cancel.too_late(turn, &id, &ticket)?,
            Ok(ticket)
                if ticket.replaced_by.is_some()
                    || self.owed.cancels.get(&ticket.id).is_some_and(|other| *other != id) =>
            {
                let advice = "a cancel of it is pending already";
                amend::about(turn, Amendment::Cancel.reject(&id, &ticket.id, Obstacle::Pending, advice), &ticket)?
            }
            Ok(ticket) => {
                let in_force = Blotter::in_force(turn.line, &ticket)?;
                let cancelled = turn.blotter.cancel(turn.line, &ticket.id, &self.visitor.user.name)?;
                let pending = reports::pending_cancel(&turn.subject(&in_force)?, &turn.subject(&cancelled)?);
                let answer = amend::answering(pending, &id, &ticket);
                self.watch(&ticket);
                match self.owed.cancels.insert(ticket.id, id) {
                    Some(_) => reports::restate(answer),
                    None => answer,
                }
            }
        };
        turn.send(answer);
        Ok(())
    }

    fn cancel_all(
        &mut self,
        turn: &mut Turn,
        message: &Message,
        which: Result<Selection, Problem>,
        resent_from: Option<Time>,
    ) -> Result<(), Problem> {
        // A request that reuses a ClOrdID, and is not marked as a resend of this very one, must still stop the orders.
        let asked = [
            tag::CL_ORD_ID,
            tag::TRANSACT_TIME,
            tag::MASS_CANCEL_REQUEST_TYPE,
            tag::SYMBOL,
            tag::SECURITY_ID,
            tag::SIDE,
        ];
        let key = PutOff::key(&asked.map(|tag| message.get(tag).unwrap_or_default()).join("\x01"));
        let user = self.visitor.user.name.clone();
        if resent_from.is_some()
            && let Some(answer) = MASS_CANCELS.get(&turn.line.store, &user, key)?
        {
            mass_reports::send(turn, &mut self.owed.mass_reports, reports::perhaps_again(answer));
            return Ok(());
        }
        // After a restore an engine resends all that it ever sent, and today's orders were never meant.
        let parents_before = turn.blotter.cancelled_parents().len();
        let stopped = which.and_then(|which| {
            let Some(first_sent) = resent_from.filter(|&time| self.may_precede_this_life(message, time)) else {
                return turn.blotter.cancel_all(turn.line, &which, &user);
            };
            let sent = self.by_own_clock(first_sent, message, turn.now) + COARSEST_TIME;
            turn.blotter.cancel_earlier_parents(turn.line, &which, &user, sent)?;
            if turn.blotter.cancelled_parents().len() == parents_before {
                return Err(Code::Malformed.because(
                    "it was first sent before the daemon started or was handed back to, and nothing from then goes on. Send it afresh",
                ));
            }
            Ok(Vec::new())
        });
        // A block is one order, however many slices it has out.
        let (working, parents) = (turn.blotter.working(), turn.blotter.cancelled_parents().len() - parents_before);
        let count = |ids: Vec<String>| {
            parents + working.iter().filter(|it| it.parent.is_none() && ids.contains(&it.id)).count()
        };
        let answer = amend::mass_report(message, stopped.clone().map(count), turn.now);
        if let Ok(ids) = stopped {
            let mut stopped = working;
            let is_told_as_a_block = |id: &String| self.owed.blocks.contains_key(id);
            stopped.retain(|it| ids.contains(&it.id) && !it.parent.as_ref().is_some_and(is_told_as_a_block));
            stopped.iter().for_each(|ticket| self.watch(ticket));
            turn.changes.push(MASS_CANCELS.put(&user, key, &answer));
            mass_reports::send(turn, &mut self.owed.mass_reports, answer);
        } else {
            turn.send(answer);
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
        // An engine that has had no answer gives the order to a standby.
        let has_waited = turn.now.since(self.by_own_clock(first_sent, message, turn.now)) > turn.line.span(1);
        let is_unread = turn.line.unread_absence(turn.line.mark.next.unwrap_or_default(), turn.now) > 0;
        if is_unread && (has_waited || super::request::is_resent(message)) {
            return Some("it was first sent while the daemon was out of touch with the venue, or may have been".into());
        }
        // With no flag, an order is old only if it was made in the very time that the records may lack.
        let recorded_until = turn.line.close(Slot(turn.line.began_from.0.saturating_sub(1))).unwrap_or(Time(0));
        let made = message.time(tag::TRANSACT_TIME).ok()?;
        let is_unrecorded = waited(message, made) <= turn.now.since(recorded_until) + COARSEST_TIME;
        (made < forgotten_until && self.may_precede_this_life(message, made) && is_unrecorded).then(|| {
            "its TransactTime (60) is from just before the daemon started, so it may have been rejected then".into()
        })
    }

    /// What the daemon's clock showed, at the latest, when the client's showed this time. The message or the Logon may have
    /// waited in the socket, so the one that waited less counts.
    fn by_own_clock(&self, time: Time, message: &Message, now: Time) -> Time {
        let by_the_message = now.0.saturating_sub(waited(message, time).as_micros() as u64);
        Time(by_the_message.min((self.admitted.0 + time.0).saturating_sub(self.logged_on.0)))
    }

    fn may_precede_this_life(&self, message: &Message, time: Time) -> bool {
        time < self.logged_on && self.answered.map_or(waited(message, time), |then| then.since(time)) > self.lived
    }

    /// Has the session hear of an order from how it stands now, unless it does already.
    fn watch(&mut self, ticket: &Ticket) {
        self.owed.watched.entry(ticket.id.clone()).or_insert(Told::all_of(ticket));
    }

    /// Gives an order's status, by any ClOrdID that it has had. From then on the session hears what becomes of it, whoever sent it.
    fn show(&mut self, turn: &mut Turn, named: &Ticket, asked: &Message) -> Result<(), Problem> {
        let ticket = Blotter::in_force(turn.line, named)?;
        let subject = turn.subject(&ticket)?;
        // A request for the status names an order without making it the session's own.
        if !reports::is_about_status(asked) {
            [named, &ticket].into_iter().filter(|ticket| !ticket.done).for_each(|ticket| self.watch(ticket));
        }
        turn.follow_fill(&subject)?;
        let status = reports::echo(reports::status(&subject, turn.now), asked, &[tag::ORD_STATUS_REQ_ID]);
        turn.send(match asked.get(tag::CL_ORD_ID) {
            Some(id) if id != ticket.id => amend::answering(status, id, &ticket),
            _ => status,
        });
        Ok(())
    }

    /// Sends whatever reports are due on a watched order.
    fn tell(&mut self, turn: &mut Turn, subject: &Subject) -> Result<(), Problem> {
        let ticket = subject.ticket;
        let told = self.owed.watched.remove(&ticket.id).unwrap_or(Told::Nothing);
        let mut due = Vec::new();
        match self.replaced_by(turn, ticket, told)? {
            None => due = self.follow(turn, subject, told)?,
            Some(old)
                if old.state.is_working() || self.owed.watched.get(&old.id).is_some_and(|&it| it < Told::Outcome) =>
            {
                self.owed.watched.insert(ticket.id.clone(), told);
            }
            Some(old) if old.state == OrderState::Unfilled => {
                let was_placed = old.was_placed();
                due.push(reports::replaced(subject, &turn.subject(&old)?));
                due.extend(self.follow(turn, subject, if was_placed { Told::Placed } else { Told::Replaced })?);
            }
            Some(old) => {
                due.push(Amendment::Replace.too_late(turn, &ticket.id, &old)?.with_all(subject.notes.route.clone()))
            }
        }
        if self.owed.watched.get(&ticket.id).is_none_or(|&told| told >= Told::Outcome)
            && let Some(id) = self.owed.cancels.remove(&ticket.id)
        {
            amend::conclude(turn, &mut due, &id, ticket)?;
        }
        due.into_iter().for_each(|report| turn.send(report));
        Ok(())
    }

    /// The order whose place this one is to take, until the session has been told whether it did.
    fn replaced_by(&self, turn: &Turn, ticket: &Ticket, told: Told) -> Result<Option<Ticket>, StoreError> {
        ticket.replaces.as_ref().filter(|_| told < Told::Replaced).map_or(Ok(None), |id| turn.line.store.named(id))
    }

    /// Gives the reports on an order's own progress, and goes on watching it until it is done.
    fn follow(&mut self, turn: &mut Turn, subject: &Subject, told: Told) -> Result<Vec<Message>, StoreError> {
        let ticket = subject.ticket;
        if !ticket.done {
            self.owed.watched.insert(ticket.id.clone(), told.max(Told::all_of(ticket)));
        }
        // An earlier life may have seen the order fill in a void slot that has not been read.
        let is_unread = match ticket.state {
            OrderState::Unknown => ticket.retry_slots == 0 && turn.blotter.is_undone(turn.line, ticket.number),
            OrderState::Void => ticket.price.is_none(),
            // Format 1 ended such an order so.
            OrderState::Unfilled => subject.account.is_none() && ticket.reason.is_some_and(|it| !it.is_served()),
            _ => false,
        };
        let mut due = if is_unread && told < Told::Outcome && turn.line.is_void(Slot(ticket.last_slot)) {
            self.owed.watched.remove(&ticket.id);
            let slots = Vec::from_iter(
                (ticket.try_slot..=ticket.last_slot).filter(|&it| turn.line.is_void(Slot(it))).take(UNREAD_CANCELS),
            );
            slots.iter().for_each(|&slot| turn.note(slot, Fill::Undone));
            let dated = slots.iter().map(|&slot| (slot, turn.line.close(Slot(slot)).unwrap_or(subject.traded)));
            reports::cancels_of_any_fill(subject, &Vec::from_iter(dated))
        } else {
            turn.follow_fill(subject)?;
            reports::due(told, subject, turn.now)
        };
        // Its ending is the first report of its replacement, which a drop copy comes to by itself.
        if let Some(id) = ticket.replaced_by.clone().filter(|_| reports::is_replaced(ticket) && told < Told::Outcome) {
            due.retain(|report| !reports::is_ending(report));
            if !self.is_copy() {
                self.owed.watched.entry(id).or_insert(Told::Nothing);
            }
        }
        Ok(due)
    }

    /// Records that were put back do not know who was told of an earlier life's fill, so every session gets its Trade Cancel.
    /// One that is never read can only be told of by its slot.
    fn tell_of_a_halt(&mut self, turn: &mut Turn) -> Result<(), StoreError> {
        let Some(void_from) = turn.line.voids().last().map(|slots| slots.start) else { return Ok(()) };
        let looked_until = self.halt.filter(|&(from, _)| from == void_from).map(|(_, number)| number);
        let (mut void, mut unended) = (Vec::new(), turn.line.mark.entries + 1);
        for number in looked_until.unwrap_or(1)..=turn.line.mark.entries {
            let ticket: Ticket = turn.line.store.entry(number)?;
            if ticket.state.is_working() {
                unended = unended.min(number);
            } else if ticket.state == OrderState::Void && turn.line.may_share_slot(Slot(ticket.slot)) {
                void.push(ticket);
            }
        }
        self.halt = Some((void_from, unended));
        void.sort_by_key(|ticket| ticket.slot);
        for ticket in &void {
            turn.follow_fill(&turn.subject(ticket)?)?;
        }
        if looked_until.is_none() && turn.line.mark.void_from.is_some() {
            let news = format!("the venue is halted, and every fill of slot {void_from} or later is void");
            turn.session.notify(&news, turn.now);
        }
        Ok(())
    }
}

/// For a drop copy that has yet to read later orders. Only those that were working when the next was taken, a replacement among
/// them, can have filled after one of these. `tickets` is in the order of their slots.
fn hold_back_latest_fills(tickets: &mut Vec<Ticket>, watched: &BTreeMap<String, Told>) {
    let fills = tickets.iter().filter(|it| it.state == OrderState::Filled && watched.contains_key(&it.id));
    let latest = Vec::from_iter(fills.rev().take(MAX_WORKING + 1).map(|ticket| ticket.number));
    tickets.retain(|ticket| !latest.contains(&ticket.number));
}

/// The ClOrdID of the order that this one names, which may be that of a request to cancel it. An engine may use a cancel's
/// ClOrdID again, so whatever has been sent as an order under it comes first.
fn orders_id(turn: &Turn, id: &str) -> Result<String, StoreError> {
    if Blotter::has_id(turn.line, id)? || REJECTIONS.get(&turn.line.store, id, 0)?.is_some() || turn.is_waiting(id)? {
        return Ok(id.into());
    }
    Ok(CANCELS.get(&turn.line.store, turn.session.name(), PutOff::key(id))?.unwrap_or_else(|| id.into()))
}

/// Answers an order that the desk would not take. Another may be `known` by its id.
fn refuse_order(
    turn: &mut Turn,
    message: &Message,
    (id, terms): (&str, Option<qm_market::Order>),
    known: Option<Ticket>,
    problem: Problem,
) -> Result<(), Problem> {
    match known {
        _ if problem.code == Code::Stopped => Err(problem),
        // The client must not think the other order rejected.
        Some(other) => refuse_duplicate(turn, message, &other),
        None => {
            let rejection = reports::rejection(message, problem.code.into(), &problem.message, turn.now);
            refuse(turn, PutOff::new(id, terms, rejection))
        }
    }
}

fn refuse_duplicate(turn: &mut Turn, message: &Message, other: &Ticket) -> Result<(), Problem> {
    let in_force = Blotter::in_force(turn.line, other)?;
    let answer = reports::duplicate(message, &turn.subject(&in_force)?, turn.now).set(tag::CL_ORD_ID, &other.id);
    turn.send(amend::in_kind(turn, reports::echo(answer, message, &[tag::ORIG_CL_ORD_ID]))?);
    Ok(())
}

/// How long after a time, by the client's clock, a message was sent.
fn waited(message: &Message, since: Time) -> Duration {
    message.time(tag::SENDING_TIME).map_or(Duration::MAX, |sent| sent.since(since))
}

/// At most how long before this message its order was first sent.
fn since_first_sent(message: &Message, first_sent: Time) -> Duration {
    let is_coarse = message.time(tag::SENDING_TIME).is_ok_and(|sent| sent.0.is_multiple_of(1_000_000));
    let unseen = if is_coarse && super::request::is_resent(message) { COARSEST_TIME } else { Duration::ZERO };
    waited(message, first_sent).saturating_add(unseen)
}

/// What a repeat of an order means by its expiry. A day or a date ends when it did for that order, which has `kept` that time,
/// whatever the venue's hours are now.
fn repeated_expiry(
    turn: &Turn,
    message: &Message,
    (id, expiry): (&str, Expiry),
    kept: Time,
) -> Result<Option<Time>, StoreError> {
    let is_same = matches!(expiry, Expiry::Day | Expiry::Date(_))
        && NOTES.get(&turn.line.store, id, 0)?.is_some_and(|notes| notes.has_expiry_of(message));
    Ok(if is_same { Some(kept) } else { expiry.time(turn.line, kept) })
}

/// It asks nothing of the desk, as a fill's being void follows from its slot.
fn undo_known_fills(turn: &mut Turn, void: RangeInclusive<u64>) -> Result<(), StoreError> {
    for (slot, fill) in FILLS.range(&turn.line.store, turn.session.name(), void, usize::MAX)? {
        if let Fill::Stands(report) = fill {
            turn.undo(slot, &report)?;
        }
    }
    Ok(())
}
