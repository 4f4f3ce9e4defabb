//! When an audit was asked, in the ledger's steady time.
//!
//! Only the ledger's tip says how far its time has been set back. By any earlier block the audit could end too soon.

use std::sync::Arc;

use anyhow::{Result, ensure};
use qm_audit::Auditor;
use qm_primitives::Time;
use qm_protocol::{Header, SetBack, Venue};
use qm_record::Record;
use tokio::runtime::Handle;

use crate::reader::Reader;

/// What is known of the end of a source.
#[derive(Clone, Copy)]
pub enum Tip {
    /// The last block's time, and how far that has been set back.
    Dated(Time, SetBack),
    /// Nobody had a block after this one. That may be an old one, so there is no date unless the ledger goes on.
    Stalled(u64),
}

fn last_header(venue: &Venue, record: &Record) -> Option<Header> {
    record.tip().ok()??.verify(venue).ok().cloned()
}

impl Tip {
    /// A record whose last block cannot be read is read to its end.
    pub fn of_record(venue: &Venue, record: &Record) -> Self {
        last_header(venue, record).map_or(Self::Stalled(u64::MAX), |last| Self::Dated(last.time, last.set_back))
    }

    /// Asks the validators, and then the relays.
    pub fn of_venue(venue: &Arc<Venue>, archive: Option<&str>) -> Self {
        let mut height = 0;
        for of_relays in [false, true] {
            let read = async {
                if of_relays {
                    Reader::connect_to_relays(venue).await
                } else {
                    Reader::connect_even_if_stalled(venue, Default::default()).await
                }
            };
            match Handle::current().block_on(read) {
                Ok(Reader { ledger, is_stalled: false, .. }) => return Self::Dated(ledger.time(), ledger.set_back()),
                Ok(reader) => height = height.max(reader.ledger.height()),
                Err(_) => {}
            }
        }
        let archived = archive.and_then(|archive| last_header(venue, &Record::open(archive).ok()?));
        Self::Stalled(archived.map_or(height, |last| height.max(last.height)))
    }

    /// Where an audit ends that was asked at this time of day. A slow clock must not end it before a halt.
    pub fn as_of(self, asked: Time) -> Time {
        match self {
            Self::Dated(time, set_back) => set_back.steady(time.max(asked)),
            Self::Stalled(_) => Time(u64::MAX),
        }
    }

    /// Looks again if the auditor has got beyond where the ledger had stalled.
    pub fn renew(&mut self, auditor: &mut Auditor, asked: Time, archive: Option<&str>) -> Result<()> {
        let is_passed = |tip: Self| matches!(tip, Self::Stalled(height) if height < auditor.height());
        if is_passed(*self) {
            *self = Self::of_venue(auditor.ledger().venue(), archive);
            ensure!(!is_passed(*self), "cannot tell how far the ledger has got: check that its servers are in reach");
            auditor.set_as_of(self.as_of(asked));
        }
        Ok(())
    }
}
