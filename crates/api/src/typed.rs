//! Reads the files that people type.

use std::io::{self, ErrorKind};
use std::path::Path;

use serde::de::DeserializeOwned;
use toml::de::{DeTable, DeValue};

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
    let text = &quote_symbols(text);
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

/// A number or a string in a file, as it was typed. Once a number is parsed, nothing shows that its point may mark thousands.
pub struct Written {
    /// The innermost key that it is under.
    pub key: String,
    /// Without quotes, or a plus.
    pub text: String,
    /// The `symbol` of its table, or of one around that.
    pub symbol: Option<String>,
}

/// All of them, even within lists. There are none if the file is not TOML.
pub fn written(text: &str) -> Vec<Written> {
    fn gather(value: &DeValue<'_>, key: &str, symbol: Option<&str>, all: &mut Vec<Written>) {
        let text = match value {
            DeValue::Float(number) => number.as_str(),
            DeValue::String(text) => text,
            DeValue::Array(items) => return items.iter().for_each(|item| gather(item.get_ref(), key, symbol, all)),
            DeValue::Table(table) => {
                let symbol = table.get("symbol").and_then(|it| it.get_ref().as_str()).or(symbol);
                return table.iter().for_each(|(key, value)| gather(value.get_ref(), key.get_ref(), symbol, all));
            }
            DeValue::Integer(_) | DeValue::Boolean(_) | DeValue::Datetime(_) => return,
        };
        let text = text.trim().trim_start_matches('+').into();
        all.push(Written { key: key.into(), text, symbol: symbol.map(Into::into) });
    }
    let (text, mut all) = (quote_symbols(text), Vec::new());
    if let Ok(table) = DeTable::parse(&text) {
        gather(&DeValue::Table(table.into_inner()), "", None, &mut all);
    }
    all
}

/// Refuses a setting whose point may mark thousands. `check` is given each key and its value.
pub fn check_points(text: &str, check: impl Fn(&str, &str) -> Result<(), crate::Problem>) -> Result<(), String> {
    written(text).iter().try_for_each(|it| check(&it.key, &it.text).map_err(|problem| format!("{}: {problem}", it.key)))
}

fn quote_symbols(text: &str) -> String {
    text.split_inclusive('\n').map(quote_symbol).collect()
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
