//! Why two venues never both trade on one estate.
//!
//! A validator **endorses** one successor, and only once it has checked the estate against its own ledger and has left the
//! old venue for good. Every other party moves only on the endorsements of a quorum. Any two quorums share an honest
//! validator. So no rival has one, the old ledger can certify no further block, and none that it did certify is lacking.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use borsh::BorshSerialize;
use qm_home::output::remark;
use qm_primitives::{Digest, Signature, Statement};

use super::{Party, read_hex};

/// The successor's id. It is signed at the old venue.
#[derive(BorshSerialize)]
struct Endorsement(Digest);

impl Statement for Endorsement {
    const DOMAIN: &'static str = "quillmark endorsement of a successor";
}

pub fn give(validator: &Party) -> String {
    let signature = validator.secrets.identity.signature(&validator.estate.venue.id, &Endorsement(validator.venue.id));
    hex::encode(signature.0) + "\n"
}

/// The estate's validators must have been compared with those that the party knows.
pub fn check(party: &Party) -> Result<()> {
    let mut endorsers = BTreeSet::new();
    for file in &party.options.endorsements {
        match endorser(party, file) {
            Ok(validator) => _ = endorsers.insert(validator),
            Err(error) => remark!("WARNING: {} is left out: {error:#}.", file.display()),
        }
    }
    let (given, validators) = (endorsers.len(), party.estate.venue.validators.len());
    let most_corrupt = validators.saturating_sub(1) / 3;
    let needed = if party.options.lost_validators { most_corrupt + 1 } else { validators - most_corrupt };
    ensure!(
        given >= needed,
        "it takes the endorsements of {needed} of the old validators, and these are from {given}. Give each with \
         --endorsement. Without them the old venue, or another successor, may trade on the same balances"
    );
    Ok(())
}

fn endorser(party: &Party, file: &Path) -> Result<usize> {
    let (old, signature): (_, Signature) = (&party.estate.venue, read_hex(file)?);
    let signer =
        old.validators.iter().position(|it| it.key.verify(&old.id, &Endorsement(party.venue.id), &signature).is_ok());
    signer.context("it is no old validator's endorsement of this genesis file")
}
