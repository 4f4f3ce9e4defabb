# Relays that scale out

## The problem
Every trader links to two relays, and a relay took 16,384 guests. So two relays turned the 16,385th trader away, while `genesis` accepted 200,000. `replay` raised the limit, and so never showed it. The list was fixed at genesis: one more relay took a succession, and a trader whose relay died had no third.

## How many
| rule for `genesis` | 40,000 | 200,000 | |
| --- | ---: | ---: | --- |
| a relay for each 2,500 | 16 | 80 | the wait is shortest. But each relay costs the nodes 4.5 MB a slot at 40,000, and 19 MB at 200,000, so a large venue could have no successor |
| **for each 8,192** | 5 | 25 | with two relays it refuses just the venues that turned traders away. `genesis` names the larger number as advice |

It goes by `capacity.traders`, as a venue may open empty. The default for `guests` goes by the fewest relays allowed, and not by those listed, since a decree can retire some while a relay runs.

## Who uses which
An account ranks the relays' **places** by a hash of its number and theirs.

| in the hash | |
| --- | --- |
| none: `number % count`, as before | one more relay moves nearly everybody |
| the relay's key or address | a relay grinds keys until it is first or second for a chosen trader: a few tries for each place |
| the venue's hash | the last party to hand in its key can grind that |
| **the place alone** | the ledger gives a new relay the lowest free place. Nobody but the trustee has a choice, and it can replace any relay anyway |

Who has which relays is public, as it was. An operator of two of n relays has both places of 2/(n(n-1)) of the traders.

## Moving
A decree stamps its place `Joining` or `Leaving` with the slot, in the list that clients already got every eight slots. An account moves 16 + (number mod 64) slots later, so a restart changes nothing. After 96 slots the ledger itself ends the move, and bumps the list's edition. Servers therefore follow editions, and need no clock. Slots that an outage skips do not count.

- **A link is not enough to leave the old relay.** The new one may be catching up, or unknown to the nodes. It must bring or offer eight slots.
- **Only a link that is down calls a stand-in.** "Up, but has served nothing while the other has" would cover more faults. But false offers could then mark the honest relay dead, and make the liar first. So a relay that is up and silent gets no stand-in: the other carries its traders.
- **An own relay is never dropped for being down,** or whoever can cut one link could swap it for an accomplice for good.
- **A new relay's first margins count at once.** Under the old rule of eight, each mover would have sent half a slot early for eight slots.

**Wrong guess.** A client with no link at all first waited only 2 to 9 slots for stand-ins. In the first real run 74 such links were made just because the venue was starting. At 40,000, whose handshakes take 4 s, that would have added calls to the worst moment. It now waits as long as any other.

## On real processes
    scripts/workload.py --out W --traders 1000 --makers 4 --assets 2 --rate 20 --slots 125 --seed 62
    echo 25,kill,relay1,200 >> W/faults.csv
    quillmark replay W --record R --own-connections --relays 4 --add-relay 5 --retire-relay 2@10

These are all the runs made: the `edit` profile on seven cores, which builds shared, at a load of 300 to 650 on 32 cores.

| run | slots of | packets missed, of 125,000 | slots refused | `check.py` |
| --- | ---: | ---: | ---: | --- |
| with the short wait above | 1 s | 7,394 | 3 | 4 broken |
| as it is now | 1 s | 27,290 | 8 | 9 broken |
| at the same time, **with no decree and no kill** | 1 s | 30,040 | 13 | 14 broken |
| as it is now | 3 s | 161 | 0 | passes |

So this machine could not keep slots of a second, and **no run shows that no packet is missed.** In the last, relays called packets late in only three slots: 32, 89 and 104. In 32 both traders' processes were late at all four live relays at once, which looks like a stall of the machine. No order was missed in any other slot. Its traders left 703 links over 78 slots, and at most 20 in one.

On virtual time nothing is missed: `client/tests/client/moving.rs` and `sim/tests/venue/relays.rs`. `cli/tests/runbook/relays.rs` replaces both of a venue's relays by the operators' commands.

## Left
- The run above on a quiet machine, and at 40,000.
- The sweeps draw no decrees on relays.
- `Config::default()` still names relays 0 and 1, so a Rust program moves only if it empties `relays`.
- An auditor that reaches no validator finds the ledger's tip only through the first two relays of the genesis file.
- A relay that is added and never runs cannot be retired for 96 slots. Meanwhile nodes sign at the close, as for any dead relay.

## A relay's slot, and what a guest may cost it
| when | client | relay |
| --- | --- | --- |
| 3/4 of a slot before it sends | drafts cover for every trader. An order overwrites its cover | |
| 1/50 before it sends | **freezes** the slot, and builds every message. It reads nothing until they have gone | |
| its [lead](../docs/client.md#the-lead) before the close | sends its packets, and says which slots it lacks | sends every node a batch at nine fixed moments, even an empty one |
| three receipts agree | checks them and its Merkle path: *placed* | sends them, with each trader's path |
| the verdict is final | checks the certificate and the nonces, and unmasks its outcome: *settled* | sends those, with each party's path |
| after the proof | checks its fingerprint: *proved* | sends each party's fingerprint and path |

A relay with over 128 links sends receipts and fingerprints in one write to each, after the seal, spread over up to half a slot by account number.
At 40,000 traders, each gets about 4.5 KB in a healthy slot, and sends each relay 160 bytes.

A link carries an account once it shows that account's signature on the link's key. The latest such link wins.

| what | bound, in each slot |
| --- | --- |
| signatures that wait to be checked | at any time, one for each of the venue's accounts on a link, and two in all. Links take turns by the first account that each has proved |
| packets, and paths to last words | one for each account that the link carries |
| catching up | 2 slots and 2 proofs for each of a link's 5 requests. More come out of an allowance that all links share |
| transactions | 64 for the price source, and 256 for the custodian. A relay holds 1,024, and reports those that it drops as `Rejected` |
| evidence | 2 in all |
| proofs | 16 requests for a link, and 32 in all |
| blocks | 32 followers. More take turns, of a slot each. Those that are behind share 50 MB/s |
| anything wrong | a `Grievance` that says what. The eighth ends the link |
