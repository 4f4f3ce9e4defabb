//! From the ledger's record of an attempt to the circuit's words, and back.

use qm_mpc::Revealed;
use qm_primitives::Words;
use qm_protocol::Venue;

use crate::Attempt;

impl Attempt {
    pub(crate) fn transfer_verdicts(&self, _venue: &Venue, _outcomes: &Words, _nonces: &Revealed) -> Vec<bool> {
        todo!()
    }
}
