//! What makes a block stand for one list of words, whichever three makers open it.
//!
//! No outsider sees the makers check that their commitments agree. So if they all collude, different triples'
//! commitments may give different words. But all those lists are fixed by the first roots, and there are few of them.
//! A **tag** is a combination of the words, with weights that hash those roots, so at most one list has it. The ledger
//! records it, and every slot proof that opens the block shows that its own words have that tag.
//!
//! The state's masks and a sheet's pads have tags. Each of those blocks ends in a blinder, which hides it.

use p3_field::PrimeCharacteristicRing;
use qm_primitives::{Digest, Word};

use crate::Params;
use crate::rules::RuleWeights;
use crate::vector::{DEGREE, Ext, Vector, add, basis, element};

/// The words at the end of a block that has a tag.
pub const BLINDER: usize = DEGREE;

/// The most lists that one making can stand for. Of five first makers there are ten triples, and a join puts each of
/// two newcomers on the polynomial of one of those. So this counts the provers with no newcomer, with one, and with both.
pub const MAX_CANDIDATES: f64 = 10.0 + 20.0 * 10.0 + 5.0 * 100.0;

/// The weights of one making's tag.
pub struct TagWeights(RuleWeights);

impl TagWeights {
    /// They follow from the making's [origin](crate::Roots::origin) alone, so a successor finds the same.
    pub fn new(params: &Params, origin: Digest) -> Self {
        Self(RuleWeights::new(Digest::of("tag weights", &origin), params.tile()))
    }

    /// The tag of a block's words, or a share of it.
    pub fn tag(&self, block: &[Word]) -> Ext {
        let Some((words, blinder)) = block.split_last_chunk::<BLINDER>() else { return Ext::ZERO };
        self.0.of_block(words.len()).dot(words) + element(|c| blinder[c])
    }

    /// Adds the tag, times `factor`, to the weights on a block.
    pub fn add_to(&self, block: &mut Vector, factor: Ext) {
        let words = block.view().len() - BLINDER;
        self.0.of_block(words).scaled(factor).add_to(block.slice_mut(0..words));
        let on_blinder = Vector::from_iter((0..BLINDER).map(|c| factor * basis(c)));
        add(block.slice_mut(words..words + BLINDER), on_blinder.view());
    }
}
