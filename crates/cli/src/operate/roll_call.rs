//! Finds the validators that take no part in the ledger.
//!
//! A certificate has only a quorum's signatures, so the ledger does not show who is missing. But a validator puts its own
//! signature in those that it sends, and signs only the blocks that consensus gives it. So each is asked for new blocks.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use qm_ledger::Ledger;
use qm_net::{Settings, Shell};
use qm_primitives::{SigningKey, Time};
use qm_protocol::{Action, Core, Event, LedgerMessage, Message, Peer, Recipient, ValidatorId, Venue};

/// A validator has at least this long to answer, and at least so many blocks, which matters if they are slow.
const PATIENCE: Duration = Duration::from_secs(3);
const PATIENCE_BLOCKS: u64 = 8;
/// The ledger may stall meanwhile.
const LONGEST: Duration = Duration::from_secs(15);

/// Those that sign none of the blocks after this ledger's last.
pub async fn silent_validators(ledger: &Ledger) -> Result<BTreeSet<ValidatorId>> {
    let settings = Settings::new(SigningKey::from_seed(&rand::random()), ledger.venue(), Recipient::Reader);
    let mut shell = Shell::start(RollCall::new(ledger), settings)?;
    let (began, mut silent) = (tokio::time::Instant::now(), RollCall::new(ledger).silent);
    let mut until = began + LONGEST;
    while !silent.is_empty()
        && let Ok(heard) = tokio::time::timeout_at(until, shell.report()).await
    {
        let Heard { height, still_silent } = heard?;
        if height >= ledger.height() + PATIENCE_BLOCKS {
            until = began + PATIENCE;
        }
        silent = still_silent;
        if tokio::time::Instant::now() >= until {
            break;
        }
    }
    Ok(silent)
}

struct RollCall {
    venue: Arc<Venue>,
    after: u64,
    silent: BTreeSet<ValidatorId>,
}

/// A new block's certificate has come.
struct Heard {
    height: u64,
    still_silent: BTreeSet<ValidatorId>,
}

impl RollCall {
    fn new(ledger: &Ledger) -> Self {
        let all = (0..=u8::MAX).map(ValidatorId).take(ledger.venue().genesis.validators.len());
        Self { venue: ledger.venue().clone(), after: ledger.height(), silent: all.collect() }
    }
}

impl Core for RollCall {
    type Note = Heard;

    fn handle(&mut self, _: Time, event: Event<Heard>, out: &mut Vec<Action<Heard>>) {
        match event {
            Event::Start => {
                for (&id, endpoint) in self.silent.iter().zip(&self.venue.genesis.validators) {
                    out.push(Action::Know { peer: Peer::Validator(id), endpoint: endpoint.clone(), dial: true });
                }
            }
            Event::Connected { peer, .. } => {
                out.push(Action::Send(vec![peer], Message::Ledger(LedgerMessage::Follow(self.after + 1))));
            }
            Event::Message(_, Message::Ledger(LedgerMessage::Block(block))) => {
                let height = block.certificate.header.height;
                if height > self.after && block.certificate.verify(&self.venue).is_ok() {
                    block.certificate.signatures.iter().for_each(|(signer, _)| _ = self.silent.remove(signer));
                    out.push(Action::Report(Heard { height, still_silent: self.silent.clone() }));
                }
            }
            _ => {}
        }
    }

    fn wake_at(&self) -> Option<Time> {
        None
    }
}
