//! Looking for a later halt, which makes earlier results void. An audit of a range goes on through the headers after it,
//! up to the moment of asking, before it concludes.

use std::io;

use qm_ledger::Ledger;
use qm_market::Slot;
use qm_primitives::Time;
use qm_protocol::{Bulletin, Verdict};

use super::{Auditor, Reading, Step};
use crate::{Next, Source};

/// How far it has looked for a halt, after the last block that it had to execute.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Ahead {
    NotBegun,
    At { height: u64, time: Time },
    Ended,
}

impl Auditor {
    pub(super) fn wants_later_headers(&self) -> bool {
        let time = match self.ahead {
            Ahead::NotBegun => self.ledger.steady_time(),
            Ahead::At { time, .. } => time,
            Ahead::Ended => return false,
        };
        self.reading == Reading::On && self.scope.as_of.is_some_and(|as_of| time < as_of)
    }

    /// Goes to the source's last checkpoint, and then reads one header at a time. It takes the validators' word.
    pub(super) fn look_for_halt(&mut self, source: &mut dyn Source) -> io::Result<Step> {
        let (venue, height) = (self.ledger.venue().clone(), self.height());
        let mut latest = None;
        if self.ahead == Ahead::NotBegun {
            self.ahead = Ahead::At { height, time: self.ledger.steady_time() };
            latest = source.checkpoint_before(Slot(u64::MAX))?.filter(|it| it.certificate.header.height > height);
        }
        let (reached, time, halt) =
            match latest.map_or_else(|| source.next(height + 1), |it| Ok(Next::Checkpoint(it)))? {
                Next::Block(block) => {
                    let header = &block.certificate.header;
                    if !self.endorsed.contains(&block) {
                        block.certificate.verify(&venue).map_err(io::Error::other)?;
                    }
                    if header.height != height + 1 {
                        return Err(io::Error::other(format!(
                            "the next block is missing, and block {} comes",
                            header.height
                        )));
                    }
                    for bulletin in &header.bulletins {
                        if let Bulletin::Verdict(slot, Verdict::Result { .. }) = *bulletin {
                            self.note_result(Some(slot));
                        }
                    }
                    let halted = |it: &Bulletin| if let Bulletin::Halted(halt) = *it { Some(halt) } else { None };
                    (header.height, header.steady_time(), header.bulletins.iter().rev().find_map(halted))
                }
                Next::Checkpoint(checkpoint) => {
                    let ledger = Ledger::restore(venue, &checkpoint).map_err(io::Error::other)?;
                    if ledger.height() <= height {
                        return Err(io::Error::other("the checkpoint in place of the next block is an earlier one"));
                    }
                    self.note_result(ledger.hidden_state().slot);
                    (ledger.height(), ledger.steady_time(), ledger.halt())
                }
                Next::Wait => return Ok(Step::Waiting),
                Next::End | Next::Cut => {
                    self.ahead = Ahead::Ended;
                    return Ok(Step::Worked);
                }
            };
        self.ahead = Ahead::At { height: reached, time };
        if let Some(halt) = halt.filter(|&halt| Some(halt) != self.halt) {
            self.take_halt(halt);
        }
        Ok(Step::Worked)
    }
}
