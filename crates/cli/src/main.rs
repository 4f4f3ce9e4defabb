//! The `quillmark` program.

use std::time::Duration;

#[global_allocator]
static ALLOCATOR: qm_alloc::Reusing = qm_alloc::Reusing::new();

/// It is here, and not in the library or a build script, so that a new commit compiles only this file again.
const COMMIT: &str = git_version::git_version!(
    args = ["--always", "--exclude=*", "--abbrev=8", "--dirty=-modified"],
    fallback = "unknown"
);

/// Long enough for every kind of job to come round.
const RELEASE_EVERY: Duration = Duration::from_secs(30);

fn release_idle_memory() {
    loop {
        std::thread::sleep(RELEASE_EVERY);
        let released_mb = ALLOCATOR.release_idle() >> 20;
        tracing::debug!(target: "qm_alloc", released_mb, kept_mb = ALLOCATOR.kept_bytes() >> 20, "idle memory");
    }
}

fn main() -> std::process::ExitCode {
    // Without it the program is only larger.
    let _ = std::thread::Builder::new().name("allocator".into()).spawn(release_idle_memory);
    quillmark::main(COMMIT)
}
