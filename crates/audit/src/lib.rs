//! Records, and the checks that anyone can make on them.

mod record;

pub use record::{BlockWriter, Record};
