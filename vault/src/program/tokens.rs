//! People count in tokens, as their wallets do. The vault counts in the ledger's units.
//!
//! The contract and the ledger know a holding only by its place. So each member [checks](Catalog::check) the token in each place
//! against the asset there, by name and unit, and the ledger refunds a deposit of any that does not fit.

use std::collections::BTreeMap;

use alloy::eips::BlockId;
use alloy::primitives::utils::{format_units, parse_units};
use alloy::primitives::{Address, U256};
use anyhow::{Context, Result, bail, ensure};
use qm_vault::chain::{ChainError, OnChain};
use qm_vault::contract::{Listing, Token, Vault};
use qm_vault::{LedgerView, Named};

use crate::folder::Genesis;

/// The token behind one holding.
pub struct Listed {
    pub holding: u8,
    pub listing: Listing,
    pub symbol: String,
    decimals: Option<u8>,
}

/// What the venue has in each place.
pub struct Catalog {
    /// Cash comes first.
    holdings: Vec<Named>,
    /// By holding. Unless a ledger gives them, any may be in use.
    totals: Option<Vec<u64>>,
    /// A member's own word on which token is which asset.
    addresses: BTreeMap<String, Address>,
}

impl Catalog {
    /// It lacks the assets that were listed later.
    pub fn of_genesis(genesis: &Genesis) -> Self {
        let cash = Named { symbol: "cash".into(), lot: decimal(U256::from(1), genesis.cash_decimals) };
        let lots = genesis.lots.iter().cloned().chain(std::iter::repeat("1".into()));
        let assets = genesis.symbols.iter().cloned().zip(lots).map(|(symbol, lot)| Named { symbol, lot });
        Self { holdings: [cash].into_iter().chain(assets).collect(), totals: None, addresses: BTreeMap::new() }
    }

    pub fn of_member(genesis: &Genesis, ledger: &LedgerView, addresses: BTreeMap<String, Address>) -> Self {
        let mut catalog = Self { addresses, ..Self::of_genesis(genesis) };
        if let Some(assets) = &ledger.assets {
            catalog.holdings.splice(1.., assets.iter().cloned());
            catalog.totals = Some(ledger.totals.clone());
        }
        catalog
    }

    /// What the venue has in this token's place, if anything.
    pub fn place_of(&self, token: &Listed) -> Option<&Named> {
        self.holdings.get(usize::from(token.holding))
    }

    /// The asset that this token is.
    pub fn name(&self, token: &Listed) -> Named {
        let given = self.addresses.iter().find(|(_, address)| **address == token.listing.token);
        Named { symbol: given.map_or(&token.symbol, |(symbol, _)| symbol).clone(), lot: token.coins(1) }
    }

    /// Fails if the venue would count a token as another, or as more or less than one.
    pub fn check(&self, token: &Listed) -> Result<()> {
        let (Some(place), own) = (self.place_of(token), self.name(token)) else { return Ok(()) };
        // Balances are in that token already, which may since have been renamed.
        let is_in_use = self.totals.as_ref().is_none_or(|it| it.get(usize::from(token.holding)) > Some(&0));
        let is_anothers = own.symbol != place.symbol && self.holdings.iter().any(|it| it.symbol == own.symbol);
        let (symbol, address) = (&place.symbol, token.listing.token);
        ensure!(
            !is_anothers && (own.symbol == *symbol || token.holding == 0 || is_in_use),
            "the venue would count {} as {symbol}, so deposits of it go back. If they are one asset, each member puts \
             `{symbol:?} = \"{address}\"` under `[tokens]` in vault.toml",
            token.symbol
        );
        ensure!(
            own.lot == place.lot || token.decimals.is_none() && is_in_use,
            "the venue would count {} as {} {symbol}, so deposits of it go back: the vault's `unit` does not fit the venue's, \
             and neither can change",
            token.show(1),
            place.lot
        );
        Ok(())
    }
}

/// With no spare zeros.
fn decimal(value: U256, decimals: u8) -> String {
    let text = format_units(value, decimals).unwrap_or_else(|_| value.to_string());
    if text.contains('.') { text.trim_end_matches('0').trim_end_matches('.').into() } else { text }
}

/// ERC-20 demands neither a symbol nor decimals. A node's failure is not their lack.
fn if_it_has<T>(answer: Result<T, ChainError>) -> Result<Option<T>, ChainError> {
    match answer {
        Err(ChainError::Fails(_) | ChainError::Refused(_)) => Ok(None),
        answer => answer.map(Some),
    }
}

impl Listed {
    /// By holding.
    pub async fn all(vault: &OnChain) -> Result<Vec<Self>> {
        let mut all = Vec::new();
        for (holding, listing) in (0..=u8::MAX).zip(vault.read(Vault::listingsCall, BlockId::latest()).await?) {
            let symbol = if_it_has(vault.node().ask(listing.token, Token::symbolCall).await)?;
            let symbol = symbol.map_or_else(|| listing.token.to_string(), |it| it.escape_debug().to_string());
            let decimals = if_it_has(vault.node().ask(listing.token, Token::decimalsCall).await)?;
            all.push(Self { holding, listing, symbol, decimals });
        }
        Ok(all)
    }

    /// By its symbol or its address, or as "cash".
    pub async fn named(vault: &OnChain, name: &str) -> Result<Self> {
        let all = Self::all(vault).await?;
        let symbols = Vec::from_iter(all.iter().map(|it| it.symbol.as_str())).join(", ");
        let is_it =
            |it: &Self| it.symbol == name || name.parse() == Ok(it.listing.token) || (name, it.holding) == ("cash", 0);
        let mut named = all.into_iter().filter(is_it);
        let found = named.next().with_context(|| format!("the vault has no token {name:?}, but only {symbols}"))?;
        ensure!(named.next().is_none(), "two of the vault's tokens are called {name}: give the address");
        Ok(found)
    }

    /// So many of the ledger's units, such as "12.5 USD".
    pub fn show(&self, amount: u128) -> String {
        format!("{} {}", self.coins(amount), self.symbol)
    }

    fn coins(&self, amount: u128) -> String {
        decimal(U256::from(amount) * U256::from(self.listing.unit), self.decimals.unwrap_or(0))
    }

    /// The ledger's units in so many tokens, as a person has typed them. It never rounds or guesses.
    pub fn read(&self, text: &str) -> Result<u64> {
        let advice =
            || format!("{text:?} is not an amount that the venue can hold: give a multiple of {}", self.show(1));
        let units = self.units_in(text).filter(|&units| units > 0).with_context(advice)?;
        let is_grouped = |(whole, rest): (&str, &str)| whole.len() <= 3 && !whole.starts_with('0') && rest.len() == 3;
        if text.split_once('.').is_some_and(is_grouped) {
            let plain = if text.ends_with('0') { self.coins(units.into()) } else { format!("{text}0") };
            bail!("the point in {text:?} may mark thousands: leave it out if it does, and otherwise write {plain}");
        }
        Ok(units)
    }

    fn units_in(&self, text: &str) -> Option<u64> {
        let (whole, fraction) = text.split_once('.').unwrap_or((text, "0"));
        let is_digits = |part: &str| (1..40).contains(&part.len()) && part.bytes().all(|it| it.is_ascii_digit());
        let decimals = self.decimals.unwrap_or(0);
        let fits = fraction.trim_end_matches('0').len() <= decimals.into();
        let value = (is_digits(whole) && is_digits(fraction) && fits).then(|| parse_units(text, decimals).ok());
        let split = value.flatten().map(|it| it.get_absolute().div_rem(U256::from(self.listing.unit)));
        split.filter(|(_, rest)| rest.is_zero()).and_then(|(units, _)| u64::try_from(units).ok())
    }
}
