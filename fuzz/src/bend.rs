//! Changes any Borsh value so that it still decodes, without a schema.
//!
//! The decoder's reads show where the fields are. One is changed. If it was a length or a variant the rest no longer
//! fits, so bytes after it are dropped, doubled or added until it does. That gives lists that are one short, one long
//! or empty, which is what an unchecked index needs.

use std::io::{self, Read};
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use qm_primitives::{MODULUS, encode};

use crate::{Choices, Shelf};

/// How many ways of mending are tried, of each sort.
const MAX_MENDS: usize = 96;
const LONGEST_LIST: u64 = 32;
const LONGEST_ITEM: usize = 256;

/// Notes where each read falls.
pub struct Tracer<'a> {
    bytes: &'a [u8],
    at: usize,
    fields: Vec<Range<usize>>,
}

impl Read for Tracer<'_> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let count = (&self.bytes[self.at..]).read(into)?;
        self.fields.extend((count > 0).then_some(self.at..self.at + count));
        self.at += count;
        Ok(count)
    }
}

/// A value with up to three fields changed. It may come back as it was.
pub fn bend<T: BorshSerialize + BorshDeserialize>(value: &T, choices: &mut Choices) -> T {
    let bytes = bend_bytes(encode(value), |reader| borsh::from_reader::<_, T>(reader).map(drop), choices);
    borsh::from_slice(&bytes).expect("only what decodes is kept")
}

/// The same for an encoding, given what reads all of one.
pub fn bend_bytes(mut bytes: Vec<u8>, read: impl Fn(&mut Tracer) -> io::Result<()>, choices: &mut Choices) -> Vec<u8> {
    let trace = |bytes: &[u8]| {
        let mut tracer = Tracer { bytes, at: 0, fields: Vec::new() };
        read(&mut tracer).ok().map(|()| tracer.fields)
    };
    for _ in 0..*choices.among(&[1, 1, 2, 3]) {
        let fields = trace(&bytes).expect("it decoded before");
        let field = (*Shelf::new(fields.iter().map(|it| (it.len().min(65), it))).pick(choices)).clone();
        if field.len() == 4 && choices.one_in(3) {
            let edited = edit_list(&bytes, field, &trace, choices);
            bytes = edited.filter(|it| trace(it).is_some()).unwrap_or(bytes);
            continue;
        }
        let changed = change(&bytes, field.clone(), &fields, choices);
        let mended = mends(&changed, field.clone(), number(&bytes[field]), &fields).find(|it| trace(it).is_some());
        bytes = mended.unwrap_or(bytes);
    }
    bytes
}

/// Fills one of an encoding's lists with copies of a short item, until the whole is nearly `length` bytes long.
pub fn inflate<T: BorshDeserialize>(bytes: &[u8], length: usize, choices: &mut Choices) -> Option<Vec<u8>> {
    let mut tracer = Tracer { bytes, at: 0, fields: Vec::new() };
    borsh::from_reader::<_, T>(&mut tracer).ok()?;
    let is_count = |field: &&Range<usize>| field.len() == 4 && number(&bytes[(*field).clone()]) <= bytes.len() as u64;
    let counts = Vec::from_iter(tracer.fields.iter().filter(is_count));
    let field = (*counts.get(choices.below(counts.len()))?).clone();
    let with = |item: &[u8], copies: usize| {
        let count = (number(&bytes[field.clone()]) + copies as u64) as u32;
        [&bytes[..field.start], &count.to_le_bytes(), &item.repeat(copies), &bytes[field.end..]].concat()
    };
    // Either the list's own first item, or a variant's number and then zeros.
    let own = bytes[field.end..][..LONGEST_ITEM.min(bytes.len() - field.end)].to_vec();
    let start = if choices.one_in(3) { own } else { [&[choices.below(12) as u8][..], &[0; LONGEST_ITEM]].concat() };
    let item =
        (1..=start.len()).map(|end| &start[..end]).find(|item| borsh::from_slice::<T>(&with(item, 2)).is_ok())?;
    Some(with(item, length.checked_sub(bytes.len())? / item.len()))
}

/// If `field` is the length of a short list, drops, doubles or moves an item, most often the last. Mending reaches only
/// the first, so the items are found by mending the list down to nothing.
fn edit_list(
    bytes: &[u8],
    field: Range<usize>,
    trace: &impl Fn(&[u8]) -> Option<Vec<Range<usize>>>,
    choices: &mut Choices,
) -> Option<Vec<u8>> {
    let count = Some(number(&bytes[field.clone()])).filter(|count| (1..=LONGEST_LIST).contains(count))?;
    let (mut rest, mut items) = (bytes.to_vec(), Vec::new());
    for left in (0..count).rev() {
        let fields = trace(&rest)?;
        rest[field.clone()].copy_from_slice(&(left as u32).to_le_bytes());
        let shorter = mends(&rest, field.clone(), left + 1, &fields).find(|it| trace(it).is_some())?;
        items.push(rest[field.end..][..rest.len() - shorter.len()].to_vec());
        rest = shorter;
    }
    let at = if choices.one_in(2) { choices.below(items.len()) } else { items.len() - 1 };
    match choices.below(3) {
        0 => drop(items.remove(at)),
        1 => items.insert(at, items[at].clone()),
        _ => items.swap(0, at),
    }
    Some([&rest[..field.start], &(items.len() as u32).to_le_bytes(), &items.concat(), &rest[field.end..]].concat())
}

fn number(bytes: &[u8]) -> u64 {
    bytes.iter().take(8).rev().fold(0, |number, &byte| number << 8 | u64::from(byte))
}

fn change(bytes: &[u8], field: Range<usize>, fields: &[Range<usize>], choices: &mut Choices) -> Vec<u8> {
    let (mut changed, how, any) = (bytes.to_vec(), choices.below(16), choices.below(1 << 16));
    let (old, width, top) = (number(&bytes[field.clone()]), field.len(), u64::MAX >> (64 - 8 * field.len().min(8)));
    let own = &mut changed[field];
    match how {
        0 => own[any / 8 % width] ^= 1 << (any % 8),
        1 => own.fill(0),
        2 => own.fill(0xff),
        3 | 4 => {
            let alike = Vec::from_iter(fields.iter().filter(|it| it.len() == width));
            own.copy_from_slice(&bytes[alike[any % alike.len()].clone()]);
        }
        _ if width > 8 => own[any % width] = (any >> 8) as u8,
        _ => {
            let (up, down, any) = (old.wrapping_add(1), old.wrapping_sub(1), any as u64);
            let edge = [top - 1, top / 2, top / 2 + 1, u64::from(MODULUS) - 1, u32::MAX.into()][any as usize % 5];
            let new =
                [up, up, down, down, 1, old / 2, any % 16, any, old.wrapping_add(any % 64), edge, 1 << (any % 64)];
            own.copy_from_slice(&new[how - 5].to_le_bytes()[..width]);
        }
    }
    changed
}

fn mends<'a>(
    bytes: &'a [u8],
    field: Range<usize>,
    old: u64,
    fields: &'a [Range<usize>],
) -> impl Iterator<Item = Vec<u8>> + 'a {
    let (new, (head, tail)) = (number(&bytes[field.clone()]), bytes.split_at(field.end));
    let (is_variant, is_length) = (field.len() == 1, field.len() == 4 && old <= tail.len() as u64);
    let ends = fields.iter().filter(move |it| it.start >= head.len()).map(move |it| it.end - head.len());
    let plain = [1, 4, 32].map(|size| size * old.abs_diff(new).min(1 << 20) as usize);
    let spans = plain.into_iter().chain(ends).chain([tail.len()]).filter(|&span| span <= tail.len());
    let most = |applies: bool| if applies { MAX_MENDS } else { 0 };
    let (shrinks, grows) = (most(is_variant || (is_length && new < old)), most(is_length && new == old + 1));
    let dropped = spans.clone().take(shrinks).map(move |span| [head, &tail[span..]].concat());
    let doubled = spans.take(grows).map(move |span| [head, &tail[..span], tail].concat());
    let added = (1..=grows.max(most(is_variant))).map(move |span| [head, &vec![0; span], tail].concat());
    std::iter::once(bytes.to_vec()).chain(dropped).chain(doubled).chain(added)
}
