//! What passes between an auditor and the vault's signer beside it, as files in the auditor's folder.
//!
//! | file | written by | holds |
//! | --- | --- | --- |
//! | `ledger-view.json` | the auditor | what the ledger owes, and how far that is verified |
//! | `chain-view.json` | the signer | what is final on the chain. An auditor that is a witness tells the ledger |
//! | `arrivals.jsonl` | the auditor | each arrival as the ledger took it. It is read only if one of them was false |
//!
//! The views are made anew from their sources. The ledger has the arrivals' hash, so any member's copy of those will do.
//! `vault/src/views.rs` has the other side.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::Write;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use qm_audit::Report;
use qm_home::stored;
use qm_ledger::Ledger;
use qm_market::{Account, Holding, LotSize, Slot, Transfer};
use qm_net::write_atomically;
use qm_primitives::SigningKey;
use qm_protocol::{Address, Arrival, Debt, Listed, Sighting, Transaction, VaultBook, VoucherId};
use serde::{Deserialize, Serialize};

use super::folder::{AuditFolder, Tenancy};

const LOOK_EVERY: Duration = Duration::from_millis(500);
/// A sighting may have been lost, or the view removed.
const REPEAT_AFTER: Duration = Duration::from_secs(5);

#[derive(Serialize)]
pub struct LedgerView {
    venue: String,
    predecessors: Vec<String>,
    first_slot: Slot,
    has_not_begun: bool,
    assets: Vec<Named>,
    time_us: u64,
    vouched_before: Slot,
    pub totals: Vec<u64>,
    taken: u64,
    digest: String,
    refused: Vec<u64>,
    pub payees: BTreeMap<String, Address>,
    withdrawals: Vec<Withdrawal>,
    pub bonds: BTreeMap<u64, Bond>,
}

/// An asset, or the token that is to stand for one.
#[derive(Serialize, Deserialize)]
struct Named {
    symbol: String,
    lot: String,
}

#[derive(Serialize)]
struct Withdrawal {
    id: String,
    account: String,
    holding: u8,
    amount: u64,
    debited: Option<Slot>,
}

#[derive(Serialize)]
pub struct Bond {
    left: u64,
    pub is_released: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ChainView {
    chain: u64,
    address: Address,
    /// Those from the first that the ledger lacked.
    arrivals: BTreeMap<u64, Arrival>,
    /// By asset. A view that the format before this left has none of these two, and is soon replaced.
    tokens: Option<Vec<Named>>,
    #[serde(default)]
    untied: BTreeSet<u8>,
    /// The ids of withdrawals that are paid in full.
    paid: BTreeSet<String>,
    /// The arrivals that have gone back.
    returned: BTreeSet<u64>,
}

/// As the vault numbers it.
pub fn holding_number(holding: Holding) -> u8 {
    match holding {
        Holding::Cash => 0,
        Holding::Lots(asset) => asset.0 + 1,
    }
}

impl LedgerView {
    /// With an empty report, it vouches for nothing.
    pub fn new(ledger: &Ledger, book: &VaultBook, report: &Report) -> Self {
        let (venue, unverified) = (ledger.venue(), report.first_unverified());
        let found = report.findings.iter().map(|it| it.first).filter(|&slot| report.vouches_for(slot).is_err());
        let staked = book.bonds.iter().map(|(operator, posted)| {
            let left = ledger.bond(operator).map_or(venue.genesis.terms.bond, |bond| bond.left);
            (posted.arrival, Bond { left, is_released: false })
        });
        let lots = ledger.catalog().lots(&venue.genesis).into_iter().chain(std::iter::repeat(LotSize::default()));
        let assets = ledger.catalog().symbols(&venue.genesis).zip(lots);
        // A first venue may be founded again until it opens. A successor has its validators' one endorsement, and its
        // operators may need their released bonds in order to open it.
        let has_begun = if book.predecessors.is_empty() { ledger.schedule().is_some() } else { ledger.height() > 0 };
        let mut view = Self {
            venue: venue.id.to_string(),
            predecessors: book.predecessors.iter().map(ToString::to_string).collect(),
            first_slot: venue.first_slot(),
            has_not_begun: !has_begun,
            assets: assets.map(|(symbol, lot)| Named { symbol: symbol.into(), lot: lot.to_string() }).collect(),
            time_us: ledger.time().0,
            vouched_before: found.fold(unverified, Slot::min),
            totals: Holding::all(venue.genesis.limits.assets).map(|holding| ledger.total(holding)).collect(),
            taken: book.taken,
            digest: book.digest.to_string(),
            refused: Vec::new(),
            payees: BTreeMap::new(),
            withdrawals: Vec::new(),
            bonds: staked.collect(),
        };
        for (&key, &debt) in book.debts.iter() {
            match debt {
                Debt::Withdrawal { id, transfer, debited } => view.add_withdrawal(book, id, transfer, debited),
                Debt::Refund => view.refused.extend(Arrival::number(key)),
                Debt::Release(left) => {
                    view.bonds.extend(Arrival::number(key).zip(Some(Bond { left, is_released: true })))
                }
            }
        }
        view
    }

    pub fn add_withdrawal(&mut self, book: &VaultBook, id: VoucherId, transfer: Transfer, debited: Option<Slot>) {
        let (account, holding) = (self.name(book, transfer.account), holding_number(transfer.holding));
        self.withdrawals.push(Withdrawal { id: id.0.to_string(), account, holding, amount: transfer.amount, debited });
    }

    /// An account's name. It has only the addresses of those that it names.
    pub fn name(&mut self, book: &VaultBook, account: Account) -> String {
        let name = hex::encode(book.vault.name_of(account));
        self.payees.extend(book.payouts.get(&account).map(|&address| (name.clone(), address)));
        name
    }
}

/// Checks that the vault has this asset's token in its place, as neither the listing nor the token can be taken back.
pub fn check_token(audit: &AuditFolder, Listed { asset, symbol, lot }: &Listed) -> Result<()> {
    let view = stored::read(&audit.0.join("chain-view.json"))?;
    let tokens = view.and_then(|bytes| serde_json::from_slice::<ChainView>(&bytes).ok()?.tokens);
    let tokens = tokens.with_context(|| format!("run `quillmark-vault run {}` first", audit.0.display()))?;
    let token = tokens.get(asset.index());
    let token = token.with_context(|| format!("add {symbol}'s token to the vault first"))?;
    ensure!(
        token.symbol == *symbol,
        "the vault's next token is {0}, and not {symbol}. List {0} first. If it is the same asset, every member must \
         give its address for {symbol} under `[tokens]` in vault.toml",
        token.symbol
    );
    ensure!(
        token.lot == lot.to_string(),
        "the vault counts {symbol} in lots of {}, and not {lot}: see --lot",
        token.lot
    );
    Ok(())
}

/// Keeps those files for the follower in a folder.
#[derive(Default)]
pub struct Liaison {
    /// The last block whose arrivals are on disk.
    noted: u64,
    looked: Option<Instant>,
    written: Option<(String, Instant)>,
    sent: Option<(Transaction, Instant)>,
    complaint: Option<String>,
}

impl Liaison {
    /// Writes the ledger's view, and gives what to send now, if anything. Call it after every block.
    pub fn due(&mut self, ledger: &Ledger, report: &Report, tenancy: &mut Tenancy) -> Result<Option<Transaction>> {
        self.note_arrivals(ledger, &tenancy.folder).context("cannot write arrivals.jsonl")?;
        let Some(book) = ledger.vault().filter(|_| self.looked.is_none_or(|at| at.elapsed() >= LOOK_EVERY)) else {
            return Ok(None);
        };
        self.looked = Some(Instant::now());
        // A new key that the custodian's books lack may have handed an account to a thief.
        if !book.debts.is_empty() {
            tenancy.compare_with_books(ledger)?;
        }
        let mut view = LedgerView::new(ledger, book, report);
        if tenancy.has_unaccepted() {
            view.vouched_before = Slot(0);
        }
        let (folder, text) = (&tenancy.folder, serde_json::to_string(&view)?);
        if is_news(&mut self.written, &text) {
            write_atomically(&folder.0.join("ledger-view.json"), &[text.as_bytes()])?;
        }

        let (Some(key), path) = (folder.key(), folder.0.join("chain-view.json")) else { return Ok(None) };
        let read = stored::read(&path).and_then(|it| it.map(|bytes| sighting(ledger, book, &bytes, &key)).transpose());
        // The signer's trouble must not stop the audit.
        let complaint = read.as_ref().err().map(|error| format!("cannot use {}: {error:#}", path.display()));
        if std::mem::replace(&mut self.complaint, complaint.clone()) != complaint {
            complaint.inspect(|complaint| tracing::error!("{complaint}"));
        }
        Ok(read.ok().flatten().flatten().filter(|sighting| is_news(&mut self.sent, sighting)))
    }

    /// Blocks that are read again are noted again, and the last line for a number counts.
    fn note_arrivals(&mut self, ledger: &Ledger, folder: &AuditFolder) -> Result<()> {
        if std::mem::replace(&mut self.noted, ledger.height()) == ledger.height() {
            return Ok(());
        }
        // Each begins a line, as a crash may have cut the last one short.
        let lines = String::from_iter(ledger.arrivals_just_taken().map(|it| format!("\n{}", serde_json::json!(it))));
        if !lines.is_empty() {
            let mut file = File::options().create(true).append(true).open(folder.0.join("arrivals.jsonl"))?;
            file.write_all(lines.as_bytes()).and_then(|()| file.sync_data())?;
        }
        Ok(())
    }
}

fn is_news<T: Clone + PartialEq>(last: &mut Option<(T, Instant)>, now: &T) -> bool {
    let is_news = last.as_ref().is_none_or(|(last, at)| last != now || at.elapsed() >= REPEAT_AFTER);
    if is_news {
        *last = Some((now.clone(), Instant::now()));
    }
    is_news
}

/// What this key, if it is a witness's, has to tell the ledger of the chain's view.
fn sighting(ledger: &Ledger, book: &VaultBook, chain: &[u8], key: &SigningKey) -> Result<Option<Transaction>> {
    let Some(witness) = book.vault.witnesses.iter().position(|it| *it == key.public()) else { return Ok(None) };
    let chain: ChainView = serde_json::from_slice(chain).context("it is not what `quillmark-vault run` writes")?;
    ensure!((chain.chain, chain.address) == (book.vault.chain, book.vault.address), "it is of another vault");
    if chain.tokens.is_none() {
        return Ok(None);
    }
    let is_paid = |&(&key, debt): &(&u64, &Debt)| match debt {
        Debt::Withdrawal { id, debited, .. } => debited.is_some() && chain.paid.contains(&id.0.to_string()),
        Debt::Refund | Debt::Release(_) => Arrival::number(key).is_some_and(|it| chain.returned.contains(&it)),
    };
    let sighting = Sighting {
        witness: witness as u8,
        arrivals: chain.arrivals.range(book.taken..).take(Sighting::MOST).map(|(&number, &it)| (number, it)).collect(),
        untied: chain.untied.clone(),
        paid: book.debts.iter().filter(is_paid).take(Sighting::MOST).map(|(&key, _)| key).collect(),
    };
    let transaction = Transaction::Sighting(key.sign(&ledger.venue().id, sighting));
    Ok(ledger.check(&transaction).is_ok().then_some(transaction))
}

#[cfg(test)]
mod tests {
    use std::fs;

    use qm_ledger::testing::Stage;
    use qm_market::Asset;
    use qm_protocol::{Keyring, Vault};
    use serde_json::json;

    use super::*;

    fn write_chain_view(audit: &AuditFolder, mut view: serde_json::Value) {
        (view["chain"], view["address"], view["arrivals"]) = (1.into(), json!(Address([9; 20])), json!({}));
        (view["paid"], view["returned"]) = (json!([]), json!([]));
        fs::write(audit.0.join("chain-view.json"), view.to_string()).unwrap();
    }

    #[test]
    fn a_first_venue_has_not_begun_until_it_opens_and_each_arrival_is_noted() {
        let witnesses = (1..=4).map(|it| Keyring::new(&[7; 32]).auditor(it).identity.public()).collect();
        let mut stage = Stage::new(|it| it.vault = Some(Vault { chain: 1, address: Address([9; 20]), witnesses }));
        let bond = |seat| {
            let (amount, beneficiary) = (stage.venue.genesis.terms.bond, stage.keyring.node(seat).identity.public().0);
            Arrival { payer: Address([1; 20]), holding: 0, is_bond: true, amount, beneficiary }
        };
        let arrivals = BTreeMap::from_iter((0..).zip((0..7).map(bond)));
        let sightings = [0, 1, 2].map(|witness| {
            let sighting = Sighting { witness, arrivals: arrivals.clone(), untied: [].into(), paid: [].into() };
            let key = stage.keyring.auditor(usize::from(witness) + 1).identity;
            Transaction::Sighting(key.sign(&stage.venue.id, sighting))
        });
        stage.block(sightings.into());
        let has_begun = |it: &Ledger| !LedgerView::new(it, it.vault().unwrap(), &Report::default()).has_not_begun;
        assert!(!has_begun(&stage.ledger));

        let (folder, mut liaison) = (tempfile::tempdir().unwrap(), Liaison::default());
        let mut tenancy = AuditFolder(folder.path().into()).take().unwrap().unwrap();
        (0..2).for_each(|_| drop(liaison.due(&stage.ledger, &Report::default(), &mut tenancy).unwrap()));
        let noted = fs::read_to_string(folder.path().join("arrivals.jsonl")).unwrap();
        let noted = noted.trim().lines().map(|line| serde_json::from_str::<(u64, Arrival)>(line).unwrap());
        assert_eq!(Vec::from_iter(noted), Vec::from_iter(arrivals));
        assert!(has_begun(&stage.open().ledger));
    }

    #[test]
    fn an_asset_is_listed_only_over_its_own_token() {
        let folder = tempfile::tempdir().unwrap();
        let audit = AuditFolder(folder.path().into());
        let refusal = |place, symbol: &str, lot: &str| {
            let listed = Listed { asset: Asset(place), symbol: symbol.into(), lot: lot.parse().unwrap() };
            check_token(&audit, &listed).err().map_or(String::new(), |error| error.to_string())
        };
        assert!(refusal(1, "CORK", "1").contains("quillmark-vault run"));
        write_chain_view(&audit, json!({}));
        assert!(refusal(1, "CORK", "1").contains("quillmark-vault run"));
        let tokens = ["ACME", "CORK", "DUNE"].map(|symbol| json!({ "symbol": symbol, "lot": "1" }));
        write_chain_view(&audit, json!({ "tokens": tokens, "untied": [2, 3] }));
        assert!(refusal(1, "DUNE", "1").contains("List CORK first"));
        assert!(refusal(1, "CORK", "100").contains("in lots of 1, and not 100"));
        assert!(refusal(3, "ECHO", "1").contains("to the vault first"));
        assert_eq!(refusal(1, "CORK", "1"), "");
    }
}
