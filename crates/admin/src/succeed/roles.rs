//! What each role checks before it moves, and what it carries over.

use std::any::Any;
use std::io::ErrorKind;
use std::net::TcpListener;

use anyhow::{Context, Result, bail, ensure};
use qm_home::card::Card;
use qm_home::output::remark;
use qm_home::reader::Disks;
use qm_ledger::Ledger;
use qm_market::Account;
use qm_net::FolderDisk;
use qm_node::{BalanceShare, BalancesError, Heirlooms};
use qm_selftest::Extent;

use super::missed::Lack;
use super::{Move, Party, Sources};
use crate::audit::AuditFolder;
use crate::operate::{LATER_COPY, books, estate_from, wording};

/// Up to this format, a trader with no `limits.toml` had no limits.
const LAST_WITH_OPTIONAL_LIMITS: u32 = 3;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Role {
    /// Of the old venue. One that leaves endorses the successor all the same.
    Validator,
    Node,
    Relay,
    Archive,
    Daemon(Account),
    Custodian,
    /// Or a vault's witness.
    SecondAuditor,
    /// It keeps only a key: the price source, the trustee, an acknowledger, or an account whose key is still to come.
    Signer,
}

impl Role {
    pub fn of(Party { folder, secrets, venue, estate, .. }: &Party) -> Result<Self> {
        let (genesis, key) = (&venue.genesis, secrets.identity.public());
        let account = genesis.accounts().find(|(_, (keys, _))| keys.identity == key);
        let is_witness = genesis.vault.as_ref().is_some_and(|vault| vault.witnesses.contains(&key));
        let card = Card::read(&folder.0.join("public.json")).ok();
        let mut notices = estate.since_format_1.measures.notices.iter();
        let coming = notices.find(|(_, (_, new))| new.keys.identity == key).map(|(&account, _)| account);
        let roles = [
            estate.venue.validators.iter().any(|it| it.key == key).then_some(Self::Validator),
            genesis.nodes.iter().any(|it| it.endpoint.key == key).then_some(Self::Node),
            genesis.relays.iter().any(|it| it.key == key).then_some(Self::Relay),
            account.map(|(account, _)| Self::Daemon(account)),
            (genesis.custodian == key).then_some(Self::Custodian),
            (venue.audits().auditors.contains(&key) || is_witness).then_some(Self::SecondAuditor),
            (genesis.price_source == key || genesis.trustee.is_some_and(|it| it.0 == key)).then_some(Self::Signer),
            matches!(card, Some(Card::Archive(_))).then_some(Self::Archive),
            coming.filter(|_| folder.data().join("records").exists()).map(Self::Daemon),
            (coming.is_some() || matches!(card, Some(Card::Acknowledger(_)))).then_some(Self::Signer),
        ];
        let advice = match card {
            Some(Card::Node(_) | Card::Relay(_)) => {
                "If you are leaving, keep the folder as it is until the successor has a proved result, and then delete its data"
            }
            _ => "Keep the folder as it is: it may have the only records of what that key did",
        };
        let role = roles.into_iter().flatten().next();
        role.with_context(|| format!("the successor has no place for this folder's key. {advice}"))
    }

    /// Fails if the party's process is running. It cannot start while what this gives is kept. A daemon's records have a
    /// lock of their own.
    pub fn keep_stopped(self, party: &Party, moving: &Move) -> Result<Box<dyn Any>> {
        let (Party { folder, estate, .. }, key) = (party, party.secrets.identity.public());
        Ok(match self {
            _ if moving.is_over() && !self.has_old_books(party) => Box::new(()),
            Self::Daemon(_) | Self::Signer => Box::new(()),
            Self::Custodian => {
                let locks = books::Turn::take(&folder.0)?.zip(AuditFolder::of_custodian(folder).take()?);
                Box::new(locks.context("stop the custodian's auditor, and any of its commands, first")?)
            }
            Self::SecondAuditor => Box::new(AuditFolder(folder.0.clone()).take()?.context("stop the auditor first")?),
            Self::Validator | Self::Node | Self::Relay | Self::Archive => {
                let nodes = estate.epochs.iter().flat_map(|keys| &keys.nodes).map(|node| &node.endpoint);
                let listed = nodes.chain(&estate.venue.validators).chain(&estate.venue.relays).find(|it| it.key == key);
                let address = folder.config()?.listen.or(listed.map(|it| it.address.clone())).unwrap_or_default();
                match TcpListener::bind(&address) {
                    Err(error) if error.kind() == ErrorKind::AddrInUse => {
                        bail!("something listens on {address}: stop this folder's process first")
                    }
                    port => Box::new(port),
                }
            }
        })
    }

    /// Whether the custodian's books or its auditor's report are not the successor's, as after a restore.
    fn has_old_books(self, Party { folder, venue, .. }: &Party) -> bool {
        self == Self::Custodian
            && (books::open(&folder.0, venue).is_err() || !AuditFolder::of_custodian(folder).is_fit_for(venue))
    }

    /// Fails if the party has seen more of the old venue than the estate has, or could not serve the new one.
    pub async fn check(self, party: &Party<'_>, moving: &Move<'_>) -> Result<()> {
        let Party { folder, venue, .. } = party;
        match self {
            Self::Node | Self::Daemon(_) if moving.has_older_data() => Ok(()),
            Self::Validator => check_validator(party, moving).await,
            Self::Node => check_node(party),
            Self::Archive => super::archive::check(party),
            Self::Daemon(account) => Ok(qm_migrate::check_records(&folder.data(), party.estate, account)?),
            Self::Custodian => {
                AuditFolder::of_custodian(folder).inherited_report(venue, party.successions)?;
                let (books, ledger) =
                    (books::inherited(&folder.0, venue, party.successions)?, Ledger::new((*venue).clone()));
                if books.lacking(&ledger) > 0 {
                    remark!(
                        "WARNING: the books lack old verdicts. At the successor, run `custodian FOLDER transfers --archive`."
                    );
                }
                let unaccepted = books.unaccepted(&ledger);
                if !unaccepted.is_empty() {
                    remark!("WARNING: {}. The successor takes such deposits over.", wording::unaccepted(&unaccepted));
                }
                let may_be_paid =
                    |number| books.has_paid(number) || books.voucher(&ledger, number).is_some_and(|it| it.is_complete);
                for paid in ledger.queued_transfers().iter().filter(|it| may_be_paid(it.sequence)) {
                    remark!(
                        "WARNING: you may have paid instruction {}, and the halt voided its debit. The successor \
                         debits it again. If it is NOT COVERED there, the account owes you what you paid.",
                        paid.sequence
                    );
                }
                Ok(())
            }
            Self::SecondAuditor => AuditFolder(folder.0.clone()).inherited_report(venue, party.successions).map(drop),
            Self::Relay | Self::Signer => Ok(()),
        }
    }

    pub fn carry_over(self, party: &Party, moving: &Move) -> Result<()> {
        let Party { folder, venue, .. } = party;
        if !moving.is_over() && matches!(self, Self::Validator | Self::Node | Self::Relay | Self::Daemon(_)) {
            moving.fence()?;
        }
        let may_have_no_limits = !moving.is_over() && party.estate.format <= LAST_WITH_OPTIONAL_LIMITS;
        if may_have_no_limits
            && matches!(self, Self::Daemon(Account::Trader(_)))
            && qm_desk::write_unlimited(&folder.0)?
        {
            remark!(
                "This trader had no limits.toml, and now needs one. It has been given one that says `unlimited = true`."
            );
        }
        // That no node has it may show only once the successor has started.
        if self == Self::Node {
            find_state(party)?;
        }
        match self {
            // A backup of these may come later.
            Self::Daemon(account) => {
                if moving.is_over() {
                    folder.claim_data(venue)?;
                }
                qm_migrate::carry_records(&folder.data(), party.successions, account, false)?;
            }
            Self::Custodian if !moving.is_over() || self.has_old_books(party) => {
                books::write(&folder.0, &mut books::inherited(&folder.0, venue, party.successions)?)?;
                AuditFolder::of_custodian(folder).succeed(venue, party.successions)?;
                crate::audit::issue_auditor_key(folder)?;
            }
            Self::Archive => super::archive::carry_over(party)?,
            Self::SecondAuditor => AuditFolder(folder.0.clone()).succeed(venue, party.successions)?,
            _ if moving.is_over() => {}
            Self::Validator => {
                moving.set_aside(|_| false)?;
                folder.end_vouching()?;
                moving.allow_founding()?;
            }
            Self::Node => {
                let (heirlooms, disk) = (Heirlooms::of(venue), FolderDisk::open(folder.data())?);
                heirlooms.erase_other_keys(&disk)?;
                moving.set_aside(|name| heirlooms.contains(name))?;
            }
            Self::Custodian | Self::Relay | Self::Signer => {}
        }
        Ok(())
    }
}

/// Fills what it can of the gaps in a daemon's records, which have been carried over, and names the rest.
pub fn complete_records(Party { folder, venue, options, successions, .. }: &Party, account: Account) -> Result<()> {
    let lacked = |are_latest| qm_migrate::carry_records(&folder.data(), successions, account, are_latest);
    if !options.ledger.is_empty() {
        let slots = qm_migrate::lacked_proofs(&folder.data(), successions, account)?;
        let lack = Lack { folder: &folder.0, account, slots, copies: &options.ledger };
        let taken = lack.fill(venue, |missed| Ok(qm_migrate::take_in_proofs(&folder.data(), venue, account, missed)?));
        if let Err(error) = taken {
            remark!("Some old outcomes stay `unchecked`: {error:#}.");
        }
        let lack = Lack { folder: &folder.0, account, slots: lacked(false)?, copies: &options.ledger };
        lack.fill(venue, |missed| Ok(qm_migrate::take_in_missed(&folder.0, &folder.data(), venue, account, missed)?))?;
    }
    let mut lacked = lacked(options.latest_records)?;
    if !options.ledger.is_empty() {
        // A void result that was never released is in no copy.
        for end in successions.iter().map(|step| &step.estate.end) {
            for slots in lacked.remove(&(end.void_from.unwrap_or(end.next_seal)..end.next_seal)) {
                remark!(
                    "Slots {} to {} are void, and could not be read. Nothing traded in them.",
                    slots.start,
                    slots.end.0 - 1
                );
            }
        }
    }
    for slots in lacked.ranges() {
        remark!(
            "WARNING: the records lack slots {} to {}, and any fill in them. Repeat this command with --ledger for an \
             archive or a validator's data that has them. The slots of an earlier key stay in that key's folder.",
            slots.start,
            slots.end.0 - 1
        );
    }
    Ok(())
}

/// An endorsement vouches for every word of the estate, so the validator works that out again, with its own data too.
async fn check_validator(Party { folder, estate, options, .. }: &Party<'_>, moving: &Move<'_>) -> Result<()> {
    let has_data = !moving.has_older_data()
        && qm_validator_process::read_certified_height(&folder.data()).is_ok_and(|height| height > 0);
    ensure!(
        has_data || folder.is_founding() || options.lost_validators,
        "this validator has lost its data, and cannot tell which blocks it has signed. Let the other validators endorse \
         first, and then add --lost-validators"
    );
    let copies = Vec::from_iter(options.ledger.iter().cloned().chain(has_data.then(|| folder.data())));
    let own = estate_from(estate.format, &moving.old_genesis, copies).await?;
    check_block(estate.end.height, own.end.height, "this validator")?;
    ensure!(
        own.end.height == estate.end.height,
        "the estate ends at block {}, and this validator has only got to block {}. Add --ledger for the copies that it \
         was made from",
        estate.end.height,
        own.end.height
    );
    ensure!(own == **estate, "the estate in the genesis file is not the one that the ledger gives: do not trust it");
    Ok(())
}

fn check_node(Party { folder, secrets, venue, estate, options, .. }: &Party) -> Result<()> {
    qm_selftest::check(venue, Extent::WithNode)?;
    if !folder.data().is_dir() {
        remark!("WARNING: this node has no data. It will ask the others for its keys.");
        return Ok(());
    }
    let disk = FolderDisk::inspect(&folder.data())?;
    // If a quorum endorses the estate, no later block has a certificate.
    let is_only_pledged =
        !options.lost_validators && qm_node::has_only_a_pledge_after(&disk, estate.end.height, estate.end.head)?;
    let (height, head) =
        if is_only_pledged { (estate.end.height, estate.end.head) } else { qm_node::last_block(&disk)? };
    check_block(estate.end.height, height, "this node")?;
    ensure!(
        height == 0 || height < estate.end.height || head == estate.end.head,
        "the estate is of another history than the one that this node has followed"
    );
    match BalanceShare::new(&Ledger::new((*venue).clone()), secrets, &disk) {
        Err(error @ BalancesError::NoKeys(_)) => remark!("WARNING: {error}. Three of the successor's nodes must."),
        Ok(share) if share.lacks_state() => {
            remark!("WARNING: this node lacks the last state. If all the others do too, add --ledger.");
        }
        share => _ = share?,
    }
    Ok(())
}

/// A triple leaves its state with the validators, and in format 1 with the archives.
fn find_state(Party { folder, venue, successions, options, .. }: &Party) -> Result<()> {
    let (heirlooms, sources) = (Heirlooms::of(venue), Sources::of(&options.ledger, None));
    let mut disks = Disks::default();
    // A venue with no result has only handed the state on.
    for step in successions.iter().rev() {
        disks.folders.extend(sources.data_of(step.estate.venue.id, step.successor == venue.id));
        disks.archives.extend(sources.records(&step.estate)?);
    }
    for words in disks.states(heirlooms.state()) {
        heirlooms.offer_state(&FolderDisk::inspect(&folder.data())?, &words)?;
    }
    Ok(())
}

/// A later block may hold a result, an instruction or a payment.
pub fn check_block(last: u64, seen: u64, by: &str) -> Result<()> {
    ensure!(
        seen <= last,
        "the estate is too old: it ends at block {last}, and {by} has seen block {seen}. {LATER_COPY}"
    );
    Ok(())
}
