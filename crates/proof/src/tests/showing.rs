//! Columns that do not parse or fit convict their signer, and nothing that an honest member signs does.

use qm_mpc::{Announcement, CHUNK_WORDS, Crew, Excerpt, Fault, Header, JobId, Kind, Part, Payload, Unproven};
use qm_mpc::{after_terms, hash_bytes};
use qm_primitives::{Digest, encode};

use super::*;
use crate::commitment::{Opening, SALT, Shape};
use crate::evidence::Pledge;
use crate::showing::{Flaw, Showing, Terms};
use crate::{Evidence, FalseOpening, FalseRoots};

type Change = dyn Fn(&mut Vec<u8>);

pub fn false_opening(evidence: &Evidence) -> FalseOpening {
    let Evidence::Opening(opening) = evidence else { panic!("another charge") };
    (**opening).clone()
}

/// The same charge, against whoever announced `part`.
pub fn turned_on(charge: &FalseOpening, Part { header, payload }: &Part) -> FalseOpening {
    let Payload::Bytes(bytes) = payload else { panic!("not an announcement") };
    let (mut charge, all) = (charge.clone(), 0..bytes.len());
    charge.excerpt = Excerpt::new(&Announcement { header: header.clone(), bytes: bytes.clone() }, &[all]);
    charge
}

#[test]
fn a_prover_that_changes_its_columns_in_any_way_is_convicted_and_the_same_charge_fails_against_the_others() {
    let world = world(SMALL);
    let ((_, play), crew, liar) = (two_slots(&world), Crew::whole(nodes(&[1, 4, 6])), NodeId::new(4).unwrap());
    let (run, committee) = (honest_run(&world, &play), &world.dealer.committee);
    // Gives the announcements of the honest members. The liar's last is the one that is changed.
    let prove = |last_round: u32, change: &Change| {
        let program = |link| world.clone().slot_program(link, play.clone(), run.clone(), Conduct::Honest);
        let (mut network, mut honest) =
            (world.dealer.start(world.next_job(), crew, program).tapping(crew.members), Vec::new());
        network.settle_with(|mut envelope| {
            match envelope.message.part_mut().filter(|part| part.header.body.kind == Kind::Announce) {
                Some(part) if envelope.from != liar => honest.push(part.clone()),
                Some(part) if part.header.body.round == last_round => {
                    let Payload::Bytes(bytes) = &mut part.payload else { unreachable!() };
                    change(Arc::make_mut(bytes));
                    part.header.body.hashes = hash_bytes(bytes);
                    part.sign_again(&world.venue, &world.dealer.identities[liar.index()]);
                }
                _ => {}
            }
            vec![envelope]
        });
        (honest, network.results().pop_first().unwrap().1.map(drop))
    };
    let (honest, result) = prove(u32::MAX, &|_| {});
    assert_eq!((result, world.accused.lock().unwrap().len()), (Ok(()), 0));
    let Some(Part { header, payload: Payload::Bytes(columns) }) = honest.last() else { panic!("no columns") };
    let (round, len) = (header.body.round, columns.len());

    let mut changes: Vec<Box<Change>> =
        vec![Box::new(Vec::clear), Box::new(|bytes| bytes.push(0)), Box::new(|bytes| bytes[64..].fill(0xff))];
    // Every fourth byte's top bit takes a word out of the field.
    changes.extend((3..len).step_by(len / 40).map(|at| Box::new(move |bytes: &mut Vec<u8>| bytes[at] ^= 0x80) as _));
    for (nth, change) in changes.iter().enumerate() {
        let (honest, result) = prove(round, change);
        let accused = std::mem::take(&mut *world.accused.lock().unwrap());
        assert_eq!((result, accused.len()), (Err(Fault::Spoilt(liar.into())), 2), "change {nth}");
        assert_eq!(accused[0].verify(&SMALL, committee), Ok(liar));
        for part in &honest {
            let why = if part.header.body.round == round { Unproven::Innocent } else { Unproven::Place };
            assert_eq!(turned_on(&false_opening(&accused[0]), part).verify(&SMALL, committee), Err(why));
        }
        if nth == 2 {
            let false_charge = turned_on(&false_opening(&accused[0]), &honest[honest.len() - 1]);
            no_bit_turns_it_true(&world, &false_charge);
            // Two blocks of the tape, the sheet, the parent's masks, and the kit.
            no_column_turns_it_true(&world, &false_charge, 5);
        }
    }
}

pub fn no_bit_turns_it_true(world: &World, false_charge: &FalseOpening) {
    let bytes = encode(false_charge);
    for at in 0..bytes.len() {
        let mut framed = bytes.clone();
        framed[at] ^= 1 << (at / 4 % 8);
        let convicts = |framed: FalseOpening| framed.verify(&SMALL, &world.dealer.committee).is_ok();
        assert!(!borsh::from_slice(&framed).is_ok_and(convicts), "byte {at}");
    }
}

/// Every column of an honest member's secret `blocks` fits, and the bytes past a block's last are not taken for one.
pub fn no_column_turns_it_true(world: &World, false_charge: &FalseOpening, blocks: usize) {
    for (block, query) in (0..=blocks).flat_map(|block| (0..=SMALL.queries()).map(move |query| (block, query))) {
        let mut charge = false_charge.clone();
        charge.flaw = Flaw::Column { block, query };
        let why = if block < blocks && query < SMALL.queries() { Unproven::Innocent } else { Unproven::Place };
        assert_eq!(charge.verify(&SMALL, &world.dealer.committee), Err(why), "block {block}, query {query}");
    }
}

/// What each charge comes to against a node that signs zeros for its columns, of the right length and `extra` more.
fn charges_against_zeros(
    (blocks, rows): (usize, usize),
    queries: usize,
    extra: usize,
) -> Vec<Result<&'static str, Unproven>> {
    let (world, author, nothing) = (world(SMALL), NodeId::new(0).unwrap(), Digest::default());
    let (cap, query) = Opening::lengths(&SMALL, rows + SALT);
    let bytes = Arc::new(vec![0; 64 + blocks * (cap + queries * query) + extra]);
    let blocks = vec![(Shape { rows: rows as u32, secret: true }, nothing); blocks];
    let pledge = Pledge { job: JobId(0), author, blocks, row_weights: nothing, response: nothing };
    let terms = Terms { has_columns: true, queries: Vec::from_iter(0..queries), pledges: vec![pledge] };
    let (transcript, hashes) = (after_terms(nothing, terms.digest()), hash_bytes(&bytes));
    let header = Header { job: JobId(0), round: 0, author, transcript, kind: Kind::Announce, hashes };
    let header = world.dealer.identities[author.index()].sign(&world.venue, header);
    let showing = Showing { before: nothing, terms, announcements: vec![Announcement { header, bytes }] };
    let judge = |charge: FalseOpening| charge.verify(&SMALL, &world.dealer.committee).map(|_| charge.charge());
    showing.charges(&SMALL, 0, None).map(judge).collect()
}

#[test]
fn each_flaw_is_charged_as_what_it_is_even_in_a_column_that_spans_chunks() {
    let charges = charges_against_zeros((2, 2 * CHUNK_WORDS), SMALL.queries(), 1);
    let flaws = ["wrong length", "pledge"].into_iter().chain(std::iter::repeat_n("a column", 2 * SMALL.queries()));
    assert_eq!(charges.len(), flaws.clone().count());
    for (charge, flaw) in charges.into_iter().zip(flaws) {
        assert!(charge.is_ok_and(|charge| charge.contains(flaw)), "{flaw}: {charge:?}");
    }
}

/// A corrupt node can sign any terms, and must not make whoever checks them work out a layout of any size.
#[test]
fn terms_that_no_proof_has_are_refused_before_they_are_laid_out() {
    for (blocks, queries) in [(17, SMALL.queries()), (1, SMALL.queries() + 1)] {
        assert!(charges_against_zeros((blocks, 1), queries, 0).iter().all(|charge| *charge == Err(Unproven::Place)));
    }
}

#[test]
fn roots_convict_only_if_they_are_announced_on_their_terms_with_another_length() {
    let world = world(SMALL);
    let (committee, before) = (&world.dealer.committee, Digest::default());
    let author = nodes(&[3]).iter().next().unwrap();
    let key = world.dealer.setup(author, JobId(0), Crew::whole(nodes(&[1, 2, 3]))).key;
    let charge = |kind, length, count| {
        let (bytes, transcript) = (vec![0; length], after_terms(before, FalseRoots::terms(2)));
        let hashes = if kind == Kind::Announce { hash_bytes(&bytes) } else { Vec::new() };
        let header = Header { job: JobId(0), round: 1, author, transcript, kind, hashes };
        let announcement = Announcement { header: key.sign(&committee.venue, header), bytes: bytes.into() };
        let excerpt = Excerpt::new(&announcement, &[]);
        Evidence::Roots(Box::new(FalseRoots { before, count, excerpt })).verify(&SMALL, committee)
    };
    assert_eq!(charge(Kind::Announce, 63, 2), Ok(author));
    assert_eq!(charge(Kind::Announce, 64, 2), Err(Unproven::Innocent));
    assert_eq!(charge(Kind::Announce, 64, 3), Err(Unproven::Place));
    // An honest node signs that it is ready on the same transcript.
    assert_eq!(charge(Kind::Ready, 0, 2), Err(Unproven::Place));
}
