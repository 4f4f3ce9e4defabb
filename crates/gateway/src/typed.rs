//! Reads the files and amounts that people type.

use std::io::{self, ErrorKind};
use std::path::Path;

use serde::de::DeserializeOwned;

use crate::{Code, Problem};

/// Reads a file that may be left out. It gives nothing only if the file's folder is there, and has no such name in it. A link
/// to nothing, as to a share that is not mounted, is an error.
pub fn read_if_present(file: &Path) -> io::Result<Option<String>> {
    unless_absent(file, std::fs::read_to_string(file))
}

/// The same for the outcome of any other way to read it.
pub fn unless_absent<T>(file: &Path, read: io::Result<T>) -> io::Result<Option<T>> {
    match read {
        Err(error) if error.kind() == ErrorKind::NotFound => match std::fs::read_link(file) {
            Ok(target) => Err(io::Error::other(format!("it is a link to {}, which is missing", target.display()))),
            Err(_) => std::fs::metadata(file.with_file_name(".")).map(|_| None),
        },
        read => read.map(Some),
    }
}

/// The error shows the line. It also names a character there that only looks like a space, a quote or a minus, as a word
/// processor or a web page leaves them.
pub fn read_toml<T: DeserializeOwned>(text: &str) -> Result<T, String> {
    let read = toml::from_str(text).map_err(|error| {
        let number = error.span().and_then(|span| text.get(..span.start)).map(|before| before.matches('\n').count());
        let advice = number.and_then(|number| text.lines().nth(number)?.split('#').next()?.chars().find_map(advice));
        format!("{}{}", error.to_string().trim_end(), advice.unwrap_or_default())
    })?;
    // That passes over what follows the last item of a list of fixed length. This does not, but can name no line.
    let whole = toml::from_str::<toml::Value>(text).and_then(toml::Value::try_into::<T>);
    whole.map(|_| read).map_err(|error| error.to_string().trim_end().replace('\n', ", "))
}

fn advice(character: char) -> Option<&'static str> {
    match character {
        '\u{a0}' | '\u{2007}' | '\u{202f}' => Some("\nThat line has a no-break space: type an ordinary one"),
        '\u{2018}'..='\u{201f}' => Some("\nThat line has curly quotes: type straight ones"),
        '\u{2010}'..='\u{2015}' | '\u{2212}' => Some("\nThat line has a dash: type a plain minus"),
        _ => None,
    }
}

/// Refuses an amount such as `1.500` where amounts have fewer than three decimals, as much of Europe writes 1,500 so.
pub fn check_typed_amount(text: &str, decimals: u8) -> Result<(), Problem> {
    let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
    let may_be_thousands = (1..=3).contains(&whole.len()) && !whole.starts_with('0') && fraction.len() == 3;
    if may_be_thousands && decimals < 3 {
        let advice = format!("write {whole}{fraction} if it does, and otherwise at most {decimals} decimals");
        return Err(Code::BadPrice.because(format!("the point in {text:?} may mark thousands: {advice}")));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_point_that_may_mark_thousands_is_refused() {
        let refused = |text, decimals| check_typed_amount(text, decimals).is_err();
        assert!(refused("1.000", 2) && refused("101.250", 2) && !refused("1.000", 3));
        assert!(!["1000", "1.00", "1.0000", "0.500", "1000.000"].into_iter().any(|text| refused(text, 2)));
    }
}
