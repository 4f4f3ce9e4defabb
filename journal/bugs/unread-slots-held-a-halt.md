# A trader traded while it lacked the slots that showed its halt

**Found by** outside testing of the daemons.

**How it showed.** A halted trader was rolled back to a snapshot, or came back from a halted standby, 320 slots later and with its archive down. It was `ready`, and an order filled, as did one from a revoked token.

**Cause.** A hold began only as a slot was read. Missing slots barred only undated ids, and the command line, the page and Python date theirs.

**Fix.** A trader holds while it lacks such slots of its own key's, as a maker did. An archive ends that, and so does `confirm-brakes`, which leaves undated ids barred. This also covers a new folder for an old key (KN2).

**Test.** `a_desk_that_lacks_slots_which_may_show_a_halt_takes_no_dated_id_until_it_has_them_or_its_owners_word`.

**Cost.** Dated ids no longer trade at once after a long stop. The wait is about six minutes for each day away, by reckoning, or one command. A snapshot and a plain stop leave the same disk, so no daemon can have both.
