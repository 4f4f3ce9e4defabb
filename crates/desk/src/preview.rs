//! What a block or a list would cost.

use qm_account::line::Line;
use qm_api::{Code, LegPreview, LegRequest, Preview, Problem, WARNING};
use qm_market::{Holding, Order, Side};

/// Fails if a balance is known not to cover the legs.
pub fn of(line: &Line, legs: &[LegRequest], orders: &[Order]) -> Result<Preview, Problem> {
    let (listing, value) = (&line.listing, |order: &Order| u64::from(order.size.0) * u64::from(order.limit.0));
    let total = |side| orders.iter().filter(|order| order.side == side).map(value).sum::<u64>();
    let cash = total(Side::Buy).saturating_sub(total(Side::Sell));
    let sales = orders.iter().filter(|order| order.side == Side::Sell);
    for (holding, needed) in
        sales.map(|sale| (Holding::Lots(sale.asset), sale.size.0.into())).chain([(Holding::Cash, cash)])
    {
        if let Some(held) = line.tally.get(holding).filter(|&held| held < needed) {
            let ([needed, held], name) =
                ([needed, held].map(|it| listing.amount(holding, it)), listing.holding(holding));
            return Err(Code::BadSize
                .because(format!("it needs {needed} {name}, and the account has {held}. Nothing was sent")));
        }
    }
    let at_worst = |(terms, order): (&LegRequest, &Order)| {
        Some(Order { limit: listing.units(order.asset).price(terms.limit.as_deref()?).ok()?, ..*order })
    };
    let worst_values =
        |side| legs.iter().zip(orders).filter(move |(leg, _)| leg.side == side).map(|leg| Some(value(&at_worst(leg)?)));
    let most_paid = worst_values(Side::Buy).sum::<Option<u64>>();
    let most_cash = most_paid.map(|paid| paid.saturating_sub(worst_values(Side::Sell).flatten().sum()));
    let leg = |(terms, order): (&LegRequest, &Order)| {
        let (slice, worst) = (*terms.slices(listing, order.asset).end(), at_worst((terms, order)));
        let units = listing.units(order.asset);
        LegPreview {
            terms: terms.clone(),
            band: units.size(
                listing.limits.bands(order.asset).iter().map(|top| top.0).find(|&top| top >= slice).unwrap_or(slice),
            ),
            slices: order.size.0.div_ceil(slice),
            reference: line.reference(order.asset).map(|price| units.show(price)),
            limit_now: units.show(order.limit),
            value_now: listing.cash(value(order)),
            worst_price: worst.map(|worst| units.show(worst.limit)),
            value: worst.map(|worst| listing.cash(value(&worst))),
        }
    };
    Ok(Preview {
        legs: legs.iter().zip(orders).map(leg).collect(),
        cash_now: listing.cash(cash),
        cash_needed: most_cash.map(|most| listing.cash(most)),
        warning: WARNING.into(),
    })
}
