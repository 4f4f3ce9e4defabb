//! The ledger of a venue that has stopped, and the checks that it lacks no result.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use qm_audit::{Kind, Report};
use qm_custody::{Books, is_void};
use qm_home::folder::Via;
use qm_home::reader::{Disks, Reader, most_behind};
use qm_ledger::Ledger;
use qm_market::Slot;
use qm_node::BalanceShare;
use qm_primitives::NodeSet;
use qm_protocol::Venue;
use qm_protocol::ordering::Witnesses;

pub const LATER_COPY: &str = "Start again, with --ledger for every validator's data folder and archive that is left";

// Where to read it from. A doc comment here would become the help of each command that takes these.
#[derive(Default, clap::Args)]
pub struct Copies {
    /// Read the ledger from a copy of a validator's data folder, or from an archive (a folder or s3://BUCKET/PREFIX).
    /// Give every one that is left, and no older backup: it takes those of three validators of four, and the one that
    /// is furthest on is used
    #[arg(long, global = true, value_name = "DATA")]
    ledger: Vec<PathBuf>,
    // Lets a command that asks the validators read an archive too. Off by default, as the genesis file lists no
    // archive. See journal/bugs/M16-the-last-resort-and-archives.md.
    /// The same as --ledger for an archive, but with no --ledger the validators are still asked
    #[arg(long, global = true)]
    archive: Option<String>,
    // Gives balances where the command would refuse. Off by default, as a result of the last moment can then be missed:
    // one validator once gave balances without a fill, where with three disks or four, 51 kills just after a fill lost
    // none. Use it only when fewer than three validators' disks are left. See
    // journal/bugs/M4-a-ledger-that-is-too-old.md.
    /// Go on with too few copies to be sure of the last result, as every other validator's data is lost. With no copy
    /// at all, ask the validators
    #[arg(long, global = true)]
    no_other_copy: bool,
    // Lets a successor with a mistake in its description be succeeded in its turn, or wound up. Off by default, as it reads
    // no ledger. Use it when the validators never made a block: a party that has seen a result refuses. See
    // journal/succession.md.
    /// The venue never made a block, so there is no ledger to read
    #[arg(long, global = true, conflicts_with_all = ["ledger", "archive"])]
    never_started: bool,
}

impl Copies {
    /// Just these, however few they are.
    pub fn only(ledger: Vec<PathBuf>) -> Self {
        Self { ledger, no_other_copy: true, ..Self::default() }
    }

    /// The folders and archives that were named.
    pub fn disks(&self, venue: &Venue) -> Result<Disks> {
        let mut disks = Disks::open(venue, &self.ledger)?;
        self.archive.iter().try_for_each(|archive| disks.add_archive(venue, archive))?;
        Ok(disks)
    }

    /// Fails unless the ledger has every result that there has been, or `--no-other-copy` takes that on trust.
    pub async fn read(&self, venue: &Arc<Venue>, via: Via) -> Result<Ledger> {
        Ok(self.read_on_basis(venue, via).await?.0)
    }

    /// The same, and which of the two it is.
    pub async fn read_on_basis(&self, venue: &Arc<Venue>, via: Via) -> Result<(Ledger, Basis)> {
        if self.never_started {
            // By that word there is no block to lack.
            return Ok((Ledger::new(venue.clone()), Basis::EnoughCopies));
        }
        let disks = self.disks(venue)?;
        let start = if self.ledger.is_empty() {
            Reader::open(venue, via, &Disks::default()).await?.ledger
        } else {
            Ledger::new(venue.clone())
        };
        let (ledger, whole_copies) = disks.read(start)?;
        // What running validators send counts for nothing: one of them can make a dead ledger seem to move, by playing
        // its blocks again at their own pace.
        let needed = most_behind(venue) + 1;
        ensure!(
            whole_copies >= needed || self.no_other_copy,
            "this ledger may be too old: it takes the data of {needed} validators, all of it, to be sure of its last \
             result, and this is from {whole_copies}. {LATER_COPY}. If fewer are left, add --no-other-copy"
        );
        Ok((ledger, if whole_copies >= needed { Basis::EnoughCopies } else { Basis::TooFewCopies }))
    }
}

/// What a ledger was read from.
#[derive(Clone, Copy, PartialEq)]
pub enum Basis {
    /// So many validators' data that it has every block with a certificate.
    EnoughCopies,
    TooFewCopies,
}

impl Basis {
    /// Fails if the share's node saw a result that the ledger lacks, and that a client may have acted on.
    pub fn check_share(self, ledger: &Ledger, share: &BalanceShare, by: &str) -> Result<()> {
        if self == Self::EnoughCopies && share.is_ahead_by_a_pledge {
            return Ok(());
        }
        check_not_older(ledger, share.last_result, by)
    }

    /// Fails if a result may have passed both the copies and these nodes by. Three nodes have noted each that was released.
    pub fn check_witnesses(self, nodes: NodeSet) -> Result<()> {
        ensure!(
            self == Self::EnoughCopies || nodes.len() >= Witnesses::NEEDED,
            "there is no telling whether this ledger has the last result: with so few validators' data, that takes the \
             shares of {} operators, and these are from {}. If no more can be had, add --no-other-share",
            Witnesses::NEEDED,
            nodes.len()
        );
        Ok(())
    }
}

/// A result that anybody has seen as final may have been acted on, so a ledger without it is of no use.
pub fn check_not_older(ledger: &Ledger, seen: Option<Slot>, by: &str) -> Result<()> {
    match seen.filter(|&slot| slot >= ledger.next_verdict()) {
        Some(slot) => bail!("this ledger is too old: {by} has seen a final result in slot {slot}. {LATER_COPY}"),
        None => Ok(()),
    }
}

/// The same for what the custodian has seen. `report` is its auditor's.
pub fn check_against_custodian(ledger: &Ledger, books: &Books, report: &Report) -> Result<()> {
    check_not_older(ledger, books.last_slot(), "one of your commands")?;
    check_not_older(ledger, report.last_result, "your auditor")?;
    let void = report.findings.iter().find(|finding| finding.kind == Kind::Void && !is_void(ledger, finding.first));
    void.map_or(Ok(()), |void| bail!("this ledger is too old: your auditor has seen a halt, at {void}. {LATER_COPY}"))
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;
    use std::net::TcpListener;

    use qm_audit::{Auditor, RecordSource, Scope};
    use qm_ledger::testing::{BLOCK_TIME, Stage};
    use qm_net::{Settings, Shell};
    use qm_primitives::Time;
    use qm_protocol::{Action, Core, Event, FinalBlock, LedgerMessage, MemoryDisk, Message, Peer};
    use qm_record::{Record, Segment};
    use tempfile::TempDir;

    use super::*;

    /// A validator that plays old blocks to whoever asks, at the pace at which they were made.
    struct Replayer {
        blocks: VecDeque<FinalBlock>,
        due: Option<(Peer, Time)>,
    }

    impl Core for Replayer {
        type Note = ();

        fn handle(&mut self, now: Time, event: Event<()>, out: &mut Vec<Action<()>>) {
            if let Event::Message(peer, _) = event {
                self.due.get_or_insert((peer, now));
            }
            if let Some((peer, due)) = self.due.take_if(|(_, due)| *due <= now)
                && let Some(block) = self.blocks.pop_front()
            {
                out.push(Action::Send(vec![peer], Message::Ledger(LedgerMessage::Block(block))));
                self.due = Some((peer, due + BLOCK_TIME));
            }
        }

        fn wake_at(&self) -> Option<Time> {
            self.due.map(|(_, due)| due)
        }
    }

    async fn assert_replay_is_refused(stage: Stage) {
        let address = TcpListener::bind("127.0.77.8:0").unwrap().local_addr().unwrap().to_string();
        let settings = Settings::taking_everything(stage.keyring.validator(0).identity, stage.venue.id);
        let replayer = Replayer { blocks: stage.blocks.clone().into(), due: None };
        let _validator = Shell::start(replayer, settings.listen(&address)).unwrap();
        let servers = stage.venue.genesis.validators.iter().chain(&stage.venue.genesis.relays);
        let via = servers.map(|server| (server.address.clone(), address.clone())).collect();
        let read = Copies::default().read(&stage.venue, via).await.map(|ledger| ledger.next_verdict());
        assert!(read.is_err(), "it ends before {read:?}, and the ledger before {}", stage.ledger.next_verdict());
    }

    #[tokio::test]
    async fn one_validator_cannot_pass_off_the_start_of_a_dead_ledger_as_a_moving_one() {
        let mut stage = Stage::opened();
        stage.slots(8);
        assert_replay_is_refused(stage).await;
    }

    /// By this party's clock, every block is new.
    #[tokio::test]
    async fn replayed_blocks_are_refused_by_a_party_whose_clock_is_slow() {
        let mut stage = Stage::new(|_| {});
        stage.now = Time::now() + std::time::Duration::from_hours(24);
        let mut stage = stage.open();
        stage.slots(60);
        assert_replay_is_refused(stage).await;
    }

    #[tokio::test]
    async fn the_ledger_is_no_older_than_an_archive_that_was_given_by_either_flag() {
        let (mut stage, folders) = (Stage::opened(), [(); 2].map(|()| TempDir::new().unwrap()));
        let [old, new] = folders.each_ref().map(|folder| {
            stage.slots(2);
            let record = Record::create(folder.path().to_str().unwrap(), &stage.venue).unwrap();
            record.put_segment(Slot(0), &Segment { blocks: stage.blocks.clone(), ..Segment::default() }).unwrap();
            record.to_string()
        });
        for (ledger, archive) in [(&old, &new), (&new, &old)] {
            let mut copies = Copies { archive: Some(archive.clone()), ..Copies::only(vec![ledger.into()]) };
            assert_eq!(copies.read(&stage.venue, Via::new()).await.unwrap().head(), stage.ledger.head());
            copies.no_other_copy = false;
            assert!(copies.read(&stage.venue, Via::new()).await.is_err(), "an archive may lack the last blocks");
        }
    }

    #[test]
    fn a_ledger_that_lacks_a_result_which_the_custodians_auditor_has_seen_is_refused() {
        let mut stage = Stage::opened();
        stage.slots(2);
        let copy = stage.ledger.clone();
        stage.slots(3);
        let audit = |report, to, blocks: &[FinalBlock]| {
            let record = Record::in_memory(&stage.venue).unwrap();
            record.put_segment(Slot(0), &Segment { blocks: blocks.to_vec(), ..Segment::default() }).unwrap();
            let mut source = RecordSource::new(stage.venue.clone(), record).unwrap();
            let scope = Scope { to, as_of: Some(stage.now), ..Scope::default() };
            let mut auditor = Auditor::resume(stage.venue.clone(), scope, report, None).unwrap();
            while auditor.step(&mut source, stage.now).unwrap() != qm_audit::Step::Finished {}
            auditor.report().clone()
        };
        let (books, early) = (Books::default(), &stage.blocks[..copy.height() as usize]);
        assert!(check_against_custodian(&copy, &books, &audit(Report::default(), None, early)).is_ok());

        // A later life that has not got as far forgets nothing.
        for to in [None, Some(Slot(0))] {
            let report = audit(audit(Report::default(), to, &stage.blocks), None, early);
            assert!(check_against_custodian(&stage.ledger, &books, &report).is_ok());
            let refusal = check_against_custodian(&copy, &books, &report).expect_err("old balances are given");
            assert!(refusal.to_string().contains("your auditor has seen a final result"), "{refusal}");
        }
    }

    fn share(stage: &Stage, last_result: Option<Slot>, is_ahead_by_a_pledge: bool) -> BalanceShare {
        let unopened = Ledger::new(stage.venue.clone());
        let mut share = BalanceShare::new(&unopened, &stage.keyring.node(0), &MemoryDisk::default()).unwrap();
        (share.last_result, share.is_ahead_by_a_pledge) = (last_result, is_ahead_by_a_pledge);
        share
    }

    /// The one disk that is left is of the validator that had not signed for the last result. A trader has seen that
    /// result, so three nodes had noted it. The others died before they had.
    #[test]
    fn the_only_copy_that_is_left_is_refused_if_it_lacks_the_last_result() {
        let mut stage = Stage::opened();
        stage.slots(2);
        let copy = stage.ledger.clone();
        stage.slots(1);
        assert!(check_against_custodian(&copy, &Books::default(), &Report::default()).is_ok());
        let [behind, ahead] = [&copy, &stage.ledger].map(|seen| share(&stage, seen.hidden_state().slot, false));
        let check = |givers: NodeSet, releasers: NodeSet| {
            let mut shares = givers.iter().map(|seat| if releasers.contains(seat) { &ahead } else { &behind });
            shares.try_for_each(|share| Basis::TooFewCopies.check_share(&copy, share, "a node"))?;
            Basis::TooFewCopies.check_witnesses(givers)
        };
        for givers in (3..=7).flat_map(|count| NodeSet::ALL.subsets(count)) {
            assert!(
                NodeSet::ALL.subsets(3).all(|releasers| check(givers, releasers).is_err()),
                "the last result is lost"
            );
            assert_eq!(check(givers, NodeSet::EMPTY).is_ok(), givers.len() >= 5);
        }
    }

    #[test]
    fn a_result_that_was_only_pledged_is_passed_over_if_the_copies_show_that_it_has_no_certificate() {
        let mut stage = Stage::opened();
        stage.slots(2);
        let is_taken = |basis: Basis, is_pledge| {
            basis
                .check_share(&stage.ledger, &share(&stage, Some(stage.ledger.next_verdict()), is_pledge), "a node")
                .is_ok()
        };
        assert!(is_taken(Basis::EnoughCopies, true), "the balances are locked");
        assert!(!is_taken(Basis::EnoughCopies, false) && !is_taken(Basis::TooFewCopies, true));
    }
}
