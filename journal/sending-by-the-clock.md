# Sending by the clock alone

## The problem
The capture test had passed, on the bare client with its disk in memory. A review then ran the real daemon against relays that probe.
With a 10 ms sync they guessed 79% of slots (p = 2e-14). The daemon syncs its records on `placed` only when it has an order, the client
synced its journal on its own thread behind that, and then answered a relay's `CarryAgain` at once. With a 60 ms sync, a late order moved the
packet itself by 26 ms. Apart from that, a restarted client took an order that the nodes had forged for its own.

## Choices
| question | we chose | and not | because |
| --- | --- | --- | --- |
| how to keep an order's work from the send point | build everything at a freeze 20 ms earlier, and put events aside until it has gone | a thread that only sends | a process with 400 small clients would need 400 more threads, and the simulator's adversaries could no longer wrap what a client sends. An outcome that falls in those 20 ms is told that much later |
| when to answer a relay | at the send point. A new link is greeted on one of eight beats | at once | any prompt answer is a stopwatch on the client's thread |
| who puts an order on disk | the desk, before the client hears of it | the client too | the desk must anyway, for its ids. Two more syncs of 60 ms would make an order miss its slot in one case of eight more |
| how far ahead to reserve | two slots, counted from the clock | many; or counted from the last reservation | a restart must skip them all, and a crash loop would push them ever further out |
| a slot that the disk has not reserved | cover | silence | silence shows the relays that the disk is busy. The pad is then as safe as with a lost disk: the clock and the ledger's time still guard it |
| how to know a packet for one's own | its salt is a keyed hash of its contents, under a key in the journal | a record of each packet | a record would have to be written before sending, and a journal from a backup would raise false alarms. The salt was 30 random bits already, so it costs no byte |
| where the salt key comes from | the journal | the account's keys | it then also catches a thief of those keys. A client that has lost its journal cannot check the slots before its new one |

A maker's rules used to be signed when the daemon's other thread asked, with that moment in microseconds as their sequence number. That too
showed its disk. They are now signed at the freeze.

## What changed for the worse
A full disk used to cost no order. Now it costs them all until there is room, and says so.
