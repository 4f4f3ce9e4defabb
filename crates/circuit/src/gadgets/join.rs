//! Comparing two numbers, given how each of their digits compares.
//!
//! The first is above the second if some digit is above, and all the higher ones are equal. That holds of one digit at
//! most, so the answer is a sum with a term for each. A term asks whether a count of bits is full, which is a function of
//! a short number. So all the terms take one round together, and the tape grows only with the square of the digits.

use super::powers::{Functions, look_up};
use crate::Secret;

/// With more digits than this, in more comparisons than that, a second round saves more words than it is worth.
const ONE_ROUND_DIGITS: usize = 6;
const ONE_ROUND_COLUMNS: usize = 2048;
/// The first round then joins this many digits at a time.
const GROUP: usize = 3;

/// How a digit, or a run of digits, compares. Each is a list of bits. The lowest one's `equal` is not read.
pub(super) struct Verdict<'b> {
    pub above: Secret<'b>,
    pub equal: Secret<'b>,
}

/// The lowest digit is first. It is not early.
pub(super) fn is_above<'b>(digits: &[Verdict<'b>]) -> Secret<'b> {
    if digits.len() > ONE_ROUND_DIGITS && digits[0].above.size() > ONE_ROUND_COLUMNS {
        is_above(&join(digits, GROUP))
    } else {
        join(digits, digits.len()).swap_remove(0).above
    }
}

/// The verdict of each `size` digits, in one round.
fn join<'b>(digits: &[Verdict<'b>], size: usize) -> Vec<Verdict<'b>> {
    let zero = digits[0].above.builder().constant(digits[0].above.shape(), 0);
    let equals = |digits: &[Verdict<'b>]| digits.iter().fold(zero.clone(), |count, digit| count + &digit.equal);
    // Each test is whether a sum is among the highest `passing` of its values. It gives its row among the answers.
    let (mut sums, mut functions) = (Vec::new(), Vec::new());
    let mut test = |sum: Secret<'b>, most: usize, passing: usize| {
        sums.push(sum);
        functions.push(Functions::new(0..=most as i64, 1, |_, sum| (sum as usize + passing > most).into()));
        sums.len() - 1
    };
    let mut rows = Vec::new();
    for (at, group) in digits.chunks(size).enumerate() {
        // Two neighbours' terms share an opening. The highest digit's needs none.
        let terms = (0..group.len() - 1).step_by(2).map(|low| match &group[low..] {
            [digit, highest] => test(&digit.above + &highest.equal, 2, 1),
            [low, high, higher @ ..] => {
                test(&low.above + &high.equal + (equals(higher) + &high.above) * 2, 3 + 2 * higher.len(), 2)
            }
            _ => unreachable!("the highest digit is left out"),
        });
        let terms = Vec::from_iter(terms);
        rows.push((terms, (at > 0 && group.len() > 1).then(|| test(equals(group), group.len(), 1))));
    }
    let answers = if sums.is_empty() { zero } else { look_up(Secret::stack(0, &sums), &functions) };
    let verdict = |(group, (terms, equal)): (&[Verdict<'b>], (Vec<usize>, Option<usize>))| {
        let highest = &group[group.len() - 1];
        let above = terms.into_iter().fold(highest.above.clone(), |above, row| above + answers.at(0, row));
        Verdict { above, equal: equal.map_or(highest.equal.clone(), |row| answers.at(0, row)) }
    };
    digits.chunks(size).zip(rows).map(verdict).collect()
}
