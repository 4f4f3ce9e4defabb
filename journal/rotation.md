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
