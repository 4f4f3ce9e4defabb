//! The keys that a node has agreed with parties, in a form for its disk.
//!
//! They are encrypted under all 15 of its secrets. Whoever has those could agree the keys again, so a copy gives nothing
//! away, and is worth nothing once its epoch's secrets are erased. Each party's entry stands alone, and is bound to its
//! exchange key: one that is damaged, or is of another history, is only work to be done again.

use blake3::Hasher;
use qm_primitives::Digest;
use zeroize::Zeroizing;

use super::accounts::Held;
use super::{NodeKeys, Point};
use crate::random::PartyKey;

const KEYS_BYTES: usize = 15 * 32;
const PARTY_BYTES: usize = size_of::<u32>();
/// The party's number, its keys, and their tag.
const ENTRY_BYTES: usize = PARTY_BYTES + KEYS_BYTES + blake3::OUT_LEN;

type Entry = [u8; ENTRY_BYTES];

pub(super) struct Sealer(Zeroizing<[u8; 32]>);

impl Sealer {
    pub fn new(keys: &NodeKeys) -> Self {
        let secrets = Vec::from_iter(keys.secrets().map(|(_, k)| k.as_bytes()));
        Self(Digest::of("quillmark sealed accounts", &(keys.public().scope, keys.node(), secrets)).0.into())
    }

    /// A key for the tag, and then the pad. What they hide follows from the same inputs, so no pad hides two texts.
    fn stream(&self, party: usize, exchange: &Point) -> (Zeroizing<[u8; 32]>, Zeroizing<[u8; KEYS_BYTES]>) {
        let (mut key, mut pad) = (Zeroizing::new([0; 32]), Zeroizing::new([0; KEYS_BYTES]));
        let mut stream = Hasher::new_keyed(&self.0).update(&number(party)).update(&exchange.0).finalize_xof();
        stream.fill(&mut *key);
        stream.fill(&mut *pad);
        (key, pad)
    }

    pub fn seal(&self, party: usize, exchange: &Point, held: &[PartyKey]) -> Entry {
        let ((key, mut text), mut entry) = (self.stream(party, exchange), [0; ENTRY_BYTES]);
        text.iter_mut().zip(held.iter().flat_map(|key| key.iter())).for_each(|(byte, plain)| *byte ^= plain);
        entry[..PARTY_BYTES].copy_from_slice(&number(party));
        entry[PARTY_BYTES..][..KEYS_BYTES].copy_from_slice(&*text);
        entry[PARTY_BYTES + KEYS_BYTES..].copy_from_slice(blake3::keyed_hash(&key, &*text).as_bytes());
        entry
    }

    /// `sealed` has entries in the order of their parties.
    pub fn open(&self, sealed: &[u8], party: usize, exchange: &Point) -> Option<Held> {
        let entries: &[Entry] = sealed.as_chunks().0;
        let at = entries.binary_search_by(|entry| entry[..PARTY_BYTES].cmp(&number(party))).ok()?;
        let ((text, tag), (key, mut plain)) =
            (entries[at][PARTY_BYTES..].split_at(KEYS_BYTES), self.stream(party, exchange));
        (blake3::keyed_hash(&key, text) == *tag).then(|| {
            plain.iter_mut().zip(text).for_each(|(byte, hidden)| *byte ^= hidden);
            plain.as_chunks().0.iter().copied().map(PartyKey::new).collect()
        })
    }
}

/// Bytes that sort as the numbers do.
fn number(party: usize) -> [u8; PARTY_BYTES] {
    (party as u32).to_be_bytes()
}

#[cfg(test)]
mod tests {
    use qm_primitives::NodeId;

    use super::*;
    use crate::local::Dealer;
    use crate::{Accounts, ExchangeSecret};

    const PARTIES: usize = 5;

    fn keys(seed: u64, seat: usize) -> NodeKeys {
        Dealer::new(seed, 1).node(NodeId::all().nth(seat).unwrap()).clone()
    }

    fn parties(seed: u8) -> Vec<(usize, Point)> {
        Vec::from_iter((0..PARTIES).map(|party| (party, ExchangeSecret::from_seed(&[seed + party as u8; 32]).public())))
    }

    /// How many were agreed afresh. Either way they must be the keys that agreeing gives.
    fn lacked(keys: &NodeKeys, sealed: &[u8], parties: &[(usize, Point)]) -> usize {
        let [mut agreed, mut opened] = [(); 2].map(|()| Accounts::new(keys.clone(), PARTIES + 1));
        agreed.admit(parties).unwrap();
        let lacked = opened.admit_from(sealed, parties).unwrap();
        assert!(opened.seal(parties) == agreed.seal(parties));
        lacked
    }

    #[test]
    fn sealed_keys_open_only_whole_for_the_same_secrets_and_exchange_keys() {
        let (own, parties) = (keys(1, 0), parties(0));
        let mut accounts = Accounts::new(own.clone(), PARTIES + 1);
        accounts.admit(&parties).unwrap();
        let sealed = accounts.seal(&parties);
        assert_eq!([&parties[..], &parties[2..4]].map(|some| lacked(&own, &sealed, some)), [0, 0]);
        assert_eq!(lacked(&own, &sealed[..sealed.len() - 1], &parties), 1);
        for at in [PARTY_BYTES, PARTY_BYTES + KEYS_BYTES - 1, ENTRY_BYTES - 1] {
            let mut damaged = sealed.clone();
            damaged[ENTRY_BYTES + at] ^= 1;
            assert_eq!(lacked(&own, &damaged, &parties), 1);
        }
        assert_eq!([keys(1, 1), keys(2, 0)].map(|other| lacked(&other, &sealed, &parties)), [PARTIES; 2]);
        assert_eq!(lacked(&own, &sealed, &self::parties(100)), PARTIES);

        let held = Sealer::new(&own).open(&sealed, 0, &parties[0].1).unwrap();
        assert!(held.len() == 15 && held.iter().all(|key| sealed.windows(8).all(|bytes| *bytes != key[..8])));
    }
}
