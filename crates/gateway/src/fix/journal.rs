//! What sessions keep on disk: where each has got to, and the messages that it may be asked for again.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::path::Path;

use qm_market::Order;
use redb::{Database, ReadableDatabase, ReadableTable, ReadableTableMetadata, TableDefinition};
use serde::{Deserialize, Serialize};

use super::reports::{self, Told};
use super::session::{Numbers, Sent};
use super::tag;
use super::wire::Message;
use crate::StoreError;
use crate::store::{decode, disk, open_database};

const MARKS: TableDefinition<&str, &[u8]> = TableDefinition::new("marks");
const SENT: TableDefinition<(&str, u64), &[u8]> = TableDefinition::new("sent");
/// By session and ClOrdID, the fills that it has been told of. A halt may yet undo them.
const FILLS: TableDefinition<(&str, &str), ()> = TableDefinition::new("fills");
/// The ClOrdIDs that any session has been told are rejected. A reset does not forget them.
const REJECTED: TableDefinition<&str, ()> = TableDefinition::new("rejected");

const CACHE_BYTES: usize = 4 << 20;
pub const MAX_SESSIONS: u64 = 64;
/// Numbers are used only while the client is connected and reading, so it misses at most what a socket holds.
const KEPT_NUMBERS: u64 = 200_000;

/// Where a session has got to.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Mark {
    pub numbers: Numbers,
    /// The orders that may yet need a report, by ClOrdID.
    pub watched: BTreeMap<String, Told>,
    /// By ClOrdID, the rejections that wait until the desk knows that no such order has traded, each with the terms asked for.
    pub put_off: BTreeMap<String, (Option<Order>, Message)>,
    /// The last connection was dropped because the client did not read, so it could not be told why.
    pub was_slow: bool,
}

pub struct Journal(Database);

impl Journal {
    pub fn open(file: &Path) -> Result<Self, StoreError> {
        let database = open_database(file, CACHE_BYTES)?;
        let transaction = database.begin_write().map_err(disk)?;
        transaction.open_table(MARKS).map_err(disk)?;
        transaction.open_table(SENT).map_err(disk)?;
        transaction.open_table(FILLS).map_err(disk)?;
        transaction.open_table(REJECTED).map_err(disk)?;
        transaction.commit().map_err(disk)?;
        Ok(Self(database))
    }

    /// Makes every later commit fail.
    #[cfg(test)]
    pub fn spoil(&self) {
        let transaction = self.0.begin_write().unwrap();
        transaction.delete_table(SENT).unwrap();
        transaction.open_table(TableDefinition::<(), ()>::new("sent")).unwrap();
        transaction.commit().unwrap();
    }

    /// Nothing, if the session is new and there is no room for it.
    pub fn mark(&self, client: &str) -> Result<Option<Mark>, StoreError> {
        let marks = self.0.begin_read().map_err(disk)?.open_table(MARKS).map_err(disk)?;
        match marks.get(client).map_err(disk)? {
            Some(json) => decode(json.value()).map(Some),
            None => Ok((marks.len().map_err(disk)? < MAX_SESSIONS).then(Mark::default)),
        }
    }

    /// Once this returns, all of it survives a power cut. `resets` first forgets every message.
    pub fn commit(&self, client: &str, mark: &Mark, kept: &[Sent], resets: bool) -> Result<(), StoreError> {
        let transaction = self.0.begin_write().map_err(disk)?;
        {
            let mut table = transaction.open_table(SENT).map_err(disk)?;
            let oldest = if resets { u64::MAX } else { mark.numbers.next_out.saturating_sub(KEPT_NUMBERS) };
            table.retain_in((client, 0)..(client, oldest), |_, _| false).map_err(disk)?;
            for sent in kept {
                table.insert((client, sent.number), encode(sent)?.as_slice()).map_err(disk)?;
            }
            let mut fills = transaction.open_table(FILLS).map_err(disk)?;
            for (id, stands) in kept.iter().filter_map(|sent| reports::trade(&sent.body)) {
                if stands { fills.insert((client, id), ()) } else { fills.remove((client, id)) }.map_err(disk)?;
            }
            let mut rejected = transaction.open_table(REJECTED).map_err(disk)?;
            for id in kept.iter().filter_map(|sent| rejected_id(&sent.body)) {
                rejected.insert(id, ()).map_err(disk)?;
            }
            transaction.open_table(MARKS).map_err(disk)?.insert(client, encode(mark)?.as_slice()).map_err(disk)?;
        }
        transaction.commit().map_err(disk)
    }

    /// The orders whose fills a session has been told of, and not that they are void.
    pub fn fills(&self, client: &str) -> Result<Vec<String>, StoreError> {
        let table = self.0.begin_read().map_err(disk)?.open_table(FILLS).map_err(disk)?;
        let range = table.range((client, "")..(client, "\u{7f}")).map_err(disk)?;
        range.map(|entry| Ok(entry.map_err(disk)?.0.value().1.to_owned())).collect()
    }

    /// Whether any session has been told that an order with this ClOrdID is rejected.
    pub fn was_rejected(&self, id: &str) -> Result<bool, StoreError> {
        let table = self.0.begin_read().map_err(disk)?.open_table(REJECTED).map_err(disk)?;
        Ok(table.get(id).map_err(disk)?.is_some())
    }

    /// The first `most` kept messages with these numbers.
    pub fn sent(&self, client: &str, numbers: RangeInclusive<u64>, most: usize) -> Result<Vec<Sent>, StoreError> {
        let table = self.0.begin_read().map_err(disk)?.open_table(SENT).map_err(disk)?;
        let range = table.range((client, *numbers.start())..=(client, *numbers.end())).map_err(disk)?;
        range.take(most).map(|entry| decode(entry.map_err(disk)?.1.value())).collect()
    }
}

/// The ClOrdID of the order that a message rejects.
pub fn rejected_id(message: &Message) -> Option<&str> {
    message.get(tag::CL_ORD_ID).filter(|_| reports::rejects_an_order(message))
}

fn encode(value: &impl Serialize) -> Result<Vec<u8>, StoreError> {
    serde_json::to_vec(value).map_err(|_| StoreError::Damaged)
}
