//! Files that a release wrote keep their hashes, by which successors, archives and folders name them.

#![cfg(test)]

use qm_protocol::Genesis;

/// What format 3's `genesis` wrote for a successor, less most of the self-test's answers.
const SUCCESSOR: &str = include_str!("format-3-successor.json");

#[test]
fn a_genesis_file_and_an_estate_of_format_3_keep_their_hashes() {
    let genesis = Genesis::from_json(SUCCESSOR).unwrap();
    let estate = genesis.estate().unwrap();
    assert_eq!(hex::encode(estate.id().0), "6183c1d3cd0630eff772ff640f98cb4908d4d890ba60c26c086ddf7d951a0202");
    assert_eq!(hex::encode(genesis.id().0), "ffccc032686fe2eccdfbdfea3eeadb3d1a1e7a7339bdf4b21feca7cc598e8fa2");
    assert_eq!(Genesis::from_json(&genesis.to_json()).unwrap().id(), genesis.id());
}
