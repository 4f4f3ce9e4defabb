# X6: two fines of one node in one block would have shared an evidence file

**How we knew.** By reading. A file was named by node, offence and height. A node can lose a tenth for silence and, on being replaced, the rest. The second file would overwrite the first, and every audit of that archive would fail.
Two tries on real processes got the two as close as blocks 572 and 573. An honest leader puts the seal last, which keeps them apart, but voters do not check that order.

**Options.** To add each slashing's place in its block to every name would need a second lookup for archives of format 1. To make voters check the order would change the ledger's rules for one case of the kind.
We number only the second and later of a node's fines for one offence: `node5-silence.2-572`. Every name that format 1 wrote stays right.

**Fix.** `Slashing::name_in` is the one place that names a file. The console had its own copy of the pattern, and the same fault.

**Test.** `two_fines_of_one_node_in_one_block_have_a_file_each`, on a header that is made up for it.

**Cost.** None.

## A second look
It was not provoked on real processes, so the test above is all that shows the fix.
