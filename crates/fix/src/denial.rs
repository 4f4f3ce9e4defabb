//! The answers for a ClOrdID that the records lack, and under which no order is taken.

use qm_api::{Code, OrderRequest, Problem};
use qm_desk::Blotter;
use qm_desk::retired::{self, Retirement};
use qm_desk::unlisted::{self, REJECTIONS, Rejection};
use qm_market::Slot;

use super::amend;
use super::reports::{self, Refusal};
use super::tables::{PUT_OFF, PutOff};
use super::tag;
use super::turn::Turn;
use super::wire::Message;

/// A request for a status waits only while its session has fewer ids waiting.
const MAX_PUT_OFF: usize = 1024;

/// What is said of an id that the records lack.
pub enum Denial {
    Final(Message),
    /// The desk cannot tell yet.
    Pending(Message),
    /// It is rejected, and a snapshot or a standby would take it until the ledger has that.
    Unsealed(Message),
}

pub fn refuse(turn: &mut Turn, row: PutOff) -> Result<(), Problem> {
    let is_status = reports::is_about_status(&row.rejection);
    let row = PutOff { slot: Slot(turn.line.first_open(turn.now).0.saturating_sub(1)), ..row };
    let answer = match deny(turn, &row)? {
        Denial::Final(answer) => amend::in_kind(turn, answer)?,
        // The rejection follows with the next seal, so an order needs no other answer.
        Denial::Unsealed(_) if !is_status && turn.line.expects_a_seal() => {
            let row = PutOff { is_unanswered: true, ..row };
            turn.changes.push(PUT_OFF.put(turn.session.name(), PutOff::key(&row.id), &row));
            return Ok(());
        }
        // A request for the status does not take the place of an order.
        Denial::Pending(answer) | Denial::Unsealed(answer) if is_status && turn.is_waiting(&row.id)? => answer,
        Denial::Pending(answer) | Denial::Unsealed(answer)
            if is_status && PUT_OFF.has_at_least(&turn.line.store, turn.session.name(), MAX_PUT_OFF)? =>
        {
            let doubt = answer.get(tag::TEXT).unwrap_or_default();
            let text = format!("{doubt}. {MAX_PUT_OFF} ids are waiting, so no answer will follow by itself");
            answer.set(tag::TEXT, text)
        }
        Denial::Pending(answer) | Denial::Unsealed(answer) => {
            turn.changes.push(PUT_OFF.put(turn.session.name(), PutOff::key(&row.id), &row));
            answer
        }
    };
    turn.send(answer);
    Ok(())
}

/// The answer for an id that the records lack. It is the `rejection` only if no such order can have traded, and that of
/// an order is then the ending of its id.
pub fn deny(
    turn: &mut Turn,
    &PutOff { ref id, terms, ref rejection, may_have_ended, .. }: &PutOff,
) -> Result<Denial, Problem> {
    if OrderRequest::check_id(id).is_err() {
        return Ok(Denial::Final(rejection.clone()));
    }
    let is_order = !reports::is_about_status(rejection);
    let size = terms.map(|order| turn.line.listing.units(order.asset).size(order.size.0));
    let end = |ending: &Rejection| {
        let answer = reports::final_rejection(rejection.clone(), ending);
        Ok(Denial::Final(if may_have_ended { reports::restate(answer) } else { answer }))
    };
    // Until a rejection is final, a standby can fill its id.
    let kept = REJECTIONS.get(&turn.line.store, id, 0)?;
    if let Some(ending) = kept.as_ref().filter(|ending| ending.retired == 0) {
        return end(ending);
    }
    let suspects = unlisted::suspects(turn.line, id, terms)?;
    // Whoever resumes a daemon vouches for the ids that are sent afresh. An engine resends old ones by itself.
    let reason = rejection.number(tag::ORD_REJ_REASON).map_or(Refusal::Other as u8, |reason| reason as u8);
    let is_fresh = is_order && reason != Refusal::Stale as u8;
    let problem = match Blotter::look_for(turn.line, id, terms, is_fresh || kept.is_some()) {
        Err(problem) if problem.code == Code::Stopped => return Err(problem),
        Err(problem) if problem.code == Code::NotReady || suspects.may_have_filled() => problem,
        _ if is_order || kept.is_some() || suspects.retired == Some(Retirement::Cancelled) => {
            let was_canceled = match suspects.tickets.last() {
                Some(found) => terms.is_some() && reports::is_canceled(found),
                None => suspects.retired == Some(Retirement::Cancelled),
            };
            let advice = match suspects.check() {
                Err(found) if was_canceled => found.message,
                _ => rejection.get(tag::TEXT).unwrap_or_default().to_owned(),
            };
            let is_new = kept.is_none();
            let mut ending = match kept {
                Some(kept) if was_canceled => Rejection { advice, was_canceled, ..kept },
                Some(kept) => kept,
                None => {
                    let retired =
                        (!suspects.did_not_trade()).then(|| retired::retire(turn.line, id, Retirement::Rejected));
                    Rejection { reason, advice, was_canceled, retired: retired.unwrap_or(0) }
                }
            };
            if let Err(unsealed) = ending.check_sealed(turn.line) {
                turn.changes.extend(is_new.then(|| REJECTIONS.put(id, 0, &ending)));
                return Ok(Denial::Unsealed(reports::doubt(rejection, size, &unsealed)));
            }
            ending.retired = 0;
            turn.changes.push(REJECTIONS.put(id, 0, &ending));
            return end(&ending);
        }
        _ => return Ok(Denial::Final(rejection.clone())),
    };
    // A fill with other terms is most likely another id's, and may be older than the ExecIDs that the client keeps.
    if !suspects.have_other_terms {
        suspects.tickets.iter().try_for_each(|ticket| turn.tell_find(ticket, true))?;
    }
    let doubt = reports::doubt(rejection, size, &problem);
    let may_find_more = turn.line.may_lack_an_order(OrderRequest::earliest_slot(id), &turn.line.mark.gaps);
    Ok(if problem.code == Code::NotReady || may_find_more { Denial::Pending(doubt) } else { Denial::Final(doubt) })
}
