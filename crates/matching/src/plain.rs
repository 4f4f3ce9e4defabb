//! One whole slot in the clear: the lottery's lanes, and then the plain matcher. The circuit must agree with it.

use qm_market::plain::Accounts;
use qm_market::{Order, Outcome, Report, Status, TraderId};

use crate::lottery::maker_draw;
use crate::{Matching, Sealed, SealedError};

/// What one slot tells everybody, apart from the statement words.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Answers {
    /// By trader.
    pub outcomes: Vec<Outcome>,
    /// By maker.
    pub reports: Vec<Report>,
    /// By transfer, whether it took effect.
    pub verdicts: Vec<bool>,
}

impl Matching {
    /// Runs a slot on plain balances, which must be those of every account that there is room for.
    pub fn run_plain(
        &self,
        sealed: &Sealed,
        accounts: &mut Accounts,
        order_of: impl Fn(TraderId) -> Option<Order>,
    ) -> Result<Answers, SealedError> {
        self.check(sealed)?;
        let verdicts = sealed.transfers.iter().map(|transfer| accounts.transfer(transfer)).collect();

        let mut outcomes = vec![Outcome::unfilled(Status::Cover); self.traders()];
        let (mut in_block, mut in_group, mut served) = (0, 0, Vec::new());
        for (place, trader) in (0..).zip(sealed.parent.next(&self.shape, &sealed.lottery, sealed.transfers).traders()) {
            in_block = if place % self.shape.block == 0 { 0 } else { in_block };
            in_group = if place % (self.shape.block * self.shape.blocks) == 0 { 0 } else { in_group };
            let id = TraderId(trader as u32);
            let Some(order) = sealed.is_present(self, trader).then(|| order_of(id)).flatten() else { continue };
            outcomes[trader] = Outcome::unfilled(Status::Busy);
            if in_block < self.shape.seats && in_group < self.shape.group_lanes {
                served.push((id, order));
            }
            (in_block, in_group) = (in_block + 1, in_group + 1);
        }

        let matched = accounts.trade(sealed.board, &maker_draw(&self.shape, &sealed.lottery), &served);
        served.iter().zip(matched.outcomes).for_each(|((trader, _), outcome)| outcomes[trader.0 as usize] = outcome);
        Ok(Answers { outcomes, reports: matched.reports, verdicts })
    }
}

impl Sealed<'_> {
    pub(crate) fn is_present(&self, matching: &Matching, trader: usize) -> bool {
        trader < matching.traders() && self.present.get(trader) == Some(&true)
    }
}
