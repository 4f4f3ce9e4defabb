//! What this account and its assets are called in its owner's other systems, from the file `fix.toml`.
//!
//! The venue knows no currency, ISIN or sub-account. An order that names one is taken only if its owner has said that
//! this is what the name means here, as it might otherwise be meant for another account, market or security.

use std::collections::{BTreeMap, BTreeSet};

use qm_api::{Code, Listing, Problem};
use serde::Deserialize;

use super::tag;
use super::wire::Message;

/// SecurityIDSource (22) for the venue's own symbol.
const EXCHANGE_SYMBOL: &str = "8";

/// See the module.
#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Profile {
    accounts: Vec<String>,
    pub(super) currency: Option<String>,
    /// For ExDestination, SecurityExchange and DeliverToCompID, besides the daemon's own CompID.
    exchanges: Vec<String>,
    /// With none, any PartyID will do, as a party changes nothing of what is traded.
    parties: Vec<String>,
    asset: BTreeMap<String, BTreeMap<Source, String>>,
}

/// The values of SecurityIDSource (22).
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Source {
    Isin,
    Cusip,
    Sedol,
    Ric,
    Bloomberg,
}

impl Source {
    fn code(self) -> &'static str {
        match self {
            Self::Cusip => "1",
            Self::Sedol => "2",
            Self::Isin => "4",
            Self::Ric => "5",
            Self::Bloomberg => "A",
        }
    }
}

impl Profile {
    /// Reads the file's text, or says what to change.
    pub fn from_toml(text: &str, listing: &Listing) -> Result<Self, Problem> {
        let profile: Self = qm_api::read_toml(text).map_err(|why| Code::Malformed.because(why))?;
        let mut seen = BTreeSet::new();
        for symbol in profile.asset.keys() {
            listing.asset(symbol)?;
            if let Some((_, id)) = profile.ids(symbol).find(|&id| !seen.insert(id)) {
                return Err(Code::Malformed.because(format!("{id} names two assets")));
            }
        }
        Ok(profile)
    }

    /// Each SecurityIDSource and SecurityID of an asset.
    pub(super) fn ids<'a>(&'a self, symbol: &str) -> impl Iterator<Item = (&'static str, &'a str)> + use<'a> {
        self.asset.get(symbol).into_iter().flatten().map(|(source, id)| (source.code(), id.as_str()))
    }

    /// The symbol that a message names, by Symbol, by SecurityID, or by both if they agree.
    pub(super) fn symbol(&self, message: &Message) -> Result<String, Problem> {
        let unknown = |advice: &str| Code::UnknownSymbol.because(advice);
        let symbol = message.get(tag::SYMBOL).filter(|&symbol| symbol != "[N/A]");
        let Some(id) = message.get(tag::SECURITY_ID) else {
            return symbol.map(str::to_owned).ok_or_else(|| unknown("give Symbol (55) or SecurityID (48)"));
        };
        let named = match message
            .get(tag::SECURITY_ID_SOURCE)
            .ok_or_else(|| unknown("SecurityID (48) needs SecurityIDSource (22)"))?
        {
            EXCHANGE_SYMBOL => Some(id),
            source => {
                self.asset.keys().map(String::as_str).find(|symbol| self.ids(symbol).any(|it| it == (source, id)))
            }
        };
        match named {
            None => Err(unknown("no asset has that SecurityID (48) in the daemon's fix.toml")),
            Some(named) if symbol.is_some_and(|symbol| symbol != named) => {
                Err(unknown(&format!("that SecurityID (48) is {named}'s, and Symbol (55) is another")))
            }
            Some(named) => Ok(named.into()),
        }
    }

    /// Fails if a message names an account, currency, market or party that is not this one's.
    pub(super) fn check(&self, message: &Message) -> Result<(), Problem> {
        let mut faults = Vec::new();
        for (tag, value) in &message.fields {
            let (setting, names) = match *tag {
                tag::ACCOUNT => ("accounts", &self.accounts[..]),
                tag::CURRENCY => ("currency", self.currency.as_slice()),
                tag::PARTY_ID if !self.parties.is_empty() => ("parties", &self.parties[..]),
                tag::EX_DESTINATION | tag::SECURITY_EXCHANGE | tag::DELIVER_TO_COMP_ID
                    if message.get(tag::TARGET_COMP_ID) != Some(value) =>
                {
                    ("exchanges", &self.exchanges[..])
                }
                _ => continue,
            };
            if !names.contains(value) {
                let name = tag::name(*tag);
                faults.push(
                    Code::Malformed
                        .because(format!("{name} is {value:.64}, which `{setting}` in the daemon's fix.toml lacks")),
                );
            }
        }
        super::request::together(faults)
    }
}
