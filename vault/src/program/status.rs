//! `quillmark-vault status`, and the alarms that it shares with the daemon.

use std::fmt::Write;
use std::time::{Duration, SystemTime};

use alloy::eips::{BlockId, BlockNumberOrTag};
use alloy::primitives::{Address, U256};
use alloy::providers::Provider;
use anyhow::{Result, ensure};
use qm_vault::chain::{ChainError, OnChain};
use qm_vault::contract::{Token, Vault};
use qm_vault::{FinalArrivals, Hold, UNOPENED, decide};
use serde_json::json;

use crate::folder::{Folder, Views};
use crate::peers::Peers;
use crate::say;
use crate::tokens::{Catalog, Listed};

/// How each alarm begins that only a daemon can raise.
pub const PAYMENTS_WAIT: &str = "payments wait";
/// An older view may lack a debit that the other members have paid, which would pass for a shortfall.
const VIEW_IS_CURRENT: Duration = Duration::from_secs(3);
const AUDITOR_IS_AWAY: Duration = Duration::from_secs(30);
/// In seconds: the age of a node's latest block, and how far its last final one is behind that.
const NODE_IS_STALE: u64 = 120;
const FINALITY_IS_STUCK: u64 = 2 * 3600;
/// A member must be able to pay for this much at the going fee, which is ten payments.
const GAS_IN_HAND: u128 = 2_500_000;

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
        alarms.extend(of_node(vault, member).await?);
    }
    Ok(alarms)
}

async fn of_node(vault: &OnChain, member: Address) -> Result<Vec<String>, ChainError> {
    let (node, mut alarms) = (vault.node().provider(), Vec::new());
    let needed = U256::from(GAS_IN_HAND) * U256::from(node.estimate_eip1559_fees().await?.max_fee_per_gas);
    if node.get_balance(member).await? < needed {
        alarms.push(format!("{member} has no gas, or too little for ten payments"));
    }
    let time = async |tag| node.get_block_by_number(tag).await.map(|it| it.map_or(0, |it| it.header.timestamp));
    let (finalized, latest) = (time(BlockNumberOrTag::Finalized).await?, time(BlockNumberOrTag::Latest).await?);
    if latest + NODE_IS_STALE < SystemTime::UNIX_EPOCH.elapsed().map_or(0, |it| it.as_secs()) {
        alarms.push(format!("the chain node has had no block since Unix time {latest}"));
    }
    if finalized + FINALITY_IS_STUCK < latest {
        alarms.push(format!("the chain node has had no final block since Unix time {finalized}"));
    }
    Ok(alarms)
}

/// What keeps a member from signing, but for the usual waits for its auditor and its chain node.
pub fn of_audit(tokens: &[Listed], holds: &[Hold], age: Duration) -> Vec<String> {
    let mut troubles = Vec::from_iter(holds.iter().filter(|it| !is_a_wait(it, age)).map(|it| in_words(tokens, it)));
    if age > AUDITOR_IS_AWAY {
        troubles.push("the auditor in this folder has stopped or is behind, or the ledger has stalled".into());
    }
    troubles
}

pub fn is_a_wait(hold: &Hold, age: Duration) -> bool {
    match hold {
        Hold::Unaudited(_) | Hold::NotFinal(_) | Hold::NotBegun => true,
        Hold::Shortfall { .. } | Hold::UnbackedBond(_) => age > VIEW_IS_CURRENT,
        _ => false,
    }
}

fn in_words(tokens: &[Listed], hold: &Hold) -> String {
    if let &Hold::Shortfall { holding, held, owed } = hold
        && let Some(token) = tokens.get(usize::from(holding))
    {
        let [lacks, held] = [owed - held, held].map(|amount| token.show(amount));
        return format!("nothing is paid, as the vault holds {held}, and by the ledger it lacks {lacks}");
    }
    hold.to_string()
}

/// Adds what a member's auditor and chain node show to `text`, and gives the alarms.
fn describe(Views { ledger, age, vault }: &Views, tokens: &[Listed], text: &mut String) -> Result<Vec<String>> {
    let decision = decide(ledger, vault);
    writeln!(text, "arrivals   {} are final, and the ledger has taken {}", vault.arrivals.len(), ledger.taken)?;
    for (number, it) in ledger.correction.iter().flat_map(|it| &it.false_arrivals) {
        let token = tokens.get(usize::from(it.holding));
        let amount = token.map_or("an unknown token".into(), |token| token.show(it.amount.into()));
        let (payer, beneficiary) = (it.payer, it.beneficiary);
        writeln!(text, "           its {number} is not final here: {amount} from {payer}, for {beneficiary}")?;
    }
    writeln!(text, "verified   every slot before {}", ledger.vouched_before)?;
    decision.statements.iter().try_for_each(|it| writeln!(text, "signs      {}", json!(it)))?;
    if let Some(hold) = decision.holds.iter().find(|it| is_a_wait(it, *age)) {
        writeln!(text, "waits      as of {} s ago, {hold}", age.as_secs())?;
    }
    Ok(of_audit(tokens, &decision.holds, *age))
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
    let (tokens, config) = (Listed::all(&vault).await?, folder.config()?);
    let views = match config.listen {
        Some(_) => Some(folder.views(&vault, &mut FinalArrivals::default()).await),
        None => None,
    };
    let catalog = match &views {
        Some(Ok(views)) => Catalog::of_member(&genesis, &views.ledger, config.tokens),
        _ => Catalog::of_genesis(&genesis),
    };
    for token in &tokens {
        let held = vault.read(Vault::heldCall { holding: token.holding }, at).await?.saturating_to();
        let in_wallet = vault.node().ask(token.listing.token, Token::balanceOfCall { owner: own }).await?;
        let in_wallet = (in_wallet / U256::from(token.listing.unit)).saturating_to();
        let [unit, held, cap, in_wallet] = [1, held, token.listing.dailyCap.into(), in_wallet].map(|it| token.show(it));
        let (name, lot) = catalog.place_of(token).map_or(("(later)", "one lot"), |it| (&it.symbol, &it.lot));
        writeln!(text, "{name:10} {}. {unit} counts as {lot} at the venue", token.listing.token)?;
        writeln!(text, "           customers have {held}, the daily cap is {cap}, and this key has {in_wallet}")?;
    }

    let mut alarms = alarms(&vault, views.is_some().then_some(own)).await?;
    alarms.extend(tokens.iter().filter_map(|token| Some(catalog.check(token).err()?.to_string())));
    if let Some((views, listen)) = views.zip(config.listen) {
        let mut members = Peers::new([listen.clone()].into_iter().chain(config.peers).collect())?;
        members.ask().await;
        alarms.extend(members.alarms());
        match views {
            Ok(views) => alarms.extend(describe(&views, &tokens, &mut text)?),
            Err(error) => alarms.push(format!("{error:#}")),
        }
        // Only its daemon knows what has waited too long, or could not be sent.
        let lasting = members.troubles_of(&listen).await.into_iter().filter(|it| it.starts_with(PAYMENTS_WAIT));
        alarms.extend(lasting);
    }
    alarms.iter().try_for_each(|alarm| writeln!(text, "ALARM      {alarm}"))?;
    say(text.trim_end())?;
    ensure!(!check || alarms.is_empty(), "there are alarms");
    Ok(())
}
