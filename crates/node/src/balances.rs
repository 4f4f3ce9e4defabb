//! Reading the hidden balances, for a test that owns three nodes' keys. No node ever does this.

use std::io;
use std::sync::Arc;

use qm_ledger::Ledger;
use qm_market::{Account, Balances};
use qm_mpc::{NodeKeys, unmask_state};
use qm_primitives::SMALL_CREW;
use qm_protocol::{Disk, Epoch, Secrets};

use crate::context::seat_in;
use crate::keys::{open_dealings, read_epoch_key};
use crate::store::{Goods, Label};

/// Why the balances could not be read.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum BalancesError {
    #[error("a node's disk could not be read: {0}")]
    Disk(#[from] io::Error),
    #[error("fewer than three of the nodes have the keys of the state's epoch")]
    TooFewKeys,
    #[error("none of the nodes has the ledger's latest state on its disk")]
    NoState,
    #[error("the state does not unmask to balances")]
    Garbled,
}

/// Every account's balances after the ledger's last result.
pub fn read_balances(
    ledger: &Ledger,
    nodes: &[(Secrets, Arc<dyn Disk>)],
) -> Result<Vec<(Account, Balances)>, BalancesError> {
    let (venue, state) = (ledger.venue(), ledger.hidden_state());
    let values = match state.tape.zip(Label::of_state(state)) {
        None => venue.opening_state(),
        Some(((epoch, tape), label)) => {
            let keys = three_keys(ledger, epoch, nodes)?;
            let files = nodes.iter().filter_map(|(_, disk)| disk.read(&label.file_name()).ok()?);
            let Some(Goods::State(words)) = files.into_iter().find_map(|bytes| label.check(venue, Arc::new(bytes)))
            else {
                return Err(BalancesError::NoState);
            };
            unmask_state(venue.circuit(), keys.each_ref(), tape, &words).to_vec()
        }
    };
    let mut held = venue.matching.balances(&values, &state.seating).map_err(|_| BalancesError::Garbled)?;
    Ok(ledger.accounts().map(|(account, _)| (account, held.of(account).clone())).collect())
}

fn three_keys(
    ledger: &Ledger,
    epoch: Epoch,
    nodes: &[(Secrets, Arc<dyn Disk>)],
) -> Result<[NodeKeys; SMALL_CREW], BalancesError> {
    let (record, mut keys) = (ledger.epoch(epoch).ok_or(BalancesError::TooFewKeys)?, Vec::new());
    for (secrets, disk) in nodes {
        let on_file = read_epoch_key(&**disk, epoch)?;
        keys.extend(
            seat_in(record, secrets).and_then(|seat| open_dealings(record, seat, secrets, on_file.as_ref()).ok()),
        );
    }
    keys.truncate(SMALL_CREW);
    keys.try_into().map_err(|_| BalancesError::TooFewKeys)
}
