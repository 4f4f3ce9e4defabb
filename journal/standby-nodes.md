# A standby that takes its node's seat

**The problem.** Three or four nodes make no stock, so a venue that loses a region stops when the reserve is spent. A seat needs only its identity key, so a second machine could already be started by hand. That took a person, a change of DNS, and stopping the first machine: with both alive they took each other's links, and the seat did little work.

**The result.** On virtual time, with the usual terms, four nodes were killed or cut off at 2.5 s, and the stock of eight was spent by slot 11. Two standbys had their seats by slot 34, and after the kill slot 35 was served. Nobody was fined.
On real processes, with one node frozen and three killed, both seats were taken over after 31 slots of absence, and five nodes then traded. The first machines came back and stood by. That was one small venue. **No standby has run at full size,** where it must also agree 40,000 keys and fetch the state.

## The design
Signing was safe already: each start posts an away notice, and works only on what is opened after it. What was lacking was a fence for the *links*, an address, a rule for when, and an alarm.

| question | taken | not taken, and why |
| --- | --- | --- |
| how peers shut the old machine out | each machine proves a link key of its own, and the ledger says which is the seat's. The shell already hangs up on a seat's last holder when its key changes, so `net` did not change | a life's number in the handshake. A standby could then not have read the ledger without taking the node's links. Stopping the other machine through its provider, which fails just when a region is cut off |
| how a claim is tied to a machine | its nonce holds the number of takeovers | a new kind of notice, which every reader of away notices would have had to know |
| who decides that a seat is vacant | the ledger. A takeover that was held back, or a thief's, cannot unseat a machine that works | the standby alone. Two that each saw the other as dead would fight |
| what counts as served | a receipt in time for crews | any receipt or excuse. A node in a crash loop posts excuses for ever, and a standby that cannot get its keys signs late for ever, while the machine that has them is shut out |
| flapping | nothing takes a seat that is served, and the wait doubles while takeovers serve no slot | a preference for the first machine, which moves the seat twice for each fault |
| who acknowledges | a key that is on no server, enrolled once. A node whose `config.toml` does not name the enrolled key fails its health check | the node's key, with which a thief would end its own alarm. The custodian, who can only ask the operator |
| excuses by a standby that waits | none: a fine comes after 52 slots, and the takeover after 30 seconds | they would hide a dead node from `NodeSilent` |

A takeover is signed by its link key as well. Without that, a corrupt node could name an honest server's key, and every shell would forget that server.

## What went wrong on the way
- A standby that waited still ran the heartbeats, and so told the ledger that its seat heard nobody whenever it saw a run open. Two of them broke a run of five, and five stopped the venue. A healthy early run is over before its seal, which hid that in calm tests.
- As first written, a standby took a vacant seat as soon as three nodes were back from a general outage, though the seat's own machine was a moment behind. It now watches for ten seconds first.

## What it costs
- The identity key is on two machines, and the seat's keys are on both until their epochs end. The one that stands by erases them when the ledger says so.
- A thief of the key can now keep its owner out, once it has got the seat to go unserved. It could already have had the bond slashed.
- An operator chooses an address that the other servers dial, with nobody's consent. They send it a pass and a TLS handshake.
- A standby reads the blocks from two validators, as a guest.

## The rules of a takeover
| | |
| --- | --- |
| unserved | no receipt of the seat's has been in time for crews. The ledger's own outages do not count |
| the wait | 30 seconds, or three slots if that is longer, and at most three tolerances. It doubles with each takeover after which the seat was never served, up to 16 times |
| who takes it | a machine that has been watching for a third of the wait. If it has never had the seat, three other nodes must have answered all that time |
| the fence | each machine calls with a **link key** of its own, which for a standby follows from the file `link-key`. From the takeover's block on, nodes, relays, validators and archives know the seat by the new key and address. The ledger refuses the other machine's claims, and its excuses unless the seat owes two receipts |
| signing | the new machine begins [a life](../docs/node.md#what-it-may-sign), as after any start, so the two never sign for one slot or job |
