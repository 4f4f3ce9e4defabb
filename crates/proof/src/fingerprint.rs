//! A party's own check on a slot proof.
//!
//! If all seven nodes collude they can commit to a wrong pad or mask, and so prove a different order, quote or outcome. Only
//! the party can tell. So the proof shows, for each party, a random combination of its committed pads and outcome
//! masks, plus a blinder, and the party works out the same from its keys.
//!
//! The weights hash only the first commitments to the tape and the sheet. So a second proof of one run repeats the
//! same fingerprints, and the blinder is never used with two sets of weights.

use borsh::{BorshDeserialize, BorshSerialize};
use p3_field::{PrimeCharacteristicRing, PrimeField32};
use qm_circuit::{Circuit, Role};
use qm_mpc::{OutcomeMasks, PartyKeys, Revealed};
use qm_primitives::{Digest, Pages, Paging, Word, Words};

use crate::layout::Layout;
use crate::transcript::expand;
use crate::vector::{DEGREE, Ext, basis, coordinates, element, flatten};
use crate::{Rejected, Setting, SlotCommitments, need};

const PAGE_BYTES: usize = 8 * Fingerprint::BYTES;

/// What ties a slot proof to one party's true packet and outcome.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Fingerprint(pub [u8; 16]);

/// One slot's weights. They are the same for every party.
#[derive(Clone, Debug)]
pub struct FingerprintWeights {
    pads: Vec<Ext>,
    masks: Vec<Ext>,
}

impl Fingerprint {
    /// Its length.
    pub const BYTES: usize = 16;

    /// How the fingerprints of `parties` parties are cut into pages under [`SlotCommitments::fingerprints`].
    pub fn paging(parties: usize) -> Paging {
        Paging { page_bytes: PAGE_BYTES, total_bytes: parties * Self::BYTES }
    }

    /// How much of a slot proof [`fingerprints`] reads.
    pub fn head_bytes(parties: usize) -> usize {
        size_of::<u32>() + parties * Self::BYTES
    }

    /// Where one party's is among them.
    pub fn stretch(party: usize) -> std::ops::Range<usize> {
        party * Self::BYTES..(party + 1) * Self::BYTES
    }
}

impl FingerprintWeights {
    /// The weights for parties with up to `words` words in a packet or an outcome.
    pub fn new(commitments: &SlotCommitments, words: usize) -> Self {
        Self::from_seed(&commitments.weights, words)
    }

    fn from_seed(seed: &Digest, words: usize) -> Self {
        let weights = |purpose| expand(&Digest::of("fingerprint weights", &(seed, purpose)), words);
        Self { pads: weights("pads"), masks: weights("masks") }
    }

    /// What a party must find in the proof, from its pad for the slot (empty if it sends no packet), and the masks of
    /// all its outcome words. That holds if the slot's tape and sheet both cover it.
    pub fn expected(&self, pad: &[Word], masks: &OutcomeMasks) -> Fingerprint {
        let weigh =
            |weights: &[Ext], words: &[Word]| weights.iter().zip(words).map(|(&c, &word)| c * word).sum::<Ext>();
        let print = element(|c| masks.blinder()[c]) + weigh(&self.pads, pad) + weigh(&self.masks, masks.masks());
        let bytes = coordinates(print).map(|word| word.as_canonical_u32().to_le_bytes());
        Fingerprint(std::array::from_fn(|i| bytes.as_flattened()[i]))
    }
}

/// Every party's fingerprint, with its tree. This reads only the start of a slot proof, and checks only that the
/// fingerprints are those of `commitments`.
pub fn fingerprints(proof: &[u8], commitments: &SlotCommitments) -> Result<Pages, Rejected> {
    let pages = pages(&Words::deserialize(&mut &*proof).map_err(|_| Rejected::Malformed)?);
    if pages.root() == commitments.fingerprints { Ok(pages) } else { Err(Rejected::Commitments) }
}

impl Setting<'_> {
    /// Makes the public party's own check of a slot proof, once the tape's `nonces` are out. That party has no client,
    /// so whoever relies on its outcome must do this as well as [`Setting::verify_slot`].
    pub fn verify_public_outcome(
        &self,
        commitments: &SlotCommitments,
        nonces: &Revealed,
        proof: &[u8],
    ) -> Result<(), Rejected> {
        let party = self.circuit.parties.checked_sub(1).ok_or(Rejected::Statement)?;
        let owned = self.circuit.gates().map(|(id, gate)| match gate.role {
            Role::Outcome { first_party, words_each } if first_party <= party => {
                self.circuit[id].len.saturating_sub((party - first_party) * words_each)
            }
            _ => 0,
        });
        let words = owned.sum();
        let masks = PartyKeys::public(party).outcome_masks(nonces, words);
        let expected = FingerprintWeights::new(commitments, words).expected(&[], &masks);
        let shown = fingerprints(proof, commitments)?;
        need(shown.bytes().get(Fingerprint::stretch(party)) == Some(&expected.0), Rejected::PublicOutcome)
    }
}

pub(crate) fn pages(fingerprints: &[Word]) -> Pages {
    Pages::new(fingerprints.iter().flat_map(|word| word.as_canonical_u32().to_le_bytes()).collect(), PAGE_BYTES)
}

/// A place in the block of masks, or in that of pads.
pub(crate) enum Secret {
    Mask(usize),
    Pad(usize),
}

/// Visits every term of every fingerprint: the party, the weight, and the secret that it weighs.
pub(crate) fn for_each_term(
    circuit: &Circuit,
    layout: &Layout,
    seed: &Digest,
    mut visit: impl FnMut(usize, Ext, Secret),
) {
    let outcomes = || {
        circuit.gates().filter_map(|(id, gate)| match (gate.role, &layout.places[id.0].mask) {
            (Role::Outcome { first_party, words_each }, Some(masks)) => Some((first_party, words_each, masks.clone())),
            _ => None,
        })
    };
    let longest_packet = circuit.senders.iter().map(|class| class.words).max().unwrap_or(0);
    let most_words = outcomes().map(|(_, words_each, _)| words_each).sum::<usize>().max(longest_packet);
    let weights = FingerprintWeights::from_seed(seed, most_words);
    for (i, at) in layout.fingerprint_masks.clone().enumerate() {
        visit(i / DEGREE, basis(i % DEGREE), Secret::Mask(at));
    }
    let pads = circuit.packet_lens().enumerate().flat_map(|(party, len)| (0..len).map(move |word| (party, word)));
    for (at, (party, word)) in pads.enumerate() {
        visit(party, weights.pads[word], Secret::Pad(at));
    }
    let mut words_so_far = vec![0; circuit.parties];
    for (first_party, words_each, masks) in outcomes() {
        for (i, at) in masks.enumerate() {
            let party = first_party + i / words_each;
            visit(party, weights.masks[words_so_far[party]], Secret::Mask(at));
            words_so_far[party] += 1;
        }
    }
}

/// A node's shares of every fingerprint.
pub(crate) fn shares(circuit: &Circuit, layout: &Layout, seed: &Digest, masks: &[Word], pads: &[Word]) -> Vec<Word> {
    let mut prints = vec![Ext::ZERO; circuit.parties];
    for_each_term(circuit, layout, seed, |party, weight, secret| {
        prints[party] += weight
            * match secret {
                Secret::Mask(at) => masks[at],
                Secret::Pad(at) => pads[at],
            };
    });
    flatten(prints)
}
