# Q8: `status --check` passes while a relay is down (open)

**How it showed.** A tester of the operator's tools killed a relay, and eight seconds later `status --check` said "no alarms". The runbook had relays take their turns of an upgrade on that check alone, so two could be down at once.

**Cause.** `status` reads the ledger, which says nothing of relays, and calls only the validators.

**What was done.** The runbook now has a relay's operator ask the others for their `/health` first. The program is unchanged, and no fix was tried. One would be a roll call of the relays, like that of the validators.

**Test.** `a_relay_that_is_down_is_an_alarm`, expected to fail. It looks only at the alarms that come from the ledger, so a roll call would need a test of its own in its place.
