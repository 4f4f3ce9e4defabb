//! The spare key, under which the others leave this node the keys of an epoch that it misses.
//!
//! What is left stays on the ledger for ever. So the key follows from a file *and* the operator's own key, and a copy of
//! either alone opens nothing. A new one is drawn at each start and for each epoch, and the old file is erased as soon as
//! the keys that it opens are filed as any others are.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use qm_ledger::{EpochRecord, LeftKeys};
use qm_mpc::{ExchangeSecret, Handover, NodeKeys, Point};
use qm_primitives::{Digest, NodeId};
use qm_protocol::{Disk, Epoch, Says, Secrets, Urgency};
use zeroize::Zeroizing;

use crate::chore::Later;
use crate::context::Context;

pub(crate) const PREFIX: &str = "spare-";

fn file_name(key: &Point) -> String {
    format!("{PREFIX}{}", hex::encode(key.0))
}

fn secret(operator: &Secrets, seed: &[u8]) -> Box<ExchangeSecret> {
    let seed = Zeroizing::new(Digest::of("quillmark spare key", &(operator.seed(), seed)).0);
    Box::new(ExchangeSecret::from_seed(&seed))
}

/// The secret that opens what has been left, if the disk has its file.
pub(super) fn read(disk: &dyn Disk, operator: &Secrets, left: &Point) -> io::Result<Option<Box<ExchangeSecret>>> {
    Ok(disk.read(&file_name(left))?.map(Zeroizing::new).map(|seed| secret(operator, &seed)))
}

/// This node's latest spare key.
#[derive(Default)]
pub(super) struct Spare {
    /// With the epoch that it was drawn in.
    drawn: Option<(Epoch, Later<OnDisk>)>,
    /// The earlier files that have been erased since.
    erased: BTreeSet<String>,
    /// While it stands by: the files that the last erasure left.
    needed: Option<Vec<String>>,
}

struct OnDisk {
    key: Point,
    /// The files that were there before it.
    earlier: Vec<String>,
}

impl Spare {
    /// Draws a key when that is due, and posts it once it is on disk.
    pub fn renew(&mut self, cx: &mut Context) {
        let latest = cx.ledger.latest_epoch();
        if cx.serves(latest) && self.drawn.as_ref().is_none_or(|(epoch, _)| *epoch < latest.epoch) {
            let (own, seed) = (cx.own.clone(), cx.random());
            let create = move || {
                let (key, mut earlier) = (secret(&own.secrets, &**seed).public(), own.disk.list(PREFIX)?);
                earlier.retain(|name| *name != file_name(&key));
                own.disk.write(&file_name(&key), &**seed).map(|()| OnDisk { key, earlier })
            };
            *self = Self { drawn: Some((latest.epoch, cx.disk_chore(Urgency::Now, create))), ..Self::default() };
        }
        let (number, posted) = posted(cx);
        if let Some(&OnDisk { key, .. }) = self.on_disk().filter(|it| it.key != posted && cx.serves(latest)) {
            cx.say(latest.epoch, Says::SpareKey(number + 1, key));
        }
    }

    /// Erases the earlier ones once the ledger has the latest, but for those that open keys which are `unfiled`.
    pub fn erase_earlier<'a>(&mut self, cx: &mut Context, unfiled: impl Iterator<Item = &'a LeftKeys>) {
        let Some(OnDisk { earlier, .. }) = self.on_disk().filter(|it| it.key == posted(cx).1) else { return };
        let needed = Vec::from_iter(unfiled.map(|left| file_name(&left.spare)));
        let due =
            Vec::from_iter(earlier.iter().filter(|it| !self.erased.contains(*it) && !needed.contains(it)).cloned());
        if !due.is_empty() {
            self.erased.extend(due.clone());
            let disk = cx.own.disk.clone();
            cx.disk_chore(Urgency::Background, move || due.iter().try_for_each(|name| disk.erase(name)));
        }
    }

    /// Erases all that the ledger neither has as the latest, nor has left keys under. It must be an up-to-date one.
    pub fn erase_unneeded(&mut self, cx: &mut Context) {
        let left = cx.ledger.epochs_in_use().filter_map(|record| cx.ledger.left_keys(record.epoch, cx.seat));
        let needed = Vec::from_iter(left.map(|left| left.spare).chain([posted(cx).1]).map(|key| file_name(&key)));
        if self.needed.replace(needed.clone()) != self.needed {
            let disk = cx.own.disk.clone();
            let files = disk.list(PREFIX);
            cx.disk_chore(Urgency::Background, move || {
                files?.iter().filter(|name| !needed.contains(name)).try_for_each(|name| disk.erase(name))
            });
        }
    }

    fn on_disk(&self) -> Option<&OnDisk> {
        self.drawn.as_ref()?.1.get()
    }
}

fn posted(cx: &Context) -> (u64, Point) {
    cx.ledger.spare_key(&cx.own.secrets.identity.public()).unwrap_or_default()
}

/// What this node is leaving for the seats that missed the making of one epoch's keys.
#[derive(Default)]
pub(super) struct Leaving(BTreeMap<NodeId, Handover>);

impl Leaving {
    /// Says whether the ledger has them all.
    pub fn pass(&mut self, cx: &mut Context, record: &EpochRecord, keys: &NodeKeys) -> bool {
        let (ledger, giver, mut is_done) = (cx.ledger, cx.seat, true);
        for seat in NodeId::all().filter(|&seat| ledger.owes_keys(record, giver, seat)) {
            let Some(left) = ledger.left_keys(record.epoch, seat) else { continue };
            let make =
                || Handover::new(keys, seat, &left.spare, &cx.random()).expect("the ledger takes only usable keys");
            let handover = self.0.entry(seat).or_insert_with(make).clone();
            cx.say(record.epoch, Says::Leave(seat, handover));
            is_done = false;
        }
        is_done
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_spare_key_follows_neither_from_its_file_alone_nor_from_the_operators_key_alone() {
        let spare = |operator, file| secret(&Secrets::from_seed(&[operator; 32]), &[file; 32]).public();
        assert!(spare(1, 1) == spare(1, 1) && spare(1, 1) != spare(2, 1) && spare(1, 1) != spare(1, 2));
    }
}
