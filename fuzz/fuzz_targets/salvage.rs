//! A guarded proof that its triple abandons, and the inquiry that finishes it. Prover 0 announces any paths, and
//! inquirers 0 and 4 sign anything. The others make the very proof or none, and expose or accuse only those two.
#![no_main]

use std::collections::BTreeMap;
use std::sync::Arc;

use qm_fuzz::crews::settle;
use qm_fuzz::toy::{nodes, second_slot};
use qm_fuzz::{Choices, bend_bytes, rehash};
use qm_mpc::testing::Network;
use qm_mpc::{Crew, Fault, Inquiry, JobId, Kind, Link, Mode, Part, Payload, Session, Setup};
use qm_primitives::{Digest, NodeId, NodeSet, encode};
use qm_proof::ProvedSlot;
use qm_proof::testing::{Conduct, World};

const PROOF: JobId = JobId(1000);
const INQUIRY: JobId = JobId(1001);

type Start<'a> = &'a dyn Fn(Setup) -> Session<ProvedSlot>;

/// Plays the proof up to its permit, with `forged` in place of prover 0's part in that round. Prover 0 then confirms
/// whatever the others do. Gives nothing if they stop before that.
fn abandon(world: &World, start: Start, forged: Option<&Part>) -> Option<Inquiry> {
    let (crew, [liar, honest]) = (Crew::whole(nodes(0..3)), [0, 1].map(|seat| NodeId::new(seat).unwrap()));
    let member = |me| (me, start(world.dealer.setup(me, PROOF, crew)));
    let mut sessions = BTreeMap::from_iter(crew.members.iter().map(member));
    let (round_of, mut taps) = (|part: &Part| part.header.body.round, BTreeMap::<_, qm_mpc::local::Wiretap>::new());
    while sessions[&honest].wants_permit().is_none() {
        let mut sent = Vec::new();
        for (&from, session) in &mut sessions {
            for (to, message) in session.poll(Default::default()) {
                sent.extend(taps.entry((from, to)).or_default().pass(message).into_iter().map(|it| (from, to, it)));
            }
        }
        if sent.is_empty()
            && sessions.values().all(|it| it.wake_at() != Some(Default::default()))
            && sessions[&honest].wants_permit().is_none()
        {
            return None;
        }
        for (from, to, mut message) in sent {
            match (message.part_mut(), forged) {
                (Some(part), Some(forged)) if from == liar && round_of(part) == round_of(forged) => {
                    *part = forged.clone()
                }
                (Some(part), Some(forged)) if from == liar && round_of(part) > round_of(forged) => continue,
                (Some(part), Some(forged)) if to == liar && round_of(part) > round_of(forged) => {
                    part.header.body.author = liar;
                    part.sign_again(&world.venue, &world.dealer.identities[liar.index()]);
                    sessions.get_mut(&from)?.receive(liar, message);
                    continue;
                }
                _ => {}
            }
            sessions.get_mut(&to)?.receive(from, message);
        }
    }
    Some(Inquiry { job: PROOF, crew, record: sessions[&honest].record(), permit: sessions[&honest].wants_permit() })
}

fn inquire(world: &World, start: Start, failed: &Inquiry) -> Network<ProvedSlot> {
    let crew = Crew { members: NodeSet::ALL, mode: Mode::Vouched };
    Network::new(NodeId::all().map(|me| {
        let record = if failed.crew.members.contains(me) { failed.record.clone() } else { Vec::new() };
        let inquiry = Some(Inquiry { record, ..failed.clone() });
        (me, start(Setup { inquiry, ..world.dealer.setup(me, INQUIRY, crew) }))
    }))
}

fn prepare() -> impl FnMut(&mut Choices) {
    let (world, play, run) = second_slot();
    let prover = world.clone();
    let start = move |setup| {
        let program = |link: Link| prover.clone().slot_program(link, play.clone(), run.clone(), Conduct::Honest);
        Session::new(Setup { guarded: true, ..setup }, program)
    };
    let failed = abandon(&world, &start, None).expect("an honest triple asks for its permit");
    let is_announced = |part: &&Part| (part.header.body.kind, part.header.body.author.index()) == (Kind::Announce, 0);
    let paths = failed.record.iter().filter(is_announced).max_by_key(|it| it.header.body.round).unwrap().clone();
    let (mut calm, mut sent) = (inquire(&world, &start, &failed), 0);
    calm.settle_with(|envelope| {
        sent += usize::from(nodes([0, 4]).contains(envelope.from));
        vec![envelope]
    });
    let right = calm.results().pop_first().unwrap().1.expect("an honest inquiry finishes the proof");

    let announcing = {
        let world = world.clone();
        move |change: &mut dyn FnMut(Vec<u8>) -> Vec<u8>| {
            let mut part = paths.clone();
            if let Payload::Bytes(bytes) = &mut part.payload {
                *bytes = Arc::new(change(bytes.to_vec()));
            }
            rehash(&mut part);
            part.sign_again(&world.venue, &world.dealer.identities[0]);
            part
        }
    };
    // False paths do get as far as the inquiry.
    let forged = announcing(&mut |bytes| [&bytes[..8], &[!bytes[8]], &bytes[9..]].concat());
    let mut network = inquire(&world, &start, &abandon(&world, &start, Some(&forged)).expect("they cannot tell yet"));
    network.settle();
    assert_eq!(network.results().pop_last().unwrap().1, Err(Fault::Spoilt(nodes([0]))));

    move |choices| {
        let forged = choices.one_in(2).then(|| {
            announcing(&mut |bytes| {
                let hashes: Vec<Digest> = bytes.as_chunks().0.iter().copied().map(Digest).collect();
                let bent =
                    bend_bytes(encode(&hashes), |it| borsh::from_reader::<_, Vec<Digest>>(it).map(drop), choices);
                bent[size_of::<u32>()..].to_vec()
            })
        });
        let Some(failed) = forged.map_or(Some(failed.clone()), |it| abandon(&world, &start, Some(&it))) else { return };
        for result in settle(&world, inquire(&world, &start, &failed), sent, choices) {
            assert!(
                result.is_err() || result.is_ok_and(|proved| proved == right),
                "an honest inquirer has another proof"
            );
        }
        for evidence in world.accused.lock().unwrap().drain(..) {
            assert_eq!(evidence.verify(&world.params, &world.dealer.committee).map(NodeSet::from), Ok(nodes([0])));
        }
    }
}

qm_fuzz::choices_target!(prepare, 256);
