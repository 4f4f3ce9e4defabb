# Upgrade 1 and 2: a successor dropped the floor, a notice and fines

**Found by** outside testing of upgrades, at f41fdff8. Reading the code found the same for a trustee, and for a relay that a decree had moved.

**How it showed.** Made from the old description, a successor fell from a floor of 4 to the founding 2 at once. With slots of half the length, a notice of a new key fell from 72 hours to 36. With twice the bond, a dead node was never fined.

**Cause.** Nothing compared the description with what was in force.

**Fix.** `genesis` compares every term with the old genesis file and the estate. It refuses a weaker one unless `accept_weaker` names it, and each party's `succeed` warns of it. Another bond, and shorter slots during a notice, are always refused. See [the decision](../a-successor-accounts-for-everything.md).

**Test.** Those in `cli/src/succeed/changes.rs`, and the runbook's tests of a succession, which meet the refusal and the warning.

**Cost.** `genesis` needs the old genesis file. No successor can change the bond. A venue of format 2 that has already doubled its bond still fines no old operator for silence.

**Rerun.** The script that showed it passes. The new tests were not run without the fix.
