# KN10: a thief of a node's `key` was handed its seat's secrets, and only a log said so

**Who found it.** The outside list of known bugs, from the manual's table of thefts.

**Cause.** A node that has lost its disk has nothing but its identity key to ask with. So nobody can tell it from a thief of that key.

**Fix.** Each node counts its answers in `keys_handed_over`, and `KeysHandedOver` is an alarm for an hour after each. The manual says to ask that seat's operator, and to replace it if it has no reason.
It is no part of `/health`: after an honest loss of a disk, that would have shown every other node as unhealthy.

**Test.** `each_handing_over_of_keys_shows_in_the_status_and_a_refusal_does_not`.

**What is left.** The thief still gets the keys. To refuse it, an honest node that has lost its disk would have to wait for a person.
