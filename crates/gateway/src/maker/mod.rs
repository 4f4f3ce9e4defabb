//! A maker's daemon: it keeps rules on the ledger, and reads the maker's private reports.

mod quoter;
mod rule;
#[cfg(test)]
mod tests;

use qm_market::{Account, MakerId};
use qm_primitives::Time;

pub use quoter::{Fill, Quoter, Quoting, Shortfall, Standing};
pub use rule::{RuleCheck, RuleSet, RuleSpec, Sides};

use crate::{Office, Problem, Setup, SetupError};

/// A running maker. A report has no prices, so it must fetch the quotes of every slot.
pub type Maker = Office<Quoter>;

impl Maker {
    /// Starts the maker's client. `rules` are renewed for as long as it runs.
    pub fn start(setup: Setup, maker: MakerId, rules: &RuleSet) -> Result<Self, SetupError> {
        let quoter = Quoter::new(maker, rules, &crate::Listing::of(&setup.venue.genesis))?;
        Self::open(setup, Account::Maker(maker), |_| Ok(quoter))
    }

    /// Replaces the rules for some assets. They are not renewed, so they lapse if whatever sends them dies, and the
    /// daemon's own rules then come back.
    pub async fn stream(&self, rules: RuleSet) -> Result<Quoting, Problem> {
        self.call(move |quoter, line| quoter.stream(line, Time::now(), &rules)).await
    }

    /// The rules, and whether they are in force and live.
    pub async fn quoting(&self) -> Result<Quoting, Problem> {
        self.call(|quoter, _| Ok(quoter.view())).await
    }

    /// The last `most` fills whose numbers are below `before`, newest first.
    pub async fn fills(&self, before: Option<u64>, most: usize) -> Result<Vec<Fill>, Problem> {
        self.call(move |_, line| Ok(line.store.latest(before.unwrap_or(u64::MAX), most)?)).await
    }
}
