//! People count in tokens, as their wallets do. The vault counts in the ledger's units.

use alloy::eips::BlockId;
use alloy::primitives::U256;
use alloy::primitives::utils::{format_units, parse_units};
use anyhow::{Context, Result, ensure};
use qm_vault::chain::OnChain;
use qm_vault::contract::{Listing, Token, Vault};

use crate::folder::Genesis;

/// The token behind one holding.
pub struct Listed {
    pub holding: u8,
    pub listing: Listing,
    pub symbol: String,
    decimals: u8,
}

impl Listed {
    /// By holding.
    pub async fn all(vault: &OnChain) -> Result<Vec<Self>> {
        let mut all = Vec::new();
        for (holding, listing) in (0..=u8::MAX).zip(vault.read(Vault::listingsCall, BlockId::latest()).await?) {
            // ERC-20 does not demand these two.
            let symbol = vault.node().ask(listing.token, Token::symbolCall).await;
            let symbol = symbol.map_or_else(|_| listing.token.to_string(), |it| it.escape_debug().to_string());
            let decimals = vault.node().ask(listing.token, Token::decimalsCall).await;
            let decimals = decimals.with_context(|| format!("cannot read the decimals of {symbol}"))?;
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
        let value = U256::from(amount) * U256::from(self.listing.unit);
        let text = format_units(value, self.decimals).unwrap_or_else(|_| value.to_string());
        let text = if text.contains('.') { text.trim_end_matches('0').trim_end_matches('.') } else { &text };
        format!("{text} {}", self.symbol)
    }

    /// Fails if the venue would count a token as more or less than one.
    pub fn check_unit(&self, genesis: &Genesis) -> Result<()> {
        let Some((name, unit)) = genesis.unit(self.holding) else { return Ok(()) };
        ensure!(
            self.units_in(&unit) == Some(1),
            "the venue would count {} as {unit} {name}: the vault's `unit` does not fit the genesis file, and neither can change",
            self.show(1)
        );
        Ok(())
    }

    /// The ledger's units in so many tokens, as a person has typed them. It never rounds or guesses.
    pub fn read(&self, text: &str) -> Result<u64> {
        let advice =
            || format!("{text:?} is not an amount that the venue can hold: give a multiple of {}", self.show(1));
        let units = self.units_in(text).filter(|&units| units > 0).with_context(advice)?;
        let is_grouped = |(whole, rest): (&str, &str)| whole.len() <= 3 && !whole.starts_with('0') && rest.len() == 3;
        ensure!(
            !(text.ends_with('0') && text.split_once('.').is_some_and(is_grouped)),
            "the point in {text:?} may mark thousands: leave it out if it does, and otherwise write {}",
            text.trim_end_matches('0').trim_end_matches('.')
        );
        Ok(units)
    }

    fn units_in(&self, text: &str) -> Option<u64> {
        let (whole, fraction) = text.split_once('.').unwrap_or((text, "0"));
        let is_digits = |part: &str| (1..40).contains(&part.len()) && part.bytes().all(|it| it.is_ascii_digit());
        let fits = fraction.trim_end_matches('0').len() <= self.decimals.into();
        let value = (is_digits(whole) && is_digits(fraction) && fits).then(|| parse_units(text, self.decimals).ok());
        let split = value.flatten().map(|it| it.get_absolute().div_rem(U256::from(self.listing.unit)));
        split.filter(|(_, rest)| rest.is_zero()).and_then(|(units, _)| u64::try_from(units).ok())
    }
}
