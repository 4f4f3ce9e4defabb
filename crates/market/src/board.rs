//! The priced quotes in force in one slot. All of this is public; which of them are live is not.

use crate::{Asset, Balances, Book, Holding, Limits, MakerId, Price, Rule, Slot};

/// A maker's price in one book.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Quote {
    /// Whose it is.
    pub maker: MakerId,
    /// From 1, and below [`crate::PRICE_BOUND`].
    pub price: Price,
    /// How many orders it takes. Not zero.
    pub fills: u8,
}

/// Every book's quotes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Board {
    limits: Limits,
    /// By asset.
    references: Vec<Option<Price>>,
    /// By book, each in the order of its makers.
    books: Vec<Vec<Quote>>,
}

impl Board {
    /// Prices the rules that are in force in `slot`.
    ///
    /// `reference` gives `None` for an asset whose reference is missing or stale. Rules that have expired or are out of
    /// bounds are left out. Of two quotes by one maker in one book, the first is kept.
    pub fn new<'a>(
        limits: &Limits,
        slot: Slot,
        reference: impl Fn(Asset) -> Option<Price>,
        rules: impl IntoIterator<Item = (MakerId, &'a Rule)>,
    ) -> Self {
        let mut books = vec![Vec::new(); limits.book_count()];
        for (maker, rule) in rules.into_iter().filter(|(_, rule)| slot < rule.expiry && limits.check(rule).is_ok()) {
            let Some(reference) = reference(rule.asset) else { continue };
            for (book, terms) in rule.books().filter(|(_, terms)| terms.fills > 0) {
                let quote = terms.price(book.side, reference).map(|price| Quote { maker, price, fills: terms.fills });
                books[book.index()].extend(quote);
            }
        }
        for quotes in &mut books {
            quotes.sort_by_key(|quote| quote.maker);
            quotes.dedup_by_key(|quote| quote.maker);
        }
        Self { limits: *limits, references: (0..limits.assets).map(Asset).map(reference).collect(), books }
    }

    /// An asset's reference price, unless it is missing or stale.
    pub fn reference(&self, asset: Asset) -> Option<Price> {
        self.references.get(asset.index()).copied().flatten()
    }

    /// The venue's market parameters.
    pub fn limits(&self) -> &Limits {
        &self.limits
    }

    /// A book's quotes, in the order of their makers.
    pub fn quotes(&self, book: Book) -> &[Quote] {
        self.books.get(book.index()).map_or(&[], Vec::as_slice)
    }

    /// One maker's quote in a book.
    pub fn quote(&self, book: Book, maker: MakerId) -> Option<Quote> {
        let quotes = self.quotes(book);
        quotes.binary_search_by_key(&maker, |quote| quote.maker).ok().map(|at| quotes[at])
    }

    /// The best quote in a book. It is only indicative: it may not be live, or others may use it up.
    pub fn best(&self, book: Book) -> Option<Quote> {
        self.quotes(book).iter().copied().min_by_key(|quote| book.side.cost(quote.price))
    }

    /// The most that a quote can cost its maker in one slot, in [`Book::maker_pays`].
    pub fn worst_case(&self, book: Book, quote: Quote) -> u64 {
        let lots = u64::from(quote.fills) * u64::from(self.limits.sizes(book).1.0);
        match book.maker_pays() {
            Holding::Lots(_) => lots,
            Holding::Cash => lots * u64::from(quote.price.0),
        }
    }

    /// What a maker must hold for all its quotes to be live. Each holding counts for the quotes that it pays for.
    pub fn needs(&self, maker: MakerId) -> Balances {
        let mut needs = Balances::default();
        for book in self.limits.books() {
            let worst = self.quote(book, maker).map_or(0, |quote| self.worst_case(book, quote));
            needs.set(book.maker_pays(), needs.get(book.maker_pays()) + worst);
        }
        needs
    }
}
