//! A proof is good for one statement, and for one string of bytes.

use std::collections::BTreeMap;

use qm_mpc::testing::Wiretap;
use qm_mpc::{Crew, JobId, Kind, Locking, Message, Mode, Session};
use qm_primitives::{Digest, Time, Words};
use rayon::prelude::*;

use super::*;
use crate::claim::Claim;
use crate::{Parent, Rejected, Roots, Setting, SlotCommitments, SlotStatement, Stock};

/// Keeps the proofs short, as every byte is tried.
const SHORT: Params = Params { log_row: 7, log_blowup: 1, log_tile: 3, queries: 2, openings: 2 };

#[track_caller]
fn no_byte_can_change(proof: &[u8], verify: impl Fn(&[u8]) -> Result<(), Rejected> + Sync) {
    assert_eq!(verify(proof), Ok(()));
    (0..proof.len()).into_par_iter().for_each(|at| {
        let mut changed = proof.to_vec();
        changed[at] ^= 1 << (at / 4 % 8);
        assert!(verify(&changed).is_err() && verify(&proof[..at]).is_err(), "byte {at}");
    });
    assert!(verify(&[proof, &[0]].concat()).is_err());
}

#[test]
fn changing_any_byte_of_any_proof_makes_it_fail() {
    let world = world(SHORT);
    let (setting, (_, play)) = (world.setting(), two_slots(&world));
    let (tape, sheet) = (&play.tape, &play.sheet);
    no_byte_can_change(&tape.proved.proof, |bytes| {
        setting.verify_making(Stock::Tape, tape.job, &tape.proved.roots, bytes)
    });
    no_byte_can_change(&sheet.proved.proof, |bytes| {
        setting.verify_making(Stock::Sheet(1), sheet.job, &sheet.proved.roots, bytes)
    });

    let (job, crew) = (world.next_job(), nodes(&[0, 2, 3, 5, 6]));
    let joined = world.join_tape(job, crew, tape).unwrap();
    no_byte_can_change(&joined.proof, |bytes| {
        setting.verify_join(Stock::Tape, job, crew, &tape.proved.roots, &joined.roots, bytes)
    });

    let run = honest_run(&world, &play);
    let (Proving { job, provers, proved }, outcomes) =
        (world.prove_slot(nodes(&[0, 3, 5]), &play, &run, Conduct::Honest).unwrap(), run.outcomes());
    no_byte_can_change(&proved.proof, |bytes| {
        setting.verify_slot(&play.statement(job, provers, &outcomes), &proved.commitments, bytes)
    });
}

#[test]
fn a_slot_proof_cannot_be_moved_and_its_first_challenge_covers_the_whole_statement() {
    let world = world(SMALL);
    let ((_, play), other) = (two_slots(&world), play(&world, NodeSet::ALL, 1, opening()));
    let run = honest_run(&world, &play);
    let Proving { job, provers, proved } = world.prove_slot(nodes(&[0, 3, 5]), &play, &run, Conduct::Honest).unwrap();
    let (outcomes, opened, commitments) = (run.outcomes(), run.opened(), proved.commitments);
    let (setting, statement) = (world.setting(), play.statement(job, provers, &outcomes));
    let first_challenge =
        |setting: Setting, statement: &SlotStatement, commitments: &SlotCommitments, words, opened: &[Word]| {
            setting.slot(statement, commitments, words, opened).map(|mut instance| instance.transcript.challenge())
        };
    let (root, bump) =
        (Digest([9; 32]), |words: &[Word]| words.iter().map(|&word| word + Word::ONE).collect::<Words>());
    let true_challenge = first_challenge(setting, &statement, &commitments, root, &opened);
    let refuses = |setting: Setting, statement: SlotStatement, commitments: SlotCommitments| {
        first_challenge(setting, &statement, &commitments, root, &opened) != true_challenge
            && setting.verify_slot(&statement, &commitments, &proved.proof).is_err()
    };
    assert!(true_challenge.is_ok() && setting.verify_slot(&statement, &commitments, &proved.proof).is_ok());

    let (packets, other_outcomes, public) = (bump(&play.packets), bump(&outcomes), [bump(&play.public[0])]);
    let unread = [play.public[0].clone(), Words::default()];
    let retagged = |roots: &Roots| {
        let mut roots = roots.clone();
        roots.stated.iter_mut().for_each(|stated| stated.tag = bump(&stated.tag));
        roots
    };
    let made = [&play.tape.proved, &play.sheet.proved, &play.parent.tape.as_ref().unwrap().proved];
    let [tape, sheet, parent] = &made.map(|made| retagged(&made.roots));
    let statements = [
        SlotStatement { tape, ..statement },
        SlotStatement { sheet, ..statement },
        SlotStatement { parent: Parent::Run(parent), ..statement },
        SlotStatement { job: JobId(99), ..statement },
        SlotStatement { provers: nodes(&[0, 3, 6]), ..statement },
        SlotStatement { slot: 2, ..statement },
        SlotStatement { tape: &other.tape.proved.roots, ..statement },
        SlotStatement { sheet: &other.sheet.proved.roots, ..statement },
        SlotStatement { parent: Parent::Run(&other.tape.proved.roots), ..statement },
        SlotStatement { parent: Parent::Opening(&other.parent.words), ..statement },
        SlotStatement { packets: &packets, ..statement },
        SlotStatement { outcomes: &other_outcomes, ..statement },
        SlotStatement { public: &public, ..statement },
        SlotStatement { public: &unread, ..statement },
    ];
    assert_eq!(statements.iter().position(|&other| !refuses(setting, other, commitments)), None);
    let others = [
        SlotCommitments { parent_state: Some(root), ..commitments },
        SlotCommitments { state: root, ..commitments },
        SlotCommitments { fingerprints: root, ..commitments },
        SlotCommitments { weights: root, ..commitments },
    ];
    assert_eq!(others.iter().position(|&other| !refuses(setting, statement, other)), None);
    let mut longer = toy::circuit(SENDERS);
    longer.tensors.push(qm_circuit::Tensor {
        len: 0,
        source: qm_circuit::Source::Bits,
        early: true,
        ready: 0,
        stage: "",
    });
    let settings = [
        Setting { venue: root, ..setting },
        Setting { params: Params { log_blowup: 1, ..SMALL }, ..setting },
        Setting { circuit: &longer, ..setting },
    ];
    assert_eq!(settings.iter().position(|&other| !refuses(other, statement, commitments)), None);
    assert_ne!(first_challenge(setting, &statement, &commitments, Digest::default(), &opened), true_challenge);
    assert_ne!(first_challenge(setting, &statement, &commitments, root, &bump(&opened)), true_challenge);
}

#[test]
fn each_challenge_covers_every_message_before_it() {
    let world = world(SMALL);
    with_slot(&world, |_, _, instance, rules| {
        let queries = |changed: usize| {
            let message = |at: usize, len| Words::from(vec![Word::from_bool(at == changed); 4 * len]);
            let mut claim = Claim::new(instance, rules, &[Digest([u8::from(changed == 1); 32])]).unwrap();
            claim
                .folding
                .tiling
                .arities()
                .into_iter()
                .for_each(|arity| _ = claim.folding.round(arity, &message(2, 2 * arity - 2)));
            claim.publish(rules, &message(3, SMALL.tile()));
            claim.folding.round(2, &message(4, 2));
            let mut reduced = claim.finish(Default::default(), &message(5, 2));
            reduced.member_weights(&message(6, 3));
            reduced.after_response(&message(7, SMALL.row()));
            reduced.queries(&SMALL, u32::from(changed == 8))
        };
        assert_eq!((1..=8).find(|&changed| queries(changed) == queries(0)), None);
    });
}

#[test]
fn each_challenge_of_a_tape_covers_its_first_roots_and_every_word_before_it_and_the_ledger_names_its_claim() {
    let world = world(SMALL);
    let [tape, other] = [(); 2].map(|()| world.make_tape(NodeSet::ALL).unwrap());
    let (setting, roots, words) = (world.setting(), &tape.proved.roots, &tape.words.0.last().unwrap().to_vec()[..]);
    // The weight on the fold pad has the last challenge in it.
    let last_challenge = |roots: &Roots, words: &[Word]| {
        let claim = crate::rules::TapeRules(&world.circuit).claim(setting.tape_folding(roots), words);
        claim.map(|claim| claim.on_pads.view().get(0))
    };
    let honest = last_challenge(roots, words).unwrap();
    assert_ne!(last_challenge(&other.proved.roots, words).unwrap(), honest);
    for at in 0..words.len() {
        let mut changed = words.to_vec();
        changed[at] += Word::ONE;
        assert_ne!(last_challenge(roots, &changed).unwrap(), honest, "word {at}");
        assert_eq!(setting.tape_claim(roots, &changed).err(), Some(Rejected::Roots));
        assert_eq!(last_challenge(roots, &words[..at]), Err(Rejected::Malformed));
    }
    assert_eq!(last_challenge(roots, &[words, &[Word::ZERO][..]].concat()), Err(Rejected::Malformed));
}

#[test]
fn a_making_or_a_join_cannot_be_moved() {
    let world = world(SMALL);
    let (makers, setting) = (nodes(&[0, 1, 2, 3, 4]), world.setting());
    let [sheet, other] = [3, 3].map(|slot| world.make_sheet(makers, slot).unwrap());
    let (roots, proof) = (&sheet.proved.roots, &sheet.proved.proof);
    assert_eq!(setting.verify_making(Stock::Sheet(4), sheet.job, roots, proof), Err(Rejected::Roots));
    assert_eq!(setting.verify_making(Stock::Sheet(3), other.job, roots, proof), Err(Rejected::Roots));
    assert!(setting.verify_making(Stock::Sheet(3), other.job, &other.proved.roots, proof).is_err());
    assert!(
        Setting { venue: Digest::default(), ..setting }
            .verify_making(Stock::Sheet(3), sheet.job, roots, proof)
            .is_err()
    );

    let (job, crew) = (world.next_job(), nodes(&[2, 3, 4, 5, 6]));
    let joined = world.join_sheet(job, crew, &sheet).unwrap();
    let verify =
        |job, crew, earlier| setting.verify_join(Stock::Sheet(3), job, crew, earlier, &joined.roots, &joined.proof);
    assert_eq!(verify(job, crew, roots), Ok(()));
    assert!(verify(sheet.job, crew, roots).is_err());
    assert_eq!(verify(job, crew, &other.proved.roots), Err(Rejected::Roots));
    assert_eq!(verify(job, nodes(&[3, 4, 5, 6]), roots), Err(Rejected::Crew));
    // Node 6 is in the roots, but this crew would not have opened its commitment.
    assert_eq!(verify(job, nodes(&[1, 2, 3, 4, 5]), roots), Err(Rejected::Roots));
}

/// Either would leave two sets of makers bound to different words.
#[test]
fn a_join_needs_three_earlier_makers_and_keeps_every_earlier_root() {
    let world = world(SMALL);
    let earlier = world.make_sheet(nodes(&[0, 1, 2, 3, 4]), 0).unwrap().proved.roots;
    let crew = nodes(&[2, 3, 4, 5, 6]);
    let mut roots = earlier.clone();
    (roots.seats[5], roots.seats[6]) = (vec![Digest([5; 32])], vec![Digest([6; 32])]);
    let join = |earlier: &Roots, roots: &Roots| {
        world.setting().join(Stock::Sheet(0), JobId(9), crew, earlier, roots).map(drop)
    };
    assert_eq!(join(&earlier, &roots), Ok(()));

    let mut fewer = earlier.clone();
    fewer.seats[4].clear();
    assert_eq!(join(&fewer, &roots), Err(Rejected::Crew));
    assert_eq!(join(&earlier, &Roots { origin: Digest::default(), ..roots.clone() }), Err(Rejected::Roots));
    roots.seats[0] = vec![Digest::default()];
    assert_eq!(join(&earlier, &roots), Err(Rejected::Roots));
}

/// Runs a slot proof with no permit, and says whether the provers asked for one. They must announce only their kits.
fn asks_for_a_permit(world: &World, play: &Play, run: &RunWords) -> bool {
    let (job, crew) = (world.next_job(), Crew { members: nodes(&[0, 1, 2]), mode: Mode::Whole });
    let mut sessions = world
        .dealer
        .start(job, crew, |link| world.clone().slot_program(link, play.clone(), run.clone(), Conduct::Honest))
        .sessions;
    let (mut announcements, mut still_shut, mut taps) = (0, 0, BTreeMap::<_, Wiretap>::new());
    for _ in 0..200 {
        for from in crew.members.iter() {
            for (to, message) in sessions.get_mut(&from).unwrap().poll(Time(0)) {
                still_shut += i32::from(matches!(message, Message::Lock(.., Locking::Shut(_))));
                for opened in taps.entry((from, to)).or_default().pass(message.clone()) {
                    let Message::Part(_, part) = opened else { continue };
                    announcements += usize::from(part.header.body.kind == Kind::Announce);
                    still_shut -= i32::from(!matches!(part.header.body.kind, Kind::Ready | Kind::Confirm));
                }
                sessions.get_mut(&to).unwrap().receive(from, message);
            }
        }
    }
    assert_eq!((announcements, still_shut), (3 * 2, 0));
    sessions.values().filter_map(Session::wants_permit).count() > 0
}

#[test]
fn no_column_is_opened_without_a_permit_and_a_false_proof_asks_for_none() {
    let world = world(SMALL);
    let (_, play) = two_slots(&world);
    assert!(asks_for_a_permit(&world, &play, &honest_run(&world, &play)));
    assert!(!asks_for_a_permit(&world, &play, &world.forge(&play, &mut |_, values| values[0] += Word::ONE)));
}
