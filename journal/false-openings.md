# Columns that do not parse are evidence

**The problem.** A prover could spend an opening, and then sign bytes that did not parse or did not fit its root. Its crew knew, and could not show it: the header said what the bytes were, and not what they should have been.
A member whose commitment a salvage exposed was ejected on five nodes' word, and kept its bond.

**Binding the question to the answer.** We weighed a new kind of header, and signing the queries inside the announcement. The second fails, as bytes that do not parse say nothing. What we did is to put the queries and every member's
roots in the transcript just before, under a label of their own. The header already signs the transcript, so the evidence needs only the earlier hash and the terms.

**Size.** At full size a member's columns are a good part of a proof's megabytes, an evidence file must stay under 1 MB, and a liar could send 256 MB. So an announcement is now hashed in chunks of 16 KB, after its length, and is laid out with no length fields.
A wrong length is shown by the header alone, and anything else by the chunks that hold one column and its cap.

**A salvage.** Three inquirers' signed word would have been as sound as the wrong-share rule, which also needs at most two to be corrupt. But nobody could have checked that their program was right. So the evidence holds their signed shares of one column,
and the checker works out the accused's true column and hashes it. That also removed a product, a fault and an effect from the ledger: the inquirers bring ordinary evidence, and the salvage is tried until a member is ejected, as before.

The accuser does not work out which column is at fault. It tries each charge with the public checker, and brings the first that holds. So an honest node never sends evidence that fails.

## The evidence for each fault in a proof
| fault | evidence |
| --- | --- |
| a wrong share in a slot proof | an inquiry runs the same program, and the wrong-share rule convicts |
| a wrong message in a tape's making, up to the claim's value | the void tape's seeds, through `replay_tape` |
| a later wrong share in a making, or one in a join | the wrong-share rule, if the crew is six or more, or in an inquiry into a sheet. Otherwise none |
| a response that differs from the node's own columns | its signed pledge, its response and one column |
| a wrong commitment | one of the last two, whichever way the node responds |
| columns or paths that do not parse or fit, or no pledge | its signed header, and the chunks that hold one column |
| a wrong commitment in a guarded proof, by a node that then falls silent | its signed paths, and five inquirers' signed shares of one column |
| a wrong tape, if all its makers collude | its slot has a false proof or none, as a wrong run does |
