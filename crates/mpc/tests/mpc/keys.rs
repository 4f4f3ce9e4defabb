//! Dealings, reveals, parties' keys and pseudorandom shares.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use p3_field::PrimeCharacteristicRing;
use qm_circuit::toy;
use qm_mpc::testing::Dealer;
use qm_mpc::*;
use qm_primitives::{Digest, NODES, NodeId, NodeSet, Word, encode};

use crate::world::*;

/// Every value that decodes after one byte of `value` is changed.
fn mutants<T: BorshSerialize + BorshDeserialize>(value: &T) -> impl Iterator<Item = T> {
    let bytes = encode(value);
    (0..bytes.len()).filter_map(move |at| {
        let mut bytes = bytes.clone();
        bytes[at] ^= 2;
        borsh::from_slice(&bytes).ok()
    })
}

fn secret(seed: usize) -> ExchangeSecret {
    ExchangeSecret::from_seed(&[seed as u8; 32])
}

fn place() -> DealingPlace {
    let scope = Scope { venue: Digest([1; 32]), epoch: 2 };
    DealingPlace { scope, pair: Pair::of(node(1), node(4)).unwrap(), dealer: node(0) }
}

fn exchange() -> [Point; NODES] {
    std::array::from_fn(|node| secret(node).public())
}

#[test]
fn three_nodes_hold_every_key_and_two_miss_one() {
    let held = |nodes: NodeSet| nodes.iter().fold(PairSet::EMPTY, |all, node| all | PairSet::held_by(node));
    assert!(NodeSet::ALL.subsets(3).all(|triple| held(triple) == PairSet::ALL));
    assert!(Pair::all().all(|pair| (PairSet::ALL - held(pair.members())).iter().eq([pair])));
}

#[test]
fn a_dealing_cannot_be_changed_or_copied_to_another_place() {
    let (place, dealing) = (place(), Dealing::new(&place(), &exchange().map(Some), &[9; 32]).unwrap());
    assert_eq!(dealing.verify(&place), Ok(()));
    assert!(mutants(&dealing).all(|dealing| dealing.verify(&place).is_err()));
    assert!(mutants(&place).all(|place| dealing.verify(&place).is_err()));
    assert!(place.pair.members().iter().all(|node| dealing.open(&place, node, &secret(node.index())).is_err()));
}

#[test]
fn a_wrong_part_gives_a_complaint_and_a_right_one_cannot() {
    let (place, mut wrong_keys) = (place(), exchange());
    wrong_keys[3] = secret(99).public();
    let [good, bad] = [exchange(), wrong_keys].map(|keys| Dealing::new(&place, &keys.map(Some), &[9; 32]).unwrap());
    assert!(bad.open(&place, node(2), &secret(2)).unwrap().is_ok());
    let complaint = bad.open(&place, node(3), &secret(3)).unwrap().unwrap_err();
    assert_eq!(complaint.verify(&place, &bad, node(3), &exchange()[3]), Ok(()));
    assert!(complaint.verify(&place, &good, node(3), &exchange()[3]).is_err());
    assert!(mutants(&complaint).all(|complaint| complaint.verify(&place, &bad, node(3), &exchange()[3]).is_err()));

    // Node 3 decrypts the wrong part on purpose, to get a well-formed complaint about a right dealing.
    let unfounded = good.open(&place, node(2), &secret(3)).unwrap().unwrap_err();
    assert_eq!(unfounded.verify(&place, &good, node(3), &exchange()[3]), Err(KeyError::Unfounded));
}

#[test]
fn a_holder_without_a_key_gets_no_part_and_has_nothing_to_complain_of() {
    let (place, mut keys) = (place(), exchange().map(Some));
    keys[3] = None;
    let dealing = Dealing::new(&place, &keys, &[9; 32]).unwrap();
    assert_eq!(dealing.recipients(place.pair), place.pair.holders() - node(3).into());
    assert_eq!(dealing.open(&place, node(3), &secret(3)).err(), Some(KeyError::Pairs));
    assert!(dealing.open(&place, node(2), &secret(2)).unwrap().is_ok());
}

#[test]
fn possession_names_its_key_and_its_holder() {
    let possession = secret(1).possession(&"alice");
    assert_eq!(possession.verify(&secret(1).public(), &"alice"), Ok(()));
    assert!(possession.verify(&secret(1).public(), &"mallory").is_err());
    assert!(possession.verify(&secret(2).public(), &"alice").is_err());
    assert_eq!(possession.verify(&Point([0; 32]), &"alice"), Err(KeyError::Point));
}

#[test]
fn a_mac_is_good_between_two_keys_at_one_venue() {
    let key = |venue, a, b: usize| secret(a).mac_key(&Digest([venue; 32]), &secret(b).public()).unwrap();
    let tag = key(0, 1, 2).tag(b"packet");
    assert!(key(0, 2, 1).verifies(b"packet", &tag));
    assert!(!key(0, 2, 1).verifies(b"pocket", &tag));
    assert!(!key(0, 3, 1).verifies(b"packet", &tag) && !key(1, 2, 1).verifies(b"packet", &tag));
}

#[test]
fn any_triple_reveals_the_same_values_in_840_bytes() {
    let (dealer, purpose) = (Dealer::new(0, 1), Purpose::Nonce(TAPE));
    for triple in NodeSet::ALL.subsets(3) {
        let reveals = triple.iter().map(|node| dealer.node(node).reveal(purpose, PairSet::led_by(node, triple)));
        let reveals = Vec::from_iter(reveals);
        assert_eq!(reveals.iter().map(|reveal| encode(reveal).len()).sum::<usize>(), 840);
        assert_eq!(Revealed::from_reveals(&dealer.keys, purpose, &reveals), Ok(dealer.revealed(purpose)));
        assert_eq!(Revealed::from_reveals(&dealer.keys, purpose, &reveals[..2]), Err(KeyError::Pairs));
    }
}

#[test]
fn a_reveal_cannot_be_changed_or_moved() {
    let (dealer, purpose) = (Dealer::new(0, 1), Purpose::Lottery(5));
    let reveal = dealer.node(node(3)).reveal(purpose, PairSet::ALL);
    assert!(mutants(&reveal).all(|reveal| reveal.verify(&dealer.keys, purpose).is_err()));
    assert!(reveal.verify(&dealer.keys, Purpose::Lottery(6)).is_err());
    assert!(reveal.verify(&dealer.keys, Purpose::Nonce(JobId(5))).is_err());
    let mut collector = Collector::new(&dealer.keys, purpose);
    assert_eq!([collector.add(&reveal), collector.add(&reveal)], [Ok(true), Ok(false)]);
    assert_eq!(collector.missing().len(), 6);
}

#[test]
fn a_viewing_key_gives_its_own_accounts_pads_and_no_others() {
    let keys = Dealer::new(0, 1).keys;
    let (own, viewing) = (PartyKeys::new(&keys, 7, &secret(1)).unwrap(), ViewingKey::new(&keys, &secret(1)).unwrap());
    assert_eq!(*viewing.verify(&keys, 7, &secret(1).public()).unwrap().pad(3, 8), *own.pad(3, 8));
    assert_eq!(*PairTables::new(&keys).unwrap().party_keys(7, &secret(1)).pad(3, 8), *own.pad(3, 8));
    assert_ne!(*own.pad(4, 8), *own.pad(3, 8));
    assert!(viewing.verify(&keys, 7, &secret(2).public()).is_err());
    assert!(mutants(&viewing).all(|viewing| viewing.verify(&keys, 7, &secret(1).public()).is_err()));
}

fn assert_degree(degree: usize, shares: &[Shares]) -> Vec<Word> {
    let all = Vec::from_iter(NodeId::all().zip(shares).map(|(node, shares)| (node, &**shares)));
    assert!(all.iter().all(|&(node, shares)| interpolate(&all[..=degree], point(node)) == shares));
    assert_ne!(interpolate(&all[..degree], point(node(6))), all[6].1);
    interpolate(&all, Word::ZERO)
}

#[test]
fn random_shares_have_degree_two_and_zeros_degree_four() {
    let (dealer, label) = (Dealer::new(0, 1), Label("test", 0));
    let prss = Vec::from_iter(NodeId::all().map(|node| dealer.node(node).prss(TAPE)));
    let random = Vec::from_iter(prss.iter().map(|prss| prss.random(label, 40_001)));
    assert_degree(2, &random);
    assert_eq!(assert_degree(4, &Vec::from_iter(prss.iter().map(|prss| prss.zero(label, 50)))), [Word::ZERO; 50]);
    for (start, len) in [(0, 1), (3, 2), (1021, 20_000)] {
        let mut part = vec![Word::ZERO; len];
        prss[2].fill(label, start, &mut part);
        assert_eq!(part, random[2][start..][..len]);
    }
    assert_ne!(prss[0].random(Label("test", 1), 1)[0], random[0][0]);
    assert_ne!(dealer.node(node(0)).prss(RUN).random(label, 1)[0], random[0][0]);
}

#[test]
fn a_pairs_own_word_moves_the_secret_and_not_that_pairs_shares() {
    let (plain, label) = (Dealer::new(0, 1), Label("test", 0));
    let share = |dealer: &Dealer, node| dealer.node(node).prss(TAPE).random(label, 1).into_vec();
    for pair in Pair::all() {
        let moved = Dealer::with_tweak(0, 1, Arc::new(move |at, _, _, word| word + Word::from_bool(at == pair)));
        assert!(pair.members().iter().all(|node| share(&moved, node) == share(&plain, node)));
        assert_eq!(
            moved.reconstruct(|node| share(&moved, node))[0],
            plain.reconstruct(|node| share(&plain, node))[0] + Word::ONE
        );
    }
}

#[test]
fn nodes_share_the_pads_of_covered_parties_and_agree_on_the_rest() {
    let (dealer, circuit) = (Dealer::new(0, 4), toy::circuit(3));
    let covered = [0..1, 2..3];
    let pads =
        Vec::from_iter(dealer.accounts.iter().map(|accounts| accounts.pad_shares(&circuit, 5, &covered).unwrap()));
    let fits = |(pad, party): (&[Word], &PartyKeys)| *pad == *party.pad(5, 2);
    assert!(assert_degree(2, &pads).chunks(2).zip(&dealer.parties).map(fits).eq([true, false, true]));

    let mut empty = Accounts::new(dealer.node(node(0)).clone(), 4);
    assert_eq!(empty.pad_shares(&circuit, 5, &covered).unwrap_err(), KeyError::Party);
    assert_eq!(empty.admit(&[(3, secret(1).public())]), Err(KeyError::Party));
}

#[test]
fn a_partys_masks_need_the_nonces_of_that_very_tape() {
    let world = World::new(3);
    let blinders = |node| world.dealer.expand(node, &world.circuit, TAPE, &world.tape.1).shares().blinders().to_vec();
    let blinders = world.dealer.reconstruct(blinders);
    for (purpose, fits) in [(Purpose::Nonce(TAPE), true), (Purpose::Nonce(RUN), false), (Purpose::Seed(TAPE), false)] {
        let nonces = world.dealer.revealed(purpose);
        for (party, blinder) in world.dealer.parties.iter().zip(blinders.chunks(BLINDER_WORDS)) {
            assert_eq!(party.outcome_masks(&nonces, 2).blinder() == blinder, fits);
        }
    }
}
