//! This node's part in making an epoch's keys: posting its epoch key, dealing in its turn, and checking what it is
//! dealt.

use qm_ledger::EpochRecord;
use qm_mpc::{Dealing, ExchangeSecret, NodeKeys, PairSet};
use qm_primitives::NodeId;
use qm_protocol::{Says, Secrets};

use super::epoch_key::KeyFile;
use crate::context::Context;

/// Why a node does not have an epoch's keys.
#[derive(Debug, thiserror::Error)]
pub enum NoKeys {
    #[error("the keys are not made yet")]
    Unmade,
    #[error("its epoch key file is lost or damaged")]
    EpochKeyLost,
    #[error("it was dealt a false key while it was away")]
    FalseDealing,
}

/// Whether the ledger would take an epoch key from this seat.
pub(super) fn takes_key(record: &EpochRecord, seat: NodeId) -> bool {
    record.ceremony.pairs.is_empty() && !record.ceremony.posted.contains(seat)
}

/// What this seat's parts are encrypted to. A node that posted no key in time is dealt to under its operator's.
fn secret_for<'a>(
    record: &EpochRecord,
    seat: NodeId,
    secrets: &'a Secrets,
    on_file: Option<&'a ExchangeSecret>,
) -> Option<&'a ExchangeSecret> {
    let mut held = on_file.into_iter().chain([&secrets.exchange]);
    held.find(|secret| secret.public() == record.ceremony.exchange[seat.index()])
}

pub(super) fn take_part(cx: &mut Context, record: &EpochRecord, on_file: Option<&ExchangeSecret>) {
    let (own, seat, epoch, ceremony) = (cx.own, cx.seat, record.epoch, &record.ceremony);
    if epoch != cx.ledger.latest_epoch().epoch {
        return;
    }
    if let Some(secret) = on_file.filter(|_| takes_key(record, seat)) {
        cx.say(epoch, Says::EpochKey(secret.public()));
    }
    // A node that has lost the key which it posted can check nothing, but it need not hold up the others in its turn.
    let secret = secret_for(record, seat, &own.secrets, on_file);
    for pair in PairSet::held_by(seat).iter() {
        let Some(place) = ceremony.place(cx.ledger.scope(epoch), pair) else { continue };
        let turn = &ceremony.pairs[pair.index()];
        let says = match &turn.dealing {
            None if turn.dealer == seat => {
                Dealing::new(&place, &ceremony.exchange, &own.random(&"dealing")).ok().map(|it| Says::Deal(pair, it))
            }
            Some(dealing) if !turn.accepted.contains(seat) => match secret.map(|it| dealing.open(&place, seat, it)) {
                Some(Ok(Ok(_))) => Some(Says::Accept(pair, dealing.key)),
                Some(Ok(Err(complaint))) => Some(Says::Complain(pair, complaint)),
                // The ledger takes no dealing that fails its public checks.
                Some(Err(_)) | None => None,
            },
            _ => None,
        };
        says.into_iter().for_each(|says| cx.say(epoch, says));
    }
}

/// The complaint that this seat would have made, had it not been away.
pub(super) fn late_complaint(cx: &Context, record: &EpochRecord, on_file: Option<&ExchangeSecret>) -> Option<Says> {
    let secret = secret_for(record, cx.seat, &cx.own.secrets, on_file)?;
    PairSet::held_by(cx.seat).iter().find_map(|pair| {
        let place = record.ceremony.place(cx.ledger.scope(record.epoch), pair)?;
        let dealing = record.ceremony.pairs[pair.index()].dealing.as_ref()?;
        Some(Says::Complain(pair, dealing.open(&place, cx.seat, secret).ok()?.err()?))
    })
}

/// Decrypts a seat's 15 secrets from the dealings on the ledger, or from its file if they were handed back to it.
pub(crate) fn open_dealings(
    record: &EpochRecord,
    seat: NodeId,
    secrets: &Secrets,
    on_file: Option<&KeyFile>,
) -> Result<NodeKeys, NoKeys> {
    let public = record.keys.clone().ok_or(NoKeys::Unmade)?;
    if let Some(KeyFile { secret, handover: Some(handover) }) = on_file {
        let opened = handover.open(&public, seat, secret);
        return NodeKeys::new(seat, public, opened).map_err(|_| NoKeys::EpochKeyLost);
    }
    let secret = secret_for(record, seat, secrets, on_file.map(|file| &file.secret)).ok_or(NoKeys::EpochKeyLost)?;
    let opened = PairSet::held_by(seat).iter().filter_map(|pair| {
        let place = record.ceremony.place(public.scope, pair)?;
        let dealing = record.ceremony.pairs[pair.index()].dealing.as_ref()?;
        Some((pair, dealing.open(&place, seat, secret).ok()?.ok()?))
    });
    NodeKeys::new(seat, public.clone(), opened).map_err(|_| NoKeys::FalseDealing)
}
