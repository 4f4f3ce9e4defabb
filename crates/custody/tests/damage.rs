//! Whatever is done to a file, a read gives what was written or an error.

use qm_custody::checked::{Damage, document, line, preamble, read_document, read_log};
use serde_json::{Value, json};

const OLD: &[u8] = include_bytes!("format-1-books.jsonl");

fn entries() -> [Value; 3] {
    [json!({"pay": 12}), json!({"accepted": {"by": "zoë", "reason": "\",\"sum\":\"0\"}\n"}}), json!({"taken": 70})]
}

fn append(log: &[u8], values: &[Value]) -> Vec<u8> {
    [log, preamble(log).as_bytes(), String::from_iter(values.iter().map(line)).as_bytes()].concat()
}

/// With each bit flipped, and with runs of zeros that leave the last byte.
fn damaged(whole: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    let flips = (0..8 * whole.len()).map(|bit| {
        let mut bytes = whole.to_vec();
        bytes[bit / 8] ^= 1 << (bit % 8);
        bytes
    });
    let runs = [1, 12, 40, 512].into_iter().flat_map(|length| (length..whole.len()).map(move |end| end - length..end));
    flips.chain(runs.map(|run| {
        let mut bytes = whole.to_vec();
        bytes[run].fill(0);
        bytes
    }))
}

#[test]
fn no_damage_changes_or_drops_a_line_of_a_new_log_or_of_an_old_one_that_was_added_to() {
    for start in [&[], OLD] {
        let whole = append(start, &entries());
        let written = [read_log(start).unwrap(), entries().into()].concat();
        assert_eq!(read_log::<Value>(&whole).unwrap(), written);
        for bytes in damaged(&whole) {
            let read = read_log::<Value>(&bytes);
            assert!(read.is_err() || read == Ok(written.clone()), "{}", bytes.escape_ascii());
        }
    }
}

#[test]
fn a_log_goes_on_after_two_crashes_in_a_row_at_any_bytes() {
    let [first, second, third] = entries().map(|entry| [entry]);
    for start in [&b""[..], b"\n{\"taken\":0}\n\n{\"ta"] {
        let once = append(start, &second);
        for (cut, zeros) in (start.len()..=once.len()).flat_map(|cut| [(cut, 0), (cut, 3)]) {
            let torn = [&once[..cut], &vec![0; zeros]].concat();
            let twice = append(&torn, &first);
            for cut in torn.len()..=twice.len() {
                let mut kept = read_log::<Value>(&twice[..cut]).unwrap();
                assert!(kept.starts_with(&read_log(&torn).unwrap()) && kept.starts_with(&read_log(start).unwrap()));
                kept.extend(third.clone());
                assert_eq!(read_log(&append(&twice[..cut], &third)), Ok(kept));
            }
        }
    }
}

#[test]
fn a_log_that_an_editor_has_saved_with_other_line_breaks_is_the_same() {
    let whole = String::from_utf8(append(OLD, &entries())).unwrap();
    let saved = read_log::<Value>(whole.trim_end().replace('\n', "\r\n").as_bytes());
    assert_eq!(saved.unwrap(), read_log::<Value>(whole.as_bytes()).unwrap());
}

#[test]
fn no_damage_changes_a_document_and_an_old_one_opens() {
    let value = (String::from("venue"), vec![(0, 12), (19, 30)]);
    let whole = document(&value).into_bytes();
    assert_eq!(read_document(&whole), Ok(value.clone()));
    assert!(serde_json::from_slice::<Value>(&whole).is_ok(), "it is JSON");
    for bytes in damaged(&whole).chain((0..whole.len()).map(|cut| whole[..cut].into())) {
        assert!([Ok(value.clone()), Err(Damage::Document)].contains(&read_document(&bytes)));
    }
    assert_eq!(read_document(&serde_json::to_vec_pretty(&value).unwrap()), Ok(value));
}
