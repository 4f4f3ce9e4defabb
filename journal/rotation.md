# Rotating keys

Rotation was meant to bound what a theft opens. A review of caed1e9 found five ways in which it did not.

| found | cause | now |
| --- | --- | --- |
| two nodes and an ejected one's `key` read every balance of the next epoch | a seat that posted no epoch key was dealt to under its operator's lasting key | it is dealt nothing |
| whoever delayed a node's notice put it back on that lasting key | the same | the same. It asks the other holders, as after a lost disk |
| 21 of 21 erased keys came out of three nodes' memory | every seed was a hash of one value that lived as long as the process | each is drawn from the operating system |
| three thefts in a year opened all history | rotation was by hand, and made a second stock, so it could refuse slots | daily, and it makes no more stock than usual |
| two corrupt nodes on each side of a rotation read the balances | [below](#two-and-two) | the assumption says so, and [a scheduled rotation is double](bugs/C5-two-and-two.md) |

## Less ceremony
Dealing under the lasting key was there so that a node that had been away would find its keys. But holders had since learnt to [hand keys back](lost-keys.md), which serves as well. That also
made the late complaint needless: a cheated node used to start a whole new epoch, and could do no work until it took over.

Taking the fallback away opened a hole of its own. If only five had posted, two of them corrupt, some pair had one honest holder and could never get three to accept. So a key may now be posted after dealing has started.

## No second stock
| option | extra makings, for a stock of 120 | why not |
| --- | ---: | --- |
| make the new epoch's opening stock, and then announce it eight seconds ahead | about 230, at up to three times the usual pace | the old way. It threw the old stock away, and began the new epoch with few sheets |
| the same, with a small opening stock | about 110, all waste | every day there would be minutes in which three nodes could not go on for long |
| **announce it for the slot at which the old stock ends** | 8 spare tapes | chosen |

Our first version gave each epoch its own ration of makings. In the simulator, five nodes with no slack then refused 5 slots of 50, so the two epochs now share one.
It also counted an epoch's last slots from the next verdict, and so made tapes for slots that were already running. Those five nodes lost three tapes at each handover, and never made them up.

The price is that a rotation takes as long as the stock, two minutes. A made tape used to show that the nodes had agreed keys with every account, which is 600,000 multiplications on the curve
at full size. They now say that they are ready, or the first makings would stall on them.

## What is left in memory
A generator that erases its own key would protect the past and not the future, and `rand::random` does neither: it keeps a ChaCha key for 64 KB of output. So a node has no generator.
Wiping keys when they are dropped is not enough either, as hashing one encodes it into a buffer, and a list that grows leaves its old contents behind. The allocator now wipes every small block.
`runbook/erasure.rs` reads two running nodes' whole memory before and after. It finds nothing. With the allocator's wiping taken out, it found eight halves of erased secrets in the first node's heap.

## Two and two
With `f` for the old sharing of a balance and `g` for the new sharing of its mask, the first run of an epoch opens `f + g`, and a member learns that whole polynomial. Whoever has C's new keys knows `g(C)`,
and so `f(C)`. With A's and B's old keys, that is three points. B's record of the run and C's keys can be got a day apart.

| option | why not |
| --- | --- |
| add a degree-2 sharing of zero | two corrupt shares and the zero fix it, from either epoch's keys |
| open that run at degree 4, under both epochs' sharings of zero | it hides the run, but then takes five nodes and cannot be vouched for, so two corrupt nodes could stop every handover, which is the [wedge](handover.md) again. And the slot's proof opens old and new shares together too, among three provers, where there is no degree 4 |
| reshare the balances under fresh randomness, as proactive secret sharing does | the new masks would no longer follow from the keys, so a node with an empty disk could not get its shares back. A node that is corrupt during the change still counts on both sides |
| **count two consecutive epochs together, and rotate twice when an operator leaves** | chosen |

None of the first three was built, and the reasons are arguments. A second rotation does not make the first one safe. It makes the epoch in between last minutes and not a day, so that
a node which is broken into later no longer adds to the one that left.

## On real processes
`replay --stock 12 --rotation 3`, with 100 traders for 100 slots, on three cores. Each of two runs went through seven epochs, refused none of the workload's slots, and passed `check.py` and `audit`. In one, two nodes
were dead for 25 slots. In the other, two were 700 and 2,000 ms late.

At full size on separate machines, with `--rotation 10` and two nodes dead, 150 slots passed `check.py` with none refused. The median wait was 633 ms, and the slowest 1% waited 1,373. That was one run, and it
was not repeated after the last changes to the scheduler and to the fetching of keys.

## Years of epochs
The state kept every epoch's dealings, about 9 KB each. It now drops those with the epoch's keys, and the record 32 epochs later.

## Why two epochs count together, and what a spare key gives up
**Why two epochs count together.** An epoch's first run opens sums of old and new shares. A seat's new keys, with what any member was sent in that run, give that seat's old share of
the balances. So seats A and B in one epoch, and B and C in the next, read every balance and the old epoch's last trades (`three_seats_in_two_consecutive_epochs_read_the_balances`).
Three thefts are therefore harmless only if they fall in epochs that are not all within two consecutive ones.
That is why [a rotation is double](bugs/C5-two-and-two.md): an epoch stands in between, so two seats on one day and two on the next learn nothing. A seat that is corrupt *during* the change
counts on both sides. The change lasts until the keys in between are erased: about six minutes by default, or if the custodian asks for it. **With a [deep reserve](../docs/protocol.md#stock) a routine one lasts for up to eight hours,** as each new epoch's is made while the old keys serve. Of two seats on one day and two on the next, at random times, three cases in four then read the balances, and not one in 60. For the same reason it gives little more away that a seat's new operator is handed that seat's keys for the epochs still in use. It does mean that
whoever seats three operators of its own reads those epochs' orders, as well as all later ones.

Each node therefore keeps a **spare key** on the ledger. Its secret follows from the file `data/spare-*` and the operator's `key` together. A node draws a new one at each start, and for each epoch that it sees begin.
If a member has not accepted all its dealings when an epoch's keys are made, the others post its keys on the ledger, under the spare key that it has at that moment. They do so before the balances can pass to that epoch.

**What is given up.** A rotation does not shut out a thief who has *both* that file and the `key`, if the node misses the rotation. The two open that seat's keys for every epoch that the node missed in a row, for ever, and nobody sees it.
- The two may be copied at different times. A copy of `data/` from before an absence, with a `key` that is stolen years later, opens the epochs of that absence.
- The folder of a node that is still down opens its seat for all those epochs, also the ones that the other nodes have erased. Only the node's return, or its replacement, ends that. So **replace a node that will not come back.**
- Whoever can keep a node from the ledger for a tolerance, just as an epoch begins, can make it miss that epoch.

**What is kept.** A copy of `data/` alone is shut out by the next rotation, and the `key` alone opens nothing on the ledger. A copy of the file is useless for later epochs once the node has started again, or has taken part in a rotation.
A node that is back erases the file as soon as it has filed the keys that are in use. Nothing is left for an operator that has been ejected or replaced, or for a node that has never run.

## The steps of a new epoch
1. **Appointment.** After `rotation_slots`, when an operator is ejected or replaced, or at the custodian's word, the ledger starts [two new epochs in a row](../docs/security.md#keys).
   If one is not ready in twelve tolerances, and 10 ms for each trader, it starts another, with twice as long.
2. **Dealing.** Each member posts a fresh public key. The five holders of each shared key take turns to deal it, until three accept it. Anyone can check a complaint against a dealer.
3. **Asking.** A member that was left out, or has lost its disk, asks the other holders for its keys. For one that is down they leave them on the ledger, under its [spare key](../docs/security.md#a-node-that-is-down).
4. **Ready.** The committee is announced once five nodes have their keys, and the rest have too or have had a tolerance. Its first slot is the first that has no sheet yet, and at least eight seconds away.
5. **Handover.** Its first run brings the balances under the new keys. A seat's new operator gets that seat's old keys too, so that it can work on that run.

The ledger remembers the epochs in use, and the 32 before the latest. Evidence from an earlier one is stale.
