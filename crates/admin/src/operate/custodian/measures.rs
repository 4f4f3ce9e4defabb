//! The custodian's commands on one asset or account.

use std::path::PathBuf;

use anyhow::{Context, Result, bail};
use qm_api::{Listing, Units};
use qm_home::card::Card;
use qm_home::output::tell;
use qm_ledger::Ledger;
use qm_market::{Account, Asset, Holding, LotSize};
use qm_protocol::{Command, Listed, Measure, NO_BLANK_PLACE};

use super::Session;

#[derive(clap::Subcommand)]
pub(super) enum Task {
    /// Stop all quoting in an asset. Its deposits and withdrawals go on
    Halt { symbol: String },
    /// Let a halted asset be quoted again
    Resume { symbol: String },
    /// Give the next blank place a symbol, for good. It can be deposited at once, and traded after 16 slots
    List {
        symbol: String,
        /// About what one coin or share costs, from which its lot is chosen
        #[arg(long)]
        typical_price: String,
        /// How many of those one lot is, such as 0.001 [default: one that suits that price]
        #[arg(long)]
        lot: Option<LotSize>,
    },
    /// Give notice that an asset will never trade again. Its deposits end at once, and its withdrawals go on
    Delist { symbol: String },
    /// Take such a notice back, before it has run out
    CancelDelist { symbol: String },
    /// Give notice of who may quote an asset: 16 slots, or as long as for a new floor if a maker leaves
    Panel {
        symbol: String,
        /// All of them, such as maker0 maker3, or their public.json
        #[arg(required = true)]
        makers: Vec<String>,
    },
    /// Leave an account out of every slot. Its deposits and withdrawals go on
    Freeze {
        /// Such as trader3 or maker0, or its public.json
        account: String,
    },
    /// Let a frozen account trade again
    Thaw { account: String },
    /// Give public notice that an account will have a new key. Until the notice ends, its present key can veto that
    Rekey {
        /// Such as trader3 or maker0, or its present public.json
        account: String,
        /// The new public.json. Be sure that it is the owner's: it gets the balance
        keys: PathBuf,
    },
    /// Take such a notice back
    CancelRekey { account: String },
}

impl Session {
    pub(super) async fn take_measure(&mut self, task: Task) -> Result<()> {
        let measure = match task {
            Task::Halt { symbol } => Measure::HaltAsset(self.asset(&symbol)?),
            Task::Resume { symbol } => Measure::ResumeAsset(self.asset(&symbol)?),
            Task::List { symbol, typical_price, lot } => {
                let asset = self.reader.ledger.catalog().first_blank(&self.venue.genesis);
                let genesis = &self.venue.genesis;
                let &steps = genesis.ladder.steps.get(asset.index()).context(NO_BLANK_PLACE)?;
                let units = Units::choose(&typical_price, lot, genesis.cash_decimals, steps);
                let listed = Listed { asset, symbol, lot: units.map_err(anyhow::Error::msg)?.lot };
                if self.reader.ledger.vault().is_some() {
                    crate::audit::vault::check_token(&self.audit, &listed).context("nothing was listed")?;
                }
                Measure::ListAsset(listed)
            }
            Task::Delist { symbol } => Measure::DelistAsset(self.asset(&symbol)?),
            Task::CancelDelist { symbol } => Measure::CancelDelisting(self.asset(&symbol)?),
            Task::Panel { symbol, makers } => {
                let maker = |name: &String| match self.account(name)? {
                    Account::Maker(maker) => Ok(maker),
                    account => bail!("{account} is no maker"),
                };
                Measure::SetPanel(self.asset(&symbol)?, makers.iter().map(maker).collect::<Result<_>>()?)
            }
            Task::Freeze { account } => Measure::Freeze(self.account(&account)?),
            Task::Thaw { account } => Measure::Thaw(self.account(&account)?),
            Task::Rekey { account, keys } => match (self.account(&account)?, Card::read(&keys)?) {
                (account @ Account::Trader(_), Card::Trader(keys))
                | (account @ Account::Maker(_), Card::Maker(keys)) => Measure::Rekey(account, keys),
                (account, _) => bail!("{} is for another role than {account}'s", keys.display()),
            },
            Task::CancelRekey { account } => Measure::CancelRekey(self.account(&account)?),
        };
        self.instruct(None, Command::Measure(measure.clone()), &[]).await?;
        let (measures, catalog) = (self.reader.ledger.measures(), self.reader.ledger.catalog());
        match measure {
            Measure::HaltAsset(asset) if self.waits => {
                let next = self.reader.ledger.next_seal();
                let unquoted = |ledger: &Ledger| {
                    let found = ledger.slots().find(|it| it.slot >= next && it.references.get(asset).is_none());
                    found.map(|record| record.slot).ok_or("waiting out the slots whose prices are announced".into())
                };
                tell!("It is not quoted from slot {}.", self.reader.until(unquoted).await?);
            }
            Measure::ListAsset(Listed { asset, .. }) => {
                let needs = if self.venue.genesis.limits.panel.is_some() { "a panel and a price" } else { "a price" };
                if let Some((_, from)) = catalog.listed.iter().find(|(listed, _)| listed.asset == asset) {
                    tell!("It can trade from slot {from}, once it has {needs}.");
                }
            }
            Measure::DelistAsset(asset) => {
                catalog.delisted.get(&asset).into_iter().for_each(|from| tell!("It is not quoted from slot {from}."));
            }
            Measure::SetPanel(asset, _) => {
                let latest = catalog.panels.keys().rfind(|(other, _)| *other == asset);
                latest.into_iter().for_each(|(_, from)| tell!("That holds from slot {from}."));
            }
            Measure::Freeze(account) => {
                measures.frozen.get(&account).into_iter().for_each(|from| tell!("It is left out from slot {from}."));
            }
            Measure::Rekey(account, _) => {
                if let Some((ends, _)) = measures.notices.get(&account) {
                    tell!("Its present key can veto that until slot {ends}. The new one trades from the epoch after.");
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn asset(&self, symbol: &str) -> Result<Asset> {
        match Listing::now(&self.venue.genesis, self.reader.ledger.catalog()).read_holding(symbol)? {
            Holding::Lots(asset) => Ok(asset),
            Holding::Cash => bail!("name an asset's symbol"),
        }
    }
}
