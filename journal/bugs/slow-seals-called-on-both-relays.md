# Slow seals had every trader call on both relays

**Found by** the author of [an earlier fix](one-relay-withheld-seals.md), as its cost: in a healthy venue whose verdicts take 1.7 slots, a trader was served by both relays for over half of the time. At full size that doubles the work of relays and clients just when the venue is behind. Replays could not show it, as their traders have no secrets and never make that call.

**Causes.**
1. A client took a slot to be announced on a verdict, three receipts for the slot before, or a late block. It did not count the certified seal of the slot before last, which is the very event that announces it. So it waited for receipts that come a slot later.
2. It called the other relay whenever something was lacking shortly before a freeze, whether or not anybody had it. Each such call counted as a relapse of the first relay, and doubled the span, up to 1,024 slots.

**Fix.** The seal counts. That leaves the seal and its path as all that a packet needs, since that certificate repeats the references. A relay that stands by now offers a seal, as it offers a slot, if it has nothing else to offer a slot's length after the close. The client calls only for a seal that has been offered.

**Why it is safe.** A life that has seen slot *s* sealed knows that *s* + 2 is announced, by the ledger's own rule. A later life is bounded by a slot that was sealed after the earlier one ended, so the earlier one cannot have seen that seal, and the bound is as before. Offers follow from the ledger alone, and the call still leaves on a beat. A false offer costs only bytes.

**Tests.** `seals_that_are_slow_at_both_relays_call_on_neither`, and `a_certified_seal_shows_the_slot_after_next_announced_with_no_later_receipt`. The tests of the earlier fix are unchanged.

**That half was probably a miscount.** The script counts from the daemon's start, when all relays serve anyway. In its control, once the daemon is steady, the second relay stands by in 41 slots of 41, before this fix and after it. The tests show the calls, with validators that are slower. At full size 2 to 5% of traders are served by both relays, for other reasons.

**A slip.** The new message's tag was at first left out of the kinds that a client admits, which ends the link. The client's rig checks no admission, and the protocol's test had not been run. It spoilt one full-size run. `whatever_decodes_from_two_tags_and_zeros_has_a_kind` now covers messages that nobody has listed.

**Cost.** One short write to each link that stands by, in slots whose verdict takes longer than a slot. A first relay can hold a seal back unnoticed for as long as an offer waits, which is 62 ms. That costs a packet only where seals already come within that of the freeze.
