# FIX: our own session layer, and reports as a difference

## Which engine
The venue must build with only Rust and a C compiler. `quickfix` has an acceptor, but needs cmake and C++. `hotfix` is
pure Rust, but only an initiator. Its codec, `hotfix-message`, would have served for framing, and was passed over for two
reasons, neither of them measured: hotfix is the only independent engine that the test suite can build, and it would
then share the codec under test; and the codec's verdicts on garbled input carry no advice. Ours is about 200 lines,
knows no dictionary, and is fuzzed.

An engine of our own also allows what a library's message store does not: one transaction for "this report has number n"
and "the client has been told this much of the order".

## Delivering a report once
The first thought was a task for each session that turns the desk's events into stored messages, whether or not the
client is there. It loses an event if the daemon dies between the desk's commit and its own, and a Logon with
ResetSeqNumFlag throws away all that it stored. So reports are instead the difference between the desk's ticket and the
journal's mark, taken only while a client is logged on. Events only say when to look.

What is left: a report that was written, lost in flight, and followed by a reset. FIX itself gives that one up.
([F9](bugs/F9-a-counted-logout.md) mended that later, and the journal [moved into the records](fix-as-a-core.md).)

The journal is written on the office's thread. It shares a disk with the client's journal, so a write just before the
moment of sending could move a packet by an amount that depends on an order. The office already keeps still then.

## What other engines showed
- **QuickFIX counts a Logout that refuses its Logon.** After two wrong passwords, QuickFIX 1.15.1 expected number 3,
  though the session had used none, and dropped the next good Logon as too low. A report sent straight behind that Logon
  would have had a number that the client never asks for. So reports wait until the client has said something after the
  Logon, and a TestRequest hurries it. In the run, the next Logon healed both directions by gap fills. A silent close
  would avoid the matter, and tell a user with a wrong password nothing.
- **hotfix 0.13 cannot send a Password.** The test's proxy adds it.

QuickFIX was run once, by hand, with validation against the FIX 4.4 dictionary: quotes, a fill, a kill for no quote, an
unfunded order, repeats, and a `kill -9` of the daemon with an order placed. It sent no Reject, and got that fill once. An
order that it queued while the daemon was dead came by resend within a second of the restart, and was rejected because the
daemon was not yet in touch with the venue. That is safe, and the text says to try again.

## Floods
Rejecting what comes over the rate would put a refusal of a live order's repeat into the client's books. Reading more
slowly loses nothing, so the rest waits in the socket, and a News says so once a second.

## A second reading of the test
One order's fill is to be lost in flight. The test first made the line deaf once that order was placed, but the fill follows the receipts so closely that it could get through, so the
cut was moved to just after the order is queued. That loses more, and the test still demands PossDupFlag on the fill, so it cannot pass without a loss. But it had dropped the one check that
this order is ever reported as placed. The test now checks, for every order that fills, that the engine got just *pending new*, *new* and *filled*, in that order.
