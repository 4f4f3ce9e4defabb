# A handover that cannot be wedged

**The problem.** An epoch's first run reads the old epoch's masks, so only operators who sat on both committees could do it. With three or four replaced, that left a triple. One corrupt member let its
proofs fail until the tape of the balances had no [opening to spare](last-openings.md). From then on only five nodes could use that tape, there would never be five, and the ledger
refused another epoch until this one had taken over. The simulator showed it with nodes that were honest again after 20 seconds.

| option | why not |
| --- | --- |
| replace at most two at a time | five stay, and two of those may be corrupt. Three honest ones can neither finish a full crew's run nor salvage a proof, so the wedge lasts as long as the two like. And a venue that had lost three operators for good could never be repaired |
| keep the outgoing operators seated until the balances are over | they are usually going because they are dead or ejected. Two operators would also need links under one seat |
| let a triple spend the reserve | a result could then be settled that can never be proved |
| **give a newcomer its seat's old keys** | chosen |

Shares belong to a seat, and the holders could already [hand a seat's keys back](lost-keys.md). So the first run is an ordinary run by all seven, and the rule about who sits on both committees is gone.
Commitments follow from the keys, so the newcomer can open its predecessor's. If that one committed to something else, the newcomer finds that its root differs before it signs anything.

**Results that are left unproved.** Reading the rules again showed a second way in. The old epoch's last results were to be proved by its own members, who might now be two makers, or four with no way
to salvage a proof. Its keys would then never be erased. So a committee that has filled the empty seats proves them when it takes over, and until then no proof may touch a reserve.
Joins and inquiries [now pass to it too](bugs/L3-work-left-behind.md).

**What it gives away.** The newcomer has one share of the epochs in use. A corrupt newcomer already [counted against the old epoch](rotation.md#two-and-two), so the assumption is the same.

**How many may be replaced.** Each key has five holders. With two replaced and two corrupt, an honest one is left to hand it over. With three or four replaced, corrupt stayers can hold keys back, but they
use nothing up by that, and three honest stayers always suffice.

The custodian may now also start an epoch before the last has taken over. Newcomers who made their keys and then vanished were a second way to be stuck for good.

**Below the floor** was a third. No slot ran, so no withdrawal was applied, and the last quarter of the traders could not leave. Such a slot now runs with no packets if it has something to do: transfers, or a
handover. Running every one would be one rule fewer, but an empty venue would then burn a tape a second all night, and three nodes would use up their stock on nothing.
