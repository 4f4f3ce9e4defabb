//! The one secret that a node keeps on disk for each epoch.
//!
//! Dealings stay on the ledger for ever, so the key that they are encrypted to must not follow from the identity key:
//! whoever stole that later could read every old order. It is random, and is erased with its epoch.

use std::io;

use qm_ledger::EpochRecord;
use qm_mpc::{ExchangeSecret, Handover, NodeKeys};
use qm_primitives::{NodeId, encode};
use qm_protocol::{Disk, Epoch};
use zeroize::Zeroizing;

use crate::KEYS_PREFIX;
use crate::context::Own;

/// An epoch's file: a seed, and then perhaps a handover.
pub(crate) struct KeyFile {
    pub secret: ExchangeSecret,
    /// If the first file was lost: the node's 15 secrets, encrypted to this one's.
    pub handover: Option<Handover>,
}

fn file_name(epoch: Epoch) -> String {
    format!("{KEYS_PREFIX}{}", epoch.0)
}

/// The file, if there is one.
pub(crate) fn read_epoch_key(disk: &dyn Disk, epoch: Epoch) -> io::Result<Option<KeyFile>> {
    let bytes = disk.read(&file_name(epoch))?.map(Zeroizing::new);
    let parts = bytes.as_ref().and_then(|bytes| bytes.split_first_chunk());
    Ok(parts.map(|(seed, rest)| KeyFile {
        secret: ExchangeSecret::from_seed(seed),
        handover: borsh::from_slice(rest).ok(),
    }))
}

/// Makes the key if the ledger still takes one. It is on disk before anybody hears of it.
pub(super) fn read_or_make(own: &Own, seat: NodeId, record: &EpochRecord) -> io::Result<Option<KeyFile>> {
    let on_file = read_epoch_key(&*own.disk, record.epoch)?;
    if on_file.is_some() || !super::ceremony::takes_key(record, seat) {
        return Ok(on_file);
    }
    let seed = own.random(&("epoch key", record.epoch));
    own.disk.write(&file_name(record.epoch), &*seed)?;
    Ok(Some(KeyFile { secret: ExchangeSecret::from_seed(&seed), handover: None }))
}

/// Keeps the keys that other nodes have handed back.
pub(super) fn file_keys(own: &Own, epoch: Epoch, keys: &NodeKeys) -> io::Result<()> {
    let seed = own.random(&("filed keys", epoch));
    let handover = Handover::new(keys, keys.node(), &ExchangeSecret::from_seed(&seed).public(), &seed);
    let handover = encode(&handover.map_err(io::Error::other)?);
    own.disk.write(&file_name(epoch), &Zeroizing::new([&seed[..], &handover].concat()))
}

pub(super) fn erase_before(disk: &dyn Disk, oldest: Epoch) -> io::Result<()> {
    let is_old = |name: &&String| name[KEYS_PREFIX.len()..].parse().is_ok_and(|epoch| Epoch(epoch) < oldest);
    disk.list(KEYS_PREFIX)?.iter().filter(is_old).try_for_each(|name| disk.remove(name))
}
