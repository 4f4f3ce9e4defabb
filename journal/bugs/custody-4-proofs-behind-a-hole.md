# Custody 4: lost proofs behind a hole were not looked for

**Who found it, and how it showed.** Outside testing of the custodian's tools. A store that had lost a segment and some later proofs got only the segment back, and was healthy. By reading, a half-copied proof was never fetched again either.

**Cause.** The one pass at a start stopped at a hole and never came back. It took any object of the right name for the proof.

**Fix.** Blocks stay owed until [the walk](../an-archive-mends-itself.md) passes them whole, and it hashes each proof. A proof that nobody supplies is asked for until it expires, where it used to wait for a restart.

**Test.** `every_kind_of_object_is_mended_however_and_whenever_it_is_harmed`, `a_damaged_list_of_proofs_to_fetch_loses_none_and_leaves_none_missing` and `a_missing_proof_is_kept_by_the_node_that_may_have_it_and_is_fetched_whenever_it_turns_up`.

**Rerun.** That part of its script passed in three runs of three.

**Cost.** Each tour reads every proof that is promised.
