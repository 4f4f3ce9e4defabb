//! Holding other nodes to account, and accounting for this one.
//!
//! Most evidence needs nothing from here: a session finds it, and its post submits it. An inquiry is a job like any
//! other. What is left is the two ways of going after a node that left no evidence by itself.

mod demands;
mod void;

pub(crate) use demands::Demands;
pub(crate) use void::VoidTapes;
