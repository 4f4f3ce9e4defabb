//! A process of simulated traders, or of makers, or the price source. It plays its script through ordinary clients, and
//! writes down what they report.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use qm_client::{Command, Feed, Note, Report};
use qm_market::{Account, MakerId, Slot, TraderId};
use qm_net::{Meter, Notes, Shell};
use qm_primitives::Time;
use qm_protocol::{Schedule, Verdict};
use tokio::sync::mpsc;
use tracing::{info, warn};

use super::diary::Diary;
use super::prepare::Script;
use super::{Member, Part, Plan, Role};
use crate::client::{new_client, next_report};
use crate::folder::Folder;

/// One client's report, and when it came.
type Heard = (usize, Time, Result<Report>);

struct Crowd {
    script: Script,
    /// If this is the price source.
    price_source: Option<Feed>,
    /// One for all the accounts, or one for each.
    clients: Vec<Notes<Note>>,
    schedule: Option<Schedule>,
    next_cue: Slot,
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

    let diary = plan.slots.map(|slots| Diary::open(part, member, slots, wallets.len())).transpose()?;
    let first = diary.as_ref().map_or(Slot(0), Diary::next);
    let (reporter, mut reports) = mpsc::channel::<Heard>(1024);
    let (mut clients, via) = (Vec::new(), folder.config()?.via);
    let start = if wallets.len() > 1 { Shell::start_among_many } else { Shell::start };
    for (number, wallet) in wallets.into_iter().enumerate() {
        let (client, settings) = new_client(&venue, wallet, member.index + number, first, meter, via.clone())?;
        let mut client = start(client, settings)?;
        let reporter = reporter.clone();
        clients.push(client.notes());
        tokio::spawn(async move {
            loop {
                let report = next_report(&mut client).await;
                if matches!(report, Ok(Report::Sent(_) | Report::Placed(..))) {
                    continue;
                }
                if reporter.send((number, Time::now(), report)).await.is_err() {
                    return;
                }
            }
        });
    }
    let mut crowd = Crowd { script, price_source, clients, schedule: None, next_cue: first, diary };
    while !crowd.diary.as_ref().is_some_and(Diary::is_complete) {
        let due = crowd.cue_time();
        tokio::select! {
            Some((client, at, report)) = reports.recv() => crowd.hear(client, at, report?)?,
            () = tokio::time::sleep(due.map_or(Duration::MAX, |due| due.since(Time::now()))) => crowd.play_cue().await?,
        }
    }
    Ok(())
}

impl Crowd {
    /// A slot's cue is played a slot and a quarter before its close. Rules and references name their slot, so they wait
    /// for it on the ledger.
    fn cue_time(&self) -> Option<Time> {
        let schedule = self.schedule.filter(|_| self.diary.as_ref().is_none_or(|it| self.next_cue.0 < it.slots))?;
        Some(schedule.quiet_time(self.next_cue) - schedule.slot_length())
    }

    async fn play_cue(&mut self) -> Result<()> {
        let slot = self.next_cue;
        self.next_cue = slot.next();
        let cue = &self.script.cues[slot.0 as usize % self.script.cues.len()];
        for (&trader, &order) in &cue.orders {
            let client = &self.clients[(trader.0 - self.script.first_account) as usize % self.clients.len()];
            client.send(Note::Command(Command::Order { trader, order, slot: Some(slot) })).await?;
        }
        for (&maker, rules) in &cue.rules {
            self.clients[0]
                .send(Note::Command(Command::Rules { maker, rules: rules.clone(), from: Some(slot) }))
                .await?;
        }
        if let Some(feed) = self.price_source.as_ref().filter(|_| !cue.references.is_empty()) {
            self.clients[0]
                .send(Note::Command(feed.references(slot, cue.references.clone().into_iter().collect())))
                .await?;
        }
        Ok(())
    }

    fn hear(&mut self, client: usize, at: Time, report: Report) -> Result<()> {
        match report {
            Report::Ready(committee) => self.schedule = Some(committee.schedule),
            Report::Settled(settled) => {
                let wait = at.since(self.schedule.map_or(at, |schedule| schedule.close(settled.slot)));
                if client == 0 {
                    let refused = matches!(settled.verdict, Verdict::Refused(_));
                    info!(slot = %settled.slot, wait_ms = wait.as_millis(), refused, "settled");
                }
                if let Some(diary) = self.diary.as_mut().filter(|diary| settled.slot.0 < diary.slots) {
                    let cue = &self.script.cues[settled.slot.0 as usize];
                    diary.write(client, &settled, cue, wait).context("cannot write the record")?;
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
