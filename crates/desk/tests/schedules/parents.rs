//! The same faults, for traders that work blocks, cancel some, and keep sending old ones again.

use qm_api::{LegRequest, ParentRequest};

use super::*;

const SIZE: u32 = 22;

impl Trader {
    pub(super) fn work_blocks(&mut self, listing: &Listing) {
        let [sends, cancels] = [1, 25].map(|slots| self.once_in(slots));
        let Some(office) = &mut self.daemon.office else { return };
        office.inputs.extend(cancels.then_some(Input::CancelAll));
        if sends {
            let taken = self.daemon.words.parents.iter().filter(|parent| parent.revision == 1).count() as u64;
            let number = taken.saturating_sub(self.dice.random_range(0..6));
            let (symbol, limit) = (listing.symbols[0].clone(), Some(listing.cash(1100 + number)));
            let legs = vec![LegRequest {
                side: Side::Buy,
                size: SIZE.into(),
                symbol,
                limit,
                limit_bps: None,
                slice: Some(5.into()),
                min_slice: None,
            }];
            office.inputs.push_back(Input::Parent(ParentRequest {
                id: format!("block-{number}"),
                legs,
                slots: Some(15),
                over_seconds: None,
            }));
        }
    }

    /// It gives how many blocks ended with fills that their records had lost.
    fn check_blocks(&self, rig: &Rig) -> Result<usize, String> {
        let (words, backstage, mut fills) = (&self.daemon.words, rig.backstage(), Vec::new());
        for (&(trader, slot), (order, outcome)) in &backstage.nodes.served {
            if trader == self.daemon.trader
                && outcome.fill.is_some()
                && backstage.verdict(slot).is_some_and(|it| it.refusal().is_none())
            {
                let (.., id) = words.given.iter().find(|(at, held, _)| (*at, held) == (slot, order)).unwrap();
                let (_, slice) = words.tickets.iter().find(|(_, ticket)| ticket.id == *id).unwrap();
                fills.push((slice.parent.as_ref().unwrap(), slot, order.size.0));
            }
        }
        for parent in &words.parents {
            let own = || fills.iter().filter(|(id, ..)| **id == parent.id);
            let (id, told, filled) = (&parent.id, parent.legs[0].filled, own().map(|(.., lots)| lots).sum::<u32>());
            require!(told <= filled.into() && filled <= SIZE, "{id} filled {filled} of {SIZE}, and {told} was told");
            // One of which nothing reached the market is taken anew by records that lack it.
            if words.parents.iter().filter(|it| it.id == *id && it.revision == 1).count() == 1 {
                require!(parent.state.is_working() || told == filled, "{id} ended with {told}, and filled {filled}");
                require!(own().all(|(_, slot, _)| slot.0 <= parent.last_slot), "{id} filled after its end");
            }
        }
        require!(self.daemon.office.as_ref().unwrap().line.mark.parents.is_empty(), "a block is left over");
        Ok(words.parents.iter().filter(|parent| parent.legs[0].found > 0.into()).count())
    }
}

#[test]
fn no_block_fills_more_than_its_size_or_than_it_says_through_drawn_faults() {
    let play = |seed| {
        let (venue, traders, mut broken) = play_with(seed, |_, _| {}, Trader::work_blocks);
        let mut restored = 0;
        for trader in &traders {
            match trader.check_blocks(&venue.rig) {
                Ok(count) => restored += count,
                Err(why) => broken.push(format!("venue {seed}, trader {}: {why}", trader.daemon.trader.0)),
            }
        }
        println!("venue {seed}: {restored} blocks had slices that a backup lacked");
        broken.extend((restored == 0).then(|| format!("venue {seed} shows no lost slice")));
        broken
    };
    let pool = rayon::ThreadPoolBuilder::new().build().unwrap();
    let broken: Vec<_> =
        pool.install(|| Vec::from_iter(venues("0..3")).into_par_iter().with_max_len(1).flat_map(play).collect());
    assert!(broken.is_empty(), "{broken:#?}");
}
