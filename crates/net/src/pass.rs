//! A server's first bytes on a call, by which a listener that lists it can tell it from strangers at next to no cost.
//!
//! A pass is a stamp, and a tag on that under the secret which the two identity keys share. It gets a call its place, and
//! nothing else: the handshake still proves the key. A call with none, or with one that is not known, is a stranger's.

use qm_primitives::{Digest, SigningKey, Time, VerifyingKey};

/// No TLS record starts so.
pub(crate) const MARK: u8 = b'Q';
/// The mark, the stamp and the tag.
pub const PASS_BYTES: usize = 1 + 8 + 16;

/// A call's first bytes.
pub type Pass = [u8; PASS_BYTES];

/// What one caller's passes to one listener are made with.
#[derive(Clone, Copy)]
pub struct PassKey(Digest);

impl PassKey {
    /// For calls between the holder of `own` and that of `other`, of which one is the `caller`.
    pub fn new(venue: &Digest, own: &SigningKey, other: &VerifyingKey, caller: &VerifyingKey) -> Option<Self> {
        Some(Self(Digest::of("quillmark pass", &(venue, own.secret_shared_with(other)?, caller))))
    }

    /// The stamp only orders one caller's passes, so its clock may be wrong.
    pub fn issue(&self, stamp: Time) -> Pass {
        let (mut pass, stamp) = ([MARK; PASS_BYTES], stamp.0.to_le_bytes());
        pass[1..9].copy_from_slice(&stamp);
        pass[9..].copy_from_slice(&blake3::keyed_hash(&self.0.0, &stamp).as_bytes()[..16]);
        pass
    }

    /// The stamp of a pass that was made with this.
    pub fn check(&self, pass: &Pass) -> Option<Time> {
        let stamp = Time(u64::from_le_bytes(*pass[1..].first_chunk()?));
        let difference = self.issue(stamp).iter().zip(pass).fold(0, |so_far, (a, b)| so_far | (a ^ b));
        (difference == 0).then_some(stamp)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pass_is_good_only_from_its_caller_to_its_listener() {
        let [a, b, c] = [1, 2, 3].map(|seed| SigningKey::from_seed(&[seed; 32]));
        let key = |own, other: &SigningKey, caller: &SigningKey| {
            PassKey::new(&Digest([7; 32]), own, &other.public(), &caller.public()).unwrap()
        };
        let pass = key(&a, &b, &a).issue(Time(5));
        assert_eq!(key(&b, &a, &a).check(&pass), Some(Time(5)));
        for other in [key(&a, &b, &b), key(&c, &a, &a), key(&b, &c, &c)] {
            assert_eq!(other.check(&pass), None);
        }
        for at in 0..PASS_BYTES {
            let mut changed = pass;
            changed[at] ^= 1;
            assert_eq!(key(&b, &a, &a).check(&changed), None);
        }
    }
}
