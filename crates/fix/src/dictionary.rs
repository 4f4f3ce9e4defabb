//! Holds a message against FIX 4.4's dictionary: its tags, their types and values, and its repeating groups.
//!
//! Which fields a request needs is left to [`Request`](super::Request), which asks for fewer than the standard does.

use std::collections::BTreeSet;

use super::tag::{self, kind};
use super::wire::{Flaw, Message, Why, read_time};

const MSG_TYPE: u32 = 35;

// From build.rs: `HEADER`; `FIELDS`, sorted by tag, with their values if they are listed; and `MESSAGES`, by MsgType.
include!(concat!(env!("OUT_DIR"), "/dictionary.rs"));

#[derive(PartialEq)]
enum Form {
    Whole,
    Decimal,
    Flag,
    Time,
    List,
    Text,
}

/// The fields of a message or a group, in order. One that counts a group has that group's layout.
struct Layout(&'static [(u32, Option<Layout>)]);

impl Layout {
    fn has(&self, tag: u32) -> bool {
        self.0.iter().any(|(own, group)| *own == tag || group.as_ref().is_some_and(|group| group.has(tag)))
    }

    /// Passes over one instance of it, and gives the fields that follow.
    fn pass<'a>(&self, mut fields: &'a [(u32, String)]) -> Result<&'a [(u32, String)], Flaw> {
        let mut seen = BTreeSet::new();
        while let [(tag, value), rest @ ..] = fields
            && let Some((_, group)) = self.0.iter().find(|(own, _)| own == tag)
            && seen.insert(tag)
        {
            fields = rest;
            let Some(group) = group else { continue };
            let mut count = 0;
            while fields.first().zip(group.0.first()).is_some_and(|(next, first)| next.0 == first.0) {
                (fields, count) = (group.pass(fields)?, count + 1);
            }
            if value.parse() != Ok(count) {
                return Err(Why::GroupCount.at(*tag, format!("must count its group, which has {count}")));
            }
        }
        Ok(fields)
    }
}

pub fn check(message: &Message) -> Result<(), Flaw> {
    let (_, layout) = MESSAGES
        .iter()
        .find(|(kind, _)| *kind == message.kind)
        .ok_or_else(|| Why::NoSuchType.at(MSG_TYPE, "is no MsgType of FIX 4.4"))?;
    // To reject these could only keep a quarrel going.
    if matches!(&*message.kind, kind::LOGOUT | kind::REJECT | kind::BUSINESS_MESSAGE_REJECT) {
        return Ok(());
    }
    let mut is_in_body = false;
    for (tag, value) in &message.fields {
        check_field(*tag, value)?;
        is_in_body |= !HEADER.has(*tag);
        // An application that adds an optional field of the header may well put it last.
        if is_in_body && [tag::MSG_SEQ_NUM, tag::SENDER_COMP_ID, tag::SENDING_TIME, tag::TARGET_COMP_ID].contains(tag) {
            return Err(Why::OutOfOrder.at(*tag, "belongs to the header: send it before the body"));
        }
    }
    match layout.pass(&message.fields)? {
        [] => Ok(()),
        [(tag, _), ..] if layout.0.iter().any(|(own, _)| own == tag) => {
            Err(Why::Repeated.at(*tag, "comes more than once: send it once"))
        }
        [(tag, _), ..] if layout.has(*tag) => Err(Why::OutOfOrder.at(*tag, "is outside its repeating group")),
        [(tag, _), ..] => Err(Why::NotInMessage.at(*tag, "does not belong in this type of message")),
    }
}

fn check_field(tag: u32, value: &str) -> Result<(), Flaw> {
    let at = FIELDS.binary_search_by_key(&tag, |field| field.0);
    let (_, form, values) = &FIELDS[at.map_err(|_| Why::NoSuchTag.at(tag, "is not in FIX 4.4: send it without"))?];
    if value.is_empty() {
        return Err(Why::Empty.at(tag, "is empty: give it a value"));
    }
    let is_digits = |text: &str| !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit());
    let unsigned = value.strip_prefix('-').unwrap_or(value);
    let (is_formed, advice) = match form {
        Form::Whole => (is_digits(unsigned), "a whole number"),
        Form::Decimal => (is_digits(&unsigned.replacen('.', "", 1)), "a plain decimal"),
        Form::Flag => (matches!(value, "Y" | "N"), "Y or N"),
        Form::Time => (read_time(value).is_some(), "in UTC, and look like 20270104-09:30:00.000"),
        Form::List | Form::Text => (true, ""),
    };
    if !is_formed {
        return Err(Why::Format.at(tag, format!("must be {advice}")));
    }
    let (is_list, value) = (*form == Form::List, if *form == Form::Whole { tag::unpadded(value) } else { value });
    if !values.is_empty() && !value.split(|it| is_list && it == ' ').all(|part| values.contains(&part)) {
        return Err(Why::OutOfRange.at(tag, "has a value that FIX 4.4 does not list for it"));
    }
    Ok(())
}
