//! Starting again when a third or more of the validators have lost their disks.
//!
//! Those cannot vote in any view that is still open, and the rest are too few to close it. So all of them **leap** over
//! those views. Each says what its journal holds, and all sign one finalization:
//!
//! - **in a view in which nobody can have voted**, three past the highest certificate ([`super::rejoin`] says why);
//! - **for the last block that can have been final.** A final block has a quorum's votes to finalise it, and one of
//!   those is in a journal that is left, beside the block. Whatever was notarised in a later view extends it. So the
//!   latest block that anyone remembers voting to finalise extends every final one.
//!
//! That holds if more than a third of the journals are up to date, and their validators honest. Nobody can tell that
//! from here, so each validator leaps only on its operator's word, and only if all the others do.

use std::collections::BTreeMap;
use std::pin::pin;
use std::time::Duration;

use commonware_consensus::Viewable;
use commonware_consensus::simplex::types::{Artifact, Attributable, Finalization, Finalize, Proposal};
use commonware_consensus::types::{Epoch, Round, View};
use commonware_cryptography::certificate::Scheme as _;
use commonware_p2p::{Receiver, Recipients, Sender};
use commonware_parallel::Sequential;
use commonware_utils::Participant;
use commonware_utils::iter::NonEmpty;
use commonware_utils::ordered::Quorum;
use futures::future::{Either, select};

use super::links::Channel;
use super::remains::Remains;
use super::{Hash, Runtime, Scheme};

const POLL: Duration = Duration::from_millis(50);
const COMPLAIN_EVERY: Duration = Duration::from_secs(10);
/// How often a validator that has leapt repeats its vote, for those that are still to hear it.
const REPEATS: usize = 200;

impl Remains {
    fn is_signed<E: Runtime>(&self, context: &mut E, scheme: &Scheme, by: Participant) -> bool {
        self.anchor.iter().chain(&self.highest).all(|it| it.verify(context, scheme, &Sequential))
            && self.vote.as_ref().is_none_or(|vote| vote.signer() == by && vote.verify(context, scheme, &Sequential))
    }

    fn send<E: Runtime>(&self, channel: &mut Channel<E>) {
        channel.0.send(Recipients::All, self.clone().encode(), true);
    }
}

/// What all are to sign, or why there can be no leap yet.
fn landing(
    own: &Remains,
    others: &BTreeMap<Participant, Remains>,
    validators: usize,
) -> Result<Proposal<Hash>, &'static str> {
    if others.len() + 1 < validators {
        return Err(
            "it needs every validator to be running with `recover = true`. If that line is left over, take it out",
        );
    }
    let all = || others.values().chain([own]);
    let anchors = || all().filter_map(Remains::anchor);
    let anchor = anchors().max_by_key(|it| it.view()).filter(|_| anchors().count() > (validators - 1) / 3);
    let anchor = anchor.ok_or("too few validators have their disks, so final blocks could be lost")?;
    let highest = all().flat_map(|it| it.anchor.iter().chain(&it.highest)).map(|it| it.view().get()).max();
    let view = View::new(highest.unwrap_or_default().saturating_add(3));
    Ok(Proposal { round: Round::new(Epoch::zero(), view), parent: anchor.view(), payload: anchor.payload })
}

/// Returns the finalization from which to go on, once every validator has signed it.
pub(super) async fn leap<E: Runtime>(
    mut context: E,
    scheme: Scheme,
    mut channel: Channel<impl Runtime>,
    journal: &[Artifact<Scheme, Hash>],
) -> Finalization<Scheme, Hash> {
    let (validators, mut own, mut others) = (scheme.participants().len(), Remains::of(journal), BTreeMap::new());
    let (mut next_poll, mut next_complaint) = (context.current(), context.current() + COMPLAIN_EVERY);
    let finalization = loop {
        if context.current() >= next_poll {
            own.send(&mut channel);
            next_poll = context.current() + POLL;
        }
        let heard = match select(pin!(channel.1.recv()), pin!(context.sleep_until(next_poll))).await {
            Either::Left((Ok((key, bytes)), _)) => {
                scheme.participants().index(&key).zip(Remains::decode(bytes, validators))
            }
            // The network has stopped, which ends the caller too.
            Either::Left((Err(_), _)) => std::future::pending().await,
            Either::Right(_) => None,
        };
        others.extend(heard.filter(|(peer, remains)| remains.is_signed(&mut context, &scheme, *peer)));
        match landing(&own, &others, validators) {
            Ok(proposal) if own.vote.is_none() => own.vote = Finalize::sign(&scheme, proposal),
            Err(why) if context.current() >= next_complaint => {
                tracing::error!(answering = others.len() + 1, "the ledger cannot be recovered yet: {why}");
                next_complaint = context.current() + COMPLAIN_EVERY;
            }
            _ => {}
        }
        let Some(vote) = &own.vote else { continue };
        let agreeing = || others.values().flat_map(|it: &Remains| &it.vote).filter(|it| it.proposal == vote.proposal);
        if agreeing().count() + 1 == validators {
            let votes = Vec::from_iter(agreeing());
            let votes = NonEmpty::new(vote, votes.into_iter());
            if let Ok(finalization) = Finalization::from_finalizes(&scheme, votes, &Sequential) {
                break finalization;
            }
        }
    };
    tracing::info!(view = %finalization.view(), "all agree where to go on from: restart no validator while they catch up");
    context.spawn(move |context| async move {
        for _ in 0..REPEATS {
            own.send(&mut channel);
            context.sleep(POLL).await;
        }
    });
    finalization
}
