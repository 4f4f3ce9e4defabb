//! The session layer: logon, sequence numbers, heartbeats, resending and logout. It has no socket, disk or clock.
//!
//! Its driver must put the [`Numbers`], and each [`Output`] that is kept, on disk before it writes anything out.
//! A message that comes early waits for its turn. One that finds no room, or waits too long, is dropped, since the request
//! to resend has no end and so brings it again.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use qm_primitives::Time;
use serde::{Deserialize, Serialize};

use super::dictionary;
use super::notes::way_back;
use super::tag::{self, kind};
use super::wire::{Flaw, Garbled, Message, Why, digits, timestamp};

/// How far a client's clock may be from the daemon's.
pub(super) const CLOCK_TOLERANCE: Duration = Duration::from_secs(120);
const HEARTBEAT_SECONDS: RangeInclusive<u64> = 1..=600;
const LONGEST_NAME: usize = 64;
const MAX_EARLY: usize = 256;
/// How long the answer to a Logout waits for the messages that it shows to be missing.
const LOGOUT_WAIT: Duration = Duration::from_secs(2);
const MAX_GARBLED_IN_A_ROW: u32 = 3;

/// The next sequence number in each direction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Numbers {
    /// From the client.
    pub next_in: u64,
    /// To the client.
    pub next_out: u64,
}

impl Default for Numbers {
    fn default() -> Self {
        Self { next_in: 1, next_out: 1 }
    }
}

/// A message that has been given its number.
#[derive(Clone, Serialize, Deserialize)]
pub struct Sent {
    /// Its MsgSeqNum.
    pub number: u64,
    pub(super) at_us: u64,
    /// Without a header.
    pub body: Message,
}

impl Sent {
    /// Whether it is sent again on request. A gap fill takes the place of the rest, as an old quote would mislead.
    pub fn is_kept(&self) -> bool {
        use kind::*;
        matches!(
            &*self.body.kind,
            EXECUTION_REPORT
                | ORDER_CANCEL_REJECT
                | MASS_CANCEL_REPORT
                | SECURITY_LIST
                | REJECT
                | BUSINESS_MESSAGE_REJECT
                | QUOTE_REQUEST_REJECT
        )
    }
}

/// What a session wants written.
pub enum Output {
    /// Write [`Session::encode`] of it.
    Fresh(Sent),
    /// Write [`Session::replay`] of the kept messages with these numbers.
    Again(RangeInclusive<u64>),
}

/// A Logon that is in order, but for its password and its sequence number.
pub struct Logon {
    /// That of its session in the records.
    pub name: String,
    /// Its SenderCompID, which names the session.
    pub client: String,
    /// Whether both directions start again from 1.
    pub resets: bool,
    /// By the client's clock.
    pub(super) sent: Time,
    /// By the daemon's.
    pub(super) heard: Time,
    own_name: String,
    number: u64,
    /// The next of our numbers that it awaits, if it says. It then asks for no resend.
    expects: Option<u64>,
    heartbeat: Duration,
}

impl Logon {
    /// Reads a connection's first message, or says what to change.
    pub fn read(message: &Message, own_name: &str, now: Time) -> Result<Self, String> {
        if message.kind != kind::LOGON {
            return Err("the first message must be a Logon (35=A)".into());
        }
        let read = || {
            let (client, seconds) = (message.required(tag::SENDER_COMP_ID)?, message.number(tag::HEART_BT_INT)?);
            check_header(message, client, own_name, now)?;
            if client.len() > LONGEST_NAME {
                return Err(Why::CompId.at(tag::SENDER_COMP_ID, format!("may have at most {LONGEST_NAME} bytes")));
            }
            if tag::unpadded(message.required(tag::ENCRYPT_METHOD)?) != "0" {
                return Err(Why::OutOfRange.at(tag::ENCRYPT_METHOD, "must be 0"));
            }
            if message.optional(tag::TEST_MESSAGE_INDICATOR)?.is_some_and(|flag| flag != "N") {
                return Err(Why::OutOfRange.at(tag::TEST_MESSAGE_INDICATOR, "must be N: every order here is real"));
            }
            if !HEARTBEAT_SECONDS.contains(&seconds) {
                let (least, most) = HEARTBEAT_SECONDS.into_inner();
                return Err(Why::OutOfRange.at(tag::HEART_BT_INT, format!("must be from {least} to {most}")));
            }
            let (number, resets) = (message.number(tag::MSG_SEQ_NUM)?, message.flag(tag::RESET_SEQ_NUM_FLAG));
            if resets && number != 1 {
                return Err(Why::OutOfRange.at(tag::MSG_SEQ_NUM, "must be 1 with ResetSeqNumFlag (141)"));
            }
            let expects = message.optional(tag::NEXT_EXPECTED_MSG_SEQ_NUM)?.filter(|_| !resets);
            let expects = expects.map(|_| message.number(tag::NEXT_EXPECTED_MSG_SEQ_NUM)).transpose()?;
            let (heartbeat, sent) = (Duration::from_secs(seconds), message.time(tag::SENDING_TIME)?);
            Ok(Self {
                client: client.into(),
                name: client.into(),
                resets,
                sent,
                heard: now,
                own_name: own_name.into(),
                number,
                expects,
                heartbeat,
            })
        };
        read().map_err(|flaw: Flaw| flaw.advice)
    }
}

/// One connection's part of a session.
pub struct Session {
    logon: Logon,
    numbers: Numbers,
    outputs: Vec<Output>,
    heard: Time,
    spoke: Time,
    is_testing: bool,
    /// The number that showed a gap, and when the gap was last asked for.
    gap: Option<(u64, Time)>,
    /// By number, the messages beyond the gap. `None` has been acted on, and only waits to be counted.
    early: BTreeMap<u64, Option<Message>>,
    /// The number of the TestRequest whose answer is awaited.
    asked: Option<u64>,
    /// That of the last one that was answered.
    read_before: u64,
    /// See [`Self::forgotten_until`].
    has_skipped: bool,
    garbled: u32,
    /// See [`Self::answered`].
    answered: Option<Time>,
    /// A Logout has shown a gap, and is answered once that is filled.
    is_leaving: bool,
    is_confirmed: bool,
    is_over: bool,
}

impl Session {
    /// Answers a Logon whose password was right, from where the session's last connection left off.
    pub fn open(logon: Logon, numbers: Numbers, now: Time) -> Self {
        let (number, numbers) = (logon.number, if logon.resets { Numbers::default() } else { numbers });
        let answer = Message::new(kind::LOGON)
            .with(tag::ENCRYPT_METHOD, 0)
            .with(tag::HEART_BT_INT, logon.heartbeat.as_secs())
            .with_any(tag::RESET_SEQ_NUM_FLAG, logon.resets.then_some("Y"));
        let mut session = Self {
            logon,
            numbers,
            outputs: Vec::new(),
            heard: now,
            spoke: now,
            is_testing: false,
            gap: None,
            early: BTreeMap::new(),
            asked: None,
            read_before: 0,
            has_skipped: false,
            garbled: 0,
            answered: None,
            is_leaving: false,
            is_confirmed: false,
            is_over: false,
        };
        if number < numbers.next_in {
            session.too_low(number, now);
            return session;
        }
        let expects = session.logon.expects.map(|expects| expects.max(1));
        expects.into_iter().for_each(|expects| session.skip_to(expects));
        let own_number = session.numbers.next_out;
        session.send(answer, now);
        session
            .outputs
            .extend(expects.filter(|&first| first < own_number).map(|first| Output::Again(first..=own_number)));
        if number == numbers.next_in {
            session.numbers.next_in += 1;
            session.test(now);
        } else {
            session.ask_again(number, now);
        }
        session
    }

    /// The Logon in a message that starts both directions again from 1, on a line that stays open.
    pub(super) fn reset_in(&self, message: &Message, now: Time) -> Option<Logon> {
        let is_reset = message.kind == kind::LOGON && message.flag(tag::RESET_SEQ_NUM_FLAG);
        let logon = is_reset.then(|| Logon::read(message, &self.logon.own_name, now).ok())??;
        (logon.client == self.logon.client).then(|| Logon { name: self.logon.name.clone(), ..logon })
    }

    /// See [`Logon::name`].
    pub(super) fn name(&self) -> &str {
        &self.logon.name
    }

    /// The client has read every message with a lower number that it knows it was sent.
    pub(super) fn read_before(&self) -> u64 {
        self.read_before
    }

    /// Has the client show how far it has read, unless it has been asked.
    pub(super) fn ask_if_read(&mut self, now: Time) {
        if self.asked.is_none() && !self.is_over {
            self.test(now);
        }
    }

    /// Records that were put back are behind the client's count. It has had the numbers between, so they are left out.
    fn skip_to(&mut self, expected: u64) {
        self.has_skipped |= self.numbers.next_out < expected;
        self.numbers.next_out = self.numbers.next_out.max(expected);
    }

    /// The time of the Logon, unless the numbers show that the client has had no message that the records lack.
    pub(super) fn forgotten_until(&self) -> Option<Time> {
        (self.has_skipped || self.logon.resets).then_some(self.logon.sent)
    }

    /// By the client's clock, when it first sent something that answers a message of this connection's.
    pub(super) fn answered(&self) -> Option<Time> {
        self.answered
    }

    /// A message came at this time, though it may still wait its turn.
    pub(super) fn note_arrival(&mut self, at: Time) {
        self.heard = self.heard.max(at);
    }

    /// Takes note of a message that is about to be heard.
    pub(super) fn confirm(&mut self, message: &Message) {
        self.is_confirmed |= message.kind != kind::LOGOUT;
    }

    pub(super) fn has_outputs(&self) -> bool {
        !self.outputs.is_empty()
    }

    /// How far it has got.
    pub fn numbers(&self) -> Numbers {
        self.numbers
    }

    /// Whether the client has shown that it accepts our numbers. Until then, it might drop a report as a duplicate.
    pub fn is_confirmed(&self) -> bool {
        self.is_confirmed && !self.is_over
    }

    /// Whether to close the connection, once the outputs are written.
    pub fn is_over(&self) -> bool {
        self.is_over
    }

    /// What is to be written, in order.
    pub fn take(&mut self) -> Vec<Output> {
        std::mem::take(&mut self.outputs)
    }

    /// Gives a message the next number.
    pub fn send(&mut self, body: Message, now: Time) {
        self.outputs.push(Output::Fresh(Sent { number: self.numbers.next_out, at_us: now.0, body }));
        (self.numbers.next_out, self.spoke) = (self.numbers.next_out + 1, now);
    }

    /// Tells the client something that answers no one message.
    pub(super) fn notify(&mut self, text: &str, now: Time) {
        let news = Message::new(kind::NEWS).with(tag::HEADLINE, text).with(tag::NO_LINES_OF_TEXT, 1);
        self.send(news.with(tag::TEXT, text), now);
    }

    pub(super) fn log_out(&mut self, why: &str, now: Time) {
        self.send(Message::new(kind::LOGOUT).with(tag::TEXT, why), now);
        self.is_over = true;
    }

    /// Answers a message that has a flaw.
    pub fn reject(&mut self, message: &Message, flaw: &Flaw, now: Time) {
        let reject = Message::new(kind::REJECT)
            .with(tag::REF_SEQ_NUM, message.number(tag::MSG_SEQ_NUM).unwrap_or(0))
            .with(tag::REF_TAG_ID, flaw.tag as i32)
            .with(tag::REF_MSG_TYPE, &message.kind)
            .with(tag::SESSION_REJECT_REASON, flaw.reason as u8);
        self.send(reject.with(tag::TEXT, &flaw.advice).with_all(way_back(message)), now);
        if matches!(flaw.reason, Why::CompId | Why::Clock) {
            self.log_out(&flaw.advice, now);
        }
    }

    /// Takes in what the decoder found. It gives back an application message whose turn has come.
    pub fn hear(&mut self, found: Result<Message, Garbled>, now: Time) -> Option<Message> {
        if self.is_over {
            return None;
        }
        let pass_over = |garbled| match garbled {
            Garbled::TooLong(Some(number)) | Garbled::FieldAgain(Some(number)) => {
                self.reject_unread(number, garbled, now)
            }
            _ => self.ignore(garbled, now),
        };
        let message = found.map_err(pass_over).ok()?;
        let number = message.number(tag::MSG_SEQ_NUM).map_err(|flaw| self.log_out(&flaw.advice, now)).ok()?;
        (self.heard, self.is_testing, self.garbled) = (now, false, 0);
        self.confirm(&message);
        let is_ours = self.sequence(&message, number, now).map_err(|flaw| self.reject(&message, &flaw, now));
        if self.answered.is_none() && (self.read_before > 0 || message.flag(tag::POSS_DUP_FLAG)) {
            self.answered = message.time(tag::SENDING_TIME).ok();
        }
        self.mind_gap(now);
        is_ours.unwrap_or(false).then_some(message)
    }

    /// Closes the gap if it is filled, and asks for any that an early message shows.
    fn mind_gap(&mut self, now: Time) {
        self.early = self.early.split_off(&self.numbers.next_in);
        while let Some(None) = self.early.get(&self.numbers.next_in) {
            self.numbers.next_in += 1;
        }
        self.gap = self.gap.filter(|&(end, _)| self.numbers.next_in <= end);
        let next = self.early.range(self.numbers.next_in..).next().map(|(&number, _)| number);
        if let Some(end) = next.filter(|&number| number > self.numbers.next_in)
            && self.gap.is_none()
            && !self.is_over
        {
            self.ask_again(end, now);
        }
    }

    /// Counts a message that will never be readable, as all later ones would wait for it.
    fn reject_unread(&mut self, number: u64, why: Garbled, now: Time) {
        (self.heard, self.is_testing, self.garbled) = (now, false, 0);
        if number == self.numbers.next_in {
            self.numbers.next_in += 1;
            let reject = Message::new(kind::REJECT).with(tag::REF_SEQ_NUM, number);
            self.send(reject.with(tag::SESSION_REJECT_REASON, Why::Other as u8).with(tag::TEXT, why), now);
            self.mind_gap(now);
        } else if number > self.numbers.next_in && self.gap.is_none() {
            self.ask_again(number, now);
        }
    }

    /// Whether the message with this number has come early, and waits for its turn.
    pub(super) fn holds(&self, number: u64) -> bool {
        number >= self.numbers.next_in && self.early.get(&number).is_some_and(Option::is_some)
    }

    /// A message that came early, and whose turn has come. It is to be heard before any other.
    pub fn take_early(&mut self, now: Time) -> Option<Message> {
        let message = self.early.remove(&self.numbers.next_in)??;
        check_header(&message, &self.logon.client, &self.logon.own_name, now).ok().map(|()| message)
    }

    /// Its number is not used up, so the next message shows a gap, and it is asked for again.
    fn ignore(&mut self, garbled: Garbled, now: Time) {
        self.garbled += 1;
        if garbled == Garbled::Version {
            self.log_out(&garbled.to_string(), now);
        } else if self.garbled < MAX_GARBLED_IN_A_ROW {
            self.notify(&format!("a garbled message was ignored: {garbled}"), now);
        } else {
            self.log_out(&format!("{MAX_GARBLED_IN_A_ROW} garbled messages in a row: {garbled}"), now);
        }
    }

    /// Whether the message is for the application.
    fn sequence(&mut self, message: &Message, number: u64, now: Time) -> Result<bool, Flaw> {
        let expected = self.numbers.next_in;
        let is_reset = message.kind == kind::SEQUENCE_RESET && !message.flag(tag::GAP_FILL_FLAG);
        if number == expected && !is_reset {
            self.numbers.next_in += 1;
        }
        // These are never sent again, and if both sides have gaps each must serve the other first.
        let is_urgent = matches!(&*message.kind, kind::RESEND_REQUEST | kind::LOGOUT);
        let header = check_header(message, &self.logon.client, &self.logon.own_name, now);
        if number > expected && !is_reset && self.early.len() < MAX_EARLY {
            self.early.insert(number, (!is_urgent && header.is_ok()).then(|| message.clone()));
        }
        header?;
        if number == expected || is_reset {
            dictionary::check(message)?;
            return self.act(message, now);
        }
        if number < expected && !message.flag(tag::POSS_DUP_FLAG) {
            self.too_low(number, now);
        } else if number > expected && message.kind == kind::LOGOUT && expected_in(message).is_none() {
            // A client that refuses our numbers would not read a request to resend. Any other may have lost a cancel.
            self.is_leaving = true;
        } else if number > expected && is_urgent {
            self.act(message, now)?;
        }
        Ok(false)
    }

    fn act(&mut self, message: &Message, now: Time) -> Result<bool, Flaw> {
        match &*message.kind {
            kind::REJECT | kind::BUSINESS_MESSAGE_REJECT => {}
            kind::HEARTBEAT => {
                let answered = self.asked.take_if(|asked| message.number(tag::TEST_REQ_ID).ok() == Some(*asked));
                self.read_before = answered.unwrap_or(self.read_before);
            }
            kind::TEST_REQUEST => {
                let id = message.required(tag::TEST_REQ_ID)?;
                self.send(Message::new(kind::HEARTBEAT).with(tag::TEST_REQ_ID, id), now);
            }
            kind::RESEND_REQUEST => {
                let (first, last) = (message.number(tag::BEGIN_SEQ_NO)?, message.number(tag::END_SEQ_NO)?);
                let latest = self.numbers.next_out - 1;
                let last = if last == 0 { latest } else { last.min(latest) };
                if !(1..=last).contains(&first) {
                    return Err(Why::OutOfRange.at(tag::BEGIN_SEQ_NO, format!("must be from 1 to {last}")));
                }
                self.outputs.push(Output::Again(first..=last));
                // A gap fill may take the place of the TestRequest.
                self.asked = None;
            }
            kind::SEQUENCE_RESET => {
                let (next, least) = (message.number(tag::NEW_SEQ_NO)?, self.numbers.next_in);
                // Some engines end a resend with a gap fill that names its own number. It stands for that one.
                let next = if message.flag(tag::GAP_FILL_FLAG) && next + 1 == least { least } else { next };
                if next < least {
                    return Err(Why::OutOfRange.at(tag::NEW_SEQ_NO, format!("cannot go back: send {least} or more")));
                }
                // It may take the place of the answer to the TestRequest.
                (self.numbers.next_in, self.asked) = (next, None);
            }
            kind::LOGOUT => {
                if let Some(expected) = expected_in(message) {
                    self.skip_to(expected);
                    self.has_skipped = true;
                }
                self.log_out("goodbye", now);
            }
            kind::LOGON => self.log_out("this connection has logged on already: open a new one to do so again", now),
            _ => return Ok(true),
        }
        Ok(false)
    }

    fn too_low(&mut self, number: u64, now: Time) {
        let expected = self.numbers.next_in;
        let advice = format!("go on from {expected}, or log on with ResetSeqNumFlag (141=Y)");
        self.log_out(&format!("MsgSeqNum too low, expecting {expected} but received {number}: {advice}"), now);
    }

    fn ask_again(&mut self, end: u64, now: Time) {
        let request = Message::new(kind::RESEND_REQUEST).with(tag::BEGIN_SEQ_NO, self.numbers.next_in);
        self.send(request.with(tag::END_SEQ_NO, 0), now);
        self.gap = Some((end, now));
    }

    fn test(&mut self, now: Time) {
        self.asked = Some(self.numbers.next_out);
        self.send(Message::new(kind::TEST_REQUEST).with(tag::TEST_REQ_ID, self.numbers.next_out), now);
    }

    /// Keeps the heartbeat. Call it several times a second.
    pub fn tick(&mut self, now: Time) {
        // The clock may have been set back.
        let asked = self.gap.as_mut().map(|(_, asked)| asked);
        [&mut self.heard, &mut self.spoke].into_iter().chain(asked).for_each(|moment| *moment = now.min(*moment));
        let (heartbeat, silence) = (self.logon.heartbeat, now.since(self.heard));
        let patience = heartbeat + (heartbeat / 5).max(Duration::from_secs(1));
        if self.is_over {
            return;
        }
        if self.is_leaving && self.gap.is_none_or(|(_, asked)| now.since(asked) >= LOGOUT_WAIT) {
            self.log_out("goodbye", now);
        } else if self.is_testing && silence >= 2 * patience {
            let advice = "send a whole message within each HeartBtInt (108), and answer a TestRequest";
            self.log_out(&format!("no message has come for {} s: {advice}", silence.as_secs()), now);
        } else if !self.is_testing && silence >= patience {
            self.is_testing = true;
            self.test(now);
        } else if let Some((end, _)) = self.gap.filter(|&(_, asked)| now.since(asked) >= 2 * patience) {
            self.ask_again(end, now);
        } else if !self.is_testing && now.since(self.spoke) >= heartbeat {
            self.send(Message::new(kind::HEARTBEAT), now);
        }
    }

    /// A message, for its first sending.
    pub fn encode(&self, sent: &Sent) -> Vec<u8> {
        self.wrap(sent, None)
    }

    /// The kept messages in a range as possible duplicates, with gap fills for the other numbers.
    pub fn replay(&self, range: RangeInclusive<u64>, kept: &[Sent], now: Time) -> Vec<u8> {
        let fill = |number, next: u64| {
            let body = Message::new(kind::SEQUENCE_RESET).with(tag::GAP_FILL_FLAG, "Y").with(tag::NEW_SEQ_NO, next);
            if number < next { self.wrap(&Sent { number, at_us: now.0, body }, Some(now)) } else { Vec::new() }
        };
        let (mut bytes, mut next) = (Vec::new(), *range.start());
        for sent in kept {
            bytes.extend([fill(next, sent.number), self.wrap(sent, Some(now))].concat());
            next = sent.number + 1;
        }
        [bytes, fill(next, range.end() + 1)].concat()
    }

    fn wrap(&self, sent: &Sent, again: Option<Time>) -> Vec<u8> {
        let (Logon { own_name, client, .. }, first) = (&self.logon, Time(sent.at_us));
        let mut message = header(&sent.body.kind, own_name, client, sent.number, again.unwrap_or(first).max(first));
        if again.is_some() {
            message = message.with(tag::POSS_DUP_FLAG, "Y").with(tag::ORIG_SENDING_TIME, timestamp(first));
        }
        let is_header = |(tag, _): &(u32, String)| *tag == tag::POSS_RESEND || tag::ROUTES.as_flattened().contains(tag);
        let (header, body): (Vec<_>, Vec<_>) = sent.body.fields.iter().cloned().partition(is_header);
        message.with_all(header).with_all(body).encode()
    }
}

/// The number that a Logout says its sender awaits, in the words that the standard gives for one that is too low.
fn expected_in(logout: &Message) -> Option<u64> {
    let (number, _) = logout.get(tag::TEXT)?.strip_prefix("MsgSeqNum too low, expecting ")?.split_once(' ')?;
    digits(number.as_bytes()).filter(|&number| number < 10u64.pow(18))
}

fn header(kind: &str, from: &str, to: &str, number: u64, now: Time) -> Message {
    let named = Message::new(kind).with(tag::SENDER_COMP_ID, from).with(tag::TARGET_COMP_ID, to);
    named.with(tag::MSG_SEQ_NUM, number).with(tag::SENDING_TIME, timestamp(now))
}

fn check_header(message: &Message, client: &str, own_name: &str, now: Time) -> Result<(), Flaw> {
    for (tag, name) in [(tag::SENDER_COMP_ID, client), (tag::TARGET_COMP_ID, own_name)] {
        if message.required(tag)? != name {
            return Err(Why::CompId.at(tag, format!("must be {name}")));
        }
    }
    let sent = message.time(tag::SENDING_TIME)?;
    if now.since(sent).max(sent.since(now)) > CLOCK_TOLERANCE {
        let advice = format!("must be within {} s of {} UTC: set the clock", CLOCK_TOLERANCE.as_secs(), timestamp(now));
        return Err(Why::Clock.at(tag::SENDING_TIME, advice));
    }
    // Engines differ on whether a gap fill has a first sending.
    let is_repeat = message.flag(tag::POSS_DUP_FLAG) && message.kind != kind::SEQUENCE_RESET;
    if is_repeat && message.time(tag::ORIG_SENDING_TIME)? > sent {
        return Err(Why::Clock.at(tag::ORIG_SENDING_TIME, "must not be after SendingTime (52)"));
    }
    Ok(())
}
