# K20: a guarded proof that failed as its epoch was cut to five waited for all five

It has [L3's cause and fix](L3-work-left-behind.md). The test is `a_newcomer_helps_to_salvage_a_proof_of_the_epoch_before`.
