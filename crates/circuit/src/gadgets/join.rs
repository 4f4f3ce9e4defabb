//! Comparing two numbers, given how each of their digits compares.
//!
//! The first is above the second if some digit is above, and all the higher ones are equal. That holds of one digit at
//! most, so the answer is a sum with a term for each. A term asks whether a count of bits is full, which is a function of
//! a short number. So all the terms take one round together, and the tape grows only with the square of the digits.

use std::ops::Range;

use super::powers::{Functions, look_up};
use crate::Secret;

/// With more digits than this, in more comparisons than that, a second round saves more words than it is worth.
const ONE_ROUND_DIGITS: usize = 6;
const ONE_ROUND_COLUMNS: usize = 1024;
/// The first round then joins this many digits at a time.
const GROUP: usize = 3;

/// How a digit, or a run of digits, compares. Each is bits, of one shape. The lowest one's `equal` is not read.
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

/// The same in one round, where `given` is a sum of `count` bits that must all be set too.
pub(super) fn is_above_given<'b>(digits: &[Verdict<'b>], given: &Secret<'b>, count: usize) -> Secret<'b> {
    let term = |low: usize| match &digits[low..] {
        [highest] => test(&highest.above + given, 1 + count, 1),
        [low, high, higher @ ..] => {
            let sum = &low.above + &high.equal + (equals(&high.above, higher) + given) * 2;
            test(sum, 3 + 2 * (higher.len() + count), 2)
        }
        [] => unreachable!("there is a digit"),
    };
    let (sums, functions): (Vec<_>, Vec<_>) = (0..digits.len()).step_by(2).map(term).unzip();
    let sums = Secret::stack(0, &sums).reshape(&[functions.len(), given.size()]);
    look_up(sums, &functions).sum(0).reshape(given.shape())
}

/// A short sum, and the one function that is asked of it.
type Test<'b> = (Secret<'b>, Functions);

/// Whether a sum from zero to `most` is among the highest `passing` of its values.
fn test(sum: Secret<'_>, most: usize, passing: usize) -> Test<'_> {
    (sum, Functions::new(0..=most as i64, 1, |_, sum| (sum as usize + passing > most).into()))
}

fn equals<'b>(first: &Secret<'b>, digits: &[Verdict<'b>]) -> Secret<'b> {
    digits.iter().fold(first.clone(), |count, digit| count + &digit.equal)
}

/// The terms of the answer, but for the highest digit's, which is just its `above`. Two neighbours' terms are one test.
pub(super) fn terms<'b>(digits: &[Verdict<'b>]) -> impl ExactSizeIterator<Item = Test<'b>> {
    (0..digits.len() - 1).step_by(2).map(|low| match &digits[low..] {
        [digit, highest] => test(&digit.above + &highest.equal, 2, 1),
        [low, high, higher @ ..] => {
            test(&low.above + &high.equal + equals(&high.above, higher) * 2, 3 + 2 * higher.len(), 2)
        }
        _ => unreachable!("the highest digit is left out"),
    })
}

/// The verdict of each `size` digits, in one round.
fn join<'b>(digits: &[Verdict<'b>], size: usize) -> Vec<Verdict<'b>> {
    let (mut tests, mut rows) = (Vec::new(), Vec::new());
    for (at, group) in digits.chunks(size).enumerate() {
        let (terms, has_equal) = (terms(group), at > 0 && group.len() > 1);
        rows.push((tests.len()..tests.len() + terms.len(), has_equal));
        tests.extend(terms.chain(has_equal.then(|| test(equals(&group[0].equal, &group[1..]), group.len(), 1))));
    }
    let (sums, functions): (Vec<_>, Vec<_>) = tests.into_iter().unzip();
    let answers = (!sums.is_empty()).then(|| {
        let all = Secret::stack(0, &sums);
        look_up(all.reshape(&[sums.len(), sums[0].size()]), &functions).reshape(all.shape())
    });
    let answers = Vec::from_iter(answers.iter().flat_map(|answers| (0..sums.len()).map(|row| answers.at(0, row))));
    let verdict = |(group, (terms, has_equal)): (&[Verdict<'b>], (Range<usize>, bool))| {
        let highest = &group[group.len() - 1];
        let equal = if has_equal { &answers[terms.end] } else { &highest.equal }.clone();
        Verdict { above: answers[terms].iter().fold(highest.above.clone(), |above, term| above + term), equal }
    };
    digits.chunks(size).zip(rows).map(verdict).collect()
}
