//! `quillmark demo`, as the README has a newcomer run it. It fails by itself if one of its acts does not come off.

#![cfg(test)]

use std::process::Command;

#[test]
fn the_demonstration_tells_its_whole_story() {
    let output = Command::new(env!("CARGO_BIN_EXE_quillmark")).arg("demo").output().unwrap();
    let [told, errors] = [output.stdout, output.stderr].map(|text| String::from_utf8(text).unwrap());
    assert!(output.status.success(), "{told}{errors}");
    let mut rest = told.as_str();
    for words in [
        "Filled at",
        "to the byte",
        "checked the whole proof",
        "still has all",
        "wrong share",
        "The evidence verifies",
        "killed with SIGKILL",
        "Filled at",
        "ran the slot alone",
        "All six happened",
    ] {
        rest = rest.split_once(words).unwrap_or_else(|| panic!("{words:?} is not in its place:\n{told}")).1;
    }
}
