//! The fields of an order that its reports repeat.

use serde::{Deserialize, Serialize};

use super::tag;
use super::wire::Message;

#[rustfmt::skip]
const ECHOED: &[u32] = &[
    tag::ACCOUNT, tag::CURRENCY, tag::SECURITY_ID, tag::SECURITY_ID_SOURCE, tag::SECURITY_EXCHANGE,
    tag::TIME_IN_FORCE, tag::EXPIRE_TIME, tag::EXPIRE_DATE, tag::MIN_QTY, tag::EXEC_INST, tag::TARGET_STRATEGY,
    21, 167, 526, 528, 582, 583,
];

#[derive(Default, Serialize, Deserialize)]
pub struct Notes {
    pub fields: Vec<(u32, String)>,
    /// Only for the session that sent the order.
    pub route: Vec<(u32, String)>,
}

impl Notes {
    pub fn of(order: &Message) -> Self {
        let echo = |(tag, value): &(u32, String)| match *tag {
            // A report has no ExDestination.
            tag::EX_DESTINATION => Some((tag::LAST_MKT, value.clone())),
            tag => (ECHOED.contains(&tag) || tag::PARTIES.contains(&tag)).then(|| (tag, value.clone())),
        };
        Self { fields: order.fields.iter().filter_map(echo).collect(), route: way_back(order) }
    }

    /// Whether another order names the same ExpireTime and ExpireDate, or none likewise.
    pub fn has_expiry_of(&self, order: &Message) -> bool {
        let own = |tag| self.fields.iter().find(|field| field.0 == tag).map(|field| &*field.1);
        [tag::EXPIRE_TIME, tag::EXPIRE_DATE].into_iter().all(|tag| own(tag) == order.get(tag))
    }

    pub fn add_to(&self, report: Message) -> Message {
        let report = self.fields.iter().fold(report, |report, (tag, _)| report.without(*tag));
        report.with_all(self.fields.iter().chain(&self.route).cloned())
    }
}

/// The header's fields that take an answer to whoever is behind this message.
pub fn way_back(message: &Message) -> Vec<(u32, String)> {
    let swaps = tag::ROUTES.into_iter().flat_map(|[one, other]| [(one, other), (other, one)]);
    swaps.filter_map(|(from, to)| Some((to, message.get(from)?.to_owned()))).collect()
}

/// A message with this route in place of its own.
pub fn reroute(message: Message, route: &[(u32, String)]) -> Message {
    tag::ROUTES.into_iter().flatten().fold(message, Message::without).with_all(route.iter().cloned())
}
