# `prices` refused a feed whose delay varies, and signed what waited in an unnamed pipe

**Found by** outside testing of the fix for old prices on a share (1307681c).

**How it showed.** Of eight live files whose delivery varied by two seconds, four were refused as "no newer", and all eight if the feed's clock was slow too. A line that had waited 20 s in an unnamed pipe, which outlived `prices`, was signed as fresh.

**Cause.** A file was either fresh or refused, by comparison with the last one alone. A pipe with no name was taken to be as young as the command.

**Fix.** Both get an age, and are signed for the slot that it gives, or refused beyond 10 s.
- A file's age is by its own time, less the feed's slowness. That is zero until two of the last five arrivals agree within 2 s.
- The file that is there at the start no longer counts among those. It did, so by reading a share that was mounted within 2 s of the start, over a file as old as its own, was signed.
- What waits in an unnamed pipe is as old as the pipe's time of access. So `echo ACME 1 | quillmark prices` still works.

**Options.** To drop all that waits in any pipe would break that line. To compare with the youngest recent file alone would let one old file vouch for the next, though seconds apart.

**Tests.** `what_an_unnamed_pipe_held_at_the_start_is_as_old_as_the_pipe` failed before. So did an earlier form of `a_live_feed_whose_delay_varies_is_signed_and_each_file_with_its_own_age`, which asked only that none is refused.
The first fix still failed the script: 2 of 8 slow files were refused, as they were older than the empty file that the operator had just made. Now only the first is: `a_slow_feed_loses_one_file_to_a_first_that_was_made_on_this_machine`.
The next run lost 3 of 8. One was a fault of the fix: a late file is due at once, so a signing could fall between its two lines, and the second was then dropped. A file's lines now come as one message, which `a_file_that_is_not_utf8_or_has_gone_is_not_passed_over` checks.
The third run passed, with 1 of 8. It can still count 2, if the ledger has a later price from the case before.

That test failed now and then: in 1 of 60 runs, and 2 of 1,200. By reading, a look could take the time of one file and the contents of the next. Both now come from one opening, and it then passed 5,200 times of 5,200.

**Cost.** A feed whose clock steps back, or the source's forward, by over 10 s loses three files, and not one.

**What is left.** Files that are all equally late look like a slow clock. A socket or a plain file as standard input is still dated by the start.
