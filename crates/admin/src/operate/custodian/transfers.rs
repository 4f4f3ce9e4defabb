//! `deposit` and `withdraw`, as far as the verdict.

use anyhow::{Context, Result, bail, ensure};
use qm_custody::{Books, Clash, Fate, Reference, Told, is_for_vault, is_unnamed};
use qm_ledger::{Instructed, Ledger};
use qm_market::{Direction, Slot, Transfer};
use qm_protocol::{Command, Deposit, Instruction, NamingKey, PaymentTerms};

use super::Session;
use crate::operate::books;
use crate::operate::consent::{Consent, describe_transfer, gather};
use crate::operate::wording::{self, SAFE_TO_REPEAT};
use qm_home::output::{remark, tell};

impl Session {
    /// `is_new` is a person's word that the reference is not among old transfers that the books lack, or cannot read.
    pub(super) async fn deposit(&mut self, transfer: Transfer, reference: &Reference, is_new: bool) -> Result<()> {
        let (key, Transfer { account, holding, amount, .. }) = (NamingKey::of(&self.secrets), transfer);
        let name = reference.name(key);
        let command = Command::Deposit(Deposit { account, holding, amount, name });
        let find = |books: &mut Books, ledger: &Ledger| {
            let found = match books.deposits(ledger, key).find(books, transfer, reference) {
                Err(clash) if is_new && clash.may_be_a_repeat() => None,
                found => found.map_err(|clash| wording::clash(ledger, clash, transfer))?,
            };
            if found.is_none() {
                books.note_reference(name, reference);
            }
            Ok(found)
        };
        let (taken, is_repeat) = self.give_once(command, &[], find).await?;
        match self.await_verdict(taken).await? {
            Some(slot) if is_repeat => {
                tell!(
                    "Instruction {} has that reference, and is one deposit: it was credited in slot {slot}.",
                    taken.sequence
                );
                self.say_if_stalled();
            }
            Some(slot) => tell!("Credited in slot {slot}."),
            None => {}
        }
        Ok(())
    }

    pub(super) async fn withdraw(&mut self, transfer: Transfer, consent: Consent) -> Result<()> {
        let Some(terms) = consent.terms(transfer) else {
            return self.withdraw_as_before(transfer, consent.number).await;
        };
        let (command, consents) = (Command::Withdraw(terms.withdrawal), [consent]);
        let find = |books: &mut Books, ledger: &Ledger| {
            books.find_withdrawal(ledger, &terms).or_else(|clash| {
                // Most often the amount is mistyped.
                if clash == Clash::Number {
                    gather(ledger, &Instruction::new(ledger.next_instruction(), command.clone()), &consents)?;
                }
                Err(wording::clash(ledger, clash, transfer))
            })
        };
        let (taken, _) = self.give_once(command.clone(), &consents, find).await?;
        self.see_through(taken, &terms).await
    }

    /// A consent from before vouchers names its instruction, and serves only to repeat that.
    async fn withdraw_as_before(&mut self, transfer: Transfer, number: u64) -> Result<()> {
        self.turn = None;
        ensure!(
            is_unnamed(&self.reader.ledger, number),
            "nothing was sent: that is no consent to a withdrawal at this venue. Its owner must give a new one"
        );
        let taken = self.withdrawal(number).context("nothing was sent")?;
        let in_words = describe_transfer(&self.reader.ledger, &taken);
        ensure!(taken.transfer == transfer, "nothing was sent: that number has other terms. The ledger has {in_words}");
        self.voucher(number).await
    }

    pub(super) async fn voucher(&mut self, number: u64) -> Result<()> {
        let taken = self.withdrawal(number)?;
        let terms = self.books.terms(&self.reader.ledger, &taken);
        let terms = terms.context(
            "it was not given from these books, so they lack its payee. Repeat `withdraw`, with its consent",
        )?;
        self.see_through(taken, &terms).await
    }

    fn withdrawal(&self, number: u64) -> Result<Instructed> {
        let taken = self.books.fate(&self.reader.ledger, number).map(|(taken, _)| taken);
        if taken.is_none() {
            let unknown = || format!("instruction {number} may be a withdrawal");
            books::check_whole(&self.books, &self.reader.ledger).with_context(unknown)?;
        }
        let taken = taken.filter(|taken| taken.transfer.direction == Direction::Withdrawal);
        taken.with_context(|| format!("the ledger has no withdrawal as instruction {number}"))
    }

    async fn see_through(&mut self, withdrawal: Instructed, terms: &PaymentTerms) -> Result<()> {
        match self.await_verdict(withdrawal).await? {
            Some(slot) if is_for_vault(&self.reader.ledger, withdrawal.sequence) => {
                tell!("Covered, and debited in slot {slot}. {}.", wording::by_vault(Some(terms.id())));
                Ok(())
            }
            Some(slot) => self.print_voucher(withdrawal.sequence, slot, terms).await,
            None => Ok(()),
        }
    }

    /// Sees a transfer onto the ledger, unless `find` has it there. It also says whether that was so.
    async fn give_once(
        &mut self,
        command: Command,
        consents: &[Consent],
        find: impl Fn(&mut Books, &Ledger) -> Result<Option<Instructed>>,
    ) -> Result<(Instructed, bool)> {
        loop {
            if let Some(taken) = find(&mut self.books, &self.reader.ledger)? {
                self.write_books_if_possible();
                self.turn = None;
                self.say(&format!(
                    "The ledger has it already, as instruction {}, so it is not sent again.",
                    taken.sequence
                ));
                return Ok((taken, true));
            }
            let instruction = Instruction::new(self.reader.ledger.next_instruction(), command.clone());
            match self.instruct(None, command.clone(), consents).await {
                Ok(()) => return Ok((instruction.instructed().expect("it is a transfer"), false)),
                Err(_) if self.reader.ledger.next_instruction() > instruction.sequence => {
                    remark!("Another command's instruction took that number.");
                }
                Err(error) => return Err(error),
            }
        }
    }

    /// The slot in which the balance moved. With `--no-wait`, there may be none yet.
    async fn await_verdict(&mut self, Instructed { sequence, transfer, .. }: Instructed) -> Result<Option<Slot>> {
        let (books, waits) = (&self.books, self.waits);
        let known = |ledger: &Ledger| match books.fate(ledger, sequence).map(|(_, fate)| fate) {
            Some(fate) if !waits || !matches!(fate, Fate::Waiting | Fate::Unreleased(_)) => Ok(fate),
            _ => Err(String::from(match ledger.next_tapes().first() {
                Some(tape) if !tape.roster.covers(transfer.account) => "waiting for stock that covers the new account",
                _ => "waiting for a slot with a result",
            })),
        };
        let fate = self.reader.until(known).await;
        let fate = fate.with_context(|| format!("NO VERDICT YET on instruction {sequence}. {SAFE_TO_REPEAT}"))?;
        self.books.note_verdicts(&self.reader.ledger);
        self.write_books_if_possible();

        let item = self.item(sequence).filter(|item| item.told != Told::Nobody);
        match (fate, item) {
            (Fate::Done(slot), _) => Ok(Some(slot)),
            (Fate::Waiting | Fate::Unreleased(_), _) => {
                self.say("It has no verdict yet. `transfers` will show one.");
                Ok(None)
            }
            (Fate::NotCovered(slot), Some(item)) => {
                bail!("NOT COVERED in slot {slot}: {}. Pay nothing more", wording::paid_and_not_debited(&item))
            }
            (Fate::NotCovered(slot), None) => {
                bail!("NOT COVERED: in slot {slot} the balance was too small, and nothing moved. Pay nothing")
            }
            (Fate::Void, Some(item)) => bail!("NOT APPLIED: {}. Pay nothing more", wording::paid_and_void(&item)),
            (Fate::Void, None) => {
                bail!("NOT APPLIED: the venue has halted, and its final balances lack this. Pay nothing")
            }
        }
    }
}
