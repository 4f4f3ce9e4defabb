//! Known-answer tests, as in a cryptographic module's power-on self-test (FIPS 140-3).
//!
//! A node that computes anything differently from the others sends wrong shares, and loses its bond. So the program
//! that founds a venue [records](record) in the genesis file what it makes of some fixed inputs, and every process
//! [checks](check) that it makes the same of them before it opens a link. No release number is compared: a build may
//! join if and only if its answers agree.
//!
//! | answer | is the hash of | in |
//! | --- | --- | --- |
//! | ledger | every header, and every rejection, in a recorded run of a small venue, and the label of the rules | `ledger` |
//! | lottery | the draws and the other public inputs of each slot of that run | `ledger` |
//! | messages | the encoding of some messages, and the labels that only links and consensus use | `ledger` |
//! | pace | when the venue's own calendar, and another, are open in two years | `pace` |
//! | keys | a key ceremony's dealings, a complaint, a handover, a viewing key, a lock and a packet's tag | `engine` |
//! | pads | each party's pads and outcome masks, and a node's shares of them | `engine` |
//! | shares | all that is signed in making a tape and a sheet, in a join, and in two runs | `engine` |
//! | proof | the proofs of those, which must also verify | `engine` |
//! | circuit | every gate of the small venue's circuit, on random wires | `circuit` |
//! | circuit at full size | the same for the venue's own, in a process that uses it | `circuit` |
//! | evidence | what is found against a maker who lies, and the verdicts on it and on honest makers, in such a process | `evidence` |
//! | node | all that seven real nodes make in two short lives of the small venue, with every kind of job, in a node | `node` |
//!
//! The ledger's run is recorded in the genesis file, so `script`, which only the founder runs, may change freely. The
//! other inputs are fixed here, and to change one is to change the protocol.

mod circuit;
mod engine;
mod evidence;
mod ledger;
mod lockstep;
mod node;
mod pace;
#[cfg(test)]
mod rekeying;
mod script;
#[cfg(test)]
mod specimen;

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use borsh::BorshSerialize;
use qm_primitives::{Digest, remembering_checks};
use qm_protocol::{Build, Genesis, GenesisError, Venue};
use tracing::subscriber::{NoSubscriber, with_default};

use crate::ledger::LedgerRun;

const RELEASE: &str = env!("CARGO_PKG_VERSION");
const FULL_SIZE: &str = "circuit at full size";

/// How much a process checks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Extent {
    /// Neither the node's own code nor the venue's own circuit, which takes a second at full size. For those who never build it.
    Protocol,
    /// The circuit too, and the judging of makings. For whoever runs slots or checks proofs.
    WithCircuit,
    /// And the node's own code. For whoever has a bond.
    WithNode,
}

/// Why a process may not use a genesis file.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Refused {
    #[error(transparent)]
    Genesis(#[from] GenesisError),
    #[error("this program, version {RELEASE}, cannot read it. It was made by version {founder}")]
    Unreadable { founder: String, source: GenesisError },
    #[error(transparent)]
    Incompatible(#[from] Incompatible),
}

/// This build computes differently from the one that founded the venue.
#[derive(Debug, thiserror::Error)]
#[error(
    "this program is version {own}, and the venue was founded by version {founder}. They compute differently ({}), so \
     this one must not join: run the venue's version, or one that passes this test",
    differences.join(", ")
)]
pub struct Incompatible {
    /// This build's release, and the hash of its answers.
    pub own: String,
    /// The same for the build that made the genesis file.
    pub founder: String,
    /// The answers that differ.
    pub differences: Vec<String>,
}

/// The hash of each answer, by name. One that could not be worked out is missing.
#[derive(Default)]
struct Answers(BTreeMap<&'static str, Digest>);

impl Answers {
    /// Makes `value` a part of one answer.
    fn add(&mut self, name: &'static str, value: &impl BorshSerialize) {
        let answer = self.0.entry(name).or_default();
        *answer = Digest::of("quillmark known answer", &(*answer, value));
    }

    fn of(run: Option<&LedgerRun>, venue: &Arc<Venue>, extent: Extent) -> BTreeMap<String, String> {
        let mut answers = Self::default();
        // The caller has yet to choose the size of the global pool, and these inputs are too small to share out.
        let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build().expect("a thread can be started");
        let mut work = || {
            let sample = run?.replay(&mut answers)?;
            pace::answer(venue, &mut answers);
            circuit::answer(&sample, &mut answers);
            if extent >= Extent::WithCircuit {
                circuit::answer_at_full_size(venue, &sample, &mut answers);
                evidence::answer(&sample.venue, &mut answers);
            }
            if extent >= Extent::WithNode {
                // Its staging takes the recorded keys for this build's own. If they are not, it gives no answer.
                let run = run?;
                catch_unwind(AssertUnwindSafe(|| node::answer(run, &mut answers))).ok()?;
            }
            engine::answer(&sample, &mut answers)
        };
        // What the staged nodes log is not true of this process.
        pool.install(|| with_default(NoSubscriber::new(), || remembering_checks(&mut work)));
        answers.0.into_iter().map(|(name, answer)| (name.to_owned(), answer.to_string())).collect()
    }
}

/// The venue of a new genesis file, with this build's answers put in it.
pub fn record(genesis: Genesis) -> Result<Venue, GenesisError> {
    let (venue, run) = (Arc::new(Venue::new(genesis)?), script::act());
    let answers = Answers::of(Some(&run), &venue, Extent::WithNode);
    assert!(answers.contains_key("proof") && answers.contains_key(FULL_SIZE), "this build fails its own self-test");
    let build = Build { version: version(&answers), answers, ledger_run: run.to_text() };
    Venue::new(Genesis { build, ..venue.genesis.clone() })
}

/// Reads a genesis file's text, and checks both the file and this build. Every process starts here.
pub fn admit(text: &str, extent: Extent) -> Result<Arc<Venue>, Refused> {
    let venue = read(text)?;
    check(&venue, extent)?;
    Ok(venue)
}

/// Checks only the file. For a program that has passed the test for it before.
pub fn read(text: &str) -> Result<Arc<Venue>, Refused> {
    Ok(Arc::new(Venue::from_json(text).map_err(|source| {
        // Whatever else another version writes differently, it puts its name here.
        let file = serde_json::from_str::<serde_json::Value>(text).unwrap_or_default();
        match file["build"]["version"].as_str() {
            Some(founder) if matches!(source, GenesisError::Json(_)) => {
                Refused::Unreadable { founder: founder.into(), source }
            }
            _ => Refused::Genesis(source),
        }
    })?))
}

/// Checks that this build gives every answer that the genesis file has. A later build may know more of them.
pub fn check(venue: &Arc<Venue>, extent: Extent) -> Result<(), Incompatible> {
    let known = &venue.genesis.build;
    let mut own = Answers::of(LedgerRun::from_text(&known.ledger_run).as_ref(), venue, extent);
    for (name, from) in
        [(FULL_SIZE, Extent::WithCircuit), (evidence::NAME, Extent::WithCircuit), (node::NAME, Extent::WithNode)]
    {
        own.extend(known.answers.get(name).filter(|_| extent < from).map(|answer| (name.to_owned(), answer.clone())));
    }
    let differing = known.answers.iter().filter(|&(name, answer)| own.get(name) != Some(answer));
    let differences = Vec::from_iter(differing.map(|(name, _)| name.clone()));
    if differences.is_empty() {
        return Ok(());
    }
    Err(Incompatible { own: version(&own), founder: known.version.clone(), differences })
}

/// Two builds of one release that compute differently still get different names.
fn version(answers: &BTreeMap<String, String>) -> String {
    format!("{RELEASE}+{:?}", Digest::of("quillmark version", answers))
}
