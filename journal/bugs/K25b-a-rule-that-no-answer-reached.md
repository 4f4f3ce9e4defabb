# K25b: a change to the ledger's rules passed the self-test

**How it showed.** Outside testing of [P56's fix](P56-no-stock-after-a-storm.md) rolled 12d0687 into venues that c76a1cc had founded, nine times, and it was never refused.
In one history of ten the new rule made a difference. The old program's audit then said `WRONG`, and its relay halted.

The same testing found that the new `status` hung or failed during that upgrade, until three validators knew [the new question](V6c-old-blocks-as-the-latest.md). The runbook needs it between turns.

**Cause.** The recorded run does not reach that rule. Nothing else told the two builds apart.

**A fix that failed.** A scene was added to the run, in which the tapes run out as an epoch ends. In five variants the old rule and the new still gave the same headers. Nor would a scene protect a venue that is already founded.

**Fix.** The ledger's known answer includes `RULES_LABEL`, which is to be changed with any rule. The two builds refuse each other's genesis files, so that upgrade is refused at once, with the reason.
This [rests on somebody's remembering](../known-answers.md), and so only adds to the recorded run. A later change that neither shows will pass as this one did.

**Test.** `a_build_with_any_one_label_changed_refuses_to_join_and_names_both_versions` tries this label as it does every other. It demands an answer for each label, and was not run without this one.

**Cost.** No earlier build's venue can be upgraded to this one.

Outside testing of the fix tried 31 roles and commands with the other build's genesis file, in both directions. All refused.
