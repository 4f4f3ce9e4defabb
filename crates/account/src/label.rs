//! What a packet says of its order's id.
//!
//! An order has its id's [`Label`], and a slice its parent's. The label's mark says which FIX session sent it.

use qm_api::OrderRequest;
use qm_client::Label;
use qm_primitives::Digest;
use qm_store::{Shelf, StoreError};

use crate::line::Line;

const SLICE: &str = "slice-";
const HEX_DIGITS: usize = 9;

/// With no name, and by its number, the mark in the label of each order that was found.
pub const SESSIONS: Shelf<u16> = Shelf::new("sessions of finds");

/// That of the order with this id, with the mark 0.
pub fn of(id: &str) -> Label {
    let parents = || {
        let (_, rest) = id.strip_prefix("after:")?.split_once(':')?;
        let (_, hex) = rest.strip_prefix(SLICE)?.split_once('-').filter(|(_, hex)| hex.len() == HEX_DIGITS)?;
        Some(Label::from_bits(u64::from_str_radix(hex, 16).ok()?).with_mark(0))
    };
    parents().filter(|label| !label.is_short()).unwrap_or_else(|| Label::of(id))
}

/// It spells out the parent's label, so that records which have lost both can still tell what it may have traded.
pub fn slice_id(parent: &str, settled: u64, number: u64) -> String {
    OrderRequest::dated_id(settled, &format!("{SLICE}{number}-{:0HEX_DIGITS$x}", of(parent).bits()))
}

/// Whether one id can have both.
pub fn agree(one: Label, other: Label) -> bool {
    if one.is_short() || other.is_short() {
        one.short() == other.short()
    } else {
        one.with_mark(0) == other.with_mark(0)
    }
}

/// The mark of the found order with this number. Packets of formats 1 to 3 had none.
pub fn session_of(line: &Line, number: u64) -> Result<Option<u16>, StoreError> {
    SESSIONS.get(&line.store, "", number)
}

/// The mark of this session's orders.
pub fn session_mark(session: &str) -> u16 {
    mark_of(key_of(session))
}

/// The same, by the session's [key](key_of).
pub fn mark_of(key: u64) -> u16 {
    1 + (key % u64::from(Label::MARKS - 1)) as u16
}

/// A name as a row's number.
pub fn key_of(name: &str) -> u64 {
    u64::from_le_bytes(Digest::of("quillmark put off", name).0.as_chunks().0[0]) >> 1
}
