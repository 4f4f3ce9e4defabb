# Q9: `transfers` said "verified" of a withdrawal in slots that had only been accepted

**How it showed.** Outside testing of the operator's fixes accepted a gap in the auditor's report, which had a withdrawal in it. `custodian transfers` then called that "verified", with no word of the acceptance.

**Cause.** A report vouches for accepted slots too. `withdraw` names the acceptances that a payment rests on, and the list did not.

**Fix.** The list ends with a line for each acceptance that one of its verified withdrawals rests on. It costs nothing.

**Test.** The end of `nobody_is_paid_after_a_result_that_is_never_proved_until_a_person_accepts_the_gap`.
