# KN4: a false proof that is found late leaves no balances

**Who found it, and how it showed.** A reading of the known issues against the promises. It has been shown only on the ledger's rules.

**Cause.** States are forgotten by age, and nothing on the ledger says what has been verified.

**Not fixed, and no fix was built.** These were weighed.

| option | what stands in its way |
| --- | --- |
| the custodian's auditor posts how far it has verified. States are kept from there, and slots are refused when they are too many | an auditor holds no secret. With the custodian's key, a service on the network could move money. So it needs a key of its own, an instruction that appoints it, and a place in a successor. This is the one to build |
| keep one state a minute for a day, and go back to the last before the false proof | it voids verified fills, and withdrawals that have been paid |
| validators or other nodes verify every proof | half a core and 5.4 MB a slot each, on machines that have no time to spare |

The first should also keep each state's hash in `past`, so that a node with a new disk can fetch those states (core 2).

**Test.** `a_false_proof_that_is_found_late_still_leaves_the_balances_before_it` is expected to fail.
