//! Records and evidence from a staged venue, whose proofs are all false. Records with true proofs are audited in the
//! tests of the `quillmark` program.

#![allow(clippy::unwrap_used, reason = "these are tests")]

use std::collections::BTreeMap;
use std::fs;
use std::sync::Arc;

use qm_audit::{Auditor, Clerk, Dossier, DossierError, Finding, Note, ProofError, Record, Summary, audit};
use qm_ledger::testing::{Stage, node, nodes};
use qm_market::{Account, Direction, Holding, Slot, TraderId, Transfer};
use qm_mpc::JobId;
use qm_primitives::{Digest, NodeSet, encode};
use qm_protocol::*;

fn dossiers(stage: &Stage) -> Vec<Dossier> {
    let mut clerk = Clerk::new(&stage.venue);
    stage.blocks.iter().flat_map(|block| clerk.observe(block)).collect()
}

fn audited(stage: &Stage, blocks: &[FinalBlock], change: impl FnOnce(&Record)) -> Summary {
    let folder = tempfile::tempdir().unwrap();
    let record = Record(folder.path().into());
    let mut writer = record.create().unwrap();
    blocks.iter().for_each(|block| writer.append(block).unwrap());
    dossiers(stage).iter().for_each(|dossier| drop(record.put_evidence(dossier).unwrap()));
    change(&record);
    audit(stage.venue.clone(), &record, None, |_| {})
}

/// Node 6 equivocates, node 5 falls silent, and node 4 sends only away notices. No slot has a result.
fn offenders() -> Stage {
    let mut stage = Stage::new(|it| it.terms.tolerance_slots = 2).open();
    let first = stage.receipt(Slot(0), node(6)).receipt;
    let second =
        stage.keyring.node(6).identity.sign(&stage.venue.id, Receipt { root: Digest::default(), ..first.body });
    stage.block(vec![Transaction::Evidence(Epoch(0), Evidence::TwoReceipts(Box::new([first, second])))]);
    stage.senders = 0;
    for nonce in 0..62 {
        stage.up = if nonce < 5 { nodes(0..5) } else { NodeSet::ALL };
        stage.block(vec![stage.says(Epoch(0), node(4), Says::Away([nonce; 16]))]);
        stage.slots(1);
    }
    stage
}

#[test]
fn each_slashing_has_a_dossier_that_verifies_alone_and_no_byte_of_it_can_change() {
    let stage = offenders();
    let dossiers = dossiers(&stage);
    let told = ["two receipts for slot 0", "no receipt from slot 0 to slot 3", "61 certified headers"];
    assert_eq!(dossiers.len(), told.len());
    for (dossier, told) in dossiers.iter().zip(told) {
        let bytes = dossier.to_bytes();
        assert_eq!(Dossier::from_bytes(&bytes).unwrap().verify(&stage.venue).unwrap(), &dossier.slashing);
        assert!(dossier.explain(&stage.venue).contains(told), "{}", dossier.explain(&stage.venue));
        assert!(dossier.verify(&Stage::new(|_| {}).venue).is_err(), "it is good at one venue only");
        for at in (0..bytes.len()).step_by(bytes.len() / 500) {
            let mut altered = bytes.clone();
            altered[at] ^= 1;
            assert!(Dossier::from_bytes(&altered).and_then(|it| it.verify(&stage.venue).cloned()).is_err());
        }
    }
}

#[test]
fn not_even_the_validators_can_make_a_dossier_against_a_node_that_did_nothing() {
    let stage = offenders();
    for mut dossier in dossiers(&stage) {
        dossier.slashing.node = node(0);
        assert!(matches!(dossier.verify(&stage.venue), Err(DossierError::NotRecorded)));
        let mut header = dossier.certificate.header.clone();
        header.bulletins.push(Bulletin::Slashed(dossier.slashing.clone()));
        dossier.certificate = stage.certify(header);
        assert!(matches!(dossier.verify(&stage.venue), Err(DossierError::OtherEvidence | DossierError::NoSilence)));
    }
    let mut short = dossiers(&stage).remove(1);
    short.exhibits.drain(..2);
    assert!(matches!(short.verify(&stage.venue), Err(DossierError::NoSilence)));
}

#[test]
fn a_record_verifies_from_its_first_block_or_a_snapshot_and_only_with_its_evidence() {
    let stage = offenders();
    let whole = audited(&stage, &stage.blocks, |_| {});
    assert_eq!((whole.findings, whole.refusals, whole.slashings), (vec![], 62, 3));

    let snapshot = &stage.snapshots[0];
    let later = &stage.blocks[snapshot.certificate.header.height as usize..];
    let tail = audited(&stage, later, |record| fs::write(record.0.join("snapshot"), encode(snapshot)).unwrap());
    assert_eq!((tail.findings, tail.height, tail.slashings), (vec![], whole.height, 1));

    let bare = audited(&stage, &stage.blocks, |record| fs::remove_dir_all(record.0.join("evidence")).unwrap());
    assert!(matches!(bare.findings[..], [Finding::Evidence(..), _, _]));
}

#[test]
fn a_block_that_is_missing_altered_or_wrongly_executed_is_found_at_its_height() {
    let stage = Stage::opened();
    type Change<'a> = &'a dyn Fn(&mut Vec<FinalBlock>);
    let changes: [Change; 3] =
        [&|blocks| drop(blocks.remove(3)), &|blocks| Arc::make_mut(&mut blocks[3].block).time.0 += 1, &|blocks| {
            let mut header = blocks[3].certificate.header.clone();
            header.bulletins.push(Bulletin::Verdict(Slot(0), Verdict::Refused(Refusal::Deadline)));
            blocks[3].certificate = stage.certify(header);
        }];
    for change in changes {
        let mut blocks = stage.blocks.clone();
        change(&mut blocks);
        assert!(matches!(audited(&stage, &blocks, |_| {}).findings[..], [Finding::Ledger(3, _)]));
    }
}

/// The staged proof with this hash.
fn staged_proof(digest: Digest) -> Option<Vec<u8>> {
    (0..1000).map(|job| encode(&JobId(job))).find(|proof| proof_digest(proof) == digest)
}

#[test]
fn the_last_ten_results_need_their_proofs_and_a_false_proof_of_any_age_is_found() {
    let mut stage = Stage::opened();
    stage.slots(13);
    let slots = |summary: &Summary| {
        Vec::from_iter(summary.findings.iter().map(|it| if let Finding::Slot(slot, _) = it { slot.0 } else { 99 }))
    };
    let bare = audited(&stage, &stage.blocks, |_| {});
    assert_eq!((slots(&bare), bare.pruned), (Vec::from_iter(3..13), 3));

    let first =
        stage.bulletins().find_map(|it| if let Bulletin::Proved { proof, .. } = it { Some(*proof) } else { None });
    let file =
        |record: &Record| fs::write(record.proof_path(&first.unwrap()), staged_proof(first.unwrap()).unwrap()).unwrap();
    let colluded = audited(&stage, &stage.blocks, file);
    assert!(slots(&colluded)[0] == 0 && colluded.findings[0].to_string().contains("is false"));
}

/// What a live auditor says of the first `results` results, if one relay has `proofs` and the other is hostile.
fn followed(stage: &Stage, results: usize, proofs: impl Fn(Digest) -> Option<Vec<u8>>) -> Vec<Result<(), ProofError>> {
    let (mut auditor, mut now, mut out) = (Auditor::new(stage.venue.clone(), false), stage.now, Vec::new());
    auditor.handle(now, Event::Start, &mut out);
    let Action::Spawn(_, _, mut verifier) = out.remove(0) else { panic!("no verifier") };
    let [hostile, honest] = [0, 1].map(|id| Peer::Relay(RelayId(id)));
    for peer in [hostile, honest] {
        auditor.handle(now, Event::Connected { peer, key: stage.venue.genesis.custodian }, &mut out);
    }
    for block in &stage.blocks {
        auditor.handle(now, Event::Message(honest, Message::Ledger(LedgerMessage::Block(block.clone()))), &mut out);
    }
    let mut checked = BTreeMap::new();
    while checked.len() < results {
        match out.pop() {
            Some(Action::Send(to, Message::Fetch(digest))) => {
                let body = if to == [honest] { proofs(digest) } else { Some(vec![1]) };
                auditor.handle(now, Event::Message(to[0], Message::Fetched(digest, body.map(Arc::new))), &mut out);
            }
            Some(Action::Tell(_, note)) => verifier.handle(now, Event::Note(note), &mut out),
            Some(Action::Report(Note::Checked(slot, outcome))) => drop(checked.insert(slot, outcome)),
            Some(_) => {}
            None => {
                now = auditor.wake_at().unwrap();
                auditor.handle(now, Event::Tick, &mut out);
            }
        }
    }
    checked.into_values().collect()
}

#[test]
fn a_live_auditor_fetches_each_results_proofs_from_a_relay_that_has_them_and_finds_them_false() {
    let mut stage = Stage::opened();
    stage.slots(2);
    assert!(followed(&stage, 2, staged_proof).iter().all(|outcome| matches!(outcome, Err(ProofError::False { .. }))));
}

#[test]
fn a_tape_that_names_a_proof_which_was_checked_for_another_is_checked_all_the_same() {
    let mut stage = Stage::new(|_| {});
    while stage.ledger.schedule().is_none() {
        let mut notices = stage.notices();
        for transaction in &mut notices {
            if let Transaction::Notice(notice) = transaction
                && let Says::Done(_, Product::Stock { proof, .. }) = &mut notice.body.says
            {
                *proof = proof_digest(&encode(&JobId(1)));
                *transaction = stage.says(Epoch(0), notice.body.node, notice.body.says.clone());
            }
        }
        stage.block(notices);
    }
    stage.slots(2);
    let second = followed(&stage, 2, staged_proof).remove(1);
    assert!(matches!(&second, Err(ProofError::False { subject, .. }) if subject.contains("tape")), "{second:?}");
}

/// A triple's proof is on the ledger before its nonces are, so this also shows that the auditor waits for them.
#[test]
fn the_verdicts_on_transfers_are_held_to_the_public_partys_fingerprint() {
    let mut stage = Stage::opened();
    let (account, direction) = (Account::Trader(TraderId(0)), Direction::Deposit);
    let deposit = Command::Transfer(Transfer { account, holding: Holding::Cash, amount: 5, direction });
    stage.block(vec![stage.instruct(deposit, &[])]);
    stage.up = nodes(0..3);
    stage.slots(1);
    let only_the_slots = |digest| staged_proof(digest).filter(|job| job[0] % 2 == 0);
    let outcome = followed(&stage, 1, only_the_slots).remove(0);
    assert!(matches!(&outcome, Err(ProofError::False { subject, .. }) if subject.contains("verdicts")), "{outcome:?}");
}

#[test]
fn a_jump_to_a_checkpoint_erases_no_block() {
    let (stage, folder) = (offenders(), tempfile::tempdir().unwrap());
    let (record, snapshot) = (Record(folder.path().into()), &stage.snapshots[0]);
    record.create().unwrap().append(&stage.blocks[0]).unwrap();
    record.create_from(snapshot).unwrap();
    let aside = fs::read(record.0.join(format!("blocks-before-{}", snapshot.certificate.header.height)));
    assert_eq!((aside.unwrap(), record.blocks().unwrap().count()), (encode(&stage.blocks[0]), 0));
}
