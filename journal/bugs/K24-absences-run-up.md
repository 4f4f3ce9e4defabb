# K24: an honest node's absences could be run up

**How it showed.** By reading: with slots far shorter than the engine's patience, two nodes might keep a third from its headers. The simulator's slots are of one length, so that way was not tried.
But any cause will do: an overloaded machine, or links that fail for a moment in every run. A node that gives every receipt and must say "I have none" of every run lost a tenth after half the window.

**Cause.** The ledger cannot tell such a node from one that quits on purpose.

**Fix.** Give the honest one something to do that the other does not. At each seal the ledger says whether a node must **rest**: it has given no header in over half the window, and the seal has five others.
Only a node that is in the next seal all the same is fined. An honest node signs for a slot only after it has read the seal before, so it always knows, and no timing comes into it.

Each slot of rest makes up for one run. At first a node rested until its count fell by age. The simulator showed that one which had recovered then stayed out of every crew for a third of the window.

We thought of dropping the fine, which is simpler. A node could then take its place in every run, and do none.

**What it cost.** A node that has failed half of ten minutes' runs is in only about every other seal while it goes on failing. Each time that it drops out, one seal waits 250 ms for it.
A quitter that rests when it must does no work and pays nothing, as one that is always late could before.

**Tests.** `a_node_that_can_finish_no_run_rests_and_loses_nothing` in the simulator, whose `quitter` now presses on and is still fined. `of_two_nodes_that_have_left_half_of_all_runs_undone_the_one_that_does_not_rest_is_fined`,
and `nobody_must_rest_while_the_seals_have_fewer_than_five_others`.

**What cannot be mended.** `a_node_that_quits_every_run_pays_in_the_end_though_it_rests` is expected to fail. Take an honest node whose links to its peers fail for a moment in every run, and are sound at every close.
Each gap is far under the tolerance, so it must lose nothing. A quitter can run the same program, and drop the same messages itself. Then all that anybody else sees is the same, whatever the program is.
`a_node_that_can_finish_no_run_rests_and_loses_nothing` asks that such conduct be free. So no further duty tells them apart: longer rests, or a header to be made up later, would be done or left undone by both.
`status` shows its absences, and the custodian can replace it. A second reader found no way round this argument.
