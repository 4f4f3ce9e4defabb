//! `quillmark transfers`: an account's own deposits and withdrawals, from the ledger, which is public.

use std::fmt::Write;
use std::path::PathBuf;

use anyhow::{Context, Result};
use qm_api::Listing;
use qm_custody::{Books, Fate};
use qm_home::folder::Folder;
use qm_home::output::{self, remark};
use qm_home::reader::Reader;
use qm_ledger::Ledger;
use qm_market::{Account, Direction};
use qm_protocol::Arrival;
use qm_record::Record;
use serde_json::json;

use super::address::with_checksum;
use super::books;
use super::consent::describe_transfer;

#[derive(clap::Args)]
pub struct ListTransfers {
    /// The trader's or maker's folder
    folder: PathBuf,
    /// An archive, as a folder or s3://BUCKET/PREFIX, for the transfers that the ledger has forgotten
    #[arg(long)]
    archive: Option<String>,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

impl ListTransfers {
    pub async fn run(self) -> Result<()> {
        let folder = Folder(self.folder);
        let (venue, key) = (folder.usual_venue()?, folder.secrets()?.identity.public());
        let reader = Reader::connect_even_if_stalled(&venue, folder.config()?.via).await?;
        let (ledger, account) =
            (&reader.ledger, reader.account_of(&key).context("this folder's key has no account at the venue")?);
        let mut books = Books::default();
        if let Some(archive) = &self.archive {
            let record = Record::open_of(archive, &venue).with_context(|| format!("cannot use --archive {archive}"))?;
            books = books::filled_from(books, &record, ledger).await?;
        }
        Ok(output::print(&list(ledger, &books, account, self.json)?)?)
    }
}

fn list(ledger: &Ledger, books: &Books, account: Account, is_json: bool) -> Result<String> {
    let (listing, mut text, mut rows) =
        (Listing::now(&ledger.venue().genesis, ledger.catalog()), String::new(), Vec::new());
    let in_vault = ledger.vault().and_then(|book| {
        Some((with_checksum(*book.payouts.get(&account)?), format!("0x{}", hex::encode(book.vault.name_of(account)))))
    });
    if let Some((address, name)) = &in_vault {
        writeln!(text, "The vault pays {account} at {address}. A deposit to it names {name}")?;
    }
    let mut own = Vec::from_iter(books.fates(ledger).into_values().filter(|(it, _)| it.transfer.account == account));
    own.sort_by_key(|(_, fate)| if let Fate::Done(slot) | Fate::NotCovered(slot) = fate { slot.0 } else { u64::MAX });
    for (taken, fate) in own {
        let (moved, is_owed) =
            (taken.transfer, ledger.vault().is_some_and(|it| it.debts.contains_key(&taken.sequence)));
        let (state, slot) = match fate {
            Fate::Waiting | Fate::Unreleased(_) => ("waiting", None),
            Fate::Done(slot) if moved.direction == Direction::Deposit => ("credited", Some(slot)),
            Fate::Done(slot) => ("debited", Some(slot)),
            Fate::NotCovered(slot) => ("not_covered", Some(slot)),
            Fate::Void => ("not_applied", None),
        };
        let id = books.voucher(ledger, taken.sequence).map(|record| record.id.to_string());
        write!(text, "{}: {}", describe_transfer(ledger, &taken), state.replace('_', " "))?;
        slot.into_iter().try_for_each(|slot| write!(text, " in slot {slot}"))?;
        id.iter().try_for_each(|id| write!(text, ", with the id {id}"))?;
        writeln!(text, "{}", if is_owed { ". The vault's payment is not final yet" } else { "" })?;
        rows.push(json!({
            "state": state, "number": taken.sequence, "arrival": Arrival::number(taken.sequence), "slot": slot,
            "direction": moved.direction, "amount": listing.amount(moved.holding, moved.amount),
            "holding": listing.holding(moved.holding), "reference": id, "owed_by_vault": is_owed,
        }));
    }
    let lacking = ledger.forgotten_transfers().min(books.lacking(ledger));
    if lacking > 0 {
        remark!(
            "The ledger has forgotten the venue's first {lacking} transfers. For yours, give --archive, or audit with a viewing key."
        );
    }
    if is_json {
        let (account, (address, name)) = (account.to_string().replace(' ', ""), in_vault.unzip());
        text =
            json!({ "account": account, "address": address, "name": name, "is_whole": lacking == 0, "transfers": rows })
                .to_string() + "\n";
    } else if rows.is_empty() {
        writeln!(text, "The ledger has no transfer of {account}.")?;
    }
    Ok(text)
}

#[cfg(test)]
mod tests {
    use qm_ledger::testing::Stage;
    use qm_market::{Asset, Holding, TraderId, Transfer};
    use qm_protocol::{Genesis, Listed, Measure, Venue};

    use super::*;

    #[test]
    fn an_asset_that_was_listed_later_has_its_symbol_and_its_lot() {
        let (account, asset) = (Account::Trader(TraderId(0)), Asset(1));
        let holding = Holding::Lots(asset);
        let mut stage =
            Stage::new(|it| it.traders.iter_mut().chain(&mut it.makers).for_each(|held| held.set(holding, 0)));
        stage.venue =
            Venue::new(Genesis { symbols: vec!["ACME".into()], ..stage.venue.genesis.clone() }).unwrap().into();
        stage.ledger = Ledger::new(stage.venue.clone());
        let listed = Listed { asset, symbol: "CORK".into(), lot: "0.001".parse().unwrap() };
        stage.block(vec![stage.measure(Measure::ListAsset(listed))]);
        stage.block(vec![stage.transfer(Transfer { account, holding, amount: 2500, direction: Direction::Deposit })]);
        let json = list(&stage.ledger, &Books::default(), account, true).unwrap();
        assert!(json.contains(r#""amount":"2.5""#) && json.contains(r#""holding":"CORK""#), "{json}");
    }
}
