//! A voucher's JSON, and `quillmark voucher`, which checks one with no secret.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use qm_api::Listing;
use qm_home::folder::{Via, read_text, read_venue};
use qm_home::output::{self, remark};
use qm_home::reader::Reader;
use qm_ledger::Ledger;
use qm_market::{Direction, Transfer};
use qm_primitives::Signature;
use qm_protocol::{PaymentTerms, Voucher};
use serde::{Deserialize, Serialize};

use super::consent::{OwnersTerms, read_account, read_signature};

#[derive(clap::Args)]
pub struct CheckVoucher {
    /// What `quillmark custodian FOLDER withdraw` printed
    voucher: PathBuf,
    /// The venue's genesis file
    #[arg(long, default_value = "genesis.json")]
    genesis: PathBuf,
    // Lets a payer with no link to the venue check a voucher. Off by default, as a key that a decree has replaced would still
    // be believed. Use it only where the validators cannot be reached. See journal/vouchers.md.
    /// Take the keys from the genesis file, though a decree may have replaced them [default: ask the validators]
    #[arg(long)]
    offline: bool,
}

#[derive(Serialize, Deserialize)]
struct Json {
    id: String,
    account: String,
    amount: String,
    holding: String,
    number: u64,
    #[serde(flatten)]
    owners: OwnersTerms,
    custodian: String,
    auditors: Vec<String>,
}

/// One line.
pub fn to_json(ledger: &Ledger, Voucher { terms, custodian, countersignatures }: &Voucher) -> String {
    let (listing, withdrawal) = (Listing::now(&ledger.venue().genesis, ledger.catalog()), terms.withdrawal);
    let json = Json {
        id: terms.id().to_string(),
        account: withdrawal.account.to_string().replace(' ', ""),
        amount: listing.amount(withdrawal.holding, withdrawal.amount),
        holding: listing.holding(withdrawal.holding).into(),
        number: withdrawal.number,
        owners: OwnersTerms::of(terms),
        custodian: hex::encode(custodian.0),
        auditors: countersignatures.iter().map(|signature| hex::encode(signature.0)).collect(),
    };
    serde_json::to_string(&json).expect("it is plain data") + "\n"
}

/// Fails unless every field that a payer reads is just as [`to_json`] writes it.
pub fn from_json(ledger: &Ledger, text: &str) -> Result<Voucher> {
    let given: serde_json::Value = serde_json::from_str(text)?;
    let Json { account, amount, holding, number, owners, custodian, auditors, .. } = serde_json::from_str(text)?;
    let account = read_account(&account).context("it names no account")?;
    let listing = Listing::now(&ledger.venue().genesis, ledger.catalog());
    let holding = listing.read_holding(&holding)?;
    let (amount, direction) = (listing.amount_back(holding, &amount)?, Direction::Withdrawal);
    let transfer = Transfer { account, holding, amount, direction };
    let signature = |text: &String| read_signature(text).context("a signature is damaged");
    let voucher = Voucher {
        terms: owners.with(transfer, number),
        custodian: signature(&custodian)?,
        countersignatures: auditors.iter().map(signature).collect::<Result<Vec<Signature>>>()?,
    };
    let own: serde_json::Value = serde_json::from_str(&to_json(ledger, &voucher))?;
    ensure!(given == own, "it has been changed: its id is not that of its terms, or a field was added");
    Ok(voucher)
}

/// Its signatures hold at any venue that has those keys, where its holding may be another. A successor names only the venue
/// just before it, so an older one's voucher can be known only while the ledger keeps its record.
pub(super) fn check_venue(ledger: &Ledger, terms: &PaymentTerms) -> Result<()> {
    let (venue, id) = (ledger.venue(), terms.id());
    let ids = [Some(venue.id), venue.predecessor().map(|it| it.venue.id), ledger.before_vouchers().map(|it| it.venue)];
    if !ids.contains(&Some(terms.venue)) && ledger.vouchers().values().all(|record| record.id != id) {
        ensure!(venue.predecessor().is_some(), "it is another venue's: give that one's genesis file as --genesis");
        remark!(
            "WARNING: it is from the venue {}. Pay it only if that is one of this one's predecessors.",
            terms.venue
        );
    }
    Ok(())
}

impl CheckVoucher {
    pub async fn run(self) -> Result<()> {
        let (venue, bad) = (read_venue(&self.genesis)?, || format!("do not pay {}", self.voucher.display()));
        let text = read_text(&self.voucher)?;
        let ledger = if self.offline {
            // The signatures are on an asset's place and on lots. Only the ledger can say what a later listing made of those.
            let Json { holding, .. } = serde_json::from_str(&text).with_context(bad)?;
            ensure!(
                Listing::of(&venue.genesis).read_holding(&holding).is_ok(),
                "NOT CHECKED: the genesis file has no {holding:?}. If that was listed later, check the voucher without --offline"
            );
            Ledger::new(venue.clone())
        } else {
            Reader::connect_even_if_stalled(&venue, Via::new()).await?.ledger
        };
        let (voucher, posts) = (from_json(&ledger, &text).with_context(bad)?, ledger.posts());
        check_venue(&ledger, &voucher.terms).with_context(bad)?;
        let id = voucher.check(&posts.custodian, &posts.auditors).with_context(bad)?;
        remark!(
            "The custodian and {} auditors have signed it. Make at most one payment with the id {id}.",
            posts.auditors.len()
        );
        Ok(output::print(&to_json(&ledger, &voucher))?)
    }
}
