//! Gaussian elimination.

use p3_field::{Field, PrimeCharacteristicRing};
use qm_primitives::Word;

/// The span of some vectors, whose first `len` entries count. Any further entries are carried along.
pub struct Span {
    len: usize,
    /// Each has a one at its place, and zeros at the places of those before it.
    pivots: Vec<(usize, Vec<Word>)>,
}

impl Span {
    pub fn new(len: usize) -> Self {
        Self { len, pivots: Vec::new() }
    }

    /// Subtracts from `vector` all that the span can, and gives the first place that is still not zero.
    pub fn reduce(&self, vector: &mut [Word]) -> Option<usize> {
        for (place, pivot) in &self.pivots {
            let factor = vector[*place];
            if factor != Word::ZERO {
                vector.iter_mut().zip(pivot).skip(*place).for_each(|(word, &other)| *word -= factor * other);
            }
        }
        vector[..self.len].iter().position(|&word| word != Word::ZERO)
    }

    /// Adds `vector`, and says whether the span grew.
    pub fn add(&mut self, mut vector: Vec<Word>) -> bool {
        let Some(place) = self.reduce(&mut vector) else { return false };
        let scale = vector[place].inverse();
        vector.iter_mut().for_each(|word| *word *= scale);
        self.pivots.push((place, vector));
        true
    }
}

pub fn rank(vectors: impl Iterator<Item = Vec<Word>>) -> usize {
    let mut span = None;
    vectors.map(|vector| usize::from(span.get_or_insert(Span::new(vector.len())).add(vector))).sum()
}
