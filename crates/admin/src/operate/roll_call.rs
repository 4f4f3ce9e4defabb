//! Finds the validators that take no part in the ledger, and the relays that do not pass it on.
//!
//! A certificate has only a quorum's signatures, so the ledger does not show who is missing. But a validator puts its own
//! signature in those that it sends, and signs only the blocks that consensus gives it. So each is asked for new blocks.
//! So is each relay, which has only to send one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use qm_ledger::Ledger;
use qm_net::{Settings, Shell};
use qm_primitives::{SigningKey, Time};
use qm_protocol::{Action, Core, Endpoint, Event, LedgerMessage, Message, Peer, Recipient, ValidatorId, Venue};

/// A server has at least this long to answer, and at least so many blocks, which matters if they are slow.
const PATIENCE: Duration = Duration::from_secs(3);
const PATIENCE_BLOCKS: u64 = 8;
/// The ledger may stall meanwhile.
const LONGEST: Duration = Duration::from_secs(15);

/// Those that sign, or send, none of the blocks after this ledger's last.
pub async fn silent_servers(ledger: &Ledger) -> Result<BTreeSet<Peer>> {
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
    servers: BTreeMap<Peer, Endpoint>,
    silent: BTreeSet<Peer>,
}

/// A new block's certificate has come.
struct Heard {
    height: u64,
    still_silent: BTreeSet<Peer>,
}

impl RollCall {
    fn new(ledger: &Ledger) -> Self {
        let venue = ledger.venue().clone();
        let validators = (0..=u8::MAX).map(|id| Peer::Validator(ValidatorId(id))).zip(&venue.genesis.validators);
        let relays = ledger.posts().relays.serving(&venue.genesis).map(|(id, relay)| (Peer::Relay(id), relay));
        let servers = BTreeMap::from_iter(validators.chain(relays).map(|(peer, endpoint)| (peer, endpoint.clone())));
        Self { after: ledger.height(), silent: servers.keys().copied().collect(), servers, venue }
    }
}

impl Core for RollCall {
    type Note = Heard;

    fn handle(&mut self, _: Time, event: Event<Heard>, out: &mut Vec<Action<Heard>>) {
        match event {
            Event::Start => {
                for (&peer, endpoint) in &self.servers {
                    out.push(Action::Know { peer, endpoint: endpoint.clone(), dial: true });
                }
            }
            Event::Connected { peer, .. } => {
                out.push(Action::Send(vec![peer], Message::Ledger(LedgerMessage::Follow(self.after + 1))));
            }
            Event::Message(sender, Message::Ledger(LedgerMessage::Block(block))) => {
                let height = block.certificate.header.height;
                if height > self.after && block.certificate.verify(&self.venue).is_ok() {
                    if let Peer::Relay(_) = sender {
                        self.silent.remove(&sender);
                    } else {
                        let signers = block.certificate.signatures.iter().map(|&(signer, _)| Peer::Validator(signer));
                        signers.for_each(|signer| _ = self.silent.remove(&signer));
                    }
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

#[cfg(test)]
mod tests {
    use qm_ledger::testing::Stage;

    use qm_protocol::RelayId;

    use super::*;

    #[test]
    fn a_relay_that_sends_no_new_block_is_silent_whatever_the_others_send() {
        let mut stage = Stage::opened();
        let next_block = |stage: &mut Stage| {
            stage.block(Vec::new());
            stage.blocks.pop().unwrap()
        };
        let old = next_block(&mut stage);
        let mut call = RollCall::new(&stage.ledger);
        let new = next_block(&mut stage);
        let [live, stuck] = [0, 1].map(|id| Peer::Relay(RelayId(id)));
        for (sender, block) in [(stuck, old), (live, new.clone()), (Peer::Validator(ValidatorId(0)), new)] {
            call.handle(Time(0), Event::Message(sender, Message::Ledger(LedgerMessage::Block(block))), &mut Vec::new());
        }
        assert_eq!(Vec::from_iter(call.silent.into_iter().filter(|peer| matches!(peer, Peer::Relay(_)))), [stuck]);
    }
}
