//! What a daemon makes of the venue's [`Standing`]: notices for its owner, and where to find the relays at its next start.

use std::io;
use std::path::Path;

use qm_api::{Listing, Problem};
use qm_market::{Account, Slot};
use qm_primitives::{Digest, encode};
use qm_protocol::{NewRelays, Standing};

use crate::{Keeper, Office};

/// The relays that have replaced those of a genesis file. A daemon keeps it beside its records.
pub const RELAYS_FILE: &str = "relays";
/// A slot before which all are known to be an earlier key's. It lies there too.
pub const EARLIER_KEY_FILE: &str = "earlier-key";

const FROZEN: &str = "this account is frozen, and misses every slot";
const REKEYED: &str = "this account has gone to a new key, and misses every slot until that can trade";

/// What keeps an account out of the slots.
#[derive(Default)]
pub struct Bar {
    /// As the venue last stated it.
    pub stated: Option<&'static str>,
    notice_ends: Option<Slot>,
}

impl Bar {
    pub fn of(standing: &Standing, account: Account) -> Self {
        let lists = [(&standing.frozen, FROZEN), (&standing.rekeyed, REKEYED)];
        Self {
            stated: lists.into_iter().find(|(accounts, _)| accounts.contains(&account)).map(|(_, why)| why),
            notice_ends: standing.notices.iter().find(|(noticed, _)| *noticed == account).map(|&(_, ends)| ends),
        }
    }

    /// Why a result lacks the account's packet, if this explains it. A notice runs out as the slot before its end is sealed,
    /// and the venue states that only some slots later.
    pub fn why_missed(&self, slot: Slot) -> Option<&'static str> {
        self.stated.or(self.notice_ends.is_some_and(|ends| ends <= slot.next()).then_some(REKEYED))
    }

    /// For the status.
    pub fn new_key(&self) -> Option<String> {
        let advice = "If you did not ask for that, run `quillmark veto FOLDER` now";
        self.notice_ends.map(|ends| format!("at slot {ends} this account goes to a new key. {advice}"))
    }
}

impl<K: Keeper> Office<K> {
    /// Has the client call the relays that the certified ledger names, for a daemon that can reach none to hear that from.
    pub async fn follow_relays(&self, relays: NewRelays) -> Result<(), Problem> {
        self.call(|_, line| {
            line.prompt_commands.push(qm_client::Command::Relays(relays.into()));
            Ok(())
        })
        .await
    }
}

/// A file that is missing, damaged or another venue's names none.
pub fn read_relays(file: &Path, venue: Digest) -> NewRelays {
    let bytes = std::fs::read(file).unwrap_or_default();
    let Ok((_, relays)) = <(Digest, NewRelays) as borsh::BorshDeserialize>::deserialize(&mut &bytes[..]) else {
        return NewRelays::default();
    };
    // Formats 1 and 2 wrote no checksum.
    let is_sound = bytes == relays_bytes(venue, &relays) || bytes == encode(&(venue, &relays));
    if is_sound { relays } else { NewRelays::default() }
}

fn relays_bytes(venue: Digest, relays: &NewRelays) -> Vec<u8> {
    encode(&(venue, relays, blake3::keyed_hash(&venue.0, &encode(relays)).as_bytes()))
}

/// Writes such a file.
pub fn write_relays(file: &Path, venue: Digest, relays: &NewRelays) -> io::Result<()> {
    qm_net::write_atomically(file, &[&relays_bytes(venue, relays)])
}

/// A file that is missing, damaged or another venue's names none, and the archives are asked.
pub(crate) fn read_earlier_key(file: &Path, venue: Digest) -> Option<Slot> {
    let bytes = std::fs::read(file).ok()?;
    let slot = Slot(u64::from_le_bytes(*bytes.first_chunk()?));
    (bytes == earlier_key_bytes(venue, slot)).then_some(slot)
}

/// Writes such a file.
pub fn write_earlier_key(file: &Path, venue: Digest, until: Slot) -> io::Result<()> {
    qm_net::write_privately(file, &[&earlier_key_bytes(venue, until)])
}

fn earlier_key_bytes(venue: Digest, Slot(until): Slot) -> Vec<u8> {
    encode(&(until, blake3::keyed_hash(&venue.0, &until.to_le_bytes()).as_bytes()))
}

/// Why this account's orders or quotes may not trade.
pub(crate) fn restrictions(standing: &Standing, bar: &Bar, listing: &Listing) -> Vec<String> {
    let halted = standing.halted.iter().map(|&asset| format!("{} is halted", listing.symbol(asset)));
    let delisted = standing.catalog.delisted.iter();
    let delisted = delisted.map(|(&asset, from)| format!("{} is delisted from slot {from}", listing.symbol(asset)));
    bar.stated.map(str::to_owned).into_iter().chain(halted).chain(delisted).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_damaged_file_of_relays_names_none() {
        let (folder, venue) = (tempfile::tempdir().unwrap(), Digest([7; 32]));
        let (file, relays) = (folder.path().join(RELAYS_FILE), NewRelays { edition: 3, ..Default::default() });
        let read = |bytes: &[u8]| std::fs::write(&file, bytes).map(|()| read_relays(&file, venue)).unwrap();
        let sound = relays_bytes(venue, &relays);
        assert!(read(&sound) == relays && read(&encode(&(venue, &relays))) == relays);
        for at in 0..sound.len() {
            let mut damaged = sound.clone();
            damaged[at] ^= 4;
            assert_eq!(read(&damaged), NewRelays::default());
        }
    }
}
