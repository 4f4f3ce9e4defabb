//! People count in tokens, as their wallets do. The vault counts in the ledger's units.

use alloy::eips::BlockId;
use alloy::primitives::U256;
use alloy::primitives::utils::{format_units, parse_units};
use anyhow::{Context, Result, ensure};
use qm_vault::chain::OnChain;
use qm_vault::contract::{Listing, Token, Vault};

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

    /// The ledger's units in so many tokens. It never rounds.
    pub fn read(&self, text: &str) -> Result<u64> {
        let (whole, fraction) = text.split_once('.').unwrap_or((text, "0"));
        let is_digits = |part: &str| (1..40).contains(&part.len()) && part.bytes().all(|it| it.is_ascii_digit());
        let fits = fraction.trim_end_matches('0').len() <= self.decimals.into();
        let value = (is_digits(whole) && is_digits(fraction) && fits).then(|| parse_units(text, self.decimals).ok());
        let split = value.flatten().map(|it| it.get_absolute().div_rem(U256::from(self.listing.unit)));
        let units = split.filter(|(_, rest)| rest.is_zero()).and_then(|(units, _)| u64::try_from(units).ok());
        let advice =
            || format!("{text:?} is not an amount that the venue can hold: give a multiple of {}", self.show(1));
        units.filter(|&units| units > 0).with_context(advice)
    }
}
