# KN4: a false proof that was found late left no balances

**Who found it, and how it showed.** A reading of the known issues against the promises. On a staged ledger, a halt twenty slots after the false proof named a state that was no longer kept.

**Cause.** States were forgotten by age, and nothing on the ledger said what had been verified.

| option | |
| --- | --- |
| the custodian's auditor posts how far it has verified. States are kept from there, and slots are refused when they are too many | built |
| keep one state a minute for a day, and go back to the last before the false proof | it voids verified fills, and withdrawals that have been paid |
| validators or other nodes verify every proof | half a core and 5.4 MB a slot each, on machines that have no time to spare |
| archives keep every state | the nodes would have to keep every epoch's keys too, so none could be erased |

**Fix.** `Transaction::Audited` names the first slot that the custodian's follower has not verified. From its first such word, the ledger keeps each result's parent state, its epoch and the transfers since, until a word has passed that result (`safety/unaudited.rs`).

The auditor has a key of its own, derived from the custodian's seed, with the custodian's signature for it. Each word carries that signature, which names no venue. So there is no instruction to appoint it, nothing to add to an estate, and a decree that replaces the custodian ends it.

The ledger keeps 17 bytes for each state. Whole tapes would have added megabytes to each checkpoint. A halt takes the commitments from the false proof's own statement, whose hash the ledger had certified. Only the count of openings is not in there.

**Tests.** `a_false_proof_that_is_found_late_still_leaves_the_balances_before_it` and the rest of `rules/unaudited.rs`. On real processes, `the_balances_outlast_a_false_proof_that_is_found_long_after_challenge_slots` reads them with the last resort.

**Cost.** A rule, and a transaction of 169 bytes every five seconds. An auditor that stays away now stops trading: after 14,400 results, or about half an hour at full size. Meanwhile each node's disk grows by up to 16 GiB, and old keys are not erased. That was not run at full size.

**What is left.** The rule starts with the auditor's first word. Starting it at the opening would stop every venue that has no auditor, such as a replay, and the terms can take no new field to tell them apart. `a_late_false_proof_leaves_the_balances_though_the_custodians_auditor_has_never_run` is the old test, and is still expected to fail.
A slot that a person accepts counts as verified. A node with a new disk does not fetch the earlier states (core 2).
At first [nothing warned of the limit](KN4b-a-stop-with-no-warning.md).

Format 4 closes what is left: see [compulsory audits](../compulsory-audits.md).

## An attempt for a venue that the auditor has never followed
We started the rule at the opening: `Safety::new` had `unaudited` from the first slot, and an auditor's word could name that slot. We then ran 65 of the ledger's tests, those of epochs, spares, accounts and false proofs among them.

The loss was gone: the test that is expected to fail passed. Thirteen others failed. Four were the attempt's own fault, as it took the same word twice. Nine show what such a venue pays, as nothing there is ever verified:

- No epoch's keys are erased. One test's nodes kept those of all eleven epochs, so a later theft from three nodes would open every order since the opening.
- The ledger's state grows with the epochs, from 532 to 711 kB in one test, and keeps every verdict.
- By the rule, trading would then stop for good after 14,400 results. That is every replay, simulation and trial venue.

So it needs a way for a venue to say that it wants no auditor, as `no_archive` does. Every follower must agree on that, so it belongs in the genesis file. A field there changes every venue's id and every simulation's draw. Each test and script that runs a real venue with no auditor would need it set. We did not build that in the time that was left, and it is the next thing to try.
Keeping states for longer, and refusing no slot, would only move the loss, as colluders can wait. The attempt was not kept. `status` and `NoAuditor` now tell of such a venue, which is no fix.
