//! A genesis file that names a predecessor.
//!
//! The successor is a new ledger that starts from an [`Estate`]. Slots, epochs, jobs and instructions are numbered on
//! from there. Its first result starts from the predecessor's last masked state, as the first of a new epoch does from
//! the old one's, but on a tape for the [first circuit](qm_matching::Matching::first_circuit).

mod notices;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use qm_market::{Balances, Panels, Slot};
use qm_matching::{Depth, Inheritance, Matching};
use qm_mpc::{Collector, JobId, PairKeys, PartyKeys, Purpose, Reveal, Reveals};
use qm_primitives::{Digest, NodeId, SMALL_CREW, Word};
use serde::{Deserialize, Serialize};

use crate::estate::{Estate, InheritedState, Keys, LastBalances, MaskedState, Unfinished, Unreleased};
use crate::venue::need;
use crate::{AccountKeys, Epoch, Genesis, GenesisError, SettledTransfer, Venue, json};

/// What a successor's founders add to an estate whose venue died with results [unfinished](Estate::unfinished).
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Conclusion {
    /// The slots of those results, which they take on the word of the nodes that signed them.
    pub accepted: BTreeSet<Slot>,
    /// The release keys of those that were never released.
    #[serde(with = "json::hex")]
    pub nonces: BTreeMap<Slot, Reveals>,
}

/// One step from a venue to the next.
#[derive(Clone, Debug)]
pub struct Succession {
    /// The old venue's.
    pub estate: Estate,
    /// The new venue's id.
    pub successor: Digest,
}

impl Conclusion {
    pub(crate) fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}

impl Genesis {
    /// The same venue as the successor of another, with that one's accounts in place of its own.
    #[must_use]
    pub fn succeeding(self, mut estate: Estate) -> Self {
        let [traders, makers] = [&mut estate.traders, &mut estate.makers].map(std::mem::take);
        let [of_traders, of_makers] = public_balances(&estate);
        let with = |keys: Vec<AccountKeys>, held: &[Balances]| {
            keys.into_iter().zip(held.iter().cloned().chain(std::iter::repeat(Balances::default()))).collect()
        };
        let (traders, makers) = (with(traders, of_traders), with(makers, of_makers));
        Self { traders, makers, predecessor: Some(Box::new(estate)), ..self }
    }

    /// The estate that it starts from, as its predecessor wrote it.
    pub fn estate(&self) -> Option<Estate> {
        let [traders, makers] =
            [&self.traders, &self.makers].map(|list| list.iter().map(|(keys, _)| keys.clone()).collect());
        self.predecessor.as_deref().map(|estate| Estate { traders, makers, ..estate.clone() })
    }

    /// [`Venue::first_slot`], in any format.
    pub fn first_slot(&self) -> Slot {
        self.predecessor.as_ref().map_or(Slot(0), |estate| estate.end.next_seal)
    }

    /// [`Venue::first_epoch`], in any format.
    pub fn first_epoch(&self) -> Epoch {
        Epoch(self.predecessor.as_ref().and_then(|estate| estate.epochs.last()).map_or(0, |latest| latest.epoch + 1))
    }

    /// The verdicts on the transfers in the predecessor's unreleased results. A file that has been checked gives them.
    pub fn late_verdicts(&self) -> Option<Vec<SettledTransfer>> {
        let mut settled = Vec::new();
        let Some(estate) = self.predecessor.as_deref() else { return Some(settled) };
        let public = PartyKeys::public(estate.venue.shape.traders as usize + usize::from(estate.venue.shape.makers));
        for (&Unfinished { slot, epoch, tape, .. }, Unreleased { transfers, verdicts, .. }) in estate.unreleased() {
            let nonces =
                self.conclusion.nonces.get(&slot)?.verify(estate.public_keys(epoch)?, Purpose::Nonce(tape)).ok()?;
            let words = public.outcome_masks(&nonces, verdicts.len()).unmask(verdicts);
            if words.len() < transfers.len() || words.iter().any(|&word| word > Word::new(1)) {
                return None;
            }
            let verdicts = transfers.iter().zip(words.iter().map(|&word| word == Word::new(1)));
            settled.extend(verdicts.map(|(&instructed, took_effect)| SettledTransfer {
                instructed,
                slot,
                took_effect,
            }));
        }
        Some(settled)
    }

    pub(crate) fn check_predecessor(&self, matching: &Matching) -> Result<(), GenesisError> {
        let Some(estate) = self.predecessor.as_deref() else { return Ok(()) };
        need((1..=self.format).contains(&estate.format), "predecessor: its format is not one that this one follows")?;
        need(self.symbols.starts_with(&estate.venue.symbols), "symbols: the predecessor's come first, in its order")?;
        need(self.limits.assets >= estate.venue.limits.assets, "capacity.assets: keep room for as many as there was")?;
        need(self.cash_decimals == estate.venue.cash_decimals, "cash_decimals: keep the predecessor's")?;
        let is_kept =
            |place| estate.lot(place).is_none_or(|old| old == self.lots.get(place).copied().unwrap_or_default());
        need((0..self.symbols.len()).all(is_kept), "lots: keep the predecessor's")?;
        let fits = |((asset, _), panel)| Panels([(asset, panel)].into()).check(&self.limits, self.shape.makers).is_ok();
        need(
            self.inherited_catalog().panels.into_iter().all(fits),
            "capacity.panel: keep room for each panel of which the custodian has given notice",
        )?;
        need(
            self.inherited_floor().is_none_or(|floor| floor.traders <= self.shape.traders),
            "capacity: keep room for the floor of which the custodian has given notice",
        )?;
        let relays = self.relays.iter().map(|relay| relay.key);
        let auditors = self.audits.iter().flat_map(|audits| audits.auditors.iter().copied());
        let mut holders =
            relays.chain(auditors).chain([self.custodian, self.price_source]).chain(self.trustee.map(|it| it.0));
        need(
            holders.all(|key| !estate.since_format_1.revoked.contains(&key)),
            "custodian, prices, relays, trustee, second_auditor: one has a key that a decree has replaced. Name the new one",
        )?;
        let has_its_balances = |(accounts, held): (&Vec<(AccountKeys, Balances)>, &[Balances])| {
            let Some((first, later)) = accounts.split_at_checked(held.len()) else { return false };
            first.iter().map(|(_, own)| own).eq(held) && later.iter().all(|(_, own)| *own == Balances::default())
        };
        need(
            [&self.traders, &self.makers].into_iter().zip(public_balances(estate)).all(has_its_balances)
                && estate.traders.is_empty()
                && estate.makers.is_empty(),
            "balances: a successor has just its predecessor's accounts and balances",
        )?;
        need(
            estate.unfinished.iter().map(|result| &result.slot).eq(&self.conclusion.accepted),
            "predecessor: only its signers vouch for a result that was never proved or never released. If the venue can be \
             started again, let it finish, and take another estate. If not, list just those slots in accept_unfinished",
        )?;
        need(
            self.late_verdicts().is_some(),
            "releases: a result that was never released needs what `quillmark release` prints for three operators",
        )?;
        let since_slot_0 = estate.end.next_seal.0.checked_mul(u64::from(self.terms.slot_ms) * 1000);
        need(since_slot_0.is_some_and(|span| span <= estate.end.time_us), "terms.slot_ms: too long for so many slots")?;
        let latest = estate.epochs.last().ok_or(GenesisError::Field("predecessor: it has no epoch"))?;
        let staying = self.staying(estate, latest)?;

        let Some((state, inheritance)) = estate.masked().zip(estate.inheritance()) else { return Ok(()) };
        need(
            staying >= SMALL_CREW,
            "nodes: three of the predecessor's operators must stay, to carry the balances over",
        )?;
        need(inheritance.fits(matching), "capacity: keep room for as many traders and makers as the predecessor had")?;
        need(
            self.proof == estate.venue.proof,
            "proof: keep the predecessor's, whose commitments the first proof opens",
        )?;
        need(estate.public_keys(state.epoch).is_some(), "predecessor: it lacks its keys")?;
        need(state.openings < self.proof.openings, "predecessor: the commitment to its balances has no opening left")
    }

    /// How many of the predecessor's last operators keep their seats. One on another seat would get a second seat's keys.
    fn staying(&self, estate: &Estate, latest: &Keys) -> Result<usize, GenesisError> {
        let key_of = |seat: NodeId| self.nodes[seat.index()].endpoint.key;
        let known = NodeId::all().filter(|&seat| estate.bonds.iter().any(|bond| bond.operator == key_of(seat)));
        let sat_there =
            |seat: NodeId| latest.nodes[seat.index()].endpoint.key == key_of(seat) && !latest.out.contains(seat);
        let known = Vec::from_iter(known);
        need(
            known.iter().copied().all(sat_there),
            "nodes: an operator of the predecessor keeps its own seat, and one that was ejected or replaced has none",
        )?;
        Ok(known.len())
    }
}

/// The traders' and the makers', if they were never masked.
fn public_balances(estate: &Estate) -> [&[Balances]; 2] {
    match &estate.balances {
        LastBalances::Opening { traders, makers } => [traders, makers],
        LastBalances::Masked(_) | LastBalances::Inherited(_) => [&[], &[]],
    }
}

impl Estate {
    /// Its last state, unless the balances are still the opening ones.
    pub fn masked(&self) -> Option<&MaskedState> {
        match &self.balances {
            LastBalances::Opening { .. } => None,
            LastBalances::Masked(state) => Some(state),
            LastBalances::Inherited(inherited) => Some(&inherited.state),
        }
    }

    /// The results that lack their release keys.
    pub fn unreleased(&self) -> impl Iterator<Item = (&Unfinished, &Unreleased)> {
        self.unfinished.iter().filter_map(|result| Some((result, result.unreleased.as_ref()?)))
    }

    /// Adds some operators' release keys to those that it has. It gives those of each result that then has them all, and the
    /// places in `given` of any that are wrong.
    pub fn gather_releases(&self, given: &[BTreeMap<Slot, Reveal>]) -> (BTreeMap<Slot, Reveals>, BTreeSet<usize>) {
        let (mut gathered, mut wrong) = (BTreeMap::new(), BTreeSet::new());
        for (result, unreleased) in self.unreleased() {
            let Some(keys) = self.public_keys(result.epoch) else { continue };
            let mut collector = Collector::new(keys, Purpose::Nonce(result.tape));
            unreleased.nonces.iter().for_each(|reveal| _ = collector.add(reveal));
            wrong.extend(
                (0..given.len()).filter(|&at| given[at].get(&result.slot).is_some_and(|it| collector.add(it).is_err())),
            );
            gathered.extend(collector.pack().map(|nonces| (result.slot, nonces)));
        }
        (gathered, wrong)
    }

    /// Those of one of its epochs.
    pub fn public_keys(&self, epoch: u32) -> Option<&PairKeys> {
        self.epoch(epoch)?.public.as_ref()
    }

    /// The slot after the last whose result stands. No later one traded anything.
    pub fn traded_until(&self) -> Slot {
        self.masked().map_or(Slot(0), |state| state.slot.next())
    }

    /// The later slots, from its own first on, that had no result, not even a void one. Nobody was told of a fill in them.
    pub fn slots_without_results(&self, first_slot: Slot) -> [Range<Slot>; 2] {
        let end = &self.end;
        [
            self.traded_until().max(first_slot)..end.void_from.unwrap_or(end.next_verdict),
            end.next_verdict..Slot(u64::MAX),
        ]
    }

    /// Its last state, with the format and the shape of the venue that left it.
    pub fn inherited_state(&self) -> Option<InheritedState> {
        if let LastBalances::Inherited(inherited) = &self.balances {
            return Some(InheritedState::clone(inherited));
        }
        let (shape, assets) = (self.venue.shape, self.venue.limits.assets);
        Some(InheritedState { format: self.format, shape, assets, state: self.masked()?.clone() })
    }

    /// What that state's words mean.
    pub fn inheritance(&self) -> Option<Inheritance> {
        let InheritedState { format, shape, assets, state } = self.inherited_state()?;
        let depth = match self.balances {
            LastBalances::Inherited(_) => self.since_format_3.inherited_depth,
            _ => (format > 3).then(|| Depth::of(&self.venue.limits, &self.venue.ladder)),
        };
        Some(Inheritance { shape, assets, seating: state.seating, has_mask_products: format > 1, depth })
    }
}

impl Venue {
    /// What it starts from, but for the accounts, which are the genesis file's.
    pub fn predecessor(&self) -> Option<&Estate> {
        self.genesis.predecessor.as_deref()
    }

    /// The keys that accounts had at earlier venues, before their first new ones.
    pub fn replaced_keys(&self) -> &[AccountKeys] {
        self.predecessor().and_then(|estate| estate.in_force.as_ref()).map_or(&[], |in_force| &in_force.replaced_keys)
    }

    /// The slot that it opens with. Earlier ones are its predecessor's.
    pub fn first_slot(&self) -> Slot {
        self.genesis.first_slot()
    }

    /// The first epoch whose keys it makes.
    pub fn first_epoch(&self) -> Epoch {
        self.genesis.first_epoch()
    }

    /// The number of words in the longest masked state that it has to do with: its own, or the one that it inherits.
    pub fn longest_state_len(&self) -> usize {
        let inherited = self.predecessor().and_then(Estate::inheritance).map_or(0, |state| state.state_len());
        self.matching.state_len().max(inherited)
    }

    /// Whether a tape is the predecessor's, so that the state under its masks is the inherited one.
    pub fn has_inherited(&self, tape: JobId) -> bool {
        self.predecessor().and_then(Estate::masked).is_some_and(|state| state.tape == tape)
    }
}
