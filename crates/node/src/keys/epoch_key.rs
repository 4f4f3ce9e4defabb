//! The one secret that a node keeps on disk for each epoch.
//!
//! Dealings stay on the ledger for ever, so the key that they are encrypted to must follow from nothing that outlasts
//! the epoch: neither the operator's own key, nor anything in the process. It is drawn fresh, and erased with its epoch.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use qm_ledger::EpochRecord;
use qm_mpc::{ExchangeSecret, Handover, NodeKeys, Pair, PairSecret, PairSet};
use qm_primitives::{Digest, NodeId, encode};
use qm_protocol::{Disk, Epoch};
use zeroize::Zeroizing;

use crate::KEYS_PREFIX;

/// An epoch's file: a seed, and then perhaps a handover.
pub(super) struct KeyFile {
    pub secret: ExchangeSecret,
    /// What the node's own dealings are drawn from, so that they are erased with the file.
    pub dealing_seed: Zeroizing<[u8; 32]>,
    /// If the dealings did not give the node all its 15 secrets: those, encrypted to this file's key.
    handover: Option<Handover>,
}

fn file_name(epoch: Epoch) -> String {
    format!("{KEYS_PREFIX}{}", epoch.0)
}

impl KeyFile {
    /// It is boxed, so that moving it leaves no copy behind.
    fn new(seed: &[u8; 32], handover: Option<Handover>) -> Box<Self> {
        let dealing_seed = Digest::of("quillmark dealing seed", seed).0.into();
        Box::new(Self { secret: ExchangeSecret::from_seed(seed), dealing_seed, handover })
    }

    /// The file, if there is one.
    pub fn read(disk: &dyn Disk, epoch: Epoch) -> io::Result<Option<Box<Self>>> {
        let bytes = disk.read(&file_name(epoch))?.map(Zeroizing::new);
        let parts = bytes.as_ref().and_then(|bytes| bytes.split_first_chunk());
        Ok(parts.map(|(seed, rest)| Self::new(seed, borsh::from_slice(rest).ok())))
    }

    /// The key is on disk before anybody hears of it.
    pub fn create(disk: &dyn Disk, epoch: Epoch, seed: &[u8; 32]) -> io::Result<Box<Self>> {
        disk.write(&file_name(epoch), seed).map(|()| Self::new(seed, None))
    }

    /// Keeps keys that other nodes have handed over.
    pub fn keep(disk: &dyn Disk, keys: &NodeKeys, seed: &[u8; 32]) -> io::Result<()> {
        let handover = Handover::new(keys, keys.node(), &ExchangeSecret::from_seed(seed).public(), seed);
        let handover = encode(&handover.map_err(io::Error::other)?);
        disk.replace_secret(
            &file_name(Epoch(keys.public().scope.epoch)),
            &Zeroizing::new([&seed[..], &handover].concat()),
        )
    }

    /// As many of a seat's 15 secrets as the file holds, or opens from the dealings on the ledger.
    pub fn secrets(&self, record: &EpochRecord, seat: NodeId) -> BTreeMap<Pair, PairSecret> {
        let Some(public) = &record.keys else { return BTreeMap::new() };
        if let Some(handover) = &self.handover {
            return handover.open(public, seat, &self.secret).into_iter().collect();
        }
        let open = |pair: Pair| {
            let place = record.ceremony.place(public.scope, pair)?;
            let dealing = record.ceremony.pairs[pair.index()].dealing.as_ref()?;
            Some((pair, dealing.open(&place, seat, &self.secret).ok()?.ok()?))
        };
        PairSet::held_by(seat).iter().filter_map(open).collect()
    }
}

/// Erases the files of the epochs before `latest` that are not `in_use`.
pub(super) fn erase(disk: &dyn Disk, in_use: &BTreeSet<Epoch>, latest: Epoch) -> io::Result<()> {
    let is_over = |epoch| epoch < latest && !in_use.contains(&epoch);
    let names = disk.list(KEYS_PREFIX)?;
    let mut over = names.iter().filter(|name| name[KEYS_PREFIX.len()..].parse().map(Epoch).is_ok_and(is_over));
    over.try_for_each(|it| disk.erase(it))?;
    super::remove_agreed(disk, is_over)
}
