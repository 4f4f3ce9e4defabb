# maker 1: a stream fell over a minute behind, and its pull waited

**Found by** outside testing of a maker, at f41fdff8.

**How it showed.** With syncs of 20 ms and 100 messages a second, prices that were 16 s old traded. A pull took over 80 s, and 75 more orders filled.

**Cause.** A stream read its next message only after two syncs for the last, and gave each old rule a whole life.

**Fix.** Messages are read as they come, and share a write. A rule's life runs from its arrival. Pulls have [a path of their own](../a-path-for-brakes.md).

**Test.** `a_streamed_rules_life_runs_from_its_arrival` and `a_makers_brakes_act_and_answer_at_each_door_on_any_disk`. In the outside script the pull took 0.4 s, with no late fill.

**Cost.** A brake's answer may overtake earlier ones. Over 1,024 unanswered messages get `too_many`.
