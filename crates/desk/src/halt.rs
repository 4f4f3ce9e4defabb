//! The desk's own halt. It cancels every order and takes no more, while cover goes on.
//!
//! It is a file beside the records and not in them, so it outlasts their loss, or a backup of them that is put back.

use std::io::ErrorKind;

use chrono::DateTime;
use qm_account::line::Line;
use qm_api::{Code, Problem, Selection};
use qm_primitives::Time;

use crate::Blotter;

const FILE: &str = "halted";

impl Blotter {
    pub(super) fn read_halt(&self, line: &mut Line) -> Result<(), Problem> {
        match qm_api::read_if_present(&self.home.join(FILE)) {
            Ok(Some(text)) if text.trim().is_empty() => line.set_desk_halt(Some("trading is halted".into())),
            Ok(Some(text)) => line.set_desk_halt(Some(text.trim().into())),
            Ok(None) => {}
            Err(error) => return Err(Code::Malformed.because(format!("cannot read the file `{FILE}`: {error}"))),
        }
        Ok(())
    }

    /// Gives the ids of the orders that were working. The disk is left to [`Self::keep_halt`], so that it holds up no cancel.
    pub fn halt(&mut self, line: &mut Line, now: Time, user: &str) -> Result<Vec<String>, Problem> {
        if line.desk_halt().is_none() {
            let time = DateTime::from_timestamp_micros(now.0 as i64).unwrap_or_default().format("%F %T UTC");
            line.set_desk_halt(Some(format!("trading was halted by {user} at {time}")));
        }
        self.cancel_all(line, &Selection::default(), user)
    }

    /// Puts the halt in the folder, where it outlasts a backup of the records.
    pub fn keep_halt(&self, line: &Line) -> Result<(), Problem> {
        let Some(halt) = line.desk_halt() else { return Ok(()) };
        let written = qm_net::write_privately(&self.home.join(FILE), &[halt.as_bytes(), b"\n"]);
        written
            .and_then(|()| line.hold.follow_files())
            .map_err(|error| Code::NotSaved.because(format!("trading is halted, but a restart may end that: {error}")))
    }

    /// Takes orders again.
    pub fn unhalt(&self, line: &mut Line) -> Result<(), Problem> {
        match std::fs::remove_file(self.home.join(FILE)) {
            Err(error) if error.kind() != ErrorKind::NotFound => {
                Err(Code::NotSaved
                    .because(format!("trading is still halted: cannot remove the file `{FILE}`: {error}")))
            }
            _ => {
                line.set_desk_halt(None);
                line.hold
                    .follow_files()
                    .map_err(|error| Code::NotSaved.because(format!("the halt has ended, but {error}")))
            }
        }
    }
}
