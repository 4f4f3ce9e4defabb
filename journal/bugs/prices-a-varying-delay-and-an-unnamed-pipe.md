# `prices` refuses a feed whose delay varies, and signs what waited in an unnamed pipe (open)

**Found by** outside testing of the fix for old prices on a share (1307681c).

- Of eight live files whose delivery varied by two seconds, four were refused as "no newer", and all eight if the feed's clock was slow too. A steady delay lost one or two. The report blames that fix's `keeps_pace`, but no earlier build was run.
- A line that had waited 20 s in an unnamed pipe, which outlived `prices`, was signed as fresh. That was one run, with a control.

**No fix was tried,** as the report came after the last change to the code. The fix that it tested is kept, as a dead price that is signed is worse than a live one that is refused. Neither has a test.
