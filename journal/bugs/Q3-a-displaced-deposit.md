# Q3: a deposit that was cut short vanished from the lists once another instruction took its number

**How it showed.** Outside testing of the operator's tools signed a deposit as the validators went down, and got `NO ANSWER`. When they were back, a deposit for another trader took its number.
From then on neither `transfers` nor the last resort named the first, whose money the custodian held.

**Cause.** Of the transfers that were signed and not taken, the books gave only those whose number the ledger had not reached.

**Fix.** They also give those whose number went to another instruction. Both lists show them as `NEVER TAKEN`, and the command that takes such a number warns of it.
Books that lack verdicts say nothing of a number that they cannot look up, and both commands fail on such books.

**What the first fix broke.** It said `NEVER TAKEN` too if the number had gone to an equal deposit from other books. Outside testing of the fix put back a backup from before a repeat, which has a new reference:
a credited deposit was then listed so, and by the runbook was to be given back. The books cannot tell a repeat from a rival, so that case now says `TAKEN ONCE`, and to find out whether the two were for the same money.

**Tests.** `a_deposit_that_was_cut_short_stays_listed_when_another_instruction_takes_its_number` and `old_books_do_not_say_of_a_deposit_that_was_repeated_and_credited_that_it_was_never_taken`.

**Cost.** The line stays for good. The books cannot tell whether a later, equal deposit was for the same money, so the custodian has to.
