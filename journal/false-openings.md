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
