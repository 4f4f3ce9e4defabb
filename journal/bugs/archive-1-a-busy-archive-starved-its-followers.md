# A busy or paused archive made an auditor and another archive report losses

**Found by** outside testing of the core under load and faults (its finds 1 and 3).

**How it showed.** An archive's store took 25 ms a read, and 600 guests had one recall open each. In 100 s an auditor and a second archive got no block. They reported `gap`, `proof_missing` and lost blocks, and advised accepting the losses. A pause of three seconds was enough for false `proof_missing` findings.

**Cause.** There was one queue, and a repeated `Follow` went to its back, so it never reached the front. The auditor also cancelled its own request after 1 s. And both readers took silence for a denial: the auditor after 1.5 s, and an archive after 5 s.

**Fix.**
- `archive/src/queues.rs` has three queues, each with four readers and 64 MB of its own: named archives, guests who want blocks or proofs, and guests' recalls. Serving named peers first would not have done, as an auditor and a filler call as guests. Links take turns. A repeat keeps its place, and gets no second answer. A request no longer scans the whole queue.
- The auditor never cancels a request to an archive. It skips blocks, or calls a proof missing, only once each archive that is linked, or was in the last 20 s, has said so or has been silent for 20 s. Meanwhile it asks everybody again. An archive that outlasts that for a proof is not waited for until it speaks.
- An archive gives a proof up after four rounds only if each linked archive has denied it too. Otherwise it takes the 24 rounds that a silent node costs.

**Tests.** Those in `queues.rs`, `an_auditor_skips_no_block_and_misses_no_proof_that_a_slow_archive_has`, `an_auditor_waits_for_an_archive_that_is_paused_or_cut_off_for_seconds`, `an_archive_that_never_answers_holds_up_an_auditor_only_once` and `a_proof_is_not_missing_while_another_archive_has_yet_to_answer`.

**Cost.** Eight more threads, and up to 128 MB more of waiting requests. A true `gap` or `proof_missing` can come 20 s later if a named archive is silent. No withdrawal is paid meanwhile, as the slot is unverified.

**Left.** An archive that is away for over 20 s while an auditor catches up still leaves findings for a person to accept. The bound is below the 25 s after which a single audit gives up. Guests still have no rate (K30), and strangers who ask for blocks share the auditor's queue, turn by turn.
