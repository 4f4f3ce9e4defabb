# K8: one proof that could not be salvaged stayed unproved, and blocked every later inquiry

**How it showed.** In the simulator two provers kept their records of a guarded proof back, and the third lost its disk. The slot was never proved. On a staged ledger no other inquiry was opened behind such a salvage.

**Cause.** The record that a salvage needs was with the three provers alone. Inquiries went one at a time, the oldest salvage first, and a salvage is never given up.

**Fix.** A prover sends its record to the other four nodes before it asks for the permit. They put it on disk, and bring it to the inquiry. An inquiry shows them the same record anyhow. Salvages take turns, and
the search for a liar has a place of its own beside them, and a quota of its own.

Giving such a salvage up was the other way. But two corrupt nodes could then waste a commitment's last openings whenever one honest node was down.

**Tests.** `a_guarded_proof_is_salvaged_though_its_only_honest_prover_loses_its_disk`, and `a_salvage_that_never_succeeds_holds_up_no_other_inquiry`. The `squanderer` now keeps those copies back too.

**Cost.** Twelve more messages for a guarded proof, of which a healthy venue has none. Two inquiries may run at once. The state's format.

**What a review found.** All three provers have the same record, and a node keeps one file for equal goods. A corrupt prover that sent it first, in the name of another guarded proof, had it filed there, and the honest prover's copy was then
not kept. Now a record is taken only for the job that its headers name. `a_prover_cannot_have_the_record_of_one_guarded_proof_filed_under_another` failed before.

**A record that came early.** A node that had not yet read the block which opened the job held the record with its other early mail, and dropped it when the job closed. It is now put on disk as soon as the job is known.
`the_record_of_a_guarded_proof_is_kept_though_it_comes_before_the_block_that_opened_its_job` fails without that.
