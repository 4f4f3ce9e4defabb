# K19: a rotation could wait for ever for keys that one honest node had lost

**How it showed.** In the simulator two nodes took no part in a ceremony, and a third lost its disk after it had posted its key. Five honest nodes were up, and the keys never changed. Two corrupt dealers who deal to one
honest holder alone get the same if that one loses its disk.

**Cause.** Only the custodian could get past a ceremony that was stuck.

**Fix.** The ledger starts another epoch if a ceremony is not complete twelve tolerances, and 10 ms for each trader, after five have posted. Each further try has twice as long, so machines that are only slow get through.

**Test.** `a_rotation_ends_though_two_nodes_take_no_part_and_a_third_loses_its_disk_in_the_middle`.

**Cost.** The ledger's rules. A long outage in the middle of a ceremony has it begun again.
