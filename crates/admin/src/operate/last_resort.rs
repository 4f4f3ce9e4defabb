//! The last resort: any three operators give the custodian every final balance, from their own disks.
//!
//! The custodian signs a request, which names one state and a key. Each operator answers with its
//! [share](qm_node::BalanceShare) of that state, encrypted to that key and signed. Nothing has to be running: each
//! party can read the ledger from copies of validators' data and from archives, which it checks against the genesis file.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use qm_api::Listing;
use qm_custody::{Course, Hold, Review, WindingUp};
use qm_home::folder::{Folder, read_text};
use qm_home::output::remark;
use qm_home::reader::Disks;
use qm_ledger::Ledger;
use qm_market::{Direction, Holding, Transfer};
use qm_market::{Price, ReportLine};
use qm_mpc::{Ciphertext, Point};
use qm_net::{FolderDisk, write_atomically};
use qm_node::{BalanceShare, BalancesError, FinalBalances};
use qm_primitives::{Digest, NodeId, Signed, Statement, encode};
use qm_protocol::Secrets;
use zeroize::Zeroizing;

use super::final_ledger::{Basis, Copies, LATER_COPY, check_against_custodian};
use super::post::Post;
use super::{books, wording};
use crate::audit::AuditFolder;

#[derive(clap::Args)]
pub struct LastResort {
    #[command(subcommand)]
    step: Step,
    #[command(flatten)]
    copies: Copies,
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
        // Gives balances where the command would refuse. Off by default, as the nodes that gave no share may have released
        // a later result. Use it only when no five operators can give one. See journal/bugs/M4-a-ledger-that-is-too-old.md.
        /// With --no-other-copy: go on with fewer than five shares, though the last results may then be missing unnoticed
        #[arg(long)]
        no_other_share: bool,
        /// With a vault: write the opened shares to this file, from which its signers read the balances for themselves
        #[arg(long, value_name = "FILE")]
        for_signers: Option<PathBuf>,
    },
    /// For a vault's signer, and then its custodian: say that the venue is over for good, so that the vault pays everybody out
    WindUp {
        /// The signer's folder, or the custodian's
        folder: PathBuf,
        /// What `balances --for-signers` wrote
        shares: PathBuf,
        /// Who is paid for the accounts that have no address. Every member must give the same
        #[arg(long, value_name = "ADDRESS", value_parser = super::address::read_address)]
        unclaimed_to: Option<qm_protocol::Address>,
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
        let (Step::Request { folder }
        | Step::Share { folder, .. }
        | Step::Balances { folder, .. }
        | Step::WindUp { folder, .. }) = &self.step;
        let folder = Folder(folder.clone());
        let (venue, secrets) = (folder.venue()?, folder.secrets()?);
        let check_key = |ledger: Option<&Ledger>| match self.step {
            Step::Share { .. } | Step::WindUp { .. } => Ok(()),
            _ => Post::Custodian.check(&folder, secrets.identity.public(), &venue, ledger),
        };
        check_key(None)?;
        let (ledger, basis) = self.copies.read_on_basis(&venue, folder.config()?.via).await?;
        check_key(Some(&ledger))?;
        match ledger.hidden_state().slot {
            Some(slot) => remark!("At block {} of the ledger, the last result is slot {slot}'s.", ledger.height()),
            None => remark!("At block {} of the ledger, no slot has had a result.", ledger.height()),
        }
        match &self.step {
            Step::Request { .. } => {
                let report = AuditFolder::of_custodian(&folder).report(&venue)?;
                check_against_custodian(&ledger, &books::open(&folder.0, &venue)?, &report)?;
                request(&ledger, &secrets)
            }
            Step::Share { request, out, .. } => share(&ledger, basis, &folder, &secrets, request, out),
            Step::WindUp { shares, unclaimed_to, .. } => {
                let is_custodian = secrets.identity.public() == ledger.posts().custodian;
                let audit =
                    if is_custodian { AuditFolder::of_custodian(&folder) } else { AuditFolder(folder.0.clone()) };
                let (report, books) = (audit.report(&venue)?, books::open(&folder.0, &venue)?);
                check_against_custodian(&ledger, &books, &report)?;
                let opened = std::fs::read(shares).ok().and_then(|bytes| borsh::from_slice::<Vec<_>>(&bytes).ok());
                let opened =
                    opened.with_context(|| format!("{} is not what `--for-signers` wrote", shares.display()))?;
                opened.iter().try_for_each(|it: &BalanceShare| basis.check_share(&ledger, it, &it.seat.to_string()))?;
                let read = put_together(&ledger, &opened, &self.copies.disks(&venue)?)?;
                check_totals(&ledger, &read)?;
                super::wind_up::write_view(&ledger, &report, &read, *unclaimed_to, &audit)
            }
            Step::Balances { shares, no_other_share, for_signers, .. } => {
                let report = AuditFolder::of_custodian(&folder).report(&venue)?;
                let mut books = books::open(&folder.0, &venue)?;
                check_against_custodian(&ledger, &books, &report)?;
                let disks = self.copies.disks(&venue)?;
                for archive in &disks.archives {
                    books = books::filled_from(books, archive, &ledger).await?;
                }
                let review = Review::new(&ledger, &books, &report, Course::Over);
                let shares = read_shares(&ledger, basis, &secrets, shares)?;
                if !no_other_share {
                    basis.check_witnesses(shares.iter().map(|share| share.seat).collect())?;
                }
                balances(&review, &shares, &disks)?;
                if let Some(path) = for_signers {
                    qm_net::write_privately(path, &[&Zeroizing::new(encode(&shares))])?;
                }
                Ok(())
            }
        }
    }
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
    Ok(qm_home::output::print(&(hex::encode(encode(&signed)) + "\n"))?)
}

fn share(ledger: &Ledger, basis: Basis, folder: &Folder, operator: &Secrets, request: &Path, out: &Path) -> Result<()> {
    let (venue, state) = (ledger.venue(), ledger.hidden_state().digest);
    let signed = hex::decode(read_text(request)?.trim()).ok().and_then(|bytes| borsh::from_slice(&bytes).ok());
    let signed: Signed<Request> = signed.with_context(|| format!("{} is not a request", request.display()))?;
    let request = signed.verify(&venue.id, &ledger.posts().custodian).context("the request is not the custodian's")?;
    ensure!(
        request.state == state,
        "the request is for other balances than the last on this ledger. If the venue is still trading, give no share. \
         Otherwise, use the same copies of the ledger as the custodian"
    );
    let share = BalanceShare::new(ledger, operator, &FolderDisk::inspect(&folder.data())?)?;
    basis.check_share(ledger, &share, "this node")?;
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
    ensure!(
        *state == ledger.hidden_state().digest,
        "{seat} gave it for other balances than the last on this ledger. {LATER_COPY}"
    );
    let share = borsh::from_slice::<BalanceShare>(&share.open(&custodian.exchange)?).ok();
    share.filter(|share| share.seat == *seat).with_context(|| format!("{seat} signed something that is not its share"))
}

/// If no share has the masked state, a copy of the ledger may.
fn put_together(ledger: &Ledger, shares: &[BalanceShare], disks: &Disks) -> Result<FinalBalances> {
    let mut read = FinalBalances::from_shares(ledger, shares, None);
    if let Err(BalancesError::NoState) = read {
        let with = |state| FinalBalances::from_shares(ledger, shares, Some(&state));
        let mut tries = disks.states(ledger.hidden_state()).map(with);
        read = tries.find(|read| !matches!(read, Err(BalancesError::NoState))).unwrap_or(read);
    }
    match read {
        Err(BalancesError::NoState) => read.context(
            "get a share from another operator, or add --ledger for an archive, or for another validator's data",
        ),
        read => read.context("get a share from another operator"),
    }
}

fn read_shares(ledger: &Ledger, basis: Basis, custodian: &Secrets, paths: &[PathBuf]) -> Result<Vec<BalanceShare>> {
    let mut shares = Vec::new();
    for path in paths {
        match read_share(ledger, custodian, path) {
            Ok(share) => shares.push(share),
            Err(error) => remark!("WARNING: {} is left out: {error:#}.", path.display()),
        }
    }
    for share in &shares {
        basis.check_share(ledger, share, &share.seat.to_string())?;
    }
    Ok(shares)
}

fn balances(review: &Review<'_>, shares: &[BalanceShare], disks: &Disks) -> Result<()> {
    let Review { ledger, books, .. } = *review;
    let read = put_together(ledger, shares, disks)?;
    read.wrong.iter().for_each(|seat| remark!("WARNING: the share of {seat} is wrong, and is left out."));

    let wound_up = WindingUp::new(review, &read.balances, &read.late_verdicts);
    let listing = Listing::now(&ledger.venue().genesis, ledger.catalog());
    let holdings = || Holding::all(listing.symbols.len() as u8);
    let mut csv = String::from("account,holding,amount\n");
    for (account, held) in &wound_up.balances {
        let account = account.to_string().replace(' ', "");
        for holding in holdings().filter(|&holding| held.get(holding) > 0) {
            writeln!(csv, "{account},{},{}", listing.holding(holding), listing.amount(holding, held.get(holding)))?;
        }
    }
    qm_home::output::print(&csv)?;

    let untold = |(maker, (line, price)): (usize, &(ReportLine, Price))| {
        let (verb, symbol) = (["sold", "bought"][line.book.side.index()], listing.symbol(line.book.asset));
        format!(
            "Tell maker {maker} that its balances have a last fill: it {verb} {} {symbol} at {}.",
            listing.units(line.book.asset).size(line.lots.0),
            listing.units(line.book.asset).show(*price)
        )
    };
    let fills = read.untold.iter().enumerate().flat_map(|(maker, fills)| fills.iter().map(move |fill| (maker, fill)));
    let lines = Vec::from_iter(wording::final_transfers(review, &wound_up).into_iter().chain(fills.map(untold)));
    qm_home::output::print_beside(&String::from_iter(lines.iter().map(|line| format!("{line}\n"))))?;
    if books.lacking(ledger) > 0 {
        check_totals(ledger, &read)?;
        remark!("The balances add up to the ledger's totals.");
    }
    books::check_whole(books, ledger).context("not all that is owed or was paid is listed")?;
    wording::final_sums(ledger, &wound_up)?.iter().for_each(|sum| remark!("{sum}"));
    remark!("The shares fit the commitments on the ledger, and the balances add up with what is owed and was paid.");
    // Balances that add up can still have been minted, or moved between accounts.
    match review.may_pay(ledger.hidden_state().slot) {
        Ok(()) => {
            remark!("Your auditor has verified every result that led to them, but for any gap that was accepted.")
        }
        Err(Hold::Unverified(why)) => {
            remark!("WARNING: NOT VERIFIED. From here on, these balances rest on the nodes' word: {why}.");
        }
        Err(hold) => return Err(wording::refusal(&hold)),
    }
    wording::who_pays(ledger, &wound_up).into_iter().for_each(|line| remark!("{line}"));
    Ok(())
}

/// The ledger counts a deposit from when it is queued, and a withdrawal from when its verdict is out.
fn check_totals(ledger: &Ledger, read: &FinalBalances) -> Result<()> {
    let goes = |direction| move |it: &Transfer| it.direction == direction;
    let unapplied = ledger.queued_transfers().iter().map(|it| it.transfer).filter(goes(Direction::Deposit));
    let applied = read.late_verdicts.iter().filter(|it| it.took_effect).map(|it| it.instructed.transfer);
    let holdings = Holding::all(ledger.catalog().first_blank(&ledger.venue().genesis).0);
    let mut totals = BTreeMap::from_iter(holdings.map(|holding| (holding, ledger.total(holding))));
    for transfer in unapplied.chain(applied.filter(goes(Direction::Withdrawal))) {
        totals.entry(transfer.holding).and_modify(|total| *total = total.saturating_sub(transfer.amount));
    }
    let listing = Listing::now(&ledger.venue().genesis, ledger.catalog());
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
