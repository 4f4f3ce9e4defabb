//! The rules for attempts and for silence, checked in every order of events within small bounds. Both models drive
//! the rules' own code, and only skip the signatures.

mod attempts;
mod silence;
