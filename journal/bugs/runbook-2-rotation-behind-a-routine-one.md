# Runbook 2, review 6: the custodian's rotation waited behind a routine one

**Who found it, and how it showed.** A review of the core, and then outside testing of the runbook. With a stock of 400, `new-epoch` in slot 52 took effect in slot 416. An account's new key waited as long.

**Cause.** A routine epoch was announced at once, for the slot in which the old reserve would run out. An announcement cannot be taken back, and each epoch must start after the last.

**Fix.** Such an epoch is only planned. Its reserve is made for that slot as before, but clients hear of it when the working stock gets there. Until then an instruction, a new key or an ejection takes its place.
We did not let an epoch replace an announced one: every client and relay would have had to forget a certified committee, and a relay could have hidden that.

**Test.** `no_rotation_for_the_custodian_or_a_new_key_or_an_ejection_waits_behind_a_routine_one`.

**Cost.** The reserve that was made for the planned epoch is thrown away with it. A change of the ledger's rules.

**Left.** A new key or an ejection in the last 120 slots before a routine epoch waits for that epoch, and so takes up to twice as long. `new-epoch` does not.
