//! Whoever signs a false proof loses its bond, and provers do not run the verifier. So a prover's own checks must imply
//! the verifier's: whatever two members do, a proof that an honest member finishes is true.
//!
//! All that a member can do is to commit, to open shares, and to announce. These tests go through each in turn.

use qm_mpc::{Crew, Fault, JobId, Link, point};
use qm_primitives::encode;

use super::*;
use crate::commitment::Block;
use crate::testing::{MadeSheet, MadeTape};
use crate::{Holding, ProvedStock, Prover, Rejected, Stock};

/// A message is cut into this many, and changed where they meet.
const PARTS: usize = 40;

/// What two corrupt members do. They check nothing, so the job goes on for as long as the honest members let it.
#[derive(Clone, Copy, Debug)]
enum Cheat {
    /// Change one word of their `list`th list of shares, `at` so many [`PARTS`] along.
    Share { list: usize, at: usize, errors: Errors },
    /// Flip a bit of their `list`th announcement, `at` so many [`PARTS`] along.
    Announcement { list: usize, at: usize },
}

#[derive(Clone, Copy, Debug)]
enum Errors {
    /// Only the first liar is wrong.
    Alone,
    /// Both are on a polynomial that agrees with the first honest member's share, and opens another word.
    Shifted,
    /// The same, but it opens the true word.
    Hidden,
}

impl Cheat {
    fn all(lists: usize) -> impl Iterator<Item = Self> {
        let errors = [Errors::Alone, Errors::Shifted, Errors::Hidden];
        let places = (0..lists).flat_map(|list| [0, PARTS].map(|at| (list, at)));
        let shares = places.flat_map(move |(list, at)| errors.map(|errors| Self::Share { list, at, errors }));
        let roots = (0..=PARTS).step_by(10).map(|at| Self::Announcement { list: 0, at });
        shares.chain(roots).chain((0..=PARTS).map(|at| Self::Announcement { list: 1, at }))
    }

    fn corrupt(self, link: &mut Link, liars: NodeSet) {
        let (me, mut count) = (link.me(), 0);
        let mut is_due = move |list| {
            count += 1;
            count - 1 == list
        };
        match self {
            Self::Share { list, at, errors } => {
                let honest = point((link.crew().members - liars).iter().next().unwrap());
                let error = match errors {
                    Errors::Alone => Word::from_bool(liars.iter().next() == Some(me)),
                    Errors::Shifted => point(me) - honest,
                    Errors::Hidden => point(me) * (point(me) - honest),
                };
                link.lie(Box::new(move |mut shares| {
                    if is_due(list) {
                        let at = (shares.len() - 1) * at / PARTS;
                        shares[at] += error;
                    }
                    shares
                }));
            }
            Self::Announcement { list, at } => link.garble(Box::new(move |mut bytes| {
                if is_due(list) {
                    let at = (bytes.len() - 1) * at / PARTS;
                    bytes[at] ^= 1;
                }
                bytes
            })),
        }
    }
}

/// What the honest members of a job would sign.
fn signed<T, F>(
    world: &World,
    job: JobId,
    crew: NodeSet,
    liars: NodeSet,
    program: impl Fn(Link, Conduct) -> F,
) -> Vec<T>
where
    T: Send + 'static,
    F: Future<Output = Result<T, Fault>> + Send + 'static,
{
    let mut network = world.dealer.start(job, Crew::whole(crew), |link| {
        let conduct = if liars.contains(link.me()) { Conduct::Careless } else { Conduct::Honest };
        program(link, conduct)
    });
    network.settle();
    let honest = network.results().into_iter().filter(|&(node, _)| !liars.contains(node));
    honest.filter_map(|(_, result)| result.ok()).collect()
}

/// Tries every cheat on a job that opens `lists` lists of shares. Some are harmless, and leave a true proof.
fn signs_only_true_proofs<T, F>(
    world: &World,
    (crew, liars): (NodeSet, NodeSet),
    lists: usize,
    program: impl Fn(Link, Conduct) -> F,
    verify: impl Fn(JobId, T) -> Result<(), Rejected>,
) where
    T: Send + 'static,
    F: Future<Output = Result<T, Fault>> + Send + 'static,
{
    let is_signed = |cheat: Cheat| {
        let job = world.next_job();
        let proofs = signed(world, job, crew, liars, |mut link, conduct| {
            if conduct != Conduct::Honest {
                cheat.corrupt(&mut link, liars);
            }
            program(link, conduct)
        });
        proofs.into_iter().map(|proof| assert_eq!(verify(job, proof), Ok(()), "{cheat:?}")).count() > 0
    };
    assert!(is_signed(Cheat::Announcement { list: usize::MAX, at: 0 }), "liars that tell no lie get a proof");
    Cheat::all(lists).for_each(|cheat| _ = is_signed(cheat));
}

#[test]
fn two_provers_cannot_get_the_third_to_sign_a_false_slot_proof() {
    let world = world(SMALL);
    let ((_, play), provers) = (two_slots(&world), nodes(&[1, 4, 6]));
    let (run, forged) = (honest_run(&world, &play), world.forge(&play, &mut |_, values| values[0] += Word::ONE));
    let lists = openings_in(&world, |world| world.prove_slot(provers, &play, &run, Conduct::Honest));
    for liars in [nodes(&[1, 4]), nodes(&[4, 6])] {
        let program =
            |run: &RunWords, link, conduct| world.clone().slot_program(link, play.clone(), run.clone(), conduct);
        let verify = |job, proved| world.verify_slot(&play, &run.outcomes(), &Proving { job, provers, proved });
        signs_only_true_proofs(&world, (provers, liars), lists, |link, conduct| program(&run, link, conduct), verify);
        // In a crew of three, two liars can also spoil the run itself.
        assert_eq!(
            signed(&world, world.next_job(), provers, liars, |link, conduct| program(&forged, link, conduct)),
            []
        );
    }
}

/// A making is true if its own proof verifies, and so does that of a slot by its honest makers.
fn verify_stock(world: &World, play: &Play, honest: NodeSet) -> Result<(), Rejected> {
    let Play { tape, sheet, .. } = play;
    world.setting().verify_making(Stock::Tape, tape.job, &tape.proved.roots, &tape.proved.proof)?;
    world.setting().verify_making(Stock::Sheet(0), sheet.job, &sheet.proved.roots, &sheet.proved.proof)?;
    let run = honest_run(world, play);
    world.verify_slot(play, &run.outcomes(), &world.prove_slot(honest, play, &run, Conduct::Careless).unwrap())
}

async fn make_tape(world: World, mut link: Link, conduct: Conduct) -> Result<MadeTape, Fault> {
    if conduct == Conduct::Honest {
        return world.tape_program(link).await;
    }
    let (prss, outcomes) =
        (world.prss(link.me(), link.job()), world.dealer.outcome_shares(link.me(), &world.circuit, link.job()));
    let tape = qm_mpc::make_tape(&mut link, &world.circuit, &prss, outcomes).await?;
    let mut prover =
        Prover { setting: world.setting(), link: &mut link, prss: &prss, accuse: &drop, leaves: Vec::new() };
    let folded = prover.fold_tape(tape.shares()).await?;
    conduct.conclude(&mut prover, folded.argued).await?;
    Ok(MadeTape {
        job: link.job(),
        words: tape.with_claim(folded.claim).shares().words().clone(),
        proved: folded.proved,
    })
}

#[test]
fn two_makers_cannot_get_the_others_to_sign_a_false_tape() {
    let (world, makers) = (world(SMALL), nodes(&[0, 1, 2, 3, 4]));
    let lists = openings_in(&world, |world| world.make_tape(makers));
    let program = |link, conduct| make_tape(world.clone(), link, conduct);
    let play = play(&world, NodeSet::ALL, 0, opening());
    let verify = |_, tape| verify_stock(&world, &Play { tape, ..play.clone() }, nodes(&[0, 2, 3]));
    signs_only_true_proofs(&world, (makers, nodes(&[1, 4])), lists, program, verify);
}

type Spoil = fn(&mut Block);

/// Makes a sheet in which the liars commit to their block of pads as `spoil` leaves them.
async fn make_sheet(
    world: World,
    mut link: Link,
    conduct: Conduct,
    (spoil, responds_truly): (Spoil, bool),
) -> Result<MadeSheet, Fault> {
    if conduct == Conduct::Honest {
        return world.sheet_program(link, 0).await;
    }
    let (setting, job) = (world.setting(), link.job());
    let (prss, pads) = (world.prss(link.me(), job), world.pads(link.me(), 0));
    let true_block = || Holding::Sheet(0, &pads, &prss).blocks(&setting).remove(0);
    let mut block = true_block();
    spoil(&mut block);
    let mut prover = Prover { setting, link: &mut link, prss: &prss, accuse: &drop, leaves: Vec::new() };
    let (roots, instance, mut committed) = prover.commit_first(Stock::Sheet(0), vec![block]).await?;
    let spoilt = responds_truly.then(|| std::mem::replace(&mut committed.blocks[0].block, true_block()));
    prover.link.open(crate::vector::flatten([committed.tag(&setting.params, &roots)])).await?;
    let mut argued = committed.argue(instance);
    let shares = prover.respond(&argued).await?;
    spoilt.into_iter().for_each(|spoilt| argued.blocks[0].block = spoilt);
    let drawn = argued.draw(&shares, 0);
    prover.show(&argued, &shares, drawn).await?;
    Ok(MadeSheet { job, slot: 0, proved: ProvedStock { roots, proof: Vec::new() } })
}

/// A join makes these very checks, on earlier roots.
#[test]
fn two_makers_cannot_get_the_others_to_sign_a_false_sheet_whatever_they_commit_to() {
    let (world, makers) = (world(SMALL), nodes(&[0, 1, 2, 3, 4]));
    let play = play(&world, NodeSet::ALL, 0, opening());
    let verify = |liars, sheet| verify_stock(&world, &Play { sheet, ..play.clone() }, makers - liars);
    let spoils: [(Spoil, bool); 3] = [
        (|block| block.words[0] += Word::ONE, false),
        (|block| block.padding[0] += Word::ONE, false),
        // Nothing says what a salt must be, so this proof is true.
        (|block| block.salts.iter_mut().for_each(|salt| *salt += Word::ONE), true),
    ];
    for liars in [nodes(&[0, 2]), nodes(&[1, 4]), nodes(&[3, 4])] {
        for ((spoil, is_harmless), responds_truly) in
            spoils.into_iter().flat_map(|spoil| [(spoil, false), (spoil, true)])
        {
            let job = world.next_job();
            let program = |link, conduct| make_sheet(world.clone(), link, conduct, (spoil, responds_truly));
            let sheets = signed(&world, job, makers, liars, program);
            assert_eq!(sheets.len(), if is_harmless { 3 } else { 0 });
            sheets.into_iter().for_each(|sheet| assert_eq!(verify(liars, sheet), Ok(())));
        }
    }
    let program = |link, conduct| make_sheet(world.clone(), link, conduct, (|_| (), false));
    signs_only_true_proofs(&world, (makers, nodes(&[1, 4])), 2, program, |_, sheet| verify(nodes(&[1, 4]), sheet));
}

#[test]
fn two_members_cannot_get_the_others_to_sign_a_false_join() {
    let (world, crew) = (world(SMALL), nodes(&[0, 1, 2, 5, 6]));
    let sheet = world.make_sheet(nodes(&[0, 1, 2, 3, 4]), 0).unwrap();
    let program = |mut link: Link, conduct: Conduct| {
        let (world, sheet) = (world.clone(), sheet.clone());
        async move {
            let (me, setting) = (link.me(), world.setting());
            let (prss, pads, made) = (world.prss(me, link.job()), world.pads(me, 0), world.prss(me, sheet.job));
            let mut prover = Prover { setting, link: &mut link, prss: &prss, accuse: &drop, leaves: Vec::new() };
            let holding = Holding::Sheet(0, &pads, &made);
            let (roots, argued) = prover.argue_join(holding, holding.blocks(&setting), &sheet.proved.roots).await?;
            Ok(ProvedStock { roots, proof: encode(&conduct.conclude(&mut prover, argued).await?) })
        }
    };
    let verify = |job, joined: ProvedStock| {
        world.setting().verify_join(Stock::Sheet(0), job, crew, &sheet.proved.roots, &joined.roots, &joined.proof)
    };
    // The verifier reads the first liar's columns from the proof, and works out the second's from the first three.
    signs_only_true_proofs(&world, (crew, nodes(&[1, 6])), 1, program, verify);
}
