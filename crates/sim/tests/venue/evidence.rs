//! What an evidence file gives away, and how long it is.

use std::collections::BTreeSet;

use p3_field::{PrimeCharacteristicRing, PrimeField32};
use qm_audit::Dossier;
use qm_ledger::WINDOW_TOLERANCES;
use qm_market::Account;
use qm_matching::{PACKET_WORDS, TRADER_OUTCOME_WORDS};
use qm_mpc::{CHUNK_WORDS, PartyKeys, Purpose, Revealed, interpolate};
use qm_primitives::{Digest, MODULUS, Word, Words, encode};
use qm_protocol::{Epoch, Evidence};
use qm_sim::adversary::Misbehaviour::{self, *};
use qm_sim::{Demand, Harm, Plan, Record, Role, simulate};

use crate::traps::look_uniform;

const SLOTS: u64 = 4;

fn slashed(how: Misbehaviour, demand: Demand) -> (Record, Dossier) {
    slashed_in(Plan { demand, ..Plan::calm(51, SLOTS) }, how)
}

fn slashed_in(plan: Plan, how: Misbehaviour) -> (Record, Dossier) {
    let record = simulate(&plan.with(0..SLOTS * 1000, Role::nodes([1]), Harm::Misbehave(how)));
    let dossier = record.dossiers.first().unwrap_or_else(|| panic!("{how:?} was not caught")).clone();
    (record, dossier)
}

/// Each trader's pads and outcome masks, and what is under its packets. Any of them gives an order away. Short words
/// are left out, as they are in any file.
fn secrets(record: &Record) -> BTreeSet<u32> {
    let (venue, mut secrets) = (record.ledger.venue(), Vec::new());
    let keys = record.ledger.epoch(Epoch(0)).and_then(|it| it.keys.as_ref()).expect("the venue opened");
    for (slot, (attempt, _)) in record.runs.iter().filter(|(slot, _)| slot.0 < SLOTS) {
        let nonces = Revealed::from_reveals(keys, Purpose::Nonce(attempt.tape), &record.slots[slot].nonces)
            .expect("it is final");
        for (trader, packet) in attempt.packets.packets() {
            let own = record.keyring.trader(trader.0 as usize).exchange;
            let own = PartyKeys::new(keys, venue.matching.party(Account::Trader(trader)), &own).expect("it is a key");
            let pad = own.pad(slot.0, PACKET_WORDS);
            secrets.extend(packet.iter().zip(pad.iter()).flat_map(|(&word, &pad)| [pad, Word::new(word) - pad]));
            secrets.extend(own.outcome_masks(&nonces, TRADER_OUTCOME_WORDS).masks());
        }
    }
    secrets.iter().map(Word::as_canonical_u32).filter(|word| (1 << 24..MODULUS - (1 << 24)).contains(word)).collect()
}

fn holds_any(bytes: &[u8], secrets: &BTreeSet<u32>) -> bool {
    bytes.windows(4).any(|four| secrets.contains(&u32::from_le_bytes([four[0], four[1], four[2], four[3]])))
}

#[test]
fn an_evidence_file_is_as_long_with_orders_as_without_and_holds_no_secret_of_any() {
    for how in [Lie, TwoFaced, LieInProof, LieOnTape, Equivocate, VoteTwice, VoteWrongly] {
        let ((_, idle), (record, busy)) = (slashed(how, Demand::Idle), slashed(how, Demand::Flood));
        assert_eq!(idle.to_bytes().len(), busy.to_bytes().len(), "{how:?}");
        assert_eq!(idle.explain(record.ledger.venue()), busy.explain(record.ledger.venue()));

        let (secrets, mut file) = (secrets(&record), busy.to_bytes());
        assert!(secrets.len() > 100 && !holds_any(&file, &secrets), "{how:?}");
        file.splice(7..7, secrets.first().expect("there are some").to_le_bytes());
        assert!(holds_any(&file, &secrets), "the search would miss one");
    }
}

/// Three shares give the whole polynomial, so it is not enough that no secret is there as it stands.
#[test]
fn the_shares_in_evidence_of_a_wrong_one_open_only_masked_words() {
    for demand in [Demand::Idle, Demand::Flood] {
        // The smallest market's first round has too few words to judge.
        let (record, dossier) = slashed_in(Plan { demand, sliced_tapes: true, ..Plan::calm(51, SLOTS) }, Lie);
        let Some(Evidence::Engine(evidence)) = dossier.evidence else { panic!("{dossier:?}") };
        let qm_mpc::Evidence::WrongShare(wrong) = *evidence else { panic!("{evidence:?}") };
        let shares = Vec::from_iter(wrong.witnesses.iter().zip(&wrong.shares).map(|(by, it)| (by.body.author, &**it)));
        let (opened, secrets) = (interpolate(&shares, Word::ZERO), secrets(&record));
        assert!(opened.len() >= 64, "only {} words", opened.len());
        assert!(look_uniform(&opened) && wrong.shares.iter().all(|it| look_uniform(it)));
        assert!(!holds_any(&encode(&Words::from(opened)), &secrets));
    }
}

/// Its seeds unmask all that the tape ever masked, which must be nothing.
#[test]
fn evidence_of_a_wrong_tape_is_the_same_whatever_the_orders_and_its_tape_served_no_attempt() {
    let ((_, idle), (record, busy)) = (slashed(LieOnTape, Demand::Idle), slashed(LieOnTape, Demand::Flood));
    assert_eq!(idle.evidence, busy.evidence);
    let Some(Evidence::Engine(evidence)) = busy.evidence else { panic!("{busy:?}") };
    let qm_mpc::Evidence::WrongTape(wrong) = *evidence else { panic!("{evidence:?}") };
    let unmasks = |tape| Revealed::from_reveals(&wrong.tape.keys, Purpose::Seed(tape), &wrong.tape.seeds).is_ok();
    assert!(unmasks(wrong.accused.body.job));
    assert!(!record.attempts.values().any(|attempt| unmasks(attempt.tape) || unmasks(attempt.sheet)));
}

/// A header names each chunk of its round, and a round has at most this many. Wrong shares show one chunk.
const MOST_CHUNKS: usize = 4096;

/// Only headers and shares grow with the market, so they are made as long as the engine allows. Evidence from a proof's
/// columns is measured in `crates/proof`.
#[test]
fn an_evidence_file_is_under_a_megabyte_however_large_the_market() {
    for how in [Lie, TwoFaced, LieOnTape, Equivocate, VoteTwice, VoteWrongly] {
        let [mut small, mut larger] = [false, true].map(|sliced_tapes| {
            let plan = Plan { sliced_tapes, ..Plan::calm(52, 3) };
            simulate(&plan.with(0..3000, Role::nodes([1]), Harm::Misbehave(how))).dossiers.remove(0)
        });
        let [small, larger] = [&mut small, &mut larger].map(|dossier| {
            dossier.evidence.iter_mut().for_each(enlarge);
            (encode(&dossier.evidence).len(), dossier.to_bytes().len())
        });
        println!("{how:?}: {} bytes", larger.1);
        assert_eq!(small.0, larger.0, "something else in {how:?} grows with the market");
        assert!(larger.1 < 1_000_000, "{how:?} takes {} bytes", larger.1);
    }
}

fn enlarge(evidence: &mut Evidence) {
    let Evidence::Engine(evidence) = evidence else { return };
    let headers = match &mut **evidence {
        qm_mpc::Evidence::WrongShare(wrong) => {
            wrong.shares.fill(vec![Word::ZERO; CHUNK_WORDS].into());
            Vec::from_iter(wrong.witnesses.iter_mut().chain([&mut wrong.accused]))
        }
        qm_mpc::Evidence::TwoHeaders(both) => Vec::from_iter(both.iter_mut()),
        qm_mpc::Evidence::WrongTape(wrong) => vec![&mut wrong.accused],
    };
    headers.into_iter().for_each(|header| header.body.hashes.resize(MOST_CHUNKS, Digest::default()));
}

/// Headers hold hashes, and do not grow with the market. The longest file for silence is one for absences, which has
/// at most a header for each of 600 slots.
#[test]
fn an_evidence_file_for_silence_is_under_a_megabyte() {
    let record = simulate(&Plan::calm(53, 4).with(0..53_000, Role::nodes([1]), Harm::Pause));
    let (dossier, terms) = (&record.dossiers[0], &record.ledger.venue().genesis.terms);
    let longest = dossier.exhibits.iter().chain([&dossier.certificate]).map(|it| encode(it).len()).max().unwrap_or(0);
    let most = (terms.tolerance_slots * WINDOW_TOLERANCES) as usize + 1;
    println!("{} bytes for a gap, and at most {} for absences", dossier.to_bytes().len(), most * longest);
    assert!(dossier.exhibits.len() > 50 && most * longest < 1_000_000);
}
