# Q8: `status --check` passed while a relay was down

**How it showed.** Outside testing of the operator's tools killed a relay, and eight seconds later `status --check` said "no alarms". The runbook had relays take their turns of an upgrade on that check alone, so two could be down at once.

**Cause.** `status` read the ledger, which says nothing of relays, and called only the validators.

**At first** only the runbook changed: a relay's operator was to ask the others for their `/health`.

**Fix.** The validators' roll call takes in every relay, at the address that the ledger has for it now. One that sends no certified block after the tip is `RelaySilent`. `--departed relay1` excuses one.

**Not chosen.** Counting a relay as well once its link is up. One that has lost its validators still accepts links, and serves nobody.

**Test.** `a_relay_that_sends_no_new_block_is_silent_whatever_the_others_send`, and a step of the runbook's upgrade, which waits for the alarm while a real relay is down. They replace `a_relay_that_is_down_is_an_alarm`,
which looked only at the ledger's alarms, and so could never pass.

**Cost.** On a small trial venue `status` took 2.2 s with all well, and 4.4 s with a relay paused. The check passes only where every relay is in reach. It does not show that a relay reaches the nodes.
