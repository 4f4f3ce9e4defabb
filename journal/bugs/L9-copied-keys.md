# L9: two dealers and a validator could stop a rotation for good

**How it showed.** They read an honest dealer's key in its pending dealing, and dealt it first for another pair. After ten minutes one pair still had no key.

**Cause.** The ledger refused a key that another pair had, and an honest dealer has only one key for a pair.

**Fix.** The rule is gone. A dealer proves that it knows the key that it deals, so it can copy only one that it holds, and could give away anyhow. The key that hides everything from two corrupt nodes is one that
neither holds. Having the honest dealer draw another key would have left the race to be run again.

**Test.** `two_dealers_who_copy_the_honest_dealers_keys_can_only_delay_a_rotation`.

**Cost.** The ledger's rules.
