# Core 6: proofs were given up during a long outage of the nodes

**Who found it, and how it showed.** Outside testing of the core servers. The nodes were down for 150 minutes, and came back with every proof. The archive never asked for the last ones again, and the nodes pruned them.

**Cause.** A proof was given up after about 75 minutes, whether or not any node had answered, until the next start. The archive then told the nodes that it awaited nothing.

**Fix.** A missing proof is asked for every five minutes until it expires, in a queue of its own. Each node is told to [keep its proofs](../history-waits-for-its-archives.md) until it has said that it lacks that one.

**Test.** `a_missing_proof_is_kept_by_the_node_that_may_have_it_and_is_fetched_whenever_it_turns_up`.

**Rerun.** Its script has not been run against the fix.

**Cost.** One request to each node every five minutes, for each missing proof.
