//! A genesis file that has been checked.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use qm_circuit::Circuit;
use qm_market::{Account, Holding, LimitsError, MakerId, PanelError, TraderId};
use qm_matching::{Matching, QUOTE_WORDS, ShapeError};
use qm_mpc::JobId;
use qm_primitives::{Digest, Word};
use qm_proof::Setting;
use rayon::prelude::*;

use crate::estate::FORMAT;
use crate::{AccountKeys, Audits, CalendarError, Endpoint, Genesis, Hours, LONGEST_PAUSE, TableLayout, Task, Terms};

/// A checked genesis file, and what follows from it.
#[derive(Debug)]
pub struct Venue {
    /// The file.
    pub genesis: Genesis,
    /// Its hash, which every signature and key derivation names.
    pub id: Digest,
    /// The meaning of the circuit's words.
    pub matching: Matching,
    /// Its calendar, and the stride while that is closed.
    pub(crate) hours: Option<(Arc<Hours>, u32)>,
    circuit: OnceLock<Arc<Circuit>>,
    first_circuit: OnceLock<Arc<Circuit>>,
}

/// What must be changed in a genesis file.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum GenesisError {
    #[error(transparent)]
    Shape(#[from] ShapeError),
    #[error("it is not a genesis file, which `quillmark genesis` makes from a description")]
    Json(#[from] serde_json::Error),
    #[error(
        "it is a venue of format {0}, and this program runs format {FORMAT}. Use a program of its format: see docs/succession.md"
    )]
    Format(u32),
    #[error("limits: {0}")]
    Limits(#[from] LimitsError),
    #[error("pace.{0}")]
    Calendar(#[from] CalendarError),
    #[error("panels: {0}")]
    Panels(#[from] PanelError),
    #[error("{0}")]
    Field(&'static str),
    #[error("the address {0:?} is not host:port")]
    Address(String),
    #[error("the key {} is listed twice", hex::encode(.0))]
    SharedKey([u8; 32]),
    #[error("the opening balances of {0} must add up to less than {bound}", bound = .0.bound())]
    Total(Holding),
    #[error("{0} has not shown that it holds its exchange key")]
    Possession(Account),
    #[error("its proof parameters are for tests only: a real venue needs 100 bits of soundness")]
    Insecure,
}

impl Genesis {
    /// Reads the file's text. It takes every format but 1, though only [`FORMAT`] makes a [`Venue`].
    pub fn from_json(text: &str) -> Result<Self, GenesisError> {
        // The format is looked for only in a file that fails, as a long one takes time to read.
        serde_json::from_str(text).map_err(|error| match Self::format_of(text) {
            Some(format) if format != FORMAT => GenesisError::Format(format),
            _ => error.into(),
        })
    }

    /// The format of any release's genesis file.
    pub fn format_of(text: &str) -> Option<u32> {
        #[derive(serde::Deserialize)]
        struct Named {
            format: Option<u32>,
            #[serde(rename = "build")]
            _build: serde::de::IgnoredAny,
        }
        serde_json::from_str(text).ok().map(|Named { format, .. }| format.unwrap_or(1))
    }

    /// Its hash, which is its venue's id.
    pub fn id(&self) -> Digest {
        Digest::of("quillmark genesis", self)
    }

    /// The file's text.
    pub fn to_json(&self) -> String {
        serde_json::to_string_pretty(self).expect("every field has a JSON form") + "\n"
    }

    /// The first accounts, traders first.
    pub fn accounts(&self) -> impl Iterator<Item = (Account, &(AccountKeys, qm_market::Balances))> {
        let traders = self.traders.iter().zip(0..).map(|(it, id)| (Account::Trader(TraderId(id)), it));
        traders.chain(self.makers.iter().zip(0..).map(|(it, id)| (Account::Maker(MakerId(id)), it)))
    }

    /// The sum of the opening balances of one holding. A successor's books go on from its predecessor's, so it gives that
    /// one's.
    pub fn total(&self, holding: Holding) -> u64 {
        if let Some(estate) = &self.predecessor {
            return estate.money.totals.iter().find(|total| total.holding == holding).map_or(0, |total| total.opening);
        }
        self.accounts().map(|(_, (_, balances))| balances.get(holding)).fold(0, u64::saturating_add)
    }

    fn endpoints(&self) -> impl Iterator<Item = &Endpoint> {
        self.nodes.iter().map(|node| &node.endpoint).chain(&self.validators).chain(&self.relays)
    }

    fn hours(&self) -> Result<Option<(Arc<Hours>, u32)>, GenesisError> {
        let Some(calendar) = &self.pacing.calendar else { return Ok(None) };
        let gap = Duration::from_millis(calendar.closed_every_ms.into());
        need(
            gap > self.terms.span(2) && gap <= LONGEST_PAUSE,
            "pace.closed_every: over two slots, and at most an hour",
        )?;
        Ok(Some((Arc::new(Hours::new(calendar)?), self.stride(gap))))
    }

    fn check(&self) -> Result<(), GenesisError> {
        if self.format != FORMAT {
            return Err(GenesisError::Format(self.format));
        }
        self.limits.validate()?;
        self.panels.check(&self.limits, self.shape.makers)?;
        self.terms.check()?;
        need(self.pacing.outage_seconds != Some(0), "pace.outage: at least a second")?;
        self.check_vault()?;
        let audits = self.audits.as_ref().ok_or(GenesisError::Field("audits: it must say who audits the venue"))?;
        need(audits.auditors.len() <= Audits::MOST_AUDITORS, "audits.auditors: at most two")?;
        need(
            audits.unaudited_slots / 2 >= self.terms.backlog_slots,
            "terms.unaudited_slots: at least twice backlog_slots, as proofs may be that far behind",
        )?;
        let assets = self.symbols.len();
        let symbols: BTreeSet<_> = self.symbols.iter().filter(|symbol| !symbol.is_empty()).collect();
        need(symbols.len() == assets, "symbols: each asset needs one of its own")?;
        need(assets <= self.limits.assets.into(), "symbols: more than limits.assets has room for")?;
        need(self.lots.len() <= assets, "lots: at most one for each asset")?;
        need(self.cash_decimals <= 8, "cash_decimals: at most 8")?;
        need((4..=255).contains(&self.validators.len()), "validators: there must be from 4 to 255")?;
        need((2..=0xffff).contains(&self.relays.len()), "relays: there must be from 2 to 65,535")?;
        need(self.traders.len() <= self.shape.traders as usize, "traders: more than shape.traders has room for")?;
        need(self.makers.len() <= self.shape.makers as usize, "makers: more than shape.makers has room for")?;
        need(
            self.terms.floor_traders as usize <= self.shape.traders as usize,
            "terms.floor_traders: no slot could reach it",
        )?;
        let unlisted = |(_, (_, held)): (_, &(_, qm_market::Balances))| held.lots[assets..].iter().any(|it| it.0 > 0);
        need(!self.accounts().any(unlisted), "balances: an account holds an asset that is not listed")?;
        need(self.nodes.iter().all(|node| node.exchange.is_usable()), "nodes: an exchange key is not a point")?;
        if let Some(holding) = Holding::all(self.limits.assets).find(|&it| self.total(it) >= it.bound()) {
            return Err(GenesisError::Total(holding));
        }
        if let Some(endpoint) = self.endpoints().find(|endpoint| !endpoint.has_port()) {
            return Err(GenesisError::Address(endpoint.address.clone()));
        }
        let accounts = self.accounts().flat_map(|(_, (keys, _))| [keys.identity.0, keys.exchange.0]);
        let mut keys: Vec<_> = self.endpoints().map(|endpoint| endpoint.key.0).chain(accounts).collect();
        keys.extend(self.nodes.iter().map(|node| node.exchange.0));
        keys.extend(self.trustee.iter().flat_map(|trustee| [trustee.0.0, self.custodian.0, self.price_source.0]));
        keys.extend(audits.auditors.iter().map(|auditor| auditor.0));
        keys.sort_unstable();
        keys.windows(2).find(|two| two[0] == two[1]).map_or(Ok(()), |two| Err(GenesisError::SharedKey(two[0])))
    }
}

impl Endpoint {
    /// Whether its address is of the form `host:port`.
    pub fn has_port(&self) -> bool {
        self.address.rsplit_once(':').is_some_and(|(host, port)| !host.is_empty() && port.parse::<u16>().is_ok())
    }
}

impl Terms {
    fn check(&self) -> Result<(), GenesisError> {
        need(self.slot_ms > 0, "terms.slot_ms: at least 1")?;
        need(self.deadline_slots > 0, "terms.deadline_slots: at least 1")?;
        need(self.tolerance_slots > 0, "terms.tolerance_slots: at least 1")?;
        need(self.reference_life_slots > 0, "terms.reference_life_slots: at least 1")?;
        need(self.floor_notice_slots > 0, "terms.floor_notice_slots: at least 1")?;
        need(self.rekey_notice_slots >= 16, "terms.rekey_notice_slots: at least 16, so that daemons hear of it")?;
        need(self.rotation_slots > 0, "terms.rotation_slots: at least 1")?;
        need(self.backlog_slots > 0, "terms.backlog_slots: at least 1")?;
        need(
            (1..=self.stock_slots).contains(&self.opening_stock_slots),
            "terms.opening_stock_slots: from 1 to stock_slots",
        )?;
        need(self.bond >= 10, "terms.bond: at least 10, so that a tenth of it is something")
    }
}

pub(crate) fn need(holds: bool, otherwise: &'static str) -> Result<(), GenesisError> {
    if holds { Ok(()) } else { Err(GenesisError::Field(otherwise)) }
}

impl Venue {
    /// Checks a genesis file, all but its strength and its accounts' proofs of possession.
    pub fn new(genesis: Genesis) -> Result<Self, GenesisError> {
        genesis.check()?;
        let matching = Matching::new(genesis.shape, genesis.limits.clone(), genesis.ladder.clone())?;
        genesis.check_predecessor(&matching)?;
        let (circuit, first_circuit) = Default::default();
        Ok(Self { id: genesis.id(), hours: genesis.hours()?, genesis, matching, circuit, first_circuit })
    }

    /// Reads a genesis file for a real process, which refuses weak proofs.
    pub fn from_json(text: &str) -> Result<Self, GenesisError> {
        let venue = Self::new(Genesis::from_json(text)?)?;
        venue.check_secure().map(|()| venue)
    }

    /// Refuses proof parameters that are only for tests.
    pub fn check_secure(&self) -> Result<(), GenesisError> {
        if self.genesis.proof.is_secure() { Ok(()) } else { Err(GenesisError::Insecure) }
    }

    /// Checks every first account's proof of possession. That takes seconds at full size, so only those who agree
    /// keys with accounts need do it.
    pub fn check_accounts(&self) -> Result<(), GenesisError> {
        let accounts: Vec<_> = self.genesis.accounts().collect();
        let false_one = accounts.par_iter().find_first(|(_, (keys, _))| keys.verify().is_err());
        false_one.map_or(Ok(()), |&(account, _)| Err(GenesisError::Possession(account)))
    }

    /// Its first auditors, and how far behind they may be.
    pub fn audits(&self) -> &Audits {
        self.genesis.audits.as_ref().expect("a venue's genesis file has been checked")
    }

    /// With so many results awaiting them, its auditors are not keeping up: four backlogs, which is two minutes by the usual
    /// terms, or half of the limit if that is less.
    pub fn unaudited_alarm(&self) -> usize {
        self.genesis.terms.backlog_slots.saturating_mul(4).min(self.audits().unaudited_slots / 2) as usize
    }

    /// How many validators make a certificate. Any two such sets share an honest validator.
    pub fn quorum(&self) -> usize {
        let validators = self.genesis.validators.len();
        validators - (validators - 1) / 3
    }

    /// How many traders there is room for.
    pub fn trader_capacity(&self) -> usize {
        self.genesis.shape.traders as usize
    }

    /// Whose each row of a packet table is.
    pub fn table_layout(&self) -> TableLayout {
        let (shape, maker_rows) = (&self.genesis.shape, self.matching.quote_packet_words() / QUOTE_WORDS + 1);
        TableLayout { traders: shape.traders, makers: shape.makers, maker_rows: maker_rows as u16 }
    }

    /// The words of the state that the first run starts from. They are under no mask.
    pub fn opening_state(&self) -> Vec<Word> {
        self.matching.opening_state(self.genesis.accounts().map(|(account, (_, balances))| (account, balances)))
    }

    /// What all its proofs share, but for those about a first tape.
    pub fn setting(&self) -> Setting<'_> {
        Setting { venue: self.id, params: self.genesis.proof, circuit: self.circuit() }
    }

    /// The setting of the proofs about a tape or sheet, and of the slot that is run on a tape.
    pub fn setting_of(&self, item: JobId) -> Setting<'_> {
        Setting { circuit: self.circuit_of(item), ..self.setting() }
    }

    /// The circuit that a tape or sheet is made for.
    pub fn circuit_of(&self, item: JobId) -> &Arc<Circuit> {
        Task::is_first_tape(item).then(|| self.first_circuit()).flatten().unwrap_or_else(|| self.circuit())
    }

    /// The circuit that starts from the state under a tape's masks.
    pub fn circuit_after(&self, tape: JobId) -> &Arc<Circuit> {
        self.has_inherited(tape).then(|| self.first_circuit()).flatten().unwrap_or_else(|| self.circuit())
    }

    /// The circuit that starts from a predecessor's masked state, if there is one.
    pub fn first_circuit(&self) -> Option<&Arc<Circuit>> {
        let inheritance = self.predecessor()?.inheritance()?;
        Some(self.first_circuit.get_or_init(|| Arc::new(self.matching.first_circuit(&inheritance))))
    }

    /// The same venue with a circuit that is not its own, which is what a node whose program was tampered with has.
    #[must_use]
    pub fn with_circuit(self, circuit: Circuit) -> Self {
        Self { circuit: Arc::new(circuit).into(), ..self }
    }

    /// The circuit that slots run. It is built on first use, as clients and relays never need it.
    pub fn circuit(&self) -> &Arc<Circuit> {
        self.circuit.get_or_init(|| Arc::new(self.matching.circuit()))
    }
}
