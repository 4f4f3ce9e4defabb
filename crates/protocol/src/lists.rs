//! Decoders for the lists whose entries can be far larger in memory than on the wire.
//!
//! A bulletin of nine bytes takes 136. So one message may have only so many bulletins of under 32 bytes, in
//! all its headers together. The rule is the types' own, and so is the same for consensus, links and disks: no block can
//! become final that a follower cannot read.

use std::io::{self, Read};

use borsh::BorshDeserialize;

use crate::{Bulletin, RECALL_MESSAGES, ToClient, Transaction};

/// A bulletin of this length takes just over four times as much in memory.
const BULLETIN_BYTES: usize = 32;
/// Far more than a block's transactions can lead to, or than a ledger has slots to refuse. They take 9 MB.
const SHORT_BULLETINS: usize = 1 << 16;
/// An archive gives 32, and the rest of the last one's block.
const EVIDENCE_FILES: usize = 4096;

/// Reads a list of at most `most` entries. `short` counts the short bulletins in one.
fn list<T: BorshDeserialize>(reader: &mut impl Read, most: usize, short: impl Fn(&T) -> usize) -> io::Result<Vec<T>> {
    let count = u32::deserialize_reader(reader)? as usize;
    if count > most {
        return Err(io::Error::other("a list has too many entries"));
    }
    let (mut entries, mut short_bulletins) = (Vec::new(), 0);
    for _ in 0..count {
        let entry = T::deserialize_reader(reader)?;
        short_bulletins += short(&entry);
        if short_bulletins > SHORT_BULLETINS {
            return Err(io::Error::other("there are too many short bulletins"));
        }
        entries.push(entry);
    }
    entries.shrink_to_fit();
    Ok(entries)
}

fn is_short(bulletin: &Bulletin) -> bool {
    borsh::object_length(bulletin).is_ok_and(|bytes| bytes < BULLETIN_BYTES)
}

fn count_short(bulletins: &[Bulletin]) -> usize {
    bulletins.iter().filter(|bulletin| is_short(bulletin)).count()
}

pub(crate) fn bulletins(reader: &mut impl Read) -> io::Result<Vec<Bulletin>> {
    list(reader, usize::MAX, |bulletin| is_short(bulletin).into())
}

pub(crate) fn transactions(reader: &mut impl Read) -> io::Result<Vec<Transaction>> {
    list(reader, usize::MAX, |transaction: &Transaction| match transaction {
        // It is one byte long, and no block needs two.
        Transaction::SetBack => SHORT_BULLETINS,
        _ => transaction.false_proof().map_or(0, |it| count_short(&it.certificate.header.bulletins)),
    })
}

pub(crate) fn recalled(reader: &mut impl Read) -> io::Result<Vec<ToClient>> {
    list(reader, RECALL_MESSAGES, |message| match message {
        ToClient::Certificate(certificate) => count_short(&certificate.header.bulletins),
        _ => 0,
    })
}

pub(crate) fn evidence_files(reader: &mut impl Read) -> io::Result<Vec<Vec<u8>>> {
    list(reader, EVIDENCE_FILES, |_| 0)
}
