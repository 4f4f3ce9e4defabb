# Record 4: a server that had moved was called at its old address for 30 s

**Who found it, and how it showed.** The outside check of clients' records under faults. Two relays moved in turn, each once the other was healthy, and there was no fill for 22 s.

**Cause.** A call looked its name up once, and all its attempts used those addresses.

**Fix.** The name is looked up every 0.7 s while a call lasts, and each new attempt takes the latest addresses.

**Options.** The report proposed a look-up in each hasty attempt. Those are given up after 0.7 s, so a slower resolver would have ended them all, and one failed look-up would have ended the patient attempt too.

**Test.** `a_server_that_moves_during_a_call_is_reached_by_that_call_though_a_look_up_fails`.

**Rerun.** The script that showed it passes: the longest time without a fill was 2.3 s, with slots of 2 s.

**Cost.** One more look-up in each 0.7 s of a call that is waiting.
