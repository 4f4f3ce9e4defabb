//! When an audit was asked, in the ledger's steady time.
//!
//! Only the ledger's tip says how far its time has been set back. By any earlier block the audit could end too soon.
//! So an audit of a running venue passes only if it has read a block that a quorum of validators vouch for as the latest.

use std::sync::Arc;

use anyhow::{Result, ensure};
use qm_audit::Auditor;
use qm_home::reader::Search;
use qm_primitives::Time;
use qm_protocol::{Header, SetBack, Venue};
use qm_record::Record;
use tokio::runtime::Handle;

/// What is known of the end of a source.
#[derive(Clone, Copy)]
pub enum Tip {
    /// The last block's time, and how far that has been set back.
    Dated(Time, SetBack),
    /// The same of a running venue, until the auditor has read the block at this height.
    Vouched(Time, SetBack, u64),
    /// Blocks came up to this one, and too few validators vouched for any as the latest.
    Doubted(u64),
    /// That was so at the second time of asking.
    Unvouched,
    /// Nobody had a block after this one. That may be an old one, so there is no date unless the ledger goes on.
    Stalled(u64),
}

fn last_header(venue: &Venue, record: &Record) -> Option<Header> {
    record.tip().ok()??.verify(venue).ok().cloned()
}

impl Tip {
    /// A record whose last block cannot be read is read to its end.
    pub fn of_record(venue: &Venue, record: &Record) -> Self {
        last_header(venue, record).map_or(Self::Stalled(u64::MAX), |last| Self::Dated(last.time, last.set_back))
    }

    /// Asks the relays as well as the validators.
    pub fn of_venue(venue: &Arc<Venue>, archive: Option<&str>) -> Self {
        let search = Handle::current().block_on(async {
            let mut search = Search::of_all_servers(venue);
            search.finish_with_progress().await;
            search
        });
        let (ledger, height) = (&search.furthest.ledger, search.height());
        if search.is_borne_out() {
            return Self::Vouched(ledger.time(), ledger.set_back(), ledger.height());
        }
        if !search.furthest.is_stalled || height > ledger.height() {
            return Self::Doubted(height);
        }
        let archived = archive.and_then(|archive| last_header(venue, &Record::open_of(archive, venue).ok()?));
        Self::Stalled(archived.map_or(height, |last| height.max(last.height)))
    }

    /// Where an audit ends that was asked at this time of day. A slow clock must not end it before a halt.
    pub fn as_of(self, asked: Time) -> Time {
        match self {
            Self::Dated(time, set_back) => set_back.steady(time.max(asked)),
            Self::Vouched(..) | Self::Doubted(_) | Self::Stalled(_) => Time(u64::MAX),
            Self::Unvouched => Time(0),
        }
    }

    /// Looks again if the auditor has got beyond the last block that anybody had, and dates the audit once it has the tip.
    pub fn renew(&mut self, auditor: &mut Auditor, asked: Time, archive: Option<&str>) -> Result<()> {
        let is_passed =
            |tip: Self| matches!(tip, Self::Stalled(height) | Self::Doubted(height) if height < auditor.height());
        if is_passed(*self) {
            *self = match Self::of_venue(auditor.ledger().venue(), archive) {
                Self::Doubted(_) => Self::Unvouched,
                tip => tip,
            };
            ensure!(!is_passed(*self), "cannot tell how far the ledger has got: check that its servers are in reach");
            auditor.set_as_of(self.as_of(asked));
        }
        if let Self::Vouched(time, set_back, height) = *self
            && height <= auditor.height()
        {
            *self = Self::Dated(time, set_back);
            auditor.set_as_of(self.as_of(asked));
        }
        Ok(())
    }

    /// Why an audit of a running venue that has ended may have missed later blocks.
    pub fn doubt(self) -> Option<&'static str> {
        match self {
            Self::Dated(..) => None,
            Self::Vouched(..) => Some("the validators have later blocks, which were not read"),
            Self::Doubted(_) | Self::Unvouched => {
                Some("too few validators have vouched for the latest block, directly or by a relay")
            }
            Self::Stalled(_) => Some("the ledger has stalled, or its later blocks are kept back"),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;
    use std::time::Duration;

    use qm_audit::{Fetched, Next, Scope, Source, Step};
    use qm_ledger::testing::{BLOCK_TIME, Stage};
    use qm_net::{Settings, Shell};
    use qm_primitives::Digest;
    use qm_protocol::{
        Action, Core, Event, FinalBlock, LedgerMessage, Message, Peer, Reached, Transaction, ValidatorId,
    };

    use super::*;

    /// How many blocks were made while the ledger's time was a day ahead, and how far apart.
    const AHEAD: usize = 4;
    const GAP: Duration = Duration::from_secs(2);

    /// Serves whoever has asked last. An honest one also brings the answers of the two that are out of reach.
    struct Validator {
        stage: Stage,
        /// A corrupt one plays those blocks, each in its time. An honest one is slower to answer.
        is_corrupt: bool,
        follower: Option<(Peer, usize)>,
        due: Option<Time>,
    }

    impl Core for Validator {
        type Note = ();

        fn handle(&mut self, now: Time, event: Event<()>, out: &mut Vec<Action<()>>) {
            if let Event::Message(peer, Message::Ledger(LedgerMessage::Follow(height))) = event {
                self.follower = Some((peer, height.saturating_sub(1) as usize));
                self.due = self.due.or(Some(now + Duration::from_secs(if self.is_corrupt { 0 } else { 5 })));
            }
            if let Event::Message(peer, Message::Ledger(LedgerMessage::HowFar(nonce))) = event {
                let (ids, height) = if self.is_corrupt { (0..1, 1) } else { (1..4, self.stage.ledger.height()) };
                for id in ids {
                    let key = self.stage.keyring.validator(id.into()).identity;
                    let reached = key.sign(&self.stage.venue.id, Reached { validator: ValidatorId(id), nonce, height });
                    out.push(Action::Send(vec![peer], Message::Ledger(LedgerMessage::Reached(reached))));
                }
            }
            let (Some((peer, next)), true) = (&mut self.follower, self.due.is_some_and(|due| due <= now)) else {
                return;
            };
            (self.stage.now, self.due) = (now, Some(now + if self.is_corrupt { GAP } else { BLOCK_TIME }));
            self.stage.block(Vec::new());
            let end = if self.is_corrupt { AHEAD.min(*next + 1) } else { self.stage.blocks.len() };
            for block in self.stage.blocks.iter().take(end).skip(std::mem::replace(next, end)) {
                out.push(Action::Send(vec![*peer], Message::Ledger(LedgerMessage::Block(block.clone()))));
            }
        }

        fn wake_at(&self) -> Option<Time> {
            self.due
        }
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn one_validator_cannot_date_an_audit_by_blocks_from_before_a_set_back() {
        let free =
            |nth| TcpListener::bind(format!("127.0.79.{}:0", 10 + nth)).unwrap().local_addr().unwrap().to_string();
        let (addresses, began) = ([0, 1, 2, 3, 4, 5].map(free), Time::now());
        let start = |nth: usize| {
            let mut stage =
                Stage::new(|it| (it.validators, it.relays) = (addresses[..4].into(), addresses[4..].into()));
            for block in 0..AHEAD as u32 {
                stage.now = began + Duration::from_hours(24) + block * GAP;
                stage.block(Vec::new());
            }
            stage.now = began;
            stage.block(vec![Transaction::SetBack]);
            let (venue, identity) = (stage.venue.clone(), stage.keyring.validator(nth).identity);
            let settings = Settings::taking_everything(identity, venue.id).listen(&addresses[nth]);
            (
                venue,
                Shell::start(Validator { stage, is_corrupt: nth == 0, follower: None, due: None }, settings).unwrap(),
            )
        };
        let [(venue, _corrupt), _honest] = [0, 1].map(start);
        let tip = tokio::task::spawn_blocking(move || Tip::of_venue(&venue, None)).await.unwrap();
        assert!(matches!(tip, Tip::Vouched(_, SetBack(1..), _)), "the audit would end before the set-back");
    }

    /// Has these blocks, and keeps back the rest.
    struct Blocks(Vec<FinalBlock>);

    impl Source for Blocks {
        fn next(&mut self, height: u64) -> std::io::Result<Next> {
            Ok(self.0.get(height as usize - 1).cloned().map_or(Next::Wait, Next::Block))
        }

        fn proof(&mut self, _: &Digest) -> std::io::Result<Fetched> {
            Ok(Fetched::Missing)
        }
    }

    /// The ledger's time stands still, so only the height tells the tip from the blocks before it.
    #[test]
    fn an_audit_is_in_doubt_until_it_has_read_the_block_that_was_vouched_for() {
        let mut stage = Stage::new(|_| {});
        let asked = stage.now;
        stage.now = asked + Duration::from_hours(1);
        for _ in 0..10 {
            stage.block(Vec::new());
            stage.now = asked;
        }
        let audit = |given: usize| {
            let mut tip = Tip::Vouched(stage.ledger.time(), stage.ledger.set_back(), 9);
            let scope = Scope { as_of: Some(tip.as_of(asked)), ..Scope::default() };
            let mut auditor = Auditor::new(stage.venue.clone(), scope, Vec::new());
            let mut source = Blocks(stage.blocks[..given].to_vec());
            let has_ended = (0..20).any(|_| {
                let step = auditor.step(&mut source, asked).unwrap();
                tip.renew(&mut auditor, asked, None).unwrap();
                matches!(step, Step::Finished)
            });
            (has_ended, tip.doubt().is_some())
        };
        assert_eq!([audit(8), audit(10)], [(false, true), (true, false)]);
    }
}
