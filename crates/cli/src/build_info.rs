//! What this program was built from, and for.

use tracing::warn;

/// The width of the vectors that the field arithmetic uses, which is fixed when the program is built.
const VECTOR_BITS: u32 = if cfg!(target_feature = "avx512f") {
    512
} else if cfg!(target_feature = "avx2") {
    256
} else if cfg!(target_feature = "neon") {
    128
} else {
    0
};

/// The widest that a build for this processor would use.
fn processors_vector_bits() -> u32 {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx512f") {
        return 512;
    } else if is_x86_feature_detected!("avx2") {
        return 256;
    }
    VECTOR_BITS
}

fn vectors(bits: u32) -> String {
    if bits == 0 { "no vectors".into() } else { format!("{bits}-bit vectors") }
}

/// What `--version` says after the program's name.
pub fn version(commit: &str) -> String {
    format!("{} (commit {commit}, {})", env!("CARGO_PKG_VERSION"), vectors(VECTOR_BITS))
}

/// Tells an operator whose build leaves some of the processor unused.
pub fn warn_if_narrow() {
    if let Some(advice) = advice(VECTOR_BITS, processors_vector_bits()) {
        warn!("{advice}");
    }
}

fn advice(built: u32, processor: u32) -> Option<String> {
    let (uses, has, level) = (vectors(built), vectors(processor), if processor == 512 { 4 } else { 3 });
    (built < processor).then(|| {
        format!(
            "this build uses {uses}, and the processor has {has}, so the node is slower than it could be: install \
             the program for x86-64-v{level}, or build it here with RUSTFLAGS=\"-C target-cpu=native\""
        )
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_build_that_is_narrower_than_its_processor_is_told_which_to_install() {
        assert!(advice(256, 512).is_some_and(|it| it.contains("uses 256-bit vectors") && it.contains("x86-64-v4")));
        assert!(advice(0, 256).is_some_and(|it| it.contains("uses no vectors") && it.contains("x86-64-v3")));
        assert_eq!([0, 128, 256, 512].map(|bits| advice(bits, bits)), [const { None }; 4]);
    }
}
