//! How the [reserve](super::reserve) is held. It may have tens of thousands of items, and nothing reads them all.
//!
//! Items that are alike make a **lot**, and the rules read only the two ends of each. A lot is cut into pages, which a
//! ledger shares with its clones. So a change copies one page, a checkpoint encodes only the pages that have changed, and
//! whoever follows the reserve reads only those.

use std::collections::{BTreeMap, HashSet};
use std::io;
use std::sync::{Arc, OnceLock};

use qm_mpc::JobId;
use qm_primitives::{NodeSet, encode};
use qm_protocol::{EncodedPage, Epoch};

use crate::StockItem;

/// A page that grows past this is halved.
const PAGE_ITEMS: usize = 256;

/// The tapes and spare sheets that are set aside.
#[derive(Clone, Debug, Default)]
pub struct Reserve {
    lots: BTreeMap<Likeness, Lot>,
}

/// What the items of a lot have in common. Traders may be admitted all day, so their number is left out: accounts are only
/// ever added, and so an item covers all those of any older one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Likeness {
    epoch: Epoch,
    is_sheet: bool,
    makers_covered: u16,
    made_by: NodeSet,
    openings: u8,
}

/// Oldest first. Neither it nor any page is empty.
#[derive(Clone, Debug, Default)]
struct Lot {
    pages: Vec<Arc<Page>>,
    count: usize,
}

#[derive(Debug)]
struct Page {
    items: Vec<Arc<StockItem>>,
    encoded: OnceLock<Arc<EncodedPage>>,
}

/// How a reserve differs from an earlier one. An item that has changed is in both lists.
#[derive(Debug)]
pub struct ReserveChanges<'a> {
    /// As they were.
    pub gone: Vec<&'a StockItem>,
    /// As they are.
    pub come: Vec<&'a StockItem>,
}

impl Likeness {
    fn of(item: &StockItem) -> Self {
        let StockItem { epoch, roster, openings, .. } = *item;
        Self { epoch, is_sheet: item.is_sheet(), makers_covered: roster.makers, made_by: item.makers(), openings }
    }
}

impl Page {
    fn new(items: &[Arc<StockItem>]) -> Arc<Self> {
        Arc::new(Self { items: items.to_vec(), encoded: OnceLock::new() })
    }
}

impl Lot {
    fn oldest(&self) -> &StockItem {
        &self.pages[0].items[0]
    }

    fn newest(&self) -> &StockItem {
        self.pages.last().and_then(|page| page.items.last()).expect("no lot is empty")
    }

    /// The page that has an item, or would take it.
    fn page_for(&self, id: JobId) -> usize {
        self.pages.partition_point(|page| page.items[0].id <= id).saturating_sub(1)
    }

    fn get(&self, id: JobId) -> Option<&Arc<StockItem>> {
        let items = &self.pages[self.page_for(id)].items;
        items.binary_search_by_key(&id, |item| item.id).ok().map(|at| &items[at])
    }

    /// Puts `item` in the place of this id, or leaves that empty.
    fn set(&mut self, id: JobId, item: Option<StockItem>) {
        let at = self.page_for(id);
        let mut items = self.pages.get(at).map(|page| page.items.clone()).unwrap_or_default();
        self.count -= items.len();
        let place = items.partition_point(|it| it.id < id)..items.partition_point(|it| it.id <= id);
        items.splice(place, item.map(Arc::new));
        self.count += items.len();
        let most = if items.len() > PAGE_ITEMS { items.len().div_ceil(2) } else { PAGE_ITEMS };
        self.pages.splice(at..self.pages.len().min(at + 1), items.chunks(most).map(Page::new));
    }
}

impl Reserve {
    /// Every item, lot by lot. It is for a start, or a jump: see [`Self::since`].
    pub fn items(&self) -> impl DoubleEndedIterator<Item = &StockItem> + Clone {
        self.pages().flat_map(|page| &page.items).map(|item| &**item)
    }

    /// One of them.
    pub fn get(&self, id: JobId) -> Option<&StockItem> {
        self.lots.values().find_map(|lot| lot.get(id)).map(|item| &**item)
    }

    /// How many sheets an epoch has, or tapes.
    pub fn count(&self, epoch: Epoch, of_sheets: bool) -> usize {
        self.lots_of(epoch, of_sheets).map(|(_, count)| count).sum()
    }

    /// How many tapes all epochs have.
    pub fn tapes(&self) -> usize {
        self.lots.iter().filter(|(alike, _)| !alike.is_sheet).map(|(_, lot)| lot.count).sum()
    }

    /// What has changed since an `earlier` reserve. If that is of an earlier block of this very ledger, only the pages that
    /// have changed are read. Otherwise every item has gone and come.
    pub fn since<'a>(&'a self, earlier: &'a Self) -> ReserveChanges<'a> {
        let (old, new) = unshared(earlier.pages(), self.pages());
        let [old, new] = [old, new].map(|pages| pages.into_iter().flat_map(|page| &page.items));
        let (gone, come) = unshared(old, new);
        ReserveChanges { gone, come }
    }

    /// The newest item of each lot, and how many that has. An epoch's sheets that cover the most makers come last.
    pub(crate) fn lots(&self) -> impl DoubleEndedIterator<Item = (&StockItem, usize)> + Clone {
        self.lots.values().map(|lot| (lot.newest(), lot.count))
    }

    /// An epoch's lots of sheets, or of tapes.
    pub(crate) fn lots_of(
        &self,
        epoch: Epoch,
        of_sheets: bool,
    ) -> impl DoubleEndedIterator<Item = (&StockItem, usize)> + Clone {
        self.lots().filter(move |(item, _)| (item.epoch, item.is_sheet()) == (epoch, of_sheets))
    }

    /// Of those, one with the fewest accounts.
    pub(crate) fn stalest(&self, epoch: Epoch, of_sheets: bool) -> Option<&StockItem> {
        let oldest = self.lots.values().map(Lot::oldest);
        oldest.filter(|item| (item.epoch, item.is_sheet()) == (epoch, of_sheets)).min_by_key(|item| item.roster)
    }

    pub(super) fn insert(&mut self, item: StockItem) {
        self.lots.entry(Likeness::of(&item)).or_default().set(item.id, Some(item));
    }

    pub(super) fn remove(&mut self, id: JobId) -> Option<StockItem> {
        let item = self.get(id)?.clone();
        let alike = Likeness::of(&item);
        let lot = self.lots.get_mut(&alike)?;
        lot.set(id, None);
        if lot.count == 0 {
            self.lots.remove(&alike);
        }
        Some(item)
    }

    pub(super) fn retain(&mut self, is_kept: impl Fn(Epoch) -> bool) {
        self.lots.retain(|alike, _| is_kept(alike.epoch));
    }

    /// For a checkpoint.
    pub(crate) fn encode(&self) -> Vec<Arc<EncodedPage>> {
        let encoded = |page: &Arc<Page>| page.encoded.get_or_init(|| Arc::new(encode(&page.items).into())).clone();
        self.pages().map(encoded).collect()
    }

    /// From a certified checkpoint.
    pub(crate) fn decode(pages: &[Arc<EncodedPage>]) -> io::Result<Self> {
        let mut reserve = Self::default();
        for encoded in pages {
            let items: Vec<Arc<StockItem>> = borsh::from_slice(encoded.bytes())?;
            let first = items.first().ok_or_else(|| io::Error::other("a page of the reserve is empty"))?;
            let lot = reserve.lots.entry(Likeness::of(first)).or_default();
            lot.count += items.len();
            lot.pages.push(Arc::new(Page { items, encoded: Arc::clone(encoded).into() }));
        }
        Ok(reserve)
    }

    fn pages(&self) -> impl DoubleEndedIterator<Item = &Arc<Page>> + Clone {
        self.lots.values().flat_map(|lot| &lot.pages)
    }
}

/// What each of two lists has that the other does not share, in order.
fn unshared<'a, T: 'a, L: Iterator<Item = &'a Arc<T>> + Clone>(one: L, other: L) -> (Vec<&'a T>, Vec<&'a T>) {
    let only_in = |list: L, rest: L| {
        let shared = HashSet::<_>::from_iter(rest.map(Arc::as_ptr));
        list.filter(|it| !shared.contains(&Arc::as_ptr(it))).map(|it| &**it).collect()
    };
    (only_in(one.clone(), other.clone()), only_in(other, one))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::testing::Stage;

    fn like(sample: &StockItem, id: u64, openings: u8) -> StockItem {
        StockItem { id: JobId(id), openings, ..sample.clone() }
    }

    fn sample() -> StockItem {
        Stage::opened().ledger.reserve().items().next().unwrap().clone()
    }

    #[test]
    fn a_change_of_a_deep_reserve_copies_encodes_and_shows_one_page() {
        let (sample, mut earlier) = (sample(), Reserve::default());
        (0..28_800).for_each(|id| earlier.insert(like(&sample, id, 1)));
        let (mut later, encoded) = (earlier.clone(), earlier.encode());
        later.remove(JobId(9000));
        let (old, new) = unshared(encoded.iter(), later.encode().leak().iter());
        assert_eq!((old.len(), new.len(), encoded.len() <= 28_800 / 128), (1, 1, true));
        let changes = later.since(&earlier);
        assert_eq!((changes.gone, changes.come), (vec![&like(&sample, 9000, 1)], vec![]));
    }

    #[test]
    fn it_holds_what_a_map_would_and_a_checkpoint_and_its_changes_give_the_same() {
        let (sample, changes) = (sample(), prop::collection::vec((0..1200_u64, 0..4_u8), 0..700));
        proptest!(ProptestConfig::with_cases(16), |(rounds in prop::collection::vec(changes, 1..6))| {
            let (mut reserve, mut model, mut followed) = (Reserve::default(), BTreeMap::new(), BTreeMap::new());
            for round in rounds {
                let (earlier, mut restored) = (reserve.clone(), Reserve::decode(&reserve.encode()).unwrap());
                for (id, what) in round {
                    let item = (what > 0).then(|| like(&sample, id, what / 3));
                    for reserve in [&mut reserve, &mut restored] {
                        prop_assert_eq!(reserve.remove(JobId(id)), model.get(&JobId(id)).cloned());
                        item.iter().for_each(|item| reserve.insert(item.clone()));
                    }
                    model.remove(&JobId(id));
                    model.extend(item.map(|item| (item.id, item)));
                }
                let ReserveChanges { gone, come } = reserve.since(&earlier);
                gone.iter().for_each(|item| _ = followed.remove(&item.id));
                followed.extend(come.into_iter().map(|item| (item.id, item.clone())));
                prop_assert!(followed == model && restored.encode() == reserve.encode());
                prop_assert_eq!(reserve.count(sample.epoch, true), model.len());
                prop_assert_eq!(reserve.lots().map(|(item, _)| item.id).max(), model.keys().next_back().copied());
            }
        });
    }
}
