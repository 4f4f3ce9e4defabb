//! What this program was built from, and for.

use tracing::warn;

/// The instructions that the field arithmetic uses, from the slowest up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Vectors {
    None,
    Neon,
    Avx2,
    Avx512,
    Ifma,
}

impl Vectors {
    /// They are fixed when the program is built.
    const BUILT: Self = if cfg!(target_feature = "avx512ifma") {
        Self::Ifma
    } else if cfg!(target_feature = "avx512f") {
        Self::Avx512
    } else if cfg!(target_feature = "avx2") {
        Self::Avx2
    } else if cfg!(target_feature = "neon") {
        Self::Neon
    } else {
        Self::None
    };

    /// The best that a shipped program could use on this processor.
    fn of_processor() -> Self {
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("avx512ifma") {
            return Self::Ifma;
        } else if is_x86_feature_detected!("avx512f") {
            return Self::Avx512;
        } else if is_x86_feature_detected!("avx2") {
            return Self::Avx2;
        }
        Self::BUILT
    }

    fn name(self) -> &'static str {
        match self {
            Self::None => "no vectors",
            Self::Neon => "128-bit vectors",
            Self::Avx2 => "256-bit vectors",
            Self::Avx512 => "512-bit vectors",
            Self::Ifma => "512-bit vectors with IFMA",
        }
    }

    /// What `scripts/dist` calls the program that uses them.
    fn level(self) -> &'static str {
        match self {
            Self::Ifma => "x86-64-v4-ifma",
            Self::Avx512 => "x86-64-v4",
            _ => "x86-64-v3",
        }
    }
}

/// What `--version` says after the program's name.
pub fn version(commit: &str) -> String {
    format!("{} (commit {commit}, {})", env!("CARGO_PKG_VERSION"), Vectors::BUILT.name())
}

/// Tells an operator whose build leaves some of the processor unused.
pub fn warn_if_narrow() {
    if let Some(advice) = advice(Vectors::BUILT, Vectors::of_processor()) {
        warn!("{advice}");
    }
}

fn advice(built: Vectors, processor: Vectors) -> Option<String> {
    let (uses, has, level) = (built.name(), processor.name(), processor.level());
    // Not every processor that has IFMA gains by it.
    (built < processor.min(Vectors::Avx512)).then(|| {
        format!(
            "this build uses {uses}, and the processor has {has}, so the node is slower than it could be: install \
             the program for {level}, or build it here with RUSTFLAGS=\"-C target-cpu=native\""
        )
    })
}

#[cfg(test)]
mod tests {
    use super::Vectors::{Avx2, Avx512, Ifma, Neon};
    use super::*;

    #[test]
    fn only_a_build_that_is_narrower_than_its_processor_is_told_which_to_install() {
        let says = |built, processor, words: [&str; 2]| {
            advice(built, processor).is_some_and(|it| words.iter().all(|words| it.contains(words)))
        };
        assert!(says(Avx2, Avx512, ["uses 256-bit vectors", "x86-64-v4,"]));
        assert!(says(Avx2, Ifma, ["uses 256-bit vectors,", "x86-64-v4-ifma,"]));
        assert_eq!(advice(Avx512, Ifma), None);
        assert!(says(Vectors::None, Avx2, ["uses no vectors", "x86-64-v3,"]));
        assert_eq!([Vectors::None, Neon, Avx2, Avx512, Ifma].map(|it| advice(it, it)), [const { None }; 5]);
    }
}
