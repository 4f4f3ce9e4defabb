//! The key that an epoch's dealings are encrypted to.
//!
//! Dealings stay on the ledger for ever, so this key must not follow from the identity key: whoever stole that later
//! could read every old order. It is random, is kept beside the identity key, and is erased with its epoch.

use std::io;

use qm_ledger::EpochRecord;
use qm_mpc::ExchangeSecret;
use qm_primitives::NodeId;
use qm_protocol::{Disk, Epoch};
use zeroize::Zeroizing;

use crate::IDENTITY_PREFIX;
use crate::context::Own;

fn prefix() -> String {
    format!("{IDENTITY_PREFIX}epoch-")
}

fn file_name(epoch: Epoch) -> String {
    format!("{}{}", prefix(), epoch.0)
}

/// The key on file, if there is one.
pub(crate) fn read_epoch_key(disk: &dyn Disk, epoch: Epoch) -> io::Result<Option<ExchangeSecret>> {
    let seed = disk.read(&file_name(epoch))?.map(Zeroizing::new);
    Ok(seed.and_then(|seed| seed.as_slice().try_into().ok().map(ExchangeSecret::from_seed)))
}

/// Makes the key if the ledger still takes one. It is on disk before anybody hears of it.
pub(super) fn read_or_make(own: &Own, seat: NodeId, record: &EpochRecord) -> io::Result<Option<ExchangeSecret>> {
    let on_file = read_epoch_key(&*own.disk, record.epoch)?;
    if on_file.is_some() || !super::ceremony::takes_key(record, seat) {
        return Ok(on_file);
    }
    let seed = own.random(&("epoch key", record.epoch));
    own.disk.write(&file_name(record.epoch), &*seed)?;
    Ok(Some(ExchangeSecret::from_seed(&seed)))
}

pub(super) fn erase_before(disk: &dyn Disk, oldest: Epoch) -> io::Result<()> {
    let prefix = prefix();
    let is_old = |name: &&String| name[prefix.len()..].parse().is_ok_and(|epoch| Epoch(epoch) < oldest);
    disk.list(&prefix)?.iter().filter(is_old).try_for_each(|name| disk.remove(name))
}
