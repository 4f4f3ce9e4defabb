//! A client for tests, which counts, asks again and resends as QuickFIX does. It has no socket and no clock.
#![allow(clippy::unwrap_used, missing_docs, reason = "it is for tests")]

use std::collections::BTreeMap;

use qm_primitives::Time;

use super::{Decoder, Message, timestamp};

/// Reads `type|tag=value|...`.
pub fn message(text: &str) -> Message {
    let mut parts = text.split('|');
    let kind = Message::new(parts.next().unwrap());
    let fields = parts.filter_map(|part| part.split_once('='));
    fields.fold(kind, |message, (tag, value)| message.with(tag.parse().unwrap(), value))
}

pub fn show(message: &Message, tags: &[u32]) -> String {
    let fields = tags.iter().filter_map(|&tag| Some(format!("|{tag}={}", message.get(tag)?)));
    message.kind.clone() + &String::from_iter(fields)
}

/// How an engine gets back what it has missed.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Habit {
    Asks,
    /// By NextExpectedMsgSeqNum.
    Expects,
    /// It does not: each Logon starts again from 1.
    Resets,
}

pub struct Engine {
    pub name: String,
    pub habit: Habit,
    pub next_in: u64,
    pub next_out: u64,
    /// All that it has passed to its application.
    pub told: Vec<Message>,
    /// What it has yet to write.
    pub outbox: Vec<u8>,
    pub is_on: bool,
    /// It is done with the connection.
    pub hangs_up: bool,
    sent: BTreeMap<u64, (String, Time)>,
    early: BTreeMap<u64, Message>,
    decoder: Decoder,
}

impl Engine {
    pub fn new(name: &str, habit: Habit) -> Self {
        let (told, outbox, sent, early, decoder) = Default::default();
        let (is_on, hangs_up) = (false, false);
        Self { name: name.into(), habit, next_in: 1, next_out: 1, told, outbox, is_on, hangs_up, sent, early, decoder }
    }

    /// Begins a connection, and gives its first message.
    pub fn log_on(&mut self, more: &str, now: Time) -> Message {
        (self.outbox, self.early, self.decoder, self.is_on, self.hangs_up) = Default::default();
        let habit = match self.habit {
            Habit::Asks => String::new(),
            Habit::Expects => format!("789={}", self.next_in),
            Habit::Resets => {
                (self.next_in, self.next_out, self.sent) = (1, 1, BTreeMap::new());
                "141=Y".into()
            }
        };
        self.next_out += 1;
        self.wrap(&format!("A|98=0|{more}|{habit}"), self.next_out - 1, now)
    }

    /// While it is not logged on, the message is only kept.
    pub fn send(&mut self, text: &str, now: Time) {
        if text.starts_with(['D', 'F', 'G', 'H', 'q']) {
            self.sent.insert(self.next_out, (text.into(), now));
        }
        if self.is_on {
            self.outbox.extend(self.wrap(text, self.next_out, now).encode());
        }
        self.next_out += 1;
    }

    fn wrap(&self, text: &str, number: u64, now: Time) -> Message {
        let body = message(text);
        let header = Message::new(&body.kind).with(49, &self.name).with(56, "QUILLMARK").with(34, number);
        header.with(52, timestamp(now)).with_all(body.fields)
    }

    pub fn read(&mut self, bytes: &[u8], now: Time) {
        self.decoder.feed(bytes);
        while let Some(found) = self.decoder.next().filter(|_| !self.hangs_up) {
            self.hear(found.unwrap(), now);
            while let Some(next) = self.early.first_entry().filter(|first| *first.key() <= self.next_in) {
                let (number, next) = next.remove_entry();
                if number == self.next_in {
                    self.take(next, now);
                }
            }
        }
    }

    fn hear(&mut self, message: Message, now: Time) {
        super::dictionary::check(&message).unwrap();
        let (number, expected) = (message.number(34).unwrap(), self.next_in);
        if message.kind == "5" {
            // Whatever its number.
            (self.next_in, self.hangs_up, self.is_on) = (expected + 1, true, false);
            return;
        }
        self.is_on = true;
        if number < expected && !message.flag(43) {
            self.send(&format!("5|58=MsgSeqNum too low, expecting {expected} but received {number}"), now);
            (self.hangs_up, self.is_on) = (true, false);
            return;
        }
        if message.kind == "2" {
            self.resend(message.number(7).unwrap(), now);
        }
        if number == expected {
            self.take(message, now);
        } else if number > expected {
            if self.early.is_empty() && !(message.kind == "A" && self.habit == Habit::Expects) {
                self.send(&format!("2|7={expected}|16=0"), now);
            }
            self.early.insert(number, message);
        }
    }

    fn take(&mut self, message: Message, now: Time) {
        self.next_in += 1;
        match &*message.kind {
            "1" => self.send(&format!("0|112={}", message.get(112).unwrap()), now),
            "4" => self.next_in = message.number(36).unwrap(),
            "0" | "2" | "A" => {}
            _ => self.told.push(message),
        }
    }

    pub fn resend(&mut self, mut next: u64, now: Time) {
        let kept = self.sent.range(next..).map(|(&number, sent)| (number, Some(sent.clone())));
        for (number, sent) in Vec::from_iter(kept.chain([(self.next_out, None)])) {
            if next < number {
                self.outbox.extend(self.wrap(&format!("4|43=Y|123=Y|36={number}"), next, now).encode());
            }
            if let Some((text, first)) = sent {
                self.outbox.extend(self.wrap(&format!("{text}|43=Y|122={}", timestamp(first)), number, now).encode());
            }
            next = number + 1;
        }
    }
}
