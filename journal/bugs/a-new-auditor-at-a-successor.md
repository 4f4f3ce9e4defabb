# A new auditor at a successor stopped every payment

**Found by** outside testing of upgrades and of emergencies, at 671bc2d0 (upgrade 3, emergencies 4, K39).

**How it showed.** A second auditor, or a new vault's signers, reported all of the predecessor's results as unverified and signed nothing. `status --check` passed.

**Cause.** A new report starts with a gap for every earlier slot, and a follower read only its own venue.

**Fix.** `admin/src/audit/earlier.rs` has each earlier venue's own program audit the lacking slots, on a thread, and covers just those that verified. The last counts only if the history ends in the estate's balances. It reads `--archive` in place, and otherwise borrows a copy from one of `archives`, as another archive would. Only a false proof, a false header or a halt is held against the venue, as a record can lack anything. `status` names the auditors, and raises `PaymentsHeld` when a debit has lacked a signature for twice `backlog_slots`.

**Tests.** `check_new_auditor` in each lived-in venue, and so for formats 1 to 4. `only_what_was_verified_is_covered_and_only_what_was_false_is_held_against_the_venue`. `the_auditors_are_named_and_one_that_holds_a_payment_up_is_an_alarm`.

**Cost.** A borrowed copy is the whole record, however few slots are lacking, as only the old program knows which proofs a slot needs. It stops with 1 GB of the disk left, so a large venue needs `--archive`. Slots whose proofs have expired, or that were never proved, still need a person, as they do with no succession.
