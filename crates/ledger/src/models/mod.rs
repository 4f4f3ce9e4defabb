//! The rules for attempts, for early starts and for silence, checked in every order of events within small bounds. The models drive
//! the rules' own code, and only skip the signatures.

mod attempts;
mod early;
mod silence;

/// A model copies its state at every step. See journal/ci.md.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;
