# upgrade 2: a successor never opened if it needed standbys to make five nodes

**Found by** outside testing of the upgrade, at 671bc2d0.

**How it showed.** Four machines were lost, and two standbys had taken over. The successor stayed at "3 nodes have begun" for good.

**Cause.** Before the first seal any notice makes a seat present, and that counted as serving it. A standby's own excuse and enrolment so kept its seat from falling vacant.

**Fix.** Until then a seat is served only if a machine has claimed it since the last takeover, and has not been given up. The report proposed its key for the ceremony. But a live node that starts after the dealing has begun posts none, and would have lost its seat in a long opening.

**Why it is safe.** It only lets a seat fall vacant. A takeover still needs the operator's key, and fines nobody.

**Test.** `before_the_opening_only_a_machine_that_has_claimed_the_seat_serves_it`.

**Cost.** None is known. Nothing was timed.
