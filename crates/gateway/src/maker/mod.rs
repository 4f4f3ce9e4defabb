//! A maker's daemon: it turns rules into each slot's sealed quotes, and reads the maker's private reports.
//!
//! | module | does |
//! | --- | --- |
//! | `rule` | reads a rule, checks its bounds, and prices it on the ladder |
//! | `protection` | the guard on reference prices, and the caps over a window |
//! | `anchor` | tells records that have been put back from those that a crash has left |
//! | `quoter` | gives the client the next packet's quotes, and keeps the fills |

mod anchor;
mod protection;
mod quoter;
mod rule;
#[cfg(test)]
mod tests;

use qm_market::{Account, MakerId};
use qm_primitives::Time;

pub(crate) use anchor::Anchor;
pub(crate) use protection::Stops;
pub use quoter::{Fill, Quoter, Quoting, Shortfall, Standing};
pub use rule::{BandOffer, Cap, Inventory, Offer, RuleCheck, RuleSet, RuleSpec, Sides};

use crate::line::Line;
use crate::{Office, Problem, Setup, SetupError};

/// A running maker. It sends one packet of the same size in every slot, whatever it quotes.
pub type Maker = Office<Quoter>;

impl Maker {
    /// Starts the maker's client. `rules` stand for as long as it runs.
    pub fn start(setup: Setup, maker: MakerId, rules: &RuleSet) -> Result<Self, SetupError> {
        let rules = rules.checked(&crate::Listing::of(&setup.venue.genesis))?;
        Self::open(setup, Account::Maker(maker), |line| Ok(Quoter::load(maker, rules, line)?))
    }

    /// Replaces the rules for some assets, from the next packet. They lapse if whatever sends them dies, and the
    /// daemon's own rules then come back. The bounds of those hold all along, and a rule with no fills never lapses.
    pub async fn stream(&self, rules: RuleSet) -> Result<Quoting, Problem> {
        self.command(move |quoter, line| quoter.stream(line, Time::now(), &rules).map(drop), view).await
    }

    /// Quotes nothing from the next packet on, across restarts too, until it is [reset](Self::reset).
    pub async fn pull(&self) -> Result<Quoting, Problem> {
        let pull = |quoter: &mut Quoter, line: &mut Line| {
            quoter.pull(line, Time::now());
            Ok(())
        };
        self.command(pull, view).await
    }

    /// Quotes again after a pull or a cap, and starts the caps' windows afresh. With a symbol, it instead accepts that
    /// asset's present reference after a jump.
    pub async fn reset(&self, symbol: Option<String>) -> Result<Quoting, Problem> {
        self.command(move |quoter, line| quoter.reset(line, Time::now(), symbol.as_deref()).map(drop), view).await
    }

    /// The rules, what they quote, and why any does not.
    pub async fn quoting(&self) -> Result<Quoting, Problem> {
        self.call(|quoter, line| Ok(quoter.view(line))).await
    }

    /// The last `most` fills whose numbers are below `before`, newest first.
    pub async fn fills(&self, before: Option<u64>, most: usize) -> Result<Vec<Fill>, Problem> {
        self.call(move |_, line| Ok(Quoter::fills(line, before.unwrap_or(u64::MAX), most)?)).await
    }
}

fn view(quoter: &Quoter, line: &Line, (): ()) -> Quoting {
    quoter.view(line)
}
