# L6a: a node signed a wrong result for every slot, and lost nothing

**How it showed.** In the simulator a node voted for other balances in 19 slots. The others' five votes settled each, and it kept its bond.

**Cause.** There was evidence for two claims by one node, and none for one wrong claim.

**Fix.** `Evidence::WrongResult` is the accused's claim, and four others' votes for another on the same attempt. Validators compare the votes that they have heard after each block, also those that came late or without their outcomes.

Two honest nodes never sign different claims for one attempt. In a full crew each has used only vouched words, and in a triple each has seen the other confirm the same transcript. A slot that is run again is another attempt, with another id. A node signs nothing for a rerun,
or for a job that was opened in an earlier life. So three witnesses would do, as one is honest. Five would let a liar go in a crew of five. Four are a majority, so three nodes with the same bad release cannot convict the other four.

**Tests.** `a_node_that_signs_a_wrong_result_for_every_slot_loses_its_bond`, which first showed it, and those after it. `a_result_is_wrong_only_if_four_others_signed_another_for_that_very_attempt` and the `framer` try to frame a node. `--forging` draws it in schedules.

**Cost.** A new kind of evidence, and the offence `wrong_result`. A validator checks a bare vote's signature once more.

**What is left.** A wrong vote in a triple has only two witnesses, so [an inquiry now signs too](K9c-a-wrong-vote-among-three.md).
