//! Which account a daemon's key is for.

use std::sync::Arc;

use anyhow::{Context, Result};
use qm_account::standing::{EARLIER_KEY_FILE, RELAYS_FILE, write_earlier_key, write_relays};
use qm_home::folder::Folder;
use qm_home::reader::Reader;
use qm_ledger::Ledger;
use qm_market::{Account, Slot};
use qm_net::{FolderDisk, make_private_folder};
use qm_primitives::{Digest, VerifyingKey, encode};
use qm_protocol::{Disk, Epoch, Venue};
use tracing::info;

/// In `data/`: the venue's id, the key, and what was found for them. If it is damaged, the ledger is asked again.
const ACCOUNT: &str = "account";

type Found = (Account, Option<(Epoch, Slot)>);

/// The account, and its [tenure](qm_client::Config::tenure) if it had another key before. Such a key waits here until
/// it can trade. The ledger is asked only once, so that a later start needs no validator.
pub async fn find(folder: &Folder, venue: &Arc<Venue>, key: VerifyingKey) -> Result<Found> {
    let owner = (venue.id, key);
    let founding = venue.genesis.accounts().find(|(_, (keys, _))| keys.identity == key).map(|(account, _)| account);
    if let Some(found) = founding.map(|account| (account, None)).or_else(|| kept(folder, owner)) {
        return Ok(found);
    }
    let mut reader = Reader::connect(venue, folder.config()?.via).await?;
    if let Err(why) = wait_is_over(&reader.ledger, &key) {
        info!("{why}");
        reader.until(|ledger| wait_is_over(ledger, &key)).await?;
    }
    let ledger = &reader.ledger;
    let (account, epochs) = ledger
        .tenure(&key)
        .filter(|_| reader.account_of(&key).is_some())
        .context("the venue has no account with this folder's key: have the custodian admit its public.json")?;
    // If that epoch was overtaken, or is forgotten, a later one's first slot serves. The daemon asks its archives for the rest.
    let first = ledger.epochs().iter().filter(|it| it.epoch >= epochs.start).find_map(|it| it.first_slot());
    let tenure = first.filter(|_| epochs.start > venue.first_epoch()).map(|first| (epochs.start, first));
    make_private_folder(&folder.data())?;
    write_relays(&folder.data().join(RELAYS_FILE), venue.id, &ledger.posts().relays)?;
    if let Some((_, first)) = tenure.filter(|&(epoch, _)| ledger.epoch(epoch).is_some()) {
        write_earlier_key(&folder.data().join(EARLIER_KEY_FILE), venue.id, first)?;
    }
    keep(folder, owner, (account, tenure))
}

fn keep(folder: &Folder, owner: (Digest, VerifyingKey), found: Found) -> Result<Found> {
    FolderDisk::inspect(&folder.data())?.write(ACCOUNT, &encode(&(owner, found)))?;
    Ok(found)
}

fn kept(folder: &Folder, owner: (Digest, VerifyingKey)) -> Option<Found> {
    let bytes = FolderDisk::inspect(&folder.data()).and_then(|disk| disk.read(ACCOUNT)).ok()??;
    let (of, kept): ((Digest, VerifyingKey), Found) = borsh::from_slice(&bytes).ok()?;
    (of == owner).then_some(kept)
}

fn wait_is_over(ledger: &Ledger, key: &VerifyingKey) -> Result<(), String> {
    let (measures, serving) = (ledger.measures(), ledger.epoch_of(ledger.next_verdict()).epoch);
    if let Some((account, (ends, _))) = measures.notices.iter().find(|(_, (_, new))| new.keys.identity == *key) {
        return Err(format!("waiting for {account}'s notice of this key to end, at slot {ends}"));
    }
    match measures.rekeyed.iter().find(|((_, from), new)| new.keys.identity == *key && serving < *from) {
        Some(((account, from), _)) => Err(format!("waiting for epoch {}, in which {account} has this key", from.0)),
        None => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_damaged_note_gives_no_other_account_or_tenure() {
        let place = tempfile::tempdir().unwrap();
        let folder = Folder(place.path().into());
        let owner = (Digest::default(), qm_primitives::SigningKey::from_seed(&[1; 32]).public());
        make_private_folder(&folder.data()).unwrap();
        let found =
            keep(&folder, owner, (Account::Trader(qm_market::TraderId(3)), Some((Epoch(2), Slot(40))))).unwrap();
        assert_eq!(kept(&folder, owner), Some(found));
        let whole = std::fs::read(folder.data().join(ACCOUNT)).unwrap();
        for at in 0..whole.len() {
            let mut bytes = whole.clone();
            bytes[at] ^= 1;
            std::fs::write(folder.data().join(ACCOUNT), bytes).unwrap();
            assert_eq!(kept(&folder, owner), None);
        }
    }
}
