//! Sending a table to somebody who holds one like it.
//!
//! Two tables of one slot as a rule differ only in which packets were in time. So the holder of one need say only whose
//! packets it has, and is sent the others. The length shows who was late, and nothing that a packet says. If an account
//! has two packets, the outcome is another table than was meant. Its root shows that, as a table is only ever known by it.

use borsh::{BorshDeserialize, BorshSerialize};
use qm_market::Account;
use qm_primitives::Digest;

use crate::{PacketTable, PacketWords, Roll, Row, TableLayout};

/// A table, without its packets.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Outline {
    /// Its root.
    pub root: Digest,
    /// Who has a packet in it.
    pub senders: Roll,
}

/// What makes one table out of another.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Changes {
    /// The root of the table to be changed.
    pub base: Digest,
    /// Who is to have a packet in it.
    pub senders: Roll,
    /// The rows of the packets that it lacks, in order.
    pub rows: Vec<PacketWords>,
}

fn accounts(layout: TableLayout) -> impl Iterator<Item = (usize, Account)> {
    (0..layout.accounts()).map(move |place| (place, layout.account_at(place)))
}

impl PacketTable {
    /// What another needs to know of it, to send [`Changes`].
    pub fn outline(&self) -> Outline {
        Outline { root: self.root(), senders: self.senders() }
    }

    /// What makes this table out of `base`. `None` if that is little shorter than the whole.
    pub fn changes_from(&self, base: &Outline) -> Option<Changes> {
        let layout = self.layout();
        let lacked = accounts(layout).filter(|&(place, account)| self.has(account) && !base.senders.has(place));
        let rows = lacked.filter_map(|(_, account)| layout.rows_of(account)).flat_map(|rows| self.rows(rows));
        let rows = rows.collect::<Option<Vec<_>>>().filter(|rows| 4 * rows.len() <= 3 * layout.rows())?;
        Some(Changes { base: base.root, senders: self.senders(), rows })
    }

    /// This table after `changes`, unless their rows do not fit it.
    pub fn changed(&self, changes: &Changes) -> Option<Self> {
        let (mut table, mut given) = (self.clone(), changes.rows.iter());
        for (place, account) in accounts(self.layout()) {
            let is_sender = changes.senders.has(place);
            if is_sender != self.has(account) {
                for row in self.layout().rows_of(account)? {
                    let words = if is_sender { Some(*given.next()?) } else { None };
                    table.set(Row(row as u32), words).then_some(())?;
                }
            }
        }
        given.next().is_none().then_some(table)
    }

    fn senders(&self) -> Roll {
        let all = accounts(self.layout()).map(|(_, account)| account);
        Roll::new(self.layout(), all.filter(|&account| self.has(account)))
    }
}
