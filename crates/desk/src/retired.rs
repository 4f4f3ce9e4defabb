//! Ids that have ended and that no result has served. Other records must not take them as new.
//!
//! Such an id is **owed** until a result holds cover that carries its label. Cover carries one at a time, and never takes an
//! order's slot. Meanwhile the [word](qm_account::line) says that ids are owed, so records that lack them doubt all earlier ids.
//! The folder has a copy of them, so a backup of `data/` alone has no such doubt.

use qm_account::label;
use qm_account::line::{Line, OWED};
use qm_client::{Command, Label};
use qm_market::TraderId;
use qm_store::{Shelf, StoreError};
use serde::{Deserialize, Serialize};

/// Those that other records have retired. With no name, and by their labels with the mark 0.
const RETIRED: Shelf<Retirement> = Shelf::new("retired ids");

/// How an id ended.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Retirement {
    /// No order was taken for it.
    Rejected,
    /// Its order ended, and no try of it was served.
    Cancelled,
}

/// Has records that are a backup owe what the later ones did, and gives those labels.
pub fn take_over(line: &mut Line) -> Vec<Label> {
    let later = line.hold.owed().filter(|copy| line.mark.said.take_over(&copy.said));
    let labels = later.map(|copy| copy.labels).unwrap_or_default();
    for &label in &labels {
        keep(line, label);
        owe(line, label);
    }
    labels
}

/// Gives the number that the word must [confirm](Line::has_confirmed_ids).
pub fn retire(line: &mut Line, id: &str, how: Retirement) -> u64 {
    owe(line, label::of(id).with_mark(how as u16))
}

fn owe(line: &mut Line, label: Label) -> u64 {
    let owed = &mut line.mark.said.owed;
    line.changes.push(OWED.put("", owed.end, &label));
    owed.end += 1;
    owed.end
}

/// Keeps the label of an id that other records have retired.
fn keep(line: &mut Line, label: Label) {
    let how = if label.mark() == Retirement::Cancelled as u16 { Retirement::Cancelled } else { Retirement::Rejected };
    line.changes.push(RETIRED.put("", label.with_mark(0).bits(), &how));
}

/// How other records have ended this id, if a result shows that.
pub fn find(line: &Line, id: &str) -> Result<Option<Retirement>, StoreError> {
    RETIRED.get(&line.store, "", label::of(id).bits())
}

/// Has the client carry the owed ids.
#[derive(Default)]
pub struct Carrier {
    /// The oldest, once the client has it.
    given: Option<Label>,
}

impl Carrier {
    /// Takes in a label that cover has retired.
    pub fn note(&mut self, line: &mut Line, label: Label) {
        if self.given.take_if(|given| *given == label).is_some() {
            let owed = &mut line.mark.said.owed;
            owed.start += 1;
            line.changes.push(OWED.clear("", 0..owed.start));
        } else {
            keep(line, label);
        }
    }

    /// Gives the client the oldest, unless it has one.
    pub fn tick(&mut self, line: &mut Line, trader: TraderId) -> Result<(), StoreError> {
        let first = line.mark.said.owed.start;
        if self.given.is_none() && line.stored().said.owed.contains(&first) && line.hold.why().is_none() {
            self.given = OWED.get(&line.store, "", first)?;
            line.prompt_commands.extend(self.given.map(|label| Command::Retire(trader, label)));
        }
        Ok(())
    }
}
