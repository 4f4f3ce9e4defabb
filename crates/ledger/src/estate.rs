//! Writing down what a successor needs of the ledger. There is no rule here.
//!
//! Whatever the ledger keeps is either in the estate, or is lost at every upgrade. So each part takes its state apart with no
//! `..`, in its `account_for_estate`, and says which. What is to carry over is written here, read in that part's `new`, and
//! compared with the successor's terms by `quillmark genesis`.

use std::collections::BTreeSet;

use qm_market::{Account, Slot};
use qm_protocol::estate::{
    Charter, End, Estate, FORMAT, InForce, Keys, LastBalances, MaskedState, Penalty, SinceFormat1, SinceFormat3, Stake,
    Unfinished, Unreleased,
};
use qm_protocol::{Catalog, Epoch, Posts, Slashing, Trustee, Venue};

use crate::{EpochRecord, Ledger, SlotRecord};

/// The ledger no longer has the commitments to its last balances.
#[derive(Debug, thiserror::Error)]
#[error("the venue was halted at a slot so long past that its state is no longer kept")]
pub struct ForgottenState;

impl Ledger {
    /// The venue's estate, if it ends with the last block. Attempts that have no verdict are left out: their release
    /// keys never come out, so they have traded nothing.
    pub fn estate(&self) -> Result<Estate, ForgottenState> {
        self.state.account_for_estate();
        let is_void = |record: &SlotRecord| self.state.safety.is_void(record.slot);
        let backlog = self.slots().filter(|record| record.is_in_backlog() && !is_void(record));
        let unfinished = Vec::from_iter(backlog.map(|record| unfinished(&self.venue, record)));

        let mut needed = BTreeSet::from_iter(self.epochs_in_use().map(|record| record.epoch));
        needed.insert(self.latest_epoch().epoch);
        let keys_of = |is_wanted: fn(&Account) -> bool| {
            self.accounts().filter(|(account, _)| is_wanted(account)).map(|(_, keys)| keys.clone()).collect()
        };
        let bonds = self.state.accountability.bonds();
        let balances = self.last_balances()?;
        let inherited = self.venue.predecessor().filter(|_| matches!(balances, LastBalances::Inherited(_)));
        let inherited_depth = inherited.and_then(|estate| estate.inheritance()?.depth);
        Ok(Estate {
            format: FORMAT,
            venue: charter(&self.venue, self.posts(), self.catalog()),
            end: self.end(),
            balances,
            epochs: self.epochs().iter().filter(|record| needed.contains(&record.epoch)).map(keys).collect(),
            unfinished,
            money: self.state.registry.money(&self.venue.genesis),
            bonds: bonds
                .map(|(&operator, bond)| Stake { operator, left: bond.left, released: bond.released })
                .collect(),
            penalties: self.penalties(),
            traders: keys_of(|account| matches!(account, Account::Trader(_))),
            makers: keys_of(|account| matches!(account, Account::Maker(_))),
            since_format_1: self.since_format_1(),
            since_format_3: SinceFormat3 {
                last_words: Some(self.last_words().clone()),
                lots: self.catalog().lots(&self.venue.genesis),
                transfers: Some(self.state.registry.names.for_estate()),
                inherited_depth,
                vault: self.vault().cloned(),
                delisted: self.catalog().delisted.clone(),
                panels: self.catalog().panels_in(&self.venue.genesis, Slot(u64::MAX)),
            },
            in_force: Some(self.in_force()),
        })
    }

    /// Every slashing, its predecessors' first.
    pub fn penalties(&self) -> Vec<Penalty> {
        let earlier = self.venue.predecessor().into_iter().flat_map(|estate| estate.penalties.clone());
        earlier.chain(self.slashings().iter().map(penalty)).collect()
    }

    fn in_force(&self) -> InForce {
        let (posts, catalog, enrolled, first) = (self.posts(), self.catalog(), &self.state.standbys, self.next_seal());
        let taken_over = enrolled.iter().filter(|(_, machines)| machines.unacknowledged().next().is_some());
        let coming_panels = catalog.panels.iter().filter(|((_, from), _)| first < *from);
        let rekeyed = &self.measures().rekeyed;
        // An account that had its new key at a predecessor starts with that.
        let accounts = BTreeSet::from_iter(rekeyed.keys().map(|&(account, _)| account));
        let firsts = accounts.into_iter().filter_map(|account| self.account_in(account, Epoch(0)));
        let replaced = firsts.filter(|&keys| rekeyed.values().all(|new| new.keys != *keys));
        InForce {
            replaced_keys: self.venue.replaced_keys().iter().chain(replaced).cloned().collect(),
            trustee: posts.trustee.map(Trustee),
            auditors: posts.auditors.clone(),
            acknowledgers: enrolled.iter().map(|(&operator, machines)| (operator, machines.acknowledger)).collect(),
            taken_over: taken_over.map(|(&operator, _)| operator).collect(),
            panels: catalog.panels_in(&self.venue.genesis, first),
            coming_panels: coming_panels.map(|(&key, panel)| (key, panel.clone())).collect(),
        }
    }

    fn since_format_1(&self) -> SinceFormat1 {
        let spares = &self.state.registry.spares;
        SinceFormat1 {
            spare_keys: spares.keys.clone(),
            left_keys: spares.left.clone(),
            payments: self.venue.predecessor().map(|estate| estate.since_format_1.payments.clone()).unwrap_or_default(),
            measures: self.measures().clone(),
            revoked: self.posts().revoked.clone(),
        }
    }

    fn end(&self) -> End {
        End {
            height: self.height(),
            head: self.head(),
            // A successor may end before its first block.
            time_us: self.venue.predecessor().filter(|_| self.height() == 0).map_or(self.time().0, |it| it.end.time_us),
            set_back_us: self.set_back().0,
            first_close_us: self.schedule().map(|schedule| schedule.first_close.0),
            next_verdict: self.next_verdict(),
            next_seal: self.next_seal(),
            seals: self.seals(),
            jobs: self.state.safety.jobs_opened(),
            next_instruction: self.next_instruction(),
            floor: self.floor_of(self.next_seal()),
            coming_floor: self.coming_floor().map(|floor| (floor.from, floor.traders)),
            void_from: self.halt().map(|halt| halt.void_from),
        }
    }

    fn last_balances(&self) -> Result<LastBalances, ForgottenState> {
        let (hidden, genesis) = (self.hidden_state(), &self.venue.genesis);
        let Some((slot, (epoch, tape))) = hidden.slot.zip(hidden.tape) else {
            let [traders, makers] =
                [&genesis.traders, &genesis.makers].map(|list| list.iter().map(|(_, held)| held.clone()).collect());
            return Ok(LastBalances::Opening { traders, makers });
        };
        let item = self.stock_item(tape).filter(|_| self.epoch(epoch).is_some()).ok_or(ForgottenState)?;
        let state = MaskedState {
            slot,
            digest: hidden.digest,
            state_root: item.state_root,
            epoch: epoch.0,
            tape,
            roots: item.first_roots().clone(),
            openings: item.openings,
            seating: hidden.seating.clone(),
        };
        let Some(estate) = self.venue.predecessor().filter(|_| self.venue.has_inherited(tape)) else {
            return Ok(LastBalances::Masked(Box::new(state)));
        };
        let mut inherited = estate.inherited_state().ok_or(ForgottenState)?;
        inherited.state = MaskedState { seating: inherited.state.seating, ..state };
        Ok(LastBalances::Inherited(Box::new(inherited)))
    }
}

fn charter(venue: &Venue, posts: &Posts, catalog: &Catalog) -> Charter {
    let genesis = &venue.genesis;
    Charter {
        id: venue.id,
        name: genesis.name.clone(),
        symbols: catalog.symbols(genesis).map(str::to_owned).collect(),
        cash_decimals: genesis.cash_decimals,
        limits: genesis.limits.clone(),
        ladder: genesis.ladder.clone(),
        shape: genesis.shape,
        proof: genesis.proof,
        slot_ms: genesis.terms.slot_ms,
        validators: genesis.validators.clone(),
        relays: posts.relays.staying(genesis).map(|(_, relay)| relay.clone()).collect(),
        custodian: posts.custodian,
        price_source: posts.price_source,
    }
}

fn keys(record: &EpochRecord) -> Keys {
    Keys {
        epoch: record.epoch.0,
        first_slot: record.first_slot(),
        nodes: record.nodes.clone(),
        out: record.out,
        exchange: record.ceremony.exchange,
        public: record.keys.clone(),
        dealings: record.ceremony.pairs.iter().map(|turn| (turn.dealer, turn.dealing.clone())).collect(),
    }
}

fn unfinished(venue: &Venue, record: &SlotRecord) -> Unfinished {
    let (attempt, result) = record.attempt.as_ref().zip(record.result.as_ref()).expect("the slot is settled");
    let verdicts = venue.matching.outcome_range(venue.matching.public_party());
    let unreleased = (!record.missing_nonces().is_empty()).then(|| Unreleased {
        nonces: record.nonces.clone(),
        transfers: attempt.transfers.clone(),
        verdicts: result.outcomes[verdicts].to_vec().into(),
        outcomes: result.outcomes.clone(),
    });
    let is_proved = record.proof.is_some();
    Unfinished { slot: record.slot, epoch: attempt.epoch.0, tape: attempt.tape, is_proved, unreleased }
}

fn penalty(slashing: &Slashing) -> Penalty {
    Penalty {
        slot: slashing.slot,
        epoch: slashing.epoch.0,
        seat: slashing.node.index() as u8,
        offence: slashing.offence.name().into(),
        amount: slashing.amount,
    }
}
