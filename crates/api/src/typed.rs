//! Reads the files that people type.

use std::io::{self, ErrorKind};
use std::path::Path;

use serde::de::DeserializeOwned;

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
    let text = &String::from_iter(text.split_inclusive('\n').map(quote_symbol));
    let read = toml::from_str(text).map_err(|error| {
        let number = error.span().and_then(|span| text.get(..span.start)).map(|before| before.matches('\n').count());
        let line = number.and_then(|number| text.lines().nth(number)?.split('#').next());
        let advice = line.and_then(|line| line.chars().find_map(advice).or_else(|| advice_on_key(line)));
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

/// Refuses a setting whose point may mark thousands, which a number no longer shows once it is parsed. `check` is given each
/// key and its value.
pub fn check_points(text: &str, check: impl Fn(&str, &str) -> Result<(), crate::Problem>) -> Result<(), String> {
    let settings = text.lines().filter_map(|line| line.split('#').next()).flat_map(|line| line.split([',', '{', '}']));
    for (key, value) in settings.filter_map(|setting| setting.rsplit_once('=')) {
        let (key, value) = (key.trim(), value.trim().trim_matches(['+', '"', '\'']));
        check(key, value).map_err(|problem| format!("{key}: {problem}"))?;
    }
    Ok(())
}

/// TOML would refuse `[asset.BTC/USD]`, and read `[asset.BRK.B]` as a table in another.
fn quote_symbol(line: &str) -> String {
    let quoted = || {
        let rest = line.trim_start_matches('\u{feff}').trim_start().strip_prefix("[asset.")?;
        let is_end = |at: &usize| rest[at + 1..].trim_start().chars().next().is_none_or(|next| next == '#');
        let end = rest.match_indices(']').map(|(at, _)| at).find(is_end)?;
        let symbol = rest[..end].trim();
        let is_bare = !symbol.starts_with(['"', '\'']) && symbol.bytes().all(|byte| byte.is_ascii_graphic());
        is_bare.then(|| format!("[asset.{symbol:?}{}", &rest[end..]))
    };
    quoted().unwrap_or_else(|| line.into())
}

fn advice_on_key(line: &str) -> Option<&'static str> {
    let keys = line.split(['{', ',']).filter_map(|setting| Some(setting.rsplit_once('=')?.0.trim()));
    let is_odd = |key: &str| {
        !key.contains(['"', '\'', ' ']) && key.contains(|it: char| it.is_ascii_punctuation() && !"-_".contains(it))
    };
    keys.into_iter()
        .any(is_odd)
        .then_some("\nIf a name on that line is a symbol, put it in double quotes, as in \"BRK.B\" = ...")
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    type Assets = BTreeMap<String, BTreeMap<String, BTreeMap<String, u32>>>;

    #[test]
    fn a_table_is_named_by_any_symbol_with_quotes_or_without() {
        for symbol in ["ACME", "BRK.B", "BTC/USD", "EUR=X", "X:AB", "0700", "a-b", "^GSPC", "A#1", "A]B", "A\\B", "O'R"]
        {
            for name in [symbol.to_owned(), format!("{symbol:?}")] {
                let read: Assets = read_toml(&format!("[asset.{name}]  # a [note]\r\nlots = 1\r\n")).unwrap();
                assert_eq!(Vec::from_iter(read["asset"].keys()), [symbol]);
            }
        }
    }

    #[test]
    fn a_symbol_that_needs_quotes_as_a_key_is_said_to() {
        for text in ["BRK.B = 1", "BTC/USD = 1", "EUR=X = 1"] {
            assert!(read_toml::<BTreeMap<String, u32>>(text).unwrap_err().contains("double quotes"), "{text}");
        }
    }
}
