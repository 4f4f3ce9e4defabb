//! One logged-on connection, as a core with no socket and no clock.
//!
//! Its driver feeds it bytes, and gives it [turns](Conversation::turn) at the desk. It commits the line after each turn,
//! and only then writes what the turn gave. A turn that fails leaves nothing on the line, and ends the conversation.
//!
//! Sequence numbers bring back what a line loses, but only to a client that keeps them right. A reset gives them up, and
//! an engine that is sent a Logout while it lacks messages counts that in place of the first of them. So a TestRequest
//! follows each ending, and its answer shows that the ending was read. In those two cases the others are sent again,
//! under new numbers and with PossResend.
//!
//! Nor do numbers keep a report from coming twice. The client's may have begun again at a reset that the records know
//! nothing of, and it then takes any replay for news. So a replayed report has PossResend too.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use qm_account::doors::Bound;
use qm_account::line::Line;
use qm_account::{Role, Token, Users};
use qm_api::{Code, Problem, Ticket};
use qm_desk::Blotter;
use qm_primitives::Time;
use qm_store::{Change, StoreError};

use super::dealer::{Dealer, Visitor};
use super::profile::Profile;
use super::reports;
use super::session::{Logon, Output, Session};
use super::tables::{COPIES, KEPT_NUMBERS, MAX_COPIES, MAX_SESSIONS, Progress, PutOff, SENT, SESSIONS, TRADERS};
use super::tag;
use super::turn::Turn;
use super::wire::{Decoder, Garbled, Message};

const MESSAGES_A_SECOND: u32 = 200;
/// Rejections come in runs, and are given again to whoever asks. So those of this long share a TestRequest.
const REJECTIONS_WAIT: Duration = Duration::from_secs(5);
const RESENT_AT_ONCE: usize = 256;

/// Who may log on.
pub struct FixSettings {
    /// The acceptor's own CompID.
    pub name: String,
    /// What a Logon's Password must be,
    pub token: Token,
    /// or one of these.
    pub users: Users,
    /// What orders may call the account and its assets.
    pub profile: Arc<Profile>,
}

impl FixSettings {
    /// Reads a connection's first message, or says what to change.
    pub(crate) fn admit(&self, message: &Message, now: Time) -> Result<(Logon, Visitor), String> {
        let logon = Logon::read(message, &self.name, now)?;
        let shown = message.get(tag::PASSWORD).unwrap_or_default();
        let user = self.users.identify(shown, &[&self.token]).filter(|user| user.role != Role::Halt).ok_or(
            "Password (554) must be the contents of the file `token` in the daemon's folder, or a token that may read or trade",
        )?;
        Ok((logon, Visitor { user, profile: self.profile.clone(), users: self.users.clone() }))
    }
}

/// What the driver is to do once it has written a turn's bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Next {
    /// Give it another turn.
    Turn,
    /// The same, when bytes have come, something has happened at the desk, or a part of a second has passed.
    Read,
    /// The same, but leave the bytes in the socket.
    Pause,
    /// It ends.
    Close,
}

/// See the module.
pub struct Conversation {
    name: String,
    /// The name of its token.
    user: String,
    session: Session,
    dealer: Dealer,
    decoder: Decoder,
    /// That of the decoder's bytes.
    bound: Bound,
    /// By number, those of the messages that the session holds behind a gap.
    early_bounds: BTreeMap<u64, Bound>,
    /// The message whose turn is next.
    waiting: Option<(Result<Message, Garbled>, Bound)>,
    /// What is in the records, and has yet to be written out.
    outbox: VecDeque<Output>,
    /// As it is in the records.
    stored: Progress,
    /// What the next turn is to leave on the line.
    changes: Vec<Change>,
    unread_from: u64,
    /// No ending has a higher number.
    last_ending: u64,
    /// The uptime from which the client is to be asked whether it has read that.
    asks_at: Duration,
    was_slow: bool,
    /// The uptime at which the present second began, and the messages read in it.
    second: (Duration, u32),
}

impl Conversation {
    /// Answers a Logon that has been admitted. `decoder` holds what came after it.
    pub fn open(line: &Line, mut logon: Logon, visitor: Visitor, decoder: Decoder, now: Time) -> Result<Self, Problem> {
        logon.name = visitor.session(&logon.client);
        let (name, resets) = (logon.name.clone(), logon.resets);
        let stored = match SESSIONS.get(&line.store, &name, 0)? {
            Some(stored) => stored,
            None => {
                visitor.check_begins(&name)?;
                Progress { owed: Dealer::owed_at_first(line, &visitor, now)?, ..Progress::default() }
            }
        };
        let changes = enrol(line, &visitor, &name, &stored)?;
        let mut conversation = Self {
            user: visitor.user.name.clone(),
            dealer: Dealer::new(&logon, visitor, line.time_alone(), stored.owed.clone()),
            session: Session::open(logon, stored.numbers, now),
            name,
            decoder,
            bound: Bound::default(),
            early_bounds: BTreeMap::new(),
            waiting: None,
            outbox: VecDeque::new(),
            changes,
            unread_from: stored.unread_from,
            last_ending: stored.numbers.next_out - 1,
            asks_at: Duration::ZERO,
            was_slow: stored.was_slow,
            second: (line.uptime, 0),
            stored,
        };
        if resets {
            conversation.start_over(line, now)?;
        }
        Ok(conversation)
    }

    /// What it has been fed, and has yet to read.
    pub fn unread(&self) -> Decoder {
        self.decoder.clone()
    }

    /// Takes what has arrived.
    pub fn feed(&mut self, bytes: &[u8]) {
        self.decoder.feed(bytes);
    }

    /// Says how long what it reads from now on may have waited. Call it only before its first turn, or after [`Next::Read`].
    pub fn note_bound(&mut self, bound: Bound) {
        self.bound = bound;
    }

    /// Keeps a client whose messages wait for the disk from being taken for silent.
    pub fn note_arrival(&mut self, at: Time) {
        self.session.note_arrival(at);
    }

    /// Gives a News for each of these, to be written between turns. It takes none while other messages wait to be written.
    /// Their numbers reach the disk only with the next turn, so a crash can leave the records behind, as a backup is.
    pub fn interject(&mut self, notices: impl Iterator<Item = String>, now: Time) -> Vec<u8> {
        if self.session.is_over() || self.session.has_outputs() || !self.outbox.is_empty() {
            return Vec::new();
        }
        notices.for_each(|text| self.session.notify(&text, now));
        let fresh = |output| if let Output::Fresh(sent) = output { Some(sent) } else { None };
        self.session.take().into_iter().filter_map(fresh).flat_map(|sent| self.session.encode(&sent)).collect()
    }

    /// Notes that the client has stopped reading, so that its next connection is told.
    pub fn cut_off(&self, line: &mut Line) -> Result<(), Problem> {
        line.changes.push(SESSIONS.put(&self.name, 0, &Progress { was_slow: true, ..self.stored.clone() }));
        Ok(())
    }

    /// Does as much as one transaction can hold, and gives the bytes to write once that is on disk.
    pub fn turn(&mut self, blotter: &mut Blotter, line: &mut Line, now: Time) -> Result<(Vec<u8>, Next), Problem> {
        // The records are read for a resend, so that has turns of its own, in which they do not change.
        if let Some(resend) = self.resend(line, now)? {
            return Ok((resend, self.then(Next::Turn)));
        }
        let mut next = Next::Turn;
        if !self.session.has_outputs() {
            next = self.converse(blotter, line, now)?;
            self.session.tick(now);
        }
        let mut outputs = self.keep(line.uptime);
        if self.session.is_over() && self.session.read_before() == 0 {
            // These wait in the records until the client's next Logon shows it that it lacks them.
            self.say_again(line, now)?;
            self.unread_from = self.stored.numbers.next_out;
            self.keep(line.uptime);
        } else if self.session.is_confirmed()
            && self.last_ending > self.session.read_before()
            && line.uptime >= self.asks_at
        {
            self.session.ask_if_read(now);
            outputs.extend(self.keep(line.uptime));
        }
        self.record(line);
        self.outbox.extend(outputs);
        let mut bytes = Vec::new();
        while let Some(Output::Fresh(sent)) = self.outbox.front() {
            bytes.extend(self.session.encode(sent));
            self.outbox.pop_front();
        }
        Ok((bytes, self.then(next)))
    }

    fn then(&self, usually: Next) -> Next {
        match (self.outbox.is_empty(), self.session.is_over()) {
            (false, _) => Next::Turn,
            (true, true) => Next::Close,
            (true, false) => usually,
        }
    }

    /// Tells what is due, and then hears messages until one has changed what the next would read in the records.
    fn converse(&mut self, blotter: &mut Blotter, line: &mut Line, now: Time) -> Result<Next, Problem> {
        let mut turn = Turn::new(blotter, line, &mut self.session, &mut self.changes, &self.dealer.visitor, now);
        let (mut is_told, mut is_first) = (false, true);
        loop {
            self.waiting = self.waiting.take().or_else(|| {
                let number = turn.session.numbers().next_in;
                self.early_bounds = self.early_bounds.split_off(&number);
                let early = turn.session.take_early(now).map(Ok).zip(self.early_bounds.remove(&number));
                early.or_else(|| Some((self.decoder.next()?, self.bound.clone())))
            });
            let coming = self.waiting.as_ref().and_then(|(found, _)| found.as_ref().ok());
            coming.inspect(|message| turn.session.confirm(message));
            if !is_told && turn.session.is_confirmed() {
                is_told = true;
                if std::mem::take(&mut self.was_slow) {
                    let advice = "the last connection was dropped because it did not read: keep reading while you send";
                    turn.session.notify(advice, now);
                }
                self.dealer.catch_up(&mut turn)?;
            }
            if turn.has_written() || turn.session.is_over() {
                return Ok(Next::Turn);
            }
            if self.waiting.is_none() {
                return Ok(Next::Read);
            }
            if turn.line.uptime >= self.second.0 + Duration::from_secs(1) {
                self.second = (turn.line.uptime, 0);
            }
            self.second.1 += 1;
            // A flood is not dropped. It waits in the socket.
            if self.second.1 > MESSAGES_A_SECOND {
                if self.second.1 == MESSAGES_A_SECOND + 1 {
                    let advice =
                        format!("over {MESSAGES_A_SECOND} messages a second: the rest wait their turn, so slow down");
                    turn.session.notify(&advice, now);
                }
                return Ok(Next::Pause);
            }
            if let Some(logon) = coming.and_then(|message| turn.session.reset_in(message, now)) {
                // Its turn must find all that came before it in the records, and written out.
                if is_first && !turn.session.has_outputs() {
                    (self.session, self.waiting) = (Session::open(logon, Default::default(), now), None);
                    self.start_over(line, now)?;
                }
                return Ok(Next::Turn);
            }
            is_first = false;
            let number = coming.and_then(|message| message.number(tag::MSG_SEQ_NUM).ok());
            let Some((found, bound)) = self.waiting.take() else { continue };
            if let Some(message) = turn.session.hear(found, now) {
                self.dealer.answer(&mut turn, &message, bound)?;
            } else if let Some(number) = number.filter(|&number| turn.session.holds(number)) {
                self.early_bounds.insert(number, bound);
            }
        }
    }

    /// Forgets the messages from before a reset, but for the endings that may not have been read.
    fn start_over(&mut self, line: &Line, now: Time) -> Result<(), StoreError> {
        self.say_again(line, now)?;
        self.changes.push(SENT.clear(&self.name, 0..u64::MAX));
        (self.unread_from, self.last_ending) = (0, 0);
        self.early_bounds.clear();
        Ok(())
    }

    fn say_again(&mut self, line: &Line, now: Time) -> Result<(), StoreError> {
        let unread = SENT.range(&line.store, &self.name, self.unread_from..=u64::MAX, usize::MAX)?;
        let endings = unread.into_iter().map(|(_, sent)| sent.body).filter(reports::is_ending);
        endings.for_each(|report| self.session.send(reports::perhaps_again(report), now));
        Ok(())
    }

    /// Takes the session's outputs, and has those kept that may be asked for again.
    fn keep(&mut self, uptime: Duration) -> Vec<Output> {
        let outputs = self.session.take();
        for output in &outputs {
            if let Output::Fresh(sent) = output
                && sent.is_kept()
            {
                self.changes.push(SENT.put(&self.name, sent.number, sent));
                if reports::is_ending(&sent.body) {
                    let is_rejection = sent.body.get(tag::ORDER_ID) == Some("NONE");
                    let due = if is_rejection { uptime + REJECTIONS_WAIT } else { uptime };
                    let is_first = self.last_ending <= self.session.read_before();
                    (self.last_ending, self.asks_at) =
                        (sent.number, if is_first { due } else { due.min(self.asks_at) });
                }
            }
        }
        outputs
    }

    fn record(&mut self, line: &mut Line) {
        self.unread_from = self.unread_from.max(self.session.read_before());
        let (numbers, owed) = (self.session.numbers(), self.dealer.owed(&self.session).clone());
        let progress = Progress {
            numbers,
            unread_from: self.unread_from,
            owed,
            was_slow: self.was_slow,
            user: Some(self.user.clone()),
        };
        if progress != self.stored {
            self.changes.push(SENT.clear(&self.name, 0..numbers.next_out.saturating_sub(KEPT_NUMBERS)));
            self.changes.push(SESSIONS.put(&self.name, 0, &progress));
            self.stored = progress;
        }
        line.changes.append(&mut self.changes);
    }

    /// The next part of what the outbox holds, if that is anything.
    fn resend(&mut self, line: &Line, now: Time) -> Result<Option<Vec<u8>>, StoreError> {
        Ok(match self.outbox.pop_front() {
            None => None,
            Some(Output::Fresh(sent)) => Some(self.session.encode(&sent)),
            Some(Output::Again(numbers)) => {
                let (first, last) = numbers.into_inner();
                let kept = SENT.range(&line.store, &self.name, first..=last, RESENT_AT_ONCE)?;
                let end = kept.get(RESENT_AT_ONCE - 1).map_or(last, |&(number, _)| number);
                if end < last {
                    self.outbox.push_front(Output::Again(end + 1..=last));
                }
                let mut kept = Vec::from_iter(kept.into_iter().map(|(_, sent)| sent));
                // All statuses share one ExecID, so the flag would have the client drop one that it has yet to read.
                for sent in kept.iter_mut().filter(|it| reports::is_event(&it.body) || it.number < self.unread_from) {
                    sent.body = reports::perhaps_again(sent.body.clone());
                }
                Some(self.session.replay(first..=end, &kept, now))
            }
        })
    }
}

/// The changes that make a session one of this visitor's, if it is not yet and may be.
fn enrol(line: &Line, visitor: &Visitor, name: &str, stored: &Progress) -> Result<Vec<Change>, Problem> {
    let (user, key) = (&visitor.user.name, PutOff::key(name));
    let (shelf, most) = if visitor.is_copy() { (COPIES, MAX_COPIES) } else { (TRADERS, MAX_SESSIONS) };
    if shelf.get(&line.store, user, key)?.is_some() {
        return Ok(Vec::new());
    }
    let mut last_user = stored.user.clone();
    // Older records show whose a session is only by the orders that it sent.
    for id in stored.owed.watched.keys() {
        let ticket = line.store.named::<Ticket>(id)?;
        let own = ticket.filter(|ticket| ticket.session.as_deref() == Some(name) && ticket.replaces.is_none());
        last_user = last_user.or(own.and_then(|ticket| ticket.user));
    }
    last_user.iter().try_for_each(|last| visitor.check_succeeds(name, last))?;
    if shelf.has_at_least(&line.store, user, most)? {
        return Err(Code::TooMany.because(format!("this token has {most} sessions: use the SenderCompID (49) of one")));
    }
    Ok(last_user.iter().map(|last| shelf.clear(last, key..key + 1)).chain([shelf.put(user, key, &())]).collect())
}
