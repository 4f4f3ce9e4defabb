//! Copying what an earlier venue's record lacks from one other archive, and answering one that does the same.
//!
//! It has each folder listed, and asks for the objects that are not here, one at a time. Two archives cut their segments
//! differently, so of those it takes the ones that meet a hole. The next tour checks what has come.

use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::time::Duration;

use qm_primitives::Time;
use qm_protocol::{Action, ArchiveId, EarlierPart, EarlierRequest, Message, Peer, ToArchive};
use qm_record::{Entry, GENESIS, MANIFEST, Record};

use super::{BLOCKS, FOLDERS, Predecessor, SNAPSHOTS, sums};

/// A request is made again after this long, and then after twice as long, up to so many times in all.
const FIRST_PATIENCE: Duration = Duration::from_secs(2);
const TRIES: u32 = 3;
const NAMES_AT_ONCE: usize = 1 << 16;

/// What a name stands for, if it is any part of a record's history. Nothing else is served, or taken from a peer.
#[derive(PartialEq)]
enum Named {
    Folder,
    Object,
}

fn named(name: &str) -> Option<Named> {
    let is_plain = |part: &&str| {
        part.starts_with(|it: char| it.is_ascii_alphanumeric())
            && part.len() <= 128
            && part.chars().all(|it| it.is_ascii_alphanumeric() || "-_.".contains(it))
    };
    let parts = Vec::from_iter(name.split('/'));
    match parts[..] {
        _ if !parts.iter().all(is_plain) => None,
        [GENESIS | MANIFEST] | [BLOCKS | SNAPSHOTS, _, _] => Some(Named::Object),
        [BLOCKS | SNAPSHOTS, _] => Some(Named::Folder),
        [folder] if FOLDERS.contains(&folder) => Some(Named::Folder),
        [folder, _] if FOLDERS.contains(&folder) => Some(Named::Object),
        _ => None,
    }
}

/// What the store of this record has for another archive.
pub(crate) fn answer(own: &Record, request: &EarlierRequest) -> io::Result<Option<Vec<u8>>> {
    let record = own.predecessor(request.venue, request.format)?;
    Ok(match &request.part {
        EarlierPart::Names { folder, after } if named(folder) == Some(Named::Folder) => {
            let names = record.list(folder)?.into_iter().filter(|name| name > after).take(NAMES_AT_ONCE);
            Some(Vec::from_iter(names).join("\n").into())
        }
        EarlierPart::Object(name) if named(name) == Some(Named::Object) => match record.object(name)? {
            Some(bytes) if sums::may_be_sound(&record, name, &bytes)? => Some(bytes),
            _ => None,
        },
        _ => None,
    })
}

pub(super) struct Copying {
    of: Predecessor,
    peer: ArchiveId,
    /// The first is being asked for.
    parts: VecDeque<EarlierPart>,
    tries: u32,
    pub ask_at: Time,
    pub has_copied: bool,
}

fn all_of(folder: String) -> EarlierPart {
    EarlierPart::Names { folder, after: String::new() }
}

impl Copying {
    pub fn new(of: Predecessor, peer: ArchiveId) -> Self {
        let labels = [GENESIS, MANIFEST].into_iter().filter(|name| matches!(of.record.object(name), Ok(None)));
        let labels = labels.map(|name| EarlierPart::Object(name.into()));
        let parts = labels.chain(of.folders().map(|folder| all_of(folder.into()))).collect();
        Self { of, peer, parts, tries: 0, ask_at: Time(0), has_copied: false }
    }

    /// Makes the next request, unless there is none or the peer does not answer.
    pub fn ask<Note>(&mut self, now: Time, out: &mut Vec<Action<Note>>) -> bool {
        let Some(part) = self.parts.front().filter(|_| self.tries < TRIES).cloned() else { return false };
        let request = EarlierRequest { venue: self.of.id, format: self.of.format, part };
        out.push(Action::Send(vec![Peer::Archive(self.peer)], Message::ToArchive(ToArchive::Earlier(request))));
        (self.ask_at, self.tries) = (now + FIRST_PATIENCE * (1 << self.tries), self.tries + 1);
        true
    }

    /// Takes an answer. One that is not awaited is dropped.
    pub fn take(&mut self, from: ArchiveId, request: &EarlierRequest, bytes: Option<Vec<u8>>) -> io::Result<()> {
        if (from, request.venue, Some(&request.part)) != (self.peer, self.of.id, self.parts.front()) {
            return Ok(());
        }
        self.parts.pop_front();
        (self.ask_at, self.tries) = (Time(0), 0);
        match (&request.part, bytes) {
            (EarlierPart::Object(name), Some(bytes)) => {
                self.has_copied = true;
                self.of.record.put_object(name, bytes)
            }
            (EarlierPart::Names { folder, after }, Some(bytes)) => {
                let text = String::from_utf8(bytes).unwrap_or_default();
                self.take_names(folder, text.lines().filter(|name| **name > **after).take(NAMES_AT_ONCE).collect())
            }
            (_, None) => Ok(()),
        }
    }

    fn take_names(&mut self, folder: &str, theirs: BTreeSet<&str>) -> io::Result<()> {
        let Predecessor { record, end, .. } = &self.of;
        if let Some(&last) = theirs.last().filter(|_| theirs.len() == NAMES_AT_ONCE) {
            self.parts.push_front(EarlierPart::Names { folder: folder.into(), after: last.into() });
        }
        let own = record.list(folder)?;
        let segments = theirs.iter().filter_map(|name| Entry::parse(name)).filter(|_| folder.starts_with(BLOCKS));
        let holes = match (segments.clone().map(|entry| entry.first).min(), segments.map(|entry| entry.last).max()) {
            (Some(first), Some(last)) => record.holes(first..last.min(end.height) + 1, end.next_seal)?,
            _ => Vec::new(),
        };
        let meets_hole =
            |entry: Entry| holes.iter().any(|it| it.heights.start <= entry.last && entry.first < it.heights.end);
        for last_part in theirs.into_iter().rev() {
            let name = format!("{folder}/{last_part}");
            let is_lacking = if folder.starts_with(BLOCKS) {
                Entry::parse(last_part).is_some_and(meets_hole)
            } else {
                own.binary_search_by(|own| own.as_str().cmp(last_part)).is_err()
            };
            match named(&name) {
                Some(Named::Folder) => self.parts.push_front(all_of(name)),
                Some(Named::Object) if is_lacking => self.parts.push_front(EarlierPart::Object(name)),
                _ => {}
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_names_of_history_are_served_or_taken() {
        for name in
            ["genesis.json", "evidence/node5-wrong-share.2-572", "blocks/00000000/1-2-0", "snapshots", "blocks/0"]
        {
            assert!(named(name).is_some(), "{name}");
        }
        for name in
            ["", "key", "../key", "proofs/..", "proofs/../../key", "/proofs/a", "proofs/", "proofs/a/b", "sums/a"]
        {
            assert!(named(name).is_none(), "{name}");
        }
    }
}
