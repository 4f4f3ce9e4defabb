//! What passes between an auditor and the vault's signer beside it, as two files in the auditor's folder.
//!
//! | file | written by | holds |
//! | --- | --- | --- |
//! | `ledger-view.json` | the auditor | what the ledger owes, and how far that is verified |
//! | `chain-view.json` | the signer | what is final on the chain. An auditor that is a witness tells the ledger |
//!
//! Neither is a record: each is made anew from its source. `vault/src/views.rs` has the other side.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use qm_audit::Report;
use qm_home::stored;
use qm_ledger::Ledger;
use qm_market::{Account, Holding, Slot, Transfer};
use qm_net::write_atomically;
use qm_primitives::SigningKey;
use qm_protocol::{Address, Arrival, Debt, Sighting, Transaction, VaultBook, VoucherId};
use serde::{Deserialize, Serialize};

use super::folder::Tenancy;

const LOOK_EVERY: Duration = Duration::from_millis(500);
/// A sighting may have been lost, or the view removed.
const REPEAT_AFTER: Duration = Duration::from_secs(5);

#[derive(Serialize)]
pub struct LedgerView {
    venue: String,
    predecessors: Vec<String>,
    first_slot: Slot,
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
        let mut view = Self {
            venue: venue.id.to_string(),
            predecessors: book.predecessors.iter().map(ToString::to_string).collect(),
            first_slot: venue.first_slot(),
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

/// Keeps those files for the follower in a folder.
#[derive(Default)]
pub struct Liaison {
    looked: Option<Instant>,
    written: Option<(String, Instant)>,
    sent: Option<(Transaction, Instant)>,
    complaint: Option<String>,
}

impl Liaison {
    /// Writes the ledger's view, and gives what to send now, if anything.
    pub fn due(&mut self, ledger: &Ledger, report: &Report, tenancy: &mut Tenancy) -> Result<Option<Transaction>> {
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
    let is_paid = |&(&key, debt): &(&u64, &Debt)| match debt {
        Debt::Withdrawal { id, debited, .. } => debited.is_some() && chain.paid.contains(&id.0.to_string()),
        Debt::Refund | Debt::Release(_) => Arrival::number(key).is_some_and(|it| chain.returned.contains(&it)),
    };
    let sighting = Sighting {
        witness: witness as u8,
        arrivals: chain.arrivals.range(book.taken..).take(Sighting::MOST).map(|(&number, &it)| (number, it)).collect(),
        paid: book.debts.iter().filter(is_paid).take(Sighting::MOST).map(|(&key, _)| key).collect(),
    };
    let transaction = Transaction::Sighting(key.sign(&ledger.venue().id, sighting));
    Ok(ledger.check(&transaction).is_ok().then_some(transaction))
}
