//! Messages as bytes: `8=FIX.4.4|9=length|35=type|tag=value|...|10=checksum|`, where `|` is byte 1.

use std::fmt::Display;
use std::ops::Range;
use std::str::FromStr;

use chrono::{DateTime, NaiveDateTime};
use qm_primitives::Time;
use serde::{Deserialize, Serialize};

use super::{tag, text};

const SEPARATOR: u8 = 1;
const BEGINNING: &[u8] = b"8=FIX.4.4\x019=";
const LONGEST_BODY: usize = 8192;
/// Some engines pad BodyLength with zeros.
const LONGEST_LENGTH: usize = 10;
const TRAILER_BYTES: usize = b"10=000\x01".len();

/// A message's type, and its fields in order. It has no `Debug`, as it may hold an order or the token.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Message {
    /// MsgType (35).
    pub kind: String,
    /// All but the first three and the last.
    pub fields: Vec<(u32, String)>,
}

/// What is wrong with one field of a message.
#[derive(Debug)]
pub struct Flaw {
    pub(super) tag: u32,
    pub(super) reason: Why,
    pub(super) advice: String,
}

/// The values of SessionRejectReason (373).
#[derive(Clone, Copy, Debug)]
pub(super) enum Why {
    NoSuchTag = 0,
    Missing = 1,
    NotInMessage = 2,
    Empty = 4,
    OutOfRange = 5,
    Format = 6,
    CompId = 9,
    Clock = 10,
    NoSuchType = 11,
    Repeated = 13,
    OutOfOrder = 14,
    GroupCount = 16,
    Other = 99,
}

impl Why {
    pub fn at(self, tag: u32, advice: impl Display) -> Flaw {
        Flaw { tag, reason: self, advice: format!("{} {advice}", tag::name(tag)) }
    }
}

impl Message {
    /// With no fields.
    pub fn new(kind: &str) -> Self {
        Self { kind: kind.into(), fields: Vec::new() }
    }

    /// Adds a field.
    pub fn with(mut self, tag: u32, value: impl Display) -> Self {
        self.fields.push((tag, value.to_string().replace(char::from(SEPARATOR), " ")));
        self
    }

    /// Gives a field another value, or adds it.
    pub(super) fn set(self, tag: u32, value: impl Display) -> Self {
        self.without(tag).with(tag, value)
    }

    pub(super) fn without(mut self, tag: u32) -> Self {
        self.fields.retain(|field| field.0 != tag);
        self
    }

    pub(super) fn with_all(mut self, fields: impl IntoIterator<Item = (u32, String)>) -> Self {
        self.fields.extend(fields);
        self
    }

    pub(super) fn with_any(self, tag: u32, value: Option<impl Display>) -> Self {
        value.into_iter().fold(self, |message, value| message.with(tag, value))
    }

    /// The first field with this tag, unless it is empty.
    pub fn get(&self, tag: u32) -> Option<&str> {
        self.fields.iter().find(|field| field.0 == tag).map(|field| field.1.as_str()).filter(|it| !it.is_empty())
    }

    pub(super) fn flag(&self, tag: u32) -> bool {
        self.get(tag) == Some("Y")
    }

    /// A field that may come once. Two would leave its meaning to a guess.
    pub(super) fn optional(&self, tag: u32) -> Result<Option<&str>, Flaw> {
        let mut values = self.fields.iter().filter(|field| field.0 == tag).map(|field| field.1.as_str());
        match (values.next(), values.next()) {
            (_, Some(_)) => Err(Why::Repeated.at(tag, "comes more than once: send it once")),
            (Some(""), _) => Err(Why::Empty.at(tag, "is empty: give it a value")),
            (value, _) => Ok(value),
        }
    }

    pub(super) fn required(&self, tag: u32) -> Result<&str, Flaw> {
        self.optional(tag)?.ok_or_else(|| Why::Missing.at(tag, "is missing: add it"))
    }

    /// Eighteen digits leave room to count on.
    pub(super) fn number(&self, tag: u32) -> Result<u64, Flaw> {
        let number = digits(self.required(tag)?.as_bytes()).filter(|&number| number < 10u64.pow(18));
        number.ok_or_else(|| Why::Format.at(tag, "must be a whole number of up to 18 digits"))
    }

    pub(super) fn time(&self, tag: u32) -> Result<Time, Flaw> {
        read_time(self.required(tag)?)
            .ok_or_else(|| Why::Format.at(tag, "must be in UTC, and look like 20270104-09:30:00.000"))
    }

    /// With its length and checksum.
    pub fn encode(&self) -> Vec<u8> {
        let fields = self.fields.iter().map(|(tag, value)| format!("{tag}={value}\x01"));
        let body = text::to_bytes(&format!("35={}\x01{}", self.kind, String::from_iter(fields)));
        let mut bytes = [BEGINNING, format!("{}\x01", body.len()).as_bytes(), &body].concat();
        bytes.extend(trailer(&bytes).bytes());
        bytes
    }
}

/// A time as FIX writes it.
pub fn timestamp(time: Time) -> impl Display {
    DateTime::from_timestamp_micros(time.0 as i64).unwrap_or_default().format("%Y%m%d-%H:%M:%S%.3f")
}

pub(super) fn read_time(text: &str) -> Option<Time> {
    let time = NaiveDateTime::parse_from_str(text, "%Y%m%d-%H:%M:%S%.f").ok()?;
    u64::try_from(time.and_utc().timestamp_micros()).ok().map(Time)
}

fn trailer(bytes: &[u8]) -> String {
    format!("10={:03}\x01", bytes.iter().fold(0u8, |sum, &byte| sum.wrapping_add(byte)))
}

/// Unlike `parse`, it takes no sign.
pub(super) fn digits<T: FromStr>(text: &[u8]) -> Option<T> {
    str::from_utf8(text).ok().filter(|text| text.bytes().all(|byte| byte.is_ascii_digit()))?.parse().ok()
}

/// Why some bytes are not a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Garbled {
    #[error("a message must start with 8=FIX.4.4 and then BodyLength (9), with byte 1 after each field")]
    Beginning,
    #[error("BeginString (8) must be FIX.4.4")]
    Version,
    #[error("BodyLength (9) must count the bytes from tag 35 up to tag 10, and be at most {LONGEST_BODY}")]
    Length,
    #[error("CheckSum (10) must be the sum of all the bytes before it, modulo 256, in three digits")]
    Checksum,
    #[error("each field must be a number, `=`, a value and byte 1, and the third must be MsgType (35)")]
    Field,
    /// It came whole, with this MsgSeqNum if it has one, so sending it again would not help.
    #[error("a message's body may have at most {LONGEST_BODY} bytes")]
    TooLong(Option<u64>),
    /// The same, for one that was sent again and still has such a field.
    #[error("{}", Garbled::Field)]
    FieldAgain(Option<u64>),
}

/// Finds the messages in a stream. Once drained, it holds less than one.
#[derive(Clone, Default)]
pub struct Decoder {
    bytes: Vec<u8>,
    /// It has reported garbage, and is looking for the next beginning.
    is_skipping: bool,
    long: Option<Long>,
}

/// A message that is too long to keep, while it goes by.
#[derive(Clone)]
struct Long {
    head: Vec<u8>,
    /// How many bytes are still to come before its trailer.
    left: usize,
    /// That of those which have gone.
    sum: u8,
}

impl Decoder {
    /// Takes what has arrived.
    pub fn feed(&mut self, bytes: &[u8]) {
        self.bytes.extend(bytes);
    }

    /// Drops what has come of a long message, but never another's beginning. It says so if the message proves whole.
    fn pass_over(&mut self, mut long: Long) -> Option<Garbled> {
        let count = long.left.min(self.next_beginning());
        long.head.extend(&self.bytes[..count.min(LONGEST_BODY - long.head.len())]);
        (long.left, long.sum) = (long.left - count, self.bytes.drain(..count).fold(long.sum, u8::wrapping_add));
        if long.left == 0 && self.bytes.len() >= TRAILER_BYTES {
            let is_whole = check_trailer(&self.bytes[..TRAILER_BYTES], &[long.sum]).is_ok();
            return is_whole.then(|| Garbled::TooLong(number_in(&long.head)));
        }
        self.long = (!self.bytes.starts_with(BEGINNING)).then_some(long);
        None
    }

    fn next_beginning(&self) -> usize {
        (0..self.bytes.len()).find(|&at| may_begin(&self.bytes[at..])).unwrap_or(self.bytes.len())
    }
}

impl Iterator for Decoder {
    type Item = Result<Message, Garbled>;

    /// Gives nothing until more has been fed.
    fn next(&mut self) -> Option<Self::Item> {
        if let Some(whole) = self.long.take().and_then(|long| self.pass_over(long)) {
            return Some(Err(whole));
        }
        if self.long.is_some() {
            return None;
        }
        if self.is_skipping {
            self.bytes.drain(..self.next_beginning());
            self.is_skipping = self.bytes.len() < BEGINNING.len();
        }
        let read = match frame(&self.bytes).transpose()? {
            Ok(body) if body.len() > LONGEST_BODY => {
                self.long = Some(Long { head: Vec::new(), left: body.end - 1, sum: self.bytes[0] });
                Err(Garbled::Length)
            }
            Ok(body) => {
                let whole = self.bytes.get(..body.end + TRAILER_BYTES)?;
                let (message, trailer) = whole.split_at(body.end);
                check_trailer(trailer, message).and_then(|()| read(&whole[body])).map(|message| (message, whole.len()))
            }
            Err(garbled) => Err(garbled),
        };
        self.is_skipping = read.is_err();
        self.bytes.drain(..read.as_ref().map_or(1, |&(_, length)| length));
        Some(read.map(|(message, _)| message))
    }
}

fn may_begin(bytes: &[u8]) -> bool {
    bytes.iter().zip(BEGINNING).all(|(found, wanted)| found == wanted)
}

/// Where the first message's body is, once its length has come.
fn frame(bytes: &[u8]) -> Result<Option<Range<usize>>, Garbled> {
    let Some(rest) = bytes.strip_prefix(BEGINNING) else {
        let is_another_version = bytes.starts_with(b"8=FIX") && !bytes.starts_with(b"8=FIX.4.4");
        let garbled = if is_another_version { Garbled::Version } else { Garbled::Beginning };
        return if may_begin(bytes) { Ok(None) } else { Err(garbled) };
    };
    let Some(width) = rest.iter().take(LONGEST_LENGTH + 1).position(|&byte| byte == SEPARATOR) else {
        return if rest.len() > LONGEST_LENGTH { Err(Garbled::Length) } else { Ok(None) };
    };
    let length: usize = digits(&rest[..width]).ok_or(Garbled::Length)?;
    let start = BEGINNING.len() + width + 1;
    Ok(Some(start..start + length))
}

fn check_trailer(found: &[u8], message: &[u8]) -> Result<(), Garbled> {
    if found == trailer(message).as_bytes() {
        return Ok(());
    }
    Err(if found.starts_with(b"10=") { Garbled::Checksum } else { Garbled::Length })
}

/// The MsgSeqNum in a body that is not parsed.
fn number_in(body: &[u8]) -> Option<u64> {
    digits(body.split(|&byte| byte == SEPARATOR).find_map(|field| field.strip_prefix(b"34="))?)
}

fn read(body: &[u8]) -> Result<Message, Garbled> {
    let is_resent = || body.split(|&byte| byte == SEPARATOR).any(|field| field == b"43=Y");
    parse(body).ok_or_else(|| if is_resent() { Garbled::FieldAgain(number_in(body)) } else { Garbled::Field })
}

fn parse(mut body: &[u8]) -> Option<Message> {
    let mut fields: Vec<(u32, String)> = Vec::new();
    while !body.is_empty() {
        let (tag, rest) = body.split_at(body.iter().position(|&byte| byte == b'=')?);
        // A negative tag is well formed, and is rejected as any other that the standard lacks.
        let tag: i32 = tag.strip_prefix(b"-").map_or_else(|| digits(tag), |tag| digits(tag).map(|it: i32| -it))?;
        let (tag, rest) = (tag as u32, &rest[1..]);
        let length = match fields.last() {
            Some((before, length)) if tag::RAW_DATA.contains(&(*before, tag)) => digits(length.as_bytes())?,
            _ => rest.iter().position(|&byte| byte == SEPARATOR)?,
        };
        let (value, rest) = rest.split_at_checked(length)?;
        body = rest.strip_prefix(&[SEPARATOR])?;
        fields.push((tag, text::from_bytes(value)));
    }
    let mut fields = fields.into_iter();
    let (_, kind) = fields.next().filter(|(tag, kind)| *tag == 35 && !kind.is_empty())?;
    Some(Message { kind, fields: fields.collect() })
}
