//! A validator whose blocks have false times: some as far off as the others will take, and some absurd.

use qm_protocol::Block;

use super::Adversary;

const ERRORS_MS: [i64; 7] = [490, -2900, 490, 3_600_000, 250, -3_600_000, 6000];

#[derive(Default)]
pub struct TimeWarper {
    proposed: usize,
}

impl Adversary for TimeWarper {
    fn propose(&mut self, block: &mut Block) {
        block.time.0 = block.time.0.saturating_add_signed(ERRORS_MS[self.proposed % ERRORS_MS.len()] * 1000);
        self.proposed += 1;
    }
}
