//! A maker's daemon: it turns rules into each slot's sealed quotes, and reads the maker's private reports.
//!
//! | module | does |
//! | --- | --- |
//! | `rule` | checks a rule's bounds, and prices it on the ladder |
//! | `guard`, `protection` | the guard on reference prices; the caps over a window |
//! | `position` | applies one asset's rule, pulls and caps |
//! | `funds` | trims the fills of all assets to what the maker holds |
//! | `activity` | counts the slots in which quotes were live, and keeps why they were not |
//! | `quoter` | gives the client the next packet's quotes, and keeps the fills |

mod activity;
mod funds;
mod guard;
mod position;
mod protection;
mod quoter;
mod rule;

use qm_account::brakes::Brake;
use qm_account::doors::{self, check_not_overtaken};
use qm_account::line::Line;
use qm_account::{Office, Setup, SetupError, User};
use qm_api::{Fill, Problem, Quoting, RuleSet, Scope, Sides};
use qm_market::{Account, Asset, MakerId, Side};
use qm_primitives::Time;

pub use activity::{Activity, Spell};

#[cfg(feature = "testing")]
pub use position::{fills, is_quoted};
pub use quoter::{Quoter, Reset};
pub use rule::{Rule, RuleCheck, RuleChecks};

/// A running maker. It sends one packet of the same size in every slot, whatever it quotes.
pub type Maker = Office<Quoter>;

/// What a maker's doors ask of it.
#[easy_ext::ext(MakerCalls)]
#[allow(async_fn_in_trait, reason = "only one type has it")]
pub impl Maker {
    /// Starts the maker's client. `rules` stand for as long as it runs.
    fn start(setup: Setup, maker: MakerId, rules: &RuleSet) -> Result<Maker, SetupError> {
        let rules = rules.checked(&qm_account::listings::read_listing(&setup.folder, &setup.venue))?;
        Self::open(setup, Account::Maker(maker), |line| Ok(Quoter::load(maker, rules, line)?))
    }

    /// Replaces the rules for some assets, from the next packet. They lapse if whatever sends them dies, and the
    /// daemon's own rules then come back, unless either says to stop.
    /// The bounds of those hold all along, and a rule with no fills never lapses.
    async fn stream(&self, rules: RuleSet, user: &User) -> Result<Quoting, Problem> {
        stream(self, rules, user, Ok(()), |quoter, line, _| quoter.view(line)).await
    }

    /// The same, but its answer has the rules of only these assets. So what it costs hardly grows with the others.
    async fn stream_briefly(&self, rules: RuleSet, user: &User) -> Result<Quoting, Problem> {
        stream(self, rules, user, Ok(()), |quoter, line, assets| quoter.view_of(line, Some(&assets))).await
    }

    /// Takes the rules that have no fills. If there are others, the answer is their `refusal`.
    async fn stream_only_stops(&self, rules: RuleSet, user: &User, refusal: Problem) -> Result<Quoting, Problem> {
        stream(self, rules, user, Err(refusal), |quoter, line, _| quoter.view(line)).await
    }

    /// Quotes nothing from the next packet on, across restarts too, until it is [reset](Self::reset).
    async fn pull(&self) -> Result<Quoting, Problem> {
        let pull = |quoter: &mut Quoter, line: &mut Line| {
            quoter.pull(line, Time::now());
            Ok(())
        };
        self.confirmed(self.brake(Brake::EVERYTHING, pull, view)).await
    }

    /// Pulls these quotes until they are [unpulled](Self::unpull). A scope that names nothing is a whole [pull](Self::pull).
    async fn pull_only(&self, scope: Scope) -> Result<Quoting, Problem> {
        if scope == Scope::default() {
            return self.pull().await;
        }
        let brake = pull_of(self, &scope)?;
        let pull =
            move |quoter: &mut Quoter, line: &mut Line| quoter.set_pulled(line, Time::now(), &scope, true).map(drop);
        self.confirmed(self.brake(brake, pull, view)).await
    }

    /// Ends the pulls by name of these quotes. A halt stays.
    async fn unpull(&self, scope: Scope) -> Result<Quoting, Problem> {
        check_not_overtaken([pull_of(self, &scope)?])?;
        self.command(move |quoter, line| quoter.set_pulled(line, Time::now(), &scope, false).map(drop), view).await
    }

    /// Ends a halt, a cap's halt, or the stop after a jump. Pulls by name stay.
    async fn reset(&self, reset: Reset) -> Result<Quoting, Problem> {
        check_not_overtaken(matches!(reset, Reset::Halts).then_some(Brake::EVERYTHING))?;
        self.command(move |quoter, line| quoter.reset(line, Time::now(), &reset).map(drop), view).await
    }

    /// How each asset has fared since the daemon started.
    async fn activity(&self) -> Result<Vec<Activity>, Problem> {
        self.call(|quoter, _| Ok(quoter.activity())).await
    }

    /// The rules, what they quote, and why any does not.
    async fn quoting(&self) -> Result<Quoting, Problem> {
        self.call(|quoter, line| Ok(quoter.view(line))).await
    }

    /// The last `most` fills whose numbers are below `before`, newest first. It fails if it may lack one, unless it `is_partial`.
    async fn fills(&self, before: Option<u64>, most: usize, is_partial: bool) -> Result<Vec<Fill>, Problem> {
        self.call(move |_, line| {
            line.check_history(is_partial)?;
            Ok(Quoter::fills(line, before.unwrap_or(u64::MAX), most)?)
        })
        .await
    }
}

/// The stops among `rules` are taken, even if the others are not `admitted`, or the daemon cannot take them.
async fn stream(
    maker: &Maker,
    rules: RuleSet,
    user: &User,
    admitted: Result<(), Problem>,
    view: fn(&Quoter, &Line, Vec<Asset>) -> Quoting,
) -> Result<Quoting, Problem> {
    let (user, listing, came) = (user.clone(), maker.listing(), doors::came());
    let assets = |has_fills: bool| {
        let specs = rules.rule.iter().filter(|spec| spec.has_fills() == has_fills);
        Vec::from_iter(specs.filter_map(|spec| listing.asset(&spec.symbol).ok()))
    };
    let (stopped, quoted) = (assets(false), assets(true));
    let admitted = match rules.only_stops() {
        true => Ok(()),
        false => admitted.and_then(|()| check_not_overtaken([Brake::Rules(quoted)])),
    };
    if stopped.is_empty() {
        admitted?;
        let stream = move |quoter: &mut Quoter, line: &mut Line| {
            quoter.stream_after(line, Time::now(), came.elapsed(), &rules, &user)
        };
        return maker.command(stream, view).await;
    }
    rules.checked(&listing)?;
    let stream = move |quoter: &mut Quoter, line: &mut Line| {
        let mut take = |rules: &RuleSet| quoter.stream_after(line, Time::now(), came.elapsed(), rules, &user);
        let refusal = match admitted.and_then(|()| take(&rules)) {
            Ok(assets) => return Ok(assets),
            Err(refusal) => refusal,
        };
        let mut stops = rules;
        stops.rule.retain(|spec| !spec.has_fills());
        take(&stops)?;
        Err(refusal
            .code
            .because(format!("its rules with no fills have stopped their assets. As for the others, {refusal}")))
    };
    maker.brake(Brake::Rules(stopped), stream, view).await
}

fn pull_of(maker: &Maker, scope: &Scope) -> Result<Brake, Problem> {
    let side = Side::BOTH.into_iter().find(|&side| scope.side == Some(Sides::facing(side)));
    Brake::books(&maker.listing(), scope.symbol.as_deref(), side)
}

fn view(quoter: &Quoter, line: &Line, (): ()) -> Quoting {
    quoter.view(line)
}
