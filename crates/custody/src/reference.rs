//! A bank's reference. Two that differ only in spacing, in marks that nobody sees, or in how their accents are encoded name
//! one deposit, whichever program or clipboard each has come through.

use std::str::FromStr;

use icu_normalizer::ComposingNormalizerBorrowed;
use icu_properties::CodePointSetData;
use icu_properties::props::DefaultIgnorableCodePoint;
use qm_protocol::NamingKey;

/// One line that has something to see.
#[derive(Clone, Debug)]
pub struct Reference {
    /// What the books show. Format 4 named a deposit by this, so it must never change.
    pub(crate) shown: String,
    /// What names a deposit now.
    pub(crate) folded: String,
}

impl Reference {
    /// What the ledger is to know a new deposit by.
    pub fn name(&self, key: NamingKey) -> u64 {
        key.name(&self.folded)
    }
}

impl FromStr for Reference {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let was_dropped = |it| matches!(it, '\u{ad}' | '\u{200b}'..='\u{200f}' | '\u{202a}'..='\u{202e}' | '\u{2060}'..='\u{2069}' | '\u{feff}');
        let (line, folded) = (text.replace(was_dropped, ""), fold(text));
        if folded.is_empty() {
            return Err("it is empty");
        }
        if line.trim().contains(char::is_control) {
            return Err("it must be one line, with no control characters");
        }
        Ok(Self { shown: composed(&Vec::from_iter(line.split_whitespace()).join(" ")), folded })
    }
}

/// Drops Unicode's White_Space and Default_Ignorable_Code_Point.
pub(crate) fn fold(text: &str) -> String {
    let unseen = CodePointSetData::new::<DefaultIgnorableCodePoint>();
    composed(&text.replace(|it: char| it.is_whitespace() || unseen.contains(it), ""))
}

fn composed(text: &str) -> String {
    ComposingNormalizerBorrowed::new_nfc().normalize(text).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn references_that_look_the_same_are_the_same() {
        let folded = |text: &str| text.parse::<Reference>().map(|it| it.folded);
        for text in [
            "Zoë4471",
            "Zoe\u{308} 44 71",
            "Zoë\u{a0}4471",
            " Zoë  4471\r\n",
            "\u{200e}Zoë\u{202f}44\u{200b}71\u{feff}",
            "Zoë \u{61c}4471\u{fe0f}",
            "Zoe\u{34f}\u{308}\u{3164}4471\u{e0001}",
        ] {
            assert_eq!(folded(text).as_deref(), Ok("Zoë4471"), "{text:?}");
        }
        for text in ["zoë4471", "Zoë-4471", "Zoë447¹"] {
            assert_eq!(folded(text).as_deref(), Ok(text));
        }
        assert!(["\u{200b}", " \u{61c}", "a\nb"].iter().all(|text| folded(text).is_err()));
    }
}
