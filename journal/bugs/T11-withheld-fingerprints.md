# T11: one archive could hide a false proof that another had

**How it showed.** A client named two archives, and the first left out only the fingerprints. A fill with a false proof ended `unchecked`, with no alarm.

**Cause.** The first answer for a slot was final, with its fingerprints or without.

**Fix.** Such a slot is reported at once, as `Checked::Pending`, and stays a gap. The client keeps which archive has lacked which slots, asks each
only for the rest, and says `Unchecked` once all have.

**Tests.** `an_archive_that_withholds_only_fingerprints_does_not_hide_a_false_proof_that_another_has` and
`a_slot_is_unchecked_only_once_every_archive_has_lacked_its_fingerprints`.

**Cost.** A slot whose proof has expired is fetched from every archive. While one of them is down, or lacks the slot, an order's `proof` stays `pending`. Its outcome does not wait.
