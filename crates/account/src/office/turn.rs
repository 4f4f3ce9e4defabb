//! What a daemon does once it has taken in calls and reports. It has no clock, thread or socket, so the office, the tests on virtual
//! time and a succession all run it.
//!
//! In each **round** the keeper acts, the client is commanded, the records are written, and only then are the subscribers told. In
//! the second round the keeper acts on what the first has put on disk, so that is when a new order goes.

use qm_api::Event;
use qm_client::Command;
use qm_primitives::Time;
use qm_store::StoreError;

use crate::Keeper;
use crate::line::Line;

const ROUNDS: usize = 2;

/// What the driver is to do before it asks for the next step.
pub enum Step {
    /// Give the brakes the keeper's [tries](Keeper::tries), and then the client these. The next step writes.
    Command(Vec<Command>),
    /// Tell these, and answer the calls so far.
    Tell(Vec<Event>),
}

/// See the module.
#[derive(Default)]
pub struct Turn {
    steps: usize,
}

impl Turn {
    /// Nothing, once it is over. After a failure the driver must [give up](Self::give_up).
    pub fn step(&mut self, keeper: &mut impl Keeper, line: &mut Line, now: Time) -> Result<Option<Step>, StoreError> {
        self.steps += 1;
        Ok(if self.steps > 2 * ROUNDS {
            None
        } else if self.steps % 2 == 1 {
            keeper.tick(line, now)?;
            Some(Step::Command(std::mem::take(&mut line.prompt_commands)))
        } else {
            Some(Step::Tell(line.commit()?))
        })
    }

    /// The client's last commands, from a daemon whose records have failed.
    pub fn give_up(keeper: &mut impl Keeper, line: &mut Line) -> Vec<Command> {
        keeper.give_up(line);
        std::mem::take(&mut line.prompt_commands)
    }
}
