//! The threads and sockets that a process may use.

/// Sizes the thread pools. Only the first call counts.
pub fn set_threads(threads: usize) {
    let _ = rayon::ThreadPoolBuilder::new().num_threads(threads).thread_name(|_| "urgent".into()).build_global();
}

/// The usual soft limit of 1,024 files is too few for a relay. If it cannot be raised, the log will say so when it
/// bites.
pub fn allow_many_sockets() {
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
    let limit = getrlimit(Resource::Nofile);
    let _ = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });
}
