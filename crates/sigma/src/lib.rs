//! The design that lost: a threshold sigma protocol over Pedersen commitments on Ristretto. The venue does not use it.
//! `journal/pedersen-or-hashes.md` has the measurements.
//!
//! It proves the kind of claim that the venue's proofs end in: `<weights, x> = sum`, for a vector `x` that seven nodes
//! hold as degree-2 shares.
//!
//! 1. Each node **announces** Pedersen commitments to its shares of `x` and of a random nonce, and both inner products.
//!    All four are linear in the shares, so the announcements lie on one polynomial, and any three give its value at 0.
//! 2. The **challenge** hashes the claim and that joint announcement, so it is the same whichever three are used, and
//!    the last to speak has nothing to choose.
//! 3. Each node **responds** with `nonce + challenge * x`. A response is checked against its own announcement by the
//!    equations that check the whole proof, so a liar is named with nobody else's help.
//!
//! The commitments use variable-time arithmetic. That would leak shares in a real node, and here it only flatters
//! the loser.

use curve25519_dalek::traits::VartimeMultiscalarMul;
use curve25519_dalek::{RistrettoPoint, Scalar};
use qm_primitives::NodeId;
use rand::CryptoRng;
use rayon::prelude::*;

/// Rows share their generators, and a verifier checks a random sum of rows.
const ROW_WORDS: usize = 8192;

/// Why a proof, or one node's part of it, was rejected.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// A message has the wrong length, or there are too few of them.
    #[error("a message has the wrong shape")]
    Shape,
    /// The announcements do not lie on one polynomial of degree 2.
    #[error("the announcements disagree")]
    Disagreement,
    /// The response does not open the commitments.
    #[error("the response does not open the commitments")]
    Opening,
    /// The inner product is not the one claimed.
    #[error("the sum is wrong")]
    Sum,
}

/// A vector, and a blinding factor for each of its rows: a secret, one node's share of one, or a response.
#[derive(Clone)]
pub struct Opening {
    /// The vector.
    pub words: Vec<Scalar>,
    /// One for each row.
    pub blinds: Vec<Scalar>,
}

/// The public image of an [`Opening`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Image {
    /// A commitment to each row.
    pub rows: Vec<RistrettoPoint>,
    /// The inner product with the claim's weights.
    pub sum: Scalar,
}

/// The first message, of one node or of all together.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Announcement {
    /// What is proved.
    pub secret: Image,
    /// What hides it.
    pub nonce: Image,
}

/// The public side of `<weights, x>`.
pub struct Claim {
    weights: Vec<Scalar>,
    /// Hashes the context and the weights.
    digest: blake3::Hash,
    /// One for each word of a row, and last the one for its blinding factor.
    generators: Vec<RistrettoPoint>,
}

/// A node that has announced. Responding consumes it, because two responses on one nonce reveal the share.
pub struct Prover {
    secret: Opening,
    nonce: Opening,
}

fn wide(reader: &mut blake3::OutputReader) -> [u8; 64] {
    let mut bytes = [0; 64];
    reader.fill(&mut bytes);
    bytes
}

fn random(rng: &mut impl CryptoRng) -> Scalar {
    let mut bytes = [0; 64];
    rng.fill_bytes(&mut bytes);
    Scalar::from_bytes_mod_order_wide(&bytes)
}

fn point_of(node: NodeId) -> Scalar {
    Scalar::from(node.index() as u64 + 1)
}

/// The coefficients that take three nodes' values to the value at `at`.
fn lagrange(nodes: [NodeId; 3], at: Scalar) -> [Scalar; 3] {
    let points = nodes.map(point_of);
    points.map(|own| points.iter().filter(|&&x| x != own).map(|x| (at - x) * (own - x).invert()).product())
}

impl Opening {
    /// `words`, with fresh blinding factors.
    pub fn blinded(words: Vec<Scalar>, rng: &mut impl CryptoRng) -> Self {
        Self { blinds: words.chunks(ROW_WORDS).map(|_| random(rng)).collect(), words }
    }

    /// A uniform vector of `len` words.
    pub fn random(len: usize, rng: &mut impl CryptoRng) -> Self {
        Self::blinded((0..len).map(|_| random(rng)).collect(), rng)
    }

    /// Deals degree-2 shares to `nodes`. In a venue they would come out of the computation.
    pub fn deal(&self, nodes: &[NodeId], rng: &mut impl CryptoRng) -> Vec<Self> {
        let [slope, curve] = [(); 2].map(|()| Self::random(self.words.len(), rng));
        let share = |x: Scalar| Self::mix([(Scalar::ONE, self), (x, &slope), (x * x, &curve)]);
        nodes.iter().map(|&node| share(point_of(node))).collect()
    }

    /// Any three checked responses make the proof's one response.
    pub fn combine(parts: [(NodeId, &Self); 3]) -> Self {
        let by = lagrange(parts.map(|(node, _)| node), Scalar::ZERO);
        Self::mix([0, 1, 2].map(|i| (by[i], parts[i].1)))
    }

    fn mix<const N: usize>(terms: [(Scalar, &Self); N]) -> Self {
        let sum = |part: fn(&Self) -> &[Scalar]| {
            let entry = |i| terms.iter().map(|(by, term)| by * part(term)[i]).sum();
            (0..part(terms[0].1).len()).into_par_iter().map(entry).collect()
        };
        Self { words: sum(|term| &term.words), blinds: sum(|term| &term.blinds) }
    }
}

impl Image {
    fn mix(by: [Scalar; 3], parts: [&Self; 3]) -> Self {
        let row = |r| RistrettoPoint::vartime_multiscalar_mul(by, parts.map(|part| part.rows[r]));
        Self {
            rows: (0..parts[0].rows.len()).map(row).collect(),
            sum: by.iter().zip(parts).map(|(by, part)| by * part.sum).sum(),
        }
    }
}

impl Claim {
    /// A claim with these weights. `context` names its place, so that a proof cannot be moved.
    pub fn new(context: &[u8], weights: Vec<Scalar>) -> Self {
        let mut reader = blake3::Hasher::new_derive_key("quillmark sigma generators").finalize_xof();
        let generators = (0..=ROW_WORDS).map(|_| RistrettoPoint::from_uniform_bytes(&wide(&mut reader))).collect();
        let mut hasher = blake3::Hasher::new_keyed(blake3::hash(context).as_bytes());
        for weight in &weights {
            hasher.update(weight.as_bytes());
        }
        Self { weights, digest: hasher.finalize(), generators }
    }

    /// Step 1, for one node.
    pub fn announce(&self, secret: Opening, nonce: Opening) -> (Prover, Announcement) {
        let announcement = Announcement { secret: self.image(&secret), nonce: self.image(&nonce) };
        (Prover { secret, nonce }, announcement)
    }

    /// The joint announcement. All of `parts` must fit one polynomial: with five or more, it is then the
    /// honest one.
    pub fn join(&self, parts: &[(NodeId, Announcement)]) -> Result<Announcement, Error> {
        let (three, rest) = parts.split_first_chunk::<3>().ok_or(Error::Shape)?;
        if !parts.iter().all(|(_, part)| self.fits(part)) || !parts.is_sorted_by(|a, b| a.0 < b.0) {
            return Err(Error::Shape);
        }
        let at = |x| {
            let by = lagrange(three.each_ref().map(|(node, _)| *node), x);
            Announcement {
                secret: Image::mix(by, three.each_ref().map(|(_, part)| &part.secret)),
                nonce: Image::mix(by, three.each_ref().map(|(_, part)| &part.nonce)),
            }
        };
        let agree = rest.iter().all(|(node, part)| at(point_of(*node)) == *part);
        agree.then(|| at(Scalar::ZERO)).ok_or(Error::Disagreement)
    }

    /// Step 2.
    pub fn challenge(&self, joint: &Announcement) -> Scalar {
        let mut hasher = blake3::Hasher::new_keyed(self.digest.as_bytes());
        for image in [&joint.secret, &joint.nonce] {
            for row in &image.rows {
                hasher.update(row.compress().as_bytes());
            }
            hasher.update(image.sum.as_bytes());
        }
        Scalar::from_bytes_mod_order_wide(&wide(&mut hasher.finalize_xof()))
    }

    /// Checks one node's response against its own announcement.
    pub fn check(&self, announcement: &Announcement, challenge: Scalar, response: &Opening) -> Result<(), Error> {
        let Announcement { secret, nonce } = announcement;
        if !self.fits(announcement)
            || response.words.len() != self.weights.len()
            || response.blinds.len() != secret.rows.len()
        {
            return Err(Error::Shape);
        }
        if self.inner_product(&response.words) != nonce.sum + challenge * secret.sum {
            return Err(Error::Sum);
        }
        let by: Vec<_> = secret.rows.iter().map(|_| random(&mut rand::rng())).collect();
        let column = |i| response.words[i..].iter().step_by(ROW_WORDS).zip(&by).map(|(word, by)| word * by).sum();
        let mixed: Vec<Scalar> = (0..ROW_WORDS.min(self.weights.len())).into_par_iter().map(column).collect();
        let blind = response.blinds.iter().zip(&by).map(|(blind, by)| blind * by).sum();
        let mix = |rows| RistrettoPoint::vartime_multiscalar_mul(&by, rows);
        let opens = self.commit(&mixed, blind) == mix(&nonce.rows) + challenge * mix(&secret.rows);
        opens.then_some(()).ok_or(Error::Opening)
    }

    /// Checks a whole proof: that the vector behind `joint.secret.rows` has the inner product `joint.secret.sum`.
    pub fn verify(&self, joint: &Announcement, response: &Opening) -> Result<(), Error> {
        self.check(joint, self.challenge(joint), response)
    }

    fn fits(&self, announcement: &Announcement) -> bool {
        let rows = self.weights.len().div_ceil(ROW_WORDS);
        announcement.secret.rows.len() == rows && announcement.nonce.rows.len() == rows
    }

    fn commit(&self, row: &[Scalar], blind: Scalar) -> RistrettoPoint {
        RistrettoPoint::vartime_multiscalar_mul(row, &self.generators[..row.len()]) + blind * self.generators[ROW_WORDS]
    }

    fn inner_product(&self, words: &[Scalar]) -> Scalar {
        words.par_iter().zip(&self.weights).map(|(word, weight)| word * weight).sum()
    }

    fn image(&self, opening: &Opening) -> Image {
        let rows = opening.words.par_chunks(ROW_WORDS).zip(&opening.blinds);
        Image {
            rows: rows.map(|(row, &blind)| self.commit(row, blind)).collect(),
            sum: self.inner_product(&opening.words),
        }
    }
}

impl Prover {
    /// Step 3.
    pub fn respond(self, challenge: Scalar) -> Opening {
        Opening::mix([(Scalar::ONE, &self.nonce), (challenge, &self.secret)])
    }
}
