//! Two tests of whether two samples come from one distribution. Both use only ranks, so stalls do not drown them.
//!
//! The slots are split at random, so the tests hold however the measurements drift or follow one another.

/// For each distinct value, in order, how often it occurs in either sample.
fn tally(samples: [&[u64]; 2]) -> Vec<[f64; 2]> {
    let mut all = Vec::from_iter((0..2).flat_map(|which| samples[which].iter().map(move |&value| (value, which))));
    all.sort_unstable();
    let count = |tied: &[(u64, usize)]| [0, 1].map(|which| tied.iter().filter(|it| it.1 == which).count() as f64);
    all.chunk_by(|a, b| a.0 == b.0).map(count).collect()
}

/// The two-sided p-value of Mann and Whitney's test, corrected for ties. It sees a shift.
pub fn rank_sum(samples: [&[u64]; 2]) -> f64 {
    let [m, n] = samples.map(|sample| sample.len() as f64);
    let (mut wins, mut below, mut ties) = (0.0, 0.0, 0.0);
    for [first, second] in tally(samples) {
        wins += first * (below + second / 2.0);
        below += second;
        ties += (first + second).powi(3) - (first + second);
    }
    let variance = m * n / 12.0 * (m + n + 1.0 - ties / ((m + n) * (m + n - 1.0)));
    if variance < 1e-3 { 1.0 } else { libm::erfc((wins - m * n / 2.0).abs() / (2.0 * variance).sqrt()) }
}

/// The p-value of Kolmogorov and Smirnov's test, by the first term of its series, which never understates it. It sees
/// a difference at any quantile, such as among the fastest slots alone.
pub fn widest_gap(samples: [&[u64]; 2]) -> f64 {
    let [m, n] = samples.map(|sample| sample.len() as f64);
    let (mut gap, mut widest) = (0.0, 0.0_f64);
    for [first, second] in tally(samples) {
        gap += first / m - second / n;
        widest = widest.max(gap.abs());
    }
    (2.0 * (-2.0 * widest * widest * m * n / (m + n)).exp()).min(1.0)
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn the_p_values_are_those_worked_out_by_hand() {
        let (low, high) = (Vec::from_iter(0..10), Vec::from_iter(10..20));
        // z = 50 / sqrt(175), and the gap is 1.
        assert!((rank_sum([&low, &high]) - 1.570_5e-4).abs() < 1e-8);
        assert!((widest_gap([&low, &high]) - 2.0 * (-10.0_f64).exp()).abs() < 1e-9);
        assert_eq!([rank_sum, widest_gap].map(|test| test([&[7; 1000], &[7; 1000]])), [1.0; 2]);
    }

    #[test]
    fn like_samples_are_told_apart_no_more_often_than_the_level_says() {
        let mut rng = ChaCha8Rng::seed_from_u64(0);
        for values in [2, 5, 1_000_000] {
            let mut sample = || Vec::from_iter((0..300).map(|_| rng.random_range(0..values)));
            let pairs = Vec::from_iter((0..1000).map(|_| [sample(), sample()]));
            let alarms = [rank_sum, widest_gap].map(|test| pairs.iter().filter(|[a, b]| test([a, b]) < 0.05).count());
            assert!((25..75).contains(&alarms[0]) && alarms[1] < 75, "{alarms:?}");
        }
    }
}
