# V6b: an audit that could not find the ledger's tip ended early, and passed

**How it showed.** By reading, and then by the tests below. After a set-back, an audit of a running venue whose validators did not answer for its first 15 s read one block, and exited with 0.
So did one that could reach only the relays.

**Cause.** An audit ends at the moment of asking, in steady time, and only the tip says how far that is from the time of day. With no answer it took the two to be the same. It also took the date from
a ledger that had stalled, or from an archive, though either may end before a set-back.

**Fix.** Only a ledger that moves gives the date (`cli/src/audit/tip.rs`). The relays are asked too. Until there is a date the audit has no end, and when it reads a block beyond the last that
anybody had, it asks again. If that fails too, so does the audit.

**One corrupt validator could still end it early.** The date came from whichever source answered first. It could play the blocks from before the set-back at the pace of new ones, and a tenth of a second of that passed for the tip.
Each validator and relay is now asked apart, and the furthest counts, once three validators have shown a ledger that moves or all have had [their time](V6d-a-server-that-drips.md): `one_validator_cannot_date_an_audit_by_blocks_from_before_a_set_back`.
That needed one honest server in reach. It now needs [three validators' signed word](V6c-old-blocks-as-the-latest.md).

**Tests.** `an_audit_does_not_end_early_if_no_validator_answers_at_its_start` and `an_audit_does_not_end_early_if_it_reaches_only_a_relay`, in `cli/tests/set_back.rs`.

**Cost.** An audit reads the ledger's state from up to six servers, and waits 15 s if fewer than three validators answer. One without `--to` fails if the ledger has stalled, even just after it was asked.
