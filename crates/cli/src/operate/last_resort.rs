//! The last resort: any three operators give the custodian every final balance, from their own disks.
//!
//! The custodian signs a request, which names one state and a key. Each operator answers with its
//! [share](qm_node::BalanceShare) of that state, encrypted to that key and signed. Nothing has to be running: each
//! party can read the ledger from a copy of a validator's data, which it checks against the genesis file.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use qm_audit::{Kind, Report};
use qm_gateway::Listing;
use qm_ledger::Ledger;
use qm_market::{Direction, Holding, Slot, Transfer};
use qm_mpc::{Ciphertext, Point};
use qm_net::{FolderDisk, write_atomically};
use qm_node::{BalanceShare, BalancesError, FinalBalances};
use qm_primitives::{Digest, NodeId, Signed, Statement, encode};
use qm_protocol::{Secrets, Venue};
use qm_record::Record;
use zeroize::Zeroizing;

use super::books::{Books, is_void};
use super::winding_up::WindingUp;
use crate::audit::AuditFolder;
use crate::folder::{Folder, Via, read_text};
use crate::output::remark;
use crate::reader::Reader;

const LATER_COPY: &str = "Start again, with --ledger for every validator's data folder that is left";

#[derive(clap::Args)]
pub struct LastResort {
    #[command(subcommand)]
    step: Step,
    /// Read the ledger from a copy of a validator's data folder. Give every one that is left, and no older backup:
    /// it takes those of three validators of four, and the one that is furthest on is used
    #[arg(long, global = true, value_name = "DATA")]
    ledger: Vec<PathBuf>,
    // Gives balances where the command would refuse. That gain was not measured. Off by default, as a result of the
    // last moment can then be missed: one validator once gave balances without a fill, where with three disks or four,
    // 51 kills just after a fill lost none. Use it only when fewer than three validators' disks are left. See
    // journal/bugs/M4-a-ledger-that-is-too-old.md.
    /// Go on with too few copies to be sure of the last result, as every other validator's data is lost. With no copy
    /// at all, ask the validators
    #[arg(long, global = true)]
    no_other_copy: bool,
}

#[derive(clap::Subcommand)]
enum Step {
    /// For the custodian: print a request for the operators' shares of the final balances
    Request {
        /// The custodian's folder
        folder: PathBuf,
    },
    /// For a node's operator: answer the request. The share holds no key, and only the custodian can read it
    Share {
        /// The node's folder
        folder: PathBuf,
        /// What the custodian's `last-resort request` printed
        request: PathBuf,
        /// The file to write
        #[arg(long)]
        out: PathBuf,
    },
    /// For the custodian: check three or more shares, print every balance as CSV, and list what is owed and paid
    Balances {
        /// The custodian's folder
        folder: PathBuf,
        /// What the operators' `last-resort share` wrote
        shares: Vec<PathBuf>,
        // Completes the list of what is owed and paid. The gain was not measured. Off by default, as the genesis file
        // lists no archive. Give one if the books are old or lost, or no share has the last state. See
        // journal/bugs/M2-old-verdicts.md and journal/bugs/R1-a-state-on-three-disks.md.
        /// An archive, as a folder or s3://BUCKET/PREFIX, for old verdicts that the custodian's books lack, and for a
        /// state that only three other nodes had
        #[arg(long)]
        archive: Option<String>,
    },
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Request {
    /// The hash of the masked state.
    state: Digest,
    /// What the shares are to be encrypted to.
    key: Point,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Answer {
    state: Digest,
    seat: NodeId,
    share: Ciphertext,
}

impl Statement for Request {
    const DOMAIN: &'static str = "quillmark request for balances";
}

impl Statement for Answer {
    const DOMAIN: &'static str = "quillmark share of balances";
}

impl LastResort {
    pub async fn run(self) -> Result<()> {
        let (Step::Request { folder } | Step::Share { folder, .. } | Step::Balances { folder, .. }) = &self.step;
        let folder = Folder(folder.clone());
        let (venue, secrets) = (folder.venue()?, folder.secrets()?);
        let is_custodian = secrets.identity.public() == venue.genesis.custodian;
        ensure!(
            is_custodian || matches!(self.step, Step::Share { .. }),
            "{} does not hold this venue's custodian key",
            folder.0.display()
        );
        let ledger = read_whole_ledger(&venue, folder.config()?.via, &self.ledger, self.no_other_copy).await?;
        match ledger.hidden_state().slot {
            Some(slot) => remark!("At block {} of the ledger, the last result is slot {slot}'s.", ledger.height()),
            None => remark!("At block {} of the ledger, no slot has had a result.", ledger.height()),
        }
        match &self.step {
            Step::Request { .. } => {
                let report = AuditFolder::of_custodian(&folder).report(&venue)?;
                check_against_custodian(&ledger, &Books::open(&folder.0, &venue)?, &report)?;
                request(&ledger, &secrets)
            }
            Step::Share { request, out, .. } => share(&ledger, &folder, &secrets, request, out),
            Step::Balances { shares, archive, .. } => {
                let report = AuditFolder::of_custodian(&folder).report(&venue)?;
                let mut books = Books::open(&folder.0, &venue)?;
                check_against_custodian(&ledger, &books, &report)?;
                if let Some(archive) = archive.as_ref().filter(|_| books.lacking(&ledger) > 0) {
                    books = books.filled_from(archive, &ledger).await?;
                }
                balances(&ledger, &secrets, &books, &report, shares, archive.as_deref())?;
                say_whether_verified(&ledger, &report);
                Ok(())
            }
        }
    }
}

/// Fails unless the ledger has every result that there has been, or `no_other_copy` takes that on trust.
async fn read_whole_ledger(venue: &Arc<Venue>, via: Via, copies: &[PathBuf], no_other_copy: bool) -> Result<Ledger> {
    let Reader { ledger, whole_copies, .. } = Reader::open(venue, via, copies).await?;
    // A result is on the disks of the quorum that signed for it. So many may not have signed, and as many again may have
    // signed and hand in an older copy. What running validators send counts for nothing: one of them can make a dead
    // ledger seem to move, by playing its blocks again at their own pace.
    let needed = 2 * (venue.genesis.validators.len() - venue.quorum()) + 1;
    ensure!(
        whole_copies >= needed || no_other_copy,
        "this ledger may be too old: it takes the data of {needed} validators, all of it, to be sure of its last result, \
         and this is from {whole_copies}. {LATER_COPY}. If fewer are left, add --no-other-copy"
    );
    Ok(ledger)
}

/// A result that anybody has seen as final may have been acted on, so a ledger without it is of no use.
fn check_not_older(ledger: &Ledger, seen: Option<Slot>, by: &str) -> Result<()> {
    match seen.filter(|&slot| slot >= ledger.next_verdict()) {
        Some(slot) => bail!("this ledger is too old: {by} has seen a final result in slot {slot}. {LATER_COPY}"),
        None => Ok(()),
    }
}

/// The same for what the custodian has seen. `report` is its auditor's.
fn check_against_custodian(ledger: &Ledger, books: &Books, report: &Report) -> Result<()> {
    check_not_older(ledger, books.last_slot(), "one of your commands")?;
    check_not_older(ledger, report.last_result, "your auditor")?;
    let void = report.findings.iter().find(|finding| finding.kind == Kind::Void && !is_void(ledger, finding.first));
    void.map_or(Ok(()), |void| bail!("this ledger is too old: your auditor has seen a halt, at {void}. {LATER_COPY}"))
}

fn request(ledger: &Ledger, custodian: &Secrets) -> Result<()> {
    for (record, _) in ledger.chain() {
        remark!(
            "WARNING: slot {} was under way. If any validator got further, it may have a result, and traders may have seen it.",
            record.slot
        );
    }
    let request = Request { state: ledger.hidden_state().digest, key: custodian.exchange.public() };
    let signed = custodian.identity.sign(&ledger.venue().id, request);
    Ok(crate::output::print(&(hex::encode(encode(&signed)) + "\n"))?)
}

fn share(ledger: &Ledger, folder: &Folder, operator: &Secrets, request: &Path, out: &Path) -> Result<()> {
    let (venue, state) = (ledger.venue(), ledger.hidden_state().digest);
    let signed = hex::decode(read_text(request)?.trim()).ok().and_then(|bytes| borsh::from_slice(&bytes).ok());
    let signed: Signed<Request> = signed.with_context(|| format!("{} is not a request", request.display()))?;
    let request = signed.verify(&venue.id, &venue.genesis.custodian).context("the request is not the custodian's")?;
    ensure!(
        request.state == state,
        "the request is for other balances than the last on this ledger. If the venue is still trading, give no share"
    );
    let share = BalanceShare::new(ledger, operator, &FolderDisk::inspect(&folder.data())?)?;
    check_not_older(ledger, share.last_result, "this node")?;
    let encrypted = Ciphertext::new(&request.key, &Zeroizing::new(encode(&share)), &rand::random())?;
    let answer = operator.identity.sign(&venue.id, Answer { state, seat: share.seat, share: encrypted });
    write_atomically(out, &[&encode(&answer)])?;
    remark!("{} is the share of {}. Hand it to the custodian.", out.display(), share.seat);
    Ok(())
}

fn read_share(ledger: &Ledger, custodian: &Secrets, path: &Path) -> Result<BalanceShare> {
    let signed: Signed<Answer> = borsh::from_slice(&std::fs::read(path)?).context("it is not a share")?;
    let Answer { state, seat, share } = &signed.body;
    let mut operators = ledger.epochs().iter().map(|record| &record.nodes[seat.index()].endpoint.key);
    ensure!(operators.any(|key| signed.verify(&ledger.venue().id, key).is_ok()), "it is not signed by {seat}");
    ensure!(*state == ledger.hidden_state().digest, "{seat} gave it for other balances than the last on this ledger");
    let share = borsh::from_slice::<BalanceShare>(&share.open(&custodian.exchange)?).ok();
    share.filter(|share| share.seat == *seat).with_context(|| format!("{seat} signed something that is not its share"))
}

/// If no share has the masked state, the archive may.
fn put_together(ledger: &Ledger, shares: &[BalanceShare], archive: Option<&str>) -> Result<FinalBalances> {
    let hidden = ledger.hidden_state();
    match (FinalBalances::from_shares(ledger, shares, None), archive.zip(hidden.slot.zip(hidden.tape))) {
        (Err(BalancesError::NoState), Some((archive, (slot, (_, tape))))) => {
            let copy = Record::open(archive)?.state(slot, tape.0)?;
            FinalBalances::from_shares(ledger, shares, copy.as_ref())
                .context("get a share from another operator, or name another archive")
        }
        (read @ Err(BalancesError::NoState), _) => read.context("get a share from another operator, or add --archive"),
        (read, _) => read.context("get a share from another operator"),
    }
}

fn balances(
    ledger: &Ledger,
    custodian: &Secrets,
    books: &Books,
    report: &Report,
    paths: &[PathBuf],
    archive: Option<&str>,
) -> Result<()> {
    let mut shares = Vec::new();
    for path in paths {
        match read_share(ledger, custodian, path) {
            Ok(share) => shares.push(share),
            Err(error) => remark!("WARNING: {} is left out: {error:#}.", path.display()),
        }
    }
    for share in &shares {
        check_not_older(ledger, share.last_result, &share.seat.to_string())?;
    }
    let read = put_together(ledger, &shares, archive)?;
    read.wrong.iter().for_each(|seat| remark!("WARNING: the share of {seat} is wrong, and is left out."));

    let wound_up = WindingUp::new(ledger, &read, books, report);
    let (venue, listing) = (ledger.venue(), Listing::of(&ledger.venue().genesis));
    let holdings = || Holding::all(venue.genesis.limits.assets);
    let mut csv = String::from("account,holding,amount\n");
    for (account, held) in &wound_up.balances {
        let account = account.to_string().replace(' ', "");
        for holding in holdings().filter(|&holding| held.get(holding) > 0) {
            writeln!(csv, "{account},{},{}", listing.holding(holding), listing.amount(holding, held.get(holding)))?;
        }
    }
    crate::output::print(&csv)?;

    crate::output::print_beside(&String::from_iter(wound_up.lines.iter().map(|line| format!("{line}\n"))))?;
    if books.lacking(ledger) > 0 {
        check_totals(ledger, &read)?;
        remark!("The balances add up to the ledger's totals.");
    }
    books.check_whole(ledger).context("not all that is owed or was paid is listed")?;
    wound_up.add_up(ledger)?.iter().for_each(|sum| remark!("{sum}"));
    remark!("The shares fit the commitments on the ledger, and the balances add up with what is owed and was paid.");
    Ok(())
}

/// Balances that add up can still have been moved between accounts. Only the proofs rule that out.
fn say_whether_verified(ledger: &Ledger, report: &Report) {
    match ledger.hidden_state().slot.map_or(Ok(()), |slot| report.vouches_for(slot)) {
        Ok(()) => {
            remark!("Your auditor has verified every result that led to them, but for any gap that was accepted.")
        }
        Err(why) => remark!("WARNING: NOT VERIFIED. From here on, these balances rest on the nodes' word: {why}."),
    }
}

/// The ledger counts a deposit from when it is queued, and a withdrawal from when its verdict is out.
fn check_totals(ledger: &Ledger, read: &FinalBalances) -> Result<()> {
    let goes = |direction| move |it: &Transfer| it.direction == direction;
    let unapplied = ledger.queued_transfers().iter().map(|it| it.transfer).filter(goes(Direction::Deposit));
    let applied = read.late_verdicts.iter().filter(|it| it.took_effect).map(|it| it.instructed.transfer);
    let holdings = Holding::all(ledger.venue().genesis.limits.assets);
    let mut totals = BTreeMap::from_iter(holdings.map(|holding| (holding, ledger.total(holding))));
    for transfer in unapplied.chain(applied.filter(goes(Direction::Withdrawal))) {
        totals.entry(transfer.holding).and_modify(|total| *total = total.saturating_sub(transfer.amount));
    }
    let listing = Listing::of(&ledger.venue().genesis);
    for (holding, expected) in totals {
        let sum: u64 = read.balances.iter().map(|(_, held)| held.get(holding)).sum();
        let [name, sum_text, expected_text] =
            [listing.holding(holding), &listing.amount(holding, sum), &listing.amount(holding, expected)];
        ensure!(
            sum == expected,
            "the balances of {name} add up to {sum_text}, and the ledger's total is {expected_text}"
        );
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;
    use std::net::TcpListener;

    use qm_audit::{Auditor, RecordSource, Scope};
    use qm_ledger::testing::{BLOCK_TIME, Stage};
    use qm_net::{Settings, Shell};
    use qm_primitives::Time;
    use qm_protocol::{Action, Core, Event, FinalBlock, LedgerMessage, Message, Peer};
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
        let read = read_whole_ledger(&stage.venue, via, &[], false).await.map(|ledger| ledger.next_verdict());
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
    async fn nor_to_a_party_whose_clock_is_slow() {
        let mut stage = Stage::new(|_| {});
        stage.now = Time::now() + std::time::Duration::from_hours(24);
        let mut stage = stage.open();
        stage.slots(60);
        assert_replay_is_refused(stage).await;
    }

    #[test]
    fn a_ledger_that_lacks_a_result_which_the_custodians_auditor_has_seen_is_refused() {
        let (mut stage, folder) = (Stage::opened(), TempDir::new().unwrap());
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
        let (books, early) =
            (Books::open(folder.path(), &stage.venue).unwrap(), &stage.blocks[..copy.height() as usize]);
        assert!(check_against_custodian(&copy, &books, &audit(Report::default(), None, early)).is_ok());

        // A later life that has not got as far forgets nothing.
        for to in [None, Some(Slot(0))] {
            let report = audit(audit(Report::default(), to, &stage.blocks), None, early);
            assert!(check_against_custodian(&stage.ledger, &books, &report).is_ok());
            let refusal = check_against_custodian(&copy, &books, &report).expect_err("old balances are given");
            assert!(refusal.to_string().contains("your auditor has seen a final result"), "{refusal}");
        }
    }

    /// The one disk that is left is of the validator that had not signed for the last result. A trader has seen that
    /// result, and the nodes died before they had noted it.
    #[test]
    #[should_panic(expected = "the last result is lost")]
    fn the_only_copy_that_is_left_is_refused_if_it_lacks_the_last_result() {
        let (mut stage, folder) = (Stage::opened(), TempDir::new().unwrap());
        stage.slots(2);
        let (copy, noted) = (stage.ledger.clone(), stage.ledger.hidden_state().slot);
        stage.slots(1);
        assert!(check_not_older(&copy, stage.ledger.hidden_state().slot, "a trader").is_err());
        let books = Books::open(folder.path(), &stage.venue).unwrap();
        let checked =
            check_against_custodian(&copy, &books, &Report::default()).and(check_not_older(&copy, noted, "a node"));
        assert!(checked.is_err(), "the last result is lost");
    }
}
