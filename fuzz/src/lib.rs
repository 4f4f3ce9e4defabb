//! What the fuzz targets share. `run` fuzzes them, and `journal/fuzzing.md` has the results.
//!
//! Random bytes never get past a signature, and seldom past a length. So most targets read the fuzzer's bytes as
//! [`Choices`]: which real object to take, how to [`bend`] it, and whether its author then signs for the result. The
//! real objects are made when a target starts, from fixed seeds, so a saved input repeats until the protocol changes.

mod bend;
mod choices;
pub mod crews;
pub mod processes;
pub mod runs;
mod signer;
pub mod toy;

use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Mutex, PoisonError};

pub use bend::{bend, bend_bytes, inflate};
pub use choices::{Choices, Shelf};
pub use signer::{Signer, parts, rehash};

/// Puts inputs in a target's corpus, before the fuzzer reads it.
pub fn sow(target: &str, seeds: impl IntoIterator<Item = Vec<u8>>) {
    let folder = std::path::Path::new(env!("CARGO_MANIFEST_DIR")).join("corpus").join(target);
    std::fs::create_dir_all(&folder).expect("the corpus can be made");
    for (nth, seed) in seeds.into_iter().enumerate() {
        std::fs::write(folder.join(format!("seed-{nth}")), seed).expect("the corpus can be written");
    }
}

type Line = (Sender<Vec<u8>>, Receiver<()>);

static WORKER: Mutex<Option<Line>> = Mutex::new(None);

/// Starts the thread that a target runs on. As in the simulator it is rayon's only one, so that runs repeat, and it
/// checks no signature twice. `prepare` makes the real objects, and returns what tries one input.
pub fn start<F: FnMut(&mut Choices) + 'static>(prepare: fn() -> F) {
    let ((inputs, waiting), (finished, done)) = (mpsc::channel::<Vec<u8>>(), mpsc::channel());
    let work = move || {
        let mut target = prepare();
        while finished.send(()).is_ok()
            && let Ok(input) = waiting.recv()
        {
            target(&mut Choices::new(&input));
        }
    };
    rayon::ThreadPoolBuilder::new().num_threads(1).stack_size(64 << 20).build_global().expect("a thread starts");
    rayon::spawn(|| qm_primitives::remembering_checks(work));
    done.recv().expect("the real objects are made");
    *WORKER.lock().unwrap_or_else(PoisonError::into_inner) = Some((inputs, done));
}

/// Has that thread try one input.
pub fn attempt(input: &[u8]) {
    let worker = WORKER.lock().unwrap_or_else(PoisonError::into_inner);
    let (inputs, done) = worker.as_ref().expect("it has started");
    inputs.send(input.into()).expect("it is running");
    done.recv().expect("it has not panicked");
}

/// A target that reads its input as [`Choices`], and starts from random ones of up to `$longest` bytes.
#[macro_export]
macro_rules! choices_target {
    ($prepare:expr, $longest:expr) => {
        libfuzzer_sys::fuzz_target!(
            init: {
                $crate::sow(env!("CARGO_BIN_NAME"), $crate::Choices::seeds($longest));
                $crate::start($prepare);
            },
            |input: &[u8]| $crate::attempt(input)
        );
    };
}

/// For the doors of a daemon.
pub fn listing() -> qm_api::Listing {
    let symbols = ["ACME", "BOLT", "CORE", "DYNE"].map(String::from).to_vec();
    let limits = qm_market::Limits { assets: 4, ..Default::default() };
    qm_api::Listing { symbols, decimals: 2, lots: Vec::new(), limits, ladder: qm_market::Ladder::usual(4) }
}
