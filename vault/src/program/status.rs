//! `quillmark-vault status`, and the alarms that it shares with the daemon.

use std::fmt::Write;
use std::time::Duration;

use alloy::eips::BlockId;
use alloy::primitives::Address;
use alloy::providers::Provider;
use anyhow::{Result, ensure};
use qm_vault::chain::{ChainError, OnChain};
use qm_vault::contract::{Token, Vault};
use qm_vault::{FinalArrivals, Hold, UNOPENED, decide};
use serde_json::json;

use crate::folder::Folder;
use crate::peers::Peers;
use crate::say;
use crate::tokens::Listed;

/// An older view may lack a debit that the other members have paid, which would pass for a shortfall.
const VIEW_IS_CURRENT: Duration = Duration::from_secs(3);
const AUDITOR_IS_AWAY: Duration = Duration::from_secs(30);

/// What the contract itself shows. A `member` must be one, and have gas.
pub async fn alarms(vault: &OnChain, member: Option<Address>) -> Result<Vec<String>> {
    let (at, mut alarms) = (BlockId::latest(), Vec::new());
    if vault.read(Vault::pausedCall, at).await? {
        let (by, number) = (vault.read(Vault::pausedByCall, at).await?, vault.read(Vault::pausesCall, at).await?);
        alarms.push(format!("the vault is paused, by {by}. This is pause {number}"));
    }
    let pending = vault.read(Vault::pendingCall, at).await?;
    if pending.due != 0 {
        let custodian = if pending.withCustodian { "with" } else { "WITHOUT" };
        alarms.push(format!(
            "new terms with the hash {} are announced, {custodian} the custodian, and are due at Unix time {}",
            pending.terms, pending.due
        ));
    }
    if let Some(member) = member {
        let council = vault.council().await?;
        if council.custodian != member && !council.signers.contains(&member) {
            alarms.push(format!("{member} is neither a signer of this vault nor its custodian"));
        }
        if vault.node().provider().get_balance(member).await.map_err(ChainError::from)?.is_zero() {
            alarms.push(format!("{member} has no gas, so it can bring nothing"));
        }
    }
    Ok(alarms)
}

/// What keeps a member from signing, but for the usual waits for its auditor and its chain node.
pub async fn of_audit(vault: &OnChain, holds: &[Hold], age: Duration) -> Result<Vec<String>> {
    let mut troubles = Vec::new();
    for hold in holds.iter().filter(|hold| !is_a_wait(hold, age)) {
        troubles.push(in_words(vault, hold).await?);
    }
    if age > AUDITOR_IS_AWAY {
        troubles.push("the auditor in this folder has stopped or is behind, or the ledger has stalled".into());
    }
    Ok(troubles)
}

fn is_a_wait(hold: &Hold, age: Duration) -> bool {
    match hold {
        Hold::Unaudited(_) | Hold::NotFinal(_) => true,
        Hold::Shortfall { .. } | Hold::UnbackedBond(_) => age > VIEW_IS_CURRENT,
        _ => false,
    }
}

async fn in_words(vault: &OnChain, hold: &Hold) -> Result<String> {
    if let &Hold::Shortfall { holding, held, owed } = hold
        && let Some(token) = Listed::all(vault).await?.get(usize::from(holding))
    {
        let [lacks, held] = [owed - held, held].map(|amount| token.show(amount));
        return Ok(format!("nothing is paid, as the vault holds {held}, and by the ledger it lacks {lacks}"));
    }
    Ok(hold.to_string())
}

pub async fn show(folder: &Folder, check: bool) -> Result<()> {
    let (vault, genesis, own) = (folder.vault().await?, folder.genesis()?, folder.key()?.address());
    let (at, id, council) = (BlockId::latest(), vault.id(), vault.council().await?);
    let mut text = format!("vault      {} on chain {}\n", id.address, id.chain);
    match vault.read(Vault::venueCall, at).await? {
        UNOPENED => writeln!(text, "serves     no venue yet")?,
        venue if vault.read(Vault::isClosedCall, at).await? => writeln!(text, "CLOSED     with venue {venue:x}")?,
        venue => writeln!(text, "serves     {venue:x}")?,
    }
    writeln!(text, "signers    {}", council.signers.map(|it| it.to_string()).join(" "))?;
    writeln!(text, "custodian  {}\nfund       {}", council.custodian, vault.read(Vault::fundCall, at).await?)?;
    writeln!(text, "nonce      {}\nthis key   {own}", vault.read(Vault::nonceCall, at).await?)?;
    let tokens = Listed::all(&vault).await?;
    for token in &tokens {
        let held = vault.read(Vault::heldCall { holding: token.holding }, at).await?.saturating_to();
        let in_wallet = vault.node().ask(token.listing.token, Token::balanceOfCall { owner: own }).await?;
        let in_wallet = (in_wallet / alloy::primitives::U256::from(token.listing.unit)).saturating_to();
        let [unit, held, cap, in_wallet] = [1, held, token.listing.dailyCap.into(), in_wallet].map(|it| token.show(it));
        let (name, lot) = genesis.unit(token.holding).unwrap_or(("(later)", "one lot".into()));
        writeln!(text, "{name:10} {}. {unit} counts as {lot} at the venue", token.listing.token)?;
        writeln!(text, "           customers have {held}, the daily cap is {cap}, and this key has {in_wallet}")?;
    }

    let config = folder.config()?;
    let is_member = config.listen.is_some();
    let mut alarms = alarms(&vault, is_member.then_some(own)).await?;
    alarms.extend(tokens.iter().filter_map(|token| Some(token.check_unit(&genesis).err()?.to_string())));
    if is_member {
        // Its own daemon is one of them.
        let mut members = Peers::new(config.listen.into_iter().chain(config.peers).collect())?;
        members.ask().await;
        alarms.extend(members.alarms());
        match folder.ledger() {
            Ok((ledger, age)) => {
                let view = vault.view(&mut FinalArrivals::default(), &ledger).await?;
                let decision = decide(&ledger, &view);
                writeln!(
                    text,
                    "arrivals   {} are final, and the ledger has taken {}",
                    view.arrivals.len(),
                    ledger.taken
                )?;
                writeln!(text, "verified   every slot before {}", ledger.vouched_before)?;
                decision.statements.iter().try_for_each(|it| writeln!(text, "signs      {}", json!(it)))?;
                let waits = decision.holds.iter().filter(|it| is_a_wait(it, age));
                waits
                    .take(1)
                    .try_for_each(|hold| writeln!(text, "waits      as of {} s ago, {hold}", age.as_secs()))?;
                alarms.extend(of_audit(&vault, &decision.holds, age).await?);
            }
            Err(error) => alarms.push(format!("{error:#}")),
        }
    }
    alarms.iter().try_for_each(|alarm| writeln!(text, "ALARM      {alarm}"))?;
    say(text.trim_end())?;
    ensure!(!check || alarms.is_empty(), "there are alarms");
    Ok(())
}
