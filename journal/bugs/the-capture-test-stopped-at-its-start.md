# The capture test stopped at its start

**Who found it.** Its first run since lists began to say `not_ready`. It exited with 1 as the venue opened.

**Cause.** Its makers' program asks for the latest fill in every slot, from the first. A daemon that has yet to read the slots before its start now refuses that list.

**Fix.** The program asks with `partial=true`.

**Test.** None in CI, which does not run the capture test. [Its runs](../capture.md) show it.
