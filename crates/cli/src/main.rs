//! The `quillmark` program.

use std::time::Duration;

#[global_allocator]
static ALLOCATOR: qm_alloc::Reusing = qm_alloc::Reusing::new();

/// It is here, and not in the library or a build script, so that a new commit compiles only this file again.
const COMMIT: &str = git_version::git_version!(
    args = ["--always", "--exclude=*", "--abbrev=8", "--dirty=-modified"],
    fallback = "unknown"
);

/// Longer than the lulls between a busy node's bursts, as pages are dear to get back.
const RELEASE_EVERY: Duration = Duration::from_mins(5);

fn release_idle_memory() {
    loop {
        std::thread::sleep(RELEASE_EVERY);
        ALLOCATOR.release_idle();
        let [urgent_mb, background_mb] = ALLOCATOR.used_bytes().map(|bytes| bytes >> 20);
        tracing::debug!(target: "qm_alloc", urgent_mb, background_mb, "large blocks in use");
    }
}

fn main() -> std::process::ExitCode {
    // Without it the program is only larger.
    let _ = std::thread::Builder::new().name("allocator".into()).spawn(release_idle_memory);
    quillmark::main(COMMIT, &ALLOCATOR)
}
