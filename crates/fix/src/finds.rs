//! Which trading session is told of a fill that the records had lost, so that one engine books it.
//!
//! A packet's label has the [mark](label::session_mark) of the session that sent the order, or 0 if none did. The fill goes unasked
//! to the one known session with that mark. If several have it, as all do for a packet of formats 1 to 3, it waits for the
//! first of them to name the order's ClOrdID.

use qm_account::{User, label};
use qm_api::Ticket;
use qm_store::StoreError;

use super::tables::{BOOKERS, PutOff, TRADERS};
use super::turn::Turn;

/// Whether a found fill is this trading session's, which it then is for good. It `is_named` by a ClOrdID of the session's.
pub fn claim(turn: &mut Turn, found: &Ticket, is_named: bool) -> Result<bool, StoreError> {
    let (store, name) = (&turn.line.store, turn.session.name());
    let (own, mark) = (PutOff::key(name), label::session_of(turn.line, found.number)?);
    let may_have_sent = |key| mark.is_none_or(|mark| mark == label::mark_of(key));
    if let Some(booker) = BOOKERS.get(store, "", found.slot)? {
        return Ok(booker == name);
    } else if !may_have_sent(own) {
        return Ok(false);
    }
    for user in turn.users.list().into_iter().map(|grant| grant.name).chain([User::owner().name]) {
        let sessions = TRADERS.range(store, &user, 0..=u64::MAX, usize::MAX)?;
        if !is_named && sessions.iter().any(|&(key, ())| key != own && may_have_sent(key)) {
            return Ok(false);
        }
    }
    turn.changes.push(BOOKERS.put("", found.slot, &name.to_owned()));
    Ok(true)
}
