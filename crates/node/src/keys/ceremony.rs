//! This node's part in making an epoch's keys: posting its epoch key, dealing in its turn, and checking what it is
//! dealt.

use qm_ledger::EpochRecord;
use qm_mpc::{Dealing, PairSet};
use qm_primitives::NodeId;
use qm_protocol::Says;

use super::epoch_key::KeyFile;
use crate::context::Context;

/// Whether the ledger would take an epoch key from this seat.
pub(super) fn takes_key(record: &EpochRecord, seat: NodeId) -> bool {
    record.keys.is_none() && !record.ceremony.posted().contains(seat)
}

pub(super) fn take_part(cx: &mut Context, record: &EpochRecord, file: &KeyFile) {
    let (seat, epoch, ceremony) = (cx.seat, record.epoch, &record.ceremony);
    if takes_key(record, seat) {
        cx.say(epoch, Says::EpochKey(file.secret.public()));
    }
    if ceremony.exchange[seat.index()] != Some(file.secret.public()) {
        return;
    }
    for pair in PairSet::held_by(seat).iter() {
        let Some(place) = ceremony.place(cx.ledger.scope(epoch), pair) else { continue };
        let turn = &ceremony.pairs[pair.index()];
        let says = match &turn.dealing {
            None if turn.dealer == seat => {
                Dealing::new(&place, &record.recipients(), &file.dealing_seed).ok().map(|it| Says::Deal(pair, it))
            }
            Some(dealing) if !turn.accepted.contains(seat) => match dealing.open(&place, seat, &file.secret) {
                Ok(Ok(_)) => Some(Says::Accept(pair, dealing.digest())),
                Ok(Err(complaint)) => Some(Says::Complain(pair, complaint)),
                // It has no part for this node, which will ask the other holders for the key.
                Err(_) => None,
            },
            _ => None,
        };
        says.into_iter().for_each(|says| cx.say(epoch, says));
    }
}
