# Clients bring evidence too

**The problem.** Validators compare every receipt that they hear with the sealed one, and so do relays. A node could still give the validators
one receipt and two friendly relays another, and keep its bond: a client kept each node's first receipt and passed over the rest.
`without_the_clients_it_would_go_unpunished` shows that.

| way | why not, or why |
| --- | --- |
| send evidence through the relays only | the only relays that leave this to a client are those that would drop it |
| keep a link from every client to the validators | 40,000 links, where a validator has room for 256 guests |
| bring every receipt whose root is not the sealed one | one late packet anywhere makes that true for every client, with nobody lying |
| name each sealed receipt in the verdict, so that a client can see any difference | not built. It changes the certificate, and a trader's slot has 101 of its 5,000 bytes left |
| **call the validators, each client at its own turn, with two receipts or with one that its own sealed packet belies** | built. No message in a healthy slot, and about 80 callers a slot at worst |

The cost is delay. If only one client among 40,000 was lied to, and both of its relays are in on it, its turn may be 500 slots away. Validators
remember 1,024 receipts of each node, until they restart. The calling has been run in the simulator only: not on real sockets, and not at full size.

A relay used to leave out a sealed receipt if it had already published any of that node's. It now sends it if it differs.
