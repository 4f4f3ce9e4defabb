//! A process of simulated traders, or of makers, or the price source. It plays its script through ordinary clients, and
//! writes down what they report.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use qm_client::{Command, Feed, Label, Note, Report, Timetable};
use qm_home::folder::Folder;
use qm_market::{Account, MakerId, Quote, Slot, TraderId};
use qm_net::{Meter, Notes, Shell};
use qm_primitives::Time;
use qm_protocol::{ANNOUNCED_AHEAD, Schedule, Verdict};
use tokio::sync::mpsc;
use tracing::{info, warn};

use super::diary::Diary;
use super::prepare::Script;
use super::workload::Rule;
use super::{Member, Part, Plan, Role};
use crate::client::{new_client, next_report};

/// References are posted this many slots before the orders that they are for, so as to be in time for their announcement.
const POSTED_AHEAD: u64 = ANNOUNCED_AHEAD + 1;

/// Many clients' reports are read this often, so that each need not wake the reader.
const NAP: Duration = Duration::from_millis(1);

/// One client's report, and when it was made.
type Heard = (usize, Time, Result<Report>);

struct Crowd {
    script: Script,
    /// If this is the price source.
    price_source: Option<Feed>,
    /// One for all the accounts, or one for each.
    clients: Vec<Notes<Note>>,
    schedule: Option<Schedule>,
    /// The first client's, once it has learnt one.
    lead: Option<Duration>,
    next_cue: Slot,
    /// The first slot whose references have not been posted, or whose rules have not been read.
    next_prices: Slot,
    /// By maker and asset, the rules that stand.
    rules: BTreeMap<MakerId, Vec<Rule>>,
    assets: usize,
    diary: Option<Diary>,
}

/// Returns once every slot of a recorded run is settled and proved.
pub async fn play(folder: &Folder, member: Member, plan: &Plan, part: &Part, meter: &Meter) -> Result<()> {
    let (venue, script, mut secrets) = (folder.venue()?, Script::read(folder)?, folder.all_secrets()?);
    let price_source = secrets.pop_if(|_| member.role == Role::Prices).map(|it| Feed::new(&venue, it.identity));
    let account = |number: u32| match member.role {
        Role::Makers => Account::Maker(MakerId(number as u16)),
        _ => Account::Trader(TraderId(number)),
    };
    let accounts = (script.first_account..).map(account).zip(secrets);
    let wallets: Vec<Vec<_>> = match member.role {
        Role::Traders if plan.own_connections => accounts.map(|account| vec![account]).collect(),
        _ => vec![accounts.collect()],
    };

    let diary =
        plan.slots.map(|slots| Diary::open(part, member, slots, wallets.len(), &venue.genesis.ladder)).transpose()?;
    let resume = diary.as_ref().map(Diary::next);
    let first = resume.unwrap_or_default();
    let (reporter, mut reports) = mpsc::channel::<Heard>(1024);
    let (mut clients, via) = (Vec::new(), folder.config()?.via);
    let start = if wallets.len() > 1 { Shell::start_among_many } else { Shell::start };
    for (number, wallet) in wallets.into_iter().enumerate() {
        let (client, settings) = new_client(&venue, wallet, resume, meter, via.clone())?;
        let mut client = start(client, settings)?;
        let reporter = reporter.clone();
        clients.push(client.notes());
        client.runtime().spawn(async move {
            loop {
                let report = next_report(&mut client).await;
                if matches!(
                    (&report, number),
                    (Ok(Report::Sent(_) | Report::Lead(_) | Report::References(_)), 1..) | (Ok(Report::Placed(..)), _)
                ) {
                    continue;
                }
                if reporter.send((number, Time::now(), report)).await.is_err() {
                    return;
                }
            }
        });
    }
    let next_prices = if price_source.is_some() { first } else { Slot(0) };
    let (rules, assets) = (BTreeMap::new(), venue.genesis.limits.assets.into());
    let mut crowd = Crowd {
        script,
        price_source,
        clients,
        schedule: None,
        lead: None,
        next_cue: first,
        next_prices,
        rules,
        assets,
        diary,
    };
    // The first slots' references are announced as the venue opens.
    crowd.post_references(Slot(first.0 + POSTED_AHEAD - 1)).await?;
    while !crowd.diary.as_ref().is_some_and(Diary::is_complete) {
        if crowd.clients.len() > 1 && reports.is_empty() {
            tokio::time::sleep(NAP).await;
        }
        let due = crowd.cue_time();
        tokio::select! {
            Some((client, at, report)) = reports.recv() => crowd.hear(client, at, report?).await?,
            () = tokio::time::sleep(due.map_or(Duration::MAX, |due| due.since(Time::now()))) => crowd.play_cue().await?,
        }
    }
    Ok(())
}

impl Crowd {
    /// A slot's cue is played a slot and a quarter before its close.
    fn cue_time(&self) -> Option<Time> {
        let schedule = self.schedule.filter(|_| self.diary.as_ref().is_none_or(|it| self.next_cue.0 < it.slots))?;
        Some(schedule.quiet_time(self.next_cue) - schedule.slot_length())
    }

    /// A run that is not recorded joins in at the present, however long its venue was stopped.
    fn begin(&mut self, schedule: Schedule) {
        if self.schedule.replace(schedule).is_none() && self.diary.is_none() {
            self.next_cue = schedule.open_slot(Time::now());
            // One turn of the script sets every rule that it ever does.
            let back = if self.price_source.is_some() { 0 } else { self.script.cues.len() as u64 };
            self.next_prices = self.next_prices.max(Slot(self.next_cue.0.saturating_sub(back)));
        }
    }

    async fn play_cue(&mut self) -> Result<()> {
        let slot = self.next_cue;
        self.next_cue = slot.next();
        let cue = &self.script.cues[slot.0 as usize % self.script.cues.len()];
        for (&trader, &order) in &cue.orders {
            let client = &self.clients[(trader.0 - self.script.first_account) as usize % self.clients.len()];
            client
                .send(Note::Command(Command::Order { trader, order, label: Label::default(), slot: Some(slot) }))
                .await?;
        }
        self.post_references(Slot(slot.0 + POSTED_AHEAD)).await
    }

    /// If this is the price source, posts the references up to a slot's. They wait for their slot on the ledger.
    async fn post_references(&mut self, last: Slot) -> Result<()> {
        let Some(feed) = &self.price_source else { return Ok(()) };
        while self.next_prices <= last {
            let (slot, cues) = (self.next_prices, &self.script.cues);
            self.next_prices = slot.next();
            let prices = Vec::from_iter(cues[slot.0 as usize % cues.len()].references.clone());
            if !prices.is_empty() {
                self.clients[0].send(Note::Command(feed.references(slot, prices))).await?;
            }
        }
        Ok(())
    }

    /// Gives every maker's quotes for a slot that has been announced, whatever its references are.
    async fn quote(&mut self, slot: Slot) -> Result<()> {
        while self.next_prices <= slot {
            let cue = &self.script.cues[self.next_prices.0 as usize % self.script.cues.len()];
            self.next_prices = self.next_prices.next();
            for (&maker, replaced) in &cue.rules {
                let standing = self.rules.entry(maker).or_insert_with(|| vec![[Quote::default(); _]; self.assets]);
                replaced.iter().for_each(|(asset, &rule)| standing[asset.index()] = rule);
            }
        }
        for (&maker, rules) in &self.rules {
            let quotes = rules.as_flattened().to_vec();
            self.clients[0].send(Note::Command(Command::Quotes { maker, slot, quotes })).await?;
        }
        Ok(())
    }

    async fn hear(&mut self, client: usize, at: Time, report: Report) -> Result<()> {
        match report {
            Report::Ready(committee) => self.begin(committee.schedule),
            Report::Lead(lead) => self.lead = Some(lead),
            Report::Sent(slot) => {
                if let (Some(diary), Some(schedule)) = (&mut self.diary, self.schedule) {
                    diary.note_lead(slot.next(), Timetable::new(schedule, self.lead).lead)?;
                }
            }
            Report::References(announced) => self.quote(announced.slot).await?,
            Report::Settled(settled) => {
                let wait = at.since(self.schedule.map_or(at, |schedule| schedule.close(settled.slot)));
                if client == 0 {
                    let refused = matches!(settled.verdict, Verdict::Refused(_));
                    info!(slot = %settled.slot, wait_ms = wait.as_millis(), refused, "settled");
                }
                if let Some(diary) = &mut self.diary {
                    let written = if settled.slot.0 < diary.slots {
                        diary.write(client, &settled, &self.script.cues[settled.slot.0 as usize], wait)
                    } else {
                        diary.write_late(client, &settled)
                    };
                    written.context("cannot write the record")?;
                }
            }
            Report::Proved(slot) => self.diary.iter_mut().for_each(|diary| diary.proved(client, slot)),
            Report::Mismatch(slot, accounts) => bail!("slot {slot}'s proof has wrong fingerprints for {accounts:?}"),
            Report::Missing(slots) => bail!("the relays no longer have slots {} to {}", slots.start, slots.end),
            Report::Refused(slots) if self.diary.is_some() => {
                bail!("the ledger was down for too long to record slots {} to {}", slots.start, slots.end)
            }
            Report::Unchecked(slot) => warn!(%slot, "no fingerprints came"),
            Report::Declined(account, why) => warn!(%account, %why, "the client declined a cue"),
            Report::Rejected(transaction, why) => warn!(?transaction, why, "a transaction was rejected"),
            Report::Trouble(trouble) => warn!(%trouble),
            _ => {}
        }
        Ok(())
    }
}
