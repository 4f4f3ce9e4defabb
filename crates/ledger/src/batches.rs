//! Several of the custodian's instructions in one transaction. Validators pool only the instruction that has the next
//! number, so one by one they would take a block each.

use qm_primitives::{Signature, Signed};
use qm_protocol::{Command, Instruction, MOST_IN_A_BATCH};

use crate::rejection::{Checked, valid_if};
use crate::{Ledger, Rejection};

impl Ledger {
    /// All of them are taken, each by the usual rules, or none is.
    pub(crate) fn check_batch(&self, batch: &[(Signed<Instruction>, Vec<Signature>)]) -> Checked {
        valid_if((1..=MOST_IN_A_BATCH).contains(&batch.len()), "a batch has too few instructions, or too many")?;
        let first = batch[0].0.body.sequence;
        let is_in_order = batch.iter().zip(0..).all(|((it, _), nth)| it.body.sequence.checked_sub(first) == Some(nth));
        valid_if(is_in_order, "a batch's instructions must have numbers in a row")?;
        // Whatever watches blocks for measures and epochs need not look inside batches.
        let is_routine = |command: &Command| {
            matches!(command, Command::Admit(..) | Command::FixPayout(_) | Command::Deposit(_) | Command::Withdraw(_))
        };
        valid_if(
            batch.iter().all(|(it, _)| is_routine(&it.body.command)),
            "a batch has only admissions and transfers",
        )?;
        // So a stranger's costs no more than one instruction does.
        self.check_instruction(&batch[0].0, &batch[0].1)?;
        let mut rehearsal = self.clone();
        batch.iter().try_for_each(|(instruction, consents)| rehearsal.rehearse(instruction, consents))
    }

    /// Takes an instruction outside any block. It is for a copy that is then dropped.
    pub fn rehearse(&mut self, instruction: &Signed<Instruction>, consents: &[Signature]) -> Result<(), Rejection> {
        self.check_instruction(instruction, consents).map(|()| self.record_instruction(&instruction.body))
    }

    pub(crate) fn check_instruction(&self, instruction: &Signed<Instruction>, consents: &[Signature]) -> Checked {
        valid_if(self.halt().is_none(), "the venue is halted")?;
        self.state.registry.check_instruction(&self.venue, self.state.time, self.time(), instruction, consents)
    }

    pub(crate) fn record_instruction(&mut self, instruction: &Instruction) {
        self.state.registry.record_instruction(&self.venue, self.state.time, instruction, &mut self.effects);
    }
}
