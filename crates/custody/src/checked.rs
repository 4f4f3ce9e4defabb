//! JSON with checksums, for the files that money rests on. A read gives what was written, or says what is damaged.
//!
//! A *document* is one object, and is replaced whole. A *log* has an object on each line, and is only ever added to. The
//! last field of each object is `sum`, a hash of the text before it.
//!
//! A crash can leave the start of a log's last line, perhaps with zeros after it. Nothing was done on such a line. The next
//! writer ends it with [`CUT`], so any other line that is not whole is damaged.
//!
//! Formats 1 and 2 had no sums. The first line that is added to such a log is a [`Seal`], which covers all before it.

use qm_primitives::Digest;
use serde::de::{DeserializeOwned, IgnoredAny};
use serde::{Deserialize, Serialize};

/// No string can hold this, as its quotes would be escaped.
const SUM: &[u8] = br#","sum":""#;
/// ASCII's "cancel". It is one byte, so that it cannot be torn itself.
const CUT: u8 = 0x18;

/// What is not as it was written.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Damage {
    #[error("it is not as it was written")]
    Document,
    #[error("line {0} is damaged. Mend it from a backup")]
    Line(usize),
    #[error("a line before line {0} is damaged. Mend it from a backup")]
    Before(usize),
}

#[derive(Deserialize)]
struct Document<T> {
    kept: T,
}

#[derive(PartialEq, Serialize, Deserialize)]
struct Seal {
    lines_above: String,
}

enum Line {
    /// It is blank, or a crash cut it short.
    Void,
    /// It has no sum.
    Bare(Vec<u8>),
    /// Its object, less the sum, which is right.
    Sound(Vec<u8>),
    Damaged,
}

/// The text of a document.
pub fn document(value: &impl Serialize) -> String {
    with_sum(&format!("{{\"kept\": {}\n", serde_json::to_string_pretty(value).expect("it is plain data")))
}

/// Reads a document, or the bare value that an earlier format wrote. That must be an array.
pub fn read_document<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Damage> {
    let value = match check(bytes.trim_ascii()) {
        Line::Sound(json) => serde_json::from_slice(&json).ok().map(|Document { kept }| kept),
        Line::Bare(json) => serde_json::from_slice(&json).ok(),
        Line::Void | Line::Damaged => None,
    };
    value.ok_or(Damage::Document)
}

/// One line of a log, for a value whose JSON is an object.
pub fn line(value: &impl Serialize) -> String {
    let json = serde_json::to_string(value).expect("it is plain data");
    with_sum(json.strip_suffix('}').expect("it is an object"))
}

/// What must be added to this log before any further line.
pub fn preamble(log: &[u8]) -> String {
    let mut text = String::new();
    if log.last().is_some_and(|&last| last != b'\n') {
        text.extend([char::from(CUT), '\n']);
    }
    let mut bare = Vec::new();
    for line in lines(log) {
        match line {
            Line::Void => {}
            Line::Bare(json) => bare.push(json),
            Line::Sound(_) | Line::Damaged => return text,
        }
    }
    if bare.is_empty() { text } else { text + &line(&Seal::of(&bare)) }
}

/// Every value in a log, in order.
pub fn read_log<T: DeserializeOwned>(log: &[u8]) -> Result<Vec<T>, Damage> {
    // The lines that have no sums, until one has.
    let (mut values, mut unsealed) = (Vec::new(), Some(Vec::new()));
    for (line, number) in lines(log).zip(1..) {
        let damaged = Damage::Line(number);
        match line {
            Line::Void => {}
            Line::Damaged => return Err(damaged),
            Line::Bare(json) => {
                // Those formats marked no torn line, but only a further entry ended one.
                let text = &json[..json.iter().position(|&byte| byte == 0).unwrap_or(json.len())];
                if json[text.len()..].iter().any(|&byte| byte != 0) || text != json && log.ends_with(b"\0\n") {
                    return Err(damaged);
                }
                match serde_json::from_slice(text) {
                    Ok(value) => values.push(value),
                    Err(error) if error.is_eof() => {}
                    Err(_) => return Err(damaged),
                }
                unsealed.as_mut().ok_or(damaged)?.push(json);
            }
            Line::Sound(json) => match unsealed.take().filter(|bare| !bare.is_empty()) {
                None => values.push(serde_json::from_slice(&json).map_err(|_| damaged)?),
                Some(bare) if serde_json::from_slice(&json).is_ok_and(|seal: Seal| seal == Seal::of(&bare)) => {}
                Some(_) => return Err(Damage::Before(number)),
            },
        }
    }
    Ok(values)
}

impl Seal {
    fn of(lines: &[Vec<u8>]) -> Self {
        Self { lines_above: Digest::of("quillmark sealed lines", lines).to_string() }
    }
}

fn lines(log: &[u8]) -> impl Iterator<Item = Line> {
    log.split_inclusive(|&byte| byte == b'\n').map(|line| {
        if line.ends_with(b"\n") && !line.trim_ascii().ends_with(&[CUT]) {
            return check(line.trim_ascii());
        }
        let last = line.iter().rposition(|byte| ![0, CUT, b'\r', b'\n'].contains(byte));
        let text = &line[..last.map_or(0, |last| last + 1)];
        let is_torn = serde_json::from_slice::<IgnoredAny>(text).is_err_and(|error| error.is_eof());
        if is_torn { Line::Void } else { check(text) }
    })
}

fn check(text: &[u8]) -> Line {
    match text.windows(SUM.len()).rposition(|window| window == SUM).map(|at| text.split_at(at)) {
        Some((open, end)) if end == ending(open).as_bytes() => Line::Sound([open, b"}"].concat()),
        Some(_) => Line::Damaged,
        None if text.is_empty() => Line::Void,
        None => Line::Bare(text.into()),
    }
}

/// `open` is an object that lacks its closing brace.
fn with_sum(open: &str) -> String {
    format!("{open}{}\n", ending(open.as_bytes()))
}

fn ending(open: &[u8]) -> String {
    format!(",\"sum\":\"{}\"}}", &Digest::of("quillmark stored text", open).to_string()[..16])
}
