//! `quillmark viewing-key`: a key that reads one account in a stated range of epochs.
//!
//! An epoch's key opens every slot that the epoch serves, those to come as well, and cannot be taken back. So by default
//! it is made only for epochs that have ended. It is made from certified public keys alone: for a point of an
//! attacker's choosing, it would give away what the account shares with that point's owner.

use std::fs::{File, OpenOptions};
use std::ops::RangeInclusive;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use qm_home::folder::{Config, Folder, read_text};
use qm_home::older::{hand_over_if_older, run, succeeded};
use qm_home::output::{self, remark, tell};
use qm_home::reader::Reader;
use qm_ledger::Ledger;
use qm_market::Account;
use qm_mpc::{JobId, PairKeys};
use qm_primitives::VerifyingKey;
use qm_protocol::{Bulletin, Certificate, Committee, Epoch, Snapshot, Venue, ViewingKeys};
use qm_record::Record;
use serde::Deserialize;
use serde_json::json;

use super::{parse_range, timestamp};
use crate::succeed::{Lineage, Predecessor, Sources};

#[derive(clap::Args)]
pub struct MakeViewingKey {
    /// A new file, for `quillmark audit --viewing-key`
    file: PathBuf,
    /// The trader's or maker's folder. Its daemon need not be running
    #[arg(long, env = "QUILLMARK_DAEMON", default_value = ".")]
    daemon: PathBuf,
    // Also an override: only this gives a key for an epoch that has not ended. That is off by default, as such a key
    // reads orders still to come, and cannot be taken back. Name a running epoch only if the holder may read it to its
    // end. See journal/what-an-auditor-vouches-for.md, "Smaller choices".
    /// One epoch, or the first and the last, such as 3-9 [default: all that have ended]
    #[arg(long, value_parser = parse_range)]
    epochs: Option<RangeInclusive<u64>>,
    // Reaches older epochs. Off by default, as the genesis file lists no archive. Give one for epochs before the last
    // 32. See docs/audit.md and journal/rotation.md.
    /// Read the ledger from this archive, in place of the validators, who know only the last 32 epochs
    #[arg(long)]
    archive: Option<String>,
    /// An archive of the venue that this one succeeded, if that history is kept apart
    #[arg(long, value_name = "ARCHIVE")]
    predecessor: Option<String>,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

impl MakeViewingKey {
    pub async fn run(self) -> Result<()> {
        let folder = Folder(self.daemon.clone());
        hand_over_if_older(&read_text(&folder.0.join(folder.config()?.genesis))?)?;
        let (venue, secrets) = (folder.venue()?, folder.secrets()?);
        let archive = self.archive.as_deref().map(|archive| Record::open_of(archive, &venue)).transpose()?;
        let ledger = match &archive {
            Some(archive) => latest_ledger(&venue, archive)?,
            None => Reader::connect_even_if_stalled(&venue, folder.config()?.via).await?.ledger,
        };
        let own = ledger.tenure(&secrets.identity.public());
        let (account, tenure) = own.context("this folder's key has no account at the venue")?;

        let [since, until, serving] =
            [tenure.start, tenure.end, ledger.epoch_of(ledger.next_seal()).epoch].map(|it| u64::from(it.0));
        let ended = (since < serving).then(|| since..=serving.min(until) - 1);
        let Some(epochs) = self.epochs.clone().or(ended) else {
            bail!(
                "no epoch has ended yet. `--epochs {since}` gives a key that also reads what you do until epoch {since} ends"
            );
        };
        ensure!(since <= *epochs.start() && *epochs.end() < until, "{account} had another key in some of those epochs");
        let first_own = u64::from(venue.first_epoch().0);
        let mut parts = self.earlier_parts(&venue, &secrets.identity.public(), &epochs)?;
        if first_own <= *epochs.end() {
            let committees = committees(&ledger, archive.as_ref(), &(first_own.max(*epochs.start())..=*epochs.end()))?;
            let (first, last) = (&committees[0], &committees[committees.len() - 1]);
            let mut keys = ViewingKeys::new(venue.id, account, &secrets, committees.iter().map(|it| &**it))?;
            // A maker is told of all its fills before its key changes.
            if matches!(account, Account::Maker(_))
                && since < *epochs.start()
                && let Some((committee, tape, before)) =
                    bridge(&ledger, archive.as_ref(), &committees, *epochs.start())?
            {
                let earlier = public_keys(&ledger, archive.as_ref(), before)?;
                if earlier.is_none() {
                    remark!(
                        "The ledger no longer has epoch {}, so no key for that will read its last fills with this one. For \
                         that, give --archive.",
                        before.0
                    );
                }
                keys = keys.without(&venue, &secrets, committee, tape, earlier.as_ref())?;
            }
            parts.push(Part {
                text: keys.to_text(),
                epochs: [first, last].map(|committee| committee.epoch.0.into()),
                from: timestamp(first.schedule.close(first.first_slot)),
            });
        }
        let Some((Part { epochs: [first, _], from, .. }, &Part { epochs: [_, last], .. })) =
            parts.first().zip(parts.last())
        else {
            bail!("this folder's key had no account in those epochs");
        };
        // The empty file only claims the name.
        create_private(&self.file)?;
        qm_net::write_privately(&self.file, &Vec::from_iter(parts.iter().map(|part| part.text.as_bytes())))?;

        let (file, reads_on) = (self.file.display(), last >= serving);
        if self.json {
            let value = json!({ "file": self.file, "epochs": [first, last], "from": from, "reads_on": reads_on });
            return Ok(output::print(&format!("{value}\n"))?);
        }
        tell!("Whoever has {file} can read all that {account} did in epochs {first} to {last}, from {from}.");
        if reads_on {
            tell!(
                "THIS KEY READS ON: epoch {last} has not ended. Until it does, the holder can read each new order, as \
                 soon as it is sent. That cannot be taken back."
            );
        } else {
            tell!("Those epochs have ended, so it reads nothing that is done from now on.");
        }
        Ok(())
    }

    /// The keys for those of these epochs that came before a succession, oldest first.
    fn earlier_parts(&self, venue: &Venue, own: &VerifyingKey, epochs: &RangeInclusive<u64>) -> Result<Vec<Part>> {
        let archives = self.predecessor.iter().chain(&self.archive).cloned().collect();
        let mut lineage = Lineage::of(venue, Sources { archives, ..Sources::of(&[], Some(&self.daemon)) });
        let (mut parts, mut until) = (Vec::new(), u64::from(venue.first_epoch().0));
        while *epochs.start() < until
            && let Some(estate) = lineage.next_estate()
            && estate.traders.iter().chain(&estate.makers).any(|keys| keys.identity == *own)
        {
            let absent = format!(
                "the epochs before {until} are a predecessor's: give an archive that has its history, as --archive or \
                 --predecessor, or give later --epochs"
            );
            let earlier = lineage.step_back()?.context(absent.clone())?;
            until = earlier.first_epoch.0.into();
            if earlier.has_started() && until <= *epochs.end() {
                let record = earlier.records.first().context(absent)?;
                parts.splice(..0, self.earlier_part(&earlier, record, until.max(*epochs.start()), *epochs.end())?);
            }
        }
        Ok(parts)
    }

    /// One venue's part, which the program of its format makes.
    fn earlier_part(&self, earlier: &Predecessor, record: &str, first: u64, last: u64) -> Result<Option<Part>> {
        // The archive may lack the venue's last blocks, and with them an epoch that served no order.
        let archived = earlier.estate_from(&[record.into()])?;
        let announced =
            archived.epochs.iter().filter(|keys| keys.first_slot.is_some()).map(|keys| u64::from(keys.epoch)).max();
        let needed = earlier.estate.masked().map(|state| last.min(state.epoch.into())).filter(|&epoch| first <= epoch);
        ensure!(needed <= announced, "{record} lacks the last epochs of its venue: give another archive");
        let Some(last) = announced.map(|announced| last.min(announced)).filter(|&last| first <= last) else {
            return Ok(None);
        };

        let (folder, mut command) = (earlier.folder(), earlier.command("viewing-key")?);
        std::os::unix::fs::symlink(self.daemon.join("key").canonicalize()?, folder.join("key"))?;
        Folder(folder.into()).configure(&Config { genesis: earlier.genesis_file(), ..Config::default() })?;
        let file = folder.join("viewing-key");
        command.arg(&file).arg("--daemon").arg(folder).args(["--json", "--archive", record]);
        let done = run(command.arg(format!("--epochs={first}-{last}")))?;
        succeeded(&done)?;
        // Only that program can check a genesis file of format 1.
        let text = read_text(&file)?;
        let keys = ViewingKeys::from_text(&text).filter(|keys| keys.venue == earlier.estate.venue.id);
        let keys = keys.with_context(|| format!("{record} has a false genesis file"))?.keys;
        if earlier.estate.format <= 2 {
            let keyed = Vec::from_iter(keys.iter().map(|(epoch, _)| u64::from(epoch.0)));
            let latest = archived.epochs.last().map_or(0, |keys| keys.epoch.into());
            check_none_left_out(record, first..=last, &keyed, latest)?;
        }
        Ok(Some(Part { text, ..serde_json::from_slice(&done.stdout)? }))
    }
}

/// The programs of formats 1 and 2 pass over an epoch whose committee the archive has lost, just as over one that never
/// served. Only the ledger's last epochs, up to the `latest`, do not depend on what the archive has filed.
fn check_none_left_out(record: &str, mut asked: RangeInclusive<u64>, keyed: &[u64], latest: u64) -> Result<()> {
    const LEDGERS_EPOCHS: u64 = 33;
    if let Some(epoch) = asked.find(|epoch| epoch + LEDGERS_EPOCHS <= latest && !keyed.contains(epoch)) {
        bail!(
            "{record} has no committee of epoch {epoch}: give another archive. If none has one, that epoch never served: make \
             one key for the --epochs before it, and one for those after it"
        );
    }
    Ok(())
}

/// The keys for some epochs in a row.
#[derive(Deserialize)]
struct Part {
    #[serde(skip)]
    text: String,
    /// The first and the last.
    epochs: [u64; 2],
    /// When the first began.
    from: String,
}

/// A new file that only its owner can read.
pub fn create_private(file: &Path) -> Result<File> {
    let created = OpenOptions::new().write(true).create_new(true).mode(0o600).open(file);
    created.with_context(|| format!("cannot make {}: name a new file", file.display()))
}

/// The committees of those epochs, at least one. An epoch that was overtaken before it served has none.
fn committees(ledger: &Ledger, archive: Option<&Record>, epochs: &RangeInclusive<u64>) -> Result<Vec<Arc<Committee>>> {
    let latest = ledger.latest_epoch().epoch.0;
    ensure!(*epochs.end() <= u64::from(latest), "there is no epoch {} yet: the latest is {latest}", epochs.end());
    let mut committees = Vec::new();
    for epoch in (*epochs.start() as u32..=*epochs.end() as u32).map(Epoch) {
        committees.extend(match (ledger.epoch(epoch), archive) {
            (Some(record), _) => record.committee.clone(),
            (None, Some(archive)) => archived_committee(ledger.venue(), archive, epoch)?,
            (None, None) => bail!("the ledger no longer has epoch {}: give --archive, or later --epochs", epoch.0),
        });
    }
    ensure!(!committees.is_empty(), "none of those epochs has been announced");
    Ok(committees)
}

/// The result of these committees that tells the makers of their fills from before the `first` epoch: who ran it, its tape,
/// and the epoch of those fills.
fn bridge<'a>(
    ledger: &Ledger,
    archive: Option<&Record>,
    committees: &'a [Arc<Committee>],
    first: u64,
) -> Result<Option<(&'a Committee, JobId, Epoch)>> {
    let (oldest, newest) = (&committees[0], &committees[committees.len() - 1]);
    let is_known = |ledger: &Ledger| {
        ledger.hidden_state().slot >= Some(oldest.first_slot)
            || ledger.epoch_of(ledger.next_verdict()).epoch > newest.epoch
    };
    let archived = archive.filter(|_| ledger.epoch(oldest.epoch).is_none());
    let earlier =
        archived.map(|it| replayed(ledger.venue(), it, it.snapshot_before_slot(oldest.first_slot)?, is_known));
    let earlier = earlier.transpose()?;
    let ledger = earlier.as_ref().unwrap_or(ledger);
    ensure!(
        is_known(ledger),
        "no result of those epochs is known yet. A maker's key must leave the first one out, as it tells of earlier fills: \
         try again once there is one, or give an archive that has it"
    );
    let of = |committee: &'a Arc<Committee>| {
        let (tape, before) = ledger.epoch(committee.epoch)?.bridge?;
        (u64::from(before.0) < first).then_some((&**committee, tape, before))
    };
    Ok(committees.iter().find_map(of))
}

/// Those of an epoch that has served, here or at the predecessor, if they can be found.
fn public_keys(ledger: &Ledger, archive: Option<&Record>, epoch: Epoch) -> Result<Option<PairKeys>> {
    let known = ledger.venue().inherited_keys(epoch).or_else(|| ledger.epoch(epoch)?.keys.as_ref());
    match archive.filter(|_| known.is_none()) {
        Some(archive) => Ok(archived_committee(ledger.venue(), archive, epoch)?.map(|it| it.keys.clone())),
        None => Ok(known.cloned()),
    }
}

/// `None` if the epoch never served. An archive files nothing for such a one, but it may also have lost what it filed, so
/// then its blocks must show which it is.
fn archived_committee(venue: &Venue, archive: &Record, epoch: Epoch) -> Result<Option<Arc<Committee>>> {
    let announced = |certificate: &Certificate| {
        let header = certificate.verify(venue).with_context(|| format!("{archive} has a false epoch {}", epoch.0))?;
        anyhow::Ok(header.bulletins.iter().find_map(|bulletin| match bulletin {
            Bulletin::Committee(committee) if committee.epoch >= epoch => Some(committee.clone()),
            _ => None,
        }))
    };
    let filed = archive.committee(epoch)?.map(|certificate| announced(&certificate)).transpose()?.flatten();
    if let Some(committee) = filed.filter(|committee| committee.epoch == epoch) {
        return Ok(Some(committee));
    }
    let before = (0..epoch.0).rev().find_map(|earlier| archive.committee(Epoch(earlier)).ok()?);
    let mut height = before.map_or(0, |certificate| certificate.header.height);
    for block in archive.blocks_from(height + 1)? {
        let certificate = block?.certificate;
        if certificate.header.height != height + 1 {
            break;
        }
        height += 1;
        if let Some(committee) = announced(&certificate)? {
            return Ok((committee.epoch == epoch).then_some(committee));
        }
    }
    bail!(
        "{archive} lacks the committee of epoch {}, and block {}: give another archive, or other --epochs",
        epoch.0,
        height + 1
    )
}

fn latest_ledger(venue: &Arc<Venue>, archive: &Record) -> Result<Ledger> {
    replayed(venue, archive, archive.snapshot_up_to(u64::MAX)?, |_| false)
}

/// The ledger from a checkpoint on, until it is `far_enough` or the archive ends.
fn replayed(
    venue: &Arc<Venue>,
    archive: &Record,
    checkpoint: Option<Snapshot>,
    far_enough: impl Fn(&Ledger) -> bool,
) -> Result<Ledger> {
    let mut ledger = match checkpoint {
        Some(checkpoint) => Ledger::restore(venue.clone(), &checkpoint)?,
        None => Ledger::new(venue.clone()),
    };
    for block in archive.blocks_from(ledger.height() + 1)? {
        if far_enough(&ledger) {
            break;
        }
        let block = block?;
        let is_next = block.verify(venue).is_ok() && ledger.apply(&block.block).header == block.certificate.header;
        ensure!(is_next, "block {} in {archive} does not verify", block.certificate.header.height);
    }
    Ok(ledger)
}

#[cfg(test)]
mod tests {
    use qm_ledger::testing::Stage;
    use qm_market::Slot;
    use qm_record::Segment;

    use super::*;

    #[test]
    fn an_older_programs_key_is_refused_if_it_lacks_an_epoch_that_may_have_served() {
        assert!(check_none_left_out("store", 3..=5, &[3, 4, 5], 90).is_ok());
        assert!(check_none_left_out("store", 3..=5, &[3, 5], 36).is_ok(), "the ledger shows that it never served");
        let refusal = check_none_left_out("store", 3..=5, &[3, 5], 37).unwrap_err();
        assert!(refusal.to_string().contains("no committee of epoch 4"), "{refusal}");
    }

    #[test]
    fn a_makers_key_waits_for_the_first_result_of_its_epochs_and_leaves_out_just_one_that_tells_of_an_earlier_epoch() {
        let mut stage = Stage::opened();
        stage.slots(2);
        stage.block(vec![stage.instruct(qm_protocol::Command::NewEpoch(Vec::new()), &[])]);
        stage.until(|ledger| ledger.epoch(Epoch(1)).is_some_and(|it| it.committee.is_some()));
        let left_out = |ledger: &Ledger, first: u64| {
            let committees = committees(ledger, None, &(first..=1))?;
            anyhow::Ok(bridge(ledger, None, &committees, first)?.map(|(committee, tape, _)| (committee.epoch, tape)))
        };
        assert!(left_out(&stage.ledger, 1).unwrap_err().to_string().contains("no result of those epochs"));
        stage.until(|ledger| ledger.hidden_state().tape.is_some_and(|(epoch, _)| epoch == Epoch(1)));
        let first = stage.ledger.hidden_state().tape;
        stage.slots(3);
        assert_eq!([1, 0].map(|from| left_out(&stage.ledger, from).unwrap()), [first, None]);
    }

    #[test]
    fn an_epoch_whose_committee_an_archive_has_lost_is_found_in_its_blocks_or_named() {
        let mut stage = Stage::opened();
        stage.slots(2);
        let archive = Record::in_memory(&stage.venue).unwrap();
        let refusal = archived_committee(&stage.venue, &archive, Epoch(0)).expect_err("it is left out in silence");
        assert!(refusal.to_string().contains("lacks the committee of epoch 0"), "{refusal}");
        archive.put_segment(Slot(0), &Segment { blocks: stage.blocks.clone(), ..Segment::default() }).unwrap();
        let found = archived_committee(&stage.venue, &archive, Epoch(0)).unwrap();
        assert!(found.is_some() && found == stage.ledger.epoch(Epoch(0)).unwrap().committee);
    }
}
