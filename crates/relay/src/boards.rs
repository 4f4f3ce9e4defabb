//! The sealed quotes, for the clients that ask for them.
//!
//! A maker needs every slot's, to price its fills. So it takes nothing from the allowance that traders share, and gets
//! each recent seal that its link has not had. A trader gets the latest, while the allowance lasts.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use qm_ledger::Quotes;
use qm_market::{Account, Slot};
use qm_primitives::encode;
use qm_protocol::{Certificate, ToClient};

use crate::Out;
use crate::guests::{Guest, tell};

/// How many links without a maker are served in one slot.
const SHARED_BOARDS: u32 = 256;
/// How far behind a maker can fall, when seals come late or its link drops, and still miss none.
const KEPT_SEALS: usize = 4;

#[derive(Default)]
pub(crate) struct Boards {
    seals: VecDeque<(Slot, Arc<Certificate>, Arc<Quotes>)>,
    /// Counted by account, so that a maker gains nothing by calling again.
    makers_served: BTreeSet<Account>,
    others_served: u32,
}

impl Boards {
    /// A client reads only the last seal of a certificate, so that is the one to keep.
    pub fn keep(&mut self, slot: Slot, certificate: &Arc<Certificate>, quotes: Arc<Quotes>) {
        self.seals.retain(|(_, earlier, _)| !Arc::ptr_eq(earlier, certificate));
        self.seals.push_back((slot, certificate.clone(), quotes));
        if self.seals.len() > KEPT_SEALS {
            self.seals.pop_front();
        }
    }

    pub fn serve(&mut self, link: u64, guest: &mut Guest, out: &mut Out) {
        let most = match guest.accounts.iter().find(|account| matches!(account, Account::Maker(_))) {
            Some(&maker) if self.makers_served.insert(maker) => KEPT_SEALS,
            _ if guest.spent.positions == 1 && self.others_served < SHARED_BOARDS => {
                self.others_served += 1;
                1
            }
            _ => 0,
        };
        for (slot, certificate, quotes) in self.seals.iter().skip(self.seals.len().saturating_sub(most)) {
            if guest.last_board < Some(*slot) {
                guest.last_board = Some(*slot);
                out.push(tell(link, ToClient::Quotes(certificate.clone(), encode(quotes))));
            }
        }
    }

    pub fn renew_allowances(&mut self) {
        self.makers_served.clear();
        self.others_served = 0;
    }
}
