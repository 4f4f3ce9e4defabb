//! Commitments, sumchecks, the prover and the verifier.
