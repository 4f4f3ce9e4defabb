# Slots that were refused after an estate vouched for a successor's results

**Who found it, and how it showed.** Outside testing of [KN4's fix](KN4-a-false-proof-found-late.md). The old validators and the custodian's auditor ran on after the estate was written, with no node, so later slots were refused. The successor uses those numbers again. The auditor's report had them as covered, so it vouched for their results unverified. On real processes, `withdraw` said to pay money that a false proof had minted.

**Cause.** `Report::succeed` refused a later result, and kept later refusals.

**Fix.** It forgets every slot from the successor's first.

**Test.** `slots_that_were_refused_after_an_estate_do_not_vouch_for_a_successors_results_with_their_numbers` fails without it. The script that showed it then printed PASS, in one run, which a time limit ended with exit 124 just after that.

**Cost.** None.
